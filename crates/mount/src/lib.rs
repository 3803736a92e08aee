//! Shows a [`cranny_engine::Space`] as a file system, and keeps no plain text on the disk.
//!
//! | module | job |
//! |---|---|
//! | `reading` | fetching blobs on demand, the encrypted cache of them, and pins |
//! | `spool` | the encrypted bytes and records of changes that no store has yet |
//! | `tree` | the catalogue with those changes laid over it, and which of them to save next |
//! | `saving` | saving each change once |
//! | `volume` | those parts together |
//! | `fuse`, `attachment` | the kernel's requests; mounting and unmounting |
//! | `programs` | who is behind a request |
//! | `mount` | what a device calls |
//! | `salvage` | opening a spool with the recovery kit |
//!
//! The keys of the cache and the spool are in the space's database, which a cut-off makes unreadable.

#[macro_use]
extern crate cranny_boxed;

mod attachment;
mod conflicts;
mod error;
mod fuse;
mod mount;
mod places;
mod programs;
mod reading;
mod rows;
mod salvage;
mod saving;
mod spool;
mod tasks;
mod tree;
mod volume;

pub use mount::{CACHE_BYTES_MIN, Mount, MountStatus, Withdrawal};
pub use places::Places;
pub use reading::Pinned;
pub use salvage::{Salvaged, salvage};
pub use spool::{OpenDb, SpoolDb};
pub use tree::Question;
