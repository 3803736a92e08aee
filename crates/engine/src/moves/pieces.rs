//! The move itself: each retained blob is put under the newest key, and then every old copy of it,
//! and every closed log, is deleted and read back.

mod ahead;
mod others;
mod sole;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use cranny_format::{
    Format, Hash, Name, StoreId,
    bundle::BUNDLE_SHIFT,
    content_only::Size,
    document::BlobId,
    encode,
    enrolment::Role,
    epoch::{EpochId, Stratum},
    layout::{Layout, Scheme},
    manifest::{Fact, JOB_PIECES, Job, Vector},
};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

pub(super) use self::ahead::Ahead;
use super::{assignment::owner, relief::LARGE_CREW};
use crate::{
    Error, Event, Result, Safeguard, Space, Traffic,
    blobs::{Deposit, Ground, LOOKS, Piece, Recipes, UNSERVED, Warrant},
    content::{Window, offload},
    reach::{Object, leeway::Leeway},
    state::{
        State,
        jobs::{HELPERS_MAX, JobState},
        uploads::{self, UploadRow},
    },
    tables::{self, Table},
    tasks::{concurrently, try_concurrently},
    trace,
};

/// The most objects that one device works on at once.
const OBJECTS_AT_ONCE: usize = 512;

/// About how many stores an object is put on, or deleted from, at once.
const COPIES: u64 = 3;

/// Among so many devices, a crew is at most a tenth.
const CROWD_MIN: usize = 10 * HELPERS_MAX;

/// A mover looks at so many versions for files to rebuild from, and at one more for each so many bytes
/// that it would otherwise download.
const VERSIONS_SEARCHED: usize = 100_000;
const BYTES_PER_VERSION: u64 = 256;

const KEYS_CHANGED: Error = Error::Waiting("the keys changed during a move");

/// One object to clear.
#[derive(Clone)]
enum Task {
    Blob(Arc<UploadRow>, BlobId),
    Control(Name, Vec<StoreId>),
}

impl Task {
    /// The bytes that it may have to move.
    fn size(&self) -> u64 {
        match self {
            Self::Blob(row, blob) => row.blob_size(blob.index).unwrap_or(0),
            Self::Control(..) => 0,
        }
    }

    /// Which stores it is a matter for.
    fn kind(&self) -> Size {
        match self {
            Self::Blob(row, _) => Size::of(row.id),
            Self::Control(..) => Size::Small,
        }
    }
}

type Deleted = Vec<(StoreId, Object)>;

/// What one try at some tasks came to.
#[derive(Default)]
struct Tried {
    deleted: Deleted,
    /// Whether more was deleted, which is [left to the look](Space::leaves_to_look).
    has_unlisted: bool,
    /// The blobs that were not found, and so were left alone.
    missing: Vec<Task>,
}

impl Tried {
    /// Whether nothing is to be read back or looked for.
    fn is_plain(&self) -> bool {
        self.deleted.is_empty() && self.missing.is_empty()
    }
}

/// What became of an object that was to be cleared.
enum Cleared {
    /// These names should be empty, though some may have been left alone.
    Gone(Deleted),
    /// Each store has just confirmed the deletion of its name, or has denied it.
    Absent(Deleted),
    /// It is a kept blob that was not found.
    Missing,
    /// It is a blob whose new copy does not show yet.
    Unseen(BlobId),
}

/// Which copies a round deletes.
#[derive(Clone, Copy, PartialEq)]
enum Pass {
    /// None, since the epochs are [not closed yet](ahead).
    Ahead,
    /// All, or else those on the [one store that stays](sole).
    First,
    /// Those that the first has spared.
    Last,
}

