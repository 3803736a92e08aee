//! The one gate through which a blob's pieces are deleted (I6).
//!
//! A caller says which pieces should go, and on what [`Ground`]. The gate goes by none of its findings.
//! It reads the upload's record afresh, and deletes only with a [`Proof`] that it has built itself:
//!
//! - A saved record makes those pieces unneeded. In a vault, the lender has [checked it](super::rulings).
//! - Or the blob was just read and verified at another place, and lies in [escrow](super::escrow) until
//!   it has been read again after the deletion.
//! - Or the pieces are served, make no blob, and are kept as [remains](super::remains).
//!
//! So a kept blob's name is never deleted because a read of it came to nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use cranny_format::{
    StoreId,
    document::BlobId,
    epoch::EpochId,
    layout::{BlobName, Layout},
    manifest::Job,
};
use futures::{FutureExt, future::join_all};

use super::{LOOKS, Prospect, escrow::Deposit, remains::Finding};
use crate::{
    Error, Result, Safeguard, Space, Traffic,
    reach::{Object, leeway::Leeway},
    state::{State, bundles, uploads::UploadRow},
    tasks::try_concurrently,
    upkeep::Verdict,
};

const BLOBS_AT_ONCE: usize = 128;
const REQUESTS_AT_ONCE: usize = 256;

pub(crate) const UNSERVED: Error = Error::Waiting("a store does not serve what it is given");

/// A blob's name on one store.
pub(crate) type Piece = (StoreId, BlobName);

