//! One download, from its first byte to its place in the folder.

mod fitting;

use std::{
    fs::File,
    io::{self, ErrorKind},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use cranny_engine::{Sink, Source};
use cranny_format::{DocId, DocPath, document::Attributes, keys::ContentKey};
use cranny_platform::{
    directory::{Kind, Node, exchange, give_name},
    files,
};
use parking_lot::Mutex;

use super::{
    Cause, FileSource, Known, Stamp, Tree, Trouble,
    direct::DirectWriter,
    holes::holes,
    partial::{self, RESUMED_BYTES_MIN},
    staging::{Displaced, set_time},
    tree::expect,
};
use crate::{
    SkipReason,
    job::Meter,
    pull::Fit,
    transfers::{Fate, Loan},
};

/// A write of this size goes on to the disk at once, while the next ones are being fetched.
const EARLY_FLUSH_BYTES_MIN: usize = 256 << 10;

/// A file of this size is written past the page cache. Smaller ones are likelier to be read soon.
const DIRECT_FILE_BYTES_MIN: u64 = 16 << 20;

/// A download on its way to a path. Dropping it removes what was written, unless that can be resumed.
pub struct Staged {
    tree: Arc<Tree>,
    /// The name in the staging directory, until the file is placed.
    name: Mutex<Option<String>>,
    file: Mutex<Option<Arc<File>>>,
    /// The size that it will have, if that is known.
    size: u64,
    /// How much of that is likely to be holes.
    blank: u64,
    /// Its document, if it is large enough to be resumed.
    doc: Option<DocId>,
    /// Set while a large file is being written, if its disk allows.
    direct: Mutex<Option<Arc<DirectWriter>>>,
    /// A file takes one writer at a time, and the kernel makes the others spin.
    writing: Mutex<()>,
    /// Whether it may lie in a bay. One that will trade places with a user's file may not.
    is_new: bool,
    attributes: Attributes,
    /// One that is only to be read has none, and stays private.
    fit: Option<Fit>,
    /// Whether to make it durable by itself, rather than with the whole disk.
    flush: bool,
    old: Option<FileSource>,
    /// If this is recalled, the rest is not worth fetching.
    loan: Option<Arc<Loan>>,
    stamp: OnceLock<Stamp>,
    stays: AtomicBool,
    meter: Meter,
    cause: Cause,
}

impl Staged {
    /// Prepares a download that `replaces` a file, or none.
    pub fn new(tree: Arc<Tree>, attributes: Attributes, replaces: Option<&Known>) -> Self {
        // Only a swap brings the user's file to this name. A leftover must not pass for that otherwise.
        let may_displace = replaces.filter(|_| tree.can_swap());
        Self {
            name: Mutex::new(Some(tree.staging_name(may_displace))),
            tree,
            file: Mutex::default(),
            size: 0,
            blank: 0,
            doc: None,
            direct: Mutex::default(),
            writing: Mutex::default(),
            is_new: replaces.is_none(),
            attributes,
            fit: None,
            flush: false,
            old: None,
            loan: None,
            stamp: OnceLock::new(),
            stays: false.into(),
            meter: Meter::default(),
            cause: Cause::default(),
        }
    }

    /// Sets whether it flushes itself, a local file to take unchanged chunks from, and its meter.
    pub fn with(mut self, flush: bool, old: Option<FileSource>, meter: Meter) -> Self {
        (self.flush, self.old, self.meter) = (flush, old, meter);
        self
    }

    /// Says what it is of, which lets a large file be written faster, and be resumed.
    pub fn of(mut self, doc: DocId, size: u64, blank: u64) -> Self {
        self.blank = blank;
        (self.doc, self.size) = ((size >= RESUMED_BYTES_MIN).then_some(doc), size);
        if let (Some(doc), Some(name)) = (self.doc, self.name.get_mut()) {
            *name = partial::marked(name, doc);
        }
        self
    }

    /// Says where it is going.
    pub fn fitting(mut self, fit: Fit) -> Self {
        self.fit = Some(fit);
        self
    }

    /// Has the download stop if its path is taken back.
    pub fn under(mut self, loan: Arc<Loan>) -> Self {
        self.loan = Some(loan);
        self
    }

    /// Takes what a large download needs from the disk's free bytes, or fails it before it begins.
    /// Finding out by writing would leave other files and programs no room meanwhile.
    pub fn claim_room(&self, room: &mut u64) {
        let Some(doc) = self.doc else { return };
        match room.checked_sub(self.tree.room_for(doc, self.size, self.blank)) {
            Some(left) => *room = left,
            None => drop(self.cause.note::<()>(Err(SkipReason::DiskFull.into()))),
        }
    }

    /// Stands for a file that was moved out of the folder, and never deletes it.
    pub fn reuse(tree: Arc<Tree>, moved: &Displaced) -> Self {
        let staged = Self::new(tree, moved.stamp.attributes(), None);
        *staged.name.lock() = Some(moved.name.clone());
        staged.stamp.get_or_init(|| moved.stamp);
        staged.abandon();
        staged
    }

    /// Has the file stay in the staging directory if it is not placed.
    pub fn abandon(&self) {
        self.stays.store(true, Relaxed);
    }

    /// Its name in the staging directory.
    pub fn name(&self) -> Option<String> {
        self.name.lock().clone()
    }

    /// The finished file's stamp.
    pub fn stamp(&self) -> Option<Stamp> {
        self.stamp.get().copied()
    }

    /// Why a write failed, if one did.
    pub fn trouble(&self) -> Option<Trouble> {
        self.cause.0.get().cloned()
    }

    /// Moves the finished file to a path that is empty, or holds the file that it `replaces`.
    /// Returns its stamp there, and the file that it pushed out.
    pub fn place(
        &self,
        path: &DocPath,
        replaces: Option<&Known>,
        key: &ContentKey,
    ) -> Result<(Stamp, Option<Displaced>), Trouble> {
        let tree = &self.tree;
        let mut slot = self.name.lock();
        let name = slot.clone().ok_or(Trouble::Changed)?;
        let parent = tree.descend(path.parent().as_ref(), true)?;
        let (ours, theirs) = ((&tree.staging, &*name), (&*parent, path.file_name()));
        let take_free_name = || match give_name(ours, theirs) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                match tree.find(&parent, theirs.1) {
                    Ok(node) if node.kind != Kind::Directory => Err(Trouble::Changed),
                    Ok(_) if tree.remove_folder(path) => Ok(give_name(ours, theirs)?),
                    Ok(_) => Err(SkipReason::InTheWay.into()),
                    Err(_) => Err(SkipReason::NameClash.into()),
                }
            }
            Err(error) if tree.staging.stat(&name).is_ok() => {
                Err(tree.refusal(&parent, path.parent().as_ref(), error))
            }
            named => Ok(named?),
        };
        replaces.map(|old| expect(parent.stat(theirs.1), &old.stamp)).transpose()?;
        let displaced = match replaces {
            None => take_free_name().map(|()| None)?,
            Some(old) if tree.can_swap() && exchange(ours, theirs)? => {
                *slot = None;
                let name = tree.name_after(name, old);
                let checked = tree.check_unused(&name, &old.stamp);
                if let Err(trouble) = checked.and_then(|()| tree.check_bytes(&name, key)) {
                    exchange((&tree.staging, &name), theirs)?;
                    // The user may by now have replaced ours as well, so it too is checked.
                    let stamp = self.stamp().unwrap_or_default();
                    match tree.check_unused(&name, &stamp) {
                        Ok(()) => *slot = Some(name),
                        Err(_) => tree.discard(&Displaced { name, path: path.clone(), stamp }),
                    }
                    return Err(trouble);
                }
                Some(Displaced { name, path: path.clone(), stamp: old.stamp })
            }
            // The path is empty for a moment. A rename over it would destroy a save of that moment.
            Some(old) => {
                let displaced = tree.displace(path, old, key)?;
                if let Err(trouble) = take_free_name() {
                    if tree.put_back(&displaced).is_err() {
                        tree.discard(&displaced);
                    }
                    return Err(trouble);
                }
                Some(displaced)
            }
        };
        *slot = None;
        Ok((parent.stat(theirs.1).map(Stamp::from).unwrap_or_default(), displaced))
    }

    fn open(&self) -> Result<Arc<File>, Trouble> {
        if self.loan.as_ref().is_some_and(|loan| loan.is_recalled()) {
            return Err(Trouble::Changed);
        }
        let mut file = self.file.lock();
        if let Some(file) = &*file {
            return Ok(file.clone());
        }
        let mut slot = self.name.lock();
        let name = slot.as_mut().ok_or(Trouble::Changed)?;
        let opened = if self.stamp.get().is_some() {
            self.tree.staging.open_file(name)?
        } else {
            let in_bay = self.is_new && !self.flush && self.doc.is_none();
            let created = self.tree.create_staged(name, in_bay)?;
            // A disk may keep the blocks that it found before it ran out.
            self.write_directly(name, &created).inspect_err(|_| drop(created.set_len(0)))?;
            created
        };
        Ok(file.insert(opened.into()).clone())
    }

    fn write_directly(&self, name: &str, file: &File) -> io::Result<()> {
        // That allots all of the file's room beforehand.
        if self.size < DIRECT_FILE_BYTES_MIN || self.blank > 0 {
            return Ok(());
        }
        match self.tree.staging.open_direct(name, self.size) {
            Ok(it) => *self.direct.lock() = Some(DirectWriter::new(file.try_clone()?, it).into()),
            Err(error)
                if [ErrorKind::StorageFull, ErrorKind::QuotaExceeded].contains(&error.kind()) =>
            {
                return Err(error);
            }
            Err(_) => {}
        }
        Ok(())
    }

    /// Writes all but the long runs of zeros, if the disk can do without those.
    fn write_sparsely(&self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut done = 0;
        // The last byte gives the file its size.
        let is_last = offset + bytes.len() as u64 >= self.size;
        for hole in holes(offset, &bytes[..bytes.len().saturating_sub(is_last.into())]) {
            if files::punch_hole(file, offset + hole.start as u64, hole.len() as u64).is_ok() {
                self.write(file, offset + done as u64, &bytes[done..hole.start])?;
                done = hole.end;
            }
        }
        self.write(file, offset + done as u64, &bytes[done..])
    }

    fn write(&self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let direct = self.direct.lock().clone();
        if let Some(direct) = direct {
            return direct.write_at(offset, bytes);
        }
        let turn = self.writing.lock();
        files::write_at(file, offset, bytes)?;
        drop(turn);
        if bytes.len() >= EARLY_FLUSH_BYTES_MIN {
            files::start_flush(file, offset, bytes.len());
        }
        Ok(())
    }

    fn close(&self) {
        self.file.lock().take();
        self.direct.lock().take();
        self.old.as_ref().map(FileSource::close);
    }
}

