//! Epochs of which only a device's report is left.
//!
//! A stolen admin can show devices an epoch of its own, and then erase its commit. No chain names it, so
//! no reset can take it in and no job would empty it. But a report holds its key. So the closer carries
//! what was saved there into its own epoch, and deletes the rest.

use std::sync::Arc;

use cranny_format::epoch::{EpochId, Offer, Stratum};

use crate::{
    Error, Result, Space,
    logs::read_commit,
    reach::Need,
    state::{State, Update},
    tables::{self, Table},
    tasks::try_concurrently,
};

const LOGS_AT_ONCE: usize = 256;
const STORES_AT_ONCE: usize = 16;

const CARRYING: Error = Error::Waiting("changes saved under hidden keys are being published again");

impl State {
    /// Notes a reported epoch that has no commit. The kit leaves it to the device that it lets in.
    pub fn note_hidden(&self, update: &mut Update, epoch: EpochId, offer: &Offer) {
        if epoch.depth > 0 && EpochId::new(&offer.key, &[]).tag == epoch.tag {
            update.tx.put(Table::Hidden.key(epoch), &(epoch, offer));
        }
    }

    /// Whether some chain has an epoch with this one's key. A thief may have reported it at another depth.
    fn is_accounted_for(&self, epoch: EpochId) -> bool {
        let sides = self.authority.sides();
        let described = self.epochs.strata.values().filter(|it| !it.parents.is_empty());
        let mut known =
            sides.iter().flat_map(|it| it.roster().epochs()).chain(described.map(|it| it.id));
        known.any(|id| id.tag == epoch.tag)
    }

    /// Describes a hidden epoch by the one that it probably followed.
    fn stand_in(&self, epoch: EpochId, offer: &Offer) -> Stratum {
        let earlier = self.authority.roster().epochs().filter(|id| id.depth < epoch.depth);
        let before = earlier.filter_map(|id| self.epochs.strata.get(&id)).max_by_key(|it| it.id);
        let before = before.map_or(&self.standing.top.stratum, |it| it);
        let homes = Vec::from_iter(offer.homes.iter().map(|home| home.id));
        let mut stores = before.stores.clone();
        stores.extend(homes.iter().filter(|home| !before.stores.contains(home)));
        Stratum {
            id: epoch,
            key: offer.key.clone(),
            parents: Vec::new(),
            homes,
            stores,
            excluded: Default::default(),
            receives_moves: true,
            emptied: false,
            ..before.clone()
        }
    }
}

impl Space {
    /// Empties the hidden epochs, or fails while what was saved in them has yet to be carried.
    #[boxed]
    pub(super) async fn empty_hidden_epochs(&self) -> Result<()> {
        let hidden = tables::values::<(EpochId, Offer)>(&self.db, Table::Hidden.key(()));
        for (epoch, offer) in hidden.collect::<Result<Vec<_>>>()? {
            if let Some(stratum) = self.confirm_hidden(epoch, offer).await? {
                Box::pin(self.empty_hidden(&stratum)).await?;
            }
            self.update(|state, update| {
                update.tx.remove(Table::Hidden.key(epoch));
                // A sweep may have begun before its commit turned up.
                state.edit_local(update, |local| local.resurfaced.retain(|(id, _)| *id != epoch));
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Looks once more for an epoch's commit, which may be newer than S, and describes the epoch if there is none.
    async fn confirm_hidden(
        &self,
        epoch: EpochId,
        mut offer: Offer,
    ) -> Result<Option<Arc<Stratum>>> {
        // Stores of a thief's own must not hold a closing up.
        self.with(|state| offer.homes.retain(|home| state.standing.stores.contains_key(&home.id)));
        if self.reach.existing(&Vec::from_iter(offer.homes.iter().map(|it| it.id))).is_empty() {
            return Ok(None);
        }
        self.clock().sleep_until(self.now() + self.staleness()).await;
        self.recheck_epoch().await?;
        let known = self.with(|state| state.authority.own.chain.clone());
        let commit =
            read_commit(&self.reach, (self.space, Some(&known)), &offer, Need::Quorum).await?;
        self.update(|state, update| match commit {
            Some((branch, _)) => state.hear_of(update, branch).map(|()| None),
            None if state.is_accounted_for(epoch) => Ok(None),
            None => {
                let stand_in = state.stand_in(epoch, &offer);
                let stratum = state.epochs.describe(&mut update.tx, &stand_in);
                state.reconsider(update);
                Ok(Some(stratum))
            }
        })
    }

    async fn empty_hidden(&self, stratum: &Stratum) -> Result<()> {
        self.reach.rare("an epoch was known only from a report");
        let authors = self.with(|state| {
            Vec::from_iter(state.roster.devices.keys().copied().filter(|id| !state.is_gone(*id)))
        });
        let reads = authors.into_iter().map(|author| self.read_on(stratum, author, 0));
        try_concurrently(LOGS_AT_ONCE, reads).await?;
        self.update(|state, update| state.release_waiting(update))?;
        if !self.is_caught_up() || !self.missed_manifests()?.is_empty() {
            return Err(CARRYING);
        }
        self.flush().await?;
        self.measure_logs(stratum).await?;
        let stores = self.reach.existing(&stratum.stores).into_iter();
        let sweeps = stores.map(|store| self.sweep_again(stratum, store, &[]));
        try_concurrently(STORES_AT_ONCE, sweeps).await.map(drop)
    }
}
