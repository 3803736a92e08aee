//! The beginning of a file, left by a backup program that was killed.
//!
//! Once closed it has a new time, as an edit has, and only its bytes tell. So while a
//! [restore](crate::copied) may go on, a changed file is compared with the longer versions that a
//! backup may hold before it is saved. Some programs give a file its full size first, and leave zeros
//! where they did not get to, so versions of its own size count too.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashMap, HashSet},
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
    copied::Restore,
    disk::{FileSource, Local, Stamp, Tree, Trouble},
    examine::{Case, Examiner, Finding},
    folder::Shared,
    job::{Meter, Report},
    past::lineage::versions_at,
    plan::Step,
    state::State,
    workers::offload,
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

/// A file that has been doubted.
pub struct Half {
    stamp: Stamp,
    /// `None` while it is being compared.
    verdict: Option<Verdict>,
    /// The recorded paths that it may have been moved from.
    origins: Vec<DocPath>,
}

/// A file, and the versions that it may be the beginning of.
pub struct Comparison {
    pub path: DocPath,
    pub stamp: Stamp,
    /// Each with its size.
    older: Vec<(VersionRef, u64)>,
    /// The version that it replaces on this disk.
    base: Option<VersionRef>,
}

/// A changed file that has not been judged.
struct Suspect {
    /// Its position among the findings.
    at: usize,
    path: DocPath,
    stamp: Stamp,
    /// The versions that the index and the space have at its path.
    recorded: Option<VersionRef>,
    shown: Option<VersionRef>,
    origins: Vec<(DocPath, VersionRef)>,
}

impl State {
    /// What these bytes were found to be.
    fn half(&self, path: &DocPath, stamp: Stamp) -> Option<Verdict> {
        self.halves.get(path).filter(|half| half.stamp == stamp)?.verdict
    }

    /// Whether their user has to say if they are an edit.
    pub fn may_be_half(&self, path: &DocPath, stamp: Stamp) -> bool {
        matches!(self.half(path, stamp), Some(Verdict::Doubtful | Verdict::WasHeld))
    }

    /// The vanished paths whose fate depends on a file that is doubted and not yet held.
    pub fn origins_of_halves(&self) -> HashSet<DocPath> {
        let unsaved = self.halves.iter().filter(|(path, _)| self.is_unsaved(path));
        let open = unsaved.filter(|(_, half)| half.verdict != Some(Verdict::Doubtful));
        open.flat_map(|(_, half)| half.origins.clone()).collect()
    }

    /// Notes a verdict, and gives the paths to look at again.
    fn note_verdict(&mut self, path: &DocPath, verdict: Verdict) -> Vec<DocPath> {
        let Some(half) = self.halves.get_mut(path) else { return Vec::new() };
        half.verdict = Some(verdict);
        let mut held = half.origins.clone();
        // The move of a half is held with it, or undoing would leave the document deleted.
        held.retain(|it| verdict == Verdict::Doubtful && self.queued.contains_key(it));
        held.iter().for_each(|path| self.vanished.brake.hold_alone(path));
        held
    }
}

