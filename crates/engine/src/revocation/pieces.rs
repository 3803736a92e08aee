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
use super::leeway::Leeway;
use crate::{
    Error, Event, Result, Safeguard, Space, Traffic,
    blobs::{LOOKS, Recipes, Sealed, Site, Warrant},
    content::{Window, offload},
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

type Deleted = Vec<Site>;

/// What one try at some tasks came to.
#[derive(Default)]
struct Tried {
    deleted: Deleted,
    /// The blobs that were not found, and so were left alone.
    missing: Vec<Task>,
    /// On a sole store, the blobs that were deleted.
    cleared: Vec<Task>,
}

/// What became of a blob that was to be moved.
enum Moved {
    Unread,
    Copied,
    /// Its old copies are deleted too.
    Replaced(Deleted),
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
    slots: Semaphore,
    /// The pieces of which some blob may have been made from local files.
    rebuilt: Mutex<BTreeSet<u16>>,
}

pub(super) fn piece_of(key: &impl serde::Serialize) -> u16 {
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
        self.flush().await?;
        self.release_deposits().await?;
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

    /// [`Self::log_names`], less those of a [batch](super::batches).
    pub(super) fn unarchived_log_names(&self, stratum: &Stratum) -> Result<Vec<Name>> {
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
        let (reach, mut sole) = (&self.space.reach, Size::ALL.to_vec());
        sole.retain(|size| self.space.sole_store_for(*size).is_some());
        let work = tasks.into_iter().map(|task| async move {
            let _slot = self.slots.acquire().await;
            let _room = self.admit(task.size()).await;
            Ok((reach.apart(self.clone().clear(piece, task.clone())).await?, task))
        });
        let (mut tried, results) = (Tried::default(), concurrently(OBJECTS_AT_ONCE, work));
        for result in results.boxed().await {
            match (result as Result<_>)? {
                (Some(deleted), task) => {
                    tried.deleted.extend(deleted);
                    let is_blob = matches!(task, Task::Blob(..));
                    tried.cleared.extend((is_blob && sole.contains(&task.kind())).then_some(task));
                }
                (None, task) => tried.missing.push(task),
            }
        }
        Ok(tried)
    }

    /// Deletes an object, unless it is a kept blob of which no copy was seen to stay (I6).
    async fn clear(self: Arc<Self>, piece: u16, task: Task) -> Result<Option<Deleted>> {
        if let Task::Blob(row, blob) = &task {
            let (space, mut from) = (&self.space, self.job.from.clone());
            space.with(|state| from.retain(|epoch| state.may_hold(row, *epoch)));
            let is_due = row.is_wanted(blob.index) && !from.is_empty();
            if let Some(&stays) =
                self.last_stores.get(&task.kind()).filter(|_| is_due && self.pass == Pass::Last)
            {
                space.spend_on_move(task.size()).await;
                if let Some(deleted) = self.replace_moved(stays, row, *blob).await? {
                    return Ok(Some(deleted));
                }
            }
            let stays = !is_due
                || match self.move_blob(piece, row, *blob, &from).await? {
                    Moved::Replaced(deleted) => return Ok(Some(deleted)),
                    Moved::Copied => true,
                    Moved::Unread if row.complete.is_none() => false,
                    Moved::Unread => {
                        match space.sole_store_for(task.kind()).filter(|_| !self.is_finished(piece))
                        {
                            Some(store) => return self.replace_moved(store, row, *blob).await,
                            None => space.stays_common(row, *blob, &self.job.from).await?,
                        }
                    }
                };
            if self.is_finished(piece) {
                return Ok(Some(Deleted::new()));
            } else if !stays {
                return Ok(None);
            }
        }
        self.erase(&task).await.map(Some)
    }

    async fn erase(&self, task: &Task) -> Result<Deleted> {
        let mut sites = self.sites(task);
        if let Some(&stays) =
            self.last_stores.get(&task.kind()).filter(|_| self.pass == Pass::First)
        {
            sites.iter_mut().for_each(|sites| sites.retain(|(store, _)| *store == stays));
        }
        let (reach, mut deleted) = (&self.space.reach, Deleted::new());
        for sites in sites {
            let deletions = sites.iter().map(|(at, name)| reach.erase(*at, *name, Traffic::Move));
            futures::future::join_all(deletions).await.into_iter().collect::<Result<()>>()?;
            deleted.extend(sites);
        }
        Ok(deleted)
    }

    /// Where an object may lie, by epoch.
    fn sites(&self, task: &Task) -> Vec<Vec<Site>> {
        let space = &self.space;
        let places = match task {
            Task::Control(name, stratum) => vec![(*name, space.reach.existing(&stratum.homes))],
            Task::Blob(row, blob) => {
                let mut tried = self.job.from.clone();
                space.with(|state| tried.retain(|epoch| state.may_have_tried(row, *epoch)));
                tried.into_iter().map(|epoch| self.old_sites(epoch, *blob)).collect()
            }
        };
        let spread = |(name, stores): (Name, Vec<_>)| stores.iter().map(|it| (*it, name)).collect();
        places.into_iter().map(spread).collect()
    }

    /// Looks again for the blobs that were not found, and deletes them once they are moved or lost.
    async fn settle(self: &Arc<Self>, piece: u16, missing: Vec<Task>) -> Result<Tried> {
        if missing.is_empty() {
            return Ok(Tried::default());
        }
        let (space, all) = (&self.space, &Mutex::new(Tried::default()));
        let is_finished = |it: &Task| matches!(it, Task::Blob(row, _) if row.complete.is_some());
        let (mut missing, reserved): (Vec<_>, Vec<_>) = missing.into_iter().partition(is_finished);
        missing.extend(self.clear_unused(reserved).await?);
        let look = |tasks| async move {
            let tried = self.try_all(piece, tasks).await?;
            let mut all = all.lock();
            all.deleted.extend(tried.deleted);
            all.cleared.extend(tried.cleared);
            Ok(tried.missing)
        };
        let lost = space.insist(missing, &space.stores_of(self.job.from.clone()), look).await?;
        space.note_lost(lost.iter().filter_map(|task| match task {
            Task::Blob(row, blob) => row.complete.as_ref().map(|_| *blob),
            Task::Control(..) => None,
        }))?;
        let erasures = lost.iter().map(|task| async move {
            let _room = self.leeway.admit(&space.reach, COPIES, 0).await;
            space.reach.rare("a move found a blob lost");
            self.erase(task).await
        });
        let erased = try_concurrently(OBJECTS_AT_ONCE, erasures).boxed().await?;
        let mut all = std::mem::take(&mut *all.lock());
        all.deleted.extend(erased.concat());
        Ok(all)
    }

    /// Deletes the reserved names under which no store has served anything for S, which needs no
    /// reading back. Returns the others.
    async fn clear_unused(&self, reserved: Vec<Task>) -> Result<Vec<Task>> {
        let space = &self.space;
        if !reserved.is_empty() {
            space.wait_out_staleness(&self.job).await;
        }
        let looks = reserved.into_iter().map(|task| async move {
            let _slot = self.slots.acquire().await;
            let _room = self.leeway.admit(&space.reach, COPIES, 0).await;
            for _ in 1..LOOKS {
                if space.shows_any(&self.sites(&task).concat()).await? {
                    return Ok(Some(task));
                }
            }
            self.erase(&task).await.map(|_| None)
        });
        Ok(try_concurrently(OBJECTS_AT_ONCE, looks).boxed().await?.into_iter().flatten().collect())
    }

    fn old_sites(&self, epoch: EpochId, blob: BlobId) -> (Name, Vec<StoreId>) {
        let mut layout = Layout::new(&self.space.stratum(epoch), blob);
        if !self.space.keeps(Safeguard::DeleteSpares) {
            layout.stores.truncate(layout.scheme.kept);
        }
        (layout.name(), self.space.reach.existing(&layout.stores))
    }

    /// Copies a blob to the newest epoch.
    #[boxed]
    async fn move_blob(
        &self,
        piece: u16,
        row: &Arc<UploadRow>,
        blob: BlobId,
        from: &[EpochId],
    ) -> Result<Moved> {
        let space = &self.space;
        if let Some(_deposit) = self.ahead.take(space, blob) {
            self.rebuilt.lock().insert(piece);
            return self.erase(&Task::Blob(row.clone(), blob)).await.map(Moved::Replaced);
        }
        let (size, kind) = (row.blob_size(blob.index).unwrap_or(0), Size::of(row.id));
        let stores = space.top().stratum.stores_for(kind).len();
        let scheme = Scheme::of(stores, blob.upload.shift);
        let up = size * scheme.kept.min(stores) as u64 / scheme.needed as u64;
        let down = if self.recipes.knows(blob) { 0 } else { size };
        // The limit is waited for first, so that a slow move holds no memory that saves could use.
        space.spend_on_move(up + down).await;
        let room = self.window.admit_blob(blob).await;
        if self.is_finished(piece) {
            space.refund_move(up + down);
            return Ok(Moved::Copied);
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
                        return nothing.map(|_| Moved::Unread);
                    }
                }
            }
        };
        let moved = plain.len() as u64;
        let sole = space.sole_store_for(kind);
        let (name, sealed) = self.put_above(from, blob, plain).await?;
        if is_local {
            self.rebuilt.lock().insert(piece);
        }
        space.reach.emit(Event::Transferred { up: 0, down: 0, moved });
        space.note_found(blob)?;
        let Some(store) = sole.or(space.sole_store_for(kind)).filter(|_| !self.is_finished(piece))
        else {
            if self.pass == Pass::Ahead {
                self.ahead.note(space, blob, None);
            }
            return Ok(Moved::Copied);
        };
        let plain = offload(&space.runtime(), move || sealed.reopen()).await?;
        let deposit = space.deposit(blob, (store, name), plain).await?;
        drop(room);
        if self.pass == Pass::Ahead {
            self.ahead.note(space, blob, Some(deposit));
            return Ok(Moved::Copied);
        }
        self.erase(&Task::Blob(row.clone(), blob)).await.map(Moved::Replaced)
    }

    /// Puts a blob under the newest epoch, and again under the next if that comes meanwhile.
    async fn put_above(
        &self,
        from: &[EpochId],
        blob: BlobId,
        mut plain: Bytes,
    ) -> Result<(Name, Sealed)> {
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
                Ok(true) => return Ok((Layout::new(target, blob).name(), sealed)),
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
        let read_back = |Tried { deleted, cleared, .. }| async move {
            if !deleted.is_empty() {
                space.wait_out_staleness(job).await;
                // What is back on a sole store may be from a backup, and so the only copy.
                let release = async {
                    match self.pass {
                        Pass::First => space.release_ripe_deposits().await,
                        Pass::Ahead | Pass::Last => Ok(()),
                    }
                };
                let move_again = self.try_all(piece, cleared).map(|tried| tried.map(drop));
                let gone = space.confirm_moved(deleted, &self.leeway, move_again.boxed());
                let (released, gone) = tokio::join!(biased; release, gone);
                released.and(gone)?;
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
