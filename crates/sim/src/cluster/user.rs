//! What a user does at a device. Each act goes into the history.

use std::{io, sync::Arc, time::Duration};

use cranny_engine::Blocker;
use cranny_engine::{
    Change, Compaction, Entry, Error, Outcome, Result, Source, Stage, Target, VersionRef,
};
use cranny_format::epoch::StoreSpec;
use cranny_format::{DeviceId, DocPath, Hash, document::Attributes};

use super::{Node, history::Write};
use crate::promises;

/// The `since` of a revocation that spares the devices enrolled so far.
pub const NOW: Option<u64> = Some(u64::MAX);

/// How long [`Node::reach`] waits: far longer than any revocation in a healthy world.
const STAGE_WAIT_MAX: Duration = Duration::from_secs(600);

/// One change, as a user makes it.
pub(super) struct Edit {
    /// The versions that it replaces.
    pub base: Vec<VersionRef>,
    /// The new file, or `None` to delete.
    pub file: Option<(DocPath, Arc<Vec<u8>>)>,
}

/// A file on a disk, which a later save knows again.
struct LocalFile {
    bytes: Arc<Vec<u8>>,
    is_there: bool,
}

impl Source for LocalFile {
    fn size(&self) -> u64 {
        self.bytes.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if self.is_there {
            self.bytes.read_at(offset, buffer)
        } else {
            Err(io::ErrorKind::NotFound.into())
        }
    }

    fn identity(&self) -> Option<Hash> {
        Some(Hash::of(&self.bytes))
    }
}

impl Node {
    /// What the device shows at a path.
    pub fn entry(&self, path: &str) -> Option<Entry> {
        self.try_space()?.entry(&doc_path(path)).ok()?
    }

    /// Everything that the device shows.
    pub fn entries(&self) -> Vec<Entry> {
        let Some(space) = self.try_space() else { return Vec::new() };
        space.entries(None).filter_map(Result::ok).collect()
    }

    /// Creates a file, or replaces what the device shows at `path`. `Ok` means saved.
    pub async fn write(&self, path: &str, bytes: impl Into<Vec<u8>>) -> Result<VersionRef> {
        self.change(self.entry(path).as_ref(), Some((path, Arc::new(bytes.into())))).await
    }

    /// Creates several files in one save, so that they share blobs.
    pub async fn write_together(&self, files: Vec<(String, Vec<u8>)>) -> Result<Vec<VersionRef>> {
        let edit = |(path, bytes): (String, _)| Edit {
            base: Vec::new(),
            file: Some((doc_path(&path), Arc::new(bytes))),
        };
        self.save(files.into_iter().map(edit).collect()).await
    }

    /// Deletes what the device shows at `path`.
    pub async fn delete(&self, path: &str) -> Result<VersionRef> {
        self.change(Some(&self.entry(path).ok_or(Error::Missing)?), None).await
    }

    /// Moves a file, as a user who holds a local copy of it would.
    pub async fn rename(&self, from: &str, to: &str) -> Result<VersionRef> {
        let entry = self.entry(from).ok_or(Error::Missing)?;
        let bytes = self.bytes_of(entry.version).ok_or(Error::Missing)?;
        self.change(Some(&entry), Some((to, bytes))).await
    }

    /// Saves one change to the entry that the user was looking at, which may be outdated.
    pub async fn change(
        &self,
        base: Option<&Entry>,
        file: Option<(&str, Arc<Vec<u8>>)>,
    ) -> Result<VersionRef> {
        let base = base.into_iter().flat_map(|entry| [&[entry.version], &entry.twins[..]].concat());
        let file = file.map(|(path, bytes)| (doc_path(path), bytes));
        Ok(self.save(vec![Edit { base: base.collect(), file }]).await?[0])
    }

    /// Creates a note, and a file whose upload a later call can resume. That may have gone by the time it is read.
    pub(crate) async fn write_resumably(
        &self,
        path: &str,
        bytes: &Arc<Vec<u8>>,
        is_there: bool,
    ) -> Result<()> {
        let note = (format!("note on the {path}"), Arc::new(path.into()));
        let files = [note, (path.to_owned(), bytes.clone())];
        let edits =
            files.map(|(path, it)| Edit { base: Vec::new(), file: Some((doc_path(&path), it)) });
        let open = |it| Arc::new(LocalFile { is_there: is_there || it != *bytes, bytes: it }) as _;
        self.save_from(edits.into(), open).await.map(drop)
    }

    /// Saves several changes in one manifest.
    pub(super) async fn save(&self, edits: Vec<Edit>) -> Result<Vec<VersionRef>> {
        self.save_from(edits, |bytes| bytes).await
    }

    async fn save_from(
        &self,
        edits: Vec<Edit>,
        open: impl Fn(Arc<Vec<u8>>) -> Arc<dyn Source>,
    ) -> Result<Vec<VersionRef>> {
        let changes = edits.iter().map(|Edit { base, file }| Change {
            base: base.clone(),
            target: file.clone().map_or(Target::Deleted, |(path, bytes)| Target::File {
                path,
                attributes: Attributes::default(),
                source: open(bytes),
            }),
        });
        let changes = changes.collect();
        let remember = |outcomes: &[Outcome]| {
            for (edit, outcome) in edits.into_iter().zip(outcomes) {
                if let Ok(written) = outcome {
                    self.note_write(written.version, edit);
                }
            }
            Default::default()
        };
        let outcomes = self.call(async |space| space.save(changes, remember).await).await?;
        for written in outcomes.iter().flatten() {
            self.history().mark_saved(written.version, self.world().now());
        }
        outcomes.into_iter().map(|outcome| Ok(outcome?.version)).collect()
    }

