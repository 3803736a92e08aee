//! Changes that a user asks for by name, and that pass through no directory.
//!
//! [`plan`] turns a wish into edits. The [`Editor`] packs those into jobs, and counts them as unsaved
//! until the stores have them. Nothing is kept for later: if a job fails, its user still has the file.

mod plan;
mod watchlist;

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use cranny_engine::{Batch, Change, Outcome, Source, Space, Target, Written};
use cranny_format::DocPath;
use parking_lot::Mutex;

pub use self::{plan::Edit, watchlist::Watchlist};
use crate::{
    FolderStatus, Progress, Result, in_memory,
    knots::{pack, tie},
    limits::LISTED_PATHS_MAX,
};

/// Saves a space's edits. Clones share it.
#[derive(Clone)]
pub struct Editor {
    space: Space,
    meters: Arc<Mutex<Vec<Weak<Meter>>>>,
}

/// The edits of one manifest. They count as unsaved until they are saved, or this is dropped.
pub struct Job {
    space: Space,
    edits: Vec<Edit>,
    meter: Arc<Meter>,
    /// What has become of each, once the manifest is in this device's chain.
    written: Mutex<Option<Vec<Outcome>>>,
}

struct Meter {
    paths: Vec<DocPath>,
    bytes: u64,
    stored: Arc<AtomicU64>,
    is_done: AtomicBool,
}

/// A source that counts what the stores hold of it.
struct Metered(Arc<dyn Source>, Arc<AtomicU64>);

impl Editor {
    /// The editor of a space, which should have no other.
    pub fn new(space: Space) -> Self {
        Self { space, meters: Arc::default() }
    }

    /// Packs edits into jobs, the small ones first.
    pub fn begin(&self, edits: Vec<Edit>) -> Vec<Job> {
        let job = |(edits, bytes): (Vec<Edit>, u64)| {
            let paths = edits.iter().map(|it| it.path.clone()).collect();
            let meter =
                Arc::new(Meter { paths, bytes, stored: Arc::default(), is_done: false.into() });
            self.meters.lock().push(Arc::downgrade(&meter));
            Job { space: self.space.clone(), edits, meter, written: Mutex::default() }
        };
        pack(tie(edits, |it| vec![it.knot()]), Edit::size).into_iter().map(job).collect()
    }

    /// Adds the edits that are under way to a folder's status.
    pub fn add_to(&self, mut files: FolderStatus) -> FolderStatus {
        let meters = self.meters();
        let unsaved = meters.iter().filter(|it| !it.is_done.load(Relaxed)).flat_map(|it| &it.paths);
        files.queued += unsaved.clone().count() as u64;
        files.queued_paths.extend(unsaved.take(LISTED_PATHS_MAX).cloned());
        files
    }

    /// How far they have come.
    pub fn progress(&self) -> Progress {
        sum(self.meters().iter())
    }

    fn meters(&self) -> Vec<Arc<Meter>> {
        let mut meters = self.meters.lock();
        meters.retain(|it| it.strong_count() > 0);
        meters.iter().filter_map(Weak::upgrade).collect()
    }
}

impl Job {
    /// Its edits, in the order of its outcomes.
    pub fn edits(&self) -> &[Edit] {
        &self.edits
    }

    /// Whether its manifest is signed, so that it goes out by itself.
    pub fn is_queued(&self) -> bool {
        self.written.lock().is_some()
    }

    /// How far these jobs have come.
    pub fn progress(jobs: &[Self]) -> Progress {
        sum(jobs.iter().map(|job| &job.meter))
    }

    /// Returns once the stores have the edits that succeed. After an error it may be called again, and
    /// saves nothing twice.
    #[boxed]
    pub async fn save(&self) -> Result<Vec<Outcome>> {
        let queued = self.written.lock().clone();
        let outcomes = match queued {
            Some(outcomes) => self.finish(outcomes).await?,
            None => {
                let remember = |outcomes: &[Outcome]| {
                    *self.written.lock() = Some(outcomes.to_vec());
                    Batch::new()
                };
                self.space
                    .save_tied(self.changes().await?, &self.knots(), || Ok(()), remember)
                    .await?
            }
        };
        self.meter.is_done.store(true, Relaxed);
        Ok(outcomes)
    }

    async fn changes(&self) -> Result<Vec<Change>> {
        self.meter.stored.store(0, Relaxed);
        let mut changes = Vec::from_iter(self.edits.iter().map(|it| it.change.clone()));
        let copied = changes.iter().filter_map(|change| match change.target {
            Target::Copy { of, .. } => Some(of),
            _ => None,
        });
        let mut sources = in_memory::sources(&self.space, copied.collect()).await?.into_iter();
        for Change { target, .. } in &mut changes {
            match target {
                Target::File { source, .. } => {
                    *source = Arc::new(Metered(source.clone(), self.meter.stored.clone()));
                }
                Target::Copy { path, attributes, .. } => {
                    if let Some(source) = sources.next().expect("a source for each copy")? {
                        *target =
                            Target::File { path: path.clone(), attributes: *attributes, source };
                    }
                }
                Target::Folder(_) | Target::Deleted => {}
            }
        }
        Ok(changes)
    }

    fn knots(&self) -> Vec<Vec<usize>> {
        let mut knots = BTreeMap::<_, Vec<_>>::new();
        self.edits
            .iter()
            .enumerate()
            .for_each(|(at, it)| knots.entry(it.knot()).or_default().push(at));
        knots.into_values().filter(|knot| knot.len() > 1).collect()
    }

    /// Sends a manifest that an earlier attempt has left queued.
    async fn finish(&self, outcomes: Vec<Outcome>) -> Result<Vec<Outcome>> {
        let written = self.space.written();
        self.space.flush().await?;
        self.space.vouch_for_queue().await?;
        if self.space.saved() < written {
            return Err(
                cranny_engine::Error::Waiting("the stores have not confirmed it yet").into()
            );
        }
        // The stores may have lost the content while its manifest waited.
        let judge = |outcome: Outcome| match outcome {
            Ok(Written { version, .. })
                if self.space.revision(version)?.is_none() || !self.space.is_whole(version)? =>
            {
                Err(cranny_engine::Error::Missing)
            }
            outcome => outcome,
        };
        Ok(outcomes.into_iter().map(judge).collect())
    }
}

fn sum<'a>(meters: impl Iterator<Item = &'a Arc<Meter>>) -> Progress {
    meters.fold(Progress::default(), |sum, meter| {
        let (files, is_done) = (meter.paths.len() as u64, meter.is_done.load(Relaxed));
        let stored = if is_done { meter.bytes } else { meter.stored.load(Relaxed) };
        Progress {
            files_done: sum.files_done + if is_done { files } else { 0 },
            files_total: sum.files_total + files,
            bytes_done: sum.bytes_done + stored,
            bytes_total: sum.bytes_total + meter.bytes,
        }
    })
}

impl Source for Metered {
    fn size(&self) -> u64 {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn note_stored(&self, bytes: u64) {
        self.1.fetch_add(bytes, Relaxed);
    }
}
