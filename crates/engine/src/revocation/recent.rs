//! The look at earlier epochs in which a [late put](super::latecomers) may have landed. A leaver has their keys too.
//!
//! `done` asks for every name of each emptied epoch that has not had its last look on this admin. That
//! finds every put which had landed by the request, so it need not wait for the move, and begins S after the request.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{DeviceId, StoreId, content_only::Size, enrolment::Role, epoch::EpochId};
use cranny_revocation::{evidence::Findings, late, ledger::Looks, look::Empty};
use parking_lot::Mutex;

use crate::{Error, Result, Space, Urgency, state::State, tasks::Next};

/// The epochs are asked for in so many parts. A request that comes meanwhile is served by those that are left.
const PARTS: usize = 4;

type Place = (EpochId, StoreId);

/// What this run knows of those looks.
#[derive(Default)]
pub(super) struct Recent {
    looks: Mutex<Looks>,
    /// When it first knew of each revocation.
    requests: Mutex<BTreeMap<DeviceId, Duration>>,
    /// The latest request that an early look has been tried for, and how many epochs were empty.
    tried: Mutex<Option<(Duration, usize)>>,
    turn: tokio::sync::Mutex<()>,
    /// How many epochs of the latest look could have had their last long before, had this admin been running.
    overdue: Mutex<usize>,
}

impl Recent {
    pub fn record(&self, empty: &Empty) {
        self.looks.lock().record(empty);
    }

    /// The epochs of these places that have gone longest without a look, which the oldest request waits for.
    fn longest_unasked(&self, places: &[Place], count: usize) -> BTreeSet<EpochId> {
        let (looks, mut epochs) = (self.looks.lock(), BTreeSet::new());
        for (_, epoch) in BTreeSet::from_iter(places.iter().map(|it| (looks.began(*it), it.0))) {
            epochs.extend((epochs.len() < count).then_some(epoch));
        }
        epochs
    }

    /// When this run knew of the last of these revocations.
    pub fn known_since(&self, devices: &BTreeSet<DeviceId>, now: Duration) -> Option<Duration> {
        let mut requests = self.requests.lock();
        devices.iter().map(|id| *requests.entry(*id).or_insert(now)).max()
    }
}

impl State {
    /// The revoked devices whose keys still work.
    fn all_at_large(&self) -> BTreeSet<DeviceId> {
        self.standing.revoked.iter().copied().filter(|id| self.is_at_large(*id)).collect()
    }

    /// Whether this admin has asked to revoke a device, or is likely to finish its move.
    fn answers_for(&self, device: DeviceId) -> bool {
        let top = &self.standing.top;
        self.local.intents.contains_key(&device)
            || top.issuer == self.me && top.stratum.excluded.contains(&device)
    }
}

impl Space {
    /// For how many earlier changes of keys a revocation is now asking the stores, because this admin was not running.
    pub fn overdue_looks(&self) -> usize {
        let Recent { turn, overdue, .. } = &self.revoker.recent;
        if turn.try_lock().is_ok() { 0 } else { *overdue.lock() }
    }

    /// Has an admin make that look for the revocations that are under way. If it fails, their end makes it.
    #[boxed]
    pub(super) async fn look_early(&self) -> Result<Next> {
        if !self.with(State::is_acting_admin) {
            return Ok(Next::Idle);
        }
        if self.is_caught_up() {
            self.watch_emptied_epochs()?;
        }
        let (recent, mut devices) = (&self.revoker.recent, self.with(State::all_at_large));
        recent.known_since(&devices, self.now());
        self.with(|state| devices.retain(|id| state.answers_for(*id)));
        let wait = |id: &DeviceId| self.shown_since(&[*id].into())?.checked_sub(self.now());
        let young = Vec::from_iter(devices.extract_if(.., |id| wait(id) > Some(Duration::ZERO)));
        let emptied = self.with(|state| state.standing.emptied.len());
        let attempt = self.shown_since(&devices).map(|since| (since, emptied));
        if attempt.is_none() || *recent.tried.lock() == attempt || !self.is_caught_up() {
            let soonest = young.iter().map(|id| wait(id).unwrap_or_default()).min();
            return Ok(soonest.map_or(Next::Idle, Next::After));
        }
        *recent.tried.lock() = attempt;
        let mut stores = self.stores_of(self.with(|state| Vec::from_iter(state.live_epochs())));
        stores.retain(|store| !self.reach.seems_out(*store));
        let leaving = self.leaving_epochs();
        let look = async {
            if self.with(|state| devices.iter().any(|id| state.ever_was(*id, Role::Admin))) {
                self.read_logs_of_unseen_epochs().await?;
            }
            self.look_at_recent_epochs(&devices, &stores, (&[], &leaving)).await
        };
        Urgency::Move.over(look).await.or_else(Error::unless_transient).map(|()| Next::Again)
    }

