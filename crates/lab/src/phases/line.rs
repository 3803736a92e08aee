//! Times one device's requests, from the engine's call to its answer. That includes the client's queues and repeats.

use std::{collections::BTreeMap, mem, time::Instant};

use cranny_engine::Traffic;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{census::Verb, trace::DeviceNo};

/// The requests of one process's devices in the second up to now.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Carried {
    /// Those that had any on its way.
    pub devices: Vec<(DeviceNo, InFlight)>,
    /// For each kind of request, how many were answered in so many milliseconds, to two figures.
    pub took: BTreeMap<String, BTreeMap<u32, u32>>,
}

/// How a device's requests filled some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InFlight {
    /// The microseconds in which a put was on its way.
    pub sending: u32,
    /// Those in which only gets or deletions were.
    pub asking: u32,
    /// The bytes that were put or fetched.
    pub bytes: u64,
}

/// One device's requests since it was last read.
pub(crate) struct Stopwatch(Mutex<Unread>);

struct Unread {
    at: Instant,
    /// How many puts, and how many other requests, are on their way.
    open: [u32; 2],
    spent: InFlight,
    took: Vec<(Traffic, Verb, u32)>,
}

/// A request that is on its way until this is dropped.
struct Open<'a>(&'a Stopwatch, usize);

impl Stopwatch {
    pub fn new() -> Self {
        let spent = InFlight::default();
        Self(Mutex::new(Unread { at: Instant::now(), open: [0; 2], spent, took: Vec::new() }))
    }

    /// Times a request. One that is given up counts only as time in flight.
    pub async fn time<T>(
        &self,
        traffic: Traffic,
        verb: Verb,
        request: impl Future<Output = T>,
    ) -> T {
        let (began, open) = (Instant::now(), Open(self, usize::from(verb != Verb::Put)));
        self.0.lock().advance().open[open.1] += 1;
        let answer = request.await;
        self.0.lock().took.push((traffic, verb, two_figures(began.elapsed().as_millis() as u32)));
        answer
    }

    /// Counts an object's bytes.
    pub fn passed(&self, bytes: usize) {
        self.0.lock().spent.bytes += bytes as u64;
    }

    /// Moves what it has measured to `carried`.
    pub fn read(&self, device: DeviceNo, carried: &mut Carried) {
        let (spent, mut took) = {
            let mut unread = self.0.lock();
            (mem::take(&mut unread.advance().spent), mem::take(&mut unread.took))
        };
        if spent != InFlight::default() {
            carried.devices.push((device, spent));
        }
        took.sort_unstable();
        for kind in took.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)) {
            let name = format!("{:?} {:?}", kind[0].0, kind[0].1).to_lowercase();
            let counts = carried.took.entry(name).or_default();
            kind.iter().for_each(|(.., millis)| *counts.entry(*millis).or_default() += 1);
        }
    }
}

impl Unread {
    fn advance(&mut self) -> &mut Self {
        let now = Instant::now();
        let passed = (now - mem::replace(&mut self.at, now)).as_micros() as u32;
        match self.open {
            [0, 0] => {}
            [0, _] => self.spent.asking = self.spent.asking.saturating_add(passed),
            _ => self.spent.sending = self.spent.sending.saturating_add(passed),
        }
        self
    }
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.0.lock().advance().open[self.1] -= 1;
    }
}

fn two_figures(number: u32) -> u32 {
    let unit = 10_u32.pow(number.max(10).ilog10() - 1);
    (number + unit / 2) / unit * unit
}
