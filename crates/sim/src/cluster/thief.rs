//! What a thief does with a device.

use std::time::Duration;

use bytes::Bytes;
use cranny_crack::{Loot, Reach, Report, Vandalism, crack, spoil_card, vandalise};
use cranny_engine::{Connector, Disk, Traffic};
use cranny_format::Name;
use futures::FutureExt;

use super::{Node, history::Strike};
use crate::{Process, StoreProfile, World, Xray, world::Hindsight};

impl Node {
    /// Takes the device's live keys, or follows those taken earlier as far as they now lead.
    ///
    /// It takes no time and sends no request, so tests also use it to learn names.
    pub fn steal_keys(&self) -> Option<Loot> {
        self.note_anchor();
        let device = self.id();
        let anchor = self.history().anchors.get(&device)?.last()?.clone();
        let earlier = self.history().cases.entry(device).or_default().loot.take();
        let mut loot = earlier.unwrap_or_else(|| Loot::new(anchor));
        let copy = self.machine().copy_disk();
        crack_at_once(self.world(), &mut loot, Some(&copy), Reach::Keys);
        self.history().cases.entry(device).or_default().loot = Some(loot.clone());
        Some(loot)
    }

    /// Notes that a thief uses this device: its `done` must cover every device that it enrolled.
    pub fn mark_stolen(&self) {
        let (device, mut history) = (self.id(), self.history());
        let honest = history.sponsors.keys().copied().collect();
        let case = history.cases.entry(device).or_default();
        if case.stolen.is_none() {
            (case.stolen, case.stolen_at) = (Some(honest), self.world().wall());
        }
    }

    /// Spoils what the device's live keys can name, from a machine of the thief's own.
    pub async fn vandalise(&self, plan: Vandalism) {
        let Some(loot) = self.steal_keys() else { return };
        let thief = self.begin_strike();
        vandalise(&loot, &thief, plan).await;
        if let Some(stub) = self.machine().with_disk(|disk| disk.stubs.live.clone()) {
            spoil_card(&stub, &[loot], &thief).await;
        }
        self.end_strike(&thief);
    }

    /// Puts or deletes one control object on every store, as a thief with the device's keys.
    pub async fn tamper(&self, name: Name, bytes: Option<Bytes>) {
        self.steal_keys();
        let thief = self.begin_strike();
        for store in self.world().stores().iter().map(|store| thief.connect(&store.spec())) {
            let outcome = match bytes.clone() {
                Some(bytes) => store.put(name, bytes, Traffic::Control).await,
                None => store.delete(name, Traffic::Control).await,
            };
            outcome.expect("the stores are up");
        }
        self.end_strike(&thief);
    }

    pub(super) fn end_strike(&self, thief: &Process) {
        let profiles = self.world().stores().into_iter().map(|store| store.profile());
        // A request that failed may still land.
        let delay = |it: StoreProfile| {
            it.staleness + if it.failure_chance > 0.0 { it.lateness } else { Duration::ZERO }
        };
        let shown_at = profiles.map(|profile| self.world().now() + delay(profile)).max();
        let mut history = self.history();
        let strike = history.strikes.iter_mut().find(|it| it.from == thief.machine().id());
        strike.expect("it has begun").shown_at = shown_at;
    }

    pub(super) fn begin_strike(&self) -> Process {
        let process = self.world().add_machine().boot();
        let (from, keys_of, at) = (process.machine().id(), self.id(), self.world().now());
        self.history().strikes.push(Strike {
            from,
            keys_of,
            at,
            shown_at: None,
            only_borrows: false,
        });
        process
    }
}

/// Runs the cracker against every state that the stores could serve at this instant.
pub(crate) fn crack_at_once(
    world: &World,
    loot: &mut Loot,
    disk: Option<&dyn Disk>,
    reach: Reach,
) -> Report {
    crack_through(&Xray(world.clone()), loot, disk, reach)
}

/// Adds every key and name that a thief could have read at any moment after `since`.
pub(crate) fn eavesdrop(world: &World, loot: &mut Loot, since: Duration) {
    crack_through(&Hindsight(world.clone(), since), loot, None, Reach::Keys);
}

fn crack_through(
    stores: &dyn Connector,
    loot: &mut Loot,
    disk: Option<&dyn Disk>,
    reach: Reach,
) -> Report {
    let mut walk = Box::pin(tokio::task::unconstrained(crack(loot, stores, disk, reach)));
    loop {
        // The walk yields now and then for fairness, but never waits.
        if let Some(report) = walk.as_mut().now_or_never() {
            return report;
        }
    }
}
