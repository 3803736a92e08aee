//! The replay's end of a [`crate::host`] process.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{ChildStdout, Command},
    sync::{mpsc, oneshot, watch},
    time::Instant,
};

use super::process::{Process, feed};
use crate::{
    host::protocol::{Call, Config, Note, Output, Request},
    record::Stage,
    trace::DeviceNo,
};

type Waiting = HashMap<u64, oneshot::Sender<Result<Value, String>>>;

/// What the hosts have said so far.
#[derive(Default)]
pub(super) struct Notes {
    /// Each device's last manifest with versions, among those written and among those saved.
    pub chains: BTreeMap<DeviceNo, (u32, u32)>,
    pub stages: BTreeMap<DeviceNo, Stage>,
    /// The revoked devices that are said to be moved.
    pub moved: BTreeSet<DeviceNo>,
    /// Why a host ended without being killed.
    pub crash: Option<String>,
    /// Whether the trace's last event has been issued.
    pub has_stopped: bool,
    /// When the replay stopped waiting for revocations.
    pub ended: Option<Instant>,
}

/// A running host.
pub(super) struct HostProcess {
    pub process: Arc<Process>,
    pub devices: Vec<DeviceNo>,
    pub watches: bool,
    input: mpsc::UnboundedSender<String>,
    /// `None` once the host has ended.
    waiting: Mutex<Option<Waiting>>,
    calls: AtomicU64,
}

impl HostProcess {
    pub fn spawn(
        program: &Path,
        config: &Config,
        devices: Vec<DeviceNo>,
        notes: watch::Sender<Notes>,
    ) -> Result<Arc<Self>> {
        let (settings, errors) =
            (config.record.with_extension("json"), config.record.with_extension("err"));
        fs::write(&settings, serde_json::to_vec(config)?)?;
        let (process, stdin, stdout) =
            Process::spawn(Command::new(program).arg("host").arg(settings), &errors)?;
        let host = Arc::new(Self {
            process: Arc::new(process),
            devices,
            watches: config.watch,
            input: feed(stdin),
            waiting: Mutex::new(Some(Waiting::new())),
            calls: AtomicU64::new(0),
        });
        tokio::spawn(host.clone().listen(stdout, errors, notes));
        Ok(host)
    }

    /// Sends a request and waits for the answer.
    pub async fn call<T: DeserializeOwned>(&self, device: DeviceNo, request: Request) -> Result<T> {
        let (reply, answer) = oneshot::channel();
        let id = self.calls.fetch_add(1, Ordering::Relaxed);
        if let Some(waiting) = self.waiting.lock().as_mut() {
            waiting.insert(id, reply);
        } else {
            drop(reply);
        }
        self.send(Call { id, device, request });
        let answer = answer.await.with_context(|| format!("device {device} is not running"))?;
        Ok(serde_json::from_value(answer.map_err(|error| anyhow!("device {device}: {error}"))?)?)
    }

    /// Sends a request whose answer does not matter.
    pub fn tell(&self, device: DeviceNo, request: Request) {
        self.send(Call { id: u64::MAX, device, request });
    }

    fn send(&self, call: Call) {
        // If the host has ended, `listen` fails the callers.
        _ = self.input.send(format!("{}\n", json!(call)));
    }

    async fn listen(
        self: Arc<Self>,
        output: ChildStdout,
        errors: PathBuf,
        notes: watch::Sender<Notes>,
    ) {
        let mut lines = BufReader::new(output).lines();
        while let Ok(Some(line)) = lines.next_line().await {
            match serde_json::from_str(&line) {
                Ok(Output::Reply { id, result }) => {
                    let reply = self.waiting.lock().as_mut().and_then(|all| all.remove(&id));
                    reply.map(|reply| reply.send(result));
                }
                Ok(Output::Note(note)) => _ = notes.send_if_modified(|notes| notes.add(note)),
                Err(_) => break,
            }
        }
        self.waiting.lock().take();
        if !self.process.was_killed() {
            let (first, said) = (self.devices[0], fs::read_to_string(errors).unwrap_or_default());
            let crash = format!("the process of device {first} ended by itself: {said}");
            notes.send_modify(|notes| notes.crash = Some(crash));
        }
    }
}

impl Notes {
    /// Takes a note, and says whether anything waits for its kind.
    pub fn add(&mut self, note: Note) -> bool {
        match note {
            Note::Chain { device, written, saved } => {
                self.chains.insert(device, (written, saved));
                false
            }
            Note::Moved { device } => self.moved.insert(device),
            Note::Told { device, stage } => {
                let highest = self.stages.entry(device).or_insert(stage);
                *highest = stage.max(*highest);
                true
            }
        }
    }
}
