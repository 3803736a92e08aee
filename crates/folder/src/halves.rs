//! The beginning of a file, left by a backup program that was killed.
//!
//! Once closed it has a new time, as an edit has, and only its bytes tell. So while a
//! [restore](crate::latecomers) may go on, a changed file is compared with the longer versions that a
//! backup may hold before it is saved.

use std::{
    cmp::Reverse,
    collections::HashMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use cranny_engine::{Fetch, Obstacle, Sink, Source, VersionRef};
use cranny_format::DocPath;

use crate::{
    Result,
    disk::{FileSource, Stamp, Tree, Trouble},
    examine::{Case, Examiner, Finding},
    folder::Shared,
    job::{Meter, Report},
    latecomers::Restore,
    past::lineage::each_history,
    plan::Step,
    state::State,
};

/// How many versions one file is compared with, the latest first.
const VERSIONS_MAX: usize = 64;

/// Backup programs write multiples of this, so such a file may end with a whole line by chance.
const BLOCK_BYTES: u64 = 512;

/// What a changed file is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Edit,
    /// It may be an edit or a half, so its user decides.
    Doubtful,
    /// An earlier run held it. That does for counting.
    WasHeld,
}

/// A file, and the versions that it may be the beginning of.
pub struct Comparison {
    pub path: DocPath,
    pub stamp: Stamp,
    older: Vec<VersionRef>,
    /// The version that it replaces on this disk.
    base: Option<VersionRef>,
}

impl State {
    /// What these bytes were found to be.
    pub fn half(&self, path: &DocPath, stamp: Stamp) -> Option<Verdict> {
        self.halves.get(path).filter(|(of, _)| *of == stamp).map(|(_, verdict)| *verdict)
    }

    /// Whether their user has to say if they are an edit.
    pub fn may_be_half(&self, path: &DocPath, stamp: Stamp) -> bool {
        matches!(self.half(path, stamp), Some(Verdict::Doubtful | Verdict::WasHeld))
    }
}

impl Examiner<'_> {
    /// Has the files that may be halves compared before they are saved.
    pub fn doubt_halves(&self, restore: &Restore, findings: &mut [Finding]) -> Result<()> {
        let mut suspects = HashMap::new();
        for (at, finding) in findings.iter().enumerate() {
            if let Finding::Case(case) = finding
                && let Some(stamp) = self.suspect(restore, case)
            {
                suspects.insert(case.path.clone(), (at, stamp, Vec::new()));
            }
        }
        if suspects.is_empty() {
            return Ok(());
        }
        each_history(&self.shared.space, |history| {
            for one in history {
                if let Some((path, file)) = one.path.as_ref().zip(one.file)
                    && let Some((_, stamp, older)) = suspects.get_mut(path)
                    && stamp.size < file.size
                    && restore.may_hold(&file)
                {
                    older.push((Reverse(file.attributes.modified_ns), one.version));
                }
            }
        })?;
        for (path, (at, stamp, mut older)) in suspects {
            let Finding::Case(case) = &findings[at] else { continue };
            if older.is_empty() {
                continue;
            } else if !self.acting {
                self.shared.state.lock().halves.insert(path, (stamp, Verdict::WasHeld));
                continue;
            }
            older.sort_by_key(|(time, _)| *time);
            let older = older.into_iter().take(VERSIONS_MAX).map(|(_, version)| version).collect();
            let base = case.facts.record.as_ref().filter(|it| it.file.is_some());
            let base = base.map(|record| record.version);
            findings[at] = Finding::Uncompared(Comparison { path, stamp, older, base });
        }
        Ok(())
    }

    /// The stamp of a file whose new bytes would be saved over a version, and have not been judged.
    fn suspect(&self, restore: &Restore, case: &Case) -> Option<Stamp> {
        let stamp = case.facts.stamp().filter(|it| case.step == Step::Save && restore.spans(it))?;
        let is_log = case.main().is_some_and(|main| *main != case.path);
        let is_rewritten = !case.facts.is_as_stamped()
            && case.facts.copy().is_none_or(|copy| Some(copy.info.hash) != case.facts.hash);
        let state = self.shared.state.lock();
        let is_open = match (self.acting, state.half(&case.path, stamp)) {
            (true, verdict) => verdict.is_none_or(|it| it == Verdict::WasHeld),
            (false, verdict) => {
                verdict.is_none() && state.overwrites.brake.held.contains(&case.path)
            }
        };
        (is_open && is_rewritten && !is_log && case.facts.entry.is_some()).then_some(stamp)
    }
}

