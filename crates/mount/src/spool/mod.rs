//! Changes that no store has yet, on the disk and encrypted.
//!
//! A [`Note`] survives a kill as soon as it is taken, and a power cut once it is committed. In
//! between, the database may reach the disk before the blocks that it names. So a note is first
//! written as one tentative row, and a start applies those in order for as long as their blocks open.

mod blocks;
mod body;
pub mod records;
mod reserve;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, HashMap},
    fs::{self, File},
    io::Write,
    mem::take,
    ops::Bound,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use cranny_engine::{Batch, Db, DiskError, Runtime};
use cranny_format::{
    DocPath, Name, decode, encode,
    envelope::wrap,
    keys::{Secret, WrapKey},
};
use cranny_platform::files;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};

pub use self::body::{Body, Snapshot};
use self::{
    blocks::{Address, Block, Heap},
    body::Blocks,
    records::{Content, Key, Record},
};
use crate::{
    error::Result,
    places::{BLOCKS, KEY, RECORDS, UNSAVED},
};

/// A wrap is bound to a name. No object in a store has this one.
pub const KEY_NAME: Name = Name([0x53; _]);

const PAGE_ROWS: usize = 4096;

/// An encrypted database for a spool's records.
pub trait SpoolDb: Db {
    /// Closes its files and drops its key, whoever else still refers to it.
    fn close(&self);
}

/// Opens or creates one.
pub type OpenDb = fn(&Path, &Secret) -> Result<Box<dyn SpoolDb>, DiskError>;

/// A changed path as an earlier run left it.
pub type Found = (DocPath, Record, Option<Body>);

pub struct Spool {
    dir: PathBuf,
    db: Box<dyn SpoolDb>,
    heap: Arc<Heap>,
    pending: Mutex<Pending>,
    committing: Mutex<()>,
    is_marked: Mutex<bool>,
}

/// A change of rows that happens wholly or not at all.
#[derive(Default)]
pub struct Note {
    rows: Batch,
    written: Vec<Address>,
    /// Blocks that the rows named before. They keep their slots until this is committed.
    released: Vec<Arc<Block>>,
}

#[derive(Default)]
struct Pending {
    /// The notes that are not committed, by their numbers.
    notes: BTreeMap<u64, Note>,
    next: u64,
    /// The first of them that has no tentative row, since the disk refused it.
    unwritten: u64,
}

impl Note {
    pub fn set(&mut self, key: Key, value: Option<&impl Serialize>) {
        self.rows.insert(encode(&key), value.map(encode));
    }

    pub fn remove(&mut self, key: Key) {
        self.rows.insert(encode(&key), None);
    }
}

fn tentative(number: u64) -> Vec<u8> {
    encode(&Key::Tentative(number.to_be_bytes()))
}

impl Spool {
    /// Opens a device's own spool. A new one gets its key wrapped to the kit before anything else.
    pub fn open(
        dir: PathBuf,
        (key, kit): (&Secret, &WrapKey),
        open_db: OpenDb,
        runtime: Arc<dyn Runtime>,
    ) -> Result<(Self, Vec<Found>)> {
        files::create_private_dir(&dir)?;
        let blocks = files::private_file().read(true).open(dir.join(BLOCKS))?;
        if !dir.join(RECORDS).exists() {
            let mut file = files::private_file().truncate(true).open(dir.join(KEY))?;
            file.write_all(&wrap(kit, KEY_NAME, key, &mut runtime.rng())?)?;
            file.sync_all()?;
            dir.ancestors().take(3).try_for_each(files::sync_dir)?;
        }
        Self::load(dir, blocks, key, open_db, runtime)
    }

    /// Opens the records in `dir`, which name these blocks.
    pub fn load(
        dir: PathBuf,
        blocks: File,
        key: &Secret,
        open_db: OpenDb,
        runtime: Arc<dyn Runtime>,
    ) -> Result<(Self, Vec<Found>)> {
        let spool = Self {
            db: open_db(&dir.join(RECORDS), &key.derive("spool records", &()))?,
            heap: Heap::new(blocks, key.clone(), runtime)?,
            pending: Mutex::default(),
            committing: Mutex::default(),
            is_marked: dir.join(UNSAVED).exists().into(),
            dir,
        };
        spool.settle_tentative_rows()?;
        let (mut records, mut blocks) = (Vec::new(), HashMap::<u64, Blocks>::new());
        spool.scan(Vec::new(), |key, value| {
            match key {
                Key::Draft(path) => records.push((path, decode::<Record>(value)?)),
                Key::Block(id, index) => {
                    blocks.entry(id).or_default().insert(index, spool.heap.claim(decode(value)?));
                }
                _ => return Ok(false),
            }
            Ok(true)
        })?;
        let found = records.into_iter().map(|(path, record)| {
            let body = record.node.as_ref().and_then(|node| {
                let Content::Spooled(size) = node.content else { return None };
                Some(Body::new(
                    spool.heap.clone(),
                    size,
                    blocks.remove(&node.id).unwrap_or_default(),
                ))
            });
            (path, record, body)
        });
        let found = found.collect();
        Ok((spool, found))
    }

