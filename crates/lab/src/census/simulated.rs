//! `cranny-lab census`: one space's requests, waits and revocations, on the simulator's virtual time.

use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use cranny_engine::{Batch, Change, Event, Space, Stage, Target};
use cranny_format::{DocPath, enrolment::Role};
use cranny_sim::{
    Exchange, Process, StoreProfile, World,
    envelope::{ask_to_join, found_with_kit, join, open_and_run},
    simulate,
};
use futures::future::join_all;
use humantime::parse_duration;
use parking_lot::Mutex;
use rand::{RngExt, distr::Distribution};
use serde_json::json;
use tracing_subscriber::layer::SubscriberExt;

use super::{Census, Counts, Meter, Revocation, Step, StepLayer, Verb, is_attentive};
use crate::{
    check::{SEEN_WITHIN, Waits},
    record::{Micros, SECOND},
    trace::{WRITERS_SKEW, zipf},
};

/// How long a revocation is given.
const PATIENCE: Duration = Duration::from_secs(600);

/// A device saves one manifest at a time, so it could not load fast over a longer round trip.
const LOADING_LATENCY: Duration = Duration::from_millis(2);

/// How long after it has failed a put or deletion may land.
const LATENESS: Duration = Duration::from_secs(2);

/// How long a starved device runs at a time.
const TIME_SLICE: Duration = Duration::from_millis(300);

/// The documents in one of the founder's saves.
const DOCUMENTS_AT_ONCE: usize = 2000;

/// How long a user waits for a file to open.
const OPEN_PATIENCE: Duration = Duration::from_secs(20);

/// How long a loaded space is given to change its keys.
const KEYS_PATIENCE: Duration = Duration::from_secs(600);

