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
use cranny_engine::{Batch, Change, InviteTerms, NewSpace, Space, Stage, Target};
use cranny_format::{DeviceId, DocPath, document::Attributes, enrolment::Role};
use cranny_platform::usage;
use cranny_store::{Connector, server::Faults};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use walkdir::WalkDir;

use crate::{replay::bytes, store::StoreProcess};

/// What every device but the founder calls itself.
const CLIENT: &str = "laptop";

/// The documents in one manifest.
const BATCH: usize = 20_000;

/// How long a daemon runs before it is measured.
const WARM_UP: Duration = Duration::from_secs(10);

/// How often a running command's memory is read.
const SAMPLE_EVERY: Duration = Duration::from_millis(5);

/// Times joining, restarting and `status` in a space of very many documents
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The number of documents, of 100 bytes each
    #[arg(long, default_value_t = 750_000)]
    documents: u64,
    /// For each number, the device is away twice while so many documents are added. The second
    /// time another device is revoked too, so the logs have become an archive
    #[arg(long, value_delimiter = ',', default_value = "1000")]
    changes: Vec<u64>,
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
    let space = runtime.block_on(found(dir.path(), &stores))?;
    let client = |name: &str| Client { program: lab.with_file_name("cranny"), home: at(name) };
    for index in 0..args.changes.len() {
        client(&format!("spare-{index}")).join(&space)?;
    }
    let others = space.devices().into_iter().filter(|device| device.profile.device == CLIENT);
    let mut spares: Vec<_> = others.map(|device| device.id).collect();
    let began = Instant::now();
    runtime.block_on(add(&space, 0..args.documents))?;
    let load_s = began.elapsed().as_secs_f64();

    let laptop = client("laptop");
    let (join_s, join_mb) = laptop.join(&space)?;
    laptop.expect(args.documents)?;
    let (restart_s, _) = laptop.time(&["sync"])?;
    let (status_alone_s, _) = laptop.time(&["status"])?;
    let (status_s, run_mb) = laptop.status_while_running()?;
    let disk_mb = laptop.disk_mb();

    let (mut documents, mut absences) = (args.documents, Vec::new());
    for &changes in &args.changes {
        let mut away = |lost: Option<DeviceId>| {
            runtime.block_on(add(&space, documents..documents + changes))?;
            documents += changes;
            lost.map(|device| runtime.block_on(revoke(&space, device))).transpose()?;
            anyhow::Ok(laptop.time(&["sync"])?.0)
        };
        let (from_logs_s, from_archive_s) = (away(None)?, away(spares.pop())?);
        absences.push(json!({
            "changes": changes, "from_logs_s": from_logs_s, "from_archive_s": from_archive_s,
        }));
    }
    laptop.expect(documents)?;
    fs::remove_dir_all(&laptop.home)?;
    let (late_join_s, late_join_mb) = client("latecomer").join(&space)?;
    let report = json!({
        "documents": args.documents, "load_s": load_s, "join_s": join_s, "join_mb": join_mb,
        "restart_s": restart_s, "status_s": status_s, "status_alone_s": status_alone_s,
        "run_mb": run_mb, "disk_mb": disk_mb, "absences": absences,
        "late_join_documents": documents, "late_join_s": late_join_s, "late_join_mb": late_join_mb,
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

/// Revokes a device, and waits until that is done.
async fn revoke(space: &Space, device: DeviceId) -> Result<()> {
    space.revoke(&[device], None)?;
    while space.revocation(device).is_none_or(|state| state.stage != Stage::Done) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

impl Client {
    /// Joins with names only, and gives the seconds and peak memory.
    fn join(&self, space: &Space) -> Result<(f64, f64)> {
        let valid_for = Duration::from_secs(3600);
        let invite = space.invite(InviteTerms { role: Role::Writer, mine: false, valid_for })?;
        self.time(&["init", CLIENT])?;
        self.time(&["join", &invite.to_string(), &self.folder(), "--names-only"])
    }

    /// Fails unless the device lists so many documents.
    fn expect(&self, documents: u64) -> Result<()> {
        let listed = self.command(&["ls", &self.folder()]).output()?.stdout;
        let listed = listed.iter().filter(|byte| **byte == b'\n').count() as u64;
        ensure!(listed == documents, "the device lists {listed} documents of {documents}");
        Ok(())
    }

    /// Gives the seconds that `status` takes beside a daemon, and that daemon's peak memory.
    fn status_while_running(&self) -> Result<(f64, Option<f64>)> {
        let mut daemon = self.command(&["run"]).stdout(Stdio::null()).spawn()?;
        thread::sleep(WARM_UP);
        let (status, peak_mb) = (self.time(&["status"]), peak_memory_mb(daemon.id()));
        kill_process(Pid::from_child(&daemon), Signal::TERM)?;
        daemon.wait()?;
        Ok((status?.0, peak_mb))
    }

    fn disk_mb(&self) -> u64 {
        let files = WalkDir::new(&self.home).into_iter().flatten();
        files.filter_map(|file| Some(file.metadata().ok()?.len())).sum::<u64>() / 1_000_000
    }

    fn folder(&self) -> String {
        format!("{}-folder", self.home.display())
    }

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
    Some(usage::peak_bytes(process)? as f64 / 1e6)
}
