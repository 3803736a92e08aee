//! What has arrived of large downloads that were interrupted.
//!
//! It is kept in the staging directory under its document's id. Nothing in it is trusted: the next
//! download checks each chunk before it does without it.

use std::fs::File;

use cranny_format::DocId;
use cranny_platform::directory::rename_new;

use super::{Tree, Trouble};

/// A smaller file comes in one or two requests, and starts over.
pub(super) const RESUMED_BYTES_MIN: u64 = 2 << 20;

/// Begins a kept file's name. It is also in the name of a download that is to be kept after a crash.
const MARK: &str = "part.";

/// The name under which a document's interrupted download is kept.
pub(super) fn kept_name(doc: DocId) -> String {
    format!("{MARK}{doc}")
}

/// A staging name with the document added, before any description of a file that it displaces.
pub(super) fn marked(name: &str, doc: DocId) -> String {
    let (ours, displaced) = name.split_at(name.find('-').unwrap_or(name.len()));
    format!("{ours}.{}{displaced}", kept_name(doc))
}

/// The document that a name in the staging directory speaks of, if it is that of a large download.
pub(super) fn doc_in(name: &str) -> Option<DocId> {
    let (_, rest) = name.split_once(MARK)?;
    rest.split('-').next()?.parse().ok()
}

impl Tree {
    /// The room that a download still needs, if so many of its bytes are `blank`.
    pub fn room_for(&self, doc: DocId, size: u64, blank: u64) -> u64 {
        size.saturating_sub(self.staging.stat(&kept_name(doc)).map_or(0, |it| it.size).max(blank))
    }

    /// Keeps a download for the next attempt, or removes it if one is kept already.
    pub(super) fn keep_partial(&self, name: &str, doc: DocId) {
        let kept = kept_name(doc);
        if name != kept && rename_new((&self.staging, name), (&self.staging, &kept)).is_err() {
            let _ = self.staging.remove_file(name);
        }
    }

    /// Moves what is kept of a document to `name`, and opens it at the size that it is to have.
    pub(super) fn resume_partial(&self, doc: DocId, name: &str, size: u64) -> Option<File> {
        rename_new((&self.staging, &kept_name(doc)), (&self.staging, name)).ok()?;
        let file = self.staging.open_to_write(name).and_then(|it| it.set_len(size).map(|()| it));
        file.inspect_err(|_| drop(self.staging.remove_file(name))).ok()
    }

    /// Removes the interrupted downloads that `is_wanted` refuses.
    pub fn discard_partials(&self, is_wanted: impl Fn(DocId) -> bool) -> Result<(), Trouble> {
        for entry in self.staging.entries()? {
            let name = entry?.name.to_string_lossy().into_owned();
            let Some(doc) = doc_in(&name).filter(|doc| kept_name(*doc) == name) else { continue };
            if !is_wanted(doc) {
                // A download may have taken it up meanwhile.
                let _ = self.staging.remove_file(&name);
            }
        }
        Ok(())
    }
}
