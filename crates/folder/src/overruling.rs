//! Ignore rules that arrive while a job is under way. They count until its manifest is signed, or its
//! files are placed. So does a pause, and for a merge any later change of what it merges.

use std::{pin::pin, sync::Arc};

use cranny_engine::Change;
use cranny_format::DocPath;

use crate::{
    Error, Folder, Result, examine::Case, folder::Shared, ignores::Ignores, policy::Rules,
};

/// Why such a job ends. Its paths are then examined under the new rules.
pub const OVERRULED: cranny_engine::Error =
    cranny_engine::Error::Waiting("the ignore rules have changed");

/// Why a merge or a parting is not signed. It is then planned anew.
pub const OVERTAKEN: cranny_engine::Error =
    cranny_engine::Error::Waiting("somebody has changed the file meanwhile");

impl Folder {
    /// The rules as they stand for these paths. It needs no survey, and does not call the space.
    pub fn rules_for<'a>(&self, paths: impl IntoIterator<Item = &'a DocPath>) -> Result<Rules> {
        self.0.index.note_rules_serve_mount()?;
        self.0.rules_for(paths)
    }
}

impl Shared {
    /// A `confirm` for changes that no user has asked for, and that must not undo a later one.
    pub fn while_bases_stand<'a>(
        &'a self,
        changes: &[Change],
    ) -> Result<impl Fn() -> cranny_engine::Result<()> + use<'a>> {
        let mut bases = Vec::new();
        for base in changes.iter().flat_map(|change| &change.base) {
            bases.extend(self.space.revision(*base)?.map(|it| it.version));
        }
        Ok(move || {
            bases.iter().try_for_each(|it| self.space.stands(*it)?.then_some(()).ok_or(OVERTAKEN))
        })
    }

    /// A `confirm` for what the user has asked for.
    pub fn check_unpaused(&self) -> cranny_engine::Result<()> {
        let is_paused = self.state.lock().transfers.is_paused;
        if is_paused { Err(cranny_engine::Error::Waiting(crate::PAUSED)) } else { Ok(()) }
    }

    pub fn rules_for<'a>(&self, paths: impl IntoIterator<Item = &'a DocPath>) -> Result<Rules> {
        let surveyed = Some(self.state.lock()).filter(|it| it.loaded).map(|it| it.ignores.clone());
        let accepted = match surveyed {
            Some(rules) => rules,
            None => {
                Ignores::parse(self.index.rules()?.pop().unwrap_or_default(), &self.root).into()
            }
        };
        let written = self.open_tree().and_then(|tree| {
            let Some(changed) = accepted.changed_for(&self.root, paths)? else {
                return Ok(accepted.clone());
            };
            changed.check_whole(&self.index, &tree, &self.root).map(|()| changed.into())
        });
        let written = written.map_err(|error| match error {
            Error::Paused(why) => why,
            error => error.to_string(),
        });
        Ok(Rules { accepted, written })
    }
}

/// A job's paths, and the rules under which it was planned.
pub struct Planned {
    rules: Arc<Ignores>,
    paths: Vec<(DocPath, bool)>,
}

impl Planned {
    pub fn of<'a>(cases: impl Iterator<Item = &'a Case>) -> Self {
        let mut cases = cases.peekable();
        let rules = cases.peek().map(|case| case.rules.clone()).unwrap_or_default();
        Self { rules, paths: cases.map(|it| (it.path.clone(), it.facts.is_folder())).collect() }
    }

    /// Whether the rules that count, or those that are on the disk now, keep back one of the paths.
    /// So do rules that cannot be read. It does not call the space.
    pub fn is_overruled(&self, shared: &Shared) -> bool {
        let counted = shared.state.lock().ignores.clone();
        if self.yields_to(&counted) || shared.state.lock().is_halted() {
            return true;
        }
        let written = self.rules.changed_for(&shared.root, self.paths.iter().map(|(path, _)| path));
        let yields = written.map_or(true, |written| written.is_some_and(|it| self.yields_to(&it)));
        if yields {
            // No watcher may have told of a new rule file.
            shared.rescan();
        }
        yields
    }

    /// Waits until rules count that keep back one of the paths.
    #[boxed]
    pub async fn overruled(&self, shared: &Shared) {
        let mut seen = self.rules.clone();
        loop {
            let mut woken = pin!(shared.wake.notified());
            woken.as_mut().enable();
            let now = shared.state.lock().ignores.clone();
            let is_halted = shared.state.lock().is_halted();
            if is_halted || !Arc::ptr_eq(&now, &seen) && self.yields_to(&now) {
                return;
            }
            seen = now;
            woken.await;
        }
    }

    fn yields_to(&self, rules: &Ignores) -> bool {
        rules.text() != self.rules.text()
            && self.paths.iter().any(|(path, is_folder)| rules.covers(path.as_str(), *is_folder))
    }
}
