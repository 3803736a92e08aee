//! Looking for oneself. `done` must rest on nothing that only its target vouched for: that a piece
//! was moved, that an epoch is empty, where a log ends, that a link has ended or that a store is destroyed.
//!
//! Nor may it rest on the word of another device that is known to be lost.
//!
//! An admin looks only at those pieces of an emptied epoch that a lost device had a say in.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    DeviceId, Name, StoreId,
    enrolment::Role,
    epoch::{EpochId, StoreSpec, StoreState, Stratum},
    manifest::{Job, Vector},
};

use crate::{
    Result, Space, Traffic,
    state::{
        State,
        doubts::{Evidence, all_pieces},
        facts::raise,
    },
    tables::{self, Table},
    tasks::{Next, concurrently, try_concurrently},
    waits::Wait,
};

const LOOKS_AT_ONCE: usize = 256;
const STORES_AT_ONCE: usize = 16;
const EPOCHS_AT_ONCE: usize = 4;
const LOOK_BACK_PAUSE: Duration = Duration::from_secs(60);
/// Logs are archived long before they are this long, and a thief must not keep an admin walking.
const UNLISTED_ENTRIES_MAX: u64 = 10_000;

impl State {
    /// Whether an epoch that `device` held is empty only by the word of a device that is lost too.
    ///
    /// An admin looks at a lost helper's pieces at once. A lost admin could have said anything, and its
    /// own revocation looks for that.
    pub(super) fn rests_on_a_lost_word(&self, device: DeviceId) -> bool {
        let excludes = |id: &EpochId| {
            self.epochs.strata.get(id).is_some_and(|it| it.excluded.contains(&device))
        };
        let last = self.jobs.cleared(true).find(excludes).map_or(u32::MAX, |below| below.depth);
        // Whoever finished a move, its closing rests on the issuer's word that the grants were out.
        let records = self.authority.own.chain.chain().records();
        let mut rotations = records.filter_map(|it| Some((it.signer, it.change.rotation()?)));
        self.jobs.says.iter().any(|(admin, depth)| *depth <= last && self.is_at_large(*admin))
            || rotations.any(|(issuer, rotation)| {
                rotation.epoch.depth <= last
                    && self.is_at_large(issuer)
                    && self.jobs.cleared(true).any(|below| below == rotation.epoch)
            })
            || self.pieces_in_doubt().iter().any(|(epoch, ..)| !excludes(epoch))
    }

    /// An emptied epoch that this admin can look at now, as fully as it would after another's loss.
    fn unseen_epoch(&self) -> Option<EpochId> {
        let is_due = self.is_acting_admin()
            && self.is_large()
            && self.acting_admins().count() > 1
            && self.is_at_rest();
        let is_unseen = |epoch: &EpochId| {
            let in_use = |store| self.standing.top.stratum.stores.contains(store);
            !matches!(self.doubts.evidence.get(epoch), Some(Evidence::Seen))
                && self.standing.closed.contains(epoch)
                && self.epochs.strata.get(epoch).is_some_and(|it| it.stores.iter().all(in_use))
        };
        self.standing.emptied.iter().copied().take_while(|_| is_due).find(is_unseen)
    }

    /// Whether a device is revoked, and still holds the key of an epoch that is not empty.
    fn is_at_large(&self, device: DeviceId) -> bool {
        self.standing.revoked.contains(&device)
            && self.live_epochs().any(|id| !self.epochs.strata[&id].excluded.contains(&device))
    }

    /// Each lost helper's pieces of each emptied epoch, as far as this admin has not looked at them.
    fn pieces_in_doubt(&self) -> Vec<(EpochId, DeviceId, BTreeSet<u16>)> {
        let mut doubted = Vec::new();
        for (epoch, evidence) in self.doubts.evidence.iter().filter(|_| self.is_acting_admin()) {
            let Evidence::Reports(vouchers) = evidence else { continue };
            for (helper, pieces) in vouchers.iter().filter(|(_, pieces)| !pieces.is_empty()) {
                if self.is_at_large(*helper)
                    && self.standing.emptied.contains(epoch)
                    && !self.jobs.checked.contains(&(*epoch, *helper))
                {
                    doubted.push((*epoch, *helper, pieces.clone()));
                }
            }
        }
        doubted
    }
}

