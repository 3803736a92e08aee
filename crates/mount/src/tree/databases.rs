//! Keeping a database and its logs together, in what is shown and in what is saved.
//!
//! A log beside another version of its database corrupts that, and a database without its log lacks
//! committed rows. So one change gives all of its files drafts, and no newer version is shown while
//! a program has it open with a log.

use std::collections::HashMap;

use cranny_engine::{
    Entry,
    databases::{bond_in, database_of, is_paged, logs_of},
};
use cranny_folder::{
    WaitReason,
    policy::databases::{HEAD_BYTES, indexed_by, is_filled, is_log},
};
use cranny_format::DocPath;

use super::{File, Ino, Node, Tree};
use crate::{
    error::{Result, errno},
    programs::Program,
    spool::{Note, records::Base},
};

/// What the name of SQLite's index of its log adds, and how that file begins.
const INDEX_ENDING: &str = "-shm";
const INDEX_MARK: [u8; 4] = 3_007_000u32.to_ne_bytes();

/// The drafted logs of each database that has a draft.
pub type Logs = HashMap<DocPath, Vec<DocPath>>;

/// The database whose log or index this would be by its name.
fn main_of(path: &DocPath) -> Option<DocPath> {
    database_of(path).map(|(main, _)| main).or_else(|| indexed_by(path))
}

fn may_be_database(node: &Node) -> bool {
    node.file.as_ref().is_some_and(|file| is_paged(file.size()))
}

impl Tree {
    /// Whether a path is that of a log or an index, beside what may be its database.
    pub(super) fn is_companion(&self, path: &DocPath) -> bool {
        main_of(path).is_some_and(|main| match self.node_at(&main) {
            Some(node) => may_be_database(node),
            None if self.drafts.contains_key(&main) => false,
            None => {
                let file = self.space.entry(&main).ok().flatten().and_then(|entry| entry.file);
                file.is_some_and(|file| is_paged(file.size))
            }
        })
    }

    /// The database that a log was written for, if that is gone.
    pub(super) fn former_main(&self, log: &DocPath) -> Option<DocPath> {
        let (main, ending) = database_of(log).filter(|_| !self.is_companion(log))?;
        let (body, mut head) =
            (self.node_at(log)?.file.as_ref()?.body.as_ref()?, [0; HEAD_BYTES as usize]);
        // DuckDB's has no mark.
        (ending == ".wal" || body.snapshot(0..1).read_at(0, &mut head).is_err() || is_log(&head))
            .then_some(main)
    }

    /// Whether a file is an empty log or an index, which are as good as none.
    pub(super) fn is_spent(&self, path: &DocPath) -> bool {
        let file = self.node_at(path).and_then(|node| node.file.as_ref());
        let Some(File { body: Some(body), stored: None, .. }) = file else { return false };
        if indexed_by(path).is_none() {
            // With `journal_mode=persist`, SQLite empties a log by writing zeros over its head.
            let is_empty = || {
                let mut head = vec![0; HEAD_BYTES.min(body.size()) as usize];
                head.is_empty()
                    || body.snapshot(0..1).read_at(0, &mut head).is_ok()
                        && !is_filled(body.size(), &head)
            };
            return self.is_companion(path) && is_empty();
        }
        // The kernel may still have all that was written to it.
        let mut head = [0; INDEX_MARK.len()];
        body.snapshot(0..1).read_at(0, &mut head).is_ok()
            && (head == INDEX_MARK || head == [0; _] && self.is_companion(path))
    }

    /// Whether it also takes the place of no saved log, so that it is no change at all.
    pub(super) fn is_leftover(&self, path: &DocPath) -> bool {
        let draft = self.drafts.get(path).filter(|draft| draft.lane.is_none());
        draft.is_some_and(|it| it.lineage.shown.versions.is_empty()) && self.is_spent(path)
    }

    /// Whether the files at two paths were saved as one database.
    fn are_bonded(&self, main: &DocPath, log: &DocPath) -> bool {
        let bond = |path| bond_in(self.node_at(path)?.stored()?.info.attributes);
        bond(log).is_some() && bond(log) == bond(main)
    }

    /// Whether a program has a database open, with a log or an index beside it.
    fn is_in_use(&self, main: &DocPath) -> bool {
        self.node_at(main).is_some_and(|node| node.opens > 0 && may_be_database(node))
            && logs_of(main).chain(DocPath::new(&format!("{main}{INDEX_ENDING}"))).any(|it| {
                self.drafts.contains_key(&it) && self.names.contains_key(&it)
                    || self.are_bonded(main, &it)
            })
    }

    /// Whether a path goes on showing its node, whatever the catalogue has.
    pub(super) fn is_pinned(&self, path: &DocPath) -> bool {
        match database_of(path) {
            Some((main, _)) => self.are_bonded(&main, path) && self.is_in_use(&main),
            None => self.is_in_use(path),
        }
    }

    /// Whether an entry is the log of some other version of a database than is shown here.
    pub(super) fn is_foreign_log(&self, entry: &Entry) -> Result<bool> {
        let Some((main, _)) = database_of(&entry.path) else { return Ok(false) };
        if !self.drafts.contains_key(&main) && !self.is_in_use(&main) {
            return Ok(false);
        }
        let (partners, own) = (self.space.partners(entry.version)?, self.basis(&main));
        Ok(!partners.is_empty() && !partners.iter().any(|it| own.versions.contains(it)))
    }

