//! Two admins each revoke a different device, through to `done`, while a third device writes.
//!
//! The stores appear as one, whose answers are stale. Admin 0 revokes thief 0, and admin 1 thief 1.
//! Each thief holds the key of every epoch that does not exclude it. One blob stands for old data.

use stateright::{Model, Property};

use crate::count_down;

/// For this many ticks after a put or a delete, a get may return the state before it.
const STALENESS: u8 = 1;
/// The part of the epoch lease in which an acknowledgement needs no further look, in ticks. A put that
/// is sent later in the lease is the same here as one that lands late.
const LEASE: u8 = 2;
/// The first epoch, a fork of two, and a merge by each admin.
const EPOCHS: usize = 5;
/// The writer's index among the devices, after the admins.
const WRITER: usize = 2;

const KEPT: &str = "no saved write and no old data is lost";
const DONE: &str = "after done, the thief can fetch no saved write and no old data";

/// The protocol, less the step in `without`.
pub struct Rotation {
    /// The step to leave out, if any.
    pub without: Option<Safeguard>,
}

/// A step that a rotation depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// An epoch closes only once every lease on it has run out.
    DrainLease,
    /// The drain also waits for a stale view of the commit, and of the last write.
    DrainStaleness,
    /// A write that outlasted its lease is checked again before it counts as saved.
    Recheck,
    /// Nothing is written or moved into an epoch that a known thief holds.
    AvoidExposed,
    /// The move puts the new copy before it deletes the old.
    CopyFirst,
    /// `done` waits until deleted objects can no longer be served.
    StalenessWait,
}

/// The store and the devices. Sets of epochs and of thieves are bit sets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    epochs: Vec<Epoch>,
    devices: [Device; 3],
    write: Write,
    /// The thieves whose revocation was reported done.
    done: u8,
}

