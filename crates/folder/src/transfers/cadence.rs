//! Saving a file that never rests less often. Nothing here does I/O.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use cranny_format::DocPath;

use crate::disk::Stamp;

/// How many saves in quick succession go out at once.
const QUICK_SAVES: u32 = 8;

/// A file that holds still for this long is at rest.
const REST: Duration = Duration::from_secs(3);

/// The time between the saves of one that does not.
const INTERVAL: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Cadence {
    streaks: HashMap<DocPath, Streak>,
    pruned_at: Duration,
    /// The files that wait, and until when.
    due: BTreeMap<DocPath, Duration>,
}

#[derive(Default)]
struct Streak {
    saves: u32,
    /// How often it has rested as soon as it had to wait. Its writer may be waiting for each save.
    false_alarms: u32,
    saved_at: Duration,
    /// Its latest unsaved state, and when that was first seen.
    seen: Option<(Stamp, Duration)>,
    /// How many states it has waited in since the save.
    waits: u32,
    is_excused: bool,
}

impl Cadence {
    pub fn note_saved(&mut self, path: &DocPath, now: Duration) {
        if now > self.pruned_at + INTERVAL {
            self.streaks.retain(|_, streak| now < streak.saved_at + 4 * INTERVAL);
            self.pruned_at = now;
        }
        let streak = self.streaks.entry(path.clone()).or_default();
        let (saves, false_alarms) = match streak.waits {
            1 => (0, (streak.false_alarms + 1).min(10)),
            _ => (streak.saves + 1, streak.false_alarms),
        };
        *streak = Streak { saves, false_alarms, saved_at: now, ..Streak::default() };
        self.due.remove(path);
    }

    pub fn excuse(&mut self) {
        self.streaks.values_mut().for_each(|streak| streak.is_excused = true);
    }

    /// Whether an edited file has to wait. If so, [`Self::take_due`] brings it up again.
    pub fn holds_back(&mut self, path: &DocPath, stamp: Stamp, now: Duration) -> bool {
        let Some(streak) = self.streaks.get_mut(path) else { return false };
        if streak.seen.is_none() && now > streak.saved_at + 2 * REST {
            streak.saves = 0;
        }
        streak.seen.take_if(|(before, _)| *before != stamp);
        let is_new = streak.seen.is_none();
        let (_, changed_at) = *streak.seen.get_or_insert((stamp, now));
        let due = (changed_at + REST).min(streak.saved_at + INTERVAL);
        let is_restless = streak.saves >= QUICK_SAVES << (2 * streak.false_alarms);
        let waits = is_restless && now < due && !streak.is_excused;
        if waits {
            streak.waits += u32::from(is_new);
            self.due.insert(path.clone(), due);
        }
        waits
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.due.values().min().copied()
    }

    pub fn take_due(&mut self, now: Duration) -> Vec<DocPath> {
        self.due.extract_if(.., |_, due| *due <= now).map(|(path, _)| path).collect()
    }
}
