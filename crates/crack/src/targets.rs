//! Every name that the loot yields.

use std::collections::BTreeSet;

use bytes::Bytes;
use cranny_format::{
    DeviceId, Name, StoreId,
    document::BlobId,
    envelope::Place,
    epoch::StoreSpec,
    epoch::{EpochId, Report},
    layout::Layout,
    news::{DIGEST_SLOTS, GROUP_BELLS_FROM, LANES, ROUND_UP_SLOTS, VOLUME_SLOTS},
};

use crate::{Kind, Loot};

/// How far past the last known log entry or grant to look, so that a short gap hides nothing.
pub(crate) const LOOKAHEAD: u32 = 4;

/// Up to this many stores, each is asked for every blob, so that a stray copy is found too. With
/// more, that would take millions of requests, and only those where it can be placed are asked.
const ASK_ALL_STORES_MAX: usize = 12;

/// Well under the number of devices from which relays use mirrors.
const CROWD_MIN: usize = 100;

/// A name, with what it takes to open the object there.
pub(crate) enum Target {
    Share(Place),
    ParityKey(Place),
    Notice(Place),
    Request(Place),
    Answer(Place),
    Preface(Place),
    Grant {
        name: Name,
        issuer: DeviceId,
        number: u32,
    },
    FormerGrant {
        name: Name,
        issuer: DeviceId,
        number: u32,
    },
    /// With the name that its wrapping is bound to.
    Letter(Place, Name, DeviceId),
    Report(Place),
    Commit(Place),
    Log(Place),
    Bell(Place),

    Board(Place),

    Digest(Place),
    Marker(Place),
    Link(Place),
    /// With the stores that may hold it, if not all are to be asked.
    Blob(Place, BlobId, Option<Vec<StoreId>>),
    /// The same for a place that a lender named.
    Lent(Place, BlobId, Option<Vec<StoreId>>),
    Ask(Place),
    /// A lender's answer.
    Loan(Place),
    /// With its lender and position.
    Ledger(Place, DeviceId, u64),
}

impl Target {
    pub(crate) fn name(&self) -> Name {
        match self {
            Self::Grant { name, .. } | Self::FormerGrant { name, .. } => *name,
            Self::Share(place)
            | Self::ParityKey(place)
            | Self::Notice(place)
            | Self::Request(place)
            | Self::Answer(place)
            | Self::Preface(place)
            | Self::Letter(place, ..)
            | Self::Report(place)
            | Self::Commit(place)
            | Self::Log(place)
            | Self::Bell(place)
            | Self::Board(place)
            | Self::Digest(place)
            | Self::Marker(place)
            | Self::Link(place)
            | Self::Lent(place, ..)
            | Self::Ask(place)
            | Self::Loan(place)
            | Self::Ledger(place, ..)
            | Self::Blob(place, ..) => place.name,
        }
    }

    /// The kind of the object that a store gave for it.
    pub(crate) fn kind_of(&self, bytes: &Bytes) -> Kind {
        let blank = Report { epoch: EpochId::default(), offer: None };
        match self {
            Self::Report(place) if place.open(bytes.clone()) == Ok(blank) => Kind::Notice,
            _ => self.kind(),
        }
    }

    pub(crate) fn kind(&self) -> Kind {
        match self {
            Self::Share(_) | Self::ParityKey(_) => Kind::Share,
            Self::Notice(_) => Kind::Notice,
            Self::Request(_) | Self::Answer(_) | Self::Preface(_) => Kind::Entry,
            Self::Grant { .. } | Self::FormerGrant { .. } | Self::Letter(..) => Kind::Grant,
            Self::Report(_) => Kind::Report,
            Self::Commit(_) => Kind::Commit,
            Self::Log(_) => Kind::Log,
            Self::Bell(_) | Self::Board(_) | Self::Digest(_) => Kind::News,
            Self::Link(_) => Kind::Link,
            Self::Marker(_) => Kind::Marker,
            Self::Blob(..) => Kind::Blob,
            Self::Lent(..) => Kind::Lent,
            Self::Ask(_) | Self::Loan(_) => Kind::Loan,
            Self::Ledger(..) => Kind::Log,
        }
    }
}

