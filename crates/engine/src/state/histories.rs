//! The long histories that were last read, so that each edit of such a document reads only what changed.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, VecDeque},
};

use cranny_format::DocId;
use parking_lot::Mutex;

use super::catalogue::version_of;
use crate::{Batch, Db, Result, Revision, VersionRef, tables::Table};

/// A shorter history is read afresh each time.
const VERSIONS_MIN: usize = 32;
const DOCS_MAX: usize = 8;

/// Versions with their generations.
type Versions = Vec<(u32, Revision)>;

#[derive(Default)]
pub(crate) struct Histories {
    /// The latest to be used comes last.
    known: Mutex<VecDeque<Known>>,
    /// Held while one is brought up to date, and during each write that could outdate one.
    turn: Mutex<()>,
}

struct Known {
    doc: DocId,
    versions: Versions,
    changed: BTreeSet<VersionRef>,
}

impl Histories {
    /// Writes a batch that may change versions.
    pub fn write(&self, db: &dyn Db, batch: Batch, durable: bool) -> Result<()> {
        let _turn = self.turn.lock();
        for Known { doc, changed, .. } in &mut *self.known.lock() {
            for table in [Table::Version, Table::Lapsed, Table::Outlived] {
                let prefix = table.key(*doc).0;
                let keys = batch.range(prefix.clone()..).map(|(key, _)| key);
                changed
                    .extend(keys.take_while(|it| it.starts_with(&prefix)).map(|it| version_of(it)));
            }
        }
        Ok(db.write(batch, durable)?)
    }

    /// A document's versions, newest first. `read` gives all of them, or one, from the database.
    pub fn of(
        &self,
        doc: DocId,
        read: impl Fn(Option<VersionRef>) -> Result<Versions>,
    ) -> Result<Vec<Revision>> {
        if self.known.lock().iter().all(|it| it.doc != doc) {
            let mut versions = read(None)?;
            if versions.len() < VERSIONS_MIN {
                sort(&mut versions);
                return Ok(versions.into_iter().map(|(_, revision)| revision).collect());
            }
        }
        let _turn = self.turn.lock();
        let at = self.known.lock().iter().position(|it| it.doc == doc);
        let mut versions = match at.and_then(|at| self.known.lock().remove(at)) {
            None => read(None)?,
            Some(Known { mut versions, changed, .. }) => {
                versions.retain(|(_, it)| !changed.contains(&it.version));
                for version in changed {
                    versions.extend(read(Some(version))?);
                }
                versions
            }
        };
        sort(&mut versions);
        let history = versions.iter().map(|(_, revision)| revision.clone()).collect();
        let mut known = self.known.lock();
        if known.len() == DOCS_MAX {
            known.pop_front();
        }
        known.push_back(Known { doc, versions, changed: BTreeSet::new() });
        Ok(history)
    }
}

fn sort(versions: &mut Versions) {
    versions.sort_by_key(|(generation, it)| Reverse((*generation, it.time, it.version)));
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, ops::Bound};

    use cranny_format::{DeviceId, VersionId};

    use super::*;
    use crate::{DiskError, Row};

    struct Nowhere;

    impl Db for Nowhere {
        fn get(&self, _: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
            Ok(None)
        }

        fn scan(&self, _: Bound<&[u8]>, _: &[u8], _: usize) -> Result<Vec<Row>, DiskError> {
            Ok(Vec::new())
        }

        fn write(&self, _: Batch, _: bool) -> Result<(), DiskError> {
            Ok(())
        }
    }

    #[test]
    fn an_edit_of_a_long_history_has_one_row_read() {
        let (histories, doc, mut all) = (Histories::default(), DocId::default(), Versions::new());
        for number in 0..200 {
            let version = VersionRef { doc, id: VersionId([number; 12]) };
            let (parents, path, file, sequence, time, seen_at) = Default::default();
            let (author, live) = (DeviceId::default(), true);
            all.push((
                number.into(),
                Revision { version, parents, path, file, author, sequence, time, seen_at, live },
            ));
            histories
                .write(&Nowhere, [(Table::Version.key(version).0, None)].into(), true)
                .unwrap();

            let rows = Cell::new(0);
            let history = histories.of(doc, |only| {
                let wanted =
                    all.iter().filter(|(_, it)| only.is_none_or(|only| only == it.version));
                Ok(wanted.inspect(|_| rows.update(|rows| rows + 1)).cloned().collect())
            });
            assert!(history.unwrap().iter().eq(all.iter().rev().map(|(_, it)| it)));
            assert!(all.len() <= VERSIONS_MIN || rows.get() == 1, "{rows:?} rows of {}", all.len());
        }
    }
}
