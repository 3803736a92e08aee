//! Putting back log entries that the home stores have all lost, or that a thief has erased.
//!
//! Readers stop at the first gap, so whatever was saved after it would never be seen.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    DeviceId, Signed,
    epoch::EpochId,
    manifest::{LogEntry, Manifest},
};

use super::Log;
use crate::{
    Error, Result, Space,
    reach::Need,
    state::{
        State,
        chains::{ManifestRow, Verified},
    },
    tables::{self, Table},
    tasks::try_concurrently,
    upkeep::Next,
};

/// The first and the longest pause between looks at the logs that lead an admin to a revocation. An
/// admin that is online has rotated well within the first.
const TRAIL_PAUSES: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(3600)];
/// The least time between such looks at this device's own log. In a large space the bell never rests.
const OWN_LOG_PAUSE: Duration = Duration::from_secs(20);
const OWN_LOG_PAUSE_PER_DEVICE: Duration = Duration::from_millis(250);
const ENTRIES_AT_ONCE: usize = 32;

/// Only the newest epoch may be put in. What an older one lacks is carried once it has closed.
const NOT_IN_THE_STORES: Error = Error::Waiting(
    "the stores have lost some of this device's changes; they are saved again once an admin's device has finished changing the keys",
);

impl State {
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

    /// Puts back the entries that are gone from the end of the first `length` of this device's log.
    /// The caller has waited out staleness since they were saved.
    pub(super) async fn mend_own_log(&self, (epoch, length): (EpochId, u64)) -> Result<()> {
        let mut first_gone = length;
        while first_gone > 0 && self.top().id() == epoch {
            let found = self.read_entry((epoch, self.me), first_gone - 1, Need::Quorum).await?;
            if !found.is_empty() {
                // A copy of this device that was paused may have put it long after it was audited.
                self.take_in_own(&found).await?;
                break;
            }
            first_gone -= 1;
        }
        // In an epoch that has been followed, the entries may have been deleted on purpose.
        if first_gone == length || self.recheck_epoch().await?.epoch.id() != epoch {
            return Ok(());
        }
        self.reach.rare("the stores had lost the end of a log");
        *self.writer.stores_went_back.lock() = true;
        let mut entries = self.entries_of(epoch, self.me)?;
        let mut whole = true;
        for position in first_gone..length {
            match entries.remove(&position) {
                Some(entry) => self.put_entry_again(&entry).await?,
                None => whole = false,
            }
        }
        // What is archived cannot be put back as it was. A closing written anew stands in for it.
        if !whole && self.with(State::is_acting_admin) {
            self.edit_local(|local| (local.rotate_from, local.trim) = (Some(epoch), true))?;
        }
        Ok(())
    }

    /// Puts back what is gone from the end of this device's log: at each start, and whenever the bell
    /// has changed, as it does when the stores go back to before a save.
    pub(crate) async fn watch_own_log(&self) -> Result<Next> {
        let mut checked = None;
        while self.is_resident() {
            let (bell, own_log) = (self.news.bell_changes(), self.own_log());
            self.clock().sleep(self.staleness()).await;
            if checked != Some(bell) {
                self.mend_own_log(own_log).await?;
                checked = Some(bell);
            }
            let devices = self.with(|state| state.roster.devices.len()) as u32;
            self.clock().sleep(OWN_LOG_PAUSE + OWN_LOG_PAUSE_PER_DEVICE * devices).await;
        }
        Ok(Next::Idle)
    }

    /// Looks after the trail of a revocation for as long as no admin has taken it up. Its target holds
    /// the key to those logs, and by erasing one entry could stay in and keep every write queued.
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
    pub(crate) async fn mend_revocation_trail(&self) -> Result<()> {
        for device in self.with(State::revocation_trail) {
            let epoch = self.hold_epoch().await?.epoch.id();
            let entries = self.saved_entries_of(epoch, device)?;
            let gone = self.gone_from((epoch, device), entries.keys().copied()).await?;
            self.put_entries_again(gone.iter().map(|position| &entries[position]).collect())
                .await?;
        }
        Ok(())
    }

    /// Reads back all that this device has saved and no closing holds, and puts back what is gone.
    /// Once a device has left, nobody else may be able to.
    pub async fn secure_own_log(&self) -> Result<()> {
        let top = self.hold_epoch().await?.epoch.id();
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
        match is_mended && self.recheck_epoch().await?.epoch.id() != top {
            true => Err(NOT_IN_THE_STORES),
            false => Ok(()),
        }
    }

    /// Whether a later epoch's log holds this entry's manifest too.
    fn is_carried(&self, entry: &Verified) -> Result<bool> {
        let key =
            Table::Manifest.key((self.me, entry.manifest.sequence, entry.entry.manifest.hash()));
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
    pub(super) fn entries_of(
        &self,
        epoch: EpochId,
        device: DeviceId,
    ) -> Result<BTreeMap<u64, Verified>> {
        let mut kept = BTreeMap::new();
        for row in tables::values::<ManifestRow>(&self.db, Table::Manifest.key(())) {
            let signed = row?.signed;
            kept.insert(signed.hash(), signed);
        }
        let rebuild = |signed: &Signed<Manifest>| {
            let manifest = signed.unverified().ok()?;
            let belongs = manifest.author == device && manifest.epoch == epoch;
            let carried = manifest.carried.iter().map(|hash| kept.get(hash).cloned());
            let entry =
                LogEntry { manifest: signed.clone(), carried: carried.collect::<Option<_>>()? };
            belongs.then_some((manifest.position, Verified { entry, manifest }))
        };
        Ok(kept.values().filter_map(rebuild).collect())
    }
}
