//! Looking at the catalogue. Nothing here touches a store, and this device's own changes show at
//! once, even while they are queued.

mod listing;

use std::{cmp::Reverse, collections::BTreeSet};

use cranny_format::{
    DeviceId, DocId, DocPath,
    enrolment::Role,
    manifest::{Fact, LogEntry},
};

use crate::{
    Batch, Children, Db, DeletedFile, Entry, Result, Revision, Space, VersionRef,
    state::{
        catalogue::{VersionRow, file_info, version_of},
        tree, unsigned,
    },
    superseded,
    tables::{self, Key, Table},
};

impl VersionRef {
    /// Is the same for the documents that one save has made, since those get consecutive ids.
    pub fn batch(self) -> [u8; 8] {
        std::array::from_fn(|at| self.doc.0[at])
    }
}

impl Space {
    /// [`crate::Status::written`] alone.
    pub fn written(&self) -> u64 {
        self.with(|state| state.chains.get(self.me).head.sequence)
    }

    /// [`crate::Status::saved`] alone.
    pub fn saved(&self) -> u64 {
        self.with(|state| self.vouched_part(state.chains.surely_saved()))
    }

    /// How many manifests are not saved yet, apart from those that only tell what this device has opened or read.
    pub fn unsaved_changes(&self) -> u64 {
        let is_no_change = |entry: &LogEntry| {
            let is_reading = |fact: &Fact| matches!(fact, Fact::Holds(_) | Fact::View { .. });
            let mut signed = entry.carried.iter().chain([&entry.manifest]);
            signed.all(|it| it.unverified().is_ok_and(|it| it.facts.iter().all(is_reading)))
        };
        // Under the lock, no manifest is written or saved between the two counts.
        self.with(|state| {
            let saved = self.vouched_part(state.chains.surely_saved());
            let outbox = tables::values(&self.db, Table::Outbox.key(())).map_while(Result::ok);
            let readings = outbox.filter(is_no_change).map(|it| 1 + it.carried.len() as u64);
            state.chains.get(self.me).head.sequence.saturating_sub(saved + readings.sum::<u64>())
        })
    }

    /// Changes whenever a device enters, gets another role or is revoked. It costs next to nothing,
    /// where [`Self::devices`] takes milliseconds in a large space.
    pub fn roster_stamp(&self) -> impl PartialEq + Send + use<> {
        let state = self.state.lock();
        let revoked = state.standing.revoked.iter().chain(state.local.intents.keys());
        let counts = (state.roster.devices.len(), state.authority.own.head());
        (counts, state.standing.top.id(), Vec::from_iter(revoked.copied()), self.is_caught_up())
    }

    /// The ids of the revoked ones among [`Self::devices`], at a cost that follows their number.
    pub fn revoked_ids(&self) -> BTreeSet<DeviceId> {
        let state = self.state.lock();
        let revoked = state.standing.revoked.iter().chain(state.local.intents.keys());
        revoked.filter(|id| state.roster.devices.contains_key(id)).copied().collect()
    }

    /// The winner at `path`, then that path's conflict copies, each with its own path.
    ///
    /// A file whose path is also a folder appears only as a conflict copy.
    pub fn entries_at(&self, path: &DocPath) -> Result<Vec<Entry>> {
        tree::entries_at(&self.db, path)
    }

    /// What appears at exactly this path, conflict names included.
    pub fn entry(&self, path: &DocPath) -> Result<Option<Entry>> {
        tree::entry(&self.db, path)
    }

    /// The name that a version has while another takes its path.
    pub fn conflict_name(&self, path: &DocPath, version: VersionRef) -> Result<DocPath> {
        tree::conflict_path(&*self.db, path, version)
    }

    /// The live logs of a live version of a database, or the live versions that a log belongs to.
    pub fn partners(&self, version: VersionRef) -> Result<Vec<VersionRef>> {
        match self.version_row(version)?.path() {
            Some(path) => tree::partners(&self.db, path, version),
            None => Ok(Vec::new()),
        }
    }

    /// Every entry at or below `under`, or in the whole space, read a page at a time.
    pub fn entries(&self, under: Option<&DocPath>) -> impl Iterator<Item = Result<Entry>> + use<> {
        tree::entries_under(&self.db, under)
    }

