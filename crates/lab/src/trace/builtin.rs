//! The built-in traces.

use anyhow::{Result, ensure};
use cranny_store::server::Limits;
use rand::RngExt;

use super::{
    DeviceNo, Op, Trace, changes, lenders, lived_in,
    load::{Builder, Shape, archived},
    storm, troubles, upkeep,
};

/// Prints a built-in workload
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The workload.
    pub name: Name,
    /// The same seed gives the same trace.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Sizes that replace the trace's own.
    #[command(flatten)]
    pub scale: Scale,
}

/// A built-in trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Name {
    /// Devices save at a steady rate, and nothing goes wrong.
    Calm,
    /// Nobody does anything.
    Idle,
    /// Two devices are stolen and revoked while 200 write.
    RevokeUnderLoad,
    /// 200 devices write over stores that answer as stale as they may, while readers restart.
    StaleHeads,
    /// Documents are replaced and compacted, through a revocation, while a device is away.
    CompactAway,
    /// Every kind of fault, drawn at random, under load.
    Faults,
    /// Compactions and links, while devices and stores fail at random.
    CompactFaults,
    /// Each home store comes back with an old or empty disk, and devices die for good.
    LostDisks,
    /// Stores are added, removed and destroyed, two homes among them, while devices fail.
    ChangeStores,
    /// Every admin is lost, and the recovery kit takes over while devices and stores fail.
    Recovery,
    /// Every device is upgraded under load, between two revocations. Replay it with --upgrade-from.
    Upgrade,
    /// One store after another takes requests and never answers, through two revocations.
    SilentStores,
    /// Stores answer 503 with `Retry-After`, to all or to one writer, through two revocations.
    BusyStores,
    /// A writer is told to put a blob again later, and a revocation moves that blob meanwhile.
    RetriedPuts,
    /// Eight devices share one store that serves ten requests a second, and one is revoked.
    RationedStore,
    /// Stores run out of room, and a device is revoked while all of them are full.
    FullStores,
    /// A few devices edit the same files, some of them large or held open, on a slow link.
    SameFiles,
    /// Every device but one is away half of the time, through three revocations.
    ComeAndGo,
    /// Two lenders fail in turn while thieves borrow, and then one of them is stolen.
    LenderFaults,
    /// The only lender is stolen, the kit gets the vault back, and then it is turned off.
    LostLender,
    /// 2,000 devices, 500 of them writing, and five revocations.
    Storm,
    /// The storm, with a home store killed.
    StormHomeStore,
    /// The storm, with all relays killed three times.
    StormRelays,
    /// The storm, with an admin killed a second after it revokes.
    StormAdmin,
    /// The storm, with an admin killed while it rotates.
    StormMidway,
    /// The storm, with twenty revocations in four minutes.
    StormTwenty,
    /// The storm, with forty devices revoked at once.
    StormForty,
    /// Many small saves come in haste, and then a writer is revoked under the storm's load.
    Aged,
    /// Two keepers, 750,000 documents and many single saves come before the storm's load. Replay it with --disks.
    LivedIn,
    /// Most of 240 devices wake within a minute and open old files through two keepers, beside revocations.
    Morning,
}

/// Sizes that replace a built-in trace's own.
#[derive(clap::Args, Clone, Debug, Default)]
pub struct Scale {
    /// The number of devices. Writers and saves shrink with it, and do not grow.
    #[arg(long)]
    pub devices: Option<u32>,
    /// How many more devices are enrolled and never run.
    #[arg(long, default_value_t = 0)]
    pub absent: u32,
    /// How many more devices run, and keep names only.
    #[arg(long, default_value_t = 0)]
    pub bystanders: u32,
    /// The number of stores.
    #[arg(long)]
    pub stores: Option<u32>,
    /// The number of documents loaded before the clock starts.
    #[arg(long)]
    pub documents: Option<u32>,
    /// Their size in all.
    #[arg(long)]
    pub megabytes: Option<u64>,
    /// The number of devices that write.
    #[arg(long)]
    pub writers: Option<u32>,
    /// Saves a second, over all writers.
    #[arg(long)]
    pub rate: Option<f64>,
    /// How many of the first admins vault what is loaded, and lend it.
    #[arg(long, default_value_t = 0)]
    pub lenders: u32,
    /// Reads a second of documents that were loaded, over all devices.
    #[arg(long, default_value_t = 0.0)]
    pub reads: f64,
    /// For `lived-in`, the saves before the clock starts [default: 100000].
    #[arg(long)]
    pub saves: Option<u32>,
    /// For `lived-in`, the seconds of rest after those [default: 1020].
    #[arg(long)]
    pub rest: Option<f64>,
    /// How long the trace lasts.
    #[arg(long)]
    pub seconds: Option<f64>,
    /// How old a store's answer may be, in seconds.
    #[arg(long)]
    pub stale: Option<f64>,
    /// The median and 99th percentile of the stores' latency.
    #[arg(long, num_args = 2, value_names = ["MEDIAN", "P99"])]
    pub latency_ms: Option<Vec<f64>>,
    /// The share of puts on which the stores hang up, and which they carry out later.
    #[arg(long, value_name = "P")]
    pub late_put_chance: Option<f64>,
    /// The share of requests that the stores answer with 503.
    #[arg(long, value_name = "P")]
    pub throttle_chance: Option<f64>,
    /// The most that each store serves.
    #[command(flatten, next_help_heading = "Limits of each store")]
    pub limits: Limits,
}