/// One step, by the device that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Every timer counts down.
    Tick,
    /// A device looks for grants. Of the commits that are too recent to be sure of, it sees these.
    RenewLease(usize, u8),
    /// An admin draws an epoch key and puts the grants.
    Grant(usize),
    /// An admin puts its commit.
    Commit(usize),
    /// An admin scans the logs below its highest epoch, and archives them there.
    Close(usize),
    /// An admin copies the blob into its highest epoch.
    Copy(usize),
    /// An admin deletes everything below its highest epoch.
    Clear(usize),
    /// An admin reports its revocation done.
    Done(usize),
    /// The writer takes its next step.
    Write,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Epoch {
    ancestors: u8,
    depth: u8,
    excluded: u8,
    /// The admin that has yet to commit it.
    drafter: Option<usize>,
    /// The ticks for which its commit may go unseen.
    unseen_for: u8,
    drain_for: u8,
    /// Whether a closing here covers its ancestors.
    closed_below: bool,
    /// Whether its log or its closing holds the write.
    write: bool,
    write_unseen_for: u8,
    blob: bool,
    cleared: bool,
    /// The ticks for which data that was cleared may still be served.
    lingers_for: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Device {
    known: u8,
    lease: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Write {
    #[default]
    Queued,
    /// Sent to an epoch, with what is left of the lease at that time.
    Sent(usize, u8),
    /// Landed too late, and waits for a lease that began after it.
    Late(usize),
    Saved,
}

fn members(set: u8) -> impl Iterator<Item = usize> {
    (0..EPOCHS).filter(move |index| set & 1 << index != 0)
}

impl State {
    /// The highest epoch that a device knows, if it holds a lease.
    fn top(&self, device: usize) -> Option<usize> {
        let Device { known, lease } = self.devices[device];
        members(known).max_by_key(|&index| (self.epochs[index].depth, index)).filter(|_| lease > 0)
    }

    fn known_thieves(&self, device: usize) -> u8 {
        let own = if device == WRITER { 0 } else { 1 << device };
        members(self.devices[device].known)
            .fold(own, |set, index| set | self.epochs[index].excluded)
    }

    /// The epochs that match.
    fn set_of(&self, matches: impl Fn(&Epoch) -> bool) -> u8 {
        self.epochs.iter().rev().fold(0, |set, epoch| set << 1 | u8::from(matches(epoch)))
    }

    fn tick(&mut self) {
        for epoch in &mut self.epochs {
            let Epoch { unseen_for, drain_for, write_unseen_for, lingers_for, .. } = epoch;
            [unseen_for, drain_for, write_unseen_for, lingers_for].into_iter().for_each(count_down);
        }
        self.devices.iter_mut().for_each(|device| count_down(&mut device.lease));
        if let Write::Sent(_, lease) = &mut self.write {
            count_down(lease);
        }
    }

    fn renew_lease(&mut self, device: usize, recent: u8) {
        let seen = recent | self.set_of(|epoch| epoch.drafter.is_none() && epoch.unseen_for == 0);
        let known = members(seen).fold(seen, |set, index| set | self.epochs[index].ancestors);
        self.devices[device] = Device { known: self.devices[device].known | known, lease: LEASE };
    }

    fn grant(&mut self, admin: usize) -> Option<()> {
        let (top, ancestors) = (self.top(admin)?, self.devices[admin].known);
        let (highest, excluded) = (self.epochs[top], self.known_thieves(admin));
        let needed = highest.excluded != excluded || highest.ancestors | 1 << top != ancestors;
        let drafter = Some(admin);
        let able = self.epochs.len() < EPOCHS && self.set_of(|e| e.drafter == drafter) == 0;
        let epoch =
            Epoch { ancestors, depth: highest.depth + 1, excluded, drafter, ..Epoch::default() };
        (needed && able).then(|| self.epochs.push(epoch))
    }

    fn close_below(&mut self, top: usize) -> Option<()> {
        if self.epochs[top].drain_for > 0 {
            return None;
        }
        let visible = self.set_of(|epoch| epoch.write && epoch.write_unseen_for == 0);
        let epoch = &mut self.epochs[top];
        if !std::mem::replace(&mut epoch.closed_below, true) {
            epoch.write |= visible & epoch.ancestors != 0;
        }
        Some(())
    }

    fn thief_can_fetch(&self, thief: usize) -> bool {
        let held = self.epochs.iter().filter(|epoch| epoch.excluded & 1 << thief == 0);
        // A put that lands late is readable until its writer deletes it. That is a stated limit.
        let saved = self.write == Write::Saved;
        held.into_iter().any(|epoch| epoch.blob || epoch.lingers_for > 0 || (epoch.write && saved))
    }
}

impl Rotation {
    fn keeps(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    /// The epoch into which a device may put data now.
    fn writable(&self, state: &State, device: usize) -> Option<usize> {
        let exposed = |top: usize| state.epochs[top].excluded != state.known_thieves(device);
        state.top(device).filter(|&top| !(exposed(top) && self.keeps(Safeguard::AvoidExposed)))
    }

    fn commit(&self, state: &mut State, admin: usize) -> Option<()> {
        let index = state.epochs.iter().position(|epoch| epoch.drafter == Some(admin))?;
        // The protocol waits for LEASE + 2 * STALENESS. A timer here ends on a tick rather than just
        // after it, so two ticks fewer must do, and then no part of the wait can be spared.
        let drain_for = (LEASE - 1) * u8::from(self.keeps(Safeguard::DrainLease))
            + (2 * STALENESS - 1) * u8::from(self.keeps(Safeguard::DrainStaleness));
        let epoch = &mut state.epochs[index];
        *epoch = Epoch { drafter: None, unseen_for: STALENESS, drain_for, ..*epoch };
        state.devices[admin].known |= 1 << index;
        Some(())
    }

    /// The epoch into which an admin may move what lies below.
    fn destination(&self, state: &State, admin: usize) -> Option<usize> {
        self.writable(state, admin).filter(|&top| state.epochs[top].closed_below)
    }

    fn copy(&self, state: &mut State, admin: usize) -> Option<()> {
        let top = self.destination(state, admin)?;
        state.epochs[top].blob |= state.set_of(|e| e.blob) & state.epochs[top].ancestors != 0;
        Some(())
    }

    fn clear(&self, state: &mut State, admin: usize) -> Option<()> {
        let top = state.epochs[self.destination(state, admin)?];
        if !top.blob && self.keeps(Safeguard::CopyFirst) {
            return None;
        }
        for index in members(top.ancestors) {
            let epoch = &mut state.epochs[index];
            if !epoch.cleared {
                let lingers_for = if epoch.write || epoch.blob { STALENESS } else { 0 };
                *epoch = Epoch { write: false, blob: false, cleared: true, lingers_for, ..*epoch };
            }
        }
        Some(())
    }

    fn done(&self, state: &mut State, admin: usize) -> Option<()> {
        state.top(admin)?;
        let waits = self.keeps(Safeguard::StalenessWait);
        let unfinished = state.set_of(|epoch| {
            epoch.excluded & 1 << admin == 0 && (!epoch.cleared || (waits && epoch.lingers_for > 0))
        });
        (unfinished & state.devices[admin].known == 0).then(|| state.done |= 1 << admin)
    }

    fn write(&self, state: &mut State) -> Option<()> {
        state.write = match state.write {
            Write::Queued => {
                Write::Sent(self.writable(state, WRITER)?, state.devices[WRITER].lease)
            }
            Write::Sent(index, lease) => {
                state.epochs[index].write = true;
                state.epochs[index].write_unseen_for = STALENESS;
                if lease > 0 || !self.keeps(Safeguard::Recheck) {
                    Write::Saved
                } else {
                    state.devices[WRITER].lease = 0;
                    Write::Late(index)
                }
            }
            Write::Late(index) if self.writable(state, WRITER)? == index => Write::Saved,
            Write::Late(index) => {
                state.epochs[index].write = false;
                Write::Queued
            }
            Write::Saved => return None,
        };
        Some(())
    }
}

impl Model for Rotation {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let epochs = vec![Epoch { blob: true, closed_below: true, ..Epoch::default() }];
        vec![State { epochs, devices: [Device { known: 1, lease: 0 }; 3], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, Write]);
        let recent = state.set_of(|epoch| epoch.unseen_for > 0);
        for seen in (0..=recent).filter(|seen| seen & !recent == 0) {
            actions.extend((0..=WRITER).map(|device| RenewLease(device, seen)));
        }
        for admin in 0..WRITER {
            actions.extend([Grant, Commit, Close, Copy, Clear, Done].map(|step| step(admin)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Tick => state.tick(),
            Action::RenewLease(device, recent) => state.renew_lease(device, recent),
            Action::Grant(admin) => state.grant(admin)?,
            Action::Commit(admin) => self.commit(&mut state, admin)?,
            Action::Close(admin) => state.close_below(self.writable(&state, admin)?)?,
            Action::Copy(admin) => self.copy(&mut state, admin)?,
            Action::Clear(admin) => self.clear(&mut state, admin)?,
            Action::Done(admin) => self.done(&mut state, admin)?,
            Action::Write => self.write(&mut state)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(KEPT, |_, state| {
                // Nobody reads the log of an epoch that has been cleared.
                let write_kept = state.set_of(|epoch| epoch.write && !epoch.cleared) != 0;
                state.set_of(|epoch| epoch.blob) != 0 && (write_kept || state.write != Write::Saved)
            }),
            Property::<Self>::always(DONE, |_, state| {
                members(state.done).all(|thief| !state.thief_can_fetch(thief))
            }),
            Property::<Self>::sometimes("both revocations are done after a fork", |_, state| {
                let forked = state.set_of(|epoch| epoch.depth == 1).count_ones() == 2;
                forked && state.done == 0b11 && state.write == Write::Saved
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
        check::holds(Rotation { without: None });
    }

    #[test]
    fn every_safeguard_is_needed() {
        for (safeguard, promise) in [
            (Safeguard::DrainLease, KEPT),
            (Safeguard::DrainStaleness, KEPT),
            (Safeguard::Recheck, KEPT),
            (Safeguard::AvoidExposed, DONE),
            (Safeguard::CopyFirst, KEPT),
            (Safeguard::StalenessWait, DONE),
        ] {
            println!("without {safeguard:?}:");
            check::breaks(Rotation { without: Some(safeguard) }, promise);
        }
    }
}
