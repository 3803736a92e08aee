//! How much of a move one helper may have on its way at once.
//!
//! A move can wait, and leases and news cannot, yet they share stores and links. A crew that sends
//! all that its memory holds fills the queues for everyone. So the helpers start with shares of one
//! small allowance, and each widens or narrows its own by how long its lease renewals queue.

use std::time::Duration;

use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

use crate::reach::Reach;

/// The small requests that a whole crew starts with. A start that is too wide holds news up for long,
/// since the renewals that would narrow it wait in the same queues.
const FIRST_REQUESTS: f64 = 128.0;
/// The least and the most for one helper. Others may be the cause of the queues, and the move must
/// still end.
const REQUESTS: [f64; 2] = [4.0, 1024.0];
/// So many bytes count as one more request.
const BYTES_PER_REQUEST: f64 = (1 << 20) as f64;
/// A store is kept busy by the rate of requests, and not by how many are on their way. So one counts
/// in full on a link whose usual round trip is this or less, and for less on a longer one.
const FULL_WEIGHT_TRIP: Duration = Duration::from_millis(4);
const WEIGHT_MIN: f64 = 1.0 / 16.0;
/// The permits that stand for a helper's whole share, however wide it is.
const PERMITS: u32 = 1 << 20;

/// One helper's share.
pub(crate) struct Leeway {
    permits: Semaphore,
    /// Held by the first in the queue, so that the others are weighed when their turn comes.
    share: Mutex<Share>,

    /// How long renewals seem to queue on this link by chance.
    spread: Duration,
}

struct Share {
    requests: f64,
    /// What a small request counts for.
    weight: f64,
    /// The most that it comes to count for while requests queue.
    weight_max: f64,
    judged_at: Duration,
}

impl Share {
    fn new(requests: f64, weight: f64, now: Duration) -> Self {
        Self {
            requests: requests.clamp(REQUESTS[0], REQUESTS[1]),
            weight,
            weight_max: 1.0,
            judged_at: now,
        }
    }

    /// Allows for the latest renewal, at most once for each. A lease is renewed when half gone.
    fn judge(&mut self, now: Duration, queued: Duration, lease: Duration) {
        if now >= self.judged_at + lease / 2 {
            let factor = match queued {
                _ if queued > lease / 4 => 0.5,
                _ if queued > lease / 8 => 1.0,
                _ => 2.0,
            };
            // Once requests queue, it is their number that counts.
            let weight =
                if factor < 1.0 { (4.0 * self.weight).min(self.weight_max) } else { self.weight };
            *self = Self {
                weight_max: self.weight_max,
                ..Self::new(self.requests * factor, weight, now)
            };
        }
    }
}

impl Leeway {
    pub fn new(helpers: usize, reach: &Reach) -> Self {
        let quickest = reach.quickest_round_trip().max(FULL_WEIGHT_TRIP);
        // On an uneven link the quickest is far below the usual. A longer mean is that of a queue.
        let usual = reach.mean_latency().clamp(quickest, quickest.saturating_mul(6));
        let weight = FULL_WEIGHT_TRIP.div_duration_f64(usual).max(WEIGHT_MIN);
        let share = Share::new(FIRST_REQUESTS / helpers.max(1) as f64, weight, reach.now());
        Self {
            permits: Semaphore::new(PERMITS as usize),
            share: Mutex::new(share),

            spread: usual - quickest,
        }
    }

    /// The same for a helper whose crew is a small part of the devices, and so of the queues at the stores.
    /// Its bytes give way as ever, since those may fill its own link. Its small requests count for no more.
    pub fn in_a_crowd(mut self) -> Self {
        let share = self.share.get_mut();
        share.weight_max = share.weight;
        self
    }

    /// How many small requests may be on their way now, for a caller that counts them itself.
    pub fn small_requests(&mut self, reach: &Reach) -> usize {
        let (share, queued) =
            (self.share.get_mut(), reach.time_queued().saturating_sub(self.spread));
        share.judge(reach.now(), queued, reach.lease_length());
        (share.requests / share.weight) as usize
    }

    /// Waits for room for work that has this many requests and bytes on their way at a time.
    #[boxed]
    pub async fn admit(&self, reach: &Reach, requests: u64, bytes: u64) -> SemaphorePermit<'_> {
        let mut share = self.share.lock().await;
        share.judge(
            reach.now(),
            reach.time_queued().saturating_sub(self.spread),
            reach.lease_length(),
        );
        let part =
            (requests as f64 * share.weight + bytes as f64 / BYTES_PER_REQUEST) / share.requests;
        let room = self.permits.acquire_many((part.min(1.0) * f64::from(PERMITS)) as u32).await;
        room.expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEASE: Duration = Duration::from_secs(2);

    #[test]
    fn a_share_narrows_while_renewals_queue_and_comes_back() {
        let mut share = Share::new(128.0, 0.1, Duration::ZERO);
        let mut judge = |half_leases: u32, queued| {
            share.judge(LEASE / 2 * half_leases, queued, LEASE);
            share.requests
        };
        assert_eq!([1, 1, 2].map(|at| judge(at, LEASE)), [64.0, 64.0, 32.0]);
        assert_eq!([3, 4, 5].map(|at| judge(at, LEASE))[2], REQUESTS[0]);
        assert_eq!([6, 7].map(|at| judge(at, Duration::ZERO))[1], 4.0 * REQUESTS[0]);
        assert_eq!(share.weight, 1.0);
    }

    #[test]
    fn a_crowds_queues_narrow_a_share_and_leave_its_weight() {
        let mut share = Share { weight_max: 0.1, ..Share::new(128.0, 0.1, Duration::ZERO) };
        (1..10).for_each(|at| share.judge(LEASE / 2 * at, LEASE, LEASE));
        assert_eq!((share.requests, share.weight), (REQUESTS[0], 0.1));
    }
}
