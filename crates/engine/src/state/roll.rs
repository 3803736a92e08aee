//! What devices have said of the witnesses that revocations wait for.

use std::collections::BTreeSet;

use cranny_format::{
    DeviceId, Format,
    enrolment::Role,
    remark::{Keep, Kind, Remark},
};
use cranny_protocol::witness::WitnessId;
use serde::{Deserialize, Serialize};

use super::{State, Update};
use crate::{
    Db, Result,
    tables::{self, Table},
};

/// One statement about one witness of one revocation. Nothing takes it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub lost: DeviceId,
    pub witness: WitnessId,
    pub word: Word,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Word {
    /// A person has said that `done` is not to wait for it.
    Waived,
    /// An admin has found that `done` must wait for it.
    Absent(Lack),
    /// An admin has seen that over.
    Heard(Lack),
}

/// What is missing of a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Lack {
    /// A sign that it will find the new keys.
    Keys,
    /// Its manifests up to this sequence, which were saved and which no closing holds.
    Saves(u64),
}

impl Remark for Mark {
    const KIND: Kind = Kind::new(20, Role::ReadOnly, Keep::Signed);
    type Subject = DeviceId;

    fn subject(&self) -> DeviceId {
        self.lost
    }
}

/// This device's marks that are not in its log yet. They count here at once. A space of format 2 cannot
/// carry them, so there they wait for its upgrade.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct UnstatedMarks(BTreeSet<Mark>);

impl UnstatedMarks {
    pub fn load(db: &dyn Db) -> Result<Self> {
        Ok(tables::get(db, &Table::Wishes.key(2u64))?.unwrap_or_default())
    }
}

impl State {
    /// The marks on a revocation that count.
    pub fn marks_on(&self, lost: DeviceId) -> BTreeSet<Mark> {
        let stated = self.remarks.about::<Mark>(&lost).map(|said| (said.author, said.value));
        let own = self.unstated_marks.0.iter().filter(|mark| mark.lost == lost);
        let all = stated.chain(own.map(|mark| (self.me, *mark)));
        all.filter(|(author, mark)| self.may_mark(*author, mark)).map(|(_, mark)| mark).collect()
    }

    /// The devices that a revocation has marked absent and not heard, if they are in or are its own.
    pub fn marked_absent(&self, lost: DeviceId) -> Vec<(DeviceId, Lack)> {
        let marks = self.marks_on(lost);
        let unheard = |mark: &Mark| {
            let (WitnessId::Device(device), Word::Absent(lack)) = (mark.witness, mark.word) else {
                return None;
            };
            let is_over = marks.contains(&Mark { word: Word::Heard(lack), ..*mark })
                || device != lost && self.standing.revoked.contains(&device)
                || lack == Lack::Keys && self.has_retired_all(device);
            (!is_over).then_some((device, lack))
        };
        marks.iter().filter_map(unheard).collect()
    }

    /// Admins speak of any witness, and a lost device's owner of its invites. A device that was lost
    /// together with it does not speak for it.
    pub fn may_mark(&self, author: DeviceId, mark: &Mark) -> bool {
        let is_owners = matches!(mark.witness, WitnessId::Invite(_))
            && self.roster.owner(author) == self.roster.owner(mark.lost);
        (is_owners || self.ever_was(author, Role::Admin)) && self.stayed_longer(author, mark.lost)
    }

    /// Whether a device is in, or stayed in for longer than another.
    pub(super) fn stayed_longer(&self, device: DeviceId, other: DeviceId) -> bool {
        let last_epoch = |id| self.authority.roster().epochs_held_by(id).max();
        !self.standing.revoked.contains(&device) || last_epoch(device) > last_epoch(other)
    }

    /// Makes marks of this device's, unless the same count already.
    pub fn mark(&mut self, update: &mut Update, marks: &[Mark]) {
        let revocations = BTreeSet::from_iter(marks.iter().map(|mark| mark.lost));
        let known = BTreeSet::from_iter(revocations.into_iter().flat_map(|it| self.marks_on(it)));
        let new = Vec::from_iter(marks.iter().copied().filter(|mark| !known.contains(mark)));
        if !new.is_empty() {
            self.edit_unstated_marks(update, |unstated| unstated.extend(new));
        }
    }

    /// The marks that this device can put in its log now.
    pub fn marks_to_state(&self) -> Vec<Mark> {
        let can_state = self.format() >= Format::Three && !self.authority.is_forked;
        self.unstated_marks.0.iter().copied().filter(|_| can_state).collect()
    }

    pub fn note_marks_stated(&mut self, update: &mut Update, marks: &[Mark]) {
        self.edit_unstated_marks(update, |all| marks.iter().for_each(|it| _ = all.remove(it)));
    }

    fn edit_unstated_marks(&mut self, update: &mut Update, edit: impl FnOnce(&mut BTreeSet<Mark>)) {
        edit(&mut self.unstated_marks.0);
        update.tx.put(Table::Wishes.key(2u64), &self.unstated_marks);
        update.standing_changed = true;
    }
}
