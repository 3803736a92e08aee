//! What an account's refusals show, and how each kind of work gives way to them.
//!
//! Devices cannot agree on shares of a store's limit, and are not told what it is. So each kind of work
//! stays away by itself when the store runs short, and the less urgent the longer.

use std::time::Duration;

use cranny_env::{Traffic, Urgency};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::Instant;

use super::{BRIEF_PAUSE_MAX, served::Served};

/// The longest `Retry-After` that is obeyed. A wrong one must not silence a store for good.
const PAUSE_MAX: Duration = Duration::from_secs(600);

/// Refusals that are no further apart than this belong to one episode.
const EPISODE_GAP: Duration = Duration::from_secs(15);
/// Where an outage begins or ends, answers and refusals may arrive out of order for this long.
const CROSSING_TIME: Duration = Duration::from_secs(1);
/// A store that has served nothing for this long is not merely short of requests.
const IN_SERVICE_FOR: Duration = Duration::from_secs(10);

/// A refusal with no other among so many requests before it is put down to chance. So are those of an
/// episode in which at most this share is refused, unless so many come in a row.
const APART_MIN: u32 = 20;
const CHANCE_PERCENT_MAX: u32 = 14;
const IN_A_ROW_MIN: u32 = 4;

/// For each urgency, about how long its requests stay away after a refusal.
const HOLD_OFFS_MS: [u64; 7] = [0, 10, 80, 300, 300, 1500, 2000];
/// The same after a pause. The pause has taken half of a read lease, and what is urgent needs the rest.
const HOLD_OFFS_AFTER_PAUSE_MS: [u64; 7] = [0, 10, 10, 20, 20, 1500, 2000];

/// A device that is refused again after a pause adds up to this much to the next.
const STEP_SPREAD: Duration = Duration::from_millis(800);

/// The time that each request of a move costs once a store runs short: at first, and at most.
const SPACINGS: [Duration; 2] = [Duration::from_millis(20), Duration::from_secs(8)];
/// Once it has faded below this, it is over.
const SPACING_MIN: Duration = Duration::from_micros(2500);
/// What [`SPACINGS`] are on a [large](Served) account, in times what a request took at this device's peak. A crowd that fills
/// such an account does not give way, and a revocation's thousands of requests must still get through.
const LARGE_SPACINGS: [u32; 2] = [2, 6];
/// There a burst is what that allows in this time, since no timer is fine enough for less.
const LARGE_BURST_TIME: Duration = Duration::from_millis(40);
/// The most that it costs to read a control object for such work, which may hold up a save.
const CONTROL_SPACING_MAX: Duration = Duration::from_secs(3);
/// It doubles at most this often, so that the requests that were on their way count as one shortage.
const DOUBLING_PAUSE: Duration = Duration::from_millis(500);
/// It halves in this time.
const HALF_LIFE: Duration = Duration::from_secs(5);
/// So many requests go together, and share one renewal of the read lease.
const BURST: u32 = 4;

/// What each of upkeep's looks at a control object costs once a store rations, and the time in which that
/// halves. Every device has dozens to make, so they cannot each find the limit anew.
const CHECK_SPACING: Duration = Duration::from_secs(8);
const CHECK_HALF_LIFE: Duration = Duration::from_secs(20);
/// Refusals are rare while all devices are thrifty. So any that comes this soon shows that the limit stands.
const LIMIT_STANDS_FOR: Duration = Duration::from_secs(90);
/// A store that has served nothing for this long is out, and the checks are wanted as soon as it is back.
const OUT_AFTER: Duration = Duration::from_secs(30);

pub(crate) struct Pressure {
    rng: StdRng,
    /// The end of the pause that the store asked for.
    resume_at: Option<Instant>,
    /// What this device adds to it. It is one draw for all requests, or the earliest would undo it.
    step: Duration,
    answered_at: Option<Instant>,
    /// The latest refusal that was not put down to chance.
    refused_at: Option<Instant>,
    episode: Option<Episode>,
    shortages: u64,
    /// What each request that can wait cost, and when that was doubled.
    spacing: Option<(Duration, Instant)>,
    /// When the latest burst of those began, and how many it has had. Upkeep's checks have the second.
    bursts: [Option<(Instant, u32)>; 2],
    /// When the store last showed a limit, by refusing requests while it served others.
    limited_at: Option<Instant>,
    served: Served,
}

/// A run of refusals, with the answers between them.
struct Episode {
    kind: Kind,
    refused_at: Instant,
    /// The outcomes of its latest requests, one bit for each, set for a refusal. The lowest is the last.
    outcomes: u128,
    requests: u32,
}

