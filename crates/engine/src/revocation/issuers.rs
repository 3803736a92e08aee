//! The grants that other admins have given a lost device.
//!
//! Only its issuer can name a grant, since a stolen admin must not be able to erase another's. So each running admin says
//! when it has deleted its own, and `done` waits for that word. It does not wait for an admin that is off, since any one
//! must be able to finish. The key in such a grant opens nothing by then.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    DeviceId,
    enrolment::Role,
    epoch::EpochId,
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use cranny_revocation::evidence::Records;
use serde::{Deserialize, Serialize};

use super::another_look::LOOK_LASTS;
use crate::{Error, Result, Space, reach::Need, state::State};

/// An admin counts as off if it has written nothing for this long, and three staleness bounds, since the request.
const SILENCE: Duration = Duration::from_secs(12);
const READING_PAUSE: Duration = Duration::from_millis(500);

/// An admin's word that it has deleted every grant that it gave this device, and that no store can still serve one.
#[derive(Serialize, Deserialize)]
struct GrantsDeleted(DeviceId);

impl Remark for GrantsDeleted {
    const KIND: Kind = Kind::new(226, Role::Admin, Keep::Latest);
    type Subject = DeviceId;

    fn subject(&self) -> DeviceId {
        self.0
    }
}

impl State {
    /// Each change of keys by an admin that is still in, if that can tell another of its grants.
    fn rotations_of_admins(&self) -> Vec<(DeviceId, EpochId)> {
        let admins = BTreeSet::from_iter(self.acting_admins());
        let can_tell = self.takes_remarks() && admins.len() > 1 && !self.authority.is_forked;
        self.issuers().take_while(|_| can_tell).filter(|it| admins.contains(&it.0)).collect()
    }

    /// Who made those that were granted to a device, leaving out any up to an epoch that it has `used`.
    fn issuers_to(
        &self,
        lost: DeviceId,
        used: Option<EpochId>,
        rotations: &[(DeviceId, EpochId)],
    ) -> BTreeSet<DeviceId> {
        let first = self.roster.devices.get(&lost).map(|it| it.epoch).max(used);
        let last = self.last_epoch_held_by(lost);
        let granted = rotations.iter().filter(|it| first < Some(it.1) && Some(it.1) <= last);
        granted.map(|it| it.0).collect()
    }

    fn has_deleted_grants(&self, admin: DeviceId, lost: DeviceId) -> bool {
        self.remarks.about::<GrantsDeleted>(&lost).any(|it| it.author == admin)
    }
}

impl Space {
    /// Has a running admin say of the devices that it has just cleared off every home store that their grants are gone.
    /// If that fails, it costs the others only a wait.
    pub(super) async fn tell_of_deleted_grants(&self) -> Result<()> {
        let mut cleared = std::mem::take(&mut *self.revoker.cleared.lock());
        if cleared.is_empty() || !self.is_resident() {
            return Ok(());
        }
        self.with(|state| {
            let rotations = state.rotations_of_admins();
            cleared.retain(|lost| {
                !state.local.cloned
                    && state.issuers_to(*lost, None, &rotations).contains(&self.me)
                    && !state.has_deleted_grants(self.me, *lost)
            });
        });
        let words = Vec::from_iter(cleared.into_iter().map(|it| Fact::remark(&GrantsDeleted(it))));
        if words.is_empty() {
            return Ok(());
        }
        self.publish(words).await.or_else(Error::unless_transient)
    }

    /// Waits for that word from each other admin that has granted one of these devices a key which it has not been seen
    /// to use. One that keeps writing and never says it, as an earlier release does, is given as long as a look lasts.
    #[boxed]
    pub(super) async fn hear_issuers(&self, devices: &BTreeSet<DeviceId>) -> Result<()> {
        let mut rotations = self.with(State::rotations_of_admins);
        rotations.retain(|it| it.0 != self.me);
        if rotations.is_empty() || devices.is_empty() {
            return Ok(());
        }
        let (mut owed, silence) = (BTreeMap::new(), SILENCE + 3 * self.staleness());
        for (lost, used) in self.epochs_written_in(&Vec::from_iter(devices.iter().copied()))? {
            let issuers = self.with(|it| it.issuers_to(lost, used.last().copied(), &rotations));
            let least = self.now() + silence.saturating_sub(self.age_of_request(lost));
            owed.extend(issuers.into_iter().map(|admin| ((admin, lost), least)));
        }
        owed.retain(|word, _| !self.revoker.given_up.lock().contains(word));
        let hear = async {
            loop {
                let admins = self.with(|state| {
                    owed.retain(|(admin, lost), least| {
                        let heard = state.chains.heard.get(admin).map(|at| *at + silence);
                        self.now() < heard.unwrap_or_default().max(*least)
                            && !state.standing.revoked.contains(admin)
                            && !state.has_deleted_grants(*admin, *lost)
                    });
                    BTreeSet::from_iter(owed.keys().map(|it| it.0))
                });
                if admins.is_empty() {
                    return Ok(());
                }
                self.clock().sleep(READING_PAUSE).await;
                let logs = self.with(|state| state.logs_of(admins));
                self.scan(logs, Need::Quorum).await.or_else(Error::unless_transient)?;
            }
        };
        let heard = self.clock().timeout(LOOK_LASTS, hear).await;
        self.revoker.given_up.lock().extend(owed.into_keys().filter(|_| heard.is_none()));
        heard.unwrap_or(Ok(()))
    }

    /// How long ago a device's revocation was asked for. A short command must not begin the wait anew.
    fn age_of_request(&self, lost: DeviceId) -> Duration {
        let asked_at = self.with(|state| {
            state.forebears(lost).iter().find_map(|id| Some(state.local.intents.get(id)?.asked_at))
        });
        let by_wall = asked_at.map(|at| Duration::from_secs(self.wall().abs_diff(at)));
        let known = self.revoker.recent.known_since(&[lost].into(), self.now());
        by_wall.max(known.map(|at| self.now().saturating_sub(at))).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use cranny_format::encode;

    use super::*;

    #[test]
    fn the_stored_remark_is_frozen() {
        let remark = GrantsDeleted(DeviceId([4; _]));
        let frozen = [&[226, 1, 2, 0][..], &[4; 16], &[4; 16]];
        assert_eq!(encode(&(GrantsDeleted::KIND, remark.subject(), &remark)), frozen.concat());
    }
}
