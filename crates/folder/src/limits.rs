//! Sizes and waits, each with its reason.

use std::time::Duration;

/// The most paths in one round, and so in one manifest. Several rounds overlap, so that looking,
/// hashing and sending keep each other busy.
pub const ROUND_PATHS_MAX: usize = 5_000;

/// The most paths that jobs hold before the backlog has to wait. It bounds memory.
pub const CLAIMED_PATHS_MAX: usize = 20_000;

/// Up to this many paths marked together go ahead of the backlog: they are a person's work.
pub const URGENT_PATHS_MAX: usize = 256;

/// A file above this size is read apart from small ones, which would otherwise wait for it.
pub const SMALL_FILE_BYTES_MAX: u64 = 4 << 20;

/// A file of up to this size is promised within 30 s, so it waits for no batch of larger ones.
pub const PROMPT_FILE_BYTES_MAX: u64 = 1 << 20;

/// A few files of up to this size go ahead of any batch: they are what a person has typed. Each may
/// cost a blob that the batch fetches too.
pub const NOTE_BYTES_MAX: u64 = 128 << 10;
pub const NOTES_MAX: usize = 32;

/// The most bytes in a job of several files. A slow link ends an upload sooner.
pub const JOB_BYTES_MAX: u64 = 256 << 20;

/// From this size a file is copied from another with the same bytes. Knowing each takes memory.
pub const COPIED_BYTES_MIN: u64 = 16 << 10;

/// Up to this many files are flushed one by one. Beyond it, flushing the whole disk is faster.
pub const SINGLE_FLUSHES_MAX: usize = 32;

/// How long a path must be quiet before it is looked at, so that a save in progress can finish.
pub const QUIET: Duration = Duration::from_millis(80);

/// The longest that a busy path, or a run of deletions, postpones work.
pub const POSTPONE_MAX: Duration = Duration::from_secs(4);

/// How long a file must stay away to count as deleted or moved. Editors move a file aside to save.
pub const GRACE: Duration = Duration::from_millis(700);

/// A file that is made so long after another of its name was removed is no version of that.
pub const REWRITE_GAP_MAX: Duration = Duration::from_secs(5);

/// How long a colleague's version waits for a save or a merge before it shows as a conflict copy.
/// With the time that news takes, that stays within the promised 30 s.
pub const SAVE_PATIENCE: Duration = Duration::from_secs(8);

/// The most files that may be deleted within [`BRAKE_WINDOW`] without asking.
pub const BRAKE_FILES_MAX: usize = 20;

/// How far back the brake counts, so that a slow `rm -r` cannot trickle past it.
pub const BRAKE_WINDOW: Duration = Duration::from_secs(10);

/// How long a replaced file is kept, in case a program that had it open still writes to it.
pub const DISPLACED_KEPT: Duration = Duration::from_secs(5);

/// A folder whose survey takes no longer is surveyed at each change to a file with several names.
pub const QUICK_SURVEY: Duration = Duration::from_millis(100);

/// The least time between looks at the whole of a watched folder. What the watcher misses is then
/// still delivered within the promised 30 s.
pub const LOOK_INTERVAL: Duration = Duration::from_secs(15);

/// The time between full surveys, which compare the space too.
pub const SURVEY_INTERVAL: Duration = Duration::from_secs(600);

/// The least time between full surveys while the folder cannot be watched or is missing.
pub const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// The largest file that is merged line by line. Comparing lines is quadratic at worst.
pub const MERGE_BYTES_MAX: u64 = 1 << 20;

/// The most unsaved files that the index notes. A larger change is an import, and would pay for it.
pub const SIGHTED_PATHS_MAX: usize = 1_000;

/// Below so many folders, opening each on the way to every path would keep other files waiting.
pub const DEEP_LEVELS: usize = 64;

/// The most queued paths that a status names.
pub const LISTED_PATHS_MAX: usize = 100;
