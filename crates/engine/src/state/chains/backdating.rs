//! Carried manifests that claim a role which their author has lost.
//!
//! A manifest is judged by its author's role in the epoch that it names, and a demoted device may
//! still owe some from before. One that it dates back looks just the same. So once that epoch is
//! closed, such a manifest keeps only what a writer could say, which can be undone.

use cranny_format::{
    DeviceId, Hash,
    chain::Change,
    enrolment::Role,
    epoch::EpochId,
    manifest::{Fact, LogEntry, Manifest},
};
use serde::{Deserialize, Serialize};

use super::{ManifestRow, Verified};
use crate::{
    Db, Result, VersionRef,
    state::{State, Update, catalogue::VersionRow, wrapped},
    tables::{self, Table},
};

/// The facts of one manifest that were not applied.
#[derive(Serialize, Deserialize)]
pub(crate) struct Withheld {
    facts: Vec<Fact>,
}

impl Withheld {
    /// Those of the manifest with this hash. An archive must not pass them on.
    pub fn of(db: &dyn Db, manifest: Hash) -> Result<Vec<Fact>> {
        let withheld: Option<Self> = tables::get(db, &Table::Withheld.key(manifest))?;
        Ok(withheld.map(|it| it.facts).unwrap_or_default())
    }

    /// The same, with what `update` has withheld so far.
    pub(super) fn in_update(update: &Update, manifest: Hash) -> Result<Vec<Fact>> {
        let withheld: Option<Self> = update.tx.get(&Table::Withheld.key(manifest))?;
        Ok(withheld.map(|it| it.facts).unwrap_or_default())
    }
}

impl State {
    /// Whether what an entry may say depends on whether an older epoch has closed.
    pub fn may_be_late(&self, Verified { entry, manifest }: &Verified) -> bool {
        let is_demoted =
            |it: &Manifest| self.role_in(it, self.standing.top.id()) < self.role_in(it, it.epoch);
        let mut carried = entry.carried.iter().filter_map(|it| it.unverified().ok());
        self.standing.revoked.contains(&manifest.author)
            || is_demoted(manifest)
            || self.standing.open.len() > 1 && carried.any(|it| is_demoted(&it))
    }

    /// Whether this device has lost the right to write, and has yet to show in the newest epoch that
    /// it owes nothing from before. Until then a thief could pass changes off as queued ones.
    pub fn owes_word_as_reader(&self) -> bool {
        self.role(self.me) == Role::ReadOnly
            && self.ever_was(self.me, Role::Writer)
            && self.check_writable().is_ok()
            && self.chains.cursor(self.standing.top.id(), self.me) == 0
    }

    /// Keeps what is queued from counting as saved, since another copy of this disk has gone on.
    pub fn strand_queue(&mut self, update: &mut Update) {
        if self.chains.saved < self.chains.get(self.me).head.sequence {
            self.note_stranded_edits(update);
            self.chains.strand(&mut update.tx);
            update.standing_changed = true;
        }
    }

    /// The same if an edit is queued, whose content a running copy may have given up.
    pub(super) fn strand_edits(&mut self, update: &mut Update) {
        self.note_stranded_edits(update);
        if self.doubts.has_stranded_edits {
            self.strand_queue(update);
        }
    }

    /// Notes whether the queued manifests, which this device's forgotten ones are overtaking, hold edits.
    fn note_stranded_edits(&mut self, update: &mut Update) {
        let edits = |entry: Result<LogEntry>| {
            let Ok(entry) = entry else { return true };
            let manifests = entry.carried.iter().chain([&entry.manifest]);
            let mut facts = manifests.filter_map(|it| it.unverified().ok()).flat_map(|it| it.facts);
            facts.any(|fact| matches!(fact, Fact::Version(_)))
        };
        if tables::values(&update.tx.db, Table::Outbox.key(())).any(edits) {
            self.doubts.edit(update, |doubts| doubts.has_stranded_edits = true);
        }
    }

    /// Lets overtaken manifests count as saved, now that they are carried. Readers refuse a former
    /// writer's edits under numbers that it has used since, so that device stops with them unsaved.
    pub fn end_stranding(&mut self, update: &mut Update) {
        let is_forked = self.chains.get(self.me).forked > self.chains.surely_saved();
        if self.doubts.has_stranded_edits && is_forked && self.role(self.me) < Role::Writer {
            return self.edit_local(update, |local| local.cloned = true);
        }
        self.chains.unstrand(&mut update.tx);
        self.doubts.edit(update, |doubts| doubts.has_stranded_edits = false);
    }

    /// Notes where a former writer's chain has come to.
    pub(super) fn note_reader(&mut self, update: &mut Update, manifest: &Manifest) {
        let Manifest { author, epoch, .. } = *manifest;
        if self.role_in(manifest, epoch) == Role::ReadOnly
            && self.epochs.strata.contains_key(&epoch)
            && self.doubts.reads_since.get(&author) < Some(&epoch)
            && self.ever_was(author, Role::Writer)
        {
            self.doubts.edit(update, |doubts| doubts.reads_since.insert(author, epoch));
        }
    }

