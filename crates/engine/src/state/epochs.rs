//! The keys of the epochs. They form a line, except where a reset has taken in a rival's.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    StoreId,
    content_only::Size,
    epoch::{Epoch, EpochId, StoreSpec, Stratum},
    layout::COPIES,
};

use cranny_protocol::roster::Roster;

use super::{standing::Standing, succession::excluded_from};
use crate::{
    Db, Result,
    tables::{self, Table, Tx},
};

/// Every epoch that this device has a key to.
#[derive(Default)]
pub(crate) struct Epochs {
    pub strata: BTreeMap<EpochId, Arc<Stratum>>,
    /// The full records of those that were read directly and are not closed. The newest has one.
    pub records: BTreeMap<EpochId, Arc<Epoch>>,
    /// Those on no chain that this admin has emptied itself, since no job would.
    pub swept: BTreeSet<EpochId>,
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
        epochs.swept = tables::values(db, Table::SweptEpoch.key(())).collect::<Result<_>>()?;
        Ok(epochs)
    }

    pub fn set_swept(&mut self, tx: &mut Tx, epoch: EpochId, is_swept: bool) {
        if is_swept && self.swept.insert(epoch) {
            tx.put(Table::SweptEpoch.key(epoch), &epoch);
        } else if !is_swept && self.swept.remove(&epoch) {
            tx.remove(Table::SweptEpoch.key(epoch));
        }
    }

    /// Adds a committed epoch and its ancestors, and returns whether it is new.
    pub fn adopt(&mut self, tx: &mut Tx, epoch: Epoch) -> bool {
        // One that was given up has lost its record, and needs it again if it is taken up after all.
        let id = epoch.id();
        let is_followed = || self.strata.values().any(|later| later.parents.contains(&id));
        if self.records.contains_key(&id) || is_followed() {
            return false;
        }
        for stratum in epoch.strata() {
            self.describe(tx, stratum);
        }
        tx.put(Table::Epoch.key(epoch.id()), &epoch);
        self.records.insert(epoch.id(), Arc::new(epoch));
        true
    }

    /// Adds an epoch's description, and returns the one that stands. That is the first, so that a rogue
    /// epoch cannot rewrite its ancestors, unless it was only a guess at a hidden one, with no parents.
    pub fn describe(&mut self, tx: &mut Tx, stratum: &Stratum) -> Arc<Stratum> {
        let is_guess = |it: &Stratum| it.id.depth > 0 && it.parents.is_empty();
        if self.strata.get(&stratum.id).is_none_or(|known| is_guess(known) && !is_guess(stratum)) {
            tx.put(Table::Stratum.key(stratum.id), stratum);
            self.strata.insert(stratum.id, Arc::new(stratum.clone()));
        }
        self.strata[&stratum.id].clone()
    }

    /// Takes the chain's word for who never had each epoch's key. A reset can take that back.
    pub fn restate_exclusions(&mut self, tx: &mut Tx, roster: &Roster) {
        for id in roster.epochs() {
            let Some(stratum) = self.strata.get_mut(&id).filter(|it| !it.emptied) else { continue };
            let excluded = excluded_from(id, roster);
            if !stratum.excluded.is_subset(&excluded) {
                Arc::make_mut(stratum).excluded.retain(|device| excluded.contains(device));
                tx.put(Table::Stratum.key(id), stratum);
            }
        }
    }

    /// Every epoch that `epoch` follows, directly or not.
    pub fn ancestors(&self, epoch: EpochId) -> BTreeSet<EpochId> {
        self.ancestors_of_any([epoch])
    }

    /// Every epoch that one of these follows.
    pub fn ancestors_of_any(&self, epochs: impl IntoIterator<Item = EpochId>) -> BTreeSet<EpochId> {
        let mut found = BTreeSet::new();
        let mut next = Vec::from_iter(epochs);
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

    /// Drops the records of the epochs that are closed or given up, but never the last.
    pub fn forget_records(&mut self, tx: &mut Tx, standing: &Standing) {
        let is_kept = |id: &EpochId| standing.open.contains(id) || *id == standing.top.id();
        for (id, _) in self.records.extract_if(.., |id, _| !is_kept(id)) {
            tx.remove(Table::Epoch.key(id));
        }
    }
}

/// Replaces a store's description, without bringing a retired store back.
pub(crate) fn restate(stores: &mut BTreeMap<StoreId, StoreSpec>, spec: &StoreSpec) {
    let state = stores.get(&spec.id).map_or(spec.state, |old| old.state.max(spec.state));
    stores.insert(spec.id, StoreSpec { state, ..spec.clone() });
}

/// Whether the blobs under `old` must move before `new`'s promises hold: a device that `new`
/// excludes could find them, a store is leaving, or there are now stores for more copies.
pub(crate) fn must_move(old: &Stratum, new: &Stratum) -> bool {
    !new.excluded.is_subset(&old.excluded) || must_leave(old, new)
}

/// The part of [`must_move`] that the stores alone decide.
pub(crate) fn must_leave(old: &Stratum, new: &Stratum) -> bool {
    if (&old.stores, &old.content_only) == (&new.stores, &new.content_only) {
        return false;
    }
    Size::ALL.into_iter().any(|size| {
        let (old, new) = (old.stores_for(size), new.stores_for(size));
        old.iter().any(|store| !new.contains(store)) || old.len() < new.len().min(COPIES.kept)
    })
}