impl Examiner<'_> {
    /// Has the files that may be halves compared before they are saved.
    pub fn doubt_halves(&self, restore: &Restore, findings: &mut [Finding]) -> Result<()> {
        let suspect = |(at, finding): (_, &Finding)| match finding {
            Finding::Case(case) => self.suspect(restore, at, case),
            _ => None,
        };
        let suspects = Vec::from_iter(findings.iter().enumerate().filter_map(suspect));
        let suspects = self.trace(suspects)?;
        let wholes = suspects.iter().map(|suspect| self.wholes(restore, suspect));
        let wholes: Vec<_> = wholes.collect::<Result<_>>()?;
        for (Suspect { at, path, stamp, recorded, origins, .. }, older) in
            suspects.into_iter().zip(wholes).filter(|(_, older)| !older.is_empty())
        {
            let base = recorded.or(origins.first().map(|(_, version)| *version));
            let origins = origins.into_iter().map(|(path, _)| path);
            let origins = origins.filter(|it| self.tree.look(it) == Local::Absent).collect();
            let verdict = (!self.acting).then_some(Verdict::WasHeld);
            self.shared.state.lock().halves.insert(path.clone(), Half { stamp, verdict, origins });
            if self.acting {
                findings[at] = Finding::Uncompared(Comparison { path, stamp, older, base });
            }
        }
        Ok(())
    }

    /// A file whose new bytes would be saved, unless they have been judged.
    fn suspect(&self, restore: &Restore, at: usize, case: &Case) -> Option<Suspect> {
        let Case { path, facts, step, .. } = case;
        let stamp = facts.stamp().filter(|it| *step == Step::Save && restore.spans(it))?;
        let is_log = case.main().is_some_and(|main| main != path);
        let is_rewritten = !facts.is_as_stamped()
            && facts.copy().is_none_or(|copy| Some(copy.info.hash) != facts.hash);
        let state = self.shared.state.lock();
        let is_open = match (self.acting, state.half(path, stamp)) {
            (true, verdict) => verdict.is_none_or(|it| it == Verdict::WasHeld),
            (false, verdict) => verdict.is_none() && state.overwrites.brake.held.contains(path),
        };
        (is_open && is_rewritten && !is_log).then(|| Suspect {
            at,
            path: path.clone(),
            stamp,
            recorded: facts.record.as_ref().filter(|it| it.file.is_some()).map(|it| it.version),
            shown: facts.entry.as_ref().map(|entry| entry.version),
            origins: Vec::new(),
        })
    }

    /// Finds the files that each may have been moved from, and drops those that have only moved.
    ///
    /// A backup program may have made a new inode, so a file that is gone also counts if it had the
    /// same name, or was held.
    fn trace(&self, suspects: Vec<Suspect>) -> Result<Vec<Suspect>> {
        let mut named: HashMap<_, _> =
            suspects.iter().map(|it| (it.path.file_name().to_owned(), Vec::new())).collect();
        let state = self.shared.state.lock();
        for (path, _) in state.queued.iter().filter(|(_, held_file)| **held_file) {
            named.get_mut(path.file_name()).into_iter().for_each(|all| all.push(path.clone()));
        }
        let held = state.overwrites.brake.held.clone();
        drop(state);
        let mut traced = Vec::new();
        'suspects: for mut suspect in suspects {
            let (path, stamp) = (&suspect.path, suspect.stamp);
            let moved = self.shared.state.lock().shuffles.origin_of(&stamp).cloned();
            let others = named[path.file_name()].iter().chain(&held).take(VERSIONS_MAX);
            let is_gone = |it: &&DocPath| moved.is_none() && self.tree.look(it) == Local::Absent;
            let others = others.filter(|_| suspect.recorded.is_none()).filter(is_gone);
            for from in moved.iter().chain(others).filter(|from| *from != path) {
                let Some(record) = self.shared.index.record(from)? else { continue };
                let Some(was) = record.file.map(|copy| copy.stamp) else { continue };
                if (was.size, was.modified_ns) == (stamp.size, stamp.modified_ns) {
                    continue 'suspects;
                }
                suspect.origins.push((from.clone(), record.version));
            }
            // An empty file that replaces nothing shows nothing old.
            let replaces = suspect.recorded.or(suspect.shown).is_some();
            if stamp.size > 0 || replaces || !suspect.origins.is_empty() {
                traced.push(suspect);
            }
        }
        Ok(traced)
    }

    /// The versions that a file may be a part of: those of its documents, whatever their paths, and
    /// any that had its path.
    fn wholes(&self, restore: &Restore, suspect: &Suspect) -> Result<Vec<(VersionRef, u64)>> {
        let Suspect { path, stamp, recorded, shown, origins, .. } = suspect;
        let (space, mut all) = (&self.shared.space, Vec::new());
        for path in origins.iter().map(|(from, _)| from).chain([path]) {
            all.extend(versions_at(space, path, |size| size >= Some(stamp.size))?);
        }
        let versions = origins.iter().map(|(_, it)| it).chain(recorded).chain(shown);
        for doc in BTreeSet::from_iter(versions.map(|version| version.doc)) {
            all.extend(space.history(doc)?);
        }
        let fitting = BTreeSet::from_iter(all.into_iter().filter_map(|one| {
            let (size, time) = one.file.map(|it| (it.size, it.attributes.modified_ns))?;
            (stamp.size <= size && restore.follows(time)).then_some((
                Reverse(time),
                one.version,
                size,
            ))
        }));
        Ok(fitting.into_iter().take(VERSIONS_MAX).map(|(_, it, size)| (it, size)).collect())
    }
}

impl Comparison {
    /// Leaves a verdict for the next round.
    #[boxed]
    pub async fn run(self, shared: &Shared, tree: Arc<Tree>) -> Result<Report> {
        let local = FileSource::new(tree, self.path.clone(), self.stamp, Meter::default());
        let local = Arc::new(local);
        let verdict = self.judge(shared, &local).await;
        if let Some(trouble) = local.finish().err().map(|_| local.trouble()) {
            let troubles = vec![(self.path, trouble.unwrap_or(Trouble::Changed))];
            return Ok(Report { troubles, ..Report::default() });
        }
        let mut again = shared.state.lock().note_verdict(&self.path, verdict?);
        again.push(self.path);
        Ok(Report { again, ..Report::default() })
    }

    /// Whether it has only been moved and touched.
    async fn is_whole_base(&self, shared: &Shared, local: &Arc<FileSource>) -> Result<bool> {
        let base = self.base.map(|it| shared.space.revision(it)).transpose()?.flatten();
        let file = base.and_then(|it| it.file).filter(|it| it.size == self.stamp.size);
        let Some(file) = file else { return Ok(false) };
        let (local, key) = (local.clone(), shared.space.content_key());
        offload(&*shared.runtime, move || Ok(local.hash(&key) == Ok(file.hash))).await
    }

