//! Whether a local copy could be had again, which every command asks before it removes one.

use std::{collections::HashSet, io, sync::Arc};

use cranny_engine::{Error as EngineError, Fetch, Sink};
use cranny_format::DocPath;

use crate::{Folder, Result, index::Record, limits::ROUND_PATHS_MAX, tally};

impl Folder {
    /// Downloads and verifies the versions of these files. Returns those that the stores do not serve
    /// whole, each with the reason. It fails while a store that may have one is out.
    #[boxed]
    pub(crate) async fn not_served(
        &self,
        files: &[(DocPath, Record)],
    ) -> Result<Vec<(DocPath, EngineError)>> {
        let sink = Arc::new(Discard);
        let fetch =
            |(_, one): &(_, Record)| Fetch { version: one.version, have: None, sink: sink.clone() };
        let results = self.0.fetch(files.iter().map(fetch).collect()).await?;
        let mut failed = Vec::new();
        for ((path, _), result) in files.iter().zip(results) {
            match result {
                Ok(_) => {}
                Err(error) if error.is_transient() || error.is_fatal() => return Err(error.into()),
                Err(error) => failed.push((path.clone(), error)),
            }
        }
        if !failed.is_empty() {
            self.note_losses()?;
        }
        Ok(failed)
    }

    /// Those of these recorded paths that are folders, or files that the stores serve whole.
    #[boxed]
    pub(crate) async fn replaceable(&self, recorded: &[(DocPath, bool)]) -> Result<Vec<DocPath>> {
        let mut paths = Vec::new();
        for page in recorded.chunks(ROUND_PATHS_MAX) {
            let mut files = Vec::new();
            for (path, _) in page.iter().filter(|(_, is_file)| *is_file) {
                files.extend(self.0.index.record(path)?.map(|record| (path.clone(), record)));
            }
            let failed = self.not_served(&files).await?;
            let failed = HashSet::<_>::from_iter(failed.into_iter().map(|(path, _)| path));
            let is_served = |path: &DocPath| !failed.contains(path);
            paths.extend(page.iter().map(|(path, _)| path.clone()).filter(is_served));
        }
        Ok(paths)
    }

    /// Has the files whose content the stores have lost count as unsaved, also where the database
    /// cannot be opened.
    pub fn note_losses(&self) -> Result<()> {
        let mut lost = Vec::new();
        for (path, version) in self.lost_copies()? {
            let record = self.0.index.record(&path)?.filter(|record| record.version == version);
            let copy = record.and_then(|record| record.file);
            lost.extend(copy.map(|copy| tally::fingerprint(&path, &copy.stamp)));
        }
        tally::set_lost(&self.0.root, &lost);
        Ok(())
    }
}

/// Takes chunks that the engine has verified, and keeps none.
struct Discard;

impl Sink for Discard {
    fn write_at(&self, _offset: u64, _bytes: &[u8]) -> io::Result<()> {
        Ok(())
    }
}
