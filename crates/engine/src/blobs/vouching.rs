//! Asking for an upload's blobs when the stores' acknowledgements may no longer stand.
//!
//! Refills and checks pass an unfinished upload over. So a save that has waited, or outlasted a change of
//! keys, asks before it is signed, and a manifest that has waited asks before it counts as saved. So does a
//! device that hears of [another's loss](super::told).

use std::{collections::BTreeSet, sync::Arc};

use cranny_format::{
    content_only::Size,
    document::{BlobId, Upload, UploadId},
    encode,
    layout::Layout,
    manifest::{Fact, Manifest},
};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use super::receipts::QUEUE_SECONDS_MAX;
use crate::{
    Batch, Error, Event, Result, Space, Traffic,
    leased::shortfalls::Shortfall,
    state::uploads::UploadRow,
    tables::{self, Table},
    tasks::{concurrently, try_concurrently},
};

const LOOKS_AT_ONCE: usize = 16;

/// How many pieces of a blob the stores show, in the epoch that has most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Shown {
    TooFewToRead,
    TooFewToSave,
    Enough,
}

/// What asking for an upload has found.
#[derive(Default)]
struct Answer {
    /// The lost blobs that a common copy would mend.
    lost: Vec<BlobId>,
    /// Why it is to be asked for again.
    outstanding: Option<Error>,
}

impl Space {
    /// Asks for the content of the queued manifests that have been put, unless a save is about to.
    #[boxed]
    pub async fn vouch_for_queue(&self) -> Result<()> {
        let mut due = BTreeSet::from_iter(self.unseen()?.into_iter().map(|(upload, _)| upload));
        due.retain(|upload| !self.claims.reserved.lock().contains(upload));
        if due.is_empty() { Ok(()) } else { self.vouch(&|it| due.contains(it)).await }
    }

    /// How much of this device's chain counts as saved, of so much that the stores have.
    pub(crate) fn vouched_part(&self, acknowledged: u64) -> u64 {
        let unseen = self.unseen().unwrap_or_default();
        unseen.into_iter().map(|(_, sequence)| sequence - 1).fold(acknowledged, Ord::min)
    }

