//! A database and its log, which hold committed rows only together.
//!
//! SQLite and DuckDB keep recent changes in a file beside the database. A log applied to another
//! version of its database corrupts it, and a log that is taken away loses its rows. So a log has no
//! case of its own: it rides in its database's, through every wait, move and brake, and the two part
//! only inside one job. The space shows each log beside the version that it was saved with.
//!
//! This file tells a database from other files. `plan` picks the step for the whole, `jobs` turns it
//! into changes of single files, and `past` keeps restores whole.

mod jobs;
mod plan;

use std::collections::{BTreeMap, HashMap};

use cranny_engine::{
    Entry, VersionRef,
    databases::{bond_in, database_of, is_paged, logs_of},
};
use cranny_format::DocPath;
pub use jobs::{add_incoming_logs, add_outgoing_logs, place};

use crate::{
    Result, WaitReason,
    disk::{Local, Stamp, Tree, Trouble},
    examine::{Case, Examiner, Finding},
    folder::Shared,
    plan::{Facts, Step},
    policy::databases::{self, HEAD_BYTES},
};

/// A database that has a log on the disk, in the index or in the space.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Database {
    /// The path of its main file.
    pub main: DocPath,
    logs: Vec<DocPath>,
    /// Whether a program has it open, with changes that are not saved.
    pub is_in_use: bool,
}

/// A log, in its database's case.
#[derive(Clone)]
pub struct Log {
    pub case: Case,
    /// Whether the disk has it with something in it. A spent one is as good as none.
    is_filled: bool,
    /// Whether the ignore rules keep it from being sent.
    is_ruled_out: bool,
    /// Whether its saved rows are gone, though no program has written them to the main file.
    is_lost: bool,
    /// Whether the space shows it with the version that it shows of the database.
    is_shown: bool,
    /// Whether its version is live, and that of its database is not.
    is_orphan: bool,
}

impl Database {
    pub fn of(main: DocPath) -> Self {
        Self { main, logs: Vec::new(), is_in_use: false }
    }

    /// The paths of all its files.
    pub fn paths(&self) -> impl Iterator<Item = &DocPath> {
        std::iter::once(&self.main).chain(&self.logs)
    }
}

impl Case {
    /// The main file's path, if this is a database with logs or one of those.
    pub fn main(&self) -> Option<&DocPath> {
        self.database.as_ref().map(|database| &database.main)
    }

    /// This case, and those of its logs.
    pub fn with_logs(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(self.logs.iter().map(|log| &log.case))
    }

    /// Why the user has to be asked before it is saved. New databases often have equal main files,
    /// so one with a new log is no old copy.
    pub fn doubt_of_whole(&self) -> Option<WaitReason> {
        let is_new = |log: &Log| log.is_filled && log.is_changed() && log.case.doubt.is_none();
        self.with_logs().find_map(|part| part.doubt).filter(|_| !self.logs.iter().any(is_new))
    }

    /// Gives up the logs of a database of which no file comes or goes.
    #[allow(clippy::vec_box)]
    pub fn release_logs(&mut self) -> Vec<Box<Self>> {
        if self.step.displaces() || matches!(self.step, Step::Save | Step::Vanish) {
            return Vec::new();
        }
        self.database = None;
        let is_held = matches!(self.step, Step::Wait(_) | Step::Skip(_));
        let release = |Log { case, is_filled, is_lost, .. }: Log| {
            let step = match case.step {
                _ if is_held && (is_filled || is_lost) => self.step.clone(),
                _ if is_held => Step::Rest,
                step => step,
            };
            Box::new(Self { step, database: None, ..case })
        };
        std::mem::take(&mut self.logs).into_iter().map(release).collect()
    }

    /// Whether a program has left a log beside the file since it was examined.
    pub fn has_new_log(&self, tree: &Tree) -> bool {
        let is_seen = |stamp| self.logs.iter().any(|log| log.case.facts.stamp() == Some(stamp));
        let is_new = |log: DocPath, main| {
            stamp_at(tree, &log).is_some_and(|stamp| {
                !is_seen(stamp) && (has_log_mark(tree, &log) || has_mark(tree, &self.path, main))
            })
        };
        let main = self.facts.stamp().filter(|stamp| is_paged(stamp.size));
        main.is_some_and(|main| logs_of(&self.path).any(|log| is_new(log, main)))
    }
}

