//! Disks that take two spellings for one name.
//!
//! Documents' paths are exact. On a disk that ignores case or accents, a name counts as present
//! only if its directory lists it in that very spelling.

use std::{
    borrow::Cow,
    collections::{HashMap, HashSet},
    io::Result,
};

use cranny_platform::directory::{Directory, Entry, as_text};
use parking_lot::Mutex;
use unicode_normalization::UnicodeNormalization;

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
