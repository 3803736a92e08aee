//! Runs a trace on real store and device processes, records what happens and checks the record.

mod changes;
mod disks;
mod enrol;
mod gate;
mod hosts;
mod lenders;
mod links;
mod load;
mod outages;
mod play;
mod process;
mod program;
mod rig;
mod settle;
mod share;
mod sight;
mod stores;
mod tap;
mod thief;
mod user;

use std::{
    env, fs, mem,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use cranny_format::keys::ContentKey;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
pub use gate::{Gate, Starter};
use parking_lot::Mutex;
pub(crate) use share::Meeting;
pub use share::Share;
pub(crate) use stores::Store;
use tokio::{
    signal::unix::{SignalKind, signal},
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep, sleep_until},
};
pub use user::bytes;

use self::{
    disks::{Disks, Loaded},
    play::Player,
    process::Process,
    rig::Rig,
};
use crate::{
    check,
    host::protocol::Request,
    record::{self, Entry, Fact, SECOND},
    served,
    trace::{Event, Op, Trace},
};

/// How long devices may take to catch up before the clock starts.
const SET_UP_MAX: Duration = Duration::from_secs(1500);

/// How many devices are inspected at once at the end.
const INSPECTED_MAX: usize = 64;

/// Runs a trace on real processes, checks the record, and exits 0 if every promise held
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The trace, or `-` for standard input.
    pub trace: PathBuf,
    /// Keeps the record in this file, compressed if its name ends in `.zst`.
    #[arg(long)]
    pub record: Option<PathBuf>,
    /// What to give beside the report.
    #[command(flatten)]
    pub extras: check::Extras,
    /// How to run it.
    #[command(flatten)]
    pub options: Options,
}

/// How to run a trace.
#[derive(clap::Args, Clone, Debug, Default)]
#[group(id = "replay")]
pub struct Options {
    /// Where the disks of stores and devices go. The default is the temporary directory.
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Loads the space in this folder once, and starts each replay from a copy of those disks.
    #[arg(long, value_name = "DIR", conflicts_with_all = ["dir", "program", "stores"])]
    pub disks: Option<PathBuf>,
    /// Goes on in the folder that an interrupted load left with --keep. Early events add to that load.
    #[arg(long, value_name = "DIR", requires = "stores", conflicts_with_all = ["disks", "program"])]
    pub resume: Option<PathBuf>,
    /// Runs this `cranny` program for each device, and judges what it says and what reaches its folder.
    #[arg(long, value_name = "CRANNY", conflicts_with_all = ["stores", "devices_per_process", "no_watch"])]
    pub program: Option<PathBuf>,
    /// Runs this earlier release on each device, until the trace upgrades it.
    #[arg(long, value_name = "CRANNY", requires = "program")]
    pub upgrade_from: Option<PathBuf>,
    /// Leaves the disks and logs there afterwards.
    #[arg(long)]
    pub keep: bool,
    /// How long devices may take to settle after the last event.
    #[arg(long, default_value = "120s", value_parser = humantime::parse_duration)]
    pub settle: Duration,
    /// The most devices in one process. By default, each of up to 64 devices gets its own.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub devices_per_process: Option<u16>,
    /// Tells devices of each change, where a machine has too few folder watchers for them all.
    #[arg(long)]
    pub no_watch: bool,
    /// Does not say how far it has come.
    #[arg(long)]
    pub quiet: bool,
    /// Uses running stores, in this order, and starts none. `served` reads their logs.
    #[arg(long = "store", value_name = "URL", value_delimiter = ',')]
    pub stores: Vec<String>,
    /// Dials those stores every second and records their outages, for faults done from outside.
    #[arg(long, requires = "stores")]
    pub watch_stores: bool,
    /// Runs one machine's share of the devices. `check` merges the shares' records.
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    pub share: Share,
    /// An empty plain store at which the shares meet.
    #[arg(long, value_name = "URL")]
    pub meet: Option<String>,
    /// The devices idle here once they are ready.
    #[arg(skip)]
    pub gate: Option<Gate>,
}

/// Replays a trace and prints the report.
pub fn run(args: Args) -> Result<ExitCode> {
    let is_whole = args.options.share.is_whole();
    ensure!(is_whole || args.record.is_some(), "a share needs a --record to leave");
    let entries = replay(Trace::open(&args.trace)?, args.options, &env::current_exe()?)?;
    if let Some(path) = &args.record {
        record::write(path, &entries)?;
    }
    if is_whole { check::judge(&entries, &args.extras) } else { Ok(ExitCode::SUCCESS) }
}

