//! Ordinary work.

use std::sync::Arc;

use cranny_format::enrolment::Role;
use rand::{RngExt, seq::IndexedRandom};

use super::Run;

/// A file of this size spans two blobs.
const LARGE_BYTES: usize = 1_200_000;

/// From this size a file has large blobs, which are cut into shards if there are enough stores.
const HUGE_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug)]
pub(super) enum Work {
    Write,
    WriteLarge,
    WriteHuge,
    /// Edits or renames what the user opened earlier, whatever has happened to it since.
    EditOld,
    Rename,
    Delete,
    Read,
    /// Catches up and publishes a view, as `cranny sync` does.
    Sync,
    Compact,
    Repair,
    /// Makes, opens or ends a link.
    Link,
}

impl Run {
    /// Starts a piece of work, and describes it. `None` means that it does not apply just now.
    pub(super) fn work(&mut self, work: Work) -> Option<String> {
        let role = match work {
            Work::Read | Work::Sync => Role::ReadOnly,
            // Only an admin's compaction deletes anything.
            Work::Compact if self.rng.random_ratio(3, 4) => Role::Admin,
            _ => Role::Writer,
        };
        let node = self.pick_ready(role)?;
        let (name, machine) = (node.to_string(), node.machine().id());
        let path = format!("desk/{}.txt", self.rng.random_range(0..self.plan.paths));
        let entry = node.entries().choose(&mut self.rng).cloned();
        match work {
            Work::Write | Work::WriteLarge => {
                let bytes = self.draw_bytes(matches!(work, Work::WriteLarge));
                self.attempt(async move { node.write(&path, bytes).await });
            }
            Work::WriteHuge => {
                // The zeros compress away, which keeps the run cheap.
                let mut bytes = self.draw_bytes(false);
                bytes.resize(HUGE_BYTES, 0);
                self.attempt(async move { node.write(&path, bytes).await });
            }
            Work::EditOld => {
                let old = self.opened.remove(&machine)?;
                let edited = self.rng.random::<bool>().then(|| Arc::new(self.draw_bytes(false)));
                let bytes = edited.or(node.bytes_of(old.version))?;
                self.attempt(async move { node.change(Some(&old), Some((&path, bytes))).await });
            }
            Work::Rename => {
                let from = entry?.path;
                self.attempt(async move { node.rename(from.as_str(), &path).await });
            }
            Work::Delete => {
                let entry = entry?;
                self.attempt(async move { node.change(Some(&entry), None).await });
            }
            Work::Read => {
                let version = entry.as_ref()?.version;
                self.opened.entry(machine).or_insert(entry?);
                self.attempt(async move { node.read_version(version).await });
            }
            Work::Sync => self.attempt(async move { node.sync().await }),
            Work::Compact => self.attempt(async move { node.compact().await }),
            Work::Link => {
                let (cluster, path, act) =
                    (self.cluster.clone(), entry?.path, self.rng.random_range(0..4));
                let links: Vec<_> = cluster.history().links.values().cloned().collect();
                let link = links.choose(&mut self.rng).cloned();
                self.attempt(async move {
                    match (act, link) {
                        (0, Some((_, link))) => cluster.open_link(&link).await.map(drop),
                        (1, Some(_)) => node.unshare(path.as_str()).await,
                        (2, _) => node.share_following(path.as_str()).await.map(drop),
                        _ => node.share(path.as_str()).await.map(drop),
                    }
                });
            }
            Work::Repair => {
                self.attempt(async move { node.call(async |space| space.check(true).await).await });
            }
        }
        Some(name)
    }

    /// Draws a file. Some are empty, and some are alike, which makes twins.
    pub(super) fn draw_bytes(&mut self, large: bool) -> Vec<u8> {
        let size = match self.rng.random_range(0..20) {
            _ if large => LARGE_BYTES,
            0 => return Vec::new(),
            1 => return b"the same on every device".repeat(50),
            _ => self.rng.random_range(1..2000),
        };
        let mut bytes = vec![0; size];
        self.rng.fill(&mut bytes[..]);
        bytes
    }
}
