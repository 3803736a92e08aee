//! What a user does at a device. Each act goes into the history.

use std::{sync::Arc, time::Duration};

use cranny_engine::{Change, Entry, Error, Outcome, Result, Stage, Target, VersionRef};
use cranny_format::{DeviceId, DocPath, document::Attributes};

use super::{Node, history::Write};
use crate::promises;

/// The `since` of a revocation that spares the devices enrolled so far.
pub const NOW: Option<u64> = Some(u64::MAX);

/// How long [`Node::reach`] waits: far longer than any revocation in a healthy world.
const STAGE_WAIT_MAX: Duration = Duration::from_secs(600);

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
        let base: Vec<_> = base.collect();
        let target = file.clone().map_or(Target::Deleted, |(path, source)| Target::File {
            path: doc_path(path),
            attributes: Attributes::default(),
            source,
        });
        let change = Change { base: base.clone(), target };
        let remember = |outcomes: &[Outcome]| {
            if let Ok(written) = outcomes[0] {
                self.note_write(written.version, &base, file.map(|(_, bytes)| bytes));
            }
            Default::default()
        };
        let mut outcomes =
            self.call(async |space| space.save(vec![change], remember).await).await?;
        let version = outcomes.remove(0)?.version;
        self.history().mark_saved(version, self.world().now());
        Ok(version)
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

    pub(crate) async fn revoke_ids(&self, devices: &[DeviceId], since: Option<u64>) -> Result<()> {
        self.call(async |space| {
            space.revoke(devices, since)?;
            for device in devices {
                let mut history = self.history();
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
        let reached =
            self.world().until(STAGE_WAIT_MAX, || self.stage(target) >= Some(stage)).await;
        let report = self.try_space().map(|space| space.revocation(target.id()));
        assert!(reached, "{self} does not reach {stage:?} for {target}: {report:?}");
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

    fn note_write(&self, version: VersionRef, base: &[VersionRef], bytes: Option<Arc<Vec<u8>>>) {
        let (author, written_at) = (self.id(), self.world().now());
        self.state().queued.push(version);
        let writes = &mut self.history().writes;
        writes
            .insert(version, Write { author, bytes, children: vec![], written_at, saved_at: None });
        for parent in base {
            writes.entry(*parent).and_modify(|parent| parent.children.push(version));
        }
    }
}

fn doc_path(path: &str) -> DocPath {
    DocPath::new(path).expect("tests use valid paths")
}
