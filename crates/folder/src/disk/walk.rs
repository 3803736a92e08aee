//! Visiting everything in the folder.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    io::Read,
    sync::Arc,
};

use cranny_engine::databases::database_of;
use cranny_format::DocPath;
use cranny_platform::directory::{Directory, Kind, Node, as_text, stood_for};

use super::{
    CLIENT_DIRECTORY, Local, Stamp, Tree, Trouble,
    tree::{Parent, describe},
    undone::UNDONE_DIRECTORY,
};
use crate::{
    Error, Result, SkipReason, Skipped,
    ignores::{Ignores, holds_rules},
    limits::DEEP_LEVELS,
    policy::Ruling,
    workers::map_all,
};

/// Deep folders stay open for their subfolders, but no more of one level than this.
const KEPT_OPEN_MAX: usize = 32;

/// How often the folders that have changed under a walk are listed again.
const RELISTINGS_MAX: usize = 8;

/// What a walk found beside what it visited.
#[derive(Default)]
pub struct Oddities {
    /// Files that are left out for their names, and may be documents.
    pub bad_names: Vec<Skipped>,
    /// Whether some file has other names too.
    pub has_hard_links: bool,
    /// Ignored files that are named like the logs of files which are not ignored.
    pub ignored_logs: Vec<(DocPath, Stamp)>,
    /// Rule files that the walk did not obey. If there is one, it may have visited what is ignored.
    pub new_rule_files: Vec<String>,
}

/// What one directory held, beside what was visited.
#[derive(Default)]
struct Listing {
    /// Each with the directory that holds it, if that was kept open.
    folders: Vec<(DocPath, Option<Arc<Directory>>)>,
    oddities: Oddities,
    empty: bool,
    listed: Vec<Listed>,
}

/// A directory as it was listed. A file may move there afterwards, from one that is yet to be.
#[derive(Default)]
struct Listed {
    folder: Option<DocPath>,
    /// Its stamp from before, if any later change gives it another.
    stamp: Option<Stamp>,
    /// The hashes of its names with their inodes, in order.
    names: Vec<u64>,
}

impl Listing {
    fn absorb(&mut self, Self { folders, oddities, listed, .. }: Self) {
        self.folders.extend(folders);
        self.listed.extend(listed);
        self.oddities.bad_names.extend(oddities.bad_names);
        self.oddities.ignored_logs.extend(oddities.ignored_logs);
        self.oddities.new_rule_files.extend(oddities.new_rule_files);
        self.oddities.has_hard_links |= oddities.has_hard_links;
    }

    fn note_ignored(&mut self, path: &str, node: Node, beside: &Directory, ignores: &Ignores) {
        let has_sibling = |name: &str| !name.is_empty() && beside.stat(name).is_ok();
        if node.kind != Kind::Directory && holds_rules(path) && !ignores.knows(path) {
            self.oddities.new_rule_files.push(path.to_owned());
        }
        if let Ok(log) = DocPath::new(path)
            && node.kind == Kind::File
            && database_of(&log).is_some_and(|(main, _)| !ignores.names(main.as_str(), false))
        {
            self.oddities.ignored_logs.push((log, node.into()));
        }
        let size = if node.kind == Kind::File { node.size } else { 0 };
        let size = (node.kind != Kind::Directory).then_some(size);
        let read = |head: &mut [u8]| {
            let name = path.rsplit('/').next().unwrap_or(path);
            beside.open_file(name).and_then(|mut file| file.read_exact(head)).is_ok()
        };
        if let Ruling::Skip(reason) = ignores.ruling(path, size, has_sibling).by_head(path, read) {
            self.leave_out(path, reason);
        }
    }

    fn leave_out(&mut self, path: &str, reason: SkipReason) {
        self.oddities.bad_names.push(Skipped { path: path.to_owned(), reason });
    }
}

