//! A space of real `cranny` processes over stale stand-in stores, driven by the command line.

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
    sync::LazyLock,
    thread,
    time::{Duration, Instant},
};

use cranny_lab::store::StoreProcess;
use cranny_store::server::{Faults, LogLine};
use serde_json::Value;
use tempfile::TempDir;
use walkdir::WalkDir;

pub const LAB: &str = env!("CARGO_BIN_EXE_cranny-lab");

/// How long anything may take before a test gives up. It guards against hangs, and times nothing.
const PATIENCE: Duration = Duration::from_secs(180);

const STALENESS: Duration = Duration::from_secs(1);

/// The product, which `cargo test --workspace` builds beside the lab.
pub static CRANNY: LazyLock<PathBuf> = LazyLock::new(|| {
    let program = Path::new(LAB).with_file_name("cranny");
    assert!(program.exists(), "run `cargo build -p cranny` first, or `cargo test --workspace`");
    program
});

/// The contents of a folder by path.
pub type Files = BTreeMap<String, Vec<u8>>;

pub struct Newsroom {
    stores: Vec<(SocketAddr, Option<StoreProcess>)>,
    dir: TempDir,
}

pub struct Device {
    pub name: String,
    pub home: PathBuf,
    pub folder: PathBuf,
}

/// A process that is killed when this is dropped.
pub struct Running(pub Child);

impl Newsroom {
    /// Starts stores, of which the first three become the home stores.
    pub fn new(stores: usize) -> Self {
        // No client connects from this address, so none can take the port of a stopped store.
        let ip = if cfg!(target_os = "linux") { [127, 0, 0, 2] } else { [127, 0, 0, 1] };
        let stores = (0..stores).map(|_| ((ip, 0).into(), None)).collect();
        let mut newsroom = Self { stores, dir: TempDir::new().unwrap() };
        (0..newsroom.stores.len()).for_each(|store| newsroom.start_store(store));
        newsroom
    }

    pub fn start_store(&mut self, store: usize) {
        let faults = Faults {
            latency: Duration::from_millis(5),
            latency_p99: Some(Duration::from_millis(40)),
            stale: STALENESS,
            ..Faults::default()
        };
        let (dir, log) = (self.stores_dir().join(store.to_string()), self.log(store));
        let (address, slot) = &mut self.stores[store];
        let process =
            StoreProcess::start(LAB.as_ref(), *address, &dir, Some(&log), &faults).unwrap();
        *address =
            process.url().trim_start_matches("http://").trim_end_matches('/').parse().unwrap();
        *slot = Some(process);
    }

    pub fn kill_store(&mut self, store: usize) {
        self.stores[store].1 = None;
    }

    /// Holds every store's objects.
    pub fn stores_dir(&self) -> PathBuf {
        self.scratch("stores")
    }

    pub fn scratch(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// Every request so far that carried this label.
    pub fn requests_by(&self, who: &str) -> Vec<LogLine> {
        let logs = (0..self.stores.len()).map(|store| LogLine::read_all(&self.log(store)).unwrap());
        logs.flatten().filter(|line| line.who == who).collect()
    }

    /// Names a device that is in no space yet.
    pub fn device(&self, name: &str) -> Device {
        let (home, folder) = (self.scratch(name).join("home"), self.scratch(name).join("folder"));
        fs::create_dir_all(&folder).unwrap();
        let device = Device { name: name.to_owned(), home, folder };
        device.ok(&["init", name, "--member", name]);
        device
    }

    /// Makes the space, and gives its admin.
    pub fn create(&self, name: &str) -> Device {
        let admin = self.device(name);
        let staleness = format!("--staleness={}ms", STALENESS.as_millis());
        let stores = self.stores.iter().map(|(address, _)| format!("--store=http://{address}"));
        let stores: Vec<_> = stores.collect();
        let mut args = vec!["create", admin.folder(), &staleness];
        args.extend(stores.iter().map(String::as_str));
        admin.ok(&args);
        admin
    }

    /// Has a running admin bring in a device.
    pub fn join(&self, admin: &Device, name: &str, options: &[&str]) -> Device {
        let invite = admin.ok(&["invite", admin.folder()]).pop().unwrap();
        let device = self.device(name);
        device.ok(&[&["join", invite["invite"].as_str().unwrap(), device.folder()], options].concat());
        device
    }

    /// Runs the cracker under a label, and gives its report.
    pub fn crack(&self, who: &str, home: &Path, options: &[&str]) -> Value {
        let mut command = Command::new(LAB);
        let output =
            command.arg("crack").arg(home).args(options).env("CRANNY_LAB_LABEL", who).output();
        let report = lines(&succeeded(output.unwrap(), "crack")).pop().unwrap();
        assert_eq!(report["unanswered"], 0, "the cracker must reach the stores to prove anything");
        report
    }

    fn log(&self, store: usize) -> PathBuf {
        self.scratch(&format!("{store}.log"))
    }
}

impl Device {
    pub fn folder(&self) -> &str {
        self.folder.to_str().unwrap()
    }

    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(&*CRANNY);
        command.arg("--home").arg(&self.home).arg("--json").args(args);
        command.env("CRANNY_LAB_LABEL", &self.name).stdin(Stdio::null());
        command
    }

