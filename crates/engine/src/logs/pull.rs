//! Reading logs.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cranny_format::{
    DeviceId,
    epoch::{EpochId, Stratum},
    keys::Identity,
    manifest::LogEntry,
    pickup::read_quorum,
};
use futures::{
    TryFutureExt,
    future::{join_all, try_join_all},
};

use super::{
    scan::{BULKY_BYTES, Bulky, Lengths},
    unheard::note_if_claim,
};
use crate::{
    Error, Result, Safeguard, Space, Traffic, Urgency,
    placement::{Placement, Site},
    promise::{PROMISE, wait_for_promise},
    reach::{Need, Stakes},
    state::{State, chains::Verified, drops},
    tasks::{concurrently, try_concurrently},
};

/// One device's log in one epoch.
pub(crate) type Log = (EpochId, DeviceId);

/// The most positions of one log that are asked for together, unless it has proved long.
const READ_AHEAD_MAX: u64 = 32;
/// A long one may take its share of this many, among the logs that are being read.
const LONG_READ_AHEAD: u64 = 384;
/// On a long link, a closing begins with this many of each log that has grown lately.
const LAST_READ_AHEAD: u64 = 5;
/// Up to this many devices, one that has just started reads this many times as far ahead as it has come.
const GROWTHS: [(usize, u64); 2] = [(32, 16), (150, 4)];
/// A crowd's reader that asks for so many positions together takes one copy of each entry.
const SKIMMED_MIN: u64 = 4;
/// How long relays that are at work are given to bring a device up to date.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(60);
/// News that is this old is about to be late.
const OVERDUE_AFTER: Duration = Duration::from_secs(22);
/// A relay for more devices than this asks again, so many times, for a position that must be stale.
const STALE_GAP_DEVICES: usize = 150;
const STALE_GAP_TRIES: usize = 2;
/// A longer log is taken in several goes, to bound memory.
const BYTES_AT_ONCE: usize = 4 << 20;
/// Manifests grow severalfold as rows in memory, so this many bytes of them make one commit.
const BYTES_PER_COMMIT: usize = 1 << 20;
/// How long, beyond S, a joiner waits for a manifest that its sponsor had read. Whoever still holds
/// one that the stores have lost publishes it again well within this.
const FLOOR_PATIENCE: Duration = Duration::from_secs(60);

impl State {
    /// Whether this device has read as far as its sponsor had, or has waited long enough. The sponsor
    /// may be gone, and with it the last copy of a manifest that was erased or never saved.
    fn is_past_floor(&self, wall: u64) -> bool {
        let patience = (FLOOR_PATIENCE + self.standing.staleness).as_secs();
        let enrolled_at = self.roster.devices.get(&self.me).map(|me| me.seen_at);
        self.chains.covers(&self.local.floor)
            || self.knows_roster() && enrolled_at.is_some_and(|at| wall.abs_diff(at) > patience)
    }

    /// Every log that may hold news.
    pub fn open_logs(&self) -> BTreeSet<Log> {
        // A device that has slept may know an admin only from its epoch, and needs its closing.
        let admins = self.epochs.records.values().flat_map(|epoch| &epoch.admins).map(Identity::id);
        self.logs_of(
            self.roster.devices.keys().copied().chain(admins).chain(self.skipped_issuers()),
        )
    }

    /// These devices' logs in the open epochs that they hold keys to.
    pub fn logs_of(&self, devices: impl IntoIterator<Item = DeviceId>) -> BTreeSet<Log> {
        let open = |device| self.standing.open.iter().map(move |epoch| (*epoch, device));
        let logs = devices.into_iter().flat_map(open);
        logs.filter(|(epoch, device)| !self.epochs.strata[epoch].excluded.contains(device))
            .collect()
    }

    /// The logs in which a closing may be, by epoch from the highest down.
    pub(super) fn admin_logs(&self) -> Vec<BTreeSet<Log>> {
        let records = self.epochs.records.values().rev();
        let open = records.filter(|epoch| self.standing.open.contains(&epoch.id()));
        open.map(|epoch| epoch.admins.iter().map(|admin| (epoch.id(), admin.id())).collect())
            .collect()
    }
}

impl Space {
    /// Sees everything that was saved before this call, and publishes what is queued.
    #[boxed]
    pub async fn refresh(&self) -> Result<()> {
        self.read_saved().await?;
        self.flush().await
    }