/// Counts one space's requests by class and role, and times its revocations, on virtual time.
///
/// It measures, and checks no promise but the 30 s.
#[derive(clap::Args, Clone)]
pub struct Args {
    /// The running devices: first the admins, then the writers.
    #[arg(long, default_value_t = 40)]
    devices: usize,
    /// Further devices that are enrolled and never run.
    #[arg(long, default_value_t = 0)]
    absent: usize,
    /// Further devices that all ask to join as the warm-up ends, and never run.
    #[arg(long, default_value_t = 0)]
    joiners: usize,
    /// How many of the devices are admins.
    #[arg(long, default_value_t = 3)]
    admins: usize,
    /// How many of the first admins vault old content, and lend it.
    #[arg(long, default_value_t = 0)]
    lenders: usize,
    /// The age from which they vault it.
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    vault_after: Duration,
    /// Documents that the founder has saved, and that any lenders have vaulted, before all else.
    #[arg(long, default_value_t = 0)]
    documents: usize,
    /// The bytes in each of those.
    #[arg(long, default_value_t = 100_000)]
    document_bytes: usize,
    /// Reads a second of those, over all devices that are no admins.
    #[arg(long, default_value_t = 0.0)]
    reads: f64,
    /// How many of the devices save, a few far more often than the rest [default: a quarter].
    #[arg(long)]
    writers: Option<usize>,
    /// Saves a second, over all writers. With 0 the space is quiet.
    #[arg(long, default_value_t = 1.0)]
    rate: f64,
    /// The bytes in each save.
    #[arg(long, default_value_t = 4096)]
    bytes: usize,
    /// How many stores the space has.
    #[arg(long, default_value_t = 12)]
    stores: usize,
    /// The staleness bound S.
    #[arg(long, default_value = "3s", value_parser = parse_duration)]
    stale: Duration,
    /// The usual round trip. One request in a hundred takes up to twelve times as long.
    #[arg(long, default_value = "50ms", value_parser = parse_duration)]
    latency: Duration,
    /// Gives the round trips a replay's heavy tail, with this 99th percentile.
    #[arg(long, value_parser = parse_duration)]
    p99: Option<Duration>,
    /// The share of requests that fail, from the warm-up on. Half of such puts and deletions land within 2 s.
    #[arg(long, value_name = "P", default_value_t = 0.0)]
    failure_chance: f64,
    /// The most requests that one device can send in a second.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    device_rate: Option<u32>,
    /// The most bytes of objects that one store passes in a second. The rest queue.
    #[arg(long, value_name = "BYTES", value_parser = clap::value_parser!(u64).range(1..))]
    byte_limit: Option<u64>,
    /// The most requests that one store has under way. It hangs up on more.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    connection_limit: Option<u32>,
    /// Saves that come first. The warm-up then begins after two changes of keys, each of which gets ten minutes.
    #[arg(long, default_value_t = 0)]
    loaded: u64,
    /// How many of those are made in a second.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u64).range(1..))]
    load_rate: u64,
    /// How long the space runs before anything is counted.
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    warm_up: Duration,
    /// How long it then runs before the first revocation.
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    calm: Duration,
    /// How many devices are revoked: a writer and a reader in turn.
    #[arg(long, default_value_t = 2)]
    revocations: u32,
    /// The time from one revocation's request to the next.
    #[arg(long, default_value = "54s", value_parser = parse_duration)]
    gap: Duration,
    /// How many admins take turns to revoke, from the founder on.
    #[arg(long, default_value_t = 2)]
    revokers: usize,
    /// Which revocation, from 0, is of the last admin.
    #[arg(long, value_name = "TURN")]
    lose_admin: Option<u32>,
    /// Kills each revoker this long after its request, and restarts it once another says `done`.
    #[arg(long, value_name = "AFTER", value_parser = parse_duration)]
    kill_revoker: Option<Duration>,
    /// Starves all but the admins of processor time: each runs for 0.3 s, and then waits up to this long.
    #[arg(long, value_name = "WAIT", value_parser = parse_duration)]
    starve: Option<Duration>,
    /// Decides every random choice.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// A simulated space under load.
struct Run {
    args: Args,
    world: World,
    devices: RefCell<Vec<(Process, Space)>>,
    /// By the number of the machine.
    meters: HashMap<usize, Meter>,
    saves: Arc<Mutex<Saves>>,
    /// The number of the next save.
    serial: Cell<u64>,
}

/// What has become of the saves so far.
#[derive(Default)]
struct Saves {
    by_path: HashMap<DocPath, Save>,
    /// When each device's user did something.
    acts: HashMap<usize, Vec<Micros>>,
    attentive: Waits,
    background: Waits,
    opened: Waits,
    opens_failed: u64,
}

struct Save {
    author: usize,
    asked: Micros,
    saved: Option<Micros>,
    /// How many devices saw it more than 30 s after that.
    late: u64,
}

/// Prints the tables on standard error, and then the report as JSON.
pub fn run(args: Args) -> Result<ExitCode> {
    ensure!(args.admins >= 1 && args.revokers >= 1, "--admins and --revokers must be at least 1");
    ensure!(
        args.stores >= 1 && args.writers != Some(0),
        "--stores and --writers must be at least 1"
    );
    ensure!(
        args.p99.is_none_or(|p99| p99 >= args.latency && !args.latency.is_zero()),
        "--p99 must be at least --latency, which must be above 0"
    );
    ensure!((0.0..=1.0).contains(&args.failure_chance), "--failure-chance must be from 0 to 1");
    ensure!(args.lenders <= args.admins, "--lenders must be at most --admins");
    ensure!(
        args.reads == 0.0 || args.reads > 0.0 && args.documents > 0 && args.devices > args.admins,
        "--reads needs --documents, and devices that are no admins"
    );
    ensure!(args.rate.is_finite() && args.rate >= 0.0, "--rate must be 0 or more");
    ensure!(
        args.admins + args.revocations as usize <= args.devices,
        "--devices must be at least --admins plus --revocations"
    );
    simulate(args.seed, async |world| {
        let steps = Arc::new(Mutex::new(Vec::new()));
        let note = {
            let (world, steps) = (world.clone(), steps.clone());
            move |step: Step| steps.lock().push((world.now(), step))
        };
        let log = tracing_subscriber::registry().with(StepLayer(note));
        let _logging = tracing::subscriber::set_default(log);
        let run = Run::start(args, world.clone()).await;
        run.load().await;
        run.args.device_rate.inspect(|rate| world.limit_each_machine(*rate));
        for store in world.stores() {
            store.tune(|it| (it.failure_chance, it.lateness) = (run.args.failure_chance, LATENESS));
        }
        world.limit_each_store(run.args.byte_limit, run.args.connection_limit);
        let start = world.now() + run.args.warm_up;
        let mut counts = Vec::new();
        let revocations = tokio::select! {
            biased;
            revocations = run.revoke_all(start) => revocations,
            () = run.keep_saving(run.args.rate, start) => unreachable!(),
            () = run.keep_reading(start) => unreachable!(),
            () = run.keep_counting(start, &mut counts) => unreachable!(),
            () = run.keep_starving(start) => unreachable!(),
            () = run.let_joiners_ask(start) => unreachable!(),
        };
        (0..run.args.devices).for_each(|device| run.device(device).0.machine().resume());
        world.sleep(Duration::from_micros(SEEN_WITHIN as u64) * 2).await;
        let steps = steps.lock();
        let since = steps.iter().filter_map(|(at, step)| Some((at.checked_sub(start)?, step)));
        let steps = Vec::from_iter(since.map(|(at, step)| (at.as_secs_f64(), step)));
        run.report(&Census::of(revocations, (1..).map(f64::from).zip(&counts), 1.0, &steps));
    });
    Ok(ExitCode::SUCCESS)
}

impl Run {
    async fn start(args: Args, world: World) -> Self {
        // Before the first name is derived.
        drop(Meter::new());
        let profile = StoreProfile {
            latency: args.latency,
            latency_tail: args.p99.unwrap_or(12 * args.latency),
            has_heavy_tail: args.p99.is_some(),
            staleness: args.stale,
            ..StoreProfile::default()
        };
        let (first, kit) = found_with_kit(&world, args.stores, profile).await;
        let mut devices = vec![first];
        let founder = devices[0].1.clone();
        for (numbers, role) in
            [(1..args.admins, Role::Admin), (args.admins..args.devices, Role::Writer)]
        {
            devices.extend(join_all(numbers.map(|no| join(&world, &founder, no, role))).await);
        }
        let (space, mut rng) = (founder.clone(), world.fork_rng());
        let documents = Vec::from_iter((0..args.documents).map(|number| {
            let mut bytes = vec![0; args.document_bytes];
            rng.fill(&mut bytes[..]);
            new_file(document(number), bytes)
        }));
        let save = async move {
            for documents in documents.chunks(DOCUMENTS_AT_ONCE) {
                space.save(documents.to_vec(), |_| Batch::new()).await.expect("the stores are up");
            }
        };
        devices[0].0.run(save).await.expect("nothing crashes yet");
        for (process, space) in &devices[..args.lenders] {
            let (space, kit, after) = (space.clone(), kit.clone(), args.vault_after);
            let has_documents = args.documents > 0;
            let lend = async move {
                let attempt = async || {
                    if has_documents {
                        space.start_lending(&kit, Duration::ZERO).await?;
                        space.tend_vault().await?;
                    }
                    space.start_lending(&kit, after).await
                };
                while let Err(error) = attempt().await {
                    assert!(error.is_transient(), "an admin with the kit may lend: {error}");
                    space.runtime().sleep(Duration::from_secs(1)).await;
                }
            };
            process.run(lend).await.expect("nothing crashes yet");
        }
        let absent = args.devices..args.devices + args.absent;
        join_all(absent.map(|no| ask_to_join(&world, &founder, no, Role::Writer))).await;
        let meters = devices.iter().map(|(process, _)| (process.machine().id(), Meter::new()));
        let (meters, devices) = (meters.collect(), RefCell::new(devices));
        let run = Self { args, world, devices, meters, saves: Arc::default(), serial: 0.into() };
        (0..run.args.devices).for_each(|device| run.note_sightings(device));
        run
    }

