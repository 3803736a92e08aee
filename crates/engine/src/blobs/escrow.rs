//! The blobs that a device keeps on its own disk while its requests could destroy their last copies (I6).
//!
//! Stores can go back to a backup, which lacks the new copy, and then carry out the deletion of the old
//! one. No look before the deletion shows that, and the mover may be dead by then. On some stores a put
//! can do the same harm to what another device has put. So a blob stays here until it is read whole from
//! the stores, S after the last such request, in a later run if need be. A deletion that got no answer may
//! land much later, so a blob of a sole store then stays for as long as a connection can hold that.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use cranny_format::{
    Name, StoreId, content_only::Size, decode, document::BlobId, encode, layout::BlobName,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{LOOKS, UNSERVED, is_remains};
use crate::{
    Batch, Overwrite, Result, Space,
    content::offload,
    tables::{self, Key, Table},
    tasks::{Signal, concurrently},
};

/// A move waits once this much is on the disk. It then carries this much in each S.
const DISK_BYTES_MAX: u64 = 1 << 30;
/// The same for memory, if the disk has no room for even one blob.
const MEMORY_BYTES_MAX: u64 = 32 << 20;
const LOOKS_AT_ONCE: usize = 128;
/// For how long a put that was given up, here or by another device, may go on spoiling its name.
const WATCH_TIME: Duration = Duration::from_secs(120);
/// The first pause of such a watch. Each further one is twice as long.
const WATCH_PAUSE: Duration = Duration::from_secs(2);
/// For how long a deletion that got no answer may still land. Linux retransmits for about 15 minutes.
const LATE_DELETION_TIME: Duration = Duration::from_secs(16 * 60);
/// A ripe blob is left to the work that deposited it for this long.
const NEGLECT_TIME: Duration = Duration::from_secs(10);

/// Begins the name of a file whose blob has been read from the stores since, and is only being watched.
const WATCHED: [u8; 8] = *b"watched:";

/// Whether a file among the [deposits](crate::Disk::deposits) may be the only copy of a blob.
pub fn may_be_last_copy(file: Name) -> bool {
    !is_remains(file) && !file.0.starts_with(&WATCHED)
}

/// What is kept.
#[derive(Default)]
pub(super) struct Escrow {
    ledger: Mutex<Ledger>,
    /// Counts the changes that a deposit may be waiting for.
    changes: Signal<u64>,
    /// Set once the files of earlier runs are in the ledger.
    listed: tokio::sync::OnceCell<()>,
    releasing: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Ledger {
    entries: BTreeMap<BlobId, Entry>,
    bytes: u64,
    room: Room,
    /// What an ample disk may hold beyond the usual.
    extra: u64,
}

/// What the disk has been found to take.
#[derive(Clone, Copy, Default, PartialEq)]
enum Room {
    #[default]
    Ample,
    Bytes(u64),
    Nothing,
}

#[derive(Clone, Default)]
struct Entry {
    /// Where it lies, once it has been written.
    kept: Option<Kept>,
    bytes: u64,
    /// How many [`Deposit`]s of it live, and how many were ever made.
    holders: usize,
    uses: u64,
    /// The names that were deleted on its strength.
    left: BTreeSet<BlobName>,
    /// From when a look at the stores counts, if it has no holder.
    ripe_at: Duration,
    /// When a put of it was last in doubt.
    doubted_at: Option<Duration>,
    /// Until when a deletion of it may land.
    threatened_until: Option<Duration>,
    /// Whether it has been read since its last use, and is only being watched.
    is_seen: bool,
}

#[derive(Clone)]
enum Kept {
    File(Name),
    Memory(Bytes),
}

#[derive(Serialize, Deserialize)]
struct Contents {
    blob: BlobId,
    /// Earlier releases look there before they put the blob again.
    copy: (StoreId, Name),
    plain: Bytes,
}

/// While this lives, its blob stays in escrow.
pub(crate) struct Deposit {
    space: Space,
    blob: BlobId,
    is_in_doubt: bool,
}

/// The row with the wall time until which a deletion of a blob may land.
fn threat_key(blob: BlobId) -> Key {
    Table::Precautions.key(("late deletion", blob.upload, u64::from(blob.index)))
}

impl Deposit {
    /// Notes that the insured put was acknowledged, and that no other device is likely to be making it.
    pub fn settle(mut self) {
        self.is_in_doubt = false;
    }

