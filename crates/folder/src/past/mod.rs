//! Earlier versions: listing them, bringing them back, and undoing a lost device's changes.
//!
//! Going back never rewrites the past. It saves new versions with old contents, so it can itself be
//! undone.

mod databases;
mod doubts;
mod exposure;
mod history;
mod horizon;
pub mod lineage;
mod mounting;
#[cfg(unix)]
mod on_disk;
mod outset;
mod ranks;
mod restore;
mod rewind;
mod rewrite;
mod tampering;
mod verdict;

pub use exposure::{Exposure, Fate, Suspects, Tampered};
pub use history::history_at;
pub use mounting::{declare_mount, has_mounted};
pub use outset::Outset;
pub use rewind::Rewind;
pub use rewrite::{Restored, Rewrite};
