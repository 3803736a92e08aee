//! Asking the home stores one question until enough have answered.
//!
//! No time-out is waited for while another answer would do. A request that is slow is joined by one
//! to the next store. When there is no next store, it is sent again: the network may have dropped it,
//! and a store that failed may be back. One whose answer is coming in is left to finish.

use std::{collections::BTreeSet, time::Duration};

use cranny_env::Arrival;
use cranny_format::{StoreId, pickup::read_quorum};
use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, abortable},
    stream::FuturesUnordered,
};

use super::{Reach, health::Health, repeat::REPEAT_PAUSE_MIN};
use crate::{Error, Result, Urgency};

/// A link is long if its quickest renewal and its mean request take this much. The mean alone may be a queue's.
const LONG_LINK: [Duration; 2] = [Duration::from_millis(25), Duration::from_millis(150)];

/// How many answers a read needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// Any one store's. Enough for a hint.
    One,
    /// One store's, and a quorum's if that store has the object. Consecutive numbers ask different
    /// stores, so two peeks in a row miss nothing that a quorum has.
    Peek(usize),
    /// Enough that one of them has seen every confirmed write.
    Quorum,
    /// A quorum's and, if none of those has the object, that of every other store that is up.
    Wary,
    /// A quorum's, counting the stores that lack this device's share. They are known not to be wiped.
    Intact,
    /// A quorum that has the object, or else every store's answer.
    Present,
    /// Every store's, except those declared destroyed.
    All,
}

/// The answers to one read.
pub(crate) struct Survey<T> {
    pub found: Vec<(StoreId, T)>,
    /// The stores that had nothing, or nothing authentic.
    pub lacking: Vec<StoreId>,
    /// Why too few answered, if so.
    pub error: Option<Error>,
}

/// Where a survey stands with one store.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unasked,
    Awaited,
    /// It failed, having been sound before. With one store out, a single request that another turns
    /// away or leaves unanswered would otherwise fail a scan of many logs.
    OwedATry,
    /// It is asked again only while the survey waits for another store anyway.
    Failed,
    Answered,
}

/// The requests to one store.
struct Call {
    store: StoreId,
    stage: Stage,
    is_sound: bool,
    /// Whether it was not shunned as the survey began.
    was_up: bool,
    /// When the latest was sent.
    sent: Duration,
    arrival: Arrival,
    /// When a part of its answer was last seen to have come.
    advanced: Option<Duration>,
    /// How often it has answered later requests and not this one.
    overtaken: u32,
    /// The two that may be on their way, older first.
    copies: [Option<AbortHandle>; 2],
}

impl Call {
    fn new(store: StoreId, is_sound: bool, was_up: bool) -> Self {
        Self {
            store,
            stage: Stage::Unasked,
            is_sound,
            was_up,
            sent: Duration::ZERO,
            arrival: Arrival::default(),
            advanced: None,
            overtaken: 0,
            copies: [None, None],
        }
    }

    /// Whether to send the request again now. A large object is overtaken by every small one, so the
    /// pause doubles each time, until one copy has time to arrive.
    fn takes_repeat(
        &mut self,
        health: &mut Health,
        now: Duration,
        pause: Duration,
        is_urgent: bool,
    ) -> bool {
        if self.arrival.has_advanced() {
            self.advanced = Some(now);
        }
        if self.advanced.is_some_and(|at| now < at + pause.max(REPEAT_PAUSE_MIN)) {
            return false;
        }
        let is_open = matches!(self.stage, Stage::Awaited | Stage::Failed);
        if !is_open || now < self.sent + pause.saturating_mul(1 << self.overtaken.min(16)) {
            return false;
        }
        if !health.has_left_behind(self.sent, now, pause) {
            // The first request stays, so that a store that remains silent is found to be.
            return health.claim_probe(now, pause) || is_urgent;
        }
        self.overtaken += 1;
        if self.copies[1].is_some() {
            self.copies.swap(0, 1);
        }
        true
    }

    fn note_sent(&mut self, copy: AbortHandle, now: Duration) {
        let place = usize::from(self.copies[0].is_some());
        self.copies[place].replace(copy).inspect(AbortHandle::abort);
        self.sent = now;
        if self.stage != Stage::Failed {
            self.stage = Stage::Awaited;
        }
    }

