//! Blobs on the disk, each in a file of pieces that are sealed one by one.
//!
//! Whole blobs are kept, since the sizes of chunks would tell which files these are. A file is only
//! a copy, so one that does not open is removed. Only pinned ones are synced, and then made read-only to say so.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io::{BufWriter, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::Arc,
    time::SystemTime,
};

use bytes::Bytes;
use cranny_engine::{BlobKeeper, Runtime};
use cranny_format::{
    FormatError, Name,
    document::{BlobId, Chunk},
    envelope::{Place, sealed_size},
    keys::Secret,
};
use cranny_platform::files;
use hashlink::LinkedHashMap;
use parking_lot::Mutex;

use crate::{
    error::{Result, errno},
    places::{RESERVE_BYTES, check_room},
};

/// What the smallest read has to decrypt.
const PIECE_BYTES: usize = 16 << 10;

/// A file takes a whole number of these on the disk.
const DISK_BLOCK_BYTES: u64 = 4096;

const WRITE_BYTES: usize = 256 << 10;

/// The file that passes the checked chunks from a run that ends in order to the next, which removes it.
const CHECKED: &str = "checked";

pub struct Cache {
    dir: PathBuf,
    key: Secret,
    runtime: Arc<dyn Runtime>,
    index: Mutex<Index>,
}

#[derive(Default)]
struct Index {
    /// The least recently used come first.
    files: LinkedHashMap<Name, Kept>,
    pinned: HashSet<Name>,
    bytes: u64,
    limit: u64,
}

struct Kept {
    length: u64,
    /// Whether its time says that it was used in this run. That orders the next run's index.
    is_dated: bool,
    /// Whether it is whole and survives a power cut.
    is_secure: bool,
    /// The chunks in it that have matched their hashes, and can now be read in parts.
    checked: Vec<Chunk>,
}

/// The room that a blob of this size takes.
pub fn room_for(size: u64) -> u64 {
    let (whole, rest) = (size as usize / PIECE_BYTES, size as usize % PIECE_BYTES);
    on_disk(
        (whole * sealed_size(PIECE_BYTES) + if rest > 0 { sealed_size(rest) } else { 0 }) as u64,
    )
}

fn place_of_checked(key: &Secret) -> Place {
    Place::derive(key, "checked chunks", &())
}

fn on_disk(length: u64) -> u64 {
    length.next_multiple_of(DISK_BLOCK_BYTES)
}

impl Cache {
    /// Nothing is evicted until it is given a limit.
    pub fn open(dir: PathBuf, key: Secret, runtime: Arc<dyn Runtime>) -> Result<Self> {
        files::create_private_dir(&dir)?;
        let checked = fs::read(dir.join(CHECKED)).unwrap_or_default();
        let mut checked: HashMap<Name, Vec<Chunk>> =
            place_of_checked(&key).open(checked.into()).unwrap_or_default();
        let mut found = Vec::new();
        for entry in dir.read_dir()? {
            let entry = entry?;
            match (entry.file_name().to_string_lossy().parse::<Name>(), entry.metadata()) {
                (Ok(name), Ok(file)) => {
                    found.push((file.modified()?, name, file.len(), file.permissions().readonly()))
                }
                _ => drop(fs::remove_file(entry.path())),
            }
        }
        found.sort();
        let mut index = Index { limit: u64::MAX, ..Index::default() };
        for (_, name, length, is_secure) in found {
            index.bytes += on_disk(length);
            index.files.insert(
                name,
                Kept {
                    length,
                    is_dated: false,
                    is_secure,
                    checked: checked.remove(&name).unwrap_or_default(),
                },
            );
        }
        Ok(Self { dir, key, runtime, index: index.into() })
    }

    pub fn bytes(&self) -> u64 {
        self.index.lock().bytes
    }

    /// Sets how large it may be, and which blobs stay whatever their age.
    pub fn confine(&self, limit: u64, pinned: &[BlobId]) {
        let pinned = pinned.iter().map(|blob| self.place(*blob).name).collect();
        let mut index = self.index.lock();
        (index.limit, index.pinned) = (limit, pinned);
        drop(index);
        self.take_room(0);
    }

    pub fn has(&self, blob: BlobId) -> bool {
        let name = self.place(blob).name;
        self.index.lock().files.contains_key(&name)
    }

    pub fn is_confined(&self) -> bool {
        self.index.lock().limit < u64::MAX
    }

    pub fn has_secured(&self, blob: BlobId) -> bool {
        let name = self.place(blob).name;
        self.index.lock().files.get(&name).is_some_and(|kept| kept.is_secure)
    }

    pub fn lacks_pinned(&self) -> bool {
        let index = self.index.lock();
        index.pinned.iter().any(|name| index.files.get(name).is_none_or(|kept| !kept.is_secure))
    }

    /// Has a blob of this size survive a power cut. It is removed if it is not whole, or the disk refuses it.
    pub fn secure(&self, blob: BlobId, size: u64) -> Result<()> {
        if self.has_secured(blob) {
            return Ok(());
        }
        let name = self.place(blob).name;
        let length = self.index.lock().files.get(&name).ok_or_else(|| errno(libc::ENOENT))?.length;
        let secure = || -> Result<()> {
            let stride = sealed_size(PIECE_BYTES);
            let pieces = (length as usize).div_ceil(stride).max(1);
            let ends_early =
                length as usize == pieces * stride && pieces * PIECE_BYTES < size as usize;
            if ends_early || self.read(blob, 0..(pieces - 1) * PIECE_BYTES + 1).is_none() {
                return Err(errno(libc::EIO));
            }
            let file = File::open(self.path(name))?;
            file.sync_all()?;
            files::sync_dir(&self.dir)?;
            // A disk that keeps no modes has it checked in each run.
            let _ = files::set_mode(&file, 0o400);
            Ok(())
        };
        secure().inspect_err(|_| self.remove(blob))?;
        self.index.lock().files.get_mut(&name).into_iter().for_each(|kept| kept.is_secure = true);
        Ok(())
    }