    fn device(&self, number: usize) -> (Process, Space) {
        self.devices.borrow()[number].clone()
    }

    /// Times what a device sees, until it is killed.
    fn note_sightings(&self, device: usize) {
        let (process, space) = self.device(device);
        let (world, mut events, saves) =
            (self.world.clone(), space.subscribe(), self.saves.clone());
        process.start(async move {
            while let Some(event) = events.recv().await {
                if let Event::Accepted { paths, .. } = event {
                    paths.iter().for_each(|path| saves.lock().seen(device, path, micros(&world)));
                }
            }
        });
    }

    async fn load(&self) {
        let (Args { loaded, load_rate, rate, .. }, world) = (self.args.clone(), &self.world);
        if loaded == 0 {
            return;
        }
        let time = Duration::from_secs_f64(loaded as f64 / load_rate as f64);
        let usual = world.store(0).profile();
        let set_latency = |latency: Duration, tail: Duration| {
            let tune = |it: &mut StoreProfile| (it.latency, it.latency_tail) = (latency, tail);
            world.stores().iter().for_each(|store| store.tune(tune));
        };
        let forget_requests = async {
            loop {
                world.sleep(Duration::from_secs(1)).await;
                world.take_log();
            }
        };
        set_latency(LOADING_LATENCY, 12 * LOADING_LATENCY);
        let saves = self.keep_saving(load_rate as f64, Duration::MAX);
        let _ = tokio::time::timeout(time, futures::future::join(saves, forget_requests)).await;
        set_latency(usual.latency, usual.latency_tail);
        let epoch = || self.device(0).1.status().epoch;
        // The first change of keys may have been brought on by what was loaded.
        let two_changes = async {
            for _ in 0..2 {
                let before = epoch();
                let _ = world.until(KEYS_PATIENCE, || epoch() != before).await;
            }
        };
        tokio::select! {
            biased;
            () = two_changes => {}
            () = self.keep_saving(rate, Duration::MAX) => unreachable!(),
        }
    }

