//! Summing up the working state for the user. Nothing here does I/O.

use std::collections::{BTreeMap, HashSet};

use cranny_format::DocPath;

use crate::{
    Error, FolderStatus, Progress, SkipReason, Skipped, WaitReason, Waiting, job::Meter,
    limits::LISTED_PATHS_MAX, state::State,
};

impl State {
    pub fn status(&self, meter: &Meter) -> FolderStatus {
        // Each change in the chain that is not queued again, with whether it left a file.
        let unsaved = self.unsaved.iter().flat_map(|(_, items)| items);
        let unsaved: BTreeMap<_, _> = unsaved
            .filter(|item| !self.queued.contains_key(&item.path))
            .map(|item| (&item.path, item.file.is_some()))
            .collect();
        let changes = || {
            let queued = self.queued.iter().map(|(path, is_synced)| (path, *is_synced));
            queued.chain(unsaved.iter().map(|(path, is_file)| (*path, *is_file)))
        };
        let is_change =
            |path: &DocPath| self.queued.contains_key(path) || unsaved.contains_key(path);
        let retried = self.outage.paths.iter().chain(&self.restless.paths);
        let retried: HashSet<_> =
            retried.filter(|path| !is_change(path) && !self.queue.contains(path)).collect();
        let rechecked = self.waiting.keys().filter(|path| !is_change(path));
        let reread = self.rereading.under_way.iter().filter(|(path, _)| {
            self.queue.contains(path) && !is_change(path) && !self.waiting.contains_key(*path)
        });
        let being_read: u64 = reread.clone().map(|(_, size)| size).sum();
        let not_to_fetch =
            changes().map(|(path, _)| path).chain(rechecked).chain(reread.map(|(path, _)| path));
        let marked =
            self.queue.len() - not_to_fetch.filter(|path| self.queue.contains(path)).count();

        let watching = self.watch_failure.iter().map(|cause| {
            format!("The folder cannot be watched ({cause}), so changes are noticed more slowly.")
        });
        let warnings = self.failure.iter().map(Error::to_string).chain(watching);
        let skipped = |(path, reason): (&String, &SkipReason)| Skipped {
            path: path.clone(),
            reason: reason.clone(),
        };
        let held = Vec::from_iter(self.vanished.files_held());
        let waiting = self.waiting.iter().map(|(path, reason)| (path, *reason));
        let waiting =
            waiting.chain(held.iter().map(
                |path| match self.vanished.brake.alone.contains(*path) {
                    true => (*path, WaitReason::LeftOut),
                    false => (*path, WaitReason::DeletionBrake),
                },
            ));
        let saved = self.doubted_deletions().map(|path| (path, WaitReason::DeletedBeforeRestore));
        let waiting = waiting.chain(saved);
        let changed_files = changes().filter(|(_, is_file)| *is_file).count() as u64;
        FolderStatus {
            files: self.holdings.files,
            saved: self.holdings.files.saturating_sub(changed_files),
            queued: (self.queued.len() + unsaved.len()) as u64,
            queued_paths: changes().take(LISTED_PATHS_MAX).map(|(path, _)| path.clone()).collect(),
            fetching: (marked + retried.len() + self.merges.waiting()) as u64
                + self.only_looked.unwrap_or(0),
            scanning: self.is_scanning(),
            held_deletions: self.held_deletions(),
            unread_bytes: self.rereading.unread_bytes + being_read,
            conflicts: self.holdings.conflicts(),
            skipped: self.skipped.iter().map(skipped).collect(),
            waiting: waiting.map(|(path, reason)| Waiting { path: path.clone(), reason }).collect(),
            paused: self.paused.as_ref().map(|(reason, _)| reason.clone()),
            warnings: warnings.chain(self.cautions.warnings()).collect(),
            progress: self.progress(meter),
        }
    }

    pub fn progress(&self, meter: &Meter) -> Progress {
        let progress = self.transfers.progress(meter);
        Progress { files_total: progress.files_total + self.queue.waiting() as u64, ..progress }
    }

    /// Whether there may be local changes that are not counted yet.
    pub fn is_scanning(&self) -> bool {
        self.paused.is_none()
            && (self.awaits_survey()
                || self.round == Some(true)
                || self.touches.deadline.is_some()
                || self.has_unlisted
                || self.has_doubts()
                || self.may_have_forgotten()
                || self.drivers > 0 && self.only_looked.is_some())
    }
}
