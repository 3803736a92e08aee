//! How much time has surely passed. The history period is measured by it, so that no single clock
//! can shorten that.
//!
//! Records are dated by this device's wall clock. A stretch of that clock counts in full only if the time
//! since boot bears it out. Another device's date cannot: it says nothing of the clock that dated a record.

use std::time::Duration;

use cranny_format::Hash;
use serde::{Deserialize, Serialize};

use super::local::Local;
use crate::{
    Db, Result, Runtime,
    tables::{self, Table, Tx},
};

/// The two clocks are read a moment apart, and in whole seconds.
const JUMP_SECONDS_MIN: u64 = 3;
/// How often a reading is recorded when the clocks agree.
const RECORD_EVERY_SECONDS: u64 = 600;
/// A clock that is this far behind another device's may be wrong.
const BEHIND_SECONDS_MIN: u64 = 24 * 3600;
/// A device must free old versions in the end, however briefly it is switched on.
/// So each time that it was off, but the latest, counts for up to this part of the period.
const PARTS_OF_A_PERIOD: u64 = 30;
const GAPS_MAX: usize = 256;

/// This device's clocks at one moment, in seconds.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Reading {
    /// Names the boot from which `steady` counts. Without one, it counts only within this run.
    boot: Option<Hash>,
    steady: u64,
    pub wall: u64,
}

/// A stretch of the wall clock that the steady clock did not see pass.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Gap {
    from: u64,
    to: u64,
    cause: Cause,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Cause {
    /// The wall clock was set, or was known to be wrong.
    Jump,
    /// The machine was off, for all that this device knows.
    Off,
}

/// What is known of this device's wall clock.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Calendar {
    last: Option<Reading>,
    /// In order, and none beyond the last reading.
    gaps: Vec<Gap>,
    /// The date on the manifest that last arrived from another device.
    witnessed: u64,
    #[serde(skip)]
    is_last_of_this_run: bool,
    #[serde(skip)]
    is_unrecorded: bool,
    /// A date from before the first reading, in a database that is older than its calendar.
    #[serde(skip)]
    began: Option<u64>,
}

impl Reading {
    pub fn of(runtime: &dyn Runtime) -> Self {
        let (boot, steady) = runtime.boot().unzip();
        let steady = steady.unwrap_or_else(|| runtime.now()).as_secs();
        Self { boot, steady, wall: runtime.wall().as_secs() }
    }
}

impl Gap {
    /// The most time that passed in it, if the clock is believed whenever it was not seen to jump.
    fn unless_jumped(&self) -> u64 {
        if self.cause == Cause::Off { u64::MAX } else { 0 }
    }
}

impl Calendar {
    pub fn load(db: &dyn Db) -> Result<Self> {
        if let Some(calendar) = tables::get(db, &Table::Calendar.key(()))? {
            return Ok(calendar);
        }
        let local = tables::get::<Local>(db, &Table::Local.key(()))?;
        Ok(Self { began: local.map(|it| it.viewed_at.max(it.compacted_at)), ..Self::default() })
    }

    /// Notes the date on another device's manifest.
    pub fn witness(&mut self, time: u64) {
        self.is_unrecorded |= self.witnessed / RECORD_EVERY_SECONDS != time / RECORD_EVERY_SECONDS;
        self.witnessed = time;
    }

    /// Records the latest reading along with whatever `tx` has dated by it.
    pub fn record(&mut self, tx: &mut Tx) {
        if std::mem::take(&mut self.is_unrecorded) {
            tx.put(Table::Calendar.key(()), self);
        }
    }

    /// Whatever is dated this or earlier is surely `period` old.
    pub fn cutoff(&self, now: Reading, period: Duration) -> u64 {
        let mut current = Self { gaps: self.gaps.clone(), ..*self };
        current.observe(now);
        let period = period.as_secs();
        let mut times_off = 0;
        current.count_back(now.wall, period, |gap| {
            times_off += u64::from(gap.cause == Cause::Off);
            if gap.cause == Cause::Off && times_off > 1 { period / PARTS_OF_A_PERIOD } else { 0 }
        })
    }