    async fn let_joiners_ask(&self, start: Duration) {
        let (Args { devices, absent, joiners, .. }, world) = (&self.args, &self.world);
        world.sleep(start.saturating_sub(world.now())).await;
        let (founder, first) = (self.device(0).1, devices + absent);
        let asks =
            (first..first + joiners).map(|no| ask_to_join(world, &founder, no, Role::Writer));
        join_all(asks).await;
        std::future::pending().await
    }

    async fn keep_starving(&self, start: Duration) {
        let Some(wait) = self.args.starve else { return std::future::pending().await };
        self.world.sleep(start.saturating_sub(self.world.now())).await;
        let starve = async |device| {
            let ((process, _), mut rng) = (self.device(device), self.world.fork_rng());
            loop {
                process.machine().pause();
                self.world.sleep(wait.mul_f64(rng.random())).await;
                process.machine().resume();
                self.world.sleep(TIME_SLICE).await;
            }
        };
        join_all((self.args.admins..self.args.devices).map(starve)).await;
    }

    /// Saves at random times, and times the saves from `start` on.
    async fn keep_saving(&self, rate: f64, start: Duration) {
        let (Args { devices, admins, bytes, .. }, world) = (self.args.clone(), &self.world);
        if rate == 0.0 {
            return std::future::pending().await;
        }
        let writers = zipf(self.args.writers.unwrap_or(devices.div_ceil(4)) as u32, WRITERS_SKEW);
        let (mut rng, mut due) = (world.fork_rng(), world.now());
        loop {
            // Timers count whole milliseconds, which must not lower a high rate.
            due += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / rate);
            world.sleep(due.saturating_sub(world.now())).await;
            let serial = self.serial.replace(self.serial.get() + 1);
            let (author, asked) = ((admins + writers.sample(&mut rng)) % devices, micros(world));
            let path = DocPath::new(&format!("note-{serial}")).expect("the path is plain");
            let (process, space) = self.device(author);
            self.meters[&process.machine().id()].wrote(asked);
            self.saves.lock().acts.entry(author).or_default().push(asked);
            if world.now() >= start {
                let save = Save { author, asked, saved: None, late: 0 };
                self.saves.lock().by_path.insert(path.clone(), save);
            }
            let change = new_file(path.clone(), (&mut rng).random_iter().take(bytes).collect());
            let (world, saves) = (world.clone(), self.saves.clone());
            process.start(async move {
                if space.save(vec![change], |_| Batch::new()).await.is_ok()
                    && let Some(save) = saves.lock().by_path.get_mut(&path)
                {
                    save.saved = Some(micros(&world));
                }
            });
        }
    }

