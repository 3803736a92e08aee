//! Looking for oneself. `done` must rest on nothing that only its target vouched for: that a piece
//! was moved, that an epoch is empty, where a log ends, that a link has ended or that a store is destroyed.
//!
//! Nor may it rest on the word of another device that is known to be lost.
//!
//! An admin looks only at those pieces of an emptied epoch that a lost device had a say in.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    Name, StoreId,
    enrolment::Role,
    epoch::{EpochId, StoreSpec, StoreState, Stratum},
    manifest::Job,
};
use cranny_revocation::{
    evidence::Findings,
    look::{self, Empty, Pieces, PiecesEmpty},
};
use futures::FutureExt;

use crate::{
    Result, Space, Traffic,
    state::{
        State, Update,
        doubts::{Doubts, Evidence, all_pieces},
    },
    tasks::{Next, concurrently, try_concurrently},
    waits::Wait,
};

const STORES_AT_ONCE: usize = 16;
const EPOCHS_AT_ONCE: usize = 4;
/// One helper's pieces of one epoch are few names.
const SHARES_AT_ONCE: usize = 16;
const LOOK_BACK_PAUSE: Duration = Duration::from_secs(60);

impl State {
    /// The emptied epochs that this admin can look at in advance, as fully as it would after another's loss.
    fn unseen_epochs(&self) -> Vec<EpochId> {
        let is_unseen = |epoch: &EpochId| {
            let in_use = |store| self.standing.top.stratum.stores.contains(store);
            !matches!(self.doubts.evidence.get(epoch), Some(Evidence::Seen))
                && self.standing.closed.contains(epoch)
                && self.epochs.strata.get(epoch).is_some_and(|it| it.stores.iter().all(in_use))
        };
        let emptied = self.standing.emptied.iter().copied();
        let is_due = self.is_acting_admin() && self.is_large();
        Vec::from_iter(emptied.take_while(|_| is_due).filter(is_unseen))
    }

    /// Takes a look for this admin's own evidence of the epochs whose logs it had `drained` itself before that.
    pub(super) fn note_seen(
        &mut self,
        update: &mut Update,
        empty: &Empty,
        drained: &BTreeSet<EpochId>,
    ) {
        let mut seen = empty.epochs() & drained;
        let is_whole = |it: &Stratum| it.stores.iter().all(|id| empty.stores().contains(id));
        seen.retain(|id| self.epochs.strata.get(id).is_some_and(|it| is_whole(it)));
        for epoch in seen {
            self.doubts.edit(update, |doubts| doubts.note_seen(epoch, &all_pieces()));
        }
    }
}

impl Space {
    /// Looks at the pieces of earlier jobs whose helpers are lost. Their own revocations look again,
    /// once they are cut off.
    #[boxed]
    pub(super) async fn check_lost_helpers(&self) -> Result<()> {
        let doubted = self.with(|state| {
            Vec::from_iter(
                state.pieces_in_doubt().map(|(epoch, helper, it)| (epoch, helper, it.clone())),
            )
        });
        let stores = self.stores_of(doubted.iter().map(|(epoch, ..)| *epoch));
        let _answering = self.need_vacated_that_answer(&stores).await;
        let looks = doubted.into_iter().map(|(epoch, helper, pieces)| async move {
            let empty = self.sweep_pieces(epoch, &pieces, &[]).await?;
            self.update(|state, update| {
                state.jobs.checked.record_pieces(&empty, helper, &pieces);
                update.standing_changed = true;
                Ok(())
            })
        });
        try_concurrently(SHARES_AT_ONCE, looks).await.map(drop)
    }

    /// Notes that a job's full look has asked for the pieces of its helpers that are lost by now.
    pub(super) fn note_helpers_checked(&self, job: &Job, empty: &Empty) {
        let mut helpers = Vec::from_iter(self.progress_of(job).vouchers().into_keys());
        let mut state = self.state.lock();
        helpers.retain(|id| state.is_at_large(*id));
        state.jobs.checked.record_look(empty, &helpers);
    }

    /// Asks for every name in some pieces of an epoch, and sweeps each store that serves one. `leaving` are
    /// the epochs that an unfinished job is emptying.
    async fn sweep_pieces(
        &self,
        epoch: EpochId,
        pieces: &Pieces,
        leaving: &[EpochId],
    ) -> Result<PiecesEmpty> {
        let stores = self.reach.existing(&self.stratum(epoch).stores);
        let empty = look::look_at_pieces(&self.looker(leaving), epoch, pieces, &stores).await?;
        if empty.was_swept() {
            self.reach.rare("an epoch was not as empty as reported");
        }
        Ok(empty)
    }

