//! What a thief does with a device.

use cranny_crack::{Loot, Reach, Report, Vandalism, crack, vandalise};
use cranny_engine::Disk;
use futures::FutureExt;

use super::{Node, history::Strike};
use crate::{World, Xray};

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
        history.cases.entry(device).or_default().stolen.get_or_insert(honest);
    }

    /// Spoils what the device's live keys can name, from a machine of the thief's own.
    pub async fn vandalise(&self, plan: Vandalism) {
        let Some(loot) = self.steal_keys() else { return };
        let process = self.world().add_machine().boot();
        let strike = Strike {
            from: process.machine().id(),
            keys_of: self.id(),
            at: self.world().now(),
            blobs: plan.blobs,
            pickups: plan.pickups,
        };
        self.history().strikes.push(strike);
        vandalise(&loot, &process, plan).await;
    }
}

/// Runs the cracker against every state that the stores could serve at this instant.
pub(crate) fn crack_at_once(
    world: &World,
    loot: &mut Loot,
    disk: Option<&dyn Disk>,
    reach: Reach,
) -> Report {
    let stores = Xray(world.clone());
    let mut walk = Box::pin(tokio::task::unconstrained(crack(loot, &stores, disk, reach)));
    loop {
        // The walk yields now and then for fairness, but never waits.
        if let Some(report) = walk.as_mut().now_or_never() {
            return report;
        }
    }
}
