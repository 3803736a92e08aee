//! Whose turn it is, when several devices could do the same work.

use std::{sync::Arc, time::Duration};

use cranny_format::{
    DeviceId, Hash, encode,
    epoch::{EpochId, Stratum},
};

use crate::{
    Space,
    state::{State, roster::Device},
};

/// A number in `0..1` that is fixed for a kind of work, an epoch and a device.
pub(crate) fn draw(work: &'static str, epoch: EpochId, device: DeviceId) -> f64 {
    let hash = Hash::of(&encode(&(work, epoch, device))).0;
    f64::from(u32::from_le_bytes([hash[0], hash[1], hash[2], hash[3]])) / 2f64.powi(32)
}

impl State {
    /// At least as many devices as anyone can have counted in the space, up to an epoch. Relays go on
    /// from epoch to epoch, so it is the peak that says whether one may have their objects.
    pub(crate) fn headcount_of(&self, epoch: EpochId) -> usize {
        let strata = &self.epochs.strata;
        let entered = |it: &Device| if strata.contains_key(&it.epoch) { it.epoch.depth } else { 0 };
        let mut entries = Vec::from_iter(self.roster.devices.values().map(entered));
        entries.sort_unstable();
        // During a fork, a device may know of entries and not count the revocations.
        let headcount = |stratum: &Arc<Stratum>| {
            let entered = entries.partition_point(|depth| *depth <= stratum.id.depth);
            2 * entered.saturating_sub(stratum.excluded.len())
        };
        let earlier = strata.values().filter(|stratum| stratum.id.depth <= epoch.depth);
        earlier.map(headcount).max().unwrap_or(0).min(entries.len())
    }
}

impl Space {
    /// This device's [`draw`].
    pub(crate) fn draw(&self, work: &'static str, epoch: EpochId) -> f64 {
        draw(work, epoch, self.me)
    }

    /// How long to leave a task to others when any number of devices may be about to do it. Each
    /// round of news admits eight times as many, so few act if any one does.
    pub(crate) fn turn_in_crowd(&self, epoch: EpochId) -> Duration {
        let devices = self.with(|state| state.roster.devices.len()) as f64;
        let rounds = (self.draw("crowd", epoch) * devices).max(1.0).log(8.0);
        // News takes longer among many, and acting twice costs more.
        let round =
            2 * self.staleness() + Duration::from_secs_f64(2.0 + (devices / 250.0).min(8.0));
        round.mul_f64(rounds)
    }
}
