//! Which stores hold each of an epoch's logs and hints.
//!
//! Whoever puts, reads or deletes one asks here, so they cannot disagree.

use std::ops::RangeInclusive;

use cranny_format::{
    DeviceId, StoreId,
    content_only::Size,
    envelope::Place,
    epoch::Stratum,
    news::{DIGEST_SLOTS, LANES, ROUND_UP_BULLETINS, ROUND_UP_SLOTS, VOLUME_SLOTS},
};

/// The lane whose board a shared sweep uses.
pub(crate) const SHARED_LANE: u8 = 0;

/// The lane whose bulletins and round-ups a crowd's relay also puts on [mirrors](Placement::mirrors).
pub(crate) const MIRRORED_LANE: u8 = 0;
/// Fewer mirrors would each carry more than a home.
const MIRRORS: RangeInclusive<usize> = 3..=8;

/// Where one epoch's control objects are.
#[derive(Clone, Copy)]
pub(crate) struct Placement<'a>(&'a Stratum);

/// One object's name and key, and the stores that hold it.
pub(crate) struct Site<'a> {
    pub place: Place,
    pub stores: &'a [StoreId],
}

impl<'a> Placement<'a> {
    pub fn of(epoch: &'a Stratum) -> Self {
        Self(epoch)
    }

    pub fn entry(self, device: DeviceId, position: u64) -> Site<'a> {
        self.at_home(self.0.key.log(device, position))
    }

    pub fn bell(self) -> Site<'a> {
        self.at_home(self.0.key.bell())
    }

    pub fn group_bell(self, group: u8) -> Site<'a> {
        self.at_home(self.0.key.group_bell(group))
    }

    pub fn board(self, lane: u8) -> Site<'a> {
        self.at_home(self.0.key.board(lane))
    }

    pub fn bulletin(self, lane: u8, number: u32) -> Site<'a> {
        self.at_home(self.0.key.digest(lane, number % DIGEST_SLOTS))
    }

    pub fn round_up(self, lane: u8, number: u32) -> Site<'a> {
        self.at_home(self.0.key.round_up(lane, number / ROUND_UP_BULLETINS % ROUND_UP_SLOTS))
    }

    /// The first slot is the open volume's, whose number is 0. The closed ones cycle through the rest.
    pub fn volume(self, number: u32) -> Site<'a> {
        let slot = number.checked_sub(1).map_or(0, |closed| 1 + closed % (VOLUME_SLOTS - 1));
        self.at_home(self.0.key.volume(slot))
    }

    /// Every slot for volumes, which only a crowd's [`MIRRORED_LANE`] has.
    pub fn volumes(self) -> impl Iterator<Item = Site<'a>> {
        (0..VOLUME_SLOTS).map(move |slot| self.volume(slot))
    }

    /// Every other object that is overwritten in the epoch. Only a space that was ever large has bulletins,
    /// and more than one board.
    pub fn hints(self, was_large: bool) -> Vec<Site<'a>> {
        let (key, lanes) = (&self.0.key, 0..if was_large { LANES } else { 0 });
        let board = |lane| (lane != SHARED_LANE).then(|| self.board(lane));
        let relayed = lanes.flat_map(|lane| self.slots(lane).chain(board(lane)));
        let flags = [key.slow_flag(), key.spare_closing()].map(|place| self.at_home(place));
        relayed.chain([self.bell(), self.board(SHARED_LANE)]).chain(flags).collect()
    }

    /// Every slot for a lane's bulletins and round-ups.
    pub fn slots(self, lane: u8) -> impl Iterator<Item = Site<'a>> {
        let bulletins = (0..DIGEST_SLOTS).map(move |slot| self.bulletin(lane, slot));
        let round_up = move |slot| self.round_up(lane, slot * ROUND_UP_BULLETINS);
        bulletins.chain((0..ROUND_UP_SLOTS).map(round_up))
    }

    /// Every object that a crowd's relays also put on the [mirrors](Self::mirrors).
    pub fn mirrored(self) -> impl Iterator<Item = Site<'a>> {
        let boards = (0..LANES).map(move |lane| self.board(lane));
        self.slots(MIRRORED_LANE).chain(self.volumes()).chain(boards)
    }

    /// The stores besides the homes that may hold those.
    pub fn mirrors(self) -> Vec<StoreId> {
        let others = self.0.stores_for(Size::Small).into_iter();
        let others = others.filter(|store| !self.0.homes.contains(store));
        let mirrors = Vec::from_iter(others.take(*MIRRORS.end()));
        if MIRRORS.contains(&mirrors.len()) { mirrors } else { Vec::new() }
    }

    fn at_home(self, place: Place) -> Site<'a> {
        Site { place, stores: &self.0.homes }
    }
}
