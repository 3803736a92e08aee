//! How many connections a host takes. Some close each one beyond a number, and serve those that they have.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

/// So many new connections must have been turned away, with no longer a pause between two.
const REFUSALS_MIN: u32 = 3;
const REFUSAL_PAUSE_MAX: Duration = Duration::from_secs(2);

/// For how long after the last of them a limit is kept.
const LIMIT_LIFE: Duration = Duration::from_secs(60);

/// Below this, one transfer would keep every lease out.
const LIMIT_MIN: usize = 2;

/// The connections to one origin, and what has become of new ones.
#[derive(Default)]
pub(super) struct Crowding {
    record: Mutex<Record>,
    /// A connection has been freed or closed.
    pub changed: Notify,
}

#[derive(Default)]
struct Record {
    /// Those that are open, or being opened.
    open: usize,
    streak: Option<Streak>,
    limit: Option<(usize, Instant)>,
    served_at: Option<Instant>,
}

/// New connections that were turned away one after another.
struct Streak {
    began: Instant,
    latest: Instant,
    length: u32,
    /// How many others there were at the latest.
    others: usize,
}

/// Counts one connection for as long as it lives.
pub(super) struct Seat {
    crowding: Arc<Crowding>,
    taken_at: Instant,
}

impl Crowding {
    pub fn seat(self: &Arc<Self>) -> Seat {
        self.record.lock().open += 1;
        Seat { crowding: self.clone(), taken_at: Instant::now() }
    }

    /// Whether another connection would be turned away.
    pub fn is_full(&self) -> bool {
        let record = self.record.lock();
        record.limit().is_some_and(|limit| record.open >= limit)
    }

    pub fn is_empty(&self) -> bool {
        self.record.lock().open == 0
    }

    pub fn served_at(&self) -> Option<Instant> {
        self.record.lock().served_at
    }

    /// Notes that a new connection has ended with no answer, and says whether to wait for one of the others.
    pub fn note_refusal(&self) -> bool {
        let (record, now) = (&mut *self.record.lock(), Instant::now());
        let earlier = record.streak.take().filter(|it| now < it.latest + REFUSAL_PAUSE_MAX);
        let (began, length) =
            earlier.map_or((now, 1), |it| (it.began, it.length.saturating_add(1)));
        record.streak = Some(Streak { began, latest: now, length, others: record.open });
        record.open > 0 && (length >= REFUSALS_MIN || record.limit().is_some())
    }
}

impl Record {
    fn limit(&self) -> Option<usize> {
        self.limit.filter(|(_, at)| at.elapsed() < LIMIT_LIFE).map(|(limit, _)| limit)
    }
}

impl Seat {
    /// Notes that its connection has brought an answer. In an outage no connection does that is older than the refusals.
    pub fn note_answer(&self) {
        let record = &mut *self.crowding.record.lock();
        record.served_at = Some(Instant::now());
        if let Some(streak) =
            record.streak.take_if(|it| it.length >= REFUSALS_MIN && self.taken_at <= it.began)
        {
            record.limit = Some((streak.others.max(LIMIT_MIN), streak.latest));
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.crowding.record.lock().open -= 1;
        self.crowding.changed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_refusals_beside_a_connection_that_goes_on_working_set_a_limit() {
        let crowding = Arc::<Crowding>::default();
        let refuse = || (0..REFUSALS_MIN).for_each(|_| _ = crowding.note_refusal());
        refuse();
        advance(Duration::from_millis(1)).await;
        let seats = [(); 4].map(|()| crowding.seat());
        seats[0].note_answer();
        assert!(!crowding.is_full(), "that was an outage");
        advance(REFUSAL_PAUSE_MAX).await;
        refuse();
        seats[0].note_answer();
        assert!(crowding.is_full());
        advance(LIMIT_LIFE).await;
        assert!(!crowding.is_full());
    }
}
