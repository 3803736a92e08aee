//! Times the storm's five revocations on virtual time, where no machine's load can blur a small gain.
//!
//! `cargo run -p cranny-sim --example revocations -- --help`

use std::{fmt, time::Duration};

use clap::Parser;
use cranny_engine::Stage;
use cranny_format::enrolment::Role;
use cranny_sim::{Cluster, Node, Setup, StoreProfile, World, simulate};
use futures::future::join_all;
use parking_lot::Mutex;
use tracing_subscriber::{
    fmt::{format::Writer, time::FormatTime},
    util::SubscriberInitExt,
};

const ADMINS: usize = 3;
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Parser)]
struct Args {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// How many seeds run, side by side
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(9..))]
    devices: u16,
    /// How many blobs there are to move
    #[arg(long, default_value_t = 400)]
    blobs: usize,
    #[arg(long, default_value_t = 3000)]
    stale_ms: u64,
    /// The median round trip
    #[arg(long, default_value_t = 40)]
    latency_ms: u64,
    /// Its 99th percentile
    #[arg(long, default_value_t = 300)]
    tail_ms: u64,
    /// The seconds between revocations
    #[arg(long, default_value_t = 27)]
    every: u32,
    /// Kills the second revoker this long after it asks, until the fourth revocation is near
    #[arg(long)]
    kill_after_ms: Option<u64>,
    /// Prints each device's steps
    #[arg(long)]
    steps: bool,
}

/// What one seed took.
struct Times {
    done: Vec<Duration>,
    longest_save: Duration,
}

struct Stopwatch(World, Duration);

impl FormatTime for Stopwatch {
    fn format_time(&self, line: &mut Writer<'_>) -> fmt::Result {
        write!(line, "{:8.3}", (self.0.now() - self.1).as_secs_f64())
    }
}

fn main() {
    let args = Args::parse();
    let seeds = args.first_seed..args.first_seed + args.seeds;
    let runs = std::thread::scope(|scope| {
        let run = |seed| scope.spawn(move || simulate(seed, async |it| storm(it, args).await));
        let threads = Vec::from_iter(seeds.clone().map(run));
        Vec::from_iter(threads.into_iter().map(|it| it.join().expect("every promise holds")))
    });
    for (seed, Times { done, longest_save }) in seeds.zip(&runs) {
        println!("seed {seed}: done {done:.1?}, longest save {longest_save:.1?}");
    }
    let done = Vec::from_iter(runs.iter().flat_map(|it| it.done.clone()));
    let mean = done.iter().sum::<Duration>() / done.len().max(1) as u32;
    let worst = done.into_iter().max().unwrap_or_default();
    let save = runs.iter().map(|it| it.longest_save).max().unwrap_or_default();
    println!("done: mean {mean:.1?}, worst {worst:.1?}; longest save {save:.1?}");
}

async fn storm(world: World, args: Args) -> Times {
    let nodes = Box::pin(populate(&world, args)).await;
    let log = tracing_subscriber::fmt().with_timer(Stopwatch(world.clone(), world.now()));
    let _log = args.steps.then(|| log.with_level(false).with_target(false).finish().set_default());
    let (admins, others) = nodes.split_at(ADMINS);
    let (lost, staying) = others.split_at(4);
    let targets = [&lost[0], &lost[1], &lost[2], &admins[2], &lost[3]];
    let revocations = targets.into_iter().zip(0..).map(async |(target, turn): (&Node, u32)| {
        world.sleep(SECOND * (20 + args.every * turn)).await;
        let (asked, revoker) = (world.now(), &admins[turn as usize % 2]);
        revoker.revoke(target).await.expect("an admin may revoke");
        let killed_after = args.kill_after_ms.filter(|_| turn == 1).map(Duration::from_millis);
        let outage = async {
            let Some(after) = killed_after else { return };
            world.sleep(after).await;
            revoker.crash();
            world.sleep(SECOND * args.every * 5 / 3 - after).await;
            revoker.start();
        };
        let done = async {
            let watcher = if killed_after.is_some() { &admins[0] } else { revoker };
            watcher.reach(target, Stage::Done).await;
            world.now() - asked
        };
        tokio::join!(biased; outage, done).1
    });
    let (writers, longest_save) = (&staying[..staying.len().min(25)], Mutex::default());
    let saves = writers.iter().zip(0..).map(async |(writer, turn): (&Node, u32)| {
        world.sleep(SECOND * turn / 5).await;
        keep_saving(&world, writer, &longest_save).await;
    });
    tokio::select! {
        biased;
        done = join_all(revocations) => Times { done, longest_save: *longest_save.lock() },
        _ = join_all(saves) => unreachable!("the writers go on for ever"),
    }
}

/// A settled space, with its admins first.
async fn populate(world: &World, args: Args) -> Vec<Node> {
    let profile = StoreProfile {
        latency: Duration::from_millis(args.latency_ms),
        latency_tail: Duration::from_millis(args.tail_ms),
        has_heavy_tail: true,
        staleness: Duration::from_millis(args.stale_ms),
        ..StoreProfile::default()
    };
    let lease = (8 * profile.latency).max(2 * SECOND);
    let setup = Setup { stores: 12, profile, lease, notices_copies: true, ..Setup::default() };
    let cluster = Cluster::create(world, setup).await;
    let founder = cluster.node(0);
    join_all((1..ADMINS).map(|_| cluster.join(&founder, Role::Admin))).await;
    join_all((ADMINS..args.devices.into()).map(|_| cluster.join(&founder, Role::Writer))).await;
    let nodes = cluster.nodes();
    let loads = nodes.iter().map(async |node| {
        for index in 0..args.blobs.div_ceil(nodes.len()) {
            node.write(&format!("old/{node}/{index}"), "old").await.expect("the stores are up");
        }
    });
    world.sleep(90 * SECOND).await;
    join_all(loads).await;
    nodes
}

/// Saves every five seconds, and notes the longest wait.
async fn keep_saving(world: &World, writer: &Node, longest: &Mutex<Duration>) {
    for count in 0u32.. {
        let asked = world.now();
        while writer.write(&format!("new/{writer}/{count}"), "news").await.is_err() {
            world.sleep(SECOND / 4).await;
        }
        let wait = (world.now() - asked).max(*longest.lock());
        *longest.lock() = wait;
        world.sleep(5 * SECOND).await;
    }
}
