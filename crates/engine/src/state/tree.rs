//! Turns live versions into a tree, with conflict names that every device computes alike.

use std::{cmp::Reverse, sync::Arc};

use cranny_format::{
    DocPath, VersionId,
    limits::{PATH_BYTES_MAX, PATH_PART_BYTES_MAX},
};

use super::catalogue::{PathRow, version_of};
use crate::{
    Db, Entry, Result, Row, VersionRef,
    tables::{self, Key, Table},
};

const CONFLICT_MARK: &str = ".conflict-";
/// A longer ending is treated as part of the name.
const EXTENSION_BYTES_MAX: usize = 16;
/// A path index key ends with a NUL, a document id and a version id.
const KEY_TAIL_BYTES: usize = 1 + size_of::<VersionRef>();

/// A live version that wants a path.
struct Claim {
    path: DocPath,
    version: VersionRef,
    row: PathRow,
}

/// What one path shows: its winner, if it has one, and then its conflict copies.
pub(crate) fn entries_at(db: &Arc<dyn Db>, path: &DocPath) -> Result<Vec<Entry>> {
    entries(db, Table::Path.key(path), true).collect()
}

/// What appears at exactly this path, conflict names included.
pub(crate) fn entry(db: &Arc<dyn Db>, path: &DocPath) -> Result<Option<Entry>> {
    let is_it = |entry: &Result<Entry>| entry.as_ref().map_or(true, |entry| entry.path == *path);
    let direct = entries(db, Table::Path.key(path), true).find(is_it);
    let copy = || {
        let (stem, _) = path.as_str().rsplit_once(CONFLICT_MARK)?;
        entries(db, Table::Path.key(stem), false).find(is_it)
    };
    direct.or_else(copy).transpose()
}

/// Every entry at or below `under`.
pub(crate) fn entries_under(
    db: &Arc<dyn Db>,
    under: Option<&DocPath>,
) -> impl Iterator<Item = Result<Entry>> + use<> {
    let itself = under.map(|path| entries(db, Table::Path.key(path), true));
    let below = under.map_or(Table::Path.key(()), below);
    itself.into_iter().flatten().chain(entries(db, below, false))
}

fn below(path: &DocPath) -> Key {
    Table::Path.key((path.as_str(), "/"))
}

/// Resolves each path that starts with `prefix`. `exact` says that the prefix admits only one.
fn entries(
    db: &Arc<dyn Db>,
    prefix: Key,
    exact: bool,
) -> impl Iterator<Item = Result<Entry>> + use<> {
    let mut claims = tables::rows(db, prefix).map(|row| Claim::parse(&row?)).peekable();
    let db = db.clone();
    let groups = std::iter::from_fn(move || {
        Some(claims.next()?.and_then(|first| {
            let path = first.path.clone();
            let mut group = vec![first];
            while let Some(claim) = claims.next_if(|c| c.as_ref().is_ok_and(|c| c.path == path)) {
                group.push(claim?);
            }
            // Anything below the path sorts right after the names that extend it.
            let extends = |next: &Claim| next.path.as_str().starts_with(path.as_str());
            let may_be_folder =
                exact || claims.peek().is_some_and(|c| c.as_ref().is_ok_and(extends));
            resolve(&*db, group, may_be_folder && tables::any(&*db, &below(&path))?)
        }))
    });
    groups.flat_map(|group| match group {
        Ok(entries) => entries.into_iter().map(Ok).collect(),
        Err(error) => vec![Err(error)],
    })
}

/// Settles the claims on one path. A folder beats a file, equal contents collapse, and among files
/// the highest generation keeps the name.
fn resolve(db: &dyn Db, mut claims: Vec<Claim>, has_children: bool) -> Result<Vec<Entry>> {
    claims.sort_by_key(|claim| {
        (claim.row.file.is_some(), Reverse(claim.row.generation), claim.version)
    });
    let mut entries: Vec<Entry> = Vec::with_capacity(1);
    for Claim { path, version, row: PathRow { file, author, .. } } in claims {
        let hash = file.map(|file| file.hash);
        if let Some(twin) = entries.iter_mut().find(|e| e.file.map(|file| file.hash) == hash) {
            twin.twins.push(version);
            continue;
        }
        let wins = entries.is_empty() && (file.is_none() || !has_children);
        let (path, conflict_of) =
            if wins { (path, None) } else { (conflict_path(db, &path, version)?, Some(path)) };
        entries.push(Entry { path, version, twins: Vec::new(), file, author, conflict_of });
    }
    Ok(entries)
}

/// The name of a conflict copy. It takes the whole version id if a real document has the short one.
pub(crate) fn conflict_path(db: &dyn Db, path: &DocPath, version: VersionRef) -> Result<DocPath> {
    let short = marked(path, &format!("{:.8}", version.id));
    let taken = tables::any(db, &Table::Path.key(&short))? || tables::any(db, &below(&short))?;
    Ok(if taken { marked(path, &version.id.to_string()) } else { short })
}

/// The path of which this is a conflict copy's name, if it is one. A stem that was cut stays so.
pub fn without_conflict_mark(path: &str) -> Option<String> {
    let (stem, rest) = path.rsplit_once(CONFLICT_MARK)?;
    let extension = rest.trim_start_matches(|it: char| it.is_ascii_hexdigit());
    let is_marked = [8, 2 * size_of::<VersionId>()].contains(&(rest.len() - extension.len()));
    let is_extension =
        extension.is_empty() || extension.starts_with('.') && !extension.contains('/');
    (is_marked && is_extension).then(|| format!("{stem}{extension}"))
}

fn marked(path: &DocPath, mark: &str) -> DocPath {
    let name = path.file_name();
    let folder = &path.as_str()[..path.as_str().len() - name.len()];
    let dot = name.rfind('.').filter(|dot| *dot > 0 && name.len() - dot <= EXTENSION_BYTES_MAX);
    let (stem, extension) = name.split_at(dot.unwrap_or(name.len()));
    let ending = format!("{CONFLICT_MARK}{mark}{extension}");
    let room = PATH_PART_BYTES_MAX.min(PATH_BYTES_MAX - folder.len());
    // With no room beside the original, the copy goes to the top of the space.
    let (folder, room) = room.checked_sub(ending.len()).map_or(("", 0), |room| (folder, room));
    let stem = &stem[..stem.floor_char_boundary(room)];
    DocPath::new(&format!("{folder}{stem}{ending}")).expect("the name was cut to fit")
}

impl Claim {
    fn parse((key, value): &Row) -> Result<Self> {
        let path = String::from_utf8_lossy(&key[1..key.len() - KEY_TAIL_BYTES]);
        Ok(Self {
            path: DocPath::new(&path)?,
            version: version_of(key),
            row: tables::parse(value)?,
        })
    }
}
