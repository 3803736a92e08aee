//! Telling the other devices of an admin's [misgivings](super::misgivings), which bind them too.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId,
    enrolment::Role,
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

use crate::{Result, Said, Space, logs::Draft, state::State};

/// What one admin is unsure of.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Qualms {
    /// The devices that are said to have been revoked, each with one that says so.
    pub questioned: BTreeMap<DeviceId, DeviceId>,
    /// Those that its user wants in all the same.
    pub staying: BTreeSet<DeviceId>,
    /// The depth of its recovery's epoch, while a home may know of an earlier recovery.
    pub recovered_at: Option<u32>,
}

impl Remark for Qualms {
    const KIND: Kind = Kind::new(214, Role::Admin, Keep::Latest);
    type Subject = ();

    fn subject(&self) {}
}

impl State {
    fn others_qualms(&self) -> impl Iterator<Item = Said<Qualms>> {
        let counts = |id| id != self.me && self.acting_admins().any(|admin| admin == id);
        self.remarks.all::<Qualms>().filter(move |it| counts(it.author))
    }

    /// The devices that other admins question, and for which no admin has spoken but themselves.
    pub(super) fn others_questions(&self) -> BTreeMap<DeviceId, DeviceId> {
        let is_kept = |id: &DeviceId| {
            self.others_qualms().any(|it| it.author != *id && it.value.staying.contains(id))
        };
        let all = self.others_qualms().flat_map(|it| it.value.questioned);
        all.filter(|(id, _)| *id != self.me && !is_kept(id) && self.active().any(|it| it == *id))
            .collect()
    }

    /// The other admins whose recoveries may have missed keys that a lost device has.
    pub fn unsure_recoveries(&self, lost: DeviceId) -> Vec<DeviceId> {
        let was_in =
            |depth: u32| self.authority.roster().epochs_held_by(lost).any(|it| it.depth >= depth);
        let unsure = self.others_qualms().filter(|it| it.value.recovered_at.is_some_and(was_in));
        unsure.map(|it| it.author).collect()
    }

    fn has_untold_qualms(&self) -> bool {
        let told = self.remarks.all::<Qualms>().find(|it| it.author == self.me);
        self.is_acting_admin()
            && self.takes_wrapped_remarks()
            && !self.local.cloned
            && told.map(|it| it.value).unwrap_or_default() != self.qualms()
    }
}

impl Space {
    /// Returns once the other devices can know what this admin is unsure of. That usually takes no request.
    #[boxed]
    pub(crate) async fn tell_of_qualms(&self) -> Result<()> {
        if !self.with(State::has_untold_qualms) {
            return Ok(());
        }
        let draft = |state: &State| Ok(Draft::from(vec![Fact::remark(&state.qualms())]));
        self.publish_with(draft, |_, _| Ok(())).await
    }
}
