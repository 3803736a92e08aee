//! A device's reach into the stores: single requests, quorums, and the read lease over both.

mod cover;
mod forward;
mod health;
pub(crate) mod leeway;
mod object;
mod quorum;
mod ration;
mod read_lease;
mod repeat;
mod survey;
mod testify;
mod thrift;
mod trial;
mod unreadable;
mod vacated;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use cranny_format::{
    DeviceId, Name, StoreId,
    content_only::Size,
    epoch::{StoreSpec, StoreState},
    keys::{DeviceKeys, Identity, PairSecret},
    limits::{RECORD_BYTES_MAX, SMALL_RECORD_BYTES_MAX},
    pickup::Anchor,
};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit, mpsc};

pub(crate) use self::{
    cover::Cover,
    health::Verb,
    object::{Named, Object},
    quorum::{Found, Rest},
    survey::Need,
    trial::LitterNote,
    unreadable::{Stakes, skips_trials, without_trials},
    vacated::Needed,
};
use self::{
    health::{Health, Latency},
    thrift::Thrift,
};
use crate::{
    Env, Error, Event, Overwrite, Result, Runtime, Store, StoreError, StoreErrorKind, Traffic,
    tasks::{Signal, SingleFlight},
};

/// Hundreds of control objects are read at once, and a hostile store can make each as large as the
/// format allows. So those above this size are read only [`LARGE_READS_AT_ONCE`] at a time.
pub(crate) const USUAL_RECORD_BYTES: usize = 512 << 10;
const LARGE_READS_AT_ONCE: usize = 4;
/// More looks at large blobs on one store could wait for each other on a slow link, until all timed out.
const LARGE_LOOKS_AT_ONCE: usize = 4;
/// Stands for an object that is too large to read. Like any junk it opens as nothing, and proves nothing.
const OVERSIZED: Bytes = Bytes::from_static(b"\x01oversized");

/// The stores of one space as one device sees them. Clones share everything.
#[derive(Clone)]
pub(crate) struct Reach {
    shared: Arc<Shared>,
    /// See [`Self::vital`].
    is_vital: bool,
}

pub(crate) struct Shared {
    pub env: Env,
    /// Whom the log names, once the space is open.
    pub device: OnceLock<DeviceId>,
    stores: Mutex<BTreeMap<StoreId, Known>>,
    vacancies: Mutex<BTreeMap<StoreId, vacated::Vacancy>>,
    /// Stores that have gone back, and are not refilled yet.
    unfilled: Mutex<BTreeSet<StoreId>>,
    write_guard: OnceLock<cover::WriteGuard>,
    /// The bounds of stores that this run has found staler than the space says.
    staleness_seen: Mutex<BTreeMap<StoreId, Duration>>,
    lease: Mutex<read_lease::ReadLease>,
    renewal: SingleFlight,
    latency: Mutex<Latency>,
    ration: Mutex<ration::Ration>,
    troubled_at: Mutex<Option<Duration>>,
    is_far: AtomicBool,
    large_reads: Semaphore,
    trials: trial::Trials,
    garbage: unreadable::Garbage,
    stopped: Signal<Option<Error>>,
    /// Changes whenever a duty may have something new to do.
    pub changed: Signal<u64>,
    /// How often the staleness bound has fallen by much.
    pub bound_falls: Signal<u64>,
    /// The bytes of acknowledged puts whose last copies are still on their way.
    pub trailing: Signal<usize>,
    /// The URLs of the stores that a recovery's user has said are gone, whatever describes them.
    written_off: OnceLock<Vec<String>>,
    /// Stores that failed and then answered, and so may have come back with another disk.
    pub returned: Mutex<BTreeSet<StoreId>>,
    pairs: Mutex<BTreeMap<(DeviceId, Identity), PairSecret>>,
    subscribers: Mutex<Vec<mpsc::UnboundedSender<Event>>>,
}

struct Known {
    spec: StoreSpec,
    client: Option<Arc<dyn Store>>,
    trouble: Option<StoreError>,
    health: Health,
    thrift: Thrift,
    large_looks: Arc<Semaphore>,
}

