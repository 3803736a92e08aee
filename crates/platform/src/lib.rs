//! What Cranny needs from one particular operating system.
//!
//! Linux is the only system tested. A port supplies these modules. No other code of the product
//! names a system.

#[cfg(target_os = "linux")]
mod allocator;
pub mod clock;
pub mod directory;
pub mod files;
pub mod front;
pub mod memory;
pub mod mounts;
pub mod process;
pub mod quirks;
#[cfg(feature = "sleep")]
pub mod sleep;
pub mod socket;
pub mod terminal;
pub mod usage;
