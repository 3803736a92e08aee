//! Read-only links to one document.
//!
//! A link has its own copy of the document, under names and keys that share nothing with any epoch.
//! All of them derive from one [`Ticket`], which its keepers hold: the sharer's devices and the
//! admins. The [`Link`] that an outsider holds can read the copy, and can neither sign another nor
//! name the notice that ends it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, DocId, FormatError, Hash, Signable, Signed, SpaceId, VersionId,
    envelope::Place,
    epoch::StoreSpec,
    keys::{DeviceKeys, Identity, Secret},
    limits::{LINK_PART_BYTES, LINK_PARTS_MAX},
    pickup::{SealedTicket, Ticket},
};

/// Editions alternate between this many sets of names, so that one can be read while the next is
/// being written.
const BANKS: u64 = 2;

/// Editions are signed for no space, since the holder of a link is not told which it came from.
pub const NO_SPACE: SpaceId = SpaceId([0; 16]);

/// A link within its space: the id of the keys that sign its editions.
pub type LinkId = DeviceId;

/// What an outsider is given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// Names and opens the copy.
    pub key: LinkKey,
    /// Signs its editions, so that one holder cannot deceive another.
    pub signer: Identity,
    /// The stores that hold it.
    pub stores: Vec<StoreSpec>,
}

/// Names and opens a link's copy of its document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkKey(pub Secret);

/// A link, as its space records it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shared {
    /// The link.
    pub id: LinkId,
    /// The document that was shared. A [`Pin`](crate::pin::Pin) says what the link shows.
    pub doc: DocId,
    /// Its ticket, sealed to its keepers.
    pub ticket: SealedTicket,
    /// The devices that could open such a ticket, and were shut out before this one was made.
    /// Before format 3 it may also hold ids that no device has.
    pub postdates: BTreeSet<DeviceId>,
}

/// What a link shows at present.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    /// One more than the edition that it replaced.
    pub number: u64,
    /// The version that it copies.
    pub version: VersionId,
    /// The plain hash of each part of the file, or `None` if there is now no file to show.
    pub parts: Option<Vec<Hash>>,
}

impl Ticket {
    /// The keys that sign the editions of the link with this ticket.
    pub fn link_signer(&self) -> DeviceKeys {
        DeviceKeys::new(self.seed.derive("link signer", &()))
    }

    /// The key that holders of the link with this ticket get.
    pub fn link_key(&self) -> LinkKey {
        LinkKey(self.seed.derive("link key", &()))
    }
}

impl LinkKey {
    /// The latest edition.
    pub fn head(&self) -> Place {
        Place::derive(&self.0, "link head", &())
    }

    /// A part of an edition's file.
    pub fn part(&self, edition: u64, index: usize) -> Place {
        Place::derive(&self.0, "link part", &(edition % BANKS, index))
    }

    /// Every part but the first `count` of this edition, from the last to the first.
    pub fn other_parts(&self, edition: u64, count: usize) -> impl Iterator<Item = Place> {
        let all = (0..LINK_PARTS_MAX).rev().flat_map(|index| (0..BANKS).map(move |it| (it, index)));
        all.filter(move |(bank, index)| *bank != edition % BANKS || *index >= count)
            .map(|(bank, index)| self.part(bank, index))
    }

    /// Every place that the link can ever use, so that ending it needs no record of what was put.
    pub fn places(&self) -> impl Iterator<Item = Place> {
        let parts = move |bank| (0..LINK_PARTS_MAX).map(move |index| self.part(bank, index));
        [self.head()].into_iter().chain((0..BANKS).flat_map(parts))
    }
}

impl Edition {
    /// The largest file that a link can show.
    pub const FILE_BYTES_MAX: u64 = (LINK_PARTS_MAX * LINK_PART_BYTES) as u64;

    /// Signs it for the link with this ticket.
    pub fn sign(&self, ticket: &Ticket) -> Signed<Self> {
        Signed::new(self, NO_SPACE, &ticket.link_signer())
    }

    /// Reverses [`Self::sign`].
    pub fn open(signed: &Signed<Self>, signer: &Identity) -> Result<Self, FormatError> {
        let edition = signed.open(NO_SPACE, signer)?;
        match &edition.parts {
            Some(parts) if parts.len() > LINK_PARTS_MAX => Err(FormatError::TooLarge),
            _ => Ok(edition),
        }
    }
}

impl Signable for Edition {
    const KIND: &'static str = "edition";
}