/// What the tasks of one round share.
struct Round {
    space: Space,
    job: Job,
    /// Those of its epochs in which it deletes. It still fetches from any.
    epochs: Vec<EpochId>,
    pass: Pass,
    /// [`Space::leaves_to_look`].
    leaves_to_look: bool,
    /// For each size of blob, the one store that stays, if others are left.
    last_stores: BTreeMap<Size, StoreId>,
    recipes: Recipes,
    ahead: Arc<Ahead>,
    window: Window,
    /// For the blobs, which are spread over all stores, and for the records, which lie on the homes. With few
    /// stores they are one.
    leeway: Arc<Leeway>,
    record_leeway: Arc<Leeway>,
    /// For the blobs whose new copies did not show at once. They do not queue behind all the others.
    second_looks: Leeway,
    slots: Semaphore,
    /// The pieces of which some blob may have been made from local files.
    rebuilt: Mutex<BTreeSet<u16>>,
    /// The pieces of which some blob was not under its old name.
    vacated: Mutex<BTreeSet<u16>>,
    /// The pieces that were reported deleted before this round.
    swept_before: BTreeSet<u16>,
    /// The pieces that it has given up, since another device has deleted them meanwhile.
    given_up: Mutex<BTreeSet<u16>>,
}

pub(crate) fn piece_of(key: &impl serde::Serialize) -> u16 {
    let hash = Hash::of(&encode(key)).0;
    u16::from_le_bytes([hash[0], hash[1]]) % JOB_PIECES
}

impl Space {
    /// Clears these pieces in order, adding each to `finished`. One that fails does not stop the
    /// others. In a very large space it leaves the last for another call.
    #[boxed]
    pub(super) async fn clear_pieces(
        &self,
        job: &Job,
        pieces: &[u16],
        ahead: Arc<Ahead>,
        finished: &Mutex<Vec<u16>>,
    ) -> Result<()> {
        trace::step(self.me, "pieces begun");
        if job.moves && job.helpers.len() > 1 {
            self.reach.rare("a move was shared");
        }
        self.require_heirs()?;
        // If the closing is this device's own, the logs must not go before the stores have it.
        if self.with(|state| state.ever_was(self.me, Role::Admin)) {
            self.flush().await?;
        }
        self.release_ripe_deposits().await?;
        self.secure_first_copies(job, |blob| pieces.contains(&piece_of(blob))).await?;
        let mut tasks = self.tasks(job, pieces)?;
        let per_piece = tasks.values().map(Vec::len).sum::<usize>() / pieces.len();
        let recipes = self.recipes_for(job, pieces, &tasks).await?;
        let covered = (0..).zip(pieces).take_while(|(turn, _)| recipes.covers(*turn));
        let queue: Vec<_> = covered.filter_map(|(_, piece)| tasks.remove_entry(piece)).collect();
        let count = queue.len();
        let workers = usize::from(JOB_PIECES).div_ceil(count.max(1)).min(job.helpers.len());
        let leeway = ahead.take_leeway().unwrap_or_else(|| self.blob_leeway(workers).into());
        let round = &Round::new(self, job, recipes, (Pass::First, leeway, workers), ahead);

        let cleared = stream::iter(queue)
            .map(|(piece, tasks)| async move { (piece, round.try_all(piece, tasks).await) });
        let at_once = (2 * OBJECTS_AT_ONCE / per_piece.max(1)).max(2);
        let (mut swept, mut plain, told) = (Vec::new(), Vec::new(), &Mutex::new(Vec::new()));
        let is_done_here = |piece: &u16| !round.given_up.lock().contains(piece);
        let confirmed = cleared.buffer_unordered(at_once).boxed().map(|(piece, tried)| {
            swept.extend(tried.is_ok().then_some(piece));
            plain.extend(
                tried
                    .as_ref()
                    .is_ok_and(|it| round.leaves_to_look && it.is_plain())
                    .then_some(piece),
            );
            let all = (swept.len() == count).then(|| {
                [&mut swept, &mut plain].map(|it| Vec::from_iter(it.drain(..).filter(is_done_here)))
            });
            let tell = async move {
                let Some([swept, plain]) = all else { return };
                told.lock().clone_from(&plain);
                finished.lock().retain(|it| !plain.contains(it));
                if self.report_swept(&round.job, swept, plain.clone()).await.is_err() {
                    finished.lock().extend(plain);
                }
            };
            async move {
                tokio::join!(biased; tell, round.confirm(piece, tried)).1?;
                finished
                    .lock()
                    .extend(Some(piece).filter(|it| is_done_here(it) && !told.lock().contains(it)));
                Ok(())
            }
        });
        let results: Vec<Result<()>> =
            confirmed.buffer_unordered(JOB_PIECES.into()).boxed().collect().await;
        results.into_iter().collect()
    }