    /// Whether every reader takes a manifest from this carrier in this epoch, whatever it has read before.
    ///
    /// A former writer could edit on through a read-only accomplice, until the keys have left it out.
    pub(in crate::state) fn all_believe(
        &self,
        (carrier, epoch): (DeviceId, EpochId),
        carried: &Manifest,
    ) -> bool {
        let stratum = self.epochs.strata.get(&epoch);
        let role = stratum.and_then(|it| self.roster.role(carrier, it));
        carrier != carried.author && role >= Some(Role::Writer)
            || stratum.is_some_and(|it| it.excluded.contains(&carried.author))
            || self.roster.devices.contains_key(&carried.author) && self.is_allowed(carried, epoch)
    }

    /// Whether a manifest may be taken in from `carrier`'s entry.
    pub(super) fn may_carry(
        &self,
        update: &Update,
        carrier: &Manifest,
        (carried, hash): (&Manifest, Hash),
    ) -> Result<bool> {
        let key = Table::Manifest.key((carried.author, carried.sequence, hash));
        if self.all_believe((carrier.author, carrier.epoch), carried)
            || !self.roster.devices.contains_key(&carried.author)
            || update.tx.get::<ManifestRow>(&key)?.is_some()
        {
            return Ok(true);
        }
        // Nothing is owed once the chain has gone on in an epoch that took the role away.
        let goes_back = |last: &EpochId| {
            !self.epochs.strata.contains_key(&carried.epoch)
                || self.epochs.follows(*last, carried.epoch)
        };
        Ok(carried.sequence > self.chains.get(carried.author).head.sequence
            && !self.doubts.reads_since.get(&carried.author).is_some_and(goes_back))
    }

    /// The lesser role that counts for a manifest of a closed epoch, found in the logs of `found_in`.
    pub(super) fn reduced_role(&self, manifest: &Manifest, found_in: EpochId) -> Option<Role> {
        if self.is_unclosed(manifest.epoch) {
            return None;
        }
        let now = if self.is_unclosed(found_in) { found_in } else { self.standing.top.id() };
        Some(self.role_in(manifest, now)).filter(|it| *it < self.role_in(manifest, manifest.epoch))
    }

    /// Sets aside the facts that a manifest's author may not state, or may no longer if it is carried.
    pub(super) fn withhold(
        &self,
        update: &mut Update,
        row: &ManifestRow,
        manifest: &Manifest,
        is_carried: bool,
    ) -> Result<Vec<Fact>> {
        let is_reduced = is_carried && self.reduced_role(manifest, row.epoch).is_some();
        let mut facts = Vec::new();
        for fact in &manifest.facts {
            let counts = match fact {
                // Whose id it is instead must not matter, since not every reader knows that device yet.
                Fact::Version(it) if it.id.names(manifest.author).is_none() => {
                    self.is_of_format_1(manifest.epoch)
                }
                // Older programs take the manifest, so it cannot be refused as one with such a remark is.
                Fact::Holds(paths) => match is_reduced {
                    true => wrapped::role_needed(paths) < Role::Admin,
                    false => wrapped::role_needed(paths) <= self.role_in(manifest, manifest.epoch),
                },
                _ if !is_reduced => true,
                // Records prove themselves.
                Fact::Decided(_) => true,
                Fact::Drop { versions, .. } => {
                    let versions = versions.iter().map(|&(doc, id)| VersionRef { doc, id });
                    let garbage = versions.map(|version| self.is_garbage(update, version));
                    !garbage.collect::<Result<Vec<_>>>()?.contains(&false)
                }
                other => other.role_needed() < Role::Admin,
            };
            facts.extend((!counts).then(|| fact.clone()));
        }
        if !facts.is_empty() {
            update.rare.push(match is_reduced {
                true => "withheld what a demoted device had dated back",
                false if matches!(facts[0], Fact::Holds(_)) => "withheld a wrapped remark",
                false => "ignored a version under another device's id",
            });
            let withheld = Withheld { facts: facts.clone() };
            update.tx.put(Table::Withheld.key(row.signed.hash()), &withheld);
        }
        Ok(facts)
    }

    /// Whether an epoch is from before ids named their authors.
    fn is_of_format_1(&self, epoch: EpochId) -> bool {
        let first = self.authority.own.chain.chain().records().next().map(|it| &it.change);
        self.awaits_upgrade()
            || matches!(first, Some(Change::Upgrade(past, _)) if past.epochs.contains(&epoch))
    }

    /// Whether any admin's next compaction could drop this version.
    fn is_garbage(&self, update: &Update, version: VersionRef) -> Result<bool> {
        let row: VersionRow = update.tx.get(&Table::Version.key(version))?.unwrap_or_default();
        let cutoff = update.wall.saturating_sub(self.standing.top.settings.history.as_secs());
        Ok(row.dropped || row.superseded.is_some_and(|by| by.seen_at <= cutoff))
    }
}