    /// Reads what the device shows at `path` from the stores.
    pub async fn read(&self, path: &str) -> Result<Vec<u8>> {
        self.read_version(self.entry(path).ok_or(Error::Missing)?.version).await
    }

    /// Reads one version from the stores, and checks its bytes.
    pub async fn read_version(&self, version: VersionRef) -> Result<Vec<u8>> {
        let answer = self.insist(async |space| space.read(version).await).await;
        promises::retention::check_read(self, version, &answer);
        answer
    }

    /// Asks for a device's revocation, as `revoke --since now` does.
    pub async fn revoke(&self, target: &Node) -> Result<()> {
        self.revoke_all(std::slice::from_ref(target), NOW).await
    }

    /// Asks for several revocations at once.
    pub async fn revoke_all(&self, targets: &[Node], since: Option<u64>) -> Result<()> {
        let devices: Vec<_> = targets.iter().map(Node::id).collect();
        // The checks of `done` assume the worst: that a thief has the keys by now.
        targets.iter().for_each(|target| drop(target.steal_keys()));
        self.revoke_ids(&devices, since).await
    }

    /// Catches up and publishes its view, as `cranny sync` does.
    pub async fn sync(&self) -> Result<()> {
        self.call(async |space| {
            space.refresh().await?;
            space.publish_view().await
        })
        .await
    }

    /// Compacts once, as `cranny compact` does.
    pub async fn compact(&self) -> Result<Compaction> {
        self.call(async |space| space.compact().await).await
    }

    pub(crate) async fn revoke_ids(&self, devices: &[DeviceId], since: Option<u64>) -> Result<()> {
        self.call(async |space| {
            space.revoke(devices, since)?;
            let known = Vec::from_iter(space.devices().iter().map(|it| it.id));
            for device in devices {
                let mut history = self.history();
                history.lose_unknown_reentries(*device, &known);
                let case = history.cases.entry(*device).or_default();
                case.asked_at.get_or_insert(self.world().now());
                case.askers.insert(self.machine().id());
            }
            Ok(())
        })
        .await
    }

    /// How far this device says that `target`'s revocation has come.
    pub fn stage(&self, target: &Node) -> Option<Stage> {
        let space = self.try_space()?;
        promises::revocation::check_reports(self, &space);
        space.revocation(target.id()).map(|revocation| revocation.stage)
    }

    /// Waits until this device reports `stage` for `target`.
    ///
    /// # Panics
    ///
    /// If that takes ten minutes.
    pub async fn reach(&self, target: &Node, stage: Stage) {
        let has_reached = || {
            self.declare_wiped_store(target.id());
            self.stage(target) >= Some(stage)
        };
        let reached = self.world().until(STAGE_WAIT_MAX, has_reached).await;
        let report = self.try_space().map(|space| space.revocation(target.id()));
        assert!(reached, "{self} does not reach {stage:?} for {target}: {report:?}");
    }

    /// Says that a store was wiped, if a revocation asks for that. No simulated store is another place.
    pub fn declare_wiped_store(&self, lost: DeviceId) {
        let Some(space) = self.try_space() else { return };
        let awaited = space.revocation(lost).and_then(|it| it.waiting_for);
        let Some(Blocker::Suspect(url, ..)) = awaited.map(|it| it.blocker) else { return };
        let is_named = |it: &StoreSpec| it.url == url && space.blank_stores().contains(&it.id);
        if space
            .stores()
            .into_iter()
            .find(is_named)
            .is_some_and(|it| space.declare_restored(it.id).is_ok())
        {
            self.history().count("an admin said that a store was wiped");
        }
    }

    /// The same for each store that was found empty, as `unshare` asks while a link waits for one.
    pub(crate) fn declare_blank_stores_wiped(&self) {
        let Some(space) = self.try_space() else { return };
        for store in space.blank_stores() {
            if space.declare_restored(store).is_ok() {
                self.history().count("an admin said that a store was wiped");
            }
        }
    }

    /// Sets its wall clock this many seconds ahead of true time.
    pub fn skew_clock(&self, seconds: i64) {
        self.machine().set_wall_offset(seconds);
        let mut history = self.history();
        history.skew = history.skew.max(Duration::from_secs(seconds.unsigned_abs()));
    }

    pub(crate) fn bytes_of(&self, version: VersionRef) -> Option<Arc<Vec<u8>>> {
        self.history().writes.get(&version)?.bytes.clone()
    }

    fn note_write(&self, version: VersionRef, Edit { base, file }: Edit) {
        let (author, written_at, wall) = (self.id(), self.world().now(), self.world().wall());
        let ((path, bytes), children) = (file.unzip(), Vec::new());
        self.state().queued.push(version);
        let writes = &mut self.history().writes;
        let machine = self.machine().id();
        let write =
            Write { author, machine, path, bytes, children, written_at, wall, saved_at: None };
        writes.insert(version, write);
        for parent in base {
            writes.entry(parent).and_modify(|parent| parent.children.push(version));
        }
    }
}

fn doc_path(path: &str) -> DocPath {
    DocPath::new(path).expect("tests use valid paths")
}
