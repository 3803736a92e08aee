//! Runs the real `cranny` program: one `cranny run` for each device, and commands beside it.

mod commands;
mod status;
mod traffic;

use std::{env, fs, future::pending, mem, process::Stdio, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use cranny_format::DocPath;
use futures::future::join_all;
use parking_lot::Mutex;
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader},
    process::Command,
    sync::{Notify, RwLock, watch},
    time::Instant,
};

use super::{process::Process, rig::Rig};
use crate::{
    host::protocol::device_name,
    record::{Fact, Who},
    trace::DeviceNo,
};

/// The only variables that the program is given. A proxy or a session bus would change what it does.
const KEPT_VARIABLES: [&str; 4] = ["PATH", "TMPDIR", "CRANNY_LOG", "CRANNY_STORE_TOKEN"];

/// One `cranny run`.
pub(super) struct Daemon {
    pub process: Arc<Process>,
    /// Tells that its user has changed a file.
    pub edited: Notify,
    device: DeviceNo,
    has_ended: watch::Sender<bool>,
    /// Each command that runs beside it holds this for reading.
    commands: RwLock<()>,
    /// When it started, or last said that it had saved something.
    saved_at: Mutex<Instant>,
}

/// How a command ended.
struct Answer {
    code: Option<i32>,
    /// Its lines of output. One that is not JSON is a string.
    lines: Vec<Value>,
    errors: String,
}

impl Rig {
    pub(in crate::replay) fn daemon(&self, device: DeviceNo) -> Option<Arc<Daemon>> {
        self.daemons.lock().get(&device).cloned()
    }

    /// Starts `cranny run`, after `cranny init` if the device is new, and has its user watch it.
    pub(in crate::replay) async fn start_daemon(self: &Arc<Self>, device: DeviceNo) -> Result<()> {
        let disk = self.disk(device);
        if !disk.home().exists() {
            fs::create_dir_all(disk.folder())?;
            let owner = self.owners.iter().find(|all| all.contains(&device)).map(|all| all[0]);
            let member = format!("member-{}", owner.unwrap_or(device));
            let init = self
                .cranny(device, &["--json", "init", &device_name(device), "--member", &member])?;
            run(init, pending(), |_| {}).await?.succeeded()?;
        }
        let log = self.root.join(format!("record/device-{device}.err"));
        let mut command = self.cranny(device, &["--json", "run", "--show-names"])?;
        let (process, _, output) = Process::spawn(&mut command, &log)?;
        let mut lines = BufReader::new(output).lines();
        // A command that came sooner would hold the home itself.
        let has_started = lines.next_line().await?.is_some();
        ensure!(has_started, "`cranny run` did not start: {}", fs::read_to_string(&log)?);
        let daemon = Arc::new(Daemon {
            process: Arc::new(process),
            edited: Notify::new(),
            device,
            has_ended: watch::Sender::new(false),
            commands: RwLock::new(()),
            saved_at: Mutex::new(Instant::now()),
        });
        self.daemons.lock().insert(device, daemon.clone());
        tokio::spawn(self.clone().keep_asking(daemon.clone()));
        let rig = self.clone();
        tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_line().await {
                rig.hear(&daemon, &serde_json::from_str(&line).unwrap_or_default());
            }
            if !daemon.has_ended.send_replace(true) && !rig.trace.targets().contains(&device) {
                let said = fs::read_to_string(log).unwrap_or_default();
                let crash = format!("`cranny run` on device {device} ended by itself: {said}");
                rig.notes.send_modify(|notes| notes.crash = Some(crash));
            }
        });
        Ok(())
    }

    /// Has an admin that runs the program raise the space's format.
    pub(in crate::replay) async fn upgrade_space(&self, admin: DeviceNo) -> Result<()> {
        let Some(daemon) = self.daemon(admin) else { return Ok(()) };
        let folder = self.disk(admin).folder();
        let args = ["--json", "upgrade", &folder.to_string_lossy(), "--timeout=10m"];
        self.beside(&daemon, &args, |_| {}).await?.succeeded().map(drop)
    }

    /// Kills every `cranny run`. Requests go to hosts from then on.
    pub(in crate::replay) async fn stop_daemons(&self) {
        let daemons = mem::take(&mut *self.daemons.lock());
        join_all(daemons.values().map(|daemon| daemon.kill())).await;
    }

    /// Takes a line from `cranny run`.
    fn hear(&self, daemon: &Daemon, line: &Value) {
        let device = daemon.device;
        match (line["event"].as_str(), path_in(&line["path"])) {
            (Some("saved"), Some(path)) => {
                *daemon.saved_at.lock() = Instant::now();
                self.record.add(Fact::SaidSaved { device, path });
            }
            (Some(event @ ("tampering" | "stopped" | "paused" | "skipped")), _) => {
                let error = format!("{event}: {}", line.get("why").unwrap_or(&line["path"]));
                self.record.add(Fact::Failed { device, error });
            }
            _ => {}
        }
    }

    /// Runs a command beside `cranny run`. It is killed with that.
    async fn beside(
        &self,
        daemon: &Daemon,
        args: &[&str],
        each_line: impl FnMut(&Value),
    ) -> Result<Answer> {
        let (_running, mut has_ended) =
            (daemon.commands.read().await, daemon.has_ended.subscribe());
        ensure!(!*has_ended.borrow(), "device {} is not running", daemon.device);
        let ends = async move { _ = has_ended.wait_for(|has_ended| *has_ended).await };
        run(self.cranny(daemon.device, args)?, ends, each_line).await
    }

    /// The program, set to act as a device, in its folder.
    fn cranny(&self, device: DeviceNo, args: &[&str]) -> Result<Command> {
        let other =
            self.options.upgrade_from.as_ref().filter(|_| self.outdated.lock().contains(&device));
        let program = other.or(self.options.program.as_ref()).context("no program was named")?;
        let program = program.canonicalize().with_context(|| format!("cannot run {program:?}"))?;
        let (mut command, disk) = (Command::new(program), self.disk(device));
        let kept = KEPT_VARIABLES.iter().filter_map(|name| Some((name, env::var_os(name)?)));
        command.env_clear().envs(kept).env("HOME", &disk.0).env("CRANNY_HOME", disk.home());
        command.env("CRANNY_LAB_LABEL", Who::Device(device).label());
        command.current_dir(&disk.0).args(args);
        Ok(command)
    }
}

