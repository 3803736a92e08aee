//! The hints that a move deletes with an epoch.

use cranny_format::{Name, epoch::Stratum, news::GROUP_BELLS_FROM};

use crate::{
    placement::Placement,
    state::{State, standing::SMALL_SPACE_DEVICES},
};

impl State {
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
            .map(|site| site.place)
            .chain(rivals)
            .map(|place| place.name)
            .collect()
    }
}
