//! Whatever is live for any unrevoked device, however long it has been away, can be fetched.

use std::collections::{HashMap, HashSet};

use super::{
    Breach, Report,
    history::{History, View},
    timeline::Timeline,
};
use crate::record::{Audit, Entry, Fact, Micros};

pub(super) fn check(
    entries: &[Entry],
    timeline: &Timeline,
    history: &History,
    report: &mut Report,
) {
    let mut views = vec![history.view(&[]); history.chains.len()];
    for Entry { t, fact } in entries {
        match fact {
            // A restored disk does not lower the view that its device has published.
            Fact::Seen(device, heads) | Fact::Opened { device, heads } => {
                let view = &mut views[*device as usize];
                for &(author, sequence) in heads {
                    view.set(&[(author, sequence.max(view.head(author)))]);
                }
            }
            Fact::Audited(audit) => check_audit(*t, audit, &views, timeline, history, report),
            Fact::Damaged { device, path } => report.breach(Breach::MissingChunks, || {
                format!(
                    "at {:.1} s device {device} found no good copy of {path}",
                    timeline.seconds(*t)
                )
            }),
            _ => {}
        }
    }
}

fn check_audit(
    t: Micros,
    audit: &Audit,
    views: &[View],
    timeline: &Timeline,
    history: &History,
    report: &mut Report,
) {
    report.audited += audit.read.len() as u64;
    report.unaudited += audit.unreachable.len() as u64;
    let read: HashMap<_, _> = audit.read.iter().copied().collect();
    let missing: HashSet<_> = audit.missing.iter().collect();
    let unreachable: HashSet<_> = audit.unreachable.iter().collect();
    let auditor = history.view(&audit.heads);
    let is_last = t >= timeline.end;
    for (manifest, version) in history.versions() {
        let (Some(path), Some(content)) = (&version.path, version.content) else { continue };
        if !auditor.holds(manifest) {
            continue;
        }
        let needs_it = |&(device, view): &(u32, &View)| {
            !timeline.is_revoked(device, t) && history.is_live(version.id, view)
        };
        let problem = match read.get(&version.id) {
            Some(arrived) if *arrived == content => continue,
            Some(_) => "came back with other bytes".to_owned(),
            None if unreachable.contains(&version.id) => {
                if !is_last || timeline.any_store_out.overlap(timeline.end, t) {
                    continue;
                }
                "cannot be fetched, though every store is up".to_owned()
            }
            None => match (0..).zip(views).find(needs_it) {
                Some((device, _)) => format!("is gone, and device {device} still has it live"),
                None if is_last && missing.contains(&version.id) => "is kept but gone".to_owned(),
                None => continue,
            },
        };
        let (author, sequence, t) = (manifest.author, manifest.sequence, timeline.seconds(t));
        report.breach(Breach::MissingChunks, || {
            format!("at {t:.1} s {path} from {author}'s manifest {sequence} {problem}")
        });
    }
}
