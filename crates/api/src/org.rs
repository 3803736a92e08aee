//! An organisation: its operator's requests, and its members'.

use serde::{Deserialize, Serialize};

use crate::{LocalPath, Stage, Text, When};

/// Makes a code for each of these people.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddPeople {
    pub names: Vec<String>,
    /// Whether a name may be that of someone who has enrolled. An order for it then covers both codes.
    pub again: bool,
}

/// Enrols this device with its owner's code.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enrol {
    pub code: String,
}

/// Has a space take the organisation's orders, or no longer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SetAttached {
    pub folder: LocalPath,
    pub is_attached: bool,
}

/// Orders a person or one device out of every attached space, and watches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderOut {
    pub person: String,
    /// By name or by tag. With none, all of hers go.
    pub device: Option<String>,
    pub since: When,
    pub until: Stage,
    /// The spaces that the summary is to leave out.
    pub without: Vec<String>,
}

/// Replaces the operator key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rekey {
    pub kit_file: LocalPath,
    /// By default, the office's home stores.
    pub stores: Vec<String>,
}

/// Reads every report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fleet {
    pub devices: bool,
    pub spaces: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// The office is made. Its kit is absent if that went to a file.
    Founded {
        org: String,
        kit: Option<String>,
    },
    Added {
        person: Text,
        code: String,
    },
    Enrolled {
        org: String,
        person: Text,
    },
    Attached {
        folder: LocalPath,
        space: String,
        is_attached: bool,
    },
    Membership(Membership),
    /// The order is saved, and what holds in this space has changed.
    InSpace(InSpace),
    /// The least that holds in all of them.
    Summary(Summary),
    /// What a card that this device holds for the target has done.
    CardUsed {
        device: Text,
        cut_off: usize,
        pending: usize,
    },
    Rekeyed {
        generation: u32,
        devices: usize,
        unreached: Vec<Text>,
    },
    /// Some more of the fleet.
    Devices(Vec<Device>),
    Spaces(Vec<Space>),
}

/// This device's part in an organisation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Membership {
    /// The organisation that it is enrolled in, and as whom.
    pub enrolled: Option<(String, Text)>,
    /// The office's folder, if it is an operator's.
    pub office: Option<LocalPath>,
    /// Its open spaces that are attached.
    pub attached: Vec<AttachedSpace>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AttachedSpace {
    pub folder: LocalPath,
    /// What the operator knows it by.
    pub space: String,
    pub held: Vec<HeldOrder>,
}

/// An order that waits for this device's user. An ordinary revocation is their word.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldOrder {
    pub who: Text,
    /// The ids of its entries in the space.
    pub ids: Vec<String>,
    pub since: u64,
    /// Why it waits, as a clause.
    pub why: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InSpace {
    pub space: String,
    pub stage: Stage,
    pub why: Option<Why>,
    /// Whether the stage leaves something out, which its admin's `status` names.
    pub has_exceptions: bool,
    /// Whether the summary does without it.
    pub is_left_out: bool,
    /// Those who are asked.
    pub admins: Vec<Text>,
}

/// What an order waits for in one space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Why {
    NoAnswer,
    Working,
    NeedsWord,
    NeedsKit,
    Unvouched,
    Detached,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub stage: Stage,
    /// How many spaces it covers, and how many it does without.
    pub spaces: usize,
    pub left_out: usize,
    /// How many spaces that were not attached the target had at its last report, if it has made one.
    pub outside: Option<u32>,
    /// How many attached spaces have a member who has not enrolled.
    pub unnamed: usize,
}

/// One device, or a person who has enrolled none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Device {
    pub person: Text,
    pub name: Option<Text>,
    pub tag: Option<String>,
    pub is_ordered_out: bool,
    pub report: Option<Report>,
}

/// What a device last said of itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub at: u64,
    /// Whether that was three days ago or more.
    pub is_stale: bool,
    pub release: Text,
    /// Whether that is older than this device's.
    pub is_outdated: bool,
    pub is_running: bool,
    /// For how long it had had unsaved changes.
    pub unsaved_s: u64,
    /// Whether a space was stopped, or had a store out.
    pub is_failing: bool,
    pub has_card: bool,
    pub has_passphrase: bool,
}

/// One attached space. Its counts are unknown until an admin whose word counts has reported.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Space {
    pub space: String,
    pub devices: Option<u32>,
    pub admins: Option<u32>,
    /// Its members who have not enrolled.
    pub unnamed: Option<u32>,
    /// The admins that have reported, and whether each is running.
    pub reporters: Vec<(Text, bool)>,
}
