//! The store processes of a replay.

use std::{
    convert::Infallible,
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use cranny_store::server::{Faults, Trouble};
use parking_lot::Mutex;
use serde_json::json;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
    sync::mpsc::UnboundedSender,
    task::spawn_blocking,
};

use super::{
    process::{Process, feed},
    rig::Rig,
};
use crate::{
    record::Fact,
    trace::{HOMES, Setup, StoreNo},
};

/// Home stores answer every device, so they get more threads than the rest.
const HOME_THREADS: u32 = 4;

/// A store process, which keeps its address and disk when it is started again.
pub(crate) struct Store {
    program: PathBuf,
    dir: PathBuf,
    threads: u32,
    /// How the trace has it behave, troubles apart.
    usual: Faults,
    faults: Mutex<Faults>,
    address: Mutex<SocketAddr>,
    /// The store ends when its input closes.
    running: Mutex<Option<(Arc<Process>, UnboundedSender<String>)>>,
}

impl Rig {
    /// Records the home stores' connections each second.
    pub(super) async fn count_connections(&self) -> Infallible {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            for (store, home) in (0..HOMES).zip(&self.stores) {
                let Some(process) = home.process() else { continue };
                if let Ok(Some(count)) = spawn_blocking(move || process.descriptors()).await {
                    self.record.add(Fact::Connections { store, count: count as u64 });
                }
            }
        }
    }
}

impl Store {
    /// Describes store `number`, which keeps its objects and its log under `root`.
    pub fn new(program: &Path, root: &Path, number: StoreNo, setup: &Setup) -> Self {
        let [median, tail] = setup.latency_ms.map(|ms| Duration::from_secs_f64(ms / 1e3));
        let usual = Faults::default();
        let faults = Faults {
            latency: median,
            latency_p99: Some(tail),
            stale: Duration::from_secs_f64(setup.stale_s),
            stale_chance: setup.stale_chance.unwrap_or(usual.stale_chance),
            late_put_chance: setup.late_put_chance,
            throttle_chance: setup.throttle_chance,
            limits: setup.limits,
            write_gap: Duration::from_millis(setup.write_gap_ms.unwrap_or(0).into()),
            forbid_absent: setup.forbid_absent,
            seed: Some(number.into()),
            faults_on_stdin: true,
            ..usual
        };
        // Clients connect from 127.0.0.1. On that address, one of them could take the port of a
        // store that is down.
        let ip =
            if cfg!(target_os = "linux") { [127, 0, 0, 2].into() } else { Ipv4Addr::LOCALHOST };
        Self {
            program: program.to_owned(),
            dir: root.join(number.to_string()),
            threads: if number < HOMES { HOME_THREADS } else { 1 },
            usual: faults.clone(),
            faults: Mutex::new(faults),
            address: Mutex::new((ip, 0).into()),
            running: Mutex::new(None),
        }
    }

    /// Has it listen at `address`.
    pub fn at(self, address: SocketAddr) -> Self {
        Self { address: Mutex::new(address), ..self }
    }

    /// Has its log keep the records that are put.
    pub(super) fn log_records(mut self, keeps: bool) -> Self {
        self.usual.log_records = keeps;
        self.faults.get_mut().log_records = keeps;
        self
    }

    /// Has it answer at once and without fail, or ends that.
    pub(super) fn set_flawless(&self, flawless: bool) {
        let Faults { log_records, faults_on_stdin, .. } = self.usual;
        let none = Faults { log_records, faults_on_stdin, ..Faults::default() };
        self.change(|faults| *faults = if flawless { none } else { self.usual.clone() });
    }

    pub(super) fn set_troubles(&self, troubles: Vec<Trouble>) {
        self.change(|faults| faults.troubles = troubles);
    }

    fn change(&self, change: impl FnOnce(&mut Faults)) {
        let mut faults = self.faults.lock();
        change(&mut faults);
        if let Some((_, input)) = &*self.running.lock() {
            _ = input.send(format!("{}\n", json!(faults.to_args())));
        }
    }

    pub(super) fn address(&self) -> SocketAddr {
        *self.address.lock()
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.address.lock())
    }

    /// Where it keeps its objects.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Where it logs each request.
    pub fn log(&self) -> PathBuf {
        self.dir.with_extension("log")
    }

    pub(super) fn process(&self) -> Option<Arc<Process>> {
        self.running.lock().as_ref().map(|(process, _)| process.clone())
    }

    /// Starts the store unless it is running, and waits until it listens.
    pub async fn start(&self) -> Result<()> {
        if self.process().is_some() {
            return Ok(());
        }
        fs::create_dir_all(&self.dir)?;
        let faults = self.faults.lock().clone();
        let mut command = Command::new(&self.program);
        command.args(["store", "--exit-with-stdin", "--listen", &self.address.lock().to_string()]);
        command.arg("--dir").arg(&self.dir).arg("--log").arg(self.log()).args(faults.to_args());
        command.arg(format!("--threads={}", self.threads));
        let errors = self.dir.with_extension("err");
        let (process, input, output) = Process::spawn(&mut command, &errors)?;
        let url = BufReader::new(output).lines().next_line().await?;
        let url = url.with_context(|| {
            format!("a store did not start: {}", fs::read_to_string(errors).unwrap_or_default())
        })?;
        *self.address.lock() = url.trim_start_matches("http://").trim_end_matches('/').parse()?;
        *self.running.lock() = Some((Arc::new(process), feed(input)));
        // They may have changed while it started.
        self.change(|_| {});
        Ok(())
    }

    pub async fn kill(&self) {
        let running = self.running.lock().take();
        if let Some((process, _input)) = running {
            process.kill().await;
        }
    }

    pub fn wipe(&self) -> Result<()> {
        ensure!(self.process().is_none(), "a store must be down to be wiped");
        fs::remove_dir_all(&self.dir)?;
        Ok(fs::create_dir(&self.dir)?)
    }
}