/// A store is rationing its requests if it asks for brief pauses, or serves some between those that it
/// refuses. Until then it may just be out, and devices must not settle in for a shortage.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    RefusingSince(Instant),
    ServingSince(Instant),
    Rationing,
}

impl Episode {
    fn note(&mut self, is_refusal: bool) {
        self.outcomes = self.outcomes << 1 | u128::from(is_refusal);
        self.requests = u128::BITS.min(self.requests + 1);
    }

    /// Whether the latest refusal looks like chance. Stores refuse a few requests at random, and slowing
    /// down would not help with those. One at its limit refuses all that come together.
    fn is_chance(&self) -> bool {
        let are_few = self.outcomes.count_ones() * 100 <= self.requests * CHANCE_PERCENT_MAX;
        self.is_alone() || are_few && self.outcomes.trailing_ones() < IN_A_ROW_MIN
    }

    fn is_alone(&self) -> bool {
        (self.outcomes >> 1).trailing_zeros() >= APART_MIN
    }
}

impl Default for Pressure {
    fn default() -> Self {
        Self::new(rand::random())
    }
}

impl Pressure {
    pub fn new(seed: u64) -> Self {
        let (resume_at, step, answered_at, refused_at, episode, shortages, spacing) =
            Default::default();
        let rng = StdRng::seed_from_u64(seed);
        Self {
            rng,
            resume_at,
            step,
            answered_at,
            refused_at,
            episode,
            shortages,
            spacing,
            bursts: [None; 2],
            limited_at: None,
            served: Served::default(),
        }
    }

    /// A random time up to `most`.
    pub fn jitter(&mut self, most: Duration) -> Duration {
        most.mul_f64(self.rng.random())
    }

    /// How often the account has run short of requests.
    pub fn shortages(&self) -> u64 {
        self.shortages
    }

    /// Whether the store has lately refused a request.
    pub fn is_refusing(&self) -> bool {
        self.episode.as_ref().is_some_and(|it| it.refused_at.elapsed() <= EPISODE_GAP)
    }

    /// Whether the store has lately refused more requests than by chance.
    pub fn is_rationed(&self) -> bool {
        self.refused_at.is_some_and(|at| at.elapsed() <= EPISODE_GAP)
    }

    /// Whether that goes for its latest refusal too. A few that came close by chance must not slow all that follows.
    /// A large account is only asked more slowly.
    pub fn is_pressed(&self) -> bool {
        self.is_rationed()
            && self.served.spacing_if_large().is_none()
            && self.refused_at == self.episode.as_ref().map(|it| it.refused_at)
    }

    /// Whether the store has served a request lately. One that refuses them all is out.
    pub fn is_in_service(&self) -> bool {
        self.answered_at.is_some_and(|at| at.elapsed() < IN_SERVICE_FOR)
    }

    /// Notes that the store carried out a request.
    pub fn note_answer(&mut self) {
        let now = *self.answered_at.insert(Instant::now());
        self.served.note(false, now);
        let Some(episode) = &mut self.episode else { return };
        episode.note(false);
        if matches!(episode.kind, Kind::RefusingSince(at) if now >= at + CROSSING_TIME) {
            episode.kind = Kind::ServingSince(now);
        }
    }

    /// Notes that the store asked for fewer requests, and perhaps for a `pause`.
    pub fn note_refusal(&mut self, pause: Option<Duration>) {
        let now = Instant::now();
        self.served.note(true, now);
        self.episode.take_if(|it| now > it.refused_at + EPISODE_GAP);
        let kind = Kind::RefusingSince(now);
        let episode =
            self.episode.get_or_insert(Episode { kind, refused_at: now, outcomes: 0, requests: 0 });
        episode.refused_at = now;
        episode.note(true);
        if pause.is_some_and(|pause| pause <= BRIEF_PAUSE_MAX)
            || matches!(episode.kind, Kind::ServingSince(at) if now >= at + CROSSING_TIME)
        {
            episode.kind = Kind::Rationing;
        }
        // The device that takes most of an allowance is refused least, so checks take no few for chance.
        if self.answered_at.is_none_or(|at| now >= at + OUT_AFTER) {
            self.limited_at = None;
        } else if episode.kind == Kind::Rationing && !episode.is_alone()
            || self.limited_at.is_some_and(|at| now < at + LIMIT_STANDS_FOR)
        {
            self.limited_at = Some(now);
        }
        if !episode.is_chance() {
            // A pause holds up leases and saves too, so no move may go on causing them.
            if pause.is_some() {
                self.served = Served::default();
            }
            // A burst must slow down within the second in which it meets a large account's limit.
            if episode.kind == Kind::Rationing || self.served.spacing_if_large().is_some() {
                self.note_shortage();
            }
            self.refused_at = Some(now);
        }
    }

