//! Getting through a batch on stores that are short of room, or that fail a request now and then.

use std::collections::BTreeSet;

use cranny_format::document::BlobId;
use parking_lot::Mutex;

use super::{custody::Kept, places::Item};
use crate::{Error, Result, Space, StoreErrorKind, blobs::Piece};

/// One request that fails, among a batch's thousands, must not start them all over.
const TRIES: usize = 4;

/// The blobs that a round leaves for the next, and the failure at which it stopped copying.
#[derive(Default)]
pub(super) struct Backlog(Mutex<Option<(Error, BTreeSet<BlobId>)>>);

impl Backlog {
    /// Copies a blob, unless the stores do not take it or have not taken an earlier one.
    pub async fn attempt<T>(
        &self,
        blob: BlobId,
        copy: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        let earlier = self.0.lock().as_ref().map(|(error, _)| error.clone());
        let outcome = match earlier {
            Some(error) => Err(error),
            None => copy.await,
        };
        let Err(error @ Error::Unavailable { .. }) = outcome else { return outcome.map(Some) };
        self.0.lock().get_or_insert((error, BTreeSet::new())).1.insert(blob);
        Ok(None)
    }
}

/// Whether the same request may well succeed at once.
pub(super) fn is_mishap(error: &Error) -> bool {
    matches!(error, Error::Unavailable { cause, .. } if cause.kind == StoreErrorKind::Unreachable)
}

impl Space {
    /// Ends a round of copies, and returns the items that are left. If there are any, it makes room for
    /// them by destroying the old `sites` of the others. It fails if the round has copied nothing.
    pub(super) async fn end_round(
        &self,
        vault: &Kept,
        (items, backlog): (Vec<Item>, &Backlog),
        sites: impl Fn(&Item) -> Vec<Piece>,
    ) -> Result<Vec<Item>> {
        let Some((error, left)) = backlog.0.lock().take() else { return Ok(Vec::new()) };
        let (left, copied): (Vec<_>, Vec<_>) =
            items.into_iter().partition(|(_, blob)| left.contains(blob));
        if copied.is_empty() {
            return Err(error);
        }
        let sites = BTreeSet::from_iter(copied.iter().flat_map(sites));
        self.destroy(vault, sites).await.map(|()| left)
    }

    /// Repeats work whose request has failed. A store that has kept it waiting is not asked again.
    pub(super) async fn persist<T, F: Future<Output = Result<T>>>(
        &self,
        work: impl Fn() -> F,
    ) -> Result<T> {
        let until = self.now() + self.reach.lease_length();
        for _ in 1..TRIES {
            match work().await {
                Err(error) if is_mishap(&error) && self.now() < until => {}
                outcome => return outcome,
            }
        }
        work().await
    }
}
