//! Proof of a put, where the store's acknowledgement is [not enough](Receipt).
//!
//! Each piece is read back once, as soon as it is acknowledged. A store that is stale may not show it yet.
//! The upload then goes on, and the blob is asked for again before the save is signed.

use std::time::Duration;

use bytes::Bytes;
use cranny_format::{
    StoreId,
    content_only::Size,
    document::{BlobId, Upload},
};

use super::line::Lane;
use crate::{
    Error, Receipt, Result, Space, StoreError, Traffic, reach::Named, state::uploads::UploadRow,
    tasks::try_concurrently,
};

/// How long beyond its bound a store may take to show a blob. It must not stop saves by being a little late.
const GRACE: Duration = Duration::from_secs(5);
/// The first pause between looks. Each is twice the last, up to a quarter of the whole wait.
const PAUSE_MIN: Duration = Duration::from_millis(250);
const READS_AT_ONCE: usize = 4;

impl Space {
    /// Whether a store is known to have the content that it has just acknowledged. Fails if it has that spoiled.
    /// No honest object of that name is larger than `limit`.
    pub(crate) async fn read_put_back(
        &self,
        store: StoreId,
        name: impl Named,
        sent: &Bytes,
        limit: usize,
    ) -> Result<bool> {
        if self.reach.receipt(store) != Receipt::Unchecked {
            return Ok(true);
        }
        match self.reach.get(store, name, limit, Traffic::Content).await {
            Ok(Some(served)) if Receipt::belies(sent, &served) => {
                Err(Error::Unavailable { url: self.reach.url(store), cause: StoreError::spoiled() })
            }
            Err(error) if !error.is_transient() => Err(error),
            answer => Ok(answer.is_ok_and(|served| served.as_ref() == Some(sent))),
        }
    }

    /// Reads whole blobs of an upload that has yet to be signed, each once it shows, and passes those that are
    /// sound to `note`. Fails with [`Error::Missing`] if one is in no store, or spoiled.
    #[boxed]
    pub(super) async fn read_blobs_back(
        &self,
        upload: &Upload,
        blobs: Vec<BlobId>,
        lane: &Lane,
        note: &(dyn Fn(BlobId) + Sync),
    ) -> Result<()> {
        let row = &UploadRow::of(upload);
        self.unshown_in_time(upload, blobs.clone()).await;
        let reads = blobs.into_iter().map(|blob| async move {
            self.pay_for_download(lane, row.blob_size(blob.index).unwrap_or(0)).await;
            self.get_blob(row, blob).await.map(|_| note(blob))
        });
        try_concurrently(READS_AT_ONCE, reads).await.map(drop)
    }

    /// Asks for blobs until they show, and returns those that have not when no answer can be stale any more.
    #[boxed]
    pub(super) async fn unshown_in_time(
        &self,
        upload: &Upload,
        mut blobs: Vec<BlobId>,
    ) -> Vec<BlobId> {
        let (row, wait) = (UploadRow::of(upload), self.staleness_for(Size::of(upload.id)) + GRACE);
        let (deadline, mut pause) = (self.now() + wait, PAUSE_MIN);
        loop {
            let is_last = self.now() >= deadline;
            blobs = self.unreadable_of(&row, blobs).await;
            if blobs.is_empty() || is_last {
                return blobs;
            }
            self.clock().sleep_until(deadline.min(self.now() + pause)).await;
            pause = (2 * pause).min(wait / 4);
        }
    }

    /// Whether the only copies of an upload's blobs could lie on the mount point of a disk that was away for a moment.
    /// A look may cost as much as the blob, so it is made only where no lease watches the place.
    pub(super) fn may_be_astray(&self, upload: &Upload) -> bool {
        let sole = self.sole_store_for(Size::Large).filter(|_| Size::of(upload.id) == Size::Large);
        sole.is_some_and(|it| {
            self.reach.is_content_only(it) && self.reach.receipt(it) != Receipt::Sure
        })
    }
}
