//! When an admin makes the [`look`] on which `done` rests, and how it tells of that (I8).
//!
//! Earlier releases ended a move after a sample. So the look is told in a remark of its own.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    StoreId,
    epoch::{EpochId, Stratum},
    manifest::Fact,
};
use cranny_revocation::{
    evidence::Findings,
    look::{self, Empty, Scope, Swept},
};
use futures::FutureExt;

use super::records::SeenEmpty;
use crate::{
    Error, Result, Safeguard, Space,
    logs::Draft,
    reach::Needed,
    state::{State, Update},
    tasks::concurrently,
};

const STORES_AT_ONCE: usize = 64;
/// Room for the manifests that tell of a look.
const WORD_BYTES: usize = 32 << 10;

impl State {
    /// Whether some `done` lacks this admin's own look, and all that others have emptied is closed. Otherwise its logs
    /// may hold unread writes.
    pub fn can_look_after_other_admins(&self) -> bool {
        !self.awaiting_own_look().is_empty() && self.unseen_here().is_subset(&self.standing.closed)
    }

    /// When the latest full look was told of, by its admin's wall clock.
    pub(super) fn latest_full_look(&self) -> Option<u64> {
        self.remarks.all::<SeenEmpty>().map(|it| it.time).max()
    }

    /// Tells of a full look, unless that would speak for another epoch that has had none.
    pub(super) fn tell_of_full_look(&self, empty: &Empty) -> Option<Fact> {
        self.word_for(empty).map(|newest| Fact::remark(&SeenEmpty(newest)))
    }
}

impl Space {
    /// Has an admin make the full look that an earlier release's move has left out, and tell of it.
    #[boxed]
    pub(crate) async fn look_at_sampled_epochs(&self) -> Result<()> {
        // A sweep must not count on a copy that a move is about to delete.
        let is_ready = |it: &State| it.is_acting_admin() && !it.owes_move();
        if self.with(State::sampled_epochs).is_empty()
            || !self.with(is_ready)
            || !self.is_caught_up()
        {
            return Ok(());
        }
        self.look_and_tell(&[]).await
    }

    /// Has an admin that asked for a revocation repeat the full look of the one that finished it.
    #[boxed]
    pub(super) async fn look_after_other_admins(&self) -> Result<()> {
        if self.with(State::awaiting_own_look).is_empty() || !self.is_caught_up() {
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
        self.look_and_tell(&self.leaving_epochs()).await
    }

    /// The epochs that an unfinished job is emptying.
    pub(super) fn leaving_epochs(&self) -> Vec<EpochId> {
        let job = self.jobs_at_hand().pop().filter(|(job, _)| job.moves);
        job.map(|(job, _)| job.from).unwrap_or_default()
    }

    /// Looks at the epochs that no admin has looked at, and for this one's revocations at those that only others
    /// have. Of the latter, all but each device's last are [recent](super::recent) or have had their last look here.
    #[boxed]
    async fn look_and_tell(&self, leaving: &[EpochId]) -> Result<()> {
        let (devices, unseen, epochs) = self.with(|state| {
            let (mut devices, unseen) = (state.revoked_by_own_wish(), state.unseen_here());
            let is_due = !state.awaiting_own_look().is_empty();
            devices.retain(|id| is_due && state.is_last_epoch_among(*id, &unseen));
            let last = devices.iter().map(|id| state.authority.roster().epochs_held_by(*id).max());
            let epochs = &BTreeSet::from_iter(last.flatten()) | &state.sampled_epochs();
            (devices, unseen, epochs)
        });
        if !devices.is_empty() && !self.with(|state| unseen.is_subset(&state.standing.closed)) {
            return Ok(());
        }
        self.hear_issuers(&devices).await?;
        // A word that the stores refuse would stay queued, and every `sync` would wait for it.
        self.reach.try_put_of(&self.top().stratum.homes, WORD_BYTES).boxed().await?;
        let all = if devices.is_empty() { epochs.clone() } else { &epochs | &unseen };
        let ((stores, _needed), spared) =
            (self.answering_stores(&all).await, Vec::from_iter(epochs.iter().copied()));
        let recent = self.look_at_recent_epochs(&devices, &stores, (&spared, leaving));
        let (empty, ()) =
            tokio::try_join!(biased; self.look_at_every_name(&epochs, &stores, leaving), recent)?;
        let word = |state: &State| {
            let is_all = state.awaiting_own_look().is_subset(&devices);
            state.tell_of_full_look(&empty).filter(|_| is_all)
        };
        if self.with(word).is_none() {
            return Ok(());
        }
        // It replaces this admin's last, which may be made meanwhile.
        let draft = |state: &State| {
            let word = word(state).ok_or(Error::Waiting("more was emptied during a look"))?;
            Ok(Draft::from(vec![word]))
        };
        let note =
            |state: &mut State, update: &mut Update| self.note_full_look(state, update, &empty);
        self.publish_with(draft, note).await
    }

    /// [`Self::look_at_every_name`] on each store in use, and on each removed one that answers.
    #[boxed]
    pub(super) async fn look_on_answering_stores(
        &self,
        epochs: &BTreeSet<EpochId>,
        leaving: &[EpochId],
    ) -> Result<Empty> {
        let (stores, _needed) = self.answering_stores(epochs).await;
        self.look_at_every_name(epochs, &stores, leaving).await
    }

    /// Those stores. The removed ones count for as long as the second part is kept.
    async fn answering_stores(
        &self,
        epochs: &BTreeSet<EpochId>,
    ) -> (Vec<StoreId>, Vec<Needed<'_>>) {
        let (mut stores, top) = (self.stores_of(epochs.iter().copied()), self.top());
        // One that was removed and emptied may be switched off.
        let removed = Vec::from_iter(stores.extract_if(.., |it| !top.stratum.stores.contains(it)));
        let asks =
            removed.into_iter().map(async |it| Some((it, self.need_if_it_answers(it).await?)));
        let answers = concurrently(STORES_AT_ONCE, asks).await;
        let (answering, needed): (Vec<_>, _) = answers.into_iter().flatten().unzip();
        stores.extend(answering);
        (stores, needed)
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
        self.look_in(Scope { epochs, stores, leaving, shown_at: Duration::ZERO }).await
    }

    /// The same for any scope.
    #[boxed]
    pub(super) async fn look_in(&self, scope: Scope<'_>) -> Result<Empty> {
        // It would make up for the lack of either of the others.
        let is_kept = [Safeguard::FullLook, Safeguard::DeleteSpares, Safeguard::Hold]
            .iter()
            .all(|it| self.keeps(*it));
        let stores = &if is_kept { self.reach.existing(scope.stores) } else { Vec::new() };
        let looker = self.looker(scope.leaving);
        let empty = looker.look_and_sweep(Scope { stores, ..scope }).await?;
        self.revoker.recent.record(&empty);
        Ok(empty)
    }

    /// Reads back a sweep of an epoch off a store.
    #[boxed]
    pub(crate) async fn confirm_sweep(&self, stratum: &Stratum, store: StoreId) -> Result<Swept> {
        look::confirm_sweep(&self.looker(&[]), stratum.id, store).await
    }
}
