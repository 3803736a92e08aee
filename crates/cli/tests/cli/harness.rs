//! Stores, devices and the running of commands.

use std::{
    fs,
    io::Read,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use cranny_store::server::{Faults, Options, Server};
use serde_json::Value;
use tempfile::TempDir;

/// How long a test waits for something that should happen, before it calls that a hang.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Three stores, and room for devices.
pub struct World {
    stores: Vec<Server>,
    runtime: tokio::runtime::Runtime,
    dir: TempDir,
}

/// A device with a directory of its own, in which its commands run.
pub struct Device {
    pub dir: PathBuf,
    pub env: Vec<(&'static str, &'static str)>,
    /// An earlier release to run, in place of this build.
    pub release: Option<PathBuf>,
}

/// A command that has ended.
#[derive(Debug)]
pub struct Ended {
    pub status: Option<i32>,
    pub out: String,
    pub err: String,
}

/// A command in the background, with its output in a file. It is killed when dropped.
pub struct Running {
    child: Child,
    log: PathBuf,
}

impl World {
    pub fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        let start = |index| {
            Server::start(
                Options::local(dir.path().join(format!("store{index}"))),
                Faults::default(),
            )
        };
        let stores = (0..3).map(|index| runtime.block_on(start(index)).unwrap()).collect();
        Self { stores, runtime, dir }
    }

    /// Starts another store, which keeps its objects in the returned directory.
    pub fn store(&self, name: &str, faults: Faults) -> (Server, PathBuf) {
        let dir = self.dir.path().join(name);
        (self.runtime.block_on(Server::start(Options::local(&dir), faults)).unwrap(), dir)
    }

    pub fn block_on<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime.block_on(work)
    }

    pub fn urls(&self) -> Vec<String> {
        self.stores.iter().map(Server::url).collect()
    }

    pub fn set_outage(&self, down: bool) {
        self.stores.iter().for_each(|store| store.set_faults(Faults { down, ..Faults::default() }));
    }

    /// Has one store refuse everything, and the others work.
    pub fn set_only_outage(&self, index: usize) {
        self.set_outage(false);
        self.stores[index].set_faults(Faults { down: true, ..Faults::default() });
    }

    /// Every object in every store.
    pub fn objects(&self) -> Vec<PathBuf> {
        (0..3).flat_map(|index| files(&self.dir.path().join(format!("store{index}")))).collect()
    }

    /// A directory for a device that has not run `init`.
    pub fn unnamed(&self, name: &str) -> Device {
        let dir = self.dir.path().canonicalize().unwrap().join(name);
        fs::create_dir_all(&dir).unwrap();
        Device { dir, env: Vec::new(), release: None }
    }

    /// A device, given as `MEMBER/DEVICE`.
    pub fn device(&self, name: &str) -> Device {
        let (member, device_name) = name.split_once('/').unwrap();
        let device = self.unnamed(name);
        device.ok(&format!("init {device_name} --member {member}"));
        device
    }

    /// Makes a space, and returns its kit.
    pub fn create(&self, device: &Device, folder: &str) -> String {
        let stores: String =
            self.stores.iter().map(|store| format!(" --store {}", store.url())).collect();
        let created =
            device.json(&format!("create {folder} --staleness 0s --lease 1s --history 0s{stores}"));
        created[0]["recovery_kit"].as_str().unwrap().to_owned()
    }

    /// `ana/desk`, with the space `news` and one saved file in it.
    pub fn founder(&self) -> Device {
        let desk = self.device("ana/desk");
        self.create(&desk, "news");
        desk.write("news/draft.txt", "first words");
        desk.ok("sync");
        desk
    }
}

impl Device {
    /// A command as a script runs it, with its yes given in advance.
    pub fn command(&self, line: &str) -> Command {
        let has_yes = line.split_whitespace().any(|word| ["--json", "--yes", "-y"].contains(&word));
        self.bare(&if has_yes || self.release.is_some() {
            line.to_owned()
        } else {
            format!("--yes {line}")
        })
    }

    /// A command with no other words than these.
    pub fn bare(&self, line: &str) -> Command {
        let mut command =
            Command::new(self.release.as_deref().unwrap_or(env!("CARGO_BIN_EXE_cranny").as_ref()));
        command.args(line.split_whitespace()).current_dir(&self.dir).stdin(Stdio::null());
        command.env_clear().env("HOME", &self.dir).envs(self.env.iter().copied());
        command
    }

    pub fn home(&self) -> PathBuf {
        self.dir.join(".local/state/cranny")
    }

