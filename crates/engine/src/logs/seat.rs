//! The seat: which copy of a device's disk may write.
//!
//! A disk that may be a copy takes the seat by putting a *mark*, which overwrites nothing of worth, and
//! waits until any other copy must have seen that. A write counts only if a look that was sent shortly
//! before its acknowledgement finds no later mark. So the new holder reads all that the old one saved.
//!
//! A machine that was suspended, or whose clock has jumped, may be a resumed image, and takes it again.

use std::time::Duration;

use cranny_format::{Hash, encode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::twins::{LOOK_LASTS, PUT_SLACK};
use crate::{
    Batch, Db, Env, Error, Result, Safeguard, Space, Traffic,
    reach::{Cover, Need},
    state::Update,
    tables::{self, Table},
};

pub(crate) const SEAT_TAKEN: Error = Error::Waiting("a copy of this device has written meanwhile");

/// Whether this disk has the device's log to itself.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) enum Seat {
    /// It did, when it had these [whereabouts](crate::Env::whereabouts).
    Held(Hash),
    /// Another copy, or a later self that it has forgotten, has written since.
    Contested,
    /// It has stopped for good, and has published all that only it held.
    Left,
}

/// How often the wait for a mark to show is doubled at most.
const DOUBLINGS_MAX: u32 = 6;

/// How far the [clock's origin](crate::Runtime::clock_origin) may move before that is a jump.
const ORIGIN_SLACK: Duration = Duration::from_secs(1);

/// What one run keeps about the seat.
#[derive(Default)]
pub(crate) struct Seating {
    /// Held while the seat is being taken.
    taking: tokio::sync::Mutex<()>,
    /// When the latest look was sent that found it still this disk's.
    seen_at: Mutex<Option<Duration>>,
    /// When this run's mark was acknowledged, until it has been seen to stay.
    marked_at: Mutex<Option<Duration>>,
    /// The clock's origin before that mark was drawn. Two images that were made later share the mark.
    marked_under: Mutex<Option<Duration>>,
    /// Until when a copy that has taken it from this run is left to show itself in the log.
    yields_until: Mutex<Option<Duration>>,
    /// The mark of the latest that it has waited for.
    rival: Mutex<Option<u64>>,
    /// How often this run's mark has given way to a lower one, as on stores that are staler than declared.
    setbacks: Mutex<u32>,
    /// Whether it was taken in this run, and the log does not show that yet.
    is_unclaimed: Mutex<bool>,
}

/// Where a disk keeps the clock's origin under which it took the seat.
fn origin_key() -> tables::Key {
    Table::Seat.key(false)
}

impl Seat {
    /// Has a database with no seat take it where it is, unless it has stopped.
    pub fn take_if_none(db: &dyn Db, env: &Env, has_stopped: bool) -> Result<()> {
        if db.get(&origin_key().0)?.is_none() {
            let origin = encode(&env.runtime.clock_origin());
            db.write(Batch::from([(origin_key().0, Some(origin))]), false)?;
        }
        if db.get(&Table::Seat.key(()).0)?.is_some() {
            return Ok(());
        }
        let seat = if has_stopped { Self::Left } else { Self::Held(env.whereabouts) };
        Ok(db.write(Batch::from([(Table::Seat.key(()).0, Some(encode(&seat)))]), false)?)
    }

    /// Makes this the disk's seat, unless that has left for good.
    pub fn record(self, update: &mut Update) -> Result<()> {
        if update.tx.get(&Table::Seat.key(()))? == Some(Self::Left) {
            return Err(Error::Cloned);
        }
        update.tx.put(Table::Seat.key(()), &self);
        Ok(())
    }
}

impl Space {
    /// Takes the seat if this disk may be a copy, and says so in the log, so that the other stops.
    #[boxed]
    pub(super) async fn take_seat(&self) -> Result<()> {
        if self.has_twin() {
            self.claims.forget_spares();
        }
        while !self.has_twin() && !self.is_seated()? {
            self.contest_seat().await?;
        }
        if !self.has_twin() && std::mem::take(&mut *self.writer.seating.is_unclaimed.lock()) {
            self.append(|_| self.draft_claim(), |_, _| Ok(())).await?;
        }
        Ok(())
    }

