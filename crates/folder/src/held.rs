//! What a status says of the changes that wait for their user's word.

use cranny_format::DocPath;
use serde::{Deserialize, Serialize};

use crate::{FolderStatus, WaitReason, Waiting};

/// A local change that is neither published nor undone until the user answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// The file or empty folder.
    pub path: DocPath,
    /// What confirming it does for everyone.
    pub change: HeldChange,
    /// Why it is in doubt.
    pub reason: WaitReason,
}

/// What a held change would do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HeldChange {
    /// It would delete the document.
    Deletion,
    /// It would save what is on the disk.
    Overwrite,
}

impl WaitReason {
    /// Whether what waits is a change that only this device has.
    pub fn is_unsaved(self) -> bool {
        self == Self::DatabaseOpen
            || self.held_change().is_some() && self != Self::DeletedBeforeRestore
    }

    /// The change that waits for an answer, if one does.
    pub fn held_change(self) -> Option<HeldChange> {
        match self {
            Self::DeletionBrake | Self::LeftOut | Self::DeletedBeforeRestore => {
                Some(HeldChange::Deletion)
            }
            Self::OverwriteBrake | Self::OldCopy => Some(HeldChange::Overwrite),
            _ => None,
        }
    }
}

impl FolderStatus {
    /// What waits for an answer.
    pub fn holds(&self) -> impl Iterator<Item = Hold> {
        self.waiting.iter().filter_map(|&Waiting { ref path, reason }| {
            Some(Hold { change: reason.held_change()?, path: path.clone(), reason })
        })
    }

    /// How many of those are deletions that count as queued.
    pub fn unsaved_deletions(&self) -> u64 {
        let is_one = |it: &Hold| it.change == HeldChange::Deletion && it.reason.is_unsaved();
        self.holds().filter(is_one).count() as u64
    }

    /// How many of those are no deletions.
    pub fn held_overwrites(&self) -> u64 {
        self.holds().filter(|hold| hold.change == HeldChange::Overwrite).count() as u64
    }
}
