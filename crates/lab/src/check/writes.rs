//! Follows each user's change to a saved version, or to the disk on which it still waits.

use std::collections::{BTreeMap, HashMap, HashSet};

use cranny_format::DocPath;

use super::{
    Breach, Report, SEEN_WITHIN,
    history::{History, Manifest},
    report::Waits,
    timeline::Timeline,
};
use crate::{
    record::{Entry, Fact, Id, Micros, Status},
    trace::DeviceNo,
};

/// For each manifest, by author and sequence, when users made the changes that it saved. Changes
/// that waited through a fault are left out, since they say nothing about speed.
pub(super) type Saves = HashMap<(DeviceNo, u32), Vec<Micros>>;

/// What a user did to one path.
#[derive(Clone, Copy)]
struct Change {
    t: Micros,
    before: Option<Id>,
    after: Option<Id>,
    /// False for the half of a rename that empties the old path.
    counts: bool,
}

/// What became of a change.
#[derive(Clone, Copy)]
enum Fate<'a> {
    /// A manifest holds it, or a later change by the same user that replaced it.
    Written(&'a Manifest<'a>),
    /// The space came to hold what the user wanted, with nothing to write.
    Needless,
    /// No manifest holds it. It left this content, or a later change did.
    Unwritten(Option<Id>),
}

/// The content that a manifest left at a path, if any.
type Effect<'a> = (Option<Id>, &'a Manifest<'a>);

