//! Compaction. Its safety uses no timer.
//!
//! A version is garbage once it is past the history period and every device that can still write
//! has said that it saw it superseded. A writer reuses chunks only from versions that it sees live,
//! so garbage stays garbage, and a compactor may pause anywhere.
//!
//! A change of keys may need the room, so garbage is dropped and deleted during one too. Only the word
//! that it is freed waits for the end, since a move may copy it meanwhile.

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
    census::{Census, Document, Overdue},
    repack::sparse_blobs,
};
use crate::{
    Compaction, Error, Result, Safeguard, Space, Traffic,
    blobs::Ground,
    logs::Draft,
    promise::PROMISE,
    reach::Need,
    state::{
        State, bundles,
        catalogue::{ReplacedRow, VersionRow, redate_end},
        drops,
        uploads::{self, UploadRow},
    },
    tables::{self, Key, Table},
    tasks::{Next, try_concurrently},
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

const KEYS_CHANGED: Error = Error::Waiting("the keys changed during compaction");

/// What one compaction has found out and done, over all its tries.
#[derive(Default)]
struct Run {
    /// The devices that were cut off before its last reading of their logs. Their views hold nothing back.
    silenced: BTreeSet<DeviceId>,
    /// Whether an earlier compaction has deleted blobs of which no record tells yet.
    follows_unfinished: bool,
    /// Whether it has met a full store. A repack frees nothing for a history period.
    lacks_room: bool,
    versions_dropped: u64,
    files_repacked: u64,
    /// The size of each blob that it has deleted.
    deleted: BTreeMap<BlobId, u64>,
}

/// What is garbage at one moment.
struct Survey {
    top: EpochId,
    /// Whether no change of keys is under way.
    is_still: bool,
    seen: Vector,
    /// The uploads that nobody adds to, and that no archive needs.
    uploads: Vec<UploadRow>,
    census: Census,
}

/// A survey's word that some blobs are garbage, and what that rests on.
pub(crate) struct Verdict {
    top: EpochId,
    /// How much of this device's chain must be saved. A full store loses garbage before the drops are.
    sequence: u64,
}

impl Verdict {
    /// Succeeds if the survey's drops count for every reader. Under later keys they might not.
    pub fn check(&self, state: &State) -> Result<()> {
        let counts = state.standing.top.id() == self.top
            && state.role(state.me) == Role::Admin
            && state.chains.saved >= self.sequence;
        counts.then_some(()).ok_or(KEYS_CHANGED)
    }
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
    #[boxed]
    pub async fn compact(&self) -> Result<Compaction> {
        let _alone = self.duties.compacting.lock().await;
        self.abandon_uploads()?;
        self.redate_the_future()?;
        let silenced = self.hear_cut_devices_out().await;
        let follows_unfinished = self.with(|state| state.local.compacted_at == UNFINISHED);
        let mut run = Run { silenced, follows_unfinished, ..Run::default() };
        let mut relieved = BTreeSet::new();
        while let Err(error) = self.compact_in_order(&mut run).await {
            let Some(store) = self.full_store(&error).filter(|it| relieved.insert(*it)) else {
                return Err(error);
            };
            self.reach.rare("a full store was compacted");
            run.lacks_room = true;
            self.make_room(store, &mut run).await?;
        }
        Ok(Compaction {
            versions_dropped: run.versions_dropped,
            blobs_freed: run.deleted.len() as u64,
            bytes_freed: run.deleted.values().sum(),
            files_repacked: run.files_repacked,
            held: self.held_garbage()?,
        })
    }

    /// Begins the history period now for the versions whose end was dated by a clock that was ahead.
    fn redate_the_future(&self) -> Result<()> {
        let (wall, mut ahead) = (self.wall(), Vec::new());
        for row in self.version_rows(Table::Version.key(())) {
            let (version, row) = row?;
            ahead.extend(row.superseded.filter(|by| by.seen_at > wall).map(|_| version));
        }
        ahead.chunks(VERSIONS_PER_MANIFEST).try_for_each(|batch| {
            self.update(|_, update| batch.iter().try_for_each(|it| redate_end(update, *it)))
        })
    }

    /// Reads on every home store the last words of the devices that this one has cut off and no
    /// closing has yet shut out, and returns those devices. The closing may need the room that they hold.
    async fn hear_cut_devices_out(&self) -> BTreeSet<DeviceId> {
        let mut cut = BTreeSet::from_iter(self.viewers());
        self.with(|state| cut.retain(|id| state.cut_reaches(*id, |cut| cut.quorum)));
        if cut.is_empty() {
            return cut;
        }
        self.clock().sleep(self.staleness()).await;
        let heard = async {
            self.catch_up_once().await?;
            self.scan_all(|state| state.logs_of(cut.iter().copied()), Need::All).await
        };
        if Box::pin(heard).await.is_ok() { cut } else { BTreeSet::new() }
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

    /// Whether a compaction is running on this device, or will go on by itself.
    pub fn is_compacting(&self) -> bool {
        self.with(|state| state.local.compacted_at == UNFINISHED && state.is_acting_admin())
            || self.duties.compacting.try_lock().is_err()
    }

    /// Publishes what a compaction has deleted, as soon as the stores take puts and the keys have changed.
    #[boxed]
    pub(crate) async fn finish_compaction(&self) -> Result<Next> {
        let is_due = |state: &State| {
            state.local.compacted_at == UNFINISHED && state.is_acting_admin() && state.is_still()
        };
        if !self.with(is_due) {
            return Ok(Next::Idle);
        }
        let _alone = self.duties.compacting.lock().await;
        if !self.with(is_due) {
            return Ok(Next::Idle);
        }
        match Box::pin(self.compact_in_order(&mut Run::default())).await {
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

    /// Says what goes before deleting it.
    async fn compact_in_order(&self, run: &mut Run) -> Result<()> {
        self.settle().await?;
        let closings = || self.with(|state| Vec::from_iter(state.archive.current.keys().copied()));
        let mut followed = closings();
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
        match self.close_older_epochs().await {
            Err(error) if error.is_full() => {}
            closed => closed?,
        }
        // An archive that an earlier release wrote anew can hold part of a manifest that came meanwhile.
        while std::mem::replace(&mut followed, closings()) != followed
            && self.keeps(Safeguard::LogsAfterArchive)
        {
            self.refresh().await?;
        }
        let survey = self.survey(self.view_of(self.me)?, &run.silenced)?;
        self.confirm_survey(&survey).await?;
        for (draft, versions) in survey.drops() {
            let count = |_: &mut _, _: &mut _| {
                run.versions_dropped += versions;
                Ok(())
            };
            self.publish_with(|_| Ok(draft), count).await?;
        }
        let unneeded = survey.unneeded_blobs();
        let sequence = self.with(|state| state.chains.get(self.me).head.sequence);
        let ground = Ground::Garbage(&Verdict { top: survey.top, sequence });
        self.flush().await?;
        if !survey.is_still {
            self.edit_local(|local| {
                local.compacted_at = UNFINISHED;
                local.trim |= run.versions_dropped > 0;
            })?;
            return self.delete_blobs(&unneeded, (None, ground), false, run).await;
        }
        for batch in unneeded.chunks(BLOBS_PER_MANIFEST) {
            self.delete_blobs(batch, (None, ground), true, run).await?;
            self.publish_freed(batch, survey.top).await?;
            let gone = batch.iter().filter(|(row, _)| !self.is_in_anothers_vault(row));
            let sizes = gone.map(|(row, blob)| Some((*blob, row.blob_size(blob.index)?)));
            run.deleted.extend(sizes.flatten());
        }
        self.free_vaulted().await?;
        let mut sparse = sparse_blobs(&survey.uploads, &survey.census);
        sparse.retain(|_| !run.lacks_room);
        match self.repack(&sparse).await {
            // What was freed may not be enough to make room for that.
            Err(error) if error.is_full() => {}
            repacked => run.files_repacked += repacked?,
        }
        self.archive_long_logs()?;
        self.update(|state, update| {
            let (wall, is_admin) = (update.wall, state.is_acting_admin());
            state.edit_local(update, |local| {
                local.compacted_at = wall;
                local.trim |= is_admin && run.versions_dropped > 0;
                if is_admin && run.versions_dropped > DROPS_WORTH_TRIMMING {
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
    async fn make_room(&self, store: StoreId, run: &mut Run) -> Result<()> {
        self.settle().await?;
        self.catch_up().await?;
        let mut abandoned = Vec::new();
        for id in self.abandoned_reservations()? {
            abandoned.extend(tables::get::<UploadRow>(&*self.db, &Table::Upload.key(id))?);
        }
        // One may have been finished just as the list was read.
        abandoned.retain(|row| row.complete.is_none());
        let blobs = abandoned.iter().flat_map(|row| row.blobs().map(move |blob| (row, blob)));
        self.delete_blobs(&Vec::from_iter(blobs), (Some(store), Ground::Vain), false, run).await?;
        if self.with(|state| state.role(self.me)) < Role::Admin {
            return Ok(());
        }
        self.rule_on_vaulted(None).await?;
        // This device needs no published view to know what it will not build on.
        let view = self.unsaid_view()?;
        let survey = self.survey(view, &run.silenced)?;
        self.confirm_survey(&survey).await?;
        for (draft, versions) in survey.drops() {
            let note = |state: &mut State, update: &mut _| {
                state.edit_local(update, |local| {
                    (local.compacted_at, local.trim) = (UNFINISHED, true)
                });
                Ok(())
            };
            self.enqueue(|_| Ok(draft), note).await?;
            run.versions_dropped += versions;
        }
        let garbage = survey.unneeded_blobs();
        let ground = Ground::Garbage(&Verdict { top: survey.top, sequence: 0 });
        self.delete_blobs(&garbage, (Some(store), ground), survey.is_still, run).await?;
        self.make_room_in_vaults(&garbage, store, ground).await
    }

    /// Waits until no copy of this device can overwrite the entries that made some versions garbage.
    async fn confirm_survey(&self, survey: &Survey) -> Result<()> {
        if survey.census.garbage.is_empty() {
            return Ok(());
        }
        self.outlast_twins_up_to(self.with(|state| state.chains.get(self.me).wrote)).await
    }

    /// Finds the garbage, given this device's own view.
    fn survey(&self, own_view: Vector, silenced: &BTreeSet<DeviceId>) -> Result<Survey> {
        // These are read before the catalogue, so nothing that arrives during the pass is a candidate.
        let drop_seen = || {
            Ok::<Vector, Error>(
                tables::get(&*self.db, &Table::DropSeen.key(()))?.unwrap_or_default(),
            )
        };
        let (others_saw, floor) = (drop_seen()?, self.common_view(own_view, silenced)?);
        let (top, seen) = (self.top().id(), self.heads());
        let was_still = self.with(State::is_still);
        let mut uploads = Vec::new();
        for row in uploads::stored(&self.db) {
            let row = row?;
            // Until the move is over, a manifest that the closing missed may still finish one.
            let orphaned = was_still
                && row.reserved.is_some_and(|(owner, ..)| self.with(|state| state.is_gone(owner)));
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
        // A pin is in its author's chain before any view that lets go of its version.
        let linked = self.linked_versions();
        for document in self.documents(Table::Version.key(())) {
            census.count(&document?, &floor, cutoff, &linked);
        }
        if !self.with(State::kept_vaults).is_empty() {
            for row in drops::set_aside(&self.db) {
                let (_, ended_at, row) = row?;
                census.pin(self.blobs_of(&row)?.into_iter().filter(|_| ended_at > cutoff));
            }
            census.pin(self.spared_blobs()?.1);
        }
        census.add_holders(|blob| bundles::holder(&*self.db, blob))?;
        if drop_seen()? != others_saw {
            return Err(Error::Waiting("another device is compacting"));
        }
        let is_still = was_still && self.with(State::is_still);
        Ok(Survey { top, is_still, seen, uploads, census })
    }

    /// Publishes this device's view daily, and compacts daily if it is an admin.
    #[boxed]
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
        // A move has to look several times for each blob that is deleted under it.
        let lacks_room = self.duties.troubles().values().any(Error::is_full);
        let is_welcome = |it: &State| it.is_acting_admin() && (it.is_still() || lacks_room);
        if self.with(is_welcome) && is_due(compacted_at) {
            self.compact().await?;
        } else if is_due(viewed_at) || self.has_unstated_holdings()? {
            self.publish_view().await?;
        }
        Ok(Next::Again)
    }

    /// Deletes blobs. Those of finished uploads can go from `only` one store.
    ///
    /// It counts those that were there if no record will: the blobs of unfinished uploads, and all
    /// during a change of keys.
    async fn delete_blobs(
        &self,
        blobs: &[(&UploadRow, BlobId)],
        (only, ground): (Option<StoreId>, Ground<'_>),
        is_still: bool,
        run: &mut Run,
    ) -> Result<()> {
        let may_be_gone = run.follows_unfinished;
        let holders = |row| self.with(|state| state.holders(row));
        let sites = blobs
            .iter()
            .flat_map(|(row, blob)| holders(row).into_iter().map(move |it| (*row, *blob, it)));
        let deletions = sites.map(|(row, blob, epoch)| async move {
            let layout = Layout::new(&self.stratum(epoch), blob);
            let mut stores = self.reach.existing(&layout.stores);
            stores.retain(|store| row.complete.is_none() || only.is_none_or(|only| only == *store));
            let found = match row.complete.is_some() {
                true if is_still => None,
                // A look could miss it in both of the places between which it is being moved.
                true if !may_be_gone => row.blob_size(blob.index).map(|size| (blob, size)),
                _ => self.stored_size(&layout, row, blob).await.map(|size| (blob, size)),
            };
            let pieces = stores.into_iter().map(|store| (store, layout.name())).collect();
            self.retire(pieces, ground).await.map(|is_gone| found.filter(|_| is_gone))
        });
        let found = try_concurrently(DELETIONS_AT_ONCE, deletions).await?;
        run.deleted.extend(found.into_iter().flatten());
        Ok(())
    }

    /// The size of a blob, if a store has it. Of an unfinished upload only the last can be short.
    async fn stored_size(&self, layout: &Layout, row: &UploadRow, blob: BlobId) -> Option<u64> {
        let is_last = row.complete.is_none()
            && row.reserved.is_some_and(|(_, blobs, _)| blobs == blob.index + 1);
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
                return row.blob_size(blob.index).or(Some(row.id.blob_size() as u64));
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
            false => Err(KEYS_CHANGED),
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
    fn common_view(&self, own_view: Vector, silenced: &BTreeSet<DeviceId>) -> Result<Vector> {
        let mut floor = self.heads();
        floor.insert(self.me, self.with(|state| state.chains.surely_saved()));
        let pins =
            |device: &DeviceId| !silenced.contains(device) && self.keeps(Safeguard::ViewPins);
        for device in self.viewers().into_iter().filter(pins) {
            let view = if device == self.me { own_view.clone() } else { self.view_of(device)? };
            floor.iter_mut().for_each(|(author, seen)| {
                *seen = view.get(author).copied().unwrap_or(0).min(*seen)
            });
        }
        Ok(floor)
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

impl State {
    /// Whether the open logs are worth archiving.
    pub(super) fn has_long_logs(&self) -> bool {
        let entries: u64 = self.chains.cursors.values().flat_map(Vector::values).sum();
        entries > ENTRIES_WORTH_ARCHIVING + ENTRIES_PER_DEVICE * self.roster.devices.len() as u64
    }

    /// Whether the blobs lie still: no change of keys, and no move, is under way.
    fn is_still(&self) -> bool {
        self.standing.is_settled() && !self.owes_move()
    }

    /// Whether this device knows enough to delete any blob.
    fn check_compactable(&self, others_saw: &Vector) -> Result<()> {
        // Devices that this one does not hear may be building on anything.
        let is_divided = self.authority.is_forked || !self.standing.contested.is_empty();
        if !self.is_still() && (is_divided || self.is_abandoned()) {
            return Err(Error::Waiting("a change of keys is under way; compact when it is done"));
        }
        // Another compactor may have dropped a version because it saw a later one reuse its chunks.
        if !self.chains.covers(others_saw) || !self.archive.unread.is_empty() {
            return Err(Error::Waiting("some of the other devices' changes are not visible yet"));
        }
        Ok(())
    }
}
