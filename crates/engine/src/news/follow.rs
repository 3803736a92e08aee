//! Following the relays.
//!
//! A relay can delay news but not forge it: a digest holds entries signed by their authors. The two
//! lanes are independent, so one relay that omits a writer hides nothing.

use std::time::Duration;

use cranny_format::news::{Bells, Digest};
use futures::future::join_all;

use super::{
    Listener,
    backlog::Backlog,
    lane::{Lane, Venues},
    pace::{self, DIGEST_PAUSE, Route},
    takeover::Vacancy,
};
use crate::{Result, Space, state::State};

impl Space {
    /// Reads both lanes once, and relays for a term if one is vacant. Returns the pause to take.
    pub(super) async fn follow_relays(&self, listener: &mut Listener) -> Result<Duration> {
        let began = self.now();
        let Some(venues) = self.venues(listener) else { return Ok(DIGEST_PAUSE) };
        let read = self.read_lanes(&venues, listener).await;
        let now = self.now();
        let took = now - listener.due.take().unwrap_or(began).min(began);
        listener.strain.note(took.saturating_sub(self.reach.lease_length() / 2));
        read?;

        let all_alive = listener.lanes.iter().all(|lane| lane.is_alive(now));
        let bells = if all_alive { Bells::new() } else { self.listen(listener).await? };
        // A joiner that the relays have left short must still look for grants, and take over.
        let mut covered = Ok(());
        if listener.backlog.is_newer_than(began) {
            let proven = |lane: &Lane| match lane.is_settled(&bells) {
                true => Some(began.saturating_sub(self.staleness())),
                false => lane.covers(),
            };
            if let Some(moment) = listener.lanes.iter().filter_map(proven).max()
                && (self.is_caught_up() || listener.backlog.is_empty())
            {
                covered = self.mark_covered(moment);
            }
        }
        if covered.is_ok()
            && listener.backlog.is_empty()
            && listener.lanes.iter().all(|lane| lane.is_settled(&bells))
        {
            listener.bells = listener.lanes[0].finished.clone().unwrap_or_default();
            listener.watch_until = None;
            return Ok(DIGEST_PAUSE);
        }

        // A long lease makes this device slow to replace a relay, and must not make it slow to look.
        let pause = pace::relay_patience(self.staleness()) - DIGEST_PAUSE;
        let overdue = |lane: &Lane| lane.is_silent(now, pause);
        if listener.lanes.iter().all(overdue) || !self.with(|state| state.standing.is_clean()) {
            // The relays may have moved on to a new epoch.
            self.recheck_epoch().await?;
        }
        let mut due = began + DIGEST_PAUSE;
        if self.route() == Route::Guarded {
            match listener.lanes.iter().filter_map(Lane::on_time_until).max() {
                Some(until) if now < until => due = due.min(until),
                _ => self.sweep_for_want_of_relays(listener).await?,
            }
        }
        let is_any_alive = listener.lanes.iter().any(|lane| lane.is_alive(now));
        for (index, lane) in (0..).zip(&mut listener.lanes) {
            if lane.is_alive(now) || lane.is_settled(&bells) {
                lane.vacancy = None;
                due = due.min(lane.alive_until.filter(|until| *until > now).unwrap_or(due));
                continue;
            }
            let draw = || Vacancy::new(now, self.draw_turn(index, is_any_alive));
            let vacancy = lane.vacancy.get_or_insert_with(draw);
            let (turn, pause) = (vacancy.still_open(now, listener.strain), vacancy.turn.pause);
            // Its relay may only have moved on ahead of the other.
            if turn <= now && self.recheck_epoch().await?.epoch.id() == venues.current.id {
                lane.vacancy = None;
                self.relay(listener, index, pause.mul_f64(listener.strain.slowdown())).await?;
                return Ok(Duration::ZERO);
            }
            due = due.min(turn);
        }
        covered.map(|()| due.saturating_sub(began))
    }

    /// Reads every log, unless this device has just done so. Under overload it does so more rarely.
    async fn sweep_for_want_of_relays(&self, listener: &mut Listener) -> Result<()> {
        let pause =
            pace::affordable_sweep_pause(self.with(State::headcount)).max(pace::SWEEP_PAUSE);
        let pause = pause.mul_f64(listener.strain.slowdown());
        if listener.swept_at.is_none_or(|at| at + pause <= self.now()) {
            self.sweep_alone(listener).await?;
        }
        Ok(())
    }

    /// The epochs in which to look for relays now.
    fn venues(&self, listener: &Listener) -> Option<Venues> {
        let (current, now) = (listener.epoch?, self.now());
        let former = listener.former.iter().rev().filter(|(_, until)| now < **until);
        let former = self.with(|state| {
            former.filter_map(|(epoch, _)| state.epochs.strata.get(epoch).cloned()).collect()
        });
        Some(Venues { current: self.stratum(current), former })
    }

    /// Takes in what the relays have published since the previous poll.
    async fn read_lanes(&self, venues: &Venues, listener: &mut Listener) -> Result<()> {
        let Listener { lanes, backlog, strain, .. } = listener;
        let began = self.now();
        self.reach.hold_lease().await?;
        // Accepting needs the epoch lease, and should not have to wait for a look after the boards.
        let lease = self.hold_epoch_for(self.reach.patience());
        tokio::join!(biased; self.read_both_boards(venues, lanes, backlog), lease).0?;
        // A store that was stale once need not be again, and the next poll is far off.
        if strain.is_slight() && lanes.iter().all(|lane| lane.is_outdated(began, self.wall())) {
            self.read_both_boards(venues, lanes, backlog).await?;
        }
        // Both lanes bring the same entries, so what one's missed digests held is often at hand.
        let patience = self.reach.lease_length() + strain.grace();
        for (index, lane) in (0..).zip(lanes) {
            if self.with(|state| backlog.is_whole(state)) {
                lane.skip_to_latest();
            } else {
                self.accept_held(backlog).await?;
            }
            self.hold(backlog, self.read_missed(venues, (index, lane), patience).await);
        }
        self.accept_held(backlog).await?;
        // Mostly the other lane brings what is missing, so a first miss costs no request.
        let reported = if self.is_caught_up() { began } else { Duration::MAX };
        self.fetch_lacking(backlog, reported, *strain).await
    }

    /// Reads each lane's board. A digest that arrives is kept even if the other lane's fails.
    async fn read_both_boards(
        &self,
        venues: &Venues,
        lanes: &mut [Lane],
        backlog: &mut Backlog,
    ) -> Result<()> {
        let reads = (0..).zip(lanes).map(|(index, lane)| self.read_lane(venues, index, lane));
        let kept = |read: Result<_>| read.map(|digest| self.hold(backlog, digest));
        Vec::from_iter(join_all(reads).await.into_iter().map(kept)).into_iter().collect()
    }

    fn hold(&self, backlog: &mut Backlog, digests: impl IntoIterator<Item = Digest>) {
        let now = self.now();
        self.with(|state| digests.into_iter().for_each(|digest| backlog.add(state, digest, now)));
    }
}
