//! Making do with a store that serves fewer requests than its devices would send.
//!
//! Devices cannot agree on shares of a store's allowance, and are not told what it is. So each kind
//! of work gives way by itself when the store runs short, and the less urgent the further. A cut-off
//! or a save does not slow down at all, polls slow to what the promise allows, and the rest to a trickle.

use std::time::Duration;

use cranny_format::{StoreId, pickup::read_quorum};

use super::{Known, Reach};
use crate::{Error, StoreErrorKind, Traffic, Urgency};

/// How long a store counts as short after it last was.
pub(super) const SHORT_FOR: Duration = Duration::from_secs(5);

/// The time that each request of a move costs once a store runs short: at first, and at most.
const SPACINGS: [Duration; 2] = [Duration::from_millis(20), Duration::from_secs(8)];
/// The most that it costs to read a control object for such work, which may hold up a save.
const CONTROL_SPACING_MAX: Duration = Duration::from_millis(600);
/// It doubles at most this often, so that the requests that were on their way count as one shortage.
const DOUBLING_PAUSE: Duration = Duration::from_millis(500);
/// It halves in this time.
const HALF_LIFE: Duration = Duration::from_secs(5);
/// So many requests go together, and share one renewal of the read lease.
const BURST: u32 = 4;

/// The longest that moves and upkeep put off a renewal of the read lease.
const REST_MAX: Duration = Duration::from_secs(20);

/// The longest that the calling task goes without a read lease while requests are scarce.
pub(super) fn longest_rest() -> Duration {
    if can_wait() { REST_MAX } else { Duration::ZERO }
}

fn can_wait() -> bool {
    Urgency::current() >= Urgency::Move
}

/// About how long the calling task stays away after a renewal of the read lease has failed, unless it
/// gives up.
///
/// A device without a lease sends nothing else. So while the less urgent stay away, those that have
/// begun some work can finish it, and the allowance is not used up on renewals.
pub(super) fn pause_after(error: &Error, waited: Duration) -> Option<Duration> {
    let (pause_ms, patience_s) = match Urgency::of(Traffic::Control) {
        Urgency::Lease | Urgency::CutOff => (100, 8),
        Urgency::Save => (400, 15),
        _ => (2_500, 20),
    };
    let is_refusal = matches!(error, Error::Unavailable { cause, .. } if cause.kind == StoreErrorKind::Throttled);
    (is_refusal && waited.as_secs() < patience_s).then_some(Duration::from_millis(pause_ms))
}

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
    /// What each request that can wait cost at `doubled_at`.
    spacing: Duration,
    doubled_at: Duration,
    /// Until then each costs at least [`CONTROL_SPACING_MAX`], since other work is known to be coming.
    reserved_until: Duration,
    /// When the latest burst of those began, and how many it has had.
    burst: (Duration, u32),
}

impl Thrift {
    /// Takes in the store's count of shortages.
    pub fn note(&mut self, shortages: u64, now: Duration) {
        if self.shortages.replace(shortages).is_none_or(|before| before == shortages) {
            return;
        }
        self.short_at = Some(now);
        let is_new = std::mem::take(&mut self.has_answered);
        self.spells += u64::from(is_new);
        if is_new && now >= self.doubled_at + DOUBLING_PAUSE {
            (self.spacing, self.doubled_at) =
                ((2 * self.spacing(now)).clamp(SPACINGS[0], SPACINGS[1]), now);
        }
    }

    pub fn note_answer(&mut self) {
        self.has_answered = true;
    }

    fn spacing(&self, now: Duration) -> Duration {
        let halvings = now.saturating_sub(self.doubled_at).div_duration_f64(HALF_LIFE);
        Some(self.spacing.mul_f64(0.5f64.powf(halvings)))
            .filter(|spacing| *spacing >= SPACINGS[0] / 8)
            .unwrap_or_default()
    }

