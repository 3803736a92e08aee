//! Changes that must not be saved before others.

use std::collections::{HashMap, HashSet};

use cranny_folder::{is_backup, repository};
use cranny_format::DocPath;

use super::{File, Tree};

/// What the paths and chunks of one save may take. That is half of what a manifest holds.
const LISTED_BYTES_MAX: u64 = 16 << 20;

/// A chunk has at least 512 KiB, and listing it takes under 64 bytes.
const FILE_BYTES_PER_LISTED_BYTE: u64 = 8 << 10;

/// For each path whose file has come from one that another file has taken since, that path.
pub type Shuffles = HashMap<DocPath, DocPath>;

fn is_object(path: &DocPath) -> bool {
    repository(path).is_some_and(|it| cranny_folder::is_object(path, it))
}

/// Cuts the changes down to about `most`. A chain of moves goes from its free end, and a ring whole.
pub fn shorten(taken: &mut Vec<Vec<DocPath>>, shuffles: &Shuffles, most: usize) {
    let targets = HashMap::<_, _>::from_iter(shuffles.iter().map(|(path, source)| (source, path)));
    let mut kept = HashSet::new();
    for first in taken.iter().flatten() {
        let (mut chain, mut next) = (Vec::new(), Some(first));
        while let Some(path) = next.filter(|it| !kept.contains(*it)) {
            chain.push(path);
            next = targets.get(path).copied();
            if next == Some(first) {
                break;
            }
        }
        let is_ring = next == Some(first) && !chain.is_empty();
        let room = if is_ring { usize::MAX } else { most - kept.len() };
        kept.extend(chain.into_iter().rev().take(room).cloned());
        if kept.len() >= most {
            break;
        }
    }
    taken.retain(|parts| parts.iter().any(|it| kept.contains(it)));
}

impl Tree {
    pub(super) fn shuffles(&self) -> Shuffles {
        let taken_over = self.drafts.iter().filter_map(|(path, draft)| {
            let (node, shown) = (self.node_at(path)?, &draft.lineage.shown);
            let is_another = node.file.is_some() && shown.hash.is_some() && node.origin != *shown;
            Some((shown.versions.first().filter(|_| is_another)?, path))
        });
        let mut taken_over: HashMap<_, _> = taken_over.collect();
        let sources = HashSet::<&DocPath>::from_iter(taken_over.values().copied());
        let moves = self.arrivals().into_iter().filter_map(|(path, version)| {
            let (node, draft) = (self.node_at(path)?, &self.drafts[path]);
            let source = taken_over.remove(version)?;
            // The newcomer waits for this move. A ring of them goes in one save, and so in one lane.
            let may_jam = draft.waits_for.is_some()
                || self.is_blocked(path, None)
                || sources.contains(path) && node.stored().is_none();
            (!may_jam && !draft.stays_here() && !is_backup(source, path))
                .then(|| (path.clone(), source.clone()))
        });
        moves.collect()
    }

    /// Halves the changes until their manifest is sure to fit. A rename sends no bytes, but lists each chunk again.
    pub(super) fn fit_manifest(&self, taken: &mut Vec<Vec<DocPath>>, shuffles: &Shuffles) {
        let listed_bytes = |path: &DocPath| {
            let size = self.outgoing(path).and_then(|it| it.file.as_ref()).map_or(0, File::size);
            path.as_str().len() as u64 + size / FILE_BYTES_PER_LISTED_BYTE
        };
        while taken.iter().flatten().map(listed_bytes).sum::<u64>() > LISTED_BYTES_MAX {
            let mut half = taken.clone();
            shorten(&mut half, shuffles, taken.len().div_ceil(2));
            self.keep_order(&mut half, shuffles);
            if half.is_empty() || half.len() == taken.len() {
                return;
            }
            *taken = half;
        }
    }

    /// Leaves out a file whose name another has yet to give up, and a repository's references to
    /// objects that are not saved yet.
    pub(super) fn keep_order(&self, taken: &mut Vec<Vec<DocPath>>, shuffles: &Shuffles) {
        loop {
            let all = HashSet::<DocPath>::from_iter(taken.iter().flatten().cloned());
            let is_file = |path: &DocPath| self.node_at(path).is_some_and(|it| it.file.is_some());
            let objects = self.drafts.iter().filter(|(path, draft)| {
                is_object(path) && is_file(path) && !draft.stays_here() && !all.contains(*path)
            });
            let growing =
                HashSet::<&str>::from_iter(objects.filter_map(|(path, _)| repository(path)));
            let unmoved = shuffles.iter().filter(|(path, _)| !all.contains(*path));
            let occupied = HashSet::<&DocPath>::from_iter(unmoved.map(|(_, source)| source));
            let waits = |path: &DocPath| {
                occupied.contains(path)
                    || is_file(path)
                        && !is_object(path)
                        && repository(path).is_some_and(|it| growing.contains(it))
            };
            let count = taken.len();
            taken.retain(|parts| !parts.iter().any(waits));
            if taken.len() == count {
                return;
            }
        }
    }
}
