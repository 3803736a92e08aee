//! Puts that land after the move has deleted their names.
//!
//! No store can refuse one, and its writer may never run again. So every admin asks for every name once more at the
//! *last age*, when no connection can still deliver one: 16 minutes and S after the epoch was emptied. A proxy can
//! hold one for longer, so such looks go on, at ever longer intervals.
//!
//! Until an epoch has had that look on a store, every `done` [asks for it](owed) there, from S after its request.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DeviceId, StoreId,
    epoch::{EpochId, Stratum},
};
use serde::{Deserialize, Serialize};

use crate::ledger::Looks;

/// Each later look for every name waits so many times as long as the last. A year then has five.
const LATER_FACTOR: u64 = 8;

/// The next look that an admin owes an emptied epoch on one store. Devices store it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    /// That epoch.
    pub epoch: EpochId,
    /// That store.
    pub store: StoreId,
    /// A wall time at which the move had ended, in seconds.
    pub since: u64,
    /// The age at which the next look is due.
    pub age: u64,
    /// What that look is.
    pub next: Look,
}

/// What a watch is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Look {
    /// Looks for the commits, and at the last age for every name.
    First,
    /// One for every name at once, since the move seems long over.
    Overdue,
    /// One more for every name, in case the first was early because the clock was set forward, and
    /// all later ones.
    Second,
}

impl Watch {
    /// Whether the look is due. A clock that is set back must not put a look off for good.
    pub fn is_due(&self, wall: u64) -> bool {
        wall.abs_diff(self.since) >= self.age
    }

    /// Whether the look at the last age is made. One that a clock may have brought forward does not count: it leaves
    /// an `age` of the last age, which may since have fallen a little.
    fn is_past_last_look(&self, last_age: u64) -> bool {
        self.next == Look::Second && self.age >= 2 * last_age
    }

    /// Whether a look at this wall time is to be for every name.
    pub fn wants_every_name(&self, wall: u64, last_age: u64) -> bool {
        self.next == Look::Overdue || wall.abs_diff(self.since) >= last_age
    }

    /// What is owed after a look that began at `wall`, and at least `sure_age` after the move by a clock that nobody can set. No single
    /// step of the clock spends the look at the last age.
    pub fn after_look(self, wall: u64, last_age: u64, sure_age: u64) -> Self {
        let anew = |age, next| Self { since: wall, age, next, ..self };
        let later = anew(self.age.max(last_age).saturating_mul(LATER_FACTOR), Look::Second);
        match self.next {
            _ if !self.wants_every_name(wall, last_age) => {
                Self { age: last_age.min(2 * wall.abs_diff(self.since)), ..self }
            }
            _ if sure_age >= last_age => later,
            _ if wall < self.since => anew(last_age, Look::First),
            Look::First | Look::Overdue => anew(last_age, Look::Second),
            Look::Second => later,
        }
    }
}

/// The stores, `among` some, that must be asked for an emptied epoch before the `done` of `devices` can rest on it.
///
/// Every put that had landed before they were revoked shows from `since` on. An epoch with no `watch` on record is
/// not known to be old.
pub fn owed<E>(
    epoch: &Stratum,
    (devices, since): (&BTreeSet<DeviceId>, Duration),
    (among, last_age): (&[StoreId], u64),
    (looks, now): (&Looks, Duration),
    watch: impl Fn(StoreId) -> Result<Option<Watch>, E>,
) -> Result<Vec<StoreId>, E> {
    let (is_held, mut owed) = (!devices.is_subset(&epoch.excluded), Vec::new());
    for &store in epoch.stores.iter().filter(|it| is_held && among.contains(it)) {
        let is_asked = looks.serves((epoch.id, store), since, now);
        if !is_asked && watch(store)?.is_none_or(|it| !it.is_past_last_look(last_age)) {
            owed.push(store);
        }
    }
    Ok(owed)
}

#[cfg(test)]
mod tests {
    use super::*;

    const END: u64 = 100_000;
    const LAST: u64 = 960;

    /// Whether the look at the last age outlasts runs at these wall times, each too short to measure anything.
    fn outlasts(walls: &[u64]) -> bool {
        let (epoch, store) = Default::default();
        let first = Watch { epoch, store, since: END, age: 10, next: Look::First };
        let run = |watch: Watch, wall: &u64| match watch.is_due(*wall) {
            true => watch.after_look(*wall, LAST, 0),
            false => watch,
        };
        walls.iter().fold(first, run).age <= LAST
    }

    #[test]
    fn a_clock_that_is_wrong_for_a_while_ends_no_watch() {
        for wrong in [END - 3600, END + 3600] {
            assert!(outlasts(&[wrong, wrong + 20, END + 40, END + 60]));
            assert!(!outlasts(&[wrong, END + 40, END + 40 + LAST, END + 40 + 2 * LAST]));
        }
    }
}