impl Tree {
    /// Whether a program has a rule file open for writing. One at the top has no document's path.
    pub fn are_rules_being_written(&self, path: &str) -> bool {
        match DocPath::new(path) {
            Ok(path) => self.is_being_written(&path),
            Err(_) => self.descend(None, false).is_ok_and(|top| self.has_writer(&top, path)),
        }
    }

    /// Whether a name in a path has a character here that other disks would make a stray byte of.
    pub fn has_stand_in(&self, path: &DocPath) -> bool {
        let mut parts = std::iter::successors(Some(path.clone()), DocPath::parent);
        !path.as_str().is_ascii()
            && parts.any(|part| {
                stood_for(part.file_name()).is_some()
                    && self.parent(&part).is_ok_and(|above| above.has_exactly(part.file_name()))
            })
    }

    /// Visits what is at and below `scope` and not ignored, from several threads.
    ///
    /// A name that goes as it is looked at is visited as absent. A walk of the whole folder also visits
    /// the names that come meanwhile, so that no file hides by moving.
    pub fn walk(
        &self,
        scope: Option<&DocPath>,
        ignores: &Ignores,
        visit: &(impl Fn(&DocPath, Local) + Sync),
    ) -> Result<Oddities> {
        let mut all = match scope {
            None => self.list(None, None, false, &[], ignores, visit).map_err(|trouble| {
                Error::Paused(format!("the folder cannot be read: {trouble}"))
            })?,
            Some(path) => self.list_only(path, ignores, visit),
        };
        self.list_below(&mut all, ignores, visit);
        for _ in (0..RELISTINGS_MAX).take_while(|_| scope.is_none()) {
            let relist = |it: &Listed| {
                let now = self.stat_folder(it.folder.as_ref()).map(Stamp::from);
                let has_changed = now.is_ok_and(|now| Some(now) != it.stamp);
                let list = || self.list(it.folder.as_ref(), None, false, &it.names, ignores, visit);
                has_changed.then(|| list().unwrap_or_default())
            };
            let before = std::mem::take(&mut all.listed);
            let (again, mut is_steady) = (map_all(&before, relist), true);
            for (before, again) in before.into_iter().zip(again) {
                is_steady &= again.is_none();
                all.absorb(again.unwrap_or(Listing { listed: vec![before], ..Listing::default() }));
            }
            if is_steady {
                break;
            }
            self.list_below(&mut all, ignores, visit);
        }
        Ok(all.oddities)
    }

    /// Lists the folders that have been found, and those below them, a level at a time.
    fn list_below(
        &self,
        all: &mut Listing,
        ignores: &Ignores,
        visit: &(impl Fn(&DocPath, Local) + Sync),
    ) {
        while !all.folders.is_empty() {
            let folders = std::mem::take(&mut all.folders);
            let (are_few, levels) =
                (folders.len() <= KEPT_OPEN_MAX, folders[0].0.as_str().split('/'));
            let keeps = are_few && levels.count() > DEEP_LEVELS;
            let listings = map_all(&folders, |(folder, above)| {
                let listing = self.list(Some(folder), above.as_deref(), keeps, &[], ignores, visit);
                match &listing {
                    Ok(listing) => visit(folder, Local::Folder { empty: listing.empty }),
                    Err(Trouble::Skip(reason)) => visit(folder, Local::Blocked(reason.clone())),
                    Err(_) => visit(folder, Local::Absent),
                }
                listing.unwrap_or_default()
            });
            listings.into_iter().for_each(|listing| all.absorb(listing));
        }
    }

