//! Saving earlier states as new versions.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use cranny_engine::{Batch, Change, Outcome, Revision, Source, Space, Target, VersionRef};
use cranny_format::{DocPath, VersionId};
use serde::{Deserialize, Serialize};

use super::{lineage::lineage, ranks::rivals};
use crate::{
    Folder, Result, SkipReason, Skipped, Tampered, in_memory,
    knots::{pack, tie},
    limits::ROUND_PATHS_MAX,
    workers::offload,
};

/// What going back did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restored {
    /// The paths that have their earlier state again.
    pub restored: Vec<DocPath>,
    /// The paths that were deleted. History keeps what they held.
    pub removed: Vec<DocPath>,
    /// The paths that could not be brought back.
    pub failed: Vec<Skipped>,
    /// A lost device's changes that stay, because someone has changed those documents since,
    /// or because they may be honest.
    pub left_alone: Vec<Tampered>,
}

/// One new version.
pub struct Rewrite {
    /// The versions that it supersedes.
    pub base: Vec<VersionRef>,
    /// Where it goes, or what it deletes.
    pub path: DocPath,
    /// The version whose state it takes, or `None` to delete.
    pub like: Option<Revision>,
}

impl Rewrite {
    /// The base to save it with. A document goes on only with its own past, since a link may follow
    /// it. Any other file starts a new one, and those that it replaces are deleted.
    fn base_to_save(&self, space: &Space) -> Result<Vec<VersionRef>> {
        let mut base = self.base.clone();
        let Some(like) = self.like.as_ref().map(|like| like.version) else { return Ok(base) };
        base.sort_by_key(|it| it.doc != like.doc);
        let Some(doc) = base.first().map(|it| it.doc).filter(|it| *it != like.doc) else {
            return Ok(base);
        };
        let history = space.history(like.doc)?;
        let origin = Vec::from_iter(history.iter().filter(|it| it.version.offshoot().doc == doc));
        if !lineage(&history, &origin).contains(&like.id) {
            // No version has this name, so the document is new, and the same on every device.
            let mixed = VersionId(std::array::from_fn(|at| like.id.0[at] ^ base[0].id.0[at]));
            base.insert(0, VersionRef { doc, id: mixed }.offshoot());
        }
        Ok(base)
    }
}

impl Restored {
    /// Fails with the first path that could not be brought back.
    pub(crate) fn check(&self) -> Result<()> {
        self.failed.first().map_or(Ok(()), |it| Err(crate::Error::Skipped(it.clone())))
    }

    /// Notes a path whose earlier state is past the history period.
    pub(crate) fn note_expired(&mut self, path: &DocPath) {
        self.note_failed(path, "its earlier version is no longer kept");
    }

    pub(super) fn note_failed(&mut self, path: &DocPath, why: &str) {
        let reason = SkipReason::Failed(why.into());
        self.failed.push(Skipped { path: path.to_string(), reason });
    }
}

impl Folder {
    /// [`Self::rewrite`] for going back in time, where each side of a conflict gets the rank that it had.
    #[boxed]
    pub(super) async fn rewrite_by_rank(
        &self,
        all: Vec<Rewrite>,
        done: Restored,
    ) -> Result<Restored> {
        let space = self.space().clone();
        let order = move || Rewrite::in_order_of_rank(&space, all);
        self.rewrite(offload(&*self.space().runtime(), order).await?, done).await
    }

