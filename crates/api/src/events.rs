//! What happens while the spaces are kept in step.
//!
//! Events are numbered, and the service keeps the latest in memory. A client that reconnects gives the
//! last [`Cursor`] that it saw. It then gets each later event once, or is told that it has missed some.

use serde::{Deserialize, Serialize};

use crate::{Failure, LocalPath, Role, Text, people::Notice};

/// Follows the events, until the client hangs up. The first reply is a [`Reply::Following`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Events {
    /// With none, only what happens from now on is sent.
    pub after: Option<Cursor>,
}

/// A place among the events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    /// Drawn by each process that serves a home, since each counts anew.
    pub series: u32,
    /// The first event has 1, and each has one more than the last.
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// The next event is the one after this cursor. A client that has missed some asks for the status anew.
    Following {
        after: Cursor,
        has_missed: bool,
    },
    Event(Cursor, Event),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    Started {
        device: Text,
    },
    /// Nothing syncs until the device is unlocked.
    Locked,
    /// The device locks, since the computer is about to sleep.
    Sleeping,
    /// That lock has ended.
    Awake,
    /// Keys will stay in memory while the computer sleeps.
    SleepUnguarded {
        why: String,
    },
    /// A held card is in use, since no check-in came. These many of its spaces are in each state.
    CardUsed {
        device: Text,
        cut_off: usize,
        pending: usize,
    },
    /// `space` tells this device's spaces apart, and says nothing about them.
    InSpace {
        space: String,
        folder: LocalPath,
        event: Box<SpaceEvent>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SpaceEvent {
    Opened,
    /// The files or the status of a space with no directory may be different now.
    Changed,
    File(FileEvent, Text),
    /// The reason may name files.
    Paused {
        why: Text,
    },
    Resumed,
    OverwritesHeld,
    DeletionsHeld {
        files: u64,
    },
    Tampering {
        what: Text,
    },
    Noticed(Notice),
    Store {
        url: Text,
        change: StoreChange,
    },
    Device {
        /// The id of its entry in the space.
        id: String,
        name: Text,
        change: DeviceChange,
    },
    /// Unless the device is revoked, the space is tried again.
    Stopped {
        how: Stop,
        why: Failure,
        may_name_files: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StoreChange {
    Added,
    Removed,
    /// It has failed or refused this device's requests for some seconds.
    Failing(Text),
    Back,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeviceChange {
    Joined(Role),
    Became(Role),
    /// It is no longer one of the space's devices. That says nothing of `cut off` or `done`.
    Removed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FileEvent {
    Queued,
    Saved,
    /// The stores have this device's deletion of it.
    Deleted,
    Fetched,
    Merged,
    Removed,
    Conflict,
    Skipped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stop {
    Revoked,
    /// It should pass by itself.
    Waiting,
    /// It probably needs the user.
    Stuck,
}