    /// The date that the clock showed as long ago as it now says that `moment` is.
    pub fn reckon(&self, now: Reading, moment: u64) -> u64 {
        let mut current = Self { gaps: self.gaps.clone(), ..*self };
        current.observe(now);
        let ago = now.wall.saturating_sub(moment);
        if ago == 0 { moment } else { current.count_back(now.wall, ago, Gap::unless_jumped) }
    }

    /// The date `period` before `wall`, if each gap lasted no longer than `credit` says.
    fn count_back(
        &self,
        mut wall: u64,
        mut period: u64,
        mut credit: impl FnMut(&Gap) -> u64,
    ) -> u64 {
        for gap in self.gaps.iter().rev() {
            let since = wall.saturating_sub(gap.to);
            if period <= since {
                break;
            }
            let credit = credit(gap).min(gap.to - gap.from);
            if period - since <= credit {
                return gap.to - (period - since);
            }
            (wall, period) = (gap.from, period - since - credit);
        }
        wall.saturating_sub(period)
    }

    /// Notes any gap since the last reading.
    pub fn observe(&mut self, now: Reading) {
        let is_same_run = std::mem::replace(&mut self.is_last_of_this_run, true);
        let Some(last) = self.last else {
            // Nothing bears out that the first reading is by the clock that dated what is there.
            let unseen = self.began.map(|from| Gap { from, to: now.wall, cause: Cause::Off });
            self.gaps.extend(unseen.filter(|gap| gap.from + JUMP_SECONDS_MIN <= gap.to));
            (self.last, self.is_unrecorded) = (Some(now), true);
            return;
        };
        let gap = if is_same_run || now.boot.is_some() && now.boot == last.boot {
            let passed = now.steady.saturating_sub(last.steady);
            if now.wall.abs_diff(last.wall + passed) < JUMP_SECONDS_MIN
                && passed < RECORD_EVERY_SECONDS
            {
                return;
            }
            Gap { from: last.wall + passed, to: now.wall, cause: Cause::Jump }
        } else {
            // The time since this boot proves nothing: it may be another machine's, and have begun earlier.
            let was_behind = last.wall + BEHIND_SECONDS_MIN < self.witnessed;
            Gap {
                from: last.wall,
                to: now.wall,
                cause: if was_behind { Cause::Jump } else { Cause::Off },
            }
        };
        // A clock that is set back will pass those dates again.
        self.gaps.retain_mut(|gap| {
            gap.to = gap.to.min(now.wall);
            gap.from < gap.to
        });
        self.gaps.extend(Some(gap).filter(|gap| gap.from + JUMP_SECONDS_MIN <= gap.to));
        if self.gaps.len() > GAPS_MAX {
            let oldest = self.gaps.remove(0);
            self.gaps[0].from = oldest.from;
            if oldest.cause == Cause::Jump {
                self.gaps[0].cause = Cause::Jump;
            }
        }
        (self.last, self.is_unrecorded) = (Some(now), true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 24 * 3600;
    const YEAR: u64 = 365 * DAY;
    const TODAY: u64 = 50 * YEAR;
    const MONTH: Duration = Duration::from_secs(30 * DAY);

    fn reading(boot: u8, steady: u64, wall: u64) -> Reading {
        Reading { boot: Some(Hash([boot; 20])), steady, wall }
    }

    /// A calendar after one run of the program for each reading.
    fn after(readings: impl IntoIterator<Item = Reading>) -> Calendar {
        let mut calendar = Calendar::default();
        for reading in readings {
            calendar.observe(reading);
            calendar.is_last_of_this_run = false;
        }
        calendar
    }

    #[test]
    fn clocks_that_agree_give_the_plain_period() {
        let calendar = after([reading(1, 0, TODAY)]);
        assert_eq!(
            calendar.cutoff(reading(1, 40 * DAY, TODAY + 40 * DAY), MONTH),
            TODAY + 10 * DAY
        );
    }

    #[test]
    fn a_first_reading_proves_no_time_since_the_records_before_it() {
        let mut calendar = Calendar { began: Some(TODAY), ..Calendar::default() };
        let now = reading(1, 90 * DAY, TODAY + 60 * DAY);
        assert_eq!(calendar.cutoff(now, MONTH), TODAY - 30 * DAY);
        calendar.observe(now);
        calendar.witnessed = TODAY + 60 * DAY;
        assert_eq!(calendar.cutoff(now, MONTH), TODAY - 30 * DAY);
    }

    #[test]
    fn a_clock_that_goes_ahead_gains_nothing_however_long_it_stays_there() {
        for boot in [1, 2] {
            let mut calendar = after([reading(1, 0, TODAY), reading(boot, 0, TODAY + YEAR)]);
            for days in [0, 20, 29] {
                calendar.witnessed = TODAY + days * DAY;
                let now = reading(boot, days * DAY, TODAY + YEAR + days * DAY);
                assert_eq!(calendar.cutoff(now, MONTH), TODAY - (30 - days) * DAY);
            }
        }
    }

    #[test]
    fn what_was_dated_by_a_clock_that_was_behind_is_kept_once_that_is_set_right() {
        for boot in [1, 2] {
            let mut calendar = after([reading(1, 0, TODAY), reading(1, 10, TODAY - YEAR)]);
            calendar.witnessed = TODAY;
            assert!(calendar.cutoff(reading(boot, 20, TODAY + DAY), MONTH) < TODAY - YEAR);
        }
    }

    #[test]
    fn a_clock_that_was_ahead_and_is_set_right_costs_no_time() {
        let calendar =
            after([reading(1, 0, TODAY), reading(1, 9, TODAY + YEAR), reading(1, 10, TODAY + 10)]);
        assert_eq!(
            calendar.cutoff(reading(1, 40 * DAY, TODAY + 40 * DAY), MONTH),
            TODAY + 10 * DAY
        );
    }

    #[test]
    fn an_hour_ago_is_reckoned_across_a_jump_and_not_across_a_night_off() {
        let (calendar, later) = (after([reading(1, 0, TODAY)]), TODAY + DAY + 60);
        assert_eq!(calendar.reckon(reading(1, 60, later), later - 3600), TODAY + 60 - 3600);
        assert_eq!(calendar.reckon(reading(2, 60, later), later - 3600), later - 3600);
        assert_eq!(calendar.reckon(reading(1, 60, later), u64::MAX), u64::MAX);
    }

    #[test]
    fn a_later_date_of_another_device_proves_no_time_switched_off() {
        let mut calendar = after([reading(1, 0, TODAY)]);
        let now = reading(2, 0, TODAY + 40 * DAY);
        assert_eq!(calendar.cutoff(now, MONTH), TODAY - 30 * DAY);
        calendar.observe(now);
        calendar.witnessed = TODAY + 40 * DAY;
        assert_eq!(calendar.cutoff(now, MONTH), TODAY - 30 * DAY);
        let later = reading(2, 30 * DAY, TODAY + 70 * DAY);
        assert_eq!(calendar.cutoff(later, MONTH), TODAY + 40 * DAY);
    }

    #[test]
    fn another_machines_time_since_boot_proves_nothing() {
        let moved = reading(2, 45 * DAY, TODAY + 60 * DAY);
        assert_eq!(after([reading(1, 0, TODAY)]).cutoff(moved, MONTH), TODAY - 30 * DAY);
    }

    #[test]
    fn a_lone_device_that_is_on_for_a_moment_each_day_needs_one_day_more() {
        let on = |day: u8| reading(day, 0, TODAY + u64::from(day) * DAY);
        assert_eq!(after((0..40).map(on)).cutoff(on(40), MONTH), TODAY + 9 * DAY);
    }
}
