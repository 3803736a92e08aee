//! What a job may have passed by, because the closing that started it lacked the record.
//!
//! That shows when an admin reads a second closing of the same epoch: one that was written beside
//! the first, or one that a thief had erased.

use std::collections::BTreeSet;

use cranny_format::{
    checkpoint::Closing,
    enrolment::Role,
    epoch::EpochId,
    epoch::Stratum,
    manifest::{Fact, Manifest, Vector},
};

use super::{State, Update, facts::raise, uploads::UploadRow};
use crate::{Result, tables::Table};

/// The most entries of one epoch that a closing can have deleted in this way. Logs are archived long
/// before, so only a stolen admin would claim more.
const STRAY_ENTRIES_MAX: usize = 100_000;

impl Update {
    /// Writes what carried manifests have shown. A row names every writer, and after a change of keys
    /// most of those carry one, so each row is written once for all.
    pub fn record_log_lengths(&mut self) -> Result<()> {
        for (epoch, shown) in std::mem::take(&mut self.log_lengths) {
            let key = Table::ClosedLogs.key(epoch);
            let mut lengths: Vector = self.tx.get(&key)?.unwrap_or_default();
            if shown.iter().any(|(author, length)| lengths.get(author) < Some(length)) {
                raise(&mut lengths, &shown);
                self.tx.put(key, &lengths);
            }
        }
        Ok(())
    }
}

impl State {
    /// Has an admin remember the uploads that it learns of only after their epoch was closed.
    pub(super) fn note_stray_uploads(&mut self, update: &mut Update, facts: &[Fact]) -> Result<()> {
        for fact in facts {
            if let Fact::Reserve { upload, epoch, .. } = fact
                && self.standing.closed.contains(epoch)
                && self.is_acting_admin()
                && (update.tx.get::<UploadRow>(&Table::Upload.key(*upload))?)
                    .is_none_or(|row| row.reserved.is_none())
            {
                update.tx.put(Table::Stray.key(*upload), upload);
                self.archive.strays.insert(*upload);
            }
        }
        Ok(())
    }

    /// Has an admin clear up after a manifest that its epoch's closing missed. Whoever carried it
    /// does the same, and may be lost first.
    pub(super) fn note_missed(&mut self, update: &mut Update, missed: &Manifest) -> Result<()> {
        if self.standing.closed.contains(&missed.epoch) && self.is_acting_admin() {
            let Stratum { key, homes, .. } = &*self.epochs.strata[&missed.epoch];
            let entry = (key.log(missed.author, missed.position).name, homes.clone());
            self.discard_once_saved(update, vec![entry]);
        }
        self.note_stray_uploads(update, &missed.facts)
    }

    /// Has the closings take a carried manifest's first log as far as that. No closer reads an entry
    /// that has been deleted, which a backup can bring back, nor any that lies beyond an erased one.
    pub(super) fn note_carried_log(&self, update: &mut Update, carried: &Manifest) {
        let Manifest { author, epoch, position, .. } = *carried;
        // A thief must not have a job delete more names than its chain has manifests.
        let is_possible = position <= self.chains.get(author).head.sequence;
        if is_possible
            && self.epochs.strata.contains_key(&epoch)
            && self.roster.devices.contains_key(&author)
        {
            let length = update.log_lengths.entry(epoch).or_default().entry(author).or_default();
            *length = position.max(*length);
        }
    }

    /// Remembers the newly shunned epochs in which a move may have left the only copy of a blob.
    pub(super) fn note_shunned(&mut self, update: &mut Update, shunned: BTreeSet<EpochId>) {
        // One that has been in use again since its sweep needs another.
        shunned.iter().for_each(|epoch| self.epochs.set_swept(&mut update.tx, *epoch, false));
        for epoch in shunned.into_iter().filter(|it| self.epochs.strata[it].receives_moves) {
            update.tx.put(Table::Shunned.key(epoch), &epoch);
            self.archive.shunned.insert(epoch);
        }
    }

    /// Whether this device has stray uploads to rescue, and can.
    pub fn owes_rescue(&self) -> bool {
        let any_shunned = !self.archive.shunned.is_empty() && self.role(self.me) >= Role::Writer;
        (any_shunned || !self.archive.strays.is_empty())
            && !self.local.cloned
            && self.check_writable().is_ok()
    }

    /// Adds a closing's log lengths to those known. Where a log was closed at less than it is known
    /// to have reached, an admin deletes the rest.
    pub fn note_log_lengths(&self, update: &mut Update, closing: &Closing) -> Result<()> {
        update.record_log_lengths()?;
        let (closes, is_admin) = (self.epochs.ancestors(closing.below), self.is_acting_admin());
        for (epoch, theirs) in &closing.logs {
            let key = Table::ClosedLogs.key(*epoch);
            let known: Option<Vector> = update.tx.get(&key)?;
            let mut longest = known.clone().unwrap_or_default();
            raise(&mut longest, theirs);
            if known.as_ref() != Some(&longest) {
                update.tx.put(key, &longest);
            }

            let Some(stratum) = self.epochs.strata.get(epoch).filter(|_| is_admin) else {
                continue;
            };
            let closed_before = known.as_ref().filter(|_| self.standing.closed.contains(epoch));
            for closed in closed_before.into_iter().chain(closes.contains(epoch).then_some(theirs))
            {
                let strays = longest.iter().flat_map(|(device, length)| {
                    // A job deletes one entry more than its closing saw.
                    let first = closed.get(device).map_or(0, |seen| seen.saturating_add(1));
                    (first..=*length).map(|position| stratum.key.log(*device, position).name)
                });
                let copies = strays.take(STRAY_ENTRIES_MAX).map(|it| (it, stratum.homes.clone()));
                self.discard_once_saved(update, copies.collect());
            }
        }
        Ok(())
    }
}
