//! Objects that this device put and that nobody else knows to delete.

use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use cranny_format::{
    Hash, Name, StoreId, encode,
    epoch::{EpochId, Stratum},
    layout::{BlobName, Layout},
};
use serde::{Deserialize, Serialize};

use super::{Next, replenish::Shortfall};
use crate::{
    Result, Space, Traffic,
    blobs::Ground,
    leases::EpochLease,
    reach::{Named, Object, Rest},
    state::{State, Update, uploads},
    tables::{self, Key, Table, Tx},
    tasks::concurrently,
};

const DELETIONS_AT_ONCE: usize = 32;
/// How soon a deletion is tried again after a store failed.
const RETRY_PAUSE: std::time::Duration = std::time::Duration::from_secs(30);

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
type Row<N> = (Litter<N>, u64);

fn key_of(object: Object) -> Key {
    match object {
        Object::Record(name) => Table::Litter.key(name),
        Object::Blob(name) => Table::BlobLitter.key(Hash::of(&encode(&name))),
    }
}

fn read_row(tx: &Tx, object: Object) -> Result<Option<Row<Object>>> {
    Ok(match object {
        Object::Record(_) => tx.get::<Row<Name>>(&key_of(object))?.map(widen),
        Object::Blob(_) => tx.get::<Row<BlobName>>(&key_of(object))?.map(widen),
    })
}

