//! What an upload, a move or a deletion is to save. This reads only the catalogue.
//!
//! Each edit supersedes the versions that it was planned on, so one that arrives later survives it.

use std::{collections::BTreeSet, iter::successors, sync::Arc};

use cranny_engine::{
    Change, Entry, Source, Space, Target, VersionRef,
    databases::{database_of, logs_of},
};
use cranny_format::{DocPath, document::Attributes};

use crate::{Error, Result, history_at};

/// The permissions of a file that is uploaded, and replaces none.
const MODE: u16 = 0o644;

/// One change to save.
pub struct Edit {
    /// Where it goes, or what it deletes.
    pub path: DocPath,
    /// Whether that is a file, and no folder.
    pub is_file: bool,
    pub(super) change: Change,
}

impl Edit {
    /// Gives a path these bytes, in place of the version with the id `over`. Any other that is there stays
    /// too, and one of the two becomes a conflict copy.
    pub fn putting(
        space: &Space,
        path: DocPath,
        over: Option<&str>,
        modified_ns: i64,
        source: Arc<dyn Source>,
    ) -> Result<Self> {
        check_parents(space, &path)?;
        let present = space.entry(&path)?;
        if space.has_below(&path)? || present.as_ref().is_some_and(|it| it.file.is_none()) {
            return Err(Error::Invalid(format!("a folder has the name {path}")));
        }
        let (base, replaced) = match (over, present) {
            (None, _) => (Vec::new(), None),
            (Some(id), Some(entry)) if shows(&entry, id) => (base_to_change(&entry), entry.file),
            (Some(id), _) => {
                let history = match history_at(space, &path, true) {
                    Err(Error::NotFound(_)) => Vec::new(),
                    history => history?,
                };
                let seen = history.iter().find(|it| it.version.id.to_string() == id);
                (seen.map(|it| it.version).into_iter().collect(), seen.and_then(|it| it.file))
            }
        };
        let mode = replaced.map_or(MODE, |file| file.attributes.mode);
        let attributes = Attributes { modified_ns, mode, bond: None };
        let target = Target::File { path: path.clone(), attributes, source };
        Ok(Self { path, is_file: true, change: Change { base, target } })
    }

    /// Makes a folder at a free path.
    pub fn making_folder(space: &Space, path: DocPath) -> Result<Self> {
        check_free(space, &path)?;
        let change = Change { base: Vec::new(), target: Target::Folder(path.clone()) };
        Ok(Self { path, is_file: false, change })
    }

    /// Moves the file that has the version `seen`, or with none a folder, to a free path.
    pub fn moving(
        space: &Space,
        from: &DocPath,
        seen: Option<&str>,
        to: &DocPath,
    ) -> Result<Vec<Self>> {
        let entries = as_seen(space, from, seen)?;
        check_free(space, to)?;
        if to.is_within(from) {
            return Err(Error::Invalid(format!("the folder {from} cannot move into itself")));
        }
        let moved = |entry: Entry| {
            // The sides of a conflict move together with their folder, and stay one.
            let (old, base) = match entry.conflict_of.as_ref().filter(|_| seen.is_none()) {
                Some(original) => (original, versions(&entry).collect()),
                None => (&entry.path, base_to_change(&entry)),
            };
            let path = DocPath::new(&format!("{to}{}", &old.as_str()[from.as_str().len()..]));
            let path =
                path.map_err(|error| Error::Invalid(format!("cannot move {old}: {error}")))?;
            if seen.is_some() {
                check_free(space, &path)?;
            }
            let target = match entry.file.map(|file| file.attributes) {
                Some(attributes) => {
                    Target::Copy { path: path.clone(), attributes, of: entry.version }
                }
                None => Target::Folder(path.clone()),
            };
            Ok(Self { path, is_file: entry.file.is_some(), change: Change { base, target } })
        };
        entries.into_iter().map(moved).collect()
    }

    /// Deletes the files that have the versions that were seen, and folders with all that is in them now.
    pub fn removing(space: &Space, seen: &[(DocPath, Option<String>)]) -> Result<Vec<Self>> {
        let (mut edits, mut named) = (Vec::new(), BTreeSet::new());
        for (path, seen) in seen {
            for entry in as_seen(space, path, seen.as_deref())? {
                if named.insert(entry.version) {
                    let change =
                        Change { base: versions(&entry).collect(), target: Target::Deleted };
                    edits.push(Self { path: entry.path, is_file: entry.file.is_some(), change });
                }
            }
        }
        Ok(edits)
    }

    /// How many bytes it uploads.
    pub(super) fn size(&self) -> u64 {
        if let Target::File { source, .. } = &self.change.target { source.size() } else { 0 }
    }

    /// The path whose edits are saved together with this one, or not at all.
    pub(super) fn knot(&self) -> DocPath {
        database_of(&self.path).map_or_else(|| self.path.clone(), |(main, _)| main)
    }
}

/// The file that has the version `seen`, with its logs if it is a database, or else all of a folder.
fn as_seen(space: &Space, path: &DocPath, seen: Option<&str>) -> Result<Vec<Entry>> {
    let entries = match (seen, space.entry(path)?.filter(|it| it.file.is_some())) {
        (Some(id), Some(file)) if shows(&file, id) => {
            let (partners, mut entries) = (space.partners(file.version)?, vec![file]);
            for log in logs_of(path) {
                entries.extend(space.entry(&log)?.filter(|it| partners.contains(&it.version)));
            }
            entries
        }
        (None, None) => {
            let mut entries = space.entries(Some(path)).collect::<Result<Vec<_>, _>>()?;
            // A file that wants the folder's own path shows beside it.
            entries.retain(|it| it.conflict_of.as_ref() != Some(path));
            entries
        }
        _ => Vec::new(),
    };
    if entries.is_empty() { Err(Error::Changed(path.clone())) } else { Ok(entries) }
}

fn versions(entry: &Entry) -> impl Iterator<Item = VersionRef> {
    [entry.version].into_iter().chain(entry.twins.iter().copied())
}

fn shows(entry: &Entry, id: &str) -> bool {
    versions(entry).any(|version| version.id.to_string() == id)
}

/// A conflict copy that is changed becomes a document of its own.
fn base_to_change(entry: &Entry) -> Vec<VersionRef> {
    let offshoot = entry.conflict_of.as_ref().map(|_| entry.version.offshoot());
    offshoot.into_iter().chain(versions(entry)).collect()
}

fn check_free(space: &Space, path: &DocPath) -> Result<()> {
    if space.entry(path)?.is_some() || space.has_below(path)? {
        return Err(Error::Invalid(format!("the name {path} is taken; choose another")));
    }
    check_parents(space, path)
}

/// A folder would push such a file aside.
fn check_parents(space: &Space, path: &DocPath) -> Result<()> {
    for parent in successors(path.parent(), DocPath::parent) {
        if space.entry(&parent)?.is_some_and(|it| it.file.is_some()) {
            return Err(Error::Invalid(format!("a file has the name {parent}, so no folder can")));
        }
    }
    Ok(())
}
