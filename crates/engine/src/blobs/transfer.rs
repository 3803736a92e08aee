//! One save's or one fetch's use of blobs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_format::{
    DocPath, Hash,
    content_only::Size,
    document::{BlobId, Chunk, Upload, UploadId},
    epoch::EpochId,
    layout::{SHARDED_SHIFT_MIN, SHARDS, Scheme},
    limits::UNFINISHED_BLOBS_MAX,
    manifest::Fact,
};
use parking_lot::Mutex;

use super::{
    Clearance,
    line::{Lane, Pass},
    receipts::Receipts,
    resume::{LargeFile, Put},
    way::{self, SmallSave},
};
use crate::{
    BlobKeeper, Error, Event, Receipt, Result, Safeguard, Space, Traffic,
    content::{Blobs, Budget, Item, Reservation, SMALL_SHIFT, offload},
    state::uploads::{self, UploadRow, unfinished_blobs},
    tables::{self, Table},
};

/// An upload that has put this many blobs sits out an outage for a while instead of starting over.
const BLOBS_WORTH_RESUMING: usize = 8;
const OUTAGE_WAIT: Duration = Duration::from_secs(600);
/// Any other upload of several blobs puts one again this often, since a thin link drops some.
const LOSSES_MAX: usize = 2;

/// The content layer's way to the stores, for one save or fetch. Reservations that it still holds
/// when it is dropped are released by the next manifest. A save also deletes what it has put of the
/// uploads that it neither completes nor leaves to be resumed.
pub(crate) struct Transfer {
    space: Space,
    pub clearance: Clearance,
    /// Uploads whose records are in the very archive that is being read.
    described: Vec<Upload>,
    reserved: Mutex<Vec<UploadId>>,
    /// Of a save's own uploads that no manifest may complete yet, how many blobs it has begun to put.
    /// One that it took up is not its own: a copy of this disk may be completing that.
    loose: Option<Mutex<BTreeMap<UploadId, u32>>>,
    receipts: Arc<Receipts>,
    /// The blobs that are still to be [read back](super::read_back).
    unproved: Mutex<BTreeSet<BlobId>>,
    /// The files that have uploads to themselves, by their positions among the items.
    large: BTreeMap<usize, Arc<LargeFile>>,
    lane: Lane,
    /// A save counts as small until it is known to be large.
    small_save: Mutex<Option<SmallSave>>,
    /// The room on the link for blobs that are about to be fetched.
    passes: Mutex<BTreeMap<BlobId, Pass>>,
    /// The record of the upload last fetched from. A large file's is long to read for each blob.
    latest_row: Mutex<Option<Arc<UploadRow>>>,
    blob_keeper: Option<Arc<dyn BlobKeeper>>,
    /// Whether it ends at a full store, so that saves get the room which it has taken.
    yields_room: bool,
    /// The positions of the items that get large blobs, however small they are.
    pub kept_large: BTreeSet<usize>,
    /// The spare that it uses, and that one's blob once it has one.
    pub(super) spare_used: Mutex<Option<(UploadId, Option<Bytes>)>>,
}

impl Transfer {
    pub fn new(space: &Space) -> Self {
        Self::of_archive(space, &[])
    }

    /// For saving documents.
    pub fn to_save(space: &Space) -> Self {
        let mut transfer = Self::new(space);
        transfer.loose = Some(Mutex::default());
        transfer.small_save = Some(space.freight.small_saves.add(space.now())).into();
        transfer
    }

    /// For a bundle or a repack, whose content is saved already.
    pub fn to_rearrange(space: &Space) -> Self {
        let mut transfer = Self::to_save(space);
        transfer.yields_room = true;
        transfer
    }

    /// For writing an archive's pages.
    pub fn to_archive(space: &Space) -> Self {
        let mut transfer = Self::new(space);
        transfer.clearance = Clearance::of_archive(space.now());
        transfer
    }

