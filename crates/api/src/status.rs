//! Whether the work in each space is safe.

use serde::{Deserialize, Serialize};

use crate::{
    Activity, Failure, LocalPath, Moving, Reason, Role, Stage, Text,
    links::Link,
    org::AttachedSpace,
    people::Notices,
    revoke::{Remembered, Witness},
    upkeep::{HeldGarbage, Vault},
};

/// Reports on a space, or on each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub folder: Option<LocalPath>,
    /// Whether to look for unsaved changes even in a very large folder.
    pub look: bool,
}

/// Makes one pass both ways over a space, or over each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SyncOnce {
    pub folder: Option<LocalPath>,
    /// Whether to read every file, and trust no size or time.
    pub verify: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    NoSpaces,
    Status(Report),
    /// How a pass has left a space.
    Synced(Report),
    /// A paired device has offered a new space, which is to be at this folder.
    Offered(LocalPath),
    Notices(LocalPath, Notices),
    /// This file has changed, and its link keeps the version that was shared.
    LinkOutgrown(Text),
    Remembered(Remembered),
    Glanced(Glance),
    /// This device's requests to all of the reported spaces' stores. It has no `minutes`.
    Usage(Usage),
    /// Nothing keeps the spaces in step.
    NotRunning,
    /// Keys stay in memory while the computer sleeps.
    SleepUnguarded {
        why: String,
    },
    /// Keys in memory may be swapped to the disk.
    MaySwap,
}

/// What is known about one space.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub folder: LocalPath,
    /// As of this look. It lasts only if `is_running`.
    pub state: State,
    /// Whether `cranny run` is going.
    #[serde(default)]
    pub is_running: bool,
    /// Changes that are on this device alone. `None` if they could not be counted.
    pub queued: Option<u64>,
    pub trouble: Option<Failure>,
    pub open: Option<Details>,
}

/// What `cranny run` knows of one space. A change that its watcher has missed does not show.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Glance {
    /// As in an event: it tells this device's spaces apart, and says nothing about them.
    pub space: String,
    pub report: Report,
    /// Everything that was saved this many seconds ago has been read.
    pub news_age_s: Option<f64>,
}

/// The answer to "is my work safe?".
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    InSync,
    Fetching,
    Unchecked,
    Queued,
    NeedsAttention,
    Joining,
    Offline,
    Stopped,
    Revoked,
}

/// What only an open space can tell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Details {
    /// This device's.
    pub role: Role,
    pub format: u8,
    pub can_be_upgraded: bool,
    pub files: u64,
    pub saved: u64,
    pub fetching: u64,
    /// How far the files are that are being saved or fetched.
    pub transfer: Option<Activity>,
    /// How much looks unchanged and was not read, on a disk that can hide an edit.
    pub unread_bytes: u64,
    pub held_deletions: u64,
    pub held_overwrites: u64,
    pub queued_paths: Vec<Text>,
    pub waiting: Vec<(Text, Reason)>,
    pub skipped: Vec<(Text, Reason)>,
    pub conflicts: Vec<Conflict>,
    pub space_warnings: Vec<Text>,
    pub folder_warnings: Vec<Text>,
    pub notices: Notices,
    /// Whether it is an organisation's office.
    #[serde(default)]
    pub is_office: bool,
    pub attached: Option<AttachedSpace>,
    /// How many are in.
    pub devices: usize,
    /// Those that wait for an admin to let them in.
    pub joining: Vec<Text>,
    pub revocations: Vec<Revocation>,
    pub moving: Option<Moving>,
    /// Whether a compaction is running on this device, or will go on by itself.
    pub is_compacting: bool,
    pub stores: Vec<Store>,
    /// On an admin, the seconds within which it has asked the stores for every copy, if it ever has.
    pub scrub_age_s: Option<u64>,
    pub links: Vec<Link>,
    /// Where links open in a browser.
    pub page: Option<Text>,
    pub vault: Vault,
    /// `None` if it was not counted.
    pub held_garbage: Option<Vec<HeldGarbage>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conflict {
    pub path: Text,
    /// Whose version it is, if it is a copy.
    pub author: Option<Text>,
    /// Where the other side is, unless that is a deletion.
    pub other: Option<Text>,
    pub reason: Reason,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revocation {
    pub device: Text,
    /// The id of its entry in the space.
    pub id: String,
    pub stage: Stage,
    /// Whether the device has another entry in the space, which is not revoked.
    pub has_other_entry: bool,
    /// Whether lenders have nothing left to move.
    pub is_moved: bool,
    /// What the stage leaves out, in a sentence each.
    pub exceptions: Vec<Text>,
    pub waiting_for: Option<Text>,
    pub absent: Vec<Witness>,
    /// What to do about the first few of those.
    pub next_steps: Vec<Text>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Store {
    pub url: Text,
    pub is_home: bool,
    pub trouble: Option<Text>,
    /// Only `cranny run` counts it.
    pub usage: Option<Usage>,
}

/// This device's requests to a store in the last hour at most, for all its spaces. Dollars are at the usual
/// prices of an S3 bucket, for requests alone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub minutes: Vec<Minute>,
    pub requests_a_second: f64,
    /// `None` in the first minutes.
    pub dollars_a_month: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Minute {
    pub at: u64,
    pub gets: u64,
    pub puts: u64,
    pub deletes: u64,
    pub dollars: f64,
}