    /// Sees everything that was saved before this call.
    #[boxed]
    pub async fn read_saved(&self) -> Result<()> {
        let (ends, visible) = (self.latest_ends(), self.now() + self.staleness());
        // An outage shows at once, and not only after the wait.
        self.reach.hold_lease().await?;
        let visible = self.sleep_until_visible(visible).await;
        self.yield_to_cut_offs().await;
        let (caught_up, mended) =
            tokio::join!(biased; self.catch_up_from(visible), self.mend_logs(ends));
        caught_up.and(mended)?;
        Box::pin(self.confirm_ends(false, false)).await
    }

    /// [`Self::read_saved`] for a cut-off, if requests are scarce. It goes before other work, and mends
    /// nothing. Returns whether they are.
    #[boxed]
    pub async fn read_first_if_scarce(&self) -> Result<bool> {
        if !self.news.shares_sweeps() && !self.reach.are_homes_short() {
            return Ok(false);
        }
        let visible = self.sleep_until_visible(self.now() + self.staleness()).await;
        Urgency::CutOff.over(self.catch_up_from(visible)).await.map(|()| true)
    }

    /// Sees all that a running device is promised to, without waiting out the stores' staleness. It
    /// may miss what was saved in the last few seconds.
    #[boxed]
    pub async fn read_news(&self) -> Result<()> {
        let from = self.now() + wait_for_promise(self.staleness());
        self.reach.hold_lease().await?;
        self.catch_up_from(self.sleep_until_visible(from).await).await
    }

    /// Whether a read is waiting until the stores can no longer give an old answer.
    pub fn waits_out_staleness(&self) -> bool {
        self.now() < *self.reader.waits_until.lock()
    }

    /// Waits for a moment that rests on the staleness bound, and returns it. It comes sooner if that falls.
    async fn sleep_until_visible(&self, mut moment: Duration) -> Duration {
        loop {
            moment = moment.min(self.now() + self.staleness());
            *self.reader.waits_until.lock() = moment;
            if self.reach.until_bound_falls(self.clock().sleep_until(moment)).await.is_some() {
                return moment;
            }
        }
    }

    /// Reads the news for at most `patience`, unless it has read them all within the last `fresh`, and
    /// returns whether it has them. It fails only if most home stores are out, or the space has
    /// stopped: what is urgent can then go on with the rest unread.
    #[boxed]
    pub async fn look_around(&self, fresh: Duration, patience: Duration) -> Result<bool> {
        let now = self.now();
        self.reach.hold_lease().await?;
        if !fresh.is_zero() && self.reader.has_read_all_from(now.saturating_sub(fresh)) {
            return Ok(true);
        }
        match self.clock().timeout(patience, Box::pin(self.catch_up_from(now))).await {
            Some(Err(error)) if error.is_fatal() => Err(error),
            read => Ok(read == Some(Ok(()))),
        }
    }

    /// Catches up with requests sent from `moment` on. Beside a run's first reading, another would
    /// fetch and check every manifest a second time.
    async fn catch_up_from(&self, moment: Duration) -> Result<()> {
        if self.is_caught_up() {
            return self.catch_up().await;
        }
        let _alone = self.reader.catching_up.lock().await;
        if !self.reader.has_read_all_from(moment) {
            self.catch_up().await?;
        }
        Ok(())
    }

    /// Reads every open log to its end.
    #[boxed]
    pub(crate) async fn catch_up(&self) -> Result<()> {
        // Devices tend to start together, so a run's first is no more urgent than a poll. A later
        // one may be what a revocation waits for.
        let urgency =
            if self.is_caught_up() { Urgency::of(Traffic::Control) } else { Urgency::News };
        urgency.over(self.read_open_logs()).await
    }

    async fn read_open_logs(&self) -> Result<()> {
        let began = self.now();
        self.leases.look_afresh().await?;
        // With one open epoch no log can have closed, and the admins' are read with the rest.
        let is_plain = |state: &State| {
            state.standing.open.len() == 1 && state.roster.devices.contains_key(&self.me)
        };
        if self.with(is_plain) {
            self.read_closings().await?;
        } else {
            self.look_for_closings().await?;
        }
        let (epoch, sent) = (self.top().id(), self.now());
        let logs = self.scan_all(State::open_logs, Need::Quorum);
        let (logs, saved) = tokio::join!(biased; logs, self.read_back_unless_settled());
        logs.and(saved)?;
        self.note_scan(epoch, sent);
        self.read_spare_closings().await?;
        *self.writer.looked_behind.lock() = Some(epoch);
        self.mark_covered(began.saturating_sub(self.staleness()))?;
        *self.reader.read_all_from.lock() = Some((began, epoch));
        Ok(())
    }