    /// Carries out the `deletions` of its blob. If a sole store may have left one unanswered, or they are
    /// given up, the blob is then watched.
    pub(super) async fn cover<T>(&self, deletions: impl Future<Output = Result<T>>) -> Result<T> {
        let Some(store) = self.space.sole_store_for(Size::of(self.blob.upload)) else {
            return deletions.await;
        };
        let (threat, before) = (Threat(self), self.space.reach.unanswered_deletions(store));
        let outcome = deletions.await;
        if self.space.reach.unanswered_deletions(store) == before {
            std::mem::forget(threat);
        }
        outcome
    }
}

/// Notes, as it is dropped, that a deletion may land late.
struct Threat<'a>(&'a Deposit);

impl Drop for Threat<'_> {
    fn drop(&mut self) {
        let Deposit { space, blob, .. } = self.0;
        // Without the row, a later run begins the watch anew.
        let _ = space.db.write(Batch::from([(threat_key(*blob).0, None)]), false);
        let until = space.end_of_threat(*blob).unwrap_or(space.now() + LATE_DELETION_TIME);
        space.freight.escrow.edit(|ledger| {
            let entry = ledger.entries.get_mut(blob).expect("a held entry stays");
            (entry.doubted_at, entry.threatened_until) = (Some(space.now()), Some(until));
        });
        space.reach.wake_duties();
    }
}

impl Drop for Deposit {
    fn drop(&mut self) {
        let (space, now) = (&self.space, self.space.now());
        let pause = if self.is_in_doubt { WATCH_PAUSE } else { Duration::ZERO };
        let ripe_at = now + pause + space.staleness_for(Size::of(self.blob.upload));
        space.freight.escrow.edit(|ledger| {
            let entry = ledger.entries.get_mut(&self.blob).expect("a held entry stays");
            entry.holders -= 1;
            entry.ripe_at = ripe_at.max(entry.ripe_at);
            entry.doubted_at = self.is_in_doubt.then_some(now).or(entry.doubted_at);
            if entry.kept.is_none() {
                ledger.remove(self.blob);
            }
        });
        if self.is_in_doubt {
            space.reach.wake_duties();
        }
    }
}

impl Escrow {
    fn edit<T>(&self, edit: impl FnOnce(&mut Ledger) -> T) -> T {
        let result = edit(&mut self.ledger.lock());
        self.changes.change(|count| *count += 1);
        result
    }

    /// The earliest and the latest of the times that `due` gives the entries with no holder.
    fn times(&self, due: impl Fn(&Entry) -> Option<Duration>) -> Option<(Duration, Duration)> {
        let ledger = self.ledger.lock();
        let times = ledger.entries.values().filter(|it| it.holders == 0).filter_map(due);
        times.map(|at| (at, at)).reduce(|all, at| (all.0.min(at.0), all.1.max(at.1)))
    }
}

impl Ledger {
    fn is_full(&self) -> bool {
        let most = match self.room {
            Room::Ample => DISK_BYTES_MAX + self.extra,
            Room::Bytes(most) => most,
            Room::Nothing => MEMORY_BYTES_MAX,
        };
        !self.entries.is_empty() && self.bytes >= most
    }

    /// Tells whether a watched blob must make room. Those that a deletion threatens may keep half of it.
    fn must_yield(&self) -> impl Fn(&Entry) -> bool + use<> {
        let is_full = self.is_full();
        let threatened = self.entries.values().filter(|it| it.threatened_until.is_some());
        let spares = is_full && 2 * threatened.map(|it| it.bytes).sum::<u64>() < self.bytes;
        move |entry| is_full && !(spares && entry.threatened_until.is_some())
    }

    /// Adds a holder to a blob's entry, and says whether it is kept already. `None` means to wait.
    fn hold(&mut self, blob: BlobId, bytes: u64, left: &BTreeSet<BlobName>) -> Option<bool> {
        match self.entries.get(&blob) {
            Some(entry) => _ = entry.kept.as_ref()?,
            None if self.is_full() => return None,
            None => self.bytes += bytes,
        }
        let entry = self.entries.entry(blob).or_insert(Entry { bytes, ..Entry::default() });
        if std::mem::take(&mut entry.is_seen) {
            entry.ripe_at = Duration::ZERO;
        }
        (entry.holders, entry.uses) = (entry.holders + 1, entry.uses + 1);
        entry.left.extend(left.iter().filter(|name| name.blob == blob));
        Some(
            entry
                .kept
                .as_ref()
                .is_some_and(|it| !matches!(it, Kept::File(file) if !may_be_last_copy(*file))),
        )
    }

