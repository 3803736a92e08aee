//! Listing a path's versions, and bringing back one of them or a whole moment.

use cranny_engine::{Revision, Space};
use cranny_format::DocPath;

use super::{
    Rewind,
    history::Holders,
    outset::Outset,
    rewrite::{Restored, Rewrite},
};
use crate::{Error, Folder, Result, workers::offload};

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
        #[cfg(unix)]
        let _driver = self.0.driver();
        let undeleted = self.clear_way_to_file(path).await?;
        if version.is_none() && !undeleted.restored.is_empty() {
            return Ok(undeleted);
        }
        let (space, target) = (self.space().clone(), path.clone());
        let version = version.map(str::to_owned).or_else(|| outset.chosen());
        let plan = move || Rewrite::restoring(&space, &target, version.as_deref());
        let rewrite = offload(&*self.space().runtime(), plan).await?;
        rewrite.like.iter().for_each(|like| outset.choose(like));
        // Whatever arrives after this is not in the plan, and so becomes a conflict.
        if let Some((seen, present)) = seen.zip(self.space().entry(path)?)
            && !seen.contains(&present.version.id.to_string())
            && !outset.has_saved(self.space(), present.version, &rewrite)?
        {
            return Err(Error::Invalid(format!(
                "nothing was restored, since {path} has changed; look at it again"
            )));
        }
        let (mut rewrites, mut done) = (vec![rewrite], Restored::default());
        outset.spare(self, &mut rewrites, &mut done)?;
        let done = self.rewrite(rewrites, done).await?;
        #[cfg(unix)]
        if done.failed.is_empty() && self.has_directory() && !self.ignores(path)? {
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
        #[cfg(unix)]
        let _driver = self.0.driver();
        let undeleted = self.clear_way(rewind.scope.as_ref()).await?;
        let (folder, outset) = (self.clone(), outset.clone());
        #[cfg(unix)]
        let ignores = self.has_directory().then(|| self.0.state.lock().ignores.clone());
        let plan = move || {
            #[cfg(unix)]
            let covers =
                |path: &str, is_folder| ignores.iter().any(|it| it.covers(path, is_folder));
            #[cfg(target_family = "wasm")]
            let covers = |_: &str, _| false;
            let (mut rewrites, mut done) = rewind.plan_sparing(folder.space(), &covers)?;
            outset.spare(&folder, &mut rewrites, &mut done).map(|()| (rewrites, done))
        };
        let (rewrites, mut done) = offload(&*self.space().runtime(), plan).await?;
        let is_final = |path: &DocPath| rewrites.iter().all(|one| one.path != *path);
        done.restored.extend(undeleted.restored.into_iter().filter(is_final));
        self.rewrite_by_rank(rewrites, done).await
    }

    /// [`Self::clear_way`] for a command that changes one path.
    async fn clear_way_to_file(&self, path: &DocPath) -> Result<Restored> {
        #[cfg(unix)]
        if self.is_large_and_unsurveyed() {
            self.space().refresh().await?;
            if self.spares_survey(path)? {
                return self.clear_disk(Some(path)).await;
            }
        }
        self.clear_way(Some(path)).await
    }

    /// Reads the news, and makes any directory agree with the catalogue.
    async fn clear_way(&self, scope: Option<&DocPath>) -> Result<Restored> {
        self.sync_within(scope).await?;
        #[cfg(unix)]
        if self.has_directory() {
            return self.clear_disk(scope).await;
        }
        Ok(Restored::default())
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
