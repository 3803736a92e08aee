//! `cut off` and `done` are true when they are said, judged by what the stores served.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::{Breach, Report, SEEN_WITHIN, report::Waits, timeline::Timeline};
use crate::{
    record::{Entry, Fact, Id, Micros, Stage, Who},
    trace::{DeviceNo, StoreNo},
};

/// What the record says about one revoked device.
#[derive(Default)]
struct Case {
    revokers: Vec<DeviceNo>,
    /// When any device first claimed each stage.
    cut_off: Option<Micros>,
    done: Option<Micros>,
    /// Its notice and its pickup shares, which open nothing one at a time.
    harmless: HashSet<Id>,
    /// What the cracker took some objects for.
    kinds: HashMap<Id, String>,
    /// When it last committed to a get of each name.
    asked: HashMap<Id, Micros>,
    /// What it or its thief had put or been served.
    had: HashSet<Id>,
    /// The blobs that it had put or been served.
    content: HashSet<Id>,
}

pub(super) fn check(entries: &[Entry], timeline: &Timeline, report: &mut Report) {
    let mut cases = cases(entries);
    // Which stores hold each name, since when, and from whom.
    let mut stored: HashMap<Id, BTreeMap<StoreNo, (Micros, Option<DeviceNo>)>> = HashMap::new();
    for &Entry { t, ref fact } in entries {
        let at = timeline.seconds(t);
        match *fact {
            Fact::Served { store, who, name, content } => {
                let Some(case) = cases.get_mut(&who.device()) else { continue };
                if let Some(breach) = case.judge_served(t, who, name) {
                    report.breach(breach, || {
                        let kind = case.kinds.get(&name).map_or("object", String::as_str);
                        format!(
                            "at {at:.1} s store {store} served {kind} {name:012x} to {}",
                            who.label()
                        )
                    });
                }
                // The cracker calls all its requests content.
                case.learn(name, content && matches!(who, Who::Device(_)));
            }
            Fact::Stored { store, by, name, content } => {
                stored.entry(name).or_default().insert(store, (t, by));
                if let Some(case) = by.and_then(|device| cases.get_mut(&device)) {
                    case.learn(name, content);
                }
            }
            Fact::Deleted { store, name } => _ = stored.entry(name).or_default().remove(&store),
            Fact::Wiped { store } => stored.values_mut().for_each(|held| _ = held.remove(&store)),
            Fact::Cracked { who, began, gains, documents, .. } => {
                let Some(breach) = cases.get(&who.device()).and_then(|case| case.bars(began, who))
                else {
                    continue;
                };
                report.cracks += 1;
                if gains + documents > 0 {
                    report.breach(breach, || {
                        let who = who.label();
                        format!("at {at:.1} s {who} got {gains} objects and {documents} documents")
                    });
                }
            }
            Fact::Told { device, stage: Stage::Done, .. } => {
                let Some(case) = cases.get(&device).filter(|case| case.done == Some(t)) else {
                    continue;
                };
                for name in &case.content {
                    // A stated limit: the device's own put, already on its way, can land late.
                    let left = stored.get(name).into_iter().flatten().find(|(_, (since, by))| {
                        *by != Some(device) || Some(*since) <= case.cut_off
                    });
                    if let Some((store, _)) = left {
                        report.breach(Breach::FalseDone, || {
                            format!("store {store} still holds {name:012x}, which {device} knows")
                        });
                    }
                }
            }
            _ => {}
        }
    }
    check_discarded(entries, &cases, timeline, report);
    measure(&cases, timeline, report);
}

fn cases(entries: &[Entry]) -> BTreeMap<DeviceNo, Case> {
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
                cases.entry(device).or_default().harmless.extend(names);
            }
            Fact::Cracked { who, ref kinds, .. } => {
                let case = cases.entry(who.device()).or_default();
                // A stated limit: a thief may know other devices' pickups, and cannot open them.
                let pickups = kinds.iter().filter(|(_, kind)| kind == "Notice" || kind == "Share");
                case.harmless.extend(pickups.map(|(name, _)| name));
                case.kinds.extend(kinds.iter().cloned());
            }
            Fact::Asked { device, name } => {
                _ = cases.entry(device).or_default().asked.insert(name, t)
            }
            _ => {}
        }
    }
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
    let (mut cut_offs, mut dones) = (Waits::new(), Waits::new());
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
        if case.done.is_none() {
            report.pending += 1;
            if stores_up && admin_up && case.revokers.iter().any(able) {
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

    fn learn(&mut self, name: Id, content: bool) {
        self.had.insert(name);
        self.content.extend(content.then_some(name));
    }

    fn judge_served(&self, t: Micros, who: Who, name: Id) -> Option<Breach> {
        let excused = match who {
            Who::Device(_) => self.asked.get(&name).is_some_and(|at| Some(*at) <= self.cut_off),
            Who::Disk(_) => false,
            Who::Keys(_) => self.had.contains(&name) && !self.content.contains(&name),
        };
        self.bars(t, who).filter(|_| !excused && !self.harmless.contains(&name))
    }
}
