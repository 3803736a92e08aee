//! Rules that have left the disk, perhaps as the first step of a program that is still at work.
//!
//! `rm -r` or a move to another disk would otherwise publish the ignored files that it has yet to
//! reach. So a deleted rule file stays in force until none of what its folder held has gone for a while.

use std::{
    collections::{BTreeMap, HashSet},
    fs::{self, Metadata},
    os::unix::fs::MetadataExt,
    path::Path,
    time::{Duration, SystemTime},
};

use cranny_format::Hash;
use cranny_platform::directory::as_text;

use super::{
    IGNORE_FILE, Ignores,
    files::{absent, last_text, locate},
    naming::split,
};
use crate::{Result, SkipReason, Skipped, disk::CLIENT_DIRECTORY, index::Index};

/// A rule that was lifted on purpose still takes well under 30 s.
const STILL: Duration = Duration::from_secs(11);

const WHY: &str =
    "it has just been deleted, and counts until nothing has left its folder for 11 seconds";

/// The rule files whose last text counts for a little longer, as one survey has found them.
#[derive(Default)]
pub struct Lingering(BTreeMap<String, Stay>);

struct Stay {
    until: Duration,
    /// The digests of the paths that its folder has had ever since it was deleted.
    remaining: HashSet<Hash>,
}

impl Lingering {
    /// When to survey again.
    pub fn deadline(&self) -> Option<Duration> {
        self.0.values().map(|it| it.until).min()
    }

    pub fn has_deleted_file(&self) -> bool {
        self.0.values().any(|it| !it.remaining.is_empty())
    }
}

/// One survey's look at such files.
pub struct Vigil<'a> {
    pub before: &'a Lingering,
    pub after: Lingering,
    pub now: Duration,
    pub is_watching: bool,
}

impl Vigil<'_> {
    fn end_of(&self, name: &str, age: Duration) -> Duration {
        self.before.0.get(name).map_or(self.now + STILL.saturating_sub(age), |it| it.until)
    }

    fn stays(&mut self, name: &str, until: Duration, remaining: HashSet<Hash>) -> bool {
        self.after.0.extend((self.now < until).then(|| (name.into(), Stay { until, remaining })));
        self.now < until
    }
}

impl Ignores {
    /// Takes back the rules of deleted files that still count, and lists those.
    pub fn keep_lingering(
        &mut self,
        index: &Index,
        root: &Path,
        vigil: &mut Vigil,
    ) -> Result<Vec<Skipped>> {
        let (last, mut listed) = (last_text(index)?, Vec::new());
        for (name, text) in absent(&last, root) {
            let folder = split(name).0;
            // One with a mistaken name may have been given the proper one.
            if self.knows(&format!("{folder}{IGNORE_FILE}")) {
                continue;
            }
            let mut own = Self::default();
            own.add(name, text, root);
            let earlier = vigil.before.0.get(name).map(|it| &it.remaining);
            let earlier = earlier.filter(|it| !it.is_empty());
            let (mut remaining, mut quiet) = (HashSet::new(), STILL);
            let mut matters = false;
            visit_all(root, folder, |path, found| {
                if found.is_dir() {
                    quiet = quiet.min(age(found));
                }
                let is_covered_by = |rules: &Self| rules.covers(path, found.is_dir());
                matters = matters || is_covered_by(&own) && !is_covered_by(self);
                let digest = Hash::of(path.as_bytes());
                remaining.extend(earlier.is_none_or(|it| it.contains(&digest)).then_some(digest));
            });
            let was_bare = vigil.before.0.get(name).is_some_and(|it| it.remaining.is_empty());
            if vigil.is_watching && !folder.is_empty() && (was_bare || !matters) {
                // A copy may be filling the folder again.
                if vigil.stays(name, vigil.now + STILL.saturating_sub(quiet), HashSet::new()) {
                    self.add(name, text, root);
                    listed.extend(matters.then(|| skipped(name)));
                }
                continue;
            }
            let until = match earlier.is_some_and(|it| remaining.len() < it.len()) {
                true => vigil.now + STILL,
                false => vigil.end_of(name, quiet),
            };
            if matters && vigil.stays(name, until, remaining) {
                self.add(name, text, root);
                listed.push(skipped(name));
            }
        }
        Ok(listed)
    }
}

fn skipped(name: &str) -> Skipped {
    Skipped { path: name.into(), reason: SkipReason::Failed(WHY.into()) }
}

/// How far from now something was last written.
fn age(found: &Metadata) -> Duration {
    found.modified().map_or(STILL, |it| it.elapsed().unwrap_or_else(|ahead| ahead.duration()))
}

/// When anything in a folder last changed, ignored or not.
pub fn last_change(root: &Path, folder: &str) -> SystemTime {
    let mut last = Duration::ZERO;
    visit_all(root, folder, |_, found| {
        last = last.max(Duration::new(found.ctime().max(0) as u64, found.ctime_nsec() as u32));
    });
    SystemTime::UNIX_EPOCH + last
}

/// Shows a folder and all that is in it, ignored or not. No watcher tells of ignored folders.
fn visit_all(root: &Path, folder: &str, mut see: impl FnMut(&str, &Metadata)) {
    let folder = folder.trim_end_matches('/');
    let mut next = vec![(folder.to_owned(), locate(root, folder))];
    while let Some((path, place)) = next.pop() {
        let found = place.symlink_metadata().ok().filter(|_| path != CLIENT_DIRECTORY);
        let Some(found) = found else { continue };
        see(&path, &found);
        let entries = found.is_dir().then(|| fs::read_dir(place).ok()).flatten();
        let slash = if path.is_empty() { "" } else { "/" };
        for entry in entries.into_iter().flatten().flatten() {
            next.push((format!("{path}{slash}{}", as_text(&entry.file_name())), entry.path()));
        }
    }
}
