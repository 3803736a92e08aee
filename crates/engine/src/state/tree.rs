//! Turns live versions into a tree, with conflict names that every device computes alike.

use std::{
    borrow::Cow,
    cmp::Reverse,
    collections::BTreeSet,
    sync::{Arc, LazyLock},
};

use cranny_format::{
    DocPath, Hash, VersionId,
    limits::{PATH_BYTES_MAX, PATH_PART_BYTES_MAX},
};

use super::{
    catalogue::{PathRow, version_of},
    missing,
};
use crate::{
    Db, Entry, Result, Row, VersionRef,
    databases::{self, Part, bond_in, database_of, is_paged, logs_of},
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
    /// Whether it is a file that a [missing] version may supersede.
    may_be_old: bool,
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

pub(crate) fn below(path: &DocPath) -> Key {
    Table::Path.key((path.as_str(), "/"))
}

/// Resolves each path that starts with `prefix`. `exact` says that the prefix admits only one.
fn entries(
    db: &Arc<dyn Db>,
    prefix: Key,
    exact: bool,
) -> impl Iterator<Item = Result<Entry>> + use<> {
    entries_from(db, prefix.clone(), &prefix, exact)
}

/// Those of the [`entries`] whose keys are `start` or later.
pub(crate) fn entries_from(
    db: &Arc<dyn Db>,
    start: Key,
    prefix: &Key,
    exact: bool,
) -> impl Iterator<Item = Result<Entry>> + use<> {
    let mut claims = claims_from(db, start, prefix).peekable();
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
            let is_extended = exact || claims.peek().is_some_and(|c| c.as_ref().is_ok_and(extends));
            match database_of(&path) {
                Some((main, ending)) => resolve_logs(&db, &path, group, &main, ending),
                None => resolve_mains(&db, &path, group, is_extended),
            }
        }))
    });
    groups.flat_map(|group| match group {
        Ok(entries) => entries.into_iter().map(Ok).collect(),
        Err(error) => vec![Err(error)],
    })
}

/// The versions that one at this path forms a database with.
pub(crate) fn partners(
    db: &Arc<dyn Db>,
    path: &DocPath,
    version: VersionRef,
) -> Result<Vec<VersionRef>> {
    let main = database_of(path).map_or_else(|| path.clone(), |(main, _)| main);
    let other = |((main, _), (log, _))| match version {
        _ if version == main => Some(log),
        _ => (version == log).then_some(main),
    };
    Ok(pairs(db, &main, &claims_at(db, &main)?)?.into_iter().filter_map(other).collect())
}

fn claims_at(db: &Arc<dyn Db>, path: &DocPath) -> Result<Vec<Claim>> {
    let prefix = Table::Path.key(path);
    claims_from(db, prefix.clone(), &prefix).collect()
}

fn claims_from(
    db: &Arc<dyn Db>,
    start: Key,
    prefix: &Key,
) -> impl Iterator<Item = Result<Claim>> + use<> {
    let (rows, db) = (tables::rows_from(db, start, prefix), db.clone());
    let is_any_missing = LazyLock::new({
        let db = db.clone();
        move || missing::any(&*db)
    });
    rows.map(move |row| {
        let mut claim = Claim::parse(&row?)?;
        claim.may_be_old = claim.row.file.is_some()
            && is_any_missing.clone()?
            && claim.row.generation
                < missing::least_generation(&db, claim.version.doc, &claim.path)?;
        Ok(claim)
    })
}

/// Those of the claims on a path that are databases, each with a log of its own.
fn pairs(db: &Arc<dyn Db>, path: &DocPath, claims: &[Claim]) -> Result<Vec<(Part, Part)>> {
    let parts = |claims: &[Claim]| {
        Vec::from_iter(claims.iter().filter_map(|it| Some((it.version, it.row.file?))))
    };
    let mut pairs = Vec::new();
    if claims.iter().any(Claim::is_paged) && database_of(path).is_none() {
        for log in logs_of(path) {
            pairs.extend(databases::pairs(&**db, &parts(claims), &parts(&claims_at(db, &log)?))?);
        }
    }
    Ok(pairs)
}

/// [`resolve`] for a path that is not named like a log. Unless `is_extended`, no other begins with it.
fn resolve_mains(
    db: &Arc<dyn Db>,
    path: &DocPath,
    claims: Vec<Claim>,
    is_extended: bool,
) -> Result<Vec<Entry>> {
    let pairs = if claims.len() > 1 { pairs(db, path, &claims)? } else { Vec::new() };
    resolve(&**db, claims, &pairs, is_extended && tables::any(&**db, &below(path))?, false)
}

