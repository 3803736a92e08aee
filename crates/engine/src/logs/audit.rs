//! Reading back each entry that this device has saved, in this run or a later one.
//!
//! One that is gone is put again, after any that are gone before it. One that was replaced shows up
//! a copy of this device, and only this disk may still hold it.

use std::time::Duration;

use cranny_format::{Hash, epoch::EpochId};
use serde::{Deserialize, Serialize};

use super::SEAT_TAKEN;
use crate::{
    Error, Result, Safeguard, Space,
    reach::Need,
    state::{Update, chains::Verified},
    tables::{self, Table},
    tasks::{Next, try_concurrently},
};

/// How often the entries before those are read back too, in case the stores have lost them since.
const WHOLE_FOR: Duration = Duration::from_secs(20);
const ENTRIES_AT_ONCE: usize = 16;

/// A saved entry that a copy of this device could still have overwritten when it was last read.
#[derive(Serialize, Deserialize)]
pub(super) struct Unaudited {
    sequence: u64,
    epoch: EpochId,
    position: u64,
    hash: Hash,
    /// When it was saved, by the wall clock. A wrong one only makes the reading early.
    saved_at: Duration,
}

impl Unaudited {
    pub fn record(update: &mut Update, saved: &Verified, saved_at: Duration) {
        let Verified { entry, manifest } = saved;
        let (sequence, epoch, position) = (manifest.sequence, manifest.epoch, manifest.position);
        let row = Self { sequence, epoch, position, hash: entry.manifest.hash(), saved_at };
        update.tx.put(Table::Unaudited.key(sequence), &row);
    }
}

impl Space {
    /// Reads each entry back as soon as it can no longer be overwritten unseen.
    #[boxed]
    pub(crate) async fn audit_own_log(&self) -> Result<Next> {
        while let Some(wait) = self.next_read_back()? {
            self.settle().await?;
            self.clock().sleep(wait).await;
            if self.is_resident() {
                self.reach.until_at_ease().await;
            }
            let rows = self.unaudited()?;
            let due = Vec::from_iter(rows.into_iter().filter(|row| self.wait_for(row).is_zero()));
            self.read_back_these(due).await?;
        }
        Ok(Next::Idle)
    }

    /// Returns once no copy of this device can overwrite what it has saved so far, unless by a late put.
    /// Whatever rests on an entry and cannot be taken back waits for this.
    #[boxed]
    pub(crate) async fn outlast_twins(&self) -> Result<()> {
        self.outlast_twins_up_to(u64::MAX).await
    }

    /// The same for the manifests up to a sequence.
    #[boxed]
    pub(crate) async fn outlast_twins_up_to(&self, sequence: u64) -> Result<()> {
        if !self.keeps(Safeguard::LookForTwin) {
            return Ok(());
        }
        if let Some(last) = self.unaudited()?.into_iter().rfind(|it| it.sequence <= sequence) {
            self.clock().sleep(self.wait_for(&last)).await;
            self.read_own_back().await?;
        }
        let is_uncarried = self.with(|state| state.chains.get(self.me).forked > 0)
            && self.missed_manifests()?.iter().any(|(it, _)| it.author == self.me);
        match (self.has_twin(), is_uncarried) {
            (true, _) => Err(Error::Cloned),
            (false, true) => Err(SEAT_TAKEN),
            (false, false) => Ok(()),
        }
    }

    /// Reads back every entry that is not audited yet, and says whether none was replaced.
    #[boxed]
    pub(super) async fn read_own_back(&self) -> Result<bool> {
        self.read_back_these(self.unaudited()?).await
    }

    /// Reads back what earlier runs saved, as part of reading this device's own log to its end.
    #[boxed]
    pub(super) async fn read_back_unless_settled(&self) -> Result<()> {
        if self.writer.knows_own_log() {
            Ok(())
        } else {
            Box::pin(self.read_own_back()).await.map(drop)
        }
    }

    /// How long it is until the oldest such entry can be audited, if there is one.
    pub(super) fn next_read_back(&self) -> Result<Option<Duration>> {
        let oldest = tables::values(&self.db, Table::Unaudited.key(())).next().transpose()?;
        Ok(oldest.map(|row| self.wait_for(&row)))
    }