const SMALL: Shape = Shape {
    devices: 20,
    stores: 9,
    desk_devices: 10,
    documents: 200,
    megabytes: 10,
    writers: 15,
    rate: 5.0,
    seconds: 60.0,
    ..storm::SHAPE
};

const TROUBLED: Shape = Shape { seconds: 200.0, ..SMALL };

const FEW: Shape = Shape {
    devices: 6,
    stores: 3,
    admins: 1,
    documents: 40,
    megabytes: 1,
    writers: 5,
    rate: 3.0,
    seconds: 150.0,
    ..SMALL
};

const HUNDREDS: Shape =
    Shape { devices: 200, documents: 2000, megabytes: 100, writers: 200, rate: 30.0, ..SMALL };

/// The most saves a second that a trace may ask for. It bounds the trace's size.
const RATE_MAX: f64 = 10_000.0;

impl Name {
    /// Builds the trace.
    pub fn trace(self, seed: u64, scale: &Scale) -> Result<Trace> {
        let (shape, devices_min, add_faults): (_, _, fn(&mut Builder)) = match self {
            Self::Calm => (SMALL, 1, |_| {}),
            Self::Idle => (Shape { writers: 0, seconds: 480.0, ..SMALL }, 1, idle),
            Self::RevokeUnderLoad => (Shape { devices: 220, ..HUNDREDS }, 6, revoke_under_load),
            Self::StaleHeads => (HUNDREDS, 2, stale_heads),
            Self::CompactAway => (Shape { seconds: 120.0, ..SMALL }, 6, compact_away),
            Self::Faults => (Shape { seconds: 180.0, rate: 10.0, ..SMALL }, 8, faults),
            Self::CompactFaults => {
                (Shape { seconds: 180.0, rate: 10.0, ..SMALL }, 12, upkeep::compact_faults)
            }
            Self::LostDisks => {
                (Shape { seconds: 200.0, rate: 10.0, ..SMALL }, 12, upkeep::lost_disks)
            }
            Self::ChangeStores => {
                (Shape { seconds: 280.0, rate: 10.0, ..SMALL }, 12, changes::change_stores)
            }
            Self::Recovery => {
                (Shape { seconds: 200.0, rate: 10.0, ..SMALL }, 12, changes::recovery)
            }
            Self::Upgrade => (TROUBLED, 8, changes::upgrade),
            Self::SilentStores => (TROUBLED, 6, troubles::silent_stores),
            Self::BusyStores => (TROUBLED, 8, troubles::busy_stores),
            Self::RetriedPuts => {
                let shape = Shape { devices: 9, writers: 8, rate: 1.0, seconds: 120.0, ..FEW };
                (shape, 8, troubles::retried_puts)
            }
            Self::RationedStore => {
                let shape = Shape { devices: 8, stores: 1, rate: 0.2, documents: 20, ..FEW };
                (shape, 4, troubles::rationed_store)
            }
            Self::FullStores => (TROUBLED, 6, troubles::full_stores),
            Self::SameFiles => {
                (Shape { latency_ms: [150.0, 1500.0], ..FEW }, 4, troubles::same_files)
            }
            Self::ComeAndGo => (TROUBLED, 8, troubles::come_and_go),
            Self::LenderFaults => (Shape { seconds: 260.0, ..SMALL }, 8, lenders::lender_faults),
            Self::LostLender => (TROUBLED, 6, lenders::lost_lender),
            Self::Storm => (storm::SHAPE, 14, storm::five_revocations),
            Self::StormHomeStore => (storm::SHAPE, 14, storm::home_store_killed),
            Self::StormRelays => (storm::SHAPE, 14, storm::relays_killed),
            Self::StormAdmin => (storm::SHAPE, 14, storm::admin_killed),
            Self::StormMidway => (storm::SHAPE, 14, storm::admin_killed_midway),
            Self::StormTwenty => (storm::SHAPE, 64, storm::twenty_revocations),
            Self::Aged => (storm::AGED, 14, storm::after_many_saves),
            Self::LivedIn => (lived_in::SHAPE, 14, lived_in::revocations),
            Self::Morning => (lenders::MORNING, 14, lenders::morning),
            Self::StormForty => (storm::SHAPE, 84, storm::forty_at_once),
        };
        let shape = scale.apply(shape);
        ensure!(shape.devices >= devices_min, "this trace needs {devices_min} devices or more");
        ensure!(shape.stores > 0, "a trace needs a store");
        ensure!((1.0..=86_400.0).contains(&shape.seconds), "a trace lasts from a second to a day");
        for rate in [shape.rate, scale.reads] {
            ensure!((0.0..=RATE_MAX).contains(&rate), "a rate must be from 0 to {RATE_MAX}");
        }
        for chance in [scale.late_put_chance, scale.throttle_chance].into_iter().flatten() {
            ensure!((0.0..=1.0).contains(&chance), "a chance must be from 0 to 1");
        }
        ensure!(scale.lenders <= shape.admins, "this trace has {} admins", shape.admins);
        let has_past = scale.saves.is_some() || scale.rest.is_some();
        ensure!(self == Self::LivedIn || !has_past, "only `lived-in` takes --saves and --rest");
        let saves = scale.saves.unwrap_or(lived_in::SAVES);
        let mut builder = match self {
            Self::LivedIn => lived_in::with_past(shape, seed, saves, scale.rest),
            _ => Builder::new(shape, seed),
        };
        builder.setup.absent = scale.absent;
        if scale.lenders > 0 {
            builder.setup.lenders = (0..scale.lenders).collect();
        }
        builder.add_saves();
        add_faults(&mut builder);
        lenders::add_reads(&mut builder, scale.reads);
        let setup = &mut builder.setup;
        setup.late_put_chance = scale.late_put_chance.unwrap_or(setup.late_put_chance);
        setup.throttle_chance = scale.throttle_chance.unwrap_or(setup.throttle_chance);
        setup.limits = scale.limits;
        let added = setup.devices..setup.devices.saturating_add(scale.bystanders);
        (setup.devices, setup.bystanders) = (added.end, scale.bystanders);
        setup.follow.extend(added.map(|device| (device, Vec::new())));
        builder.finish()
    }
}

