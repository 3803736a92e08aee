//! What a device's recent requests say about each store, and about its own link.

use std::time::Duration;

/// How long a store that failed or dawdled is asked last.
const SHUN_FOR: Duration = Duration::from_secs(15);

/// A second request sent sooner saves nothing that a user would notice.
pub(super) const PATIENCE_MIN: Duration = Duration::from_millis(250);
/// A request is slow once it has taken this many times the mean. About one in ten does.
const PATIENCE_PER_MEAN: u32 = 2;

/// Requests that are sent within this time of each other count as sent together.
const BATCH_TIME: Duration = Duration::from_millis(10);

/// A store that is out is asked seldom, and news of a save takes up to 30 s.
const OUTAGE_NEWS_TIME: Duration = Duration::from_secs(60);

/// So many failed or unanswered requests in a row are no chance.
const MISSES_MIN: u32 = 2;

/// Nor are so many failures in a row of one verb, which end a request's repeats.
const FAILURES_IN_A_ROW_MAX: u32 = 4;

/// What a request asks for. A store may serve one and fail another.
#[derive(Clone, Copy)]
pub(crate) enum Verb {
    Get,
    Put,
    Delete,
}

/// One store's record. All moments are by the device's clock.
#[derive(Clone, Copy, Default)]
pub(super) struct Health {
    /// Until then it is taken to be out, unless it answers.
    out_until: Duration,
    /// Until then it is a poor choice for transfers, even if it answers.
    slow_until: Duration,
    /// When the latest request that it has answered was sent.
    answered: Duration,
    /// When its latest answer came.
    heard_at: Duration,
    /// When it was last asked something again that it had not answered.
    probed_at: Duration,
    /// When it was last unreachable.
    unreachable_at: Option<Duration>,
    /// How many requests it has missed since its latest answer.
    misses: u32,
    /// How many requests of each verb have failed one after another since one succeeded, and when the last did.
    failures: [(u32, Duration); 3],
    /// When a request last failed as unreachable, and was not repeated.
    pub given_up_at: Option<Duration>,
    /// When it last went out, or came back.
    pub turned_at: Option<Duration>,
    /// How many puts have been sent again after a failure.
    pub repeated_puts: u64,
    /// How many deletions have failed with no answer, or were given up.
    pub unanswered_deletions: u64,
}

impl Health {
    pub fn note_answer(&mut self, sent: Duration, now: Duration) {
        self.heard_at = now;
        if std::mem::take(&mut self.misses) >= MISSES_MIN {
            self.turned_at = Some(now);
        }
        (self.out_until, self.answered) = (Duration::ZERO, self.answered.max(sent));
    }

    pub fn note_out(&mut self, now: Duration) {
        (self.out_until, self.misses) = (now + SHUN_FOR, self.misses.saturating_add(1));
        if self.misses == MISSES_MIN {
            self.turned_at = Some(now);
        }
    }

    pub fn note_success(&mut self, verb: Verb) {
        self.failures[verb as usize].0 = 0;
    }

    /// A batch counts once. Failures come sooner than answers, so its few would otherwise all be in a row.
    pub fn note_failure(&mut self, verb: Verb, sent: Duration, now: Duration) {
        let (count, last) = &mut self.failures[verb as usize];
        if *count == 0 || sent >= *last {
            (*count, *last) = (count.saturating_add(1), now);
        }
    }

    /// Whether one more failure could be by chance.
    pub fn mostly_serves(&self, verb: Verb) -> bool {
        self.failures[verb as usize].0 < FAILURES_IN_A_ROW_MAX
    }

    pub fn note_unreachable(&mut self, now: Duration) {
        self.unreachable_at = Some(now);
    }

    /// Whether what others have saved may have missed it, by the time that becomes known.
    pub fn had_an_outage_lately(&self, now: Duration) -> bool {
        self.unreachable_at.is_some_and(|at| now < at + OUTAGE_NEWS_TIME)
    }

    pub fn last_outage(&self) -> Option<Duration> {
        self.unreachable_at
    }

    pub fn note_slow(&mut self, now: Duration) {
        self.slow_until = now + SHUN_FOR;
    }

    pub fn is_out(&self, now: Duration) -> bool {
        self.out_until > now
    }

    pub fn is_shunned(&self, now: Duration) -> bool {
        self.out_until.max(self.slow_until) > now
    }

