//! Divides a revocation into phases, by the steps in the engine's log.
//!
//! A step does not name its revocation. Each phase is taken to be the first of its kind after the one
//! that it follows, so those of revocations that overlap are approximate.

use std::collections::{BTreeMap, HashMap};

use crate::{
    census::Step,
    record::{Entry, Fact, Micros, Stage},
    trace::DeviceNo,
};

/// One device's part in a phase.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Part {
    pub device: DeviceNo,
    pub from: Micros,
    pub to: Micros,
}

/// One revocation.
pub(super) struct Course {
    pub asked: Micros,
    /// Those that were reached, each with its parts in the order of their ends.
    pub phases: Vec<(&'static str, Vec<Part>)>,
}

#[derive(Clone, Copy)]
struct Taken {
    t: Micros,
    device: DeviceNo,
    epoch: Option<u64>,
}

/// The steps of each kind, in order of time.
struct Steps<'a>(HashMap<&'a str, Vec<Taken>>);

/// The revocations in a record, in the order of their requests.
pub(super) fn courses(entries: &[Entry]) -> Vec<Course> {
    let (mut numbers, mut steps) = (HashMap::new(), Vec::<(_, &Step)>::new());
    let (mut requests, mut told) = (Vec::<(_, _, _)>::new(), HashMap::new());
    for &Entry { t, ref fact } in entries {
        match *fact {
            Fact::Named { device, ref id } => _ = numbers.insert(id, device),
            Fact::Stepped(ref step) => steps.push((t, step)),
            Fact::Revoking { by, device } if requests.iter().all(|it| it.2 != device) => {
                requests.push((t, by, device));
            }
            Fact::Told { by, device, stage } => {
                told.entry((device, stage == Stage::Done)).or_insert((t, by));
            }
            _ => {}
        }
    }
    let mut kinds = Steps(HashMap::new());
    for (t, step) in steps {
        let taken = numbers.get(&step.by).map(|&device| Taken { t, device, epoch: step.epoch });
        kinds.0.entry(&step.what).or_default().extend(taken);
    }
    let course = |(asked, by, device)| {
        let mut course = Course { asked, phases: Vec::new() };
        let [cut_off, done] = [false, true].map(|it| told.get(&(device, it)).copied());
        course.add("cut-off", cut_off.map(|(to, device)| Part { device, from: asked, to }));
        course.follow(&kinds, done);
        course.add("done", done.map(|(to, _)| Part { device: by, from: asked, to }));
        course
    };
    requests.into_iter().map(course).collect()
}

impl Course {
    fn follow(&mut self, steps: &Steps, done: Option<(Micros, DeviceNo)>) -> Option<()> {
        let known =
            steps.of("committed").take_while(|it| it.t < self.asked).map(|it| it.epoch).max();
        let commit =
            steps.of("committed").find(|it| Some(it.epoch) > known && it.t >= self.asked)?;
        // A device that is quick to find its grant may log both steps before their issuer does.
        let during = |what| steps.of(what).filter(|it| (self.asked..=commit.t).contains(&it.t));
        let issuer = during("voted").next_back().map_or(commit.device, |it| it.device);
        let decided = during("decided rotate").rfind(|it| it.device == issuer);
        let commit = Taken { device: issuer, ..commit };
        self.add("ballot", decided.map(|it| it.since(self.asked)));
        self.add("grants, commit", [commit.since(decided.map_or(self.asked, |it| it.t))]);
        let adopted = steps.of("committed").filter(|it| it.epoch >= commit.epoch);
        self.add("adopting keys", firsts(adopted).map(|it| it.since(commit.t)));

        let old = commit.epoch.map(|depth| depth.saturating_sub(1));
        let closings = || steps.of("closed").filter(|it| it.epoch >= old && it.t >= commit.t);
        let closing = closings().next()?;
        self.add("drain, closing", [Part { device: commit.device, from: commit.t, to: closing.t }]);
        self.add("reading closing", firsts(closings()).map(|it| it.since(closing.t)));

        let end = done.map_or(Micros::MAX, |(t, _)| t);
        let during = |what| steps.of(what).filter(move |it| (closing.t..=end).contains(&it.t));
        let markers =
            during("markers deleted").rfind(|it| done.is_none_or(|(_, by)| it.device == by));
        let moving = closing.t..=markers.map_or(end, |it| it.t);
        let share = |begun: Taken| {
            let mut ends = steps.of("pieces deleted");
            Some(ends.find(|it| it.device == begun.device && it.t >= begun.t)?.since(begun.t))
        };
        let begun = steps.of("pieces begun").filter(|it| moving.contains(&it.t));
        let shares = Vec::from_iter(firsts(begun).filter_map(share).filter(|it| it.to <= end));
        let moved = shares.iter().map(|it| it.to).filter(|to| moving.contains(to)).max();
        self.add("movers' shares", shares);
        self.add("markers", markers.map(|it| it.since(moved.unwrap_or(closing.t))));
        let ((to, device), markers) = done.zip(markers)?;
        self.add("look", [Part { device, from: markers.t, to }]);
        Some(())
    }

    fn add(&mut self, name: &'static str, parts: impl IntoIterator<Item = Part>) {
        let mut parts = Vec::from_iter(parts);
        parts.sort_by_key(|part| part.to);
        if !parts.is_empty() {
            self.phases.push((name, parts));
        }
    }
}

impl Steps<'_> {
    fn of(&self, what: &str) -> impl DoubleEndedIterator<Item = Taken> + use<'_> {
        self.0.get(what).into_iter().flatten().copied()
    }
}

impl Taken {
    fn since(self, from: Micros) -> Part {
        Part { device: self.device, from, to: self.t }
    }
}

/// Each device's first.
fn firsts(steps: impl Iterator<Item = Taken>) -> impl Iterator<Item = Taken> {
    let mut firsts = BTreeMap::new();
    steps.for_each(|step| _ = firsts.entry(step.device).or_insert(step));
    firsts.into_values()
}
