//! Whether the stores still have what they acknowledged before an outage that an upload sat out.
//!
//! A store may be back with a backup, and then lacks the blobs that it got last.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Weak},
    time::Duration,
};

use cranny_format::{
    StoreId,
    content_only::Size,
    document::{BlobId, Upload, UploadId},
    epoch::EpochId,
    layout::Layout,
    manifest::{Fact, Manifest},
};
use parking_lot::Mutex;

use crate::{Result, Space, Traffic, tasks::concurrently};

/// Puts overlap, so the last to be acknowledged need not be the last that a store got.
const WITNESSES: usize = 4;
/// A manifest that is saved later than this may have sat out an outage that this run never saw.
pub(super) const QUEUE_SECONDS_MAX: u64 = 5;

/// A blob that enough stores had acknowledged.
type Receipt = (BlobId, EpochId);

/// What one transfer has put.
#[derive(Default)]
pub(super) struct Receipts(Mutex<Tally>);

/// The receipts of the transfers that are under way, by their uploads.
#[derive(Default)]
pub(super) struct OpenReceipts {
    open: Mutex<BTreeMap<UploadId, Weak<Receipts>>>,
    /// For the uploads that are to be asked for after an outage, until when a cache may show what that has cost.
    stale_until: Mutex<BTreeMap<UploadId, Duration>>,
}

#[derive(Default)]
struct Tally {
    /// When each blob was acknowledged.
    times: BTreeMap<BlobId, Duration>,
    latest: VecDeque<Receipt>,
    /// [`Space::refusals_of_sole_stores`] at the latest.
    refusals: u64,
    /// Those that were the latest when an outage began, until the stores have answered for them.
    doubted: Vec<Receipt>,
    /// When the first blob after the latest outage was acknowledged. A cache may show lost ones for S more.
    back_at: Option<Duration>,
    /// Each store's count of repeated puts as the transfer began, or as it last asked for its blobs.
    repeats: Option<BTreeMap<StoreId, u64>>,
}

impl Receipts {
    /// Notes that a blob is about to be put.
    pub fn begin(&self, space: &Space) {
        self.0.lock().repeats.get_or_insert_with(|| space.repeated_puts());
    }

    /// Whether puts have had to be repeated on several stores since this was last asked. That is all that shows
    /// of a restart of them all. No one store's loss costs a blob, unless it is the only store.
    pub fn have_stores_failed(&self, space: &Space) -> bool {
        let now = space.repeated_puts();
        let before = self.0.lock().repeats.replace(now.clone());
        let grown = |before: BTreeMap<_, _>| {
            now.iter().filter(|(store, count)| before.get(*store).unwrap_or(&0) != *count).count()
        };
        before.map_or(0, grown) > 1
    }

    pub fn add(self: &Arc<Self>, blob: BlobId, epoch: EpochId, space: &Space) {
        {
            let mut open = space.freight.receipts.open.lock();
            open.retain(|_, receipts| receipts.strong_count() > 0);
            open.insert(blob.upload, Arc::downgrade(self));
        }
        let (now, refusals_now) = (space.now(), space.refusals_of_sole_stores());
        let Tally { times, latest, doubted, refusals, back_at, .. } = &mut *self.0.lock();
        // Such an outage is sat out further down, so no put fails here.
        if std::mem::replace(refusals, refusals_now) != refusals_now {
            doubted.extend(latest.drain(..));
            *back_at = None;
        }
        back_at.get_or_insert(now);
        times.insert(blob, now);
        // Blobs of the other size may be on another store.
        let mut alike = 0;
        latest.retain(|(earlier, ..)| {
            let is_alike = Size::of(earlier.upload) == Size::of(blob.upload);
            alike += usize::from(is_alike);
            !is_alike || alike < WITNESSES
        });
        latest.push_front((blob, epoch));
    }

    /// Notes that a put has failed, and returns how many have not.
    pub fn note_outage(&self) -> usize {
        let Tally { times, latest, doubted, back_at, .. } = &mut *self.0.lock();
        *back_at = None;
        doubted.extend(latest.drain(..));
        times.len()
    }

    /// The blobs of an upload that are old enough to show, if it has stood still or the keys have changed.
    pub fn doubtful(&self, upload: &Upload, space: &Space) -> Vec<BlobId> {
        let (now, top) = (space.now(), space.top().id());
        let staleness = space.staleness_for(Size::of(upload.id));
        let times = &self.0.lock().times;
        let moments = Vec::from_iter(BTreeSet::from_iter(times.values().copied().chain([now])));
        let pause_max = staleness + Duration::from_secs(QUEUE_SECONDS_MAX);
        let has_waited = moments.windows(2).any(|pair| pair[1] - pair[0] > pause_max);
        let is_old = |blob: &BlobId| times.get(blob).is_none_or(|at| now >= *at + staleness);
        let count = if has_waited || upload.epochs != [top] { upload.blobs.len() } else { 0 };
        (0..count as u32).map(|index| upload.id.blob(index)).filter(is_old).collect()
    }

    /// The latest receipts, if the store's count of refusals has come to `refusals` since.
    fn overtaken_by(&self, refusals: u64) -> Vec<Receipt> {
        let tally = self.0.lock();
        tally.latest.iter().copied().filter(|_| tally.refusals != refusals).collect()
    }

