//! What the brakes on mass deletion and overwriting have in common: a count, and what they hold.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_engine::Revision;
use cranny_format::{DocPath, VersionId};
use serde::{Deserialize, Serialize};

use crate::{
    limits::BRAKE_FILES_MAX,
    old_copies::{Copied, Mark},
    past::lineage::ancestors,
    repository,
};

/// How far back the brake on overwriting counts. Encrypting a file takes longer than deleting it.
pub const OVERWRITE_WINDOW: Duration = Duration::from_secs(60);

/// Whether a file that is live beside the `damage` goes on from the `old` version. An undo then only removes the damage.
pub fn is_continued_beside(history: &[Revision], damage: VersionId, old: VersionId) -> bool {
    let others =
        history.iter().filter(|it| it.live && it.file.is_some() && it.version.id != damage);
    ancestors(history, others).contains(&old)
}

/// One brake's memory. Its times are the wall clock's, which processes share.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Brake {
    /// What stays held until the user decides, or the file is back.
    pub held: BTreeSet<DocPath>,
    /// When each file last passed.
    passed: BTreeMap<DocPath, Duration>,
    /// Those of the held that are in doubt each for itself, and stop no others.
    #[serde(skip)]
    pub(crate) alone: BTreeSet<DocPath>,
    /// The old copies that have been held. The index keeps these two in a row of their own.
    #[serde(skip)]
    pub(crate) marks: BTreeSet<Mark>,
    /// Where those lie that would undo a colleague's work, edited or not. This has its own row too.
    #[serde(skip)]
    pub(crate) copied: BTreeMap<DocPath, Copied>,
    /// The files of repositories that have gone uncounted since the last lull. So has this.
    #[serde(skip)]
    pub(crate) packed: BTreeMap<DocPath, Duration>,
    /// The old paths of those that passed under new names. So has this.
    #[serde(skip)]
    pub(crate) origins: BTreeMap<DocPath, DocPath>,
}

impl Brake {
    /// Whether these files have to wait: some do already, or too many would pass in one `window`.
    pub fn stops<'a>(
        &mut self,
        files: impl Iterator<Item = &'a DocPath>,
        window: Duration,
        now: Duration,
    ) -> bool {
        self.expire(window, now);
        let fresh = files.filter(|path| !self.passed.contains_key(*path)).count();
        self.is_closed() || fresh + self.passed.len() > BRAKE_FILES_MAX
    }

    /// Forgets what passed before the `window`, unless that began a burst which is held.
    pub fn expire(&mut self, window: Duration, now: Duration) {
        if !self.is_closed() {
            self.passed.retain(|_, at| at.abs_diff(now) < window);
            self.origins.retain(|path, _| self.passed.contains_key(path));
            if self.packed.values().all(|at| at.abs_diff(now) >= window) {
                self.packed.clear();
            }
        }
    }

    /// What passed just before the brake closed. Undoing the burst undoes these too.
    pub fn burst(&self) -> impl Iterator<Item = &DocPath> {
        let has_lost_head = |path: &&DocPath| {
            let head = repository(path).map(|it| format!("{it}/HEAD")).unwrap_or_default();
            self.held.contains(&*head) || self.passed.contains_key(&*head)
        };
        let all = self.passed.keys().chain(self.packed.keys().filter(has_lost_head));
        all.filter(|_| self.is_closed())
    }

    pub(crate) fn passed(&self) -> impl Iterator<Item = &DocPath> {
        self.passed.keys().chain(self.packed.keys())
    }

    fn is_closed(&self) -> bool {
        self.held.len() > self.alone.len()
    }

    /// Counts files that go out unasked.
    pub fn pass<'a>(&mut self, files: impl Iterator<Item = &'a DocPath>, now: Duration) {
        self.passed.extend(files.map(|path| (path.clone(), now)));
    }

    /// Holds one path, unless it is held with many.
    pub fn hold_alone(&mut self, path: &DocPath) {
        if self.held.insert(path.clone()) {
            self.alone.insert(path.clone());
        }
    }

    /// Stops holding a path.
    pub fn release(&mut self, path: &DocPath) {
        self.held.remove(path);
        self.alone.remove(path);
    }

    /// Counts from nothing, since the user has seen what happened.
    pub fn reset(&mut self) {
        self.passed.clear();
        self.origins.clear();
        self.packed.clear();
    }
}
