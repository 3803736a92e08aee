//! Accepting the entries that relays have brought, before any closing that holds them.
//!
//! A revoked device's entry calls for a look for closings first. A reader that has rested would then
//! find itself behind one, and read its pages for the very manifests that it has at hand. But a closing
//! names each chain's head by its hash, which vouches for that manifest and those that it follows.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{DeviceId, Hash};

use super::scan::Bulky;
use crate::{
    Result, Space,
    reach::Need,
    state::{State, chains::Verified},
    tasks::{concurrently, try_concurrently},
};

const LOGS_AT_ONCE: usize = 128;
/// With fewer devices, a closing's pages are small.
const DEVICES_MIN: usize = 150;
/// More manifests than this are cheaper to take from the pages: for a reader, and for a relay.
const MANIFESTS_MAX: [u64; 2] = [4, 300];

impl State {
    /// The other devices whose chains go further in the closings among these entries, if only by a little.
    pub(super) fn just_behind_closings(
        &self,
        entries: &[Verified],
        is_relay: bool,
    ) -> Vec<DeviceId> {
        let manifests = || entries.iter().map(|it| &it.manifest);
        if self.roster.devices.len() <= DEVICES_MIN || manifests().all(|it| it.closing.is_none()) {
            return Vec::new();
        }
        let held = BTreeMap::from_iter(manifests().map(|it| (it.author, it.sequence)));
        let heads = manifests().flat_map(|it| &it.closing).flat_map(|it| &it.heads);
        let lacks = heads.map(|(device, head)| {
            let known = self.chains.get(*device).head.sequence.max(*held.get(device).unwrap_or(&0));
            (*device, head.sequence.saturating_sub(known))
        });
        let lacks = BTreeMap::from_iter(lacks.filter(|(device, it)| *it > 0 && *device != self.me));
        let is_worth_it = lacks.values().copied().fold(0, u64::saturating_add)
            <= MANIFESTS_MAX[usize::from(is_relay)];
        lacks.into_keys().filter(|_| is_worth_it).collect()
    }

    /// The heads of unforked chains in those of these entries that are acting admins' closings.
    fn closed_heads(&self, entries: &[Verified]) -> BTreeSet<Hash> {
        let manifests = entries.iter().map(|it| &it.manifest);
        let closings = manifests.filter_map(|it| Some((it.author, it.closing.as_ref()?)));
        let closings = closings.filter(|(author, _)| self.acting_admins().any(|it| it == *author));
        let heads = closings.flat_map(|(_, closing)| {
            closing.heads.iter().filter(|(device, _)| !closing.forked.contains_key(device))
        });
        heads.map(|(_, head)| head.hash).collect()
    }
}

impl Space {
    /// [`Self::accept`], for entries that are in the order of their logs.
    #[boxed]
    pub(crate) async fn accept_relayed(&self, mut entries: Vec<Verified>) -> Result<()> {
        let may_be_late = |entry: &Verified| self.with(|state| state.may_be_late(entry));
        if !entries.iter().any(may_be_late)
            || !self.with(|it| it.awaits_closing(it.standing.top.id()))
        {
            return self.accept(entries).await;
        }
        let (mut vouched, mut unread) =
            (self.with(|state| state.closed_heads(&entries)), Vec::new());
        if vouched.is_empty() {
            self.accept(entries.extract_if(.., |it| !may_be_late(it)).collect()).await?;
            unread = self.peek_at_admin_logs().await?;
            vouched = self.with(|state| state.closed_heads(&unread));
        }
        self.leases.hold_epoch_for(Default::default()).await?;
        for it in entries.iter().rev().filter(|it| may_be_late(it)) {
            if vouched.contains(&it.entry.manifest.hash()) {
                vouched.insert(it.manifest.previous);
            }
        }
        let is_doubted =
            |it: &mut Verified| may_be_late(it) && !vouched.contains(&it.entry.manifest.hash());
        let doubted = entries.extract_if(.., is_doubted).collect();
        self.accept_unguarded(entries).await?;
        // The look for closings then begins where this one ended.
        self.accept(unread).await?;
        self.accept(doubted).await
    }

    /// Applies entries, and reads the logs that are `behind` before the closings among them. A relay that
    /// took those from the pages could not pass them on, so everyone would need the pages.
    #[boxed]
    pub(super) async fn accept_closings_last(
        &self,
        mut entries: Vec<Verified>,
        behind: Vec<DeviceId>,
    ) -> Result<()> {
        let closings = entries.iter().filter(|it| it.manifest.closing.is_some());
        let closers = BTreeSet::from_iter(closings.map(|it| it.manifest.author));
        let waits = |it: &mut Verified| {
            closers.contains(&it.manifest.author) && !self.with(|state| state.may_be_late(it))
        };
        let last = Vec::from_iter(entries.extract_if(.., waits));
        self.apply_entries(&entries)?;
        let (logs, bulky) = (self.with(|state| state.logs_of(behind)), Bulky::default());
        let reads = logs.into_iter().map(|log| self.read_log(log, None, Need::Quorum, &bulky));
        // The pages have whatever fails here.
        let logs = concurrently(LOGS_AT_ONCE, Vec::from_iter(reads)).await.into_iter().flatten();
        let mut entries = Vec::from_iter(logs.flat_map(|(entries, _)| entries).chain(last));
        // The caller's lease may have lapsed, and the new one may tell of a revocation.
        self.leases.hold_epoch_for(Default::default()).await?;
        self.with(|state| entries.retain(|it| !state.may_be_late(it)));
        self.apply_entries(&entries)
    }

    /// Reads what is new in the admins' logs, and accepts none of it.
    async fn peek_at_admin_logs(&self) -> Result<Vec<Verified>> {
        let (epoch, bulky) = (self.top().id(), Bulky::default());
        let admins = self.with(|state| Vec::from_iter(state.acting_admins()));
        let reads =
            admins.into_iter().map(|it| self.read_log((epoch, it), None, Need::Quorum, &bulky));
        let logs = try_concurrently(LOGS_AT_ONCE, Vec::from_iter(reads)).await?;
        Ok(logs.into_iter().flat_map(|(entries, _)| entries).collect())
    }
}
