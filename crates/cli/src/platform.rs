//! What the program needs from one particular operating system, beyond [`cranny_device::platform`].

use std::{
    env,
    fs::{self, File},
    io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
};

pub use tokio::net::{UnixListener as Listener, UnixStream as Stream};
use tokio::signal::unix::{SignalKind, signal};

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

/// Finishes when the user or the system asks the program to stop.
pub fn stop_requested() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// The variable that tells a new process to start locked.
pub const START_LOCKED: &str = "CRANNY_START_LOCKED";

/// Replaces this process with a new run of the same command that has never held a key. It returns
/// only if that fails.
pub fn restart_locked() -> io::Error {
    let mut args = env::args_os();
    // After an upgrade, the running program's file is gone and the new one is the one to start.
    let name = args.next().map(PathBuf::from);
    let program = env::current_exe().ok().filter(|path| path.exists()).or(name).unwrap_or_default();
    Command::new(program).args(args).env(START_LOCKED, "1").env_remove("CRANNY_PASSPHRASE").exec()
}
