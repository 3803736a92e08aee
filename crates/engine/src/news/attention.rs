//! Whether anyone is waiting for this device's news. `journal/attention.md` has the trade-off.

use std::time::Duration;

use cranny_format::enrolment::Role;

use super::News;
use crate::{
    Space,
    state::{State, standing::SMALL_SPACE_DEVICES},
};

/// How long a user counts as present after doing something: a minute, and time for its last news to come.
const PRESENT_FOR: Duration = Duration::from_secs(70);

/// How eagerly a device looks for news.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Attention {
    /// It polls only as often as the promise needs.
    #[default]
    Background,
    /// Others may wait for it. It polls quickly while the space is active, and slows as that falls quiet.
    OnDuty,
    /// Its user is there, or it has met trouble, so it polls quickly even in a quiet space.
    Present,
}

impl Space {
    /// Has this device look for news quickly for the next minute. A save does so by itself.
    pub fn attend(&self) {
        let now = self.now();
        if self.news.with(|it| std::mem::replace(&mut it.present_until, now + PRESENT_FOR)) <= now {
            self.reach.wake_duties();
        }
    }

    /// Attends if the space is small, since one change to a file that this device keeps is often
    /// followed by more. In a larger one that would keep every device polling quickly all day.
    pub fn expect_more_changes(&self) {
        if self.with(State::headcount) <= SMALL_SPACE_DEVICES {
            self.attend();
        }
    }

    /// Attends, and gives a device that was in the background a moment to poll.
    #[boxed]
    pub async fn rouse(&self) {
        self.attend();
        self.clock()
            .timeout(self.reach.lease_length(), self.news.is_dozing.wait_for(|it| !it))
            .await;
    }

    /// Whether this device looks for news more often than the promise needs.
    pub fn is_attentive(&self) -> bool {
        self.news().attention() > Attention::Background
    }
}

impl State {
    fn is_on_duty(&self) -> bool {
        // In a small space every device has a part in a change of keys.
        let is_needed = self.headcount() <= SMALL_SPACE_DEVICES || !self.local.intents.is_empty();
        self.role(self.me) == Role::Admin
            || self.chains.surely_saved() < self.chains.get(self.me).head.sequence
            || is_needed && self.is_changing_keys()
    }

    pub(super) fn is_changing_keys(&self) -> bool {
        !self.standing.is_settled() || self.owes_move()
    }
}

impl News<'_> {
    pub(super) fn attention(&self) -> Attention {
        let is_used = self.now() < self.kept.with(|it| it.present_until);
        if is_used || !self.space.is_resident() || self.is_wary() {
            Attention::Present
        } else if self.kept.is_relaying()
            || !self.space.is_caught_up()
            || self.with(State::is_on_duty)
        {
            Attention::OnDuty
        } else {
            Attention::Background
        }
    }

    /// Whether a poll has lately failed, a home has gone out, come back or lost a share, or the keys have
    /// changed or been forgotten. What follows any of those can take the time that a rest leaves.
    fn is_wary(&self) -> bool {
        let troubled_at = self.reach.troubled_at(&self.space.top().stratum.homes);
        let is_troubled = troubled_at.is_some_and(|at| self.now() < at + PRESENT_FOR);
        is_troubled && self.can_afford_slack()
    }

    /// Whether more polls would bring news sooner. Where requests are scarce they would hold it up.
    pub(super) fn can_afford_slack(&self) -> bool {
        !self.with(State::is_crowd) && !self.kept.shares_sweeps() && self.reach.are_homes_at_ease()
    }
}
