//! Answers the kernel's requests. One that needs a store goes to a task, so that it holds up no other.

use std::{
    borrow::Cow,
    collections::HashMap,
    ffi::OsStr,
    io::{self, IoSlice},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use cranny_format::{DocPath, limits::PATH_PART_BYTES_MAX};
use cranny_platform::directory::{as_text, stood_for};
use fuser::*;
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use crate::{
    error::{Error, Result, errno},
    programs::Program,
    spool::Body,
    tree::{Access, Changes, Ino, Stat, Tree},
    volume::{Found, Volume},
};

/// How long the kernel may go by a name or a size. Opening a file always finds its newest version.
const TTL: Duration = Duration::from_secs(1);

/// What programs are told to read and write at once.
const IO_BYTES: u32 = 128 << 10;

/// Reads that wait for a store must not use up the kernel's allowance for those that do not.
const BACKGROUND_REQUESTS_MAX: u16 = 256;

/// The way from the kernel to a volume. A file system that is still in use outlives its unmounting,
/// and must then hold no key.
pub struct Gate {
    pub volume: RwLock<Option<Arc<Volume>>>,
    /// Once set, nothing waits for a store.
    pub is_closing: watch::Sender<bool>,
}

pub struct Requests {
    gate: Arc<Gate>,
    /// What each open directory held when it was last read from its start.
    listings: Mutex<HashMap<u64, Arc<[DocPath]>>>,
    handles: AtomicU64,
}

/// Replies with the error, and returns.
macro_rules! or_reply {
    ($reply:ident, $result:expr) => {
        match $result {
            Ok(value) => value,
            Err(error) => return $reply.error(Error::from(error).into()),
        }
    };
}

impl Requests {
    pub fn new(gate: Arc<Gate>) -> Self {
        Self { gate, listings: Mutex::default(), handles: AtomicU64::default() }
    }

    fn volume(&self) -> Result<Arc<Volume>> {
        let volume = self.gate.volume.read().clone().ok_or(cranny_engine::Error::Closed)?;
        volume.space.check_running()?;
        Ok(volume)
    }

    /// The same, for a request which shows that the user is there.
    fn attended(&self) -> Result<Arc<Volume>> {
        self.volume().inspect(|volume| volume.space.attend())
    }

    fn tree<T>(&self, act: impl FnOnce(&mut Tree) -> Result<T>) -> Result<T> {
        act(&mut self.volume()?.tree.lock())
    }

    fn later<T>(
        &self,
        volume: &Volume,
        work: impl Future<Output = Result<T>> + Send + 'static,
        reply: impl FnOnce(Result<T>) + Send + 'static,
    ) {
        let mut is_closing = self.gate.is_closing.subscribe();
        volume.runtime.spawn(Box::pin(async move {
            reply(tokio::select! {
                biased;
                _ = is_closing.wait_for(|it| *it) => Err(cranny_engine::Error::Closed.into()),
                done = work => done,
            });
        }));
    }

    /// Makes a change once its file is in the spool.
    fn edit_later<T: Send + 'static>(
        &self,
        (volume, ino): (Arc<Volume>, Ino),
        edit: impl Fn(&mut Tree) -> Result<T> + Clone + Send + 'static,
        reply: impl FnOnce(Result<T>) + Send + 'static,
    ) {
        let owner = volume.clone();
        let work = async move {
            loop {
                volume.copy_into_spool(ino).await?;
                let edit = edit.clone();
                match volume.offload(move |volume| edit(&mut volume.tree.lock())).await {
                    Err(Error::NeedsBody) => {}
                    done => return done,
                }
            }
        };
        self.later(&owner, work, reply);
    }

    fn sync(&self, ino: Ino) -> Result<()> {
        self.tree(|tree| tree.flush(ino))?;
        self.volume()?.spool.commit()?;
        self.tree(|tree| {
            tree.node(ino)?.file.iter().flat_map(|it| &it.body).try_for_each(Body::check_whole)
        })
    }
}

fn done(reply: ReplyEmpty, result: Result<()>) {
    or_reply!(reply, result);
    reply.ok();
}

fn send(reply: ReplyData, parts: Result<Vec<Bytes>>) {
    let parts = or_reply!(reply, parts);
    reply.data_vectored(&Vec::from_iter(parts.iter().map(|part| IoSlice::new(part))));
}

