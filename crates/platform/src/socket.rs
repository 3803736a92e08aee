//! The private socket over which commands reach the process that holds a home directory.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use tokio::net::UnixListener;
pub use tokio::net::UnixStream as Stream;

/// The socket's name in the home directory.
const SOCKET: &str = "socket";

/// The shortest limit on a socket's path among Unix systems.
const SOCKET_PATH_BYTES_MAX: usize = 103;

/// How often a listener sees to it that its socket is there.
const MEND_EVERY: Duration = Duration::from_secs(1);

/// Where other commands reach the process that holds a home. Dropping it turns later ones away.
pub struct Listener {
    home: PathBuf,
    /// The socket in the home, unless the disk is full or has no sockets.
    named: Option<UnixListener>,
    /// One that needs no disk, where the system has such.
    spare: Option<UnixListener>,
}

impl Listener {
    /// Listens for other commands. The caller holds the home, so any socket there is a dead process's.
    pub fn new(home: &Path) -> Self {
        let spare = spare_name(home).and_then(|name| UnixListener::bind(name).ok());
        Self { home: home.to_owned(), named: bind(home).ok(), spare }
    }

    /// The next command's connection. Meanwhile it makes the socket anew if that is missing.
    pub async fn accept(&mut self) -> io::Result<Stream> {
        let next = async |listener: &Option<UnixListener>| match listener {
            Some(listener) => listener.accept().await.map(|(stream, _)| stream),
            None => std::future::pending().await,
        };
        loop {
            tokio::select! {
                accepted = next(&self.named) => return accepted,
                accepted = next(&self.spare) => return accepted,
                () = tokio::time::sleep(MEND_EVERY) => {}
            }
            if self.named.is_none() || !self.home.join(SOCKET).exists() {
                self.named = bind(&self.home).ok();
            }
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        let _ = fs::remove_file(self.home.join(SOCKET));
    }
}

fn bind(home: &Path) -> io::Result<UnixListener> {
    // If it is there and cannot be removed, binding says so.
    let _ = fs::remove_file(home.join(SOCKET));
    let (path, _dir) = socket_path(home)?;
    UnixListener::bind(path)
}

/// A name in Linux's abstract namespace. Any user may take it, so both ends check each other.
fn spare_name(home: &Path) -> Option<String> {
    let dir = fs::metadata(home).ok()?;
    let born = dir.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    Some(format!("\0cranny-{}-{}-{}", dir.dev(), dir.ino(), born.unwrap_or_default().as_nanos()))
}

/// Reaches the process that holds a home.
pub async fn connect(home: &Path) -> io::Result<Stream> {
    let (path, _dir) = socket_path(home)?;
    let stream = match (Stream::connect(path).await, spare_name(home)) {
        (Err(error), Some(spare)) => {
            return Stream::connect(spare).await.ok().filter(is_trusted).ok_or(error);
        }
        (stream, _) => stream?,
    };
    is_trusted(&stream).then_some(stream).ok_or(io::ErrorKind::PermissionDenied.into())
}

/// Whether the other end belongs to this user or to the superuser.
pub fn is_trusted(stream: &Stream) -> bool {
    let me = rustix::process::geteuid().as_raw();
    stream.peer_cred().is_ok_and(|peer| peer.uid() == me || peer.uid() == 0)
}

/// A short enough path to the socket, valid while the directory returned with it is open.
fn socket_path(home: &Path) -> io::Result<(PathBuf, File)> {
    let (path, dir) = (home.join(SOCKET), File::open(home)?);
    if path.as_os_str().len() <= SOCKET_PATH_BYTES_MAX {
        return Ok((path, dir));
    }
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(&dir);
    Ok((format!("/proc/self/fd/{descriptor}/{SOCKET}").into(), dir))
}