    pub fn run(&self, line: &str) -> Ended {
        Ended::of(self.command(line))
    }

    #[track_caller]
    pub fn exits(&self, status: i32, line: &str) -> Ended {
        let ended = self.run(line);
        assert_eq!(ended.status, Some(status), "`{line}`: {ended:#?}");
        ended
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        self.exits(0, &format!("{line} --timeout {}s", PATIENCE.as_secs())).out
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Vec<Value> {
        lines(&self.ok(&format!("--json {line}")))
    }

    pub fn start(&self, line: &str) -> Running {
        let (file, log) = tempfile::NamedTempFile::new_in(&self.dir).unwrap().keep().unwrap();
        let child = self.command(line).stdout(file).stderr(Stdio::piped()).spawn().unwrap();
        Running { child, log }
    }

    /// Starts `cranny run`, and waits until it holds the home.
    pub fn daemon(&self) -> Running {
        let daemon = self.start("--json run");
        daemon.wait_for("event");
        daemon
    }

    /// Lets `joiner` into a space, with no daemon on either side.
    #[track_caller]
    pub fn admit(&self, joiner: &Device, folder: &str, terms: &str, selection: &str) {
        let invite = &self.json(&format!("invite {folder} {terms}"))[0]["invite"];
        let mut join =
            joiner.start(&format!("join {} {folder} {selection}", invite.as_str().unwrap()));
        until("the join to end", || {
            self.ok("sync");
            join.has_ended()
        });
        join.finish(0);
    }

    /// As a device that is no admin, lets its owner's next one into `news`. `admin` runs meanwhile.
    #[track_caller]
    pub fn vouch_for(&self, joiner: &Device, admin: &Device) {
        let _running = admin.daemon();
        self.admit(joiner, "news", "--mine", "");
    }

    pub fn write(&self, path: &str, text: &str) {
        let path = self.dir.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }

    /// Syncs once, after which a file must have this text.
    #[track_caller]
    pub fn fetches(&self, path: &str, text: &str) {
        self.ok("sync");
        assert_eq!(self.read(path).as_deref(), Some(text));
    }

    pub fn read(&self, path: &str) -> Option<String> {
        fs::read_to_string(self.dir.join(path)).ok()
    }

    #[track_caller]
    pub fn sees(&self, path: &str, text: &str) {
        until(path, || self.read(path).as_deref() == Some(text));
    }

    /// The state of each device in a space, by name.
    pub fn state_of(&self, folder: &str, name: &str) -> Vec<Value> {
        let mut devices = self.json(&format!("devices {folder}"));
        devices.retain(|device| device["device"] == name);
        field(&devices, "state")
    }
}

impl Ended {
    pub fn of(mut command: Command) -> Self {
        let output = command.output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Self { status: output.status.code(), out: text(output.stdout), err: text(output.stderr) }
    }
}

impl Running {
    pub fn output(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    /// The first value that is printed under `key`.
    #[track_caller]
    pub fn wait_for(&self, key: &str) -> String {
        let find = || {
            let output = self.output();
            let mut whole =
                output.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
            whole.find_map(|line| Some(line[key].as_str()?.to_owned()))
        };
        until(key, || find().is_some());
        find().unwrap()
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    pub fn terminate(&self) {
        self.signal(rustix::process::Signal::TERM);
    }

    pub fn signal(&self, signal: rustix::process::Signal) {
        let pid = rustix::process::Pid::from_child(&self.child);
        rustix::process::kill_process(pid, signal).unwrap();
    }

    #[track_caller]
    pub fn finish(mut self, status: i32) -> String {
        until("a command to end", || self.has_ended());
        let mut err = String::new();
        self.child.stderr.take().unwrap().read_to_string(&mut err).unwrap();
        assert_eq!(self.child.wait().unwrap().code(), Some(status), "{}\n{err}", self.output());
        self.output()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub fn lines(output: &str) -> Vec<Value> {
    output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

pub fn field(lines: &[Value], key: &str) -> Vec<Value> {
    lines.iter().map(|line| line[key].clone()).collect()
}

#[track_caller]
pub fn until(what: &str, mut happened: impl FnMut() -> bool) {
    let start = Instant::now();
    while !happened() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(100));
    }
}

/// Every regular file below a directory.
pub fn files(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_file() { vec![path] } else { files(&path) }).collect()
}

pub fn holds_text(dir: &Path, text: &str) -> bool {
    let holds = |bytes: Vec<u8>| bytes.windows(text.len()).any(|window| window == text.as_bytes());
    files(dir).iter().any(|file| fs::read(file).is_ok_and(holds))
}
