//! What a device keeps of its revocations. Anyone may read it or add a doubt, and only a proof clears one.
//!
//! Each part is stored as the collection that it wraps, and gives that out only to be read:
//!
//! ```compile_fail,E0596
//! let mut uncut = cranny_revocation::ledger::Uncut::default();
//! uncut.clear();
//! ```

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Deref, Range},
    time::Duration,
};

use cranny_format::{DeviceId, StoreId, epoch::EpochId};
use serde::{Deserialize, Serialize};

use crate::{
    cut_off::{Cleared, CutOff},
    look::{Empty, Pieces, PiecesEmpty, Swept},
};

/// For how long a look at an earlier epoch serves a revocation. A longer move ends with another.
const EARLY_LOOK_LASTS: Duration = Duration::from_secs(120);

/// How many of a device's pickups are known to be destroyed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// Gone from a quorum of home stores, with every lease on them run out.
    pub quorum: usize,
    /// Gone from every home store.
    pub everywhere: usize,
}

/// How far this device has taken each cut-off.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cuts(BTreeMap<DeviceId, Cut>);

impl Cuts {
    /// Has a cut-off begin anew.
    pub fn doubt(&mut self, device: DeviceId) {
        self.0.insert(device, Cut::default());
    }

    /// Has a device cleared off every home again, while its cut-off stands.
    pub fn doubt_clearing(&mut self, device: DeviceId) {
        self.0.entry(device).or_default().everywhere = 0;
    }

    /// Records a cut-off.
    pub fn record_cut_off(&mut self, proof: &CutOff) {
        self.0.entry(proof.destroyed.device).or_default().quorum = proof.destroyed.pickups;
    }

    /// Records a clearing. If it `is_repeat` of a revocation that was over, no lease was left to wait out,
    /// and so it stands for the cut-off too.
    pub fn record_clearing(&mut self, Cleared(destroyed): &Cleared, is_repeat: bool) {
        let cut = self.0.entry(destroyed.device).or_default();
        cut.everywhere = destroyed.pickups;
        if is_repeat {
            cut.quorum = cut.quorum.max(destroyed.pickups);
        }
    }
}

/// The revoked devices of which a pickup may remain although their cut-off is over.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Uncut(BTreeSet<DeviceId>);

impl Uncut {
    /// Records a cut-off, which settles the question either way.
    pub fn record_cut_off(&mut self, CutOff { destroyed, .. }: &CutOff) {
        match destroyed.may_remain {
            true => self.0.insert(destroyed.device),
            false => self.0.remove(&destroyed.device),
        };
    }

    /// Records a clearing. That follows no tracks, so it can only add a doubt.
    pub fn record_clearing(&mut self, Cleared(destroyed): &Cleared) {
        self.0.extend(destroyed.may_remain.then_some(destroyed.device));
    }
}

/// The emptied epochs whose objects have come back, each with that store.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Resurfaced(BTreeSet<(EpochId, StoreId)>);

impl Resurfaced {
    /// Withdraws each `done` that rests on an epoch, until it is swept off this store.
    pub fn doubt(&mut self, epoch: EpochId, store: StoreId) {
        self.0.insert((epoch, store));
    }

    /// Records a sweep.
    pub fn record_sweep(&mut self, proof: &Swept) {
        self.0.remove(&proof.place());
    }

    /// Forgets an epoch that is on no chain, once it is swept off each store that still exists. This alone takes
    /// no proof: a store that has been destroyed can give none.
    pub fn forget_void(&mut self, epoch: EpochId) {
        self.0.retain(|(id, _)| *id != epoch);
    }
}

/// The emptied epochs in which this run has looked at the pieces of a helper, knowing that it is lost. It is not stored.
#[derive(Debug, Default)]
pub struct Checked(BTreeSet<(EpochId, DeviceId)>);

impl Checked {
    /// Records a look at the pieces that a helper has `reported`.
    pub fn record_pieces(&mut self, proof: &PiecesEmpty, helper: DeviceId, reported: &Pieces) {
        self.0.extend(reported.is_subset(proof.pieces()).then_some((proof.epoch(), helper)));
    }

    /// Records a look at every name, and so at the pieces of these helpers.
    pub fn record_look(&mut self, proof: &Empty, helpers: &[DeviceId]) {
        self.0
            .extend(proof.epochs().iter().flat_map(|epoch| helpers.iter().map(|id| (*epoch, *id))));
    }
}

/// When this run last asked each store for every name of each epoch. It is not stored.
#[derive(Debug, Default)]
pub struct Looks(BTreeMap<(EpochId, StoreId), Range<Duration>>);

impl Looks {
    /// Records a look.
    pub fn record(&mut self, proof: &Empty) {
        let asked = proof.asked();
        self.0.retain(|_, earlier| asked.end <= earlier.end + EARLY_LOOK_LASTS);
        for epoch in proof.epochs() {
            for store in proof.stores() {
                let latest = self.0.entry((*epoch, *store)).or_insert(asked.clone());
                if latest.start < asked.start {
                    *latest = asked.clone();
                }
            }
        }
    }

    /// When the latest look there began.
    pub fn began(&self, place: (EpochId, StoreId)) -> Option<Duration> {
        self.0.get(&place).map(|it| it.start)
    }

    /// Whether a look that is not old by `now` has found every put that a store showed at `since`.
    pub fn serves(&self, place: (EpochId, StoreId), since: Duration, now: Duration) -> bool {
        self.0.get(&place).is_some_and(|it| since <= it.start && now <= it.end + EARLY_LOOK_LASTS)
    }
}

impl Deref for Cuts {
    type Target = BTreeMap<DeviceId, Cut>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Deref for Uncut {
    type Target = BTreeSet<DeviceId>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Deref for Resurfaced {
    type Target = BTreeSet<(EpochId, StoreId)>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Deref for Checked {
    type Target = BTreeSet<(EpochId, DeviceId)>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}
