//! What has gone out though its user may not have meant that, and no wait could have told.
//!
//! The status names each such file for a day, or until the matter has ended.

use std::{collections::BTreeMap, time::Duration};

use cranny_engine::{Entry, LinkStage};
use cranny_format::{DocId, DocPath};
use serde::{Deserialize, Serialize};

use crate::{
    Result,
    folder::Shared,
    ignores::{self, Ignores},
    limits::LISTED_PATHS_MAX,
};

const DAY: Duration = Duration::from_secs(24 * 3600);

/// The files for each cause, with when that was found by the wall clock.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Cautions(BTreeMap<Cause, BTreeMap<DocPath, Duration>>);

/// The index stores these, so new ones go last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    /// A stalled copy brings a file before its rule.
    LateRule,
    /// A stalled `rm -r` takes a rule before its file.
    DeletedRule,
    /// With no watcher, a deletion and a new file of that name look like an editor's save.
    ReplacedUnderLink,
}

impl Cautions {
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        self.0.iter().filter(|(_, paths)| !paths.is_empty()).map(|(cause, paths)| {
            let mut names = Vec::from_iter(paths.keys().take(LISTED_PATHS_MAX).map(DocPath::as_str));
            names.extend((paths.len() > LISTED_PATHS_MAX).then_some("and more"));
            let names = names.join(", ");
            match cause {
                Cause::LateRule => format!(
                    "Sent to everyone before an ignore rule came: {names}. To take a file out of the space, delete it on another device. The history still keeps it."
                ),
                Cause::DeletedRule => format!(
                    "Sent to everyone from now on, since a .crannyignore was deleted: {names}. The history keeps what is sent."
                ),
                Cause::ReplacedUnderLink => format!(
                    "Replaced by a new file, while its link stays open: {names}. If that was no edit, run `cranny unshare` on it."
                ),
            }
        })
    }

    fn add(&mut self, cause: Cause, path: DocPath, wall: Duration) {
        let paths = self.0.entry(cause).or_default();
        if paths.len() <= LISTED_PATHS_MAX {
            paths.entry(path).or_insert(wall);
        }
    }
}

impl Shared {
    /// Has the status name these paths. Only a round calls it.
    pub fn caution(&self, cause: Cause, paths: impl IntoIterator<Item = DocPath>) {
        let mut cautions = self.state.lock().cautions.clone();
        paths.into_iter().for_each(|path| cautions.add(cause, path, self.runtime.wall()));
        self.set_cautions(cautions);
    }

    /// Drops those that have ended, and adds what a change of the rules shows. `new` are the paths on
    /// the disk that have no record.
    pub fn review_cautions(&self, rules: &Ignores, new: &[DocPath]) -> Result<()> {
        let mut cautions = self.state.lock().cautions.clone();
        for (cause, paths) in &mut cautions.0 {
            let stands = |path: &DocPath| {
                let entry = self.space.entry(path).ok().flatten();
                match cause {
                    Cause::LateRule => entry.is_some() && rules.covers(path.as_str(), false),
                    Cause::DeletedRule => !rules.covers(path.as_str(), false),
                    Cause::ReplacedUnderLink => {
                        entry.is_some_and(|it| self.is_linked(it.version.doc))
                    }
                }
            };
            paths.retain(|path, at| at.abs_diff(self.runtime.wall()) < DAY && stands(path));
        }
        self.set_cautions(cautions);

        let Some(last) = self.index.rules()?.pop().filter(|it| it != rules.text()) else {
            return Ok(());
        };
        let deleted = ignores::deleted(&last, &self.root);
        let is_sent = |path: &&DocPath| {
            deleted.covers(path.as_str(), false)
                && self.space.may_save()
                && self.space.entry(path) == Ok(None)
        };
        self.caution(Cause::DeletedRule, new.iter().filter(is_sent).cloned());
        let (last, mut late) = (Ignores::parse(last, &self.root), Vec::new());
        for entry in self.space.entries(None) {
            let entry = entry?;
            let covers = |rules: &Ignores| rules.covers(entry.path.as_str(), false);
            if late.len() <= LISTED_PATHS_MAX
                && entry.author == self.device
                && covers(rules)
                && !covers(&last)
                && self.is_new_from_here(&entry)?
            {
                late.push(entry.path);
            }
        }
        self.caution(Cause::LateRule, late);
        Ok(())
    }

    pub fn is_linked(&self, doc: DocId) -> bool {
        self.space.links().iter().any(|link| link.doc == doc && link.stage == LinkStage::Open)
    }

    /// Whether only this device has saved a file, and only within the last day.
    fn is_new_from_here(&self, entry: &Entry) -> Result<bool> {
        let since = self.runtime.wall().saturating_sub(DAY).as_secs();
        let history = self.space.history(entry.version.doc)?;
        Ok(entry.file.is_some()
            && history.iter().all(|it| it.author == self.device && it.time >= since))
    }

    fn set_cautions(&self, cautions: Cautions) {
        if self.state.lock().cautions != cautions {
            // A full disk must not stop a look, which still names them.
            let _ = self.index.set_cautions(&cautions);
            self.state.lock().cautions = cautions;
        }
    }
}