/// Replays a trace and gives its record. `program` is `cranny-lab`, which the processes run.
pub fn replay(trace: Trace, options: Options, program: &Path) -> Result<Vec<Entry>> {
    cranny_platform::process::raise_file_limit();
    let given = options.stores.len();
    ensure!(
        given == 0 || given == trace.setup.stores as usize,
        "the trace has {} stores",
        trace.setup.stores
    );
    ensure!(given > 0 || options.share.is_whole(), "shares need their stores, with --store");
    ensure!(
        options.program.is_none() || trace.setup.absent == 0,
        "the real program cannot play absent devices"
    );
    // Crackers keep threads busy. Anything else needs few, and many replays may run at once.
    let threads = trace.targets().len().clamp(1, 4) + 1;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let _context = runtime.enter();
    if let Some(root) = &options.resume {
        let root =
            root.canonicalize().with_context(|| format!("cannot find {}", root.display()))?;
        disks::thin_record(&root)?;
        let rig = Rig::new(trace, options, program.to_owned(), root)?;
        return runtime.block_on(record_of(Arc::new(rig), None));
    }
    let Some(disks) = options.disks.as_ref().map(|it| Disks::open(it, &trace)).transpose()? else {
        let parent = options.dir.clone().unwrap_or_else(env::temp_dir);
        fs::create_dir_all(&parent).with_context(|| format!("cannot make {}", parent.display()))?;
        let root = tempfile::Builder::new()
            .prefix("cranny-replay-")
            .disable_cleanup(options.keep)
            .tempdir_in(parent)?;
        if options.keep {
            eprintln!("Keeping {}", root.path().display());
        }
        let rig = Rig::new(trace, options, program.to_owned(), root.path().canonicalize()?)?;
        return runtime.block_on(record_of(Arc::new(rig), None));
    };
    runtime.block_on(async {
        let rig = |trace, options| Rig::new(trace, options, program.to_owned(), disks.root());
        let loaded = match disks.loaded()? {
            Some(loaded) => loaded,
            None => {
                disks.clear()?;
                load(Arc::new(rig(trace.clone(), options.clone())?), &disks).await?
            }
        };
        disks.restore().await?;
        let keeps = options.keep;
        let rig = rig(trace, options)?.with_stores_at(&loaded.addresses);
        let entries = record_of(Arc::new(rig), Some(loaded)).await;
        if !keeps {
            fs::remove_dir_all(disks.root())?;
        }
        entries
    })
}

/// Does `work` unless the rig is interrupted, and then ends every process.
async fn to_the_end<T>(rig: &Rig, work: impl Future<Output = Result<T>>) -> Result<T> {
    let result = tokio::select! {
        result = work => result,
        Err(error) = interruption(rig) => Err(error),
    };
    rig.stop().await;
    result
}

async fn load(rig: Arc<Rig>, disks: &Disks) -> Result<Loaded> {
    let player = to_the_end(&rig, set_up(&rig, &narrator(&rig))).await?;
    let addresses = rig.stores.iter().map(Store::address).collect();
    let loaded = Loaded { key: player.key.clone(), kit: player.kit.clone(), addresses };
    disks.keep(&loaded).map(|()| loaded)
}

fn record_parts(root: &Path) -> Result<Vec<PathBuf>> {
    let parts = fs::read_dir(root.join("record"))?.map(|entry| Ok(entry?.path()));
    let mut parts: Vec<_> = parts.collect::<Result<_>>()?;
    parts.retain(|path| path.extension().is_some_and(|extension| extension == "jsonl"));
    Ok(parts)
}

/// Says how far a replay has come.
fn narrator(rig: &Rig) -> impl Fn(&str) {
    let began = Instant::now();
    move |what| {
        if !rig.options.quiet {
            eprintln!("{:7.1} s  {what}", began.elapsed().as_secs_f64());
        }
    }
}

async fn record_of(rig: Arc<Rig>, loaded: Option<Loaded>) -> Result<Vec<Entry>> {
    to_the_end(&rig, conduct(&rig, loaded)).await?;
    let logs: Vec<_> = rig.stores.iter().map(|store| store.log()).collect();
    let mut entries = record::read(&record_parts(&rig.root)?)?;
    entries.extend(served::reduce(&logs, &rig.trace)?);
    entries.sort_by_key(|entry| entry.t);
    Ok(entries)
}