impl Space {
    /// Looks at the pieces of earlier jobs whose helpers are lost. Their own revocations look again,
    /// once they are cut off.
    #[boxed]
    pub(super) async fn check_lost_helpers(&self) -> Result<()> {
        let doubted = self.with(State::pieces_in_doubt);
        let stores = self.stores_of(doubted.iter().map(|(epoch, ..)| *epoch));
        let _answering = self.need_vacated_that_answer(&stores).await;
        let looks = doubted.into_iter().map(|(epoch, helper, pieces)| async move {
            self.sweep_pieces(epoch, &pieces, &[]).await?;
            self.update(|state, update| {
                update.standing_changed = state.jobs.checked.insert((epoch, helper));
                Ok(())
            })
        });
        try_concurrently(EPOCHS_AT_ONCE, looks).await.map(drop)
    }

    /// The same for a job that is about to end, since other devices have only this admin's word.
    #[boxed]
    pub(super) async fn check_lost_helpers_of(
        &self,
        job: &Job,
        mut vouchers: BTreeMap<DeviceId, BTreeSet<u16>>,
    ) -> Result<()> {
        self.with(|state| vouchers.retain(|helper, _| state.is_at_large(*helper)));
        let pieces = BTreeSet::from_iter(vouchers.values().flatten().copied());
        let epochs = job.from.iter().filter(|_| !pieces.is_empty());
        let looks = epochs.map(|epoch| self.sweep_pieces(*epoch, &pieces, &job.from));
        try_concurrently(EPOCHS_AT_ONCE, Vec::from_iter(looks)).await?;
        let checked = job.from.iter().flat_map(|epoch| vouchers.keys().map(|id| (*epoch, *id)));
        self.state.lock().jobs.checked.extend(checked);
        Ok(())
    }

    async fn sweep_pieces(
        &self,
        epoch: EpochId,
        pieces: &BTreeSet<u16>,
        leaving: &[EpochId],
    ) -> Result<()> {
        let stratum = self.stratum(epoch);
        let stores = stratum.stores.iter().copied().collect();
        self.sweep_leftovers(&stratum, (&stores, pieces), leaving).await
    }

