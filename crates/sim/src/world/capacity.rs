//! Bottlenecks that requests pass: one machine's processors, one uplink, or a store's line and connections.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;

use super::World;

#[derive(Default)]
pub(super) struct Capacity {
    /// How long each request holds the bottleneck.
    cost: Duration,
    /// When the requests sent so far will have passed it.
    free_at: Duration,
    /// The same for a bottleneck that each machine has to itself.
    own_cost: Duration,
    own_free_at: BTreeMap<usize, Duration>,
    /// The bytes that each store passes in a second, and when those that have queued will have passed.
    store_bytes: Option<u64>,
    store_free_at: BTreeMap<usize, Duration>,
    /// How many requests each store has under way at most, and now.
    store_requests_max: Option<u32>,
    store_requests: BTreeMap<usize, u32>,
}

/// One request's place at a store, which is free again when this is dropped.
pub(super) struct Connection(World, usize);

impl Drop for Connection {
    fn drop(&mut self) {
        self.0.0.capacity.lock().store_requests.entry(self.1).and_modify(|open| *open -= 1);
    }
}

impl World {
    /// From now on, lets this many requests a second through. The rest queue, in order of sending.
    pub fn limit_requests(&self, per_second: u32) {
        self.0.capacity.lock().cost = Duration::from_secs(1) / per_second;
    }

    /// The same for each machine's own requests.
    pub fn limit_each_machine(&self, per_second: u32) {
        self.0.capacity.lock().own_cost = Duration::from_secs(1) / per_second;
    }

    /// From now on each store passes this many bytes of objects a second, both ways together, and hangs up on
    /// a request while this many are under way. An idle connection counts for nothing.
    pub fn limit_each_store(&self, bytes_per_second: Option<u64>, requests_at_once: Option<u32>) {
        let mut capacity = self.0.capacity.lock();
        (capacity.store_bytes, capacity.store_requests_max) = (bytes_per_second, requests_at_once);
    }

    /// Takes a place at a store, if it has one.
    pub(super) fn connect(&self, store: usize) -> Option<Connection> {
        let Capacity { store_requests, store_requests_max, .. } = &mut *self.0.capacity.lock();
        let open = store_requests.entry(store).or_default();
        store_requests_max.is_none_or(|max| *open < max).then(|| {
            *open += 1;
            Connection(self.clone(), store)
        })
    }

    /// Joins the queue for a store's line, and returns how long an object takes to pass it.
    pub(super) fn queue_bytes(&self, store: usize, object: Option<&Bytes>) -> Duration {
        let (now, mut capacity) = (self.now(), self.0.capacity.lock());
        let Some((limit, object)) = capacity.store_bytes.zip(object) else { return Duration::ZERO };
        let free_at = capacity.store_free_at.entry(store).or_default();
        *free_at = now.max(*free_at) + Duration::from_secs_f64(object.len() as f64 / limit as f64);
        *free_at - now
    }

    /// Joins the queues, and returns how long a request that a machine sends now spends in them.
    pub(super) fn queue_request(&self, machine: usize) -> Duration {
        let (now, mut capacity) = (self.now(), self.0.capacity.lock());
        capacity.free_at = capacity.free_at.max(now) + capacity.cost;
        let Capacity { free_at, own_cost, own_free_at, .. } = &mut *capacity;
        let own = own_free_at.entry(machine).or_default();
        *own = now.max(*own) + *own_cost;
        *free_at.max(own) - now
    }
}