    /// Saves the rewrites, and brings the followed ones to the disk. The caller holds a driver.
    #[boxed]
    pub(crate) async fn rewrite(&self, all: Vec<Rewrite>, mut done: Restored) -> Result<Restored> {
        #[cfg(unix)]
        self.has_directory().then(|| self.0.open_tree()).transpose()?;
        let size = |one: &Rewrite| {
            one.like.as_ref().and_then(|like| like.file).map_or(0, |file| file.size)
        };
        let space = self.space().clone();
        let complete = move || Rewrite::with_logs(&space, all);
        let all = offload(&*self.space().runtime(), complete).await?;
        let groups = pack(tie(all, |one| vec![one.knot()]), size);
        for batch in groups.iter().flat_map(|(group, _)| group.chunks(ROUND_PATHS_MAX)) {
            let files = batch.iter().flat_map(|one| &one.like).filter(|like| like.file.is_some());
            let sources = self.sources(&files.collect::<Vec<_>>()).await?;
            let wanted = batch.iter().filter(|one| one.like.iter().any(|it| it.file.is_some()));
            let lacking =
                wanted.zip(&sources).filter_map(|(one, it)| Some((one, it.as_ref().err()?)));
            let broken: HashMap<_, _> =
                lacking.map(|(one, error)| (one.knot(), error.clone())).collect();
            let mut sources = sources.into_iter();
            let (mut changes, mut attempted) = (Vec::new(), Vec::new());
            let mut fail = |one: &Rewrite, error: crate::Error| {
                let reason = SkipReason::Failed(error.to_string());
                done.failed.push(Skipped { path: one.path.to_string(), reason });
            };
            for one in batch {
                let path = one.path.clone();
                let target = match one.like.as_ref().map(|like| (like.version, like.file)) {
                    None => Target::Deleted,
                    Some((_, None)) => Target::Folder(path),
                    Some((of, Some(file))) => match sources.next().expect("a source for each file")
                    {
                        Ok(Some(source)) => {
                            Target::File { path, attributes: file.attributes, source }
                        }
                        Ok(None) => Target::Copy { path, attributes: file.attributes, of },
                        Err(error) if error.is_transient() || error.is_fatal() => {
                            return Err(error);
                        }
                        Err(error) => {
                            fail(one, error);
                            continue;
                        }
                    },
                };
                if let Some(error) = broken.get(&one.knot()) {
                    fail(one, error.clone());
                    continue;
                }
                changes.push(Change { base: one.base_to_save(self.space())?, target });
                attempted.push((one, self.names_of(&one.base)?));
            }
            let outcomes = self.save_rewrites(changes).await?;
            for ((one, names), outcome) in attempted.into_iter().zip(outcomes) {
                match outcome {
                    Ok(_) => {
                        done.restored.extend(one.like.as_ref().map(|_| one.path.clone()));
                        done.removed.extend(names);
                    }
                    Err(error) => fail(one, error.into()),
                }
            }
        }
        done.restored.sort();
        done.removed.sort();
        done.removed.dedup();
        done.removed.retain(|path| done.restored.binary_search(path).is_err());
        #[cfg(unix)]
        if self.has_directory() {
            let changed = HashSet::<&DocPath>::from_iter(done.restored.iter().chain(&done.removed));
            let only = changed.iter().next().filter(|_| changed.len() == 1);
            if let Some(path) = only
                && self.settle_alone(path, None).await?
            {
                return Ok(done);
            }
            self.settle_for(&|_, path| changed.contains(path)).await?;
        }
        Ok(done)
    }

    /// The bytes of each of these file versions, or `None` where a copy needs none.
    async fn sources(
        &self,
        versions: &[&Revision],
    ) -> Result<Vec<Result<Option<Arc<dyn Source>>>>> {
        #[cfg(unix)]
        if self.has_directory() {
            let tree = Arc::new(self.0.open_tree()?);
            let sources = crate::content::sources(&self.0, &tree, versions).await?;
            return Ok(sources.into_iter().map(|it| it.map(Some)).collect());
        }
        in_memory::sources(self.space(), versions.iter().map(|it| it.version).collect()).await
    }

    async fn save_rewrites(&self, changes: Vec<Change>) -> Result<Vec<Outcome>> {
        let rivals = rivals(&changes);
        #[cfg(unix)]
        if self.has_directory() {
            return self.0.save_unrecorded(changes, &rivals, &|| self.0.check_unpaused()).await;
        }
        if changes.is_empty() {
            return Ok(Vec::new());
        }
        Ok(self.space().save_tied(changes, &rivals, || Ok(()), |_| Batch::new()).await?)
    }

    /// The names under which these versions show, conflict names included.
    fn names_of(&self, versions: &[VersionRef]) -> Result<Vec<DocPath>> {
        let mut names = Vec::new();
        for version in versions {
            let Some(path) = self.space().revision(*version)?.and_then(|one| one.path) else {
                continue;
            };
            let entries = self.space().entries_at(&path)?.into_iter();
            names.extend(entries.filter(|it| it.version == *version).map(|it| it.path));
        }
        Ok(names)
    }
}
