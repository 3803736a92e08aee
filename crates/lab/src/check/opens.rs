//! A file that a device can see opens when its user asks for it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use cranny_format::DocPath;

use super::{Breach, Report, timeline::Timeline};
use crate::{
    record::{Entry, Errand, Fact, Micros, SECOND},
    trace::DeviceNo,
};

/// What the record says of a path that failed to open.
#[derive(Default)]
struct Past {
    /// The manifests that put a file there.
    writes: Vec<(DeviceNo, u32)>,
    /// When a user first deleted or renamed it. From then on, a device may rightly have no file there.
    removed: Option<Micros>,
}

/// Counts the reads that failed although the device had seen the file, and could reach it.
pub(super) fn check(entries: &[Entry], timeline: &Timeline, report: &mut Report) {
    let (pasts, mut heads) = (pasts(entries), HashMap::new());
    if pasts.is_empty() {
        return;
    }
    // Each device that was to lend, and since when it has.
    let mut lenders = BTreeMap::new();
    for &Entry { t, ref fact } in entries {
        match *fact {
            Fact::Seen(device, ref seen) | Fact::Opened { device, heads: ref seen } => {
                for &(author, sequence) in seen {
                    let sightings: &mut Vec<_> = heads.entry((device, author)).or_default();
                    sightings.push((t, sequence));
                }
            }
            Fact::Lends { device } => {
                _ = lenders.insert(device, (t <= timeline.start).then_some(t))
            }
            Fact::Finished { errand: Errand::Lend(device) } => _ = lenders.insert(device, Some(t)),
            Fact::Finished { errand: Errand::Resign(device) } => _ = lenders.remove(&device),
            Fact::NotOpened { device, ref path, wait } => {
                let (past, began) = (&pasts[path], t - wait);
                let had_seen = |&(author, sequence): &(DeviceNo, u32)| {
                    let mut sightings = heads.get(&(device, author)).into_iter().flatten();
                    sightings.rfind(|(at, _)| *at <= began).is_some_and(|it| it.1 >= sequence)
                };
                let can_fetch = |device| !timeline.cannot_fetch(device).overlap(began, t);
                let lends = |(lender, since): (&DeviceNo, &Option<Micros>)| {
                    since.is_some_and(|since| since <= began) && can_fetch(*lender)
                };
                if past.writes.iter().any(had_seen)
                    && past.removed.is_none_or(|at| at > t)
                    && can_fetch(device)
                    && (lenders.is_empty() || lenders.iter().any(lends))
                {
                    let (at, wait) = (timeline.seconds(began), wait as f64 / SECOND as f64);
                    report.breach(Breach::NotOpened, || {
                        format!(
                            "at {at:.1} s device {device} waited {wait:.1} s in vain for {path}"
                        )
                    });
                }
            }
            _ => {}
        }
    }
}

fn pasts(entries: &[Entry]) -> BTreeMap<&DocPath, Past> {
    let failed = BTreeSet::from_iter(entries.iter().filter_map(|entry| match &entry.fact {
        Fact::NotOpened { path, .. } => Some(path),
        _ => None,
    }));
    let mut pasts = BTreeMap::from_iter(failed.into_iter().map(|path| (path, Past::default())));
    for Entry { t, fact } in entries {
        match fact {
            Fact::Authored { device, sequence, versions } => {
                for path in versions.iter().filter_map(|it| it.content.and(it.path.as_ref())) {
                    if let Some(past) = pasts.get_mut(path) {
                        past.writes.push((*device, *sequence));
                    }
                }
            }
            Fact::Changed { path, after: None, .. } | Fact::Renamed { from: path, .. } => {
                if let Some(past) = pasts.get_mut(path) {
                    past.removed.get_or_insert(*t);
                }
            }
            _ => {}
        }
    }
    pasts
}
