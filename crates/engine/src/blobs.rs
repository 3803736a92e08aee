//! Placing blobs on stores, and finding them again in whichever epoch holds them.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use cranny_format::{
    Hash, Name, StoreId,
    document::{BlobId, Upload, UploadId},
    envelope::sealed_size,
    epoch::{EpochId, Stratum},
    manifest::Fact,
};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;

use crate::{
    Error, Event, Result, Space, Traffic,
    content::{Blobs, SMALL_SHIFT, offload},
    logs::EpochLease,
    state::{State, uploads::UploadRow},
    tables::{self, Table},
    upkeep::litter::{Litter, When},
};

/// How many copies of a blob are kept, where there are that many stores.
pub(crate) const COPIES: usize = 3;
/// How many of them must be acknowledged before a write goes on.
const COPIES_TO_SAVE: usize = 2;
/// How many further stores stand in for those that are out. A deletion goes to all of them, so the
/// number is small and fixed.
const SPARES: usize = 2;
/// Beyond this, a put waits for its last copy, so that a slow store cannot fill memory.
const TRAILING_BYTES_MAX: usize = 64 << 20;
/// How long a store may take before another is tried too.
const PATIENCE: Duration = Duration::from_secs(3);
/// How long a write waits for an admin to change the keys before it counts as queued.
const ROTATION_WAIT: Duration = Duration::from_secs(20);
/// An upload that has put this many blobs sits out an outage for a while instead of starting over.
const BLOBS_WORTH_RESUMING: usize = 8;
const OUTAGE_WAIT: Duration = Duration::from_secs(600);

/// The stores that may hold a name, by rendezvous hashing, the preferred first.
fn sites(stratum: &Stratum, name: Name) -> Vec<StoreId> {
    let mut stores = stratum.stores.clone();
    stores.sort_by_cached_key(|store| Hash::of(&[&name.0[..], &store.0].concat()));
    stores.truncate(COPIES + SPARES);
    stores
}

impl Space {
    /// A blob's name in an epoch, and every store that may hold it.
    pub(crate) fn blob_sites(&self, stratum: &Stratum, blob: BlobId) -> (Name, Vec<StoreId>) {
        let name = stratum.key.blob(blob).name;
        (name, self.reach.existing(&sites(stratum, name)))
    }

    /// Returns a lease on an epoch whose key no revoked device holds.
    pub(crate) async fn hold_clean_epoch(&self) -> Result<EpochLease> {
        let deadline = self.now() + ROTATION_WAIT;
        let mut lease = self.hold_epoch().await?;
        loop {
            match self.with(|state| state.check_writable().map(|()| state.standing.top.id())) {
                Ok(top) if top == lease.epoch.id() => return Ok(lease),
                Ok(_) => {}
                Err(error) if self.now() >= deadline => return Err(error),
                Err(_) => self.clock().sleep(self.reach.lease_length() / 2).await,
            }
            lease = self.recheck_epoch().await?;
        }
    }

    /// Stores a blob under the newest epoch, and returns that epoch.
    pub(crate) async fn put_blob(
        &self,
        blob: BlobId,
        mut plain: Bytes,
        traffic: Traffic,
    ) -> Result<EpochId> {
        let mut too_late = Vec::new();
        loop {
            let lease = self.hold_clean_epoch().await?;
            let sealed = self.seal_blob(&lease.epoch.stratum, blob, plain).await;
            self.replicate(&lease, blob, sealed.clone(), traffic).await?;
            if self.landed_in_time(&lease).await? {
                self.update(|_, update| {
                    for (name, stores) in too_late {
                        Litter { name, stores, when: When::Saved(0) }.record(update);
                    }
                    Ok(())
                })?;
                return Ok(lease.epoch.id());
            }
            too_late.push(self.blob_sites(&lease.epoch.stratum, blob));
            plain = lease.epoch.stratum.key.blob(blob).open_bytes(sealed)?;
        }
    }

    pub(crate) async fn seal_blob(&self, stratum: &Stratum, blob: BlobId, plain: Bytes) -> Bytes {
        let (place, mut rng) = (stratum.key.blob(blob), self.rng());
        offload(&self.runtime(), move || place.seal_bytes(&plain, &mut rng)).await
    }

