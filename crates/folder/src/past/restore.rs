//! Listing a path's versions, and bringing back one of them or a whole moment.

use cranny_engine::{Check, Revision, Space};
use cranny_format::DocPath;

use super::{
    Rewind,
    history::Holders,
    outset::Outset,
    rewrite::{Restored, Rewrite},
};
use crate::{Error, Folder, Result, WaitReason, plan::Wish, workers::offload};

impl Folder {
    /// Makes an earlier version the present one at a path, and fetches it unless it is ignored.
    ///
    /// `version` is the start of the version's id. With `None`, a deleted file comes back as it
    /// last was. Local changes are saved first, so history keeps them.
    #[boxed]
    pub async fn restore(&self, path: &DocPath, version: Option<&str>) -> Result<Restored> {
        self.restore_over(&self.outset(Some(path), &[]).await?, path, version, None).await
    }

    /// [`Self::restore`] for a command that was given earlier. With `seen`, it refuses to replace a version
    /// whose id is not among those.
    #[boxed]
    pub async fn restore_over(
        &self,
        outset: &Outset,
        path: &DocPath,
        version: Option<&str>,
        seen: Option<&[String]>,
    ) -> Result<Restored> {
        let _driver = self.0.driver();
        let undeleted = self.clear_way(Some(path)).await?;
        if version.is_none() && !undeleted.restored.is_empty() {
            return Ok(undeleted);
        }
        let (space, target) = (self.0.space.clone(), path.clone());
        let version = version.map(str::to_owned);
        let plan = move || Rewrite::restoring(&space, &target, version.as_deref());
        let rewrite = offload(&*self.0.runtime, plan).await?;
        // Whatever arrives after this is not in the plan, and so becomes a conflict.
        if let Some((seen, present)) = seen.zip(self.0.space.entry(path)?)
            && !seen.contains(&present.version.id.to_string())
        {
            return Err(Error::Invalid(format!(
                "nothing was restored, since {path} has changed; look at it again"
            )));
        }
        let (mut rewrites, mut done) = (vec![rewrite], Restored::default());
        outset.spare(&self.0, &mut rewrites, &mut done)?;
        let done = self.rewrite(rewrites, done).await?;
        if done.failed.is_empty() && !self.ignores(path)? {
            self.get(path).await.map_err(|error| match error {
                Error::Skipped(_) | Error::Invalid(_) => {
                    Error::Invalid(format!("{path} is restored for everyone else, but {error}"))
                }
                error => error,
            })?;
        }
        Ok(done)
    }

    /// Gives every document that was in a folder at a moment the name and content that it had then.
    /// Local changes are saved first, so history keeps them.
    #[boxed]
    pub async fn rewind(&self, rewind: Rewind) -> Result<Restored> {
        self.rewind_from(&self.outset(rewind.scope.as_ref(), &[]).await?, rewind).await
    }

    /// [`Self::rewind`] for a command that was given earlier.
    #[boxed]
    pub async fn rewind_from(&self, outset: &Outset, rewind: Rewind) -> Result<Restored> {
        let (_driver, outset) = (self.0.driver(), outset.clone());
        let undeleted = self.clear_way(rewind.scope.as_ref()).await?;
        let (shared, ignores) = (self.0.clone(), self.0.state.lock().ignores.clone());
        let plan = move || {
            let (mut rewrites, mut done) = rewind.plan_sparing(&shared.space, &ignores)?;
            outset.spare(&shared, &mut rewrites, &mut done).map(|()| (rewrites, done))
        };
        let (rewrites, mut done) = offload(&*self.0.runtime, plan).await?;
        let is_final = |path: &DocPath| rewrites.iter().all(|one| one.path != *path);
        done.restored.extend(undeleted.restored.into_iter().filter(is_final));
        self.rewrite_by_rank(rewrites, done).await
    }

    /// Makes the disk agree with the catalogue, from which a restore is planned. Local changes are
    /// saved, and files whose deletion the brake holds are fetched again, and listed.
    async fn clear_way(&self, scope: Option<&DocPath>) -> Result<Restored> {
        self.sync_within(scope).await?;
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
        let lost = self.0.space.lost_files()?;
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

impl Rewrite {
    /// What [`Folder::restore`] would save. This reads only the catalogue.
    pub fn restoring(space: &Space, path: &DocPath, version: Option<&str>) -> Result<Self> {
        let present = space.entry(path)?;
        if version.is_none() && present.is_some() {
            return Err(Error::Invalid(format!(
                "the file {path} is not deleted; name a version or a time"
            )));
        }
        let holders = Holders::of(space, path)?;
        let like = match version {
            None => match holders.last_held()? {
                Some(last) => last,
                None => return holders.list(true).and(Err(invalid("no such version is kept"))),
            },
            Some(prefix) => {
                let all = holders.list(true)?;
                let like = choose(holders.list(false)?, prefix)
                    .or_else(|_| choose(all.clone(), prefix))?;
                // A thief can use one of its device's ids again, for a new document at the same path.
                let namesakes = all.into_iter().filter(|one| one.version.id == like.version.id);
                let is_proven = |one: &Revision| space.is_proven(one.version) == Ok(true);
                let like = namesakes.min_by_key(|it| (!is_proven(it), it.sequence)).unwrap_or(like);
                if space.is_disputed(like.version)? {
                    return Err(invalid(
                        "a stolen device signed two contents under that id, so choose one by its own id",
                    ));
                }
                like
            }
        };
        // If the document lives on under another name, this becomes a new one.
        let live = space.history(like.version.doc)?.into_iter().filter(|one| one.live);
        let deletions = live.map(|one| one.path.is_none().then_some(one.version));
        let mut base: Vec<_> = deletions.collect::<Option<_>>().unwrap_or_default();
        base.extend(present.iter().flat_map(|it| [&it.version].into_iter().chain(&it.twins)));
        Ok(Self { base, path: path.clone(), like: Some(like) })
    }
}

/// The version whose id starts with `prefix`.
fn choose(history: Vec<Revision>, prefix: &str) -> Result<Revision> {
    let prefix = prefix.to_lowercase();
    let mut found = history.into_iter().filter(|it| it.version.id.to_string().starts_with(&prefix));
    match found.next() {
        None => Err(invalid("no such version is kept")),
        Some(_) if found.next().is_some() => Err(invalid("several versions start like that")),
        Some(one) if one.path.is_none() => Err(invalid("that version is the deletion itself")),
        Some(one) => Ok(one),
    }
}

fn invalid(what: &str) -> Error {
    Error::Invalid(format!("{what}; `cranny history` lists the versions"))
}