    pub fn of_archive(space: &Space, uploads: &[Upload]) -> Self {
        let (reserved, receipts, large, lane, passes, latest_row) = Default::default();
        let (space, described) = (space.clone(), uploads.to_vec());
        Self {
            clearance: space.clearance(),
            space,
            described,
            reserved,
            loose: None,
            receipts,
            unproved: Mutex::default(),
            large,
            lane,
            small_save: Mutex::default(),
            passes,
            latest_row,
            blob_keeper: None,
            yields_room: false,
            kept_large: BTreeSet::new(),
            spare_used: Mutex::default(),
        }
    }

    /// Lets the upload of the item at `position` be resumed if it is large, and resumes it if it was
    /// interrupted. An item that `is_new` then gets the document that it had.
    pub fn expect(
        &mut self,
        position: usize,
        item: &mut Item,
        path: &DocPath,
        is_new: bool,
    ) -> Result<()> {
        self.blob_keeper = item.source.blob_keeper().or(self.blob_keeper.take());
        if item.source.size() >= self.space.reach.env.bulk_bytes {
            let file = Arc::new(LargeFile::new(&self.space, item, path, is_new)?);
            if let Some(upload) = file.upload() {
                self.space.claims.large.lock().insert(self.claim(upload), file.clone());
            }
            self.large.insert(position, file);
        }
        Ok(())
    }

    /// The record that finishes an upload, if a version needs it or nothing was ever put under it.
    pub fn finish(&self, upload: Upload, is_used: bool) -> Result<Option<Fact>> {
        if is_used {
            return Ok(Some(Fact::Upload(upload)));
        } else if !upload.blobs.is_empty() {
            return self.give_up(upload.id).map(|()| None);
        }
        // Only its reservation names what the earlier attempts put. It is resumed or abandoned later.
        let is_taken_up = self.large_file(upload.id).is_some_and(|file| file.is_taken_up)
            && self.space.keeps(Safeguard::TakenUp);
        // The epoch tells it from one that is [hollow](UploadRow::hollow).
        let empty = Upload { epochs: vec![self.space.top().id()], ..upload };
        Ok((!is_taken_up).then_some(Fact::Upload(empty)))
    }

    /// Has nothing go on with an upload whose files have all failed.
    fn give_up(&self, upload: UploadId) -> Result<()> {
        self.large_file(upload).map_or(Ok(()), |file| file.give_up(&self.space))
    }

    /// Fails if these uploads, which are about to be signed, have waited and the stores have lost some meanwhile,
    /// if they are spoiled there, or if their only copies may have gone to another place.
    #[boxed]
    pub async fn confirm(&self, uploads: Vec<&Upload>) -> Result<()> {
        for upload in &uploads {
            self.read_back(upload).await?;
        }
        let filled = uploads.iter().filter(|it| !it.blobs.is_empty());
        let mut sole = filled.filter_map(|it| self.space.sole_store_for(Size::of(it.id)));
        if let Some(store) = sole.find(|it| self.space.reach.is_content_only(*it))
            && let Err(error) = self.space.reach.may_still_write(store).await
        {
            self.large.values().try_for_each(|file| file.doubt(&self.space))?;
            return Err(error);
        }
        let sizes = uploads.iter().filter(|it| !it.blobs.is_empty()).map(|it| Size::of(it.id));
        let have_failed = self.receipts.have_stores_failed(&self.space);
        if let Some(size) = sizes.max().filter(|_| have_failed) {
            // A cache may show what they have lost for so long.
            self.space.clock().sleep(self.space.staleness_for(size)).await;
        }
        for upload in uploads {
            let all = || UploadRow::of(upload).blobs().collect();
            let doubtful = if self.space.may_be_astray(upload) {
                self.space.unshown_in_time(upload, all()).await
            } else if have_failed {
                all()
            } else {
                self.receipts.doubtful(upload, &self.space)
            };
            if self.space.lacks_any_of(upload, doubtful).await? {
                return self.fail_for_a_loss();
            }
        }
        Ok(())
    }

    /// Reads the blobs of an upload that did not show as soon as they were put.
    async fn read_back(&self, upload: &Upload) -> Result<()> {
        let mut blobs = Vec::from_iter(self.unproved.lock().iter().copied());
        blobs.retain(|blob| blob.upload == upload.id);
        if blobs.is_empty() {
            return Ok(());
        }
        let note =
            |blob: BlobId| _ = self.large_file(blob.upload).inspect(|it| it.note_proof(blob));
        match self.space.read_blobs_back(upload, blobs, &self.lane, &note).await {
            Err(Error::Missing) => self.fail_for_a_loss(),
            outcome => outcome,
        }
    }