    /// Removes an empty log that nothing uses, if it would hide one that has come with its database.
    pub(super) fn clear_leftover(&mut self, log: &DocPath) -> Result<()> {
        let Some((main, _)) = database_of(log) else { return Ok(()) };
        let is_unused = !self.drafts.contains_key(&main) && !self.is_in_use(&main);
        if !(is_unused && self.is_leftover(log) && self.space.entry(log)?.is_some()) {
            return Ok(());
        }
        self.discard([log.clone()])
    }

    /// Has a database's path show the version that a program has open, since it is about to write a log
    /// there. It fails if another version is in use by now.
    pub(super) fn take_log(&mut self, log: &DocPath, program: Program) -> Result<()> {
        let Some(main) = main_of(log) else { return Ok(()) };
        let is_its = |ino: &&Ino| {
            let node = &self.nodes[*ino];
            (node.has_writer() && !node.is_removed && node.path.as_ref() == Some(&main))
                && may_be_database(node)
                && node.file.as_ref().is_some_and(|file| file.readers.contains(&program))
        };
        let current = self.names.get(&main);
        let its = current.into_iter().chain(&self.open).find(is_its);
        let Some(&displaced) = its.filter(|ino| Some(*ino) != current) else { return Ok(()) };
        if self.drafts.contains_key(&main) || self.is_in_use(&main) {
            return Err(errno(libc::EBUSY));
        }
        self.begin_change_of(displaced).and_then(|_| self.flush(displaced))
    }

    /// Gives drafts to the other files of a database of which one is about to change.
    pub(super) fn keep_database_of(&mut self, path: &DocPath) -> Result<()> {
        let main = database_of(path).map_or_else(|| path.clone(), |(main, _)| main);
        if self.drafts.contains_key(&main) {
            return Ok(());
        }
        if main != *path && self.node_at(&main).is_none_or(|node| node.opens == 0) {
            self.find(&main)?;
        }
        if !self.node_at(&main).is_some_and(may_be_database) {
            return Ok(());
        }
        let mut others = Vec::from_iter(Some(main.clone()).filter(|main| main != path));
        self.draft(&main);
        for log in logs_of(&main).filter(|log| log != path) {
            if !self.drafts.contains_key(&log) && self.find(&log)?.is_some() {
                self.draft(&log);
                others.push(log);
            }
        }
        self.note(Note::default(), &others)
    }

    /// Leaves the saved logs at a path to their own database, which a change here is to spare.
    pub(super) fn leave_logs(&mut self, main: &DocPath) -> Result<()> {
        let mut logs = Vec::from_iter(logs_of(main));
        logs.retain(|it| self.drafts.contains_key(it) && self.is_companion(it));
        let (theirs, own): (Vec<_>, Vec<_>) =
            logs.into_iter().partition(|it| self.is_unchanged(it));
        own.iter().for_each(|log| self.draft(log).lineage.shown = Base::default());
        self.discard(theirs).and(self.note(Note::default(), &own))
    }

    /// Gives drafts to the logs that were saved before their databases came, so that both get one bond.
    fn draft_early_logs(&mut self) -> Result<()> {
        let mains = self.drafts.iter().filter(|(path, draft)| {
            self.node_at(path).is_some_and(may_be_database)
                && !(draft.lane.is_some() || draft.stays_here() || self.is_unchanged(path))
        });
        let logs = mains.flat_map(|(main, _)| logs_of(main));
        for log in Vec::from_iter(logs.filter(|log| !self.drafts.contains_key(log))) {
            let file = self.space.entry(&log)?.and_then(|entry| entry.file);
            if file.is_some_and(|it| it.size > 0 && bond_in(it.attributes).is_none())
                && self.find(&log)?.is_some()
            {
                // No program has changed it, so a `sync` need not wait for it to rest.
                let draft = self.draft(&log);
                (draft.first_at, draft.last_at) = Default::default();
                self.note(Note::default(), [&log])?;
            }
        }
        Ok(())
    }

    /// Finds the databases among the drafts. One with rows in a log waits while a program may write more.
    pub(super) fn gather_databases(&mut self) -> Result<Logs> {
        self.draft_early_logs()?;
        let mut logs = Logs::new();
        for log in self.drafts.keys() {
            if let Some((main, _)) = database_of(log)
                && self.node_at(log).is_none_or(|node| node.file.is_some())
                && self.is_companion(log)
                && !self.is_leftover(log)
            {
                logs.entry(main).or_default().push(log.clone());
            }
        }
        for draft in self.drafts.values_mut() {
            draft.waits_for.take_if(|reason| *reason == WaitReason::DatabaseOpen);
        }
        logs.values().try_for_each(|logs| self.keep_database_of(&logs[0]))?;
        logs.retain(|main, _| self.drafts.contains_key(main) && database_of(main).is_none());
        for (main, logs) in &logs {
            let parts = || [main].into_iter().chain(logs);
            let is_open = parts().filter_map(|it| self.node_at(it)).any(|node| node.has_writer());
            let mut filled = logs.iter().filter(|log| self.outgoing(log).is_some());
            if filled
                .any(|log| is_open || self.drafts[log].stays_here() && !self.drafts[log].is_carried)
                && !parts().all(|part| self.is_unchanged(part))
            {
                for part in parts() {
                    self.draft(part).waits_for.get_or_insert(WaitReason::DatabaseOpen);
                }
            }
        }
        Ok(logs)
    }
}
