//! The state as the [evidence](cranny_revocation::evidence) of a revocation reads it. That trait has each contract.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, StoreId,
    enrolment::Role,
    epoch::{EpochId, StoreState, Stratum},
    remark::{Keep, Kind, Remark},
};
use cranny_revocation::{
    evidence::Records,
    ledger::{Checked, Resurfaced},
    look::Pieces,
};
use serde::{Deserialize, Serialize};

use crate::state::{State, doubts::Evidence};

/// An admin's word that no store served any name of these epochs, or of those that they follow.
#[derive(Serialize, Deserialize)]
pub(super) struct SeenEmpty(pub BTreeSet<EpochId>);

impl Remark for SeenEmpty {
    const KIND: Kind = Kind::new(210, Role::Admin, Keep::Latest);
    type Subject = ();

    fn subject(&self) {}
}

impl Records for State {
    fn me(&self) -> DeviceId {
        self.me
    }

    fn acts_as_admin(&self) -> bool {
        self.is_acting_admin()
    }

    fn own_requests(&self) -> impl Iterator<Item = DeviceId> {
        self.local.intents.keys().copied()
    }

    fn revokes(&self, device: DeviceId) -> bool {
        self.standing.revoked.contains(&device)
    }

    fn knows_of_a_fork(&self) -> bool {
        self.authority.is_forked || self.has_rival_recovery()
    }

    fn layout(&self, epoch: EpochId) -> Option<&Stratum> {
        self.epochs.strata.get(&epoch).map(|it| &**it)
    }

    fn newest(&self) -> &Stratum {
        &self.standing.top.stratum
    }

    fn open_epochs(&self) -> impl Iterator<Item = EpochId> {
        self.standing.open.iter().copied()
    }

    fn unemptied_epochs(&self) -> impl Iterator<Item = EpochId> {
        self.live_epochs()
    }

    fn stray_epochs(&self) -> impl Iterator<Item = EpochId> {
        self.void_epochs()
    }

    fn emptied(&self) -> &BTreeSet<EpochId> {
        &self.standing.emptied
    }

    fn ancestors_of(&self, epochs: &BTreeSet<EpochId>) -> BTreeSet<EpochId> {
        self.epochs.ancestors_of_any(epochs.iter().copied())
    }

    fn is_later(&self, epoch: EpochId, than: EpochId) -> bool {
        self.epochs.follows(epoch, than)
    }

    fn last_epoch_held_by(&self, device: DeviceId) -> Option<EpochId> {
        self.authority.roster().epochs_held_by(device).max()
    }

    fn issuers(&self) -> impl Iterator<Item = (DeviceId, EpochId)> {
        let records = self.authority.own.chain.chain().records();
        records.filter_map(|it| Some((it.signer, it.change.rotation()?.epoch)))
    }

    fn finished_moves(&self) -> impl Iterator<Item = EpochId> {
        self.jobs.cleared(true)
    }

    fn finishers(&self) -> &BTreeMap<DeviceId, u32> {
        &self.jobs.says
    }

    fn helpers_reports(&self) -> impl Iterator<Item = (EpochId, DeviceId, &Pieces)> {
        let reports = self.doubts.evidence.iter().filter_map(|(epoch, it)| match it {
            Evidence::Reports(by) => Some((*epoch, by)),
            Evidence::Seen => None,
        });
        reports.flat_map(|(epoch, by)| by.iter().map(move |(helper, it)| (epoch, *helper, it)))
    }

    fn checked(&self) -> &Checked {
        &self.jobs.checked
    }

    fn can_tell_of_looks(&self) -> bool {
        self.takes_wrapped_remarks()
    }

    fn told_looks(&self) -> impl Iterator<Item = (DeviceId, BTreeSet<EpochId>)> {
        self.remarks.all::<SeenEmpty>().map(|it| (it.author, it.value.0))
    }

    fn resurfaced(&self) -> &Resurfaced {
        &self.local.resurfaced
    }

    fn is_declared_destroyed(&self, store: StoreId) -> bool {
        self.standing.stores.get(&store).is_some_and(|it| it.state == StoreState::Destroyed)
    }
}
