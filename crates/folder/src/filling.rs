//! New folders that a program is still filling. Nothing here does I/O.
//!
//! `cp -r` brings a project's rule file at any point, so what comes before it waits for the copy's end.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::DocPath;

use crate::examine::ancestors;

/// After so long with no write, a folder counts as filled.
const PAUSE: Duration = Duration::from_secs(1);

/// The longest that its files wait. With the time that news takes, that stays within the promised 30 s.
const WAIT_MAX: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Filling {
    folders: BTreeMap<DocPath, Fill>,
    /// No folder is filled before this.
    pub deadline: Option<Duration>,
}

struct Fill {
    made: Duration,
    until: Duration,
    waiting: BTreeSet<DocPath>,
}

impl Filling {
    pub fn note_made(&mut self, folder: &DocPath, now: Duration) {
        if self.around(folder).is_none() {
            let fill = Fill { made: now, until: now + PAUSE, waiting: BTreeSet::new() };
            self.folders.entry(folder.clone()).or_insert(fill);
            self.deadline.get_or_insert(now + PAUSE);
        }
    }

    pub fn note_written(&mut self, path: &DocPath, now: Duration) {
        if let Some(fill) = self.around(path) {
            fill.until = (now + PAUSE).min(fill.made + WAIT_MAX);
        }
    }

    /// Whether a new file has to wait. It then comes due with its folder.
    pub fn holds_back(&mut self, path: &DocPath) -> bool {
        self.around(path).map(|fill| fill.waiting.insert(path.clone())).is_some()
    }

    /// Whether a file waits in a folder that was there at a time.
    pub fn holds_any_from(&self, time: Duration) -> bool {
        self.folders.values().any(|fill| fill.made <= time && !fill.waiting.is_empty())
    }

    pub fn take_due(&mut self, now: Duration) -> Vec<DocPath> {
        if self.deadline.is_none_or(|at| now < at) {
            return Vec::new();
        }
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
