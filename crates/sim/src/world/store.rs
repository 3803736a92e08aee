//! A store that does everything that the protocol lets a store do.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cranny_engine::StoreErrorKind;
use cranny_format::{
    Name, StoreId,
    epoch::{StoreSpec, StoreState},
};
use rand::RngExt;
use tokio::sync::Semaphore;

use super::{SimRng, World};

/// How a store behaves while it is up.
#[derive(Clone, Copy, Debug)]
pub struct StoreProfile {
    /// The usual round trip. Each is drawn from half to one and a half times this.
    pub latency: Duration,
    /// The longest round trip. One in a hundred is drawn from up to this.
    pub latency_tail: Duration,
    /// Whether round trips are log-logistic instead, with those two as median and 99th percentile.
    pub has_heavy_tail: bool,
    /// The staleness bound S.
    pub staleness: Duration,
    /// The chance that a get is answered with an older state, if the name had one within S.
    pub stale_chance: f64,
    /// The chance that a request fails. Half of the puts and deletes that do still take effect.
    pub failure_chance: f64,
    /// How long after failing such a put or delete may take effect.
    pub lateness: Duration,
    /// Whether a space uses it for content only.
    pub content_only: bool,
}

impl Default for StoreProfile {
    /// A store that never fails, and is stale half of the time for a second.
    fn default() -> Self {
        Self {
            latency: Duration::from_millis(20),
            latency_tail: Duration::from_millis(100),
            has_heavy_tail: false,
            staleness: Duration::from_secs(1),
            stale_chance: 0.5,
            failure_chance: 0.0,
            lateness: Duration::ZERO,
            content_only: false,
        }
    }
}

impl StoreProfile {
    /// A consumer drive for content only, which is slow, and always shows changes a minute late.
    pub fn drive() -> Self {
        Self {
            latency: Duration::from_millis(400),
            latency_tail: Duration::from_millis(1500),
            staleness: Duration::from_secs(60),
            stale_chance: 1.0,
            content_only: true,
            ..Self::default()
        }
    }

    /// Draws the time that a request takes, and its answer.
    pub(super) fn both_ways(&self, rng: &mut SimRng) -> [Duration; 2] {
        if !self.has_heavy_tail {
            return [self.one_way(rng), self.one_way(rng)];
        }
        let rank: f64 = rng.random_range(0.001..0.999);
        let shape = self.latency_tail.div_duration_f64(self.latency).log(99.0);
        [self.latency.mul_f64((rank / (1.0 - rank)).powf(shape) / 2.0); 2]
    }

    fn one_way(&self, rng: &mut SimRng) -> Duration {
        if rng.random_ratio(1, 200) {
            self.latency_tail.mul_f64(rng.random_range(0.0..0.5))
        } else {
            self.latency.mul_f64(rng.random_range(0.25..0.75))
        }
    }
}

/// What a store held at one moment.
pub type Backup = BTreeMap<Name, Bytes>;

/// When a store last broke its word.
#[derive(Clone, Copy, Debug, Default)]
pub struct Damage {
    /// When it last lost or spoiled an object.
    pub lost_at: Option<Duration>,
    /// When it last brought objects back from a backup.
    pub restored_at: Option<Duration>,
}

/// What a run remembers of an object to its end. Of the largest trials, which mean nothing, that is only the start.
pub(super) fn for_keeps(object: &Bytes) -> Bytes {
    match object.len() == cranny_format::limits::RECORD_BYTES_MAX {
        true => Bytes::copy_from_slice(&object[..4096]),
        false => object.clone(),
    }
}

pub(super) struct State {
    pub profile: StoreProfile,
    pub outage: Option<StoreErrorKind>,
    /// While it is silent. It never has a permit: closing it wakes the requests that wait.
    pub silence: Option<Arc<Semaphore>>,
    pub cancelled: BTreeSet<String>,
    pub objects: Backup,
    /// What each name held before its last deletion, and when that was.
    pub deleted: BTreeMap<Name, (Duration, Bytes)>,
    damage: Damage,
    destroyed: bool,
    /// States that were replaced within the last S, oldest first.
    replaced: VecDeque<(Duration, Name, Option<Bytes>)>,
}