fn describe(reply: ReplyAttr, stat: Result<Stat>) {
    let stat = or_reply!(reply, stat);
    reply.attr(&TTL, &stat.into());
}

fn introduce(reply: ReplyEntry, stat: Result<Stat>) {
    let stat = or_reply!(reply, stat);
    reply.entry(&TTL, &stat.into(), Generation(0));
}

/// A name as the space has it. One with a character that stands for a stray byte is another file's there.
fn text_of(name: &OsStr) -> Result<Cow<'_, str>> {
    let text = as_text(name);
    if name_of(&text) == name { Ok(text) } else { Err(errno(libc::EILSEQ)) }
}

fn name_of(text: &str) -> Cow<'_, OsStr> {
    stood_for(text).map_or(Cow::Borrowed(text.as_ref()), Cow::Owned)
}

fn writes(flags: OpenFlags) -> bool {
    flags.acc_mode() != OpenAccMode::O_RDONLY
}

fn access(flags: OpenFlags) -> Access {
    let empties = flags.0 & libc::O_TRUNC != 0;
    Access { reads: flags.acc_mode() != OpenAccMode::O_WRONLY, writes: writes(flags), empties }
}

fn nanoseconds(time: TimeOrNow) -> i64 {
    let time = if let TimeOrNow::SpecificTime(time) = time { time } else { SystemTime::now() };
    let length = |span: Duration| i64::try_from(span.as_nanos()).unwrap_or(i64::MAX);
    time.duration_since(UNIX_EPOCH).map_or_else(|before| -length(before.duration()), length)
}

impl From<Stat> for FileAttr {
    fn from(Stat { ino, size, attributes, changed_ns, is_removed }: Stat) -> Self {
        static OWNER: std::sync::LazyLock<(u32, u32)> = std::sync::LazyLock::new(|| {
            (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw())
        });
        let [time, changed] = [attributes.modified_ns, changed_ns].map(|ns| {
            let span = Duration::from_nanos(ns.unsigned_abs());
            if ns < 0 { UNIX_EPOCH - span } else { UNIX_EPOCH + span }
        });
        Self {
            ino: INodeNo(ino),
            size: size.unwrap_or(0),
            blocks: size.unwrap_or(0).div_ceil(512),
            atime: time,
            mtime: time,
            ctime: changed,
            crtime: time,
            kind: if size.is_some() { FileType::RegularFile } else { FileType::Directory },
            perm: attributes.mode,
            nlink: (!is_removed).into(),
            uid: OWNER.0,
            gid: OWNER.1,
            rdev: 0,
            blksize: IO_BYTES,
            flags: 0,
        }
    }
}