    /// Moves and deletes whatever a job's leavers have falsely said to be gone.
    #[boxed]
    pub(super) async fn check_hearsay(&self, job: &Job) -> Result<()> {
        if self.with(|state| state.follows_an_admin(job)) {
            let answering = &Vec::from_iter(self.ask_destroyed_stores().await?);
            if !answering.is_empty() {
                let mut epochs = self.with(|state| state.standing.emptied.clone());
                epochs.extend(&job.from);
                self.look_at_every_name(&epochs, answering, &job.from).await?;
            }
            for store in answering {
                self.withdraw_cuts_undone_by(*store).await?;
            }
        }
        self.end_links_behind_gaps().await?;
        // Any writer can say that a link has ended.
        if self.with(|state| state.leavers(job).iter().any(|it| state.ever_was(*it, Role::Writer)))
        {
            for store in self.reach.existing(&self.stratum(job.below).stores) {
                self.sweep_links(store).await?;
            }
        }
        self.check_earlier_moves(job).await
    }

    /// The part of [`Self::check_hearsay`] that is about earlier jobs. It need not wait for the move.
    #[boxed]
    pub(super) async fn check_earlier_moves(&self, job: &Job) -> Result<()> {
        let (doubted, follows_an_admin) =
            self.with(|state| (state.empty_by_hearsay(job), state.follows_an_admin(job)));
        let stores = self.stores_of(doubted.iter().map(|(epoch, _)| *epoch));
        let _answering = self.need_vacated_that_answer(&stores).await;
        if follows_an_admin && !doubted.is_empty() {
            self.ask_destroyed_stores().await?;
        }
        let (whole, parts): (Vec<_>, Vec<_>) =
            doubted.into_iter().partition(|(_, pieces)| *pieces == all_pieces());
        self.look_at_emptied(Vec::from_iter(whole.into_iter().map(|it| it.0)), &job.from).await?;
        let checks = parts.into_iter().map(|(epoch, it)| self.look_at_pieces(epoch, it, &job.from));
        try_concurrently(EPOCHS_AT_ONCE, checks).await.map(drop)
    }

    /// Has an admin look at emptied epochs before any `done` waits for that.
    #[boxed]
    pub(crate) async fn look_back(&self) -> Result<Next> {
        match self.look_early().await? {
            Next::Idle => self.look_at_unseen_epoch().await,
            next => Ok(next),
        }
    }

    /// Has an admin of a large space see for itself that an epoch is empty, while no revocation is under way.
    /// It would otherwise have to look at them all once another admin is lost, with that `done` waiting.
    async fn look_at_unseen_epoch(&self) -> Result<Next> {
        let is_due = |it: &State| it.acting_admins().count() > 1 && it.is_at_rest();
        let Some(&epoch) = self.with(State::unseen_epochs).first() else { return Ok(Next::Idle) };
        if !self.is_resident() || !self.is_caught_up() || !self.with(is_due) {
            return Ok(Next::Idle);
        }
        // A stolen admin may have closed it without a drain.
        if let Some(wait) =
            self.wait_left(self.with(State::drain_time), Wait::LookBack, self.top().id())
        {
            return Ok(Next::After(wait));
        }
        if self.reach.are_homes_short() {
            return Ok(Next::After(LOOK_BACK_PAUSE));
        }
        let look = async {
            self.read_logs_to_their_end(&[epoch]).await?;
            self.look_at_emptied(vec![epoch], &[]).await
        };
        let look = async {
            match look.await {
                // A store that is out holds up nothing else.
                Err(error) if error.is_transient() => self.clock().sleep(LOOK_BACK_PAUSE).await,
                outcome => outcome?,
            }
            Ok(Next::Again)
        };
        let revoked = || self.with(|state| state.standing.revoked.len());
        let before = revoked();
        let another = async {
            while revoked() == before {
                self.clock().sleep(self.reach.patience()).await;
            }
        };
        tokio::select! {
            biased;
            next = look => next,
            // That needs the stores more.
            () = another => Ok(Next::Again),
        }
    }