/// What the manifests and the last look at the disks say, arranged for look-up.
#[derive(Default)]
struct Evidence<'a> {
    /// What each device's manifests put at each path, oldest first.
    effects: HashMap<(DeviceNo, &'a DocPath), Vec<Effect<'a>>>,
    /// The manifests that hold each content, under any path.
    contents: HashMap<Id, Vec<(&'a DocPath, &'a Manifest<'a>)>>,
    /// The contents in each folder at the end.
    held: HashSet<(DeviceNo, Id)>,
    /// The versions that each path showed at the end.
    listed: HashMap<(&'a DocPath, Id), &'a [Id]>,
    /// The periods whose changes a restored disk forgot.
    forgotten: Vec<(DeviceNo, Micros, Micros)>,
    /// Each time that a device's `status` said that all was saved, with when it had answered.
    assurances: HashMap<DeviceNo, Vec<(&'a Status, Micros)>>,
}

pub(super) fn check(
    entries: &[Entry],
    timeline: &Timeline,
    history: &History,
    report: &mut Report,
) -> Saves {
    let changes = changes(entries);
    let evidence = Evidence::new(entries, history);
    let (mut saves, mut waits) = (Saves::new(), Waits::default());
    for (&(device, path), changes) in &changes {
        for (change, fate) in changes.iter().zip(evidence.fates(device, path, changes, history)) {
            let describe = |what: &str| {
                let t = timeline.seconds(change.t);
                format!("device {device}'s change to {path} at {t:.3} s {what}")
            };
            if let Some(told) = evidence.false_assurance(device, path, change, fate) {
                report.breach(Breach::FalseSafe, || {
                    let (told, landed) =
                        (timeline.seconds(told), timeline.at_or_never(fate.landed()));
                    describe(&format!(
                        "was called saved at {told:.3} s, and reached the stores {landed}"
                    ))
                });
            }
            match fate {
                _ if !change.counts && !matches!(fate, Fate::Unwritten(_)) => continue,
                Fate::Needless => {
                    report.saved += 1;
                    continue;
                }
                Fate::Written(manifest @ &Manifest { saved: Some(saved), .. }) => {
                    report.saved += 1;
                    let undisturbed = !timeline.excused(device).overlap(change.t, saved);
                    if undisturbed && change.t >= timeline.start {
                        waits.add(saved - change.t);
                        saves.entry((device, manifest.sequence)).or_default().push(change.t);
                    }
                    continue;
                }
                Fate::Unwritten(_) if evidence.forgotten_at(device, change.t).is_some() => {
                    report.undone += u64::from(change.counts);
                    continue;
                }
                Fate::Unwritten(Some(content)) if !evidence.held.contains(&(device, content)) => {
                    report.breach(Breach::Lost, || describe("is in no manifest and not on disk"));
                    continue;
                }
                Fate::Written(_) | Fate::Unwritten(_) => {}
            }
            report.queued += u64::from(change.counts);
            let unhindered = timeline.in_service_at_end(device, SEEN_WITHIN)
                && !timeline.any_store_out.overlap(timeline.end - SEEN_WITHIN, timeline.end);
            if unhindered {
                report.breach(Breach::Stuck, || describe("was never saved"));
            }
        }
    }
    report.statuses = entries.iter().filter(|it| matches!(it.fact, Fact::Status(_))).count() as u64;
    report.saved_s = waits.spread();
    check_deletions(&changes, history, report);
    check_holds(entries, report);
    saves
}

fn changes(entries: &[Entry]) -> BTreeMap<(DeviceNo, &DocPath), Vec<Change>> {
    let mut changes: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for &Entry { t, ref fact } in entries {
        let mut add = |device, path, before, after, counts| {
            changes.entry((device, path)).or_default().push(Change { t, before, after, counts });
        };
        match *fact {
            Fact::Changed { device, ref path, before, after } => {
                add(device, path, before, after, true);
            }
            Fact::Renamed { device, ref from, ref to, content, replaced } => {
                add(device, from, Some(content), None, false);
                add(device, to, replaced, Some(content), true);
            }
            _ => {}
        }
    }
    changes
}

/// A device asks its user only about her own changes.
fn check_holds(entries: &[Entry], report: &mut Report) {
    let mut seen = HashSet::new();
    for entry in entries {
        if let Fact::Disowned { device, path } = &entry.fact
            && seen.insert((device, path))
        {
            report.breach(Breach::Stuck, || {
                format!("device {device} held a change to {path} that its user had not made")
            });
        }
    }
}

/// A device deletes a file only because its user removed it.
fn check_deletions(
    changes: &BTreeMap<(DeviceNo, &DocPath), Vec<Change>>,
    history: &History,
    report: &mut Report,
) {
    let removed: HashSet<_> = changes
        .iter()
        .flat_map(|(&(device, _), all)| all.iter().map(move |change| (device, change.before)))
        .collect();
    for (manifest, deletion) in history.versions().filter(|(_, version)| version.path.is_none()) {
        for (_, parent) in deletion.parents.iter().filter_map(|id| history.version(*id)) {
            let (Some(path), Some(_), device) = (&parent.path, parent.content, manifest.author)
            else {
                continue;
            };
            if !changes.contains_key(&(device, path))
                && !removed.contains(&(device, parent.content))
            {
                report.breach(Breach::Lost, || format!("device {device} deleted {path} unasked"));
            }
        }
    }
}

impl Fate<'_> {
    fn landed(self) -> Option<Micros> {
        let Self::Written(manifest) = self else { return None };
        manifest.landed
    }
}

impl<'a> Evidence<'a> {
    fn new(entries: &'a [Entry], history: &'a History<'a>) -> Self {
        let mut evidence = Self::default();
        for (manifest, version) in history.versions() {
            let parents = version.parents.iter().filter_map(|id| history.version(*id));
            let vacated = parents.filter(|(_, parent)| parent.path != version.path);
            for path in vacated.filter_map(|(_, parent)| parent.path.as_ref()) {
                evidence.effects.entry((manifest.author, path)).or_default().push((None, manifest));
            }
            if let (Some(path), Some(content)) = (&version.path, version.content) {
                let effects = evidence.effects.entry((manifest.author, path)).or_default();
                effects.push((Some(content), manifest));
                evidence.contents.entry(content).or_default().push((path, manifest));
            }
        }
        let mut copied = HashMap::new();
        for Entry { t, fact } in entries {
            match fact {
                Fact::Held { device, files } => {
                    evidence.held.extend(files.iter().map(|(_, content)| (*device, *content)));
                }
                Fact::Listed { entries, .. } => evidence.listed.extend(
                    entries.iter().map(|one| ((&one.path, one.content), &one.versions[..])),
                ),
                Fact::Status(status) if status.all_saved => {
                    evidence.assurances.entry(status.device).or_default().push((status, *t));
                }
                Fact::Copied { device } => _ = copied.insert(*device, *t),
                Fact::Restored { device } => {
                    evidence.forgotten.extend(copied.get(device).map(|from| (*device, *from, *t)));
                }
                _ => {}
            }
        }
        evidence
    }

    /// The fate of each change that one user made to one path.
    fn fates(
        &self,
        device: DeviceNo,
        path: &DocPath,
        changes: &[Change],
        history: &History,
    ) -> Vec<Fate<'a>> {
        let mut fates = vec![Fate::Needless; changes.len()];
        for (index, change) in changes.iter().enumerate().rev() {
            // A change needs no manifest of its own if the user, and not the client, replaced it.
            let fate_of = |next: usize| {
                changes.get(next).filter(|it| it.before == change.after).map(|_| fates[next])
            };
            let mut next = index + 1;
            // A restore that forgets the next change brings this one back, which must then last as before.
            while let Some(Fate::Unwritten(_)) = fate_of(next)
                && let Some(restored) = self.forgotten_at(device, changes[next].t)
                && self.forgotten_at(device, change.t).is_none()
            {
                next = changes.partition_point(|it| it.t <= restored);
            }
            let later = fate_of(next);
            fates[index] = match (self.manifest_of(device, path, change), later) {
                (Some(own), Some(Fate::Written(later))) if later.sequence < own.sequence => {
                    Fate::Written(later)
                }
                (Some(own), _) => Fate::Written(own),
                (None, Some(later)) => later,
                (None, None) if self.is_needless(path, change, history) => Fate::Needless,
                (None, None) => Fate::Unwritten(change.after),
            };
        }
        fates
    }

    fn manifest_of(
        &self,
        device: DeviceNo,
        path: &DocPath,
        change: &Change,
    ) -> Option<&'a Manifest<'a>> {
        let effects = self.effects.get(&(device, path)).into_iter().flatten();
        let here = effects.filter(|(after, _)| *after == change.after).map(|(_, one)| *one);
        // In a conflict the client may keep the user's bytes under another name.
        let holders = change.after.and_then(|content| self.contents.get(&content));
        let elsewhere = holders.into_iter().flatten().map(|(_, one)| *one);
        here.chain(elsewhere).find(|one| one.author == device && one.written >= change.t)
    }

    fn is_needless(&self, path: &DocPath, change: &Change, history: &History) -> bool {
        match (change.before, change.after) {
            (_, Some(content)) => self.contents.get(&content).is_some_and(|holders| {
                holders.iter().any(|(at, manifest)| *at == path && manifest.saved.is_some())
            }),
            // Another device deleted or replaced it too, or it was never written.
            (Some(removed), None) => !self.listed.get(&(path, removed)).is_some_and(|versions| {
                let mut manifests = versions.iter().filter_map(|id| history.version(*id));
                manifests.all(|(manifest, _)| manifest.written < change.t)
            }),
            (None, None) => true,
        }
    }

    /// When a restored disk forgot a change made at `t`, if one did.
    fn forgotten_at(&self, device: DeviceNo, t: Micros) -> Option<Micros> {
        let mut periods = self.forgotten.iter();
        periods.find(|&&(no, from, to)| no == device && (from..=to).contains(&t)).map(|it| it.2)
    }

    /// When `status` first said that all was saved, if the stores did not have this change by then.
    fn false_assurance(
        &self,
        device: DeviceNo,
        path: &DocPath,
        change: &Change,
        fate: Fate,
    ) -> Option<Micros> {
        let covers = |status: &Status| {
            status.began > change.t && !status.skipped.iter().any(|it| path.is_within(it))
        };
        let &(_, told) = self.assurances.get(&device)?.iter().find(|(it, _)| covers(it))?;
        let is_true = matches!(fate, Fate::Needless)
            || fate.landed().is_some_and(|landed| landed <= told)
            || self.forgotten_at(device, change.t).is_some_and(|forgotten| forgotten <= told);
        (!is_true).then_some(told)
    }
}
