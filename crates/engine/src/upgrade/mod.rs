//! Upgrading a space.
//!
//! From format 2 or 3 that is an ordinary rotation, which an admin makes unasked. Its grants stop older
//! programs, and its drain finds all that they have saved.
//!
//! In format 1 each epoch was its issuer's word and nothing ordered them, so more is needed:
//!
//! 1. A device converts its own database when it first opens it. It then reads and saves beside older
//!    programs until it finds a chain, and lets nobody in.
//! 2. An admin puts a sign that stops older programs where each device looks for its next grant. It
//!    waits out their leases and reads again, until it finds no new device or epoch.
//! 3. It proposes the chain's first record, which lists every device and begins an epoch above all the
//!    old ones. From there on it is a rotation like any other, and moves only what was owed a move.

mod format;
mod former;
mod home;
mod note_paths;
mod rivals;
mod stop;
mod walk;

pub(crate) use self::{
    former::Former,
    home::{convert_database, initialise},
    note_paths::NOTE_PREFIX,
    rivals::is_disputed,
    walk::walk,
};