    /// Catches up unless that has happened in this run.
    #[boxed]
    pub(crate) async fn catch_up_once(&self) -> Result<()> {
        self.let_relays_catch_up().await;
        let _alone = self.reader.catching_up.lock().await;
        if !self.is_caught_up() {
            self.catch_up().await?;
        }
        Ok(())
    }

    /// Gives a crowd's relays time to bring a device that has just started up to date. Its own reading would
    /// ask for every log, and thousands may be starting.
    #[boxed]
    async fn let_relays_catch_up(&self) {
        // `cut off` waits for this, and the lost device may be a relay.
        let may_wait = |it: &State| it.is_crowd() && it.local.intents.values().all(|it| it.stated);
        let waits = || !self.is_caught_up() && self.is_resident() && self.with(may_wait);
        let wait = async {
            while let changes = self.reach.changed.get()
                && waits()
            {
                tokio::select! {
                    biased;
                    _ = self.reader.is_unaided.wait_for(|it| *it) => break,
                    _ = self.reach.changed.wait_for(|now| *now != changes) => {}
                }
            }
        };
        self.clock().timeout(CATCH_UP_PATIENCE, wait).await;
    }

    /// Records that everything saved before `moment` has been read.
    pub(crate) fn mark_covered(&self, moment: Duration) -> Result<()> {
        let complete = |state: &State| {
            state.is_past_floor(self.wall())
                && (state.roster.devices.contains_key(&self.me) || self.reach.anchor().is_none())
        };
        if !self.is_caught_up() {
            if !self.with(complete) {
                return Err(Error::Waiting("the space's history is not all visible yet"));
            }
            if self.with(|state| !state.local.floor.is_empty()) {
                self.edit_local(|local| local.floor.clear())?;
            }
            *self.reader.caught_up.lock() = true;
            self.reach.announce_change();
            self.update(|_, update| drops::finish_early(update))?;
        }
        let mut covered = self.reader.covered.lock();
        *covered = covered.max(Some(moment));
        Ok(())
    }

    /// Reads the logs that `wanted` names, and then any more that it names as a result.
    pub(crate) async fn scan_all(
        &self,
        wanted: impl Fn(&State) -> BTreeSet<Log>,
        need: Need,
    ) -> Result<()> {
        let mut done = BTreeSet::new();
        loop {
            let logs = &self.with(&wanted) - &done;
            if logs.is_empty() {
                return Ok(());
            }
            self.scan(logs.clone(), need).await?;
            done.extend(logs);
        }
    }

    /// Reads these logs to their ends. One that fails does not stop the others.
    #[boxed]
    pub(crate) async fn scan(&self, logs: BTreeSet<Log>, need: Need) -> Result<()> {
        self.scan_with(logs, &Lengths::new(), need, true).await
    }

    /// [`Self::scan`] for logs whose lengths a relay has reported, so that each takes one round trip.
    #[boxed]
    pub(crate) async fn scan_reported(&self, lengths: &Lengths) -> Result<()> {
        self.scan_with(lengths.keys().copied().collect(), lengths, Need::Quorum, true).await
    }