    /// Opens documents at random times from `start` on, on devices that are not revoked by then.
    async fn keep_reading(&self, start: Duration) {
        let (Args { devices, admins, documents, reads, .. }, world) = (&self.args, &self.world);
        if *reads == 0.0 {
            return std::future::pending().await;
        }
        let (mut rng, mut due) = (world.fork_rng(), start);
        loop {
            due += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / reads);
            world.sleep(due.saturating_sub(world.now())).await;
            let (process, space) = self.device(rng.random_range(*admins..*devices));
            let entry = space.entry(&document(rng.random_range(0..*documents)));
            let Ok(Some(entry)) = entry else { continue };
            let (world, saves, admin) = (world.clone(), self.saves.clone(), self.device(0).1);
            process.start(async move {
                let began = micros(&world);
                let read = tokio::time::timeout(OPEN_PATIENCE, space.read(entry.version)).await;
                if admin.revocation(space.device()).is_none() {
                    let mut saves = saves.lock();
                    saves.opened.add(micros(&world) - began);
                    saves.opens_failed += u64::from(!matches!(read, Ok(Ok(_))));
                }
            });
        }
    }

    /// Adds the counts of each second from `start` on.
    async fn keep_counting(&self, start: Duration, seconds: &mut Vec<Counts>) {
        let stores = Vec::from_iter((0..self.args.stores).map(|no| Arc::from(no.to_string())));
        self.world.sleep(start - self.world.now()).await;
        self.world.take_log();
        loop {
            self.world.sleep(Duration::from_secs(1)).await;
            for Exchange { request, size, .. } in self.world.take_log() {
                let Some(meter) = self.meters.get(&request.from) else { continue };
                let verb = match request.verb {
                    cranny_sim::Verb::Get => Verb::Get,
                    cranny_sim::Verb::Put => Verb::Put,
                    cranny_sim::Verb::Delete => Verb::Delete,
                };
                meter.sent(&stores[request.store], verb, request.name, request.traffic);
                size.inspect(|size| meter.carried(verb, request.name, request.traffic, *size));
            }
            let mut counts = Counts::default();
            for (process, space) in self.devices.borrow().iter().filter(|it| it.0.is_alive()) {
                let meter = &self.meters[&process.machine().id()];
                meter.read_second(space, micros(&self.world), &mut counts);
            }
            seconds.push(counts);
        }
    }

    async fn revoke_all(&self, start: Duration) -> Vec<Revocation> {
        self.world.sleep(self.args.warm_up + self.args.calm).await;
        join_all((0..self.args.revocations).map(|turn| self.revoke(turn, start))).await
    }

    async fn revoke(&self, turn: u32, start: Duration) -> Revocation {
        let (args, world) = (&self.args, &self.world);
        world.sleep(args.gap * turn).await;
        let (by, rank) = (turn as usize % args.revokers.min(args.admins), turn as usize / 2);
        let lost = match turn.is_multiple_of(2) {
            _ if args.lose_admin == Some(turn) => args.admins - 1,
            true => args.admins + rank,
            false => args.devices - 1 - rank,
        };
        let (lost, (revoker, space)) = (self.device(lost).1.device(), self.device(by));
        let now = || (world.now() - start).as_secs_f64();
        let asked = now();
        self.saves.lock().acts.entry(by).or_default().push(micros(world));
        // A revoker that is still dead from an earlier turn asks for nothing.
        if space.revoke(&[lost], Some(u64::MAX)).is_err() {
            return Revocation { asked, ..Revocation::default() };
        }
        let reached = async |stage: Stage| {
            let says = |(_, admin): &(Process, Space)| {
                admin.revocation(lost).is_some_and(|it| it.stage >= stage)
            };
            let is_said = || self.devices.borrow()[..args.admins].iter().any(says);
            world.until(PATIENCE, is_said).await.then(now)
        };
        let kill = async {
            world.sleep(args.kill_revoker?).await;
            revoker.machine().crash();
            revoker.machine().with_disk(|disk| disk.anchor.clone())
        };
        let (cut_off, done, killed) =
            futures::join!(reached(Stage::CutOff), reached(Stage::Done), kill);
        if let Some(anchor) = killed {
            let process = revoker.machine().boot();
            let space = open_and_run(&process, anchor).await;
            self.devices.borrow_mut()[by] = (process, space);
        }
        Revocation { asked, cut_off, done, steps: Vec::new() }
    }

    fn report(&self, census: &Census) {
        let (saves, devices) = (self.saves.lock(), self.devices.borrow());
        let running = devices.iter().filter(|(_, space)| space.check_running().is_ok());
        let (mut waits, mut saved, mut late) = (Waits::default(), 0, 0);
        for (path, save) in &saves.by_path {
            let Some(at) = save.saved else { continue };
            waits.add(at - save.asked);
            let blind = running.clone().filter(|(_, space)| matches!(space.entry(path), Ok(None)));
            let is_due = at + SEEN_WITHIN < micros(&self.world);
            late += save.late + if is_due { blind.count() as u64 } else { 0 };
            saved += 1;
        }
        let mut report = json!({
            "saved": saved,
            "late": late,
            "vaulted_bytes": devices[0].1.status().vault.vaulted_bytes,
            "epochs": devices[0].1.status().epoch.depth,
            "opened_s": saves.opened.spread(),
            "opens_failed": saves.opens_failed,
            "saved_s": waits.spread(),
            "seen_attentive_s": saves.attentive.spread(),
            "seen_background_s": saves.background.spread(),
        });
        eprintln!("{census}{report}");
        report["census"] = json!(census);
        println!("{report}");
    }
}

impl Saves {
    fn seen(&mut self, device: usize, path: &DocPath, t: Micros) {
        let Some(save) = self.by_path.get_mut(path).filter(|it| it.author != device) else {
            return;
        };
        save.late += u64::from(save.saved.is_some_and(|saved| t - saved > SEEN_WITHIN));
        match self.acts.get(&device).is_some_and(|acts| is_attentive(acts, save.asked)) {
            true => self.attentive.add(t - save.asked),
            false => self.background.add(t - save.asked),
        }
    }
}

fn document(number: usize) -> DocPath {
    DocPath::new(&format!("archive/{number}")).expect("the path is plain")
}

fn new_file(path: DocPath, bytes: Vec<u8>) -> Change {
    let target = Target::File { path, attributes: Default::default(), source: Arc::new(bytes) };
    Change { base: Vec::new(), target }
}

fn micros(world: &World) -> Micros {
    (world.now().as_secs_f64() * SECOND as f64) as Micros
}