impl Examiner<'_> {
    /// The database that a path is the main file or a log of. Most paths cost no I/O.
    pub fn database(&self, path: &DocPath, facts: &Facts) -> Result<Option<Database>> {
        if let Some((main, _)) = database_of(path) {
            let found = self.database_at(main)?;
            return Ok(found.filter(|database| database.logs.contains(path)));
        }
        let shown = facts.entry.as_ref().and_then(|entry| entry.file);
        let known = [facts.copy().map(|copy| copy.info), shown].into_iter().flatten();
        match known.map(|file| file.size).chain(facts.stamp().map(|it| it.size)).any(is_paged) {
            true => self.database_at(path.clone()),
            false => Ok(None),
        }
    }

    fn database_at(&self, main: DocPath) -> Result<Option<Database>> {
        let (Shared { space, index, .. }, tree) = (self.shared, &**self.tree);
        let copy =
            |path: &DocPath| Ok::<_, crate::Error>(index.record(path)?.and_then(|it| it.file));
        let (stamp, synced, shown) = (stamp_at(tree, &main), copy(&main)?, space.entry(&main)?);
        let shown_size = shown.as_ref().and_then(|entry| entry.file).map(|file| file.size);
        let sizes = [stamp.map(|it| it.size), synced.map(|it| it.info.size), shown_size];
        if database_of(&main).is_some() || !sizes.into_iter().flatten().any(is_paged) {
            return Ok(None);
        }
        let (mut logs, mut is_known) = (Vec::new(), false);
        let (mut has_rows, mut is_changed) = (false, stamp != synced.map(|it| it.stamp));
        for log in logs_of(&main) {
            let (here, recorded) = (stamp_at(tree, &log), copy(&log)?);
            let entry = space.entry(&log)?.filter(|entry| entry.file.is_some());
            if here.is_none() && recorded.is_none() && entry.is_none() {
                continue;
            }
            let bonds = [synced, recorded].map(|it| it.map(|it| bond_in(it.info.attributes)));
            // What has not arrived cannot be read, so it counts until it is seen to be no log.
            let may_be_coming =
                match entry.as_ref().filter(|_| here.is_none() && recorded.is_none()) {
                    Some(entry) => stamp.is_none() || self.are_paired(shown.as_ref(), entry)?,
                    None => false,
                };
            is_known |= may_be_coming
                || bonds[1].flatten().is_some() && bonds[0].is_none_or(|it| Some(it) == bonds[1])
                || has_log_mark(tree, &log);
            if is_filled(tree, &log) {
                (has_rows, is_changed) = (true, is_changed || here != recorded.map(|it| it.stamp));
            }
            logs.push(log);
        }
        if logs.is_empty() || !is_known && !stamp.is_some_and(|it| has_mark(tree, &main, it)) {
            return Ok(None);
        }
        let is_in_use = has_rows && is_changed && tree.is_being_written(&main);
        Ok(Some(Database { main, logs, is_in_use }))
    }

    /// The main file whose log a file seems to be, where no such database is left.
    pub fn former_main(&self, path: &DocPath) -> Option<DocPath> {
        // Every kind of log has a zero among its first bytes, and text has none.
        database_of(path).map(|(main, _)| main).filter(|_| head(self.tree, path).contains(&0))
    }

    /// The files of a database, or the one file of another case, whose saved content is destroyed.
    /// A log that is gone goes by its main file's stamp.
    pub fn destroyed(&self, case: &Case) -> Result<Vec<(DocPath, Stamp)>> {
        let mut parts = Vec::from_iter(self.destroys(case, case)?.then_some(case));
        for log in &case.logs {
            // A program empties a log whenever it has written the rows to the main file.
            if log.is_lost || log.is_filled && self.destroys(&log.case, &log.case)? {
                parts.push(&log.case);
            }
        }
        let stamped = |it: &Case| Some((it.path.clone(), it.facts.stamp().or(case.facts.stamp())?));
        Ok(parts.into_iter().filter_map(stamped).collect())
    }

    /// Whether a path is SQLite's index of a log.
    pub fn is_index_of_log(&self, path: &DocPath) -> bool {
        databases::indexed_by(path).is_some_and(|main| {
            stamp_at(self.tree, &main).is_some_and(|stamp| has_mark(self.tree, &main, stamp))
                || logs_of(&main).any(|log| has_log_mark(self.tree, &log))
        })
    }

    /// Makes one case of each database's files. Also returns the paths to look at again.
    pub fn unite(&self, findings: Vec<Finding>) -> Result<(Vec<Finding>, Vec<DocPath>)> {
        let (mut all, mut again, mut troubles) = (Vec::new(), Vec::new(), HashMap::new());
        let mut databases = BTreeMap::<_, Vec<_>>::new();
        for finding in findings {
            match finding {
                Finding::Case(case) if let Some(main) = case.main().cloned() => {
                    databases.entry(main).or_default().push(case);
                }
                Finding::Trouble(ref path, ref trouble) => {
                    troubles.insert(path.clone(), trouble.clone());
                    all.push(finding);
                }
                finding => all.push(finding),
            }
        }
        for (main, mut parts) in databases {
            parts.sort_by(|one, other| one.path.cmp(&other.path));
            // The files were looked at one by one, and have to be of one moment.
            let whole = self.database_at(main)?.filter(|database| {
                let is_as_seen = |case: &Case| self.tree.look(&case.path) == case.facts.local;
                database.paths().count() == parts.len()
                    && parts
                        .iter()
                        .all(|it| it.database.as_ref() == Some(database) && is_as_seen(it))
            });
            if whole.is_none() {
                let paths = parts.iter().flat_map(|it| &it.database).flat_map(Database::paths);
                let cause = paths.filter_map(|path| troubles.get(path)).next().cloned();
                let cause = cause.unwrap_or(Trouble::Changed);
                all.extend(parts.into_iter().map(|it| Finding::Trouble(it.path, cause.clone())));
                continue;
            }
            let mut main = parts.remove(0);
            for mut case in parts {
                main.related.append(&mut case.related);
                let log = self.log(&main, *case)?;
                main.logs.push(log);
            }
            let is_open = main.facts.stamp().is_some() && self.tree.is_being_written(&main.path);
            match plan::plan(&mut main, is_open) {
                plan::Verdict::Together => all.push(Finding::Case(main)),
                plan::Verdict::IndexFirst => {
                    for case in main.with_logs() {
                        match self.acting && !case.step.is_of_index() {
                            true => again.push(case.path.clone()),
                            false => all.push(Finding::Case(alone(case))),
                        }
                    }
                }
                plan::Verdict::Apart => {
                    all.extend(main.with_logs().map(|case| Finding::Case(alone(case))));
                }
                plan::Verdict::LeftBehind => {
                    for log in main.logs.extract_if(.., |log| log.case.facts.stamp().is_some()) {
                        all.push(match log.is_changed() {
                            true => Finding::Trouble(log.case.path, Trouble::Changed),
                            false => Finding::Case(alone(&log.case).taking(Step::Rest)),
                        });
                    }
                    all.push(Finding::Case(main));
                }
            }
        }
        Ok((all, again))
    }

    fn log(&self, main: &Case, case: Case) -> Result<Log> {
        let (space, Facts { entry, record, .. }) = (&self.shared.space, &case.facts);
        let is_shown = match entry {
            Some(entry) => self.are_paired(main.facts.entry.as_ref(), entry)?,
            None => false,
        };
        let version = match entry.as_ref().filter(|_| plan::is_current(&case.facts)) {
            Some(entry) => Some(entry.version),
            None => record.as_ref().map(|record| record.version),
        };
        let is_orphan = match version {
            Some(version) => space.stands(version)? && !self.shared.is_in_database(version)?,
            None => false,
        };
        let is_ruled_out = self.ignores.covers(case.path.as_str(), false);
        let is_filled = is_filled(self.tree, &case.path);
        let is_lost = !is_filled && plan::has_lost_log(main, &case);
        let mut log = Log { case, is_filled, is_ruled_out, is_lost, is_shown, is_orphan };
        let is_undone =
            |stamp| self.shared.state.lock().overwrites.is_undone(&log.case.path, stamp);
        if is_lost && (is_ruled_out || main.facts.stamp().is_some_and(is_undone))
            || main.facts.remnant && !is_filled && log.is_changed()
        {
            log.take_back();
        }
        Ok(log)
    }

    fn are_paired(&self, main: Option<&Entry>, log: &Entry) -> Result<bool> {
        let Some(main) = main else { return Ok(false) };
        let partners = self.shared.space.partners(main.version)?;
        Ok(log.twins.iter().chain([&log.version]).any(|it| partners.contains(it)))
    }
}

