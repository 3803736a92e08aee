//! The values that callers pass to a [`crate::Folder`] and get back.

use std::{fmt, io};

use cranny_engine::{FileInfo, VersionRef};
use cranny_format::DocPath;
use serde::{Deserialize, Serialize};

/// What the status says of a folder that its user has paused.
pub const PAUSED: &str = "you have paused it; run `cranny resume`";

/// How a running folder learns of local changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Watch {
    /// From the operating system.
    Notify,
    /// From calls to [`crate::Folder::touch`], for a process that hosts hundreds of folders.
    Nudges,
}

/// A folder at a glance. Making it touches neither the files nor a store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderStatus {
    /// How many synced files are on this device.
    pub files: u64,
    /// How many of those the stores hold as they are now.
    pub saved: u64,
    /// How many local changes the stores have not acknowledged.
    pub queued: u64,
    /// The first of those.
    pub queued_paths: Vec<DocPath>,
    /// How many other paths are still to be fetched or looked at.
    pub fetching: u64,
    /// Whether the folder is being searched for changes, so that the counts may still rise.
    pub scanning: bool,
    /// How many deleted files wait for the user to confirm or undo their deletion.
    pub held_deletions: u64,
    /// The size of the files that the last pass did not read, on a disk whose stamps may hide a write.
    pub unread_bytes: u64,
    /// The conflicts among the files on this device.
    pub conflicts: Vec<Conflict>,
    /// What does not sync, and why. Paths that the ignore rules cover are not listed.
    pub skipped: Vec<Skipped>,
    /// The files that wait for the user or for a program of theirs.
    pub waiting: Vec<Waiting>,
    /// Why nothing syncs, if that is so.
    pub paused: Option<String>,
    /// Why changes are queued or may be noticed late, and what may have gone out by mistake.
    pub warnings: Vec<String>,
    /// How far the present transfers have come.
    pub progress: Progress,
}

impl FolderStatus {
    /// Whether something stays as it is until the user acts.
    pub fn needs_attention(&self) -> bool {
        let passes = |reason| {
            matches!(
                reason,
                WaitReason::Open | WaitReason::Merge | WaitReason::Lender | WaitReason::Replacement
            )
        };
        self.skips_documents() || self.waiting.iter().any(|one| !passes(one.reason))
    }

    /// Whether every local change is saved, everything followed is here and no document is skipped.
    pub fn is_in_sync(&self) -> bool {
        self.queued + self.fetching + self.held_deletions == 0
            && !self.scanning
            && !self.skips_documents()
            && self.waiting.is_empty()
            && self.paused.is_none()
    }

    /// Links, pipes and others' rules hold no work, so skipping them leaves nothing out.
    fn skips_documents(&self) -> bool {
        let holds_nothing = |why: &SkipReason| {
            matches!(why, SkipReason::Link | SkipReason::Special | SkipReason::ForeignRules)
        };
        self.skipped.iter().any(|one| !holds_nothing(&one.reason))
    }
}

/// The transfers since the folder was last at rest, in both directions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Files finished.
    pub files_done: u64,
    /// Files found so far.
    pub files_total: u64,
    /// Bytes read or written.
    pub bytes_done: u64,
    /// Bytes found so far.
    pub bytes_total: u64,
}

/// A file that needs a person's decision. Nothing was lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    /// The file.
    pub path: DocPath,
    /// What happened to it.
    pub kind: ConflictKind,
}

/// What happened to a file in conflict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConflictKind {
    /// It is one of several things written to this path at once.
    CopyOf(DocPath),
    /// It was edited here while another device deleted it, and so was kept.
    DeletedElsewhere,
    /// It was edited here while another device edited it too, and one of them renamed it. The other
    /// device's edit is at this path.
    PartedFrom(DocPath),
}

impl fmt::Display for ConflictKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::CopyOf(path) => write!(f, "written at the same time as {path}; both were kept"),
            Self::PartedFrom(path) => {
                write!(
                    f,
                    "edited at the same time as {path}, which was the same file; both were kept"
                )
            }
            Self::DeletedElsewhere => f.write_str("edited here but deleted elsewhere; it was kept"),
        }
    }
}

/// A file that will sync once something outside Cranny has happened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    /// The file.
    pub path: DocPath,
    /// What it waits for.
    pub reason: WaitReason,
}

/// What a file waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs)]
pub enum WaitReason {
    #[error("a program has it open; it is brought up to date once that closes it")]
    Open,
    #[error(
        "this database has a log that is in use or ignored; it is saved once a program closes it"
    )]
    DatabaseOpen,
    #[error(
        "an earlier release saved this log apart from its database; upgrade the device that left it"
    )]
    DatabaseLog,
    #[error("others' changes to it are still arriving")]
    Merge,
    #[error("it is one of many files deleted at once")]
    DeletionBrake,
    #[error(
        "it is one of many files that were emptied or turned into noise at once, or a restore or a power cut may have damaged it"
    )]
    OverwriteBrake,
    #[error("it is in the vault, and waits for a keeper to come online")]
    Lender,
    #[error("it changes once the files that it depends on have arrived")]
    Replacement,
    #[error("it may be an old copy, as from a backup, and saving it would undo later work")]
    OldCopy,
    #[error("it is gone, but a restore or a move of the folder may have left it out")]
    LeftOut,
    #[error(
        "it was deleted for everyone shortly before a restore showed, which may have done that"
    )]
    DeletedBeforeRestore,
}

