//! The changes that wait for their user's word, and the one answer that settles them all.

use cranny_format::DocPath;
use serde::{Deserialize, Serialize};

use crate::{Folder, FolderStatus, Result, WaitReason, Waiting};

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

/// The user's word on every [`Hold`] of a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Answer {
    /// The changes were meant. What they replace stays in the history.
    Confirm,
    /// The folder is to show what the space does.
    Undo,
}

/// How many changes an [`Answer`] settled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answered {
    /// The files that were deleted everywhere, or fetched again.
    pub deletions: u64,
    /// The files that were saved, or replaced by the space's.
    pub overwrites: u64,
}

impl WaitReason {
    /// The change that waits for an [`Answer`], if one does.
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
    /// What waits for an [`Answer`].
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

impl Folder {
    /// Settles all that is held.
    pub async fn answer(&self, answer: Answer) -> Result<Answered> {
        Ok(match answer {
            Answer::Confirm => Answered {
                deletions: self.confirm_deletions().await?,
                overwrites: self.confirm_overwrites().await?,
            },
            // An overwritten file that was renamed is known for one only while its old path is empty.
            Answer::Undo => Answered {
                overwrites: self.undo_overwrites().await?,
                deletions: self.undo_deletions().await?,
            },
        })
    }
}
