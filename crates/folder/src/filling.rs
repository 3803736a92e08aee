//! New folders that a program is still filling.
//!
//! `cp -r` brings a project's rule file at any point, so what comes before it waits for the copy's end.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, SystemTime},
};

use cranny_format::DocPath;

use crate::{examine::ancestors, folder::Shared, ignores::last_change};

/// After so long with no write, a folder counts as filled.
const PAUSE: Duration = Duration::from_secs(1);

/// The longest that its files wait. With the time that news takes, that stays within the promised 30 s.
const WAIT_MAX: Duration = Duration::from_secs(15);

/// The folders whose new files wait.
#[derive(Default)]
pub struct Filling {
    folders: BTreeMap<DocPath, Fill>,
    /// No folder is filled before this.
    pub deadline: Option<Duration>,
    /// When a pass began with no watcher, until it has looked for such folders.
    pub unwatched_at: Option<SystemTime>,
}

struct Fill {
    made: Duration,
    until: Duration,
    /// Changes on the disk up to this time prolong nothing.
    known: SystemTime,
    /// Whether a survey has found it.
    is_found: bool,
    waiting: BTreeSet<DocPath>,
}

impl Filling {
    /// Begins the wait for a new folder.
    pub fn note_made(&mut self, folder: &DocPath, now: Duration) {
        self.add(folder, now, now + PAUSE, SystemTime::UNIX_EPOCH);
    }

    fn add(&mut self, folder: &DocPath, made: Duration, until: Duration, known: SystemTime) {
        if self.around(folder).is_none() {
            let fill =
                Fill { made, until, known, is_found: until == made, waiting: BTreeSet::new() };
            self.folders.entry(folder.clone()).or_insert(fill);
            self.deadline = Some(self.deadline.map_or(until, |it| it.min(until)));
        }
    }

    /// Prolongs the wait for the folder around a path.
    pub fn note_written(&mut self, path: &DocPath, now: Duration) {
        if let Some(fill) = self.around(path) {
            fill.until = (now + PAUSE).min(fill.made + WAIT_MAX);
        }
    }

    /// Whether a new file has to wait. It then comes due with its folder.
    pub fn holds_back(&mut self, path: &DocPath) -> bool {
        self.around(path).map(|fill| fill.waiting.insert(path.clone())).is_some()
    }

    /// Whether a file waits in a folder that was there at a time, or before the watcher.
    pub fn holds_any_from(&self, time: Duration) -> bool {
        self.folders.values().any(|it| (it.made <= time || it.is_found) && !it.waiting.is_empty())
    }

    /// Whether a path lies in such a folder.
    pub fn covers(&self, path: &DocPath) -> bool {
        self.deadline.is_some() && ancestors(path).any(|above| self.folders.contains_key(&above))
    }

    /// Forgets the folders that are filled, and gives the files that have waited.
    pub fn take_due(&mut self, now: Duration) -> Vec<DocPath> {
        let filled = self.folders.extract_if(.., |_, fill| fill.until <= now);
        let due = filled.flat_map(|(_, fill)| fill.waiting).collect();
        self.deadline = self.folders.values().map(|fill| fill.until).min();
        due
    }

    fn around(&mut self, path: &DocPath) -> Option<&mut Fill> {
        self.deadline?;
        let folder = ancestors(path).find(|above| self.folders.contains_key(above))?;
        self.folders.get_mut(&folder)
    }
}

impl Shared {
    /// Whether a folder may be the top of a copy. A download makes folders too, and so does Git, whose
    /// own hold no rules.
    pub fn is_new_folder(&self, folder: &DocPath) -> bool {
        !folder.as_str().split('/').any(|name| name == ".git")
            && self.space.entries(Some(folder)).next().is_none()
    }

    /// Finds the folders of these new paths that were made before any watcher could tell.
    pub fn find_fillings(&self, new: &[DocPath]) {
        let Some(began) = self.state.lock().filling.unwatched_at.take() else { return };
        // A quick pass can fit between two writes of a slow copy.
        let known = began - PAUSE;
        let mut folders = BTreeSet::new();
        for path in new {
            ancestors(path).all(|folder| folders.insert(folder));
        }
        let now = self.runtime.now();
        for folder in folders {
            if self.state.lock().filling.around(&folder).is_none() && self.is_new_folder(&folder) {
                self.state.lock().filling.add(&folder, now, now, known);
            }
        }
    }

    /// Ends the waits that are due, unless the disk shows a write of which no watcher has told.
    pub fn end_fillings(&self) {
        let now = self.runtime.now();
        let due = {
            let filling = &self.state.lock().filling;
            if filling.deadline.is_none_or(|at| now < at) {
                return;
            }
            let due =
                filling.folders.iter().filter(|it| it.1.until <= now && now < it.1.made + WAIT_MAX);
            Vec::from_iter(due.map(|(folder, _)| folder.clone()))
        };
        let wall = SystemTime::now();
        for folder in due {
            let changed = last_change(&self.root, folder.as_str());
            let left = PAUSE.saturating_sub(wall.duration_since(changed).unwrap_or_default());
            let filling = &mut self.state.lock().filling;
            if let Some(fill) = filling.folders.get_mut(&folder).filter(|it| changed > it.known) {
                fill.known = changed;
                fill.until = fill.until.max(now + left).min(fill.made + WAIT_MAX);
            }
        }
        let state = &mut *self.state.lock();
        state.queue.mark(state.filling.take_due(now));
    }
}
