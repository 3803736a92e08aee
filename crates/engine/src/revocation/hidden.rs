//! Epochs that this device knows of, and that are on no chain.
//!
//! A `Close` can make a fork void on which honest devices have worked. A stolen admin can also show devices
//! an epoch of its own and erase its commit, so that only their reports hold its key. No reset takes
//! either kind in, and no job would empty it. So each stays among the known epochs, and an admin carries
//! what was saved there into its own epoch, and deletes the rest.

use cranny_format::epoch::{EpochId, Offer, Stratum};

use crate::{
    Error, Result, Space,
    reach::Need,
    state::{State, Update, authority::Branch},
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

    /// Adds a chain's epochs to the known ones, if this device's chain has made it void.
    pub fn note_void(&mut self, update: &mut Update, branch: &Branch) {
        if !branch.is_void_beside(&self.authority.own.chain) {
            return;
        }
        let strata = branch.epoch.iter().flat_map(|epoch| epoch.strata());
        let is_new =
            |id: EpochId| !self.epochs.strata.contains_key(&id) && !self.is_accounted_for(id);
        let new = Vec::from_iter(
            strata.filter(|it| is_new(it.id)).filter_map(|it| self.on_own_stores(it)),
        );
        for stratum in &new {
            self.epochs.describe(&mut update.tx, stratum);
        }
        if !new.is_empty() {
            self.reconsider(update);
        }
    }

    /// The known epochs on no chain that this admin has yet to empty. Its `done` waits for them.
    pub fn void_epochs(&self) -> impl Iterator<Item = EpochId> {
        let unswept = self.standing.shunned.difference(&self.epochs.swept).copied();
        unswept.filter(|id| {
            self.is_acting_admin() && !self.awaits_upgrade() && !self.is_accounted_for(*id)
        })
    }

    /// An epoch as far as it lies on the space's stores, unless no home of it does. Stores of a thief's
    /// own must hold nothing up. Without them it is only a guess, and so has no parents.
    fn on_own_stores(&self, stratum: &Stratum) -> Option<Stratum> {
        let mut own = Stratum { emptied: false, ..stratum.clone() };
        own.homes.retain(|id| self.standing.stores.contains_key(id));
        own.stores.retain(|id| self.standing.stores.contains_key(id));
        if own.stores != stratum.stores {
            own.parents.clear();
        }
        (!own.homes.is_empty()).then_some(own)
    }

    /// Whether some chain has an epoch with this one's key. A thief may have reported it at another depth.
    fn is_accounted_for(&self, epoch: EpochId) -> bool {
        let sides = self.authority.sides();
        let described = self.epochs.strata.values().filter(|it| !it.parents.is_empty());
        let described = described.filter(|it| !self.standing.shunned.contains(&it.id));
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
    /// Empties the epochs on no chain, or fails while what was saved in them has yet to be carried.
    #[boxed]
    pub(super) async fn empty_hidden_epochs(&self) -> Result<()> {
        let hidden = tables::values::<(EpochId, Offer)>(&self.db, Table::Hidden.key(()));
        for (epoch, offer) in hidden.collect::<Result<Vec<_>>>()? {
            self.confirm_hidden(epoch, offer).await?;
            self.update(|_, update| {
                update.tx.remove(Table::Hidden.key(epoch));
                Ok(())
            })?;
        }
        while let Some(epoch) = self.with(|state| state.void_epochs().next()) {
            if let Some(stratum) = self.with(|it| it.on_own_stores(&it.epochs.strata[&epoch])) {
                Box::pin(self.empty_hidden(&stratum)).await?;
            }
            self.update(|state, update| {
                state.epochs.set_swept(&mut update.tx, epoch, true);
                // A sweep may have begun on a store that has since been destroyed.
                state.edit_local(update, |local| local.resurfaced.forget_void(epoch));
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Looks once more for an epoch's commit, which may be newer than S, and describes the epoch if there is none.
    async fn confirm_hidden(&self, epoch: EpochId, mut offer: Offer) -> Result<()> {
        // Stores of a thief's own must not hold a closing up.
        self.with(|state| offer.homes.retain(|home| state.standing.stores.contains_key(&home.id)));
        if self.reach.existing(&Vec::from_iter(offer.homes.iter().map(|it| it.id))).is_empty() {
            return Ok(());
        }
        self.clock().sleep_until(self.now() + self.staleness()).await;
        self.leases.recheck_epoch().await?;
        let known = self.with(|state| state.authority.own.chain.clone());
        let commit = self.grants.read_commit(Some(&known), &offer, Need::Quorum).await?;
        self.update(|state, update| match commit {
            Some((branch, _)) => state.hear_of(update, branch),
            None if state.is_accounted_for(epoch) => Ok(()),
            None => {
                let stand_in = state.stand_in(epoch, &offer);
                state.epochs.describe(&mut update.tx, &stand_in);
                state.epochs.set_swept(&mut update.tx, epoch, false);
                state.reconsider(update);
                Ok(())
            }
        })
    }

    async fn empty_hidden(&self, stratum: &Stratum) -> Result<()> {
        self.reach.rare(match stratum.parents.is_empty() {
            true => "an epoch was known only from a report",
            false => "an epoch of a void fork was emptied",
        });
        let authors = self.with(|state| {
            Vec::from_iter(state.roster.devices.keys().copied().filter(|id| !state.is_gone(*id)))
        });
        let reads = authors.into_iter().map(|author| self.read_on(stratum, author, 0));
        try_concurrently(LOGS_AT_ONCE, reads).await?;
        // These logs may carry the only way to an archive, which may tell of more authors.
        let known = self.with(|state| state.roster.devices.len());
        self.read_closings().await?;
        let has_more_logs = self.with(|state| state.roster.devices.len()) > known;
        self.update(|state, update| state.release_waiting(update))?;
        if has_more_logs || !self.is_caught_up() || !self.missed_manifests()?.is_empty() {
            return Err(CARRYING);
        }
        self.flush().await?;
        self.measure_logs(stratum).await?;
        let stores = self.reach.existing(&stratum.stores).into_iter();
        let sweeps = stores.map(|store| self.sweep_again(stratum, store, &[]));
        try_concurrently(STORES_AT_ONCE, sweeps).await.map(drop)
    }
}