    async fn judge(&self, shared: &Shared, local: &Arc<FileSource>) -> Result<Verdict> {
        let is_longer = |size: &u64| *size > self.stamp.size;
        let source = local.clone();
        let has_gap = self.older.iter().any(|(_, size)| !is_longer(size))
            && offload(&*shared.runtime, move || Ok(source.has_gap(BLOCK_BYTES) == Ok(true)))
                .await?;
        let older =
            Vec::from_iter(self.older.iter().filter(|(_, size)| has_gap || is_longer(size)));
        if older.is_empty() || self.is_whole_base(shared, local).await? {
            return Ok(Verdict::Edit);
        } else if self.stamp.size == 0 {
            return Ok(Verdict::Doubtful);
        }
        let ends_with_block = self.stamp.size.is_multiple_of(BLOCK_BYTES);
        let others = older.iter().map(|(version, size)| (*version, !is_longer(size)));
        let (versions, overlaps): (Vec<_>, Vec<_>) = (self.base.iter().map(|it| (*it, false)))
            .chain(others)
            .map(|(version, skips_zeros)| {
                (version, Arc::new(Overlap::with(local.clone(), skips_zeros)))
            })
            .unzip();
        let fetch =
            |(version, sink): (_, &Arc<Overlap>)| Fetch { version, have: None, sink: sink.clone() };
        let fetches = versions.into_iter().zip(&overlaps).map(fetch).collect();
        // For each version whether it agrees, unless it cannot be had.
        let (mut agreements, mut is_in_vault) = (Vec::new(), false);
        for (fetched, overlap) in shared.fetch(fetches).await?.into_iter().zip(&overlaps) {
            agreements.push(match fetched {
                Ok(()) => Some(true),
                Err(_) if overlap.differs.load(Relaxed) => Some(false),
                Err(error) if error == Obstacle::NoLender.error() => {
                    is_in_vault |= !overlap.skips_zeros;
                    None
                }
                Err(error) if error.is_transient() || error.is_fatal() => return Err(error.into()),
                Err(_) => None,
            });
        }
        let bases = usize::from(self.base.is_some());
        let agreeing = (bases..overlaps.len()).filter(|at| agreements[*at] == Some(true));
        let (filled, begun): (Vec<_>, Vec<_>) =
            agreeing.map(|at| &overlaps[at]).partition(|it| it.skips_zeros);
        // A whole copy of one version is no part of another.
        if !filled.is_empty() && filled.iter().all(|it| it.has_skipped.load(Relaxed)) {
            return Ok(Verdict::Doubtful);
        } else if begun.is_empty() {
            // A save must not wait for a lender.
            return Ok(if is_in_vault && ends_with_block {
                Verdict::Doubtful
            } else {
                Verdict::Edit
            });
        }
        let ends_with_line = !ends_with_block && begun.iter().any(|it| it.ends_line.load(Relaxed));
        let follows_base = agreements[..bases].iter().any(|it| *it != Some(false));
        // Deleting a last paragraph looks like this. Nothing else tells a half from an edit for sure.
        Ok(if follows_base && ends_with_line { Verdict::Edit } else { Verdict::Doubtful })
    }
}

/// Takes a version for as long as it agrees with a local file where both have bytes.
struct Overlap {
    local: Arc<FileSource>,
    /// Whether a local zero agrees with any byte, and whether one has had to.
    skips_zeros: bool,
    has_skipped: AtomicBool,
    differs: AtomicBool,
    /// Whether the version has a line break on either side of the local file's end.
    ends_line: AtomicBool,
}

impl Overlap {
    fn with(local: Arc<FileSource>, skips_zeros: bool) -> Self {
        let (has_skipped, differs, ends_line) = Default::default();
        Self { local, skips_zeros, has_skipped, differs, ends_line }
    }
}

impl Sink for Overlap {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let Some(left) = self.local.size().checked_sub(offset) else { return Ok(()) };
        let mut local = vec![0; left.min(bytes.len() as u64) as usize];
        self.local.read_at(offset, &mut local)?;
        if !bytes.starts_with(&local) {
            let is_unwritten = |(here, there): (&u8, &u8)| here == there || *here == 0;
            if !self.skips_zeros || !local.iter().zip(bytes).all(is_unwritten) {
                self.differs.store(true, Relaxed);
                return Err(io::ErrorKind::InvalidData.into());
            }
            self.has_skipped.store(true, Relaxed);
        }
        if left == local.len() as u64 {
            let mut around = local.last().into_iter().chain(bytes.get(local.len()));
            self.ends_line.fetch_or(around.any(|byte| b"\r\n".contains(byte)), Relaxed);
        }
        Ok(())
    }
}