    /// Slows down what can wait. A store that refuses everything is out, which slows nothing afterwards.
    pub fn note_shortage(&mut self) {
        let large = self.served.spacing_if_large().map(|it| LARGE_SPACINGS.map(|times| it * times));
        let [least, most] = large.unwrap_or(SPACINGS);
        self.shortages += u64::from(large.is_none());
        let is_due = self.spacing.is_none_or(|(_, at)| at.elapsed() >= DOUBLING_PAUSE);
        if is_due && self.answered_at > self.spacing.map(|(_, at)| at) {
            let spacing = (2 * self.spacing()).clamp(least, most);
            self.spacing = Some((spacing, Instant::now()));
        }
    }

    /// Sends nothing for `duration`, as the store asked.
    pub fn pause(&mut self, duration: Duration) {
        if !duration.is_zero() {
            self.resume_at = self.resume_at.max(Some(Instant::now() + duration.min(PAUSE_MAX)));
            self.step = self.jitter(STEP_SPREAD) * u32::from(self.is_out_of_step());
        }
    }

    pub fn pause_left(&self) -> Duration {
        self.resume_at.map(time_until).unwrap_or_default()
    }

    /// How long a request has yet to stay away. Whichever device has the most urgent work is then the
    /// first to find the store ready again.
    pub fn hold_off(&mut self, urgency: Urgency) -> Option<Duration> {
        let rank = if self.is_pressed() { urgency } else { urgency.min(Urgency::Save) } as usize;
        let after = |moment: Option<Instant>, hold_offs: [u64; 7]| {
            let hold_off = Duration::from_millis(hold_offs[rank]);
            Some((time_until(moment? + hold_off / 2), hold_off))
        };
        let (left, hold_off) = after(self.refused_at, HOLD_OFFS_MS)
            .max(after(self.resume_at.map(|at| at + self.step), HOLD_OFFS_AFTER_PAUSE_MS))?;
        // Without jitter, every paused device would come back in the same instant.
        let spread = hold_off.max(self.pause_left().saturating_sub(BRIEF_PAUSE_MAX) / 4);
        (!left.is_zero()).then(|| left + self.jitter(spread))
    }

    /// Whether this device has sat out a pause only to be given another. A store that counts by the
    /// second would refuse it at the same late moment of each.
    fn is_out_of_step(&self) -> bool {
        let is_repeated = self.episode.as_ref().is_some_and(|it| it.outcomes.trailing_ones() > 1);
        is_repeated && self.answered_at.is_none_or(|at| at.elapsed() >= STEP_SPREAD)
    }

    /// [`cranny_env::Store::take_turn`].
    pub fn take_turn(&mut self, traffic: Traffic) -> Option<Duration> {
        match traffic {
            // A long pause fails the request at once, so that its caller can turn to another store.
            _ if self.pause_left() > BRIEF_PAUSE_MAX => None,
            // A renewal is as urgent as the work that it is for.
            Traffic::Lease => self.hold_off(Urgency::current()),
            Traffic::Move | Traffic::Repair => self.trickle(false, self.spacing()),
            Traffic::Control if Urgency::current() >= Urgency::Move => {
                let since = self.limited_at.filter(|_| Urgency::current() == Urgency::Upkeep);
                let least = since.map(|at| faded(CHECK_SPACING, at, CHECK_HALF_LIFE, SPACING_MIN));
                let spacing = self.spacing().max(least.unwrap_or_default());
                self.trickle(since.is_some(), spacing.min(CONTROL_SPACING_MAX))
            }
            Traffic::Control | Traffic::Content => None,
        }
    }

    fn trickle(&mut self, is_check: bool, spacing: Duration) -> Option<Duration> {
        let most = match self.served.spacing_if_large() {
            Some(_) if !spacing.is_zero() => {
                BURST.max(LARGE_BURST_TIME.div_duration_f64(spacing) as u32)
            }
            _ => BURST,
        };
        let (now, burst) = (Instant::now(), &mut self.bursts[usize::from(is_check)]);
        let (began, count) = burst.unwrap_or((now, 0));
        let left = time_until(began + spacing * count);
        *burst = Some(match left.is_zero() {
            true => (now, 1),
            false if count < most => (began, count + 1),
            // The spacing falls meanwhile.
            false => return Some(left.min(HALF_LIFE)),
        });
        None
    }

    fn spacing(&self) -> Duration {
        let least =
            self.served.spacing_if_large().map_or(SPACING_MIN, |it| SPACING_MIN.min(it / 2));
        self.spacing.map(|(spacing, at)| faded(spacing, at, HALF_LIFE, least)).unwrap_or_default()
    }
}

