//! Links that open in a browser.
//!
//! Such a link is a [`Link`] with a single edition: a file, or a ZIP file of a folder. It has a [`Pass`]
//! where a second edition would begin, so whoever ends a link needs to know nothing of all this.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    DocId, DocPath, Hash, Name, Signable, VersionId,
    enrolment::Role,
    envelope::Place,
    link::{Link, LinkId, LinkKey},
    remark::{Keep, Kind, Remark},
};

/// The number of the only edition.
pub const EDITION: u64 = 1;

/// How long one presigned request is valid, in seconds. S3 allows no more.
pub const WEEK: u64 = 7 * 24 * 3600;

/// The longest life of a link, in seconds. Each week of it makes the link 52 characters longer.
pub const LIFE_MAX: u64 = 90 * 24 * 3600;

/// The signatures with which a store serves one object: one for each week, counted back from an expiry.
pub type Permit = Vec<[u8; 32]>;

/// What an outsider is given, after the `#` of the page's address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WebLink {
    /// Its one store's credential lacks the secret, unless there is no permit.
    pub link: Link,
    /// In seconds from 1970.
    pub expires: u64,
    /// For the pass. It is empty where the store cannot presign.
    pub permit: Permit,
}

/// What a link shows, and the permits for the rest of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// What is shown.
    pub contents: Contents,
    /// For the head and each part.
    pub permits: BTreeMap<Name, Permit>,
}

/// A file, or a folder as a ZIP file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The last part of its path.
    pub name: String,
    /// In bytes.
    pub size: u64,
    /// A folder's files.
    pub files: Option<Vec<Packed>>,
}

/// Where a file lies in a ZIP file, which does not compress it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packed {
    /// From the shared folder.
    pub path: String,
    /// Of its first byte.
    pub offset: u64,
    /// In bytes.
    pub size: u64,
}

/// A sharer's word that its link is of this kind. No keeper puts it again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The link.
    pub link: LinkId,
    /// What was shared.
    pub path: DocPath,
    /// If so, the link's document is none of the space's.
    pub is_folder: bool,
    /// When its keepers end it, in seconds from 1970.
    pub expires: u64,
}

/// A sharer's word on what went into a snapshot, so that any device can tell that it shows a file which
/// has since moved. A large folder takes several.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// The link.
    pub link: LinkId,
    /// The version that was shared, unless a folder was.
    pub version: Option<VersionId>,
    /// If so, the link holds no credential.
    pub is_presigned: bool,
    /// Of documents and contents.
    pub marks: Vec<Mark>,
}

/// The start of the hash of a document's id, or of a content's hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark([u8; 5]);

/// An admin's word on where the page is that opens links and uses cards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageAddress {
    /// Random.
    pub id: Hash,
    /// With no fragment.
    pub url: String,
    /// The ids of those that it takes the place of.
    pub replaces: Vec<Hash>,
}

impl LinkKey {
    /// Where the signed [`Pass`] is.
    pub fn pass(&self) -> Place {
        self.part(EDITION + 1, 0)
    }
}

impl Inventory {
    /// As many as fit in a remark.
    pub const MARKS_MAX: usize = 12_000;
}

impl Mark {
    /// That of a document.
    pub fn of_doc(doc: DocId) -> Self {
        Self::of_content(Hash::of(&doc.0))
    }

    /// What earlier releases stored for a document. Those that were saved together all have the same.
    pub fn formerly_of_doc(doc: DocId) -> Self {
        Self(std::array::from_fn(|at| doc.0[at]))
    }

    /// That of a file's bytes.
    pub fn of_content(hash: Hash) -> Self {
        Self(std::array::from_fn(|at| hash.0[at]))
    }
}

impl Remark for Inventory {
    const KIND: Kind = Kind::new(132, Role::Writer, Keep::All);
    type Subject = LinkId;

    fn subject(&self) -> LinkId {
        self.link
    }
}

impl Signable for Pass {
    const KIND: &'static str = "pass";
}

impl Remark for Snapshot {
    const KIND: Kind = Kind::new(130, Role::Writer, Keep::All);
    type Subject = LinkId;

    fn subject(&self) -> LinkId {
        self.link
    }
}

impl Remark for PageAddress {
    const KIND: Kind = Kind::new(131, Role::Admin, Keep::All);
    type Subject = ();

    fn subject(&self) {}
}