impl Shared {
    /// Whether a live version is a database with a log, or the log of one.
    pub fn is_in_database(&self, version: VersionRef) -> Result<bool> {
        Ok(!self.space.partners(version)?.is_empty())
    }
}

/// Whether a file is a log with something in it, as far as the disk alone tells.
pub fn holds_rows(tree: &Tree, log: &DocPath) -> bool {
    let is_database = |main: DocPath| {
        stamp_at(tree, &main).is_some_and(|it| has_log_mark(tree, log) || has_mark(tree, &main, it))
    };
    is_filled(tree, log) && database_of(log).is_some_and(|(main, _)| is_database(main))
}

fn alone(case: &Case) -> Box<Case> {
    Box::new(Case { database: None, logs: Vec::new(), ..case.clone() })
}

fn stamp_at(tree: &Tree, path: &DocPath) -> Option<Stamp> {
    if let Local::File(stamp) = tree.look(path) { Some(stamp) } else { None }
}

fn head(tree: &Tree, path: &DocPath) -> Vec<u8> {
    stamp_at(tree, path).map(|stamp| tree.head(path, &stamp, HEAD_BYTES)).unwrap_or_default()
}

fn has_mark(tree: &Tree, main: &DocPath, stamp: Stamp) -> bool {
    databases::is_database(&tree.head(main, &stamp, HEAD_BYTES))
}

fn has_log_mark(tree: &Tree, log: &DocPath) -> bool {
    databases::is_log(&head(tree, log))
}

fn is_filled(tree: &Tree, log: &DocPath) -> bool {
    let head = head(tree, log);
    stamp_at(tree, log).is_some_and(|stamp| databases::is_filled(stamp.size, &head))
}
