//! Sums counts and steps up, and lays them out as tables.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::{self, Display, Formatter},
};

use serde::{Deserialize, Serialize};

use super::{Count, Counts, Role, Step};

/// How many stores a table names.
const BUSIEST_STORES: usize = 6;

/// The requests of a run, and the course of its revocations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Census {
    /// While no revocation was under way.
    pub calm: Phase,
    /// From each revocation's request to its `done`.
    pub revoking: Phase,
    /// In the order of their requests.
    pub revocations: Vec<Revocation>,
    /// The uncommon paths and troubles since the start: how often each came, and on how many devices.
    pub rare: BTreeMap<String, (usize, usize)>,
}

/// The requests in some of a run's seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Phase {
    /// How many seconds.
    pub seconds: f64,
    /// Their requests.
    #[serde(flatten)]
    pub counts: Counts,
}

/// One revocation, in the run's seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Revocation {
    /// When it was asked for.
    pub asked: f64,
    /// When it was first said to be cut off.
    pub cut_off: Option<f64>,
    /// When it was first said to be done.
    pub done: Option<f64>,
    /// Every kind of step that was taken meanwhile, also for another revocation.
    pub steps: Vec<Taken>,
}

/// One kind of step, in seconds from the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Taken {
    /// The step.
    pub what: String,
    /// How many devices took it.
    pub devices: usize,
    /// When it was first taken.
    pub first: f64,
    /// When half of those devices had taken it.
    pub median: f64,
    /// When nine in ten had.
    pub most: f64,
    /// When it was last taken.
    pub last: f64,
}

impl Census {
    /// Each of `counts` covers the `window` seconds up to its time. `steps` are in order of time.
    pub(crate) fn of<'a>(
        mut revocations: Vec<Revocation>,
        counts: impl IntoIterator<Item = (f64, &'a Counts)>,
        window: f64,
        steps: &[(f64, &Step)],
    ) -> Self {
        let (mut census, mut latest) = (Self::default(), None);
        for (t, counts) in counts {
            let is_revoking = revocations.iter().any(|one| one.covers(t - window / 2.0));
            let phase = if is_revoking { &mut census.revoking } else { &mut census.calm };
            phase.counts.add(counts);
            if latest.replace(t) != Some(t) {
                phase.seconds += window;
            }
        }
        revocations.iter_mut().for_each(|revocation| revocation.follow(steps));
        let mut rare = BTreeMap::<&str, Vec<&str>>::new();
        for (_, step) in steps.iter().filter(|(t, step)| *t >= 0.0 && step.is_rare()) {
            rare.entry(&step.what).or_default().push(&step.by);
        }
        let count = |(what, by): (&str, Vec<_>)| {
            (what.to_owned(), (by.len(), BTreeSet::from_iter(by).len()))
        };
        Self { revocations, rare: rare.into_iter().map(count).collect(), ..census }
    }
}

impl Revocation {
    fn covers(&self, t: f64) -> bool {
        self.asked <= t && self.done.is_none_or(|done| t <= done)
    }

    fn follow(&mut self, steps: &[(f64, &Step)]) {
        let mut kinds = BTreeMap::<&str, (BTreeMap<&str, f64>, f64)>::new();
        for (t, step) in steps.iter().filter(|(t, _)| self.covers(*t)) {
            let (firsts, last) = kinds.entry(&step.what).or_default();
            *last = t - self.asked;
            firsts.entry(&step.by).or_insert(*last);
        }
        for (what, (firsts, last)) in kinds {
            let mut firsts = Vec::from_iter(firsts.into_values());
            firsts.sort_by(f64::total_cmp);
            let (devices, first, median) = (firsts.len(), firsts[0], firsts[firsts.len() / 2]);
            let most = firsts[devices * 9 / 10];
            self.steps.push(Taken { what: what.to_owned(), devices, first, median, most, last });
        }
        self.steps.sort_by(|a, b| a.first.total_cmp(&b.first));
    }
}

impl Display for Census {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (name, phase) in [("Calm", &self.calm), ("Revoking", &self.revoking)] {
            if phase.seconds > 0.0 {
                writeln!(
                    f,
                    "{name} for {:.0} s. Requests a second for each device:",
                    phase.seconds
                )?;
                writeln!(f, "{phase}")?;
            }
        }
        for &Revocation { asked, cut_off, done, ref steps } in &self.revocations {
            let after =
                |t: Option<f64>| t.map_or("never".into(), |t| format!("{:.1} s", t - asked));
            let (cut_off, done) = (after(cut_off), after(done));
            writeln!(f, "Revocation at {asked:.1} s: cut off {cut_off}, done {done}")?;
            writeln!(f, "   first  median     90%    last devices")?;
            for Taken { what, devices, first, median, most, last } in steps {
                writeln!(f, "{first:8.2}{median:8.2}{most:8.2}{last:8.2}{devices:8}  {what}")?;
            }
        }
        writeln!(f, "   times devices")?;
        for (what, (times, devices)) in &self.rare {
            writeln!(f, "{times:8}{devices:8}  {what}")?;
        }
        Ok(())
    }
}

impl Display for Phase {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Counts { device_seconds, stores, .. } = &self.counts;
        write!(f, "{:24}", "")?;
        device_seconds.keys().try_for_each(|role| write!(f, "{:>9}", format!("{role:?}")))?;
        write!(f, "  requests   objects        kB\n{:24}", "devices")?;
        device_seconds
            .values()
            .try_for_each(|it| write!(f, "{:9.1}", *it as f64 / self.seconds))?;
        writeln!(f)?;
        let mut totals = BTreeMap::<Role, Count>::new();
        for (class, verb, roles) in self.counts.rows() {
            roles.iter().for_each(|(role, count)| totals.entry(*role).or_default().add(*count));
            self.write_row(f, &format!("{class}: {verb:?}").to_lowercase(), roles)?;
        }
        self.write_row(f, "all", &totals)?;
        let mut stores = Vec::from_iter(stores.values());
        stores.sort();
        write!(f, "Requests a second at the busiest stores:")?;
        let mut busiest = stores.into_iter().rev().take(BUSIEST_STORES);
        busiest.try_for_each(|requests| write!(f, " {:.1}", *requests as f64 / self.seconds))?;
        writeln!(f)
    }
}

impl Phase {
    fn write_row(
        &self,
        f: &mut Formatter<'_>,
        title: &str,
        roles: &BTreeMap<Role, Count>,
    ) -> fmt::Result {
        write!(f, "{title:24}")?;
        for (role, seconds) in &self.counts.device_seconds {
            let rate = roles.get(role).map(|count| count.requests as f64 / *seconds as f64);
            write!(f, "{:>9}", rate.map_or(String::new(), |rate| format!("{rate:.3}")))?;
        }
        let mut sum = Count::default();
        roles.values().for_each(|count| sum.add(*count));
        writeln!(f, "{:10}{:10}{:10}", sum.requests, sum.objects, sum.bytes / 1000)
    }
}
