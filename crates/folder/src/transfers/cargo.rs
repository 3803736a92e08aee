//! Bytes that are on their way already under another name. Nothing here does I/O.
//!
//! A file that is renamed or copied in mid-transfer waits for that transfer, and then needs none.

use std::collections::{BTreeSet, HashMap, hash_map::Entry};

use cranny_format::{DocPath, Hash};

use crate::disk::FileId;

/// What a transfer carries.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Load {
    Up(FileId),
    Down(Hash),
}

#[derive(Default)]
pub struct Cargo {
    carriers: HashMap<DocPath, Load>,
    followers: HashMap<Load, BTreeSet<DocPath>>,
}

impl Cargo {
    /// Says whether a path's transfer is needed. If it `may_follow`, it waits for one with the same load.
    pub fn carry(&mut self, path: &DocPath, load: Load, may_follow: bool) -> bool {
        match self.followers.entry(load) {
            Entry::Vacant(free) => {
                if let Entry::Vacant(carrier) = self.carriers.entry(path.clone()) {
                    carrier.insert(load);
                    free.insert(BTreeSet::new());
                }
                true
            }
            Entry::Occupied(followers) => {
                followers.into_mut().extend(may_follow.then(|| path.clone()));
                !may_follow
            }
        }
    }

    pub fn followers(&self) -> impl Iterator<Item = &DocPath> {
        self.followers.values().flatten()
    }

    /// Ends these paths' transfers. It gives those that others have waited for, and those others.
    pub fn land<'a>(&mut self, paths: impl IntoIterator<Item = &'a DocPath>) -> Vec<DocPath> {
        let mut due = Vec::new();
        for (path, load) in paths.into_iter().filter_map(|path| self.carriers.remove_entry(path)) {
            let followers = self.followers.remove(&load).unwrap_or_default();
            due.extend((!followers.is_empty()).then_some(path).into_iter().chain(followers));
        }
        due
    }
}