    fn remove(&mut self, blob: BlobId) {
        self.bytes -= self.entries.remove(&blob).map_or(0, |entry| entry.bytes);
    }

    /// Notes that the disk has refused a blob, and says whether it may take it once others have gone.
    fn shrink(&mut self, refused: BlobId) -> bool {
        let others = self.entries.iter().filter(|(blob, _)| **blob != refused).map(|(_, it)| it);
        let mut others = others.filter(|it| !matches!(it.kept, Some(Kept::Memory(_)))).peekable();
        let has_others = others.peek().is_some();
        self.room = Room::Bytes(others.filter(|it| it.kept.is_some()).map(|it| it.bytes).sum());
        has_others
    }
}

impl Space {
    /// Keeps a blob while its copies under the names that it has `left` are deleted.
    #[boxed]
    pub(super) async fn deposit(
        &self,
        blob: BlobId,
        plain: Bytes,
        left: BTreeSet<BlobName>,
    ) -> Result<Deposit> {
        self.list_deposits().await?;
        let escrow = &self.freight.escrow;
        loop {
            let changes = escrow.changes.get();
            let is_kept = escrow.ledger.lock().hold(blob, plain.len() as u64, &left);
            let Some(is_kept) = is_kept else {
                self.wait_for_escrow(changes).await?;
                continue;
            };
            let deposit = Deposit { space: self.clone(), blob, is_in_doubt: false };
            if is_kept {
                return Ok(deposit);
            }
            // A caller that gives up must not leave a file of which the ledger does not know.
            let (space, plain, (sender, receiver)) =
                (self.clone(), plain.clone(), tokio::sync::oneshot::channel());
            self.reach.spawn(async move {
                let is_kept = space.keep(blob, plain).await;
                let _ = sender.send(is_kept.map(|is_kept| is_kept.then_some(deposit)));
            });
            if let Some(deposit) = receiver.await.map_err(|_| self.reach.why_stopped())?? {
                return Ok(deposit);
            }
        }
    }

    /// Lets the escrow hold this much more than usual, in place of the last such allowance.
    pub(crate) fn widen_escrow(&self, extra: u64) {
        self.freight.escrow.edit(|ledger| ledger.extra = extra);
    }

    pub(super) async fn is_escrow_empty(&self) -> Result<bool> {
        self.list_deposits().await?;
        Ok(self.freight.escrow.ledger.lock().entries.is_empty())
    }

    /// Keeps a blob while it is put again, if a put that fails or is overtaken can destroy the copy that
    /// another device has made. Unless the result is [settled](Deposit::settle), the blob is then watched.
    #[boxed]
    pub(crate) async fn insure_put(&self, blob: BlobId, plain: &Bytes) -> Result<Option<Deposit>> {
        let stores = self.top().stratum.stores_for(Size::of(blob.upload));
        if stores.iter().all(|store| self.reach.overwrite(*store) == Overwrite::Whole) {
            return Ok(None);
        }
        let mut deposit = self.deposit(blob, plain.clone(), BTreeSet::new()).await?;
        deposit.is_in_doubt = true;
        Ok(Some(deposit))
    }

    /// Stores the blob of a new entry, or of one that was only watched. Returns false if there may be room for it later.
    async fn keep(&self, blob: BlobId, plain: Bytes) -> Result<bool> {
        let (escrow, file) = (&self.freight.escrow, Name::random(&mut self.rng()));
        // Memory fails only if every store goes back and this run ends. For one store that is too likely.
        let needs_disk = self.sole_store_for(Size::of(blob.upload)).is_some();
        let mut kept = Kept::Memory(plain.clone());
        if needs_disk || escrow.ledger.lock().room != Room::Nothing {
            let contents = Contents { blob, copy: Default::default(), plain };
            match self.write_to_escrow(file, blob, contents).await {
                Ok(()) => kept = Kept::File(file),
                Err(_) if escrow.ledger.lock().entries[&blob].kept.is_some() => return Ok(true),
                Err(_) if escrow.ledger.lock().shrink(blob) => return Ok(false),
                Err(error) if needs_disk => return Err(error),
                Err(_) => escrow.ledger.lock().room = Room::Nothing,
            }
        }
        let replaced = escrow.edit(|ledger| ledger.entries.get_mut(&blob)?.kept.replace(kept));
        if let Some(Kept::File(watched)) = replaced {
            self.remove_from_escrow(watched).await?;
        }
        Ok(true)
    }

