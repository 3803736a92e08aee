//! Finding the devices that a revocation must wait for, and hearing from them later.
//!
//! Only an admin can read what they leave for it. So it marks them absent in its log before it calls
//! the old epochs empty, and any admin marks them heard.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{DeviceId, enrolment::Role, manifest::Job};
use cranny_protocol::witness::WitnessId;

use super::sleepers::Way;
use crate::{
    Result, Space,
    logs::MEMBERS_ANSWER_LASTS,
    state::{
        State,
        roll::{Lack, Mark, Word},
    },
    tasks::Next,
    waits::Wait,
};

/// The shortest and the longest pause between looks for the absent, which grows as they stay away.
const PAUSES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(60)];
/// Looking for a whole crowd then takes about 100 requests a second.
const PAUSE_PER_DEVICE: Duration = Duration::from_millis(20);

impl State {
    /// The other devices that may save again.
    fn staying(&self) -> Vec<DeviceId> {
        self.active().filter(|id| *id != self.me && !self.has_retired_all(*id)).collect()
    }
}

impl Space {
    /// Marks the devices that the revocations of a job must wait for.
    #[boxed]
    pub(super) async fn call_roll(&self, job: &Job) -> Result<()> {
        let (leavers, staying) = self.with(|state| (state.leavers(job), state.staying()));
        if leavers.is_empty() {
            return Ok(());
        }
        let (sleepers, erased) = (self.sleepers(&leavers, &staying), self.erased_saves(&job.from));
        let invites = leavers.iter().map(|lost| self.tell_of_hidden_invites(*lost));
        let invites = futures::future::try_join_all(invites);
        let (sleepers, erased, _) = tokio::try_join!(biased; sleepers, erased, invites)?;
        let mut marks = Vec::new();
        for (writer, sequence) in erased {
            self.reach.rare("a tally showed that saves had been erased");
            let (witness, word) = (WitnessId::Device(writer), Word::Absent(Lack::Saves(sequence)));
            marks.extend(leavers.iter().map(|&lost| Mark { lost, witness, word }));
        }
        let owes_carrying = !self.missed_manifests()?.is_empty();
        for gap in self.with(if owes_carrying { State::found_gaps } else { State::open_gaps }) {
            let (witness, word) =
                (WitnessId::Device(gap.device), Word::Absent(Lack::Saves(gap.sequence)));
            let exposed =
                leavers.iter().filter(|it| job.from.contains(&gap.epoch) || **it == gap.device);
            marks.extend(exposed.map(|&lost| Mark { lost, witness, word }));
        }
        for &lost in leavers.iter().filter(|id| self.with(|it| it.ever_was(**id, Role::Admin))) {
            let known = self.with(|state| state.marks_on(lost));
            for (device, way) in &sleepers {
                let mark = |word| Mark { lost, witness: WitnessId::Device(*device), word };
                if *way != Way::ByAsking {
                    marks.push(mark(Word::Absent(Lack::Keys)));
                } else if !known.contains(&mark(Word::Waived)) {
                    // It may have asked just before this admin's first grant.
                    let left = self.wait_left(MEMBERS_ANSWER_LASTS, Wait::Job, job.below);
                    self.clock().sleep_until(self.now() + left.unwrap_or_default()).await;
                }
            }
        }
        self.mark_and_save(&marks).await
    }

    /// Has an admin look for the devices that are marked absent, if that is due.
    #[boxed]
    pub(crate) async fn look_for_absent(&self) -> Result<Next> {
        let absent = self.with(|state| {
            let lost = state.standing.revoked.iter().filter(|_| state.is_acting_admin());
            let absent = lost.map(|lost| (*lost, state.marked_absent(*lost)));
            Vec::from_iter(absent.filter(|(_, devices)| !devices.is_empty()))
        });
        if absent.is_empty() || !self.is_caught_up() {
            return Ok(Next::Idle);
        }
        let wait = self.revoker.roll_due.lock().saturating_sub(self.now());
        if !wait.is_zero() {
            return Ok(Next::After(wait));
        }
        let mut pause =
            (self.waited(Wait::Absent, self.top().id()) / 20).clamp(PAUSES[0], PAUSES[1]);
        for (lost, devices) in absent {
            pause += PAUSE_PER_DEVICE * devices.len() as u32;
            self.hear_from(lost, &devices).await?;
        }
        *self.revoker.roll_due.lock() = self.now() + pause;
        Ok(Next::After(pause))
    }

    async fn hear_from(&self, lost: DeviceId, absent: &[(DeviceId, Lack)]) -> Result<()> {
        let lacking_keys = absent.iter().filter(|(_, lack)| *lack == Lack::Keys);
        let lacking_keys = Vec::from_iter(lacking_keys.map(|(device, _)| *device));
        let sleepers = self.sleepers(&[lost].into(), &lacking_keys).await?;
        if sleepers.iter().any(|(_, way)| *way == Way::Owed) {
            let top = self.top().id();
            self.edit_local(|local| local.rotate_from = Some(top))?;
        }
        let asleep = BTreeSet::from_iter(sleepers.into_iter().map(|(device, _)| device));
        let is_heard = |(device, lack): &&(DeviceId, Lack)| match lack {
            Lack::Keys => !asleep.contains(device),
            Lack::Saves(last) => self.with(|it| it.chains.get(*device).head.sequence >= *last),
        };
        let heard = absent.iter().filter(is_heard).map(|(device, lack)| Mark {
            lost,
            witness: WitnessId::Device(*device),
            word: Word::Heard(*lack),
        });
        let heard = Vec::from_iter(heard);
        if heard.iter().any(|mark| mark.word != Word::Heard(Lack::Keys)) {
            // This admin may have had those saves all along. Carrying them, or reading what was carried,
            // leaves their old copies for it to delete.
            if !self.missed_manifests()?.is_empty()
                || self.with(State::owes_rescue)
                || !matches!(self.sweep_litter().await?, Next::Idle)
            {
                return Ok(());
            }
            self.clock().sleep_until(self.now() + self.staleness()).await;
        }
        self.mark_and_save(&heard).await
    }

    async fn mark_and_save(&self, marks: &[Mark]) -> Result<()> {
        if marks.is_empty() {
            return Ok(());
        }
        self.update(|state, update| {
            state.mark(update, marks);
            Ok(())
        })?;
        self.save_marks().await
    }
}
