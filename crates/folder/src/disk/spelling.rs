//! Disks that take two spellings for one name.
//!
//! Documents' paths are exact. On a disk that ignores case or accents, a name counts as present
//! only if its directory lists it in that very spelling.

use std::{
    borrow::Cow,
    collections::{HashMap, HashSet},
    io::Result,
};

use cranny_format::DocPath;
use cranny_platform::directory::{Directory, Entry, as_text};
use parking_lot::Mutex;
use unicode_normalization::UnicodeNormalization;

use super::{Tree, Trouble};
use crate::SkipReason;

/// An empty file in the client's directory, with a capital and a composed accent.
pub const PROBE_FILE: &str = "Spelling-\u{e9}";

/// How a disk treats names.
#[derive(Default)]
pub struct Spelling {
    /// Whether it finds a file under other spellings than its own.
    folds: bool,
    /// Whether it splits accents from their letters when it stores a name, as HFS+ does.
    decomposes: bool,
    /// The names in each directory, by inode. Reading a directory for each lookup is quadratic.
    listings: Mutex<HashMap<u64, HashSet<String>>>,
}

impl Tree {
    pub fn confuses_names(&self) -> bool {
        self.spelling.folds
    }

    /// Whether a folder is there as `old`, and the disk finds it as `new` beside it too.
    pub fn are_one_folder(&self, old: &DocPath, new: &DocPath) -> bool {
        let fold = |path: &DocPath| path.file_name().nfc().collect::<String>().to_lowercase();
        fold(old) == fold(new)
            && self.parent(old).is_ok_and(|parent| {
                self.find(&parent, old.file_name()).is_ok()
                    && parent.stat(new.file_name()).is_ok()
                    && self.find(&parent, new.file_name()).is_err()
            })
    }

    /// Gives a folder another spelling of its name. Some disks pass over such a rename.
    pub fn respell(&self, old: &DocPath, new: &DocPath) -> std::result::Result<(), Trouble> {
        let parent = self.parent(old)?;
        parent.respell(old.file_name(), new.file_name())?;
        self.spelling.forget();
        self.find(&parent, new.file_name()).map(drop).or(Err(SkipReason::NameClash.into()))
    }

    /// The paths of the files and empty folders below a folder that count, ignored ones included.
    pub fn names_below(&self, folder: &DocPath, counts: &impl Fn(&DocPath) -> bool) -> Vec<String> {
        let Ok(directory) = self.descend(Some(folder), false) else { return Vec::new() };
        let mut names = Vec::new();
        for entry in directory.entries().into_iter().flatten().flatten() {
            let text = format!("{folder}/{}", self.spelling.meant(&as_text(&entry.name)));
            match DocPath::new(&text) {
                Ok(path) if self.look(&path) == (super::Local::Folder { empty: false }) => {
                    names.extend(self.names_below(&path, counts));
                }
                Ok(path) if !counts(&path) => {}
                _ => names.push(text),
            }
        }
        names
    }
}

impl Spelling {
    /// Finds out from how the disk answers for the probe file.
    pub fn probe(client: &Directory) -> Result<Self> {
        let decomposed: String = PROBE_FILE.nfd().collect();
        let finds = |name: &str| client.stat(name).is_ok();
        let folds_accents = finds(&decomposed) && finds(PROBE_FILE);
        let folds = folds_accents || finds(&PROBE_FILE.to_lowercase());
        let decomposes = folds_accents && Self::default().list(client)?.contains(&decomposed);
        Ok(Self { folds, decomposes, ..Self::default() })
    }

    /// The name that a listed name stands for.
    pub fn meant<'a>(&self, listed: &'a str) -> Cow<'a, str> {
        if self.decomposes { listed.nfc().collect::<String>().into() } else { listed.into() }
    }

    /// Whether a name that the disk found is spelled as asked.
    pub fn is_exact(&self, directory: &Directory, name: &str) -> Result<bool> {
        if !self.folds {
            return Ok(true);
        }
        let inode = directory.node()?.inode;
        if self.listings.lock().get(&inode).is_some_and(|names| names.contains(name)) {
            return Ok(true);
        }
        let names = self.list(directory)?;
        let found = names.contains(name);
        self.listings.lock().insert(inode, names);
        Ok(found)
    }

    /// Drops what was read, because names are about to change.
    pub fn forget(&self) {
        self.listings.lock().clear();
    }

    fn list(&self, directory: &Directory) -> Result<HashSet<String>> {
        let name = |entry: Entry| self.meant(&as_text(&entry.name)).into_owned();
        directory.entries()?.map(|entry| entry.map(name)).collect()
    }
}
