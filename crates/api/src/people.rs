//! Who is in a space, and in which role.
//!
//! A device's name is `MEMBER/DEVICE`. Requests take that, the device's part alone, or the start of its id.

use serde::{Deserialize, Serialize};

use crate::{Failure, LocalPath, Role, Stage, Text};

/// Why devices under one owner's name may still be strangers.
pub const NAMESAKE: &str = "Devices that were invited apart count as different people's, and cannot \
    revoke each other. Add your own with `cranny pair`, or `cranny invite --mine`.";

/// Changes what a device may do in a space.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SetRole {
    pub folder: LocalPath,
    pub who: String,
    pub role: Role,
    /// Whether `who` stands for all devices of a member.
    pub member: bool,
}

/// Lists who is in a space, or in each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Devices {
    pub folder: Option<LocalPath>,
    /// Whether the user says that all belong of whom they have had a [`Notice`].
    pub checked: bool,
    /// With these, that covers no other notice.
    #[serde(default)]
    pub shown: Option<Vec<Notice>>,
    /// Whether what this device knows will do, if the stores do not answer at once.
    #[serde(default)]
    pub is_hasty: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    RoleSet {
        device: Text,
        role: Role,
    },
    /// This many links have ended, since a demoted admin knew their keys.
    LinksEnded(usize),
    /// This many are to end for that reason, and wait for one of their keepers.
    LinksEnding(usize),
    Roster(Roster),
    RosterUnknown(LocalPath, Failure),
}

/// One entry of a device in a space.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Device {
    pub id: String,
    /// The same for all entries of one device, in every space. The device states it.
    pub tag: String,
    pub device: Text,
    pub member: Text,
    /// Its owner's id. Two people may go by one name.
    pub person: String,
    pub role: Role,
    /// The id of the device that let it in.
    pub invited_by: Option<String>,
    /// When this device first saw its enrolment, or later.
    pub enrolled_at: u64,
    /// When that was by the clock of whoever enrolled it. A thief can choose this.
    pub claimed_enrolled_at: Option<u64>,
    /// When this device first saw its latest record.
    pub active_at: Option<u64>,
    /// When it made that record, by its own clock. A thief can choose this.
    pub claimed_active_at: Option<u64>,
    /// Whether it is revoked, or being revoked.
    pub is_revoked: bool,
}

/// A device that the user should look at, since it may be a thief's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Notice {
    pub device: Device,
    pub cause: Cause,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cause {
    /// This other device knows it as revoked, which the stores may have forgotten.
    RevokedBefore(Text),
    /// It was an admin when the kit let this device in, and the user has not said that it stays.
    Unconfirmed,
    /// This lost admin let it in, and only that one's word says that this was before its loss.
    Undated(Text),
    /// It is lost, and has left this behind, which only the user can judge. The words follow its name.
    Unchecked(Text),
    /// The space at this folder has revoked it.
    RevokedFrom(LocalPath),
    /// The recovery kit let it in.
    Recovered,
    LetInBy(Text),
}

impl Device {
    pub fn name(&self) -> Text {
        Text(format!("{}/{}", self.member.0, self.device.0))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    pub folder: LocalPath,
    pub devices: Vec<Listed>,
    pub notices: Notices,
    /// Whether the stores have not answered. Only a hasty request then gets one.
    pub may_be_old: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    pub device: Device,
    /// Of its revocation, if it has one.
    pub stage: Option<Stage>,
    /// Whether lenders have nothing left to move for that.
    pub is_moved: Option<bool>,
    pub is_this_device: bool,
    /// Whether another person goes by its owner's name.
    pub has_namesake: bool,
    /// Whether it was let in, and has not been heard from. It cannot enter once its invite has expired.
    pub is_yet_to_enter: bool,
}

/// What could let a thief in or keep the owner out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Notices {
    pub devices: Vec<Notice>,
    pub chores: Vec<Chore>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Chore {
    /// The user may never have got the recovery kit.
    Kit,
    /// The recovery kit may not work without a new signpost.
    Signpost,
    /// What is read back from the disk may open the space without the passphrase.
    OldCopies,
    /// A store's key will expire.
    TemporaryKey,
}