    fn note_failure(&mut self) {
        let was_repeated = self.copies[1].is_some();
        let is_owed = std::mem::take(&mut self.is_sound) && !was_repeated;
        self.stage = if is_owed { Stage::OwedATry } else { Stage::Failed };
        self.copies[0].take_if(|_| !was_repeated);
    }
}

/// The place of the call to make next, if any is left to make.
fn next_call(calls: &[Call]) -> Option<usize> {
    let first = |stage| calls.iter().position(|call| call.stage == stage);
    first(Stage::Unasked).or_else(|| first(Stage::OwedATry))
}

impl Reach {
    /// Asks as few stores as will do, and more when one fails or dawdles.
    pub async fn survey<T, F: Future<Output = Result<Option<T>>>>(
        &self,
        homes: &[StoreId],
        need: Need,
        ask: impl Fn(StoreId) -> F,
    ) -> Survey<T> {
        self.survey_sparing(homes, need, ask, || false).await
    }

    /// [`Self::survey`] for an object that may prove too large to ask any store for twice.
    pub(super) async fn survey_sparing<T, F: Future<Output = Result<Option<T>>>>(
        &self,
        homes: &[StoreId],
        need: Need,
        ask: impl Fn(StoreId) -> F,
        is_large: impl Fn() -> bool,
    ) -> Survey<T> {
        let discounted = if need == Need::Intact { BTreeSet::new() } else { self.forgetful() };
        let call = |store| Call::new(store, self.trouble(store).is_none(), !self.is_shunned(store));
        let mut calls = Vec::from_iter(self.order(homes, need, &discounted).into_iter().map(call));
        let refusals = Vec::from_iter(calls.iter().map(|call| self.refusals(call.store)));
        let quorum = read_quorum(homes.len()).min(calls.len());
        let mut needed = match need {
            Need::One | Need::Peek(_) => quorum.min(1),
            Need::Quorum | Need::Wary | Need::Intact | Need::Present => quorum,
            Need::All => calls.len(),
        };
        // A lease is of no use if it comes late.
        let is_renewal = need == Need::Present;
        let most = if is_renewal { self.lease_length() / 4 } else { Duration::MAX };
        let send = |call: &mut Call, place: usize| {
            let (request, copy) = abortable(call.arrival.over(ask(call.store)));
            call.note_sent(copy, self.now());
            request.map(move |answer| (place, answer))
        };
        let mut survey = Survey { found: Vec::new(), lacking: Vec::new(), error: None };
        // The few reads that every save waits for take the quickest answers, from all the stores.
        let is_urgent = Urgency::current() == Urgency::CutOff && !self.are_homes_short();
        let is_wide = need == Need::Wary
            || need == Need::Quorum && is_urgent
            || self.is_far()
            || self.is_vital && self.is_link_long();
        // With no other store to turn to, the slowest of many such reads holds a whole phase.
        let holds_a_phase = need == Need::All || is_urgent;
        let patience = || if holds_a_phase { self.straggler_time() } else { self.patience() };
        let mut hedges = usize::from(is_wide);
        let (mut flight, mut counted) = (FuturesUnordered::new(), 0);
        let may_have_it = |call: &Call| call.stage == Stage::Awaited && call.was_up;
        let mut hedge_at = Duration::ZERO;
        while counted < needed
            || need == Need::Wary && survey.found.is_empty() && calls.iter().any(may_have_it)
        {
            let awaited =
                |calls: &[Call]| calls.iter().filter(|it| it.stage == Stage::Awaited).count();
            while counted + awaited(&calls) < needed + hedges
                && let Some(place) = next_call(&calls)
            {
                flight.push(send(&mut calls[place], place));
                hedge_at = self.now() + patience().min(most);
            }
            if awaited(&calls) == 0 {
                survey.error.take_if(|_| calls.iter().all(|call| call.stage == Stage::Answered));
                return survey;
            }
            let next = self.runtime().timeout(hedge_at.saturating_sub(self.now()), flight.next());
            let Some(next) = next.await else {
                let (now, patience) = (self.now(), patience());
                hedge_at = now + patience.min(most);
                // While the lease is lapsed, it is not the stores that hold the answers back.
                if !is_renewal && now >= self.leased_until() {
                    continue;
                }
                hedges += 1;
                let pause = if holds_a_phase { patience } else { REPEAT_PAUSE_MIN.max(patience) };
                if next_call(&calls).is_none() && !is_large() {
                    for (place, call) in calls.iter_mut().enumerate() {
                        let store = call.store;
                        let takes = |it: &mut Health| call.takes_repeat(it, now, pause, is_renewal);
                        // One that was turned away is not lost, and a copy would take its next turn.
                        let was_refused = self.refusals(store) != refusals[place];
                        let takes = || self.with_health(store, takes);
                        if !self.is_short(store)
                            && !was_refused
                            && if is_renewal { takes() } else { self.may_repeat(takes) }
                        {
                            flight.push(send(call, place));
                        }
                    }
                }
                continue;
            };
            let (place, answer) = next.expect("an awaited store has a request on its way");
            let call = &mut calls[place];
            match answer {
                Err(_aborted) => {}
                Ok(_) if call.stage == Stage::Answered => {}
                Ok(Err(error)) => {
                    call.note_failure();
                    survey.error = Some(error);
                }
                Ok(Ok(Some(value))) => {
                    (call.stage, counted) = (Stage::Answered, counted + 1);
                    needed = if matches!(need, Need::Peek(_)) { quorum } else { needed };
                    survey.found.push((call.store, value));
                }
                Ok(Ok(None)) => {
                    let counts = need == Need::All
                        || need != Need::Present && !discounted.contains(&call.store);
                    (call.stage, counted) = (Stage::Answered, counted + usize::from(counts));
                    survey.lacking.push(call.store);
                }
            }
        }
        // One slow answer says little of a store that has answered others since.
        let (now, patience) = (self.now(), self.patience().min(most));
        for call in
            calls.iter().filter(|it| it.stage == Stage::Awaited && it.sent + patience <= now)
        {
            self.with_health(call.store, |health| {
                if !health.has_overtaken(call.sent) {
                    health.note_out(now);
                }
            });
        }
        Survey { error: None, ..survey }
    }

