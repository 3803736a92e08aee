//! Which stored version a file was made from, to judge by its bytes.

use std::{cmp::Reverse, collections::HashSet, sync::Arc};

use cranny_engine::VersionRef;
use cranny_format::DocPath;
use futures::future::join_all;

use crate::{
    Result,
    disk::{Stamp, Tree},
    folder::Shared,
    workers::offload,
};

/// How many versions are fetched for one comparison, and how much. The others go by their size.
const FILES_MAX: usize = 32;
const BYTES_MAX: u64 = 128 << 20;

/// Unrelated texts share few runs of this many bytes.
const RUN_BYTES: usize = 16;

/// About how many runs stand for a large file.
const RUNS: u64 = 1 << 14;

/// Whether a local file is more like one of the `others` than like `old`. What they have in common
/// decides, and failing that their sizes.
pub async fn is_more_like(
    shared: &Shared,
    tree: &Arc<Tree>,
    (path, stamp): (&DocPath, Stamp),
    others: Vec<VersionRef>,
    old: VersionRef,
) -> Result<bool> {
    let mut all = Vec::new();
    for version in [old].into_iter().chain(others.into_iter().filter(|it| it.doc != old.doc)) {
        let file = shared.space.revision(version)?.and_then(|it| it.file);
        all.extend(file.map(|file| (version, file.size)));
    }
    if all.iter().all(|(version, _)| *version == old) {
        return Ok(false);
    }
    all.sort_by_key(|(version, size)| (*version != old, size.abs_diff(stamp.size)));
    let mut bytes = stamp.size;
    let affordable = all.iter().take(FILES_MAX).take_while(|(_, size)| {
        bytes += size;
        bytes <= BYTES_MAX
    });
    let reads = Vec::from_iter(affordable.map(|(version, _)| shared.space.read(*version)));
    let contents = Vec::from_iter(join_all(reads).await.into_iter().map(|it| it.ok()));
    let (tree, path) = (tree.clone(), path.clone());
    let compare = move || {
        let stride = (stamp.size / RUNS).max(1);
        let local = tree.head(&path, &stamp, if contents.len() > 1 { BYTES_MAX } else { 0 });
        let new = runs(&local, stride);
        let in_common = |at: usize| {
            // Without the old bytes, a few runs that another shares by chance would decide.
            contents.first()?.as_ref()?;
            let other = runs(contents.get(at)?.as_ref()?, stride);
            let both = new.intersection(&other).count();
            (both << 32).checked_div(new.len() + other.len() - both)
        };
        let score =
            |at: &usize| (in_common(*at).unwrap_or(0), Reverse(all[*at].1.abs_diff(stamp.size)));
        // Of equals, the last counts.
        Ok((0..all.len()).rev().max_by_key(score).is_some_and(|best| all[best].0 != old))
    };
    offload(&*shared.runtime, compare).await
}

/// One in `stride` of the runs of bytes. They are chosen by their content, so an insertion changes few.
fn runs(bytes: &[u8], stride: u64) -> HashSet<&[u8]> {
    let mix = |sum: u64, byte: &u8| (sum ^ u64::from(*byte)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let is_chosen = |run: &&[u8]| (run.iter().fold(0, mix) >> 32) % stride == 0;
    bytes.windows(RUN_BYTES).filter(is_chosen).take(8 * RUNS as usize).collect()
}