    fn settle_tentative_rows(&self) -> Result<()> {
        let (mut batch, mut is_whole) = (Batch::new(), true);
        self.scan(Vec::new(), |key, value| {
            let Key::Tentative(_) = key else { return Ok(false) };
            let (rows, written): (Batch, Vec<Address>) = decode(value)?;
            is_whole = is_whole && written.iter().all(|address| self.heap.get(*address).is_ok());
            batch.extend(rows.into_iter().filter(|_| is_whole));
            batch.insert(encode(&key), None);
            Ok(true)
        })?;
        if !batch.is_empty() {
            self.heap.sync()?;
            self.db.write(batch, true)?;
        }
        Ok(())
    }

    /// Shows the rows after a key in order, for as long as `visit` wants more.
    fn scan(
        &self,
        mut after: Vec<u8>,
        mut visit: impl FnMut(Key, &[u8]) -> Result<bool>,
    ) -> Result<()> {
        loop {
            let mut rows = self.db.scan(Bound::Excluded(&after), &[u8::MAX], PAGE_ROWS)?;
            for (key, value) in &rows {
                if !visit(decode(key)?, value)? {
                    return Ok(());
                }
            }
            let Some((last, _)) = rows.pop() else { return Ok(()) };
            after = last;
        }
    }

    /// The paths that programs have read or written.
    pub fn sighted_paths(&self) -> Result<Vec<DocPath>> {
        let mut paths = Vec::new();
        self.scan(encode(&Key::Block(u64::MAX, u64::MAX)), |key, _| {
            if let Key::Seen(path) | Key::Sight(path) = key {
                paths.push(path);
            }
            Ok(true)
        })?;
        Ok(paths)
    }

    /// When its blocks' file was made, if the disk says. A copy of the spool has another time.
    pub fn birth(&self) -> Option<Duration> {
        let born = fs::metadata(self.dir.join(BLOCKS)).and_then(|it| it.created());
        born.ok()?.duration_since(UNIX_EPOCH).ok()
    }

    pub fn new_body(&self) -> Body {
        Body::new(self.heap.clone(), 0, Blocks::new())
    }

    /// Reads a row that is committed, or was written by [`Self::write_through`].
    pub fn get<T: DeserializeOwned>(&self, key: &Key) -> Result<Option<T>> {
        Ok(self.db.get(&encode(key))?.map(|value| decode(&value)).transpose()?)
    }

    /// Writes rows that name no block, and that no other note holds.
    pub fn write_through(&self, note: Note) -> Result<()> {
        if note.rows.is_empty() { Ok(()) } else { Ok(self.db.write(note.rows, false)?) }
    }

    /// Has a note survive a kill. If that fails, the next call or commit tries again.
    pub fn take(&self, note: Note) -> Result<()> {
        let Pending { notes, next, unwritten } = &mut *self.pending.lock();
        if !note.rows.is_empty() {
            notes.insert(*next, note);
            *next += 1;
        }
        for (number, note) in notes.range(*unwritten..) {
            let row = (tentative(*number), Some(encode(&(&note.rows, &note.written))));
            self.insist(|| Ok(self.db.write([row.clone()].into(), false)?))?;
            *unwritten = number + 1;
        }
        Ok(())
    }

    /// Has every note so far survive a power cut.
    pub fn commit(&self) -> Result<()> {
        let _alone = self.committing.lock();
        let (mut batch, pending) = (Batch::new(), self.pending.lock());
        for (number, note) in &pending.notes {
            batch.extend(note.rows.clone());
            batch.insert(tentative(*number), None);
        }
        let end = pending.next;
        drop(pending);
        if batch.is_empty() {
            return Ok(());
        }
        // A tentative row that came after its own commit would undo later ones.
        self.take(Note::default())?;
        self.heap.sync()?;
        self.insist(|| Ok(self.db.write(batch.clone(), true)?))?;
        let mut pending = self.pending.lock();
        pending.notes = take(&mut pending.notes).split_off(&end);
        Ok(())
    }

    pub fn trim(&self) -> Result<()> {
        self.heap.trim()
    }

    /// Says on the disk whether anything is unsaved, for those who have no key.
    pub fn mark_unsaved(&self, is_unsaved: bool) -> Result<()> {
        let mut is_marked = self.is_marked.lock();
        match (*is_marked, is_unsaved) {
            (false, true) => {
                self.insist(|| {
                    Ok(files::private_file().open(self.dir.join(UNSAVED)).map(drop)?)
                })?;
                files::sync_dir(&self.dir)?;
            }
            (true, false) => fs::remove_file(self.dir.join(UNSAVED))?,
            _ => {}
        }
        *is_marked = is_unsaved;
        Ok(())
    }

    pub fn close(&self) {
        let _alone = self.committing.lock();
        self.heap.close();
        self.db.close();
    }
}
