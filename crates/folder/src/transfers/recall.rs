//! Calling back the downloads that are no longer wanted, and moving fresh work ahead.

use std::{
    collections::{BTreeSet, HashSet},
    mem::take,
    sync::Arc,
};

use cranny_engine::{FileInfo, VersionRef};
use cranny_format::{DocId, DocPath};

use super::Fate;
use crate::{
    Result, Selection,
    disk::Local,
    folder::Shared,
    ignores::Ignores,
    limits::{PROMPT_FILE_BYTES_MAX, SMALL_FILE_BYTES_MAX},
    plan::Wish,
    state::State,
};

/// What has happened since the transfers were last reconsidered.
#[derive(Default)]
pub struct News {
    /// Claimed paths at which the space has changed.
    pub paths: BTreeSet<DocPath>,
    /// Versions that came with a large batch, and are no part of it.
    pub stragglers: Vec<VersionRef>,
    /// What was followed and ignored then.
    choices: Option<(Arc<Selection>, Arc<Ignores>)>,
    /// Paths whose transfer has begun anew for a newer version. The next one ends, or none might.
    pub restarted: HashSet<DocPath>,
}

impl News {
    pub fn is_empty(&self) -> bool {
        self.paths.is_empty() && self.stragglers.is_empty()
    }
}

impl State {
    /// Takes a path back from the job that borrowed it, if one has.
    pub fn recall(&mut self, path: &DocPath, fate: Fate) {
        let Some(loan) = self.transfers.loans.recall(path, fate) else { return };
        self.queue.release(loan.paths());
        self.queue.hurry(loan.paths().cloned().chain(self.transfers.cargo.land(loan.paths())));
    }

    /// Stops fetching the files in a subtree that were asked for, and are not here yet.
    pub fn withdraw_gets(&mut self, scope: Option<&DocPath>) {
        let gets = self.wishes.extract_if(|path, wish| {
            *wish == Wish::Get && scope.is_none_or(|scope| path.is_within(scope))
        });
        for (path, _) in Vec::from_iter(gets) {
            if self.transfers.loans.expected(&path) == Some(&Local::Absent) {
                self.recall(&path, Fate::Unwanted);
            }
        }
    }

    /// Recalls what the user has ignored, or stopped following, since the last time.
    fn recall_unchosen(&mut self) {
        let now = (self.selection.clone(), self.ignores.clone());
        let Some((selection, ignores)) = self.transfers.news.choices.replace(now) else { return };
        if selection == self.selection && ignores.text() == self.ignores.text() {
            return;
        }
        let is_unchosen = |path: &&DocPath| {
            selection.contains(path) && !self.selection.contains(path)
                || self.ignores.covers(path.as_str(), false)
                    && !ignores.covers(path.as_str(), false)
        };
        for path in BTreeSet::from_iter(self.transfers.loans.paths().filter(is_unchosen).cloned()) {
            self.recall(&path, Fate::Unwanted);
        }
    }
}

impl Shared {
    /// Acts on the [`News`]. Only a round calls it.
    pub fn reconsider_transfers(&self) -> Result<()> {
        let mut state = self.state.lock();
        state.recall_unchosen();
        let news = &mut state.transfers.news;
        let (paths, stragglers) = (take(&mut news.paths), take(&mut news.stragglers));
        drop(state);
        for version in stragglers {
            let path = self.space.revision(version)?.and_then(|it| it.path);
            let queue = &mut self.state.lock().queue;
            let path = path.filter(|path| queue.contains(path));
            queue.hurry(path);
        }
        for path in paths {
            let Some((doc, file)) = self.state.lock().transfers.loans.download(&path) else {
                continue;
            };
            if let Some(fate) = self.fate_of(&path, doc, file)? {
                self.state.lock().recall(&path, fate);
            }
        }
        Ok(())
    }

    /// Why a download should stop, given what the space shows now.
    fn fate_of(&self, path: &DocPath, doc: DocId, file: FileInfo) -> Result<Option<Fate>> {
        let is_it = |other: Option<FileInfo>| other.is_some_and(|it| it.hash == file.hash);
        if let Some(entry) = self.space.entry(path)? {
            let restarts = !is_it(entry.file)
                && file.size > SMALL_FILE_BYTES_MAX
                && self.state.lock().transfers.news.restarted.insert(path.clone());
            return Ok(restarts.then_some(Fate::Recalled));
        }
        // A renamed file lands under its old name, and is then moved.
        let history = self.space.history(doc)?;
        let mut names =
            history.iter().filter(|it| it.live && is_it(it.file)).flat_map(|it| &it.path);
        let state = self.state.lock();
        let goes_on = file.size > PROMPT_FILE_BYTES_MAX
            && names.any(|name| !state.ignores.covers(name.as_str(), false));
        Ok((!goes_on).then_some(Fate::Unwanted))
    }
}
