//! What a spool's database holds.

use std::{collections::BTreeMap, time::Duration};

use cranny_engine::{Entry, FileInfo, VersionRef};
use cranny_format::{DocId, DocPath, Hash, document::Attributes};
use serde::{Deserialize, Serialize};

use crate::programs::Program;

/// A row's key. Its first byte is its variant.
#[derive(Serialize, Deserialize)]
pub enum Key {
    /// A change of other rows whose blocks may not have reached the disk, by its big-endian number.
    Tentative([u8; 8]),
    /// The [`Record`] of a path that has changed.
    Draft(DocPath),
    /// The address of a block, by its body and its position there.
    Block(u64, u64),
    /// The [`Base`] that a release up to 0.3.0 kept in place of a [`Sight`].
    Seen(DocPath),
    /// Nothing: settings with this hash were written here.
    OwnSettings(Hash),
    /// The [`Sight`] of a path.
    Sight(DocPath),
    /// The [`Extras`] of the file in a path's [`Record`], if it has any.
    Extras(DocPath),
    /// The [`OwnModes`] of the hooks and launchers with this hash and name.
    OwnMode(Hash, String),
    /// What has lately [`Passed`] the brakes.
    Passed,
    /// The [`Heritage`] of the file in a path's [`Record`], if it has any.
    Heritage(DocPath),
    /// Nothing: a path's [`Record`] is held, since it has come back with a backup.
    Outdated(DocPath),
    /// This device's last manifest, as far as the drafts have been compared with those.
    Written,
    /// The latest of each [`Departure`].
    Departures,
    /// The [`Departure`] from a path, if it no longer fits among those.
    Shelved(DocPath),
    /// Nothing: the file in a path's [`Record`] came long after the one that it hides had left.
    Anew(DocPath),
    /// The folders that an earlier release kept in place of [`Refusals`].
    Unruled,
    /// Nothing that is still read.
    Retired(DocPath),
    /// The [`Refusals`].
    Refusals,
    /// The [`Base`] of which the ignored file in a path's [`Record`] would be an edit.
    EditOf(DocPath),
    /// Where the file in a path's [`Record`] lay before it was set aside.
    KeptAs(DocPath),
    /// The paths whose [`Key::Shelved`] departures have moved a version of this document.
    ShelvedMoves(DocId),
}

/// The folders in which a rule file was refused, each with the one that the space's folder had there then.
/// The top's path is empty.
pub type Refusals = BTreeMap<String, RulesStamp>;

/// When a rule file last changed, in seconds and nanoseconds, if there is one.
pub type RulesStamp = Option<(i64, i64)>;

/// A version that a program has moved or removed unseen, perhaps as the first step of a save.
#[derive(Clone, Serialize, Deserialize)]
pub struct Departure {
    pub from: DocPath,
    pub victim: Base,
    pub by: Program,
    /// When the last step was, by the wall clock.
    pub at: Duration,
    pub is_removed: bool,
    /// Whether another file has come to its path.
    pub is_replaced: bool,
}

/// What an unsaved file has from those whose place it took.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heritage {
    /// What they were when they were last saved, at whatever path.
    pub base: Base,
    /// The inodes of those for which a receipt may yet come.
    pub sent: Vec<u64>,
}

/// A change that destroyed a file unasked.
#[derive(Serialize, Deserialize)]
pub struct Passed {
    /// By the wall clock.
    pub at: Duration,
    pub harm: Harm,
    pub path: DocPath,
    /// Its draft's id and changes.
    pub draft: (u64, u64),
    pub victim: VersionRef,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Harm {
    Deletion,
    /// A deletion in a repository, which counts towards no brake.
    Housekeeping,
    Overwrite,
}

/// Which versions of a file the programs here know.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sight {
    /// The last that was read or written for the user.
    pub last: Base,
    /// The last of each program, the latest program last.
    pub programs: Vec<(Program, Base)>,
}

/// The modes that programs here gave to files, by where those were.
pub type OwnModes = BTreeMap<DocPath, u16>;

/// Pages of a file, by their offsets.
pub type Pages = BTreeMap<u64, Vec<u8>>;

/// What few files have.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extras {
    /// What was written through a memory map over a saved version, until that has a body.
    pub pages: Pages,
    /// Whether it is shown with fewer rights than a colleague gave it.
    pub is_narrowed: bool,
    /// The hash of the saved version of which its body is only a copy.
    pub copy_of: Option<Hash>,
    /// Whether it is no version of the document that its path had.
    pub is_stranger: bool,
}

/// What the catalogue showed at a path. It has no versions if that was nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    /// An entry's version, and then its twins.
    pub versions: Vec<VersionRef>,
    /// `None` for a folder.
    pub hash: Option<Hash>,
    pub is_conflict_copy: bool,
}

/// A path that has changed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    pub lineage: Lineage,
    /// `None` if nothing is there now.
    pub node: Option<NodeRecord>,
    /// Whether a brake holds its change.
    pub is_held: bool,
}

/// What a changed path's next save goes on from.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// Drawn when the path began to differ from the catalogue.
    pub id: u64,
    /// How often it has changed since.
    pub changes: u64,
    /// What the change hides.
    pub shown: Base,
    /// What its author had last read, if she replaced something else unread.
    pub seen: Option<Base>,
    /// This device's last manifest when the path last changed.
    pub after: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct NodeRecord {
    /// Its inode, which also names its body.
    pub id: u64,
    /// What it was when it was last saved, at whatever path.
    pub origin: Base,
    pub attributes: Attributes,
    pub content: Content,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Content {
    Folder,
    /// The bytes of a saved version.
    Stored(VersionRef, FileInfo),
    /// A body of this size.
    Spooled(u64),
}

impl From<&Entry> for Base {
    fn from(entry: &Entry) -> Self {
        Self {
            versions: [&[entry.version], &entry.twins[..]].concat(),
            hash: entry.file.map(|file| file.hash),
            is_conflict_copy: entry.conflict_of.is_some(),
        }
    }
}