    /// Sorts stores from best to worst. Of two that seem out, the one that did so last comes last.
    pub fn rank(&self, now: Duration) -> (Duration, bool) {
        (self.out_until.saturating_sub(now), self.slow_until > now)
    }

    /// Whether it has answered a request that was sent after `sent`.
    pub fn has_overtaken(&self, sent: Duration) -> bool {
        self.answered > sent
    }

    /// Whether a request that is `patience` old is a straggler, and not in a queue. The store has then
    /// answered a later one, or else those that were sent with it, and since then nothing.
    pub fn has_left_behind(&self, sent: Duration, now: Duration, patience: Duration) -> bool {
        self.has_overtaken(sent)
            || self.heard_at > sent
                && self.answered + BATCH_TIME > sent
                && now >= self.heard_at + patience / 4
    }

    /// Claims the one repeat that a store gets in each `pause` while it answers nothing. A store that
    /// is only overloaded must not be sent everything twice.
    pub fn claim_probe(&mut self, now: Duration, pause: Duration) -> bool {
        let is_due = now >= self.probed_at + pause;
        self.probed_at = if is_due { now } else { self.probed_at };
        is_due
    }
}

/// How long small requests have taken lately, over all stores.
#[derive(Clone, Copy, Default)]
pub(super) struct Latency {
    /// The mean of the last few, and of the last few dozen.
    means: Option<[Duration; 2]>,
}

impl Latency {
    pub fn add(&mut self, sample: Duration) {
        let [brief, steady] = self.means.unwrap_or([sample; 2]);
        self.means = Some([(brief * 7 + sample) / 8, (steady * 63 + sample) / 64]);
    }

    pub fn mean(self) -> Duration {
        self.means.map_or(Duration::ZERO, |[_, steady]| steady)
    }

    /// How long a request is given before another store is asked too. It grows with the queues, so
    /// an overload does not bring on more requests.
    pub fn patience(self, lease: Duration) -> Duration {
        let usual = |[mean, _]: [Duration; 2]| (mean * PATIENCE_PER_MEAN).min(lease);
        self.means.map_or(lease / 4, usual).max(PATIENCE_MIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn an_answer_clears_an_outage_but_not_a_slow_transfer() {
        let mut health = Health::default();
        health.note_out(SECOND);
        health.note_answer(SECOND, SECOND);
        assert!(!health.is_shunned(SECOND));
        health.note_slow(SECOND);
        health.note_answer(SECOND, SECOND);
        assert!(health.is_shunned(SECOND) && !health.is_shunned(SECOND + SHUN_FOR));
    }

    #[test]
    fn only_failures_that_follow_one_another_end_the_repeats() {
        let mut health = Health::default();
        (0..100).for_each(|_| health.note_failure(Verb::Get, SECOND, 2 * SECOND));
        assert!(health.mostly_serves(Verb::Get));
        (2..5).for_each(|at| health.note_failure(Verb::Get, SECOND * at, SECOND * (at + 1)));
        assert!(!health.mostly_serves(Verb::Get) && health.mostly_serves(Verb::Put));
        health.note_success(Verb::Get);
        assert!(health.mostly_serves(Verb::Get));
    }

    #[test]
    fn a_silent_store_gets_one_repeat_at_a_time() {
        let mut health = Health::default();
        let claims = [2, 2, 3, 4].map(|at| health.claim_probe(SECOND * at, 2 * SECOND));
        assert_eq!(claims, [true, false, false, true]);
    }

    #[test]
    fn the_last_of_a_batch_is_left_behind_only_once_the_answers_have_stopped() {
        let (mut health, sent, patience) = (Health::default(), 10 * SECOND, 4 * SECOND);
        assert!(!health.has_left_behind(sent, sent + patience, patience), "the store is silent");
        health.note_answer(sent, sent + patience);
        assert!(!health.has_left_behind(sent, sent + patience, patience), "they come in turn");
        assert!(health.has_left_behind(sent, sent + 2 * patience, patience));
    }

    #[test]
    fn patience_follows_the_link() {
        let (mut latency, lease) = (Latency::default(), 2 * SECOND);
        latency.add(Duration::from_millis(40));
        assert_eq!(latency.patience(lease), PATIENCE_MIN);
        (0..20).for_each(|_| latency.add(2 * SECOND));
        assert_eq!(latency.patience(lease), lease);
    }
}