    /// Releases what is ripe in a full escrow, or waits for that or for another change.
    async fn wait_for_escrow(&self, changes: u64) -> Result<()> {
        let escrow = &self.freight.escrow;
        let is_full = escrow.ledger.lock().is_full();
        let must_yield = escrow.ledger.lock().must_yield();
        let due = |it: &Entry| match it.is_seen {
            true => must_yield(it).then_some(Duration::ZERO),
            false => Some(it.ripe_at),
        };
        match is_full.then(|| escrow.times(due)).flatten() {
            Some((first, _)) => self.clock().sleep_until(first).await,
            None => return Ok(_ = escrow.changes.wait_for(|now| *now != changes).await),
        }
        self.release_ripe_deposits().await
    }

    /// Releases what an interrupted move has left. A move that leaves other stores keeps all that it has
    /// room for until its end, since a backup of the last store may have no copy at all.
    #[boxed]
    pub(crate) async fn release_left_deposits(&self) -> Result<()> {
        if self.is_narrowing() { Ok(()) } else { self.release_deposits().await }
    }

    /// The only store for content only, if the escrow has blobs and all are only being watched.
    pub(crate) fn watched_drive(&self) -> Result<Option<StoreId>> {
        let Some(drive) = self.sole_drive() else { return Ok(None) };
        let mut files = self.reach.env.disk.deposits()?;
        files.retain(|file| !is_remains(*file));
        Ok((!files.is_empty() && !files.into_iter().any(may_be_last_copy)).then_some(drive))
    }

    /// Looks at the blobs that are watched, or whose work has failed. Returns the time until the next is due.
    #[boxed]
    pub(crate) async fn tend_escrow(&self) -> Option<Duration> {
        let due = |it: &Entry| {
            Some(it.ripe_at + if it.doubted_at.is_some() { Duration::ZERO } else { NEGLECT_TIME })
        };
        let escrow = &self.freight.escrow;
        while !escrow.ledger.lock().entries.is_empty() && !self.is_narrowing() {
            let wait = escrow.times(due).map_or(NEGLECT_TIME, |it| it.0.saturating_sub(self.now()));
            if !wait.is_zero() {
                return Some(wait);
            } else if self.release_ripe_deposits().await.is_err() {
                self.clock().sleep(NEGLECT_TIME).await;
            }
        }
        // A disk that fails is reported by the next write that has a caller.
        let _ = self.end_move_tokens().await;
        None
    }

    fn is_narrowing(&self) -> bool {
        self.with(|state| Size::ALL.iter().any(|it| state.is_narrowing_for(*it)))
    }

    /// Releases every blob whose deletion is over, which can take S.
    #[boxed]
    pub(crate) async fn release_deposits(&self) -> Result<()> {
        self.list_deposits().await?;
        let escrow = &self.freight.escrow;
        escrow.ledger.lock().room = Room::Ample;
        let Some((_, last)) = escrow.times(|it| (!it.is_seen).then_some(it.ripe_at)) else {
            return Ok(());
        };
        self.clock().sleep_until(last).await;
        self.release_ripe_deposits().await
    }

    /// Releases those whose deletion has been over for S.
    #[boxed]
    pub(crate) async fn release_ripe_deposits(&self) -> Result<()> {
        self.list_deposits().await?;
        let (escrow, asked_at) = (&self.freight.escrow, self.now());
        let ripe_by = |moment| {
            let ledger = escrow.ledger.lock();
            let must_yield = ledger.must_yield();
            let is_ripe = |it: &Entry| it.ripe_at <= moment || it.is_seen && must_yield(it);
            let ripe = ledger.entries.iter().filter(|(_, it)| it.holders == 0 && is_ripe(it));
            Vec::from_iter(ripe.map(|(blob, entry)| (*blob, entry.clone())))
        };
        let _alone = escrow.releasing.lock().await;
        if ripe_by(asked_at).is_empty() {
            return Ok(());
        }
        let must_yield = escrow.ledger.lock().must_yield();
        let releases = ripe_by(self.now()).into_iter().map(|(blob, it)| {
            let needs_room = must_yield(&it);
            self.release(blob, it, needs_room)
        });
        concurrently(LOOKS_AT_ONCE, releases).await.into_iter().collect()
    }

