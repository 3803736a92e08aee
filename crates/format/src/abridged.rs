//! A closing's log entry, less what it repeats of the closing that it replaces.
//!
//! A closing lists every layer of the archive and every device that has written, so it grows with a space's
//! age. A running device has the one before it. What that device rebuilds counts only if its author's signature holds.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Hash, checkpoint::Closing, epoch::EpochId, manifest::LogEntry};

/// Such an entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AbridgedEntry {
    /// The hash of the manifest with the earlier closing.
    pub base: Hash,
    /// How many of that one's layers come first.
    kept_layers: u32,
    /// The epochs whose logs are as long as that one said.
    kept_logs: BTreeSet<EpochId>,
    /// The entry without those, and without the heads that are as they were.
    rest: LogEntry,
}

impl AbridgedEntry {
    /// Abridges an entry, if [`Self::restore`] would give it back.
    pub fn new(entry: &LogEntry, (hash, base): (Hash, &Closing)) -> Option<Self> {
        let mut manifest = entry.manifest.unverified().ok()?;
        let closing = manifest.closing.as_mut()?;
        let kept = closing.layers.iter().zip(&base.layers).take_while(|(new, old)| new == old);
        let kept = kept.count();
        closing.layers.drain(..kept);
        closing.heads.retain(|device, head| base.heads.get(device) != Some(head));
        let same = closing.logs.extract_if(.., |epoch, logs| base.logs.get(epoch) == Some(logs));
        let kept_logs = same.map(|(epoch, _)| epoch).collect();
        let rest = LogEntry { manifest: entry.manifest.with_record(&manifest), ..entry.clone() };
        let abridged = Self { base: hash, kept_layers: kept.try_into().ok()?, kept_logs, rest };
        (abridged.restore(base).as_ref() == Some(entry)).then_some(abridged)
    }

    /// Rebuilds the entry from the earlier closing. It checks no signature.
    pub fn restore(&self, base: &Closing) -> Option<LogEntry> {
        let mut manifest = self.rest.manifest.unverified().ok()?;
        let closing = manifest.closing.as_mut()?;
        closing.layers.splice(..0, base.layers.get(..self.kept_layers as usize)?.iter().cloned());
        for epoch in &self.kept_logs {
            closing.logs.insert(*epoch, base.logs.get(epoch)?.clone());
        }
        for (device, head) in &base.heads {
            closing.heads.entry(*device).or_insert(*head);
        }
        Some(LogEntry { manifest: self.rest.manifest.with_record(&manifest), ..self.rest.clone() })
    }

    /// What is stored of the entry.
    pub fn rest(&self) -> &LogEntry {
        &self.rest
    }
}
