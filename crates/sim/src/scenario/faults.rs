//! What goes wrong with devices and stores.

use cranny_engine::StoreErrorKind;
use rand::{RngExt, seq::IndexedRandom};

use super::{Run, plan::one_of};
use crate::{Action, Lie, Node, SimStore, Verb};

#[derive(Clone, Copy, Debug)]
pub(super) enum Fault {
    Crash,
    Pause,
    Offline,
    ClockJump,
    /// Backs a device up or, if it has a backup, restores it.
    RestoreDevice,
    CloneDevice,
    /// A browser clears the storage that it has not promised to keep.
    Evict,
    Outage,
    /// A store answers nothing, so that its senders time out.
    Silence,
    /// A few of one device's puts and deletes fail, and land much later.
    LatePuts,
    Wipe,
    /// Backs a store up or, if it has a backup, restores it.
    RollBack,
    Corrupt,
    /// For a while, one device's downloads above some size are spoiled, from one store or from all.
    Proxy,
}

impl Run {
    /// Injects a fault, and describes it. `None` means that it does not apply just now.
    pub(super) fn inject(&mut self, fault: Fault) -> Option<String> {
        match fault {
            Fault::Crash => self.strike(crate::Fault::Crash),
            Fault::Pause => self.strike(crate::Fault::Pause),
            Fault::Offline => {
                let node = self.pick(|node| node.machine().is_online())?;
                let machine = node.machine().clone();
                machine.set_online(false);
                Some(format!("{node} for {:?}", self.later(move || machine.set_online(true))))
            }
            Fault::ClockJump => {
                let node = self.pick(|_| true)?;
                let seconds = one_of(&mut self.rng, &[-86_400 * 400, -3600, -30, 30, 86_400 * 400]);
                node.skew_clock(seconds);
                Some(format!("{node} by {seconds} s"))
            }
            Fault::RestoreDevice => {
                let node = self.pick(is_member)?;
                let Some(snapshot) = self.snapshots.remove(&node.machine().id()) else {
                    self.snapshots.insert(node.machine().id(), node.snapshot());
                    return Some(format!("{node} is backed up"));
                };
                node.restore(snapshot);
                node.start();
                Some(format!("{node} is restored"))
            }
            Fault::CloneDevice => {
                let node = self.pick(is_member).filter(|_| self.has_room())?;
                Some(format!("{node} to {}", self.cluster.clone_from(node.snapshot())))
            }
            Fault::Evict => {
                let node = self.pick(|node| is_member(node) && node.machine().may_be_evicted())?;
                node.evict();
                node.history().count("a browser's storage was evicted");
                Some(node.to_string())
            }
            Fault::Outage => self.start_outage(),
            Fault::Silence => {
                let store = self.pick_working_store()?;
                store.go_silent();
                Some(format!("store {} for {:?}", store.index(), self.later(move || store.start())))
            }
            Fault::LatePuts => self.delay_puts(),
            Fault::Proxy => self.spoil_downloads(),
            Fault::Wipe => self.fragile_store().map(|store| {
                store.wipe();
                format!("store {}", store.index())
            }),
            Fault::RollBack => self.fragile_store().map(|store| match self.backup.take() {
                Some(backup) => {
                    store.restore(backup);
                    format!("store {} is restored", store.index())
                }
                None => {
                    self.backup = Some(store.backup());
                    format!("store {} is backed up", store.index())
                }
            }),
            Fault::Corrupt => self.fragile_store().map(|store| {
                let names = store.backup().into_keys();
                names.filter(|_| self.rng.random_ratio(1, 4)).for_each(|name| store.corrupt(name));
                format!("store {}", store.index())
            }),
        }
    }

    /// Crashes or pauses a device, now or at one of its next steps.
    fn strike(&mut self, fault: crate::Fault) -> Option<String> {
        let node = self.pick(|node| node.machine().is_running() && node.fate().is_none())?;
        let steps = self.rng.random_ratio(3, 4).then(|| self.rng.random_range(0..30));
        match (steps, fault) {
            (Some(steps), _) => node.machine().fault_after(steps, fault),
            (None, crate::Fault::Crash) => node.crash(),
            (None, crate::Fault::Pause) => node.machine().pause(),
        }
        let name = node.to_string();
        let span = self.later(move || {
            if !node.state().away {
                node.revive();
            }
        });
        Some(format!("{name} after {steps:?} steps, for {span:?}"))
    }

    fn start_outage(&mut self) -> Option<String> {
        use StoreErrorKind::{Full, Refused, Throttled, Unreachable};
        let store = self.pick_working_store()?;
        let kind = one_of(&mut self.rng, &[Unreachable, Unreachable, Throttled, Full, Refused]);
        store.fail_with(kind);
        let index = store.index();
        Some(format!("store {index} is {kind:?} for {:?}", self.later(move || store.start())))
    }

    fn pick_working_store(&mut self) -> Option<SimStore> {
        self.world.stores().choose(&mut self.rng).filter(|it| it.is_up()).cloned()
    }

    fn delay_puts(&mut self) -> Option<String> {
        let node = self.pick(is_member)?;
        let (from, mut left) = (node.machine().id(), self.rng.random_range(1..8));
        let action =
            one_of(&mut self.rng, &[Action::Late, Action::Hold, Action::HoldReply, Action::Defer]);
        let rule = self.world.rule(action, move |request| {
            let caught = request.from == from && request.verb != Verb::Get && left > 0;
            left -= u32::from(caught);
            caught
        });
        Some(format!("{node}: {action:?} for {:?}", self.later(move || rule.release())))
    }

    fn spoil_downloads(&mut self) -> Option<String> {
        let (node, store) = (self.pick(is_member)?, self.pick_working_store()?.index());
        let (from, only) = (node.machine().id(), self.rng.random_bool(0.3).then_some(store));
        let lie = one_of(&mut self.rng, &[Lie::Page, Lie::Short, Lie::Flip]);
        let action = Action::LieAbove(lie, one_of(&mut self.rng, &[0, 300, 600, 1500, 4000]));
        let rule = self.world.rule(action, move |it| {
            (it.from, it.verb) == (from, Verb::Get) && only.is_none_or(|store| it.store == store)
        });
        Some(format!("{node}: {action:?} on {only:?} for {:?}", self.later(move || rule.release())))
    }

    /// The store that may lose data, if the space has others to make up for it.
    pub(super) fn fragile_store(&self) -> Option<SimStore> {
        let store = self.world.store(self.plan.fragile_store);
        (self.plan.setup.stores >= 3 && !store.is_destroyed()).then_some(store)
    }
}

fn is_member(node: &Node) -> bool {
    node.device().is_some() && node.fate().is_none() && !node.state().away
}
