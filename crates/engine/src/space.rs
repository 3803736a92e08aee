//! The handle to one space on one device.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
    sync::{Arc, Weak},
    time::Duration,
};

use cranny_format::{
    DeviceId, SpaceId,
    epoch::{Epoch, EpochId, StoreSpec, Stratum},
    keys::{ContentKey, DeviceKeys},
    manifest::Vector,
};
use cranny_protocol::proven::Proven;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use tokio::sync::mpsc;

use crate::{
    Db, Error, Event, Result, Runtime, Safeguard,
    admin::Admin,
    blobs::{Claims, Freight},
    credentials::CredentialTests,
    entry::Sponsor,
    grants::Grants,
    leased::hung::HungPuts,
    leases::Leases,
    links::Keeper,
    logs::{Lookout, Reader, Rings, Seat, Writer},
    moves::Mover,
    news::NewsState,
    own_logins,
    places::PlaceChecks,
    reach::Reach,
    restores::CountTurns,
    revocation::Revoker,
    spare_logins::Retrials,
    state::{
        State, Update,
        authority::{Authority, Branch, Notes},
        bounds::NOTABLE_CHANGE,
        calendar::Reading,
        epochs::Epochs,
        local::Local,
        roster::Roster,
    },
    tables::{Table, Tx},
    trace::Progress,
    upgrade,
    upkeep::Duties,
    vault::Desk,
    waits::Waits,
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
    pub(crate) grants: Grants,
    pub(crate) leases: Arc<Leases>,
    pub(crate) keys: Arc<DeviceKeys>,
    pub(crate) db: Arc<dyn Db>,
    pub(crate) histories: crate::state::histories::Histories,
    pub(crate) space: SpaceId,
    pub(crate) me: DeviceId,
    /// What outlasts this run. It is taken before any part's lock where both are held.
    pub(crate) state: Mutex<State>,
    // Each part keeps what lasts only for this run, and only its own module changes it.
    pub(crate) writer: Writer,
    pub(crate) reader: Reader,
    pub(crate) lookout: Lookout,
    pub(crate) rings: Mutex<Rings>,
    pub(crate) news: NewsState,
    pub(crate) freight: Freight,
    pub(crate) claims: Claims,
    pub(crate) sponsor: Sponsor,
    /// Held while this device moves its pickup, or destroys its earlier ones.
    pub(crate) pickup_turn: tokio::sync::Mutex<()>,
    /// How many [`Departure`](crate::Departure)s there are.
    pub(crate) departures: std::sync::atomic::AtomicUsize,
    pub(crate) admin: Admin,
    pub(crate) revoker: Revoker,
    pub(crate) mover: Mover,
    pub(crate) count_turns: CountTurns,
    pub(crate) credential_tests: CredentialTests,
    pub(crate) place_checks: PlaceChecks,
    pub(crate) retrials: Retrials,
    pub(crate) keeper: Keeper,
    pub(crate) hung_puts: HungPuts,
    pub(crate) duties: Duties,
    pub(crate) waits: Waits,
    pub(crate) desk: Desk,
}

impl Deref for Space {
    type Target = Inner;

    fn deref(&self) -> &Inner {
        &self.0
    }
}

fn way_back(inner: Weak<Inner>) -> impl Fn() -> Option<Space> + Send + Sync {
    move || inner.upgrade().map(Space)
}

