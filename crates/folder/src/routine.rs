//! Surveys of the whole folder that run beside the rounds, so that no file waits for them.
//!
//! That is only for a survey which nothing has called for but the clock or a command. The rounds that pass
//! it could as well have run just before it began. A sign that the watcher has missed something calls for a
//! survey [within a round](crate::review), which then takes this one's place.
//!
//! It only reads. A later round takes what it found as hints, and looks at each of those paths anew.

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
    time::Duration,
};

use cranny_format::DocPath;

use crate::{
    Result, Selection, Skipped,
    folder::Shared,
    ignores::Ignores,
    review::{Unsaved, find_unsaved},
    state::State,
    survey::{Differences, Survey},
};

/// What is compared with the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Extent {
    Disk,
    DiskAndSpace,
}

/// How far such surveys have come.
#[derive(Default)]
pub struct Routine {
    asked: Option<Extent>,
    is_reading: bool,
    /// What has happened since one began, unless a round has made it needless.
    meanwhile: Option<Meanwhile>,
    found: Option<Found>,
}

#[derive(Default)]
struct Meanwhile {
    surveyed: BTreeSet<DocPath>,
    recorded: HashSet<DocPath>,
}

/// A survey that is to begin.
pub struct Errand {
    extent: Extent,
    rules: Arc<Ignores>,
    selection: Arc<Selection>,
}

/// What one has found.
pub struct Found {
    pub extent: Extent,
    pub rules: Arc<Ignores>,
    pub differences: Differences,
    pub unsaved: Unsaved,
    pub took: Duration,
}

impl Routine {
    /// Whether none is asked for, under way or waiting for its round.
    pub fn is_over(&self) -> bool {
        self.asked.is_none() && self.meanwhile.is_none()
    }

    /// Whether one is waiting for its round.
    pub fn has_found(&self) -> bool {
        self.found.is_some()
    }

    /// Notes that a round surveys everything, and says whether that does the work of one of these.
    pub fn give_way(&mut self) -> bool {
        !std::mem::replace(self, Self { is_reading: self.is_reading, ..Self::default() }).is_over()
    }

    /// Notes that a round has surveyed these subtrees.
    pub fn note_surveyed<'a>(&mut self, scopes: impl Iterator<Item = &'a DocPath>) {
        if let Some(meanwhile) = &mut self.meanwhile {
            meanwhile.surveyed.extend(scopes.cloned());
        }
    }

    /// Notes that a path's record has changed.
    pub fn note_recorded(&mut self, path: &DocPath) {
        if let Some(meanwhile) = &mut self.meanwhile {
            meanwhile.recorded.insert(path.clone());
        }
    }
}

impl State {
    /// Asks for a survey of the whole folder, though nothing is known to have been missed.
    pub fn ask_for_survey(&mut self, extent: Extent) {
        match self.is_well_watched() {
            true => self.routine.asked = self.routine.asked.max(Some(extent)),
            false => self.survey_in_round(extent),
        }
    }

    /// Begins the one that is asked for, if it can begin now.
    pub fn begin_routine(&mut self) -> Option<Errand> {
        if self.routine.is_reading || self.routine.has_found() || self.round.is_some() {
            return None;
        }
        let extent = self.routine.asked.take()?;
        if !self.is_well_watched() || self.surveys.contains(&None) {
            self.survey_in_round(extent);
            return None;
        }
        // A survey cannot judge a path whose record a job is about to change.
        self.queue.mark_claimed(None);
        self.has_lost_track = false;
        (self.routine.is_reading, self.routine.meanwhile) = (true, Some(Meanwhile::default()));
        Some(Errand { extent, rules: self.ignores.clone(), selection: self.selection.clone() })
    }

    /// Takes in its result. A round finds out what is wrong with a folder that could not be read.
    pub fn end_routine(&mut self, found: Result<Found>) {
        self.routine.is_reading = false;
        match found {
            _ if self.routine.meanwhile.is_none() => {}
            Ok(found) => self.routine.found = Some(found),
            Err(_) => {
                self.routine.give_way();
                self.surveys.insert(None);
            }
        }
    }

    /// Gives a round what was found, but for what later surveys and jobs know better.
    pub fn take_routine(&mut self) -> Option<Found> {
        let mut found = self.routine.found.take()?;
        let Meanwhile { surveyed, recorded } = self.routine.meanwhile.take()?;
        found.differences.doubt(&recorded);
        let is_overtaken = |path: &str| {
            let above = path.match_indices('/').map(|(end, _)| &path[..end]);
            above.chain([path]).any(|it| surveyed.contains(it))
        };
        let listed = self.skipped.iter().filter(|(path, _)| is_overtaken(path));
        let listed = listed.map(|(path, why)| Skipped { path: path.clone(), reason: why.clone() });
        found.differences.bad_names.retain(|it| !is_overtaken(&it.path));
        found.differences.bad_names.extend(listed);
        Some(found)
    }

    fn survey_in_round(&mut self, extent: Extent) {
        match extent {
            Extent::Disk => self.looks_again = true,
            Extent::DiskAndSpace => drop(self.surveys.insert(None)),
        }
    }

    /// Whether rounds run between surveys anyway.
    fn is_well_watched(&self) -> bool {
        self.is_watching
            && self.watch_failure.is_none()
            && self.loaded
            && self.is_mended
            && self.paused.is_none()
            && self.only_looked.is_none()
    }
}

impl Errand {
    /// Makes the survey. It blocks.
    pub fn run(self, shared: &Shared) -> Result<Found> {
        let (Self { extent, rules, selection }, began) = (self, shared.runtime.now());
        let remote = (extent == Extent::DiskAndSpace).then_some((&shared.space, &*selection));
        let (index, tree) = (&shared.index, &shared.open_tree()?);
        let survey = Survey { index, tree, ignores: &rules, scope: None, remote };
        let differences = survey.run(|_, _| {})?;
        let unsaved = remote.map(|_| find_unsaved(shared)).transpose()?.unwrap_or_default();
        Ok(Found { extent, rules, differences, unsaved, took: shared.runtime.now() - began })
    }
}
