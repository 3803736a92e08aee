//! A card cuts off a device that joins a space and then moves its pickup twice, on stale stores.
//!
//! The card has three stores of its own, and the space three homes. Each request reaches any two. The
//! device tells the card's stores of nothing but the join, as if they were out from then on.

use stateright::{Model, Property};

use crate::{
    count_down,
    cut_off::{LEASE, Object, QUORUMS, STALENESS},
};

const PICKUPS: usize = 3;
/// The stores that a change reaches. Each object has one such change, so any pair stands for all.
const WRITTEN: u8 = QUORUMS[0];

const DISK: &str = "once the card is through, the disk opens no pickup";
const CLIENT: &str = "once the card is through, the client holds no lease";

/// The protocol, less the step in `without`.
pub struct CardUse {
    /// The step to leave out, if any.
    pub without: Option<Safeguard>,
}

/// A step that a card's cut-off depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A joiner waits until its record can be seen.
    RecordWait,
    /// A joiner looks for the card's notice before it writes its anchor.
    NoticeCheck,
    /// A mover waits until its trail can be seen.
    TrailWait,
    /// A mover fetches its old pickup again before it writes its anchor.
    OldPickupCheck,
    /// The card reads its log again once its notice can be seen.
    NoticeWait,
    /// The card waits until deleted shares can no longer be served.
    StalenessWait,
    /// The card then looks for a trail to a later pickup.
    TrailCheck,
    /// The card waits until the last lease has run out.
    LeaseWait,
}

/// The stores, the device and the card.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pickups: [Object; PICKUPS],
    /// What tells the card of each pickup: a record for the first, and a trail for the others.
    leads: [Object; PICKUPS],
    notice: Object,
    /// How many pickups the disk or a backup of it names.
    named: usize,
    device: Device,
    lease: u8,
    card: Card,
}

/// One step. A `u8` is the set of stores that a read asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Every timer counts down.
    Tick,
    /// The device sees a majority of its shares.
    RenewLease,
    /// The device takes the next step towards its next pickup.
    Device(u8),
    /// The card takes its next step, and with `true` sees even what a store may still hide.
    Card(u8, bool),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Device {
    #[default]
    Idle,
    HalfWay,
    Waiting(u8),
}

/// A `usize` is the pickup that it is dealing with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Card {
    #[default]
    Unused,
    /// It is about to look for the lead to this pickup.
    Looking(usize, u8),
    Deleting(usize),
    Outwaiting(u8),
    Through,
}

impl State {
    fn opens(&self, pickup: usize) -> bool {
        self.pickups[pickup].may_show().count_ones() >= 2
    }

    fn disk_opens_a_pickup(&self) -> bool {
        (0..self.named).any(|pickup| self.opens(pickup))
    }

    fn tick(&mut self) {
        let objects = self.pickups.iter_mut().chain(&mut self.leads).chain([&mut self.notice]);
        objects.for_each(Object::tick);
        count_down(&mut self.lease);
        if let Device::Waiting(wait) = &mut self.device {
            count_down(wait);
        }
        if let Card::Looking(_, wait) | Card::Outwaiting(wait) = &mut self.card {
            count_down(wait);
        }
    }
}

impl CardUse {
    fn keeps(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn wait(&self, safeguard: Safeguard, ticks: u8) -> u8 {
        if self.keeps(safeguard) { ticks } else { 0 }
    }

    fn make_pickup(&self, state: &mut State, stores: u8) -> Option<()> {
        let new = Some(state.named).filter(|it| *it < PICKUPS)?;
        state.device = match state.device {
            Device::Idle => {
                state.pickups[new].set(0b111);
                Device::HalfWay
            }
            Device::HalfWay => {
                state.leads[new].set(WRITTEN);
                let wait = if new == 0 { Safeguard::RecordWait } else { Safeguard::TrailWait };
                Device::Waiting(self.wait(wait, STALENESS))
            }
            Device::Waiting(0) => {
                let stops = match new {
                    0 => self.keeps(Safeguard::NoticeCheck) && state.notice.must_show(stores),
                    _ => self.keeps(Safeguard::OldPickupCheck) && !state.opens(new - 1),
                };
                state.named = (!stops).then_some(new + 1)?;
                Device::Idle
            }
            Device::Waiting(_) => return None,
        };
        Some(())
    }

    fn use_card(&self, state: &mut State, stores: u8, is_lucky: bool) -> Option<()> {
        state.card = match state.card {
            Card::Unused => {
                state.notice.set(WRITTEN);
                Card::Looking(0, self.wait(Safeguard::NoticeWait, STALENESS))
            }
            Card::Looking(pickup, wait) => {
                let looks = pickup == 0 || self.keeps(Safeguard::TrailCheck);
                let shows =
                    |it: &Object| it.must_show(stores) || is_lucky && it.may_show() & stores != 0;
                match looks && state.leads.get(pickup).is_some_and(shows) {
                    true => Card::Deleting(pickup),
                    false if wait == 0 => Card::Outwaiting(self.wait(Safeguard::LeaseWait, LEASE)),
                    false => return None,
                }
            }
            Card::Deleting(pickup) => {
                state.pickups[pickup].set(0b111 & !WRITTEN);
                Card::Looking(pickup + 1, self.wait(Safeguard::StalenessWait, STALENESS))
            }
            Card::Outwaiting(0) => Card::Through,
            Card::Outwaiting(_) | Card::Through => return None,
        };
        Some(())
    }
}

impl Model for CardUse {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Tick, Action::RenewLease]);
        for stores in QUORUMS {
            actions.push(Action::Device(stores));
            actions.extend([false, true].map(|is_lucky| Action::Card(stores, is_lucky)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Tick => state.tick(),
            Action::RenewLease => state.lease = state.disk_opens_a_pickup().then_some(LEASE)?,
            Action::Device(stores) => self.make_pickup(&mut state, stores)?,
            Action::Card(stores, is_lucky) => self.use_card(&mut state, stores, is_lucky)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(DISK, |_, s| {
                !(s.card == Card::Through && s.disk_opens_a_pickup())
            }),
            Property::<Self>::always(CLIENT, |_, s| !(s.card == Card::Through && s.lease > 0)),
            Property::<Self>::sometimes("a device that moved twice is cut off", |_, s| {
                s.card == Card::Through && s.named == PICKUPS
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
        check::holds(CardUse { without: None });
    }

    #[test]
    fn every_safeguard_is_needed() {
        for (safeguard, promise) in [
            (Safeguard::RecordWait, DISK),
            (Safeguard::NoticeCheck, DISK),
            (Safeguard::TrailWait, DISK),
            (Safeguard::OldPickupCheck, DISK),
            (Safeguard::NoticeWait, DISK),
            (Safeguard::StalenessWait, DISK),
            (Safeguard::TrailCheck, DISK),
            (Safeguard::LeaseWait, CLIENT),
        ] {
            println!("without {safeguard:?}:");
            check::breaks(CardUse { without: Some(safeguard) }, promise);
        }
    }
}
