//! Objects as files in a directory, replaced atomically and durably. Every call may block.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, chown},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;

/// The folder of unfinished puts. No key may start with a dot, so no key can name it.
const SCRATCH: &str = ".cranny-tmp";

/// Objects up to this size are read as soon as they are opened, which frees the descriptor.
const EAGER_BYTES_MAX: u64 = 64 << 10;

/// A directory of objects. A key is a relative path that the caller has checked.
///
/// While the directory itself is missing, every call fails. So it does once a disk that was mounted there is gone.
pub(crate) struct Directory {
    root: PathBuf,
    flushers: Mutex<HashMap<PathBuf, Arc<Flusher>>>,
    /// Names change one at a time. The kernel would make them, but its waiters spin.
    naming: Mutex<()>,
    /// Whether a disk has been seen mounted on the root.
    was_mounted: AtomicBool,
}

/// One state of an object. It stays readable after the name is replaced or removed.
#[derive(Clone)]
pub(crate) enum Object {
    Small(Bytes),
    Large(Arc<File>, u64),
}

/// Durable bytes that have no name yet. Dropping them removes them.
pub(crate) struct Staged(Option<PathBuf>);

/// Lets concurrent changes to one folder share a sync.
#[derive(Default)]
struct Flusher {
    requested: AtomicU64,
    covered: Mutex<u64>,
}

impl Directory {
    pub fn new(root: PathBuf) -> Self {
        Self { root, flushers: Mutex::default(), naming: Mutex::new(()), was_mounted: false.into() }
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn open(&self, key: &str) -> io::Result<Option<Object>> {
        let file = match File::open(self.root.join(key)) {
            Err(error) if is_absence(&error) => return self.require_root().map(|()| None),
            file => file?,
        };
        let metadata = file.metadata()?;
        if !metadata.is_file() {
            return Ok(None);
        }
        let object = Object::Large(Arc::new(file), metadata.len());
        let is_small = metadata.len() <= EAGER_BYTES_MAX;
        Ok(Some(if is_small { Object::Small(object.read()?) } else { object }))
    }

    pub fn put(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        self.place(self.stage(bytes)?, key)?;
        self.flush(key)
    }

    /// Writes the bytes of a put. It fails if the root is gone, as when a drive is unmounted.
    pub fn stage(&self, bytes: &[u8]) -> io::Result<Staged> {
        self.require_root()?;
        let scratch = self.root.join(SCRATCH);
        let path = scratch.join(format!("{:032x}", rand::random::<u128>()));
        let turn = self.naming.lock();
        let mut file = match File::create_new(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.make_folder(&scratch)?;
                File::create_new(&path)?
            }
            file => file?,
        };
        drop(turn);
        let staged = Staged(Some(path));
        file.write_all(bytes)?;
        file.sync_data()?;
        // If the disk was away in between and is back, these bytes cannot be found to get their name.
        self.require_root()?;
        Ok(staged)
    }

    /// Gives staged bytes their name. The name is durable after [`Self::flush`].
    pub fn place(&self, staged: Staged, key: &str) -> io::Result<()> {
        self.place_if(staged, key, || true).map(drop)
    }

