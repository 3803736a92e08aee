//! Counts one device's requests by the class of their objects.

use std::{
    collections::{BTreeMap, HashMap},
    mem,
    sync::{Arc, LazyLock},
};

use cranny_engine::{Space, Traffic};
use cranny_format::{Name, enrolment};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::is_attentive;
use crate::record::{self, Id, Micros};

/// The class of every name that this process has derived.
static CLASSES: LazyLock<Mutex<HashMap<Id, &'static str>>> = LazyLock::new(Mutex::default);

/// What a device is doing in some second. The first that applies counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It relays news.
    Relay,
    /// It is an admin.
    Admin,
    /// It wrote within the last minute.
    Writer,
    /// It only follows.
    Reader,
    /// It moves, clears or repairs old data. Those requests count here, beside its other role.
    Mover,
}

/// What a request asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Verb {
    Get,
    Put,
    Delete,
}

/// Some requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Count {
    /// How many were sent.
    pub requests: u64,
    /// How many of them carried an object.
    pub objects: u64,
    /// The bytes of those.
    pub bytes: u64,
}

/// The requests of some devices in some seconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts {
    /// The seconds spent in each role, summed over the devices.
    pub device_seconds: BTreeMap<Role, u64>,
    /// By the class of the object.
    pub classes: BTreeMap<String, BTreeMap<Verb, BTreeMap<Role, Count>>>,
    /// By the store's URL.
    pub stores: BTreeMap<String, u64>,
}

/// What one device has sent since it was last read.
pub(crate) struct Meter(Mutex<Unread>);

#[derive(Default)]
struct Unread {
    /// By class, verb and whether it was a mover's.
    classes: BTreeMap<(&'static str, Verb, bool), Count>,
    stores: BTreeMap<Arc<str>, u64>,
    wrote_at: Option<Micros>,
}

impl Meter {
    /// Names that were derived before the process's first meter have no class.
    pub fn new() -> Self {
        cranny_format::names::watch(|name, class| {
            CLASSES.lock().insert(record::id(&name.0), class);
        });
        Self(Mutex::default())
    }

    /// Counts a request.
    pub fn sent(&self, store: &Arc<str>, verb: Verb, name: Name, traffic: Traffic) {
        self.add(verb, name, traffic, Count { requests: 1, ..Count::default() });
        *self.0.lock().stores.entry(store.clone()).or_default() += 1;
    }

    /// Counts the object that a request carried.
    pub fn carried(&self, verb: Verb, name: Name, traffic: Traffic, bytes: usize) {
        self.add(verb, name, traffic, Count { requests: 0, objects: 1, bytes: bytes as u64 });
    }

    /// Notes that the device's user has written.
    pub fn wrote(&self, t: Micros) {
        self.0.lock().wrote_at = Some(t);
    }

    /// Moves the requests of the second that ends at `t` to `counts`.
    pub fn read_second(&self, space: &Space, t: Micros, counts: &mut Counts) {
        let (classes, stores, wrote_at) = {
            let unread = &mut *self.0.lock();
            (mem::take(&mut unread.classes), mem::take(&mut unread.stores), unread.wrote_at)
        };
        let role = match space.role() {
            _ if space.is_relaying() => Role::Relay,
            enrolment::Role::Admin => Role::Admin,
            _ if is_attentive(wrote_at.as_slice(), t) => Role::Writer,
            _ => Role::Reader,
        };
        if space.check_running().is_ok() {
            *counts.device_seconds.entry(role).or_default() += 1;
        }
        if classes.keys().any(|(.., moves)| *moves) {
            *counts.device_seconds.entry(Role::Mover).or_default() += 1;
        }
        for ((class, verb, moves), count) in classes {
            counts.cell(class, verb, if moves { Role::Mover } else { role }).add(count);
        }
        for (store, requests) in stores {
            *counts.stores.entry(store.to_string()).or_default() += requests;
        }
    }

    fn add(&self, verb: Verb, name: Name, traffic: Traffic, count: Count) {
        let class = CLASSES.lock().get(&record::id(&name.0)).copied().unwrap_or("other");
        self.0
            .lock()
            .classes
            .entry((class, verb, traffic >= Traffic::Move))
            .or_default()
            .add(count);
    }
}

impl Count {
    pub(super) fn add(&mut self, more: Self) {
        self.requests += more.requests;
        self.objects += more.objects;
        self.bytes += more.bytes;
    }
}

impl Counts {
    pub(super) fn add(&mut self, more: &Self) {
        for (role, seconds) in &more.device_seconds {
            *self.device_seconds.entry(*role).or_default() += seconds;
        }
        for (class, verb, roles) in more.rows() {
            roles.iter().for_each(|(role, count)| self.cell(class, verb, *role).add(*count));
        }
        for (store, requests) in &more.stores {
            *self.stores.entry(store.clone()).or_default() += requests;
        }
    }

    pub(super) fn rows(&self) -> impl Iterator<Item = (&str, Verb, &BTreeMap<Role, Count>)> {
        self.classes.iter().flat_map(|(class, verbs)| {
            verbs.iter().map(move |(verb, roles)| (class.as_str(), *verb, roles))
        })
    }

    fn cell(&mut self, class: &str, verb: Verb, role: Role) -> &mut Count {
        let verbs = self.classes.entry(class.to_owned()).or_default();
        verbs.entry(verb).or_default().entry(role).or_default()
    }
}
