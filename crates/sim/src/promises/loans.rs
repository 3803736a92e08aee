//! In a space with lenders, `done` leaves a thief only what it had already, and `moved` nothing.

use std::{collections::BTreeSet, time::Duration};

use cranny_crack::{Kind, Loot, Served};
use cranny_engine::Space;
use cranny_format::{DeviceId, Name};
use tokio::time::timeout;

use super::{demand, settle::SETTLE_TIME_MAX};
use crate::{Cluster, Mark, Node, Verb};

/// How long users take to fetch the kit, once `status` asks for it.
const KIT_AFTER: Duration = Duration::from_secs(90);

/// Gives a thief every answer that its device was ever sent, and the vault keys of every lender that
/// is said to be done.
pub(super) fn add_luck(node: &Node, loot: &mut Loot) {
    let history = node.history();
    if history.lenders.is_empty() {
        return;
    }
    let done = history.cases.values().filter(|case| case.done_at.is_some());
    done.filter_map(|case| case.loot.as_ref()).for_each(|other| loot.pool_vault_keys(other));
    node.world().with_ledger(|ledger| {
        let record = |mark: &Mark| mark.record.clone();
        loot.overhear_answers(|name| ledger.of(name).iter().filter_map(record).collect());
    });
}

/// Tells whether a device's thief may still be served a copy: a loan, before `moved`, of a blob
/// that the stores' logs show it or a partner to have put or fetched by `done`.
pub(super) fn may_keep(
    node: &Node,
    device: DeviceId,
    loot: &Loot,
) -> impl Fn(&Served) -> bool + use<> {
    let history = node.history();
    let case = &history.cases[&device];
    // A partner fetched at places of its own, which this thief was never told.
    let mut loot = loot.clone();
    let partners = case.partners.iter().filter_map(|id| history.cases[id].loot.as_ref());
    partners.for_each(|theirs| loot.add_loans(theirs));
    let is_ours = |id: &DeviceId| *id == device || case.partners.contains(id);
    let devices = history.devices.iter().filter(|(_, id)| is_ours(id)).map(|(machine, _)| *machine);
    let thieves = history.strikes.iter().filter(|it| is_ours(&it.keys_of)).map(|it| it.from);
    let machines = BTreeSet::from_iter(devices.chain(thieves));
    let had: BTreeSet<Name> = match (case.done_at, case.moved_at) {
        (Some(done_at), None) => node.world().with_log(|log| {
            let carried =
                log.iter().filter(|it| it.size.is_some() && it.request.verb != Verb::Delete);
            let ours = carried.filter(|it| it.at <= done_at && machines.contains(&it.request.from));
            ours.map(|it| it.request.name).collect()
        }),
        _ => BTreeSet::new(),
    };
    move |served| served.kind == Kind::Lent && !loot.names_of_loan(served.name).is_disjoint(&had)
}

impl Cluster {
    /// Does as `status` asks when a vault has no lender left: makes an admin one with the kit.
    pub(super) async fn keep_a_lender(&self, admin: &Node) -> Result<(), String> {
        let Some(vault) = admin.try_space().map(|it| it.status().vault) else { return Ok(()) };
        // Only the device that has found a restored store asks for the kit in case a former lender is gone.
        let roster = admin.space().devices();
        let is_in = |it: &Space| roster.iter().any(|d| d.id == it.device() && !d.revoked);
        let open = self.nodes().into_iter().filter_map(|node| node.try_space());
        let open = Vec::from_iter(open.filter(is_in));
        let unswept = Vec::from_iter(open.iter().filter_map(|it| it.status().vault.sweepers));
        // A former lender that is running must sweep, and the kit may not do it in its place.
        let are_gone = |ids: &Vec<DeviceId>| open.iter().all(|it| !ids.contains(&it.device()));
        if !vault.needs_kit && !unswept.iter().any(are_gone) {
            self.history().lenderless_since = None;
            return match vault.is_emptying || !unswept.is_empty() {
                true => Err(format!("a vault is not emptied or swept by {unswept:?}: {vault:?}")),
                false => Ok(()),
            };
        }
        let now = self.world().now();
        if *self.history().lenderless_since.get_or_insert(now) + KIT_AFTER <= now {
            self.history().count("the kit got a vault back");
            // A failure shows in the next round.
            drop(timeout(KIT_AFTER, admin.lend(Duration::from_secs(3600))).await);
        }
        Err(format!("a vault has no lender: {vault:?}"))
    }

    /// Has every lender among these members resign, and checks that nothing stays in the vault.
    pub async fn turn_vault_off(&self, members: &[Node]) {
        let mut members = self.resign_all(members).await;
        // A demotion that was asked for earlier can overtake a resignation, and leave it to the kit.
        if members.iter().any(|node| !node.vault().lenders.is_empty()) {
            members = self.resign_all(&members).await;
        }
        for node in members {
            let vault = node.vault();
            demand!(
                Progress,
                vault.vaulted_bytes == 0,
                "the vault is off, and {node} has {vault:?}"
            );
        }
    }

    async fn resign_all(&self, members: &[Node]) -> Vec<Node> {
        let lends = |node: &&Node| {
            node.try_space().is_some_and(|it| it.status().vault.lenders.contains(&node.id()))
        };
        for node in members.iter().filter(lends) {
            let resigned = timeout(SETTLE_TIME_MAX, node.resign()).await;
            demand!(
                Progress,
                resigned == Ok(Ok(())) || !lends(&node),
                "{node} does not resign: {resigned:?}"
            );
        }
        self.settle().await
    }
}
