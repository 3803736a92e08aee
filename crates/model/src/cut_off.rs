//! Two admins cut off one device while it moves its pickup, on three stale home stores.
//!
//! Each put, delete and get reaches any two of the stores, so the third may be out at any step.

use stateright::{Model, Property};

use crate::count_down;

/// For this many ticks after a put or a delete, a get may return the state before it. It is well
/// above the lease, since a long lease makes the device's own wait redundant.
pub(crate) const STALENESS: u8 = 4;
/// The read lease, in ticks.
pub(crate) const LEASE: u8 = 2;
/// Each pair of home stores, as a bit set.
pub(crate) const QUORUMS: [u8; 3] = [0b011, 0b101, 0b110];

const DISK: &str = "after cut off, the disk opens no pickup";
const CLIENT: &str = "after cut off, the client holds no lease";

/// The protocol, less the step in `without`.
pub struct CutOff {
    /// The step to leave out, if any.
    pub without: Option<Safeguard>,
}

/// A step that the cut-off depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// The revoker waits until deleted shares can no longer be served.
    StalenessWait,
    /// The revoker waits until the last lease has run out.
    LeaseWait,
    /// The revoker looks for a newly announced pickup.
    AnnouncementCheck,
    /// The device waits until its announcement can be seen.
    AnnouncementWait,
    /// The device looks for a notice before it writes new names to its disk.
    NoticeCheck,
}

/// The stores, the device and the admins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The old pickup and the new one.
    pickups: [Object; 2],
    notice: Object,
    announcement: Object,
    mover: Mover,
    lease: u8,
    revokers: [Revoker; 2],
}

/// One step. A `u8` is the set of stores that take part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Every timer counts down.
    Tick,
    /// The device sees a majority of its shares.
    RenewLease,
    /// The device takes the next step in moving its pickup.
    Move(u8),
    /// An admin takes its next step.
    Revoke(usize, u8),
}

/// The copies of one object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Object {
    stored: u8,
    /// For each store, how long it may still answer as it did before its latest change.
    stale_for: [u8; 3],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Mover {
    #[default]
    Idle,
    Announced,
    SharesPut(u8),
    /// The disk now has the names of the new pickup too.
    Moved,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Revoker {
    #[default]
    Idle,
    MustDelete(usize),
    Waiting(usize, u8),
    CutOff,
}

impl Object {
    pub(crate) fn set(&mut self, stored: u8) {
        for (store, stale_for) in self.stale_for.iter_mut().enumerate() {
            if (stored ^ self.stored) & 1 << store != 0 {
                *stale_for = STALENESS;
            }
        }
        self.stored = stored;
    }

    /// The stores that may serve it.
    pub(crate) fn may_show(self) -> u8 {
        self.stored | self.stale()
    }

    /// Whether some store among `asked` must serve it.
    pub(crate) fn must_show(self, asked: u8) -> bool {
        self.stored & !self.stale() & asked != 0
    }

    fn stale(self) -> u8 {
        self.stale_for.iter().rev().fold(0, |set, ticks| set << 1 | u8::from(*ticks > 0))
    }

    pub(crate) fn tick(&mut self) {
        self.stale_for.iter_mut().for_each(count_down);
    }
}

impl State {
    fn disk_opens_a_pickup(&self) -> bool {
        let named = if self.mover == Mover::Moved { 2 } else { 1 };
        self.pickups[..named].iter().any(|pickup| pickup.may_show().count_ones() >= 2)
    }

    fn is_cut_off(&self) -> bool {
        self.revokers.contains(&Revoker::CutOff)
    }

    fn tick(&mut self) {
        let others = [&mut self.notice, &mut self.announcement];
        self.pickups.iter_mut().chain(others).for_each(Object::tick);
        count_down(&mut self.lease);
        if let Mover::SharesPut(wait) = &mut self.mover {
            count_down(wait);
        }
        for revoker in &mut self.revokers {
            if let Revoker::Waiting(_, wait) = revoker {
                count_down(wait);
            }
        }
    }
}

impl CutOff {
    fn keeps(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn wait(&self, safeguard: Safeguard, ticks: u8) -> u8 {
        if self.keeps(safeguard) { ticks } else { 0 }
    }

    fn move_pickup(&self, state: &mut State, stores: u8) -> Option<()> {
        let sees_notice = self.keeps(Safeguard::NoticeCheck) && state.notice.must_show(stores);
        state.mover = match state.mover {
            Mover::Idle => {
                state.announcement.set(stores);
                Mover::Announced
            }
            Mover::Announced => {
                state.pickups[1].set(0b111);
                Mover::SharesPut(self.wait(Safeguard::AnnouncementWait, STALENESS))
            }
            Mover::SharesPut(0) if !sees_notice => Mover::Moved,
            _ => return None,
        };
        Some(())
    }

    fn revoke(&self, state: &mut State, admin: usize, stores: u8) -> Option<()> {
        let sees_announcement =
            self.keeps(Safeguard::AnnouncementCheck) && state.announcement.must_show(stores);
        state.revokers[admin] = match state.revokers[admin] {
            Revoker::Idle => {
                state.notice.set(state.notice.stored | stores);
                Revoker::MustDelete(0)
            }
            Revoker::MustDelete(index) => {
                let pickup = &mut state.pickups[index];
                pickup.set(pickup.stored & !stores);
                let staleness = self.wait(Safeguard::StalenessWait, STALENESS);
                Revoker::Waiting(index, staleness + self.wait(Safeguard::LeaseWait, LEASE))
            }
            Revoker::Waiting(0, 0) if sees_announcement => Revoker::MustDelete(1),
            Revoker::Waiting(_, 0) => Revoker::CutOff,
            _ => return None,
        };
        Some(())
    }
}

impl Model for CutOff {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.pickups[0].stored = 0b111;
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Tick, Action::RenewLease]);
        for stores in QUORUMS {
            actions.extend([
                Action::Move(stores),
                Action::Revoke(0, stores),
                Action::Revoke(1, stores),
            ]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Tick => state.tick(),
            Action::RenewLease => state.lease = state.disk_opens_a_pickup().then_some(LEASE)?,
            Action::Move(stores) => self.move_pickup(&mut state, stores)?,
            Action::Revoke(admin, stores) => self.revoke(&mut state, admin, stores)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(DISK, |_, s| !(s.is_cut_off() && s.disk_opens_a_pickup())),
            Property::<Self>::always(CLIENT, |_, s| !(s.is_cut_off() && s.lease > 0)),
            Property::<Self>::sometimes("a device that moved is cut off", |_, s| {
                s.is_cut_off() && s.mover == Mover::Moved
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check;

    #[test]
    fn the_protocol_keeps_its_promises() {
        check::holds(CutOff { without: None });
    }

    #[test]
    fn every_safeguard_is_needed() {
        for (safeguard, promise) in [
            (Safeguard::StalenessWait, DISK),
            (Safeguard::LeaseWait, CLIENT),
            (Safeguard::AnnouncementCheck, DISK),
            (Safeguard::AnnouncementWait, DISK),
            (Safeguard::NoticeCheck, DISK),
        ] {
            println!("without {safeguard:?}:");
            check::breaks(CutOff { without: Some(safeguard) }, promise);
        }
    }
}