impl Daemon {
    /// Sends SIGKILL to its commands and then to it, so that none of them takes over.
    pub async fn kill(&self) {
        self.has_ended.send_replace(true);
        self.process.pause().await;
        let _none_left = self.commands.write().await;
        self.process.kill().await;
    }
}

impl Answer {
    fn succeeded(self) -> Result<Self> {
        match self.code {
            Some(0) => Ok(self),
            Some(code) => bail!("the command exited {code}: {}", self.errors.trim()),
            None => bail!("the command was killed"),
        }
    }

    /// The first value that a line gives for `key`.
    fn field(&self, key: &str) -> Result<&Value> {
        let found = self.lines.iter().find_map(|line| line.get(key));
        found.with_context(|| format!("the command printed no {key}: {}", self.errors.trim()))
    }
}

/// Runs a command to its end, or kills it once `stop` finishes.
async fn run(
    mut command: Command,
    stop: impl Future<Output = ()>,
    mut each_line: impl FnMut(&Value),
) -> Result<Answer> {
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    let mut child = command.spawn().context("cannot start the program")?;
    let (output, mut stderr) = child.stdout.take().zip(child.stderr.take()).context("no pipes")?;
    let (mut lines, mut errors) = (Vec::new(), String::new());
    let read = async {
        let mut output = BufReader::new(output).lines();
        while let Ok(Some(line)) = output.next_line().await {
            let line = serde_json::from_str(&line).unwrap_or(Value::String(line));
            each_line(&line);
            lines.push(line);
        }
    };
    tokio::select! {
        _ = async { tokio::join!(read, stderr.read_to_string(&mut errors)) } => {}
        () = stop => child.start_kill()?,
    }
    Ok(Answer { code: child.wait().await?.code(), lines, errors })
}

fn path_in(value: &Value) -> Option<DocPath> {
    DocPath::new(value.as_str()?).ok()
}
