//! Objects that this device put and that nobody else knows to delete. `upkeep` deletes them when they are due.

use cranny_format::{
    Hash, Name, StoreId, encode,
    epoch::{EpochId, Stratum},
    layout::BlobName,
};
use serde::{Deserialize, Serialize};

use crate::{
    Error, Result, Space,
    leases::EpochLease,
    reach::{LitterNote, Named, Object},
    state::{State, Update},
    tables::{Key, Table, Tx},
};

/// An interrupted trial's object is deleted after so many seconds, and the time that it takes on a link this slow.
const TRIAL_SECONDS: u64 = 600;
const SLOW_BYTES_A_SECOND: u64 = 4 << 10;

/// An object to delete.
#[derive(Serialize, Deserialize)]
pub(crate) struct Litter<N = Name> {
    pub name: N,
    pub stores: Vec<StoreId>,
    pub when: When,
}

/// When an object stops being needed.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum When {
    /// Once this device's chain is saved up to this sequence.
    Saved(u64),
    /// Once its epoch is emptied. Until then it may be a copy that counts.
    Emptied(EpochId),
    /// At the first change after this wall time, in seconds.
    After(u64),
}

/// Objects to delete once their new copies are on record, each with the stores that may hold it.
pub(crate) type OldCopies = Vec<(Object, Vec<StoreId>)>;

/// Litter, and how many times it has been recorded.
pub(crate) type Row<N> = (Litter<N>, u64);

pub(crate) fn key_of(object: Object) -> Key {
    match object {
        Object::Record(name) => Table::Litter.key(name),
        Object::Blob(name) => Table::BlobLitter.key(Hash::of(&encode(&name))),
    }
}

pub(crate) fn read_row(tx: &Tx, object: Object) -> Result<Option<Row<Object>>> {
    Ok(match object {
        Object::Record(_) => tx.get::<Row<Name>>(&key_of(object))?.map(widen),
        Object::Blob(_) => tx.get::<Row<BlobName>>(&key_of(object))?.map(widen),
    })
}

pub(crate) fn widen((Litter { name, stores, when }, times): Row<impl Named>) -> Row<Object> {
    (Litter { name: name.into(), stores, when }, times)
}

impl<N: Named> Litter<N> {
    pub fn record(mut self, update: &mut Update) {
        let object = self.name.into();
        // An unreadable row is replaced, which is all that could be done with it.
        let mut times = 1;
        if let Ok(Some((old, before))) = read_row(&update.tx, object) {
            times += before;
            // That a put was late says nothing new of an object that is already known to be unneeded.
            if matches!(self.when, When::Emptied(_)) && matches!(old.when, When::Saved(_)) {
                self.when = old.when;
            }
            self.stores.extend(old.stores);
            self.stores.sort();
            self.stores.dedup();
        }
        let (key, Self { stores, when, .. }) = (key_of(object), self);
        match object {
            Object::Record(name) => update.tx.put(key, &(Litter { name, stores, when }, times)),
            Object::Blob(name) => update.tx.put(key, &(Litter { name, stores, when }, times)),
        }
        update.standing_changed = true;
    }
}

/// Records the objects of a space's trials.
pub(crate) fn of_trials(space: impl Fn() -> Option<Space> + Send + Sync + 'static) -> LitterNote {
    Box::new(move |store, name, size| {
        space().ok_or(Error::Closed)?.update(|_, update| {
            let when = When::After(update.wall + TRIAL_SECONDS + size as u64 / SLOW_BYTES_A_SECOND);
            Litter { name, stores: vec![store], when }.record(update);
            Ok(())
        })
    })
}

impl State {
    /// Arranges to delete objects once all that this device has written so far is saved.
    pub fn discard_once_saved(&self, update: &mut Update, copies: Vec<(impl Named, Vec<StoreId>)>) {
        let when = When::Saved(self.chains.get(self.me).head.sequence);
        copies.into_iter().for_each(|(name, stores)| Litter { name, stores, when }.record(update));
    }
}

impl Space {
    /// Remembers to delete an object if it was acknowledged too late for whoever clears its epoch
    /// to know of it.
    #[boxed]
    pub(crate) async fn sweep_if_late(
        &self,
        lease: &EpochLease,
        name: impl Named,
        stores: Vec<StoreId>,
    ) -> Result<()> {
        if self.leases.is_still_leased(lease).await == Ok(true) {
            return Ok(());
        }
        self.update(|_, update| {
            Litter { name, stores, when: When::Emptied(lease.epoch.id()) }.record(update);
            Ok(())
        })
    }

    /// Remembers to delete an epoch's commit, unless the chain is seen to end with that epoch still.
    #[boxed]
    pub(crate) async fn sweep_if_followed(&self, epoch: &Stratum, name: Name) -> Result<()> {
        if self.leases.hold_epoch().await.is_ok()
            && self.with(|state| state.authority.roster().epoch() == epoch.id)
        {
            return Ok(());
        }
        self.sweep_once_emptied(epoch, name)
    }

    /// Remembers to delete an object from an epoch's home stores when that has been emptied.
    pub(crate) fn sweep_once_emptied(&self, epoch: &Stratum, name: Name) -> Result<()> {
        self.update(|_, update| {
            Litter { name, stores: epoch.homes.clone(), when: When::Emptied(epoch.id) }
                .record(update);
            Ok(())
        })
    }

    /// Arranges to delete a record that is about to be put, if its epoch is abandoned. No move will.
    pub(crate) fn note_if_put_in_vain(&self, stratum: &Stratum, name: Name) -> Result<()> {
        if !self.with(State::is_abandoned) {
            return Ok(());
        }
        self.update(|_, update| {
            let (stores, when) = (stratum.homes.clone(), When::Emptied(stratum.id));
            Litter { name, stores, when }.record(update);
            update.tx.put(Table::Sweeps.key((2u64, name)), &(name, stratum.id));
            Ok(())
        })
    }
}
