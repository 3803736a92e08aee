//! `cut off` and `done` are true when they are said, judged by what the stores served.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::{
    Breach, Report, SEEN_WITHIN,
    copies::{Copies, Put},
    loans::Loans,
    report::Waits,
    timeline::Timeline,
};
use crate::{
    record::{Entry, Fact, Haul, Id, Kind, Micros, Outcome, Stage, Taken, Who},
    trace::DeviceNo,
};

/// What the record says about one revoked device.
#[derive(Default)]
struct Case {
    revokers: Vec<DeviceNo>,
    /// When any device first claimed each stage.
    cut_off: Option<Micros>,
    done: Option<Micros>,
    /// Its notice and its pickup shares, which open nothing one at a time.
    pickup: HashSet<Id>,
    /// Whether a thief ever opened its pickup.
    has_keys: bool,
    /// What its thieves made of each object, by when the run began.
    taken: BTreeMap<(Who, Id, Micros), Taken>,
    /// When it last committed to a get of each name.
    asked: HashMap<Id, Micros>,
    /// The blobs that it had put or been served.
    content: HashSet<Id>,
    loans: Loans,
}

pub(super) fn check(entries: &[Entry], timeline: &Timeline, report: &mut Report) {
    let mut cases = cases(entries, timeline);
    let mut copies = Copies::default();
    // An object counts once, however many copies of it are served.
    let mut counted = BTreeSet::new();
    for &Entry { t, ref fact } in entries {
        copies.follow(t, fact);
        if let Fact::Served { who, name, .. } = *fact
            && let Some(case) = cases.get_mut(&who.device()).filter(|it| it.done >= Some(t))
        {
            case.loans.had.insert(name);
        }
        match *fact {
            Fact::Served { store, who, name, content } => {
                let Some(case) = cases.get_mut(&who.device()) else { continue };
                if let Some(breach) = case.judge_served(t, who, name)
                    && !copies.awaits_sweep(store, name, t, timeline)
                    && !case
                        .taken(t, who, name)
                        .is_some_and(|it| case.is_orphan(it, &copies, timeline))
                    && counted.insert((who, name))
                {
                    report.breach(breach, || {
                        let (at, label) = (timeline.seconds(t), who.label());
                        let what = case.taken(t, who, name);
                        let what = what.map_or("object".to_owned(), |taken| {
                            format!("{:?} ({:?})", taken.kind, taken.outcome)
                        });
                        let origin = copies.origin(store, name, timeline);
                        format!("at {at:.1} s store {store} served {what} {name:012x} to {label}: {origin}")
                    });
                }
                // The cracker calls all its requests content.
                case.content.extend((content && matches!(who, Who::Device(_))).then_some(name));
            }
            Fact::Stored { by: Some(device), name, content: true, .. } => {
                cases.entry(device).and_modify(|case| _ = case.content.insert(name));
            }
            Fact::Cracked(ref haul) => {
                judge_haul(t, haul, &cases[&haul.who.device()], &copies, timeline, report)
            }
            Fact::Told { device, stage: Stage::Done, .. } if cases[&device].done == Some(t) => {
                check_deleted(t, device, &cases[&device], &copies, timeline, report);
            }
            Fact::Moved { device, .. } if cases[&device].loans.moved == Some(t) => {
                check_deleted(t, device, &cases[&device], &copies, timeline, report);
            }
            Fact::Ended if t == timeline.end => {
                for (device, case) in
                    cases.iter().filter(|(_, case)| case.done.is_some_and(|done| done < t))
                {
                    check_deleted(t, *device, case, &copies, timeline, report);
                }
            }
            _ => {}
        }
    }
    check_discarded(entries, &cases, timeline, report);
    measure(&cases, timeline, report);
    if timeline.unswept.overlap(Micros::MAX, Micros::MAX) {
        report
            .note("no repair finished after a store's backup, so what that held is excused".into());
    }
}

/// Judges what only the cracker can tell. The stores' logs judge each object.
fn judge_haul(
    t: Micros,
    haul: &Haul,
    case: &Case,
    copies: &Copies,
    timeline: &Timeline,
    report: &mut Report,
) {
    let &Haul { who, began, finished, pickup_opened, documents, .. } = haul;
    let run = format!("{}'s run from {:.1} s", who.label(), timeline.seconds(began));
    let Some(breach) = case.bars(began, who) else {
        if !case.has_keys {
            report.note(format!("{run} took no keys, so its later runs prove nothing"));
        }
        return;
    };
    report.cracks += 1;
    if !finished {
        report.breach(Breach::Stuck, || format!("{run} was stopped with names left to try"));
    }
    let is_gain = |taken: &&Taken| {
        taken.outcome == Outcome::New
            && !taken.is_harmless()
            && !case.is_orphan(taken, copies, timeline)
            && !case.loans.may_keep(began, taken)
    };
    // Such a run's documents come from blobs that are judged one by one.
    let has_loans = haul.objects.iter().any(|taken| case.loans.may_keep(began, taken));
    let documents = if has_loans { 0 } else { documents };
    let gains = haul.objects.iter().filter(is_gain).count();
    // The run cannot tell which objects a backup brought back, so then only the logs judge.
    if (pickup_opened || gains > 0 || documents > 0) && !timeline.unswept.overlap(began, t) {
        report.breach(breach, || {
            let pickup = if pickup_opened { ", and opened the pickup" } else { "" };
            format!("{run} got {gains} new objects and {documents} documents{pickup}")
        });
    }
}

