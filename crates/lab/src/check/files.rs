//! A followed file reaches each folder in time, with bytes that a user wrote, and never goes back.

use std::collections::{HashMap, HashSet};

use cranny_format::DocPath;

use super::{
    Breach, Report, SEEN_WITHIN,
    history::{History, Manifest},
    report::Waits,
    timeline::Timeline,
};
use crate::{
    record::{Entry, Fact, Id, Micros, SECOND, Version},
    trace::DeviceNo,
};

/// The largest file that has to be in a folder within the 30 s.
const PROMPT_BYTES_MAX: u64 = 1_000_000;

/// What a conflict copy has after the stem of its file's name.
const CONFLICT_MARK: &str = ".conflict-";

/// What is known of one device's folder.
#[derive(Default)]
struct Folder<'a> {
    /// The folders that it follows, or `None` for all.
    followed: Option<Vec<DocPath>>,
    /// Each time that some bytes were found there, with the name that they had.
    found: HashMap<Id, Vec<(&'a DocPath, Micros)>>,
    /// When `status` named each path as held open or braked.
    withheld: HashMap<&'a DocPath, Vec<Micros>>,
}

/// When one folder first held each version or a later one, as far as that has been worked out.
struct Arrivals<'a> {
    folder: &'a Folder<'a>,
    history: &'a History<'a>,
    known: HashMap<Id, Option<Micros>>,
}

pub(super) fn check(
    entries: &[Entry],
    timeline: &Timeline,
    history: &History,
    report: &mut Report,
) {
    for (reader, folder) in (0..).zip(&folders(entries, timeline)) {
        check_arrivals(reader, folder, timeline, history, report);
    }
    check_placings(entries, timeline, history, report);
    report.placed_s = placings(entries, timeline).spread();
}

fn folders<'a>(entries: &'a [Entry], timeline: &Timeline) -> Vec<Folder<'a>> {
    let folder = |device| Folder { followed: timeline.setup.followed(device), ..Folder::default() };
    let mut folders: Vec<_> = (0..timeline.setup.devices).map(folder).collect();
    for &Entry { t, ref fact } in entries {
        let mut found = |device: DeviceNo, path, content: Option<Id>| {
            if let Some(content) = content {
                folders[device as usize].found.entry(content).or_default().push((path, t));
            }
        };
        match *fact {
            Fact::Placed { device, ref path, content }
            | Fact::Read { device, ref path, content } => found(device, path, Some(content)),
            Fact::Changed { device, ref path, before, after } => {
                found(device, path, before);
                found(device, path, after);
            }
            Fact::Renamed { device, ref from, ref to, content, replaced } => {
                found(device, from, Some(content));
                found(device, to, Some(content));
                found(device, to, replaced);
            }
            Fact::Status(ref status) => {
                for path in &status.withheld {
                    folders[status.device as usize].withheld.entry(path).or_default().push(t);
                }
            }
            _ => {}
        }
    }
    folders
}

fn check_arrivals(
    reader: DeviceNo,
    folder: &Folder,
    timeline: &Timeline,
    history: &History,
    report: &mut Report,
) {
    let mut arrivals = Arrivals { folder, history, known: HashMap::new() };
    for (manifest, version) in history.versions() {
        let &Manifest { author, sequence, saved: Some(saved), written, .. } = manifest else {
            continue;
        };
        let Some((path, _)) = folder.is_owed(version) else { continue };
        if author == reader || written < timeline.start {
            continue;
        }
        let arrived = arrivals.of(version);
        let until = arrived.unwrap_or(Micros::MAX).min(timeline.end);
        // Each word from `status` that the file waits for its user starts the 30 s again.
        let named = folder.withheld.get(path).into_iter().flatten().copied();
        let marks = named.filter(|t| (saved..until).contains(t));
        let marks: Vec<_> = [saved].into_iter().chain(marks).chain([until]).collect();
        let excused = timeline.cannot_fetch(reader);
        report.arrivals += u64::from(arrived.is_some());
        if marks.windows(2).any(|pair| excused.longest_gap(pair[0], pair[1]) > SEEN_WITHIN) {
            report.late_files += 1;
            report.breach(Breach::Late, || {
                let (saved, arrived) = (timeline.seconds(saved), timeline.at_or_never(arrived));
                format!(
                    "{path} in {author}'s manifest {sequence}, saved at {saved:.1} s, \
                     reached the folder of {reader} {arrived}"
                )
            });
        }
    }
}