impl Loot {
    /// The stores worth asking for a target.
    pub(crate) fn stores_for<'a>(
        &'a self,
        target: &'a Target,
    ) -> impl Iterator<Item = (usize, &'a StoreSpec)> {
        self.stores.iter().enumerate().filter(move |(at, store)| match target {
            Target::Blob(.., sites) | Target::Lent(.., sites) => {
                sites.as_ref().is_none_or(|sites| sites.contains(&store.id))
            }
            // A crowd's bulletins also lie on the first few stores that are no homes.
            Target::Digest(_) if self.logs.len() >= CROWD_MIN && *at < ASK_ALL_STORES_MAX => true,
            Target::Marker(_) | Target::Link(_) => true,
            _ => self.homes.contains(&store.id),
        })
    }

    pub(crate) fn asks_all_stores(&self) -> bool {
        self.stores.len() <= ASK_ALL_STORES_MAX
    }

    /// Everything but blobs.
    pub(crate) fn control_targets(&self) -> Vec<Target> {
        let mut targets = Vec::new();
        for ticket in &self.tickets {
            let shares = 0..ticket.homes.len();
            targets
                .extend(shares.map(|at| Target::Share(ticket.share(at, &self.anchor.unwrap_key))));
            targets.push(Target::ParityKey(ticket.parity_key()));
            targets.extend([ticket.notice(), ticket.slow_flag()].map(Target::Notice));
        }
        // An answer cannot be opened before the pickup, and each name is asked for once.
        for invite in self.invites.iter().filter(|_| self.root.is_some()) {
            targets.extend([Target::Request(invite.request()), Target::Answer(invite.answer())]);
        }
        targets.extend(self.prefaces.iter().map(|(place, _)| Target::Preface(place.clone())));
        for link in &self.links {
            targets.push(Target::Notice(link.notice()));
            targets.extend(link.link_key().places().map(Target::Link));
        }
        self.add_grants(&mut targets);
        self.add_vault_records(&mut targets);
        for key in self.keys.values() {
            targets.extend(key.commits().map(Target::Commit));
            targets.push(Target::Marker(key.marker()));
            targets.extend([key.bell(), key.slow_flag()].map(Target::Bell));
            let groups = (0..=u8::MAX).filter(|_| self.logs.len() >= GROUP_BELLS_FROM);
            targets.extend(groups.map(|group| Target::Bell(key.group_bell(group))));

            targets.push(Target::Log(key.spare_closing()));
            let volumes = (0..VOLUME_SLOTS).filter(|_| self.logs.len() >= CROWD_MIN);
            targets.extend(volumes.map(|slot| Target::Digest(key.volume(slot))));
            for lane in 0..LANES {
                targets.push(Target::Board(key.board(lane)));
                targets.extend(
                    (0..ROUND_UP_SLOTS).map(|slot| Target::Digest(key.round_up(lane, slot))),
                );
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
        let blobs = Vec::from_iter(blobs);
        self.keys.values().flat_map(move |key| {
            let stratum = self.strata.values().find(|stratum| stratum.key == *key);
            let stratum = stratum.filter(|_| !self.asks_all_stores());
            blobs.clone().into_iter().map(move |blob| {
                Target::Blob(key.blob(blob), blob, stratum.map(|it| Layout::new(it, blob).stores))
            })
        })
    }

    fn add_grants(&self, targets: &mut Vec<Target>) {
        let Some(keys) = self.device_keys() else { return };
        let numbers = |issuer| 1..=self.rotations.get(&issuer).map_or(0, |n| *n) + LOOKAHEAD;
        let homes = BTreeSet::from_iter(self.strata.values().map(|stratum| &stratum.homes));
        // Any device may have become an admin since the theft.
        for (&issuer, identity) in &self.identities {
            let pair = keys.pair(identity);
            targets.extend(numbers(issuer).flat_map(|number| {
                [pair.grant(issuer, keys.id(), number), pair.held_grant(issuer, keys.id(), number)]
                    .map(|name| Target::Grant { name, issuer, number })
            }));
            targets.extend(numbers(issuer).filter(|_| self.began_in_format_1).map(|number| {
                let name = pair.former_grant(self.anchor.space, issuer, number);
                Target::FormerGrant { name, issuer, number }
            }));
            if !self.rotations.contains_key(&keys.id()) {
                continue;
            }
            targets.push(Target::Report(pair.report(issuer, keys.id())));
            let length = self.letters.get(&issuer).map_or(0, |it| *it) + u64::from(LOOKAHEAD);
            for homes in homes.iter().filter(|_| self.rotations.contains_key(&issuer)) {
                let place = |position| pair.letter(issuer, keys.id(), homes, position);
                let bound_to = place(0).name;
                targets.extend(
                    (0..length).map(|position| Target::Letter(place(position), bound_to, issuer)),
                );
            }
        }
    }
}