impl Scale {
    fn apply(&self, shape: Shape) -> Shape {
        let devices = self.devices.unwrap_or(shape.devices);
        let shrink = (f64::from(devices) / f64::from(shape.devices)).min(1.0);
        let shrunk = |count: f64| (count * shrink).ceil();
        let latency_ms = self.latency_ms.as_ref().and_then(|pair| pair[..].try_into().ok());
        Shape {
            devices,
            stores: self.stores.unwrap_or(shape.stores),
            admins: shape.admins.min(devices.div_ceil(2)),
            desk_devices: shape.desk_devices,
            documents: self.documents.unwrap_or(shrunk(shape.documents.into()) as u32),
            megabytes: self.megabytes.unwrap_or(shrunk(shape.megabytes as f64) as u64),
            writers: self.writers.unwrap_or(shrunk(shape.writers.into()) as u32).min(devices),
            rate: self.rate.unwrap_or(shape.rate * shrink),
            seconds: self.seconds.unwrap_or(shape.seconds),
            stale_s: self.stale.unwrap_or(shape.stale_s),
            latency_ms: latency_ms.unwrap_or(shape.latency_ms),
        }
    }
}

/// Devices slow down over their first five quiet minutes, so those are not counted.
fn idle(b: &mut Builder) {
    b.setup.warm_up_s = b.part(0.7);
    b.setup.measure = vec![b.shape.devices - 1];
}

/// The busiest writer is revoked; then another, while it is frozen with requests in flight.
fn revoke_under_load(b: &mut Builder) {
    b.steal_and_revoke(b.part(0.25), 0, b.writer(0));
    let (t, device) = (b.part(0.5), b.writer(1));
    b.steal_and_revoke(t, 1, device);
    b.at(t - 0.1, Op::Pause { device: Some(device), store: None, seconds: b.part(0.3) });
}

fn stale_heads(b: &mut Builder) {
    b.setup.stale_chance = Some(0.9);
    b.setup.late_put_chance = 0.02;
    for index in 0..b.shape.devices.min(16) {
        let (device, t) = (b.writer(index), b.part(0.1 + 0.05 * f64::from(index)));
        b.at(t, Op::Kill { device });
        b.at(t + 0.5, Op::Restart { device });
    }
}

