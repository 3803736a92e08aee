//! The instruments' readings in a record, summed over any stretch of a device's time.

use std::collections::{BTreeMap, HashMap};

use super::{Gauged, InFlight, Tenancy, Threads};
use crate::{
    record::{Entry, Fact, Fault, Micros, SECOND},
    trace::DeviceNo,
};

/// Readings in order, each with the start and the end of the time that it covers.
type Series<T> = Vec<(Micros, Micros, T)>;

#[derive(Default)]
pub(super) struct Readings<'a> {
    pub machines: BTreeMap<&'a str, Series<&'a Gauged>>,
    /// For each kind of request, how many took so many milliseconds.
    pub took: BTreeMap<&'a str, BTreeMap<u32, u64>>,
    /// Each device's machine, and the first device of its process.
    homes: HashMap<DeviceNo, (&'a str, DeviceNo)>,
    processes: HashMap<DeviceNo, Series<Threads>>,
    lines: HashMap<DeviceNo, Series<InFlight>>,
    /// When each device's faults began or ended.
    faults: HashMap<DeviceNo, Vec<(Micros, bool)>>,
}

/// Where some seconds of devices went. The threads' times are those of a device's whole process,
/// and overlap its requests.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Spent {
    pub seconds: f64,
    pub computing: f64,
    pub runnable: f64,
    pub on_disk: f64,
    /// The machine's stolen time, for each of its cores.
    pub stolen: f64,
    pub sending: f64,
    pub asking: f64,
    pub bytes: f64,
}

impl<'a> Readings<'a> {
    pub fn of(entries: &'a [Entry], start: Micros, end: Micros) -> Self {
        let mut all = Self::default();
        for &Entry { t, ref fact } in entries {
            match fact {
                Fact::Hosted { machine, devices } => {
                    all.homes.extend(devices.iter().map(|it| (*it, (&**machine, devices[0]))));
                }
                Fact::Fault {
                    fault:
                        Fault::Offline(device)
                        | Fault::Partitioned(device)
                        | Fault::Killed(device)
                        | Fault::Paused(device),
                    on,
                } => all.faults.entry(*device).or_default().push((t, *on)),
                _ if !(start..end + SECOND).contains(&t) => {}
                Fact::Gauged(gauged) => all.add_machine(t, gauged),
                Fact::Carried(carried) => {
                    for &(device, spent) in &carried.devices {
                        let span =
                            SECOND.max(Micros::from(spent.sending) + Micros::from(spent.asking));
                        all.lines.entry(device).or_default().push((t - span, t, spent));
                    }
                    for (kind, counts) in &carried.took {
                        let sums = all.took.entry(kind).or_default();
                        for (millis, count) in counts {
                            *sums.entry(*millis).or_default() += u64::from(*count);
                        }
                    }
                }
                _ => {}
            }
        }
        all
    }

    pub fn machine(&self, device: DeviceNo) -> Option<&'a str> {
        Some(self.homes.get(&device)?.0)
    }

    /// Whether a fault held the device at any moment of that time.
    pub fn had_fault(&self, device: DeviceNo, from: Micros, to: Micros) -> bool {
        let Some(changes) = self.faults.get(&device) else { return false };
        let (before, after) = changes.split_at(changes.partition_point(|(t, _)| *t < from));
        before.last().is_some_and(|(_, on)| *on) || after.first().is_some_and(|(t, _)| *t <= to)
    }

    /// Adds a stretch of one device's time to `sum`.
    pub fn add(&self, device: DeviceNo, from: Micros, to: Micros, sum: &mut Spent) {
        sum.seconds += seconds(to - from).max(0.0);
        for (share, line) in within(self.lines.get(&device), from, to) {
            sum.sending += share * seconds(line.sending.into());
            sum.asking += share * seconds(line.asking.into());
            sum.bytes += share * line.bytes as f64;
        }
        let Some((machine, first)) = self.homes.get(&device) else { return };
        for (share, threads) in within(self.processes.get(first), from, to) {
            sum.computing += share * f64::from(threads.computing) / 1e3;
            sum.runnable += share * f64::from(threads.runnable) / 1e3;
            sum.on_disk += share * f64::from(threads.on_disk) / 1e3;
        }
        for (share, gauged) in within(self.machines.get(machine), from, to) {
            sum.stolen +=
                share * seconds(gauged.span) * f64::from(gauged.stolen) / gauged.cores as f64;
        }
    }

    fn add_machine(&mut self, t: Micros, gauged: &'a Gauged) {
        let from = t - gauged.span;
        self.machines.entry(&gauged.machine).or_default().push((from, t, gauged));
        for &(tenancy, threads) in &gauged.processes {
            if let Tenancy::Devices(first) = tenancy {
                self.processes.entry(first).or_default().push((from, t, threads));
            }
        }
    }
}

impl Spent {
    /// The seconds with no request on its way, in which a device computed, or waited for a timer or for others.
    pub fn quiet(&self) -> f64 {
        (self.seconds - self.sending - self.asking).max(0.0)
    }
}

/// The readings that overlap a stretch, each with the share of it that lies inside.
pub(super) fn within<T>(
    series: Option<&Series<T>>,
    from: Micros,
    to: Micros,
) -> impl Iterator<Item = (f64, &T)> {
    let series = series.map_or(&[][..], Vec::as_slice);
    let later = series[series.partition_point(|(_, end, _)| *end <= from)..].iter();
    later.take_while(move |(start, ..)| *start < to).map(move |(start, end, reading)| {
        ((to.min(*end) - from.max(*start)).max(0) as f64 / (end - start).max(1) as f64, reading)
    })
}

pub(super) fn seconds(span: Micros) -> f64 {
    span as f64 / SECOND as f64
}
