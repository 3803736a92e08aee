//! Rescuing uploads that a move passed by, because the closing that started it lacked their record.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    StoreId,
    checkpoint::Closing,
    document::{BlobId, UploadId},
    epoch::{EpochId, Stratum},
};

use crate::{
    Error, Result, Space, Traffic,
    leased::{litter::OldCopies, shortfalls::Shortfall},
    state::{
        State,
        uploads::{self, UploadRow},
    },
    tables::Table,
    tasks::{concurrently, try_concurrently},
};

const BLOBS_AT_ONCE: usize = 8;

impl Space {
    /// Rescues the uploads that only a concurrent closing held, and those that were moved into a
    /// branch that is shunned. Nobody forwards their manifests, since those are archived.
    #[boxed]
    pub(super) async fn rescue_strays(&self) -> Result<()> {
        if !self.is_caught_up() || !self.with(State::owes_rescue) {
            return Ok(());
        }
        let (strays, shunned) =
            self.with(|state| (state.archive.strays.clone(), state.archive.shunned.clone()));
        if !strays.is_empty() {
            self.reach.rare("an upload was known only to a concurrent closing");
            // A blob that a compactor has just freed may still be served.
            self.refresh().await?;
        }
        for id in strays {
            self.rescue_and_discard(id).await?;
        }
        for stratum in shunned.into_iter().map(|epoch| self.stratum(epoch)) {
            for store in self.reach.existing(&stratum.stores) {
                self.rescue_unmoved(&stratum, store, &[]).await?;
            }
            self.update(|state, update| {
                state.archive.shunned.remove(&stratum.id);
                update.tx.remove(Table::Shunned.key(stratum.id));
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Rescues the uploads of which a store that is to be swept holds a blob that was never moved.
    /// What looks like a restored backup may be the only copy, in an upload that no job knew.
    /// Returns the kept blobs that the store does not serve.
    #[boxed]
    pub(crate) async fn rescue_unmoved(
        &self,
        old: &Stratum,
        store: StoreId,
        leaving: &[EpochId],
    ) -> Result<BTreeSet<BlobId>> {
        let mut blobs = Vec::new();
        for row in uploads::stored(&self.db) {
            let row = Arc::new(row?);
            if self.with(|state| state.may_hold(&row, old.id)) {
                for blob in row.blobs().filter(|it| row.is_kept(it.index)) {
                    let (name, stores) = self.blob_sites(old, blob);
                    let item = ((row.clone(), blob), vec![(store, name)]);
                    blobs.extend(stores.contains(&store).then_some(item));
                }
            }
        }
        let mut absent = BTreeSet::from_iter(blobs.iter().map(|((_, blob), _)| *blob));
        let back = self.present(blobs, &[store]).await?;
        back.iter().for_each(|(_, blob)| _ = absent.remove(blob));
        let looks = back.into_iter().map(|(row, blob)| async move {
            let stays = match row.vaulted() {
                Some(_) => self.is_safe_in_vault(blob).await,
                None => self.stays_common(&row, blob, leaving).await,
            };
            (stays != Ok(true)).then_some(blob)
        });
        let unmoved =
            Vec::from_iter(concurrently(BLOBS_AT_ONCE, looks).await.into_iter().flatten());
        if unmoved.is_empty() {
            return Ok(absent);
        }
        self.reach.rare("a sweep found an upload that was never moved");
        // A blob that a compactor has just freed is not in the new epoch either.
        self.refresh().await?;
        let look = |blobs| self.rescue_from(old, blobs);
        let lost = self.insist(look(unmoved).await?, &old.stores, look).await?;
        let looks = lost.into_iter().map(|blob| self.lost_unless_replaced(blob));
        let lost = try_concurrently(BLOBS_AT_ONCE, looks).await?;
        self.conclude_lost(lost.into_iter().flatten().collect()).await.map(|()| absent)
    }

    /// Returns a blob whose common copy is gone, unless another sweep may have deleted that for a copy in
    /// a bundle or a vault. A lender reports what its own vault has lost.
    async fn lost_unless_replaced(&self, blob: BlobId) -> Result<Option<BlobId>> {
        let row = self.upload_row(blob.upload)?;
        let vault = self.with(|state| state.vault_of(&row, blob));
        let can_read = |id| {
            row.vaulted().is_some()
                && self.with(|it| it.is_vault_open(id) && it.serving_lenders(id).contains(&it.me))
        };
        let is_replaced = match vault {
            _ if !row.is_kept(blob.index) => true,
            Some(id) if can_read(id) => self.is_safe_in_vault(blob).await != Ok(false),
            _ => vault.is_some(),
        };
        Ok((!is_replaced).then_some(blob))
    }

    /// Copies these blobs out of an epoch that is being swept, and returns those that it cannot read.
    async fn rescue_from(&self, old: &Stratum, blobs: Vec<BlobId>) -> Result<Vec<BlobId>> {
        let mut uploads = BTreeMap::<UploadId, Vec<BlobId>>::new();
        blobs.into_iter().for_each(|blob| uploads.entry(blob.upload).or_default().push(blob));
        // Each that is lost takes S for every epoch that it could have moved to.
        let rescues = uploads.into_iter().map(|(id, blobs)| self.rescue_some_of(old, id, blobs));
        Ok(try_concurrently(BLOBS_AT_ONCE, rescues).await?.concat())
    }

    /// The same for one upload.
    async fn rescue_some_of(
        &self,
        old: &Stratum,
        id: UploadId,
        mut blobs: Vec<BlobId>,
    ) -> Result<Vec<BlobId>> {
        let row = self.upload_row(id)?;
        blobs.retain(|blob| row.is_kept(blob.index));
        if row.vaulted().is_none() {
            let unfound = self.rescue_and_discard(id).await?;
            return Ok(blobs.into_iter().filter(|blob| unfound.contains(blob)).collect());
        }
        // It becomes common again, until a lender vaults it anew.
        let mut missing = Vec::new();
        for blob in blobs {
            match self.read_first(vec![old.id], &row, blob, Traffic::Move).await? {
                Some((_, plain)) => {
                    self.make_way_out_of_vault(&row)?;
                    self.copy_blob(blob, plain, Some(old.id)).await?;
                }
                None => missing.push(blob),
            }
        }
        Ok(missing)
    }

    /// Only a copy in a later epoch undoes a vaulting, so an admin begins one if need be.
    pub(crate) fn make_way_out_of_vault(&self, row: &UploadRow) -> Result<()> {
        let top = self.top().id();
        if row.vaulted().is_none_or(|(since, _)| since < top) {
            return Ok(());
        }
        if self.with(State::is_acting_admin) {
            self.edit_local(|local| local.rotate_from = Some(top))?;
        }
        Err(Error::Waiting("a restored store holds vaulted files, which wait for new keys"))
    }

    /// Copies an upload out of the closed epochs, and arranges to delete it there. Returns the blobs
    /// that it did not find.
    async fn rescue_and_discard(&self, id: UploadId) -> Result<BTreeSet<BlobId>> {
        let mut old_copies = OldCopies::new();
        let unfound = self.rescue_blobs(id, &mut old_copies).await?;
        self.update(|state, update| {
            state.discard_once_saved(update, old_copies);
            state.archive.strays.remove(&id);
            update.tx.remove(Table::Stray.key(id));
            Ok(unfound)
        })
    }

    /// The uploads that may have no record but a missed closing, which was published in `epoch`.
    pub(super) fn uploads_only_in(
        &self,
        missed: &Closing,
        epoch: EpochId,
    ) -> Result<Vec<UploadId>> {
        let ahead: BTreeSet<_> = self.with(|state| {
            let later = state.archive.latest().filter(|(_, later)| later.below > missed.below);
            let reached = |device| later.and_then(|(_, later)| later.heads.get(device));
            let heads = missed.heads.iter();
            let ahead = heads
                .filter(|(id, head)| reached(*id).is_none_or(|it| it.sequence < head.sequence));
            ahead.map(|(device, _)| *device).collect()
        });
        let mut found = Vec::new();
        for row in uploads::stored(&self.db) {
            let row = row?;
            let is_its = |(owner, _, born)| {
                ahead.contains(&owner) && (born == epoch || missed.logs.contains_key(&born))
            };
            found.extend(row.reserved.is_some_and(is_its).then_some(row.id));
        }
        Ok(found)
    }

    /// Copies an upload's blobs out of the closed epochs. Returns false if it is finished and some
    /// blob of it is nowhere, and cannot be made from this device's files.
    #[boxed]
    pub(super) async fn rescue_upload(
        &self,
        id: UploadId,
        old_copies: &mut OldCopies,
    ) -> Result<bool> {
        let is_finished = self.upload_row(id)?.complete.is_some();
        Ok(self.rescue_blobs(id, old_copies).await?.is_empty() || !is_finished)
    }

    /// The same, and returns the blobs that it has no copy of, finished or not.
    async fn rescue_blobs(
        &self,
        id: UploadId,
        old_copies: &mut OldCopies,
    ) -> Result<BTreeSet<BlobId>> {
        let row = self.upload_row(id)?;
        if row.slot.is_some() || row.is_excessive(&*self.db)? {
            return Ok(BTreeSet::new());
        }
        let closed_holders = |found| -> Vec<_> {
            self.with(|state| {
                let epochs = state.epochs.strata.keys().copied();
                let held = epochs.filter(|it| Some(*it) == found || state.may_hold(&row, *it));
                held.filter(|it| !state.is_read_by_all(*it)).collect()
            })
        };
        let mut lost = BTreeSet::new();
        for blob in row.blobs() {
            let sites = |epoch| {
                let (name, stores) = self.blob_sites(&self.stratum(epoch), blob);
                (name.into(), stores)
            };
            if !row.is_wanted(blob.index) {
                old_copies.extend(closed_holders(None).into_iter().map(sites));
                continue;
            }
            let mut found = self.find_blob(&row, blob, Traffic::Move).await?;
            // Another device may be rescuing it too, and a version that looks lost is undone.
            if found.is_none() && lost.is_empty() && row.complete.is_some() {
                found = self.trace_blob(&row, blob, Traffic::Move).await?;
            }
            let Some((from, plain)) = found else {
                lost.insert(blob);
                continue;
            };
            // A copy in an open epoch may be what an interrupted forwarder left: short of
            // pieces, and with the old ones still in place.
            let closed = closed_holders(Some(from));
            if !closed.is_empty() {
                self.copy_blob(blob, plain, Some(from)).await?;
                old_copies.extend(closed.into_iter().map(sites));
            }
        }
        if row.complete.is_some() {
            self.restore_blobs(&mut lost).await?;
            self.note_shortfalls(lost.iter().copied().map(Shortfall::Blob))?;
        }
        Ok(lost)
    }
}
