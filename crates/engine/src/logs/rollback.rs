//! Putting back log entries that the home stores have all lost, or that a thief has erased.
//!
//! Readers stop at the first gap, so whatever was saved after it would never be seen.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    DeviceId, Signed,
    epoch::EpochId,
    manifest::{LogEntry, Manifest, Vector},
};

use super::Log;
use crate::{
    Error, Result, Safeguard, Space,
    reach::Need,
    state::{
        State,
        chains::{ManifestRow, Verified},
        standing::FORKED,
    },
    tables::{self, Table},
    tasks::{Next, try_concurrently},
};

/// The first and the longest pause between looks at the logs that lead an admin to a revocation. An
/// admin that is online has rotated well within the first.
const TRAIL_PAUSES: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(3600)];
/// The least time between such looks at this device's own log. In a large space the bell never rests.
const OWN_LOG_PAUSE: Duration = Duration::from_secs(20);
const OWN_LOG_PAUSE_PER_DEVICE: Duration = Duration::from_millis(250);
/// How many other devices' logs such a look covers. Stores that go back lose the latest entries first.
const WITNESSES: usize = 2;
const ENTRIES_AT_ONCE: usize = 32;

/// Only the newest epoch may be put in. What an older one lacks is carried once it has closed.
const NOT_IN_THE_STORES: Error = Error::Waiting(
    "the stores have lost some of this device's changes; they are saved again once an admin's device has finished changing the keys",
);

/// Some logs of one epoch, each with the number of its entries that are saved.
pub(crate) struct LogEnds(EpochId, Vector);

impl State {
    /// This device's log in the newest epoch, and as many of the others as given: those that grew last.
    fn log_ends(&self, others: usize) -> LogEnds {
        let top = self.standing.top.id();
        let mut lengths = self.saved_log_lengths().remove(&top).unwrap_or_default();
        let own = lengths.remove_entry(&self.me);
        // Otherwise new keys are due, and what their closing lacks is carried.
        let mut latest =
            Vec::from_iter(lengths.into_iter().filter(|_| self.check_writable().is_ok()));
        latest.sort_by_key(|(device, _)| Reverse(self.chains.get(*device).seen_at));
        LogEnds(top, latest.into_iter().take(others).chain(own).collect())
    }

    /// The devices whose logs an admin must read to learn of the revocations that wait for one: those
    /// that asked, those that are to go, and the sponsors of both.
    fn revocation_trail(&self) -> BTreeSet<DeviceId> {
        let standing = &self.standing;
        if standing.is_clean() || self.is_acting_admin() || standing.revoked.contains(&self.me) {
            return BTreeSet::new();
        }
        let waiting = &standing.revoked - &standing.top.stratum.excluded;
        let askers = self.roster.requests.targets().filter(|(_, id)| waiting.contains(id));
        let sponsors = waiting.iter().filter_map(|id| self.roster.devices.get(id)?.sponsor);
        askers.map(|(id, _)| id).chain(sponsors).flat_map(|id| self.forebears(id)).collect()
    }
}

impl Space {
    /// This device's log in the newest epoch, and how many of its entries are saved.
    pub(super) fn own_log(&self) -> (EpochId, u64) {
        self.with(|state| {
            let (top, logs) = (state.standing.top.id(), state.saved_log_lengths());
            (top, logs.get(&top).and_then(|logs| logs.get(&self.me)).copied().unwrap_or(0))
        })
    }

    /// The logs whose ends show whether the stores have gone back.
    pub(crate) fn latest_ends(&self) -> LogEnds {
        self.with(|state| {
            state.log_ends(if self.keeps(Safeguard::WriteBack) { WITNESSES } else { 0 })
        })
    }

    /// Puts back what is gone from the ends of these logs and, if anything is, of all others too:
    /// their authors may be away. The caller has waited out staleness since it took the ends.
    #[boxed]
    pub(crate) async fn mend_logs(&self, LogEnds(epoch, first): LogEnds) -> Result<()> {
        let mend_each = async |lengths: Vector| {
            let mends = lengths.into_iter().map(|(id, length)| self.mend_log((epoch, id), length));
            Ok::<_, Error>(try_concurrently(ENTRIES_AT_ONCE, mends).await?.contains(&true))
        };
        if mend_each(first.clone()).await? {
            let LogEnds(newest, mut rest) = self.with(|state| state.log_ends(usize::MAX));
            rest.retain(|device, _| newest == epoch && !first.contains_key(device));
            if !rest.is_empty() {
                self.clock().sleep(self.staleness()).await;
                mend_each(rest.clone()).await?;
            }
            let is_admin = self.with(State::is_acting_admin);
            for (device, length) in first.into_iter().chain(rest) {
                if is_admin || device == self.me {
                    self.mend_whole_log((epoch, device), length).await?;
                }
                if !is_admin {
                    self.tell_of_archived_gap((epoch, device), length).await?;
                }
            }
        }
        Ok(())
    }