/// Why some pieces are to go.
#[derive(Clone, Copy)]
pub(crate) enum Ground<'a> {
    /// Another place or a bundle holds the blob, if it is kept.
    Replaced,
    /// The same, and this job empties their epochs.
    Moved(&'a Job),
    /// The same, and the new copy may have just been put. That only makes the gate ask for it more often.
    Copied(&'a Job),
    /// They were put too late, or for a save that was given up.
    Vain,
    /// A compaction has found that no version needs the blob.
    Garbage(&'a Verdict),
    /// A full store needs the room of one piece, and the others are enough.
    Surplus,
}

impl<'a> Ground<'a> {
    fn job(self) -> Option<&'a Job> {
        if let Self::Moved(job) | Self::Copied(job) = self { Some(job) } else { None }
    }
}

/// While this lives, the names that it covers may be deleted. Only this module can make one.
pub(crate) struct Proof {
    names: BTreeSet<BlobName>,
    /// Those that need no deletion, since nothing is served there.
    vacant: BTreeSet<BlobName>,
    deposit: Option<Deposit>,
}

impl Proof {
    fn of(names: impl IntoIterator<Item = BlobName>, deposit: Option<Deposit>) -> Self {
        Self { names: names.into_iter().collect(), vacant: BTreeSet::new(), deposit }
    }

    pub fn covers(&self, name: BlobName) -> bool {
        self.names.contains(&name)
    }
}

fn names_of(pieces: &[Piece]) -> BTreeSet<BlobName> {
    pieces.iter().map(|(_, name)| *name).collect()
}

impl Space {
    /// Deletes pieces of any blobs. One that has no other copy is given one first. A kept blob's piece
    /// that is not served may be left alone, so whoever must know that it is gone reads it back.
    #[boxed]
    pub(crate) async fn dispose(&self, pieces: Vec<Piece>, ground: Ground<'_>) -> Result<()> {
        let mut by_holder = BTreeMap::<_, Vec<_>>::new();
        for piece in pieces {
            by_holder.entry(bundles::holder(&*self.db, piece.1.blob)?).or_default().push(piece);
        }
        let leeway = &Leeway::new(1, &self.reach);
        let disposals = by_holder.into_values().map(|it| self.dispose_of_one(it, ground, leeway));
        try_concurrently(BLOBS_AT_ONCE, disposals).boxed().await.map(drop)
    }

    /// Deletes objects of either kind. Blobs go as [replaced](Ground::Replaced) ones.
    #[boxed]
    pub(crate) async fn delete_objects(&self, objects: &[(StoreId, Object)]) -> Result<()> {
        let pieces = objects.iter().filter_map(|(store, it)| Some((*store, it.blob()?)));
        let records = objects.iter().filter_map(|(store, it)| Some((*store, it.record()?)));
        let records = records.map(|(store, name)| self.reach.delete(store, name, Traffic::Move));
        let records = try_concurrently(REQUESTS_AT_ONCE, Vec::from_iter(records));
        let blobs = self.dispose(pieces.collect(), Ground::Replaced);
        tokio::try_join!(biased; records, blobs).map(drop)
    }

    /// One try at deleting pieces of one blob. Says whether it had a proof for all.
    #[boxed]
    pub(crate) async fn retire(&self, pieces: Vec<Piece>, ground: Ground<'_>) -> Result<bool> {
        Ok(self.delete_proven(pieces, ground, None).await?.is_empty())
    }

    #[boxed]
    async fn dispose_of_one(
        &self,
        mut pieces: Vec<Piece>,
        ground: Ground<'_>,
        leeway: &Leeway,
    ) -> Result<()> {
        for look in 0..=LOOKS {
            let mut by_blob = BTreeMap::<_, Vec<_>>::new();
            for piece in self.delete_proven(pieces, ground, Some(leeway)).await? {
                by_blob.entry(piece.1.blob).or_default().push(piece);
            }
            pieces = Vec::new();
            for (blob, own) in by_blob {
                // At the first look, a new copy may only be too young to show.
                if self.salvage(blob, &own, look > 0).await? {
                    pieces.extend(own);
                }
            }
            let Some((_, name)) = pieces.first() else { return Ok(()) };
            self.clock().sleep_until(self.now() + self.time_to_show(name.blob)).await;
        }
        Err(UNSERVED)
    }

    /// Returns the pieces for which there is no proof. They are all of one blob, or of its members.
    #[boxed]
    async fn delete_proven(
        &self,
        mut pieces: Vec<Piece>,
        ground: Ground<'_>,
        leeway: Option<&Leeway>,
    ) -> Result<Vec<Piece>> {
        let proof = &self.prove(&pieces, ground).await?;
        pieces.retain(|(_, name)| !proof.vacant.contains(name));
        let (mut proven, rest): (Vec<_>, _) = pieces.into_iter().partition(|it| proof.covers(it.1));
        let Some((_, first)) = proven.first() else { return Ok(rest) };
        let are_members = bundles::slot(&*self.db, first.blob.upload)?.is_some();
        let is_final = are_members || ground.job().is_some();
        let delete = |piece: Piece| async move {
            let _room = match leeway {
                Some(leeway) => Some(leeway.admit(&self.reach, 1, 0).await),
                None => None,
            };
            self.reach.delete_piece(proof, piece, is_final).await
        };
        proven.sort_by_key(|(_, name)| (name.epoch, *name));
        // A store that fails does not keep the others from theirs.
        let names = proven.chunk_by(|one, next| one.1 == next.1).map(<[_]>::to_vec);
        let names = Vec::from_iter(names).into_iter().map(|pieces| async move {
            join_all(pieces.into_iter().map(delete)).await.into_iter().collect::<Result<()>>()
        });
        let at_once = if are_members { REQUESTS_AT_ONCE } else { 1 };
        let deletions = try_concurrently(at_once, names).boxed();
        match &proof.deposit {
            Some(deposit) => deposit.cover(deletions).await.map(|_| rest),
            None => deletions.await.map(|_| rest),
        }
    }

    #[boxed]
    async fn prove(&self, pieces: &[Piece], ground: Ground<'_>) -> Result<Proof> {
        match ground {
            Ground::Garbage(verdict) => {
                self.leases.hold_epoch().await?;
                self.with(|state| verdict.check(state))?;
                return Ok(Proof::of(names_of(pieces), None));
            }
            Ground::Surplus => return self.prove_surplus(pieces).await,
            Ground::Replaced | Ground::Moved(_) | Ground::Copied(_) | Ground::Vain => {}
        }
        let (doomed, mut proven, mut needed) = (names_of(pieces), Vec::new(), Vec::new());
        for &name in &doomed {
            let mut row = self.upload_row(name.blob.upload)?;
            while self.awaits_ruling(&row, name.blob.index)? && !self.is_common(name) {
                self.rule_on_vaulted(Some(name.blob)).await?;
                row = self.upload_row(name.blob.upload)?;
            }
            match self.is_unneeded(&row, name, ground)? {
                true => proven.push(name),
                false => needed.push((name, row)),
            }
        }
        let holder_of = |(name, row): &(BlobName, Arc<UploadRow>)| {
            row.slot.map_or(name.blob, |slot| slot.blob())
        };
        let Some(holder) = needed.first().map(holder_of) else {
            return self.prove_by_records(pieces, ground).await;
        };
        self.require_heirs_of(pieces.iter().map(|(store, _)| *store))?;
        if holder != needed[0].0.blob && self.keeps(Safeguard::BundleJudged) {
            self.flush().await?;
            self.with(|state| state.check_bundle_counts(&self.db, holder.upload))?;
        }
        let row = self.upload_row(holder.upload)?;
        let size = row.blob_size(holder.index).unwrap_or(0);
        self.spend_on_proof(size).await;
        let _room = self.freight.proving.admit_blob(holder).await;
        let mut refuges = self.with(|state| state.refuges(&row, holder, &doomed));
        if let Some(job) = ground.job() {
            let leaves = |name: BlobName| job.from.contains(&name.epoch) && self.is_common(name);
            refuges.retain(|it| !leaves(it.name()));
            if !self.keeps(Safeguard::OtherCopy) {
                refuges = self.with(|state| state.refuges(&row, holder, &BTreeSet::new()));
            }
        }
        let is_new = |it: &mut Arc<Layout>| {
            matches!(ground, Ground::Copied(_)) && it.name().epoch == self.top().id()
        };
        let mut found = Ok(None);
        if let Some(new) = refuges.extract_if(.., is_new).next() {
            found = self.read_laid_out(&new, &row, holder, Traffic::Move, Prospect::JustPut).await;
        }
        if !matches!(found, Ok(Some(_))) {
            found = self.read_any(refuges, &row, holder).await?.map_or(found, |it| Ok(Some(it)));
        }
        let Some(plain) = found? else {
            self.refund_move(size);
            return Ok(Proof::of(proven, None));
        };
        for (name, _) in needed {
            // A bundle that was saved just now may have turned out not to count.
            let now = (name, self.upload_row(name.blob.upload)?);
            let is_inside = name.blob == holder || self.cut_from_bundle(&now.1, &plain).is_some();
            proven.extend((holder_of(&now) == holder && is_inside).then_some(name));
        }
        // It would make up for the lack of the other.
        if !self.keeps(Safeguard::Escrow) || !self.keeps(Safeguard::OtherCopy) {
            return Ok(Proof::of(proven, None));
        }
        self.require_lasting_disk()?;
        Ok(Proof::of(proven, Some(self.deposit(holder, plain, doomed).await?)))
    }

    /// The proof for pieces that the records make unneeded. A lender's word says nothing of a backup that
    /// comes back later, so the copy from which a blob was vaulted goes into escrow if it is still there.
    #[boxed]
    async fn prove_by_records(&self, pieces: &[Piece], ground: Ground<'_>) -> Result<Proof> {
        let mut proof = Proof::of(names_of(pieces), None);
        for name in names_of(pieces) {
            let (blob, row) = (name.blob, self.upload_row(name.blob.upload)?);
            let is_first_copy = self.with(|state| state.has_first_copy(&row, [name.epoch]));
            if !is_first_copy || !row.is_kept(blob.index) || !self.is_common(name) {
                continue;
            }
            let own = Vec::from_iter(pieces.iter().copied().filter(|it| it.1 == name));
            if !self.shows_any(&own).await? {
                // A move reads it back. Nothing would see to a late put that does not show yet.
                proof.vacant.extend(ground.job().map(|_| name));
                continue;
            }
            let _room = self.freight.proving.admit_blob(blob).await;
            let layout = Arc::new(Layout::new(&self.stratum(name.epoch), blob));
            if let Some(plain) = self.read_any(vec![layout], &row, blob).await? {
                self.require_lasting_disk()?;
                proof.deposit = Some(self.deposit(blob, plain, BTreeSet::from([name])).await?);
                self.put_move_token(ground.job().map_or(self.top().id(), |job| job.below)).await?;
            }
        }
        Ok(proof)
    }

    async fn prove_surplus(&self, pieces: &[Piece]) -> Result<Proof> {
        let [(_, name)] = *pieces else { return Ok(Proof::of(None, None)) };
        let Some(layout) = self.with(|state| state.layout_named(name)) else {
            return Ok(Proof::of(None, None));
        };
        let found = self.holdings(&layout, &*self.upload_row(name.blob.upload)?, name.blob).await?;
        let has_all = self.reach.existing(&layout.stores).len() >= layout.scheme.kept
            && found.plain.is_some()
            && found.bad.is_empty()
            && found.unchecked == 0;
        Ok(Proof::of(has_all.then_some(layout.name()), None))
    }

    /// Whether the records alone show that nothing is lost with this name.
    fn is_unneeded(&self, row: &UploadRow, name: BlobName, ground: Ground<'_>) -> Result<bool> {
        if let Some(holder) = row.slot.map(|slot| slot.blob()) {
            // Only a stolen admin bundles what no bundle can hold, and it could free that as well.
            let is_freed = !self.upload_row(holder.upload)?.is_kept(holder.index);
            return Ok(is_freed || row.size_as_member().is_none());
        }
        let is_own = row.reserved.is_some_and(|(owner, ..)| owner == self.me);
        let is_given_up = matches!(ground, Ground::Vain) && is_own && row.complete.is_none();
        let is_common = self.is_common(name);
        let lies_elsewhere = |state: &State| {
            // Only a lender can read a vault. Any other device has its word.
            let is_anothers = |(_, id)| state.live_kept_vaults().iter().all(|it| it.id != id);
            let has_word = || match ground {
                Ground::Moved(job) | Ground::Copied(job) => {
                    !state.has_first_copy(row, [name.epoch]) || state.is_vouched_for(row, job)
                }
                _ => !is_common || matches!(ground, Ground::Vain),
            };
            is_common && !state.may_hold(row, name.epoch)
                || row.vaulted().is_some_and(is_anothers) && has_word()
        };
        let is_beyond = row.complete.is_some() && name.blob.index >= row.blob_count();
        Ok(!row.is_kept(name.blob.index) || is_beyond || is_given_up || self.with(lies_elsewhere))
    }

    /// Deals with pieces of a blob that was read nowhere else, and says whether they make it whole. If
    /// so, and it `puts`, the blob gets another place. If not, those that are served are deleted.
    #[boxed]
    async fn salvage(&self, blob: BlobId, pieces: &[Piece], puts: bool) -> Result<bool> {
        let _room = self.freight.proving.admit_blob(blob).await;
        let row = self.upload_row(blob.upload)?;
        match self.examine_pieces(&row, blob, pieces).await? {
            Finding::Whole(plain) => {
                // A member is bundled again by the admin that next finds its name.
                if puts && row.slot.is_none() {
                    self.reach.rare("a blob that was to be deleted had no other copy");
                    self.place_anew(&row, blob, plain).await?;
                }
                Ok(true)
            }
            Finding::Remains(served) => {
                let proof = &Proof::of(names_of(&served), None);
                let deletions = served.iter().map(|it| self.reach.delete_piece(proof, *it, false));
                join_all(deletions).await.into_iter().collect::<Result<()>>().map(|()| false)
            }
        }
    }

    /// Puts a blob in the newest epoch: in its vault if this device can, and otherwise as a common one.
    #[boxed]
    pub(super) async fn place_anew(
        &self,
        row: &UploadRow,
        blob: BlobId,
        plain: Bytes,
    ) -> Result<()> {
        if row.vaulted().is_some() && self.shelve_anew(blob, plain.clone()).await? {
            return Ok(());
        }
        self.make_way_out_of_vault(row)?;
        self.copy_blob(blob, plain, None).await
    }

    /// Fetches a blob from the first of these places that has it.
    #[boxed]
    pub(super) async fn read_any(
        &self,
        places: Vec<Arc<Layout>>,
        row: &UploadRow,
        blob: BlobId,
    ) -> Result<Option<Bytes>> {
        let mut result = Ok(None);
        for layout in places {
            match self.read_laid_out(&layout, row, blob, Traffic::Move, Prospect::Unknown).await {
                Ok(None) => {}
                Err(error) => result = Err(error),
                found => return found,
            }
        }
        result
    }

    /// Whether a name is one that every device of its epoch knows, unlike a vault's.
    pub(super) fn is_common(&self, name: BlobName) -> bool {
        BlobName::common(&self.stratum(name.epoch), name.blob) == name
    }
}

impl State {
    /// The places at which a blob would outlast the deletion of some names, newest first.
    pub(crate) fn refuges(
        &self,
        row: &UploadRow,
        blob: BlobId,
        doomed: &BTreeSet<BlobName>,
    ) -> Vec<Arc<Layout>> {
        let name_in = |epoch: EpochId| BlobName::common(&self.epochs.strata[&epoch], blob);
        let common = |epoch: EpochId| Arc::new(Layout::new(&self.epochs.strata[&epoch], blob));
        let own = doomed.iter().filter(|name| name.blob == blob);
        let (left, shelves): (Vec<&BlobName>, _) = own.partition(|it| name_in(it.epoch) == **it);
        let mut places = Vec::new();
        if row.vaulted().is_none() {
            // Two deletions must not each rest on the other's copy, so a move's count only upward.
            let job = self.open_jobs().pop().map(|(job, _)| job).filter(|job| job.moves);
            let counts = |epoch: &EpochId| {
                job.is_none_or(|job| !job.from.contains(epoch))
                    || left.iter().all(|name| name.epoch < *epoch)
            };
            let epochs = self.holders(row).into_iter().rev().filter(counts);
            places.extend(epochs.filter(|it| !doomed.contains(&name_in(*it))).map(common));
        }
        if row.vaulted().is_some() || !shelves.is_empty() {
            for vault in self.live_kept_vaults() {
                let epochs = self.shelves(vault.id, row, blob).into_iter();
                places.extend(epochs.map(|epoch| vault.layout(&self.epochs.strata[&epoch], blob)));
            }
        }
        places.retain(|layout| !doomed.contains(&layout.name()));
        places
    }
}