    /// Asks for the blobs that an outage has put in doubt, and says whether none is lost.
    #[boxed]
    pub async fn still_hold(&self, space: &Space) -> bool {
        let (doubted, back_at) = {
            let tally = self.0.lock();
            (tally.doubted.clone(), tally.back_at.unwrap_or(space.now()))
        };
        let looks = doubted
            .into_iter()
            .map(|it| async move { (it, space.keeps_receipt(it, back_at).await) });
        for (receipt, is_kept) in concurrently(WITNESSES, looks).await {
            match is_kept {
                Some(true) => self.0.lock().doubted.retain(|it| *it != receipt),
                Some(false) => return false,
                None => {}
            }
        }
        true
    }
}

impl Space {
    fn repeated_puts(&self) -> BTreeMap<StoreId, u64> {
        self.top().stratum.stores.iter().map(|it| (*it, self.reach.repeated_puts(*it))).collect()
    }

    fn receipts_of(&self, upload: UploadId) -> Option<Arc<Receipts>> {
        self.freight.receipts.open.lock().get(&upload).and_then(Weak::upgrade)
    }

    /// Whether several stores have failed between the last look at these uploads and their manifest's put.
    pub(super) fn have_stores_failed_under(&self, uploads: &[&Upload]) -> bool {
        uploads
            .iter()
            .filter_map(|it| self.receipts_of(it.id))
            .any(|it| it.have_stores_failed(self))
    }

    /// Has nobody ask for an upload before S is over, if its stores may have just come back with a backup.
    pub(super) fn distrust_caches(&self, upload: UploadId) {
        let size = Size::of(upload);
        let stores = self.reach.existing(&self.top().stratum.stores_for(size));
        if stores.iter().filter(|it| self.reach.had_an_outage_lately(**it)).count()
            >= stores.len().min(2)
        {
            let (now, mut all) = (self.now(), self.freight.receipts.stale_until.lock());
            all.retain(|_, until| *until > now);
            all.insert(upload, now + self.staleness_for(size));
        }
    }

    pub(super) async fn outlast_caches(&self, upload: UploadId) {
        let until = self.freight.receipts.stale_until.lock().get(&upload).copied();
        if let Some(until) = until {
            self.clock().sleep_until(until).await;
        }
    }

    /// With the puts that were repeated. A store for content only refuses requests all the time, which is no
    /// sign of an outage.
    fn refusals_of_sole_stores(&self) -> u64 {
        let stores = Size::ALL.into_iter().filter_map(|size| self.sole_store_for(size));
        let refusals =
            |it| if self.reach.is_content_only(it) { 0 } else { self.reach.refusals(it) };
        stores.map(|store| refusals(store) + self.reach.repeated_puts(store)).sum()
    }

    /// Has the content of a manifest checked, if an outage may lie between their puts.
    #[boxed]
    pub(crate) async fn doubt_uploads_if_held_up(&self, manifest: &Manifest) -> Result<()> {
        for fact in &manifest.facts {
            if let Fact::Upload(upload) = fact
                && let Some(store) = self.sole_store_for(Size::of(upload.id))
                && (self.wall().abs_diff(manifest.time) > self.queue_seconds_max(store)
                    || self.reach.had_an_outage_lately(store)
                    || !self.has_kept_last_blobs(store, upload.id).await)
            {
                return self.doubt_uploads(manifest);
            }
        }
        Ok(())
    }

    /// A manifest never waits for a store for content only, whose every read counts. So a wait within that
    /// store's bound is no reason to read an upload back.
    fn queue_seconds_max(&self, store: StoreId) -> u64 {
        let spec = self.reach.spec(store).filter(|it| it.content_only);
        QUEUE_SECONDS_MAX + spec.map_or(0, |it| it.staleness.as_secs())
    }

    /// Whether a store shows the last blobs that it got of an upload, or has refused nothing since.
    async fn has_kept_last_blobs(&self, store: StoreId, upload: UploadId) -> bool {
        let receipts = self.receipts_of(upload);
        let last = receipts.iter().flat_map(|it| it.overtaken_by(self.refusals_of_sole_stores()));
        let layouts = last.map(|(blob, epoch)| Layout::new(&self.stratum(epoch), blob));
        let names = layouts.filter(|it| it.stores.contains(&store)).map(|it| it.name());
        let looks = BTreeSet::from_iter(names).into_iter();
        let looks = looks.map(|name| self.reach.holds(store, name, Traffic::Content));
        concurrently(WITNESSES, looks).await.iter().all(|holds| *holds == Ok(true))
    }

    /// Whether as many stores hold a blob as a save needs, unless that rests on one that is out.
    async fn keeps_receipt(&self, (blob, epoch): Receipt, back_at: Duration) -> Option<bool> {
        self.clock().sleep_until(back_at + self.staleness_for(Size::of(blob.upload))).await;
        let (mut held, mut unknown) = (0, 0);
        let layout = Layout::new(&self.stratum(epoch), blob);
        let stores = self.reach.existing(&layout.stores);
        let quorum = layout.scheme.quorum.min(stores.len()).max(layout.scheme.needed);
        for store in stores {
            let look = self.reach.holds(store, layout.name(), Traffic::Content);
            match self.clock().timeout(self.reach.lease_length(), look).await {
                Some(Ok(is_there)) => held += usize::from(is_there),
                _ => unknown += 1,
            }
            if held >= quorum {
                return Some(true);
            }
        }
        // A move deletes the blobs of an older epoch on purpose. They are asked for before the signing.
        (held + unknown < quorum).then(|| self.top().id() != epoch)
    }
}
