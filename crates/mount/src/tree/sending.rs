//! What becomes of a file while it is being saved. The signing asks that, and cannot wait for the tree.

use std::sync::{Arc, Weak};

use cranny_format::DocPath;
use parking_lot::Mutex;

/// A smaller file is saved even if it has been replaced, since a program may do that without end.
pub const RECALLED_BYTES_MIN: u64 = 16 << 20;

/// One change on its way.
pub struct Sending {
    /// Its path, if the ignore rules count for that.
    ruled: Option<DocPath>,
    /// `None` for a folder or a deletion.
    pub size: Option<u64>,
    fate: Mutex<Option<Fate>>,
}

pub enum Fate {
    Moved(DocPath),
    Removed,
    Replaced,
}

impl Sending {
    pub(super) fn new(ruled: Option<DocPath>, size: Option<u64>) -> Arc<Self> {
        Arc::new(Self { ruled, size, fate: Mutex::default() })
    }

    pub(super) fn tell(sending: &Weak<Self>, fate: Fate) {
        sending.upgrade().inspect(|it| *it.fate.lock() = Some(fate));
    }

    pub fn is_withdrawn(&self) -> bool {
        match *self.fate.lock() {
            Some(Fate::Removed) => true,
            Some(Fate::Replaced) => self.size >= Some(RECALLED_BYTES_MIN),
            _ => false,
        }
    }

    /// The paths that the rules must allow.
    pub fn ruled_paths(&self) -> Vec<DocPath> {
        let moved =
            if let Some(Fate::Moved(to)) = &*self.fate.lock() { Some(to.clone()) } else { None };
        self.ruled.iter().cloned().chain(moved).collect()
    }
}