fn widen((Litter { name, stores, when }, times): Row<impl Named>) -> Row<Object> {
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

impl State {
    /// Whether a copy of this disk may have used, or built on, a position that this one has given up in
    /// an epoch that is still open. Readers would stop at the gap.
    fn may_share_older_logs(&self) -> bool {
        let has_had_twin =
            self.local.cloned || self.chains.is_stranded() || self.chains.get(self.me).forked > 0;
        has_had_twin && self.standing.open.len() > 1
    }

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

    /// Puts an object of the leased epoch on its home stores, and returns once a quorum has it.
    #[boxed]
    pub(crate) async fn put_leased(
        &self,
        lease: &EpochLease,
        name: Name,
        bytes: Bytes,
    ) -> Result<()> {
        self.put_leased_as(None, lease, name, bytes).await
    }

    /// [`Self::put_leased`], for an object whose last copy is to be made later if it fails now.
    #[boxed]
    pub(crate) async fn put_leased_as(
        &self,
        object: Option<Shortfall>,
        lease: &EpochLease,
        name: Name,
        bytes: Bytes,
    ) -> Result<()> {
        self.note_if_put_in_vain(&lease.epoch.stratum, name)?;
        let cover = self.leases.cover(lease);
        let put = self.reach.put_quorum(&cover, &lease.epoch.stratum.homes, name, bytes).await;
        self.see_rest_through(object, lease, name, put.map(Some)).await
    }

    /// [`Self::sweep_if_late`] for a put on the home stores, when its last copy has landed or failed.
    #[boxed]
    pub(crate) async fn sweep_rest_if_late(
        &self,
        lease: &EpochLease,
        name: Name,
        put: Result<Option<Rest>>,
    ) -> Result<()> {
        self.see_rest_through(None, lease, name, put).await
    }

    async fn see_rest_through(
        &self,
        object: Option<Shortfall>,
        lease: &EpochLease,
        name: Name,
        put: Result<Option<Rest>>,
    ) -> Result<()> {
        let homes = lease.epoch.stratum.homes.clone();
        let rest = match put {
            Ok(None) => return Ok(()),
            Ok(Some(rest)) => rest,
            Err(error) => {
                self.note_failed_put(lease, name, homes.clone());
                return self.sweep_if_late(lease, name, homes).await.and(Err(error));
            }
        };
        // The run may end before a store that is ailing has failed.
        let is_ailing = self.reach.existing(&homes).into_iter().any(|home| self.is_ailing(home));
        self.note_shortfalls(object.filter(|_| is_ailing))?;
        let (space, lease) = (self.clone(), lease.clone());
        self.reach.trail(1, async move {
            let is_whole = rest.landed().await;
            if !is_whole {
                space.note_failed_put(&lease, name, homes.clone());
            }
            // A failing disk is reported by the next write that has a caller.
            let _ = object.map(|object| space.note_last_copy(object, is_ailing, is_whole));
            let _ = space.sweep_if_late(&lease, name, homes).await;
        });
        Ok(())
    }

    /// Finds the kept blobs among what earlier releases have listed by name alone, so that they pass the gate.
    fn sort_earlier_litter(&self) -> Result<()> {
        let is_sorted = Table::Sweeps.key(0u64);
        if tables::any(&*self.db, &is_sorted)? {
            return Ok(());
        }
        let rows = tables::values::<Row<Name>>(&self.db, Table::Litter.key(()));
        let rows = rows.map(|row| row.map(|(litter, _)| (litter.name, litter)));
        let (mut listed, mut blobs) = (rows.collect::<Result<BTreeMap<_, _>>>()?, Vec::new());
        let count = if listed.is_empty() { 0 } else { usize::MAX };
        for row in uploads::stored(&self.db).take(count) {
            let row = row?;
            self.with(|state| {
                for stratum in state.epochs.strata.values().filter(|it| state.may_hold(&row, it.id))
                {
                    let kept = row.blobs().filter(|blob| row.is_kept(blob.index));
                    let names = kept.map(|blob| Layout::new(stratum, blob).name());
                    blobs.extend(
                        names.filter_map(|it| Some((it, Object::from(it).take_from(&mut listed)?))),
                    );
                }
            });
        }
        self.update(|_, update| {
            for (name, Litter { name: plain, stores, when }) in blobs {
                update.tx.remove(key_of(plain.into()));
                Litter { name, stores, when }.record(update);
            }
            update.tx.put(is_sorted, &());
            Ok(())
        })
    }

    /// Deletes what is due. A store that is out keeps its objects on the list.
    #[boxed]
    pub(crate) async fn sweep_litter(&self) -> Result<Next> {
        if self.departures.load(Relaxed) > 0 {
            return Ok(Next::Idle);
        }
        self.sort_earlier_litter()?;
        let records = tables::values::<Row<Name>>(&self.db, Table::Litter.key(()));
        let blobs = tables::values::<Row<BlobName>>(&self.db, Table::BlobLitter.key(()));
        let rows = records.map(|row| row.map(widen)).chain(blobs.map(|row| row.map(widen)));
        let mut due = rows.collect::<Result<Vec<_>>>()?;
        let mut waits_for_save = false;
        self.with(|state| {
            due.retain(|(litter, _)| match litter.when {
                When::Saved(1..) if state.may_share_older_logs() => false,
                When::Saved(sequence) => {
                    waits_for_save |= state.chains.saved < sequence;
                    state.chains.saved >= sequence
                }
                When::After(wall) => self.wall() > wall,
                When::Emptied(epoch) => {
                    state.standing.emptied.contains(&epoch) && !self.hung_puts.is_swept(litter.name)
                }
            });
        });
        // An image of this run has the same uploads under way, and may have finished one.
        let is_unfinished = |(litter, _): &Row<Object>| {
            let row = litter.name.blob().map(|name| self.upload_row(name.blob.upload));
            row.is_some_and(|row| row.is_ok_and(|it| it.complete.is_none()))
        };
        let is_unheard = due.iter().any(is_unfinished) && self.hear_twins().await.is_err();
        due.retain(|row| !(is_unheard && is_unfinished(row)));
        waits_for_save |= is_unheard;
        let has_blobs = due.iter().any(|(litter, _)| litter.name.blob().is_some());
        let deletions = due.into_iter().map(|(litter, times)| async move {
            let is_rescued = matches!(litter.when, When::Saved(1..));
            let deleted = self.delete_litter(litter.name, &litter.stores, is_rescued).await;
            let may_land = |()| {
                matches!(litter.when, When::Emptied(_)) && self.hung_puts.note_swept(litter.name)
            };
            deleted.map(may_land).map(|may_land| (!may_land).then_some((litter.name, times)))
        });
        let results = concurrently(DELETIONS_AT_ONCE, deletions).await;
        self.update(|_, update| {
            for (object, times) in results.iter().flatten().flatten() {
                // One that was recorded again meanwhile may have landed after the deletion.
                if read_row(&update.tx, *object)?.is_some_and(|(_, now)| now == *times) {
                    update.tx.remove(key_of(*object));
                }
            }
            Ok(())
        })?;
        if has_blobs {
            // The run may end now. What fails stays in escrow.
            let _ = self.release_left_deposits().await;
        }
        let retry = match (waits_for_save, results.iter().all(Result::is_ok)) {
            (true, _) => Some(self.reach.lease_length()),
            (false, true) => None,
            (false, false) => Some(RETRY_PAUSE),
        };
        let pauses = [retry, self.sweep_hung_puts().await];
        Ok(pauses.into_iter().flatten().min().map_or(Next::Idle, Next::After))
    }

    /// Deletes an object. A blob was put in vain, unless it `is_rescued` from there.
    #[boxed]
    pub(super) async fn delete_litter(
        &self,
        object: Object,
        stores: &[StoreId],
        is_rescued: bool,
    ) -> Result<()> {
        match object {
            Object::Record(name) => {
                if let [store] = self.reach.existing(stores)[..]
                    && self.left_share(store)? == Some(name)
                {
                    self.release_left_share(store).await?;
                }
                self.reach.delete_all(stores, name, Traffic::Move).await
            }
            Object::Blob(name) => {
                // A rescue copies nothing that a vault holds.
                let is_copied =
                    is_rescued && self.upload_row(name.blob.upload)?.vaulted().is_none();
                let pieces = self.reach.existing(stores).into_iter().map(|store| (store, name));
                let ground = if is_copied { Ground::Replaced } else { Ground::Vain };
                self.dispose(pieces.collect(), ground).await
            }
        }
    }
}
