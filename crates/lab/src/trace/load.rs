//! The ordinary work that built-in traces share: a newsroom of desks beside a large archive.

use std::collections::BTreeMap;

use anyhow::Result;
use cranny_format::DocPath;
use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::ChaCha8Rng,
};

use super::{DeviceNo, Event, Op, Setup, Trace};

/// The documents that each desk starts with.
const DESK_DOCUMENTS: u32 = 20;

/// The archive's documents to a folder.
const SHELF_DOCUMENTS: u32 = 500;

/// The size of a desk's documents in bytes.
const DESK_BYTES: std::ops::Range<u64> = 2_000..16_000;

/// The exponent by which a few writers are far busier than the rest.
pub(crate) const WRITERS_SKEW: f64 = 0.7;

/// The sizes of a workload.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shape {
    pub devices: u32,
    pub stores: u32,
    pub admins: u32,
    /// Devices that follow one desk.
    pub desk_devices: u32,
    pub documents: u32,
    pub megabytes: u64,
    pub writers: u32,
    /// Saves a second, over all writers.
    pub rate: f64,
    pub seconds: f64,
    pub stale_s: f64,
    pub latency_ms: [f64; 2],
}

/// A trace in the making.
pub(super) struct Builder {
    pub shape: Shape,
    pub setup: Setup,
    pub rng: ChaCha8Rng,
    events: Vec<Event>,
}

