//! The handle to one space on one device.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
    sync::Arc,
    time::Duration,
};

use cranny_format::{
    DeviceId, SpaceId,
    document::UploadId,
    epoch::{Epoch, EpochId, StoreSpec, Stratum},
    keys::{ContentKey, DeviceKeys},
    link::LinkId,
    manifest::Vector,
};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use tokio::sync::mpsc;

use crate::{
    Db, Error, Event, Result, Runtime, Safeguard,
    blobs::Freight,
    links::Audit,
    logs::{Log, Sent},
    news::{Listener, Tidings},
    reach::Reach,
    state::{State, Update, epochs::Epochs, local::Local, roster::Roster},
    tables::{Table, Tx},
    tasks::{Signal, SingleFlight},
    upkeep::{Duty, hung::HungPuts},
};

/// How long closing a space waits for the last copies of acknowledged puts.
const CLOSE_WAIT: Duration = Duration::from_secs(10);

/// One shared folder as one device sees it. Clones share everything.
///
/// Methods that touch stores make one attempt, and fail with a [transient](Error::is_transient)
/// error if too few answer. All futures may be dropped at any point. Nothing happens between calls
/// unless [`Space::run`] is being awaited.
#[derive(Clone)]
pub struct Space(Arc<Inner>);

#[doc(hidden)]
pub struct Inner {
    pub(crate) reach: Reach,
    pub(crate) keys: DeviceKeys,
    pub(crate) db: Arc<dyn Db>,
    pub(crate) space: SpaceId,
    pub(crate) me: DeviceId,
    /// Taken before `session` where both are held.
    pub(crate) state: Mutex<State>,
    pub(crate) session: Mutex<Session>,
    pub(crate) freight: Freight,
    pub(crate) epoch_check: SingleFlight,
    /// Log entries are put one at a time, so that a log has no gaps.
    pub(crate) flushing: tokio::sync::Mutex<()>,
    /// Reading a closing deletes the manifests that writing one reads.
    pub(crate) archiving: tokio::sync::Mutex<()>,
    pub(crate) catching_up: tokio::sync::Mutex<()>,
    pub(crate) listener: tokio::sync::Mutex<Listener>,
    pub(crate) admitting: tokio::sync::Mutex<()>,
    pub(crate) linking: tokio::sync::Mutex<()>,
    /// How many callers want the duties to run, and which generation of tasks serves them.
    pub(crate) background: Signal<(usize, u64)>,
}

/// What lasts only as long as this run.
#[derive(Default)]
pub(crate) struct Session {
    /// For each log that is being read in several goes, the size of its largest entry so far.
    pub largest_entries: BTreeMap<Log, usize>,
    /// When a put from before this run must have become visible.
    pub quiet_at: Duration,
    /// Whether this device has read its own log to the end.
    pub settled: bool,
    /// Whether this run has added to its log, or had no run before it.
    pub has_written: bool,
    pub hung_puts: HungPuts,
    pub caught_up: bool,
    /// When the latest reading of every open log began.
    pub caught_up_from: Option<Duration>,
    /// Everything saved before this moment has been read.
    pub covered: Option<Duration>,
    /// When the latest successful look for new grants was sent.
    pub epoch_checked: Option<Duration>,
    /// When a look for grants must next include the introduction.
    pub introduction_due: Duration,
    /// Since when this run's slow flag has been up in each epoch.
    pub slow_flags: BTreeMap<EpochId, Duration>,
    /// Whether the latest look for grants found a rotation that this device must finish or follow:
    /// its own with no commit, or a clone's that hides a committed one.
    pub own_rotation_unfinished: bool,
    /// The highest of this device's numbers under which a grant was found, and no commit.
    pub number_granted: u32,
    /// The rotation that this run began.
    pub draft: Option<Epoch>,
    /// How many callers are in [`Space::run`].
    pub residents: usize,
    /// Reservations that this run is using or keeping for its next save.
    pub reserved: BTreeSet<UploadId>,
    pub spares: Vec<UploadId>,
    /// How many saves in progress rely on chunks that are already stored.
    pub reusing: usize,
    /// Uploads found to be damaged. Their chunks are not reused.
    pub damaged: BTreeSet<UploadId>,
    /// Own log entries that have not been read back yet.
    pub sent: Vec<Sent>,
    /// Devices whose cut-off is under way, with why it last failed.
    pub cutting: BTreeMap<DeviceId, Option<Error>>,
    /// For each draining epoch, the revoked devices that may have got no grant of it.
    pub stragglers: BTreeMap<EpochId, BTreeSet<DeviceId>>,
    /// When each duty first noticed some work in an epoch.
    pub noticed: BTreeMap<(&'static str, EpochId), Duration>,
    /// When replaced credentials may be tested again.
    pub credentials_due: Duration,
    /// When this device last reported on a job.
    pub reported_at: Duration,
    /// When each link was first seen to need renewing or ending.
    pub links_noticed: BTreeMap<LinkId, Duration>,
    /// When the latest head of a link that this device put must have become visible.
    pub link_visible_at: Duration,
    pub link_audits: BTreeMap<LinkId, Audit>,
    /// When the admins of an epoch are next to be told of a rival one.
    pub rivals_due: BTreeMap<(EpochId, EpochId), Duration>,
    pub tidings: Tidings,
    /// When the stores last had this device's log with no gap at its end.
    pub log_whole_at: Option<Duration>,
    /// Whether they were found to have lost some of it.
    pub stores_went_back: bool,
    /// Why each duty last failed.
    pub troubles: BTreeMap<Duty, Error>,
}

impl Deref for Space {
    type Target = Inner;

