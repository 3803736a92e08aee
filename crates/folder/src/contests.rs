//! Showing a colleague's version while the user's own change to that path cannot be saved.
//!
//! A local change is saved before its path is touched, which takes long when the stores are full or
//! the keys are changing. The two versions are bound to conflict. So the colleague's is placed
//! meanwhile under the name that it would have as a conflict copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_engine::Entry;
use cranny_format::{DocId, DocPath};

use crate::{Result, folder::Shared, index::Record, limits::SAVE_PATIENCE, state::State};

/// The paths with an unsaved change that others have changed too.
#[derive(Default)]
pub struct Contests {
    paths: BTreeMap<DocPath, Contest>,
    /// When the news of each path stops waiting for its user's changes. That outlasts a contest, since
    /// the next change may come before the news is placed.
    patience: BTreeMap<DocPath, Duration>,
    /// The names under which others' versions are shown, each with the contested path and its document.
    copies: BTreeMap<DocPath, (DocPath, DocId)>,
}

enum Contest {
    /// The change may well be saved by then.
    LookAt(Duration),
    Shown,
}

impl Contests {
    /// Notes that the space has news of a path with an unsaved change.
    pub fn note(&mut self, path: &DocPath, now: Duration) {
        self.note_again(path, now);
        if self.is_shown(path) {
            self.paths.insert(path.clone(), Contest::LookAt(now));
        }
    }

    /// The same for news that may have been noted before.
    pub fn note_again(&mut self, path: &DocPath, now: Duration) {
        let due = *self.patience.entry(path.clone()).or_insert(now + SAVE_PATIENCE);
        self.paths.entry(path.clone()).or_insert(Contest::LookAt(due));
    }

    /// Notes that a path's change builds on all the news, so that the next may wait in full.
    pub fn note_no_news(&mut self, path: &DocPath) {
        self.patience.remove(path);
    }

    pub fn deadline(&self) -> Option<Duration> {
        let due = |it: &Contest| if let Contest::LookAt(at) = it { Some(*at) } else { None };
        self.paths.values().filter_map(due).min()
    }

    /// Whether a change to this path has waited so long that others' versions go ahead of it.
    pub fn is_shown(&self, path: &DocPath) -> bool {
        matches!(self.paths.get(path), Some(Contest::Shown))
    }

    fn take_due(&mut self, now: Duration) -> Vec<DocPath> {
        let due =
            self.paths.iter_mut().filter(|(_, it)| matches!(it, Contest::LookAt(at) if *at <= now));
        let take = |(path, contest): (&DocPath, &mut Contest)| {
            *contest = Contest::Shown;
            path.clone()
        };
        due.map(take).collect()
    }
}

impl State {
    /// Forgets the contests whose change has been saved or taken back, and marks their copies.
    pub fn end_contests(&mut self) {
        let Contests { paths, patience, copies } = &mut self.contests;
        patience.retain(|path, _| {
            self.queued.contains_key(path)
                || self.queue.contains(path)
                || self.outage.paths.contains(path)
                || self.merges.holds(path)
        });
        let ended = paths.extract_if(.., |path, _| !self.queued.contains_key(path));
        let ended: BTreeSet<_> = ended.map(|(path, _)| path).collect();
        if !ended.is_empty() {
            for (copy, (_, doc)) in copies.extract_if(.., |_, (origin, _)| ended.contains(origin)) {
                // With the copy in place already, nothing else may bring up the merge.
                self.disputed.entry(doc).or_default();
                self.queue.mark([copy]);
            }
        }
    }

    /// Whether a path's change waits for the stores. One that waits for its user says so instead.
    fn awaits_stores(&self, path: &DocPath) -> bool {
        self.queued.contains_key(path)
            && !self.waiting.contains_key(path)
            && !self.vanished.held().contains(path)
    }
}

impl Shared {
    /// Marks the places of the versions that have waited long enough behind a change.
    pub fn show_contested(&self) -> Result<()> {
        let due = self.state.lock().contests.take_due(self.runtime.now());
        for path in due {
            let (entries, shown) = (self.space.entries_at(&path)?, self.beside(&path)?);
            let mut state = self.state.lock();
            if !state.awaits_stores(&path) {
                state.contests.paths.remove(&path);
                continue;
            }
            let mut copies = state.holdings.copies_of(&path);
            copies.extend(entries.into_iter().map(|it| it.path).filter(|it| *it != path));
            if let Some(entry) = shown {
                state.contests.copies.insert(entry.path.clone(), (path, entry.version.doc));
                copies.push(entry.path);
            }
            state.queue.mark(copies);
        }
        Ok(())
    }

    /// What is shown at a path that has no entry, because its own path is contested.
    pub fn contested_entry(
        &self,
        path: &DocPath,
        record: Option<&Record>,
    ) -> Result<Option<Entry>> {
        let origin = {
            let state = self.state.lock();
            let recorded = record.and_then(|record| record.conflict_of.as_ref());
            let origin = state.contests.copies.get(path).map(|(origin, _)| origin).or(recorded);
            origin.filter(|origin| state.awaits_stores(origin)).cloned()
        };
        let Some(origin) = origin else { return Ok(None) };
        let entry = self.beside(&origin)?.filter(|entry| entry.path == *path);
        if let Some(doc) = entry.as_ref().map(|entry| entry.version.doc) {
            // An earlier run may have placed it.
            let State { contests, merges, .. } = &mut *self.state.lock();
            contests.paths.entry(origin.clone()).or_insert(Contest::Shown);
            contests.copies.insert(path.clone(), (origin, doc));
            merges.note_early_copy(doc, path);
        }
        Ok(entry)
    }

    /// The file that the space shows at a path as its conflict copy, unless the disk has had it.
    fn beside(&self, path: &DocPath) -> Result<Option<Entry>> {
        let (entry, record) = (self.space.entry(path)?, self.index.record(path)?);
        let is_news = |entry: &Entry| {
            let had = record.as_ref().and_then(|record| record.file);
            let is_file = entry.conflict_of.is_none() && entry.file.is_some();
            is_file && entry.file.map(|file| file.hash) != had.map(|copy| copy.info.hash)
        };
        let Some(entry) = entry.filter(is_news) else { return Ok(None) };
        if self.is_in_database(entry.version)? {
            return Ok(None);
        }
        let name = self.space.conflict_name(path, entry.version)?;
        Ok(Some(Entry { path: name, conflict_of: Some(path.clone()), ..entry }))
    }
}