    /// About `limit` of what lies directly in a folder, or at the top of the space. The time that it takes
    /// depends on neither what is deeper nor how many pages came before.
    pub fn children(
        &self,
        folder: Option<&DocPath>,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Children> {
        listing::children(&self.db, folder, after, limit)
    }

    /// The entries below `under` whose authors' paths are wanted. Most items are empty, so that the
    /// caller can pause or stop between two finds.
    pub fn search<F: Fn(&str) -> bool>(
        &self,
        under: Option<&DocPath>,
        is_wanted: F,
    ) -> impl Iterator<Item = Result<Vec<Entry>>> + use<F> {
        listing::search(&self.db, under, is_wanted)
    }

    /// The deleted files, in no order. Those whose path is in use again count only `with_reused`. Some items
    /// are empty, as in [`Self::search`].
    pub fn deleted_files(
        &self,
        with_reused: bool,
    ) -> impl Iterator<Item = Result<Option<DeletedFile>>> {
        superseded::ever_deleted(&self.db).map(move |doc| self.as_deleted(doc?, with_reused))
    }

    fn as_deleted(&self, doc: DocId, with_reused: bool) -> Result<Option<DeletedFile>> {
        let history = self.history(doc)?;
        if history.iter().any(|it| it.live && it.path.is_some()) {
            return Ok(None);
        }
        let last =
            history.iter().find_map(|it| Some((it.path.clone()?, it.version, it.file?.size)));
        let (Some(end), Some((path, last, size))) = (history.iter().find(|it| it.live), last)
        else {
            return Ok(None);
        };
        let counts = with_reused || self.entry(&path)?.is_none();
        Ok(counts.then_some(DeletedFile { path, last, size, by: end.author, time: end.time }))
    }

    /// A document's kept versions. Each comes before those that it descends from.
    pub fn history(&self, doc: DocId) -> Result<Vec<Revision>> {
        self.histories.of(doc, |version| {
            let prefix = version.map_or(Table::Version.key(doc), |it| Table::Version.key(it));
            self.generations(prefix).collect()
        })
    }

    /// Whether some version of a document has yet to arrive. What that supersedes looks live.
    pub fn lacks_versions(&self, doc: DocId) -> Result<bool> {
        for row in self.version_rows(Table::Version.key(doc)) {
            if row?.1.is_missing() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The versions that this device first read in an admin's archives, at `since` or later by its own clock.
    pub fn read_from_archives_of(
        &self,
        admin: DeviceId,
        since: u64,
    ) -> Result<BTreeSet<VersionRef>> {
        unsigned::read_from(&self.db, admin, since)
    }

    /// Whether a device has ever been an admin, and so could write an archive.
    pub fn ever_was_admin(&self, device: DeviceId) -> bool {
        self.with(|state| state.ever_was(device, Role::Admin))
    }

    /// How a version ranks among those that want one name. The least has it.
    pub fn rank(&self, version: VersionRef) -> Result<impl Ord + Copy + use<>> {
        Ok((Reverse(self.generation(version)?), version))
    }

    /// What a version's rank chiefly rests on. It is above that of each of its parents.
    pub fn generation(&self, version: VersionRef) -> Result<u32> {
        Ok(self.version_row(version)?.body.map_or(0, |body| body.generation))
    }

    /// One version, if it is kept.
    pub fn revision(&self, version: VersionRef) -> Result<Option<Revision>> {
        Ok(describe_kept(&*self.db, version, self.version_row(version)?)?
            .map(|(_, revision)| revision))
    }

    /// Whether the first chunk of a kept version got smaller when it was stored, as noise does not.
    pub fn starts_compressed(&self, version: VersionRef) -> Result<bool> {
        let row = self.version_row(version)?;
        let first = row.content().and_then(|content| content.chunks.first());
        Ok(first.is_some_and(|chunk| chunk.stored < chunk.size))
    }

    /// How many bytes the chunks of a version take once compressed, or 0 if it is not kept.
    pub fn compressed_size(&self, version: VersionRef) -> Result<u64> {
        let row = self.version_row(version)?;
        Ok(row.content().iter().flat_map(|it| &it.chunks).map(|it| u64::from(it.stored)).sum())
    }

    /// The bytes of a version in chunks that compress to next to nothing, as a sparse file's holes do.
    pub fn blank_size(&self, version: VersionRef) -> Result<u64> {
        let row = self.version_row(version)?;
        let chunks = row.content().into_iter().flat_map(|it| &it.chunks);
        Ok(chunks.filter(|it| it.stored < it.size / 1000).map(|it| u64::from(it.size)).sum())
    }

    /// Every kept version, grouped by document.
    pub fn revisions(&self) -> impl Iterator<Item = Result<Revision>> + use<> {
        self.generations(Table::Version.key(())).map(|row| row.map(|(_, revision)| revision))
    }

    /// If this disk was restored from a backup, the last of its sequence numbers that it remembered.
    /// What [`Self::save`] committed beside any later manifest is gone.
    pub fn forgotten_after(&self) -> Result<Option<u64>> {
        tables::get(&*self.db, &Table::Forgotten.key(()))
    }

    /// Notes that the caller has made up for [`Self::forgotten_after`].
    pub fn clear_forgotten(&self) -> Result<()> {
        Ok(self.db.write([(Table::Forgotten.key(()).0, None)].into(), true)?)
    }

    /// The rows of the version table that start with `prefix`.
    pub(crate) fn version_rows(
        &self,
        prefix: Key,
    ) -> impl Iterator<Item = Result<(VersionRef, VersionRow)>> + use<> {
        tables::rows(&self.db, prefix).map(|row| {
            let (key, value) = row?;
            Ok((version_of(&key), tables::parse(&value)?))
        })
    }

    fn generations(&self, prefix: Key) -> impl Iterator<Item = Result<(u32, Revision)>> + use<> {
        let db = self.db.clone();
        self.version_rows(prefix).filter_map(move |row| {
            row.and_then(|(version, row)| describe_kept(&*db, version, row)).transpose()
        })
    }

    /// Stops listing a version whose content is gone, if it is past the history period, and says
    /// whether it is. That is no damage. Full stores take the deletion of garbage and not the word of
    /// it, and the admin that owes that word may be lost before they do.
    pub(crate) fn let_lapse(&self, version: VersionRef) -> Result<bool> {
        let has_lapsed = self.may_lapse(version)?;
        if has_lapsed {
            self.histories.write(
                &*self.db,
                Batch::from([(Table::Lapsed.key(version).0, Some(Vec::new()))]),
                false,
            )?;
        }
        Ok(has_lapsed)
    }

    /// Lists those again that an earlier release has let lapse by another device's clock.
    pub(crate) fn list_young_versions_again(&self) -> Result<()> {
        for row in tables::rows(&self.db, Table::Lapsed.key(())) {
            let (key, _) = row?;
            let version = version_of(&key);
            if self.version_row(version)?.body.is_some() && !self.may_lapse(version)? {
                self.histories.write(&*self.db, Batch::from([(key, None)]), false)?;
            }
        }
        Ok(())
    }

    fn may_lapse(&self, version: VersionRef) -> Result<bool> {
        // The space's history never had it, so no admin would put it back or drop it.
        let is_unarchived = self.db.get(&Table::Unarchived.key(version).0)?.is_some();
        let by = self.version_row(version)?.superseded;
        Ok(by.is_some_and(|by| is_unarchived || by.seen_at <= self.history_cutoff()))
    }

    /// Whether a version's id is a hash of it, so that no thief has put it in another's place.
    pub fn is_proven(&self, version: VersionRef) -> Result<bool> {
        let (VersionRef { doc, id }, body) = (version, self.version_row(version)?.body);
        Ok(body.is_some_and(|it| id.proves(doc, it.generation, &it.node, &it.parents)))
    }

    /// Whether a thief has signed a second content under this id, and nothing shows which was saved.
    pub fn is_disputed(&self, version: VersionRef) -> Result<bool> {
        self.with(|state| state.is_disputed(&*self.db, version))
    }
}

fn describe_kept(
    db: &dyn Db,
    version: VersionRef,
    row: VersionRow,
) -> Result<Option<(u32, Revision)>> {
    let is_in = |table: Table| db.get(&table.key(version).0).map(|row| row.is_some());
    let is_unlisted =
        row.superseded.is_some() && (is_in(Table::Lapsed)? || is_in(Table::Outlived)?);
    Ok(describe(version, row).filter(|_| !is_unlisted))
}

fn describe(version: VersionRef, row: VersionRow) -> Option<(u32, Revision)> {
    let live = row.is_live();
    let body = row.body?;
    let revision = Revision {
        version,
        parents: body.parents,
        file: body.node.as_ref().and_then(file_info),
        path: body.node.map(|node| node.path),
        author: body.origin.author,
        sequence: body.origin.sequence,
        time: body.origin.time,
        seen_at: body.origin.seen_at,
        live,
    };
    Some((body.generation, revision))
}