    fn fail_for_a_loss<T>(&self) -> Result<T> {
        self.large.values().try_for_each(|file| file.doubt(&self.space))?;
        Err(Error::Waiting("a store has lost part of an upload, which is put again"))
    }

    /// Keeps the blobs of the uploads that a manifest is about to complete.
    pub fn keep(&self, uploads: &BTreeSet<UploadId>) {
        self.loose.iter().for_each(|loose| loose.lock().retain(|it, _| !uploads.contains(it)));
    }

    /// Deletes what was put in vain. A put that lands later is left to compaction.
    fn discard_loose(&mut self) -> Result<()> {
        let (mut loose, space) = (self.loose.take().unwrap_or_default().into_inner(), &self.space);
        loose.retain(|upload, blobs| *blobs > 0 && !space.may_resume(*upload));
        if loose.is_empty() {
            return Ok(());
        }
        let mut sites = Vec::new();
        for (upload, blobs) in loose {
            let row = tables::get::<UploadRow>(&*space.db, &Table::Upload.key(upload))?;
            for epoch in row.iter().flat_map(|row| space.with(|state| state.holders(row))) {
                let stratum = space.stratum(epoch);
                sites
                    .extend((0..blobs).map(|index| space.blob_sites(&stratum, upload.blob(index))));
            }
        }
        space.discard_tries(sites)?;
        // A command may end before its next look at the litter.
        let sweeper = space.clone();
        space.reach.trail(1, async move { drop(sweeper.sweep_litter().await) });
        Ok(())
    }

