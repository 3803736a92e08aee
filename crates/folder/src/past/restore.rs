//! Listing a path's versions, and bringing back one of them or a whole moment.

use std::{cmp::Reverse, collections::BTreeMap};

use cranny_engine::{Revision, Space, VersionRef};
use cranny_format::DocPath;

use super::{
    lineage::{each_history, live_at, made_at, shape},
    rewrite::{Restored, Rewrite},
};
use crate::{Error, Folder, Result, workers::offload};

/// A return to how things were.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rewind {
    /// The file or folder, or `None` for the whole space.
    pub scope: Option<DocPath>,
    /// The moment, in seconds from 1970.
    pub moment: u64,
    /// Whether to delete what was added since.
    pub remove_newer: bool,
}

impl Folder {
    /// The kept versions of the document at a path, newest first, through its renames.
    ///
    /// If nothing is there, or with `every_document`, they are those of all documents that ever had
    /// the path. Finding those reads the whole catalogue.
    pub async fn history(&self, path: &DocPath, every_document: bool) -> Result<Vec<Revision>> {
        let (space, path) = (self.0.space.clone(), path.clone());
        offload(&*self.0.runtime, move || history_at(&space, &path, every_document)).await
    }

    /// Makes an earlier version the present one at a path, and fetches it.
    ///
    /// `version` is the start of the version's id. With `None`, a deleted file comes back as it
    /// last was. Local changes are saved first, so history keeps them.
    pub async fn restore(&self, path: &DocPath, version: Option<&str>) -> Result<Restored> {
        let _driver = self.0.driver();
        self.sync_within(Some(path)).await?;
        let (space, target) = (self.0.space.clone(), path.clone());
        let version = version.map(str::to_owned);
        let plan = move || Rewrite::restoring(&space, &target, version.as_deref());
        let rewrite = offload(&*self.0.runtime, plan).await?;
        let done = self.rewrite(vec![rewrite], Restored::default()).await?;
        if done.failed.is_empty() {
            self.get(path).await?;
        }
        Ok(done)
    }

    /// Gives every document that was in a folder at a moment the name and content that it had then.
    /// Local changes are saved first, so history keeps them.
    pub async fn rewind(&self, rewind: Rewind) -> Result<Restored> {
        let _driver = self.0.driver();
        self.sync_within(rewind.scope.as_ref()).await?;
        let space = self.0.space.clone();
        let (rewrites, done) = offload(&*self.0.runtime, move || rewind.plan(&space)).await?;
        self.rewrite(rewrites, done).await
    }
}

/// What [`Folder::history`] lists. This reads only the catalogue.
pub fn history_at(space: &Space, path: &DocPath, every_document: bool) -> Result<Vec<Revision>> {
    let present = space.entry(path)?.map(|entry| entry.version.doc);
    let mut docs = Vec::new();
    if present.is_none() || every_document {
        each_history(space, |history| {
            let doc = history[0].version.doc;
            if Some(doc) != present && history.iter().any(|one| one.path.as_ref() == Some(path)) {
                docs.push((Reverse(history.iter().map(made_at).max()), doc));
            }
        })?;
    }
    docs.sort();
    let mut all = Vec::new();
    for doc in present.into_iter().chain(docs.into_iter().map(|(_, doc)| doc)) {
        all.extend(space.history(doc)?);
    }
    if all.is_empty() { Err(Error::NotFound(path.clone())) } else { Ok(all) }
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
        let mut like = choose(history_at(space, path, false)?, version);
        if like.is_err() && present.is_some() {
            like = choose(history_at(space, path, true)?, version);
        }
        let mut like = like?;
        // A thief can use one of its device's ids again, for a new document at the same path.
        if version.is_some() && present.is_some() {
            let namesakes = history_at(space, path, true)?.into_iter();
            let namesakes = namesakes.filter(|one| one.version.id == like.version.id);
            like = namesakes.min_by_key(|one| one.sequence).unwrap_or(like);
        }
        let base = match &present {
            Some(entry) => [&[entry.version], &entry.twins[..]].concat(),
            // If the document lives on under another name, this becomes a new one.
            None => {
                let live = space.history(like.version.doc)?.into_iter().filter(|one| one.live);
                let deletions = live.map(|one| one.path.is_none().then_some(one.version));
                deletions.collect::<Option<_>>().unwrap_or_default()
            }
        };
        Ok(Self { base, path: path.clone(), like: Some(like) })
    }
}

impl Rewind {
    /// What [`Folder::rewind`] would save, and what it cannot bring back. This reads only the
    /// catalogue.
    pub fn plan(&self, space: &Space) -> Result<(Vec<Rewrite>, Restored)> {
        let is_inside = |one: &Revision| {
            let path = one.path.as_ref();
            path.is_some_and(|path| self.scope.as_ref().is_none_or(|scope| path.is_within(scope)))
        };
        let (mut rewrites, mut done, mut existed) = (Vec::new(), Restored::default(), false);
        // Live versions that have come into the scope since, by path.
        let mut newer: BTreeMap<DocPath, Vec<VersionRef>> = BTreeMap::new();
        each_history(space, |history| {
            let now = history.iter().filter(|one| one.live);
            let Some(then) = live_at(history, self.moment) else {
                let inside = history.iter().find(|one| is_inside(one));
                return inside
                    .iter()
                    .flat_map(|one| &one.path)
                    .for_each(|path| done.note_expired(path));
            };
            let wanted: Vec<_> = then.iter().filter(|one| is_inside(one)).collect();
            existed |= !wanted.is_empty();
            let is_as_then = |one: &Revision| then.iter().any(|old| shape(old) == shape(one));
            let mut base: Vec<_> = now.clone().filter(|one| !is_as_then(one)).collect();
            for like in wanted.iter().filter(|old| !now.clone().any(|one| shape(one) == shape(old)))
            {
                let base = base.drain(..).map(|one| one.version).collect();
                let like = Revision::clone(like);
                rewrites.extend(like.path.clone().map(|path| Rewrite {
                    base,
                    path,
                    like: Some(like),
                }));
            }
            for one in base.into_iter().filter(|one| is_inside(one)) {
                one.path
                    .iter()
                    .for_each(|path| newer.entry(path.clone()).or_default().push(one.version));
            }
        })?;
        if !existed && done.failed.is_empty() {
            return Err(Error::Invalid(
                "nothing was there at that time; check the path and the time".into(),
            ));
        }
        for rewrite in &mut rewrites {
            rewrite.base.extend(newer.remove(&rewrite.path).unwrap_or_default());
        }
        if self.remove_newer {
            rewrites.extend(newer.into_iter().map(|(path, base)| Rewrite {
                base,
                path,
                like: None,
            }));
        }
        Ok((rewrites, done))
    }
}

/// The version whose id starts with `prefix`, or with none the newest that is not a deletion.
fn choose(history: Vec<Revision>, prefix: Option<&str>) -> Result<Revision> {
    let invalid =
        |what: &str| Err(Error::Invalid(format!("{what}; `cranny history` lists the versions")));
    let mut found = history.into_iter().filter(|one| match prefix {
        Some(prefix) => one.version.id.to_string().starts_with(&prefix.to_lowercase()),
        None => one.path.is_some(),
    });
    match found.next() {
        None => invalid("no such version is kept"),
        Some(_) if prefix.is_some() && found.next().is_some() => {
            invalid("several versions start like that")
        }
        Some(one) if one.path.is_none() => invalid("that version is the deletion itself"),
        Some(one) => Ok(one),
    }
}