    /// Puts back the entries that are gone from before one that stands, as it does if it was put just
    /// after the loss. The caller has waited out staleness since the first `length` were saved.
    #[boxed]
    pub(super) async fn mend_whole_log(&self, log: Log, length: u64) -> Result<()> {
        let (epoch, device) = log;
        // With two writers, the other may have just put its own entry there.
        if self.with(|state| state.chains.get(device).forked > 0) {
            return Ok(());
        }
        let reads = (0..length).map(|position| self.read_entry(log, position, Need::Quorum));
        let found = try_concurrently(ENTRIES_AT_ONCE, reads).await?;
        let standing = BTreeSet::from_iter(found.iter().flatten().map(|it| it.manifest.position));
        let mut gone = self.entries_of(epoch, device)?;
        let is_whole = (0..length).all(|it| standing.contains(&it) || gone.contains_key(&it));
        gone.retain(|position, _| *position < length && !standing.contains(position));
        if gone.is_empty() && is_whole
            || self.leases.recheck_epoch().await?.epoch.id() != epoch
            || self.with(State::is_abandoned)
        {
            return Ok(());
        }
        for entry in gone.values() {
            self.doubt_uploads(&entry.manifest)?;
            self.put_entry_again(entry).await?;
        }
        if is_whole { Ok(()) } else { self.close_over_gap(epoch) }
    }

    /// Answers the loss of an entry that is archived, and so cannot be put back as it was. New readers
    /// would stop there for good, so an admin changes the keys, and writes a closing that stands in for it.
    fn close_over_gap(&self, epoch: EpochId) -> Result<()> {
        if !self.with(|state| state.is_acting_admin() && state.standing.top.id() == epoch) {
            return Ok(());
        }
        self.edit_local(|local| (local.rotate_from, local.trim) = (Some(epoch), true))
    }

    /// Puts back the entries that are gone from the end of the first `length` of a log, and says
    /// whether any were. The caller has waited out staleness since they were saved.
    #[boxed]
    pub(super) async fn mend_log(&self, log: Log, length: u64) -> Result<bool> {
        let ((epoch, device), mut first_gone) = (log, length);
        while first_gone > 0 && self.top().id() == epoch {
            let found = self.read_entry(log, first_gone - 1, Need::Quorum).await?;
            if !found.is_empty() {
                if device == self.me {
                    // A copy of this device that was paused may have put it long after it was audited.
                    self.take_in_own(&found).await?;
                }
                break;
            }
            first_gone -= 1;
        }
        // In an epoch that has been followed, the entries may have been deleted on purpose.
        if first_gone == length
            || self.leases.recheck_epoch().await?.epoch.id() != epoch
            || self.with(State::is_abandoned)
        {
            return Ok(false);
        }
        // With two writers, the other may have just put its own entry there, which would not show yet.
        // So these go in this device's log, like the rest of that fork.
        if device != self.me && self.with(|state| state.chains.has_open_fork(device)) {
            return self.carry_instead(log, first_gone).map(|()| true);
        }
        self.reach.rare("the stores had lost the end of a log");
        *self.writer.stores_went_back.lock() = true;
        let mut entries = self.entries_of(epoch, device)?;
        let mut whole = true;
        for position in first_gone..length {
            match entries.remove(&position) {
                Some(entry) => {
                    self.doubt_uploads(&entry.manifest)?;
                    self.put_entry_again(&entry).await?;
                }
                None => whole = false,
            }
        }
        if !whole {
            self.close_over_gap(epoch)?;
        }
        Ok(true)
    }

    /// Has another device's entries from a position on [forwarded](super::forward), once.
    fn carry_instead(&self, (epoch, device): Log, first: u64) -> Result<()> {
        let chain = self.with(|state| state.chains.get(device));
        if chain.forked >= chain.head.sequence {
            return Ok(());
        }
        for (_, entry) in self.entries_of(epoch, device)?.range(first..) {
            self.doubt_uploads(&entry.manifest)?;
        }
        self.update(|state, update| {
            state.chains.note_fork(update, device, chain.head.sequence);
            Ok(())
        })
    }

