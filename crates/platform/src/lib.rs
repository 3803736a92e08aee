//! What Cranny needs from one particular operating system.
//!
//! Linux is the only system tested. A port supplies these modules, and the `disk` module of
//! `cranny-folder`, which walks a synced folder by descriptor. No other code names a system.

#[cfg(target_os = "linux")]
mod allocator;
pub mod clock;
pub mod files;
pub mod memory;
pub mod process;
#[cfg(feature = "sleep")]
pub mod sleep;
pub mod socket;