    /// A helper's leeway for blobs. It shares each store with only some of the other `workers`.
    fn blob_leeway(&self, workers: usize) -> Leeway {
        self.leeway_among(workers.div_ceil(self.sets_of_stores()))
    }

    /// How many blobs can be put at once, each on stores of its own.
    fn sets_of_stores(&self) -> usize {
        let stores = Size::ALL.into_iter().map(|size| self.top().stratum.stores_for(size).len());
        (stores.min().unwrap_or(0) / COPIES as usize).max(1)
    }

    fn leeway_among(&self, workers: usize) -> Leeway {
        let leeway = Leeway::new(workers, &self.reach);
        if self.with(|state| state.roster.devices.len()) >= CROWD_MIN {
            leeway.in_a_crowd()
        } else {
            leeway
        }
    }

    /// Tells the job's admin that some pieces are deleted, and that the `plain` ones need no more. If that fails, the
    /// markers only go later.
    async fn report_swept(&self, job: &Job, pieces: Vec<u16>, plain: Vec<u16>) -> Result<()> {
        if !job.moves || pieces.is_empty() {
            return Ok(());
        }
        trace::step(self.me, "pieces deleted");
        let mut facts = Vec::new();
        if self.with(|state| progress(state, job).is_some_and(|it| it.is_planned_by(self.me))) {
            self.state.lock().jobs.note_swept(job.below, self.me, &pieces);
            self.reach.wake_duties();
        } else {
            facts.push(Fact::Swept(job.below, pieces));
        }
        if !plain.is_empty() {
            facts.push(Fact::Progress { below: job.below, moves: true, pieces: plain });
        }
        if facts.is_empty() {
            return Ok(());
        }
        // It is a sign of life too.
        *self.mover.reported_at.lock() = self.now();
        self.publish(facts).await
    }

    /// Whether the admin's look, which asks for every name, is the only one at the deletions that stores have
    /// confirmed. Before format 5, the admin may be of a release that counts on its helpers for that.
    fn leaves_to_look(&self, job: &Job) -> bool {
        job.moves
            && job.helpers.len() >= LARGE_CREW
            && self.with(State::format) >= Format::Five
            && self.last_stores_of(job).is_empty()
            && job.from.iter().all(|it| self.stratum(*it).content_only.is_empty())
    }

    /// How to make these pieces' blobs from local files, in one batch for each piece.
    async fn recipes_for(
        &self,
        job: &Job,
        pieces: &[u16],
        tasks: &BTreeMap<u16, Vec<Task>>,
    ) -> Result<Recipes> {
        if !job.moves {
            return Ok(Recipes::default());
        }
        let begun = self.with(|state| progress(state, job).map(|it| it.begun.clone()));
        let mut turns: BTreeMap<u16, u16> = pieces.iter().copied().zip(0..).collect();
        turns.retain(|piece, _| !begun.as_ref().is_some_and(|begun| begun.contains(piece)));
        // With a vault, most of the user's files have nothing to move. No file names a bundle.
        let (mut carried, mut bytes) = (BTreeSet::new(), 0);
        for task in tasks.values().flatten() {
            if let Task::Blob(row, blob) = task
                && row.is_wanted(blob.index)
                && row.id.shift != BUNDLE_SHIFT
            {
                carried.insert(row.id);
                bytes += task.size();
            }
        }
        let turn_of = move |blob: BlobId| {
            carried.contains(&blob.upload).then(|| turns.get(&piece_of(&blob)).copied())?
        };
        self.recipes_among(VERSIONS_SEARCHED + (bytes / BYTES_PER_VERSION) as usize, turn_of).await
    }

