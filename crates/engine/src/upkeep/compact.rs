//! Compaction. Its safety uses no timer.
//!
//! A version is garbage once it is past the history period and every device that can still write
//! has said that it saw it superseded. A writer reuses chunks only from versions that it sees live,
//! so garbage stays garbage, and a compactor may pause anywhere.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    DeviceId, DocId, StoreId,
    document::{BlobId, UploadId},
    enrolment::Role,
    epoch::EpochId,
    layout::Layout,
    manifest::{Fact, Vector},
};

use super::{
    Next,
    census::{Census, Document, Overdue},
    repack::sparse_blobs,
};
use crate::{
    Compaction, Error, Result, Safeguard, Space, Traffic,
    logs::Draft,
    state::{
        State,
        calendar::Reading,
        catalogue::{ReplacedRow, VersionRow},
        uploads::{self, UploadRow},
    },
    status::PROMISE,
    tables::{self, Key, Table},
    tasks::try_concurrently,
};

const DAY_SECONDS: u64 = 24 * 3600;
/// How often a running device looks whether a view or a compaction is due.
const SCHEDULE_PAUSE: Duration = Duration::from_secs(1800);
const VERSIONS_PER_MANIFEST: usize = 100_000;
const BLOBS_PER_MANIFEST: usize = 4096;
const DELETIONS_AT_ONCE: usize = 64;
/// Beyond this many dropped versions, a rotation to rewrite the archive pays off.
const DROPS_WORTH_TRIMMING: u64 = 2000;
/// So does one to archive the logs, beyond this many entries and some for each device that it must
/// reach. Until then each entry is an object, and a request for whoever joins.
const ENTRIES_WORTH_ARCHIVING: u64 = 1000;
const ENTRIES_PER_DEVICE: u64 = 8;

/// Stands for the time of the latest compaction, while that has deleted more than it has published.
const UNFINISHED: u64 = 0;
/// How soon that is tried again.
const UNFINISHED_PAUSE: Duration = Duration::from_secs(15);

/// What is garbage at one moment.
struct Survey {
    top: EpochId,
    seen: Vector,
    /// The uploads that nobody adds to, and that no archive needs.
    uploads: Vec<UploadRow>,
    census: Census,
}

impl Survey {
    /// The manifests that drop the garbage, each with the number of its versions.
    fn drops(&self) -> impl Iterator<Item = (Draft, u64)> {
        self.census.garbage.chunks(VERSIONS_PER_MANIFEST).map(|batch| {
            let versions = batch.iter().map(|version| (version.doc, version.id)).collect();
            let drop = Fact::Drop { versions, seen: self.seen.clone() };
            (Draft::from(vec![drop]), batch.len() as u64)
        })
    }

    fn unneeded_blobs(&self) -> Vec<(&UploadRow, BlobId)> {
        let blobs = self.uploads.iter().flat_map(|row| row.blobs().map(move |blob| (row, blob)));
        let is_unneeded = |(row, blob): &(&UploadRow, BlobId)| {
            !self.census.needed.contains_key(blob) && !row.freed.contains_key(&blob.index)
        };
        blobs.filter(is_unneeded).collect()
    }
}

impl Space {
    /// Frees what is past the history period and that no unrevoked device can still need, and reaps
    /// crashed uploads. Only an admin frees: a writer says what it no longer needs, and stops there.
    pub async fn compact(&self) -> Result<Compaction> {
        let _alone = self.duties.compacting.lock().await;
        self.abandon_uploads()?;
        let (mut result, mut relieved) = (Compaction::default(), BTreeSet::new());
        while let Err(error) = self.compact_in_order(&mut result).await {
            let Some(store) = self.full_store(&error).filter(|it| relieved.insert(*it)) else {
                return Err(error);
            };
            self.reach.rare("a full store was compacted");
            self.make_room(store, &mut result).await?;
        }
        Ok(Compaction { held: self.held_garbage()?, ..result })
    }

