//! Files that are no longer where they were: on their way back, moved, or deleted.
//!
//! Each waits out a grace period, in which it may return or turn up elsewhere. What is left passes
//! the brake on mass deletion. Nothing here does I/O.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    mem::take,
    time::Duration,
};

use cranny_format::DocPath;

use crate::{
    disk::{FileId, Stamp},
    examine::ancestors,
    limits::{BRAKE_FILES_MAX, BRAKE_WINDOW, GRACE, POSTPONE_MAX},
    policy::Brake,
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
    /// Those that have passed the brake, and wait for what replaces them to be saved.
    postponed: BTreeSet<DocPath>,
    /// It also holds what this run has yet to look at, and what may turn out to have moved.
    pub brake: Brake,
    /// New paths that wait to learn what became of a vanished one.
    waiting: BTreeSet<DocPath>,
    /// Where vanished files have turned up, each with where it was. Some may be out of date.
    turned_up: BTreeMap<DocPath, DocPath>,
    /// New files that wait for one of those moves to be saved.
    behind_moves: BTreeSet<DocPath>,
    /// Whether anything has been learned since they were last taken.
    has_news: bool,
    /// Whether a deletion has been held that no event has told of.
    pub has_untold_hold: bool,
}

/// What was at a vanished path.
pub struct Gone {
    /// The file's last stamp, or `None` for a folder.
    pub stamp: Option<Stamp>,
    /// The file that an editor had put in that one's place, and that was not saved.
    pub edit: Option<FileId>,
    /// The path of which it was a conflict copy.
    pub origin: Option<DocPath>,
    /// When it vanished, until its grace is over.
    pub since: Option<Duration>,
    /// Whether the brake has yet to let it go.
    pub braked: bool,
    /// Whether its user has said that it was meant.
    pub is_confirmed: bool,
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
    /// Notes that a path is gone, or still gone.
    pub fn add(&mut self, path: &DocPath, gone: Gone) {
        if !self.paths.contains_key(path) {
            self.by_clue.extend(gone.clues(path).map(|clue| (clue, path.clone())));
            if let Some(now) = gone.since {
                self.fresh = Some((self.fresh.map_or(now, |(first, _)| first), now));
            }
            self.paths.insert(path.clone(), gone);
        }
        if self.brake.held.contains(path) {
            self.hold([path.clone()]);
        } else if self.paths[path].since.is_none() {
            self.postponed.remove(path);
            self.ripe.insert(path.clone());
        }
    }

    /// What was at a path, if it has vanished.
    pub fn get(&self, path: &DocPath) -> Option<&Gone> {
        self.paths.get(path)
    }

    pub fn paths(&self) -> impl Iterator<Item = &DocPath> {
        self.paths.keys()
    }

    /// Whether a new path waits to learn what became of a vanished one.
    pub fn is_awaited_by(&self, path: &DocPath) -> bool {
        self.waiting.contains(path)
    }

    /// Sets aside a path that was taken for deletion, until [`Self::reconsider`].
    pub fn postpone(&mut self, path: DocPath) {
        self.postponed.insert(path);
    }

    /// Brings up again what waited for other files, some of which have moved on.
    pub fn reconsider(&mut self) {
        self.ripe.append(&mut self.postponed);
        if self.held.len() == self.brake.held.len() && self.files_held().next().is_none() {
            // Folders are held only for the sake of files.
            self.confirm(|_| true);
        }
    }

