//! A vaulted blob's objects on the stores: putting, finding and deleting them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cranny_format::{
    StoreId, VaultId,
    document::{BlobId, UploadId},
    encode,
    epoch::EpochId,
    layout::Layout,
    manifest::Fact,
    vault::{Places, Statement},
};

use super::{
    custody::{Kept, Part},
    rounds::{Backlog, is_mishap},
};
use crate::{
    Batch, Error, Result, Safeguard, Space, Traffic,
    blobs::{Deposit, Piece, Prospect, Recipes},
    content::offload,
    leases::EpochLease,
    logs::Draft,
    reach::{Named, Object},
    state::{
        State,
        uploads::{self, UploadRow},
    },
    tasks::{concurrently, try_concurrently},
};

/// The most blobs that a lender works on at once. Memory sets a lower limit for large ones.
pub(super) const BLOBS_AT_ONCE: usize = 64;
/// Fewer, once a store has failed a request.
const PARTS_AT_ONCE: usize = 16;
/// The most work that is announced, or read back, in one step.
const BATCH_BLOBS_MAX: usize = 4096;
const BATCH_BYTES_MAX: u64 = 2 << 30;

pub(super) const KEYS_CHANGED: Error = Error::Waiting("the keys changed during work on the vault");

/// A blob with its upload's record.
pub(super) type Item = (Arc<UploadRow>, BlobId);

/// Takes as many items from the front as one step should work on.
pub(super) fn take_batch<T>(
    items: &mut impl Iterator<Item = T>,
    size: impl Fn(&T) -> u64,
) -> Vec<T> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while !is_batch_full(batch.len(), bytes)
        && let Some(item) = items.next()
    {
        bytes += size(&item);
        batch.push(item);
    }
    batch
}

pub(super) fn is_batch_full(blobs: usize, bytes: u64) -> bool {
    blobs >= BATCH_BLOBS_MAX || bytes >= BATCH_BYTES_MAX
}

pub(super) fn size_of((row, blob): &Item) -> u64 {
    row.blob_size(blob.index).unwrap_or(0)
}

impl State {
    /// The stores that may hold ledgers: every home since a lender last finished a recall.
    pub(super) fn ledger_stores(&self, vault: VaultId) -> Vec<StoreId> {
        let since = self.epochs.strata.range(self.moved_below(vault).unwrap_or_default()..);
        let since = since.filter(|(id, _)| self.vaults.all[&vault].predates(**id));
        BTreeSet::from_iter(since.flat_map(|(_, it)| it.homes.clone())).into_iter().collect()
    }
}

impl Space {
    pub(crate) fn upload_row(&self, id: UploadId) -> Result<Arc<UploadRow>> {
        let row = uploads::row(&*self.db, id)?;
        Ok(Arc::new(row.unwrap_or_else(|| UploadRow::new(id))))
    }

    /// These blobs with their records, each of which is read once if its blobs come together.
    pub(super) fn items(&self, blobs: impl IntoIterator<Item = BlobId>) -> Result<Vec<Item>> {
        let mut items = Vec::<Item>::new();
        for blob in blobs {
            let last = items.last().filter(|(row, _)| row.id == blob.upload);
            let row = last.map_or_else(|| self.upload_row(blob.upload), |it| Ok(it.0.clone()))?;
            items.push((row, blob));
        }
        Ok(items)
    }

    pub(super) fn vault_layout(&self, vault: &Kept, epoch: EpochId, blob: BlobId) -> Arc<Layout> {
        vault.layout(&self.stratum(epoch), blob)
    }

    /// The name of a blob's place, on every store that may hold a piece.
    pub(super) fn vault_sites(
        &self,
        vault: &Kept,
        epoch: EpochId,
        blob: BlobId,
    ) -> impl Iterator<Item = Piece> + use<> {
        let layout = self.vault_layout(vault, epoch, blob);
        self.reach.existing(&layout.stores).into_iter().map(move |store| (store, layout.name()))
    }

    /// Fetches a blob from the first of these places that has it.
    #[boxed]
    pub(super) async fn read_places(
        &self,
        places: Places,
        (row, blob): &Item,
        traffic: Traffic,
    ) -> Result<Option<Bytes>> {
        let mut result = Ok(None);
        for (epoch, place) in places {
            let Some(stratum) = self.with(|state| state.epochs.strata.get(&epoch).cloned()) else {
                continue;
            };
            let layout = Arc::new(Layout::at(place, &stratum, *blob));
            match self.read_laid_out(&layout, row, *blob, traffic, Prospect::Unknown).await {
                Ok(None) => {}
                Err(error) => result = Err(error),
                found => return found,
            }
        }
        result
    }

    /// Fetches a blob from the first of these epochs' places that has it.
    #[boxed]
    pub(super) async fn read_shelves(
        &self,
        vault: &Kept,
        epochs: &[EpochId],
        item: &Item,
        traffic: Traffic,
    ) -> Result<Option<Bytes>> {
        let places = epochs.iter().map(|epoch| (*epoch, vault.key.blob(*epoch, item.1)));
        self.read_places(places.collect(), item, traffic).await
    }