    fn deref(&self) -> &Inner {
        &self.0
    }
}

impl Space {
    /// Writes the first rows of a new database.
    pub(crate) fn initialise(
        db: &Arc<dyn Db>,
        local: &Local,
        tips: Vec<Epoch>,
        wall: u64,
    ) -> Result<()> {
        let mut tx = Tx::new(db.clone());
        let mut epochs = Epochs::default();
        let mut roster = Roster::default();
        for tip in tips {
            tip.roots.iter().try_for_each(|root| roster.enrol(&mut tx, root, None, wall))?;
            epochs.adopt(&mut tx, tip);
        }
        tx.put(Table::Local.key(()), local);
        Ok(db.write(tx.batch, true)?)
    }

    /// Starts from a database. A `fresh` device has never written, so it need not look for its own
    /// manifests.
    pub(crate) fn assemble(
        reach: Reach,
        space: SpaceId,
        keys: DeviceKeys,
        db: Arc<dyn Db>,
        fresh: bool,
    ) -> Result<Self> {
        let state = State::load(&db, space, keys.id())?;
        if state.local.cloned {
            return Err(Error::Cloned);
        }
        reach.describe(state.reachable_stores());
        let quiet_at = reach.now() + state.standing.staleness;
        Ok(Self(Arc::new(Inner {
            me: keys.id(),
            reach,
            keys,
            db,
            space,
            state: Mutex::new(state),
            session: Mutex::new(Session {
                quiet_at,
                settled: fresh,
                has_written: fresh,
                ..Session::default()
            }),
            freight: Freight::default(),
            epoch_check: SingleFlight::default(),
            flushing: tokio::sync::Mutex::default(),
            archiving: tokio::sync::Mutex::default(),
            catching_up: tokio::sync::Mutex::default(),
            listener: tokio::sync::Mutex::default(),
            admitting: tokio::sync::Mutex::default(),
            linking: tokio::sync::Mutex::default(),
            background: Signal::new((0, 0)),
        })))
    }

    /// The space's id.
    pub fn id(&self) -> SpaceId {
        self.space
    }

    /// This device's id in the space.
    pub fn device(&self) -> DeviceId {
        self.me
    }

    /// The key under which [`crate::FileInfo::hash`] is computed.
    pub fn content_key(&self) -> ContentKey {
        self.top().settings.content_key.clone()
    }

    /// The encrypted database. Callers own the keys whose first byte is `0x80` or more.
    pub fn db(&self) -> Arc<dyn Db> {
        self.db.clone()
    }

    /// The runtime that the space was given.
    pub fn runtime(&self) -> Arc<dyn Runtime> {
        self.reach.env.runtime.clone()
    }

    /// Every event from now on.
    pub fn subscribe(&self) -> mpsc::UnboundedReceiver<Event> {
        self.reach.subscribe()
    }

    /// Each device's highest sequence, as this device has read it.
    pub fn heads(&self) -> Vector {
        self.state.lock().chains.vector()
    }

    /// Every store that the space has used.
    pub fn stores(&self) -> Vec<StoreSpec> {
        self.state.lock().standing.stores.values().cloned().collect()
    }

    /// Whether the catalogue has been complete once in this run. A joiner's starts empty.
    pub fn is_caught_up(&self) -> bool {
        self.session.lock().caught_up
    }