    /// Whether this disk may put now. If not, it has taken one step towards that, and the caller must
    /// look at its log again.
    #[boxed]
    pub(super) async fn hold_seat(&self) -> Result<bool> {
        if self.is_seated()? {
            return self.is_still_seated(LOOK_LASTS).await;
        }
        Box::pin(self.contest_seat()).await.map(|()| false)
    }

    /// Whether a put that has just been acknowledged will be read by any copy that takes the seat.
    #[boxed]
    pub(super) async fn has_kept_seat(&self) -> Result<bool> {
        self.is_still_seated(LOOK_LASTS + PUT_SLACK).await
    }

    /// Runs a put that only one copy of this device may make, and fails unless it counts.
    pub(crate) async fn put_seated(&self, put: impl Future<Output = Result<()>>) -> Result<()> {
        if self.has_twin() {
            return Err(Error::Cloned);
        }
        self.hold_seat().await?.then_some(()).ok_or(SEAT_TAKEN)?;
        put.await?;
        self.has_kept_seat().await?.then_some(()).ok_or(SEAT_TAKEN)
    }

    /// Looks at the seat while a write has other things to wait for.
    #[boxed]
    pub(super) async fn look_at_seat(&self) {
        if self.is_seated() == Ok(true) {
            // The look that counts is made before the put.
            let _ = self.is_still_seated(LOOK_LASTS / 2).await;
        }
    }

    pub(crate) fn is_seated(&self) -> Result<bool> {
        let seat = tables::get(&*self.db, &Table::Seat.key(()))?;
        let is_here = seat.is_none_or(|seat: Seat| seat == Seat::Held(self.reach.env.whereabouts));
        Ok(is_here && !self.has_clock_jumped()?)
    }

    /// Whether the machine has slept, or its clock has been set, since this disk took the seat.
    fn has_clock_jumped(&self) -> Result<bool> {
        let then = tables::get::<Option<Duration>>(&*self.db, &origin_key())?.flatten();
        let origins = then.zip(self.reach.env.runtime.clock_origin());
        Ok(origins.is_some_and(|(then, now)| then.abs_diff(now) > ORIGIN_SLACK))
    }

    /// Gives the seat up unless a look that was sent `within` this time finds no other mark.
    async fn is_still_seated(&self, within: Duration) -> Result<bool> {
        let (seating, sent) = (&self.writer.seating, self.now());
        if seating.seen_at.lock().is_some_and(|at| sent < at + within)
            || !self.keeps(Safeguard::LookForTwin)
        {
            return Ok(true);
        }
        let (mine, latest) = (self.own_mark()?, self.latest_mark().await?);
        if latest.is_none_or(|latest| latest == mine) {
            let mut seen_at = seating.seen_at.lock();
            *seen_at = seen_at.max(Some(sent));
            return Ok(true);
        }
        // An earlier one in its place is that of a copy whose clock is slow, or of a store's backup.
        if mine == self.own_mark()? {
            self.lose_seat(latest.filter(|latest| *latest > mine))?;
        }
        Ok(false)
    }