/// What a get is answered if the object is past its limit.
struct TooLarge;

/// One read's turn at holding a large control object.
#[derive(Default)]
struct Room<'a> {
    is_wanted: AtomicBool,
    turn: OnceCell<SemaphorePermit<'a>>,
}

impl Room<'_> {
    fn is_wanted(&self) -> bool {
        self.is_wanted.load(Relaxed)
    }
}

impl Deref for Reach {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.shared
    }
}

impl Reach {
    /// Without an anchor there is no read lease: that is for a device that has no pickup yet.
    pub fn new(env: Env, stores: &[StoreSpec], anchor: Option<Anchor>) -> Self {
        let shared = Arc::new(Shared {
            lease: Mutex::new(read_lease::ReadLease::new(anchor, &*env.runtime)),
            env,
            device: OnceLock::new(),
            stores: Mutex::default(),
            vacancies: Mutex::default(),
            unfilled: Mutex::default(),
            write_guard: OnceLock::new(),
            written_off: OnceLock::new(),
            staleness_seen: Mutex::default(),
            renewal: SingleFlight::default(),
            latency: Mutex::default(),
            ration: Mutex::default(),
            troubled_at: Mutex::default(),
            is_far: AtomicBool::default(),
            large_reads: Semaphore::new(LARGE_READS_AT_ONCE),
            trials: Default::default(),
            garbage: Mutex::default(),
            stopped: Signal::new(None),
            changed: Signal::new(0),
            bound_falls: Signal::new(0),
            trailing: Signal::new(0),
            returned: Mutex::default(),
            pairs: Mutex::default(),
            subscribers: Mutex::default(),
        });
        let reach = Self { shared, is_vital: false };
        reach.describe(stores);
        reach
    }

    /// The same, for the few small requests that every save waits for, such as a look for grants. They are
    /// repeated whatever the [ration], and on a long link they ask every home at once.
    pub fn vital(&self) -> Self {
        Self { is_vital: true, ..self.clone() }
    }

    pub fn runtime(&self) -> &(dyn Runtime + 'static) {
        &*self.env.runtime
    }

    pub fn now(&self) -> Duration {
        self.env.runtime.now()
    }

