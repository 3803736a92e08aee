//! Rule files that came from the space, as those in subfolders did under earlier releases.
//!
//! Obeying one would let a colleague keep this device's work from being saved. Each is known by its size
//! and time, which a move keeps and a save does not. The list lies in the client's directory, since
//! unsaved files are also counted without the index.

use std::{fs, path::Path};

use cranny_format::{decode, encode};

use super::holds_rules;
use crate::{Error, Result, disk::CLIENT_DIRECTORY, index::Index};

const LIST_FILE: &str = "foreign-rules";

/// The sizes and times of modification of the rule files that were fetched.
#[derive(Default)]
pub struct Foreign(Vec<(u64, i64)>);

impl Foreign {
    pub fn read(root: &Path) -> Self {
        let bytes = fs::read(root.join(CLIENT_DIRECTORY).join(LIST_FILE)).unwrap_or_default();
        Self(decode(&bytes).unwrap_or_default())
    }

    pub fn write(&self, root: &Path) -> Result<()> {
        let path = root.join(CLIENT_DIRECTORY).join(LIST_FILE);
        let written = (!self.0.is_empty()).then(|| fs::write(&path, encode(&self.0)));
        written.unwrap_or(Ok(())).map_err(|error| Error::io(&path, error))
    }

    /// Adds to a folder's list those that its index knows of.
    pub fn note(index: &Index, root: &Path) -> Result<()> {
        let mut list = Self::read(root);
        let (before, records) = (list.0.len(), index.ever_recorded(holds_rules)?);
        for copy in records.iter().filter(|it| !it.mine).filter_map(|it| it.file) {
            if !list.has(copy.stamp.size, copy.stamp.modified_ns) {
                list.0.push((copy.stamp.size, copy.stamp.modified_ns));
            }
        }
        if list.0.len() > before { list.write(root) } else { Ok(()) }
    }

    pub(super) fn has(&self, size: u64, modified_ns: i64) -> bool {
        self.0.contains(&(size, modified_ns))
    }
}