    async fn reserve_new(&self, wanted: Vec<(u8, u32)>) -> Result<Vec<UploadId>> {
        let space = &self.space;
        if wanted.is_empty() {
            return Ok(Vec::new());
        } else if wanted == [(SMALL_SHIFT, 1)]
            && let Some(spare) = space.claims.spares.lock().pop()
        {
            *self.spare_used.lock() = Some((spare, None));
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
        let epoch = space.hold_cleared_epoch(&self.clearance).await?.epoch.id();
        let uploads = Vec::from_iter(wanted.iter().map(|(shift, _)| self.draw(*shift)));
        let facts = uploads.iter().zip(wanted).map(|(&upload, (_, blobs))| Fact::Reserve {
            upload,
            blobs,
            epoch,
        });
        space.publish(facts.collect::<Vec<_>>()).await?;
        Ok(uploads)
    }

    /// What counts under the user's limit: every copy and shard of her files, and nothing else.
    fn cost_of_put(&self, blob: BlobId, size: u64) -> u64 {
        let stores = self.space.top().stratum.stores_for(Size::of(blob.upload)).len();
        let Scheme { kept, needed, .. } = Scheme::of(stores, blob.upload.shift);
        if self.loose.is_some() { size * kept.min(stores) as u64 / needed as u64 } else { 0 }
    }

    /// How much of that `cost` is read back at once, and so counts under the limit on downloads.
    fn cost_of_reading_back(&self, blob: BlobId, cost: u64) -> u64 {
        let stores = self.space.top().stratum.stores_for(Size::of(blob.upload));
        let unchecked =
            stores.iter().filter(|it| self.space.reach.receipt(**it) == Receipt::Unchecked);
        cost * unchecked.count() as u64 / stores.len().max(1) as u64
    }

    fn large_file(&self, upload: UploadId) -> Option<&Arc<LargeFile>> {
        self.large.values().find(|file| file.upload() == Some(upload))
    }

    fn row(&self, id: UploadId) -> Result<Arc<UploadRow>> {
        let mut latest = self.latest_row.lock();
        if let Some(row) = latest.as_ref().filter(|row| row.id == id) {
            return Ok(row.clone());
        }
        let row = match self.described.iter().find(|upload| upload.id == id) {
            Some(upload) => UploadRow::of(upload),
            // A version can arrive before the upload that it reuses.
            None => uploads::row(&*self.space.db, id)?.unwrap_or(UploadRow::new(id)),
        };
        Ok(latest.insert(row.into()).clone())
    }

    /// Draws the id of a new upload of this device's. Only half is random, so it may be in use.
    fn draw(&self, shift: u8) -> UploadId {
        let space = &self.space;
        loop {
            let upload = UploadId::random(shift, &mut space.rng()).owned_by(space.me);
            // A failing disk is reported when the reservation is written.
            let is_known = matches!(uploads::row(&*space.db, upload), Ok(Some(_)));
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

impl Space {
    /// Takes back a spare reservation, which is this run's for as long as the transfer lives.
    pub(crate) fn take_spare_if(
        &self,
        is_wanted: impl Fn(UploadId) -> bool,
    ) -> Option<(UploadId, Transfer)> {
        let spares = self.claims.spares.lock().clone();
        let wanted = spares.into_iter().find(|it| is_wanted(*it))?;
        let spare = self.claims.spares.lock().extract_if(.., |it| *it == wanted).next()?;
        let transfer = Transfer::new(self);
        Some((transfer.claim(spare), transfer))
    }
}

#[async_trait]
impl Blobs for Transfer {
    async fn reserve(&self, wanted: Vec<Reservation>) -> Result<Vec<UploadId>> {
        let file = |one: &Reservation| self.large.get(&one.item?);
        let new = wanted.iter().filter(|one| file(one).is_none_or(|file| file.upload().is_none()));
        let mut new =
            self.reserve_new(new.map(|one| (one.shift, one.blobs)).collect()).await?.into_iter();
        let upload_for = |one: &Reservation| {
            let resumed = file(one).and_then(|file| file.upload());
            resumed.unwrap_or_else(|| {
                let upload = new.next().expect("each that is not resumed was reserved");
                self.loose.iter().for_each(|loose| _ = loose.lock().insert(upload, 0));
                if let Some(file) = file(one) {
                    file.begin(upload);
                    self.space.claims.large.lock().insert(upload, file.clone());
                }
                upload
            })
        };
        Ok(wanted.iter().map(upload_for).collect())
    }

    fn note_chunk(&self, item: usize, offset: u64, chunk: &Chunk) {
        self.large.get(&item).inspect(|file| file.note_chunk(offset, chunk));
    }

    async fn put(&self, blob: BlobId, plain: Bytes, hash: Hash) -> Result<EpochId> {
        let (file, size) = (self.large_file(blob.upload), plain.len() as u32);
        if let Some(file) = file
            && let Some(epoch) = file.put_before(&self.space, &self.lane, blob, hash).await?
        {
            return Ok(epoch);
        }
        let cost = self.cost_of_put(blob, size.into());
        if self.space.is_download_limited() {
            self.space.pay_for_download(&self.lane, self.cost_of_reading_back(blob, cost)).await;
        }
        let pass = self.space.freight.up.admit(&self.space, &self.lane, size.into(), cost).await;
        if self.loose.is_some() && !self.lane.is_prompt() {
            way::give(&self.space).await;
        }
        if let Some(source) = file.map(|file| file.source.clone())
            && !offload(&self.space.runtime(), move || source.is_wanted()).await
        {
            return self.give_up(blob.upload).and(Err(Error::UNWANTED));
        }
        if let Some(loose) = &self.loose {
            loose
                .lock()
                .entry(blob.upload)
                .and_modify(|blobs| *blobs = (*blobs).max(blob.index + 1));
        }
        if let Some((_, kept)) = self.spare_used.lock().as_mut().filter(|it| it.0 == blob.upload) {
            *kept = Some(plain.clone());
        }
        self.receipts.begin(&self.space);
        let (space, receipts) = (self.space.clone(), self.receipts.clone());
        let (clearance, yields_room) = (self.clearance.clone(), self.yields_room);
        let copy = self.blob_keeper.clone().map(|keeper| (keeper, plain.clone()));
        let work = async move {
            let (up, deadline) = (plain.len() as u64, space.now() + OUTAGE_WAIT);
            let losses = AtomicUsize::new(0);
            let keep_trying = |error: &Error| {
                if yields_room && error.is_full() {
                    return false;
                }
                let stored = receipts.note_outage();
                let is_lost = matches!(error, Error::Unavailable { .. }) && !error.is_full();
                stored >= BLOBS_WORTH_RESUMING && space.now() < deadline
                    || is_lost
                        && (stored > 0 || blob.index > 0)
                        && losses.fetch_add(1, Relaxed) < LOSSES_MAX
            };
            let (epoch, is_unproved) =
                space.put_blob(blob, plain, (Traffic::Content, &clearance), keep_trying).await?;
            receipts.add(blob, epoch, &space);
            space.reach.emit(Event::Transferred { up, down: 0, moved: 0 });
            Ok((epoch, is_unproved))
        };
        let (epoch, is_unproved) = self.space.reach.apart(work).await?;
        pass.arrived(&self.space);
        self.unproved.lock().extend(is_unproved.then_some(blob));
        if let Some((keeper, plain)) = copy {
            offload(&self.space.runtime(), move || keeper.keep(blob, &plain)).await;
        }
        if !self.receipts.still_hold(&self.space).await {
            return self.fail_for_a_loss();
        }
        let put = Put { hash, size, epoch };
        file.map(|file| file.note_put(&self.space, blob, put, is_unproved)).transpose()?;
        Ok(epoch)
    }

    fn note_size(&self, bytes: u64) {
        self.lane.bytes.get_or_init(|| bytes);
        self.small_save.lock().take_if(|_| !self.lane.is_prompt());
    }

    fn window(&self) -> u64 {
        self.space.freight.up.window()
    }

    fn backlog_max(&self) -> u64 {
        self.space.freight.up.backlog_max()
    }

    async fn admit(&self, blob: BlobId) {
        // A revocation may wait for an archive, so no file goes before that.
        if self.described.is_empty() {
            let size = self.row(blob.upload).ok().and_then(|row| row.blob_size(blob.index));
            let size = size.unwrap_or(blob.upload.blob_size() as u64);
            let pass = self.space.freight.down.admit(&self.space, &self.lane, size, size).await;
            self.passes.lock().insert(blob, pass);
        }
    }

    async fn get(&self, blob: BlobId) -> Result<Bytes> {
        let pass = self.passes.lock().remove(&blob);
        if let Some((_, Some(plain))) =
            self.spare_used.lock().clone().filter(|it| it.0 == blob.upload)
        {
            return Ok(plain);
        }
        let row = self.row(blob.upload)?;
        // An archive is never vaulted, and its reader cannot stop to read the news.
        let is_archive = !self.described.is_empty();
        let get = || {
            let (space, row) = (self.space.clone(), row.clone());
            self.space.reach.apart(async move {
                if is_archive {
                    space.get_blob(&row, blob).await
                } else {
                    space.get_anywhere(row, blob).await
                }
            })
        };
        let plain = match is_archive || self.lane.is_prompt() {
            true => get().await,
            false => way::get_politely(&self.space, get).await,
        };
        let end = if plain.is_ok() { Pass::arrived } else { Pass::failed };
        pass.into_iter().for_each(|pass| end(pass, &self.space));
        let plain = plain?;
        self.space.reach.emit(Event::Transferred { up: 0, down: plain.len() as u64, moved: 0 });
        Ok(plain)
    }

    fn budget(&self) -> &Budget {
        &self.space.freight.budget
    }

    fn stays_large(&self, item: usize) -> bool {
        self.kept_large.contains(&item) || self.large.contains_key(&item)
    }

    fn large_shift(&self) -> u8 {
        // A shard then holds half of what a copy would, and both schemes make as many puts.
        let scheme =
            Scheme::of(self.space.top().stratum.stores_for(Size::Large).len(), SHARDED_SHIFT_MIN);
        SHARDED_SHIFT_MIN + u8::from(scheme == SHARDS)
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        // If this fails, the upload only starts from further back.
        self.large.values().for_each(|file| drop(file.record(&self.space)));
        // If this fails, an admin's compaction frees them.
        let _ = self.discard_loose();
        let held = self.reserved.get_mut();
        self.space.claims.large.lock().retain(|upload, _| !held.contains(upload));
        self.space.claims.reserved.lock().retain(|upload| !held.contains(upload));
    }
}