/// A path that does not sync.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skipped {
    /// The path, which may be one that no document can have.
    pub path: String,
    /// Why.
    pub reason: SkipReason,
}

/// Why a path does not sync. The index stores these, so new ones go last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum SkipReason {
    #[error("it is a symbolic link, and links are never followed")]
    Link,
    #[error("a folder above it is a symbolic link; replace the link with a real folder")]
    BehindLink,
    #[error("it is a socket, pipe or device, not a file")]
    Special,
    #[error("another file system is mounted there; make that a space of its own")]
    OtherDisk,
    #[error("its name cannot be synced ({0}); rename it")]
    BadName(String),
    #[error("this disk takes its name for another file's; rename one of the two")]
    NameClash,
    #[error("something that does not sync is in its place; move that away")]
    InTheWay,
    #[error("it was changed here, but this device is read-only")]
    ReadOnly,
    #[error("it is larger than 256 GiB")]
    TooLarge,
    #[error("the disk is full; free some space")]
    DiskFull,
    #[error("no store holds a good copy; run `cranny check --repair` on a device that has it")]
    Missing,
    #[error("{0}")]
    Failed(String),
    #[error(
        "it holds undone files whose bytes the space does not keep; move it out of the folder, or delete it"
    )]
    Undone,
    #[error(
        "it is named like an editor's temporary file; rename it, or list it in .crannyignore to leave it out"
    )]
    LooksTemporary,
    #[error("a link, pipe or device has taken a document's place; move that away")]
    Supplanted,
    #[error(
        "these settings could make Git or Mercurial run a program; if you trust them, fetch them with `cranny get`"
    )]
    WouldRun,
    #[error(
        "a rule in .crannyignore nearly names it; mend the rule to leave it out, or add one with `!` to sync it"
    )]
    NearlyIgnored,
    #[error("it seems meant to hold ignore rules; rename it to .crannyignore")]
    MisnamedRules,
    #[error("a misnamed file of ignore rules names it; rename that file to .crannyignore")]
    InMisnamedRules,
    #[error(
        "these ignore rules came from another device, and do not count; save the file again to make them yours, or delete it"
    )]
    ForeignRules,
    #[error(
        "the mount refused a .crannyignore above it; save that file, or one with just a comment, at the same path in the space's folder"
    )]
    RulesRefused,
    #[error(
        "a download could overwrite a save on this disk, so this folder only saves; move it to another disk and run `cranny attach NEW --from OLD`, or mount exFAT with the kernel's own driver"
    )]
    UnsafeDisk,
    #[error(
        "an ignore rule keeps your change to this document here; lift the rule to save it, or remove or rename the file to see the space's again"
    )]
    IgnoredEdit,
}

impl SkipReason {
    /// For a name with one of the characters that stand for bytes which are not UTF-8.
    pub(crate) fn stand_in() -> Self {
        Self::BadName("the path has a private-use character from U+10FF80 up".into())
    }

    /// Whether the file could sync, and reading, fetching or placing it failed.
    pub fn is_failure(&self) -> bool {
        use SkipReason::{DiskFull, Failed, InTheWay, Missing, NameClash, UnsafeDisk};
        matches!(self, DiskFull | Failed(_) | InTheWay | Missing | NameClash | UnsafeDisk)
    }
}

impl From<io::Error> for SkipReason {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull,
            _ => Self::Failed(error.to_string()),
        }
    }
}

/// One version at one path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// The path.
    pub path: DocPath,
    /// The version.
    pub version: VersionRef,
    /// The file's details, or `None` for a folder or a deletion.
    pub file: Option<FileInfo>,
    /// Whether the version deletes the document.
    pub deleted: bool,
    /// Where the file was before, if it moved.
    pub renamed_from: Option<DocPath>,
}

/// Something that happened in a folder. Events hold titles, so they must stay out of logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// A local change is in this device's chain, but the stores have not acknowledged it.
    Queued(Item),
    /// The stores acknowledged a local change.
    Saved(Item),
    /// A version is durably in its place.
    Fetched(Item),
    /// The local file already held this version's bytes.
    Matched(Item),
    /// This device merged two concurrent versions into this one.
    Merged(Item),
    /// A local copy was removed, because it was deleted, moved or evicted.
    Removed(DocPath),
    /// A conflict appeared.
    Conflict(Conflict),
    /// A path stopped syncing.
    Skipped(Skipped),
    /// This many deletions now wait for the user.
    DeletionsHeld(u64),
    /// Files that were overwritten have begun to wait for the user.
    OverwritesHeld,
    /// Syncing stopped, for this reason.
    Paused(String),
    /// Syncing goes on.
    Resumed,
}

/// What an eviction did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evicted {
    /// How many local copies were removed.
    pub removed: u64,
    /// Files that stay because the stores do not hold their latest bytes.
    pub kept: Vec<DocPath>,
}
