//! For how long a store has answered nothing that it was asked.
//!
//! A request is given long to fail, since a link may be slow. A user who waits can be told sooner.

use std::time::Duration;

use cranny_env::Traffic;
use parking_lot::Mutex;
use tokio::time::Instant;

/// After a longer pause in the asking, earlier silence says nothing.
const PAUSE_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Silence(Mutex<Record>);

#[derive(Default)]
struct Record {
    /// The small requests and the transfers that are on their way.
    waiting: [usize; 2],
    /// When the first request since the last answer was made.
    since: Option<Instant>,
    ended_at: Option<Instant>,
    answered_at: Option<Instant>,
}

/// A request that is on its way.
pub(crate) struct Asking<'a>(&'a Silence, usize);

impl Silence {
    pub fn ask(&self, traffic: Traffic) -> Asking<'_> {
        let (mut record, kind) = (self.0.lock(), usize::from(traffic > Traffic::Control));
        if record.waiting == [0, 0] && record.ended_at.is_some_and(|at| at.elapsed() > PAUSE_MAX) {
            record.since = None;
        }
        record.since.get_or_insert_with(Instant::now);
        record.waiting[kind] += 1;
        Asking(self, kind)
    }

    /// Zero unless a request waits. A transfer may be moving, and keep the others' answers behind it.
    pub fn length(&self) -> Duration {
        let record = self.0.lock();
        let since = record.since.filter(|_| record.waiting[0] > 0 && record.waiting[1] == 0);
        since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub fn answered_at(&self) -> Option<Instant> {
        self.0.lock().answered_at
    }
}

impl Asking<'_> {
    pub fn note_answer(&self) {
        let (mut record, now) = (self.0.0.lock(), Instant::now());
        let are_others_waiting = record.waiting.iter().sum::<usize>() > 1;
        (record.since, record.answered_at) = (are_others_waiting.then_some(now), Some(now));
    }
}

impl Drop for Asking<'_> {
    fn drop(&mut self) {
        let mut record = self.0.0.lock();
        record.waiting[self.1] -= 1;
        record.ended_at = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn silence_spans_failed_requests_and_ends_with_an_answer_or_a_transfer() {
        let silence = Silence::default();
        let first = silence.ask(Traffic::Lease);
        advance(3 * SECOND).await;
        drop(first);
        assert_eq!(silence.length(), Duration::ZERO);
        let [second, _third] = [Traffic::Control; 2].map(|traffic| silence.ask(traffic));
        assert_eq!(silence.length(), 3 * SECOND);
        second.note_answer();
        advance(SECOND).await;
        assert_eq!(silence.length(), SECOND);
        let _transfer = silence.ask(Traffic::Content);
        assert_eq!(silence.length(), Duration::ZERO);
    }
}