/// From `done` on, no store holds a blob that the device has put or been served. One that a lender put
/// may stay until `moved`.
fn check_deleted(
    t: Micros,
    device: DeviceNo,
    case: &Case,
    copies: &Copies,
    timeline: &Timeline,
    report: &mut Report,
) {
    for &name in &case.content {
        // A stated limit: the device's own put, already on its way, can land late.
        let left = copies
            .held(name)
            .filter(|(store, _)| !copies.awaits_sweep(*store, name, t, timeline))
            .filter(|(_, copy)| !case.loans.may_lie(t, copy.by))
            .find(|(_, copy)| copy.by != Some(device) || Some(copy.at) <= case.cut_off);
        if let Some((store, _)) = left {
            report.breach(Breach::FalseDone, || {
                let origin = copies.origin(store, name, timeline);
                let at = timeline.seconds(t);
format!("at {at:.1} s store {store} still holds {name:012x}, which {device} knows: {origin}")
            });
        }
    }
}

fn cases(entries: &[Entry], timeline: &Timeline) -> BTreeMap<DeviceNo, Case> {
    let mut cases: BTreeMap<_, Case> = BTreeMap::new();
    for &Entry { t, ref fact } in entries {
        match *fact {
            Fact::Revoking { by, device } => cases.entry(device).or_default().revokers.push(by),
            Fact::Told { device, stage, .. } => {
                let case = cases.entry(device).or_default();
                case.cut_off.get_or_insert(t);
                if stage == Stage::Done {
                    case.done.get_or_insert(t);
                }
            }
            Fact::Pickup { device, ref names } => {
                cases.entry(device).or_default().pickup.extend(names);
            }
            Fact::Cracked(ref haul) => {
                let case = cases.entry(haul.who.device()).or_default();
                case.has_keys |= haul.pickup_opened;
                for &taken in &haul.objects {
                    let most =
                        case.taken.entry((haul.who, taken.name, haul.began)).or_insert(taken);
                    *most = taken.max(*most);
                }
            }
            Fact::Asked { device, name } => {
                _ = cases.entry(device).or_default().asked.insert(name, t)
            }
            Fact::Requested { device, store, name } => {
                let sent = timeline.sent_from(device, store, t);
                let last = cases.entry(device).or_default().asked.entry(name).or_insert(sent);
                *last = sent.max(*last);
            }
            _ => {}
        }
    }
    cases.iter_mut().for_each(|(device, case)| case.loans = Loans::of(*device, entries));
    cases
}

/// Replies in flight are excused only if discarded: nothing written since may reach the catalogue.
fn check_discarded(
    entries: &[Entry],
    cases: &BTreeMap<DeviceNo, Case>,
    timeline: &Timeline,
    report: &mut Report,
) {
    let mut written: HashMap<(DeviceNo, u32), Micros> = HashMap::new();
    for &Entry { t, ref fact } in entries {
        match *fact {
            Fact::Authored { device, sequence, .. } => {
                written.entry((device, sequence)).or_insert(t);
            }
            Fact::Seen(reader, ref heads) => {
                let Some(cut_off) = cases.get(&reader).and_then(|case| case.cut_off) else {
                    continue;
                };
                for head in heads.iter().filter(|(author, _)| *author != reader) {
                    if written.get(head).is_some_and(|written| *written > cut_off) {
                        let (t, author) = (timeline.seconds(t), head.0);
                        report.breach(Breach::FetchedAfterRevoke, || {
                            format!("at {t:.1} s revoked device {reader} saw new work by {author}")
                        });
                    }
                }
            }
            _ => {}
        }
    }
}