    pub fn has_checked(&self, chunk: &Chunk) -> bool {
        chunk.stored as usize > PIECE_BYTES
            && chunk.blobs().map(|blob| self.place(blob).name).all(|name| {
                self.index.lock().files.get(&name).is_some_and(|kept| kept.checked.contains(chunk))
            })
    }

    /// A chunk that is no larger than a piece is as quickly checked again.
    pub fn note_checked(&self, chunk: &Chunk) {
        for blob in chunk.blobs().filter(|_| chunk.stored as usize > PIECE_BYTES) {
            let (name, mut index) = (self.place(blob).name, self.index.lock());
            if let Some(kept) = index.files.get_mut(&name).filter(|it| !it.checked.contains(chunk))
            {
                kept.checked.push(*chunk);
            }
        }
    }

    pub fn close(&self) -> Result<()> {
        let index = self.index.lock();
        let checked = index.files.iter().filter(|(_, kept)| !kept.checked.is_empty());
        let checked: HashMap<_, _> = checked.map(|(name, kept)| (name, &kept.checked)).collect();
        let sealed = place_of_checked(&self.key).seal(&checked, &mut self.runtime.rng());
        Ok(fs::write(self.dir.join(CHECKED), sealed)?)
    }

    /// A part of a blob, if it is here.
    pub fn read(&self, blob: BlobId, span: Range<usize>) -> Option<Vec<Bytes>> {
        let place = self.place(blob);
        let (length, was_dated) = {
            let mut index = self.index.lock();
            let kept = index.files.to_back(&place.name)?;
            (kept.length as usize, std::mem::replace(&mut kept.is_dated, true))
        };
        let read = || -> Result<Vec<Bytes>> {
            let file = File::open(self.path(place.name))?;
            if !was_dated {
                let _ = file.set_modified(SystemTime::now());
            }
            let (stride, mut parts) = (sealed_size(PIECE_BYTES), Vec::new());
            for piece in span.start / PIECE_BYTES..span.end.div_ceil(PIECE_BYTES) {
                let mut sealed = vec![0; stride.min(length.saturating_sub(piece * stride))];
                file.read_exact_at(&mut sealed, (piece * stride) as u64)?;
                let (plain, start) =
                    (place.shard(piece).open_bytes(sealed.into())?, piece * PIECE_BYTES);
                let end = PIECE_BYTES.min(span.end - start);
                let part = plain.get(span.start.saturating_sub(start)..end);
                parts.push(plain.slice_ref(part.ok_or(FormatError::Malformed)?));
            }
            Ok(parts)
        };
        read().inspect_err(|_| self.remove(blob)).ok()
    }

    pub fn put(&self, blob: BlobId, plain: &[u8]) -> Result<()> {
        let (place, room) = (self.place(blob), room_for(plain.len() as u64));
        let write = || -> Result<u64> {
            let mut file = tempfile::NamedTempFile::new_in(&self.dir)?;
            let (mut writer, mut rng) =
                (BufWriter::with_capacity(WRITE_BYTES, file.as_file_mut()), self.runtime.rng());
            for (piece, plain) in plain.chunks(PIECE_BYTES).enumerate() {
                // The spool has the first claim on a disk that is nearly full.
                check_room(writer.get_ref(), 2 * RESERVE_BYTES)?;
                writer.write_all(&place.shard(piece).seal_bytes(plain, &mut rng))?;
            }
            writer.flush()?;
            drop(writer);
            Ok(file.persist(self.path(place.name)).map_err(|it| it.error)?.metadata()?.len())
        };
        let written = if self.take_room(room) { write() } else { Err(errno(libc::ENOSPC)) };
        let mut index = self.index.lock();
        let is_new = written.map(|length| {
            index
                .files
                .insert(
                    place.name,
                    Kept { length, is_dated: true, is_secure: false, checked: Vec::new() },
                )
                .is_none()
        });
        if !matches!(is_new, Ok(true)) {
            index.bytes -= room;
        }
        is_new.map(drop)
    }

    pub fn remove(&self, blob: BlobId) {
        let (name, mut index) = (self.place(blob).name, self.index.lock());
        index.bytes -= index.files.remove(&name).map_or(0, |kept| on_disk(kept.length));
        let _ = fs::remove_file(self.path(name));
    }

    /// Counts these bytes as used, and says whether that is within the limit once old blobs are gone.
    fn take_room(&self, bytes: u64) -> bool {
        let (mut index, mut evicted) = (self.index.lock(), Vec::new());
        index.bytes += bytes;
        for _ in 0..index.files.len() {
            if index.bytes <= index.limit {
                break;
            }
            let (name, kept) = index.files.pop_front().expect("they were counted");
            if index.pinned.contains(&name) {
                index.files.insert(name, kept);
            } else {
                index.bytes -= on_disk(kept.length);
                evicted.push(name);
            }
        }
        let fits = index.bytes <= index.limit;
        drop(index);
        evicted.into_iter().for_each(|name| drop(fs::remove_file(self.path(name))));
        fits
    }

    fn place(&self, blob: BlobId) -> Place {
        Place::derive(&self.key, "cached blob", &blob)
    }

    fn path(&self, name: Name) -> PathBuf {
        self.dir.join(name.to_string())
    }
}

impl BlobKeeper for Cache {
    fn keep(&self, blob: BlobId, plain: &[u8]) {
        let _ = self.put(blob, plain);
    }
}
