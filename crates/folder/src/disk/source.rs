//! Reading a file that may change under the reader.

use std::{fs::File, io, os::unix::fs::MetadataExt, path::Path, sync::Arc};

use cranny_engine::Source;
use cranny_format::{DocPath, Hash, keys::ContentKey};
use cranny_platform::{directory::Node, files};
use parking_lot::Mutex;

use super::{Cause, Local, Stamp, Tree, Trouble, tree::expect};
use crate::job::Meter;

/// How much is read at a time for hashing: enough for the hash's widest instructions.
const HASH_BUFFER_BYTES: u64 = 256 << 10;

/// From this size an upload follows its file through renames, which keeps that open to the end.
const FOLLOWED_BYTES_MIN: u64 = 4 << 20;

/// Gives the path of a place on the disk, if that syncs.
type Locator = dyn Fn(&Path) -> Option<DocPath> + Send + Sync;

/// What an upload knows of a file that may be renamed, replaced or taken away meanwhile.
struct Transit {
    locate: Box<Locator>,
    /// Whether a survey has seen it under another name that syncs.
    has_turned_up: Box<dyn Fn() -> bool + Send + Sync>,
    leeway: Leeway,
    /// The open file, where it was last seen, and its stamp there.
    seen: Mutex<Option<(Arc<File>, DocPath, Stamp)>>,
}

/// What an upload may do besides ending as it was planned.
#[derive(Clone, Copy)]
pub struct Leeway {
    /// It may be left to a later save.
    pub may_wait: bool,
    /// It goes on if a program saves over its file, since otherwise none might ever end.
    pub outlasts_saves: bool,
}

/// A file as it was when stamped. If it has changed by the last read, the reading fails, so a mix
/// of two versions is never saved.
pub struct FileSource {
    tree: Arc<Tree>,
    path: DocPath,
    stamp: Stamp,
    /// Open only from the first read to the last, since a job may hold thousands of sources.
    file: Mutex<Option<Arc<File>>>,
    meter: Meter,
    cause: Cause,
    transit: Option<Transit>,
    /// For a save, the offset, length and hash of each read that the stamp may not vouch for.
    reads: Option<Mutex<Vec<(u64, usize, blake3::Hash)>>>,
}

impl FileSource {
    pub fn new(tree: Arc<Tree>, path: DocPath, stamp: Stamp, meter: Meter) -> Self {
        Self {
            tree,
            path,
            stamp,
            file: Mutex::default(),
            meter,
            cause: Cause::default(),
            transit: None,
            reads: None,
        }
    }

    /// Has it read a second time, if nothing else shows that it was one version throughout.
    pub fn for_saving(self) -> Self {
        Self { reads: Some(Mutex::default()), ..self }
    }

    /// Lets its upload go on after a rename, and stop if it leaves the folder.
    pub fn in_transit(
        mut self,
        leeway: Leeway,
        locate: impl Fn(&Path) -> Option<DocPath> + Send + Sync + 'static,
        has_turned_up: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        let (locate, has_turned_up) = (Box::new(locate), Box::new(has_turned_up));
        self.transit = Some(Transit { locate, has_turned_up, leeway, seen: Mutex::default() });
        self
    }

    fn followed(&self) -> Option<&Transit> {
        self.transit.as_ref().filter(|_| self.stamp.size >= FOLLOWED_BYTES_MIN)
    }

    /// Checks that the open file seems unwritten, and gives its stamp.
    fn check(&self, file: &Arc<File>) -> Result<Stamp, Trouble> {
        let Some(transit) = self.followed() else {
            return expect(Node::of(file), &self.stamp).map(|()| self.stamp);
        };
        transit.seen.lock().get_or_insert_with(|| (file.clone(), self.path.clone(), self.stamp));
        // A rename may come between the two looks of one try.
        let attempt = || {
            let stamp = self.follow().ok_or(Trouble::Changed)?;
            expect(Node::of(file), &stamp).map(|()| stamp)
        };
        attempt().or_else(|_| attempt())
    }

    /// The stamp that the file has if it was at most renamed, or `None` if it has left the folder.
    fn follow(&self) -> Option<Stamp> {
        let Some(Transit { locate, has_turned_up, leeway, seen }) = &self.transit else {
            return Some(self.stamp);
        };
        let mut seen = seen.lock();
        let is_replaced = match self.tree.look(seen.as_ref().map_or(&self.path, |it| &it.1)) {
            Local::File(now) if self.is_it(&now) => {
                return Some(seen.as_ref().map_or(self.stamp, |it| it.2));
            }
            other => matches!(other, Local::File(_)),
        };
        let outlasts = is_replaced && leeway.outlasts_saves;
        let is_named = |it: &&mut (Arc<File>, _, _)| it.0.metadata().is_ok_and(|it| it.nlink() > 0);
        let Some((file, path, stamp)) = seen.as_mut().filter(is_named) else {
            return (outlasts || has_turned_up()).then_some(self.stamp);
        };
        let place = files::place_of(file).ok()?;
        let Some(place) = locate(&place) else {
            return (outlasts && is_backup_of(path, &place)).then_some(*stamp);
        };
        let Local::File(now) = self.tree.look(&place) else { return None };
        (now == Stamp { changed_ns: now.changed_ns, ..*stamp }).then_some(())?;
        (*path, *stamp) = (place, now);
        Some(now)
    }

    /// Some disks number a file anew once nothing has it open.
    fn is_it(&self, now: &Stamp) -> bool {
        let has_looks = (now.size, now.modified_ns) == (self.stamp.size, self.stamp.modified_ns);
        now.is_same_file(&self.stamp) || has_looks && !self.tree.is_on_local_disk()
    }

