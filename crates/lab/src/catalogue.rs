//! Times the `cranny` program in a space of very many documents.

use std::{
    env, fs,
    ops::Range,
    path::{Path, PathBuf},
    process::{Command, ExitCode, Stdio},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use cranny_device::{Device, Options, SystemRuntime};
use cranny_engine::{Batch, Change, InviteTerms, NewSpace, Space, Target};
use cranny_format::{DocPath, document::Attributes, enrolment::Role};
use cranny_store::{Connector, server::Faults};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::{replay::bytes, store::StoreProcess};

/// The documents in one manifest.
const BATCH: usize = 20_000;

/// The documents that change while the measured device is away.
const CHANGED: u64 = 1000;

/// How often a running command's memory is read.
const SAMPLE_EVERY: Duration = Duration::from_millis(5);

/// Times joining, restarting and `status` in a space of very many documents
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The number of documents, of 100 bytes each
    #[arg(long, default_value_t = 750_000)]
    documents: u64,
    /// Where the disks go. The default is the temporary directory
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// The measured device, which runs the `cranny` beside this program.
struct Client {
    program: PathBuf,
    home: PathBuf,
}

/// Builds the space, measures, and prints a JSON report.
pub fn run(args: Args) -> Result<ExitCode> {
    let dir = tempfile::tempdir_in(args.dir.unwrap_or_else(env::temp_dir))?;
    let (lab, at) = (env::current_exe()?, |name: &str| dir.path().join(name));
    let faults = Faults {
        latency: Duration::from_millis(40),
        latency_p99: Some(Duration::from_millis(300)),
        ..Faults::default()
    };
    let start = |index| {
        StoreProcess::start(
            &lab,
            ([127, 0, 0, 1], 0).into(),
            &at(&format!("{index}")),
            None,
            &faults,
        )
    };
    let stores: Vec<_> = (0..9).map(start).collect::<Result<_>>()?;
    let runtime = tokio::runtime::Runtime::new()?;
    let began = Instant::now();
    let space = runtime.block_on(found(dir.path(), &stores))?;
    runtime.block_on(add(&space, 0..args.documents))?;
    let load_s = began.elapsed().as_secs_f64();

    let client = Client { program: lab.with_file_name("cranny"), home: at("laptop") };
    let terms =
        InviteTerms { role: Role::Writer, mine: false, valid_for: Duration::from_secs(3600) };
    let (invite, folder) = (space.invite(terms)?.to_string(), at("laptop-folder"));
    client.time(&["init", "laptop"])?;
    let (join_s, join_mb) =
        client.time(&["join", &invite, &folder.to_string_lossy(), "--names-only"])?;
    let listed = client.command(&["ls", &folder.to_string_lossy()]).output()?.stdout;
    let listed = listed.iter().filter(|byte| **byte == b'\n').count() as u64;
    ensure!(listed == args.documents, "the joiner lists {listed} documents");
    let (restart_s, _) = client.time(&["sync"])?;
    let (status_alone_s, _) = client.time(&["status"])?;
    runtime.block_on(add(&space, args.documents..args.documents + CHANGED))?;
    let (catch_up_s, _) = client.time(&["sync"])?;
    let mut daemon = client.command(&["run"]).stdout(Stdio::null()).spawn()?;
    thread::sleep(Duration::from_secs(10));
    let (status, run_mb) = (client.time(&["status"]), peak_memory_mb(daemon.id()));
    kill_process(Pid::from_child(&daemon), Signal::TERM)?;
    daemon.wait()?;
    let files = walkdir::WalkDir::new(&client.home).into_iter().flatten();
    let disk_mb =
        files.filter_map(|file| Some(file.metadata().ok()?.len())).sum::<u64>() / 1_000_000;
    let report = json!({
        "documents": args.documents, "load_s": load_s, "join_s": join_s, "join_mb": join_mb,
        "restart_s": restart_s, "catch_up_s": catch_up_s, "status_s": status?.0,
        "status_alone_s": status_alone_s, "run_mb": run_mb, "disk_mb": disk_mb,
    });
    println!("{report}");
    Ok(ExitCode::SUCCESS)
}

/// Makes the space on a running device that keeps no files.
async fn found(dir: &Path, stores: &[StoreProcess]) -> Result<Space> {
    let options = Options::new(Arc::new(SystemRuntime::new()), Arc::new(Connector::new()));
    let device = Device::open(&dir.join("founder"), options)?;
    device.init("founder", "founder")?;
    let mut new =
        NewSpace { stores: Vec::new(), lease: Duration::from_secs(2), history: Duration::ZERO };
    for store in stores {
        new.stores.push(cranny_store::spec(store.url(), "")?);
    }
    new.stores.iter_mut().for_each(|store| store.staleness = Duration::ZERO);
    let (session, _) = device.create(&dir.join("founder-folder"), new).await?;
    session.folder.unfollow(None).await?;
    tokio::spawn(async move { device.run(|_| {}).await });
    Ok(session.space)
}

/// Saves documents through the library, since millions of real files would only time the disk.
async fn add(space: &Space, numbers: Range<u64>) -> Result<()> {
    for first in numbers.clone().step_by(BATCH) {
        let change = |number: u64| {
            let path = format!("archive/{}/{}/report-{number}.pdf", number / 50_000, number / 500);
            let (attributes, source) = (Attributes::default(), Arc::new(bytes(100, number)));
            let target = Target::File { path: DocPath::new(&path)?, attributes, source };
            Ok(Change { base: Vec::new(), target })
        };
        let changes = (first..numbers.end).take(BATCH).map(change).collect::<Result<_>>()?;
        for outcome in space.save(changes, |_| Batch::new()).await? {
            outcome?;
        }
    }
    Ok(())
}

impl Client {
    fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(&self.program);
        command.arg("--json").arg("--home").arg(&self.home).args(args);
        command
    }

    /// Runs a command, and gives its seconds and peak memory.
    fn time(&self, args: &[&str]) -> Result<(f64, f64)> {
        let (began, mut peak_mb) = (Instant::now(), 0.0);
        let child = self.command(args).stdout(Stdio::null()).spawn();
        let mut child = child.with_context(|| format!("cannot run {}", self.program.display()))?;
        loop {
            if let Some(status) = child.try_wait()? {
                ensure!(status.success(), "`cranny {}` failed: {status}", args[0]);
                return Ok((began.elapsed().as_secs_f64(), peak_mb));
            }
            peak_mb = peak_memory_mb(child.id()).unwrap_or(peak_mb);
            thread::sleep(SAMPLE_EVERY);
        }
    }
}

fn peak_memory_mb(process: u32) -> Option<f64> {
    let status = fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    let kib: f64 = status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(kib * 1.024e-3)
}
