//! The stores and the records as a [`look`] sees them. Its traits have each contract.

use std::{collections::BTreeSet, time::Duration};

use async_trait::async_trait;
use cranny_format::{DeviceId, StoreId, epoch::EpochId, manifest::Vector};
use cranny_revocation::look::{self, Empty, Pieces, Scope};

use super::{
    asking::Hits,
    batches::{Batch, Names},
};
use crate::{
    Error, Result, Safeguard, Space, Traffic,
    reach::Object,
    state::facts::raise,
    tables::{self, Table},
};

pub(super) struct Looker {
    space: Space,
    leaving: Vec<EpochId>,
    hits: Hits,
}

/// Withdraws `done` for what a look was served, if that fails or is given up before it has swept it.
struct Unswept<'a>(&'a Looker, &'a BTreeSet<EpochId>);

impl Drop for Unswept<'_> {
    fn drop(&mut self) {
        let hits = std::mem::take(&mut *self.0.hits.lock());
        for (store, served) in hits.into_iter().filter(|_| !std::thread::panicking()) {
            // The look has failed already, and its caller has that error.
            let _ = self.0.space.doubt_epochs_of(&served, store, self.1);
        }
    }
}

impl Looker {
    /// Makes a look, and sweeps what shows. Nothing that it is served is forgotten, however it ends.
    pub async fn look_and_sweep(&self, scope: Scope<'_>) -> Result<Empty> {
        let _unswept = Unswept(self, scope.epochs);
        look::look_and_sweep(self, scope).await.inspect(|_| self.hits.lock().clear())
    }
}

impl Space {
    /// `leaving` are the epochs that an unfinished job is emptying.
    pub(super) fn looker(&self, leaving: &[EpochId]) -> Looker {
        Looker { space: self.clone(), leaving: leaving.to_vec(), hits: Hits::default() }
    }

    /// Puts on record that a store serves some names of these epochs. An unfinished move looks at its own again anyway.
    fn doubt_epochs_of(
        &self,
        served: &[Object],
        store: StoreId,
        among: &BTreeSet<EpochId>,
    ) -> Result<()> {
        let mut epochs = BTreeSet::from_iter(served.iter().filter_map(|it| Some(it.blob()?.epoch)));
        let mut records = BTreeSet::from_iter(served.iter().filter_map(|it| it.record()));
        for stratum in among.iter().map(|id| self.stratum(*id)) {
            if records.is_empty() {
                break;
            }
            let places = stratum.key.commits().into_iter().chain([stratum.key.marker()]);
            for name in self.log_names(&stratum)?.into_iter().chain(places.map(|it| it.name)) {
                epochs.extend(records.remove(&name).then_some(stratum.id));
            }
        }
        // What is left is a mirror's, and may be of any of them.
        epochs.extend(among.iter().filter(|_| !records.is_empty()));
        self.with(|it| {
            epochs.retain(|id| it.standing.emptied.contains(id) && it.standing.closed.contains(id))
        });
        if epochs.is_empty() {
            return Ok(());
        }
        self.reach.rare("a look ended before it had swept what it was served");
        self.edit_local(|local| epochs.iter().for_each(|id| local.resurfaced.doubt(*id, store)))
    }
}

#[async_trait]
impl look::Stores for Looker {
    type Name = Object;
    type Batch = Batch;
    type Error = Error;

    fn now(&self) -> Duration {
        self.space.now()
    }

    async fn sleep_until(&self, moment: Duration) {
        if self.now() < moment {
            self.space.clock().sleep_until(moment).await;
        }
    }

    fn names(&self, epoch: EpochId, only: Option<&Pieces>) -> Result<Names> {
        let is_wanted = |piece| only.is_none_or(|it| it.contains(&piece));
        self.space.names_by_store(&self.space.stratum(epoch), is_wanted)
    }

    fn marker(&self, epoch: EpochId) -> (Object, Vec<StoreId>) {
        let stratum = self.space.stratum(epoch);
        (stratum.key.marker().name.into(), stratum.stores.clone())
    }

    async fn batches(&self, epochs: &BTreeSet<EpochId>) -> Result<Vec<Batch>> {
        self.space.batches_to_sweep(epochs).await
    }

    async fn names_in(&self, batch: &Batch, stores: &[StoreId]) -> Result<Names> {
        let mut stores = self.space.reach.existing(stores);
        stores.retain(|store| batch.stores.contains(store));
        if stores.is_empty() {
            return Ok(Names::new());
        }
        self.space.batch_names_on(batch, &stores).await
    }

    fn homes(&self, epoch: EpochId) -> Vec<StoreId> {
        self.space.reach.existing(&self.space.stratum(epoch).homes)
    }

    fn log_lengths(&self, epoch: EpochId) -> Result<Vec<(DeviceId, Option<u64>)>> {
        let known = tables::get::<Vector>(&*self.space.db, &Table::ClosedLogs.key(epoch))?;
        let (known, stratum) = (known.unwrap_or_default(), self.space.stratum(epoch));
        let mut devices = self.space.with(|it| Vec::from_iter(it.roster.devices.keys().copied()));
        devices.retain(|id| known.contains_key(id) || !stratum.excluded.contains(id));
        Ok(devices.into_iter().map(|id| (id, known.get(&id).copied())).collect())
    }

    fn entry(&self, epoch: EpochId, device: DeviceId, position: u64) -> Object {
        self.space.stratum(epoch).key.log(device, position).name.into()
    }

    fn lengthen_logs(&self, epoch: EpochId, longer: &Vector) -> Result<()> {
        self.space.update(|_, update| {
            let key = Table::ClosedLogs.key(epoch);
            let mut lengths: Vector = update.tx.get(&key)?.unwrap_or_default();
            raise(&mut lengths, longer);
            update.tx.put(key, &lengths);
            Ok(())
        })
    }

    fn unfinished_sweeps(&self) -> Vec<(EpochId, StoreId)> {
        self.space.with(|state| state.local.resurfaced.iter().copied().collect())
    }

    async fn served(&self, names: Names) -> Result<Vec<(StoreId, Object)>> {
        self.space.served_noting(names, self.hits.clone()).await
    }

    async fn read_back(&self, copies: Vec<(StoreId, Object)>) -> Result<()> {
        self.space.read_back(copies, Traffic::Move).await.map(drop)
    }
}

#[async_trait]
impl look::Sweeper for Looker {
    async fn sweep_epoch(&self, epoch: EpochId, store: StoreId) -> Result<()> {
        if !self.space.keeps(Safeguard::SweeperDeletes) {
            return Ok(());
        }
        self.space.sweep_again(&self.space.stratum(epoch), store, &self.leaving).await
    }

    async fn delete_of_batch(&self, batch: &Batch, copies: Vec<(StoreId, Object)>) -> Result<()> {
        self.space.delete_of_batch(batch, copies).await
    }

    async fn secure_batch(&self, batch: &Batch) -> Result<()> {
        self.space.secure_members(self.space.names_of(batch).await?.0).await
    }
}