    /// Runs a command, and gives its exit status and what it printed.
    pub fn exit(&self, args: &[&str]) -> (Option<i32>, Vec<Value>) {
        let output = self.command(args).output().unwrap();
        (output.status.code(), lines(&output))
    }

    /// Runs a command that must succeed.
    #[track_caller]
    pub fn ok(&self, args: &[&str]) -> Vec<Value> {
        let what = format!("{} {}", self.name, args[0]);
        lines(&succeeded(self.command(args).output().unwrap(), &what))
    }

    #[track_caller]
    pub fn sync(&self) {
        self.ok(&["sync", "--timeout", &format!("{}s", PATIENCE.as_secs())]);
    }

    pub fn run(&self) -> Running {
        Running(self.command(&["run"]).stdout(Stdio::null()).spawn().unwrap())
    }

    /// Runs a command, handing `each` every line as it comes, and gives the exit status.
    pub fn watch(&self, args: &[&str], mut each: impl FnMut(Value)) -> Option<i32> {
        let mut running = Running(self.command(args).stdout(Stdio::piped()).spawn().unwrap());
        for line in BufReader::new(running.0.stdout.take().unwrap()).lines() {
            each(serde_json::from_str(&line.unwrap()).unwrap());
        }
        running.0.wait().unwrap().code()
    }

    pub fn write(&self, path: &str, bytes: &[u8]) {
        let (draft, place) = (self.folder.with_extension("draft"), self.folder.join(path));
        fs::create_dir_all(place.parent().unwrap()).unwrap();
        fs::write(&draft, bytes).unwrap();
        fs::rename(draft, place).unwrap();
    }

    /// The user's files. One that the client moves meanwhile is left out.
    pub fn files(&self) -> Files {
        let entries = WalkDir::new(&self.folder).into_iter().filter_map(Result::ok);
        let files = entries.filter_map(|entry| {
            let path = entry.path().strip_prefix(&self.folder).ok()?.to_str()?.to_owned();
            let bytes = fs::read(entry.path()).ok()?;
            (!path.starts_with(".cranny")).then_some((path, bytes))
        });
        files.collect()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Does something to every item at once.
pub fn at_once<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

/// Waits until `obstacle` finds none.
#[track_caller]
pub fn wait_out(mut obstacle: impl FnMut() -> Option<String>) {
    let deadline = Instant::now() + PATIENCE;
    while let Some(obstacle) = obstacle() {
        assert!(Instant::now() < deadline, "gave up waiting: {obstacle}");
        thread::sleep(Duration::from_millis(200));
    }
}

#[track_caller]
fn succeeded(output: Output, what: &str) -> Output {
    let said = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{what}: {}\n{}", output.status, said.concat());
    output
}

fn lines(output: &Output) -> Vec<Value> {
    let values = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    values.collect::<Result<_, _>>().expect("--json prints only JSON")
}