    /// Whether a round trip takes so long that the requests which hold everything up are worth a few more.
    pub fn is_link_long(&self) -> bool {
        (LONG_LINK[0]..Duration::MAX).contains(&self.quickest_round_trip())
            && self.mean_latency() >= LONG_LINK[1]
            && self.are_homes_at_ease()
    }

    /// The stores in the order to ask them: in turn, with those that failed lately last.
    fn order(&self, homes: &[StoreId], need: Need, discounted: &BTreeSet<StoreId>) -> Vec<StoreId> {
        let (mut order, now) = (self.existing(homes), self.now());
        let turn = self.turn() % order.len().max(1);
        order.rotate_left(turn);
        // A store that has lost a share is still asked in turn for it, to notice if it comes back.
        // In a quorum read it goes first: its "not found" will not count, but it may hold the only
        // copy that is left.
        let is_last = |id: &StoreId| {
            need != Need::Present && discounted.contains(id) != (need == Need::Quorum)
        };
        order.sort_by_key(|id| {
            (self.with_health(*id, |it| it.rank(now)), self.is_short(*id), is_last(id))
        });
        if let Need::Peek(turn) = need {
            let is_sound = |id: &&StoreId| {
                !self.is_shunned(**id) && !self.is_short(**id) && !discounted.contains(id)
            };
            let sound = order.iter().filter(is_sound).count();
            // With one sound store or none, the second choice must take its turn too.
            let choices = sound.max(read_quorum(homes.len())).min(order.len());
            order[..choices].sort();
            order[..choices].rotate_left(turn % choices.max(1));
        }
        order
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_repeated_only_once_its_answer_has_stopped_coming() {
        let (mut call, mut health) = (Call::new(StoreId::default(), true, true), Health::default());
        call.stage = Stage::Awaited;
        let mut repeats_at = |seconds, has_come| {
            let now = Duration::from_secs(seconds);
            health.note_answer(now, now);
            call.arrival.over(async { bool::then(has_come, Arrival::note) }).now_or_never();
            call.takes_repeat(&mut health, now, REPEAT_PAUSE_MIN, false)
        };
        assert!((1..20).all(|second| !repeats_at(second, true)));
        assert!(repeats_at(20, false));
    }
}