    /// Lets the last copies of acknowledged puts finish, then stops everything.
    pub async fn close(&self) {
        if self.reach.check_running().is_ok() {
            let finished = self.reach.trailing.wait_for(|bytes| *bytes == 0);
            self.clock().timeout(CLOSE_WAIT, finished).await;
        }
        self.reach.stop(Error::Closed);
    }

    /// Changes the state atomically and durably, then tells subscribers.
    pub(crate) fn update<T>(
        &self,
        change: impl FnOnce(&mut State, &mut Update) -> Result<T>,
    ) -> Result<T> {
        self.reach.check_running()?;
        let mut state = self.state.lock();
        let mut update = Update {
            tx: Tx::new(self.db.clone()),
            now: self.now(),
            wall: self.wall(),
            settled: self.session.lock().settled,
            keeps_high_water: self.keeps(Safeguard::HighWaterMark),
            heads: BTreeMap::new(),
            versions: Vec::new(),
            paths: BTreeSet::new(),
            standing_changed: false,
            rare: Vec::new(),
        };
        let saved = state.chains.saved;
        let result = change(&mut state, &mut update);
        if result.is_ok() && update.standing_changed {
            state.reconsider(&mut update);
            self.reach.describe(state.reachable_stores());
        }
        let Update { tx, heads, versions, paths, rare, .. } = update;
        rare.into_iter().for_each(|path| self.reach.rare(path));
        if tx.batch.is_empty() {
            return result;
        }
        let result = result.and_then(|value| Ok(self.db.write(tx.batch, true).map(|()| value)?));
        if let Err(error) = &result {
            // Memory is ahead of the disk, and nothing may be shown that a crash would take back.
            match State::load(&self.db, self.space, self.me) {
                Ok(reloaded) => *state = reloaded,
                Err(_) => drop(self.reach.stop(error.clone())),
            }
            return result;
        }
        if !heads.is_empty() || !paths.is_empty() {
            let (heads, paths) = (heads.into_iter().collect(), paths.into_iter().collect());
            self.reach.emit(Event::Accepted { heads, versions: versions.into(), paths });
        }
        if state.chains.saved > saved {
            self.reach.emit(Event::Saved(state.chains.saved));
        }
        if update.standing_changed {
            // If this fails, the duty that keeps the pickup tries again and reports it.
            let _ = self.reach.restate_anchor();
        }
        if update.standing_changed {
            self.reach.announce_change();
        }
        result
    }

    /// Changes what only this device knows.
    pub(crate) fn edit_local<T>(&self, edit: impl FnOnce(&mut Local) -> T) -> Result<T> {
        self.update(|state, update| Ok(state.edit_local(update, edit)))
    }

    /// Reads from the state. No lock outlives the call, so it is safe next to an `await`.
    pub(crate) fn with<T>(&self, read: impl FnOnce(&State) -> T) -> T {
        read(&self.state.lock())
    }

    pub(crate) fn with_session<T>(&self, edit: impl FnOnce(&mut Session) -> T) -> T {
        edit(&mut self.session.lock())
    }

    /// How long ago this run first asked about `work` in `epoch`.
    pub(crate) fn waited(&self, work: &'static str, epoch: EpochId) -> Duration {
        let now = self.now();
        now.saturating_sub(*self.session.lock().noticed.entry((work, epoch)).or_insert(now))
    }

    pub(crate) fn top(&self) -> Arc<Epoch> {
        self.state.lock().standing.top.clone()
    }

    pub(crate) fn stratum(&self, epoch: EpochId) -> Arc<Stratum> {
        self.state.lock().epochs.strata[&epoch].clone()
    }

    pub(crate) fn staleness(&self) -> Duration {
        self.state.lock().standing.staleness.max(self.reach.staleness_seen())
    }

    /// Whether this device stays online, and so should take on optional work.
    pub(crate) fn is_resident(&self) -> bool {
        self.session.lock().residents > 0
    }

    pub(crate) fn keeps(&self, safeguard: Safeguard) -> bool {
        self.reach.env.keeps(safeguard)
    }

    pub(crate) fn clock(&self) -> &(dyn Runtime + 'static) {
        self.reach.runtime()
    }

    pub(crate) fn now(&self) -> Duration {
        self.reach.now()
    }

    pub(crate) fn wall(&self) -> u64 {
        self.clock().wall().as_secs()
    }

    pub(crate) fn rng(&self) -> StdRng {
        self.clock().rng()
    }
}
