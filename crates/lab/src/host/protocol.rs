//! What a replay and its hosts say to each other, one JSON value a line.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    time::Duration,
};

use cranny_format::{DocId, DocPath, enrolment::Role, epoch::StoreState};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{
    record::Stage,
    trace::{DeviceNo, Setup},
};

/// A host's settings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    /// Holds a disk for each device.
    pub disks: PathBuf,
    /// The host's part of the record.
    pub record: PathBuf,
    pub threads: usize,
    /// Whether it has some of the hundreds of devices on one machine.
    pub is_crowded: bool,
    /// Whether devices watch their folders. A machine allows only about a thousand watchers.
    pub watch: bool,
    /// Whether to record each catalogue every few seconds, and not only at the end.
    pub sample: bool,
    /// The devices that the trace revokes.
    pub targets: BTreeSet<DeviceNo>,
    /// The devices whose word on those revocations is recorded.
    pub revokers: BTreeSet<DeviceNo>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Call {
    pub id: u64,
    pub device: DeviceNo,
    pub request: Request,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Opens the device's home and runs its spaces.
    Start {
        online: bool,
    },
    /// Opens a home that the real program has left, to look into it. Nothing runs.
    Open,
    /// Gives the recovery kit's text.
    Create {
        stores: Vec<String>,
        setup: Box<Setup>,
    },
    /// Gives an invite's text.
    Invite {
        role: Role,
        mine: bool,
    },
    Join {
        invite: String,
        owner: DeviceNo,
        follow: Option<Vec<DocPath>>,
    },
    Recover {
        kit: String,
    },
    /// Answers when `cranny store add`, `remove` or `destroyed` would succeed.
    SetStore {
        url: String,
        state: StoreState,
    },
    /// As `cranny lender on`.
    Lend {
        kit: String,
        after: Duration,
    },
    /// As `cranny lender off`.
    Resign,
    /// Answers once a lender has done all that is due.
    TendVault,
    /// Has one more device join, which never runs.
    JoinAbsent {
        invite: String,
    },
    /// Runs a device that has joined, and answers once it has caught up.
    CatchUp,
    /// Gives the key under which the space hashes content.
    ContentKey,
    SetOnline(bool),
    /// Stands in for the folder watcher.
    Touch(Vec<DocPath>),
    Get(DocPath),
    Revoke(DeviceNo),
    Compact,
    Repair,
    /// Gives the document, the version that was shared, and the link.
    Share(DocPath),
    Unshare(Shared),
    /// Gives whether every link to a document has ended.
    IsUnshared(Shared),
    /// Gives whether the device is relaying news.
    IsRelaying,
    /// Gives whether the device is handing out new keys, with nothing of its log unsaved.
    IsRotating,
    /// Gives those of `devices` that have not reached the goal, each with the reason.
    Unsettled {
        devices: Vec<DeviceNo>,
        goal: Goal,
    },
    /// Records a digest of the catalogue.
    Show,
    /// Records the catalogue in full.
    List,
    /// Waits, for a limited time, until the device has seen these heads.
    Reach(Goal),
    /// Fetches every kept version and records the result.
    Audit,
}

/// A document that has a link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shared {
    /// Where it was when it was shared.
    pub path: DocPath,
    /// Its id, which the real program does not tell.
    pub doc: Option<DocId>,
}

/// What a settled device has seen, beside having nothing left to save or fetch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Goal {
    /// The number of devices in the space.
    pub devices: u32,
    /// Each device's last manifest with versions.
    pub heads: BTreeMap<DeviceNo, u32>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Output {
    Reply { id: u64, result: Result<Value, String> },
    Note(Note),
}

/// The few facts that the replay acts on while it runs.
#[derive(Debug, Serialize, Deserialize)]
pub enum Note {
    /// A device's last manifest with versions, among those written and among those saved.
    Chain {
        device: DeviceNo,
        written: u32,
        saved: u32,
    },
    Told {
        device: DeviceNo,
        stage: Stage,
    },
    Moved {
        device: DeviceNo,
    },
}

/// One device's disk.
pub struct Disk(pub PathBuf);

impl Disk {
    pub fn of(disks: &Path, device: DeviceNo) -> Self {
        Self(disks.join(device.to_string()))
    }

    pub fn home(&self) -> PathBuf {
        self.0.join("home")
    }

    pub fn folder(&self) -> PathBuf {
        self.0.join("folder")
    }
}

pub fn device_name(device: DeviceNo) -> String {
    format!("device-{device}")
}

pub fn device_number(name: &str) -> Option<DeviceNo> {
    name.strip_prefix("device-")?.parse().ok()
}