    /// Forgets a path that came back or whose fate is published.
    pub fn remove(&mut self, path: &DocPath) {
        if self.brake.alone.contains(path) {
            self.brake.release(path);
        }
        let Some(gone) = self.paths.remove(path) else { return };
        for clue in gone.clues(path) {
            if self.by_clue.get(&clue) == Some(path) {
                self.by_clue.remove(&clue);
            }
        }
        self.ripe.remove(path);
        self.held.remove(path);
        self.postponed.remove(path);
        self.brake.release(path);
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
                || self.postponed.contains(*from)
        };
        let found =
            clues(path, stamp).filter_map(|clue| self.by_clue.get(&clue)).find(unspoken_for);
        let found = found.cloned();
        self.turned_up.extend(found.clone().map(|from| (path.clone(), from)));
        match found {
            Some(from)
                if self.ripe.remove(&from)
                    || self.held.remove(&from)
                    || self.postponed.remove(&from) =>
            {
                return Arrival::MovedFrom(from);
            }
            None if !self.is_in_the_way_of(path, stamp.is_some()) => return Arrival::Unrelated,
            _ => self.waiting.insert(path.clone()),
        };
        Arrival::Wait
    }

    /// The paths whose moves are not saved yet, and wait out their grace or are `is_in_work`.
    pub fn destinations(&mut self, is_in_work: impl Fn(&DocPath) -> bool) -> Vec<DocPath> {
        self.turned_up.retain(|to, from| {
            self.paths.contains_key(from) && (self.waiting.contains(to) || is_in_work(to))
        });
        self.turned_up.keys().cloned().collect()
    }

    /// Makes new files wait for news of the moves.
    pub fn wait_for_moves(&mut self, paths: impl IntoIterator<Item = DocPath>) {
        self.behind_moves.extend(paths);
    }

    /// Notes that a path has met trouble, so that nothing waits for a move to it.
    pub fn note_trouble(&mut self, path: &DocPath) {
        self.has_news |= self.turned_up.remove(path).is_some();
    }

    /// Notes that a file which has turned up is saved as a new one, so that nothing waits for its move.
    pub fn note_no_move(&mut self, path: &DocPath) {
        // It may itself wait for other moves, and must not wake itself.
        self.has_news |= self.turned_up.remove(path).is_some() && !self.behind_moves.is_empty();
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
        if !take(&mut self.has_news) {
            return BTreeSet::new();
        }
        self.waiting.append(&mut self.behind_moves);
        take(&mut self.waiting)
    }

    /// Applies the brake, and takes up to `limit` paths to delete. Call it only when no new file
    /// remains to be looked at, since any might be one of these. A path that is not removed
    /// afterwards comes up again when it is next added.
    pub fn take_deletions(&mut self, wall: Duration, limit: usize) -> Vec<DocPath> {
        let braked = Vec::from_iter(self.ripe.iter().filter(|path| self.paths[*path].braked));
        let fresh = self.paths.iter().filter(|(_, gone)| gone.braked && gone.since.is_some());
        let counted = braked.iter().copied().chain(fresh.map(|(path, _)| path));
        if !braked.is_empty() && self.brake.stops(counted, BRAKE_WINDOW, wall) {
            let stopped = self.ripe.iter().filter(|path| self.paths[*path].can_be_held());
            self.hold(Vec::from_iter(stopped.cloned()));
        } else {
            // Settling conflicts uses up none of what may be deleted afterwards.
            let files = braked.into_iter().filter(|path| self.paths[*path].origin.is_none());
            self.brake.pass(files, wall);
            self.release(self.ripe.clone());
        }
        std::iter::from_fn(|| self.ripe.pop_first()).take(limit).collect()
    }

    /// Holds each deletion of a file by itself, since a restore may have left it out.
    pub fn doubt(&mut self, has_moved: impl Fn(&Stamp) -> bool) {
        let is_deleted = |gone: &Gone| gone.braked && !gone.stamp.as_ref().is_some_and(&has_moved);
        let deleted = self.paths.iter().filter(|(_, gone)| is_deleted(gone));
        let deleted = Vec::from_iter(deleted.map(|(path, _)| path.clone()));
        deleted.iter().for_each(|path| self.brake.hold_alone(path));
        self.hold(deleted);
    }

    /// Holds what the brake is bound to stop. It is for a look that ends no grace period, and whose
    /// user is then told that these are held.
    pub fn foresee(&mut self, has_moved: impl Fn(&Stamp) -> bool) {
        let gone =
            self.paths.iter().filter(|(_, gone)| !gone.stamp.as_ref().is_some_and(&has_moved));
        let counted =
            gone.clone().filter(|(it, gone)| gone.braked && !self.brake.alone.contains(*it));
        if counted.count() > BRAKE_FILES_MAX {
            let stopped = gone.filter(|(_, gone)| gone.can_be_held());
            self.hold(Vec::from_iter(stopped.map(|(path, _)| path.clone())));
        }
    }

    /// Holds the end of a held burst without waiting out its grace, so that its user sees all of it.
    /// It says whether there was one.
    pub fn hold_stragglers(&mut self, has_moved: impl Fn(&Stamp) -> bool) -> bool {
        if self.files_held().all(|path| self.brake.alone.contains(path)) {
            return false;
        }
        let moved = BTreeSet::from_iter(self.turned_up.values());
        let unjudged = self.paths.iter().filter(|(path, gone)| {
            (gone.since.is_some() || gone.braked && self.ripe.contains(*path))
                && gone.can_be_held()
                && !moved.contains(path)
                && !gone.stamp.as_ref().is_some_and(&has_moved)
        });
        let has_files = unjudged.clone().any(|(_, gone)| gone.braked);
        if has_files {
            self.hold(Vec::from_iter(unjudged.map(|(path, _)| path.clone())));
        }
        has_files
    }

    /// Lets the held deletions go, and counts their files.
    pub fn confirm(&mut self, is_meant: impl Fn(&DocPath) -> bool) -> u64 {
        let (count, held) =
            (self.held_files(), BTreeSet::from_iter(self.held.extract_if(.., is_meant)));
        for path in &held {
            self.brake.release(path);
            self.paths.entry(path.clone()).and_modify(|gone| gone.is_confirmed = true);
        }
        self.release(held);
        count - self.held_files()
    }

    /// The paths whose deletion is held.
    pub fn held(&self) -> &BTreeSet<DocPath> {
        &self.held
    }

    /// How many of those are files.
    pub fn held_files(&self) -> u64 {
        self.files_held().count() as u64
    }

    /// The files whose deletion is held, and the folders that are in doubt themselves.
    pub fn files_held(&self) -> impl Iterator<Item = &DocPath> {
        let counts =
            |it: &&DocPath| self.paths[*it].stamp.is_some() || self.brake.alone.contains(*it);
        self.held.iter().filter(counts)
    }

    /// Whether some deletions are ready to be judged.
    pub fn has_ripe(&self) -> bool {
        !self.ripe.is_empty()
    }

    fn hold(&mut self, paths: impl IntoIterator<Item = DocPath>) {
        for path in paths {
            self.paths.entry(path.clone()).and_modify(|gone| gone.since = None);
            self.ripe.remove(&path);
            self.postponed.remove(&path);
            self.brake.held.insert(path.clone());
            self.has_untold_hold |= self.held.insert(path);
        }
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

impl Gone {
    fn clues(&self, path: &DocPath) -> impl Iterator<Item = Clue> {
        clues(path, self.stamp).chain(self.edit.map(Clue::Inode))
    }

    /// Folders are held too, or undoing would not bring the empty ones back.
    fn can_be_held(&self) -> bool {
        self.braked || self.stamp.is_none()
    }
}

fn clues(path: &DocPath, stamp: Option<Stamp>) -> impl Iterator<Item = Clue> {
    stamp.into_iter().flat_map(|stamp| {
        let looks = Clue::Looks(stamp.size, stamp.modified_ns, path.file_name().into());
        [Clue::Inode(stamp.id()), looks]
    })
}
