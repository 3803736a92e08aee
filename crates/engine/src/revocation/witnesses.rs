//! The witnesses that a revocation's `done` waits for, and a person's word that it need not (I8).

use std::collections::BTreeSet;

use cranny_format::{DeviceId, manifest::Fact, vault::Recall};
use cranny_protocol::witness::{Matter, Witness, WitnessId};

use crate::{
    Error, Result, Space,
    logs::Draft,
    state::{
        State, Update,
        roll::{Lack, Mark, Word},
    },
};

impl State {
    /// Every witness that one lost device's `done` lacks at this wall time, waived or not.
    fn witnesses_of(&self, lost: DeviceId, wall: u64) -> Vec<(WitnessId, Matter)> {
        let invites = self.unused_invites(lost, wall).into_iter();
        let invites = invites.map(|it| (WitnessId::Invite(it.id), Matter::Invite));
        let lenders = self.unheard_lenders(lost, Recall::Done).into_iter();
        let lenders = lenders.map(|it| (WitnessId::Device(it), Matter::Loans));
        let marked = self.marked_absent(lost).into_iter().map(|(device, lack)| match lack {
            Lack::Keys => (WitnessId::Device(device), Matter::Keys),
            Lack::Saves(_) if device == lost => (WitnessId::Device(device), Matter::OwnSaves),
            Lack::Saves(_) => (WitnessId::Device(device), Matter::ErasedSaves),
        });
        let recovered = self.unsure_recoveries(lost).into_iter();
        let recovered = recovered.map(|it| (WitnessId::Device(it), Matter::Recovery));
        invites.chain(lenders).chain(marked).chain(recovered).collect()
    }

    /// The lenders that have yet to say that they have recalled this much from a lost device, and that
    /// nobody does without.
    pub fn unheard_lenders(&self, lost: DeviceId, recall: Recall) -> Vec<DeviceId> {
        let vaults = self.vaults.all.values();
        let lenders = vaults.flat_map(|vault| vault.unheard(lost, recall, self.authority.roster()));
        let waiver = |id| Mark { lost, witness: WitnessId::Device(id), word: Word::Waived };
        lenders.filter(|id| !self.marks_on(lost).contains(&waiver(*id))).collect()
    }

    /// The witnesses that `done` waits for, of any of these lost devices.
    pub fn absent_witnesses(&self, devices: &[DeviceId], wall: u64) -> Vec<Witness> {
        let mut absent = BTreeSet::new();
        for &lost in devices {
            let marks = self.marks_on(lost);
            for (id, matter) in self.witnesses_of(lost, wall) {
                if !marks.contains(&Mark { lost, witness: id, word: Word::Waived }) {
                    let name = match id {
                        WitnessId::Device(device) => self.full_name(device),
                        WitnessId::Invite(invite) => invite.to_string(),
                    };
                    absent.insert(Witness { id, matter, name });
                }
            }
        }
        Vec::from_iter(absent)
    }
}

impl Space {
    /// The witnesses that a revocation's `done` waits for.
    pub fn absent_witnesses(&self, lost: DeviceId) -> Vec<Witness> {
        self.with(|state| state.absent_witnesses(&state.revoked_with(lost), self.wall()))
    }

    /// Takes the user's word that a revocation's `done` is not to wait for a witness, whether or not it
    /// does yet. That counts here at once, and [`Self::run`] or [`Self::tend`] tells the other devices.
    pub fn do_without(&self, lost: DeviceId, witness: WitnessId) -> Result<()> {
        self.update(|state, update| {
            let mark = |lost| Mark { lost, witness, word: Word::Waived };
            let is_invite = matches!(witness, WitnessId::Invite(_));
            if !(state.is_acting_admin() || is_invite && state.may_mark(self.me, &mark(lost))) {
                return Err(Error::Forbidden("only an admin can finish a revocation without that"));
            }
            state.mark(update, &Vec::from_iter(state.revoked_with(lost).into_iter().map(mark)));
            match witness {
                WitnessId::Device(id) if state.is_gone(id) => state.pass_gaps(update, id),
                _ => Ok(()),
            }
        })
    }

    /// Returns once all that this device has said of witnesses is saved, if the space can carry it.
    #[boxed]
    pub async fn save_marks(&self) -> Result<()> {
        let marks = self.with(State::marks_to_state);
        if marks.is_empty() {
            return self.flush().await;
        }
        let draft = Draft::from(Vec::from_iter(marks.iter().map(Fact::remark)));
        let then = |state: &mut State, update: &mut Update| {
            state.note_marks_stated(update, &marks);
            Ok(())
        };
        self.publish_with(|_| Ok(draft), then).await
    }
}
