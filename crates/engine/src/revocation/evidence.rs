//! Gathering what [`cranny_revocation::verdict`] judges a revocation by. Nothing is decided here.

use cranny_format::{DeviceId, enrolment::Role};
use cranny_revocation::{
    evidence::Findings,
    verdict::{Evidence, Part, Target},
};

use crate::{Awaited, Blocker, Revocation, Space, state::State, upkeep::Duty};

/// The duties that carry a revocation on after the cut-off, in that order.
const LATER_STEPS: [Duty; 7] = [
    Duty::StateRevocations,
    Duty::Govern,
    Duty::Drain,
    Duty::Clear,
    Duty::FinishJob,
    Duty::Recall,
    Duty::Links,
];

impl State {
    /// Whether every epoch whose key `device` could obtain is empty.
    pub fn is_locked_out(&self, device: DeviceId) -> bool {
        self.keys_of(device).are_useless()
    }

    /// What is known of the revocation of `lost`, with which `devices` go.
    fn evidence(&self, lost: DeviceId, devices: &[DeviceId], wall: u64) -> Evidence {
        let owed = self.cuts_owed();
        let target = |id: &DeviceId| Target {
            keys: self.keys_of(*id),
            is_cut: self.cut_reaches(*id, |cut| cut.quorum),
            is_cut_owed: owed.contains(id) && !self.only_repeats_cut(*id),
            hides_a_pickup: self.doubts.uncut.contains(id),
            rests_on_a_lost_word: self.rests_on_a_lost_word(*id),
            awaits_a_full_look: self.awaits_a_full_look(*id),
            awaits_own_look: self.awaits_own_look(*id),
            awaits_another_look: false,
            knows_a_link: self.knows_a_link(*id),
            vault: self.exposure_here(*id),
        };
        Evidence {
            targets: devices.iter().map(target).collect(),
            part: match self.local.intents.get(&lost) {
                // It can open no ticket of its owner's other device, so an admin does the rest.
                Some(intent)
                    if intent.stated && self.role(self.me) < Role::Admin && !self.can_cut(lost) =>
                {
                    Part::Bystander
                }
                Some(intent) => Part::Requester { is_stated: intent.stated },
                None if self.role(self.me) == Role::Admin => Part::Admin,
                None => Part::Bystander,
            },
            word: self.word_of(lost, devices),
            is_void: false,
            has_admin: self.acting_admins().next().is_some(),
            restored: self.restored_store(devices),
            suspect: self.suspect_store(devices),
            has_undecided: !self.undecided(lost).is_empty(),
            has_strangers: !self.strangers(lost).is_empty(),
            has_undated: false,
            credential: self.outstanding_credentials(devices).first().map(Into::into),
            absent: self.absent_witnesses(devices, wall),
            are_admins_strangers: self.are_admins_strangers(lost),
            unchecked: Vec::new(),
            exceptions: Vec::new(),
        }
    }
}

impl Space {
    /// How far a device's revocation has come, and what keeps it from advancing.
    pub(crate) fn judge_revocation(&self, state: &State, device: DeviceId) -> Revocation {
        let devices = state.revoked_with(device);
        let mut evidence = state.evidence(device, &devices, self.wall());
        evidence.unchecked = self.unchecked_of(state, device, &devices);
        evidence.exceptions = self.exceptions_of(&devices);
        let waiting = self.waits_since_look(state);
        for (target, id) in evidence.targets.iter_mut().zip(&devices) {
            target.awaits_another_look = waiting.as_ref().map_or(true, |it| it.contains_key(id));
            target.keys.holds_resurfaced |= self.has_left_a_record_for(state, *id);
        }
        evidence.has_undated = !self.undated_of(state, device).is_empty();
        evidence.is_void = self.has_lost_reach(state, device);
        evidence.has_strangers |= evidence.is_void;
        let verdict = evidence.judge();

        let (mut cut_offs, mut duties) = (self.revoker.cut_off_troubles(), self.duties.troubles());
        let is_cut_off = evidence.are_pickups_gone();
        let trouble = devices
            .iter()
            .find_map(|id| cut_offs.remove(id))
            .or_else(|| LATER_STEPS.iter().find_map(|it| duties.remove(it)).filter(|_| is_cut_off))
            .filter(|_| {
                !is_cut_off
                    || evidence.work_left().is_some()
                    || verdict.blocker() == Some(&Blocker::AnotherLook)
            });
        let awaited = |blocker: &Blocker| Awaited {
            blocker: match (blocker, state.bound_raised_by(&devices)) {
                (Blocker::CutOff, Some((before, now))) => Blocker::RaisedBound(before, now),
                _ => blocker.clone(),
            },
            trouble: trouble.clone().filter(|_| !matches!(blocker, Blocker::Credential(_))),
        };
        Revocation {
            device,
            stage: verdict.stage(),
            is_moved: evidence.is_moved(),
            waiting_for: verdict.blocker().map(awaited),
            exceptions: verdict.exceptions().to_vec(),
            hindrance: trouble.filter(|trouble| !trouble.is_waiting()),
            undecided: state.undecided(device),
        }
    }
}