impl Builder {
    /// Sets up devices that each follow a desk, and loads the documents.
    ///
    /// The first devices are the admins, and the writers come next, busiest first. Device 0 and
    /// every five-hundredth device follow the archive too.
    pub fn new(shape: Shape, seed: u64) -> Self {
        let mut builder = Self {
            shape,
            setup: Setup::default(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            events: Vec::new(),
        };
        let desk = |device| (device, vec![format!("desk/{}/", builder.desk_of(device))]);
        let follow: BTreeMap<_, _> =
            (0..shape.devices).filter(|device| device % 500 != 0).map(desk).collect();
        let others: Vec<_> = (shape.admins..shape.devices).collect();
        builder.setup = Setup {
            stores: shape.stores,
            devices: shape.devices,
            members: others.chunks(4).map(<[_]>::to_vec).collect(),
            admins: (0..shape.admins).collect(),
            latency_ms: shape.latency_ms,
            stale_s: shape.stale_s,
            follow,
            ..Setup::default()
        };
        builder.load();
        builder
    }

    /// Adds an event. Times are whole milliseconds, so that they print exactly.
    pub fn at(&mut self, t: f64, op: Op) {
        self.events.push(Event { t: (t * 1000.0).round() / 1000.0, op });
    }

    /// The time at which `share` of the trace has passed.
    pub fn part(&self, share: f64) -> f64 {
        self.shape.seconds * share
    }

    /// The writer at `rank`, from 0 for the busiest.
    pub fn writer(&self, rank: u32) -> DeviceNo {
        (self.shape.admins + rank) % self.shape.devices
    }

    /// A document that `device`'s desk starts with.
    pub fn desk_document(&self, device: DeviceNo, number: u32) -> DocPath {
        path(format!("desk/{}/{number}.doc", self.desk_of(device)))
    }

    /// How many documents the archive starts with.
    pub fn archived_documents(&self) -> u32 {
        self.shape.documents.saturating_sub(self.desks() * DESK_DOCUMENTS)
    }

    /// Has `device` replace or create a desk-sized file.
    pub fn write(&mut self, t: f64, device: DeviceNo, path: DocPath) {
        let (size, seed) = (self.rng.random_range(DESK_BYTES), self.seed());
        self.at(t, Op::Write { device, path, size, seed });
    }

    /// Has `device` replace a file by one that is as much longer. A link follows none that is unlike its own.
    pub fn revise(&mut self, t: f64, device: DeviceNo, path: DocPath) {
        let (size, seed) = (self.rng.random_range(DESK_BYTES), self.seed());
        self.at(t, Op::Revise { device, path, size, seed });
    }

    /// Steals a device's disk and keys, and revokes it a little later.
    pub fn steal_and_revoke(&mut self, t: f64, by: DeviceNo, device: DeviceNo) {
        self.at((t - 5.0).max(0.0), Op::SnapshotDisk { device });
        self.at(t, Op::Revoke { by, device });
    }

    /// Adds saves at random times. Writers and documents are drawn by Zipf's law.
    pub fn add_saves(&mut self) {
        if self.shape.writers == 0 || self.shape.rate <= 0.0 {
            return;
        }
        let (writers, documents) =
            (zipf(self.shape.writers, WRITERS_SKEW), zipf(DESK_DOCUMENTS, 1.0));
        let mut made: BTreeMap<DeviceNo, Vec<DocPath>> = BTreeMap::new();
        let mut t = 0.0;
        for serial in 0.. {
            t -= (1.0 - self.rng.random::<f64>()).ln() / self.shape.rate;
            if t >= self.shape.seconds {
                break;
            }
            let rank = writers.sample(&mut self.rng) as u32;
            let number = documents.sample(&mut self.rng) as u32;
            let device = self.writer(rank);
            self.add_save(t, device, number, serial, made.entry(device).or_default());
        }
    }

    /// Makes the last `seconds` of the trace take `factor` times as long.
    pub fn slow_down(&mut self, seconds: f64, factor: f64) {
        let from = (self.shape.seconds - seconds).max(0.0);
        let stretched = |t: f64| t + (t - from).max(0.0) * (factor - 1.0);
        self.shape.seconds = stretched(self.shape.seconds);
        for Event { t, op } in std::mem::take(&mut self.events) {
            self.at(stretched(t), op);
        }
    }

    /// Finishes the trace.
    pub fn finish(mut self) -> Result<Trace> {
        self.at(self.shape.seconds, Op::Wait);
        Trace::new(self.setup, self.events)
    }

    /// One save. Renames and deletions pick from the files that the device `made`.
    fn add_save(
        &mut self,
        t: f64,
        device: DeviceNo,
        number: u32,
        serial: u64,
        made: &mut Vec<DocPath>,
    ) {
        let fresh = path(format!("desk/{}/new-{serial}.doc", self.desk_of(device)));
        let (path, seed) = (self.desk_document(device, number), self.seed());
        match self.rng.random_range(0..100) {
            0..50 => self.write(t, device, path),
            50..65 => self.at(t, Op::Append { device, path, size: 500, seed }),
            65..80 => self.at(t, Op::Edit { device, path, offset: 1000, size: 200, seed }),
            80..85 if let Some(path) = made.pop() => self.at(t, Op::Delete { device, path }),
            85..90 if let Some(path) = made.pop() => {
                made.insert(0, fresh.clone());
                self.at(t, Op::Rename { device, path, to: fresh });
            }
            _ => {
                made.push(fresh.clone());
                self.write(t, device, fresh);
            }
        }
    }

    fn load(&mut self) {
        let mut bytes = 0;
        for desk in 0..self.desks() {
            for number in 0..DESK_DOCUMENTS {
                self.write(-1.0, 0, self.desk_document(desk, number));
                bytes += DESK_BYTES.start.midpoint(DESK_BYTES.end);
            }
        }
        let count = self.archived_documents();
        let bytes = (self.shape.megabytes * 1_000_000).saturating_sub(bytes);
        // Sizes are spread evenly over three orders of magnitude.
        let weights: Vec<f64> = (0..count).map(|_| 1000_f64.powf(self.rng.random())).collect();
        let unit = bytes as f64 / weights.iter().sum::<f64>();
        for (number, weight) in (0..count).zip(weights) {
            let (size, seed) = (((weight * unit) as u64).max(16), self.seed());
            self.at(-1.0, Op::Write { device: 0, path: archived(number), size, seed });
        }
    }

    fn desks(&self) -> u32 {
        self.shape.devices.div_ceil(self.shape.desk_devices)
    }

    fn desk_of(&self, device: DeviceNo) -> u32 {
        device % self.desks()
    }

    fn seed(&mut self) -> u64 {
        self.rng.random::<u32>().into()
    }
}

/// The archive's document `number`.
pub(super) fn archived(number: u32) -> DocPath {
    path(format!("archive/{}/{number}.bin", number / SHELF_DOCUMENTS))
}

pub(super) fn path(text: String) -> DocPath {
    DocPath::new(&text).expect("built-in paths are valid")
}

/// Draws ranks from 0 by Zipf's law.
pub(crate) fn zipf(count: u32, exponent: f64) -> WeightedIndex<f64> {
    WeightedIndex::new((1..=count).map(|rank| f64::from(rank).powf(-exponent)))
        .expect("there is at least one positive weight")
}
