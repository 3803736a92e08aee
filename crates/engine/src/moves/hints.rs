//! The hints that a move deletes with an epoch.

use cranny_format::{Format, Name, StoreId, epoch::Stratum, news::GROUP_BELLS_FROM};

use crate::{
    placement::Placement,
    state::{State, standing::SMALL_SPACE_DEVICES},
};

/// Relays use mirrors and volumes above 150 devices. The rest is slack for one that knows of more than this device.
const CROWD_CLEARED_FROM: usize = 100;

impl State {
    fn may_have_been_a_crowd(&self) -> bool {
        let devices = self.roster.devices.len().max(self.authority.roster().devices().len());
        self.standing.top.format >= Format::Four && devices >= CROWD_CLEARED_FROM
    }

    /// The stores besides the homes on which an epoch may have hints.
    pub fn mirrors_to_clear(&self, stratum: &Stratum) -> Vec<StoreId> {
        if self.may_have_been_a_crowd() { Placement::of(stratum).mirrors() } else { Vec::new() }
    }

    /// Those hints, each with its store. They hold manifests, as the logs do.
    pub fn mirrored_names(&self, stratum: &Stratum) -> Vec<(StoreId, Name)> {
        let (mirrors, placement) = (self.mirrors_to_clear(stratum), Placement::of(stratum));
        let slots = placement.mirrored().take_while(|_| !mirrors.is_empty());
        slots.flat_map(|it| mirrors.iter().map(move |store| (*store, it.place.name))).collect()
    }

    /// The same, unless they are a batch's.
    pub fn unarchived_mirrored_names(&self, stratum: &Stratum) -> Vec<(StoreId, Name)> {
        let is_archived = self.archived_epochs().contains(&stratum.id);
        if is_archived { Vec::new() } else { self.mirrored_names(stratum) }
    }

    /// The names of the objects that are overwritten in an epoch.
    pub fn hint_names(&self, stratum: &Stratum) -> Vec<Name> {
        let hints =
            Placement::of(stratum).hints(self.headcount_of(stratum.id) > SMALL_SPACE_DEVICES);
        let has_groups = self.authority.roster().devices().len() >= GROUP_BELLS_FROM;
        let groups =
            (0..=u8::MAX).filter(|_| has_groups).map(|it| Placement::of(stratum).group_bell(it));
        let rivals = self.is_former_epoch(stratum.id).then(|| stratum.key.former_rivals());
        hints
            .into_iter()
            .chain(groups)
            .chain(Placement::of(stratum).volumes().filter(|_| self.may_have_been_a_crowd()))
            .map(|site| site.place)
            .chain(rivals)
            .map(|place| place.name)
            .collect()
    }
}
