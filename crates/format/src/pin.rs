//! The word that says what a link shows.

use serde::{Deserialize, Serialize};

use crate::{
    DocPath, VersionId,
    enrolment::Role,
    link::LinkId,
    remark::{Keep, Kind, Remark},
};

/// A keeper's choice of what a link shows. Of a link's pins, the one with the highest rank counts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// The link.
    pub link: LinkId,
    /// Its place among the link's pins.
    pub rank: Rank,
    /// The version of the link's document that was shared.
    pub version: VersionId,
    /// That version's path, if it is known to have had one.
    pub path: Option<DocPath>,
    /// Whether the link shows whatever is saved at that path instead.
    pub follows: bool,
}

/// The order of a link's pins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rank {
    /// The link is from an earlier format, and showed this in the edition with this number.
    Inherited(u64),
    /// Somebody shared this, after so many earlier shares.
    Shared(u64),
}

impl Pin {
    /// The path that the link follows, if it does.
    pub fn followed(&self) -> Option<&DocPath> {
        self.path.as_ref().filter(|_| self.follows)
    }
}

impl Rank {
    /// The rank of a share that comes after `last`.
    pub fn after(last: Option<Self>) -> Self {
        match last {
            Some(Self::Shared(count)) => Self::Shared(count.saturating_add(1)),
            Some(Self::Inherited(_)) | None => Self::Shared(0),
        }
    }
}

impl Remark for Pin {
    const KIND: Kind = Kind::new(10, Role::Writer, Keep::All);
    type Subject = LinkId;

    fn subject(&self) -> LinkId {
        self.link
    }
}
