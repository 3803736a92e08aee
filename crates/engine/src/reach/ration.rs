//! How many of its requests a device may send a second time.
//!
//! Where a store is overloaded every request is slow, and a crowd that repeated them all would keep it so.

use std::time::Duration;

/// One repeat is allowed for so many first requests.
const REQUESTS_PER_REPEAT: u64 = 10;
/// And this many besides, so that a device with few requests does not wait out a lost one.
const REPEATS_FREE: u64 = 8;
/// Both counts are halved this often, so that a calm hour earns no flood.
const HALF_LIFE: Duration = Duration::from_secs(10);

/// A device's recent requests, and the repeats among them.
#[derive(Default)]
pub(super) struct Ration {
    requests: u64,
    repeats: u64,
    /// The half-lives until the latest request.
    age: u64,
}

impl Ration {
    /// Counts a request, whether or not it is a repeat.
    pub fn note_request(&mut self, now: Duration) {
        self.fade(now);
        self.requests += 1;
    }

    /// Counts one that is about to be sent again.
    pub fn note_repeat(&mut self) {
        self.repeats += 1;
    }

    /// Whether another may be.
    pub fn has_room(&mut self, now: Duration) -> bool {
        self.fade(now);
        let firsts = self.requests.saturating_sub(self.repeats);
        self.repeats < REPEATS_FREE + firsts / REQUESTS_PER_REPEAT
    }

    fn fade(&mut self, now: Duration) {
        let age = now.as_secs() / HALF_LIFE.as_secs();
        let halvings = age.saturating_sub(self.age).min(63);
        self.requests >>= halvings;
        self.repeats >>= halvings;
        self.age = age;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends requests, and then repeats as many as it may.
    fn repeats(ration: &mut Ration, requests: u64, now: Duration) -> u64 {
        (0..requests).for_each(|_| ration.note_request(now));
        let repeat = || {
            ration.has_room(now).then(|| {
                ration.note_repeat();
                ration.note_request(now);
            })
        };
        std::iter::from_fn(repeat).count() as u64
    }

    #[test]
    fn a_tenth_may_be_repeated_and_repeats_earn_none() {
        let mut ration = Ration::default();
        assert_eq!(repeats(&mut ration, 1000, Duration::ZERO), 100 + REPEATS_FREE);
        assert_eq!(repeats(&mut ration, 0, Duration::ZERO), 0);
        assert_eq!(repeats(&mut ration, 50, Duration::ZERO), 5);
    }

    #[test]
    fn old_requests_earn_nothing_and_old_repeats_cost_nothing() {
        let mut ration = Ration::default();
        (0..100_000).for_each(|_| ration.note_request(Duration::ZERO));
        assert_eq!(repeats(&mut ration, 0, 20 * HALF_LIFE), REPEATS_FREE);
        assert_eq!(repeats(&mut ration, 0, 30 * HALF_LIFE), REPEATS_FREE);
    }
}
