//! The look on which `done` rests: an admin asks every store for every name of the epochs that are
//! called empty, whoever deleted it and however long ago (I8).
//!
//! Earlier releases ended a move after a sample. So the look is told in a remark of its own.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, StoreId,
    enrolment::Role,
    epoch::EpochId,
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use futures::FutureExt;
use serde::{Deserialize, Serialize};

use super::batches::Names;
use crate::{
    Result, Safeguard, Space,
    logs::Draft,
    state::{State, Update},
    tasks::{concurrently, try_concurrently},
};

const EPOCHS_AT_ONCE: usize = 16;
const STORES_AT_ONCE: usize = 64;
/// Room for the manifests that tell of a look.
const WORD_BYTES: usize = 32 << 10;

/// An admin's word that no store served any name of these epochs, or of those that they follow.
#[derive(Serialize, Deserialize)]
struct SeenEmpty(BTreeSet<EpochId>);

impl Remark for SeenEmpty {
    const KIND: Kind = Kind::new(210, Role::Admin, Keep::Latest);
    type Subject = ();

    fn subject(&self) {}
}

impl State {
    /// Whether a device held an epoch that is called empty, and that has had no full look.
    pub fn awaits_a_full_look(&self, device: DeviceId) -> bool {
        self.sampled_epochs().iter().any(|it| !self.epochs.strata[it].excluded.contains(&device))
    }

    /// Whether this admin asked to revoke a device, and the last epoch that it held is empty only by the
    /// word of another, which may be stolen too.
    pub(super) fn awaits_own_look(&self, device: DeviceId) -> bool {
        self.local.intents.contains_key(&device)
            && self.is_last_epoch_among(device, &self.unseen_here())
    }

    /// The epochs that this admin is to look at for that.
    fn emptied_by_others(&self) -> BTreeSet<EpochId> {
        let unseen = self.unseen_here();
        let is_due = self.local.intents.keys().any(|id| self.is_last_epoch_among(*id, &unseen));
        if is_due { unseen } else { BTreeSet::new() }
    }

    /// Whether there are any, and all are closed. Otherwise their logs may hold unread writes.
    pub fn can_look_after_other_admins(&self) -> bool {
        let epochs = self.emptied_by_others();
        !epochs.is_empty() && epochs.is_subset(&self.standing.closed)
    }

    pub(super) fn is_last_epoch_among(&self, device: DeviceId, epochs: &BTreeSet<EpochId>) -> bool {
        let last = || self.authority.roster().epochs_held_by(device).max();
        !epochs.is_empty() && last().is_some_and(|it| epochs.contains(&it))
    }

    /// The epochs whose full look only other admins have told of, if this one has revoked any device.
    fn unseen_here(&self) -> BTreeSet<EpochId> {
        if self.local.intents.is_empty() || !self.is_acting_admin() {
            return BTreeSet::new();
        }
        let mut unseen = self.seen_empty(|by| by != self.me);
        unseen.retain(|it| self.standing.emptied.contains(it));
        unseen.retain(|it| self.epochs.strata.contains_key(it));
        if unseen.is_empty() { unseen } else { &unseen - &self.seen_empty(|by| by == self.me) }
    }

    /// The epochs of which some admins have told a full look.
    fn seen_empty(&self, counts: impl Fn(DeviceId) -> bool) -> BTreeSet<EpochId> {
        let words = self.remarks.all::<SeenEmpty>().filter(|it| counts(it.author));
        let newest = BTreeSet::from_iter(words.flat_map(|it| it.value.0));
        &self.epochs.ancestors_of_any(newest.iter().copied()) | &newest
    }

    /// When the latest was made, by its admin's wall clock.
    pub(super) fn latest_full_look(&self) -> Option<u64> {
        self.remarks.all::<SeenEmpty>().map(|it| it.time).max()
    }

    /// The emptied epochs of which no admin has told a full look. In format 1, none can.
    fn sampled_epochs(&self) -> BTreeSet<EpochId> {
        let mut rest = &self.standing.emptied - &self.seen_empty(|_| true);
        rest.retain(|it| self.takes_wrapped_remarks() && self.epochs.strata.contains_key(it));
        rest
    }

