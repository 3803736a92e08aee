//! A database and its log, which hold committed rows only together.
//!
//! SQLite and DuckDB keep recent changes in a file beside the database. A log applied to another
//! version of its database corrupts it, and a log that is taken away loses its rows. So while a
//! program has the database open, nothing of it is saved or replaced. A log that was left behind is
//! saved in one manifest with its database, and is placed beside no other version.

use cranny_engine::{Entry, Space};
use cranny_format::DocPath;

use crate::{
    Result, WaitReason,
    disk::{Local, Stamp},
    examine::Examiner,
    plan::{Facts, Step},
};

/// What the names of logs add to their database's.
const LOG_ENDINGS: [&str; 3] = ["-wal", "-journal", ".wal"];

/// The same for SQLite's index of its log, which it rebuilds whenever it opens the database.
const INDEX_ENDING: &str = "-shm";

/// Enough of a file's start to tell its kind.
const HEAD_BYTES: u64 = 16;

/// A database is a whole number of pages, and those are multiples of this.
const PAGE_BYTES_MIN: u64 = 512;

/// How SQLite's two kinds of log begin once they hold something. An encrypted database has no mark
/// of its own, so these give it away.
const LOG_MARKS: [&[u8]; 2] = [b"\x37\x7f\x06", b"\xd9\xd5\x05\xf9\x20\xa1\x63\xd7"];

/// Which of a database's files a path is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Part {
    Main,
    Log,
    Index,
}

/// What is known about the database that a path belongs to.
#[derive(Clone, Debug)]
pub struct Database {
    /// The path of its main file.
    pub main: DocPath,
    /// The log on this disk, if there is one that holds something.
    pub log: Option<DocPath>,
    part: Part,
    is_open: bool,
    /// Whether the main file or the log differs from what was last synced.
    is_changed: bool,
    /// Whether the log that the space shows, if any, was saved with the main file that it shows.
    is_shown_whole: bool,
}

impl Database {
    /// Why the path has to wait, whatever its bytes are.
    pub fn holds_back(&self) -> Option<WaitReason> {
        let is_in_use = self.is_open && self.log.is_some() && self.is_changed;
        (is_in_use && self.part != Part::Index).then_some(WaitReason::DatabaseOpen)
    }

    /// The step to take, given the one that the file would take by itself.
    pub fn adjust(&self, facts: &Facts, step: Step) -> Step {
        let is_empty = facts.stamp().is_some_and(|stamp| stamp.size == 0);
        let travels = matches!(step, Step::Save | Step::Fetch | Step::SetAside)
            || step == Step::Skip(crate::SkipReason::ReadOnly);
        let may_save = facts.writable && facts.stamp().is_some() && !matches!(step, Step::Skip(_));
        let meets_other_half = self.part == Part::Log || self.log.is_some();
        match self.part {
            Part::Index if travels => Step::Rest,
            Part::Index => step,
            Part::Log if travels && is_empty && facts.record.is_none() => Step::Rest,
            _ if self.is_open && step.displaces() => Step::Wait(WaitReason::Open),
            _ if self.log.is_some() && self.is_changed && may_save => Step::Save,
            _ if step == Step::Fetch
                && meets_other_half
                && (self.is_changed || !self.is_shown_whole) =>
            {
                Step::Wait(WaitReason::DatabaseLog)
            }
            _ => step,
        }
    }
}

impl Examiner<'_> {
    /// The database that a path belongs to, if it has more than one file. Most paths cost no I/O.
    pub fn database(&self, path: &DocPath, facts: &Facts) -> Result<Option<Database>> {
        let (main, part) = split(path);
        let is_paged = |size: u64| size.is_multiple_of(PAGE_BYTES_MIN);
        let main_stamp = if part == Part::Main { facts.stamp() } else { self.stamp_at(&main) };
        if facts.ignored || !main_stamp.map_or(part == Part::Log, |stamp| is_paged(stamp.size)) {
            return Ok(None);
        }
        let logs = LOG_ENDINGS.iter().filter_map(|end| DocPath::new(&format!("{main}{end}")).ok());
        let logs: Vec<_> = logs.filter_map(|log| Some((self.stamp_at(&log)?, log))).collect();
        if part == Part::Main && logs.is_empty() {
            return Ok(None);
        }
        let space = &self.shared.space;
        let shown = space.entry(&main)?;
        let is_marked = match main_stamp {
            Some(stamp) => is_database(&self.tree.head(&main, &stamp, HEAD_BYTES)),
            None => shown.as_ref().and_then(|entry| entry.file).is_some_and(|f| is_paged(f.size)),
        };
        let log = logs.into_iter().find(|(stamp, log)| {
            let head = self.tree.head(log, stamp, HEAD_BYTES);
            LOG_MARKS.iter().any(|mark| head.starts_with(mark))
                || is_marked && head.iter().any(|byte| *byte != 0)
        });
        if !is_marked && log.is_none() {
            return Ok(None);
        }
        let mut is_changed = false;
        let here = main_stamp.map(|stamp| (stamp, main.clone())).into_iter().chain(log.clone());
        for (stamp, path) in here.filter(|(_, path)| !self.ignores.covers(path.as_str(), false)) {
            let synced = self.shared.index.record(&path)?.and_then(|record| record.file);
            is_changed |= synced.is_none_or(|copy| copy.stamp != stamp);
        }
        let log = log.map(|(_, log)| log);
        let shown_log = if part == Part::Log { Some(path) } else { log.as_ref() };
        let is_shown_whole = match shown_log.map(|log| space.entry(log)).transpose()?.flatten() {
            Some(shown_log) => were_saved_together(space, shown.as_ref(), &shown_log)?,
            None => true,
        };
        let is_open = main_stamp.is_some() && self.tree.is_being_written(&main);
        Ok(Some(Database { main, log, part, is_open, is_changed, is_shown_whole }))
    }

    fn stamp_at(&self, path: &DocPath) -> Option<Stamp> {
        if let Local::File(stamp) = self.tree.look(path) { Some(stamp) } else { None }
    }
}

/// The main file's path, and which part this one would be by its name.
fn split(path: &DocPath) -> (DocPath, Part) {
    let endings = LOG_ENDINGS.map(|end| (end, Part::Log)).into_iter();
    let found = endings.chain([(INDEX_ENDING, Part::Index)]).find_map(|(ending, part)| {
        Some((DocPath::new(path.as_str().strip_suffix(ending)?).ok()?, part))
    });
    found.unwrap_or_else(|| (path.clone(), Part::Main))
}

fn is_database(head: &[u8]) -> bool {
    head.starts_with(b"SQLite format 3\0") || head.get(8..12) == Some(b"DUCK")
}

fn were_saved_together(space: &Space, main: Option<&Entry>, log: &Entry) -> Result<bool> {
    let origins = |entry: &Entry| -> Result<Vec<_>> {
        let versions = entry.twins.iter().chain([&entry.version]);
        let revisions = versions.filter_map(|version| space.revision(*version).transpose());
        revisions.map(|one| Ok(one.map(|one| (one.author, one.sequence))?)).collect()
    };
    let (Some(main), logs) = (main, origins(log)?) else { return Ok(true) };
    let follows = |(author, sequence)| logs.iter().any(|log| log.0 == author && log.1 >= sequence);
    Ok(origins(main)?.into_iter().any(follows))
}