impl Filesystem for Requests {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // With the last, a read of cached pages asks about the file after the TTL, and so fails after a kill.
        let needed = InitFlags::FUSE_ATOMIC_O_TRUNC
            | InitFlags::FUSE_DO_READDIRPLUS
            | InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_AUTO_INVAL_DATA;
        let _ = config.set_max_background(BACKGROUND_REQUESTS_MAX);
        config
            .add_capabilities(needed)
            .map_err(|_| io::Error::other("this kernel's FUSE is too old"))
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        introduce(reply, self.tree(|tree| tree.look_up(parent.0, &text_of(name)?)));
    }

    fn forget(&self, _: &Request, ino: INodeNo, lookups: u64) {
        self.volume().inspect(|volume| volume.tree.lock().forget(ino.0, lookups)).ok();
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        describe(reply, self.tree(|tree| tree.stat(ino.0)));
    }

    fn setattr(
        &self,
        request: &Request,
        ino: INodeNo,
        set: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let (mode, modified_ns) = (set.mode.map(|mode| mode.bits()), set.mtime.map(nanoseconds));
        let changes = Changes { size: set.size, mode, modified_ns };
        let program = handle.map_or_else(|| Program::of_thread(request.pid()), |it| Program(it.0));
        let (volume, edit) = (or_reply!(reply, self.attended()), move |tree: &mut Tree| {
            tree.set(ino.0, program, changes)
        });
        match self.tree(edit) {
            Err(Error::NeedsBody) => {
                self.edit_later((volume, ino.0), edit, |stat| describe(reply, stat))
            }
            stat => describe(reply, stat),
        }
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        introduce(reply, self.tree(|tree| tree.create(parent.0, &text_of(name)?, None)));
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        flags: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let program = Program::of_thread(request.pid());
        let created = self.tree(|tree| {
            let stat = tree.create(parent.0, &text_of(name)?, Some((program, mode.bits())))?;
            tree.open(stat.ino, access(flags), program).map(|_| stat)
        });
        let stat = or_reply!(reply, created);
        reply.created(
            &TTL,
            &stat.into(),
            Generation(0),
            FileHandle(program.0),
            FopenFlags::FOPEN_KEEP_CACHE,
        );
    }

    fn mknod(
        &self,
        _: &Request,
        _: INodeNo,
        _: &OsStr,
        _: FileType,
        _: Mode,
        _: Mode,
        _: u32,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        reply.error(Errno::EPERM);
    }

    fn symlink(
        &self,
        _: &Request,
        _: INodeNo,
        _: &OsStr,
        _: &Path,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        reply.error(Errno::EPERM);
    }

    fn link(&self, _: &Request, _: INodeNo, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
        reply.error(Errno::EPERM);
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let program = Program::of_thread(request.pid());
        done(reply, self.tree(|tree| tree.remove(parent.0, &text_of(name)?, program)));
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.unlink(request, parent, name, reply);
    }

    fn rename(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return reply.error(Errno::EINVAL);
        }
        let (old, new) = (or_reply!(reply, text_of(name)), or_reply!(reply, text_of(new_name)));
        let (from, to) = ((parent.0, &*old), (new_parent.0, &*new));
        or_reply!(reply, self.volume().and_then(|volume| volume.check_rules_stay(from, to)));
        let program = Program::of_thread(request.pid());
        done(reply, self.tree(|tree| tree.rename(from, to, flags.is_empty(), program)));
    }

    fn open(
        &self,
        request: &Request,
        INodeNo(ino): INodeNo,
        flags: OpenFlags,
        _: bool,
        reply: ReplyOpen,
    ) {
        let volume = or_reply!(reply, self.attended());
        let (settings, opener) = (or_reply!(reply, volume.foreign_settings(ino)), volume.clone());
        let (access, program) = (access(flags), Program::of_thread(request.pid()));
        let unfetched = or_reply!(reply, volume.unfetched_pin(ino)).filter(|_| !access.empties);
        let open = move |vetted: Result<()>| {
            let mut tree = opener.tree.lock();
            let may_cache = or_reply!(reply, tree.open(ino, access, program));
            let changes = Changes { size: access.empties.then_some(0), ..Changes::default() };
            let ready = vetted.and_then(|()| tree.set(ino, program, changes));
            or_reply!(
                reply,
                ready.inspect_err(|_| tree.release(ino, access.writes.then_some(program)))
            );
            drop(tree);
            let mut manner = FopenFlags::empty();
            manner.set(FopenFlags::FOPEN_KEEP_CACHE, may_cache);
            manner.set(FopenFlags::FOPEN_NOFLUSH, !access.writes);
            reply.opened(FileHandle(program.0), manner);
        };
        match settings.filter(|_| !access.empties) {
            Some(path) => {
                self.later(&volume.clone(), async move { volume.vet(path, ino).await }, open)
            }
            // If that fails, an earlier version takes the path, and the kernel is told to look again.
            None if let Some(version) = unfetched => {
                let reader = volume.reader.clone();
                self.later(
                    &volume,
                    async move { reader.check_reach(version).await.or(Ok(())) },
                    open,
                )
            }
            None => open(Ok(())),
        }
    }

    fn read(
        &self,
        _: &Request,
        ino: INodeNo,
        FileHandle(program): FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let (volume, range) = (or_reply!(reply, self.attended()), offset..offset + u64::from(size));
        let found = or_reply!(reply, volume.find(ino.0, &range));
        let (reader, asked) = (volume.clone(), range.clone());
        let serve = move |parts: Result<Vec<Bytes>>| {
            let parts = parts.inspect_err(|_| reader.tree.lock().note_unserved(ino.0, offset));
            let note = |parts| {
                reader.tree.lock().note_served(ino.0, Program(program), &asked).map(|()| parts)
            };
            send(reply, parts.and_then(note));
        };
        match &found {
            Found::Bytes(bytes) => return serve(Ok(vec![bytes.clone()])),
            Found::In(stored, pages) if pages.is_empty() => {
                match volume.reader.read_cached(stored, &range) {
                    Err(Error::NeedsBlobs(_)) => {}
                    parts => return serve(parts),
                }
            }
            Found::In(..) => {}
        }
        self.later(&volume, volume.clone().read(found, range), serve);
    }

    fn write(
        &self,
        _: &Request,
        INodeNo(ino): INodeNo,
        handle: FileHandle,
        offset: u64,
        bytes: &[u8],
        flags: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (volume, size) = (or_reply!(reply, self.attended()), bytes.len() as u32);
        let confirm = move |written: Result<()>| {
            or_reply!(reply, written);
            reply.written(size);
        };
        let (program, mut wants_body) = (Program(handle.0), false);
        let written = self.tree(|tree| match tree.write(ino, program, offset, bytes) {
            Err(Error::NeedsBody) if flags.contains(WriteFlags::FUSE_WRITE_CACHE) => {
                tree.keep_pages(ino, program, offset, bytes).map(|are_first| wants_body = are_first)
            }
            written => written,
        });
        if written.is_err() && flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            // The kernel drops the page, and its program may never hear of that.
            let _ = volume.spool.mark_dropped();
        }
        if wants_body {
            // If that fails, the save tries again.
            let copier = volume.clone();
            self.later(&volume, async move { copier.copy_into_spool(ino).await }, drop);
        }
        match written {
            Err(Error::NeedsBody) => {
                let bytes = Bytes::copy_from_slice(bytes);
                self.edit_later(
                    (volume, ino),
                    move |tree| tree.write(ino, program, offset, &bytes),
                    confirm,
                );
            }
            written => confirm(written),
        }
    }

    fn flush(&self, _: &Request, ino: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        done(reply, self.tree(|tree| tree.flush(ino.0)));
    }

    fn release(
        &self,
        _: &Request,
        ino: INodeNo,
        FileHandle(program): FileHandle,
        flags: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        let released = self.tree(|tree| {
            // A mapping may have been written to since the file was closed.
            let flushed = if writes(flags) { tree.flush(ino.0) } else { Ok(()) };
            tree.release(ino.0, writes(flags).then_some(Program(program)));
            flushed
        });
        done(reply, released);
    }

    fn fsync(&self, _: &Request, ino: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        done(reply, self.sync(ino.0));
    }

    fn fsyncdir(&self, _: &Request, ino: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        done(reply, self.sync(ino.0));
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        or_reply!(reply, self.attended());
        reply.opened(FileHandle(self.handles.fetch_add(1, Relaxed)), FopenFlags::empty());
    }

    fn readdirplus(
        &self,
        _: &Request,
        INodeNo(ino): INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectoryPlus,
    ) {
        let listed = self.tree(|tree| {
            let mut listings = self.listings.lock();
            if offset == 0 || !listings.contains_key(&handle.0) {
                listings.insert(handle.0, tree.list(tree.node(ino)?.path.as_ref())?.into());
            }
            for (next, name) in (1..).zip([".", ".."]).skip(offset as usize) {
                let _ = reply.add_without_attr(INodeNo(ino), next, FileType::Directory, name);
            }
            let start = offset.saturating_sub(2);
            let rest = listings[&handle.0].get(start as usize..).unwrap_or_default();
            for (next, path) in (start + 3..).zip(rest) {
                let stat = match tree.look_up(ino, path.file_name()) {
                    Err(Error::Io(error)) if error.kind() == io::ErrorKind::NotFound => continue,
                    stat => FileAttr::from(stat?),
                };
                if reply.add(next, name_of(path.file_name()), &TTL, &stat, Generation(0)) {
                    tree.forget(stat.ino.0, 1);
                    break;
                }
            }
            Ok(())
        });
        or_reply!(reply, listed);
        reply.ok();
    }

    fn releasedir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.listings.lock().remove(&handle.0);
        reply.ok();
    }

    /// What can be written is what the spool's disk has room for.
    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let volume = or_reply!(reply, self.volume());
        let disk = or_reply!(
            reply,
            rustix::fs::statvfs(&volume.home).map_err(|it| errno(it.raw_os_error()))
        );
        let (unit, name_bytes) = (disk.f_frsize as u32, PATH_PART_BYTES_MAX as u32);
        reply.statfs(
            disk.f_blocks,
            disk.f_bfree,
            disk.f_bavail,
            disk.f_files,
            disk.f_ffree,
            unit,
            name_bytes,
            unit,
        );
    }
}