fn measure(cases: &BTreeMap<DeviceNo, Case>, timeline: &Timeline, report: &mut Report) {
    let (mut cut_offs, mut dones) = (Waits::default(), Waits::default());
    let stores_up = !timeline.any_store_out.overlap(timeline.end - SEEN_WITHIN, timeline.end);
    let able = |device: &DeviceNo| timeline.in_service_at_end(*device, SEEN_WITHIN);
    let admin_up = (0..timeline.setup.devices).any(|no| timeline.setup.is_admin(no) && able(&no));
    for (device, case) in cases {
        let Some(&asked) = timeline.revoked.get(device) else { continue };
        case.cut_off.inspect(|t| cut_offs.add(t - asked));
        case.done.inspect(|t| dones.add(t - asked));
        let seconds = |t| timeline.seconds(t);
        report.revocations.push((
            seconds(asked),
            case.cut_off.map(seconds),
            case.done.map(seconds),
        ));
        let until = case.cut_off.unwrap_or(timeline.end);
        if let Some(by) = case.revokers.first()
            && timeline.excused(*by).longest_gap(asked, until) > SEEN_WITHIN
        {
            report.breach(Breach::Stuck, || {
                let (asked, cut_off) = (seconds(asked), timeline.at_or_never(case.cut_off));
                format!("device {device}, revoked at {asked:.1} s, was cut off {cut_off}")
            });
        }
        if case.done.is_none() {
            report.pending += 1;
            // By the cut-off the request has left the revoker, and any admin must finish the job.
            let is_known = case.cut_off.is_some() || case.revokers.iter().any(able);
            if stores_up && admin_up && is_known {
                report.breach(Breach::Stuck, || format!("revoking device {device} never got done"));
            }
        }
    }
    report.revocations.sort_by(|a, b| a.0.total_cmp(&b.0));
    (report.cut_off_s, report.done_s) = (cut_offs.spread(), dones.spread());
}

impl Case {
    /// The promise that `who` would break by getting something at `t`.
    fn bars(&self, t: Micros, who: Who) -> Option<Breach> {
        let (since, breach) = match who {
            Who::Device(_) | Who::Disk(_) => (self.cut_off?, Breach::FetchedAfterRevoke),
            Who::Keys(_) => (self.done?, Breach::FalseDone),
        };
        (t > since).then_some(breach)
    }

    /// What a thief made of an object that it was served at `t`.
    fn taken(&self, t: Micros, who: Who, name: Id) -> Option<&Taken> {
        let runs = (who, name, Micros::MIN)..=(who, name, t);
        self.taken.range(runs).next_back().map(|(_, taken)| taken)
    }

    /// A stated limit: only its issuer can name a grant, so one stays if it was issued before `done`
    /// by the kit, or by an admin that has been revoked since. So does a device's report to an admin,
    /// if it was put before `done`. What the key in either leads to is still judged.
    fn is_orphan(&self, taken: &Taken, copies: &Copies, timeline: &Timeline) -> bool {
        let Some(done) = self.done else { return false };
        let is_gone = |put: &Put, by| {
            timeline.is_revoked(by, done)
                || timeline.as_kit.get(&by).is_some_and(|spans| spans.overlap(put.at, put.at))
        };
        let mut puts = copies.held(taken.name).peekable();
        puts.peek().is_some()
            && match taken.kind {
                Kind::Grant => {
                    puts.all(|(_, put)| put.at < done && put.by.is_some_and(|by| is_gone(&put, by)))
                }
                // Its device may be replacing it with a blank one, which is smaller and counts as a notice.
                Kind::Report => {
                    copies.last_put(taken.name, taken.bytes).is_some_and(|at| at < done)
                }
                _ => false,
            }
    }

    fn judge_served(&self, t: Micros, who: Who, name: Id) -> Option<Breach> {
        let excused = match who {
            Who::Device(_) => self.asked.get(&name).is_some_and(|at| Some(*at) <= self.cut_off),
            Who::Disk(_) | Who::Keys(_) => self.taken(t, who, name).is_some_and(|it| {
                it.may_stay() || matches!(who, Who::Keys(_)) && self.loans.may_keep(t, it)
            }),
        };
        self.bars(t, who).filter(|_| !excused && !self.pickup.contains(&name))
    }
}

impl Taken {
    /// A notice says only that some device is revoked. A share opens only with its own device's
    /// file, and the run says whether there were enough of those. An ask and its answer hold no
    /// content, and the places that they name are judged.
    fn is_harmless(&self) -> bool {
        matches!(self.kind, Kind::Notice | Kind::Share | Kind::Loan)
    }

    /// Whether `done` may leave this object. Only its issuer can name a grant, and a spent invite
    /// stays until it expires, so those must merely be nothing new. Anything else counts even if
    /// this thief has it already, as a slower one would not.
    fn may_stay(&self) -> bool {
        self.is_harmless()
            || matches!(self.kind, Kind::Grant | Kind::Entry) && self.outcome != Outcome::New
    }
}
