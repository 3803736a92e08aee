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
    DeviceId, VersionId,
    document::{BlobId, Chunk, UploadId},
    enrolment::Role,
    epoch::EpochId,
    manifest::{Fact, Vector},
};

use super::Next;
use crate::{
    Compaction, Error, Result, Safeguard, Space, Traffic, VersionRef,
    logs::Draft,
    state::{
        State,
        calendar::Reading,
        catalogue::{ReplacedRow, VersionRow},
        facts::Origin,
        uploads::{self, UploadRow},
    },
    tables::{self, Table},
    tasks::try_concurrently,
};

const DAY_SECONDS: u64 = 24 * 3600;
/// How often a running device looks whether a view or a compaction is due.
const SCHEDULE_PAUSE: Duration = Duration::from_secs(1800);
const VERSIONS_PER_MANIFEST: usize = 100_000;
const BLOBS_PER_MANIFEST: usize = 4096;
const DELETIONS_AT_ONCE: usize = 64;
/// Beyond this many log entries, or dropped versions, a rotation to archive the logs pays off.
const WORTH_TRIMMING: u64 = 2000;

/// What one pass over the catalogue found.
#[derive(Default)]
struct Census {
    garbage: Vec<VersionRef>,
    /// The blobs that kept versions need.
    needed: BTreeSet<BlobId>,
}

impl Space {
    /// Frees what is past the history period and that no unrevoked device can still need, and reaps
    /// crashed uploads. Only an admin frees: a writer says what it no longer needs, and stops there.
    pub async fn compact(&self) -> Result<Compaction> {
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
            return Ok(Compaction { held: self.held_garbage()?, ..Compaction::default() });
        }
        // These are read before the catalogue, so nothing that arrives during the pass is a candidate.
        let drop_seen = || {
            Ok::<Vector, Error>(
                tables::get(&*self.db, &Table::DropSeen.key(()))?.unwrap_or_default(),
            )
        };
        let (others_saw, floor) = (drop_seen()?, self.common_view()?);
        let (top, seen) = (self.top().id(), self.heads());
        let mut candidates = Vec::new();
        for row in uploads::stored(&self.db) {
            let row = row?;
            let orphaned =
                row.reserved.is_some_and(|(owner, ..)| self.with(|state| state.is_gone(owner)));
            if (row.complete.is_some() || row.released || orphaned)
                && row.freed.len() < row.blobs().count()
            {
                candidates.push(row);
            }
        }
        let archived = self
            .with(|state| state.check_compactable(&others_saw).map(|()| state.archive_uploads()))?;
        let census = self.census(&floor)?;
        if drop_seen()? != others_saw {
            return Err(Error::Waiting("another device is compacting"));
        }