    /// Puts back the entries before one that has just been put, if a sole store has been out since the
    /// last. It may be back with a backup, and readers would stop at the gap.
    #[boxed]
    pub(super) async fn mend_log_before(&self, manifest: &Manifest) -> Result<()> {
        let Some(store) = self.sole_store() else { return Ok(()) };
        let log = (manifest.epoch, self.me);
        let outages = (self.reach.refusals(store), self.reach.last_outage(store));
        let was_out = *self.writer.outages.lock() != outages;
        if let Some(last) = manifest.position.checked_sub(1).filter(|_| was_out)
            && self.read_entry(log, last, Need::Quorum).await?.is_empty()
        {
            self.clock().sleep(self.staleness()).await;
            self.mend_log(log, manifest.position).await?;
        }
        *self.writer.outages.lock() = outages;
        Ok(())
    }

    /// Puts back what is gone from the ends of the logs: at each start, and whenever the bell has
    /// changed, as it does when the stores go back to before a save.
    #[boxed]
    pub(crate) async fn watch_own_log(&self) -> Result<Next> {
        let (mut checked, mut rounds, mut has_cause) = (None, Vec::new(), true);
        while self.is_resident() {
            self.reach.until_at_ease().await;
            let (bell, ends) = (self.rings().changes, self.latest_ends());
            self.clock().sleep(self.staleness()).await;
            if checked != Some(bell) {
                self.mend_logs(ends).await?;
                checked = Some(bell);
            }
            // A bell that rings with no news before or after it may be for a save behind a gap.
            rounds.push((bell, self.with(|state| state.chains.vector())));
            rounds.drain(..rounds.len().saturating_sub(4));
            if let [first, before, after, last] = &rounds[..] {
                has_cause |= before.0 != after.0 && first.1 == last.1;
            }
            // The first round may come before the first reading has ended. Its look is then still owed.
            let now = self.can_look_for_gaps() && std::mem::take(&mut has_cause);
            self.look_for_gaps(now && !self.with(State::is_large)).await?;
            self.mend_gaps().await?;
            self.read_beneath_new_claims().await?;
            self.confirm_ends(self.with(State::is_large) && !self.news.is_relaying(), now).await?;
            let devices = self.with(|state| state.roster.devices.len()) as u32;
            self.clock().sleep(OWN_LOG_PAUSE + OWN_LOG_PAUSE_PER_DEVICE * devices).await;
        }
        Ok(Next::Idle)
    }

    /// Looks after the trail of a revocation for as long as no admin has taken it up. Its target holds
    /// the key to those logs, and by erasing one entry could stay in and keep every write queued.
    #[boxed]
    pub(crate) async fn guard_revocation_trail(&self) -> Result<Next> {
        // Devices that did not ask share the work, in case the one that did is gone.
        let sharers = self.with(|state| match state.local.intents.is_empty() {
            true => state.roster.devices.len() as u32,
            false => 1,
        });
        let [mut pause, longest] = TRAIL_PAUSES.map(|pause| pause * sharers);
        while !self.with(State::revocation_trail).is_empty() {
            self.clock().sleep(pause + self.clock().jitter(pause)).await;
            self.mend_revocation_trail().await?;
            pause = (2 * pause).min(longest);
        }
        Ok(Next::Idle)
    }

    /// Puts back what is gone of that trail in the newest epoch.
    #[boxed]
    pub(crate) async fn mend_revocation_trail(&self) -> Result<()> {
        for device in self.with(State::revocation_trail) {
            let epoch = self.leases.hold_epoch().await?.epoch.id();
            let entries = self.saved_entries_of(epoch, device)?;
            let gone = self.gone_from((epoch, device), entries.keys().copied()).await?;
            self.put_entries_again(gone.iter().map(|position| &entries[position]).collect())
                .await?;
        }
        Ok(())
    }

    /// Reads back all that this device has saved and no closing holds, and puts back what is gone.
    /// Once a device has left, nobody else may be able to.
    #[boxed]
    pub async fn secure_own_log(&self) -> Result<()> {
        self.put_tally().await?;
        self.outlast_twins().await?;
        let top = self.leases.hold_epoch().await?.epoch.id();
        let mut is_mended = false;
        for epoch in self.with(|state| state.standing.open.clone()) {
            let entries = self.saved_entries_of(epoch, self.me)?;
            // Readers stop at a gap, even one that an archive stands in for.
            let length = entries.keys().last().map_or(0, |last| last + 1);
            let gone = self.gone_from((epoch, self.me), 0..length).await?;
            let Some(gap) = gone.first() else { continue };
            let lost: Option<Vec<_>> = gone.iter().map(|position| entries.get(position)).collect();
            if let Some(lost) = lost.filter(|_| epoch == top) {
                self.put_entries_again(lost).await?;
                is_mended = true;
                continue;
            }
            for (_, hidden) in entries.range(gap..) {
                if !self.is_carried(hidden)? {
                    return Err(NOT_IN_THE_STORES);
                }
            }
        }
        match is_mended
            && (self.leases.recheck_epoch().await?.epoch.id() != top
                || self.with(State::is_contested))
        {
            true => Err(NOT_IN_THE_STORES),
            false => Ok(()),
        }
    }

