//! Which store holds which name, and who put it there, by the stores' logs.

use std::collections::{BTreeMap, HashMap};

use super::timeline::Timeline;
use crate::{
    record::{Fact, Id, Micros},
    trace::{DeviceNo, StoreNo},
};

/// The last put of one name on one store.
#[derive(Clone, Copy)]
pub(super) struct Put {
    pub at: Micros,
    pub by: Option<DeviceNo>,
    /// The last deletion of that name on that store, before the put or after it.
    deleted: Option<Micros>,
}

/// The stores' contents at one point in a record, as far as they bear on a revocation.
#[derive(Default)]
pub(super) struct Copies(HashMap<Id, BTreeMap<StoreNo, Put>>);

impl Copies {
    /// Moves on by one fact.
    pub fn follow(&mut self, t: Micros, fact: &Fact) {
        match *fact {
            Fact::Stored { store, by, name, .. } => {
                let copies = self.0.entry(name).or_default();
                let deleted = copies.get(&store).and_then(|copy| copy.deleted);
                copies.insert(store, Put { at: t, by, deleted });
            }
            Fact::Deleted { store, name } => {
                let never_put = Put { at: Micros::MIN, by: None, deleted: None };
                self.0.entry(name).or_default().entry(store).or_insert(never_put).deleted = Some(t);
            }
            Fact::Wiped { store } => self.0.values_mut().for_each(|held| _ = held.remove(&store)),
            _ => {}
        }
    }

    /// The stores that hold a name.
    pub fn held(&self, name: Id) -> impl Iterator<Item = (StoreNo, Put)> {
        let copies = self.0.get(&name).into_iter().flatten();
        copies.filter(|(_, copy)| copy.deleted < Some(copy.at)).map(|(store, copy)| (*store, *copy))
    }

    /// Says who put a copy, and when it was put and deleted.
    pub fn origin(&self, store: StoreNo, name: Id, timeline: &Timeline) -> String {
        let copy = self.0.get(&name).and_then(|copies| copies.get(&store));
        let Some(copy) = copy.filter(|copy| copy.at > Micros::MIN) else {
            return "the store logged no put of it".into();
        };
        let by = copy.by.map_or("no device".into(), |device| format!("device {device}"));
        let deleted =
            copy.deleted.map_or("never".into(), |t| format!("at {:.2} s", timeline.seconds(t)));
        format!("put by {by} at {:.2} s, deleted {deleted}", timeline.seconds(copy.at))
    }
}