impl Space {
    /// Writes the first rows of a new database. `epochs` are committed ones of the chain, lowest first.
    pub(crate) fn initialise(
        db: &Arc<dyn Db>,
        local: &Local,
        (chain, epochs): (Proven, Vec<Epoch>),
        wall: u64,
    ) -> Result<()> {
        let mut tx = Tx::new(db.clone());
        let (mut known, mut roster) = (Epochs::default(), Roster::default());
        let epoch = epochs.last().cloned().map(Arc::new);
        for root in epoch.iter().flat_map(|it| &it.roots) {
            let admitted = &chain.roster().devices()[&root.identity.id()];
            roster.enrol(&mut tx, root, (admitted.member, admitted.first_role), None, wall)?;
        }
        epochs.into_iter().for_each(|epoch| _ = known.adopt(&mut tx, epoch));
        known.restate_exclusions(&mut tx, chain.roster());
        let mut authority = Authority::new(Branch { chain: chain.into(), epoch }, Notes::default());
        authority.notes.published = authority.own.chain.len();
        authority.store(&mut tx);
        tx.put(Table::Local.key(()), local);
        tx.put(own_logins::checked_since_start(), &());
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
        upgrade::convert_database(&db, space)?;
        let mut state = State::load(&db, space, keys.id())?;
        state.authority.newest_format = reach.env.newest_format;
        Seat::take_if_none(&*db, &reach.env, state.local.cloned)?;
        own_logins::adopt(&*db, &reach.env.own_credentials, fresh)?;
        reach.describe(state.reachable_stores());
        reach.set_unfilled(&state.restores.unfilled);
        reach.set_vacated(&state.vacated_stores());
        reach.device.get_or_init(|| keys.id());
        let quiet_at = reach.now() + state.standing.staleness;
        let (keys, claims) = (Arc::new(keys), Claims::load(&db)?);
        let space = Self(Arc::new_cyclic(|inner| Inner {
            me: keys.id(),
            grants: Grants::new(reach.clone(), keys.clone(), space),
            leases: Leases::new(reach.clone(), way_back(inner.clone())),
            reach,
            keys,
            db,
            histories: Default::default(),
            space,
            state: Mutex::new(state),
            writer: Writer::new(quiet_at, fresh),
            reader: Reader::default(),
            lookout: Lookout::default(),
            rings: Mutex::default(),
            news: NewsState::default(),
            freight: Freight::default(),
            claims,
            sponsor: Sponsor::default(),
            pickup_turn: Default::default(),
            departures: Default::default(),
            admin: Admin::default(),
            revoker: Revoker::default(),
            mover: Mover::default(),
            count_turns: CountTurns::default(),
            credential_tests: CredentialTests::default(),
            place_checks: PlaceChecks::default(),
            retrials: Retrials::default(),
            keeper: Keeper::default(),
            hung_puts: HungPuts::default(),
            duties: Duties::default(),
            waits: Waits::default(),
            desk: Desk::default(),
        }));
        space.guard_logins();
        space.reach.note_litter_with(crate::leased::litter::of_trials(space.downgrade()));
        Ok(space)
    }

    /// A way back to this space that does not keep it alive.
    pub(crate) fn downgrade(&self) -> impl Fn() -> Option<Self> + Send + Sync + use<> {
        way_back(Arc::downgrade(&self.0))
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
        self.reader.is_caught_up()
    }

    /// Fails with the reason if the space has stopped on this device.
    pub fn check_running(&self) -> Result<()> {
        self.reach.check_running()
    }

    /// Fails unless the home stores still let this device in, as of one lease ago at most.
    #[boxed]
    pub async fn check_reach(&self) -> Result<()> {
        self.reach.hold_lease().await
    }

    /// Lets the last copies of acknowledged puts finish, then stops everything.
    #[boxed]
    pub async fn close(&self) {
        if self.reach.check_running().is_ok() && self.has_twin() {
            // If this is cut short, the next start finishes it.
            self.clock().timeout(CLOSE_WAIT, Box::pin(self.yield_to_twin())).await;
        }
        if self.reach.check_running().is_ok() {
            self.hand_in_receipts().await;
            // If this fails, the next run puts it.
            self.clock().timeout(self.reach.lease_length(), self.put_tally()).await;
            let finished = self.reach.trailing.wait_for(|bytes| *bytes == 0);
            self.clock().timeout(CLOSE_WAIT, finished).await;
            self.record_uploads();
        }
        self.reach.stop(Error::Closed);
    }

    /// What was superseded by this time is past the history period.
    pub(crate) fn history_cutoff(&self) -> u64 {
        let now = Reading::of(self.clock());
        self.with(|state| state.history_cutoff(now))
    }