    /// Tells of a full look at these epochs, unless that would speak for another that has had none.
    pub(super) fn tell_of_full_look(&self, epochs: &BTreeSet<EpochId>) -> Option<Fact> {
        let all = &self.standing.emptied | epochs;
        let newest = &all - &self.epochs.ancestors_of_any(all.iter().copied());
        (self.takes_wrapped_remarks() && self.sampled_epochs().is_subset(epochs))
            .then(|| Fact::remark(&SeenEmpty(newest)))
    }
}

impl Space {
    /// Has an admin make the full look that an earlier release's move has left out, and tell of it.
    #[boxed]
    pub(crate) async fn look_at_sampled_epochs(&self) -> Result<()> {
        let epochs = self.with(State::sampled_epochs);
        // A sweep must not count on a copy that a move is about to delete.
        let is_ready = |it: &State| it.is_acting_admin() && !it.owes_move();
        if epochs.is_empty() || !self.with(is_ready) || !self.is_caught_up() {
            return Ok(());
        }
        self.look_and_tell(epochs, &[]).await
    }

    /// Has an admin that asked for a revocation repeat the full look of the one that finished it.
    #[boxed]
    pub(super) async fn look_after_other_admins(&self) -> Result<()> {
        let epochs = self.with(State::emptied_by_others);
        if epochs.is_empty() || !self.is_caught_up() {
            return Ok(());
        }
        if !self.with(State::can_look_after_other_admins) {
            // The next change of keys brings a closing.
            let top = Some(self.top().id());
            if self.with(|it| it.standing.is_settled() && it.local.rotate_from != top) {
                self.edit_local(|local| local.rotate_from = top)?;
            }
            return Ok(());
        }
        self.look_and_tell(&epochs | &self.with(State::sampled_epochs), &self.leaving_epochs())
            .await
    }

    /// The epochs that an unfinished job is emptying.
    pub(super) fn leaving_epochs(&self) -> Vec<EpochId> {
        let job = self.job_at_hand().filter(|(job, _)| job.moves);
        job.map(|(job, _)| job.from).unwrap_or_default()
    }

    #[boxed]
    async fn look_and_tell(&self, epochs: BTreeSet<EpochId>, leaving: &[EpochId]) -> Result<()> {
        // A word that the stores refuse would stay queued, and every `sync` would wait for it.
        self.reach.try_put_of(&self.top().stratum.homes, WORD_BYTES).boxed().await?;
        self.look_on_answering_stores(&epochs, leaving).await?;
        let is_all = self.with(State::emptied_by_others).is_subset(&epochs);
        let word = self.with(|state| state.tell_of_full_look(&epochs)).filter(|_| is_all);
        let Some(word) = word else { return Ok(()) };
        let note =
            |state: &mut State, update: &mut Update| self.note_full_look(state, update, &epochs);
        self.publish_with(|_| Ok(Draft::from(vec![word])), note).await
    }

    /// [`Self::look_at_every_name`] on each store in use, and on each removed one that answers.
    #[boxed]
    pub(super) async fn look_on_answering_stores(
        &self,
        epochs: &BTreeSet<EpochId>,
        leaving: &[EpochId],
    ) -> Result<()> {
        let (mut stores, top) = (self.stores_of(epochs.iter().copied()), self.top());
        // One that was removed and emptied may be switched off.
        let removed = Vec::from_iter(stores.extract_if(.., |it| !top.stratum.stores.contains(it)));
        let asks =
            removed.into_iter().map(async |it| Some((it, self.need_if_it_answers(it).await?)));
        let answering = concurrently(STORES_AT_ONCE, asks).await;
        stores.extend(answering.iter().flatten().map(|(store, _)| *store));
        self.look_at_every_name(epochs, &stores, leaving).await.map(drop)
    }

