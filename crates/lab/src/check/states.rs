//! The same manifests give the same state, which holds every saved write and reaches every folder.

use std::collections::{HashMap, HashSet};

use cranny_format::DocPath;

use super::{
    Breach, Report, SEEN_WITHIN,
    history::{History, View},
    timeline::Timeline,
};
use crate::{
    record::{Entry, Fact, Id, Listing, Micros},
    trace::DeviceNo,
};

pub(super) fn check(
    entries: &[Entry],
    timeline: &Timeline,
    history: &History,
    report: &mut Report,
) {
    let (mut first_by_heads, mut first_by_versions) = (HashMap::new(), HashMap::new());
    let mut last = HashMap::new();
    let mut written = HashSet::new();
    let mut reference = None;
    let forgotten = forgotten(entries, history);
    for Entry { t, fact } in entries {
        match *fact {
            Fact::Showed { device, ref heads, catalogue, last: is_last } => {
                let view = history.view(heads);
                if history.had_forgotten(device, &view, *t) {
                    continue;
                }
                // Manifests with no versions change no catalogue, but for one case: a restored
                // device can read that a version is dropped before it reads again what replaced it.
                let is_behind = |(no, since, had): &(_, _, View)| {
                    *no == device
                        && since < t
                        && history
                            .counts(had)
                            .iter()
                            .zip(history.counts(&view))
                            .any(|(had, has)| has < *had)
                };
                let versions = (!forgotten.iter().any(is_behind)).then(|| history.counts(&view));
                let mut firsts = [
                    Some(*first_by_heads.entry(view).or_insert((device, catalogue))),
                    versions
                        .map(|key| *first_by_versions.entry(key).or_insert((device, catalogue))),
                ]
                .into_iter()
                .flatten();
                if let Some((other, _)) = firsts.find(|(_, showed)| *showed != catalogue) {
                    let t = timeline.seconds(*t);
                    report.breach(Breach::Diverged, || {
                        format!("at {t:.1} s the same manifests differ on {device} and {other}")
                    });
                }
                if is_last {
                    last.insert(device, (heads, catalogue));
                }
            }
            Fact::Listed { device, ref heads, ref entries } => {
                reference = Some((device, heads, (*t, entries)))
            }
            Fact::Changed { after: Some(content), .. } => _ = written.insert(content),
            Fact::Read { device, ref path, content } if !written.contains(&content) => {
                report.breach(Breach::Diverged, || {
                    format!("device {device} read bytes in {path} that nobody wrote")
                });
            }
            _ => {}
        }
    }
    let settled = |device: &DeviceNo| timeline.in_service_at_end(*device, SEEN_WITHIN);
    let reference =
        reference.and_then(|(device, heads, listed)| Some((last.get(&device)?, heads, listed)));
    let mut devices = (0..timeline.setup.devices).filter(settled);
    let Some((&(heads, catalogue), listed_heads, (listed_at, listed))) = reference else {
        if devices.next().is_some() {
            report.breach(Breach::Diverged, || "no device could list its catalogue".into());
        }
        return;
    };
    for device in devices {
        if last.get(&device).is_none_or(|(_, theirs)| *theirs != catalogue) {
            let manifests = |heads: &[_]| history.counts(&history.view(heads));
            let cause = match last.get(&device) {
                None => "it showed no catalogue",
                Some((theirs, _)) if manifests(theirs) == manifests(heads) => {
                    "its manifests are the same"
                }
                Some(_) => "it has read other manifests, so one of them is behind",
            };
            report
                .breach(Breach::Diverged, || format!("device {device} did not converge: {cause}"));
        }
    }
    let view = history.view(listed_heads.as_ref().unwrap_or(heads));
    if history.counts(&view) != history.counts(&history.view(heads)) {
        report.breach(Breach::Diverged, || "the catalogue changed during the inspection".into());
    }
    check_listing((listed_at, listed), &view, timeline, history, report);
    let listed: HashMap<_, _> = listed.iter().map(|one| (&one.path, one.content)).collect();
    for entry in entries {
        if let Fact::Held { device, files } = &entry.fact
            && settled(device)
        {
            check_folder(*device, files, &listed, timeline, report);
        }
    }
}

/// Each restore of a device's disk: the device, when, and what it had seen by then.
fn forgotten(entries: &[Entry], history: &History) -> Vec<(DeviceNo, Micros, View)> {
    let restores = entries.iter().enumerate().filter_map(|(index, entry)| match entry.fact {
        Fact::Restored { device } => Some((device, entry.t, &entries[..index])),
        _ => None,
    });
    let seen = |(device, t, before): (_, _, &[Entry])| {
        let mut view = history.view(&[]);
        for entry in before {
            if let Fact::Seen(reader, heads) = &entry.fact
                && *reader == device
            {
                view.set(heads);
            }
        }
        (device, t, view)
    };
    restores.map(seen).collect()
}

/// The catalogue shows exactly the versions that the checker's own merge finds live.
fn check_listing(
    (listed_at, listed): (Micros, &[Listing]),
    view: &View,
    timeline: &Timeline,
    history: &History,
    report: &mut Report,
) {
    let shown: HashSet<_> =
        listed.iter().flat_map(|one| one.versions.iter().map(|id| (*id, one.content))).collect();
    let settled = (0..timeline.setup.devices).any(|no| timeline.in_service_at_end(no, SEEN_WITHIN));
    for (manifest, version) in history.versions() {
        let (author, sequence) = (manifest.author, manifest.sequence);
        let is_shown =
            version.content.is_some_and(|content| shown.contains(&(version.id, content)));
        let describe = |what: &str| {
            let path = version.path.as_ref().map_or("a deletion", DocPath::as_str);
            format!("{path} in {author}'s manifest {sequence} {what}")
        };
        if let Some(saved) = manifest.saved.filter(|_| !view.holds(manifest) && settled) {
            match saved > listed_at {
                true => report.breach(Breach::Stuck, || describe("was saved after the listing")),
                false => report.breach(Breach::Lost, || describe("was saved and never arrived")),
            }
        } else if version.content.is_some() && history.is_live(version.id, view) && !is_shown {
            report.breach(Breach::Lost, || describe("is live and not in the catalogue"));
        } else if is_shown && history.is_superseded(version.id, view) {
            report.breach(Breach::Diverged, || describe("is superseded and still shown"));
        }
    }
}

/// A folder holds all that its device follows, and nothing that the catalogue does not show.
fn check_folder(
    device: DeviceNo,
    files: &[(DocPath, Id)],
    listed: &HashMap<&DocPath, Id>,
    timeline: &Timeline,
    report: &mut Report,
) {
    let followed = timeline.setup.followed(device);
    let follows = |path: &DocPath| {
        followed.as_ref().is_none_or(|folders| folders.iter().any(|one| path.is_within(one)))
    };
    let held: HashSet<_> = files.iter().map(|(path, _)| path).collect();
    let wrong = files.iter().filter(|(path, content)| listed.get(path) != Some(content));
    let lacking = listed.keys().filter(|path| follows(path) && !held.contains(**path));
    if let Some(path) = wrong.map(|(path, _)| path).chain(lacking.copied()).next() {
        report.breach(Breach::Diverged, || {
            format!("device {device}'s folder differs from the catalogue at {path}")
        });
    }
}
