//! Running requests side by side, in an order that a simulated run repeats.

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BufferUnordered, Iter},
};

/// Runs futures, at most `limit` at a time, and yields their results as they finish.
pub(crate) fn at_most<F: Future>(
    limit: usize,
    work: impl IntoIterator<Item = F>,
) -> BufferUnordered<Iter<std::vec::IntoIter<F>>> {
    stream::iter(Vec::from_iter(work)).buffer_unordered(limit)
}

/// The same up to the first error.
pub(crate) fn try_all<T, E, F: Future<Output = Result<T, E>>>(
    limit: usize,
    work: impl IntoIterator<Item = F>,
) -> impl Future<Output = Result<Vec<T>, E>> {
    at_most(limit, work).try_collect()
}