    /// Changes the state atomically and durably, then tells subscribers.
    pub(crate) fn update<T>(
        &self,
        change: impl FnOnce(&mut State, &mut Update) -> Result<T>,
    ) -> Result<T> {
        self.reach.check_running()?;
        let mut state = self.state.lock();
        let clocks = Reading::of(self.clock());
        state.calendar.observe(clocks);
        let mut update = Update {
            tx: Tx::new(self.db.clone()),
            me: self.me,
            now: self.now(),
            wall: clocks.wall,
            vault_cutoff: state.has_vault().then(|| state.history_cutoff(clocks)),
            settled: self.writer.knows_own_log(),
            is_caught_up: self.is_caught_up(),
            first_sequence: self.writer.first_sequence(),
            keeps_high_water: self.keeps(Safeguard::HighWaterMark),
            judges_bundles_again: self.keeps(Safeguard::BundleJudged),
            heads: BTreeMap::new(),
            log_lengths: BTreeMap::new(),
            versions: Vec::new(),
            paths: BTreeSet::new(),
            standing_changed: false,
            rare: Vec::new(),
        };
        let (saved, bound) = (state.chains.surely_saved(), state.standing.staleness);
        let progress = Progress::of(self, &state);
        let result = change(&mut state, &mut update);
        let result = result.and_then(|value| update.record_log_lengths().map(|()| value));
        if result.is_ok() && update.standing_changed {
            state.learn_wardens(&mut update, &self.keys);
            state.reconsider(&mut update);
            self.reach.describe(state.reachable_stores());
            self.reach.set_unfilled(&state.restores.unfilled);
            self.reach.set_vacated(&state.vacated_stores());
        }
        assert!(state.chains.surely_saved() >= saved, "what was called saved stays saved");
        let is_followed = state.follows_any(&update.paths);
        let Update { mut tx, heads, versions, paths, rare, .. } = update;
        rare.into_iter().for_each(|path| self.reach.rare(path));
        if tx.batch.is_empty() {
            return result;
        }
        state.calendar.record(&mut tx);
        let result = result
            .and_then(|value| self.histories.write(&*self.db, tx.batch, true).map(|()| value));
        if let Err(error) = &result {
            // Memory is ahead of the disk, and nothing may be shown that a crash would take back.
            match State::load(&self.db, self.space, self.me) {
                Ok(mut reloaded) => {
                    reloaded.authority.newest_format = state.authority.newest_format;
                    *state = reloaded;
                }
                Err(_) => drop(self.reach.stop(error.clone())),
            }
            return result;
        }
        if let Some(progress) = progress {
            progress.log_steps(self, &state);
        }
        if !heads.is_empty() || !paths.is_empty() {
            let (heads, paths) = (heads.into_iter().collect(), paths.into_iter().collect());
            self.reach.emit(Event::Accepted { heads, versions: versions.into(), paths });
        }
        if state.chains.surely_saved() > saved {
            self.reach.emit(Event::Saved(state.chains.surely_saved()));
        }
        if update.standing_changed {
            // If this fails, the duty that keeps the pickup tries again and reports it.
            let _ = self.reach.restate_anchor();
        }
        if state.standing.staleness + NOTABLE_CHANGE < bound {
            self.reach.bound_falls.change(|count| *count += 1);
        }
        if update.standing_changed || is_followed {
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

    pub(crate) fn top(&self) -> Arc<Epoch> {
        self.state.lock().standing.top.clone()
    }

    pub(crate) fn stratum(&self, epoch: EpochId) -> Arc<Stratum> {
        self.state.lock().epochs.strata[&epoch].clone()
    }

    pub(crate) fn staleness(&self) -> Duration {
        self.state.lock().standing.staleness.max(self.reach.staleness_seen())
    }

    /// Whether this device stays online, and so follows the news and does its duties.
    pub(crate) fn is_resident(&self) -> bool {
        self.duties.has_resident()
    }

    /// Whether it also stays for long enough that others may count on it.
    pub(crate) fn takes_optional_work(&self) -> bool {
        self.is_resident() && !self.reach.env.runtime.is_fleeting()
    }

    /// Fails on a disk that could lose a deposit. Such a device deletes no blob that is still kept (I6).
    pub(crate) fn require_lasting_disk(&self) -> Result<()> {
        let why = "this browser may clear its storage unasked, so it moves no data; install the app, or have another admin's device online";
        if self.reach.env.disk.may_be_evicted() { Err(Error::Waiting(why)) } else { Ok(()) }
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
