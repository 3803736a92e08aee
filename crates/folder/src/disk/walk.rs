//! Visiting everything in the folder.

use cranny_format::DocPath;
use cranny_platform::directory::Kind;

use super::{CLIENT_DIRECTORY, Local, Tree, Trouble, tree::describe};
use crate::{
    Error, Result, SkipReason, Skipped,
    ignores::{IGNORE_FILE, Ignores},
    workers::map_all,
};

/// What one directory held, beside what was visited.
#[derive(Default)]
struct Listing {
    folders: Vec<DocPath>,
    bad_names: Vec<Skipped>,
    empty: bool,
}

impl Tree {
    /// Visits what is at and below `scope` and not ignored, from several threads. Returns the names
    /// that no document can have.
    pub fn walk(
        &self,
        scope: Option<&DocPath>,
        ignores: &Ignores,
        visit: &(impl Fn(&DocPath, Local) + Sync),
    ) -> Result<Vec<Skipped>> {
        let Listing { mut folders, mut bad_names, .. } = match scope {
            None => self.list(None, ignores, visit).map_err(|trouble| {
                Error::Paused(format!("the folder cannot be read: {trouble}"))
            })?,
            Some(path) => self.list_only(path, ignores, visit),
        };
        while !folders.is_empty() {
            let listings = map_all(&folders, |folder| {
                let listing = self.list(Some(folder), ignores, visit);
                match &listing {
                    Ok(listing) => visit(folder, Local::Folder { empty: listing.empty }),
                    Err(Trouble::Skip(reason)) => visit(folder, Local::Blocked(reason.clone())),
                    Err(_) => {}
                }
                listing.unwrap_or_default()
            });
            folders.clear();
            for listing in listings {
                folders.extend(listing.folders);
                bad_names.extend(listing.bad_names);
            }
        }
        Ok(bad_names)
    }

    fn list_only(
        &self,
        path: &DocPath,
        ignores: &Ignores,
        visit: &impl Fn(&DocPath, Local),
    ) -> Listing {
        let mut listing = Listing::default();
        match self.look(path) {
            Local::Absent => {}
            local if ignores.covers(path.as_str(), matches!(local, Local::Folder { .. })) => {}
            Local::Folder { .. } => listing.folders.push(path.clone()),
            local => visit(path, local),
        }
        listing
    }

    fn list(
        &self,
        folder: Option<&DocPath>,
        ignores: &Ignores,
        visit: &impl Fn(&DocPath, Local),
    ) -> Result<Listing, Trouble> {
        let directory = self.descend(folder, false)?;
        let mut listing = Listing { empty: true, ..Listing::default() };
        for entry in directory.entries()? {
            let entry = entry?;
            listing.empty = false;
            let listed = entry.name.to_string_lossy();
            let name = self.spelling.meant(&listed);
            let text = folder.map_or_else(|| name.to_string(), |folder| format!("{folder}/{name}"));
            let found = directory.stat(&listed);
            let kind = found.as_ref().map_or(entry.kind, |node| node.kind);
            let is_folder = kind == Kind::Directory;
            if [CLIENT_DIRECTORY, IGNORE_FILE].contains(&&*text) || ignores.names(&text, is_folder)
            {
                continue;
            }
            let path = match entry.name.to_str() {
                Some(_) => DocPath::new(&text).map_err(|error| error.to_string()),
                None => Err("it is not UTF-8".to_owned()),
            };
            match (path, found.map_err(Trouble::from)) {
                (Err(rule), _) => {
                    listing
                        .bad_names
                        .push(Skipped { path: text, reason: SkipReason::BadName(rule) });
                }
                (Ok(path), Err(Trouble::Skip(reason))) => visit(&path, Local::Blocked(reason)),
                (Ok(_), Err(_)) => {}
                (Ok(path), Ok(_)) if is_folder => listing.folders.push(path),
                (Ok(path), Ok(node)) => visit(&path, describe(node)),
            }
        }
        Ok(listing)
    }
}