    /// Takes in entries of this device's own log. It reads no archive, whose lock may be the caller's.
    #[boxed]
    pub(super) async fn take_in_own(&self, entries: &[Verified]) -> Result<()> {
        let mut is_news = false;
        for Verified { entry, manifest } in entries {
            let key = Table::Manifest.key((self.me, manifest.sequence, entry.manifest.hash()));
            is_news |= self.db.get(&key.0)?.is_none()
                && manifest.sequence > self.with(|state| state.chains.get(self.me).archived);
        }
        if !is_news {
            return Ok(());
        }
        self.leases.hold_epoch().await?;
        self.update(|state, update| {
            entries.iter().try_for_each(|entry| state.accept(update, entry, false).map(drop))
        })
    }

    fn unaudited(&self) -> Result<Vec<Unaudited>> {
        tables::values(&self.db, Table::Unaudited.key(())).collect()
    }

    fn wait_for(&self, row: &Unaudited) -> Duration {
        self.contest_time().saturating_sub(self.clock().wall().abs_diff(row.saved_at))
    }

    async fn read_back_these(&self, rows: Vec<Unaudited>) -> Result<bool> {
        let rows = Vec::from_iter(rows.into_iter().map(|row| (self.wait_for(&row).is_zero(), row)));
        let began = self.now();
        // An entry that was put just after a restore stands behind a gap, and hides that the log lost its end.
        if let Some((_, first)) = rows.iter().find(|(is_due, _)| *is_due)
            && self.writer.whole_at.lock().is_none_or(|whole| whole + WHOLE_FOR < began)
        {
            Box::pin(self.mend_log((first.epoch, self.me), first.position)).await?;
            *self.writer.whole_at.lock() = Some(began);
        }
        let reads = rows.into_iter().map(|(is_due, row)| async move {
            let mut found =
                self.read_entry((row.epoch, self.me), row.position, Need::Quorum).await?;
            let is_gone = is_due && found.is_empty();
            found.retain(|other| other.entry.manifest.hash() != row.hash);
            Ok((row, is_due, is_gone, found))
        });
        let (mut audited, mut gone, mut others) = (Vec::new(), Vec::new(), Vec::new());
        for (row, is_due, is_gone, found) in try_concurrently(ENTRIES_AT_ONCE, reads).await? {
            audited.extend(is_due.then_some(row.sequence));
            gone.extend((is_gone && row.epoch == self.top().id()).then_some(row));
            others.extend(found);
        }
        others.sort_by_key(|other| other.manifest.sequence);
        self.take_in_own(&others).await?;
        if let Some(epoch) = gone.first().map(|row| row.epoch) {
            // Once these are back, nothing would show that earlier ones went with them.
            for row in &gone {
                if gone.iter().all(|other| other.position + 1 != row.position) {
                    Box::pin(self.mend_log((epoch, self.me), row.position)).await?;
                }
            }
            let kept = self.entries_of(epoch, self.me)?;
            self.put_entries_again(gone.iter().filter_map(|row| kept.get(&row.position)).collect())
                .await?;
        }
        let (forked, last) = self.with(|state| {
            // A closing may yet show a twin.
            let last = audited.iter().max().filter(|_| state.archive.unread.is_empty());
            (state.chains.get(self.me).forked, state.chains.surely_saved().min(*last.unwrap_or(&0)))
        });
        let blobs = self.forget_spare_blobs(|sequence| forked < sequence && sequence <= last)?;
        // If a crash takes this back, they are only read once more.
        let removals = audited.into_iter().map(|sequence| (Table::Unaudited.key(sequence).0, None));
        let removals = crate::Batch::from_iter(removals.chain(blobs));
        if !removals.is_empty() {
            self.db.write(removals, false)?;
        }
        if self.next_read_back()?.is_none() {
            // No reading is left that would show a restore before the next entry is put.
            *self.writer.whole_at.lock() = None;
        }
        Ok(others.is_empty())
    }
}