/// Shows each log beside its own version of the database, under whatever name that has. What is
/// left keeps the path only if it is free, and not if it has a bond with some other version.
fn resolve_logs(
    db: &Arc<dyn Db>,
    path: &DocPath,
    mut claims: Vec<Claim>,
    main: &DocPath,
    ending: &str,
) -> Result<Vec<Entry>> {
    let (mains, mut entries) = (claims_at(db, main)?, Vec::new());
    let (pairs, has_database) = (pairs(db, main, &mains)?, mains.iter().any(Claim::is_paged));
    let mut is_taken = tables::any(&**db, &below(path))?;
    let has_children = is_taken;
    let is_file = |claim: &Claim| claim.row.file.is_some();
    if !pairs.is_empty() && !has_children && claims.iter().all(is_file) {
        claims.sort_by_key(Claim::rank);
        for shown in resolve_mains(db, main, mains, true)? {
            let Ok(name) = DocPath::new(&format!("{}{ending}", shown.path)) else { continue };
            let is_shown = |version| shown.version == version || shown.twins.contains(&version);
            let belongs = |claim: &&Claim| {
                pairs.iter().any(|(main, log)| is_shown(main.0) && log.0 == claim.version)
            };
            let mut own = claims.iter().filter(belongs);
            let Some(Claim { version, row, .. }) = own.next() else { continue };
            let twins = own.filter(|it| it.hash() == row.file.map(|file| file.hash));
            is_taken |= name == *path;
            entries.push(Entry {
                conflict_of: (name != *path).then(|| path.clone()),
                path: name,
                version: *version,
                twins: twins.map(|it| it.version).collect(),
                file: row.file,
                author: row.author,
            });
        }
    }
    let is_shown = |it: &Entry, version| it.version == version || it.twins.contains(&version);
    claims.retain(|claim| !entries.iter().any(|it| is_shown(it, claim.version)));
    let has_bond = |it: &Claim| it.row.file.is_some_and(|it| bond_in(it.attributes).is_some());
    is_taken |= has_database && claims.iter().any(has_bond);
    entries.extend(resolve(&**db, claims, &[], has_children, is_taken)?);
    entries.sort_by_key(|entry| entry.conflict_of.is_some());
    Ok(entries)
}

/// Settles the claims on one path. A folder beats a file, equal contents with equal logs collapse,
/// and among files the highest generation keeps the name, unless that `is_taken` or the file may be old.
fn resolve(
    db: &dyn Db,
    mut claims: Vec<Claim>,
    pairs: &[(Part, Part)],
    has_children: bool,
    is_taken: bool,
) -> Result<Vec<Entry>> {
    claims.sort_by_key(Claim::rank);
    let logs = |version: VersionRef| {
        let own = pairs.iter().filter(|(main, _)| main.0 == version);
        BTreeSet::from_iter(own.map(|(_, (_, log))| log.hash))
    };
    let mut entries: Vec<Entry> = Vec::with_capacity(1);
    for Claim { path, version, row: PathRow { file, author, .. }, may_be_old } in claims {
        let hash = file.map(|file| file.hash);
        let is_twin = |it: &&mut Entry| {
            it.file.map(|file| file.hash) == hash && logs(it.version) == logs(version)
        };
        if let Some(twin) = entries.iter_mut().find(is_twin) {
            twin.twins.push(version);
            continue;
        }
        let wins =
            entries.is_empty() && !may_be_old && (file.is_none() || !has_children && !is_taken);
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

/// The path in a key of the path index.
pub(crate) fn path_in(key: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&key[1..key.len() - KEY_TAIL_BYTES])
}

impl Claim {
    fn rank(&self) -> (bool, bool, Reverse<u32>, VersionRef) {
        (self.row.file.is_some(), self.may_be_old, Reverse(self.row.generation), self.version)
    }

    fn hash(&self) -> Option<Hash> {
        self.row.file.map(|file| file.hash)
    }

    fn is_paged(&self) -> bool {
        self.row.file.is_some_and(|file| is_paged(file.size))
    }

    fn parse((key, value): &Row) -> Result<Self> {
        Ok(Self {
            path: DocPath::new(&path_in(key))?,
            version: version_of(key),
            row: tables::parse(value)?,
            may_be_old: false,
        })
    }
}