    /// The devices that have not seen some garbage superseded, with the bytes that each holds back.
    pub fn held_garbage(&self) -> Result<Vec<(DeviceId, u64)>> {
        let (cutoff, mut replaced) = (self.history_cutoff(), Vector::new());
        for author in self.heads().into_keys() {
            for row in tables::values::<ReplacedRow>(&self.db, Table::Replaced.key(author)) {
                replaced.extend(
                    Some(row?).filter(|it| it.seen_at <= cutoff).map(|it| (author, it.sequence)),
                );
            }
        }
        // The catalogue is read only if some device is behind.
        let (mut overdue, mut held) = (None, Vec::new());
        for device in self.viewers().into_iter().filter(|_| !replaced.is_empty()) {
            let view = self.view_of(device)?;
            if replaced.iter().all(|(author, sequence)| view.get(author) >= Some(sequence)) {
                continue;
            }
            let overdue = match &mut overdue {
                Some(overdue) => overdue,
                None => overdue.insert(self.overdue(cutoff)?),
            };
            held.extend(Some((device, overdue.held_by(&view))).filter(|(_, bytes)| *bytes > 0));
        }
        Ok(held)
    }

    /// Publishes what a compaction has deleted from full stores, as soon as they take puts.
    pub(crate) async fn finish_compaction(&self) -> Result<Next> {
        let is_due =
            |state: &State| state.local.compacted_at == UNFINISHED && state.is_acting_admin();
        if !self.with(is_due) {
            return Ok(Next::Idle);
        }
        let _alone = self.duties.compacting.lock().await;
        if !self.with(is_due) {
            return Ok(Next::Idle);
        }
        match self.compact_in_order(&mut Compaction::default()).await {
            Err(error) if error.is_transient() => Ok(Next::After(UNFINISHED_PAUSE)),
            outcome => outcome.map(|()| Next::Idle),
        }
    }

    /// Asks for a rotation if this is an admin and the logs have grown long.
    pub(super) fn archive_long_logs(&self) -> Result<()> {
        let is_due = |state: &State| {
            state.is_acting_admin() && state.standing.is_settled() && state.has_long_logs()
        };
        if let Some(top) = self.with(|state| is_due(state).then(|| state.standing.top.id())) {
            self.edit_local(|local| local.rotate_from = Some(top))?;
        }
        Ok(())
    }

    /// Says what goes before deleting it, and adds what it does to `result`.
    async fn compact_in_order(&self, result: &mut Compaction) -> Result<()> {
        self.settle().await?;
        self.refresh().await?;
        if self.with(|state| state.role(self.me)) < Role::Writer {
            return Err(Error::Forbidden("a read-only device cannot compact"));
        }
        self.publish_view().await?;
        if !self.abandoned_reservations()?.is_empty() {
            self.publish(Draft::default()).await?;
        }
        if self.with(|state| state.role(self.me)) < Role::Admin {
            return Ok(());
        }
        self.close_older_epochs().await?;
        let survey = self.survey(self.view_of(self.me)?)?;
        for (draft, versions) in survey.drops() {
            let count = |_: &mut _, _: &mut _| {
                result.versions_dropped += versions;
                Ok(())
            };
            self.publish_with(|_| Ok(draft), count).await?;
        }
        for batch in survey.unneeded_blobs().chunks(BLOBS_PER_MANIFEST) {
            self.delete_blobs(batch, None, result).await?;
            self.publish_freed(batch, survey.top).await?;
            for size in batch.iter().filter_map(|(row, blob)| row.blob_size(blob.index)) {
                result.add_blob(size);
            }
        }
        self.free_vaulted().await?;
        match self.repack(&sparse_blobs(&survey.uploads, &survey.census)).await {
            // What was freed may not be enough to make room for that.
            Err(error) if error.is_full() => {}
            repacked => result.files_repacked += repacked?,
        }
        self.archive_long_logs()?;
        self.update(|state, update| {
            let (wall, is_admin) = (update.wall, state.is_acting_admin());
            state.edit_local(update, |local| {
                local.compacted_at = wall;
                local.trim |= is_admin && result.versions_dropped > 0;
                if is_admin && result.versions_dropped > DROPS_WORTH_TRIMMING {
                    local.rotate_from = Some(survey.top);
                }
            });
            Ok(())
        })
    }

