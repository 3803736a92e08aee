//! Watching the stores, and copying control objects between them.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cranny_format::{
    DeviceId, Name, Signed, StoreId,
    chain::Commit,
    epoch::{Epoch, EpochId},
    former,
    manifest::LogEntry,
};
use cranny_protocol::proven::Proven;

use crate::{
    Check, Error, Result, Space, Traffic,
    blobs::LOOKS,
    restores::Search,
    state::{State, chains::Verified},
    tables::{self, Table},
    tasks::{Next, concurrently, try_concurrently},
};

/// How often an admin looks at every store's markers, and how soon at one that has been out.
const WATCH_PAUSE: Duration = Duration::from_secs(3600);
/// In between, a space's admins together ask after about one emptied epoch in this time.
const PAUSE_PER_EPOCH: Duration = Duration::from_secs(60);
const RETURN_PAUSE: Duration = Duration::from_secs(10);
/// How often a vacated store that is out is asked whether it is back. Nothing else sends it a request.
const VACATED_PAUSE: Duration = Duration::from_secs(60);
const STORES_AT_ONCE: usize = 4;

impl State {
    /// How long this admin lets a store that was restored without an outage go unnoticed.
    fn pause_between_sweeps(&self) -> Duration {
        match self.standing.emptied.len() * self.acting_admins().count() {
            0 => WATCH_PAUSE,
            looks => PAUSE_PER_EPOCH * looks as u32,
        }
    }
}

impl Space {
    /// Looks at the stores that answer, as a running device does hourly. It sweeps them of what a backup has
    /// brought back, and notes what they have lost for [`Self::replenish`].
    #[boxed]
    pub async fn look_for_restores(&self) -> Result<()> {
        let logs = async {
            self.read_beneath_new_claims().await?;
            self.mend_gaps().await?;
            self.look_for_gaps(false).await
        };
        let (logs, doubts, stores) =
            tokio::join!(biased; logs, self.share_misgivings(), self.look_at_every_store());
        stores.and(logs.and(doubts).or_else(Error::unless_transient))
    }

    /// A home that is still out holds up no other look.
    async fn share_misgivings(&self) -> Result<()> {
        let patience = self.reach.lease_length();
        self.clock().timeout(patience, self.look_for_earlier_recovery()).await;
        self.tell_of_qualms().await
    }

    #[boxed]
    async fn look_at_every_store(&self) -> Result<()> {
        let is_due = |state: &State| {
            let has_deleted = !state.standing.emptied.is_empty() || !state.local.cuts.is_empty();
            state.is_acting_admin() || has_deleted && !state.local.intents.is_empty()
        };
        if !self.with(is_due) {
            return Ok(());
        }
        self.watch_emptied_epochs()?;
        let all = self.with(|state| Vec::from_iter(state.standing.stores.keys().copied()));
        let sweeps = all.into_iter().map(|store| async move {
            if self.reach.is_content_only(store) {
                return self.glance_at(store).await.or_else(Error::unless_transient);
            }
            let Some(_needed) = self.need_if_it_answers(store).await else { return Ok(()) };
            self.look_for_signs(store).await.or_else(Error::unless_transient)?;
            self.look_for_latecomers(store).await.or_else(Error::unless_transient)?;
            self.look_for_losses(store).await.or_else(Error::unless_transient)
        });
        let owed = self.with(State::cuts_owed);
        try_concurrently(STORES_AT_ONCE, sweeps).await?;
        self.look_for_old_names().await?;
        self.tell_of_places(State::untold_of_markers).await?;
        let planned = self.planned_stores();
        self.remove_late_twins().await.or_else(Error::unless_transient)?;
        // A sweep withdraws the cut-offs that a backup has undone, and the caller may not run again soon.
        match self.with(State::cuts_owed).is_subset(&owed) && self.planned_stores() == planned {
            true => Ok(()),
            false => Box::pin(self.tend()).await,
        }
    }

