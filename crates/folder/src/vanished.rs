//! Files that are no longer where they were: on their way back, moved, or deleted.
//!
//! Each waits out a grace period, in which it may return or turn up elsewhere. What is left passes
//! the brake on mass deletion. Nothing here does I/O.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    mem::take,
    time::Duration,
};

use cranny_format::DocPath;

use crate::{
    disk::{FileId, Stamp},
    examine::ancestors,
    limits::{BRAKE_FILES_MAX, BRAKE_WINDOW, GRACE, POSTPONE_MAX},
};

/// The vanished paths whose fate is not published yet.
#[derive(Default)]
pub struct Vanished {
    paths: BTreeMap<DocPath, Gone>,
    by_clue: HashMap<Clue, DocPath>,
    /// When the earliest and the latest of the fresh paths vanished.
    fresh: Option<(Duration, Duration)>,
    ripe: BTreeSet<DocPath>,
    held: BTreeSet<DocPath>,
    /// When recent deletions passed the brake.
    recent: VecDeque<Duration>,
    /// New paths that wait to learn what became of a vanished one.
    waiting: BTreeSet<DocPath>,
    /// Whether anything has been learned since they were last taken.
    has_news: bool,
}

struct Gone {
    /// The file's last stamp, or `None` for a folder.
    stamp: Option<Stamp>,
    /// When it vanished, until its grace is over.
    since: Option<Duration>,
    /// Whether the brake has yet to let it go.
    braked: bool,
}

/// Something by which a moved file is recognised.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Clue {
    /// A rename keeps the inode and its time of birth, or at least the modification time.
    Inode(FileId),
    /// A copy that keeps the time, as between disks, usually keeps the name too.
    Looks(u64, i64, Box<str>),
}

/// What a new path has to do with the vanished ones.
#[derive(Debug, PartialEq, Eq)]
pub enum Arrival {
    Unrelated,
    /// It will be marked again once more is known.
    Wait,
    /// It is the file that vanished from here.
    MovedFrom(DocPath),
}

impl Vanished {
    /// Notes that a path is gone, or still gone. `braked` says whether the brake counts it.
    pub fn add(&mut self, path: &DocPath, stamp: Option<Stamp>, braked: bool, now: Duration) {
        match self.paths.get(path) {
            Some(gone) if gone.since.is_none() && !self.held.contains(path) => {
                self.ripe.insert(path.clone());
            }
            Some(_) => {}
            None => {
                self.by_clue.extend(clues(path, stamp).map(|clue| (clue, path.clone())));
                self.paths.insert(path.clone(), Gone { stamp, since: Some(now), braked });
                self.fresh = Some((self.fresh.map_or(now, |(first, _)| first), now));
            }
        }
    }

    /// Forgets a path that came back or whose fate is published.
    pub fn remove(&mut self, path: &DocPath) {
        let Some(gone) = self.paths.remove(path) else { return };
        for clue in clues(path, gone.stamp) {
            if self.by_clue.get(&clue) == Some(path) {
                self.by_clue.remove(&clue);
            }
        }
        self.ripe.remove(path);
        self.held.remove(path);
        self.has_news = true;
    }

    /// Makes a path wait if `other` has vanished, and says whether it has.
    pub fn wait_for(&mut self, other: &DocPath, path: &DocPath) -> bool {
        let waits = self.paths.contains_key(other);
        self.waiting.extend(waits.then(|| path.clone()));
        waits
    }

    /// Relates a new file, or with no stamp a new folder, to what vanished.
    pub fn arrive(&mut self, path: &DocPath, stamp: Option<Stamp>) -> Arrival {
        if self.paths.is_empty() {
            return Arrival::Unrelated;
        }
        let unspoken_for = |from: &&DocPath| {
            self.paths[*from].since.is_some()
                || self.ripe.contains(*from)
                || self.held.contains(*from)
        };
        let found =
            clues(path, stamp).filter_map(|clue| self.by_clue.get(&clue)).find(unspoken_for);
        match found.cloned() {
            Some(from) if self.ripe.remove(&from) || self.held.remove(&from) => {
                return Arrival::MovedFrom(from);
            }
            None if !self.is_in_the_way_of(path, stamp.is_some()) => return Arrival::Unrelated,
            _ => self.waiting.insert(path.clone()),
        };
        Arrival::Wait
    }