/// What is left of a spacing that has been halving `since` some moment, unless that is below the `least`.
fn faded(spacing: Duration, since: Instant, half_life: Duration, least: Duration) -> Duration {
    let left = spacing.mul_f64(0.5f64.powf(since.elapsed().div_duration_f64(half_life)));
    if left >= least { left } else { Duration::ZERO }
}

fn time_until(moment: Instant) -> Duration {
    let now = Instant::now();
    moment.max(now) - now
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn turns(pressure: &mut Pressure) -> usize {
        (0..100).take_while(|_| pressure.take_turn(Traffic::Move).is_none()).count()
    }

    /// A refusal each second for 20 s, each after so many answers.
    async fn after_refusals(answers: u32) -> Pressure {
        let mut pressure = Pressure::default();
        pressure.note_answer();
        for _ in 0..20 {
            advance(SECOND).await;
            (0..answers).for_each(|_| pressure.note_answer());
            pressure.note_refusal(Some(SECOND));
        }
        pressure
    }

    #[tokio::test(start_paused = true)]
    async fn moves_slow_to_a_trickle_while_a_store_is_short_and_then_recover() {
        let mut pressure = after_refusals(1).await;
        assert_eq!(turns(&mut pressure), BURST as usize);
        advance(3 * SECOND).await;
        assert_eq!(turns(&mut pressure), 0);
        advance(78 * SECOND).await;
        assert_eq!(turns(&mut pressure), 100);
    }

    /// How many of a move's requests are sent in the last of 30 s, if the store refuses all beyond so many in each.
    async fn sent_after_a_peak(limit: u32) -> u32 {
        let (mut pressure, mut sent) = (Pressure::default(), 0);
        (0..3000).for_each(|_| pressure.note_answer());
        for _ in 0..30 {
            sent = 0;
            for _ in 0..100 {
                advance(SECOND / 100).await;
                for _ in 0..turns(&mut pressure) {
                    sent += 1;
                    if sent <= limit { pressure.note_answer() } else { pressure.note_refusal(None) }
                }
            }
        }
        sent
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_account_that_others_fill_leaves_a_move_its_share_until_its_limit_falls() {
        let sent = (sent_after_a_peak(400).await, sent_after_a_peak(2).await);
        assert!((400..700).contains(&sent.0) && sent.1 < 10, "{sent:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_refuses_everything_for_a_while_slows_no_move_afterwards() {
        assert_eq!(turns(&mut after_refusals(0).await), 100);
    }

    #[tokio::test(start_paused = true)]
    async fn checks_come_back_slowly_after_a_limit_and_at_once_after_an_outage() {
        for (answers, after, expected) in [(1, 80, BURST as usize), (1, 300, 100), (0, 20, 100)] {
            let mut pressure = after_refusals(answers).await;
            advance(10 * SECOND).await;
            pressure.note_refusal(Some(SECOND));
            advance(after * SECOND).await;
            let checks = (0..100).take_while(|_| pressure.take_turn(Traffic::Control).is_none());
            assert_eq!(Urgency::Upkeep.over(async { checks.count() }).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn few_refusals_hold_requests_off_only_if_they_come_in_a_row() {
        let mut pressure = after_refusals(APART_MIN).await;
        (2..IN_A_ROW_MIN).for_each(|_| pressure.note_refusal(None));
        assert_eq!((pressure.shortages(), pressure.hold_off(Urgency::Move)), (0, None));
        pressure.note_refusal(None);
        assert_eq!(pressure.shortages(), 1);
        assert!(pressure.hold_off(Urgency::CutOff) < pressure.hold_off(Urgency::News));
    }

    #[tokio::test(start_paused = true)]
    async fn a_device_that_is_refused_after_each_pause_shifts_all_its_requests_alike() {
        let mut pressure = after_refusals(0).await;
        let soonest = |_| {
            pressure.pause(SECOND);
            (0..100).filter_map(|_| pressure.hold_off(Urgency::CutOff)).min().unwrap()
        };
        assert!((0..40).map(soonest).any(|wait| wait > SECOND + STEP_SPREAD / 2));
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_is_no_shortage() {
        let runs_short = async |answers_at: &[u32], refusals_at: &[u32]| {
            let mut pressure = Pressure::default();
            for tenth in 0..400 {
                answers_at.contains(&tenth).then(|| pressure.note_answer());
                refusals_at.contains(&tenth).then(|| pressure.note_refusal(None));
                advance(SECOND / 10).await;
            }
            pressure.shortages() > 0
        };
        assert!(runs_short(&[25], &[10, 20, 40]).await);
        // An answer crosses its beginning, and a refusal its end.
        assert!(!runs_short(&[11, 100, 110], &[10, 30, 60, 90, 101]).await);
        assert!(!runs_short(&[50, 100], &[10, 30, 300, 320]).await);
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