    /// Waits for a rival's turn, or else tries once to take the seat.
    async fn contest_seat(&self) -> Result<()> {
        let seating = &self.writer.seating;
        let _alone = seating.taking.lock().await;
        self.reach.check_running()?;
        if self.is_seated()? {
            return Ok(());
        }
        self.claims.forget_spares();
        let yields_until = *seating.yields_until.lock();
        if let Some(until) = yields_until {
            self.clock().sleep_until(until).await;
            *seating.yields_until.lock() = None;
            // Whatever is queued is looked at before its put, which stops this copy more cleanly.
            return if self.has_unsaved() { Ok(()) } else { self.read_own_log_on().await };
        }
        if seating.marked_at.lock().is_none() {
            *seating.marked_under.lock() = self.reach.env.runtime.clock_origin();
            self.put_mark().await?;
        }
        let Some(marked_at) = *seating.marked_at.lock() else { return Ok(()) };
        let wait = self.contest_time() * (1 << (*seating.setbacks.lock()).min(DOUBLINGS_MAX));
        self.clock().sleep_until(marked_at + wait).await;
        self.read_own_back().await?;
        self.read_own_log_on().await?;
        let (sent, mine, latest) = (self.now(), self.own_mark()?, self.latest_mark().await?);
        (*seating.marked_at.lock(), self.state.lock().chains.is_taking_over) = (None, false);
        if latest.is_some_and(|latest| latest != mine) {
            *seating.setbacks.lock() += u32::from(latest < Some(mine));
            return self.lose_seat(latest.filter(|latest| *latest > mine));
        }
        (*seating.seen_at.lock(), *seating.is_unclaimed.lock()) = (Some(sent), true);
        self.claims.disinherit();
        self.update(|_, update| {
            update.tx.put(origin_key(), &*seating.marked_under.lock());
            Seat::Held(self.reach.env.whereabouts).record(update)
        })
    }

    /// Puts a new mark, unless yet another copy has done so while this one waited.
    async fn put_mark(&self) -> Result<()> {
        let seating = &self.writer.seating;
        let (mine, latest) = (self.own_mark()?, self.latest_mark().await?);
        let rival = *seating.rival.lock();
        if rival.is_some() && latest > rival.max(Some(mine)) {
            return self.lose_seat(latest);
        } else if latest > Some(mine) {
            self.lose_seat(None)?;
        }
        self.reach.rare("a disk that may be a copy claimed its log");
        let is_first = seating.seen_at.lock().is_none() && rival.is_none();
        self.state.lock().chains.is_taking_over = is_first;
        // The clock only keeps two copies from drawing the same, and orders those that look at once.
        let wall = self.clock().wall() + self.clock().jitter(Duration::from_secs(1));
        let mark = latest.unwrap_or(0).max(mine).saturating_add(1).max(wall.as_micros() as u64);
        self.db.write(Batch::from([(Table::Seat.key(true).0, Some(encode(&mark)))]), true)?;
        let (place, homes) = (self.keys.seat(), &self.top().stratum.homes);
        let sealed = place.seal(&mark, &mut self.rng());
        self.reach.put_quorum(&Cover::READ_LEASE.once(), homes, place.name, sealed).await?;
        *seating.marked_at.lock() = Some(self.now());
        Ok(())
    }

    /// Notes that another copy has had the seat. It may have let go of the content of what is queued.
    /// A `rival` that may be running gets the time to finish taking it, or the two would take turns for ever.
    fn lose_seat(&self, rival: Option<u64>) -> Result<()> {
        self.reach.rare("another copy had taken the seat");
        let (seating, turn) = (&self.writer.seating, 2 * self.contest_time());
        if rival.is_some() {
            *seating.yields_until.lock() = Some(self.now() + turn + self.clock().jitter(turn));
            *seating.rival.lock() = rival;
        }
        self.update(|state, update| {
            state.strand_queue(update);
            Seat::Contested.record(update)
        })
    }

    fn own_mark(&self) -> Result<u64> {
        Ok(tables::get(&*self.db, &Table::Seat.key(true))?.unwrap_or(0))
    }

    async fn latest_mark(&self) -> Result<Option<u64>> {
        let (place, homes) = (self.keys.seat(), &self.top().stratum.homes);
        let open = |bytes| place.open(bytes).ok();
        let reach = self.reach.vital();
        let found = reach.find(homes, place.name, Need::Intact, Traffic::Control, open).await?;
        Ok(found.values.into_iter().max())
    }

    /// Takes in whatever follows the saved part of this device's log. It reads no archive.
    async fn read_own_log_on(&self) -> Result<()> {
        let (epoch, saved) = self.own_log();
        for position in saved.. {
            let found = self.read_entry((epoch, self.me), position, Need::Quorum).await?;
            if found.is_empty() {
                break;
            }
            self.take_in_own(&found).await?;
        }
        Ok(())
    }
}