    /// Lets go of a blob once the stores have it. It goes on watching one unless the escrow `needs_room`.
    #[boxed]
    async fn release(&self, blob: BlobId, entry: Entry, needs_room: bool) -> Result<()> {
        let is_threatened = entry.threatened_until.is_some_and(|until| self.now() < until);
        self.see_stored(blob, &entry).await?;
        let (now, age) = (self.now(), entry.doubted_at.map(|at| self.now() - at));
        let next_look = |age: Duration| match entry.threatened_until.filter(|_| is_threatened) {
            Some(until) => until.min(now + age.max(WATCH_PAUSE)),
            None => now + age,
        };
        let is_over = self.freight.escrow.edit(|ledger| {
            let unused = ledger.entries.get_mut(&blob).filter(|it| it.uses == entry.uses);
            match (unused, age.filter(|age| (*age < WATCH_TIME || is_threatened) && !needs_room)) {
                (None, _) => {}
                (Some(it), Some(age)) => (it.is_seen, it.ripe_at) = (true, next_look(age)),
                (Some(_), None) => ledger.remove(blob),
            }
            !ledger.entries.contains_key(&blob)
        });
        match entry.kept {
            Some(Kept::File(file)) if is_over => self.remove_from_escrow(file).await?,
            Some(Kept::File(file))
                if entry.threatened_until.is_some() && may_be_last_copy(file) =>
            {
                self.file_as_watched(blob, file, entry.uses).await?;
            }
            _ => {}
        }
        if is_over && entry.threatened_until.is_some() {
            self.db.write(Batch::from([(threat_key(blob).0, None)]), false)?;
        }
        Ok(())
    }

    /// Gives a blob's file a name that keeps nobody from leaving the space. If the disk has no room for
    /// that, the watch ends.
    async fn file_as_watched(&self, blob: BlobId, file: Name, uses: u64) -> Result<()> {
        let Some(contents) = self.read_from_escrow::<Contents>(file).await? else { return Ok(()) };
        let mut watched = Name::random(&mut self.rng());
        watched.0[..WATCHED.len()].copy_from_slice(&WATCHED);
        let has_room = self.write_to_escrow(watched, blob, contents).await.is_ok();
        let is_unused = self.freight.escrow.edit(|ledger| {
            match ledger.entries.get_mut(&blob).filter(|it| it.uses == uses) {
                None => return false,
                Some(it) if has_room => it.kept = Some(Kept::File(watched)),
                Some(_) => ledger.remove(blob),
            }
            true
        });
        if is_unused && !has_room {
            self.db.write(Batch::from([(threat_key(blob).0, None)]), false)?;
        }
        self.remove_from_escrow(if is_unused { file } else { watched }).await
    }

    /// From when a look shows a deletion that has got no answer. The time runs from the first call, in any run.
    fn end_of_threat(&self, blob: BlobId) -> Result<Duration> {
        let whole = LATE_DELETION_TIME + self.staleness_for(Size::of(blob.upload));
        if let Some(end) = tables::get::<u64>(&*self.db, &threat_key(blob))? {
            return Ok(self.now() + whole.min(Duration::from_secs(end.saturating_sub(self.wall()))));
        }
        let end = encode(&(self.wall() + whole.as_secs()));
        self.db.write(Batch::from([(threat_key(blob).0, Some(end))]), false)?;
        Ok(self.now() + whole)
    }

