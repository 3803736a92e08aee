//! Earlier versions, and what a lost device held or changed.

use serde::{Deserialize, Serialize};

use crate::{LocalPath, Reason, Text, When};

/// Lists the kept versions of a file, newest first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct History {
    pub file: LocalPath,
    /// Whether to include other files that once had its name.
    pub all: bool,
}

/// Brings back a version, a folder as it was at a moment, or else a deleted file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restore {
    pub path: LocalPath,
    pub version: Option<String>,
    pub at: Option<When>,
    /// Whether to delete the files that were added since that moment.
    pub remove_newer: bool,
    /// The versions that the user saw as current. If another is at the path by now, it is refused.
    #[serde(default)]
    pub over: Option<Vec<String>>,
}

/// Reports what a lost device could have held, and what it has changed since a moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exposure {
    pub lost: Lost,
    pub since: Option<When>,
}

/// Takes back what a lost device has changed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Undo {
    pub lost: Lost,
    pub since: When,
    /// Whether to take back the changes that are in doubt too.
    pub distrust_its_clock: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lost {
    pub device: String,
    /// With none, every space.
    pub spaces: Vec<LocalPath>,
    /// Whether to date its changes by its own clock, which a thief can set back.
    pub trust_its_clock: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Version(Version),
    Restored(Text),
    Removed(Text),
    NotRestored(Text, Reason),
    /// The ignore rules leave out a restored path, so it changes only on other devices.
    Ignored(Text),
    LeftAlone(Change),
    /// A change stays, since it may be honest work.
    InDoubt(Change),
    Unchanged,
    /// The next replies are about this space.
    Undoing {
        device: Text,
        folder: LocalPath,
    },
    NotUndone(LocalPath),
    /// The device is not revoked there.
    StillWrites {
        device: Text,
        folder: LocalPath,
    },
    /// A space could not be read, and is left out.
    NotCovered(LocalPath),
    /// The device was revoked as lost since an earlier moment, and this many changes lie between.
    LostEarlier {
        device: Text,
        lost: u64,
        missed: usize,
    },
    Exposed(Exposed),
    /// Every space is reported on, by the device's own word for what it fetched.
    ExposureEnds,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    pub id: String,
    /// A deletion has none.
    pub path: Option<Text>,
    /// Whether that is another path than was asked about.
    pub is_renamed: bool,
    /// A folder has none.
    pub size: Option<u64>,
    pub is_current: bool,
    pub time: u64,
    pub author: Text,
}

/// What one entry of a lost device had in one space.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exposed {
    pub folder: LocalPath,
    pub device: Text,
    /// `None` is the whole space.
    pub followed: Vec<Option<Text>>,
    /// Each file with its size.
    pub could_hold: Vec<(Text, u64)>,
    pub could_hold_unnamed: u64,
    /// How many files its keys opened.
    pub within_reach: u64,
    pub has_lenders: bool,
    /// Whether its disk could hold any other file too, in the encrypted cache of a mount.
    pub has_mounted: bool,
    /// Only a lender knows.
    pub lent: Option<Vec<Loan>>,
    /// Whether those are all: no store is out, and no vault has been closed.
    pub has_all_loans: bool,
    /// Whether it was a lender, to which the whole vault was open.
    pub had_vault_key: bool,
    /// Whether it could write an archive, with changes in others' names that `changed` may lack.
    pub was_admin: bool,
    /// The devices that it let in, which count too.
    pub enrolled: Vec<Text>,
    pub since: Option<u64>,
    pub changed: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loan {
    pub path: Text,
    pub at: u64,
    pub is_fetched: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub before: Option<Text>,
    pub after: Option<Text>,
    pub claimed_at: u64,
    pub seen_at: u64,
    pub fate: Fate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fate {
    Standing,
    Undone,
    /// Someone has changed the file since.
    BuiltOn,
    /// It is dated before the loss, and was first seen here after it.
    InDoubt,
    /// It is in another device's name, and only the lost admin's archive tells of it.
    Unsigned,
    /// The earlier version is no longer kept.
    Permanent,
}