    /// Asks `stores` for every name that these epochs may have had, and sweeps whatever shows. `leaving`
    /// are the epochs that an unfinished job is emptying. Returns the stores that had a move's leftovers.
    #[boxed]
    pub(crate) async fn look_at_every_name(
        &self,
        epochs: &BTreeSet<EpochId>,
        stores: &[StoreId],
        leaving: &[EpochId],
    ) -> Result<Vec<StoreId>> {
        // It would make up for the lack of either.
        if !self.keeps(Safeguard::DeleteSpares) || !self.keeps(Safeguard::Hold) {
            return Ok(Vec::new());
        }
        let stores = &self.reach.existing(stores);
        let moved = async {
            let shown = self.epochs_that_show(epochs, stores, leaving).await?;
            self.sweep_shown(shown, leaving).await
        };
        let (longer, batches) =
            (self.longer_logs(epochs, stores), self.sweep_batches(epochs, stores));
        let (mut swept, longer, ()) = tokio::try_join!(biased; moved, longer, batches)?;
        swept.extend(self.sweep_shown(longer, leaving).await?);
        Ok(Vec::from_iter(BTreeSet::from_iter(swept)))
    }

    /// For each store, the epochs of which it serves a name that is in no batch.
    async fn epochs_that_show(
        &self,
        epochs: &BTreeSet<EpochId>,
        stores: &[StoreId],
        leaving: &[EpochId],
    ) -> Result<Shown> {
        let names_of = |epoch: &EpochId| {
            let stratum = self.stratum(*epoch);
            let mut names = self.names_by_store(&stratum, |_| true)?;
            // A job reads its own markers back.
            for store in stratum.stores.iter().filter(|_| !leaving.contains(epoch)) {
                names.entry(*store).or_default().push(stratum.key.marker().name.into());
            }
            names.retain(|store, _| stores.contains(store));
            Ok::<_, crate::Error>(names)
        };
        let mut all = Names::new();
        for epoch in epochs {
            names_of(epoch)?.into_iter().for_each(|(at, it)| all.entry(at).or_default().extend(it));
        }
        let (served, mut shown) = (BTreeSet::from_iter(self.served_of(all).await?), Shown::new());
        for epoch in epochs.iter().filter(|_| !served.is_empty()) {
            for (store, names) in names_of(epoch)? {
                if names.into_iter().any(|name| served.contains(&(store, name))) {
                    shown.entry(store).or_default().insert(*epoch);
                }
            }
        }
        // An interrupted sweep may have deleted the very names that showed it.
        for (epoch, store) in self.with(|state| state.local.resurfaced.clone()) {
            if epochs.contains(&epoch) && stores.contains(&store) {
                shown.entry(store).or_default().insert(epoch);
            }
        }
        Ok(shown)
    }

    /// For each home store, the epochs with a log that goes on beyond the names that were known.
    async fn longer_logs(&self, epochs: &BTreeSet<EpochId>, stores: &[StoreId]) -> Result<Shown> {
        let measures = epochs.iter().map(|epoch| async move {
            let stratum = self.stratum(*epoch);
            let mut homes = stratum.homes.clone();
            homes.retain(|home| stores.contains(home));
            Ok(self.measure_logs_on(&stratum, &homes).await?.then_some((*epoch, homes)))
        });
        let (longer, mut shown) = (try_concurrently(EPOCHS_AT_ONCE, measures), Shown::new());
        for (epoch, homes) in longer.boxed().await?.into_iter().flatten() {
            homes.into_iter().for_each(|home| _ = shown.entry(home).or_default().insert(epoch));
        }
        Ok(shown)
    }

    async fn sweep_shown(&self, shown: Shown, leaving: &[EpochId]) -> Result<Vec<StoreId>> {
        let sweeps = shown.into_iter().map(|(store, epochs)| async move {
            for epoch in epochs {
                self.sweep_again(&self.stratum(epoch), store, leaving).await?;
            }
            Ok(store)
        });
        try_concurrently(STORES_AT_ONCE, sweeps).boxed().await
    }
}

/// The epochs to sweep off each store.
type Shown = BTreeMap<StoreId, BTreeSet<EpochId>>;
