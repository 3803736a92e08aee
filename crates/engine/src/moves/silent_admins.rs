//! Carrying on with the drain or the job of an admin that has fallen silent.
//!
//! Whoever is at either keeps adding to its log, and the other admins read that. Stepping in too soon is
//! safe, since closings merge and any admin may finish a job.

use std::time::Duration;

use cranny_format::{
    DeviceId, Format,
    epoch::EpochId,
    manifest::{Chore, Fact},
};

use crate::{
    Space,
    reach::Need,
    state::{State, jobs::Legacy},
    tasks::Next,
    upkeep::Duty,
    waits::Wait,
};

/// The least time between two looks for signs of life.
const LOOK_PAUSE: Duration = Duration::from_millis(500);
/// No rotation has this number, so nobody waits for it.
const MERELY_ALIVE: Chore = Chore::Rotation(0);

impl State {
    /// The work that a `done` is waiting for, with the admin whose it is. Programs of format 2 give no signs.
    fn work_in_hand(&self) -> Vec<(DeviceId, Legacy)> {
        if !self.is_acting_admin()
            || self.format() < Format::Three
            || self.authority.is_forked
            || self.local.cloned
            || self.acting_admins().count() == 1
            || !self.owes_move()
        {
            return Vec::new();
        }
        let top = &self.standing.top;
        let drain = (self.standing.open.len() > 1).then_some((top.issuer, Legacy::Drain(top.id())));
        let plans = self.open_jobs().into_iter().filter_map(|(_, progress)| progress.plan.as_ref());
        let jobs =
            plans.filter(|(_, job)| job.moves).map(|(by, job)| (*by, Legacy::Job(job.below)));
        drain.into_iter().chain(jobs).collect()
    }

    /// Whether this admin could close below the newest epoch on its issuer's word, which is that every
    /// home store has the grants. One that was appointed lately would find no trace of a rival.
    pub(crate) fn may_close_for_issuer(&self) -> bool {
        let top = &self.standing.top;
        self.jobs.signs.last(top.issuer, Chore::Closing(top.id())).is_some()
            && self.standing.is_clean()
            && self.acting_admins().any(|admin| admin == top.issuer)
            && self.open_records().all(|it| it.admins.iter().any(|admin| admin.id() == self.me))
    }
}

impl Space {
    /// Gives signs of life while this admin has work in hand, and inherits that of one which gives none.
    #[boxed]
    pub(crate) async fn keep_in_touch(&self) -> Next {
        let mut work = self.with(State::work_in_hand);
        // Where requests are scarce, signs would take them from the work.
        work.retain(|_| self.is_caught_up() && !self.reach.are_homes_short());
        let (sign, look) = tokio::join!(biased; self.give_sign(&work), self.watch_admins(&work));
        sign.into_iter().chain(look).min().map_or(Next::Idle, Next::After)
    }

    /// Returns how long it is until the next is due.
    async fn give_sign(&self, work: &[(DeviceId, Legacy)]) -> Option<Duration> {
        let is_mine = |(admin, it): &&(DeviceId, Legacy)| {
            *admin == self.me || self.with(|state| state.jobs.inherited.contains(it))
        };
        let (_, legacy) = *work.iter().find(is_mine)?;
        let pause = self.sign_pause().max(self.age_of(legacy) / 8);
        let chore = match legacy {
            // Another admin may reach the store that this one cannot, and must not give way for long.
            Legacy::Drain(_) if self.duties.troubles().contains_key(&Duty::Drain) => MERELY_ALIVE,
            // A sign of closing would say that the grants are on every home store.
            Legacy::Drain(epoch) if !self.waits.has_begun(Wait::Drain, epoch) => MERELY_ALIVE,
            Legacy::Drain(epoch) | Legacy::Job(epoch) => Chore::Closing(epoch),
        };
        let due = self.with(|state| {
            let is_news = matches!((legacy, chore), (Legacy::Drain(_), Chore::Closing(_)))
                && state.jobs.signs.last(self.me, chore).is_none();
            let began = self.now().saturating_sub(self.age_of(legacy));
            let last = state.chains.heard.get(&self.me).map_or(began, |at| began.max(*at));
            if is_news { began } else { last + pause }
        });
        if self.now() < due {
            return Some(due.saturating_sub(self.now()));
        }
        // A sign that fails costs no more than work that is done twice.
        let has_failed = self.publish(vec![Fact::AtWork(chore)]).await.is_err();
        self.clock().sleep(pause * has_failed.into()).await;
        Some(Duration::ZERO)
    }

    /// Returns how long it is until the next look.
    async fn watch_admins(&self, work: &[(DeviceId, Legacy)]) -> Option<Duration> {
        let others = || work.iter().filter(|(admin, _)| *admin != self.me && self.is_resident());
        let (now, top) = (self.now(), self.top());
        let youngest = others().map(|(_, it)| self.age_of(*it)).min();
        let pause = youngest.map(|age| LOOK_PAUSE.max(age / 16));
        let mut has_read = false;
        if let Some(pause) = pause {
            let due = *self.mover.watched_at.lock() + pause;
            if now < due {
                return Some(due - now);
            }
            *self.mover.watched_at.lock() = now;
            let logs = self.with(|it| it.logs_of(it.acting_admins().filter(|id| *id != self.me)));
            let read = self.scan(logs, Need::Quorum);
            has_read = self.clock().timeout(self.reach.lease_length(), read).await == Some(Ok(()));
        }
        if others().any(|(_, it)| *it == Legacy::Drain(top.id()))
            && self
                .with(|state| state.standing.top.id() == top.id() && state.may_close_for_issuer())
        {
            self.begin_drain_for_issuer(&top);
        }
        let before = self.with(|state| state.jobs.inherited.clone());
        let silent = others().filter(|(admin, it)| {
            (has_read || before.contains(it)) && now >= self.turn_to_inherit(*admin, *it)
        });
        let inherited = Vec::from_iter(silent.map(|(_, it)| *it));
        if inherited != before {
            if inherited.iter().any(|it| !before.contains(it)) {
                self.reach.rare("an admin stepped in for a silent one");
            }
            self.state.lock().jobs.inherit(self.me, inherited);
            self.reach.wake_duties();
        }
        pause
    }

    /// When this admin steps in for another, unless that one or an earlier heir gives a sign first.
    fn turn_to_inherit(&self, admin: DeviceId, legacy: Legacy) -> Duration {
        let age = self.age_of(legacy);
        let began = self.now().saturating_sub(age);
        let (last, ahead) = self.with(|state| {
            let ahead = state.admins_ahead(&[admin].into());
            let chore = Chore::Closing(legacy.epoch());
            let heirs = ahead.iter().filter_map(|heir| state.jobs.signs.last(*heir, chore));
            let signs = heirs.chain(state.chains.heard.get(&admin).copied());
            (signs.fold(began, Duration::max), ahead.len() as u32)
        });
        last + self.longest_silence() + (last - began) / 6 + self.step_time() * ahead
    }

    fn age_of(&self, legacy: Legacy) -> Duration {
        let wait = if matches!(legacy, Legacy::Job(_)) { Wait::Job } else { Wait::Committed };
        self.waited(wait, legacy.epoch())
    }
}

impl Legacy {
    fn epoch(self) -> EpochId {
        let (Self::Drain(epoch) | Self::Job(epoch)) = self;
        epoch
    }
}
