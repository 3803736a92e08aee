//! Attaching a volume to a directory, and taking it off again.

use std::{
    fs::{self, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::Duration,
};

use cranny_engine::Error;
use cranny_format::DocPath;
use cranny_platform::directory::stood_for;
use fuser::{Config, INodeNo, MountOption, Notifier, Session, SessionUnmounter};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::{
    fuse::{Gate, Requests},
    volume::Volume,
};

const FUSE_DEVICE: &str = "/dev/fuse";

/// They only decrypt and copy, and wait for the local disk.
const THREADS: usize = 4;

/// While nothing is mounted there, no editor can save plain text into the directory.
const BARE_MODE: u32 = 0o500;

/// How long the kernel has to hand in its pages. A file may be locked by a write that waits for a store.
const COLLECTING_PATIENCE: Duration = Duration::from_secs(5);

/// Dropping it unmounts, at once even if programs still use the mount. That may block.
pub struct Attachment {
    pub dir: PathBuf,
    /// The file system of the bare directory.
    beneath: (u32, u32),
    gate: Arc<Gate>,
    notifier: Notifier,
    unmounter: SessionUnmounter,
    thread: JoinHandle<io::Result<()>>,
}

pub fn check_fuse() -> Result<(), Error> {
    fs::File::options().read(true).write(true).open(FUSE_DEVICE).map(drop).map_err(|error| {
        Error::Invalid(format!(
            "a mount needs FUSE, and {FUSE_DEVICE} cannot be opened: {error}; install the package \
             fuse3, or give this user or container that device"
        ))
    })
}

/// Takes off what a killed process has left mounted at a directory, and says whether there was any.
pub fn clear_dead(dir: &Path) -> io::Result<bool> {
    if rustix::fs::statvfs(dir).err() != Some(rustix::io::Errno::NOTCONN) {
        return Ok(false);
    }
    let output = cranny_platform::secrets::withhold(&mut Command::new("fusermount3"))
        .args(["-u", "-z", "--"])
        .arg(dir)
        .output();
    let output =
        output.map_err(|error| io::Error::other(format!("cannot run fusermount3: {error}")))?;
    let complaint = || io::Error::other(String::from_utf8_lossy(&output.stderr).trim());
    output.status.success().then_some(true).ok_or_else(complaint)
}

/// Makes a directory ready to be mounted at, or says why it cannot be.
pub fn prepare(dir: &Path) -> Result<(), Error> {
    check_fuse()?;
    let entries =
        clear_dead(dir).and_then(|_| fs::create_dir_all(dir)).and_then(|()| dir.read_dir());
    match entries.map_err(|error| refusal(dir, error))?.next() {
        Some(_) => Err(refusal(dir, "it is not empty; move its files away, or choose another")),
        None => Ok(()),
    }
}

/// It sends no request to a mount: a process that is killed inside one of its own can hang for good.
fn device_of(dir: &Path) -> io::Result<(u32, u32)> {
    let found = statx(CWD, dir, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    Ok((found.stx_dev_major, found.stx_dev_minor))
}

fn refusal(dir: &Path, why: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("cannot mount at {dir:?}: {why}"))
}

impl Attachment {
    pub fn new(volume: Arc<Volume>, dir: &Path) -> Result<Self, Error> {
        prepare(dir)?;
        // A disk that is nearly full has none to spare.
        let _ = volume.spool.fill_reserve();
        Self::attach(volume, dir).map_err(|error| refusal(dir, error))
    }

    fn attach(volume: Arc<Volume>, dir: &Path) -> io::Result<Self> {
        let gate = Arc::new(Gate { volume: Some(volume).into(), is_closing: Default::default() });
        let mut config = Config::default();
        config.n_threads = Some(THREADS);
        config.mount_options = vec![
            MountOption::FSName("cranny".into()),
            MountOption::Subtype("cranny".into()),
            MountOption::DefaultPermissions,
            MountOption::NoAtime,
            MountOption::NoDev,
            MountOption::NoSuid,
        ];
        // fusermount3 lets a user mount only where she may write.
        let (bare, beneath) = (fs::File::open(dir)?, device_of(dir)?);
        bare.set_permissions(Permissions::from_mode(0o700))?;
        let session = Session::new(Requests::new(gate.clone()), dir, &config);
        bare.set_permissions(Permissions::from_mode(BARE_MODE))?;
        let mut session = session?;
        let (notifier, unmounter) = (session.notifier(), session.unmount_callable());
        let thread = thread::Builder::new().name("mount".into()).spawn(|| session.run())?;
        Ok(Self { dir: dir.into(), beneath, gate, notifier, unmounter, thread })
    }

    /// Has the kernel hand in what was written through memory maps. The result waits for that, and gives
    /// the files of which that is not sure.
    pub fn collect_pages(&self, volume: &Volume) -> impl FnOnce() -> Vec<DocPath> + use<> {
        let (files, (sender, receiver)) = (volume.tree.lock().mappable_files(), mpsc::channel());
        let paths = Vec::from_iter(files.iter().map(|(_, path, _)| path.clone()));
        let (dir, notifier) = (self.dir.clone(), self.notifier.clone());
        let collect = move || {
            // Another process asks where it can, since this one would hang for good if it were killed meanwhile.
            let shown = files.iter().filter(|(.., is_shown)| *is_shown).map(|(_, path, _)| {
                dir.join(stood_for(path.as_str()).unwrap_or_else(|| path.as_str().into()))
            });
            let mut sync = Command::new("sync");
            sync.env_clear().envs(std::env::var_os("PATH").map(|it| ("PATH", it)));
            let synced = sync.arg(&dir).args(shown).stdin(Stdio::null()).output();
            let has_synced = synced.is_ok_and(|it| it.status.success());
            let mut left = files.iter().filter(|(.., is_shown)| !(has_synced && *is_shown));
            let _ = sender
                .send(left.all(|(ino, ..)| notifier.inval_inode(INodeNo(*ino), 0, 0).is_ok()));
        };
        if !paths.is_empty() {
            let _ = thread::Builder::new().name("mount".into()).spawn(collect);
        }
        move || {
            if receiver.recv_timeout(COLLECTING_PATIENCE) == Ok(true) { Vec::new() } else { paths }
        }
    }

    /// Whether it has failed, or somebody else has unmounted it. Open files can outlast that.
    pub fn has_ended(&self) -> bool {
        self.thread.is_finished() || device_of(&self.dir).is_ok_and(|it| it == self.beneath)
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        self.gate.is_closing.send_replace(true);
        // It goes by the path, where something else may be mounted by now.
        if !self.has_ended() {
            let _ = self.unmounter.unmount();
        }
        let Some(volume) = self.gate.volume.read().clone() else { return };
        let drop_pages = || {
            let open = volume.tree.lock().open_files();
            open.into_iter().for_each(|ino| drop(self.notifier.inval_inode(INodeNo(ino), 0, 0)));
        };
        // The first time, the kernel hands in what was written through mappings.
        drop_pages();
        self.gate.volume.write().take();
        drop_pages();
        volume.tree.lock().forget_all();
    }
}