/// The device that is away edits and renames versions that the others replaced long before.
fn compact_away(b: &mut Builder) {
    let device = b.shape.devices - 1;
    upkeep::publish_views(b, 0.06, device..device + 1);
    b.at(b.part(0.13), Op::Offline { device });
    upkeep::publish_views(b, 0.38, 0..device);
    for number in 0..10 {
        for moment in [0.15, 0.25] {
            b.write(b.part(moment), 0, b.desk_document(device, number));
        }
        b.at(b.part(0.2), Op::Delete { device: 0, path: archived(number) });
    }
    b.at(b.part(0.45), Op::Compact { by: 0 });
    b.at(b.part(0.45), Op::Compact { by: 1 });
    b.steal_and_revoke(b.part(0.5), 1, b.writer(1));
    let (path, to) = (b.desk_document(device, 0), b.desk_document(device, 100));
    b.at(b.part(0.6), Op::Rename { device, path, to });
    let path = b.desk_document(device, 1);
    b.at(b.part(0.6), Op::Append { device, path, size: 100, seed: 1 });
    b.at(b.part(0.75), Op::Compact { by: 0 });
    b.at(b.part(0.85), Op::Online { device });
    b.at(b.part(0.95), Op::Read { device, path: archived(10) });
    // What it held back can go once it has returned.
    upkeep::publish_views(b, 0.92, device..device + 1);
    b.at(b.part(1.0), Op::Compact { by: 1 });
}

fn faults(b: &mut Builder) {
    b.setup.late_put_chance = 0.01;
    b.setup.throttle_chance = 0.005;
    b.steal_and_revoke(b.part(0.3), 0, b.writer(0));
    b.steal_and_revoke(b.part(0.3), 1, b.writer(1));
    b.steal_and_revoke(b.part(0.65), 1, 2);
    for (moment, by) in [(0.2, 0), (0.55, 1), (0.85, 0)] {
        b.at(b.part(moment), Op::Compact { by });
    }
    let restored = b.writer(2);
    b.at(b.part(0.15), Op::SnapshotDisk { device: restored });
    b.at(b.part(0.5), Op::Kill { device: restored });
    b.at(b.part(0.5), Op::RestoreDisk { device: restored });
    b.at(b.part(0.52), Op::Restart { device: restored });
    device_faults(b, &[restored]);
    store_faults(b);
}

/// Kills, cuts off and freezes every device but the `spared`, again and again.
pub(super) fn device_faults(b: &mut Builder, spared: &[DeviceNo]) {
    for device in (0..b.shape.devices).filter(|device| !spared.contains(device)) {
        let mut t = b.rng.random_range(0.0..b.part(0.5));
        while t < b.part(0.9) {
            let seconds = (b.rng.random_range(b.part(0.005)..b.part(0.1)) * 10.0).round() / 10.0;
            take_out(b, device, t, seconds);
            t += seconds + b.rng.random_range(b.part(0.1)..b.part(0.6));
        }
    }
}

/// Kills a device, cuts it off or freezes it, for a time.
pub(super) fn take_out(b: &mut Builder, device: DeviceNo, t: f64, seconds: f64) {
    let (fault, cure) = match b.rng.random_range(0..3) {
        0 => (Op::Kill { device }, Op::Restart { device }),
        1 => (Op::Offline { device }, Op::Online { device }),
        _ => (Op::Pause { device: Some(device), store: None, seconds }, Op::Wait),
    };
    b.at(t, fault);
    b.at(t + seconds, cure);
}

/// One store at a time is killed or frozen, one home is wiped, and once most homes are out.
pub(super) fn store_faults(b: &mut Builder) {
    for slot in 0..9 {
        let (t, seconds) = (b.part(0.05 + 0.1 * f64::from(slot)), b.part(0.05));
        let among = if slot % 2 == 0 { b.shape.stores.min(3) } else { b.shape.stores };
        let store = b.rng.random_range(0..among);
        if slot % 3 == 0 {
            b.at(t, Op::Pause { device: None, store: Some(store), seconds });
            continue;
        }
        let mut out = vec![store];
        if slot == 8 && among > 1 {
            out.push((store + 1) % among);
        }
        for store in out {
            b.at(t, Op::StoreDown { store });
            if slot == 4 && among == 3 {
                b.at(t, Op::StoreWipe { store });
            }
            b.at(t + seconds, Op::StoreUp { store });
        }
    }
}