    /// Reads a blob whole from the stores if it is still kept, and puts it again until that succeeds.
    async fn see_stored(&self, blob: BlobId, entry: &Entry) -> Result<()> {
        for _ in 0..LOOKS {
            let size = self.upload_row(blob.upload)?.blob_size(blob.index);
            self.spend_on_proof(size.unwrap_or(0)).await;
            let room = self.freight.releasing.admit_blob(blob).await;
            let row = self.upload_row(blob.upload)?;
            let (refuges, vaults) =
                self.with(|it| (it.refuges(&row, blob, &entry.left), it.kept_vaults()));
            // A lender has read it since.
            let is_anothers =
                row.vaulted().is_some_and(|(_, id)| vaults.iter().all(|it| it.id != id));
            if !row.is_kept(blob.index)
                || is_anothers && !self.may_have_gone_back().await?
                || self.read_any(refuges, &row, blob).await?.is_some()
            {
                return Ok(());
            }
            let plain = match entry.kept.clone() {
                Some(Kept::File(file)) => {
                    self.read_from_escrow::<Contents>(file).await?.map(|it| it.plain)
                }
                Some(Kept::Memory(plain)) => Some(plain),
                None => None,
            };
            // An unfinished upload may have been finished with other bytes.
            let is_true = |plain: &Bytes| {
                row.hash(blob.index).is_none_or(|it| self.content_key().hash(plain) == it)
            };
            let Some(plain) = plain.filter(is_true) else { return Ok(()) };
            self.reach.rare("a blob was put again from its mover's disk");
            self.place_anew(&row, blob, plain).await?;
            drop(room);
            self.clock().sleep_until(self.now() + self.time_to_show(blob)).await;
        }
        Err(UNSERVED)
    }

    /// Enters the files of earlier runs in the ledger, once.
    #[boxed]
    async fn list_deposits(&self) -> Result<()> {
        let escrow = &self.freight.escrow;
        let list = || async move {
            let (ripe_at, mut entries) =
                (self.now() + self.staleness_for(Size::Large), BTreeMap::new());
            for file in self.reach.env.disk.deposits()? {
                if is_remains(file) {
                    self.review_remains(file).await?;
                    continue;
                }
                match self.read_from_escrow(file).await? {
                    Some(Contents { blob, plain, .. }) if !entries.contains_key(&blob) => {
                        let (kept, bytes) = (Some(Kept::File(file)), plain.len() as u64);
                        // A watched one was read S after its deletion.
                        let ripe_at = if may_be_last_copy(file) { ripe_at } else { self.now() };
                        let mut entry = Entry { kept, bytes, ripe_at, ..Entry::default() };
                        // That run may have ended with a deletion on its way.
                        if self.sole_store_for(Size::of(blob.upload)).is_some() {
                            let until = self.end_of_threat(blob)?;
                            entry.doubted_at = Some(self.now()).filter(|now| *now < until);
                            entry.threatened_until = Some(until);
                        }
                        entries.insert(blob, entry);
                    }
                    // Nothing was deleted on the strength of a file that is not whole.
                    _ => self.remove_from_escrow(file).await?,
                }
            }
            let bytes = entries.values().map(|it| it.bytes).sum();
            *escrow.ledger.lock() = Ledger { entries, bytes, ..Ledger::default() };
            Ok(())
        };
        escrow.listed.get_or_try_init(list).await.copied()
    }

    /// Seals and writes a new file, or leaves none.
    pub(super) async fn write_to_escrow(
        &self,
        file: Name,
        blob: BlobId,
        contents: impl Serialize + Send + 'static,
    ) -> Result<()> {
        let (place, disk, mut rng) =
            (self.keys.deposit(file), self.reach.env.disk.clone(), self.rng());
        let room = self.freight.budget.admit_copy(blob).await;
        let sealed =
            offload(&self.runtime(), move || place.seal_bytes(&encode(&contents), &mut rng)).await;
        drop(room);
        let write = move || {
            disk.write_deposit(file, Some(&sealed))
                .inspect_err(|_| _ = disk.write_deposit(file, None))
        };
        Ok(offload(&self.runtime(), write).await?)
    }

    pub(super) async fn read_from_escrow<T: DeserializeOwned + Send + 'static>(
        &self,
        file: Name,
    ) -> Result<Option<T>> {
        let (place, disk) = (self.keys.deposit(file), self.reach.env.disk.clone());
        let open = move |sealed: Vec<u8>| decode(&place.open_bytes(sealed.into()).ok()?).ok();
        let read = move || disk.read_deposit(file).map(|sealed| sealed.and_then(open));
        Ok(offload(&self.runtime(), read).await?)
    }

    pub(super) async fn remove_from_escrow(&self, file: Name) -> Result<()> {
        let disk = self.reach.env.disk.clone();
        Ok(offload(&self.runtime(), move || disk.write_deposit(file, None)).await?)
    }
}
