//! The move itself: each retained blob is put under the newest key, and then every old copy of it,
//! and every closed log, is deleted and read back.

mod ahead;
mod sole;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use cranny_format::{
    Hash, Name, StoreId,
    bundle::BUNDLE_SHIFT,
    content_only::Size,
    document::BlobId,
    encode,
    epoch::{EpochId, Stratum},
    layout::{Layout, Scheme},
    manifest::{Fact, JOB_PIECES, Job, Vector},
};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use self::ahead::Ahead;
use super::assignment::owner;
use crate::{
    Error, Event, Result, Safeguard, Space, Traffic,
    blobs::{Deposit, Ground, LOOKS, Piece, Recipes, UNSERVED, Warrant},
    content::{Window, offload},
    reach::{Object, leeway::Leeway},
    state::{
        State,
        jobs::JobState,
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

/// A mover looks at so many versions for files to rebuild from, and at one more for each so many bytes
/// that it would otherwise download.
const VERSIONS_SEARCHED: usize = 100_000;
const BYTES_PER_VERSION: u64 = 256;

const KEYS_CHANGED: Error = Error::Waiting("the keys changed during a move");

/// One object to clear.
#[derive(Clone)]
enum Task {
    Blob(Arc<UploadRow>, BlobId),
    Control(Name, Arc<Stratum>),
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
    /// The blobs that were not found, and so were left alone.
    missing: Vec<Task>,
}

/// What became of an object that was to be cleared.
enum Cleared {
    Gone(Deleted),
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
    pass: Pass,
    /// For each size of blob, the one store that stays, if others are left.
    last_stores: BTreeMap<Size, StoreId>,
    recipes: Recipes,
    ahead: Arc<Ahead>,
    window: Window,
    leeway: Arc<Leeway>,
    /// For the blobs whose new copies did not show at once. They do not queue behind all the others.
    second_looks: Leeway,
    slots: Semaphore,
    /// The pieces of which some blob may have been made from local files.
    rebuilt: Mutex<BTreeSet<u16>>,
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
        // If the closing is this device's own, the logs must not go before the stores have it.
        trace::step(self.me, "pieces begun");
        if job.moves && job.helpers.len() > 1 {
            self.reach.rare("a move was shared");
        }
        self.require_heirs()?;
        self.flush().await?;
        self.release_ripe_deposits().await?;
        self.secure_first_copies(job, |blob| pieces.contains(&piece_of(blob))).await?;
        let mut tasks = self.tasks(job, pieces)?;
        let per_piece = tasks.values().map(Vec::len).sum::<usize>() / pieces.len();
        let recipes = self.recipes_for(job, pieces, &tasks).await?;
        let covered = (0..).zip(pieces).take_while(|(turn, _)| recipes.covers(*turn));
        let queue: Vec<_> = covered.filter_map(|(_, piece)| tasks.remove_entry(piece)).collect();
        let count = queue.len();
        let workers = usize::from(JOB_PIECES).div_ceil(count.max(1)).min(job.helpers.len());
        let leeway =
            ahead.take_leeway().unwrap_or_else(|| Leeway::new(workers, &self.reach).into());
        let round = &Round::new(self, job, recipes, (Pass::First, leeway), ahead);

        let cleared = stream::iter(queue)
            .map(|(piece, tasks)| async move { (piece, round.try_all(piece, tasks).await) });
        let at_once = (2 * OBJECTS_AT_ONCE / per_piece.max(1)).max(2);
        let mut swept = Vec::new();
        let confirmed = cleared.buffer_unordered(at_once).boxed().map(|(piece, deleted)| {
            swept.extend(deleted.is_ok().then_some(piece));
            let all = (swept.len() == count).then(|| std::mem::take(&mut swept));
            async move {
                let told = self.report_swept(&round.job, all);
                let confirmed = tokio::join!(biased; round.confirm(piece, deleted), told).0;
                confirmed.map(|()| finished.lock().push(piece))
            }
        });
        let results: Vec<_> = confirmed.buffer_unordered(JOB_PIECES.into()).boxed().collect().await;
        results.into_iter().collect()
    }

    /// Tells the job's admin that these pieces are deleted. If that fails, the markers only go later.
    async fn report_swept(&self, job: &Job, pieces: Option<Vec<u16>>) {
        let Some(pieces) = pieces.filter(|_| job.moves) else { return };
        trace::step(self.me, "pieces deleted");
        if self.with(|state| progress(state, job).is_some_and(|it| it.is_planned_by(self.me))) {
            self.state.lock().jobs.note_swept(job.below, self.me, &pieces);
            self.reach.wake_duties();
        } else {
            let _ = self.publish(vec![Fact::Swept(job.below, pieces)]).await;
        }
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
        for stratum in job.from.iter().map(|epoch| self.stratum(*epoch)) {
            let mut names = self.unarchived_log_names(&stratum)?;
            names.extend(stratum.key.commits().map(|it| it.name).into_iter().filter(|_| job.moves));
            for name in names {
                add(piece_of(&name), Task::Control(name, stratum.clone()));
            }
        }
        // A stolen admin can say that a blob was freed long ago.
        let doubts_all = self.with(|state| state.follows_an_admin(job));
        for row in uploads::stored(&self.db).take_while(|_| job.moves) {
            let row = Arc::new(row?);
            self.with(|state| {
                if job.from.iter().any(|epoch| state.may_have_tried(&row, *epoch)) {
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
        (pass, leeway): (Pass, Arc<Leeway>),
        ahead: Arc<Ahead>,
    ) -> Arc<Self> {
        Arc::new(Self {
            space: space.clone(),
            job: job.clone(),
            pass,
            last_stores: space.last_stores_of(job),
            recipes,
            ahead,
            window: space.freight.budget.for_move(),
            leeway,
            second_looks: Leeway::new(job.helpers.len(), &space.reach),
            slots: Semaphore::new(OBJECTS_AT_ONCE),
            rebuilt: Mutex::default(),
        })
    }

    /// Waits for room in the leeway for an object of this size.
    async fn admit(&self, size: u64) -> SemaphorePermit<'_> {
        let copies = COPIES.min(self.space.top().stratum.stores.len() as u64);
        self.leeway.admit(&self.space.reach, COPIES, copies * size).await
    }

    /// Whether another helper has reported this piece finished.
    fn is_finished(&self, piece: u16) -> bool {
        let has = |job: &JobState| self.pass == Pass::First && job.finished.contains(&piece);
        self.space.with(|state| progress(state, &self.job).is_some_and(has))
    }

    /// Clears each object once. One that fails does not stop the others.
    async fn try_all(self: &Arc<Self>, piece: u16, tasks: Vec<Task>) -> Result<Tried> {
        let work = tasks.into_iter().map(|task| async move {
            self.clear_patiently(piece, &task).await.map(|deleted| deleted.ok_or(task))
        });
        let mut tried = Tried::default();
        for result in concurrently(OBJECTS_AT_ONCE, work).boxed().await {
            match result? {
                Ok(deleted) => tried.deleted.extend(deleted),
                Err(task) => tried.missing.push(task),
            }
        }
        Ok(tried)
    }

    /// Clears an object, unless it is missing. It has no turn while it waits for a new copy to show.
    #[boxed]
    async fn clear_patiently(self: &Arc<Self>, piece: u16, task: &Task) -> Result<Option<Deleted>> {
        let space = &self.space;
        // Most stores are far quicker than their bounds.
        let (mut parts, mut copied_at) = ([16, 8, 4, 2, 1].into_iter(), None);
        loop {
            let turn = match copied_at {
                None => (self.slots.acquire().await.ok(), self.admit(task.size()).await),
                Some(_) => (None, self.second_looks.admit(&space.reach, COPIES, task.size()).await),
            };
            let cleared =
                space.reach.apart(self.clone().clear(piece, task.clone(), copied_at.is_some()));
            let blob = match cleared.await? {
                Cleared::Gone(deleted) => return Ok(Some(deleted)),
                Cleared::Missing => return Ok(None),
                Cleared::Unseen(blob) => blob,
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
            Task::Control(name, stratum) => {
                let homes = space.reach.existing(&stratum.homes);
                let erasures = homes.iter().map(|it| space.reach.erase(*it, *name, Traffic::Move));
                futures::future::join_all(erasures).await.into_iter().collect::<Result<()>>()?;
                return Ok(Cleared::Gone(homes.iter().map(|it| (*it, (*name).into())).collect()));
            }
        };
        // A bundle has come since it was listed, so its names are a batch's.
        if row.slot.is_some() {
            return Ok(Cleared::Gone(Deleted::new()));
        }
        let (old, ground) = (self.old_pieces(&row, blob), Ground::Moved(&self.job));
        let gone = || Ok(Cleared::Gone(objects(&old)));
        let mut from = self.job.from.clone();
        space.with(|state| from.retain(|epoch| state.may_hold(&row, *epoch)));
        if !row.is_wanted(blob.index) || from.is_empty() {
            if self.is_finished(piece) {
                return Ok(Cleared::Gone(Deleted::new()));
            }
            return space.dispose(old.clone(), ground).await.and_then(|()| gone());
        }
        let may_be_copied = !is_copied && (self.pass == Pass::Last || self.ahead.take(blob));
        if may_be_copied {
            self.rebuilt.lock().insert(piece);
            if self.retire(&old).await? {
                return gone();
            }
        }
        let is_copied = is_copied || self.move_blob(piece, &row, blob, &from).await?;
        if self.is_finished(piece) || !space.keeps(Safeguard::MoverDeletes) {
            Ok(Cleared::Gone(Deleted::new()))
        } else if !is_copied && row.complete.is_none() {
            Ok(Cleared::Missing)
        } else if !is_copied && old.is_empty() {
            let stays = space.stays_common(&row, blob, &self.job.from).await?;
            if stays { gone() } else { Ok(Cleared::Missing) }
        } else if self.retire(&old).await? {
            gone()
        } else {
            Ok(if is_copied { Cleared::Unseen(blob) } else { Cleared::Missing })
        }
    }

    /// Deletes a blob's old pieces, and says whether it has a new copy that allows that.
    async fn retire(&self, old: &[Piece]) -> Result<bool> {
        self.space.confirm_own_epoch().await?;
        self.space.retire(old.to_vec(), Ground::Moved(&self.job)).await
    }

    /// Wherever a blob may lie in the job's epochs.
    fn all_pieces(&self, row: &UploadRow, blob: BlobId) -> Vec<Piece> {
        let (space, mut pieces) = (&self.space, Vec::new());
        for &epoch in &self.job.from {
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
    async fn settle(self: &Arc<Self>, piece: u16, missing: Vec<Task>) -> Result<Deleted> {
        if missing.is_empty() {
            return Ok(Deleted::new());
        }
        let (space, deleted) = (&self.space, &Mutex::new(Deleted::new()));
        let is_finished = |it: &Task| matches!(it, Task::Blob(row, _) if row.complete.is_some());
        let (mut missing, reserved): (Vec<_>, Vec<_>) = missing.into_iter().partition(is_finished);
        missing.extend(self.used(reserved).await?);
        let look = |tasks| async move {
            // An earlier run may have left the only copy on this disk.
            space.release_ripe_deposits().await?;
            let tried = self.try_all(piece, tasks).await?;
            deleted.lock().extend(tried.deleted);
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
        deleted.lock().extend(objects(&pieces));
        space.dispose(pieces, Ground::Moved(&self.job)).await?;
        Ok(std::mem::take(&mut *deleted.lock()))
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
            for _ in 1..LOOKS {
                if space.shows_any(&self.all_pieces(row, *blob)).await? {
                    return Ok(Some(task));
                }
            }
            Ok(None)
        });
        Ok(try_concurrently(OBJECTS_AT_ONCE, looks).boxed().await?.into_iter().flatten().collect())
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
        let (size, kind) = (row.blob_size(blob.index).unwrap_or(0), Size::of(row.id));
        let stores = space.top().stratum.stores_for(kind).len();
        let scheme = Scheme::of(stores, blob.upload.shift);
        let up = size * scheme.kept.min(stores) as u64 / scheme.needed as u64;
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
        self.put_above(from, blob, plain).await?;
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

    /// Whether another helper has copied a blob, and has yet to delete it.
    async fn has_every_new_piece(&self, row: &UploadRow, blob: BlobId) -> Result<bool> {
        let layout = Arc::new(Layout::new(&self.space.top().stratum, blob));
        let found = self.space.holdings(&layout, row, blob).await?;
        Ok(found.plain.is_some() && found.bad.is_empty() && found.unchecked == 0)
    }

    /// Puts a blob under the newest epoch, and again under the next if that comes meanwhile.
    async fn put_above(&self, from: &[EpochId], blob: BlobId, mut plain: Bytes) -> Result<()> {
        let space = &self.space;
        loop {
            let lease = space.hold_epoch_to_copy(from.last().copied()).await?;
            let target = &lease.epoch.stratum;
            let above = space.with(|state| state.epochs.ancestors(target.id));
            if !target.receives_moves || !from.iter().all(|epoch| above.contains(epoch)) {
                return Err(KEYS_CHANGED);
            }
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
        let read_back = |deleted: Deleted| async move {
            if !deleted.is_empty() {
                space.wait_out_staleness(job).await;
                let release = async {
                    match self.pass {
                        Pass::First => space.release_ripe_deposits().await,
                        Pass::Ahead | Pass::Last => Ok(()),
                    }
                };
                let gone = space.confirm_moved(deleted, &self.leeway, job);
                let (released, gone) = tokio::join!(biased; release, gone);
                released.and(gone)?;
            }
            Ok::<_, Error>(())
        };
        let confirmed = async {
            let Tried { deleted, missing } = tried?;
            let rest = async { read_back(self.settle(piece, missing).boxed().await?).await };
            let (first, rest) = tokio::join!(biased; read_back(deleted), rest);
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