impl Comparison {
    /// Leaves a verdict for the next round.
    pub async fn run(self, shared: &Shared, tree: Arc<Tree>) -> Result<Report> {
        let local = FileSource::new(tree, self.path.clone(), self.stamp, Meter::default());
        let local = Arc::new(local);
        let verdict = self.judge(shared, &local).await;
        if let Some(trouble) = local.finish().err().map(|_| local.trouble()) {
            let troubles = vec![(self.path, trouble.unwrap_or(Trouble::Changed))];
            return Ok(Report { troubles, ..Report::default() });
        }
        shared.state.lock().halves.insert(self.path.clone(), (self.stamp, verdict?));
        Ok(Report { again: vec![self.path], ..Report::default() })
    }

    async fn judge(&self, shared: &Shared, local: &Arc<FileSource>) -> Result<Verdict> {
        if self.stamp.size == 0 {
            return Ok(Verdict::Doubtful);
        }
        let ends_with_block = self.stamp.size.is_multiple_of(BLOCK_BYTES);
        let versions = Vec::from_iter(self.base.iter().chain(&self.older).copied());
        let overlap = |_| Arc::new(Overlap::with(local.clone()));
        let overlaps = Vec::from_iter(versions.iter().map(overlap));
        let fetch =
            |(version, sink): (_, &Arc<Overlap>)| Fetch { version, have: None, sink: sink.clone() };
        let fetches = versions.into_iter().zip(&overlaps).map(fetch).collect();
        // For each version whether it agrees, unless it cannot be had.
        let (mut agreements, mut is_in_vault) = (Vec::new(), false);
        for (fetched, overlap) in shared.space.fetch(fetches).await.into_iter().zip(&overlaps) {
            agreements.push(match fetched {
                Ok(()) => Some(true),
                Err(_) if overlap.differs.load(Relaxed) => Some(false),
                Err(error) if error == Obstacle::NoLender.error() => {
                    is_in_vault = true;
                    None
                }
                Err(error) if error.is_transient() || error.is_fatal() => return Err(error.into()),
                Err(_) => None,
            });
        }
        let bases = usize::from(self.base.is_some());
        let mut begun =
            (bases..overlaps.len()).filter(|at| agreements[*at] == Some(true)).peekable();
        if begun.peek().is_none() {
            // A save must not wait for a lender.
            return Ok(if is_in_vault && ends_with_block {
                Verdict::Doubtful
            } else {
                Verdict::Edit
            });
        }
        let ends_with_line =
            !ends_with_block && begun.any(|at| overlaps[at].ends_line.load(Relaxed));
        let follows_base = agreements[..bases].iter().any(|it| *it != Some(false));
        // Deleting a last paragraph looks like this. Nothing else tells a half from an edit for sure.
        Ok(if follows_base && ends_with_line { Verdict::Edit } else { Verdict::Doubtful })
    }
}

/// Takes a version for as long as it agrees with a local file where both have bytes.
struct Overlap {
    local: Arc<FileSource>,
    differs: AtomicBool,
    /// Whether the version has a line break on either side of the local file's end.
    ends_line: AtomicBool,
}

impl Overlap {
    fn with(local: Arc<FileSource>) -> Self {
        Self { local, differs: false.into(), ends_line: false.into() }
    }
}

impl Sink for Overlap {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let Some(left) = self.local.size().checked_sub(offset) else { return Ok(()) };
        let mut local = vec![0; left.min(bytes.len() as u64) as usize];
        self.local.read_at(offset, &mut local)?;
        if !bytes.starts_with(&local) {
            self.differs.store(true, Relaxed);
            return Err(io::ErrorKind::InvalidData.into());
        }
        if left == local.len() as u64 {
            let mut around = local.last().into_iter().chain(bytes.get(local.len()));
            self.ends_line.fetch_or(around.any(|byte| b"\r\n".contains(byte)), Relaxed);
        }
        Ok(())
    }
}
