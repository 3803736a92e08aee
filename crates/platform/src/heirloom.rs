//! A small secret for the program that [replaces](crate::process::restart) this one.
//!
//! It waits in a pipe, so it is in no file, argument or environment variable.

#![allow(unsafe_code)]

use std::{
    env,
    io::{self, PipeReader, Read, Write},
    os::fd::{AsRawFd, FromRawFd, RawFd},
    process::{self, Command},
    sync::LazyLock,
};

use parking_lot::Mutex;
use rustix::io::{FdFlags, fcntl_setfd};

/// The id of the process that has the pipe, and its descriptor there.
const VARIABLE: &str = "_CRANNY_HEIRLOOM";

static PIPE: LazyLock<Mutex<Option<PipeReader>>> = LazyLock::new(|| Mutex::new(inherited()));

fn inherited() -> Option<PipeReader> {
    let named = env::var(VARIABLE).ok()?;
    let fd: RawFd = named.strip_prefix(&format!("{}:", process::id()))?.parse().ok()?;
    // SAFETY: it is given no pointer, and fails on a descriptor that is not open.
    let is_open = unsafe { libc::fcntl(fd, libc::F_SETFD, libc::FD_CLOEXEC) } == 0;
    // SAFETY: this process's last program left it open for this call alone, which is made once.
    is_open.then(|| unsafe { PipeReader::from_raw_fd(fd) })
}

/// Keeps what this program has inherited from its children. Call it before starting any.
pub fn claim() {
    LazyLock::force(&PIPE);
}

/// Sets a secret aside.
pub fn leave(secret: &[u8; 32]) -> io::Result<()> {
    let (reader, mut writer) = io::pipe()?;
    writer.write_all(secret)?;
    *PIPE.lock() = Some(reader);
    Ok(())
}

/// Sets aside the secret that another process has sent, if it has. The caller must be about to restart.
pub(crate) fn receive(from: &mut impl Read) {
    let mut secret = [0; 32];
    if from.read_exact(&mut secret).is_ok() {
        let _ = leave(&secret);
    }
}

/// The descriptor of the pipe, if there is one.
pub(crate) fn descriptor() -> Option<RawFd> {
    PIPE.lock().as_ref().map(AsRawFd::as_raw_fd)
}

/// What was set aside or inherited. Dropping it destroys it.
pub fn take() -> Option<PipeReader> {
    PIPE.lock().take()
}

/// Gives that to a command that is about to replace this process.
pub fn pass_on(next: &mut Command) -> &mut Command {
    match PIPE.lock().as_ref().filter(|pipe| fcntl_setfd(pipe, FdFlags::empty()).is_ok()) {
        Some(pipe) => next.env(VARIABLE, format!("{}:{}", process::id(), pipe.as_raw_fd())),
        None => next.env_remove(VARIABLE),
    }
}
