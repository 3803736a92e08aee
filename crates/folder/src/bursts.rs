//! Finding what a burst of deletions or noise replaced before the brake closed on it.

use std::collections::BTreeMap;

use cranny_engine::{Entry, Revision, VersionRef};
use cranny_format::DocPath;

use crate::{
    Error, Folder, Question, Restored, Result, Rewrite,
    disk::{Local, Tree},
    folder::Shared,
    policy::{self, Parent, is_continued_beside, noise},
    workers::offload,
};

/// In how many saves a program may have destroyed one file.
const SAVES_MAX: usize = 4;

impl Shared {
    /// The version that this device last took from a path which is empty now.
    pub fn last_deleted_at(&self, path: &DocPath) -> Result<Option<VersionRef>> {
        let own = self.space.superseded_at(path)?.into_iter().filter(|it| it.1.by == self.device);
        let last = own.max_by_key(|(_, old)| old.sequence).map(|(version, _)| version);
        Ok(if self.space.entry(path)?.is_none() { last } else { None })
    }

    /// This device's last save at a path, and the entry that has those bytes now, whoever has moved them.
    fn last_saved_at(&self, path: &DocPath) -> Result<Option<(VersionRef, Entry)>> {
        // A colleague's edit may have made a conflict copy of it.
        let mut sides = self.space.entry(path)?.into_iter().chain(self.space.entries_at(path)?);
        if let Some(entry) = sides.find(|it| it.author == self.device) {
            return Ok(Some((entry.version, entry)));
        }
        let mut own = Vec::new();
        for (version, _) in self.space.superseded_at(path)? {
            own.extend(self.space.revision(version)?.filter(|it| it.author == self.device));
        }
        let Some(own) = own.into_iter().max_by_key(|it| it.sequence) else { return Ok(None) };
        let hash = |it: &Revision| it.file.map(|file| file.hash);
        let mut history = self.space.history(own.version.doc)?.into_iter();
        let Some(Revision { version, path: Some(place), .. }) =
            history.find(|it| it.live && hash(it) == hash(&own))
        else {
            return Ok(None);
        };
        let mut entries = self.space.entries_at(&place)?.into_iter();
        let entry = entries.find(|it| it.version == version || it.twins.contains(&version));
        Ok(entry.map(|entry| (own.version, entry)))
    }

    /// How to take back a file that this device has saved, if it is still destroyed.
    fn undoing(&self, tree: &Tree, passed: DocPath, asked: &Question) -> Result<Option<Rewrite>> {
        let found = self.last_saved_at(&passed)?.filter(|_| asked.names(&passed));
        let Some((own, entry)) = found else { return Ok(None) };
        let (path, is_moved) = (entry.path.clone(), entry.path != passed);
        let stamp = match tree.look(&path) {
            Local::File(stamp) => stamp,
            _ if is_moved && self.index.record(&path)?.is_none() => {
                return Err(Error::Invalid(format!(
                    "the overwritten {passed} has been moved to {path}; `cranny get` that, and undo again"
                )));
            }
            _ => return Ok(None),
        };
        let saved = self.index.record(&path)?.filter(|it| it.is_shown_by(&entry));
        let is_saved = saved.and_then(|it| it.file).is_some_and(|it| it.stamp == stamp);
        if !is_saved || !is_moved && !asked.covers(&path, Some(stamp)) {
            return Ok(None);
        }
        let (history, base) = (self.space.history(entry.version.doc)?, vec![entry.version]);
        let find = |id| history.iter().find(|it| it.version.id == id);
        let parent =
            |it: &&Revision| find(*it.parents.first().filter(|_| it.author == self.device)?);
        let line = Vec::from_iter(std::iter::successors(find(own.id), parent).take(SAVES_MAX + 1));
        for old in line.iter().skip(1) {
            let Some((was_at, file)) = old.path.as_ref().zip(old.file) else { break };
            let parent = Parent { path: was_at, version: old.version, size: file.size };
            if policy::destroys(&self.space, parent, stamp.size, tree.reader(&path, &stamp))? {
                let is_needless = is_continued_beside(&history, entry.version.id, old.version.id);
                let like = (!is_needless).then(|| Revision::clone(old));
                let path = entry.conflict_of.filter(|_| !is_needless).unwrap_or(path);
                return Ok(Some(Rewrite { base, path, like }));
            }
        }
        // Noise under a new name is a new document. Its original has been brought back.
        let is_new = (history.len() == 1 || is_moved)
            && entry.conflict_of.is_none()
            && line.first().is_some_and(|it| it.parents.is_empty())
            && noise::is_noise(&tree.head(&path, &stamp, noise::SAMPLE_BYTES));
        Ok(is_new.then_some(Rewrite { base, path, like: None }))
    }
}

impl Folder {
    /// Takes back, for everyone, the noise at these paths, and counts it. The caller holds a driver.
    #[boxed]
    pub(crate) async fn undo_saved_overwrites(
        &self,
        paths: Vec<DocPath>,
        asked: &Question,
    ) -> Result<u64> {
        // The brake on deletion may have forgotten these, since it counts for a shorter time.
        let origins = self.0.state.lock().overwrites.brake.origins.clone();
        let mut originals = BTreeMap::new();
        for from in paths.iter().filter(|it| asked.names(it)).filter_map(|it| origins.get(it)) {
            originals.extend(self.0.last_deleted_at(from)?.map(|it| (from.clone(), it)));
        }
        self.revive(&originals).await?.check()?;
        let (shared, asked) = (self.0.clone(), asked.clone());
        let plan = move || {
            let tree = shared.open_tree()?;
            paths
                .into_iter()
                .filter_map(|it| shared.undoing(&tree, it, &asked).transpose())
                .collect()
        };
        let done =
            self.rewrite(offload(&*self.0.runtime, plan).await?, Restored::default()).await?;
        done.check().map(|()| (originals.len() + done.restored.len()) as u64)
    }
}
