//! What a log should say of a space's stores and devices, found by comparing two looks at them.

use std::collections::BTreeMap;

use cranny_api::{
    Text,
    events::{DeviceChange, SpaceEvent, StoreChange},
};
use cranny_engine::Space;
use cranny_format::{DeviceId, enrolment::Role};

use crate::describe;

/// How a store has answered.
#[derive(Clone, Copy, PartialEq)]
enum Health {
    Sound,
    /// It failed at one look. A single failed request is no outage.
    Doubtful,
    Failing,
}

/// What the last look found. It holds no name but the stores' URLs.
pub struct Happenings {
    stores: BTreeMap<String, Health>,
    /// The role of each device that is in.
    devices: BTreeMap<DeviceId, Role>,
}

impl Happenings {
    /// Begins from how a space stands now.
    pub fn since_now(space: &Space) -> Self {
        let mut happenings = Self { stores: BTreeMap::new(), devices: BTreeMap::new() };
        happenings.look(space);
        happenings
    }

    /// Whether another look is due even if nothing changes.
    pub fn has_doubts(&self) -> bool {
        self.stores.values().any(|health| *health == Health::Doubtful)
    }

    /// What has happened since the last look.
    pub fn look(&mut self, space: &Space) -> Vec<SpaceEvent> {
        let mut events = self.look_at_stores(space);
        events.extend(self.look_at_devices(space));
        events
    }

    fn look_at_stores(&mut self, space: &Space) -> Vec<SpaceEvent> {
        let (mut before, mut events) = (std::mem::take(&mut self.stores), Vec::new());
        for store in space.status().stores {
            let (health, change) = match (before.remove(&store.url), store.trouble) {
                (None, None) => (Health::Sound, Some(StoreChange::Added)),
                (None, Some(_)) => (Health::Doubtful, Some(StoreChange::Added)),
                (Some(Health::Failing), None) => (Health::Sound, Some(StoreChange::Back)),
                (Some(_), None) => (Health::Sound, None),
                (Some(Health::Sound), Some(_)) => (Health::Doubtful, None),
                (Some(Health::Doubtful), Some(why)) => {
                    (Health::Failing, Some(StoreChange::Failing(Text(why))))
                }
                (Some(Health::Failing), Some(_)) => (Health::Failing, None),
            };
            events.extend(
                change.map(|change| SpaceEvent::Store { url: Text::of(&store.url), change }),
            );
            self.stores.insert(store.url, health);
        }
        let removed = |url| SpaceEvent::Store { url: Text(url), change: StoreChange::Removed };
        events.extend(before.into_keys().map(removed));
        events
    }

    fn look_at_devices(&mut self, space: &Space) -> Vec<SpaceEvent> {
        let mut events = Vec::new();
        for device in space.devices() {
            let change = match device.revoked {
                true => self.devices.remove(&device.id).map(|_| DeviceChange::Removed),
                false => match self.devices.insert(device.id, device.role) {
                    None => Some(DeviceChange::Joined(describe::role(device.role))),
                    Some(role) if role == device.role => None,
                    Some(_) => Some(DeviceChange::Became(describe::role(device.role))),
                },
            };
            events.extend(change.map(|change| SpaceEvent::Device {
                id: device.id.to_string(),
                name: describe::name_in(std::slice::from_ref(&device), device.id),
                change,
            }));
        }
        events
    }
}