    /// How to make these blobs from this device's files.
    #[boxed]
    pub(super) async fn recipes_of(&self, items: &[Item]) -> Result<Recipes> {
        if items.is_empty() {
            return Ok(Recipes::default());
        }
        let wanted = BTreeSet::from_iter(items.iter().map(|(_, blob)| *blob));
        self.recipes(move |blob| wanted.contains(&blob).then_some(0)).await
    }

    /// Has it on record that these blobs may be put in the newest epoch, and returns that.
    #[boxed]
    pub(super) async fn announce_shelving(&self, vault: &Kept, items: &[Item]) -> Result<EpochId> {
        let epoch = self.hold_clean_epoch().await?.epoch.id();
        let mut spans = Vec::<(UploadId, Range<u32>)>::new();
        for (row, BlobId { upload, index }) in items {
            match spans.last_mut() {
                _ if row.vaulting.places(vault.id, *index).contains(&epoch) => {}
                Some((last, span)) if last == upload && span.end == *index => span.end += 1,
                _ => spans.push((*upload, *index..index + 1)),
            }
        }
        match spans.is_empty() {
            true => self.flush().await?,
            false => self.state_in(epoch, vault, Statement::Shelving(spans)).await?,
        }
        Ok(epoch)
    }

    /// Publishes a statement that holds only in one epoch.
    #[boxed]
    pub(super) async fn state_in(&self, epoch: EpochId, vault: &Kept, it: Statement) -> Result<()> {
        let draft = |state: &State| {
            state.check_shelvable(vault, epoch)?;
            Ok(Draft::from(vec![Fact::Vault(vault.id, it)]))
        };
        self.publish_with(draft, |_, _| Ok(())).await
    }

    /// Puts a blob at its place in `epoch`, which has been announced. As for a save, a quorum is enough.
    /// The rest is remembered, since the deletion that follows may be what makes room for it.
    #[boxed]
    pub(super) async fn shelve_blob(
        &self,
        vault: &Kept,
        epoch: EpochId,
        blob: BlobId,
        plain: Bytes,
    ) -> Result<()> {
        self.desk.lender.note_found(blob);
        let layout = self.vault_layout(vault, epoch, blob);
        let mut ranks = self.ranks_to_try(&layout);
        let wanted = layout.scheme.kept.min(ranks.len()).max(layout.scheme.needed);
        let (mut lacking, spare) = (wanted, wanted.saturating_sub(layout.scheme.quorum));
        let mut failure = Error::Waiting("too many stores are destroyed");
        let (insurance, mut full) = (self.insure_put(blob, &plain).await?, Vec::new());
        while lacking > 0 {
            if ranks.len() + spare < lacking {
                return Err(failure);
            } else if ranks.is_empty() {
                self.note_short(vault, blob)?;
                break;
            }
            let lease = self.leases.hold_epoch().await?;
            self.with(|state| state.check_shelvable(vault, epoch))?;
            let next = Vec::from_iter(ranks.drain(..lacking.min(ranks.len())));
            for (store, put) in self.put_pieces(&lease, &layout, plain.clone(), next).await? {
                match put {
                    Ok(()) => lacking -= 1,
                    Err(error) if error.is_full() => {
                        failure = error;
                        full.push(store);
                    }
                    // A shortage is what the caller can do something about.
                    Err(error) if full.is_empty() => failure = error,
                    Err(_) => {}
                }
            }
        }
        for store in full {
            let note = (Part::Cramped.key((vault.id, store)).0, Some(encode(&store)));
            self.db.write(Batch::from([note]), false)?;
        }
        insurance.into_iter().for_each(Deposit::settle);
        self.note_found(blob)
    }

    /// Remembers that a blob may lack pieces.
    pub(super) fn note_short(&self, vault: &Kept, blob: BlobId) -> Result<()> {
        let note = (Part::Short.key((vault.id, blob)).0, Some(encode(&blob)));
        Ok(self.db.write(Batch::from([note]), false)?)
    }

    /// Puts a vaulted blob in the newest epoch. Returns false unless this device keeps its vault, and that is open.
    #[boxed]
    pub(crate) async fn shelve_anew(&self, blob: BlobId, plain: Bytes) -> Result<bool> {
        let item = (self.upload_row(blob.upload)?, blob);
        let vault = self.with(|state| {
            let id = state.vault_of(&item.0, blob).filter(|id| state.is_vault_open(*id))?;
            state.kept_vaults().into_iter().find(|vault| vault.id == id)
        });
        let Some(vault) = vault else { return Ok(false) };
        let epoch = self.announce_shelving(&vault, &[item]).await?;
        self.shelve_blob(&vault, epoch, blob, plain).await.map(|()| true)
    }

