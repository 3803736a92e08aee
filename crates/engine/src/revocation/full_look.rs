//! When an admin makes the [`look`] on which `done` rests, and how it tells of that (I8).
//!
//! Earlier releases ended a move after a sample. So the look is told in a remark of its own.

use std::collections::BTreeSet;

use async_trait::async_trait;
use cranny_format::{
    DeviceId, StoreId,
    enrolment::Role,
    epoch::{EpochId, Stratum},
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use cranny_revocation::look::{self, Empty, Scope, Swept};
use futures::FutureExt;
use serde::{Deserialize, Serialize};

use super::batches::{Batch, Names};
use crate::{
    Error, Result, Safeguard, Space, Traffic,
    logs::Draft,
    reach::Object,
    state::{State, Update},
    tasks::concurrently,
};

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

    /// Tells of a full look, unless that would speak for another epoch that has had none.
    pub(super) fn tell_of_full_look(&self, empty: &Empty) -> Option<Fact> {
        let epochs = empty.epochs();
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
        let empty = self.look_on_answering_stores(&epochs, leaving).await?;
        let ended = self.now();
        let is_all = self.with(State::emptied_by_others).is_subset(&epochs);
        let word = self.with(|state| state.tell_of_full_look(&empty)).filter(|_| is_all);
        let Some(word) = word else { return Ok(()) };
        let note = |state: &mut State, update: &mut Update| {
            self.note_full_look(state, update, &empty, ended)
        };
        self.publish_with(|_| Ok(Draft::from(vec![word])), note).await
    }

    /// [`Self::look_at_every_name`] on each store in use, and on each removed one that answers.
    #[boxed]
    pub(super) async fn look_on_answering_stores(
        &self,
        epochs: &BTreeSet<EpochId>,
        leaving: &[EpochId],
    ) -> Result<Empty> {
        let (mut stores, top) = (self.stores_of(epochs.iter().copied()), self.top());
        // One that was removed and emptied may be switched off.
        let removed = Vec::from_iter(stores.extract_if(.., |it| !top.stratum.stores.contains(it)));
        let asks =
            removed.into_iter().map(async |it| Some((it, self.need_if_it_answers(it).await?)));
        let answering = concurrently(STORES_AT_ONCE, asks).await;
        stores.extend(answering.iter().flatten().map(|(store, _)| *store));
        self.look_at_every_name(epochs, &stores, leaving).await
    }

    /// Asks `stores` for every name that these epochs may have had, and sweeps whatever shows. `leaving`
    /// are the epochs that an unfinished job is emptying.
    #[boxed]
    pub(crate) async fn look_at_every_name(
        &self,
        epochs: &BTreeSet<EpochId>,
        stores: &[StoreId],
        leaving: &[EpochId],
    ) -> Result<Empty> {
        // It would make up for the lack of either of the others.
        let is_kept = [Safeguard::FullLook, Safeguard::DeleteSpares, Safeguard::Hold]
            .iter()
            .all(|it| self.keeps(*it));
        let stores = &if is_kept { self.reach.existing(stores) } else { Vec::new() };
        let looker = Looker { space: self.clone(), leaving: leaving.to_vec() };
        look::look_and_sweep(&looker, Scope { epochs, stores, leaving }).await
    }

    /// Reads back a sweep of an epoch off a store.
    #[boxed]
    pub(crate) async fn confirm_sweep(&self, stratum: &Stratum, store: StoreId) -> Result<Swept> {
        look::confirm_sweep(&Looker { space: self.clone(), leaving: Vec::new() }, stratum.id, store)
            .await
    }
}

/// The stores, as a [`look`] sees them.
struct Looker {
    space: Space,
    leaving: Vec<EpochId>,
}

#[async_trait]
impl look::Stores for Looker {
    type Name = Object;
    type Batch = Batch;
    type Error = Error;

    fn names(&self, epoch: EpochId) -> Result<Names> {
        self.space.names_by_store(&self.space.stratum(epoch), |_| true)
    }

    fn marker(&self, epoch: EpochId) -> (Object, Vec<StoreId>) {
        let stratum = self.space.stratum(epoch);
        (stratum.key.marker().name.into(), stratum.stores.clone())
    }

    async fn batches(&self, epochs: &BTreeSet<EpochId>) -> Result<Vec<Batch>> {
        self.space.batches_to_sweep(epochs).await
    }

    async fn names_in(&self, batch: &Batch, stores: &[StoreId]) -> Result<Names> {
        let mut stores = self.space.reach.existing(stores);
        stores.retain(|store| batch.stores.contains(store));
        if stores.is_empty() {
            return Ok(Names::new());
        }
        let (_, mut names) = self.space.names_of(batch).await?;
        names.retain(|store, _| stores.contains(store));
        Ok(names)
    }

    async fn measure_logs(&self, epoch: EpochId, stores: &[StoreId]) -> Result<Vec<StoreId>> {
        let stratum = self.space.stratum(epoch);
        let mut homes = stratum.homes.clone();
        homes.retain(|home| stores.contains(home));
        Ok(if self.space.measure_logs_on(&stratum, &homes).await? { homes } else { Vec::new() })
    }

    fn unfinished_sweeps(&self) -> Vec<(EpochId, StoreId)> {
        self.space.with(|state| state.local.resurfaced.iter().copied().collect())
    }

    async fn served(&self, names: Names) -> Result<Vec<(StoreId, Object)>> {
        self.space.served_of(names).await
    }

    async fn read_back(&self, copies: Vec<(StoreId, Object)>) -> Result<()> {
        self.space.read_back(copies, Traffic::Move).await.map(drop)
    }
}

#[async_trait]
impl look::Sweeper for Looker {
    async fn sweep_epoch(&self, epoch: EpochId, store: StoreId) -> Result<()> {
        if !self.space.keeps(Safeguard::SweeperDeletes) {
            return Ok(());
        }
        self.space.sweep_again(&self.space.stratum(epoch), store, &self.leaving).await
    }

    async fn sweep_batch(&self, batch: &Batch, stores: &[StoreId]) -> Result<()> {
        self.space.sweep_batch(batch, stores).await
    }
}