    /// Puts these entries of a log in the newest epoch anew, as far as this device has them.
    #[boxed]
    pub(crate) async fn remake_entries(&self, log: Log, positions: &[u64]) -> Result<()> {
        self.leases.recheck_epoch().await?;
        if self.with(State::is_abandoned) {
            return Ok(());
        }
        if self.with(State::is_contested) {
            return Err(FORKED);
        }
        let entries = self.saved_entries_of(log.0, log.1)?;
        if positions.iter().any(|at| !entries.contains_key(at)) {
            self.close_over_gap(log.0)?;
        }
        self.put_entries_again(positions.iter().filter_map(|at| entries.get(at)).collect()).await
    }

    /// How much of an older epoch's log a new reader needs. An entry that a change of keys overtook is
    /// carried into the next epoch, and deleted.
    pub(crate) fn needed_length(&self, (epoch, device): Log) -> Result<u64> {
        if !self.with(|state| state.is_read_by_all(epoch) && !state.chains.is_stranded()) {
            return Ok(0);
        }
        for (position, entry) in self.saved_entries_of(epoch, device)?.iter().rev() {
            let is_saved = |state: &State| entry.manifest.sequence <= state.chains.saved;
            if (device != self.me || self.with(is_saved)) && !self.is_carried(entry)? {
                return Ok(position + 1);
            }
        }
        Ok(0)
    }

    /// Whether a later epoch's log holds this entry's manifest too.
    fn is_carried(&self, Verified { entry, manifest }: &Verified) -> Result<bool> {
        let key = Table::Manifest.key((manifest.author, manifest.sequence, entry.manifest.hash()));
        Ok(tables::get::<ManifestRow>(&*self.db, &key)?.is_none_or(|row| row.carrier.is_some()))
    }

    /// Those of `positions` at which the stores have no entry, in order.
    async fn gone_from(
        &self,
        log: Log,
        positions: impl Iterator<Item = u64>,
    ) -> Result<BTreeSet<u64>> {
        let reads = positions.map(|position| async move {
            Ok(self.read_entry(log, position, Need::Quorum).await?.is_empty().then_some(position))
        });
        Ok(try_concurrently(ENTRIES_AT_ONCE, reads).await?.into_iter().flatten().collect())
    }

    #[boxed]
    pub(super) async fn put_entries_again(&self, entries: Vec<&Verified>) -> Result<()> {
        let puts = entries.into_iter().map(|entry| self.put_entry_again(entry));
        try_concurrently(ENTRIES_AT_ONCE, puts).await.map(drop)
    }

    /// As [`Self::entries_of`], without this device's entries that are not saved yet.
    fn saved_entries_of(
        &self,
        epoch: EpochId,
        device: DeviceId,
    ) -> Result<BTreeMap<u64, Verified>> {
        let lengths = self.with(State::saved_log_lengths);
        let length = lengths.get(&epoch).and_then(|logs| logs.get(&device)).copied();
        let mut entries = self.entries_of(epoch, device)?;
        entries.retain(|position, _| Some(*position) < length);
        Ok(entries)
    }

    /// The entries of a device's log in an epoch, by position, as far as this one has their parts.
    pub(crate) fn entries_of(
        &self,
        epoch: EpochId,
        device: DeviceId,
    ) -> Result<BTreeMap<u64, Verified>> {
        let entries = self.entries_where(epoch, |(author, _)| author == device)?;
        Ok(entries.into_iter().map(|((_, position), entry)| (position, entry)).collect())
    }

    /// The same for any log, by author and position.
    pub(crate) fn entries_where(
        &self,
        epoch: EpochId,
        is_wanted: impl Fn((DeviceId, u64)) -> bool,
    ) -> Result<BTreeMap<(DeviceId, u64), Verified>> {
        let mut kept = BTreeMap::new();
        for row in tables::values::<ManifestRow>(&self.db, Table::Manifest.key(())) {
            let signed = row?.signed;
            kept.insert(signed.hash(), signed);
        }
        let rebuild = |signed: &Signed<Manifest>| {
            let (of, author, position) = signed.claimed_place()?;
            if of != epoch || !is_wanted((author, position)) {
                return None;
            }
            let manifest = signed.unverified().ok()?;
            let carried = manifest.carried.iter().map(|hash| kept.get(hash).cloned());
            let entry =
                LogEntry { manifest: signed.clone(), carried: carried.collect::<Option<_>>()? };
            Some(((author, position), Verified { entry, manifest }))
        };
        Ok(kept.values().filter_map(rebuild).collect())
    }
}
