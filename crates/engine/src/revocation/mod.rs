//! Revocation, layer by layer: the request, the cut-off, the rotation, the drain and the move.

mod clear;
mod cut_off;
mod drain;
mod pieces;
mod read_back;
mod request;
mod restored;
mod rotate;
mod share;

pub(crate) use self::restored::Search;

use std::time::Duration;

use cranny_format::{DeviceId, Hash, encode, epoch::EpochId};

use crate::{Space, state::State};

/// The waits between admins allow for a space of this many devices, and this much for each one more.
const DEVICES_ALLOWED_FOR: usize = 2000;
const TIME_PER_DEVICE: Duration = Duration::from_millis(3);

impl State {
    /// How much longer than usual an admin is left to put every grant, or to read every log. One
    /// that steps in too soon makes a rival epoch, and the merges then race in the same way.
    pub(crate) fn size_allowance(&self) -> Duration {
        TIME_PER_DEVICE * self.roster.devices.len().saturating_sub(DEVICES_ALLOWED_FOR) as u32
    }

    /// This admin's place in the queue to act, from 0. The issuer of the newest epoch goes first,
    /// and the others step in one by one if it does not.
    pub(crate) fn admin_rank(&self) -> u32 {
        let top = &self.standing.top;
        let place = |admin: DeviceId| (admin != top.issuer, Hash::of(&encode(&(top.id(), admin))));
        self.acting_admins().filter(|admin| place(*admin) < place(self.me)).count() as u32
    }
}

impl Space {
    /// What is left of a wait that began when `work` was first noticed in `epoch`.
    pub(crate) fn wait_left(
        &self,
        wait: Duration,
        work: &'static str,
        epoch: EpochId,
    ) -> Option<Duration> {
        wait.checked_sub(self.waited(work, epoch)).filter(|left| !left.is_zero())
    }

    /// A number in `0..1` that is fixed for this device, `work` and `epoch`.
    pub(crate) fn draw(&self, work: &'static str, epoch: EpochId) -> f64 {
        let hash = Hash::of(&encode(&(work, epoch, self.me))).0;
        f64::from(u32::from_le_bytes([hash[0], hash[1], hash[2], hash[3]])) / 2f64.powi(32)
    }

    /// How long to leave a task to others when any number of devices may be about to do it. Each
    /// round of news admits eight times as many, so few act if any one does.
    pub(crate) fn turn_in_crowd(&self, epoch: EpochId) -> Duration {
        let devices = self.with(|state| state.roster.devices.len()) as f64;
        let rounds = (self.draw("crowd", epoch) * devices).max(1.0).log(8.0);
        (2 * self.staleness() + Duration::from_secs(2)).mul_f64(rounds)
    }
}