/// Whatever appears at a path is what some user wrote, and is not older than what was there.
fn check_placings(entries: &[Entry], timeline: &Timeline, history: &History, report: &mut Report) {
    let mut versions: HashMap<_, Vec<_>> = HashMap::new();
    for (_, version) in history.versions() {
        if let (Some(path), Some(content)) = (&version.path, version.content) {
            versions.entry((path, content)).or_default().push(version.id);
        }
    }
    let (mut written, mut last, mut replaced) = (HashSet::new(), HashMap::new(), HashMap::new());
    // What a user found in a folder before the library had told of it, and when.
    let mut untold = HashMap::new();
    for &Entry { t, ref fact } in entries {
        match *fact {
            Fact::Changed { device, ref path, before, after } => {
                written.extend(after);
                replaced.insert((device, path), (before, t));
                if last.insert((device, path), after).flatten() != before && !timeline.ran_program {
                    untold.insert((device, path, before), t);
                }
            }
            Fact::Renamed { device, ref from, ref to, content, .. } => {
                last.extend([((device, from), None), ((device, to), Some(content))]);
            }
            Fact::Restored { device } => last.retain(|(holder, _), _| *holder != device),
            Fact::Placed { device, ref path, content } => {
                // The library tells of a file after placing it, and its user may be quicker.
                let is_old_news = replaced.get(&(device, path)).is_some_and(|&(before, at)| {
                    !timeline.ran_program && before == Some(content) && t - at < SECOND
                });
                let found_at = untold.remove(&(device, path, Some(content)));
                if found_at.is_some_and(|at| t - at < SEEN_WITHIN) || is_old_news {
                    continue;
                }
                let say = |what: &str| {
                    format!("at {:.1} s {path} on device {device} {what}", timeline.seconds(t))
                };
                if !written.contains(&content) {
                    report.breach(Breach::Diverged, || say("held bytes that nobody wrote"));
                }
                let before = last.insert((device, path), Some(content)).flatten();
                let before = before.filter(|before| *before != content);
                let before = before.and_then(|before| versions.get(&(path, before)));
                if let Some((before, now)) = before.zip(versions.get(&(path, content)))
                    && now.iter().all(|old| before.iter().all(|new| history.leads_to(*old, *new)))
                {
                    report.breach(Breach::WentBack, || say("went back to an older version"));
                }
            }
            _ => {}
        }
    }
}

/// Times each file from its user's save to another device's folder.
fn placings(entries: &[Entry], timeline: &Timeline) -> Waits {
    let (mut waits, mut changed) = (Waits::default(), HashMap::new());
    for &Entry { t, ref fact } in entries.iter().filter(|entry| entry.t >= timeline.start) {
        match *fact {
            Fact::Changed { device, after: Some(content), .. } => {
                changed.insert(content, (device, t, HashSet::from([device])));
            }
            Fact::Placed { device, content, .. } => {
                let Some((writer, since, holders)) = changed.get_mut(&content) else { continue };
                let disturbed = [*writer, device].map(|no| timeline.excused(no).overlap(*since, t));
                // A rename or a conflict places the same bytes again.
                if holders.insert(device) && disturbed == [false; 2] {
                    waits.add(t - *since);
                }
            }
            _ => {}
        }
    }
    waits
}

impl Folder<'_> {
    /// A version's path and content, if the 30 s promise puts it in this folder.
    fn is_owed<'v>(&self, version: &'v Version) -> Option<(&'v DocPath, Id)> {
        let (path, content) = version.path.as_ref().zip(version.content)?;
        let within = |folders: &Vec<DocPath>| folders.iter().any(|one| path.is_within(one));
        (version.size <= PROMPT_BYTES_MAX && self.followed.as_ref().is_none_or(within))
            .then_some((path, content))
    }

    /// When these bytes were first at `path`, or in a conflict copy of it.
    fn first_held(&self, path: &DocPath, content: Id) -> Option<Micros> {
        let is_copy = |name: &DocPath| {
            let stem = name.as_str().rsplit_once(CONFLICT_MARK).map(|(stem, _)| stem);
            stem.is_some_and(|stem| path.as_str().starts_with(stem))
        };
        let mut found = self.found.get(&content)?.iter();
        found.find(|(name, _)| *name == path || is_copy(name)).map(|(_, t)| *t)
    }
}

impl Arrivals<'_> {
    /// A version that the folder is not owed, such as a deletion, ends the wait for earlier ones.
    fn of(&mut self, version: &Version) -> Option<Micros> {
        if let Some(known) = self.known.get(&version.id) {
            return *known;
        }
        let history = self.history;
        let arrived = match self.folder.is_owed(version) {
            Some((path, content)) if !history.is_in_doubt(version.id) => {
                let own = self.folder.first_held(path, content);
                history.children(version.id).filter_map(|child| self.of(child)).chain(own).min()
            }
            _ => history.version(version.id).map(|(manifest, _)| manifest.written),
        };
        self.known.insert(version.id, arrived);
        arrived
    }
}
