//! The scheduler: which job runs next, which transfers are still wanted, and which files wait for one.
//!
//! The engine then orders the blobs of the running jobs on the link. A download places its files as
//! they complete, and an upload of many files ends after a few seconds and leaves the rest for the next.

mod cadence;
mod cargo;
mod loans;
mod recall;
mod setbacks;
pub mod stragglers;

use std::time::Duration;

use cranny_format::DocPath;

pub use self::{
    cargo::Load,
    loans::{Fate, Loan},
    setbacks::Trial,
};
use crate::{
    Folder, Progress, Result,
    job::{Job, Meter, Work},
    limits::{PROMPT_FILE_BYTES_MAX, SMALL_FILE_BYTES_MAX, URGENT_PATHS_MAX},
};

/// How many light jobs may run at once in each lane. Those that are promised soon have as many places of their own.
pub const LIGHT_JOBS_MAX: usize = 8;

/// How many heavy jobs may run before one that is not much smaller waits.
const HEAVY_JOBS_MAX: usize = 4;

/// All that the scheduler knows.
#[derive(Default)]
pub struct Transfers {
    ready: Vec<(Place, Job)>,
    running: Vec<Place>,
    progress: Progress,
    /// Whether the user has paused the folder.
    pub is_paused: bool,
    pub loans: loans::Loans,
    pub cargo: cargo::Cargo,
    pub cadence: cadence::Cadence,
    pub setbacks: setbacks::Setbacks,
    pub news: recall::News,
}

/// What decides when a job may run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Place {
    lane: Lane,
    is_light: bool,
    bytes: u64,
    files: u64,
}

/// Saves that cannot finish keep no file from arriving, and no change waits behind merges.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    Out,
    In,
    Merges,
}

impl Place {
    fn of(job: &Job) -> Self {
        let (lane, files) = match &job.work {
            Work::Push(changes) => (Lane::Out, changes.len()),
            Work::Pull(changes) => (Lane::In, changes.len()),
            Work::Hash(..) | Work::Compare(_) => (Lane::Out, 0),
            Work::Resolve(_) => (Lane::Merges, 0),
        };
        let is_light = job.bytes <= SMALL_FILE_BYTES_MAX && job.claimed.len() <= URGENT_PATHS_MAX;
        Self { lane, is_light, bytes: job.bytes, files: files as u64 }
    }

    fn is_free_among(self, running: &[Self]) -> bool {
        let class =
            |it: &Self| (it.lane, it.is_light, it.is_light && it.bytes <= PROMPT_FILE_BYTES_MAX);
        let rivals = running.iter().filter(|it| class(it) == class(&self));
        match self.is_light {
            true => rivals.count() < LIGHT_JOBS_MAX,
            false => rivals.filter(|it| it.bytes / 2 <= self.bytes).count() < HEAVY_JOBS_MAX,
        }
    }
}

impl Transfers {
    pub fn add(&mut self, job: Job, meter: &Meter) {
        job.loans.iter().for_each(|loan| self.loans.lend(loan));
        if self.is_empty() {
            self.progress = Progress::default();
            meter.reset();
        }
        let place = Place::of(&job);
        self.progress.files_total += place.files;
        self.progress.bytes_total += place.bytes;
        self.ready.push((place, job));
    }

    /// Takes the smallest job that has a place, or of like ones the oldest.
    pub fn start(&mut self) -> Option<(Place, Job)> {
        let places = self.ready.iter().map(|(place, _)| place).enumerate();
        let free = places.filter(|(_, place)| place.is_free_among(&self.running));
        let (at, _) =
            free.min_by_key(|(_, place)| place.bytes.max(SMALL_FILE_BYTES_MAX).ilog2())?;
        self.running.push(self.ready[at].0);
        Some(self.ready.remove(at))
    }

    /// Frees the place of a job, which has left these files for `later`.
    pub fn end(&mut self, place: Place, later: &[(DocPath, u64)]) {
        let at = self.running.iter().position(|it| *it == place).expect("it was started");
        self.running.swap_remove(at);
        self.progress.files_done += place.files - later.len() as u64;
        self.progress.files_total -= later.len() as u64;
        self.progress.bytes_total -= later.iter().map(|(_, size)| size).sum::<u64>();
    }

    pub fn is_empty(&self) -> bool {
        self.ready.is_empty() && self.running.is_empty()
    }

    pub fn has_heavy(&self) -> bool {
        self.running.iter().any(|it| !it.is_light)
    }

    /// Whether no job is light.
    pub fn are_heavy(&self) -> bool {
        self.ready.iter().map(|(place, _)| place).chain(&self.running).all(|it| !it.is_light)
    }

    /// Notes that a file was saved, as an edit or for the first time.
    pub fn note_saved(&mut self, path: &DocPath, is_edit: bool, now: Duration) {
        self.setbacks.end(path);
        if is_edit {
            self.cadence.note_saved(path, now);
        }
    }

    /// Gives each file one try without a wait, because the user has asked.
    pub fn excuse(&mut self) {
        self.setbacks.excuse();
        self.cadence.excuse();
    }

    pub fn progress(&self, meter: &Meter) -> Progress {
        let total = self.progress.bytes_total;
        let bytes_done = if self.is_empty() { total } else { meter.bytes().min(total) };
        Progress { bytes_done, ..self.progress }
    }
}

impl Folder {
    /// Stops saving and fetching files, in this run and later ones, or goes on with that.
    pub fn set_paused(&self, is_paused: bool) -> Result<()> {
        let mut state = self.0.state.lock();
        self.0.index.set_paused(is_paused)?;
        state.transfers.is_paused = is_paused;
        drop(state);
        self.0.space.pause_links(is_paused);
        self.0.rescan();
        Ok(())
    }
}
