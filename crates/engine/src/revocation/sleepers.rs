//! The devices that a stolen admin's thief can keep, by erasing every grant that would lead them on.
//!
//! Such a device would save where the thief reads, and no store can tell it otherwise. So `done` waits
//! until it is known to listen to an admin whose grants no thief can name (I8).

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, Format,
    enrolment::Role,
    epoch::{EpochId, Report},
    manifest::Vector,
};
use cranny_protocol::earshot::{Earshot, Reach};

use crate::{
    Result, Space, Traffic,
    reach::Need,
    state::State,
    tables::{self, Table},
    tasks::try_concurrently,
};

const REPORTS_AT_ONCE: usize = 256;

/// How a device can find keys that some lost admins never had.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    /// By the grants of admins that it knows, or else their loss changes nothing for it.
    Open,
    /// By a member's first grant, which it asks for before it saves.
    ByAsking,
    /// By this admin's next rotation.
    Owed,
    /// Only by grants that a thief can erase.
    Erasable,
}

/// The epochs that each device is known to have had.
type Known = BTreeMap<DeviceId, BTreeSet<EpochId>>;

impl State {
    /// The admins of those epochs of format 1 that a device is known to have had. No record tells of them.
    fn former_admins(&self, device: DeviceId, known: &BTreeSet<EpochId>) -> BTreeSet<DeviceId> {
        let first = self.roster.devices.get(&device).map(|it| &it.epoch);
        let former = known.iter().chain(first).filter(|id| self.is_former_epoch(**id));
        let mut admins = BTreeSet::new();
        for epoch in former.filter_map(|id| self.epochs.strata.get(id)) {
            let named = self.roster.devices.iter().filter(|(id, it)| {
                self.roster.role(**id, epoch) == Some(Role::Admin)
                    && (self.epochs.follows(epoch.id, it.epoch)
                        || it.sponsor.is_none() && it.epoch == epoch.id)
            });
            admins.extend(named.map(|(id, _)| *id));
        }
        admins
    }

    fn way_of(
        &self,
        earshot: &Earshot,
        lost: &BTreeSet<DeviceId>,
        (device, known): (DeviceId, &BTreeSet<EpochId>),
    ) -> Way {
        let (roster, former) = (self.authority.roster(), self.former_admins(device, known));
        // The grants of format 1 lead to whoever signed the first record.
        let first =
            self.authority.own.chain.chain().records().next().filter(|_| !former.is_empty());
        let upgrader = &former | &first.iter().map(|it| it.signer).collect();
        let held = lost.iter().map(|id| roster.epochs_held_by(*id).count()).max().unwrap_or(0);
        let is_clear = |reach: &Reach| roster.epochs().skip(held).any(|it| it == reach.epoch);
        let is_in = |id| !self.standing.revoked.contains(&id);
        let reach = earshot.reach(device, known, &former, is_in);
        let before = earshot.reach(device, known, &upgrader, |id| is_in(id) || lost.contains(&id));
        if is_clear(&reach) || !is_clear(&before) {
            return Way::Open;
        }
        if reach.listens_to.contains(&self.me) {
            return Way::Owed;
        }
        // Earlier programs ask nobody, and no member's grant leads to other stores.
        let at = earshot.reach(device, known, &former, |_| false).epoch;
        let mut since = roster.epochs().skip_while(|it| *it != at);
        let homes = |epoch| self.epochs.strata.get(&epoch).map(|it| &it.homes);
        let asks = self.authority.began_in(at, Format::Three)
            && since.all(|epoch| homes(epoch) == homes(at))
            && known.iter().all(|epoch| roster.epochs().any(|it| it == *epoch));
        let mut asked = earshot.asked_by(device, known);
        asked.retain(|member| asks && earshot.knows(device, known, *member));
        match is_clear(&earshot.reach(device, known, &asked, is_in)) {
            true => Way::ByAsking,
            false => Way::Erasable,
        }
    }
}

impl Space {
    /// Those of these devices whose way past the admins among the `lost` is not open. Only their reports
    /// are read.
    #[boxed]
    pub(super) async fn sleepers(
        &self,
        lost: &BTreeSet<DeviceId>,
        devices: &[DeviceId],
    ) -> Result<Vec<(DeviceId, Way)>> {
        let mut lost = lost.clone();
        self.with(|state| lost.retain(|id| state.ever_was(*id, Role::Admin)));
        if lost.is_empty() || devices.is_empty() {
            return Ok(Vec::new());
        }
        let earshot = Earshot::of(self.with(|state| state.authority.own.chain.clone()).chain());
        let way = |device, known: &_| self.with(|it| it.way_of(&earshot, &lost, (device, known)));
        let mut doubted = self.epochs_written_in(devices)?;
        doubted.retain(|device, known| way(*device, known) != Way::Open);
        let way = &way;
        let looks = doubted.into_iter().map(|(device, mut known)| async move {
            known.extend(self.epochs_reported_by(device).await?);
            Ok((device, way(device, &known)))
        });
        let mut ways = try_concurrently(REPORTS_AT_ONCE, looks).await?;
        ways.retain(|(_, way)| *way != Way::Open);
        Ok(ways)
    }

    pub(super) fn epochs_written_in(&self, devices: &[DeviceId]) -> Result<Known> {
        let mut known = Known::from_iter(devices.iter().map(|id| (*id, BTreeSet::new())));
        let state = self.state.lock();
        for epoch in state.authority.roster().epochs() {
            let closed: Option<Vector> = tables::get(&*self.db, &Table::ClosedLogs.key(epoch))?;
            let logs = closed.iter().chain(state.chains.cursors.get(&epoch)).flatten();
            for (device, _) in logs.filter(|(_, length)| **length > 0) {
                known.entry(*device).and_modify(|epochs| _ = epochs.insert(epoch));
            }
        }
        Ok(known)
    }

    async fn epochs_reported_by(&self, device: DeviceId) -> Result<Vec<EpochId>> {
        let Some(identity) = self.with(|state| state.identity(device)) else {
            return Ok(Vec::new());
        };
        let (place, top) = (self.keys.pair(&identity).report(device, self.me), self.top());
        let open = |bytes| place.open::<Report>(bytes).ok().map(|report| report.epoch);
        let found =
            self.reach.find(&top.stratum.homes, place.name, Need::Quorum, Traffic::Control, open);
        Ok(found.await?.values)
    }
}
