//! The stores and the records as a [`look`] sees them. Its traits have each contract.

use std::{collections::BTreeSet, time::Duration};

use async_trait::async_trait;
use cranny_format::{DeviceId, StoreId, epoch::EpochId, manifest::Vector};
use cranny_revocation::look::{self, Pieces};

use super::batches::{Batch, Names};
use crate::{
    Error, Result, Safeguard, Space, Traffic,
    reach::Object,
    state::facts::raise,
    tables::{self, Table},
};

pub(super) struct Looker {
    space: Space,
    leaving: Vec<EpochId>,
}

impl Space {
    /// `leaving` are the epochs that an unfinished job is emptying.
    pub(super) fn looker(&self, leaving: &[EpochId]) -> Looker {
        Looker { space: self.clone(), leaving: leaving.to_vec() }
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
        self.space.served_of(names).await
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