    /// The store whose want of room has caused an error.
    fn full_store(&self, error: &Error) -> Option<StoreId> {
        let Error::Unavailable { url, .. } = error else { return None };
        let named = self.stores().into_iter().find(|store| store.url == *url);
        named.filter(|_| error.is_full()).map(|store| store.id)
    }

    /// Deletes garbage from one store that has no room to be told of it first. The drop is queued
    /// before, so it is saved as soon as the stores take a put, whatever has happened by then. Until
    /// then the other stores keep their copies.
    async fn make_room(&self, store: StoreId, result: &mut Compaction) -> Result<()> {
        self.settle().await?;
        self.catch_up().await?;
        let mut abandoned = Vec::new();
        for id in self.abandoned_reservations()? {
            abandoned.extend(tables::get::<UploadRow>(&*self.db, &Table::Upload.key(id))?);
        }
        // One may have been finished just as the list was read.
        abandoned.retain(|row| row.complete.is_none());
        let blobs = abandoned.iter().flat_map(|row| row.blobs().map(move |blob| (row, blob)));
        self.delete_blobs(&Vec::from_iter(blobs), Some(store), result).await?;
        if self.with(|state| state.role(self.me)) < Role::Admin {
            return Ok(());
        }
        // This device needs no published view to know what it will not build on.
        let view = if self.claims.is_reusing() { self.view_of(self.me)? } else { self.heads() };
        let survey = self.survey(view)?;
        for (draft, versions) in survey.drops() {
            let note = |state: &mut State, update: &mut _| {
                state.edit_local(update, |local| {
                    (local.compacted_at, local.trim) = (UNFINISHED, true)
                });
                Ok(())
            };
            self.enqueue(|_| Ok(draft), note).await?;
            result.versions_dropped += versions;
        }
        let garbage = survey.unneeded_blobs();
        self.delete_blobs(&garbage, Some(store), result).await?;
        self.make_room_in_vaults(&garbage, store).await
    }

    /// Finds the garbage, given this device's own view.
    fn survey(&self, own_view: Vector) -> Result<Survey> {
        // These are read before the catalogue, so nothing that arrives during the pass is a candidate.
        let drop_seen = || {
            Ok::<Vector, Error>(
                tables::get(&*self.db, &Table::DropSeen.key(()))?.unwrap_or_default(),
            )
        };
        let (others_saw, floor) = (drop_seen()?, self.common_view(own_view)?);
        let (top, seen) = (self.top().id(), self.heads());
        let mut uploads = Vec::new();
        for row in uploads::stored(&self.db) {
            let row = row?;
            let orphaned =
                row.reserved.is_some_and(|(owner, ..)| self.with(|state| state.is_gone(owner)));
            if (row.complete.is_some() || row.released || orphaned)
                && row.freed.len() < row.blobs().count()
            {
                uploads.push(row);
            }
        }
        let archived = self
            .with(|state| state.check_compactable(&others_saw).map(|()| state.archive_uploads()))?;
        uploads.retain(|row| !archived.contains(&row.id));
        let (mut census, cutoff) = (Census::default(), self.history_cutoff());
        for document in self.documents(Table::Version.key(())) {
            census.count(&document?, &floor, cutoff);
        }
        if drop_seen()? != others_saw {
            return Err(Error::Waiting("another device is compacting"));
        }
        Ok(Survey { top, seen, uploads, census })
    }