    /// Moves and deletes whatever a job's leavers have falsely said to be gone.
    #[boxed]
    pub(super) async fn check_hearsay(&self, job: &Job) -> Result<()> {
        if self.with(|state| state.follows_an_admin(job)) {
            let answering = &self.ask_destroyed_stores().await?;
            let emptied = self.with(|state| state.standing.emptied.clone());
            let archived = &self.with(State::archived_epochs);
            let checks = emptied.iter().chain(&job.from).map(|epoch| async move {
                let (stratum, mut stores) = (self.stratum(*epoch), answering.clone());
                let is_unmeasured = job.from.contains(epoch) && !archived.contains(epoch);
                if is_unmeasured && self.measure_logs(&stratum).await? {
                    stores.extend(&stratum.homes);
                }
                self.sweep_leftovers(&stratum, (&stores, &all_pieces()), &job.from).await
            });
            try_concurrently(EPOCHS_AT_ONCE, checks).await?;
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
        let whole = doubted.iter().filter(|(_, pieces)| *pieces == all_pieces());
        self.confirm_batches(&whole.map(|(epoch, _)| *epoch).collect()).await?;
        let archived = &self.with(State::archived_epochs);
        let checks = doubted.into_iter().map(|(epoch, pieces)| async move {
            if follows_an_admin && !archived.contains(&epoch) {
                self.measure_logs(&self.stratum(epoch)).await?;
            }
            self.look_at_pieces(epoch, pieces, &job.from).await
        });
        try_concurrently(EPOCHS_AT_ONCE, checks).await.map(drop)
    }

    /// Has an admin of a large space see for itself that an epoch is empty, while no revocation is under way.
    /// It would otherwise have to look at them all once another admin is lost, with that `done` waiting.
    #[boxed]
    pub(crate) async fn look_back(&self) -> Result<Next> {
        let Some(epoch) =
            self.with(State::unseen_epoch).filter(|_| self.is_resident() && self.is_caught_up())
        else {
            return Ok(Next::Idle);
        };
        // A stolen admin may have closed it without a drain.
        if let Some(wait) =
            self.wait_left(self.with(State::drain_time), Wait::LookBack, self.top().id())
        {
            return Ok(Next::After(wait));
        }
        if self.reach.are_homes_short() {
            return Ok(Next::After(LOOK_BACK_PAUSE));
        }
        let stratum = self.stratum(epoch);
        let look = async {
            if !self.with(|state| state.doubts.drained.contains(&epoch)) {
                self.read_beyond_closing(&stratum, &stratum.homes).await?;
                self.update(State::release_waiting)?;
            }
            if !self.with(State::archived_epochs).contains(&epoch) {
                self.measure_logs(&stratum).await?;
            }
            self.look_at_emptied(vec![epoch], &[]).await
        };
        match look.await {
            // A store that is out holds up nothing else.
            Err(error) if error.is_transient() => self.clock().sleep(LOOK_BACK_PAUSE).await,
            outcome => outcome?,
        }
        Ok(Next::Again)
    }

    /// [`Self::look_at_pieces`] for the whole of each of these epochs.
    #[boxed]
    pub(crate) async fn look_at_emptied(
        &self,
        epochs: Vec<EpochId>,
        leaving: &[EpochId],
    ) -> Result<()> {
        self.confirm_batches(&epochs.iter().copied().collect()).await?;
        let looks =
            epochs.into_iter().map(|epoch| self.look_at_pieces(epoch, all_pieces(), leaving));
        try_concurrently(EPOCHS_AT_ONCE, looks).await.map(drop)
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
        self.sweep_pieces(epoch, &pieces, leaving).await?;
        self.update(|state, update| {
            state.doubts.edit(update, |doubts| doubts.note_seen(epoch, &pieces));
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
        self.measure_logs_on(stratum, &stratum.homes).await
    }

    /// The same on some of its homes.
    #[boxed]
    pub(super) async fn measure_logs_on(
        &self,
        stratum: &Stratum,
        homes: &[StoreId],
    ) -> Result<bool> {
        let key = Table::ClosedLogs.key(stratum.id);
        let known: &Vector = &tables::get(&*self.db, &key)?.unwrap_or_default();
        let devices = self.with(|state| Vec::from_iter(state.roster.devices.keys().copied()));
        let walks = devices.into_iter().map(|device| async move {
            // A job deletes one entry more than its closing saw.
            let first = known.get(&device).map_or(0, |length| length.saturating_add(1));
            let end = self.log_end(stratum, homes, device, first).await?;
            Ok((end > first).then_some((device, end)))
        });
        let longer: Vector =
            try_concurrently(LOOKS_AT_ONCE, walks).await?.into_iter().flatten().collect();
        if !longer.is_empty() {
            self.update(|_, update| {
                let mut lengths: Vector = update.tx.get(&key)?.unwrap_or_default();
                raise(&mut lengths, &longer);
                update.tx.put(key, &lengths);
                Ok(())
            })?;
        }
        Ok(!longer.is_empty())
    }

    /// The first position of a log, from `first` on, that none of `homes` holds.
    async fn log_end(
        &self,
        stratum: &Stratum,
        homes: &[StoreId],
        device: DeviceId,
        first: u64,
    ) -> Result<u64> {
        let (homes, mut end) = (self.reach.existing(homes), first);
        while end - first < UNLISTED_ENTRIES_MAX && end < u64::MAX {
            let name = stratum.key.log(device, end).name;
            let looks = homes.iter().map(|home| self.reach.holds(*home, name, Traffic::Move));
            if !try_concurrently(STORES_AT_ONCE, looks).await?.contains(&true) {
                break;
            }
            end += 1;
        }
        Ok(end)
    }

    /// Asks stores for every name in some pieces of an epoch, and sweeps each that serves one. `leaving`
    /// are the epochs that an unfinished job is emptying.
    #[boxed]
    pub(crate) async fn sweep_leftovers(
        &self,
        stratum: &Stratum,
        (stores, pieces): (&BTreeSet<StoreId>, &BTreeSet<u16>),
        leaving: &[EpochId],
    ) -> Result<()> {
        let stores = self.reach.existing(&Vec::from_iter(stores.iter().copied()));
        if stores.is_empty() {
            return Ok(());
        }
        let mut names = self.names_by_store(stratum, |piece| pieces.contains(&piece))?;
        // A store may hold nothing of an epoch but its marker. A job deletes those of its own.
        if *pieces == all_pieces() && !leaving.contains(&stratum.id) {
            for store in &stratum.stores {
                names.entry(*store).or_default().push(stratum.key.marker().name.into());
            }
        }
        names.retain(|store, _| stores.contains(store));
        let looks = names.into_iter().map(|(store, names)| async move {
            let reach = self.reach.clone();
            let serves_one = async move {
                let looks = names.into_iter().map(|name| reach.holds(store, name, Traffic::Move));
                Ok(try_concurrently(LOOKS_AT_ONCE, looks).await?.contains(&true))
            };
            if self.reach.apart(serves_one).await? {
                self.reach.rare("an epoch was not as empty as reported");
                self.sweep_again(stratum, store, leaving).await?;
            }
            Ok(())
        });
        try_concurrently(STORES_AT_ONCE, looks).await.map(drop)
    }
}
