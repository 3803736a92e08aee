//! What the brakes on mass deletion and overwriting have in common: a count, and what they hold.
//!
//! The index keeps both, so that another process neither counts from nothing nor lets anything go.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::DocPath;
use serde::{Deserialize, Serialize};

use crate::{
    Result,
    folder::Shared,
    limits::BRAKE_FILES_MAX,
    old_copies::{Copied, Mark},
    state::State,
};

/// One brake's memory. Its times are the wall clock's, which processes share.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Brake {
    /// What stays held until the user decides, or the file is back.
    pub held: BTreeSet<DocPath>,
    /// When each file last passed.
    passed: BTreeMap<DocPath, Duration>,
    /// Those of the held that are in doubt each for itself, and stop no others.
    #[serde(skip)]
    pub alone: BTreeSet<DocPath>,
    /// The old copies that have been held. The index keeps these two in a row of their own.
    #[serde(skip)]
    pub marks: BTreeSet<Mark>,
    /// Where those lie that would undo a colleague's work, edited or not. This has its own row too.
    #[serde(skip)]
    pub copied: BTreeMap<DocPath, Copied>,
}

impl Brake {
    /// Whether these files have to wait: some do already, or too many would pass in one `window`.
    pub fn stops<'a>(
        &mut self,
        files: impl Iterator<Item = &'a DocPath>,
        window: Duration,
        now: Duration,
    ) -> bool {
        self.passed.retain(|_, at| at.abs_diff(now) < window);
        let fresh = files.filter(|path| !self.passed.contains_key(*path)).count();
        self.held.len() > self.alone.len() || fresh + self.passed.len() > BRAKE_FILES_MAX
    }

    pub fn pass<'a>(&mut self, files: impl Iterator<Item = &'a DocPath>, now: Duration) {
        self.passed.extend(files.map(|path| (path.clone(), now)));
    }

    /// Holds one path, unless it is held with many.
    pub fn hold_alone(&mut self, path: &DocPath) {
        if self.held.insert(path.clone()) {
            self.alone.insert(path.clone());
        }
    }

    pub fn release(&mut self, path: &DocPath) {
        self.held.remove(path);
        self.alone.remove(path);
    }

    /// Counts from nothing, since the user has seen what happened.
    pub fn reset(&mut self) {
        self.passed.clear();
    }
}

impl State {
    /// Takes up what earlier runs left. A survey must have queued all that differs.
    pub fn load_brakes(&mut self, stored: [Brake; 2]) {
        self.stored_brakes = stored.clone();
        [self.vanished.brake, self.overwrites.brake] = stored.map(|mut brake| {
            brake.held.retain(|path| self.queued.contains_key(path));
            brake.alone.retain(|path| brake.held.contains(path));
            brake.copied.retain(|path, _| self.queued.contains_key(path));
            brake
        });
    }
}

impl Shared {
    /// Makes the brakes durable, if they have changed. Only a round calls it.
    pub fn store_brakes(&self) -> Result<()> {
        self.store_hindsight()?;
        let mut state = self.state.lock();
        if state.queued.is_empty() {
            state.overwrites.brake.marks.clear();
        }
        let now = [&state.vanished.brake, &state.overwrites.brake];
        if now == state.stored_brakes.each_ref() {
            return Ok(());
        }
        let now = now.map(Brake::clone);
        drop(state);
        self.index.set_brakes(&now)?;
        self.state.lock().stored_brakes = now;
        Ok(())
    }
}