    /// Does as [`Self::place`] if `may` still holds when its turn comes, or gives the bytes back.
    pub fn place_if(
        &self,
        mut staged: Staged,
        key: &str,
        may: impl FnOnce() -> bool,
    ) -> io::Result<Option<Staged>> {
        let from = staged.0.as_ref().expect("staged bytes are placed once");
        let to = self.root.join(key);
        let _turn = self.naming.lock();
        if !may() {
            return Ok(Some(staged));
        }
        match fs::rename(from, &to) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.make_folder(&self.folder_of(key))?;
                fs::rename(from, &to)?;
            }
            renamed => renamed?,
        }
        staged.0 = None;
        Ok(None)
    }

    /// Removes a name, and says whether it was there. This is durable after [`Self::flush`].
    pub fn remove(&self, key: &str) -> io::Result<bool> {
        let path = self.root.join(key);
        // While the file is open its blocks are not freed, which keeps that work out of the turn.
        let _open = File::open(&path);
        let _turn = self.naming.lock();
        match fs::remove_file(path) {
            Err(error) if is_absence(&error) => self.require_root().map(|()| false),
            removed => removed.map(|()| true),
        }
    }

    /// Makes every finished change beside `key` survive a power loss.
    pub fn flush(&self, key: &str) -> io::Result<()> {
        let folder = self.folder_of(key);
        if !folder.is_dir() {
            return self.require_root();
        }
        let flusher = self.flushers.lock().entry(folder.clone()).or_default().clone();
        let ticket = flusher.requested.fetch_add(1, Ordering::SeqCst) + 1;
        let mut covered = flusher.covered.lock();
        if *covered < ticket {
            // Only changes made before the sync starts are covered by it.
            let through = flusher.requested.load(Ordering::SeqCst);
            File::open(folder)?.sync_all()?;
            *covered = through;
        }
        Ok(())
    }

    /// Removes what crashed puts left behind at least `age` ago, and mends the mode of their folder.
    pub fn sweep(&self, age: Duration) {
        self.open_up(&self.root.join(SCRATCH));
        for entry in fs::read_dir(self.root.join(SCRATCH)).into_iter().flatten().flatten() {
            let modified = entry.metadata().and_then(|metadata| metadata.modified());
            if modified.is_ok_and(|time| time.elapsed().is_ok_and(|elapsed| elapsed >= age)) {
                let _ = fs::remove_file(entry.path());
            }
        }
    }

    /// Everything is absent from a drive that is not mounted, and that proves nothing.
    fn require_root(&self) -> io::Result<()> {
        let device = fs::metadata(self.root.join("."))?.dev();
        match fs::metadata(self.root.join("..")).map(|parent| parent.dev() != device) {
            Ok(true) => self.was_mounted.store(true, Ordering::Relaxed),
            Ok(false) if self.was_mounted.load(Ordering::Relaxed) => {
                let why = "its drive is not mounted; if its files now lie on another disk, restart Cranny";
                return Err(io::Error::new(ErrorKind::NotFound, why));
            }
            _ => {}
        }
        Ok(())
    }

    fn folder_of(&self, key: &str) -> PathBuf {
        self.root.join(key.rsplit_once('/').map_or("", |(folder, _)| folder))
    }

    /// Durably makes a folder below the root, but never the root itself.
    fn make_folder(&self, folder: &Path) -> io::Result<()> {
        let Some(parent) = folder.parent().filter(|_| folder != self.root) else { return Ok(()) };
        self.make_folder(parent)?;
        match fs::create_dir(folder) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => {
                self.open_up(folder);
                File::open(parent)?.sync_all()
            }
        }
    }

    /// Lets the accounts that share the root write to a folder too, whatever this one's umask is. Only
    /// the folder's owner can, and some file systems have no modes.
    fn open_up(&self, folder: &Path) {
        let (Ok(root), Ok(own)) = (fs::metadata(&self.root), fs::symlink_metadata(folder)) else {
            return;
        };
        if own.is_dir() && root.mode() & 0o022 & !own.mode() != 0 {
            let is_groups = chown(folder, None, Some(root.gid())).is_ok();
            let mode = root.mode() & if is_groups { 0o3777 } else { 0o1707 };
            let _ = fs::set_permissions(folder, fs::Permissions::from_mode(own.mode() | mode));
        }
    }
}

impl Object {
    pub fn len(&self) -> u64 {
        match self {
            Self::Small(bytes) => bytes.len() as u64,
            Self::Large(_, len) => *len,
        }
    }

    pub fn read(&self) -> io::Result<Bytes> {
        match self {
            Self::Small(bytes) => Ok(bytes.clone()),
            Self::Large(file, len) => {
                let mut bytes = vec![0; *len as usize];
                cranny_platform::files::read_at(file, 0, &mut bytes)?;
                Ok(bytes.into())
            }
        }
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        if let Some(path) = &self.0 {
            let _ = fs::remove_file(path);
        }
    }
}

/// Runs disk work off the async threads.
pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

/// Whether an error means that the disk has no room.
pub(crate) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}