impl Sink for Staged {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.meter.add(bytes.len());
        let written = self.open().and_then(|file| Ok(self.write_sparsely(&file, offset, bytes)?));
        self.cause.note(written).inspect_err(|_| self.close())
    }

    fn read_old_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.old.as_ref().ok_or(ErrorKind::Unsupported)?.read_at(offset, buffer)
    }

    fn is_wanted(&self) -> bool {
        !self.loan.as_ref().is_some_and(|loan| loan.is_recalled())
    }

    fn resume(&self) -> bool {
        let mut file = self.file.lock();
        let Some((doc, name)) = self.doc.zip(self.name.lock().clone()) else { return false };
        *file = self.tree.resume_partial(doc, &name, self.size).map(Arc::new);
        // It can be written through the page cache all the same.
        file.as_ref().map(|file| self.write_directly(&name, file)).is_some()
    }

    fn read_left_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let file = self.file.lock().clone().ok_or(ErrorKind::NotFound)?;
        files::read_at(&file, offset, buffer)
    }

    fn finish(&self) -> io::Result<()> {
        let finished = self.open().and_then(|file| {
            self.direct.lock().take().map(|direct| direct.finish()).transpose()?;
            set_time(&file, self.attributes);
            if let Some(fit) = &self.fit {
                self.tree.fit(&file, fit, self.attributes.mode)?;
            }
            if self.flush {
                files::flush(&file)?;
            }
            let stamp = Node::of(&file)?.into();
            self.stamp.get_or_init(|| stamp);
            Ok(())
        });
        self.close();
        self.cause.note(finished)
    }
}

/// A finished download can be saved again as a new version.
impl Source for Staged {
    fn size(&self) -> u64 {
        self.stamp().map_or(0, |stamp| stamp.size)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        files::read_at(&*self.cause.note(self.open())?, offset, buffer)
    }

    fn finish(&self) -> io::Result<()> {
        self.close();
        Ok(())
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        let Some(name) = self.name.get_mut().take().filter(|_| !self.stays.load(Relaxed)) else {
            return;
        };
        let is_wanted = self.loan.as_ref().is_none_or(|loan| loan.fate() != Some(Fate::Unwanted));
        // What has filled the disk must not stay on it.
        match self.doc.filter(|_| is_wanted && !matches!(self.trouble(), Some(Trouble::Skip(_)))) {
            Some(doc) => {
                let _ = self.direct.get_mut().take().map(|direct| direct.finish());
                self.tree.keep_partial(&name, doc);
            }
            None => drop(self.tree.staging.remove_file(&name)),
        }
    }
}