    /// Publishes this device's view daily, and compacts daily if it is an admin.
    pub(crate) async fn compact_on_schedule(&self) -> Result<Next> {
        self.clock().sleep(SCHEDULE_PAUSE / 2 + self.clock().jitter(SCHEDULE_PAUSE)).await;
        // With the stores in reach, a file that is still there would be on its way again.
        if self.reader.covered().is_some_and(|covered| self.now() < covered + PROMISE)
            && !self.claims.is_reusing()
        {
            self.abandon_uploads()?;
        }
        let is_due = |last: u64| self.wall().abs_diff(last) >= DAY_SECONDS;
        let (viewed_at, compacted_at) =
            self.with(|state| (state.local.viewed_at, state.local.compacted_at));
        if self.with(State::is_acting_admin) && is_due(compacted_at) {
            self.compact().await?;
        } else if is_due(viewed_at) || self.has_unstated_holdings()? {
            self.publish_view().await?;
        }
        Ok(Next::Again)
    }

    /// Deletes blobs, and adds to `result` those of unfinished uploads that were there. No record
    /// gives their sizes. Those of finished uploads can go from `only` one store.
    async fn delete_blobs(
        &self,
        blobs: &[(&UploadRow, BlobId)],
        only: Option<StoreId>,
        result: &mut Compaction,
    ) -> Result<()> {
        let holders = |row| self.with(|state| state.holders(row));
        let sites = blobs
            .iter()
            .flat_map(|(row, blob)| holders(row).into_iter().map(move |it| (*row, *blob, it)));
        let deletions = sites.map(|(row, blob, epoch)| async move {
            let layout = Layout::new(&self.stratum(epoch), blob);
            let mut stores = layout.stores.clone();
            let found = match row.complete {
                None => self.stored_size(&layout, row, blob).await,
                Some(_) => {
                    stores.retain(|store| only.is_none_or(|only| only == *store));
                    None
                }
            };
            self.reach.delete_all(&stores, layout.name(), Traffic::Move).await.map(|()| found)
        });
        let found = try_concurrently(DELETIONS_AT_ONCE, deletions).await?;
        found.into_iter().flatten().for_each(|size| result.add_blob(size));
        Ok(())
    }

    /// The size of a blob of an unfinished upload, if a store has it. Only the last can be short.
    async fn stored_size(&self, layout: &Layout, row: &UploadRow, blob: BlobId) -> Option<u64> {
        let is_last = row.reserved.is_some_and(|(_, blobs, _)| blobs == blob.index + 1);
        for store in self.reach.existing(&layout.stores) {
            if is_last {
                let piece =
                    self.reach.get(store, layout.name(), layout.piece_bytes_max(), Traffic::Move);
                if let Ok(Some(piece)) = piece.await {
                    return Some(
                        (piece.len() * layout.scheme.needed).min(row.id.blob_size()) as u64
                    );
                }
            } else if self.reach.holds(store, layout.name(), Traffic::Move).await == Ok(true) {
                return Some(row.id.blob_size() as u64);
            }
        }
        None
    }

    /// Says that blobs are deleted. If the epoch has changed, a move may have copied them first, and a
    /// later compaction deletes them again.
    async fn publish_freed(&self, blobs: &[(&UploadRow, BlobId)], epoch: EpochId) -> Result<()> {
        let mut freed: BTreeMap<UploadId, Vec<u32>> = BTreeMap::new();
        blobs.iter().for_each(|(_, blob)| freed.entry(blob.upload).or_default().push(blob.index));
        let draft = |state: &State| match state.standing.top.id() == epoch {
            true => Ok(Draft::from(Vec::from_iter(
                freed.into_iter().map(|(upload, blobs)| Fact::Freed { upload, blobs, epoch }),
            ))),
            false => Err(Error::Waiting("the keys changed during compaction")),
        };
        self.publish_with(draft, |_, _| Ok(())).await
    }

