//! In a space with lenders, `done` leaves a thief only what the stores had served it already, and
//! `moved` nothing.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use super::{Breach, Report, SEEN_WITHIN, report::Waits, timeline::Timeline};
use crate::{
    record::{Entry, Fact, Id, Kind, Micros, Stage, Taken},
    trace::DeviceNo,
};

/// What lenders mean for one revoked device.
#[derive(Default)]
pub(super) struct Loans {
    /// The other devices that ever lent. There are none if this one did, since `done` then leaves
    /// it nothing.
    lenders: BTreeSet<DeviceNo>,
    /// When any device first claimed `moved`.
    pub moved: Option<Micros>,
    /// What it or its thief was served before `done`.
    pub had: HashSet<Id>,
}

impl Loans {
    pub fn of(device: DeviceNo, entries: &[Entry]) -> Self {
        let mut lenders = lenders(entries);
        if lenders.contains(&device) {
            lenders.clear();
        }
        let is_it = |it: &&Entry| matches!(it.fact, Fact::Moved { device: it, .. } if it == device);
        let moved = entries.iter().find(is_it).map(|entry| entry.t).filter(|_| !lenders.is_empty());
        Self { lenders, moved, had: HashSet::new() }
    }

    /// Whether its thief may be served an object at `t`, though its revocation is done.
    pub fn may_keep(&self, t: Micros, taken: &Taken) -> bool {
        self.is_unmoved(t) && taken.kind == Kind::Lent && self.had.contains(&taken.name)
    }

    /// Whether a blob that it was served may still lie on a store at `t`, given who put it there.
    pub fn may_lie(&self, t: Micros, by: Option<DeviceNo>) -> bool {
        self.is_unmoved(t) && by.is_some_and(|by| self.lenders.contains(&by))
    }

    fn is_unmoved(&self, t: Micros) -> bool {
        !self.lenders.is_empty() && self.moved.is_none_or(|moved| t < moved)
    }
}

/// Times the opening of files and each `moved`, which must come if a lender is up.
pub(super) fn measure(entries: &[Entry], timeline: &Timeline, report: &mut Report) {
    let (mut opened, mut moves) = (Waits::default(), Waits::default());
    let (mut done, mut moved) = (BTreeSet::new(), BTreeMap::new());
    for &Entry { t, ref fact } in entries {
        match *fact {
            Fact::Waited { device, wait }
                if !timeline.cannot_fetch(device).overlap(t - wait, t) =>
            {
                opened.add(wait);
            }
            Fact::Told { device, stage: Stage::Done, .. } => _ = done.insert(device),
            Fact::Moved { device, .. } => _ = moved.entry(device).or_insert(t),
            _ => {}
        }
    }
    let can_move =
        lenders(entries).into_iter().any(|it| timeline.in_service_at_end(it, SEEN_WITHIN))
            && !timeline.any_store_out.overlap(timeline.end - SEEN_WITHIN, timeline.end);
    for (device, asked) in timeline.revoked.iter().filter(|(device, _)| done.contains(device)) {
        match moved.get(device) {
            Some(t) => moves.add(t - asked),
            None if can_move => {
                report
                    .breach(Breach::Stuck, || format!("revoking device {device} never got moved"));
            }
            None => {}
        }
    }
    (report.opened_s, report.moved_s) = (opened.spread(), moves.spread());
}

fn lenders(entries: &[Entry]) -> BTreeSet<DeviceNo> {
    let lender = |entry: &Entry| match entry.fact {
        Fact::Lends { device } => Some(device),
        _ => None,
    };
    entries.iter().filter_map(lender).collect()
}
