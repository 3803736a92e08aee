//! Links that end with nobody asking, since a device that knew them is revoked or demoted.

use std::collections::BTreeSet;

use cranny_format::{
    DeviceId, DocPath,
    enrolment::Role,
    limits::REMARK_DEVICES_MAX,
    link::LinkId,
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

use super::Kept;
use crate::{LinkStage, Space, state::State};

/// How long a link's keepers are reminded of such an end, in seconds.
const REMINDER_SECONDS: u64 = 7 * 24 * 3600;

/// A keeper's word that it has ended a link for that reason.
#[derive(Serialize, Deserialize)]
struct Exposed {
    link: LinkId,
    /// The revoked devices that knew it, or as many as fit.
    to: Vec<DeviceId>,
    /// In seconds from 1970.
    ended_at: u64,
}

impl Remark for Exposed {
    const KIND: Kind = Kind::new(133, Role::Writer, Keep::Latest);
    type Subject = LinkId;

    fn subject(&self) -> LinkId {
        self.link
    }
}

impl Exposed {
    fn new(link: LinkId, to: impl Iterator<Item = DeviceId>, ended_at: u64) -> Self {
        Self { link, to: to.take(REMARK_DEVICES_MAX).collect(), ended_at }
    }
}

impl Space {
    /// The paths of the links that end, or have ended, with the revocation of these devices.
    pub fn links_lost_with(&self, devices: &[DeviceId]) -> BTreeSet<DocPath> {
        let (lost, _) = self.part_links(|state, kept| {
            kept.row.stage == LinkStage::Open
                && devices.iter().any(|device| state.could_know(*device, &kept.row))
                || words_on(state, kept).any(|it| it.to.iter().any(|id| devices.contains(id)))
        });
        self.paths_of(&lost)
    }

    /// The paths of the links that this device kept, and that a revocation or a demotion has ended lately.
    /// Those that have been shared again are left out.
    pub fn links_lost_lately(&self) -> BTreeSet<DocPath> {
        let now = self.wall();
        let (lost, mut others) = self.part_links(|state, kept| {
            state.keeps_links_of(kept.sharer)
                && words_on(state, kept).any(|it| now.abs_diff(it.ended_at) < REMINDER_SECONDS)
        });
        others.retain(|kept| !lost.is_empty() && kept.stage == LinkStage::Open);
        &self.paths_of(&lost) - &self.paths_of(&others)
    }

    /// What to say beside the end of a link, if nobody asked for that.
    pub(super) fn word_on_exposure(&self, kept: &Kept) -> Option<Fact> {
        let ended_at = self.wall();
        self.with(|state| {
            let revoked = state.standing.revoked.iter().copied();
            let to = revoked.filter(|device| state.could_know(*device, &kept.row));
            (kept.row.stage == LinkStage::Open && state.takes_remarks())
                .then(|| Fact::remark(&Exposed::new(kept.id, to, ended_at)))
        })
    }

    fn part_links(&self, is_lost: impl Fn(&State, &Kept) -> bool) -> (Vec<Kept>, Vec<Kept>) {
        let links = self.all_links().into_iter();
        self.with(|state| links.partition(|kept| is_lost(state, kept)))
    }

    fn paths_of(&self, links: &[Kept]) -> BTreeSet<DocPath> {
        links.iter().filter_map(|kept| self.compare_with_file(kept).ok()?.0).collect()
    }
}

fn words_on(state: &State, kept: &Kept) -> impl Iterator<Item = Exposed> {
    let said = state.remarks.about::<Exposed>(&kept.id);
    said.filter(|it| state.is_confidant(it.author, kept.sharer)).map(|it| it.value)
}

#[cfg(test)]
mod tests {
    use cranny_format::encode;

    use super::*;

    #[test]
    fn the_word_on_a_link_that_thousands_knew_can_be_read() {
        let to = (0..10_000_u128).map(|it| DeviceId(it.to_be_bytes()));
        assert!(Fact::remark(&Exposed::new(DeviceId([4; _]), to, u64::MAX)).is_valid());
    }

    #[test]
    fn the_stored_remark_is_frozen() {
        let remark = Exposed { link: DeviceId([4; _]), to: vec![DeviceId([5; _])], ended_at: 6 };
        let frozen = [&[133, 1, 1, 0][..], &[4; 16], &[4; 16], &[1], &[5; 16], &[6]];
        assert_eq!(encode(&(Exposed::KIND, remark.subject(), &remark)), frozen.concat());
    }
}