    /// The devices whose views count: all that may yet add a manifest.
    fn viewers(&self) -> Vec<DeviceId> {
        self.with(|state| {
            state.roster.devices.keys().copied().filter(|id| !state.is_gone(*id)).collect()
        })
    }

    /// What every such device has seen, as far as the stores hold it.
    fn common_view(&self, own_view: Vector) -> Result<Vector> {
        let mut floor = self.heads();
        floor.insert(self.me, self.with(|state| state.chains.surely_saved()));
        for device in self.viewers().into_iter().filter(|_| self.keeps(Safeguard::ViewPins)) {
            let view = if device == self.me { own_view.clone() } else { self.view_of(device)? };
            floor.iter_mut().for_each(|(author, seen)| {
                *seen = view.get(author).copied().unwrap_or(0).min(*seen)
            });
        }
        Ok(floor)
    }

    /// What was superseded by this time is past the history period.
    fn history_cutoff(&self) -> u64 {
        let now = Reading::of(self.clock());
        self.with(|state| state.calendar.cutoff(now, state.standing.top.settings.history))
    }

    fn overdue(&self, cutoff: u64) -> Result<Overdue> {
        let mut overdue = Overdue::default();
        for document in self.documents(Table::Version.key(())) {
            overdue.count(&document?, cutoff);
        }
        Ok(overdue)
    }

    /// One document's kept versions.
    pub(super) fn document(&self, doc: DocId) -> Result<Document> {
        Ok(self.documents(Table::Version.key(doc)).next().transpose()?.unwrap_or_default())
    }

    /// The documents in a part of the version table, read a page at a time.
    pub(super) fn documents(&self, prefix: Key) -> impl Iterator<Item = Result<Document>> + use<> {
        let is_kept =
            |row: &Result<(_, VersionRow)>| !row.as_ref().is_ok_and(|it| it.1.body.is_none());
        let mut rows = self.version_rows(prefix).filter(is_kept).peekable();
        std::iter::from_fn(move || {
            Some(rows.next()?.map(|first| {
                let (doc, mut versions) = (first.0.doc, vec![first]);
                while let Some(Ok(next)) =
                    rows.next_if(|it| it.as_ref().is_ok_and(|it| it.0.doc == doc))
                {
                    versions.push(next);
                }
                versions.sort_by_key(|(_, row)| row.body.as_ref().map(|body| body.generation));
                versions
            }))
        })
    }
}

impl Compaction {
    fn add_blob(&mut self, size: u64) {
        (self.blobs_freed, self.bytes_freed) = (self.blobs_freed + 1, self.bytes_freed + size);
    }
}

impl State {
    /// Whether the open logs are worth archiving.
    pub(super) fn has_long_logs(&self) -> bool {
        let entries: u64 = self.chains.cursors.values().flat_map(Vector::values).sum();
        entries > ENTRIES_WORTH_ARCHIVING + ENTRIES_PER_DEVICE * self.roster.devices.len() as u64
    }

    /// Whether this device knows enough, and the blobs lie still enough, to delete any.
    fn check_compactable(&self, others_saw: &Vector) -> Result<()> {
        if !self.standing.is_settled() || self.owes_move() {
            return Err(Error::Waiting("a change of keys is under way; compact when it is done"));
        }
        // Another compactor may have dropped a version because it saw a later one reuse its chunks.
        if !self.chains.covers(others_saw) || !self.archive.unread.is_empty() {
            return Err(Error::Waiting("some of the other devices' changes are not visible yet"));
        }
        Ok(())
    }

    pub(crate) fn archive_uploads(&self) -> BTreeSet<UploadId> {
        let closings = || self.archive.current.values();
        let layers =
            closings().flat_map(|closing| &closing.layers).flat_map(|layer| &layer.uploads);
        layers
            .map(|upload| upload.id)
            .chain(closings().flat_map(|closing| closing.retired.clone()))
            .collect()
    }
}
