//! What going back has to do in a folder's directory.

use std::collections::{HashMap, HashSet};

use cranny_engine::Check;
use cranny_format::DocPath;
use parking_lot::Mutex;

use super::Restored;
use crate::{
    Error, Folder, Result, WaitReason,
    disk::{Local, Tree},
    plan::Wish,
};

/// A directory and its mount, as they were when a restore was asked for.
pub(super) struct DiskThen {
    local: HashMap<DocPath, Local>,
    /// The mount's unsaved changes.
    mounted: HashSet<DocPath>,
}

impl DiskThen {
    pub fn of(folder: &Folder, scope: Option<&DocPath>, mounted: Vec<DocPath>) -> Result<Self> {
        let (ignores, local) = (folder.0.state.lock().ignores.clone(), Mutex::new(HashMap::new()));
        let note = |path: &DocPath, it| drop(local.lock().insert(path.clone(), it));
        folder.0.open_tree()?.walk(scope, &ignores, &note)?;
        Ok(Self { local: local.into_inner(), mounted: mounted.into_iter().collect() })
    }

    /// Whether the file that has since been saved at a path was waiting for that already.
    pub fn had_waiting(&self, tree: &Tree, path: &DocPath, is_old: bool) -> bool {
        self.local.get(path) == Some(&tree.look(path)) || self.mounted.contains(path) && is_old
    }
}

impl Folder {
    /// Makes the disk agree with the catalogue, from which a restore is planned. Files
    /// whose deletion the brake holds are fetched again, and listed.
    pub(super) async fn clear_disk(&self, scope: Option<&DocPath>) -> Result<Restored> {
        let is_inside = |path: &DocPath| scope.is_none_or(|scope| path.is_within(scope));
        self.store_last_copies(scope).await?;
        let is_unsaved = |reason| {
            matches!(
                reason,
                WaitReason::OverwriteBrake | WaitReason::OldCopy | WaitReason::DatabaseOpen
            )
        };
        let mut waiting = self.status().waiting.into_iter();
        if let Some(one) = waiting.find(|it| is_inside(&it.path) && is_unsaved(it.reason)) {
            let (path, reason) = (one.path, one.reason);
            let next = match reason {
                WaitReason::DatabaseOpen => "",
                _ => "; `cranny deletions --undo` brings those back",
            };
            return Err(Error::Invalid(format!(
                "nothing was restored, since {path} has a change that is not saved: {reason}{next}"
            )));
        }
        let held = self.0.state.lock().vanished.held().clone();
        let held = Vec::from_iter(held.into_iter().filter(is_inside));
        if !held.is_empty() {
            self.wish(&held, Wish::Get);
            self.settle_within(scope).await?;
        }
        let mut done = Restored::default();
        for path in held {
            match self.0.index.record(&path)? {
                Some(_) => done.restored.push(path),
                None if self.0.space.entry(&path)?.is_none() => {}
                None => done.note_failed(&path, "it could not be fetched"),
            }
        }
        Ok(done)
    }

    /// Saves again the files that a restore may replace, and whose content the stores have lost. A
    /// single file is read back to find out.
    async fn store_last_copies(&self, scope: Option<&DocPath>) -> Result<()> {
        let mut damaged = self.0.space.lost_files()?;
        damaged.retain(|(path, _)| scope.is_none_or(|scope| path.is_within(scope)));
        if let Some(path) = scope
            && let Some(record) = self.0.index.record(path)?.filter(|it| it.file.is_some())
            && !self.not_served(&[(path.clone(), record.clone())]).await?.is_empty()
        {
            damaged.push((path.clone(), record.version));
        }
        if damaged.is_empty() {
            return Ok(());
        }
        // This puts the same version back, and only what it cannot mend needs a new one.
        self.0.space.replenish().await?;
        let lost = HashSet::<_>::from_iter(self.0.space.lost_files()?);
        damaged.retain(|one| lost.contains(one));
        let check = Check { damaged, ..Check::default() };
        self.mend(&check).await?;
        for (path, version) in &check.damaged {
            if self.0.index.record(path)?.is_some_and(|record| record.version == *version) {
                return Err(Error::Invalid(format!(
                    "nothing was restored, since the stores have lost {path} and it could not be \
                     saved again; copy it elsewhere, and run `cranny check --repair`"
                )));
            }
        }
        self.note_losses()
    }
}