    /// When the next grace period ends. A run of deletions is judged as a whole.
    pub fn deadline(&self) -> Option<Duration> {
        self.fresh.map(|(first, last)| (last + GRACE).min(first + POSTPONE_MAX))
    }

    /// Ends the grace periods that are over.
    pub fn ripen(&mut self, now: Duration) {
        (self.fresh, self.has_news) = (None, true);
        for (path, gone) in &mut self.paths {
            match gone.since {
                Some(since) if since + GRACE > now => {
                    let (first, last) = self.fresh.unwrap_or((since, since));
                    self.fresh = Some((first.min(since), last.max(since)));
                }
                Some(_) => {
                    gone.since = None;
                    self.ripe.insert(path.clone());
                }
                None => {}
            }
        }
    }

    /// Takes the paths that were told to wait, if there is news for them.
    pub fn take_waiting(&mut self) -> BTreeSet<DocPath> {
        if take(&mut self.has_news) { take(&mut self.waiting) } else { BTreeSet::new() }
    }

    /// Applies the brake, and takes up to `limit` paths to delete. Call it only when no new file
    /// remains to be looked at, since any might be one of these. A path that is not removed
    /// afterwards comes up again when it is next added.
    pub fn take_deletions(&mut self, now: Duration, limit: usize) -> Vec<DocPath> {
        self.recent.retain(|passed| *passed + BRAKE_WINDOW > now);
        let braked = self.ripe.iter().filter(|path| self.paths[*path].braked).count();
        let fresh = self.paths.values().filter(|gone| gone.braked && gone.since.is_some()).count();
        if braked > 0
            && (!self.held.is_empty() || braked + fresh + self.recent.len() > BRAKE_FILES_MAX)
        {
            // Folders are held too, or undoing would not bring the empty ones back.
            let is_held = |gone: &Gone| gone.braked || gone.stamp.is_none();
            self.held.extend(self.ripe.extract_if(.., |path| is_held(&self.paths[path])));
        } else {
            self.recent.extend(std::iter::repeat_n(now, braked));
            self.release(self.ripe.clone());
        }
        std::iter::from_fn(|| self.ripe.pop_first()).take(limit).collect()
    }

    /// Lets the held deletions go, and counts their files.
    pub fn confirm(&mut self) -> u64 {
        let (count, held) = (self.held_files(), take(&mut self.held));
        self.release(held);
        count
    }

    /// The paths whose deletion is held.
    pub fn held(&self) -> &BTreeSet<DocPath> {
        &self.held
    }

    /// How many of those are files.
    pub fn held_files(&self) -> u64 {
        self.files_held(false).len() as u64
    }

    /// The files whose deletion is held or, with `foreseen`, would be if every grace period ended.
    pub fn files_held(&self, foreseen: bool) -> Vec<&DocPath> {
        let braked = self.paths.iter().filter(|(_, gone)| gone.braked).map(|(path, _)| path);
        match foreseen && braked.clone().count() > BRAKE_FILES_MAX {
            true => braked.collect(),
            false => self.held.iter().filter(|path| self.paths[*path].braked).collect(),
        }
    }

    /// Whether some deletions are ready to be judged.
    pub fn has_ripe(&self) -> bool {
        !self.ripe.is_empty()
    }

    fn release(&mut self, paths: BTreeSet<DocPath>) {
        for path in paths {
            self.paths.entry(path.clone()).and_modify(|gone| gone.braked = false);
            self.ripe.insert(path);
        }
    }

    /// Whether a file has become a folder here or the reverse. The deletion has to go first, or the
    /// space would show a conflict.
    fn is_in_the_way_of(&self, path: &DocPath, is_file: bool) -> bool {
        let was_file = |above| self.paths.get(&above).is_some_and(|gone| gone.stamp.is_some());
        let alike = self.paths.range(path.clone()..).map(|(other, _)| other);
        let mut alike = alike.take_while(|other| other.as_str().starts_with(path.as_str()));
        ancestors(path).any(was_file) || is_file && alike.any(|other| other.is_within(path))
    }
}

fn clues(path: &DocPath, stamp: Option<Stamp>) -> impl Iterator<Item = Clue> {
    stamp.into_iter().flat_map(|stamp| {
        let looks = Clue::Looks(stamp.size, stamp.modified_ns, path.file_name().into());
        [Clue::Inode(stamp.id()), looks]
    })
}