    /// Sets how to reach these stores.
    pub fn describe<'a>(&self, specs: impl IntoIterator<Item = &'a StoreSpec>) {
        let mut stores = self.stores.lock();
        for spec in specs {
            let is_gone = self.written_off.get().is_some_and(|urls| urls.contains(&spec.url));
            let gone = is_gone.then(|| StoreSpec { state: StoreState::Destroyed, ..spec.clone() });
            let spec = gone.as_ref().unwrap_or(spec);
            if stores.get(&spec.id).is_none_or(|known| known.spec != *spec) {
                let (client, trouble, health, thrift) = Default::default();
                let (spec, large_looks) =
                    (spec.clone(), Semaphore::new(LARGE_LOOKS_AT_ONCE).into());
                stores
                    .insert(spec.id, Known { spec, client, trouble, health, thrift, large_looks });
            }
        }
    }

    /// Takes the stores at these URLs for destroyed, also those that it hears of later. Only the first call counts.
    pub fn write_off(&self, urls: Vec<String>) {
        self.written_off.get_or_init(|| urls);
        self.describe(&self.stores_written_off());
    }

    /// Those of them that it has heard of.
    pub fn stores_written_off(&self) -> Vec<StoreSpec> {
        let (stores, urls) = (self.stores.lock(), self.written_off.get());
        let specs = stores.values().map(|known| &known.spec);
        specs.filter(|it| urls.is_some_and(|urls| urls.contains(&it.url))).cloned().collect()
    }

    /// Sets how to reach those of these stores that are not known yet.
    pub fn introduce(&self, specs: &[StoreSpec]) {
        let unknown: Vec<_> = specs.iter().filter(|spec| self.spec(spec.id).is_none()).collect();
        self.describe(unknown);
    }

    /// The secret that names an admin's grants. Every look for grants needs it, and it is costly.
    pub fn pair(&self, keys: &DeviceKeys, admin: &Identity) -> PairSecret {
        self.pairs.lock().entry((keys.id(), *admin)).or_insert_with(|| keys.pair(admin)).clone()
    }

    pub fn spec(&self, store: StoreId) -> Option<StoreSpec> {
        let spec = self.stores.lock().get(&store)?.spec.clone();
        let seen = self.staleness_seen.lock().get(&store).copied().unwrap_or_default();
        Some(StoreSpec { staleness: spec.staleness.max(seen), ..spec })
    }

    /// Allows for older answers from a store, for the rest of this run.
    pub fn raise_staleness(&self, store: StoreId, staleness: Duration) {
        self.staleness_seen.lock().insert(store, staleness);
    }

    /// The longest bound that this run has had to raise a store to, unless that is for content only.
    pub fn staleness_seen(&self) -> Duration {
        let mut seen = self.staleness_seen.lock().clone();
        seen.retain(|store, _| !self.is_content_only(*store));
        seen.into_values().max().unwrap_or_default()
    }

    pub fn is_content_only(&self, store: StoreId) -> bool {
        self.stores.lock().get(&store).is_some_and(|known| known.spec.content_only)
    }

    /// Those of `stores` that have not been declared destroyed, and are not both [vacated] and out.
    /// See there for what it takes to conclude that something is gone.
    pub fn existing(&self, stores: &[StoreId]) -> Vec<StoreId> {
        let (known, vacancies) = (self.stores.lock(), self.vacancies.lock());
        let exists = |id: &&StoreId| {
            known.get(id).is_some_and(|k| {
                k.spec.state != StoreState::Destroyed
                    && !vacancies.get(id).is_some_and(|it| it.excuses(k.trouble.is_some()))
            })
        };
        stores.iter().filter(exists).copied().collect()
    }

    pub fn set_unfilled(&self, stores: &BTreeSet<StoreId>) {
        self.unfilled.lock().clone_from(stores);
    }

    /// The stores whose "not found" proves nothing: they have gone back, or lost this device's share.
    pub fn forgetful(&self) -> BTreeSet<StoreId> {
        &self.discounted() | &self.unfilled.lock()
    }

    /// Why a store's latest request failed, if it did.
    pub fn trouble(&self, store: StoreId) -> Option<StoreError> {
        self.stores.lock().get(&store)?.trouble.clone()
    }

    /// Whether a store is out, or was while some of the news that now arrives was saved.
    pub fn had_an_outage_lately(&self, store: StoreId) -> bool {
        self.with_health(store, |health| health.had_an_outage_lately(self.now()))
    }

    /// When a store was last found unreachable.
    pub fn last_outage(&self, store: StoreId) -> Option<Duration> {
        self.with_health(store, |health| health.last_outage())
    }

    /// Notes something that can hold news up.
    pub fn note_trouble(&self) {
        *self.troubled_at.lock() = Some(self.now());
    }

    /// When that last happened, or one of these stores went out or came back.
    pub fn troubled_at(&self, stores: &[StoreId]) -> Option<Duration> {
        let turns = stores.iter().filter_map(|store| self.with_health(*store, |it| it.turned_at));
        turns.max().max(*self.troubled_at.lock())
    }

    /// A store's count of [refusals](Store::refusals).
    pub fn refusals(&self, store: StoreId) -> u64 {
        self.client(store).map_or(0, |client| client.refusals())
    }

    /// What a put can do to an object that a store has.
    pub fn overwrite(&self, store: StoreId) -> Overwrite {
        self.client(store).map_or(Overwrite::Whole, |client| client.overwrite())
    }

    /// Whether a store failed or dawdled lately.
    pub fn is_shunned(&self, store: StoreId) -> bool {
        self.with_health(store, |health| health.is_shunned(self.now()))
    }

    /// Whether a store has failed or been silent lately, and has not answered since.
    pub fn seems_out(&self, store: StoreId) -> bool {
        self.with_health(store, |health| health.is_out(self.now()))
    }

    /// Makes a store the last choice for transfers, for a while.
    pub fn shun(&self, store: StoreId) {
        self.with_health(store, |health| health.note_slow(self.now()));
    }

    /// How long a small request takes on average.
    pub fn mean_latency(&self) -> Duration {
        self.latency.lock().mean()
    }

    /// Whether a round trip is worth more requests: to another store at once, and a position further in a log.
    pub fn is_far(&self) -> bool {
        self.is_far.load(Relaxed)
    }

    pub fn set_far(&self, is_far: bool) {
        self.is_far.store(is_far, Relaxed);
    }

    /// How long a small request is given before it counts as slow.
    pub fn patience(&self) -> Duration {
        let latency = *self.latency.lock();
        latency.patience(self.lease_length())
    }

    /// Fetches from one store under the read lease.
    #[boxed]
    pub async fn get(
        &self,
        store: StoreId,
        name: impl Named,
        limit: usize,
        traffic: Traffic,
    ) -> Result<Option<Bytes>> {
        let name = name.into().name();
        self.give_way(store, traffic).await;
        self.under_lease(self.get_unleased(store, name, limit, traffic)).await
    }

    /// [`Self::get`] for a control object, which waits for a turn if it is large.
    #[boxed]
    pub async fn get_in_turn(
        &self,
        store: StoreId,
        name: Name,
        traffic: Traffic,
    ) -> Result<Option<Bytes>> {
        self.get_up_to(store, name, USUAL_RECORD_BYTES, traffic).await
    }

    /// The same for one of a few objects that are read together, and may well be of this `usual` size.
    #[boxed]
    pub async fn get_up_to(
        &self,
        store: StoreId,
        name: Name,
        usual: usize,
        traffic: Traffic,
    ) -> Result<Option<Bytes>> {
        self.give_way(store, traffic).await;
        self.get_record(store, (name, usual), traffic, &Room::default()).await
    }

    /// Whether a store serves anything at all under a name.
    #[boxed]
    pub async fn holds(&self, store: StoreId, name: impl Named, traffic: Traffic) -> Result<bool> {
        let object = name.into();
        let name = object.name();
        self.give_way(store, traffic).await;
        let look = || {
            self.under_lease(async {
                let answer = self.send_get(store, name, SMALL_RECORD_BYTES_MAX, traffic).await?;
                Ok(!matches!(answer, Ok(None)))
            })
        };
        if object.blob().is_none_or(|it| Size::of(it.blob.upload) == Size::Small) {
            return self.promptly(store, look).await;
        }
        // Stores serve no ranges, so a look may take as long as the whole blob, and a copy as long again.
        // Those of a move mostly find nothing.
        let turns = self.stores.lock().get(&store).map(|known| known.large_looks.clone());
        let _turn = match turns.filter(|_| traffic == Traffic::Content) {
            Some(turns) => turns.acquire_owned().await.ok(),
            None => None,
        };
        look().await
    }

    /// Fetches a control object from one store. A large one is asked for again once the caller has
    /// taken a turn, which it keeps in `room`.
    async fn get_record<'a>(
        &'a self,
        store: StoreId,
        (name, usual): (Name, usize),
        traffic: Traffic,
        room: &Room<'a>,
    ) -> Result<Option<Bytes>> {
        match self.under_lease(self.send_get(store, name, usual, traffic)).await? {
            Err(TooLarge) => {
                let turn = async || self.large_reads.acquire().await.expect("it is never closed");
                room.is_wanted.store(true, Relaxed);
                room.turn.get_or_init(turn).await;
                self.get(store, name, RECORD_BYTES_MAX, traffic).await
            }
            Ok(found) => Ok(found),
        }
    }

    /// Fetches from one store. Only its "not found" is `None`: an oversized object comes as junk.
    async fn get_unleased(
        &self,
        store: StoreId,
        name: Name,
        limit: usize,
        traffic: Traffic,
    ) -> Result<Option<Bytes>> {
        match self.send_get(store, name, limit, traffic).await? {
            Err(TooLarge) => {
                self.report_tampering(store);
                Ok(Some(OVERSIZED))
            }
            Ok(found) => Ok(found),
        }
    }

    /// Sends a get, and notes what its outcome says of the store and the link.
    async fn send_get(
        &self,
        store: StoreId,
        name: Name,
        limit: usize,
        traffic: Traffic,
    ) -> Result<Result<Option<Bytes>, TooLarge>> {
        let get = || async move {
            let sent = self.now();
            self.ration.lock().note_request(sent);
            let result = self.client(store)?.get(name, limit, traffic).await;
            if result.is_ok() {
                self.with_health(store, |health| health.note_answer(sent, self.now()));
            }
            if result.is_ok() && traffic <= Traffic::Control {
                // The device may have slept meanwhile.
                let took = (self.now() - sent).min(self.lease_length());
                self.latency.lock().add(took);
            }
            match result {
                Err(StoreError { kind: StoreErrorKind::TooLarge, .. }) => Ok(Err(TooLarge)),
                result => self.record(store, result).map(Ok),
            }
        };
        self.persist((store, Verb::Get, traffic), get).await
    }

    /// Deletes from one store.
    #[boxed]
    pub async fn delete(&self, store: StoreId, name: Name, traffic: Traffic) -> Result<()> {
        self.give_way(store, traffic).await;
        let delete = || async move {
            self.may_write(store).await?;
            self.send_deletion(store, name, traffic).await
        };
        self.persist((store, Verb::Delete, traffic), delete).await
    }

    async fn send_deletion(&self, store: StoreId, name: Name, traffic: Traffic) -> Result<()> {
        /// Counts a deletion as unanswered as it is dropped.
        struct Sent<'a>(&'a Reach, StoreId);
        impl Drop for Sent<'_> {
            fn drop(&mut self) {
                self.0.with_health(self.1, |health| health.unanswered_deletions += 1);
            }
        }
        self.hold_lease().await?;
        let (client, sent) = (self.client(store)?, Sent(self, store));
        self.ration.lock().note_request(self.now());
        let outcome = client.delete(name, traffic).await;
        if !outcome.as_ref().is_err_and(|it| it.kind == StoreErrorKind::Unreachable) {
            std::mem::forget(sent);
        }
        self.record(store, outcome)
    }

    /// How many deletions a store has left unanswered, even if another copy of the request was served.
    pub fn unanswered_deletions(&self, store: StoreId) -> u64 {
        self.with_health(store, |health| health.unanswered_deletions)
            + self.client(store).map_or(0, |client| client.unanswered_deletions())
    }

    /// Has one store destroy what it keeps of a deleted object, and says whether it has.
    #[boxed]
    pub async fn purge(&self, store: StoreId, name: Name) -> Result<bool> {
        self.may_write(store).await?;
        self.hold_lease().await?;
        let purged = self.client(store)?.purge(name, Traffic::Control).await;
        purged.map_err(|cause| Error::Unavailable { url: self.url(store), cause })
    }

    /// Deletes a name that nothing honest will be put under again.
    #[boxed]
    pub async fn erase(&self, store: StoreId, name: Name, traffic: Traffic) -> Result<()> {
        self.give_way(store, traffic).await;
        let erase = || async move {
            self.may_write(store).await?;
            self.promptly(store, || self.send_deletion(store, name, traffic)).await
        };
        self.persist((store, Verb::Delete, traffic), erase).await
    }

    pub fn report_tampering(&self, store: StoreId) {
        self.emit(Event::Tampering(self.url(store)));
    }

    pub fn subscribe(&self) -> mpsc::UnboundedReceiver<Event> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.subscribers.lock().push(sender);
        receiver
    }

    pub fn emit(&self, event: Event) {
        self.subscribers.lock().retain(|subscriber| subscriber.send(event.clone()).is_ok());
    }

    pub fn rare(&self, path: &'static str) {
        crate::trace::rare(self.device.get().copied(), path);
        self.emit(Event::Rare(path));
    }

    /// Gives work up if the staleness bound falls by much, since it may be waiting out the old one.
    pub async fn until_bound_falls<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let falls = self.bound_falls.get();
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            _ = self.bound_falls.wait_for(|now| *now != falls) => None,
        }
    }

    pub fn wake_duties(&self) {
        self.changed.change(|count| *count += 1);
    }

    /// Wakes the duties and tells subscribers.
    pub fn announce_change(&self) {
        self.wake_duties();
        self.emit(Event::StatusChanged);
    }

    /// Runs a task until it ends or the space stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let reach = self.clone();
        self.env.runtime.spawn(Box::pin(async move {
            tokio::select! {
                biased;
                _ = reach.until_stopped() => {}
                () = task => {}
            }
        }));
    }

    /// Runs `work` as a task of its own until the returned future ends or is dropped. A request
    /// copies its bytes in the task that awaits it, so one task would hold a transfer to one core.
    pub async fn apart<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (mut sender, receiver) = tokio::sync::oneshot::channel();
        self.spawn(async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                result = work => drop(sender.send(result)),
            }
        });
        receiver.await.unwrap_or_else(|_| Err(self.why_stopped()))
    }

    /// What to tell a caller whose task has ended with no answer.
    pub fn why_stopped(&self) -> Error {
        self.stopped.get().unwrap_or(Error::Closed)
    }

    /// Stops the space for good in this run. The first reason stands, and is returned.
    pub fn stop(&self, reason: Error) -> Error {
        self.stopped.change(|stopped| _ = stopped.get_or_insert(reason.clone()));
        self.emit(Event::StatusChanged);
        self.check_running().err().unwrap_or(reason)
    }

    pub fn check_running(&self) -> Result<()> {
        self.stopped.get().map_or(Ok(()), Err)
    }

    #[boxed]
    pub async fn until_stopped(&self) -> Error {
        self.stopped.wait_for(Option::is_some).await.unwrap_or(Error::Closed)
    }

    fn client(&self, store: StoreId) -> Result<Arc<dyn Store>> {
        self.check_running()?;
        let mut stores = self.stores.lock();
        let known = stores.get_mut(&store).ok_or(Error::Waiting("a store is not described yet"))?;
        let connect =
            || self.env.connector.connect(&known.spec.with_own(&self.env.own_credentials));
        let client = known.client.get_or_insert_with(connect).clone();
        known.thrift.note(client.shortages(), self.now());
        Ok(client)
    }

    fn with_health<T>(&self, store: StoreId, act: impl FnOnce(&mut Health) -> T) -> T {
        match self.stores.lock().get_mut(&store) {
            Some(known) => act(&mut known.health),
            None => act(&mut Health::default()),
        }
    }

    pub fn url(&self, store: StoreId) -> String {
        self.spec(store).map(|spec| spec.url).unwrap_or_default()
    }

    /// Notes a store's health from the result of a request.
    fn record<T>(&self, store: StoreId, result: Result<T, StoreError>) -> Result<T> {
        let trouble = result.as_ref().err().cloned();
        let fails = trouble.is_some();
        if trouble.as_ref().is_some_and(|error| error.kind == StoreErrorKind::Unreachable) {
            self.with_health(store, |health| health.note_unreachable(self.now()));
        }
        self.note_shortages(store);
        let before = self.stores.lock().get_mut(&store).and_then(|known| {
            if !fails {
                known.thrift.note_answer();
            }
            std::mem::replace(&mut known.trouble, trouble)
        });
        if fails {
            self.with_health(store, |health| health.note_out(self.now()));
            self.excuse(store, true);
        } else if before.as_ref().is_some_and(|error| error.kind == StoreErrorKind::Unreachable) {
            self.returned.lock().insert(store);
        }
        if fails != before.is_some() {
            self.emit(Event::StatusChanged);
        }
        result.map_err(|cause| Error::Unavailable { url: self.url(store), cause })
    }
}
