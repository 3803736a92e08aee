//! One save's or one fetch's use of blobs.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_format::{
    document::{BlobId, Upload, UploadId},
    epoch::EpochId,
    layout::{SHARDED_SHIFT_MIN, SHARDS, Scheme},
    limits::UNFINISHED_BLOBS_MAX,
    manifest::Fact,
};
use parking_lot::Mutex;

use crate::{
    Error, Event, Result, Space, Traffic,
    content::{Blobs, Budget, SMALL_SHIFT},
    state::uploads::{UploadRow, unfinished_blobs},
    tables::{self, Table},
};

/// An upload that has put this many blobs sits out an outage for a while instead of starting over.
const BLOBS_WORTH_RESUMING: usize = 8;
const OUTAGE_WAIT: Duration = Duration::from_secs(600);

/// The content layer's way to the stores, for one save or fetch. Reservations that it still holds
/// when it is dropped are released by the next manifest.
pub(crate) struct Transfer {
    space: Space,
    /// Uploads whose records are in the very archive that is being read.
    described: Vec<Upload>,
    reserved: Mutex<Vec<UploadId>>,
    blobs_put: Arc<Mutex<usize>>,
    /// The record of the upload last fetched from. A large file's is long to read for each blob.
    latest_row: Mutex<Option<Arc<UploadRow>>>,
}

impl Transfer {
    pub fn new(space: &Space) -> Self {
        Self::of_archive(space, &[])
    }

    pub fn of_archive(space: &Space, uploads: &[Upload]) -> Self {
        let (reserved, blobs_put, latest_row) = Default::default();
        Self { space: space.clone(), described: uploads.to_vec(), reserved, blobs_put, latest_row }
    }

    fn row(&self, id: UploadId) -> Result<Arc<UploadRow>> {
        let mut latest = self.latest_row.lock();
        if let Some(row) = latest.as_ref().filter(|row| row.id == id) {
            return Ok(row.clone());
        }
        let row = match self.described.iter().find(|upload| upload.id == id) {
            Some(upload) => UploadRow::of(upload),
            // A version can arrive before the upload that it reuses.
            None => {
                tables::get(&*self.space.db, &Table::Upload.key(id))?.unwrap_or(UploadRow::new(id))
            }
        };
        Ok(latest.insert(row.into()).clone())
    }

    /// Draws the id of a new upload of this device's. Only half is random, so it may be in use.
    fn draw(&self, shift: u8) -> UploadId {
        let space = &self.space;
        loop {
            let upload = UploadId::random(shift, &mut space.rng()).owned_by(space.me);
            // A failing disk is reported when the reservation is written.
            let is_known = matches!(space.db.get(&Table::Upload.key(upload).0), Ok(Some(_)));
            if !is_known && !space.claims.holds(upload) {
                return self.claim(upload);
            }
        }
    }

    /// Has this run answer for an upload.
    fn claim(&self, upload: UploadId) -> UploadId {
        self.space.claims.reserved.lock().insert(upload);
        self.reserved.lock().push(upload);
        upload
    }

    /// A reservation for this device's next small save, which then needs only one manifest.
    pub fn spare(&self, epoch: EpochId) -> (UploadId, Fact) {
        let upload = self.draw(SMALL_SHIFT);
        (upload, Fact::Reserve { upload, blobs: 1, epoch })
    }

    /// Keeps a spare whose reservation is saved.
    pub fn keep_spare(&self, upload: UploadId) {
        self.reserved.lock().retain(|held| *held != upload);
        self.space.claims.spares.lock().push(upload);
    }
}

#[async_trait]
impl Blobs for Transfer {
    async fn reserve(&self, wanted: Vec<(u8, u32)>) -> Result<Vec<UploadId>> {
        let space = &self.space;
        if wanted == [(SMALL_SHIFT, 1)]
            && let Some(spare) = space.claims.spares.lock().pop()
        {
            return Ok(vec![self.claim(spare)]);
        }
        // Leaving as much room as is taken means that no crashed upload keeps smaller ones out.
        let blobs: u64 =
            wanted.iter().map(|(_, blobs)| u64::from(*blobs)).filter(|it| *it > 1).sum();
        if blobs > 0 && unfinished_blobs(&*space.db, space.me)? + 2 * blobs > UNFINISHED_BLOBS_MAX {
            return Err(Error::Waiting(
                "too many of this device's uploads were interrupted; compact on an admin's device",
            ));
        }
        let epoch = space.hold_clean_epoch().await?.epoch.id();
        let uploads = Vec::from_iter(wanted.iter().map(|(shift, _)| self.draw(*shift)));
        let facts = uploads.iter().zip(wanted).map(|(&upload, (_, blobs))| Fact::Reserve {
            upload,
            blobs,
            epoch,
        });
        space.publish(facts.collect::<Vec<_>>()).await?;
        Ok(uploads)
    }

    async fn put(&self, blob: BlobId, plain: Bytes) -> Result<EpochId> {
        let (space, blobs_put) = (self.space.clone(), self.blobs_put.clone());
        let work = async move {
            let (up, deadline) = (plain.len() as u64, space.now() + OUTAGE_WAIT);
            let keep_trying =
                || *blobs_put.lock() >= BLOBS_WORTH_RESUMING && space.now() < deadline;
            let epoch = space.put_blob(blob, plain, Traffic::Content, keep_trying).await?;
            *blobs_put.lock() += 1;
            space.reach.emit(Event::Transferred { up, down: 0, moved: 0 });
            Ok(epoch)
        };
        self.space.reach.apart(work).await
    }

    async fn get(&self, blob: BlobId) -> Result<Bytes> {
        let (space, row) = (self.space.clone(), self.row(blob.upload)?);
        let plain = self.space.reach.apart(async move { space.get_blob(&row, blob).await }).await?;
        self.space.reach.emit(Event::Transferred { up: 0, down: plain.len() as u64, moved: 0 });
        Ok(plain)
    }

    fn budget(&self) -> &Budget {
        &self.space.freight.budget
    }

    fn large_shift(&self) -> u8 {
        // A shard then holds half of what a copy would, and both schemes make as many puts.
        let scheme = Scheme::of(self.space.top().stratum.stores.len(), SHARDED_SHIFT_MIN);
        SHARDED_SHIFT_MIN + u8::from(scheme == SHARDS)
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        let held = self.reserved.get_mut();
        self.space.claims.reserved.lock().retain(|upload| !held.contains(upload));
    }
}
