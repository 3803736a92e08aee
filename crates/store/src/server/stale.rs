//! The recent past of each name, from which stale answers are drawn.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use rand::{Rng, RngExt};

use super::{Faults, StaleKind};

/// For each name that changed recently, its changes, oldest first.
pub(super) struct Past<T>(HashMap<String, Vec<Change<T>>>);

/// One put or delete.
pub(super) struct Change<T> {
    pub at: Instant,
    /// The state that it ended.
    pub before: Option<T>,
    pub is_put: bool,
}

impl<T: Clone> Past<T> {
    pub fn new() -> Self {
        Self(HashMap::new())
    }

    pub fn record(&mut self, key: &str, change: Change<T>) {
        self.0.entry(key.to_owned()).or_default().push(change);
    }

    /// A past state to answer a get with, or `None` to answer with the present.
    pub fn draw(
        &self,
        key: &str,
        now: Instant,
        faults: &Faults,
        rng: &mut impl Rng,
    ) -> Option<Option<T>> {
        let changes = self.0.get(key)?;
        let exists = changes.last()?.is_put;
        let is_allowed = |change: &&Change<T>| {
            let kind = match (change.before.is_some(), exists) {
                (true, true) => StaleKind::Old,
                (false, true) => StaleKind::Absent,
                (true, false) => StaleKind::Deleted,
                (false, false) => return false,
            };
            now - change.at < faults.stale && faults.stale_kinds.contains(&kind)
        };
        let allowed: Vec<_> = changes.iter().filter(is_allowed).collect();
        if allowed.is_empty() || !rng.random_bool(faults.stale_chance) {
            return None;
        }
        let index = if faults.stale_chance < 1.0 { rng.random_range(..allowed.len()) } else { 0 };
        Some(allowed[index].before.clone())
    }

    pub fn was_put_within(&self, key: &str, now: Instant, span: Duration) -> bool {
        let changes = self.0.get(key).into_iter().flatten();
        changes.rev().find(|change| change.is_put).is_some_and(|put| now - put.at < span)
    }

    pub fn forget_older_than(&mut self, now: Instant, span: Duration) {
        self.0.retain(|_, changes| {
            changes.retain(|change| now - change.at < span);
            !changes.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;

    /// Every stale answer at `second`, after puts of 1 and 2 at 0 s and 1 s, and a delete at 2 s.
    fn answers(second: f64, stale_kinds: &[StaleKind]) -> Vec<Option<u8>> {
        let (start, mut past) = (Instant::now(), Past::new());
        for (at, before, is_put) in [(0, None, true), (1, Some(1), true), (2, Some(2), false)] {
            if at as f64 <= second {
                past.record("a", Change { at: start + Duration::from_secs(at), before, is_put });
            }
        }
        let (stale, stale_kinds) = (Duration::from_secs(3), stale_kinds.to_vec());
        let faults = Faults { stale, stale_kinds, ..Faults::default() };
        let (now, mut rng) = (start + Duration::from_secs_f64(second), SmallRng::seed_from_u64(1));
        let draws = (0..200).filter_map(|_| past.draw("a", now, &faults, &mut rng));
        draws.collect::<BTreeSet<_>>().into_iter().collect()
    }

    #[test]
    fn any_state_within_the_bound_is_served_and_none_older() {
        let all = [StaleKind::Old, StaleKind::Absent, StaleKind::Deleted];
        assert_eq!(answers(1.5, &all), [None, Some(1)]);
        assert_eq!(answers(2.5, &all), [Some(1), Some(2)]);
        assert_eq!(answers(4.0, &all), [Some(2)]);
        assert_eq!(answers(5.0, &all), []);
    }

    #[test]
    fn only_the_kinds_asked_for_are_served() {
        assert_eq!(answers(1.5, &[StaleKind::Old]), [Some(1)]);
        assert_eq!(answers(1.5, &[StaleKind::Absent]), [None]);
        assert_eq!(answers(2.5, &[StaleKind::Old, StaleKind::Absent]), []);
    }
}