    /// Succeeds once `stores` have been asked for those names since these devices were revoked. The caller
    /// looks at the `spared` epochs itself, and `leaving` are those that an unfinished job is emptying.
    #[boxed]
    pub(super) async fn look_at_recent_epochs(
        &self,
        devices: &BTreeSet<DeviceId>,
        stores: &[StoreId],
        (spared, leaving): (&[EpochId], &[EpochId]),
    ) -> Result<()> {
        let Some(since) = self.shown_since(devices) else { return Ok(()) };
        self.watch_emptied_epochs()?;
        let mut owed = self.unasked_places(devices, since, (stores, spared))?;
        let at_once = BTreeSet::from_iter(owed.iter().map(|it| it.0)).len().div_ceil(PARTS);
        while !owed.is_empty() {
            self.clock().sleep_until(since).await;
            let recent = &self.revoker.recent;
            let _turn = recent.turn.lock().await;
            owed.retain(|place| !recent.looks.lock().serves(*place, since, self.now()));
            *recent.overdue.lock() = self.count_overdue(&owed)?;
            let epochs = recent.longest_unasked(&owed, at_once);
            let places = Vec::from_iter(owed.extract_if(.., |it| epochs.contains(&it.0)));
            if !places.is_empty() {
                self.look_at_places_again(&places, leaving).await?;
            }
        }
        Ok(())
    }

    async fn look_at_places_again(&self, places: &[Place], leaving: &[EpochId]) -> Result<()> {
        let (epochs, stores): (BTreeSet<_>, BTreeSet<_>) = places.iter().copied().unzip();
        let stores = Vec::from_iter(stores);
        // Reading logs can add names, so only what was read before the look counts.
        let drained = self.with(|state| state.doubts.drained.clone());
        let look = self.look_at_every_name(&epochs, &stores, leaving);
        let empty = self.as_late_look(places, look).await?;
        self.update(|state, update| {
            state.note_seen(update, &empty, &drained);
            Ok(())
        })
    }

    /// From when every put shows that had landed before these devices were revoked.
    fn shown_since(&self, devices: &BTreeSet<DeviceId>) -> Option<Duration> {
        let known = self.revoker.recent.known_since(devices, self.now())?;
        Some(known + self.staleness_for(Size::Large))
    }

    /// Each emptied epoch that one of these devices held, with each store on which it is still to be asked for.
    fn unasked_places(
        &self,
        devices: &BTreeSet<DeviceId>,
        since: Duration,
        (stores, spared): (&[StoreId], &[EpochId]),
    ) -> Result<Vec<Place>> {
        // With no closing, it is empty only by an admin's word, and its logs may hold unread writes.
        let emptied = self.with(|state| {
            let epochs = state.standing.emptied.intersection(&state.standing.closed);
            Vec::from_iter(epochs.filter_map(|id| state.epochs.strata.get(id).cloned()))
        });
        let (stores, now, mut places) = (self.reach.existing(stores), self.now(), Vec::new());
        for epoch in emptied.iter().filter(|it| !spared.contains(&it.id)) {
            let (last_age, _) = self.ages_of(epoch.id);
            let (looks, watch) =
                (self.revoker.recent.looks.lock(), |store| self.watch_of((epoch.id, store)));
            let owed =
                late::owed(epoch, (devices, since), (&stores, last_age), (&looks, now), watch)?;
            places.extend(owed.into_iter().map(|store| (epoch.id, store)));
        }
        Ok(places)
    }
}
