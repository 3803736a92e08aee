//! The graph of epochs. Admins rotate without compare-and-swap, so it can branch.

mod inheritance;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    DeviceId, StoreId,
    epoch::{Epoch, EpochId, StoreSpec, Stratum},
    layout::COPIES,
};

use super::standing::Standing;
use crate::{
    Db, Result,
    tables::{self, Table, Tx},
};

/// Every epoch that this device has a key to.
#[derive(Default)]
pub(crate) struct Epochs {
    pub strata: BTreeMap<EpochId, Arc<Stratum>>,
    /// The full records of those that were read directly and are not closed. Tips always have one.
    pub records: BTreeMap<EpochId, Arc<Epoch>>,
}

impl Epochs {
    pub fn load(db: &Arc<dyn Db>) -> Result<Self> {
        let mut epochs = Self::default();
        for stratum in tables::values::<Arc<Stratum>>(db, Table::Stratum.key(())) {
            let stratum = stratum?;
            epochs.strata.insert(stratum.id, stratum);
        }
        for record in tables::values::<Arc<Epoch>>(db, Table::Epoch.key(())) {
            let record = record?;
            epochs.records.insert(record.id(), record);
        }
        Ok(epochs)
    }

    /// Adds a committed epoch and its ancestors, and returns whether it is new.
    pub fn adopt(&mut self, tx: &mut Tx, mut epoch: Epoch) -> bool {
        if self.strata.contains_key(&epoch.id()) {
            return false;
        }
        self.inherit(&mut epoch);
        for stratum in epoch.strata() {
            // The first description stands, so that a rogue epoch cannot rewrite its ancestors.
            self.strata.entry(stratum.id).or_insert_with(|| {
                tx.put(Table::Stratum.key(stratum.id), stratum);
                Arc::new(stratum.clone())
            });
        }
        tx.put(Table::Epoch.key(epoch.id()), &epoch);
        self.records.insert(epoch.id(), Arc::new(epoch));
        true
    }

    /// Has an epoch count as one whose key every revoked device holds.
    pub fn forget_exclusions(&mut self, tx: &mut Tx, epoch: EpochId) {
        if let Some(stratum) = self.strata.get_mut(&epoch) {
            Arc::make_mut(stratum).excluded.clear();
            tx.put(Table::Stratum.key(epoch), stratum);
        }
    }

    /// The epochs that nothing follows, lowest first.
    pub fn tips(&self) -> Vec<Arc<Epoch>> {
        let parents: BTreeSet<_> = self.strata.values().flat_map(|s| &s.parents).collect();
        self.records.values().filter(|record| !parents.contains(&record.id())).cloned().collect()
    }

    /// Every epoch that `epoch` follows, directly or not.
    pub fn ancestors(&self, epoch: EpochId) -> BTreeSet<EpochId> {
        let mut found = BTreeSet::new();
        let mut next = vec![epoch];
        while let Some(epoch) = next.pop() {
            let parents = self.strata.get(&epoch).into_iter().flat_map(|s| &s.parents);
            next.extend(parents.filter(|parent| found.insert(**parent)));
        }
        found
    }

    /// Whether `later` follows `earlier`, directly or not.
    pub fn follows(&self, later: EpochId, earlier: EpochId) -> bool {
        // Every epoch has an ancestor at each lesser depth, so most answers need no walk.
        let level = self.strata.range(EpochId { depth: earlier.depth, ..EpochId::default() }..);
        let is_alone = level.take_while(|(id, _)| id.depth == earlier.depth).count() < 2;
        earlier.depth < later.depth && (is_alone || self.ancestors(later).contains(&earlier))
    }

    /// Drops the records of closed epochs, and with them the duty to poll their admins. A shunned
    /// branch goes once its issuer is silenced, or it would contest every admin appointed since.
    pub fn forget_records(&mut self, tx: &mut Tx, standing: &Standing) {
        self.records.retain(|id, record| {
            let keep = standing.open.contains(id)
                || standing.shunned.contains(id) && !standing.silenced.contains(&record.issuer);
            if !keep {
                tx.remove(Table::Epoch.key(*id));
            }
            keep
        });
    }
}

/// How many rotations each issuer has made, as far as any of these epochs knows.
pub(crate) fn rotations(epochs: &[Arc<Epoch>]) -> BTreeMap<DeviceId, u32> {
    let mut counts = BTreeMap::new();
    for (issuer, count) in epochs.iter().flat_map(|epoch| &epoch.rotations) {
        let known = counts.entry(*issuer).or_insert(0);
        *known = (*count).max(*known);
    }
    counts
}

/// The stores of all these epochs. Later epochs' descriptions win, but states only advance.
pub(crate) fn stores(epochs: &[Arc<Epoch>]) -> BTreeMap<StoreId, StoreSpec> {
    let mut stores = BTreeMap::new();
    for spec in epochs.iter().flat_map(|epoch| &epoch.stores) {
        restate(&mut stores, spec);
    }
    stores
}

/// Replaces a store's description, without bringing a retired store back.
pub(crate) fn restate(stores: &mut BTreeMap<StoreId, StoreSpec>, spec: &StoreSpec) {
    let state = stores.get(&spec.id).map_or(spec.state, |old| old.state.max(spec.state));
    stores.insert(spec.id, StoreSpec { state, ..spec.clone() });
}

/// Whether the blobs under `old` must move before `new`'s promises hold: a device that `new`
/// excludes could find them, a store is leaving, or there are now stores for more copies.
pub(crate) fn must_move(old: &Stratum, new: &Stratum) -> bool {
    !new.excluded.is_subset(&old.excluded)
        || old.stores.iter().any(|store| !new.stores.contains(store))
        || old.stores.len() < new.stores.len().min(COPIES.kept)
}
