//! `cranny-lab readers`: the processor time that following the storm's news costs one device.
//!
//! A few real engines run on virtual time, the readers among them on the real database. The hundreds of
//! writers are stand-ins that sign and put, and read nothing. So a run takes one core for a minute.

mod metered;
mod writers;

use std::{path::PathBuf, process::ExitCode, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use cranny_engine::{Batch, Change, Space, Stage, Target};
use cranny_format::{DocPath, enrolment::Role};
use cranny_sim::{
    Process, StoreProfile, World,
    envelope::{ask_to_join, found, join},
    simulate,
};
use futures::future::join_all;
use humantime::parse_duration;
use rand::RngExt;
use serde_json::json;

use self::{
    metered::{Reader, Usage},
    writers::Writers,
};

/// The running devices besides the founder and the readers. They relay, vote and move.
const HELPERS: [Role; 4] = [Role::Admin, Role::Admin, Role::Writer, Role::Writer];

/// How long the space is given to come to rest, before and after the saves.
const REST: Duration = Duration::from_secs(60);

/// The documents in one of the founder's saves.
const DOCUMENTS_AT_ONCE: usize = 2000;

/// Times a few readers of a large, busy space, in processor time and on the real database.
///
/// They keep names only, and their stores are simulated. So the folder and the store client are left out.
#[derive(clap::Args)]
pub struct Args {
    /// The devices in the roster.
    #[arg(long, default_value_t = 2000)]
    devices: usize,
    /// How many of them save, a few far more often than the rest.
    #[arg(long, default_value_t = 500)]
    writers: usize,
    /// How many are timed. Every other one has a user present, and so polls quickly.
    #[arg(long, default_value_t = 6)]
    readers: usize,
    /// Saves a second, over all writers.
    #[arg(long, default_value_t = 50.0)]
    rate: f64,
    /// The documents that the founder has saved before.
    #[arg(long, default_value_t = 20_000)]
    documents: usize,
    /// How many writers are revoked. Each brings a closing and a move.
    #[arg(long, default_value_t = 5)]
    revocations: u32,
    /// The time from one revocation to the next. The saves go on for one more.
    #[arg(long, default_value = "27s", value_parser = parse_duration)]
    gap: Duration,
    /// Where the databases go. The default is the temporary directory.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Decides every random choice.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// Prints a line of JSON for each reader. It fails if one lacks a save.
pub fn run(args: Args) -> Result<ExitCode> {
    ensure!(args.rate.is_finite() && args.rate > 0.0, "--rate must be above 0");
    ensure!(args.writers > args.revocations as usize, "--writers must be above --revocations");
    ensure!(
        args.devices > args.writers + args.readers + HELPERS.len(),
        "--devices must be above --writers, --readers and {} more",
        HELPERS.len()
    );
    let dir = tempfile::tempdir_in(args.dir.clone().unwrap_or_else(std::env::temp_dir))?;
    simulate(args.seed, async |world| {
        let profile = StoreProfile {
            latency: Duration::from_millis(40),
            latency_tail: Duration::from_millis(300),
            has_heavy_tail: true,
            staleness: Duration::from_secs(3),
            ..StoreProfile::default()
        };
        let (process, founder) = found(&world, 100, profile).await;
        let helpers = HELPERS.iter().zip(1..).map(|(role, no)| join(&world, &founder, no, *role));
        let _helpers = join_all(helpers).await;
        load(&world, (&process, &founder), args.documents).await;
        let first_reader = args.devices - args.readers;
        let ask = |no, role| ask_to_join(&world, &founder, no, role);
        let absent = join_all((HELPERS.len() + 1..first_reader).map(|no| ask(no, Role::Writer)));
        let anchors = absent.await.into_iter().take(args.writers).map(|(_, anchor)| anchor);
        let anchors = Vec::from_iter(anchors);
        let readers = (first_reader..args.devices).map(async |no| {
            let (process, anchor) = ask(no, Role::ReadOnly).await;
            Reader::start(process, anchor, dir.path().join(no.to_string()), no % 2 == 0).await
        });
        let readers = join_all(readers).await;
        // The first closing archives the enrolments, which is not what is timed.
        let mut writers = Writers::new(&world, &founder, &anchors)?;
        world.sleep(REST).await;
        founder.revoke(&[writers.id(args.writers - 1)], None)?;
        let is_done = |lost| founder.revocation(lost).is_some_and(|it| it.stage == Stage::Done);
        let is_still = world.until(10 * REST, || is_done(writers.id(args.writers - 1))).await;
        ensure!(is_still, "the first revocation did not end");
        world.sleep(REST).await;

        eprintln!("The saves begin.");
        readers.iter().for_each(|reader| _ = reader.take_usage());
        for turn in 0..=args.revocations {
            if turn > 0 {
                founder.revoke(&[writers.id(3 * turn as usize % args.writers)], None)?;
            }
            writers.save_for(args.gap, args.rate).await?;
        }
        let usages = Vec::from_iter(readers.iter().map(Reader::take_usage));
        world.sleep(REST).await;
        let seconds = (args.gap * (args.revocations + 1)).as_secs_f64();
        for (reader, Usage { time, has_relayed, commits, rows, bytes }) in
            readers.iter().zip(usages)
        {
            let (seen, heads) = (reader.space.heads(), founder.heads());
            ensure!(seen == heads, "a reader has not seen all that the founder has");
            let each = |count: u64| (count as f64 / writers.saves as f64 * 10.0).round() / 10.0;
            let report = json!({
                "attentive": reader.is_attentive,
                "relayed": has_relayed,
                "core_percent": (time.as_secs_f64() / seconds * 1e5).round() / 1e3,
                "micros_per_save": each(time.as_micros() as u64),
                "commits": commits,
                "rows_per_save": each(rows),
                "bytes_per_save": each(bytes),
            });
            println!("{report}");
        }
        Ok(ExitCode::SUCCESS)
    })
}

async fn load(world: &World, (process, founder): (&Process, &Space), documents: usize) {
    let mut rng = world.fork_rng();
    let changes = Vec::from_iter((0..documents).map(|no| {
        let path = DocPath::new(&format!("archive/{}/{no}.bin", no / 500));
        let (path, source) = (path.expect("it is plain"), rng.random::<[u8; 32]>().to_vec());
        let target =
            Target::File { path, attributes: Default::default(), source: Arc::new(source) };
        Change { base: Vec::new(), target }
    }));
    let space = founder.clone();
    let save = async move {
        for changes in changes.chunks(DOCUMENTS_AT_ONCE) {
            space.save(changes.to_vec(), |_| Batch::new()).await.expect("the stores are up");
        }
    };
    process.run(save).await.expect("nothing crashes");
}
