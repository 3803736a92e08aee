//! Asking for an upload's blobs when the stores' acknowledgements may no longer stand.
//!
//! Refills and checks pass an unfinished upload over. So a save that has waited, or outlasted a change of
//! keys, asks before it is signed, and a manifest that has waited asks before its save returns. So does a
//! device that hears of [another's loss](super::told).

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    content_only::Size,
    document::{BlobId, Upload, UploadId},
    encode,
    layout::Layout,
    manifest::{Fact, Manifest},
};
use futures::FutureExt;
use parking_lot::Mutex;

use super::receipts::QUEUE_SECONDS_MAX;
use crate::{
    Batch, Error, Result, Space, Traffic,
    state::uploads::UploadRow,
    tables::{self, Table},
    tasks::{concurrently, try_concurrently},
    upkeep::replenish::Shortfall,
};

const LOOKS_AT_ONCE: usize = 16;

/// The uploads of late manifests that this run has yet to ask for, each with its manifest's sequence.
#[derive(Default)]
pub(super) struct Unasked(Mutex<BTreeMap<UploadId, u64>>);

impl Space {
    /// [`Self::flush`], for a caller that waits for its manifests to count as saved.
    #[boxed]
    pub async fn finish_saves(&self) -> Result<()> {
        self.flush().await?;
        let due = self.freight.unasked.0.lock().clone();
        if due.is_empty() { Ok(()) } else { self.vouch(&|it| due.contains_key(it)).await }
    }

    /// How much of this device's chain counts as saved, of so much that the stores have.
    pub(crate) fn vouched_part(&self, acknowledged: u64) -> u64 {
        self.freight.unasked.0.lock().values().map(|it| it - 1).fold(acknowledged, Ord::min)
    }

    /// Has the uploads of a manifest asked for, if it has waited. It is about to count as saved.
    pub(crate) fn question_if_late(&self, manifest: &Manifest) -> Result<()> {
        let is_late = |it: &Upload| {
            // Every read of a store for content only counts, so a wait within its bound is no reason.
            let bound = self.staleness_for(Size::of(it.id)).saturating_sub(self.staleness());
            self.wall().abs_diff(manifest.time) > QUEUE_SECONDS_MAX + bound.as_secs()
        };
        let uploads = manifest.facts.iter().filter_map(|fact| match fact {
            Fact::Upload(upload) if !upload.blobs.is_empty() => Some(upload),
            _ => None,
        });
        // An archive has checks of its own, and whoever forwards a manifest rescues its content.
        let is_save = manifest.author == self.me && manifest.closing.is_none();
        let is_due = |it: &&Upload| is_save && (is_late(it) || it.epochs != [self.top().id()]);
        let due = Vec::from_iter(uploads.filter(is_due).map(|upload| upload.id));
        self.question(due.clone(), Batch::new())?;
        self.freight.unasked.0.lock().extend(due.into_iter().map(|it| (it, manifest.sequence)));
        Ok(())
    }

    /// Notes that uploads are to be asked for, along with other `rows`.
    pub(super) fn question(
        &self,
        uploads: impl IntoIterator<Item = UploadId>,
        mut rows: Batch,
    ) -> Result<()> {
        rows.extend(uploads.into_iter().map(|it| (Table::Unvouched.key(it).0, Some(encode(&it)))));
        if !rows.is_empty() {
            self.db.write(rows, true)?;
            self.reach.wake_duties();
        }
        Ok(())
    }

