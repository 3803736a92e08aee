//! What a file has to hold, to be let go.

use cranny_format::{Hash, keys::ContentKey};

use super::{Stamp, Tree, Trouble, source::read_while};

/// Precedes the hash in a staged file's name.
const HASH_MARK: &str = ".h";

/// A user's file as the plan saw it. A stamp can hide a write, on any disk, so only its bytes show
/// that nothing is lost with it.
#[derive(Clone, Copy)]
pub struct Known {
    pub stamp: Stamp,
    /// `None` if the plan gives it up whatever it holds.
    pub hash: Option<Hash>,
}

impl Known {
    /// The end of a staging name. A later run can tell by it whether the file was written to.
    pub(super) fn describe(&self) -> String {
        let hash = self.hash.map(|hash| format!("{HASH_MARK}{hash}")).unwrap_or_default();
        hash + &super::staging::describe_displaced(&self.stamp)
    }
}

impl Tree {
    /// Checks that a file in the staging directory has the bytes that its name speaks of, if any.
    pub(super) fn check_bytes(&self, name: &str, key: &ContentKey) -> Result<(), Trouble> {
        let Some((_, expected)) = name.split_once(HASH_MARK) else { return Ok(()) };
        let (file, mut hasher) = (self.staging.open_file(name)?, key.hasher());
        read_while(&file, file.metadata()?.len(), |piece| {
            hasher.update(piece);
            true
        })?;
        expected.starts_with(&hasher.finish().to_string()).then_some(()).ok_or(Trouble::Changed)
    }
}