    /// Where it is now, if it was renamed.
    fn new_path(&self) -> Option<DocPath> {
        let seen = self.transit.as_ref()?.seen.lock();
        seen.as_ref().map(|it| it.1.clone()).filter(|it| *it != self.path)
    }

    /// Checks that all that was read is one version of the file. A rename changes the stamp just as
    /// a write does that keeps the time.
    fn check_reads(&self, file: &Arc<File>) -> Result<(), Trouble> {
        let reads = self.reads.as_ref().map(|it| std::mem::take(&mut *it.lock()));
        if self.check(file)? == self.stamp && self.tree.stamps_every_write() {
            return Ok(());
        }
        let mut buffer = Vec::new();
        for (offset, length, hash) in reads.into_iter().flatten() {
            buffer.resize(length, 0);
            files::read_at(file, offset, &mut buffer)?;
            if blake3::hash(&buffer) != hash {
                return Err(Trouble::Changed);
            }
        }
        Ok(())
    }

    /// Why a read failed, if one did.
    pub fn trouble(&self) -> Option<Trouble> {
        self.cause.0.get().cloned()
    }

    /// Hashes the whole file.
    pub fn hash(&self, key: &ContentKey) -> Result<Hash, Trouble> {
        let mut hasher = key.hasher();
        self.read_while(|piece| {
            hasher.update(piece);
            true
        })?;
        Ok(hasher.finish())
    }

    /// Whether the file holds nothing but zeros.
    pub fn is_blank(&self) -> Result<bool, Trouble> {
        self.read_while(|piece| piece.iter().all(|byte| *byte == 0))
    }

    /// Whether the file ends with a zero, or has a whole block of them.
    pub fn has_gap(&self, block_bytes: u64) -> Result<bool, Trouble> {
        let mut last = None;
        let is_dense = self.read_while(|piece| {
            last = piece.last().copied();
            piece.chunks(block_bytes as usize).all(|block| block.iter().any(|byte| *byte != 0))
        })?;
        Ok(!is_dense || last == Some(0))
    }

    /// Shows the file to `take` piece by piece, and says whether that took all of it.
    fn read_while(&self, mut take: impl FnMut(&[u8]) -> bool) -> Result<bool, Trouble> {
        let file = self.tree.open_file(&self.path, &self.stamp)?;
        let took_all = read_while(&file, self.stamp.size, |piece| {
            self.meter.add(piece.len());
            take(piece)
        })?;
        if took_all { expect(Node::of(&file), &self.stamp).map(|()| true) } else { Ok(false) }
    }

    fn open(&self) -> Result<Arc<File>, Trouble> {
        let mut file = self.file.lock();
        match &*file {
            Some(file) => Ok(file.clone()),
            None => Ok(file.insert(self.tree.open_file(&self.path, &self.stamp)?.into()).clone()),
        }
    }

    /// Closes the file, which a later read opens again.
    pub(super) fn close(&self) -> Option<Arc<File>> {
        self.file.lock().take()
    }
}

/// Whether a place has the name under which editors keep what they save over.
fn is_backup_of(path: &DocPath, place: &Path) -> bool {
    let name = place.file_name().unwrap_or_default().to_string_lossy();
    name.strip_prefix(path.file_name()).is_some_and(|rest| rest.ends_with('~'))
}

/// Shows so many bytes of a file to `take` piece by piece, and says whether that took them all.
pub(super) fn read_while(
    file: &File,
    size: u64,
    mut take: impl FnMut(&[u8]) -> bool,
) -> io::Result<bool> {
    let mut buffer = vec![0; size.min(HASH_BUFFER_BYTES) as usize];
    for offset in (0..size).step_by(HASH_BUFFER_BYTES as usize) {
        let piece = &mut buffer[..(size - offset).min(HASH_BUFFER_BYTES) as usize];
        files::read_at(file, offset, piece)?;
        if !take(piece) {
            return Ok(false);
        }
    }
    Ok(true)
}

impl Source for FileSource {
    fn size(&self) -> u64 {
        self.stamp.size
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let read = self.open().and_then(|file| {
            files::read_at(&file, offset, buffer)?;
            if let Some(reads) = &self.reads
                && (self.followed().is_some() || !self.tree.stamps_every_write())
            {
                let hash = blake3::hash(buffer);
                reads.lock().push((offset, buffer.len(), hash));
            }
            // Stop early: the rest of a large file that has changed would be uploaded in vain.
            if offset > 0 { self.check(&file).map(drop) } else { Ok(()) }
        });
        self.cause.note(read).inspect_err(|_| drop(self.close()))
    }

    fn note_stored(&self, bytes: u64) {
        self.meter.add(bytes as usize);
    }

    fn identity(&self) -> Option<Hash> {
        Some(Hash::of(&cranny_format::encode(&self.stamp)))
    }

    fn may_wait(&self) -> bool {
        self.transit.as_ref().is_some_and(|it| it.leeway.may_wait)
    }

    fn is_wanted(&self) -> bool {
        let syncs = |Transit { locate, seen, .. }: &Transit| {
            let place = seen.lock().as_ref().and_then(|it| files::place_of(&it.0).ok());
            place.and_then(|it| locate(&it)).is_some()
        };
        // A rule may have come for its new name since it got that.
        let attempt = || {
            self.follow().is_some() && (self.new_path().is_none() || self.transit.iter().all(syncs))
        };
        attempt() || attempt()
    }

    fn finish(&self) -> io::Result<()> {
        let checked = self.open().and_then(|file| self.check_reads(&file));
        self.close();
        self.cause.note(checked)
    }
}