    /// Asks for the uploads in question that `is_due` accepts. What is gone is noted as lost, and put back
    /// from this device's files. One about which a store that is out has yet to answer stays in question.
    #[boxed]
    pub(crate) async fn vouch(&self, is_due: &(dyn Fn(&UploadId) -> bool + Sync)) -> Result<()> {
        let mut awaited = Vec::from_iter(self.freight.unasked.0.lock().keys().copied());
        awaited.retain(is_due);
        let all = tables::values::<UploadId>(&self.db, Table::Unvouched.key(()));
        let due = all.collect::<Result<Vec<_>>>()?.into_iter().filter(is_due);
        let asks = Vec::from_iter(due).into_iter().map(|upload| self.ask_for_upload(upload));
        let (lost, answered): (Vec<_>, Vec<_>) =
            try_concurrently(LOOKS_AT_ONCE, asks).boxed().await?.into_iter().unzip();
        let restored = self.restore_blobs(&mut BTreeSet::from_iter(lost.concat())).await;
        let rows = answered.into_iter().flatten().map(|it| (Table::Unvouched.key(it).0, None));
        let rows = Batch::from_iter(rows);
        if !rows.is_empty() {
            self.db.write(rows, false)?;
        }
        if !awaited.is_empty() {
            self.freight.unasked.0.lock().retain(|it, _| !awaited.contains(it));
            self.reach.announce_change();
        }
        restored.map(drop).or_else(Error::unless_transient)
    }

    /// Returns the lost blobs that a common copy would mend, and the upload if no answer is outstanding.
    #[boxed]
    async fn ask_for_upload(&self, id: UploadId) -> Result<(Vec<BlobId>, Option<UploadId>)> {
        let row = &self.upload_row(id)?;
        let mut doubted = self.with(|state| state.blobs_told_lost(row));
        let others = row.blobs().filter(|it| row.is_wanted(it.index) && !doubted.contains(it));
        let others = Vec::from_iter(others);
        doubted.extend(self.unshown(row, others).await?);
        // That search notes what it finds.
        let searches = doubted.into_iter().map(|blob| async move {
            (blob, self.get_anywhere(row.clone(), blob).await.map(drop))
        });
        let (mut lost, mut answered) = (Vec::new(), Some(id));
        for (blob, found) in concurrently(LOOKS_AT_ONCE, searches).boxed().await {
            match found {
                Ok(()) => {}
                Err(Error::Missing) => lost.extend(row.vaulted().is_none().then_some(blob)),
                Err(error) if error.is_transient() => answered = None,
                Err(error) => return Err(error),
            }
        }
        Ok((lost, answered))
    }

    /// Whether one of these blobs of an upload that has yet to be signed is in no store.
    #[boxed]
    pub(super) async fn lacks_any_of(&self, upload: &Upload, blobs: Vec<BlobId>) -> Result<bool> {
        let row = &UploadRow::of(upload);
        let doubted = self.unshown(row, blobs).await?.into_iter();
        let searches = doubted.map(|blob| async move { self.get_blob(row, blob).await.map(drop) });
        match try_concurrently(LOOKS_AT_ONCE, searches).boxed().await {
            Err(Error::Missing) => Ok(true),
            found => found.map(|_| false),
        }
    }

    /// Those of these blobs of which no epoch shows enough pieces at once. It fetches none whole. One that
    /// shows fewer than a save needs is noted, so that the rest are made.
    async fn unshown(&self, row: &UploadRow, blobs: Vec<BlobId>) -> Result<Vec<BlobId>> {
        let looks = blobs.into_iter().map(|blob| async move {
            let mut is_readable = false;
            for epoch in self.with(|state| state.holders(row)) {
                let layout = Layout::new(&self.stratum(epoch), blob);
                let (ranks, mut shown) = (self.ranks_to_try(&layout), 0);
                let quorum = layout.scheme.quorum.min(ranks.len()).max(layout.scheme.needed);
                for rank in ranks {
                    let look =
                        self.reach.holds(layout.stores[rank], layout.name(), Traffic::Content);
                    let answer = self.clock().timeout(self.reach.lease_length(), look).await;
                    shown += usize::from(answer == Some(Ok(true)));
                    if shown == quorum {
                        return Ok(None);
                    }
                }
                is_readable |= shown >= layout.scheme.needed;
            }
            self.note_shortfalls(is_readable.then_some(Shortfall::Blob(blob)))?;
            Ok((!is_readable).then_some(blob))
        });
        Ok(try_concurrently(LOOKS_AT_ONCE, looks).boxed().await?.into_iter().flatten().collect())
    }
}
