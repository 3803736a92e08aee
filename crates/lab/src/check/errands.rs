//! Joining, recovering and changing stores all finish, and a removed store holds no document.

use std::collections::{BTreeMap, BTreeSet};

use super::{Breach, Report, SEEN_WITHIN, copies::Copies, timeline::Timeline};
use crate::record::{Entry, Errand, Fact};

pub(super) fn check(entries: &[Entry], timeline: &Timeline, report: &mut Report) {
    if !entries.iter().any(|entry| matches!(entry.fact, Fact::Began { .. })) {
        return;
    }
    let (mut copies, mut blobs) = (Copies::default(), BTreeSet::new());
    let mut open = BTreeMap::new();
    for &Entry { t, ref fact } in entries {
        copies.follow(t, fact);
        match *fact {
            Fact::Stored { name, content: true, .. } => _ = blobs.insert(name),
            Fact::Began { by, errand } => _ = open.insert(errand, by),
            Fact::Finished { errand } => {
                open.remove(&errand);
                let Errand::Remove(store) = errand else { continue };
                for &name in &blobs {
                    if copies.held(name).any(|(holder, _)| holder == store) {
                        report.breach(Breach::FalseDone, || {
                            let origin = copies.origin(store, name, timeline);
                            format!("store {store} is removed, and holds {name:012x}: {origin}")
                        });
                    }
                }
            }
            _ => {}
        }
    }
    let stores_up = !timeline.any_store_out.overlap(timeline.end - SEEN_WITHIN, timeline.end);
    for (errand, by) in open {
        // A device that enters with the kit waits for no other.
        if stores_up && (errand == Errand::Enter(by) || timeline.in_service_at_end(by, SEEN_WITHIN))
        {
            report.breach(Breach::Stuck, || format!("device {by} never finished {errand:?}"));
        }
    }
}