        let mut result = Compaction { held: self.held_garbage()?, ..Compaction::default() };
        for batch in census.garbage.chunks(VERSIONS_PER_MANIFEST) {
            let versions = batch.iter().map(|version| (version.doc, version.id)).collect();
            self.publish(vec![Fact::Drop { versions, seen: seen.clone() }]).await?;
            result.versions_dropped += batch.len() as u64;
        }
        let mut garbage = Vec::new();
        for row in candidates.iter().filter(|row| !archived.contains(&row.id)) {
            let unneeded = |blob: &BlobId| {
                !census.needed.contains(blob) && !row.freed.contains_key(&blob.index)
            };
            garbage.extend(row.blobs().filter(unneeded).map(|blob| (row, blob)));
        }
        for batch in garbage.chunks(BLOBS_PER_MANIFEST) {
            self.free(batch, top).await?;
            result.blobs_freed += batch.len() as u64;
            result.bytes_freed +=
                batch.iter().filter_map(|(row, blob)| row.blob_size(blob.index)).sum::<u64>();
        }
        self.update(|state, update| {
            let entries: u64 = state.chains.cursors.values().flat_map(Vector::values).sum();
            let (wall, is_admin) = (update.wall, state.is_acting_admin());
            state.edit_local(update, |local| {
                local.compacted_at = wall;
                local.trim |= is_admin && result.versions_dropped > 0;
                if is_admin && entries.max(result.versions_dropped) > WORTH_TRIMMING {
                    local.rotate_from = Some(top);
                }
            });
            Ok(result)
        })
    }

    /// The devices that have not seen some garbage superseded, with the bytes that each holds back.
    pub fn held_garbage(&self) -> Result<Vec<(DeviceId, u64)>> {
        let (cutoff, mut replaced) = (self.history_cutoff(), BTreeMap::new());
        for author in self.heads().into_keys() {
            let rows = tables::values::<ReplacedRow>(&self.db, Table::Replaced.key(author));
            let mut rows = rows.collect::<Result<Vec<_>>>()?;
            rows.retain(|row| row.seen_at <= cutoff);
            replaced.extend((!rows.is_empty()).then_some((author, rows)));
        }
        let mut held = Vec::new();
        for device in self.viewers().into_iter().filter(|_| !replaced.is_empty()) {
            let view = self.view_of(device)?;
            let unseen = replaced.iter().flat_map(|(author, rows)| {
                let seen = view.get(author).copied().unwrap_or(0);
                rows.iter().rev().take_while(move |row| row.sequence > seen)
            });
            let bytes: u64 = unseen.map(|row| row.bytes).sum();
            held.extend((bytes > 0).then_some((device, bytes)));
        }
        Ok(held)
    }

    /// Publishes this device's view daily, and compacts daily if it is an admin.
    pub(crate) async fn compact_on_schedule(&self) -> Result<Next> {
        self.clock().sleep(SCHEDULE_PAUSE / 2 + self.clock().jitter(SCHEDULE_PAUSE)).await;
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

    /// Deletes blobs, then says so. If the epoch changes first, a move may have copied them, and a
    /// later compaction deletes them again.
    async fn free(&self, blobs: &[(&UploadRow, BlobId)], epoch: EpochId) -> Result<()> {
        let mut sites = Vec::new();
        let mut freed: BTreeMap<UploadId, Vec<u32>> = BTreeMap::new();
        for (row, blob) in blobs {
            let holders = self.with(|state| state.holders(row));
            sites.extend(
                holders.into_iter().map(|epoch| self.blob_sites(&self.stratum(epoch), *blob)),
            );
            freed.entry(blob.upload).or_default().push(blob.index);
        }
        let deletions =
            sites.iter().map(|(name, stores)| self.reach.delete_all(stores, *name, Traffic::Move));
        try_concurrently(DELETIONS_AT_ONCE, deletions).await?;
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

    /// What every such device has seen.
    fn common_view(&self) -> Result<Vector> {
        let mut floor = self.heads();
        for device in self.viewers().into_iter().filter(|_| self.keeps(Safeguard::ViewPins)) {
            let view = self.view_of(device)?;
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

    fn census(&self, floor: &Vector) -> Result<Census> {
        let cutoff = self.history_cutoff();
        let mut census = Census::default();
        let mut document: Vec<(VersionRef, VersionRow)> = Vec::new();
        for row in self.version_rows(Table::Version.key(())) {
            let row = row?;
            if document.last().is_some_and(|(last, _)| last.doc != row.0.doc) {
                census.count(std::mem::take(&mut document), floor, cutoff);
            }
            document.extend(Some(row).filter(|(_, row)| row.body.is_some()));
        }
        census.count(document, floor, cutoff);
        Ok(census)
    }
}

impl Census {
    /// Sorts one document's versions into garbage and kept.
    fn count(&mut self, mut versions: Vec<(VersionRef, VersionRow)>, floor: &Vector, cutoff: u64) {
        versions.sort_by_key(|(_, row)| row.body.as_ref().map(|body| body.generation));
        let mut kept: BTreeSet<VersionId> =
            versions.iter().map(|(version, _)| version.id).collect();
        for (version, row) in &versions {
            let chunks = row.content().into_iter().flat_map(|content| &content.chunks);
            let old = row.superseded.filter(|by| by.seen_at <= cutoff);
            let seen_by_all =
                |by: &Origin| floor.get(&by.author).is_some_and(|seen| *seen >= by.sequence);
            // An archive that had the parent and not this version would show the parent as live.
            let parents_gone =
                row.body.iter().flat_map(|body| &body.parents).all(|parent| !kept.contains(parent));
            if old.as_ref().is_some_and(seen_by_all) && parents_gone {
                kept.remove(&version.id);
                self.garbage.push(*version);
                continue;
            }
            self.needed.extend(chunks.flat_map(Chunk::blobs));
        }
    }
}

impl State {
    /// Whether this device knows enough, and the blobs lie still enough, to delete any.
    fn check_compactable(&self, others_saw: &Vector) -> Result<()> {
        if !self.standing.is_settled() || self.owes_move() {
            return Err(Error::Waiting("a change of keys is under way; compact when it is done"));
        }
        // Another compactor may have dropped a version because it saw a later one reuse its chunks.
        if !self.chains.covers(others_saw) || !self.archive.unread.is_empty() {
            return Err(Error::Waiting("some manifests are not visible yet"));
        }
        Ok(())
    }

    fn archive_uploads(&self) -> BTreeSet<UploadId> {
        let closings = || self.archive.current.values();
        let layers =
            closings().flat_map(|closing| &closing.layers).flat_map(|layer| &layer.uploads);
        layers
            .map(|upload| upload.id)
            .chain(closings().flat_map(|closing| closing.retired.clone()))
            .collect()
    }
}
