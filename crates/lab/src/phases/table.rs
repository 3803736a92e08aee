//! Lays the phases and the readings out as text.

use std::fmt::{self, Display, Formatter};

use super::{
    Gauged, Tenancy,
    course::{Course, Part, courses},
    readings::{Readings, Spent, seconds, within},
};
use crate::record::{Entry, Fact, Micros, SECOND};

/// How many seconds of busy cores go on one line.
const SECONDS_IN_A_LINE: usize = 20;

/// The phases of each revocation in a record, its requests' times and its machines' load.
pub struct Table<'a> {
    start: Micros,
    end: Micros,
    courses: Vec<Course>,
    readings: Readings<'a>,
}

impl<'a> Table<'a> {
    /// It covers the trace, and any revocation that outlasts it. `entries` are in order of time.
    pub fn of(entries: &'a [Entry]) -> Self {
        let start =
            entries.iter().find(|it| matches!(it.fact, Fact::Started(_))).map_or(0, |it| it.t);
        let stop = entries.iter().rfind(|it| it.fact == Fact::Stopped).map_or(start, |it| it.t);
        let courses = courses(entries);
        let parts = courses.iter().flat_map(|it| &it.phases).flat_map(|(_, parts)| parts);
        let end = parts.map(|part| part.to).fold(stop, Micros::max);
        Self { start, end, courses, readings: Readings::of(entries, start, end) }
    }

    fn write_phase(&self, f: &mut Formatter<'_>, asked: Micros, parts: &[Part]) -> fmt::Result {
        let [half, most, last] = [0.5, 0.9, 1.0].map(|share| *quantile(parts, share));
        let mut starts = Vec::from_iter(parts.iter().map(|part| part.from));
        starts.sort_unstable();
        write!(f, "{:6}", parts.len())?;
        for t in [starts[0], half.to, most.to, last.to] {
            write!(f, "{:6.1}", seconds(t - asked))?;
        }
        let mut sum = Spent::default();
        parts
            .iter()
            .for_each(|it| self.readings.add(it.device, it.from, it.to.min(most.to), &mut sum));
        for time in [sum.computing, sum.runnable, sum.on_disk, sum.sending, sum.asking, sum.quiet()]
        {
            write!(f, "{:5.0}", percent(time, sum.seconds))?;
        }
        write!(f, "  {}", last.device)?;
        self.readings.machine(last.device).iter().try_for_each(|it| write!(f, " on {it}"))?;
        if parts.len() > 1 {
            let behind = (last.from - quantile(&starts, 0.5), last.to - half.to);
            write!(f, ": {}", self.why_last(last, behind, parts).join(", "))?;
        }
        writeln!(f)
    }

    /// `behind` is how much later than the median it began and ended.
    fn why_last(&self, last: Part, behind: (Micros, Micros), parts: &[Part]) -> Vec<String> {
        let spent = |part: &Part| {
            let mut spent = Spent::default();
            self.readings.add(part.device, part.from, part.to, &mut spent);
            spent
        };
        let mut loads = Vec::from_iter(parts.iter().map(|part| spent(part).bytes));
        loads.sort_by(f64::total_cmp);
        let (its, usual, mut reasons) = (spent(&last), *quantile(&loads, 0.5), Vec::new());
        if self.readings.had_fault(last.device, last.from, last.to) {
            reasons.push("a fault".to_owned());
        }
        if 3 * behind.0 > behind.1 {
            reasons.push(format!("began {:.1} s late", seconds(behind.0)));
        }
        if its.bytes > 1.5 * usual {
            reasons.push(format!("{:.1} MB against {:.1}", its.bytes / 1e6, usual / 1e6));
        }
        let times = [
            ("stolen", its.stolen),
            ("computing", its.computing),
            ("runnable", its.runnable),
            ("on disk", its.on_disk),
            ("sending", its.sending),
            ("asking", its.asking),
            ("quiet", its.quiet()),
        ];
        let shares = times.map(|(what, time)| (what, percent(time, its.seconds)));
        let large = shares.into_iter().filter(|(_, share)| *share >= 20.0);
        reasons.extend(large.map(|(what, share)| format!("{what} {share:.0}%")));
        reasons
    }

    fn write_requests(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{:16}{:>10}{:>8}{:>8}{:>8}",
            "Requests, in ms", "answered", "median", "p99", "longest"
        )?;
        for (kind, counts) in &self.readings.took {
            let all: u64 = counts.values().sum();
            write!(f, "{kind:16}{all:10}")?;
            for share in [0.5, 0.99, 1.0] {
                let mut passed = 0;
                let found = counts.iter().find(|(_, count)| {
                    passed += **count;
                    passed as f64 >= share * all as f64
                });
                write!(f, "{:8}", found.map_or(0, |(millis, _)| *millis))?;
            }
            writeln!(f)?;
        }
        Ok(())
    }

    fn write_machines(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:16} cores  busy  peak stolen devices stores", "Machines")?;
        for (name, series) in &self.readings.machines {
            let span: Micros = series.iter().map(|(.., it)| it.span).sum();
            let mean = |of: &dyn Fn(&Gauged) -> f32| {
                series.iter().map(|(.., it)| of(it) * it.span as f32).sum::<f32>() / span as f32
            };
            let computing = |are_stores| {
                mean(&|gauged| {
                    let all = gauged.processes.iter();
                    let some = all.filter(|(it, _)| matches!(it, Tenancy::Store(_)) == are_stores);
                    some.fold(0.0, |sum, (_, it)| sum + it.computing) * 1e3 / gauged.span as f32
                })
            };
            let peak = series.iter().map(|(.., it)| it.busy).fold(0.0, f32::max);
            write!(f, "{name:16}{:6}{:6.1}{peak:6.1}", series[0].2.cores, mean(&|it| it.busy))?;
            writeln!(
                f,
                "{:7.1}{:8.1}{:7.1}",
                mean(&|it| it.stolen),
                computing(false),
                computing(true)
            )?;
        }
        writeln!(f, "Busy cores in each second:")?;
        let starts = Vec::from_iter((self.start..self.end).step_by(SECOND as usize));
        for line in starts.chunks(SECONDS_IN_A_LINE) {
            write!(f, "{:4.0} s:", seconds(line[0] - self.start))?;
            for &t in line {
                let all =
                    self.readings.machines.values().flat_map(|it| within(Some(it), t, t + SECOND));
                let busy = all.map(|(share, it)| share * seconds(it.span) * f64::from(it.busy));
                write!(f, " {:.0}", busy.fold(0.0, |sum, it| sum + it))?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}

impl Display for Table<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for Course { asked, phases } in &self.courses {
            let title = format!("At {:.1} s", seconds(asked - self.start));
            writeln!(
                f,
                "{title:16} parts began  half   90%  last  cpu  run disk send  ask quiet the last"
            )?;
            for (name, parts) in phases {
                write!(f, "{name:16}")?;
                self.write_phase(f, *asked, parts)?;
            }
        }
        self.write_requests(f)?;
        self.write_machines(f)
    }
}

/// The first item that has this share of them at or before it.
fn quantile<T>(sorted: &[T], share: f64) -> &T {
    &sorted[((sorted.len() as f64 * share).ceil() as usize).max(1) - 1]
}

fn percent(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { 100.0 * part / whole } else { 0.0 }
}
