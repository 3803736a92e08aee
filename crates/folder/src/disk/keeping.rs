//! What a disk keeps of a file besides its bytes, found out by trying it on the probe file.
//!
//! A disk that will not answer is taken for an ordinary one.

use std::{collections::BTreeSet, sync::OnceLock};

use cranny_platform::files;
use parking_lot::Mutex;

use super::{Identity, Tree, renaming::Renaming, spelling::PROBE_FILE};

/// The answers so far. They hold for one mount, as the tree does.
#[derive(Default)]
pub struct Keeping {
    modes: OnceLock<bool>,
    change_times: OnceLock<bool>,
    all_writes: OnceLock<bool>,
    pub(super) renaming: Mutex<Option<Renaming>>,
}

impl Tree {
    /// Whether a file's permissions are its own. On FAT and NTFS they are the mount's options.
    pub fn keeps_modes(&self) -> bool {
        let ask = || files::keeps_modes(&self.client.open_file(PROBE_FILE)?);
        *self.keeping.modes.get_or_init(|| ask().unwrap_or(true))
    }

    /// Whether an equal stamp proves equal bytes.
    pub fn stamps_every_write(&self) -> bool {
        let ask = || {
            self.keeps_change_times()
                && !self.client.is_in_memory()
                && !self.is_on_unstamping_overlay()
        };
        *self.keeping.all_writes.get_or_init(ask)
    }

    /// The trial costs a flush, so its answer outlasts the tree.
    fn is_on_unstamping_overlay(&self) -> bool {
        static STAMPING: Mutex<BTreeSet<Identity>> = Mutex::new(BTreeSet::new());
        let identity = self.identity();
        let hides = !identity.is_some_and(|it| STAMPING.lock().contains(&it))
            && self.client.is_on_unstamping_overlay();
        STAMPING.lock().extend(identity.filter(|_| !hides));
        hides
    }

    /// Whether a stamp shows a write after which the modification time was put back.
    pub fn keeps_change_times(&self) -> bool {
        let ask = || files::keeps_change_times(&self.client.open_file(PROBE_FILE)?);
        *self.keeping.change_times.get_or_init(|| ask().unwrap_or(true))
    }
}