    /// Puts a sealed blob on its stores, moving down the order for each that is out. Returns once
    /// enough copies are acknowledged; the last follows in the background.
    pub(crate) async fn replicate(
        &self,
        lease: &EpochLease,
        blob: BlobId,
        sealed: Bytes,
        traffic: Traffic,
    ) -> Result<()> {
        self.reach.hold_lease().await?;
        let (name, mut stores) = self.blob_sites(&lease.epoch.stratum, blob);
        stores.sort_by_key(|store| self.reach.is_shunned(*store));
        let (size, wanted) = (sealed.len(), COPIES.min(stores.len()));
        let (space, lease) = (self.clone(), lease.clone());
        let put = move |store| {
            let (space, lease, sealed) = (space.clone(), lease.clone(), sealed.clone());
            async move {
                // A stand-in is tried only while nobody can be deleting this epoch.
                if !space.landed_in_time(&lease).await? {
                    return Err(Error::Waiting("the keys changed during an upload"));
                }
                space.reach.put(store, name, sealed, traffic).await?;
                space.sweep_if_late(&lease, name, vec![store]).await.map(drop)
            }
        };
        let mut stores = stores.into_iter();
        let mut flight: FuturesUnordered<_> = stores.by_ref().take(wanted).map(&put).collect();
        let (mut stored, mut failure) = (0, Error::Waiting("every store is destroyed"));
        while stored < COPIES_TO_SAVE.min(wanted).max(1) {
            match self.clock().timeout(PATIENCE, flight.next()).await {
                Some(Some(Ok(()))) => stored += 1,
                Some(Some(Err(error))) => {
                    failure = error;
                    flight.extend(stores.next().map(&put));
                }
                Some(None) => return Err(failure),
                // With nothing acknowledged, it is this device's own link that is slow.
                None => flight.extend(stores.by_ref().take(usize::from(stored > 0)).map(&put)),
            }
        }
        let rest = async move {
            while let Some(result) = flight.next().await {
                stored += usize::from(result.is_ok());
                flight.extend(
                    stores.by_ref().take(usize::from(stored + flight.len() < wanted)).map(&put),
                );
            }
        };
        if self.reach.trailing.get() < TRAILING_BYTES_MAX {
            self.reach.trail(size, rest);
        } else {
            self.clock().timeout(PATIENCE, rest).await;
        }
        Ok(())
    }

    /// Fetches a blob from whichever epoch holds it. A move puts the new copy before it deletes the
    /// old one, so looking upward finds it, once staleness has passed.
    async fn get_blob(&self, row: &UploadRow, blob: BlobId) -> Result<Bytes> {
        let deadline = self.now() + self.staleness();
        let mut everywhere = false;
        loop {
            let last = everywhere && self.now() >= deadline;
            if let Some((_, plain)) = self.find_blob(row, blob, last, Traffic::Content).await? {
                return Ok(plain);
            }
            if last {
                self.with_session(|session| session.damaged.insert(blob.upload));
                return Err(Error::Missing);
            }
            self.reach.rare("a blob was not where it was expected");
            self.clock().sleep(self.staleness() / 4).await;
            self.recheck_epoch().await?;
            everywhere = true;
        }
    }

