//! What Cranny needs from Linux, which is the only system that it builds for.
//!
//! These modules answer questions on which its promises rest: whether memory can be swapped, whether
//! a program is writing a file, how long the computer has slept. A stand-in would answer them wrongly
//! and say nothing, so there is none.
//!
//! A port supplies each module, and has more to do outside this crate. Others use `std::os::unix`,
//! `cranny-format` maps memory, the service is a systemd unit, the folder's index stores inode
//! numbers and change times, and a document's path may hold `\` and `:`.

#[cfg(not(target_os = "linux"))]
compile_error!("Cranny builds only for Linux. This crate's documentation says what a port needs.");

pub mod access;
mod allocator;
pub mod clock;
pub mod desktop;
pub mod directory;
pub mod files;
pub mod front;
pub mod heirloom;
pub mod memory;
pub mod mounts;
pub mod process;
pub mod quirks;
pub mod secrets;
#[cfg(feature = "sleep")]
pub mod sleep;
pub mod socket;
pub mod terminal;
pub mod usage;