impl State {
    pub fn write(&mut self, now: Duration, name: Name, value: Option<Bytes>) {
        let old = match value {
            Some(bytes) => self.objects.insert(name, bytes),
            None => self.objects.remove(&name).inspect(|old| {
                self.deleted.insert(name, (now, for_keeps(old)));
            }),
        };
        self.replaced.push_back((now, name, old));
    }

    /// The newest object that a get of this name could be served.
    pub fn servable(&self, now: Duration, name: Name) -> Option<Bytes> {
        self.objects.get(&name).cloned().or_else(|| {
            let recent = self.replaced.iter().rev();
            let recent = recent.take_while(|(at, ..)| *at + self.profile.staleness > now);
            recent.filter(|(_, replaced, _)| *replaced == name).find_map(|(.., old)| old.clone())
        })
    }

    /// Answers a get with the present state or, if `stale` says so, the replaced one that it picks.
    pub fn read(
        &mut self,
        now: Duration,
        name: Name,
        stale: impl FnOnce(usize) -> Option<usize>,
    ) -> Option<Bytes> {
        while self.replaced.front().is_some_and(|(at, ..)| *at + self.profile.staleness <= now) {
            self.replaced.pop_front();
        }
        let mut older = self.replaced.iter().filter(|(_, replaced, _)| *replaced == name);
        let count = older.clone().count();
        match (count > 0).then(|| stale(count)).flatten().and_then(|index| older.nth(index)) {
            Some((.., old)) => old.clone(),
            None => self.objects.get(&name).cloned(),
        }
    }
}

/// The operator's handle on one store.
#[derive(Clone)]
pub struct SimStore {
    world: World,
    index: usize,
}

impl World {
    /// Starts an empty store.
    pub fn add_store(&self, profile: StoreProfile) -> SimStore {
        let mut stores = self.0.stores.lock();
        stores.push(State {
            profile,
            outage: None,
            silence: None,
            cancelled: BTreeSet::new(),
            objects: Backup::new(),
            deleted: BTreeMap::new(),
            damage: Damage::default(),
            destroyed: false,
            replaced: VecDeque::new(),
        });
        self.store(stores.len() - 1)
    }

    /// The store with this number, counted from 0 in order of starting.
    pub fn store(&self, index: usize) -> SimStore {
        SimStore { world: self.clone(), index }
    }

    /// Every store.
    pub fn stores(&self) -> Vec<SimStore> {
        (0..self.0.stores.lock().len()).map(|index| self.store(index)).collect()
    }

    /// The number of the store that a URL names.
    pub(crate) fn resolve(&self, url: &str) -> Option<usize> {
        let index = url.strip_prefix("sim://")?.parse().ok()?;
        (index < self.0.stores.lock().len()).then_some(index)
    }
}

impl SimStore {
    /// Its number in the world.
    pub fn index(&self) -> usize {
        self.index
    }

    /// What an engine needs to use it.
    pub fn spec(&self) -> StoreSpec {
        StoreSpec {
            id: StoreId((self.index as u32).to_be_bytes()),
            url: format!("sim://{}", self.index),
            credential: "token".into(),
            staleness: self.profile().staleness,
            can_list: false,
            content_only: self.profile().content_only,
            can_undelete: false,
            state: StoreState::Active,
        }
    }

    /// Changes how it behaves.
    pub fn tune(&self, change: impl FnOnce(&mut StoreProfile)) {
        self.with(|state| change(&mut state.profile));
    }

    /// Makes every request fail as unreachable.
    pub fn stop(&self) {
        self.fail_with(StoreErrorKind::Unreachable);
    }

