//! A server's process.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicU32, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};

/// How long a server may take to start on a busy machine.
const START_TIMEOUT: Duration = Duration::from_secs(120);

/// Ports below the system's own range, so that no outgoing connection takes one meanwhile.
const PORTS: std::ops::Range<u32> = 20_000..32_000;

/// A child that is killed when dropped.
pub(crate) struct Process {
    command: Command,
    child: Child,
}

impl Process {
    pub fn start(mut command: Command) -> Result<Self> {
        command.env("AWS_EC2_METADATA_DISABLED", "true");
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        let program = command.get_program().to_owned();
        let child = command.spawn().with_context(|| format!("cannot start {program:?}"))?;
        Ok(Self { command, child })
    }

    /// Repeats `step` until the server is ready enough for it to succeed.
    pub fn wait_for<T, E: Into<anyhow::Error>>(
        &mut self,
        step: impl Fn() -> Result<T, E>,
    ) -> Result<T> {
        let (start, program) = (Instant::now(), self.command.get_program());
        loop {
            if let Some(status) = self.child.try_wait()? {
                bail!("{program:?} ended with {status}");
            }
            match step() {
                Err(_) if start.elapsed() < START_TIMEOUT => {
                    thread::sleep(Duration::from_millis(50))
                }
                outcome => {
                    return outcome
                        .map_err(Into::into)
                        .context(format!("{program:?} did not come up"));
                }
            }
        }
    }

    pub fn kill(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }

    pub fn restart(&mut self) -> Result<()> {
        self.kill();
        self.child = self.command.spawn()?;
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// A loopback address that nothing listens on, for a server that cannot pick its own.
pub(crate) fn free_address() -> Result<SocketAddr> {
    static TAKEN: AtomicU32 = AtomicU32::new(0);
    let mut ports = PORTS.map(|_| {
        let offset = std::process::id().wrapping_mul(101) + TAKEN.fetch_add(1, Ordering::Relaxed);
        (PORTS.start + offset % PORTS.len() as u32) as u16
    });
    let listener = ports.find_map(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok());
    Ok(listener.context("no port is free")?.local_addr()?)
}
