//! Knowing which stores are short of requests, and waiting for a turn at those.
//!
//! The store's client decides the turns. They are waited for here, before a request takes its lease, which
//! would cost requests of its own to keep.

use std::time::Duration;

use cranny_format::{StoreId, pickup::read_quorum};

use super::{Known, Reach};
use crate::{Error, StoreError, StoreErrorKind, Traffic};

/// How long a store counts as short after it last was. That spans the pause between two polls.
const SHORT_FOR: Duration = Duration::from_secs(15);
/// How long after that moment a device goes on doing without its precautions.
const AT_EASE_AFTER: Duration = Duration::from_secs(40);
/// The longest that it puts one off, and how often it thinks again.
const REST_MAX: Duration = Duration::from_secs(300);
const EASE_STEP: Duration = Duration::from_secs(1);

/// For how long a refused renewal of the read lease is tried again, and the least pause before each try.
const RENEWAL_PATIENCE: Duration = Duration::from_secs(15);
const RENEWAL_PAUSE_MIN: Duration = Duration::from_millis(125);

/// What this device has learned of one store's allowance.
#[derive(Default)]
pub(super) struct Thrift {
    /// The store's count of shortages when it was last looked at.
    shortages: Option<u64>,
    short_at: Option<Duration>,
    /// How many runs of those there have been, and whether an answer has ended the latest. A store
    /// that refuses everything is out, and that is one run however long it lasts.
    spells: u64,
    has_answered: bool,
    /// Until then its limit is taken to stand, although nothing is refused.
    rationed_until: Duration,
}

impl Thrift {
    /// Takes in the store's count of shortages.
    pub fn note(&mut self, shortages: u64, now: Duration) {
        if self.shortages.replace(shortages).is_some_and(|before| before != shortages) {
            self.short_at = Some(now);
            self.spells += u64::from(std::mem::take(&mut self.has_answered));
        }
    }

    pub fn note_answer(&mut self) {
        self.has_answered = true;
    }
}

impl Reach {
    /// When these home stores last ran short of requests, so that no read quorum had any to spare.
    pub fn short_at(&self, homes: &[StoreId]) -> Option<Duration> {
        homes.iter().for_each(|home| self.note_shortages(*home));
        let known = self.stores.lock();
        let homes_known = homes.iter().filter_map(|home| known.get(home));
        let is_out =
            |known: &&Known| known.health.is_out(self.now()) && known.thrift.short_at.is_none();
        let mut moments =
            Vec::from_iter(homes_known.filter(|it| !is_out(it)).map(|it| it.thrift.short_at));
        moments.sort();
        moments.get(read_quorum(homes.len()) - 1).copied().flatten()
    }

    /// Has these stores count as short until a moment. Refusals are rare while all devices are thrifty, and
    /// one that took that for the end of a limit would bring the shortage back.
    pub fn expect_limit(&self, stores: &[StoreId], until: Duration) {
        for (_, known) in self.stores.lock().iter_mut().filter(|(id, _)| stores.contains(id)) {
            known.thrift.rationed_until = until;
        }
    }

    /// Whether the home stores are [expected](Self::expect_limit) to have a limit.
    pub fn are_homes_rationed(&self) -> bool {
        self.pickup_homes().is_some_and(|homes| homes.iter().all(|home| self.is_rationed(*home)))
    }

    fn is_rationed(&self, store: StoreId) -> bool {
        self.stores.lock().get(&store).is_some_and(|it| self.now() < it.thrift.rationed_until)
    }

    /// Whether the home stores have few requests to spare.
    pub fn are_homes_short(&self) -> bool {
        self.have_homes_just_run_short() || self.are_homes_rationed()
    }

    pub fn have_homes_just_run_short(&self) -> bool {
        self.homes_short_at().is_some_and(|at| self.now() < at + SHORT_FOR)
    }

    /// Whether they have had requests to spare for a good while.
    pub fn are_homes_at_ease(&self) -> bool {
        self.have_homes_long_sufficed() && !self.are_homes_rationed()
    }

    pub fn have_homes_long_sufficed(&self) -> bool {
        self.homes_short_at().is_none_or(|at| self.now() >= at + AT_EASE_AFTER)
    }

    /// Puts off a precaution until then, or for [`REST_MAX`].
    #[boxed]
    pub async fn until_at_ease(&self) {
        let latest = self.now() + REST_MAX;
        while !self.are_homes_at_ease() && self.now() < latest {
            self.runtime().sleep(EASE_STEP).await;
        }
    }

    fn homes_short_at(&self) -> Option<Duration> {
        self.short_at(&self.pickup_homes()?)
    }

    /// How long the calling task stays away after a renewal of the read lease has failed, unless it gives up.
    ///
    /// A device without a lease sends nothing else. So while the less urgent stay away, those that have
    /// begun some work can finish it, and the allowance is not used up on renewals.
    pub(super) fn pause_after(&self, error: &Error, waited: Duration) -> Option<Duration> {
        let is_refusal = |cause: &StoreError| cause.kind == StoreErrorKind::Throttled;
        if waited > RENEWAL_PATIENCE
            || !matches!(error, Error::Unavailable { cause, .. } if is_refusal(cause))
        {
            return None;
        }
        let mut refusers = self.pickup_homes()?;
        refusers.retain(|home| self.trouble(*home).as_ref().is_some_and(is_refusal));
        let turns =
            refusers.iter().filter_map(|home| self.client(*home).ok()?.take_turn(Traffic::Lease));
        let pause = turns.min().or(self.are_homes_short().then_some(Duration::ZERO));
        pause.map(|pause| pause.max(RENEWAL_PAUSE_MIN))
    }

    /// How many requests these stores have turned away in all.
    pub fn refusals_by(&self, stores: &[StoreId]) -> u64 {
        stores.iter().map(|store| self.refusals(*store)).sum()
    }

    /// How often the shortest of these stores has run short anew.
    pub fn short_spells(&self, stores: &[StoreId]) -> u64 {
        let known = self.stores.lock();
        stores.iter().filter_map(|store| Some(known.get(store)?.thrift.spells)).max().unwrap_or(0)
    }

    /// Whether a store has few requests to spare.
    pub(super) fn is_short(&self, store: StoreId) -> bool {
        self.note_shortages(store);
        let short_at = self.stores.lock().get(&store).and_then(|known| known.thrift.short_at);
        short_at.is_some_and(|at| self.now() < at + SHORT_FOR) || self.is_rationed(store)
    }

    pub(super) fn note_shortages(&self, store: StoreId) {
        if let Some(Known { client: Some(client), thrift, .. }) = self.stores.lock().get_mut(&store)
        {
            thrift.note(client.shortages(), self.now());
        }
    }

    /// Waits for a request's [turn](crate::Store::take_turn).
    #[boxed]
    pub(super) async fn give_way(&self, store: StoreId, traffic: Traffic) {
        while let Some(wait) = self.client(store).ok().and_then(|it| it.take_turn(traffic)) {
            self.runtime().sleep(wait).await;
        }
    }
}