    /// Takes a turn for a request that can wait, or says how long it is until the next.
    fn take_turn(&mut self, now: Duration, spacing_max: Duration) -> Option<Duration> {
        let (began, count) = self.burst;
        let least = if now < self.reserved_until { CONTROL_SPACING_MAX } else { Duration::ZERO };
        let left =
            (began + self.spacing(now).clamp(least, spacing_max) * count).saturating_sub(now);
        self.burst = match left.is_zero() {
            true => (now, 1),
            false if count < BURST => (began, count + 1),
            // The spacing falls meanwhile.
            false => return Some(left.min(HALF_LIFE)),
        };
        None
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

    /// Holds moves and upkeep back on these stores for a while, without waiting for their refusals.
    pub fn reserve(&self, stores: &[StoreId], span: Duration) {
        let mut known = self.stores.lock();
        let known = known.iter_mut().filter(|(id, _)| stores.contains(id));
        known.for_each(|(_, it)| it.thrift.reserved_until = self.now() + span);
    }

    /// How often the shortest of these stores has run short anew.
    pub fn short_spells(&self, stores: &[StoreId]) -> u64 {
        let known = self.stores.lock();
        stores.iter().filter_map(|store| Some(known.get(store)?.thrift.spells)).max().unwrap_or(0)
    }

    /// Whether a store has just run short of requests.
    pub(super) fn is_short(&self, store: StoreId) -> bool {
        self.note_shortages(store);
        let short_at = self.stores.lock().get(&store).and_then(|known| known.thrift.short_at);
        short_at.is_some_and(|at| self.now() < at + SHORT_FOR)
    }

    pub(super) fn note_shortages(&self, store: StoreId) {
        if let Some(Known { client: Some(client), thrift, .. }) = self.stores.lock().get_mut(&store)
        {
            thrift.note(client.shortages(), self.now());
        }
    }

    /// Holds a request back if it can wait and its store is short. That comes before its lease, which
    /// would take requests of its own to keep.
    #[boxed]
    pub(super) async fn give_way(&self, store: StoreId, traffic: Traffic) {
        self.note_shortages(store);
        let most = match traffic {
            Traffic::Move | Traffic::Repair => SPACINGS[1],
            Traffic::Control if can_wait() => CONTROL_SPACING_MAX,
            _ => return,
        };
        let turn = || self.stores.lock().get_mut(&store)?.thrift.take_turn(self.now(), most);
        while let Some(wait) = turn() {
            self.runtime().sleep(wait).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn turns(thrift: &mut Thrift, now: Duration) -> usize {
        (0..100).take_while(|_| thrift.take_turn(now, SPACINGS[1]).is_none()).count()
    }

    #[test]
    fn moves_slow_to_a_trickle_while_a_store_is_short_and_then_recover() {
        let mut thrift = Thrift::default();
        thrift.note(7, SECOND);
        assert_eq!(turns(&mut thrift, SECOND), 100);
        for at in 2..20 {
            thrift.note_answer();
            thrift.note(u64::from(at) + 7, SECOND * at);
        }
        assert_eq!([19, 22].map(|at| turns(&mut thrift, SECOND * at)), [BURST as usize, 0]);
        assert_eq!(turns(&mut thrift, SECOND * 100), 100);
    }

    #[test]
    fn a_store_that_refuses_everything_for_a_while_slows_no_move_afterwards() {
        let mut thrift = Thrift::default();
        thrift.note_answer();
        (0..20).for_each(|at| thrift.note(at.into(), SECOND * at));
        assert_eq!((thrift.spells, turns(&mut thrift, SECOND * 20)), (1, 100));
    }

    #[test]
    fn a_request_has_the_urgency_of_its_work() {
        let of = |work: Urgency, traffic| work.over(async { Urgency::of(traffic) }).now_or_never();
        assert_eq!(Urgency::of(Traffic::Control), Urgency::Save);
        assert_eq!(of(Urgency::CutOff, Traffic::Control), Some(Urgency::CutOff));
        assert_eq!(of(Urgency::Upkeep, Traffic::Move), Some(Urgency::Upkeep));
        assert_eq!(of(Urgency::Upkeep, Traffic::Lease), Some(Urgency::Lease));
    }
}