    fn list_only(
        &self,
        path: &DocPath,
        ignores: &Ignores,
        visit: &impl Fn(&DocPath, Local),
    ) -> Listing {
        let mut listing = Listing::default();
        let local = self.look(path);
        let is_folder = matches!(local, Local::Folder { .. });
        let is_file = matches!(local, Local::File(_)) || !is_folder && holds_rules(path.as_str());
        let parent = self.parent(path).ok().filter(|_| is_file);
        let file = parent.and_then(|it| Some((it.stat(path.file_name()).ok()?, it)));
        if local == Local::Absent
            || path.parent().is_some_and(|it| ignores.covers(it.as_str(), true))
        {
            return listing;
        }
        match (ignores.names(path.as_str(), is_folder), file) {
            (true, Some((node, parent))) => {
                listing.note_ignored(path.as_str(), node, &parent, ignores)
            }
            (true, None) => {
                let doubt = ignores.doubt(path.as_str(), is_folder);
                doubt.into_iter().for_each(|doubt| listing.leave_out(path.as_str(), doubt));
            }
            _ if is_folder => listing.folders.push((path.clone(), None)),
            (false, file) => {
                listing.oddities.has_hard_links = file.is_some_and(|(node, _)| node.is_linked);
                visit(path, local);
            }
        }
        listing
    }

    /// Visits a directory's names, but for those that were `seen` before.
    fn list(
        &self,
        folder: Option<&DocPath>,
        above: Option<&Directory>,
        stays_open: bool,
        seen: &[u64],
        ignores: &Ignores,
        visit: &impl Fn(&DocPath, Local),
    ) -> Result<Listing, Trouble> {
        let directory = match folder.zip(above) {
            Some((folder, above)) => Parent::Below(self.enter(above, folder.file_name())?),
            None => self.descend(folder, false)?,
        };
        let mut listing = Listing { empty: true, ..Listing::default() };
        let (stamp, mut names) = (Some(directory.node()?.into()).filter(Stamp::is_telling), vec![]);
        for entry in directory.entries()? {
            let entry = entry?;
            listing.empty = false;
            let hash =
                BuildHasherDefault::<DefaultHasher>::new().hash_one((&entry.name, entry.inode));
            names.push(hash);
            if seen.binary_search(&hash).is_ok() {
                continue;
            }
            let listed = as_text(&entry.name);
            let name = self.spelling.meant(&listed);
            let text = folder.map_or_else(|| name.to_string(), |folder| format!("{folder}/{name}"));
            let found = directory.stat(&listed);
            let kind = found.as_ref().map_or(entry.kind, |node| node.kind);
            let is_folder = kind == Kind::Directory;
            if text == CLIENT_DIRECTORY {
                continue;
            } else if ignores.names(&text, is_folder) {
                found
                    .into_iter()
                    .for_each(|node| listing.note_ignored(&text, node, &directory, ignores));
                continue;
            } else if entry.name != *listed && stood_for(&listed).as_ref() != Some(&entry.name) {
                listing.leave_out(&text, SkipReason::stand_in());
                continue;
            } else if entry.name.to_str().is_none() && directory.has_exactly(&listed) {
                listing.leave_out(&text, SkipReason::NameClash);
                continue;
            }
            listing.oddities.has_hard_links |=
                !is_folder && found.as_ref().is_ok_and(|it| it.is_linked);
            match (DocPath::new(&text), found.map_err(Trouble::from)) {
                _ if text == UNDONE_DIRECTORY => listing.leave_out(&text, SkipReason::Undone),
                (Err(rule), _) => listing.leave_out(&text, SkipReason::BadName(rule.to_string())),
                (Ok(path), Err(Trouble::Skip(reason))) => visit(&path, Local::Blocked(reason)),
                (Ok(path), Err(_)) => visit(&path, Local::Absent),
                (Ok(path), Ok(_)) if is_folder => listing.folders.push((path, None)),
                (Ok(path), Ok(node)) => visit(&path, describe(node)),
            }
        }
        names.sort_unstable();
        listing.listed.push(Listed { folder: folder.cloned(), stamp, names });
        if let (true, Parent::Below(directory)) = (stays_open, directory) {
            let directory = Arc::new(directory);
            listing.folders.iter_mut().for_each(|(_, above)| *above = Some(directory.clone()));
        }
        Ok(listing)
    }
}
