//! The private socket over which commands reach the process that holds a home directory.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

pub use tokio::net::{UnixListener as Listener, UnixStream as Stream};

/// The socket's name in the home directory.
const SOCKET: &str = "socket";

/// The shortest limit on a socket's path among Unix systems.
const SOCKET_PATH_BYTES_MAX: usize = 103;

/// Listens for other commands. The caller holds the home, so any socket there is a dead process's.
pub fn listen(home: &Path) -> io::Result<Listener> {
    stop_listening(home);
    let (path, _dir) = socket_path(home)?;
    Listener::bind(path)
}

/// Turns later commands away.
pub fn stop_listening(home: &Path) {
    // If it is there and cannot be removed, binding says so.
    let _ = fs::remove_file(home.join(SOCKET));
}

/// Reaches the process that holds a home.
pub async fn connect(home: &Path) -> io::Result<Stream> {
    let (path, _dir) = socket_path(home)?;
    let stream = Stream::connect(path).await?;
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
    if path.as_os_str().len() <= SOCKET_PATH_BYTES_MAX || !cfg!(target_os = "linux") {
        return Ok((path, dir));
    }
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(&dir);
    Ok((format!("/proc/self/fd/{descriptor}/{SOCKET}").into(), dir))
}