    /// The uploads whose manifests do not count as saved yet, each with its sequence.
    pub(crate) fn unseen(&self) -> Result<Vec<(UploadId, u64)>> {
        tables::values(&self.db, Table::Unseen.key(())).collect()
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
        let uploads = Vec::from_iter(uploads.filter(|_| is_save));
        let have_failed = self.have_stores_failed_under(&uploads);
        let mut due = Vec::new();
        for upload in uploads {
            let is_held_up = have_failed || is_late(upload);
            if is_held_up {
                self.distrust_caches(upload.id);
            }
            due.extend((is_held_up || upload.epochs != [self.top().id()]).then_some(upload.id));
        }
        let row =
            |id: &UploadId| (Table::Unseen.key(*id).0, Some(encode(&(id, manifest.sequence))));
        self.question(due.clone(), due.iter().map(row).collect())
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
    /// It fails if that keeps a manifest from counting.
    #[boxed]
    pub(crate) async fn vouch(&self, is_due: &(dyn Fn(&UploadId) -> bool + Sync)) -> Result<()> {
        let all = tables::values::<UploadId>(&self.db, Table::Unvouched.key(()));
        let due = Vec::from_iter(all.collect::<Result<Vec<_>>>()?.into_iter().filter(is_due));
        let asks = due.clone().into_iter().map(|upload| async move {
            self.ask_for_upload(upload).await.map(|answer| (upload, answer))
        });
        let answers = try_concurrently(LOOKS_AT_ONCE, asks).boxed().await?;
        let mut lost = BTreeSet::from_iter(answers.iter().flat_map(|(_, it)| it.lost.clone()));
        let restored = self.restore_blobs(&mut lost).await.map(drop);
        let (mut rows, mut counted, mut has_counted) = (Batch::new(), Ok(()), false);
        for (upload, answer) in answers {
            let is_unmended = answer.lost.iter().any(|blob| lost.contains(blob));
            let is_awaited = tables::any(&*self.db, &Table::Unseen.key(upload))?;
            match answer.outstanding.or(restored.clone().err().filter(|_| is_unmended)) {
                Some(error) if is_awaited => counted = Err(error),
                Some(_) => {}
                None => {
                    has_counted |= is_awaited;
                    rows.extend(
                        [Table::Unvouched, Table::Unseen].map(|it| (it.key(upload).0, None)),
                    );
                }
            }
        }
        if !rows.is_empty() {
            self.db.write(rows, has_counted)?;
        }
        if has_counted {
            self.reach.emit(Event::StatusChanged);
        }
        restored.or_else(Error::unless_transient).and(counted)
    }

    #[boxed]
    async fn ask_for_upload(&self, id: UploadId) -> Result<Answer> {
        self.outlast_caches(id).await;
        let row = &self.upload_row(id)?;
        let told = self.with(|state| state.blobs_told_lost(row));
        let others = row.blobs().filter(|it| row.is_wanted(it.index) && !told.contains(it));
        let others = self.short_of_pieces(row, Vec::from_iter(others)).await;
        let doubted = told.into_iter().map(|blob| (blob, Shown::TooFewToRead)).chain(others);
        let searches = Vec::from_iter(doubted).into_iter().map(|(blob, shown)| async move {
            let found = match shown {
                // That search notes what it finds.
                Shown::TooFewToRead => self.get_anywhere(row.clone(), blob).await.map(drop),
                _ => self.add_pieces(row.clone(), blob).await,
            };
            (blob, found)
        });
        let mut answer = Answer::default();
        for (blob, found) in concurrently(LOOKS_AT_ONCE, searches).boxed().await {
            match found {
                Ok(()) => {}
                Err(Error::Missing) => answer.lost.extend(row.vaulted().is_none().then_some(blob)),
                Err(error) if error.is_transient() => answer.outstanding = Some(error),
                Err(error) => return Err(error),
            }
        }
        Ok(answer)
    }

    /// Gives a blob the pieces that it lacks. Those that a store or a move holds up are made later.
    async fn add_pieces(&self, row: Arc<UploadRow>, blob: BlobId) -> Result<()> {
        let (check, lost) = self.check_blob(row, blob, None, true).await?;
        let is_short = lost.is_some() || check.unchecked > 0 || check.repaired < check.bad_copies;
        self.note_shortfalls(is_short.then_some(Shortfall::Blob(blob)))
    }

    /// Whether one of these blobs of an upload that has yet to be signed is in no store.
    #[boxed]
    pub(super) async fn lacks_any_of(&self, upload: &Upload, blobs: Vec<BlobId>) -> Result<bool> {
        let row = &UploadRow::of(upload);
        let mut doubted = self.short_of_pieces(row, blobs).await;
        // Those get the rest once they are on record.
        let thin = Vec::from_iter(doubted.extract_if(.., |it| it.1 == Shown::TooFewToSave));
        self.note_shortfalls(thin.into_iter().map(|(blob, _)| Shortfall::Blob(blob)))?;
        let searches = doubted
            .into_iter()
            .map(|(blob, _)| async move { self.get_blob(row, blob).await.map(drop) });
        match try_concurrently(LOOKS_AT_ONCE, searches).boxed().await {
            Err(Error::Missing) => Ok(true),
            found => found.map(|_| false),
        }
    }

    /// Those of these blobs of which no epoch shows as many pieces as a read needs.
    pub(super) async fn unreadable_of(&self, row: &UploadRow, blobs: Vec<BlobId>) -> Vec<BlobId> {
        let short = self.short_of_pieces(row, blobs).await.into_iter();
        short.filter(|it| it.1 == Shown::TooFewToRead).map(|(blob, _)| blob).collect()
    }

    /// Those of these blobs of which no epoch shows enough pieces at once. It fetches none whole.
    async fn short_of_pieces(&self, row: &UploadRow, blobs: Vec<BlobId>) -> Vec<(BlobId, Shown)> {
        let looks = blobs.into_iter().map(|blob| async move {
            let mut most = Shown::TooFewToRead;
            for epoch in self.with(|state| state.holders(row)) {
                most = most.max(self.shown_of(&Layout::new(&self.stratum(epoch), blob)).await);
                if most == Shown::Enough {
                    return None;
                }
            }
            Some((blob, most))
        });
        concurrently(LOOKS_AT_ONCE, looks).boxed().await.into_iter().flatten().collect()
    }

    /// A store that is slow makes way for the next. Its answer is waited for if that could be enough, since
    /// the blob would otherwise be fetched whole, over the same slow link.
    async fn shown_of(&self, layout: &Layout) -> Shown {
        let (ranks, needed) = (self.ranks_to_try(layout), layout.scheme.needed);
        let quorum = layout.scheme.quorum.min(ranks.len()).max(needed);
        let mut unasked = ranks.into_iter().map(|rank| layout.stores[rank]);
        let (mut looks, mut awaited, mut shown) = (FuturesUnordered::new(), BTreeSet::new(), 0);
        while shown < quorum {
            if let Some(store) = unasked.next() {
                let look = self.reach.holds(store, layout.name(), Traffic::Content);
                looks.push(look.map(move |answer| (store, answer)));
                awaited.insert(store);
            } else {
                let may_count =
                    awaited.iter().filter(|it| shown < needed || !self.reach.seems_out(**it));
                if shown + may_count.count() < quorum {
                    return if shown < needed { Shown::TooFewToRead } else { Shown::TooFewToSave };
                }
            }
            let next = self.clock().timeout(self.reach.lease_length(), looks.next()).await;
            if let Some((store, answer)) = next.flatten() {
                awaited.remove(&store);
                shown += usize::from(answer == Ok(true));
            }
        }
        Shown::Enough
    }
}
