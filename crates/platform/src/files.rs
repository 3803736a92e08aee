//! Private files and directories, and reading and writing at an offset.

use std::{
    env,
    fs::{self, DirBuilder, File, FileTimes, OpenOptions},
    io::{
        self,
        ErrorKind::{PermissionDenied, Unsupported},
    },
    os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;

use crate::{
    directory::Node,
    quirks::{Act, before, check_room, note_flush},
};

/// Where a device keeps its state unless told otherwise: `$XDG_STATE_HOME/cranny`.
///
/// It is state, not data: a copy restored from a backup is a clone of the device.
pub fn default_home() -> Option<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|dir| dir.is_absolute());
    Some(state.or_else(|| Some(env::home_dir()?.join(".local/state")))?.join("cranny"))
}

/// Creates a directory, if need be, that only this user can enter.
pub fn create_private_dir(dir: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    // One that holds other things may be meant for other people too.
    if fs::metadata(dir)?.permissions().mode() & 0o077 != 0 && dir.read_dir()?.next().is_none() {
        fs::set_permissions(dir, PermissionsExt::from_mode(0o700))?;
    }
    Ok(())
}

/// Like [`create_private_dir`], but one that is there and those above it keep their usual permissions.
pub fn create_private_dir_if_absent(dir: &Path) -> io::Result<()> {
    dir.parent().map(fs::create_dir_all).transpose()?;
    DirBuilder::new().recursive(true).mode(0o700).create(dir)
}

/// Options that create a file that only this user can read.
pub fn private_file() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.write(true).create(true).mode(0o600);
    options
}

/// Makes a directory's creations, renames and removals survive a power loss.
pub fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

/// Fills `bytes` from an offset, whatever other threads do with the file.
pub fn read_at(file: &File, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
    file.read_exact_at(bytes, offset)
}

/// Writes all of `bytes` at an offset, whatever other threads do with the file.
pub fn write_at(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    check_room()?;
    file.write_all_at(bytes, offset)
}

/// Makes part of a file zeros that take no room. It does not lengthen the file.
pub fn punch_hole(file: &File, offset: u64, length: u64) -> io::Result<()> {
    use rustix::fs::{FallocateFlags, fallocate};
    Ok(fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length)?)
}

/// Where an open file is now. For one that has been deleted, nothing is there.
pub fn place_of(file: &File) -> io::Result<PathBuf> {
    fs::read_link(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file)))
}

/// Makes a file's bytes and attributes durable.
pub fn flush(file: &File) -> io::Result<()> {
    note_flush();
    before(Act::Flush, file)?;
    file.sync_all()
}

/// Like [`flush`], for another program's file. One on a disk that has nothing to flush is no error.
pub fn flush_found(file: &File) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, ReadOnlyFilesystem, Unsupported};
    before(Act::Flush, file)?;
    match file.sync_all() {
        Err(error) if matches!(error.kind(), InvalidInput | ReadOnlyFilesystem | Unsupported) => {
            Ok(())
        }
        flushed => flushed,
    }
}

/// Durably replaces the first bytes of a file. That takes no room if it has as many already.
pub fn overwrite(file: &File, bytes: &[u8]) -> io::Result<()> {
    before(Act::Change, file)?;
    file.write_all_at(bytes, 0)?;
    before(Act::Flush, file)?;
    file.sync_data()
}

/// Starts writing part of a file to disk without waiting, so that a later flush has little to do.
#[allow(unsafe_code, reason = "no safe binding has this call")]
pub fn start_flush(file: &File, offset: u64, length: usize) {
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(file);
    // SAFETY: the call takes no pointer, and the descriptor is open while it is borrowed.
    unsafe {
        libc::sync_file_range(descriptor, offset as _, length as _, libc::SYNC_FILE_RANGE_WRITE);
    }
}

/// Whether a file's disk keeps permissions. It changes the file's for a moment.
pub fn keeps_modes(probe: &File) -> io::Result<bool> {
    static TURN: Mutex<()> = Mutex::new(());
    let (_turn, old) = (TURN.lock(), probe.metadata()?.permissions());
    match probe.set_permissions(PermissionsExt::from_mode((old.mode() ^ 0o100) & 0o777)) {
        Err(error) if matches!(error.kind(), PermissionDenied | Unsupported) => return Ok(false),
        set => set?,
    }
    let is_kept = probe.metadata()?.permissions() != old;
    probe.set_permissions(old).map(|()| is_kept)
}

/// Whether a file's disk keeps a time of change besides that of modification. It backdates the file.
pub fn keeps_change_times(probe: &File) -> io::Result<bool> {
    const LONG_AGO: Duration = Duration::from_secs(1_000_000_000);
    let is_old = |time_ns: i64| i128::from(time_ns) < (LONG_AGO * 11 / 10).as_nanos() as i128;
    if !is_old(Node::of(probe)?.modified_ns) {
        set_modified(probe, SystemTime::UNIX_EPOCH + LONG_AGO)?;
    }
    Node::of(probe).map(|node| node.changed_ns != node.modified_ns)
}

/// Sets a file's time of modification. Some FUSE drivers pass over that unless it comes with the other.
pub fn set_modified(file: &File, time: SystemTime) -> io::Result<()> {
    file.set_times(FileTimes::new().set_accessed(SystemTime::now()).set_modified(time))
}

/// Sets a file's nine permission bits.
pub fn set_mode(file: &File, mode: u16) -> io::Result<()> {
    before(Act::Change, file)?;
    file.set_permissions(PermissionsExt::from_mode(u32::from(mode) & 0o777))
}
