//! A blob whose store fails every read of it, and serves all else.
//!
//! That may be a bad sector, or a disk of the server's that will be back. So it is never taken for lost, and a
//! move deletes nothing on that ground. The user is told which file holds the move up, and how to go on.

use std::collections::BTreeMap;

use cranny_format::{document::BlobId, epoch::EpochId, layout::Layout};
use parking_lot::Mutex;

use crate::{
    Error, Result, Space, StoreError, StoreErrorKind, Traffic, reach::Object, tables::Table,
};

/// A blob is examined once so many moves have failed to read it.
const FAILURES_MIN: u32 = 3;
/// When more fail, it is an outage.
const BLOBS_MAX: usize = 256;

/// How often each blob has failed lately, and what was then found.
#[derive(Default)]
pub(super) struct Unreadable(Mutex<BTreeMap<BlobId, (u32, Option<Error>)>>);

impl Space {
    /// The `error` with which a move's read has failed, or a plainer one if that is the blob's own fault.
    #[boxed]
    pub(super) async fn explain_failure(
        &self,
        blob: BlobId,
        epoch: EpochId,
        error: Error,
    ) -> Error {
        let Error::Unavailable { url, cause } = &error else { return error };
        let layout = std::sync::Arc::new(Layout::new(&self.stratum(epoch), blob));
        let rank = layout.stores.iter().position(|it| self.reach.url(*it) == *url);
        let Some(rank) = rank.filter(|_| cause.kind == StoreErrorKind::Unreachable) else {
            return error;
        };
        let Some(known) = self.freight.unreadable.note_failure(blob) else { return error };
        let again = || self.read_piece(&layout, rank, Traffic::Move);
        if !self.is_fault_of_copy(layout.stores[rank], error.clone(), again).await {
            self.freight.unreadable.forget(blob);
            return error;
        }
        if let Some(known) = known {
            return known;
        }
        let what = self.file_of(blob).ok().flatten().unwrap_or("some content".into());
        let message = format!(
            "it fails every read of {what}, and serves all else. Mend that server, or run `cranny check --repair \
             FOLDER` on a device that has the file. To do without it, delete the object {} there",
            Object::from(layout.name()).to_show()
        );
        let cause = StoreError { kind: StoreErrorKind::Unreachable, message };
        let error = Error::Unavailable { url: url.clone(), cause };
        self.freight.unreadable.0.lock().insert(blob, (FAILURES_MIN, Some(error.clone())));
        error
    }

    /// Words for the files that need a blob. It searches the whole catalogue.
    fn file_of(&self, blob: BlobId) -> Result<Option<String>> {
        let mut paths = std::collections::BTreeSet::new();
        for row in self.version_rows(Table::Version.key(())) {
            let (_, row) = row?;
            if self.blobs_of(&row)?.contains(&blob) {
                paths.extend(row.path().cloned());
            }
        }
        Ok(paths.first().map(|path| match paths.len() - 1 {
            0 => format!("{:?}", path.as_str()),
            more => format!("{:?} and {more} more", path.as_str()),
        }))
    }
}

impl Unreadable {
    /// Once the blob has failed often enough, it gives what is known of that.
    fn note_failure(&self, blob: BlobId) -> Option<Option<Error>> {
        let mut all = self.0.lock();
        if all.len() >= BLOBS_MAX {
            all.clear();
        }
        let (failures, known) = all.entry(blob).or_default();
        *failures = failures.saturating_add(1);
        (*failures >= FAILURES_MIN).then(|| known.clone())
    }

    pub fn forget(&self, blob: BlobId) {
        self.0.lock().remove(&blob);
    }
}
