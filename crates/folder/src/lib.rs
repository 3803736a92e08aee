//! Keeps a directory in step with a [`cranny_engine::Space`].
//!
//! For each path there are three states: the `index` says what was last synced, the `disk` what is
//! there now, and the space what others have. Work flows one way:
//!
//! 1. A `survey`, the `watch`er or news from the space marks paths that may differ.
//! 2. `examine` gathers the three states of each, and `plan`, a pure function, picks a step.
//! 3. A `round` turns the steps into jobs: `push`, `pull` and `resolve`.
//! 4. `schedule` runs the jobs side by side. A path belongs to one job at a time.
//!
//! Local changes are always saved first and never compared with remote ones. The space keeps both
//! sides of a conflict, and the folder then mirrors what it shows.
//!
//! WebAssembly has no directories. There a [`Folder`] is the one that has none, and the rest is left out.
#![cfg_attr(target_family = "wasm", allow(dead_code, unused_imports))]

#[macro_use]
extern crate cranny_boxed;

mod api;
mod backup_names;
mod bare;
mod conflicts;
mod edits;
mod error;
mod held;
mod ignores;
mod in_memory;
mod knots;
mod limits;
mod past;
mod rules;
mod selection;
mod survivors;
mod workers;

// What needs a directory.
cfg_if::cfg_if! {
    if #[cfg(unix)] {
        mod adoption;
        mod age;
        mod alone;
        mod backup;
        mod brake;
        mod bursts;
        mod carry;
        mod cautions;
        mod choose;
        mod clashes;
        mod content;
        mod contests;
        mod copied;
        mod database;
        mod disk;
        mod disputes;
        mod doubles;
        mod examine;
        mod filling;
        mod folder;
        mod halves;
        mod hindsight;
        mod hold;
        mod holdings;
        mod identity;
        mod index;
        mod intent;
        mod job;
        mod lookup;
        mod losses;
        mod merge;
        mod old_copies;
        mod overruling;
        mod overwrites;
        mod placing;
        mod plan;
        pub mod policy;
        mod prose;
        mod pull;
        mod push;
        mod queue;
        mod remnant;
        mod replaced;
        mod rereading;
        mod resolve;
        mod respelling;
        mod review;
        mod round;
        mod routine;
        mod schedule;
        mod sealed;
        mod shuffles;
        mod sides;
        mod state;
        mod status;
        mod stored;
        mod succession;
        mod survey;
        mod tally;
        #[cfg(test)]
        mod tests;
        mod transfers;
        mod travel;
        mod turns;
        mod vanished;
        mod watch;

        pub use choose::LocalCopy;
        pub use disk::check_disk;
        pub use filling::Filling;
        pub use folder::Folder;
        pub use hold::{Answer, Answered, Question};
        pub use ignores::holds_rules;
        pub use policy::vetting;
        pub use succession::{is_object, is_of_git_operation, repository};
        pub use tally::count_unsaved;
        pub use travel::{Cleared, clear_unchecked, flush_removals, remove_contents};
    }
}

pub use api::*;
pub use backup_names::is_backup;
#[cfg(target_family = "wasm")]
pub use bare::Bare as Folder;
pub use conflicts::conflicts_at;
pub use edits::{Edit, Editor, Job, Watchlist};
pub use error::{Error, Result};
pub use held::{HeldChange, Hold};
pub use ignores::{IGNORE_FILE, is_ignored_by_default};
pub use limits::{BRAKE_FILES_MAX, BRAKE_WINDOW, REWRITE_GAP_MAX};
pub use past::{
    Exposure, Fate, Outset, Restored, Rewind, Rewrite, Suspects, Tampered, declare_mount,
    has_mounted, history_at,
};
pub use selection::Selection;
