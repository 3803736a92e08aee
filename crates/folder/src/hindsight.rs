//! Deletions that are saved, and that a restore may turn out to have made.
//!
//! Some backup programs first delete, and write only then. Such a deletion is exactly a user's, so it
//! is saved. Once old copies or an old marker follow, it joins the [question](crate::Hold), and undoing
//! that brings the file back from the history.
//!
//! One that a command has saved is likelier to be meant. It is forgotten once its user has gone on working.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_engine::VersionRef;
use cranny_format::DocPath;
use serde::{Deserialize, Serialize};

use crate::{
    Event, Folder, Question, Restored, Result, Rewrite, folder::Shared, plan::Wish, state::State,
};

/// How long a backup program may take from a deletion to the first sign of its restore.
const WINDOW: Duration = Duration::from_secs(600);

/// The recent deletions, as the index keeps them.
pub type Deletions = BTreeMap<DocPath, Deletion>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Deletion {
    /// What was deleted.
    version: VersionRef,
    /// When, by the wall clock. One that is in doubt has no time, and stays until it is answered.
    at: Option<Duration>,
}

#[derive(Default)]
pub struct Hindsight {
    deletions: Deletions,
    /// Those that a command has saved, with no watcher.
    asked: BTreeSet<DocPath>,
    /// The same, from before the folder was opened.
    asked_earlier: BTreeSet<DocPath>,
    /// Whether an ordinary edit is being saved.
    pub has_edit: bool,
    has_changed: bool,
}

impl Hindsight {
    pub fn new((deletions, asked): (Deletions, BTreeSet<DocPath>)) -> Self {
        Self { deletions, asked_earlier: asked.clone(), asked, ..Self::default() }
    }

    /// Notes a deletion that goes out with no word from the user.
    pub fn note(&mut self, path: &DocPath, version: VersionRef, wall: Duration, is_asked: bool) {
        self.deletions.entry(path.clone()).or_insert(Deletion { version, at: Some(wall) });
        self.asked.extend(is_asked.then(|| path.clone()));
        self.asked_earlier.remove(path);
        self.has_changed = true;
    }

    /// Forgets a command's deletion at a path that has a file again. That file is judged by itself.
    pub fn note_file(&mut self, path: &DocPath) {
        if self.asked.contains(path) {
            self.forget(path);
        }
    }

    /// Forgets earlier commands' deletions if an edit has followed, and no sign of a restore.
    pub fn end_pass(&mut self) {
        if std::mem::take(&mut self.has_edit) {
            let is_over = |path: &DocPath, it: &mut Deletion| {
                it.at.is_some() && self.asked_earlier.contains(path)
            };
            self.has_changed |= self.deletions.extract_if(.., is_over).count() > 0;
        }
    }

    /// Forgets a path that has a document again, or that the user has answered for.
    pub fn forget(&mut self, path: &DocPath) {
        self.has_changed |= self.deletions.remove(path).is_some();
    }

    fn expire(&mut self, wall: Duration) {
        let is_old = |it: &Deletion| it.at.is_some_and(|at| at.abs_diff(wall) >= WINDOW);
        self.has_changed |= self.deletions.extract_if(.., |_, it| is_old(it)).count() > 0;
    }

    /// Forgets those in doubt that the user meant.
    pub fn confirm(&mut self, asked: &Question) {
        let meant = self.deletions.extract_if(.., |path, it| it.at.is_none() && asked.names(path));
        self.has_changed |= meant.count() > 0;
    }

    pub fn paths(&self) -> impl Iterator<Item = &DocPath> {
        self.deletions.keys()
    }

    fn doubted(&self) -> impl Iterator<Item = (&DocPath, VersionRef)> {
        self.deletions.iter().filter(|(_, it)| it.at.is_none()).map(|(path, it)| (path, it.version))
    }
}

impl State {
    /// Has the recent deletions join the question, since a restore is under way.
    pub fn doubt_saved_deletions(&mut self, wall: Duration) {
        self.hindsight.expire(wall);
        if self.hindsight.deletions.values_mut().filter_map(|it| it.at.take()).count() > 0 {
            self.hindsight.has_changed = true;
            self.vanished.has_untold_hold = true;
        }
    }

    /// The saved deletions that wait for an answer. One whose save failed may be held anyway.
    pub fn doubted_deletions(&self) -> impl Iterator<Item = &DocPath> {
        let doubted = self.hindsight.doubted().map(|(path, _)| path);
        doubted.filter(|path| !self.vanished.held().contains(*path))
    }

    /// How many deletions wait for an answer, saved or not.
    pub fn held_deletions(&self) -> u64 {
        self.vanished.held_files() + self.doubted_deletions().count() as u64
    }

    /// The event that tells of those, if there are any.
    pub fn news_of_held_deletions(&self) -> Option<Event> {
        Some(self.held_deletions()).filter(|held| *held > 0).map(Event::DeletionsHeld)
    }
}

impl Shared {
    /// Makes the recent deletions durable, if they have changed.
    pub fn store_hindsight(&self) -> Result<()> {
        // The lock stays held, so that two callers cannot store their changes out of order.
        let hindsight = &mut self.state.lock().hindsight;
        hindsight.expire(self.runtime.wall());
        if hindsight.has_changed {
            hindsight.asked.retain(|path| hindsight.deletions.contains_key(path));
            self.index.set_deletions(&hindsight.deletions, &hindsight.asked)?;
            hindsight.has_changed = false;
        }
        Ok(())
    }
}

impl Folder {
    /// Brings back, for everyone, what the deletions in doubt took, and those that began a held
    /// burst. It counts the latter. The caller holds a driver.
    #[boxed]
    pub(crate) async fn undo_saved_deletions(&self, asked: &Question) -> Result<(u64, Restored)> {
        let (mut doubted, burst) = {
            let State { hindsight, vanished, .. } = &*self.0.state.lock();
            let doubted = hindsight.doubted().map(|(path, version)| (path.clone(), version));
            (BTreeMap::from_iter(doubted), Vec::from_iter(vanished.brake.burst().cloned()))
        };
        doubted.retain(|path, _| asked.names(path));
        let listed = doubted.len();
        for path in burst.into_iter().filter(|path| asked.names(path)) {
            doubted.extend(self.0.last_deleted_at(&path)?.map(|version| (path, version)));
        }
        Ok(((doubted.len() - listed) as u64, self.revive(&doubted).await?))
    }

    /// Takes back this device's deletions of these versions.
    #[boxed]
    pub(crate) async fn revive(&self, deleted: &BTreeMap<DocPath, VersionRef>) -> Result<Restored> {
        let (mut rewrites, mut done) = (Vec::new(), Restored::default());
        for (path, version) in deleted {
            let history = self.0.space.history(version.doc)?;
            let deletions = history.iter().filter(|one| one.live && one.path.is_none());
            let base = Vec::from_iter(deletions.map(|one| one.version));
            let like = history.iter().find(|one| one.version == *version).cloned();
            match like.as_ref().and_then(|it| it.path.clone()) {
                _ if base.is_empty() && !history.is_empty() || self.0.space.stands(*version)? => {}
                Some(path) => rewrites.push(Rewrite { base, path, like }),
                None => done.note_expired(path),
            }
        }
        let done = self.rewrite(rewrites, done).await?;
        deleted.keys().for_each(|path| self.0.state.lock().hindsight.forget(path));
        self.0.store_hindsight()?;
        self.wish(&done.restored, Wish::Get);
        Ok(done)
    }
}
