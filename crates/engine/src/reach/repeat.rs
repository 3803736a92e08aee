//! Sending a request again, so that one of many that is slow or fails does not hold a phase or end it.

use std::time::Duration;

use cranny_env::Arrival;
use cranny_format::StoreId;
use futures::{StreamExt, stream::FuturesUnordered};

use super::{
    Named, Reach,
    health::{PATIENCE_MIN, Verb},
};
use crate::{Error, Overwrite, Result, StoreErrorKind, Traffic, Urgency};

/// The most tries of one request. If one in twenty fails, one in 64 million fails them all.
const TRIES_MAX: usize = 6;
/// The time that a store gets to clean up after a failed put, if that can harm the next.
const CLEAN_UP_TIME: Duration = Duration::from_millis(250);
/// The most copies of one request.
const COPIES_MAX: usize = 3;
/// An answer that takes this much longer than two of the quickest round trips has met a queue.
const QUEUE_TIME_MIN: Duration = Duration::from_millis(250);
/// A request is a straggler after this many of the latest renewals' quickest round trip.
const TRIPS_PER_STRAGGLER: u32 = 3;
/// How long the rest of an answer that has begun to come is waited for.
pub(super) const REPEAT_PAUSE_MIN: Duration = Duration::from_secs(1);

impl Reach {
    /// How long a request that holds up a phase is given. A batch's slowest answers come last, so the
    /// [usual patience](Self::patience) is longest just when its stragglers are left.
    pub(super) fn straggler_time(&self) -> Duration {
        match self.best_round_trip() {
            Duration::ZERO => self.patience(),
            trip => self.patience().min(TRIPS_PER_STRAGGLER * trip).max(PATIENCE_MIN),
        }
    }

    /// Whether the calling task may send a slow request again. If it `does`, that is counted.
    pub(super) fn may_repeat(&self, does: impl FnOnce() -> bool) -> bool {
        if self.is_vital || Urgency::current() <= Urgency::CutOff {
            return does();
        }
        let has_room = self.ration.lock().has_room(self.now());
        let repeats = has_room && does();
        if repeats {
            self.ration.lock().note_repeat();
        }
        repeats
    }

    /// Makes a request to a store, and again each time that it seems to have failed by chance. A store that
    /// is out gets a few more at first, and then none until it serves one.
    ///
    /// A try that has failed may still take effect later, so that must do no harm.
    pub async fn persist<T, F: Future<Output = Result<T>>>(
        &self,
        (store, verb, traffic): (StoreId, Verb, Traffic),
        request: impl Fn() -> F,
    ) -> Result<T> {
        let mut tries = 1..TRIES_MAX;
        loop {
            let (sent, was_sound) =
                (self.now(), self.with_health(store, |it| it.mostly_serves(verb)));
            let outcome = request().await;
            let kind = match &outcome {
                Ok(_) => None,
                Err(Error::Unavailable { cause, .. }) => Some(cause.kind),
                Err(_) => return outcome,
            };
            let (now, is_prompt) = (self.now(), self.now() < sent + self.lease_length());
            let repeats = self.with_health(store, |health| {
                match kind {
                    Some(_) => health.note_failure(verb, sent, now),
                    None => health.note_success(verb),
                }
                let is_chance = match kind {
                    // A silent store is not waited for twice.
                    Some(StoreErrorKind::Unreachable) => is_prompt || health.has_overtaken(sent),
                    // The store's client has waited for as long as any other work can.
                    Some(StoreErrorKind::Throttled) => traffic >= Traffic::Move,
                    _ => false,
                };
                let repeats = is_chance && was_sound && tries.next().is_some();
                if !repeats && kind == Some(StoreErrorKind::Unreachable) {
                    health.given_up_at = Some(now);
                }
                health.repeated_puts += u64::from(repeats && matches!(verb, Verb::Put));
                repeats
            });
            if !repeats {
                return outcome;
            }
            // Giving up would have the caller repeat far more, so this only takes room from other repeats.
            self.ration.lock().note_repeat();
            if matches!(verb, Verb::Put) && self.overwrite(store) != Overwrite::Whole {
                self.runtime().sleep(CLEAN_UP_TIME).await;
            }
        }
    }

    /// How many failed puts a store has had that their callers may never hear of.
    pub fn repeated_puts(&self, store: StoreId) -> u64 {
        self.with_health(store, |health| health.repeated_puts)
    }

    /// Whether one of these stores has been out since a moment, and so may be back with another disk.
    pub fn was_any_out_since(&self, stores: &[StoreId], since: Duration) -> bool {
        stores.iter().any(|store| self.with_health(*store, |it| it.given_up_at >= Some(since)))
    }

    /// Whether a store answers a look at `name` with no queue on the way. A request to it that has
    /// long been waiting is then likely to be lost.
    #[boxed]
    pub async fn answers_at_once(&self, store: StoreId, name: impl Named) -> bool {
        if self.is_short(store) || self.hold_lease().await.is_err() {
            return false;
        }
        let quick = 2 * self.quickest_round_trip().min(self.lease_length()) + QUEUE_TIME_MIN;
        let look = self.holds(store, name, Traffic::Control);
        self.runtime().timeout(quick, look).await.is_some_and(|look| look.is_ok())
    }

    /// The first outcome of `request` to a store. A copy that is given up may still take effect later,
    /// so that must do no harm.
    pub async fn promptly<T, F: Future<Output = Result<T>>>(
        &self,
        store: StoreId,
        request: impl Fn() -> F,
    ) -> Result<T> {
        self.race_copies(store, request).await.0
    }

    /// The first outcome of `request` to a store, and the copies of it that are still on their way.
    pub(super) async fn race_copies<T, F: Future<Output = Result<T>>>(
        &self,
        store: StoreId,
        request: impl Fn() -> F,
    ) -> (Result<T>, FuturesUnordered<F>) {
        let (arrival, mut advanced) = (Arrival::default(), None);
        let (first, mut flight) = (self.now(), FuturesUnordered::from_iter([request()]));
        let (mut latest, refusals) = (first, self.refusals(store));
        loop {
            let outcome = match flight.len() < COPIES_MAX {
                true => {
                    self.runtime().timeout(self.straggler_time(), arrival.over(flight.next())).await
                }
                false => Some(flight.next().await),
            };
            if let Some(outcome) = outcome.flatten() {
                let note = |_: &T| self.with_health(store, |it| it.note_answer(first, self.now()));
                return (outcome.inspect(note), flight);
            }
            // Where requests queue, none overtakes another, and more would only lengthen the queue.
            let (now, patience) = (self.now(), self.straggler_time());
            advanced = arrival.has_advanced().then_some(now).or(advanced);
            if advanced.is_none_or(|at| now >= at + patience.max(REPEAT_PAUSE_MIN))
                && self.with_health(store, |health| health.has_left_behind(latest, now, patience))
                && !self.is_short(store)
                // One that was turned away is not lost, and a copy would take its next turn.
                && self.refusals(store) == refusals
                && self.may_repeat(|| true)
            {
                latest = self.now();
                flight.push(request());
            }
        }
    }
}