    /// Before the early look, reads on in the logs of the epochs that a stolen admin may have closed without a
    /// drain, as far as one would be over by now. That look then stands for the one after an admin's loss.
    #[boxed]
    pub(super) async fn read_logs_of_unseen_epochs(&self) -> Result<()> {
        let (mut epochs, drain) = self.with(|it| (it.unseen_epochs(), it.drain_time()));
        epochs.retain(|it| self.is_empty_for(*it, drain));
        self.read_logs_to_their_end(&epochs).await
    }

    async fn read_logs_to_their_end(&self, epochs: &[EpochId]) -> Result<()> {
        let mut unread = epochs.to_vec();
        self.with(|state| unread.retain(|it| !state.doubts.drained.contains(it)));
        if unread.is_empty() {
            return Ok(());
        }
        let reads = unread.iter().map(|epoch| async move {
            let stratum = self.stratum(*epoch);
            self.read_beyond_closing(&stratum, &stratum.homes).boxed().await
        });
        try_concurrently(EPOCHS_AT_ONCE, Vec::from_iter(reads)).await?;
        self.update(|state, update| {
            state.doubts.edit(update, |doubts| doubts.drained.extend(unread));
            state.release_waiting(update)
        })
    }

    /// Makes the full look at emptied epochs, so that nobody's word for them is needed again.
    #[boxed]
    pub(crate) async fn look_at_emptied(
        &self,
        epochs: Vec<EpochId>,
        leaving: &[EpochId],
    ) -> Result<()> {
        if epochs.is_empty() {
            return Ok(());
        }
        let (stores, epochs) = (self.stores_of(epochs.clone()), BTreeSet::from_iter(epochs));
        self.look_at_every_name(&epochs, &stores, leaving).await?;
        self.update(|state, update| {
            let note =
                |it: &mut Doubts| epochs.iter().for_each(|id| it.note_seen(*id, &all_pieces()));
            state.doubts.edit(update, note);
            Ok(())
        })
    }

    /// Succeeds once no store serves what was archived or bundled in these epochs.
    #[boxed]
    pub(crate) async fn confirm_batches(&self, epochs: &BTreeSet<EpochId>) -> Result<()> {
        let archived = (&self.with(State::archived_epochs) & epochs).into_iter();
        let measures = archived.map(|it| async move { self.measure_logs(&self.stratum(it)).await });
        try_concurrently(EPOCHS_AT_ONCE, measures).await?;
        self.sweep_batches(epochs, &self.stores_of(epochs.iter().copied())).await
    }

    /// Asks for every name in these pieces of an emptied epoch, so that nobody's word for them is
    /// needed again.
    async fn look_at_pieces(
        &self,
        epoch: EpochId,
        pieces: BTreeSet<u16>,
        leaving: &[EpochId],
    ) -> Result<()> {
        let empty = self.sweep_pieces(epoch, &pieces, leaving).await?;
        self.update(|state, update| {
            state.doubts.edit(update, |doubts| doubts.note_seen(empty.epoch(), empty.pieces()));
            Ok(())
        })
    }

    /// Finds the stores that answer although another admin has declared them destroyed. For the rest
    /// of this run they are only retired, so that deletions reach them.
    #[boxed]
    pub(super) async fn ask_destroyed_stores(&self) -> Result<BTreeSet<StoreId>> {
        let stores = self.with(|state| Vec::from_iter(state.destroyed_by_hearsay().cloned()));
        if stores.is_empty() {
            return Ok(BTreeSet::new());
        }
        let asks = stores.into_iter().map(|store| async move {
            let look = self.reach.holds(store.id, Name::random(&mut self.rng()), Traffic::Control);
            let answer = self.clock().timeout(self.reach.lease_length(), look).await?;
            answer.ok().map(|_| (store.id, StoreSpec { state: StoreState::Retired, ..store }))
        });
        let answering = concurrently(STORES_AT_ONCE, asks).await;
        self.update(|state, update| {
            state
                .doubts
                .edit(update, |it| it.answering = answering.into_iter().flatten().collect());
            Ok(state.doubts.answering.keys().copied().collect())
        })
    }

    /// Records how far an epoch's logs really go, and returns whether any is longer than was known.
    #[boxed]
    pub(crate) async fn measure_logs(&self, stratum: &Stratum) -> Result<bool> {
        let homes = look::measure_logs(&self.looker(&[]), stratum.id, &stratum.homes).await?;
        Ok(!homes.is_empty())
    }
}
