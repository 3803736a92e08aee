//! Earlier versions: listing them, bringing them back, and undoing a lost device's changes.
//!
//! Going back never rewrites the past. It saves new versions with old contents, so it can itself be
//! undone.

mod history;
mod horizon;
pub mod lineage;

// What needs a directory.
cfg_if::cfg_if! {
    if #[cfg(unix)] {
        mod doubts;
        mod exposure;
        mod outset;
        mod ranks;
        mod restore;
        mod rewind;
        mod rewrite;
        mod tampering;
        mod verdict;

        pub use exposure::{Exposure, Fate, Suspects, Tampered};
        pub use outset::Outset;
        pub use rewind::Rewind;
        pub use rewrite::{Restored, Rewrite};
    }
}

pub use history::history_at;
