//! Replays many spaces of uneven sizes at once, over one pool of stores.
//!
//! Each machine runs some of the stores and some of the spaces. At the end they swap what their
//! stores served, so that every space is checked as strictly as a replay on its own.

mod spaces;
mod summary;

use std::{
    env, fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rayon::prelude::*;
use serde_json::json;

use self::{spaces::Space, summary::Outcome};
use crate::{
    record::{self, Entry, Micros, SECOND},
    replay::{self, Meeting, Options, Share, Starter, Store},
    served::{self, Targets},
    trace::{Name, Scale},
};

/// The most devices in one process.
const TENANTS_MAX: u16 = 100;

/// How long a space may take to settle after its last event.
const SETTLE_MAX: Duration = Duration::from_secs(120);

/// Replays many spaces at once over one pool of stores, and checks each
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The devices in all spaces, on all machines
    #[arg(long, default_value_t = 150_000)]
    devices: u32,
    /// The stores that this machine adds to the pool
    #[arg(long, default_value_t = 9, value_parser = clap::value_parser!(u16).range(1..))]
    stores: u16,
    /// The first store's address; the others take the next ports. Port 0 picks free ones. Any
    /// address but loopback needs CRANNY_STORE_TOKEN set
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// The time over which spaces are set up, largest first
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    ramp: Duration,
    /// How long they then idle, at least, so that the rest have slowed down when the last have joined
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    rest: Duration,
    /// How long all of them then run together
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    together: Duration,
    /// The share of the spaces of six devices or more that revoke two
    #[arg(long, default_value_t = 0.1)]
    revoking: f64,
    /// The same seed gives the same spaces
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Where the disks of stores and devices go. The default is the temporary directory
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Keeps in this directory the record of each space that broke a promise
    #[arg(long, value_name = "DIR")]
    records: Option<PathBuf>,
    /// Runs one machine's share of the spaces
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    share: Share,
    /// An empty plain store at which the shares meet
    #[arg(long, value_name = "URL")]
    meet: Option<String>,
}

/// Prints a report for each of this machine's spaces, and then one for the whole cooperative.
pub fn run(args: Args) -> Result<ExitCode> {
    cranny_platform::process::raise_file_limit();
    let runtime = tokio::runtime::Runtime::new()?;
    let program = env::current_exe()?;
    let root = tempfile::tempdir_in(args.dir.clone().unwrap_or_else(env::temp_dir))?;
    let meeting = Meeting::new(args.share, args.meet.as_deref())?;
    let stores = runtime.block_on(start_stores(&args, &program, root.path()))?;
    let urls: Vec<_> = stores.iter().map(Store::url).collect();
    let pool = runtime.block_on(meeting.exchange("stores", urls))?.concat();
    let spaces = spaces::draw(&args, &pool)?;
    let earliest = record::now() + (args.ramp + args.rest).as_micros() as Micros;
    let agree = async || {
        let proposals = meeting.exchange("start", earliest.max(record::now() + SECOND)).await?;
        Ok(proposals.into_iter().fold(earliest, Micros::max))
    };
    let start = |starter: Starter| runtime.block_on(starter.start(agree));
    let records = replay_all(&spaces, start, &program, root.path())?;

    eprintln!("Reading the stores' logs");
    let targets = spaces.iter().map(|space| (space.number, space.trace.targets()));
    let targets: Vec<_> = targets.filter(|(_, devices)| !devices.is_empty()).collect();
    let targets: Targets =
        runtime.block_on(meeting.exchange("targets", targets))?.into_iter().flatten().collect();
    let logs: Vec<_> = stores.iter().map(Store::log).collect();
    let served = runtime.block_on(served::reduce_with(&meeting, &logs, &targets, &[]))?;
    let facts = served.facts.into_iter().map(|facts| (facts.0 as usize, facts));
    let facts = runtime.block_on(meeting.deliver("served", facts))?;

    let check = |(space, record): (&Space, Result<Vec<Entry>>)| {
        let record = record.map(|mut entries| {
            let its = facts.iter().filter(|(number, _)| *number == space.number);
            entries.extend(its.flat_map(|(_, facts)| facts.iter().cloned()));
            entries.sort_by_key(|entry| entry.t);
            entries
        });
        let outcome = Outcome::new(space.number, space.trace.setup.members.len(), &record);
        if let (Some(dir), Ok(entries), false) = (&args.records, &record, outcome.held) {
            fs::create_dir_all(dir)?;
            record::write(&dir.join(format!("{}.zst", space.number)), entries)?;
        }
        println!("{}", json!(outcome));
        Ok(outcome)
    };
    let outcomes: Vec<_> = spaces.par_iter().zip(records).map(check).collect::<Result<_>>()?;
    let all = runtime.block_on(meeting.exchange("outcomes", (outcomes, served.requests)))?;
    let (outcomes, requests): (Vec<_>, Vec<_>) = all.into_iter().unzip();
    let outcomes: Vec<_> = outcomes.into_iter().flatten().collect();
    println!("{}", summary::summary(&outcomes, pool.len(), &requests.concat()));
    Ok(if outcomes.iter().all(|one| one.held) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Starts this machine's stores, as slow and stale as the spaces' traces ask.
async fn start_stores(args: &Args, program: &Path, root: &Path) -> Result<Vec<Store>> {
    let setup = Name::Calm.trace(args.seed, &Scale::default())?.setup;
    let store = |index: u16| {
        let mut address = args.listen;
        if address.port() != 0 {
            address.set_port(address.port().checked_add(index).context("too few ports")?);
        }
        let number = args.share.index() * usize::from(args.stores) + usize::from(index);
        Ok(Store::new(program, root, number.try_into()?, &setup).at(address))
    };
    let stores: Vec<_> = (0..args.stores).map(store).collect::<Result<_>>()?;
    try_join_all(stores.iter().map(Store::start)).await?;
    Ok(stores)
}

/// Replays each space on a thread of its own, and gives their records. It calls `start` meanwhile.
fn replay_all(
    spaces: &[Space],
    start: impl FnOnce(Starter) -> Result<()>,
    program: &Path,
    root: &Path,
) -> Result<Vec<Result<Vec<Entry>>>> {
    let (began, (starter, gates)) = (Instant::now(), Starter::new(spaces.len()));
    let replay = |space: &Space, gate| {
        thread::sleep(space.offset.saturating_sub(began.elapsed()));
        let options = Options {
            dir: Some(root.to_owned()),
            stores: space.stores.clone(),
            settle: SETTLE_MAX,
            devices_per_process: Some(TENANTS_MAX),
            no_watch: true,
            quiet: true,
            gate: Some(gate),
            ..Options::default()
        };
        let record = replay::replay(space.trace.clone(), options, program);
        record.inspect_err(|error| eprintln!("Space {} failed: {error:#}", space.number))
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter(
            spaces.iter().zip(gates).map(|(space, gate)| scope.spawn(move || replay(space, gate))),
        );
        start(starter)?;
        Ok(threads.into_iter().map(|thread| thread.join().expect("a replay panicked")).collect())
    })
}