async fn conduct(rig: &Arc<Rig>, loaded: Option<Loaded>) -> Result<()> {
    let (say, (early, timed)) = (narrator(rig), rig.trace.loaded_and_timed());
    let player = match loaded {
        Some(Loaded { key, kit, .. }) => {
            say("Starting from the loaded disks");
            rig.start().await?;
            settle_early(rig, "restarted").await?;
            Player::new(rig, key, kit)
        }
        None if rig.options.resume.is_some() => {
            say("Starting from the disks that were left");
            rig.start().await?;
            settle_early(rig, "restarted").await?;
            let player = Player::new(rig, content_key(rig).await?, None);
            play_early(&player, early, &say).await?;
            rest(rig, &say).await?;
            player
        }
        None => set_up(rig, &say).await?,
    };

    let earliest = match &rig.options.gate {
        Some(gate) => gate.wait().await?,
        None => record::now() + SECOND,
    };
    let proposals = rig.meeting.exchange("start", earliest).await?;
    let t = proposals.into_iter().max().unwrap_or_default();
    let start = Instant::now() + Duration::from_micros((t - record::now()).max(0) as u64);
    sleep_until(start).await;
    rig.record.add_at(t, Fact::Started(Box::new(rig.trace.setup.clone())));
    say("The clock starts");
    let mut gauging = JoinSet::new();
    gauging.spawn(rig.clone().record_load());
    let warm_up = async {
        sleep_until(start + Duration::from_secs_f64(rig.trace.setup.warm_up_s)).await;
        let used = |(devices, process): (_, Arc<Process>)| (process.usage(), devices, process);
        Ok(rig.processes().into_iter().map(used).collect::<Vec<_>>())
    };
    let play = async {
        tokio::try_join!(warm_up, player.play(timed, Some(start)), rig.watch_stores(start))
    };
    let (hosts, (), ()) = tokio::select! {
        played = play => played?,
        never = rig.count_connections() => match never {},
    };
    rig.record.add(Fact::Stopped);
    rig.notes.send_modify(|notes| notes.has_stopped = true);
    for (before, devices, process) in hosts {
        if let Some((before, after)) = before.zip(process.usage()) {
            let (cpu_s, memory_mb) = (after.cpu_s - before.cpu_s, after.memory_mb);
            let written_mb = after.written_mb - before.written_mb;
            rig.record.add(Fact::Used { devices, cpu_s, memory_mb, written_mb });
        }
    }

    say("The trace is over; settling");
    finish(&player.errands).await?;
    if let Some(obstacle) = rig.settle("end", rig.options.settle).await? {
        say(&format!("Not settled: {obstacle}"));
    }
    drop(gauging);
    rig.record.add(Fact::Ended);
    rig.notes.send_modify(|notes| notes.ended = Some(Instant::now()));
    say("Inspecting devices and stores");
    tokio::try_join!(
        inspect(&player),
        finish(&player.onlookers),
        player.clone().visit_links(None)
    )?;
    say("Checking the record");
    Ok(())
}

/// Makes the space, enrols the devices and plays the events that come before the clock starts.
async fn set_up(rig: &Arc<Rig>, say: &impl Fn(&str)) -> Result<Arc<Player>> {
    let (setup, (loaded, _)) = (&rig.trace.setup, rig.trace.loaded_and_timed());
    let founder = setup.founder();
    rig.start().await?;
    let kit = if rig.options.share.is_first() { Some(rig.create().await?) } else { None };
    let player = Player::new(rig, content_key(rig).await?, kit);
    if rig.options.program.is_some() {
        rig.devices().for_each(|device| player.watch(device));
    }

    // As in life, the founder's documents are there before anybody joins.
    let by_founder =
        |event: &&Event| matches!(event.op, Op::Write { device, .. } if device == founder);
    let (first, later) = loaded.split_at(loaded.iter().take_while(by_founder).count());
    if rig.options.share.is_first() && !first.is_empty() {
        say(&format!("Loading {} documents", first.len()));
        player.load(first).await?;
        rig.settle_alone(founder).await?;
    }
    say(&format!("Enrolling {} devices", rig.devices().count()));
    rig.enrol().await?;
    say("Catching up");
    settle_early(rig, "joined").await?;
    if !setup.saves_singly {
        play_early(&player, later, say).await?;
    }
    if !setup.lenders.is_empty() {
        if rig.options.share.is_first() {
            say("Filling the vault");
            player.fill_vault().await?;
        }
        rig.meeting.exchange("vault", ()).await?;
        settle_early(rig, "vaulted").await?;
    }
    if setup.saves_singly {
        play_early(&player, later, say).await?;
    }
    rest(rig, say).await?;
    Ok(player)
}

