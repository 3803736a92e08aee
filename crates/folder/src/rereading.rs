//! Reading files again on a disk whose stamps may hide a write.
//!
//! Each full survey takes the next files in order, so every file has its turn within a known number of
//! passes. The status says how much was left for later ones.

use std::collections::{BTreeMap, HashSet};

use cranny_format::DocPath;
use serde::{Deserialize, Serialize};

use crate::{
    Folder, Result,
    disk::Tree,
    examine::Case,
    folder::Shared,
    index::{Index, LocalCopy},
    limits::SMALL_FILE_BYTES_MAX,
    plan::Step,
    state::State,
};

/// How much a pass reads on average.
const PASS_BYTES: u64 = 64 << 20;

/// The least that a file counts for, since opening it takes time too.
const FILE_BYTES_MIN: u64 = 32 << 10;

/// How far the passes have come.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    next: Option<DocPath>,
    /// What earlier passes have left over, because that file is larger.
    saved_bytes: u64,
}

#[derive(Default)]
pub struct Rereading {
    /// Whether the user has asked for every file to be read, on any disk.
    pub is_complete: bool,
    /// The size of the files that the last full survey took on their stamps' word.
    pub unread_bytes: u64,
    /// The large files that look unchanged and are left to jobs, with their sizes. They are no changes
    /// yet, and count as unread.
    pub under_way: BTreeMap<DocPath, u64>,
    /// The settled files whose hashes are kept while others are read. The sides of a conflict are looked
    /// at together, and would otherwise be read in turn for ever.
    pub spent: HashSet<DocPath>,
    /// The files that were about to be replaced, and were not as their stamps said.
    pub belied: HashSet<DocPath>,
    /// It is stored only once the files before it have been read.
    reached: Option<Cursor>,
}

impl Cursor {
    /// Takes one pass's turn out of all files, which are in order and have their sizes.
    fn advance(&mut self, files: &mut Vec<(DocPath, u64)>) -> Vec<(DocPath, u64)> {
        let start = files.partition_point(|(path, _)| Some(path) < self.next.as_ref());
        files.rotate_left(start);
        self.saved_bytes += PASS_BYTES;
        let end = files.iter().position(|(_, size)| {
            let left = self.saved_bytes.checked_sub(FILE_BYTES_MIN.max(*size));
            left.map(|left| self.saved_bytes = left).is_none()
        });
        match end {
            Some(end) => self.next = Some(files[end].0.clone()),
            None => *self = Self::default(),
        }
        files.drain(..end.unwrap_or(files.len())).collect()
    }
}

impl Folder {
    /// Has the next pass read every file, whatever its stamp says.
    pub fn distrust_stamps(&self) {
        let mut state = self.0.state.lock();
        state.rereading.is_complete = true;
        state.surveys.insert(None);
    }
}

impl Shared {
    /// The files that a full survey has read again. Unless it is `acting`, they keep their turn.
    pub fn due_for_reading(
        &self,
        unstamped: Vec<(DocPath, u64)>,
        acting: bool,
    ) -> Result<Vec<DocPath>> {
        let is_complete = self.state.lock().rereading.is_complete;
        let (mut due, mut unread, mut reached) = (Vec::new(), Vec::new(), None);
        if is_complete {
            due = files(&self.index)?;
        } else if !unstamped.is_empty() {
            let before = self.index.cursor()?;
            let mut cursor = before.clone();
            unread = unstamped;
            due = cursor.advance(&mut unread);
            reached = Some(cursor).filter(|it| acting && *it != before);
        }
        let passed_over = due.iter().filter(|(_, size)| !acting && *size > SMALL_FILE_BYTES_MAX);
        let unread_bytes = unread.iter().chain(passed_over).map(|(_, size)| size).sum();
        let State { rereading, hashes, queue, skipped, .. } = &mut *self.state.lock();
        // A hash that no round is about to use was taken before its file had to wait.
        due.iter()
            .filter(|(path, _)| !queue.contains(path) || skipped.contains_key(path.as_str()))
            .for_each(|it| _ = hashes.remove(&it.0));
        (rereading.unread_bytes, rereading.reached) = (unread_bytes, reached);
        Ok(due.into_iter().map(|(path, _)| path).collect())
    }

    /// Whether a file with its recorded stamp need not be read.
    pub fn trusts_stamp(&self, tree: &Tree, path: &DocPath) -> bool {
        let is_in_doubt = |it: &Rereading| it.is_complete || it.belied.contains(path);
        tree.stamps_every_write() && !is_in_doubt(&self.state.lock().rereading)
    }

    /// Has the index stop trusting a stamp that has hidden an edit. A later run would otherwise call
    /// the file saved, if this one does not get to save it.
    pub fn note_hidden_edit(&self, case: &mut Case) {
        let stamp = case.facts.stamp();
        let is_belied = |copy: &LocalCopy| copy.trusted && Some(copy.stamp) == stamp;
        if case.step == Step::Save
            && !case.facts.is_as_stamped()
            && case.facts.copy().is_some_and(is_belied)
        {
            case.facts
                .record
                .iter_mut()
                .flat_map(|it| &mut it.file)
                .for_each(|it| it.trusted = false);
            // A full disk must not keep the change from being counted.
            let _ = self.index.commit(&[case.edit(case.facts.record.clone())], None);
        }
    }
}

impl State {
    /// Ends the reading if all that was due has been looked at, and returns the cursor to store.
    pub fn end_rereading(&mut self) -> Option<Cursor> {
        let is_over = self.is_idle() && self.only_looked.is_none() && self.paused.is_none();
        self.rereading.is_complete &= !is_over;
        self.rereading.reached.take_if(|_| is_over)
    }
}

fn files(index: &Index) -> Result<Vec<(DocPath, u64)>> {
    let mut files = Vec::new();
    index.each(None, |path, record| files.extend(record.file.map(|it| (path, it.stamp.size))))?;
    Ok(files)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_file_has_its_turn_within_the_bound_and_passes_keep_to_their_average() {
        let size = |number: u64| if number.is_multiple_of(1000) { 200 << 20 } else { number };
        let file = |number| (DocPath::new(&format!("{number:04}")).unwrap(), size(number));
        let all = Vec::from_iter((0..5000).map(file));
        let weight = |files: &[(DocPath, u64)]| -> u64 {
            files.iter().map(|(_, size)| FILE_BYTES_MIN.max(*size)).sum()
        };
        let (mut cursor, mut read) = (Cursor::default(), Vec::new());
        for pass in 1..=weight(&all).div_ceil(PASS_BYTES) {
            read.extend(cursor.advance(&mut all.clone()));
            assert!(weight(&read) <= pass * PASS_BYTES);
        }
        assert_eq!(BTreeSet::from_iter(read), BTreeSet::from_iter(all));
    }
}