    /// Looks once in each epoch that should hold a blob, and with `everywhere` in all others too.
    pub(crate) async fn find_blob(
        &self,
        row: &UploadRow,
        blob: BlobId,
        everywhere: bool,
        traffic: Traffic,
    ) -> Result<Option<(EpochId, Bytes)>> {
        let epochs = self.with(|state| {
            let mut epochs = state.holders(row);
            let others =
                state.epochs.strata.keys().rev().filter(|id| everywhere && !epochs.contains(id));
            let possible =
                |id: &&EpochId| state.may_hold(row, **id) || !state.standing.emptied.contains(id);
            epochs.extend(others.filter(possible).copied().collect::<Vec<_>>());
            epochs
        });
        let mut result = Ok(None);
        for epoch in epochs {
            match self.read_blob(&self.stratum(epoch), row, blob, traffic).await {
                Ok(Some(plain)) => return Ok(Some((epoch, plain))),
                Ok(None) => {}
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Fetches a blob from one epoch. `None` means that every store there lacks a good copy.
    pub(crate) async fn read_blob(
        &self,
        stratum: &Stratum,
        row: &UploadRow,
        blob: BlobId,
        traffic: Traffic,
    ) -> Result<Option<Bytes>> {
        let (_, mut stores) = self.blob_sites(stratum, blob);
        stores.sort_by_key(|store| self.reach.is_shunned(*store));
        let mut reads =
            stores.into_iter().map(|store| self.read_copy(stratum, row, blob, store, traffic));
        let mut flight: FuturesUnordered<_> = reads.by_ref().take(1).collect();
        let mut result = Ok(None);
        loop {
            match self.clock().timeout(PATIENCE, flight.next()).await {
                Some(Some(Ok(Some(plain)))) => return Ok(Some(plain)),
                Some(Some(Ok(None))) => flight.extend(reads.by_ref()),
                Some(Some(Err(error))) => {
                    result = Err(error);
                    flight.extend(reads.next());
                }
                Some(None) => return result,
                None => flight.extend(reads.by_ref().take(usize::from(flight.len() < 2))),
            }
        }
    }

    /// Fetches and checks one store's copy. A bad one is reported, and counts as absent.
    pub(crate) async fn read_copy(
        &self,
        stratum: &Stratum,
        row: &UploadRow,
        blob: BlobId,
        store: StoreId,
        traffic: Traffic,
    ) -> Result<Option<Bytes>> {
        let place = stratum.key.blob(blob);
        let limit = sealed_size(blob.upload.blob_size());
        let Some(sealed) = self.reach.get(store, place.name, limit, traffic).await? else {
            return Ok(None);
        };
        let (key, hash) = (self.content_key(), row.hash(blob.index));
        // Every member has the read key, so only the signed hash shows that these are the bytes.
        let open = move || {
            place
                .open_bytes(sealed)
                .ok()
                .filter(|plain| hash.is_none_or(|hash| key.hash(plain) == hash))
        };
        let plain = offload(&self.runtime(), open).await;
        if plain.is_none() {
            self.reach.report_tampering(store);
        }
        Ok(plain)
    }
}

impl State {
    /// The live epochs that may hold this upload's blobs, lowest first.
    pub fn holders(&self, row: &UploadRow) -> Vec<EpochId> {
        self.live_epochs().filter(|epoch| self.may_hold(row, *epoch)).collect()
    }
}

/// The content layer's way to the stores, for one save or fetch. Reservations that it still holds
/// when it is dropped are released by the next manifest.
pub(crate) struct Transfer {
    space: Space,
    /// Uploads whose records are in the very archive that is being read.
    described: Vec<Upload>,
    reserved: Mutex<Vec<UploadId>>,
    blobs_put: Mutex<usize>,
}

impl Transfer {
    pub fn new(space: &Space) -> Self {
        Self::of_archive(space, &[])
    }

    pub fn of_archive(space: &Space, uploads: &[Upload]) -> Self {
        let (reserved, blobs_put) = Default::default();
        Self { space: space.clone(), described: uploads.to_vec(), reserved, blobs_put }
    }

    /// Draws an upload id that this run answers for.
    fn claim(&self, upload: UploadId) -> UploadId {
        self.space.with_session(|session| session.reserved.insert(upload));
        self.reserved.lock().push(upload);
        upload
    }

    /// A reservation for this device's next small save, which then needs only one manifest.
    pub fn spare(&self, epoch: EpochId) -> (UploadId, Fact) {
        let upload = self.claim(UploadId::random(SMALL_SHIFT, &mut self.space.rng()));
        (upload, Fact::Reserve { upload, blobs: 1, epoch })
    }

    /// Keeps a spare whose reservation is saved.
    pub fn keep_spare(&self, upload: UploadId) {
        self.reserved.lock().retain(|held| *held != upload);
        self.space.with_session(|session| session.spares.push(upload));
    }
}

#[async_trait]
impl Blobs for Transfer {
    async fn reserve(&self, wanted: Vec<(u8, u32)>) -> Result<Vec<UploadId>> {
        let space = &self.space;
        if wanted == [(SMALL_SHIFT, 1)]
            && let Some(spare) = space.with_session(|session| session.spares.pop())
        {
            return Ok(vec![self.claim(spare)]);
        }
        let epoch = space.hold_clean_epoch().await?.epoch.id();
        let mut rng = space.rng();
        let uploads: Vec<_> = wanted
            .iter()
            .map(|(shift, _)| self.claim(UploadId::random(*shift, &mut rng)))
            .collect();
        let facts = uploads.iter().zip(wanted).map(|(&upload, (_, blobs))| Fact::Reserve {
            upload,
            blobs,
            epoch,
        });
        space.publish(facts.collect::<Vec<_>>()).await?;
        Ok(uploads)
    }

    async fn put(&self, blob: BlobId, plain: Bytes) -> Result<EpochId> {
        let (space, up) = (&self.space, plain.len() as u64);
        let deadline = space.now() + OUTAGE_WAIT;
        let epoch = loop {
            if *self.blobs_put.lock() < BLOBS_WORTH_RESUMING || space.now() >= deadline {
                break space.put_blob(blob, plain, Traffic::Content).await?;
            }
            match space.put_blob(blob, plain.clone(), Traffic::Content).await {
                Err(error) if error.is_transient() => space.clock().sleep(PATIENCE).await,
                result => break result?,
            }
        };
        *self.blobs_put.lock() += 1;
        space.reach.emit(Event::Transferred { up, down: 0, moved: 0 });
        Ok(epoch)
    }

    async fn get(&self, blob: BlobId) -> Result<Bytes> {
        let space = &self.space;
        let row = match self.described.iter().find(|upload| upload.id == blob.upload) {
            Some(upload) => UploadRow::of(upload),
            // A version can arrive before the upload that it reuses.
            None => tables::get(&*space.db, &Table::Upload.key(blob.upload))?
                .unwrap_or(UploadRow::new(blob.upload)),
        };
        let plain = space.get_blob(&row, blob).await?;
        space.reach.emit(Event::Transferred { up: 0, down: plain.len() as u64, moved: 0 });
        Ok(plain)
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        let held = self.reserved.get_mut();
        self.space.with_session(|session| session.reserved.retain(|upload| !held.contains(upload)));
    }
}