async fn play_early(player: &Arc<Player>, events: &[Event], say: &impl Fn(&str)) -> Result<()> {
    let rig = &player.rig;
    if events.is_empty() {
        return Ok(());
    }
    say(&format!("Playing {} early events", events.len()));
    rig.stores.iter().for_each(|store| store.set_flawless(rig.trace.setup.saves_singly));
    player.play(events, None).await?;
    finish(&player.errands).await?;
    rig.stores.iter().for_each(|store| store.set_flawless(false));
    settle_early(rig, "loaded").await
}

async fn rest(rig: &Rig, say: &impl Fn(&str)) -> Result<()> {
    if rig.trace.setup.rest_s == 0.0 {
        return Ok(());
    }
    say("Resting");
    sleep(Duration::from_secs_f64(rig.trace.setup.rest_s)).await;
    settle_early(rig, "rested").await
}

/// Gives every share the founder's content key.
async fn content_key(rig: &Arc<Rig>) -> Result<ContentKey> {
    let key = match rig.options.program {
        _ if !rig.options.share.is_first() => None,
        Some(_) => Some(rig.content_key().await?),
        None => Some(rig.call(rig.trace.setup.founder(), Request::ContentKey).await?),
    };
    rig.meeting.exchange("key", key).await?.swap_remove(0).context("no content key")
}

async fn settle_early(rig: &Rig, phase: &str) -> Result<()> {
    match rig.settle(phase, SET_UP_MAX).await? {
        Some(obstacle) => bail!("the devices did not settle before the start: {obstacle}"),
        None => Ok(()),
    }
}

/// Records every catalogue and folder, and has one device fetch all that the space keeps.
async fn inspect(player: &Player) -> Result<()> {
    let rig = &player.rig;
    let ask = async |device, request| {
        if let Err(error) = rig.call::<()>(device, request).await {
            rig.record.add(Fact::Failed { device, error: format!("{error:#}") });
        }
    };
    let ran_program = rig.options.program.is_some();
    if ran_program {
        rig.stop_daemons().await;
        rig.record_manifests().await?;
        rig.spawn_host(rig.devices().collect())?;
    }
    let look = async |device| {
        if rig.is_in_service(device) {
            if ran_program {
                ask(device, Request::Open).await;
            }
            ask(device, Request::Show).await;
        }
        let user = player.user(device);
        rig.record.add(Fact::Held { device, files: spawn_blocking(move || user.files()).await?? });
        anyhow::Ok(())
    };
    stream::iter(rig.devices())
        .map(look)
        .buffer_unordered(INSPECTED_MAX)
        .try_collect::<()>()
        .await?;
    // A borrower's audit proves the most, but the real program's lenders have stopped by now.
    let lenders = rig.trace.lenders();
    let able = rig.devices().filter(|device| rig.is_in_service(*device));
    let auditor = able.min_by_key(|device| lenders.contains(device) != ran_program);
    if let Some(device) = auditor.filter(|_| rig.options.share.is_first()) {
        if !ran_program {
            ask(device, Request::Reach(rig.goal())).await;
        }
        join_all([ask(device, Request::List), ask(device, Request::Audit)]).await;
    }
    Ok(())
}

async fn finish(tasks: &Mutex<JoinSet<Result<()>>>) -> Result<()> {
    let tasks = mem::take(&mut *tasks.lock());
    tasks.join_all().await.into_iter().collect()
}

/// Fails when a host crashes or the user interrupts.
async fn interruption(rig: &Rig) -> Result<()> {
    let (mut notes, mut terminate) = (rig.notes.subscribe(), signal(SignalKind::terminate())?);
    tokio::select! {
        notes = notes.wait_for(|notes| notes.crash.is_some()) => {
            bail!("{}", notes?.crash.as_deref().unwrap_or_default())
        }
        _ = tokio::signal::ctrl_c() => bail!("the replay was interrupted"),
        _ = terminate.recv() => bail!("the replay was interrupted"),
    }
}
