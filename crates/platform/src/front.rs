//! Letting a command end for whoever started it while its process goes on.
//!
//! The process splits in two. The *front* keeps the process id, passes signals on and waits. The other
//! does the work, and dies with the front until it has [released](release) it.

#![allow(unsafe_code)]

use std::{
    fs::{self, File},
    io::{self, Write},
    os::{
        fd::{AsRawFd, RawFd},
        unix::net::UnixStream,
    },
    process::exit,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use rustix::process::{Pid, Signal, WaitOptions, getpid, getppid, kill_process, setsid, waitpid};
use tokio::signal::unix::{SignalKind, signal};

use crate::heirloom;

/// The one byte that the front is sent is an exit status, or this. The [heirloom] may follow this.
const RESTART: u8 = u8::MAX;

/// The working process's side.
struct Line {
    front: UnixStream,
    /// What the program was started with. Its caller may wait for any of them to close.
    inherited: Vec<RawFd>,
    is_released: AtomicBool,
}

static LINE: OnceLock<Line> = OnceLock::new();

/// Which process [`split`] has returned in.
#[derive(PartialEq, Eq)]
pub enum Side {
    /// The one that does the work.
    Worker,
    /// The front, whose worker has [asked](ask_for_restart) it to start the program again.
    Restart,
}

/// Splits this process, unless it has started a thread or the system refuses. The front ends as its
/// worker does, or when that releases it.
pub fn split() -> io::Result<Side> {
    if numbers_in("/proc/self/task").len() != 1 {
        return Ok(Side::Worker);
    }
    let mut inherited = numbers_in("/proc/self/fd");
    inherited.retain(|fd| fs::symlink_metadata(format!("/proc/self/fd/{fd}")).is_ok());
    inherited.retain(|fd| Some(*fd) != heirloom::descriptor());
    let ((front, mut worker), front_id) = (UnixStream::pair()?, getpid());
    // SAFETY: no handler is set. An inherited `SIG_IGN` would discard the worker's exit status.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
    // SAFETY: there is one thread, so the copy has no lock that is held.
    let Some(child) = Pid::from_raw(match unsafe { libc::fork() } {
        ..0 => return Ok(Side::Worker),
        id => id,
    }) else {
        drop(worker);
        set_death_signal(Some(Signal::KILL))?;
        if getppid() != Some(front_id) {
            exit(1);
        }
        LINE.get_or_init(|| Line { front, inherited, is_released: false.into() });
        return Ok(Side::Worker);
    };
    drop((front, heirloom::take()));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let word = runtime.block_on(hear(worker.try_clone()?, child))?;
    if let Some(status) = word.filter(|word| *word != RESTART) {
        exit(status.into());
    }
    let ended = rustix::io::retry_on_intr(|| waitpid(Some(child), WaitOptions::empty()));
    let ended = ended?.map(|(_, status)| status);
    if word.is_some() {
        // The worker has ended, so all that it sent is there.
        heirloom::receive(&mut worker);
        return Ok(Side::Restart);
    }
    if let Some(signal) = ended.and_then(|status| status.terminating_signal()) {
        // SAFETY: neither call is given a pointer to anything.
        unsafe {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
    exit(ended.and_then(|status| status.exit_status()).unwrap_or(1))
}

/// Whether this process has a front to release.
pub fn is_there() -> bool {
    LINE.get().is_some_and(|line| !line.is_released.load(SeqCst))
}

/// Has the front exit with this status. This process goes on, with no terminal, input or output.
///
/// Only the thread that called [`split`] may call this, since no other can take the death signal back.
pub fn release(status: u8) {
    let Some(line) = LINE.get().filter(|line| !line.is_released.swap(true, SeqCst)) else { return };
    let _ = set_death_signal(None);
    let _ = setsid();
    if let Ok(null) = File::options().read(true).write(true).open("/dev/null") {
        for fd in &line.inherited {
            // SAFETY: nothing in this program owns these descriptors, and each stays open.
            unsafe { libc::dup2(null.as_raw_fd(), *fd) };
        }
    }
    let _ = (&line.front).write_all(&[status]);
}

/// If there is a front, this process ends, and [`split`] returns there.
pub fn ask_for_restart() {
    if let Some(line) = LINE.get().filter(|_| is_there()) {
        let _ = (&line.front).write_all(&[RESTART]);
        let _ = heirloom::take().map(|mut pipe| io::copy(&mut pipe, &mut &line.front));
        exit(0);
    }
}

/// Sets what the kernel sends this process when the front ends. It needs no thread that can run.
fn set_death_signal(signal: Option<Signal>) -> io::Result<()> {
    Ok(rustix::process::set_parent_process_death_signal(signal)?)
}

/// Passes signals on until the worker sends its byte, or ends without.
async fn hear(worker: UnixStream, id: Pid) -> io::Result<Option<u8>> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut resume = signal(SignalKind::from_raw(libc::SIGCONT))?;
    worker.set_nonblocking(true)?;
    let worker = tokio::net::UnixStream::from_std(worker)?;
    let mut word = [0];
    loop {
        let passed = tokio::select! {
            _ = interrupt.recv() => Signal::INT,
            _ = terminate.recv() => Signal::TERM,
            _ = resume.recv() => Signal::CONT,
            ready = worker.readable() => match ready.and_then(|()| worker.try_read(&mut word)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => continue,
                read => return Ok(matches!(read, Ok(1)).then_some(word[0])),
            },
        };
        let _ = kill_process(id, passed);
    }
}

fn numbers_in(directory: &str) -> Vec<i32> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect()
}