    /// Takes in entries that were read from logs or from a digest.
    #[boxed]
    pub(crate) async fn accept(&self, entries: Vec<Verified>) -> Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        self.leases.hold_epoch_for(Duration::ZERO).await?;
        // A revoked or demoted device can go on writing for an old epoch for ever. That is harmless
        // only if a reader first learns whether the epoch has closed.
        if self.with(|state| entries.iter().any(|entry| state.may_be_late(entry))) {
            self.look_for_new_closings().await?;
        }
        self.accept_unguarded(entries).await
    }

    /// Reads the admins' logs, newest epoch first, so that closed logs are never read.
    #[boxed]
    pub(crate) async fn look_for_closings(&self) -> Result<()> {
        self.read_admin_logs(self.with(State::admin_logs)).await
    }

    /// The same, to learn only whether an open epoch has closed. Its closing is in a later epoch's log, so
    /// the lowest are left out. While keys are being changed, those are long and keep growing.
    #[boxed]
    pub(super) async fn look_for_new_closings(&self) -> Result<()> {
        let logs = self.with(|state| {
            let mut logs = state.admin_logs();
            logs.retain(|logs| logs.iter().any(|(epoch, _)| state.awaits_closing(*epoch)));
            logs
        });
        self.read_admin_logs(logs).await
    }

    async fn read_admin_logs(&self, by_epoch: Vec<BTreeSet<Log>>) -> Result<()> {
        for mut logs in by_epoch {
            let revoked = self.with(|state| state.standing.revoked.clone());
            logs.retain(|(_, admin)| !revoked.contains(admin));
            self.scan_with(logs, &Lengths::new(), Need::Quorum, false).await?;
        }
        self.read_closings().await
    }

    #[boxed]
    pub(super) async fn accept_unguarded(&self, entries: Vec<Verified>) -> Result<()> {
        let is_relay = self.news.is_relaying();
        let behind = self.with(|state| state.just_behind_closings(&entries, is_relay));
        if behind.is_empty() {
            self.apply_entries(&entries)?;
        } else {
            self.accept_closings_last(entries, behind).await?;
        }
        self.read_closings().await
    }

    pub(super) fn apply_entries(&self, entries: &[Verified]) -> Result<()> {
        let mut entries = entries.iter().peekable();
        while entries.peek().is_some() {
            let (mut taken, mut bytes) = (Vec::new(), 0);
            self.update(|state, update| {
                while let Some(entry) = entries.next_if(|_| bytes < BYTES_PER_COMMIT) {
                    bytes += entry.entry.manifest.size();
                    if state.accept(update, entry, false)? {
                        note_if_claim(update, &entry.manifest);
                        taken.push(entry);
                    }
                }
                state.release_waiting(update)
            })?;
            self.stand_by(&taken)?;
            self.note_news(taken);
        }
        Ok(())
    }

    /// Reads the newest epoch's admins' logs and no archive. An archive that cannot be read stops
    /// every other scan, and only a later closing can replace it.
    #[boxed]
    pub(crate) async fn take_in_admin_logs(&self) -> Result<()> {
        let (epoch, admins) =
            self.with(|s| (s.standing.top.id(), Vec::from_iter(s.acting_admins())));
        let bulky = Bulky::default();
        let reads = admins.iter().map(|it| self.read_log((epoch, *it), None, Need::Quorum, &bulky));
        for read in join_all(Vec::from_iter(reads)).await {
            let (entries, _) = read?;
            self.leases.hold_epoch().await?;
            let mut taken = Vec::new();
            self.update(|state, update| {
                for entry in &entries {
                    taken.extend(state.accept(update, entry, false)?.then_some(entry));
                }
                Ok(())
            })?;
            // A relay that only listed them would send all its readers to that log.
            self.note_news(taken);
        }
        Ok(())
    }

    /// Reads a log from this device's cursor, and says whether it may go on.
    #[boxed]
    pub(super) async fn read_log(
        &self,
        log: Log,
        length: Option<u64>,
        need: Need,
        bulky: &Bulky,
    ) -> Result<(Vec<Verified>, bool)> {
        let start = self.with(|state| state.chains.cursor(log.0, log.1));
        // Without its high-water mark, a reader believes whichever entry of another device's a store
        // shows it last.
        let start =
            if self.keeps(Safeguard::HighWaterMark) || log.1 == self.me { start } else { 0 };
        let (mut entries, mut next, mut bytes) = (Vec::new(), start, 0);
        // A device that has just started may be far behind. Among few logs, guessing costs little.
        let devices = self.with(|state| state.roster.devices.len());
        let bold = GROWTHS.into_iter().find(|(most, _)| devices <= *most).map(|(_, growth)| growth);
        // A log that this run has read before is at most an entry or two longer.
        let is_read = start > 0 && self.with(|state| state.chains.heard.contains_key(&log.1));
        // So may one whose news is overdue, and on a long link it has no time for many round trips.
        let is_overdue = self.reader.covered().is_some_and(|at| at + OVERDUE_AFTER < self.now());
        let is_behind = !is_read && !self.is_caught_up() || is_overdue && self.reach.is_link_long();
        let growth = bold.filter(|_| is_behind && !self.reach.are_homes_short()).unwrap_or(1);
        // Large manifests alternate with small reservations, so the latest entry is no guide.
        let earlier = self.reader.largest_entries.lock().remove(&log);
        let mut largest = earlier.unwrap_or(1);
        let is_urgent = self.with(|state| state.holds_up_request(log.1, self.now()));
        let (reading, mut least) =
            (self.reader.reading.clone(), 1 + u64::from(self.reach.is_far()));
        // A closing waits for the log that is furthest ahead of the news.
        let heard = self.with(|state| state.chains.heard.get(&log.1).copied());
        if need == Need::All
            && heard.is_some_and(|at| self.now() < at + 2 * PROMISE)
            && self.reach.is_link_long()
        {
            least = LAST_READ_AHEAD;
        }
        let may_skim = need == Need::Quorum
            && log.1 != self.me
            && !self.news.is_relaying()
            && self.with(|state| state.is_crowd() && !state.is_acting_admin() && !state.is_kit());
        while bytes < BYTES_AT_ONCE {
            let room = (2 * (BYTES_AT_ONCE - bytes)).div_ceil(largest) as u64;
            let guess = if earlier.is_some() || is_urgent { room } else { (next - start) * growth };
            let reported = length.and_then(|length| length.checked_sub(next));
            let guess = reported.map_or(guess, |left| left.saturating_add(1));
            let share = LONG_READ_AHEAD / (Arc::strong_count(&reading) as u64 - 1);
            let most = share.min((next - start) / 2).max(READ_AHEAD_MAX);
            let window = next..next + guess.max(least).min(most.min(room));
            let (skims, last) = (may_skim && window.end - next >= SKIMMED_MIN, window.end - 1);
            let reads = window.map(|position| async move {
                let need = if skims && position < last { Need::One } else { need };
                Ok((position, self.read_entry(log, position, need).await?))
            });
            let mut found = try_concurrently(most as usize, reads).await?;
            found.sort_by_key(|(position, _)| *position);
            if skims {
                self.confirm_skimmed(log, &mut found).await?;
            }
            if length.is_some() && self.news.is_relaying() && devices > STALE_GAP_DEVICES {
                Box::pin(self.fill_stale_gaps(log, need, &mut found)).await?;
            }
            for (_, values) in found {
                if values.is_empty() {
                    return Ok((entries, false));
                }
                let size = values[0].entry.manifest.size();
                (bytes, largest) = (bytes + size, largest.max(size));
                entries.extend(values);
                next += 1;
            }
            if bytes >= BULKY_BYTES {
                bulky.change(|logs| logs.insert(log));
            }
        }
        self.reader.largest_entries.lock().insert(log, largest);
        Ok((entries, true))
    }

    /// Ends what was read from one home each with a quorum's word on the first empty position, and on the
    /// entry before it. An entry is put only once a quorum has the one before, so the others need none.
    #[boxed]
    async fn confirm_skimmed(&self, log: Log, found: &mut Vec<(u64, Vec<Verified>)>) -> Result<()> {
        let Some(gap) = found.iter().position(|(_, values)| values.is_empty()) else {
            return Ok(());
        };
        let skimmed = found.len() - 1;
        found.truncate(gap + 1);
        let doubted = found.iter_mut().take(skimmed).skip(gap.saturating_sub(1));
        let reads = doubted.map(|(position, values)| {
            self.read_entry(log, *position, Need::Quorum).map_ok(|again| *values = again)
        });
        try_join_all(Vec::from_iter(reads)).await.map(drop)
    }

    /// Asks again for the positions that seem empty before one that is not. One stale answer would hold up
    /// a busy writer's later entries until the next reading, and then another would.
    async fn fill_stale_gaps(
        &self,
        log: Log,
        need: Need,
        found: &mut [(u64, Vec<Verified>)],
    ) -> Result<()> {
        let last = found.iter().rposition(|(_, values)| !values.is_empty()).unwrap_or(0);
        for _ in 0..STALE_GAP_TRIES {
            let gaps = found[..last].iter_mut().filter(|(_, values)| values.is_empty());
            let reads = gaps.map(|(position, values)| {
                self.read_entry(log, *position, need).map_ok(|again| *values = again)
            });
            try_join_all(Vec::from_iter(reads)).await?;
        }
        Ok(())
    }

    /// Whether some of an epoch's home stores lack this device's share, and all of those still have
    /// the epoch's marker. Then the share was never put there, and the store has lost nothing.
    async fn are_intact(&self, stratum: &Stratum) -> bool {
        let (marker, discounted) = (stratum.key.marker().name, self.reach.discounted());
        if self.with(|state| stratum.homes.iter().any(|it| state.restores.unfilled.contains(it))) {
            return false;
        }
        let doubted = stratum.homes.iter().filter(|home| discounted.contains(home));
        let looks = doubted.map(|home| self.reach.holds(*home, marker, Traffic::Control));
        let marked = concurrently(stratum.homes.len(), looks).await;
        !marked.is_empty() && marked.iter().all(|holds| *holds == Ok(true))
    }

    /// Reads one position of a log. Anything but that device's signed entry for that very place
    /// counts as absent, once it is known to be what the store holds.
    #[boxed]
    pub(crate) async fn read_entry(
        &self,
        log: Log,
        position: u64,
        need: Need,
    ) -> Result<Vec<Verified>> {
        let (epoch, device) = log;
        let author = self
            .with(|state| state.identity(device).filter(|_| state.standing.open.contains(&epoch)));
        let Some(author) = author else { return Ok(Vec::new()) };
        let stratum = self.stratum(epoch);
        let Site { place, stores } = Placement::of(&stratum).entry(device, position);
        let open = |bytes| {
            let entry = Verified::new(place.open::<LogEntry>(bytes).ok()?, self.space, &author)?;
            (entry.manifest.epoch == epoch && entry.manifest.position == position).then_some(entry)
        };
        let need = self.reach.for_absence(need);
        let vital = (device == self.me && self.writer.knows_own_log()).then(|| self.reach.vital());
        let reach = vital.as_ref().unwrap_or(&self.reach);
        let stakes = if need == Need::All { Stakes::Final } else { Stakes::Usual };
        let find = |need| reach.find_for(stakes, stores, place.name, need, Traffic::Control, open);
        // A disk that is a backup may not know it, and one home may have lost its last entries.
        let is_settling = device == self.me && !self.writer.knows_own_log();
        let asks_all = is_settling && !stores.iter().any(|it| self.reach.is_shunned(*it));
        let mut of_all = None;
        if asks_all {
            of_all = self.clock().timeout(self.reach.lease_length() / 2, find(Need::All)).await;
        }
        let found = if let Some(Ok(found)) = of_all { Ok(found) } else { find(need).await };
        let mut found = match found {
            Err(_) if need == Need::Quorum && self.are_intact(&stratum).await => {
                find(Need::Intact).await?
            }
            found => found?,
        };
        // A restored disk would write over the entry. Nobody else may wait for a store on account of
        // a corrupt copy: a thief can plant one, and that store may never come back.
        if let Some(error) = found.doubt.clone().filter(|_| is_settling && found.values.is_empty())
        {
            return Err(error);
        }
        self.note_heard(log, position, &found);
        // An older epoch may be half deleted, so nothing is put back there. Its closing reads every
        // store.
        let is_scarce =
            need != Need::One && (1..read_quorum(stores.len())).contains(&found.holders.len());
        if is_scarce && self.keeps(Safeguard::WriteBack) {
            let lease = self.leases.hold_epoch().await?;
            if lease.epoch.id() == epoch
                && !self.with(State::is_contested)
                && !self.fill_in(&lease, place.name, &found).await
            {
                let put =
                    Box::pin(self.fill_in_anywhere(&lease, place.name, &mut found, open)).await;
                if let Err(error) = self.sweep_rest_if_late(&lease, place.name, put).await {
                    // A cut-off wants whatever any store has, and the closing that follows it will too.
                    let is_lost = |state: &State| {
                        state.standing.revoked.contains(&device)
                            || state.cuts_owed().contains(&device)
                    };
                    if need == Need::All && device != self.me && self.with(is_lost) {
                        return Ok(found.values);
                    }
                    let is_authentic = |bytes| open(bytes).is_some();
                    match self.reach.is_on_a_quorum(stores, place.name, is_authentic).await {
                        Some(true) => {}
                        // It is not saved, and must not hide the entries before it, which are.
                        Some(false) if device != self.me => return Ok(Vec::new()),
                        _ => return Err(error),
                    }
                }
            }
        }
        Ok(found.values)
    }
}