    /// Makes every request fail in this way. A full store fails only puts.
    pub fn fail_with(&self, kind: StoreErrorKind) {
        self.with(|state| state.outage = Some(kind));
    }

    /// Makes it answer nothing, like a frozen server or one behind a partition. Senders time out.
    pub fn go_silent(&self) {
        self.with(|state| {
            state.silence.get_or_insert_with(|| Arc::new(Semaphore::new(0)));
        });
    }

    /// Stops it for good, and erases its disk.
    pub fn destroy(&self) {
        self.wipe();
        self.with(|state| state.destroyed = true);
        self.stop();
    }

    /// Whether it was stopped for good.
    pub fn is_destroyed(&self) -> bool {
        self.with(|state| state.destroyed)
    }

    /// Ends a silence, and an outage unless it is destroyed.
    pub fn start(&self) {
        self.with(|state| state.silence.take()).inspect(|silence| silence.close());
        self.with(|state| state.outage = state.outage.filter(|_| state.destroyed));
    }

    /// Whether it has no outage, and is not silent.
    pub fn is_up(&self) -> bool {
        self.with(|state| state.outage.is_none() && state.silence.is_none())
    }

    /// Refuses a credential from now on. All others are accepted.
    pub fn cancel_credential(&self, credential: &str) {
        self.with(|state| state.cancelled.insert(credential.into()));
    }

    /// Copies what it holds now.
    pub fn backup(&self) -> Backup {
        self.with(|state| state.objects.clone())
    }

    /// What the names that it no longer holds last held.
    pub(crate) fn deleted(&self) -> Backup {
        self.with(|State { deleted, objects, .. }| {
            let gone = deleted.iter().filter(|(name, _)| !objects.contains_key(name));
            gone.map(|(name, (_, bytes))| (*name, bytes.clone())).collect()
        })
    }

    /// Replaces its disk with a backup.
    pub fn restore(&self, backup: Backup) {
        let now = Some(self.world.now());
        self.with(|state| {
            state.damage.lost_at = now;
            if !backup.is_empty() {
                state.damage.restored_at = now;
            }
            state.objects = backup;
            state.replaced.clear();
        });
    }

    /// Replaces its disk with an empty one.
    pub fn wipe(&self) {
        self.restore(Backup::new());
    }

    /// The present state of a name.
    pub fn peek(&self, name: Name) -> Option<Bytes> {
        self.with(|state| state.objects.get(&name).cloned())
    }

    /// Whether a get of this name could be served an object now, stale or not.
    pub fn may_serve(&self, name: Name) -> bool {
        self.with(|state| state.servable(self.world.now(), name)).is_some()
    }

    /// Sets or removes an object directly, with no request.
    pub fn poke(&self, name: Name, value: Option<Bytes>) {
        let now = self.world.now();
        self.world.0.ledger.lock().removed.extend(value.is_none().then_some(name));
        self.with(|state| state.write(now, name, value));
    }

    /// Serves no older state of a name any more, as if it had been written more than S ago.
    pub fn age(&self, name: Name) {
        self.with(|state| state.replaced.retain(|(_, replaced, _)| *replaced != name));
    }

    /// Flips one bit of an object, if the store holds it.
    pub fn corrupt(&self, name: Name) {
        let Some(mut bytes) = self.peek(name).map(Vec::from).filter(|b| !b.is_empty()) else {
            return;
        };
        let at = self.world.0.rng.lock().random_range(0..bytes.len());
        bytes[at] ^= 1;
        self.poke(name, Some(bytes.into()));
        self.with(|state| state.damage.lost_at = Some(self.world.now()));
    }

    /// What has happened to its disk.
    pub fn damage(&self) -> Damage {
        self.with(|state| state.damage)
    }

    /// How it behaves.
    pub fn profile(&self) -> StoreProfile {
        self.with(|state| state.profile)
    }

    fn with<T>(&self, act: impl FnOnce(&mut State) -> T) -> T {
        act(&mut self.world.0.stores.lock()[self.index])
    }
}