    /// Puts the pieces of these ranks, and fails unless the epoch was still the newest by the end.
    #[boxed]
    pub(super) async fn put_pieces(
        &self,
        lease: &EpochLease,
        layout: &Arc<Layout>,
        plain: Bytes,
        ranks: Vec<usize>,
    ) -> Result<Vec<(StoreId, Result<()>)>> {
        let (shared, mut rng) = (layout.clone(), self.rng());
        let pass = &self.pass_into_vault(lease, layout.name());
        let pieces = offload(&self.runtime(), move || shared.seal(&plain, &ranks, &mut rng)).await;
        self.reach.hold_lease().await?;
        let puts = pieces.into_iter().map(|(rank, bytes)| async move {
            let store = layout.stores[rank];
            (store, self.reach.put_piece(pass, store, bytes, Traffic::Move, &|| ()).await)
        });
        let puts = concurrently(layout.stores.len(), puts).await;
        self.leases.landed_in_time(lease).await?.then_some(puts).ok_or(KEYS_CHANGED)
    }

    /// Runs `work` on each item in a task of its own, within the memory and the rate of a move.
    pub(super) async fn for_each_blob<T: Send + 'static, F>(
        &self,
        items: &[Item],
        work: impl Fn(Space, Item) -> F,
    ) -> Result<Vec<T>>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.for_blobs(items, None, work).await
    }

    /// The same. With a `backlog`, a store's failure leaves the remaining items to that.
    pub(super) async fn for_blobs<T: Send + 'static, F>(
        &self,
        items: &[Item],
        backlog: Option<&Backlog>,
        work: impl Fn(Space, Item) -> F,
    ) -> Result<Vec<T>>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (window, work) = (&self.freight.budget.for_move(), &work);
        let steps = items.iter().cloned().map(|item| async move {
            let step = async {
                // It comes down once, and goes up at most three times.
                self.spend_on_move(4 * size_of(&item)).await;
                let _room = window.admit_blob(item.1).await;
                self.persist(|| self.reach.apart(work(self.clone(), item.clone()))).await
            };
            match backlog {
                Some(backlog) => backlog.attempt(item.1, step).await,
                None => step.await.map(Some),
            }
        });
        Ok(try_concurrently(BLOBS_AT_ONCE, steps).await?.into_iter().flatten().collect())
    }

    /// Deletes objects, raises the markers, and reads the deletions back.
    #[boxed]
    pub(super) async fn destroy(
        &self,
        vault: &Kept,
        sites: BTreeSet<(StoreId, impl Named)>,
    ) -> Result<()> {
        if sites.is_empty() {
            return Ok(());
        }
        let sites = Vec::from_iter(sites.into_iter().map(|(store, name)| (store, name.into())));
        self.at_once_or_singly(&sites, |it| async move { self.delete_objects(&it).await }).await?;
        // A backup from before now shows in the read-back or, if it is restored later, by its marker.
        let stores = BTreeSet::from_iter(sites.iter().map(|(store, _)| *store));
        self.persist(|| self.raise_markers(vault, stores.clone())).await?;
        if self.keeps(Safeguard::StalenessWait) {
            self.clock().sleep_until(self.now() + self.staleness_on(&stores)).await;
        }
        self.at_once_or_singly(&sites, |it| self.confirm_gone(it, Traffic::Move)).await
    }

    /// Does `work` on all these objects. If a request fails, it does each blob and each record by itself.
    async fn at_once_or_singly<F: Future<Output = Result<()>>>(
        &self,
        sites: &[(StoreId, Object)],
        work: impl Fn(Vec<(StoreId, Object)>) -> F,
    ) -> Result<()> {
        match work(sites.to_vec()).await {
            Err(error) if is_mishap(&error) => {}
            outcome => return outcome,
        }
        let (mut parts, work) = (BTreeMap::<_, Vec<_>>::new(), &work);
        for &(store, object) in sites {
            let whole = (object.blob().map(|name| name.blob), object.record());
            parts.entry(whole).or_default().push((store, object));
        }
        let parts = Vec::from_iter(parts.into_values());
        let steps = parts.into_iter().map(|part| self.persist(move || work(part.clone())));
        try_concurrently(PARTS_AT_ONCE, steps).await.map(drop)
    }

    pub(super) fn staleness_on(&self, stores: &BTreeSet<StoreId>) -> Duration {
        let bounds = stores.iter().filter_map(|store| self.reach.spec(*store));
        bounds.map(|spec| spec.staleness).fold(self.staleness(), Ord::max)
    }
}

impl State {
    /// Whether blobs may be put in a vault in this epoch.
    fn check_shelvable(&self, vault: &Kept, epoch: EpochId) -> Result<()> {
        self.check_writable()?;
        let is_current = self.standing.top.id() == epoch && self.is_vault_open(vault.id);
        is_current.then_some(()).ok_or(KEYS_CHANGED)
    }
}
