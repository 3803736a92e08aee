//! Child processes that a trace can kill and freeze.

use std::{fs, path::Path, process::Stdio, time::Duration};

use anyhow::{Context, Result};
use cranny_platform::usage;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tokio::{
    io::AsyncWriteExt,
    process::{Child, ChildStdin, ChildStdout, Command},
    sync::mpsc,
};

/// How long SIGSTOP is given to reach every thread.
const STOP_TAKES: Duration = Duration::from_millis(30);

/// A child that ends with the replay.
pub(super) struct Process {
    /// `None` once it is reaped, after which its id may belong to a stranger.
    child: Mutex<Option<Child>>,
    /// How many pauses are in force.
    pauses: Mutex<u32>,
}

/// What a process has used so far.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub cpu_s: f64,
    pub memory_mb: f64,
    pub written_mb: f64,
}

/// Writes what it is sent to a child's input, which closes when the sender is dropped.
pub(super) fn feed(mut input: ChildStdin) -> mpsc::UnboundedSender<String> {
    let (sender, mut lines) = mpsc::unbounded_channel::<String>();
    tokio::spawn(async move {
        while let Some(line) = lines.recv().await
            && input.write_all(line.as_bytes()).await.is_ok()
        {}
    });
    sender
}

impl Process {
    /// Starts `command`, adding its error output to `log`.
    pub fn spawn(command: &mut Command, log: &Path) -> Result<(Self, ChildStdin, ChildStdout)> {
        let log = fs::File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).kill_on_drop(true);
        let mut child = command.spawn().context("cannot start a process")?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).context("no pipes")?;
        Ok((Self { child: Mutex::new(Some(child)), pauses: Mutex::new(0) }, input, output))
    }

    /// Sends SIGKILL, and waits until the process is gone.
    pub async fn kill(&self) {
        let child = self.child.lock().take();
        if let Some(mut child) = child {
            // It fails only if the process has ended already.
            _ = child.kill().await;
        }
    }

    /// Whether [`Self::kill`] was called.
    pub fn was_killed(&self) -> bool {
        self.child.lock().is_none()
    }

    /// Freezes the process until as many calls of [`Self::resume`].
    pub async fn pause(&self) {
        *self.pauses.lock() += 1;
        self.signal(Signal::STOP);
        tokio::time::sleep(STOP_TAKES).await;
    }

    /// Ends one pause.
    pub fn resume(&self) {
        let mut pauses = self.pauses.lock();
        *pauses -= 1;
        if *pauses == 0 {
            self.signal(Signal::CONT);
        }
    }

    /// Its id, while it is this replay's.
    pub fn id(&self) -> Option<u32> {
        self.child.lock().as_ref()?.id()
    }

    /// Its CPU time and resident memory, where the system tells.
    pub fn usage(&self) -> Option<Usage> {
        let used = usage::of(self.id()?)?;
        Some(Usage {
            cpu_s: used.cpu.as_secs_f64(),
            memory_mb: used.resident_bytes as f64 / 1e6,
            written_mb: used.written_bytes as f64 / 1e6,
        })
    }

    /// How many files and sockets it has open, where the system tells.
    pub fn descriptors(&self) -> Option<usize> {
        usage::descriptors(self.id()?)
    }

    fn signal(&self, signal: Signal) {
        let child = self.child.lock();
        if let Some(id) = child.as_ref().and_then(|child| Pid::from_raw(child.id()? as i32)) {
            _ = kill_process(id, signal);
        }
    }
}
