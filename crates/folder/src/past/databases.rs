//! Bringing back a database together with the log that it had then.

use std::collections::{BTreeMap, HashSet};

use cranny_engine::{
    Revision, Space,
    databases::{bond_in, database_of, is_paged, logs_of},
};
use cranny_format::{Bond, DocPath};

use crate::{Result, Rewrite};

impl Rewrite {
    /// The path whose rewrites have to be saved with this one.
    pub(crate) fn knot(&self) -> DocPath {
        database_of(&self.path).map_or_else(|| self.path.clone(), |(main, _)| main)
    }

    /// Completes rewrites, so that each database gets the log of its version and loses any other.
    /// Where one may be a database, it reads the whole catalogue.
    pub(crate) fn with_logs(space: &Space, mut all: Vec<Self>) -> Result<Vec<Self>> {
        let kept = kept_beside(space, all.iter().flat_map(|one| &one.like))?;
        let partners = |like: &Revision, path: Option<DocPath>| {
            let versions = path.and_then(|path| kept.get(&path)).into_iter().flatten();
            versions.filter(|other| were_together(like, other)).max_by_key(|it| it.live).cloned()
        };
        let mut added = Vec::new();
        for one in &all {
            let like = one.like.as_ref().and_then(|like| Some((like, like.path.as_ref()?)));
            let main = like.and_then(|(like, path)| partners(like, Some(database_of(path)?.0)));
            if let Some((like, (path, _))) = main.zip(database_of(&one.path))
                && all.iter().chain(&added).all(|other: &Self| other.path != path)
            {
                added.push(Self::replacing(space, path, Some(like))?);
            }
        }
        all.append(&mut added);

        let mut superseded = HashSet::new();
        for one in all.iter().filter(|one| database_of(&one.path).is_none()) {
            let mut present = Vec::new();
            for version in &one.base {
                let main = space.revision(*version)?;
                for log in space.partners(*version)? {
                    let log = space.revision(log)?;
                    present.extend(log.filter(|log| main.iter().any(|it| is_log_of(log, it))));
                }
            }
            let then = one.like.iter().flat_map(|like| &like.path).flat_map(logs_of);
            for (path, old) in logs_of(&one.path).zip(then) {
                let like = one.like.as_ref().and_then(|like| partners(like, Some(old)));
                added.extend(like.map(|like| Self { base: Vec::new(), path, like: Some(like) }));
            }
            for log in present.into_iter().filter(|log| superseded.insert(log.version)) {
                let Some((_, ending)) = log.path.as_ref().and_then(database_of) else { continue };
                let Ok(path) = DocPath::new(&format!("{}{ending}", one.path)) else { continue };
                match added.iter_mut().find(|other| other.path == path) {
                    Some(other) => other.base.push(log.version),
                    None => added.push(Self { base: vec![log.version], path, like: None }),
                }
            }
        }
        let paths: HashSet<_> = added.iter().map(|one| one.path.clone()).collect();
        all.retain(|one| !paths.contains(&one.path));
        all.append(&mut added);
        Ok(all)
    }

    /// Takes out the logs that would return alone to a database that has other rows by now, or has
    /// gone. [`Self::with_logs`] would bring their main files back too.
    pub(crate) fn spare_databases(space: &Space, all: &mut Vec<Self>) -> Result<()> {
        let paths: HashSet<_> = all.iter().map(|one| &one.path).collect();
        let alone = Vec::from_iter(all.iter().filter(|one| !paths.contains(&one.knot())));
        let kept = kept_beside(space, alone.iter().flat_map(|one| &one.like))?;
        let mut spared = Vec::new();
        for one in alone {
            let main = one.knot();
            let Some(log) = &one.like else { continue };
            let mut mains = kept.get(&main).into_iter().flatten();
            let Some(then) = mains.find(|it| were_together(log, it)) else { continue };
            let is_as_then = match space.entry(&main)? {
                Some(now) => {
                    then.file.map(|it| it.hash) == now.file.map(|it| it.hash)
                        && space.partners(now.version)?.iter().all(|it| one.base.contains(it))
                }
                None => false,
            };
            spared.extend((!is_as_then).then(|| one.path.clone()));
        }
        all.retain(|one| !spared.contains(&one.path));
        Ok(())
    }

    fn replacing(space: &Space, path: DocPath, like: Option<Revision>) -> Result<Self> {
        let base = space.entry(&path)?.map(|it| [&[it.version], &it.twins[..]].concat());
        Ok(Self { base: base.unwrap_or_default(), path, like })
    }
}

/// The kept versions at all the paths of the databases that these may be parts of.
fn kept_beside<'a>(
    space: &Space,
    likes: impl Iterator<Item = &'a Revision>,
) -> Result<BTreeMap<DocPath, Vec<Revision>>> {
    let mut kept = BTreeMap::new();
    for (path, file) in likes.filter_map(|like| like.path.as_ref().zip(like.file)) {
        let main = database_of(path).map(|(main, _)| main);
        if let Some(main) = main.or_else(|| is_paged(file.size).then(|| path.clone())) {
            kept.extend(logs_of(&main).chain([main.clone()]).map(|it| (it, Vec::new())));
        }
    }
    for revision in (!kept.is_empty()).then(|| space.revisions()).into_iter().flatten() {
        let revision = revision?;
        if let Some(versions) = revision.path.as_ref().and_then(|path| kept.get_mut(path)) {
            versions.push(revision);
        }
    }
    Ok(kept)
}

/// What ties a database's main file to its log. Equal bytes with another bond hold other rows.
pub(crate) fn bond_of(version: &Revision) -> Option<Bond> {
    let file = version.file.filter(|file| is_paged(file.size))?;
    bond_in(file.attributes)
}

fn were_together(one: &Revision, other: &Revision) -> bool {
    let is_one_save = (one.author, one.sequence) == (other.author, other.sequence);
    are_bonded(one, other) || is_one_save && (is_log_of(one, other) || is_log_of(other, one))
}

/// Without a bond, only this ending is too rare for a document that is merely named like a log.
fn is_log_of(log: &Revision, main: &Revision) -> bool {
    let is_named_so = log.path.as_ref().is_some_and(|path| path.as_str().ends_with("-wal"));
    are_bonded(log, main) || is_named_so && main.file.is_some_and(|file| is_paged(file.size))
}

fn are_bonded(one: &Revision, other: &Revision) -> bool {
    let [one, other] = [one, other].map(|it| bond_in(it.file?.attributes));
    one == other && one.is_some()
}