    /// Asks a store whether it has gone back. Its count shows that, unless the backup was copied on top and replaced
    /// nothing. So after many revocations the markers of the older ones are asked for only hourly.
    async fn look_for_signs(&self, store: StoreId) -> Result<()> {
        let is_long = |it: &State| !it.long_emptied().is_empty() && it.restores.has_count_on(store);
        if !self.with(is_long) || !self.top().stratum.stores.contains(&store) {
            return self.sweep_reachable(&[store], Search::Markers).await;
        }
        let (key, now) = (Table::GlancedAt.key(store), self.wall());
        let last = tables::get::<u64>(&*self.db, &key)?;
        if last.is_some_and(|at| now.abs_diff(at) < WATCH_PAUSE.as_secs())
            && !self.with(State::unswept_stores).contains(&store)
        {
            return self.look_at_store(store, Search::Latest).await;
        }
        self.look_at_store(store, Search::Markers).await?;
        self.update(|_, update| {
            update.tx.put(key, &now);
            Ok(())
        })
    }

    /// The whole look for a store for content only: at most hourly, however often this device starts, and
    /// with no wait for its bound unless something is amiss.
    async fn glance_at(&self, store: StoreId) -> Result<()> {
        let (key, now) = (Table::GlancedAt.key(store), self.wall());
        let last = tables::get::<u64>(&*self.db, &key)?;
        if last.is_some_and(|at| now.abs_diff(at) < WATCH_PAUSE.as_secs()) {
            return Ok(());
        } else if last.is_some() {
            let Some(_needed) = self.need_if_it_answers(store).await else { return Ok(()) };
            self.look_at_store(store, Search::Markers).await?;
            self.look_for_latecomers(store).await?;
            self.look_for_losses(store).await?;
        }
        self.update(|_, update| {
            update.tx.put(key, &now);
            Ok(())
        })
    }

    /// Gives each home store the stop signs and pickup shares that it lacks, and counts the shares.
    #[boxed]
    pub(super) async fn mend_homes(&self) -> Result<u64> {
        let mend = async |home| {
            self.mend_stop_signs(home).await?;
            self.mend_shares(home).await
        };
        let homes = self.reach.existing(&self.top().stratum.homes);
        let mends = homes.into_iter().map(|home| async move {
            for _ in 1..LOOKS {
                if let Ok(shares) = mend(home).await {
                    return Ok(shares);
                }
            }
            mend(home).await
        });
        Ok(try_concurrently(STORES_AT_ONCE, mends).await?.into_iter().sum())
    }

    /// Puts the newest epoch's commit anew, unless that epoch has been emptied.
    #[boxed]
    pub(super) async fn remake_commit(&self) -> Result<()> {
        let top = self.leases.recheck_epoch().await?.epoch.id();
        let own = self.with(|state| state.authority.own.clone());
        if self.with(State::is_abandoned) || own.epoch.as_ref().is_none_or(|it| it.id() != top) {
            return Ok(());
        }
        self.reach.rare("a lost commit was put again");
        self.put_commit(&own, false).await
    }

    /// Sees to it that the newest epoch has its commit. Once a sweep has deleted the markers of the
    /// epochs before it, nothing else tells it from one that has been emptied. Stores that have lost it
    /// have lost the grants and the archive too, and the sweep is about to delete the older way in.
    #[boxed]
    pub(crate) async fn secure_commit(&self) -> Result<()> {
        let (check, is_lost) = self.check_control(self.top(), None, false).await?;
        let homes = self.reach.existing(&self.top().stratum.homes).len() as u64;
        match is_lost || check.bad_copies > 0 && check.bad_copies + check.unchecked >= homes {
            true => {
                self.note_lost_way_in()?;
                self.remake_commit().await?;
                Box::pin(self.mend_records()).await
            }
            false => Ok(()),
        }
    }