    fn tasks(&self, job: &Job, pieces: &[u16]) -> Result<BTreeMap<u16, Vec<Task>>> {
        let mut tasks: BTreeMap<_, _> = pieces.iter().map(|piece| (*piece, Vec::new())).collect();
        let mut add =
            |piece, task| tasks.get_mut(&piece).map(|tasks: &mut Vec<Task>| tasks.push(task));
        let epochs = self.with(|state| state.epochs_to_clear(job));
        for stratum in epochs.iter().map(|epoch| self.stratum(*epoch)) {
            let mut names = self.unarchived_log_names(&stratum)?;
            names.extend(stratum.key.commits().map(|it| it.name).into_iter().filter(|_| job.moves));
            for name in names {
                add(piece_of(&name), Task::Control(name, stratum.homes.clone()));
            }
            for (mirror, name) in self.with(|state| state.unarchived_mirrored_names(&stratum)) {
                add(piece_of(&name), Task::Control(name, vec![mirror]));
            }
        }
        // A stolen admin can say that a blob was freed long ago.
        let doubts_all = self.with(|state| state.follows_an_admin(job));
        for row in uploads::stored(&self.db).take_while(|_| job.moves) {
            let row = Arc::new(row?);
            self.with(|state| {
                if epochs.iter().any(|epoch| state.may_have_tried(&row, *epoch)) {
                    let is_due =
                        |blob: &BlobId| doubts_all || !state.is_forgotten(&row, blob.index);
                    for blob in row.blobs().filter(is_due) {
                        add(piece_of(&blob), Task::Blob(row.clone(), blob));
                    }
                }
            });
        }
        Ok(tasks)
    }

    /// [`Self::log_names`], less those of a batch.
    pub(crate) fn unarchived_log_names(&self, stratum: &Stratum) -> Result<Vec<Name>> {
        match self.with(State::archived_epochs).contains(&stratum.id) {
            true => Ok(vec![stratum.key.bell().name]),
            false => self.log_names(stratum),
        }
    }

    /// The names of a closed epoch's log entries and hints. One more entry than the closing saw may
    /// have been on its way.
    pub(crate) fn log_names(&self, stratum: &Stratum) -> Result<Vec<Name>> {
        let logs: Vector =
            tables::get(&*self.db, &Table::ClosedLogs.key(stratum.id))?.unwrap_or_default();
        let entries = logs
            .into_iter()
            .flat_map(|(device, length)| (0..=length).map(move |position| (device, position)));
        let entries = entries.map(|(device, position)| stratum.key.log(device, position).name);
        let knock = self.with(State::has_vault).then(|| stratum.key.knock().name);
        Ok(entries.chain(knock).chain(self.with(|state| state.hint_names(stratum))).collect())
    }
}

fn objects(pieces: &[Piece]) -> Deleted {
    pieces.iter().map(|(store, name)| (*store, (*name).into())).collect()
}

fn progress<'a>(state: &'a State, job: &Job) -> Option<&'a JobState> {
    state.jobs.all.get(&(job.below, job.moves))
}

impl Round {
    fn new(
        space: &Space,
        job: &Job,
        recipes: Recipes,
        (pass, leeway, workers): (Pass, Arc<Leeway>, usize),
        ahead: Arc<Ahead>,
    ) -> Arc<Self> {
        Arc::new(Self {
            space: space.clone(),
            job: job.clone(),
            epochs: space.with(|state| state.epochs_to_clear(job)),
            pass,
            leaves_to_look: space.leaves_to_look(job),
            last_stores: space.last_stores_of(job),
            recipes,
            ahead,
            window: space.freight.budget.for_move(),
            record_leeway: match space.sets_of_stores() {
                1 => leeway.clone(),
                _ => space.leeway_among(workers).into(),
            },
            leeway,
            second_looks: space.blob_leeway(job.helpers.len()),
            slots: Semaphore::new(OBJECTS_AT_ONCE),
            rebuilt: Mutex::default(),
            vacated: Mutex::default(),
            swept_before: space.progress_of(job).swept,
            given_up: Mutex::default(),
        })
    }

