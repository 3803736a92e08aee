//! The table of requests.

use serde::{Deserialize, Serialize};

use crate::{device, events, files, pairing, past, people, spaces, untyped, upkeep};

/// Everything that a client can ask for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Init(device::Init),
    Lock,
    Unlock,
    /// Keeps every space in step for as long as the client stays, and sends it each event.
    Run,
    Events(events::Events),
    Ls(files::Ls),
    Evict(files::Evict),
    History(past::History),
    SetRole(people::SetRole),
    Signpost(spaces::Signpost),
    Check(upkeep::Check),
    Compact(upkeep::Compact),
    Limit(upkeep::Limit),
    Get(files::Get),
    Follow(files::Follow),
    Deletions(files::Deletions),
    Restore(past::Restore),
    Undo(past::Undo),
    Exposure(past::Exposure),
    Devices(people::Devices),
    LenderOn(upkeep::LenderOn),
    LenderOff(upkeep::LenderOff),
    Pair(pairing::Pair),
    Upgrade(upkeep::Upgrade),
    CommandLine(untyped::CommandLine),
}

/// What becomes of a request when the process that serves it leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Manner {
    /// It must not be repeated unasked, so that process finishes it first.
    Once,
    /// It may be long and is safe to repeat, so its client sends it again.
    Resumable,
    /// As [`Self::Resumable`], and it runs without asking for the passphrase.
    Keyless,
    /// As [`Self::Keyless`], and it has no end of its own.
    Daemon,
}

impl Request {
    pub fn manner(&self) -> Manner {
        use Request::*;
        match self {
            CommandLine(line) => line.manner,
            Init(_) | Ls(_) | Limit(_) | Pair(_) | Devices(_) | Undo(_) | Restore(_)
            | Deletions(_) => Manner::Once,
            Events(_) | Evict(_) | History(_) | SetRole(_) | Signpost(_) | Check(_)
            | Compact(_) | LenderOff(_) | LenderOn(_) | Exposure(_) | Follow(_) | Get(_)
            | Upgrade(_) => Manner::Resumable,
            Lock | Unlock => Manner::Keyless,
            Run => Manner::Daemon,
        }
    }

    /// Whether every moment that it waits is a thief's gain.
    pub fn is_urgent(&self) -> bool {
        matches!(self, Self::Lock | Self::CommandLine(untyped::CommandLine { is_urgent: true, .. }))
    }
}

impl Manner {
    /// Whether the request starts over under the next process.
    pub fn resumes(self) -> bool {
        self != Self::Once
    }
}
