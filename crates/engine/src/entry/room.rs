//! Making room for a recovery on full stores.
//!
//! Only a device that is in can compact, and the kit cannot tell garbage by itself. So it deletes copies
//! that a save can do without, and the new device makes them again once there is room.

use std::time::Duration;

use cranny_format::{Name, StoreId, document::BlobId, layout::Layout, pickup::write_quorum};

use crate::{
    Result, Space, Traffic,
    blobs::Ground,
    leased::shortfalls::Shortfall,
    reach::{Cover, Reach},
    state::uploads::{self, UploadRow},
    tasks::{concurrently, try_concurrently},
};

/// Room enough for the records of a recovery in a small space.
const TRIAL_BYTES: usize = 256 << 10;
/// The room that is made, each time that the last was too little.
const ROOM_BYTES: [usize; 3] = [TRIAL_BYTES, 1 << 20, 4 << 20];
/// The most that one store gives up, in all attempts together. Deleting does not help on every store.
const SURPLUS_BYTES_MAX: u64 = 64 << 20;
/// How long a trial waits for a home that the quorum did without.
const TIDYING_TIME: Duration = Duration::from_secs(3);
/// After so many of the blobs that give way first are found in their place, no more have been given up.
const WHOLE_IN_A_ROW: usize = 8;
/// How long a recovery spends on looking for those.
const LOOKING_TIME: Duration = Duration::from_secs(30);

impl Space {
    /// Repeats a step of a recovery for as long as it fails for want of room that can be made.
    pub(super) async fn with_room<T, F: Future<Output = Result<T>>>(
        &self,
        step: impl Fn() -> F,
    ) -> Result<T> {
        let mut outcome = step().await;
        for bytes in ROOM_BYTES {
            if !outcome.as_ref().is_err_and(|error| error.is_full()) {
                break;
            }
            let homes = self.reach.existing(&self.top().stratum.homes);
            let made = homes.iter().map(|home| async {
                let made = self.free_surplus(&homes, *home, bytes).await;
                made.or_else(|error| error.unless_transient())
            });
            if !try_concurrently(homes.len(), made).await?.contains(&true) {
                break;
            }
            outcome = step().await;
        }
        outcome
    }

    /// Deletes surplus copies from a home until it takes so many bytes, and says whether it deleted any.
    async fn free_surplus(&self, homes: &[StoreId], home: StoreId, bytes: usize) -> Result<bool> {
        let is_full = async |bytes| match self.reach.try_put_of(&[home], bytes).await {
            Err(error) if error.is_full() => Ok(true),
            tried => tried.map(|()| false),
        };
        if !is_full(bytes).await? {
            return Ok(false);
        }
        let mut has_deleted = false;
        for blob in self.first_to_give_way(homes, home)? {
            if self.delete_if_surplus(&*self.upload_row(blob.upload)?, blob, home).await? {
                has_deleted = true;
                if !is_full(bytes).await? {
                    break;
                }
            }
        }
        Ok(has_deleted)
    }

    /// The blobs whose copies a home gives up, in the order that every recovery keeps.
    fn first_to_give_way(&self, homes: &[StoreId], home: StoreId) -> Result<Vec<BlobId>> {
        // Each blob gives way on one home only, so that no stale answer or other recovery costs it two.
        let is_ours = |blob: &BlobId| {
            let turn = usize::from(blob.upload.nonce[0]) + blob.index as usize;
            homes[turn % homes.len()] == home
        };
        let (mut weighed, mut blobs) = (0, Vec::new());
        for row in uploads::stored(&self.db) {
            let row = row?;
            for blob in row.blobs().filter(|it| is_ours(it) && row.is_wanted(it.index)) {
                weighed += row.blob_size(blob.index).unwrap_or_default();
                if weighed > SURPLUS_BYTES_MAX {
                    return Ok(blobs);
                }
                blobs.push(blob);
            }
        }
        Ok(blobs)
    }

    /// Notes the copies that an earlier recovery gave up. It may have stopped, and its notes with it.
    #[boxed]
    pub(super) async fn note_copies_given_up(&self, homes: &[StoreId]) {
        let looks = homes.iter().map(|home| self.note_given_up_on(homes, *home));
        // A home that is out must not hold up the recovery. Admins keep looking for its losses.
        self.clock().timeout(LOOKING_TIME, concurrently(homes.len(), looks)).await;
    }

    async fn note_given_up_on(&self, homes: &[StoreId], home: StoreId) -> Result<()> {
        if homes.len() <= write_quorum(homes.len()) || self.is_ailing(home) {
            return Ok(());
        }
        let is_missed = |blob: BlobId| async move {
            let is_missed = self.upload_row(blob.upload)?.complete.is_some()
                && self.lacks_copy_on(home, blob, Traffic::Control, false).await?;
            self.note_shortfalls(is_missed.then_some(Shortfall::Blob(blob))).map(|()| is_missed)
        };
        for blobs in self.first_to_give_way(homes, home)?.chunks(WHOLE_IN_A_ROW) {
            let looks = Vec::from_iter(blobs.iter().copied().map(is_missed));
            if !try_concurrently(WHOLE_IN_A_ROW, looks).await?.contains(&true) {
                break;
            }
        }
        Ok(())
    }

    /// Deletes a store's piece of a blob, if as many true ones are left as a save needs.
    async fn delete_if_surplus(
        &self,
        row: &UploadRow,
        blob: BlobId,
        home: StoreId,
    ) -> Result<bool> {
        for epoch in self.with(|state| state.holders(row)) {
            let layout = Layout::new(&self.stratum(epoch), blob);
            if self.reach.existing(&layout.stores).len() < layout.scheme.kept
                || !self.reach.holds(home, layout.name(), Traffic::Move).await?
            {
                continue;
            }
            self.note_shortfalls([Shortfall::Blob(blob)])?;
            if self.retire(vec![(home, layout.name())], Ground::Surplus).await? {
                self.reach.rare("a recovery gave up a surplus copy");
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Reach {
    /// Fails unless a write quorum of `homes` has room for a recovery.
    #[boxed]
    pub(super) async fn try_put(&self, homes: &[StoreId]) -> Result<()> {
        self.try_put_of(homes, TRIAL_BYTES).await
    }

    /// Puts a meaningless object on a write quorum of `homes`, and deletes it again.
    pub(crate) async fn try_put_of(&self, homes: &[StoreId], size: usize) -> Result<()> {
        let (name, bytes) = (Name::random(&mut self.runtime().rng()), vec![0; size].into());
        let outcome = match self.put_quorum(&Cover::READ_LEASE, homes, name, bytes).await {
            Ok(rest) => Ok(self.runtime().timeout(TIDYING_TIME, rest.landed()).await),
            Err(error) => Err(error),
        };
        self.runtime().timeout(TIDYING_TIME, self.delete_all(homes, name, Traffic::Control)).await;
        outcome.map(drop)
    }
}