    /// Waits for room in the leeway for an object.
    async fn admit(&self, task: &Task) -> SemaphorePermit<'_> {
        let (leeway, bytes) = match task {
            Task::Blob(_, blob) => (&*self.leeway, self.bytes_to_put(*blob, task.size())),
            Task::Control(..) => (&*self.record_leeway, 0),
        };
        leeway.admit(&self.space.reach, COPIES, bytes).await
    }

    /// The bytes in all the new pieces of a blob of this size.
    fn bytes_to_put(&self, blob: BlobId, size: u64) -> u64 {
        let stores = self.space.top().stratum.stores_for(Size::of(blob.upload)).len();
        let scheme = Scheme::of(stores, blob.upload.shift);
        size * scheme.kept.min(stores) as u64 / scheme.needed as u64
    }

    /// Clears each object once. One that fails does not stop the others.
    async fn try_all(self: &Arc<Self>, piece: u16, tasks: Vec<Task>) -> Result<Tried> {
        let work = tasks.into_iter().map(|task| async move {
            self.clear_patiently(piece, &task).await.map(|cleared| (cleared, task))
        });
        let mut tried = Tried::default();
        for result in concurrently(OBJECTS_AT_ONCE, work).boxed().await {
            match result? {
                (Cleared::Absent(_), _) if self.leaves_to_look => tried.has_unlisted = true,
                (Cleared::Gone(deleted) | Cleared::Absent(deleted), _) => {
                    tried.deleted.extend(deleted)
                }
                (Cleared::Missing | Cleared::Unseen(_), task) => tried.missing.push(task),
            }
        }
        Ok(tried)
    }

    /// Clears an object, unless it is missing. It has no turn while it waits for a new copy to show.
    #[boxed]
    async fn clear_patiently(self: &Arc<Self>, piece: u16, task: &Task) -> Result<Cleared> {
        let space = &self.space;
        // Most stores are far quicker than their bounds.
        let (mut parts, mut copied_at) = ([16, 8, 4, 2, 1].into_iter(), None);
        loop {
            let turn = match copied_at {
                // Records take no memory, and must not keep the blobs from their slots.
                None if matches!(task, Task::Control(..)) => (None, self.admit(task).await),
                None => (self.slots.acquire().await.ok(), self.admit(task).await),
                Some(_) => (None, self.second_looks.admit(&space.reach, COPIES, task.size()).await),
            };
            let cleared =
                space.reach.apart(self.clone().clear(piece, task.clone(), copied_at.is_some()));
            let blob = match cleared.await? {
                Cleared::Unseen(blob) => blob,
                cleared => return Ok(cleared),
            };
            drop(turn);
            let age = space.time_to_show(blob) / parts.next().ok_or(UNSERVED)?;
            space.clock().sleep_until(*copied_at.get_or_insert(space.now()) + age).await;
        }
    }

    /// Deletes an object. A blob that is wanted is copied first, unless it `is_copied`.
    async fn clear(self: Arc<Self>, piece: u16, task: Task, is_copied: bool) -> Result<Cleared> {
        let space = &self.space;
        let (row, blob) = match &task {
            Task::Blob(_, blob) => (space.upload_row(blob.upload)?, *blob),
            Task::Control(..) if !space.keeps(Safeguard::MoverDeletes) => {
                return Ok(Cleared::Gone(Deleted::new()));
            }
            Task::Control(name, stores) => {
                let stores = space.reach.existing(stores);
                let names = stores.iter().map(|it| (*it, (*name).into())).collect();
                if self.is_finished(piece) {
                    return Ok(Cleared::Gone(Deleted::new()));
                } else if self.is_swept_by_another(piece) {
                    // If that report is false, the read-back finds the record and deletes it.
                    return Ok(Cleared::Gone(names));
                }
                let erasures = stores.iter().map(|it| space.reach.erase(*it, *name, Traffic::Move));
                futures::future::join_all(erasures).await.into_iter().collect::<Result<()>>()?;
                return Ok(Cleared::Absent(names));
            }
        };
        // A bundle has come since it was listed, so its names are a batch's.
        if row.slot.is_some() {
            return Ok(Cleared::Gone(Deleted::new()));
        }
        let (old, ground) = (self.old_pieces(&row, blob), Ground::Moved(&self.job));
        let gone = || Ok(Cleared::Gone(objects(&old)));
        let absent = || Ok(Cleared::Absent(objects(&old)));
        let mut from = self.job.from.clone();
        space.with(|state| from.retain(|epoch| state.may_hold(&row, *epoch)));
        if !row.is_wanted(blob.index) || from.is_empty() {
            if self.is_finished(piece) {
                return Ok(Cleared::Gone(Deleted::new()));
            }
            space.dispose(old.clone(), ground).await?;
            // The gate may leave a name alone, unless the records alone make it unneeded.
            let is_unneeded =
                !row.is_kept(blob.index) || from.is_empty() && row.vaulted().is_none();
            return if is_unneeded { absent() } else { gone() };
        }
        let is_asked = !is_copied && self.may_be_moved(piece);
        if is_asked && self.has_left(piece, &row, blob, &old).await? {
            return absent();
        }
        let may_be_copied = !is_copied && (self.pass == Pass::Last || self.ahead.take(blob));
        if may_be_copied {
            self.rebuilt.lock().insert(piece);
            if self.retire(&old, ground).await? {
                return gone();
            }
        }
        let is_copied = is_copied || self.move_blob(piece, &row, blob, &from).await?;
        if self.is_finished(piece) || !space.keeps(Safeguard::MoverDeletes) {
            Ok(Cleared::Gone(Deleted::new()))
        } else if !is_copied && row.complete.is_none() {
            // Every writer has a reservation. The look is then the denial that comes S later.
            let is_unused = self.leaves_to_look && !self.is_used(&row, blob).await?;
            if is_unused { absent() } else { Ok(Cleared::Missing) }
        } else if !is_copied && old.is_empty() {
            let stays = space.stays_common(&row, blob, &self.job.from).await?;
            if stays { gone() } else { Ok(Cleared::Missing) }
        } else if !is_copied && !is_asked && self.has_left(piece, &row, blob, &old).await? {
            absent()
        } else {
            // In a crew, another may have just put it.
            let is_young = is_copied || self.job.helpers.len() > 1;
            match self
                .retire(&old, if is_young { Ground::Copied(&self.job) } else { ground })
                .await?
            {
                true => absent(),
                false => Ok(if is_copied { Cleared::Unseen(blob) } else { Cleared::Missing }),
            }
        }
    }

    /// Deletes a blob's old pieces, and says whether it has a new copy that allows that.
    async fn retire(&self, old: &[Piece], ground: Ground<'_>) -> Result<bool> {
        self.space.confirm_own_epoch().await?;
        self.space.retire(old.to_vec(), ground).await
    }

    /// Wherever a blob may lie in the job's epochs.
    fn all_pieces(&self, row: &UploadRow, blob: BlobId) -> Vec<Piece> {
        let (space, mut pieces) = (&self.space, Vec::new());
        for &epoch in &self.epochs {
            if space.with(|state| state.may_have_tried(row, epoch)) {
                let mut layout = Layout::new(&space.stratum(epoch), blob);
                if !space.keeps(Safeguard::DeleteSpares) {
                    layout.stores.truncate(layout.scheme.kept);
                }
                let stores = space.reach.existing(&layout.stores);
                pieces.extend(stores.into_iter().map(|store| (store, layout.name())));
            }
        }
        pieces
    }

    /// Those that this pass deletes.
    fn old_pieces(&self, row: &UploadRow, blob: BlobId) -> Vec<Piece> {
        let stays = self.last_stores.get(&Size::of(row.id)).filter(|_| self.pass == Pass::First);
        let mut pieces = self.all_pieces(row, blob);
        pieces.retain(|(store, _)| stays.is_none_or(|stays| store == stays));
        pieces
    }

    /// Looks again for the blobs that were not found. The names of those that are lost are read back
    /// with the rest, so one that shows after all is moved.
    async fn settle(self: &Arc<Self>, piece: u16, missing: Vec<Task>) -> Result<Tried> {
        if missing.is_empty() {
            return Ok(Tried::default());
        }
        let (space, settled) = (&self.space, &Mutex::new(Tried::default()));
        let is_finished = |it: &Task| matches!(it, Task::Blob(row, _) if row.complete.is_some());
        let (mut missing, reserved): (Vec<_>, Vec<_>) = missing.into_iter().partition(is_finished);
        missing.extend(self.used(reserved).await?);
        let look = |tasks| async move {
            // An earlier run may have left the only copy on this disk.
            space.release_ripe_deposits().await?;
            let tried = self.try_all(piece, tasks).await?;
            let mut settled = settled.lock();
            settled.deleted.extend(tried.deleted);
            settled.has_unlisted |= tried.has_unlisted;
            Ok(tried.missing)
        };
        let (mut lost, mut pieces) = (Vec::new(), Vec::new());
        for task in space.insist(missing, &space.stores_of(self.job.from.clone()), look).await? {
            let Task::Blob(row, blob) = task else { continue };
            space.reach.rare("a move found a blob lost");
            // An emptying announces its copies before it makes them, and reports its own losses.
            let is_shelved = space.with(|state| state.vault_of(&row, blob)).is_some();
            lost.extend((row.complete.is_some() && !is_shelved).then_some(blob));
            pieces.extend(self.old_pieces(&row, blob));
        }
        space.conclude_lost(lost).await?;
        settled.lock().deleted.extend(objects(&pieces));
        space.dispose(pieces, Ground::Moved(&self.job)).await?;
        Ok(std::mem::take(&mut *settled.lock()))
    }

    /// The reserved names under which a store serves anything, after S.
    async fn used(&self, reserved: Vec<Task>) -> Result<Vec<Task>> {
        let space = &self.space;
        if !reserved.is_empty() {
            space.wait_out_staleness(&self.job).await;
        }
        let looks = reserved.into_iter().map(|task| async move {
            let Task::Blob(row, blob) = &task else { return Ok(None) };
            let _slot = self.slots.acquire().await;
            let _room = self.leeway.admit(&space.reach, COPIES, 0).await;
            Ok(self.is_used(row, *blob).await?.then_some(task))
        });
        Ok(try_concurrently(OBJECTS_AT_ONCE, looks).boxed().await?.into_iter().flatten().collect())
    }

    /// Whether a store serves anything under a reserved name that one look has not found, at any further one.
    async fn is_used(&self, row: &UploadRow, blob: BlobId) -> Result<bool> {
        let pieces = self.all_pieces(row, blob);
        for _ in 1..LOOKS {
            if self.space.shows_any(&pieces).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Copies a blob to the newest epoch. Returns false if it was not found.
    #[boxed]
    async fn move_blob(
        &self,
        piece: u16,
        row: &Arc<UploadRow>,
        blob: BlobId,
        from: &[EpochId],
    ) -> Result<bool> {
        let space = &self.space;
        let size = row.blob_size(blob.index).unwrap_or(0);
        let up = self.bytes_to_put(blob, size);
        let down = if self.recipes.knows(blob) { 0 } else { size };
        // The limit is waited for first, so that a slow move holds no memory that saves could use.
        space.spend_on_move(up + down).await;
        let _room = self.window.admit_blob(blob).await;
        let is_own = owner(&self.job.helpers, piece) == Some(space.me);
        if self.is_finished(piece) || !is_own && self.has_every_new_piece(row, blob).await? {
            space.refund_move(up + down);
            return Ok(true);
        }
        let local = match row.complete {
            Some(_) => space.rebuild(&self.recipes, row, blob).await,
            None => space.rebuild_unfinished(blob, from).await,
        };
        let is_local = local.is_some();
        let plain = match local {
            Some(plain) => plain,
            None => {
                if down < size {
                    space.spend_on_move(size).await;
                }
                let newest_first = from.iter().rev().copied().collect();
                match space.read_first(newest_first, row, blob, Traffic::Move).await {
                    Ok(Some((_, plain))) => plain,
                    nothing => {
                        space.refund_move(up + size);
                        return nothing.map(|_| false);
                    }
                }
            }
        };
        let (moved, insurance) = (plain.len() as u64, space.insure_put(blob, &plain).await?);
        self.put_above(from, row, blob, plain).await?;
        // The helper from whom this piece was taken may still be putting it.
        if is_own {
            insurance.into_iter().for_each(Deposit::settle);
        }
        if is_local {
            self.rebuilt.lock().insert(piece);
        }
        space.reach.emit(Event::Transferred { up: 0, down: 0, moved });
        space.note_found(blob).map(|()| true)
    }

    /// Puts a blob under the newest epoch, and again under the next if that comes meanwhile.
    async fn put_above(
        &self,
        from: &[EpochId],
        row: &UploadRow,
        blob: BlobId,
        mut plain: Bytes,
    ) -> Result<()> {
        let space = &self.space;
        loop {
            let lease = space.hold_epoch_to_copy(from.last().copied()).await?;
            let target = &lease.epoch.stratum;
            let above = space.with(|state| state.epochs.ancestors(target.id));
            if !target.receives_moves || !from.iter().all(|epoch| above.contains(epoch)) {
                return Err(KEYS_CHANGED);
            }
            space.tell_of_unbundled(row, target.id).await?;
            let permit = space.permit(&lease, blob, Warrant::Move(self.job.from.clone()))?;
            let sealed = space.seal_blob(permit, plain).await;
            match space.spread_blob(sealed.clone(), Traffic::Move).await {
                Ok(true) => return Ok(()),
                Ok(false) | Err(Error::Waiting(_) | Error::Obstacle(_))
                    if space.top().id() != target.id => {}
                outcome => return outcome.and(Err(KEYS_CHANGED)),
            }
            plain = offload(&space.runtime(), move || sealed.reopen()).await?;
        }
    }

    /// Reads a piece's deletions back, and meanwhile settles the blobs that were not found.
    async fn confirm(self: &Arc<Self>, piece: u16, tried: Result<Tried>) -> Result<()> {
        let (space, job) = (&self.space, &self.job);
        let read_back = |Tried { deleted, has_unlisted, .. }| async move {
            if !deleted.is_empty() || has_unlisted {
                space.wait_out_staleness(job).await;
                let release = async {
                    match self.pass {
                        Pass::First => space.release_ripe_deposits().await,
                        Pass::Ahead | Pass::Last => Ok(()),
                    }
                };
                let (blobs, records) = deleted.into_iter().partition(|it| it.1.blob().is_some());
                let blobs = space.confirm_moved(blobs, &self.leeway, job);
                let records = space.confirm_moved(records, &self.record_leeway, job);
                let (released, blobs, records) = tokio::join!(biased; release, blobs, records);
                released.and(blobs).and(records)?;
            }
            Ok::<_, Error>(())
        };
        let confirmed = async {
            let mut tried = tried?;
            let missing = std::mem::take(&mut tried.missing);
            let rest = async { read_back(self.settle(piece, missing).boxed().await?).await };
            let (first, rest) = tokio::join!(biased; read_back(tried), rest);
            first.and(rest)
        };
        let result = confirmed.await;
        if result.is_err() && self.rebuilt.lock().contains(&piece) {
            space.update(|state, update| {
                state.jobs.edit(update, (job.below, job.moves), |it| it.begun.extend([piece]));
                Ok(())
            })?;
        }
        result
    }
}