    /// Looks at the markers, hourly and whenever a store comes back, and at the emptied epochs' in between.
    #[boxed]
    pub(crate) async fn watch_stores(&self) -> Result<Next> {
        let (mut due, mut swept_at) = (self.now(), self.now());
        let (mut vacate_at, mut vacate_pause) = (self.now(), RETURN_PAUSE);
        let mut ask_at = self.now();
        let (mut retry_at, mut retry_pause) = (self.now(), RETURN_PAUSE);
        loop {
            self.clock().sleep(RETURN_PAUSE + self.staleness()).await;
            let mut stores = std::mem::take(&mut *self.reach.returned.lock());
            if !self.is_resident() || !self.is_caught_up() {
                continue;
            }
            // What fails stays due.
            let _ = self.release_left_deposits().await;
            let _ = self.share_misgivings().await;
            self.tell_of_restores().await?;
            self.tell_of_places(State::untold_of_markers).await?;
            self.watch_emptied_epochs()?;
            // One that falls due during a sweep waits for the next round, or a vandal's puts would leave no pause.
            let late = self.stores_with_looks_due()?;
            let is_admin = self.with(State::is_acting_admin);
            let all = self.with(|state| Vec::from_iter(state.standing.stores.keys().copied()));
            let (drives, others): (Vec<_>, Vec<_>) =
                all.into_iter().partition(|store| self.reach.is_content_only(*store));
            let is_hourly = is_admin && self.now() >= due;
            if is_hourly {
                stores.extend(&others);
                (due, swept_at) = (self.now() + WATCH_PAUSE, self.now());
            }
            // Whoever reported a revocation answers for it, admin or not.
            let answers_for_one = is_admin || !self.with(|state| state.local.intents.is_empty());
            if answers_for_one && self.now() >= ask_at {
                ask_at = self.now() + VACATED_PAUSE;
                stores.extend(self.vacated_stores_that_are_back().await);
                let _ = self.remove_late_twins().await;
            }
            let suspects = self.with(State::suspect_stores);
            if suspects.is_empty() || !is_admin {
                (retry_at, retry_pause) = (self.now(), RETURN_PAUSE);
            } else if self.now() >= retry_at {
                retry_pause = (2 * retry_pause).min(WATCH_PAUSE);
                retry_at = self.now() + retry_pause;
                stores.extend(suspects);
            }
            if !answers_for_one {
                stores.clear();
            }
            stores.extend(self.with(State::unswept_stores));
            let stores = Vec::from_iter(stores);
            let answering = self.need_vacated_that_answer(&stores).await;
            let looks = self.reach.existing(&stores).into_iter().map(|store| async move {
                let looked = async {
                    self.look_at_store(store, Search::Markers).await?;
                    self.look_for_losses(store).await
                };
                looked.await.err().map(|_| store)
            });
            let failed = concurrently(STORES_AT_ONCE, looks).await;
            drop(answering);
            let in_use = self.top().stratum.stores.clone();
            self.reach
                .returned
                .lock()
                .extend(failed.into_iter().flatten().filter(|store| in_use.contains(store)));
            if is_admin && self.now() >= swept_at + self.with(State::pause_between_sweeps) {
                swept_at = self.now();
                let sweeps = others.iter().map(|it| self.sweep_if_it_answers(*it, &[]));
                concurrently(STORES_AT_ONCE, sweeps).await;
            }
            let drives = self.reach.existing(&drives).into_iter().filter(|_| is_admin);
            concurrently(STORES_AT_ONCE, drives.map(|store| self.glance_at(store))).await;
            if !self.has_stores_to_vacate() {
                vacate_pause = RETURN_PAUSE;
            } else if self.now() >= vacate_at {
                vacate_pause = (2 * vacate_pause).min(WATCH_PAUSE);
                vacate_at = self.now() + vacate_pause;
                self.vacate_stores().await?;
            }
            // A look that fails stays due.
            let _ = self.look_at_sampled_epochs().await;
            let looks = late.into_iter().map(|store| self.look_for_latecomers(store));
            concurrently(STORES_AT_ONCE, looks).await;
            if is_hourly {
                self.look_for_old_names().await?;
            }
        }
    }

