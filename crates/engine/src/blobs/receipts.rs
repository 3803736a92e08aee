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
    document::{BlobId, UploadId},
    epoch::EpochId,
    layout::Layout,
    manifest::{Fact, Manifest},
};
use parking_lot::Mutex;

use crate::{Result, Space, Traffic, tasks::concurrently};

/// Puts overlap, so the last to be acknowledged need not be the last that a store got.
const WITNESSES: usize = 4;
/// A manifest that is saved later than this may have sat out an outage that this run never saw.
const QUEUE_SECONDS_MAX: u64 = 5;

/// A blob that enough stores had acknowledged by a moment.
type Receipt = (BlobId, EpochId, Duration);

/// What one transfer has put.
#[derive(Default)]
pub(super) struct Receipts(Mutex<Tally>);

/// The receipts of the transfers that are under way, by their uploads.
#[derive(Default)]
pub(super) struct OpenReceipts(Mutex<BTreeMap<UploadId, Weak<Receipts>>>);

#[derive(Default)]
struct Tally {
    count: usize,
    latest: VecDeque<Receipt>,
    /// [`Space::refusals_of_sole_store`] at the latest.
    refusals: u64,
    /// Those that were the latest when an outage began, until the stores have answered for them.
    doubted: Vec<Receipt>,
}

impl Receipts {
    pub fn add(self: &Arc<Self>, blob: BlobId, epoch: EpochId, space: &Space) {
        if space.sole_store().is_some() {
            let mut open = space.freight.receipts.0.lock();
            open.retain(|_, receipts| receipts.strong_count() > 0);
            open.insert(blob.upload, Arc::downgrade(self));
        }
        let (now, refusals_now) = (space.now(), space.refusals_of_sole_store());
        let Tally { count, latest, doubted, refusals } = &mut *self.0.lock();
        // The client sits out such an outage by itself, so no put fails.
        if std::mem::replace(refusals, refusals_now) != refusals_now {
            doubted.extend(latest.drain(..));
        }
        *count += 1;
        latest.truncate(WITNESSES - 1);
        latest.push_front((blob, epoch, now));
    }

    /// Notes that a put has failed, and returns how many have not.
    pub fn note_outage(&self) -> usize {
        let Tally { count, latest, doubted, .. } = &mut *self.0.lock();
        doubted.extend(latest.drain(..));
        *count
    }

    /// The latest receipts, if the store's count of refusals has come to `refusals` since.
    fn overtaken_by(&self, refusals: u64) -> Vec<Receipt> {
        let tally = self.0.lock();
        tally.latest.iter().copied().filter(|_| tally.refusals != refusals).collect()
    }

    /// Asks for the blobs that an outage has put in doubt, and says whether none is lost.
    #[boxed]
    pub async fn still_hold(&self, space: &Space) -> bool {
        let doubted = self.0.lock().doubted.clone();
        let looks =
            doubted.into_iter().map(|it| async move { (it, space.keeps_receipt(it).await) });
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
    /// The space's store, if it has only one. Any other would keep what a backup takes from this one.
    pub(crate) fn sole_store(&self) -> Option<StoreId> {
        match self.reach.existing(&self.top().stratum.stores)[..] {
            [store] => Some(store),
            _ => None,
        }
    }

    fn refusals_of_sole_store(&self) -> u64 {
        self.sole_store().map_or(0, |store| self.reach.refusals(store))
    }

    /// Has the content of a manifest checked, if an outage may lie between their puts.
    #[boxed]
    pub(crate) async fn doubt_uploads_if_held_up(&self, manifest: &Manifest) -> Result<()> {
        let Some(store) = self.sole_store() else { return Ok(()) };
        let has_waited = self.wall().abs_diff(manifest.time) > QUEUE_SECONDS_MAX;
        if has_waited
            || self.reach.had_an_outage_lately(store)
            || !self.has_kept_last_blobs(store, manifest).await
        {
            self.doubt_uploads(manifest)?;
        }
        Ok(())
    }

    /// Whether a store shows the last blobs that it got for a manifest, or has refused nothing since.
    async fn has_kept_last_blobs(&self, store: StoreId, manifest: &Manifest) -> bool {
        let (refusals, mut names) = (self.reach.refusals(store), BTreeSet::new());
        for fact in &manifest.facts {
            let Fact::Upload(upload) = fact else { continue };
            let receipts = self.freight.receipts.0.lock().get(&upload.id).and_then(Weak::upgrade);
            for (blob, epoch, _) in receipts.iter().flat_map(|it| it.overtaken_by(refusals)) {
                names.insert(Layout::new(&self.stratum(epoch), blob).name());
            }
        }
        let looks = names.into_iter().map(|name| self.reach.holds(store, name, Traffic::Content));
        concurrently(WITNESSES, looks).await.iter().all(|holds| *holds == Ok(true))
    }

    /// Whether as many stores hold a blob as a save needs, unless that rests on one that is out.
    async fn keeps_receipt(&self, (blob, epoch, at): Receipt) -> Option<bool> {
        self.clock().sleep_until(at + self.staleness()).await;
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
        // A move deletes the blobs of an older epoch on purpose.
        (held + unknown < quorum).then(|| self.top().id() != epoch)
    }
}
