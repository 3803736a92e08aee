//! Every name that the loot yields.

use std::collections::BTreeSet;

use cranny_format::{
    DeviceId, Name,
    document::BlobId,
    envelope::Place,
    epoch::StoreSpec,
    news::{DIGEST_SLOTS, LANES},
};

use crate::{Kind, Loot};

/// How far past the last known log entry or grant to look, so that a short gap hides nothing.
const LOOKAHEAD: u32 = 4;

/// A name, with what it takes to open the object there.
pub(crate) enum Target {
    Share(Place),
    Notice(Place),
    Request(Place),
    Answer(Place),
    Grant { name: Name, issuer: DeviceId, number: u32 },
    Draft(Place),
    Commit(Place),
    Log(Place),
    Hint(Place),
    Digest(Place),
    Marker(Place),
    Link(Place),
    Blob(Place, BlobId),
}

impl Target {
    pub(crate) fn name(&self) -> Name {
        match self {
            Self::Grant { name, .. } => *name,
            Self::Share(place)
            | Self::Notice(place)
            | Self::Request(place)
            | Self::Answer(place)
            | Self::Draft(place)
            | Self::Commit(place)
            | Self::Log(place)
            | Self::Hint(place)
            | Self::Digest(place)
            | Self::Marker(place)
            | Self::Link(place)
            | Self::Blob(place, _) => place.name,
        }
    }

    pub(crate) fn kind(&self) -> Kind {
        match self {
            Self::Share(_) => Kind::Share,
            Self::Notice(_) => Kind::Notice,
            Self::Request(_) | Self::Answer(_) => Kind::Entry,
            Self::Grant { .. } => Kind::Grant,
            Self::Draft(_) => Kind::Draft,
            Self::Commit(_) => Kind::Commit,
            Self::Log(_) => Kind::Log,
            Self::Hint(_) | Self::Digest(_) => Kind::News,
            Self::Link(_) => Kind::Link,
            Self::Marker(_) => Kind::Marker,
            Self::Blob(..) => Kind::Blob,
        }
    }
}

impl Loot {
    /// The stores worth asking for a target. Placement is ignored, so a stray copy is found too.
    pub(crate) fn stores_for(&self, target: &Target) -> impl Iterator<Item = (usize, &StoreSpec)> {
        let anywhere = matches!(target.kind(), Kind::Blob | Kind::Marker | Kind::Link);
        let stores = self.stores.iter().enumerate();
        stores.filter(move |(_, store)| anywhere || self.homes.contains(&store.id))
    }

    /// Everything but blobs.
    pub(crate) fn control_targets(&self) -> Vec<Target> {
        let mut targets = Vec::new();
        for ticket in &self.tickets {
            let shares = 0..ticket.homes.len();
            targets
                .extend(shares.map(|at| Target::Share(ticket.share(at, &self.anchor.unwrap_key))));
            targets.push(Target::Notice(ticket.notice()));
        }
        // An answer cannot be opened before the pickup, and each name is asked for once.
        for invite in self.invites.iter().filter(|_| self.root.is_some()) {
            targets.extend([Target::Request(invite.request()), Target::Answer(invite.answer())]);
        }
        for link in &self.links {
            targets.push(Target::Notice(link.notice()));
            targets.extend(link.link_key().places().map(Target::Link));
        }
        self.add_grants(&mut targets);
        for key in self.keys.values() {
            targets.push(Target::Commit(key.commit()));
            targets.push(Target::Marker(key.marker()));
            targets.push(Target::Hint(key.bell()));
            for lane in 0..LANES {
                targets.push(Target::Hint(key.board(lane)));
                targets
                    .extend((0..DIGEST_SLOTS).map(|slot| Target::Digest(key.digest(lane, slot))));
            }
            for (device, length) in &self.logs {
                let positions = 0..length.saturating_add(LOOKAHEAD.into());
                targets.extend(positions.map(|position| Target::Log(key.log(*device, position))));
            }
        }
        targets
    }

    /// Every blob of every known upload.
    pub(crate) fn all_blobs(&self) -> BTreeSet<BlobId> {
        let uploads = self.uploads.iter();
        uploads.flat_map(|(upload, blobs)| (0..*blobs).map(|index| upload.blob(index))).collect()
    }

    /// The blobs that hold closings' archives.
    pub(crate) fn archive_blobs(&self) -> BTreeSet<BlobId> {
        self.pages.values().flat_map(|page| &page.chunks).flat_map(|chunk| chunk.blobs()).collect()
    }

    /// The places of some blobs in every epoch.
    pub(crate) fn blob_targets(&self, blobs: BTreeSet<BlobId>) -> impl Iterator<Item = Target> {
        let places = |blob| self.keys.values().map(move |key| Target::Blob(key.blob(blob), blob));
        blobs.into_iter().flat_map(places)
    }

    fn add_grants(&self, targets: &mut Vec<Target>) {
        let Some(keys) = self.device_keys() else { return };
        let numbers = |issuer| 1..=self.rotations.get(&issuer).map_or(0, |n| *n) + LOOKAHEAD;
        targets.extend(numbers(keys.id()).map(|number| Target::Draft(keys.draft(number))));
        // Any device may have become an admin since the theft.
        for (&issuer, identity) in &self.identities {
            let pair = keys.pair(identity);
            targets.extend(numbers(issuer).map(|number| {
                let name = pair.grant(self.anchor.space, issuer, number);
                Target::Grant { name, issuer, number }
            }));
        }
    }
}