    /// Checks a log entry, or the commit, on every home store, and says whether none has a good copy.
    #[boxed]
    pub(crate) async fn check_control(
        &self,
        epoch: Arc<Epoch>,
        entry: Option<(DeviceId, u64)>,
        repair: bool,
    ) -> Result<(Check, bool)> {
        let key = &epoch.stratum.key;
        let place = entry.map_or(key.commit(), |(device, position)| key.log(device, position));
        let signer =
            self.with(|state| state.identity(entry.map_or(epoch.issuer, |(device, _)| device)));
        let signer = signer.unwrap_or(epoch.settings.kit.0);
        let known = self.with(|state| state.authority.own.chain.clone());
        let is_sound = |it: Commit| {
            it.epoch == *epoch
                && Proven::new(self.space, known.complete(it.history), Some(&known)).is_ok()
        };
        let is_good = |bytes: &Bytes| match entry {
            Some(_) => place
                .open::<LogEntry>(bytes.clone())
                .is_ok_and(|e| Verified::new(e, self.space, &signer).is_some()),
            None => match place.open(bytes.clone()) {
                Ok(commit) => is_sound(commit),
                Err(_) => place
                    .open::<Signed<former::Epoch>>(bytes.clone())
                    .is_ok_and(|it| it.verify(self.space, &signer).is_ok()),
            },
        };
        let (mut check, good) = self.check_copies(&epoch, place.name, is_good, repair).await?;
        let mut is_lost = good.is_none();
        let commit = good.filter(|_| entry.is_none()).and_then(|it| place.open::<Commit>(it).ok());
        if commit.is_some_and(|it| known.complete(it.history.clone()) != it.history) {
            let place = key.full_commit();
            let is_good = |bytes: &Bytes| place.open(bytes.clone()).is_ok_and(is_sound);
            let (full, good) = self.check_copies(&epoch, place.name, is_good, repair).await?;
            check.add(full);
            is_lost = good.is_none();
        }
        is_lost &= check.unchecked == 0 && check.bad_copies > 0;
        Ok((check, is_lost))
    }

    /// Checks an object on every home store, and returns a good copy too.
    async fn check_copies(
        &self,
        epoch: &Epoch,
        name: Name,
        is_good: impl Fn(&Bytes) -> bool,
        repair: bool,
    ) -> Result<(Check, Option<Bytes>)> {
        let (mut check, good, bad) = self.read_copies(&epoch.stratum.homes, name, is_good).await;
        if let Some(good) = good.clone().filter(|_| repair) {
            check.repaired = self.put_back(epoch.id(), name, good, bad, Traffic::Repair).await?;
        }
        Ok((check, good))
    }

    /// Reads an object from each of `homes`. Returns a good copy, and the stores that have none.
    pub(crate) async fn read_copies(
        &self,
        homes: &[StoreId],
        name: Name,
        is_good: impl Fn(&Bytes) -> bool,
    ) -> (Check, Option<Bytes>, Vec<StoreId>) {
        let (mut check, mut good, mut bad) =
            (Check { objects: 1, ..Check::default() }, None, Vec::new());
        let mut failed = Vec::new();
        for store in self.reach.existing(homes) {
            match self.reach.get_in_turn(store, name, Traffic::Repair).await {
                Ok(copy) => match copy.filter(&is_good) {
                    Some(copy) => good = Some(copy),
                    None => bad.push(store),
                },
                Err(error) => failed.push((store, error)),
            }
        }
        for (store, error) in failed {
            let again = || self.reach.get_in_turn(store, name, Traffic::Repair);
            match good.is_some() && self.is_fault_of_copy(store, error, again).await {
                true => bad.push(store),
                false => check.unchecked += 1,
            }
        }
        check.bad_copies = bad.len() as u64;
        (check, good, bad)
    }

    /// Puts copies of a record back, unless their epoch is due to be cleared: a repair must never bring back
    /// what a move has deleted.
    #[boxed]
    async fn put_back(
        &self,
        epoch: EpochId,
        name: Name,
        bytes: Bytes,
        stores: Vec<StoreId>,
        traffic: Traffic,
    ) -> Result<u64> {
        let mut repaired = 0;
        for store in stores {
            let lease = self.leases.hold_epoch().await?;
            let at_rest = |state: &State| {
                state.standing.is_settled()
                    && !state.owes_move()
                    && !state.standing.emptied.contains(&epoch)
            };
            if lease.epoch.id() != epoch && !self.with(at_rest) {
                break;
            }
            self.reach.hold_lease().await?;
            let cover = self.leases.cover(&lease);
            let put = self.reach.put(&cover, store, name, bytes.clone(), traffic).await;
            repaired += u64::from(put.is_ok());
            self.sweep_if_late(&lease, name, vec![store]).await?;
        }
        Ok(repaired)
    }
}
