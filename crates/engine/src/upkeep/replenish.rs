//! Making the copies that this device's saves still lack: those that a store missed while it was
//! out, and those that the stores have lost since. An admin does the same for what others save
//! during an outage, since they may be gone when it ends.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cranny_format::{
    StoreId, content_only::Size, document::BlobId, epoch::StoreState, manifest::Manifest,
};
use futures::FutureExt;

use crate::{
    Batch, Check, Error, Result, Space, StoreErrorKind, Traffic,
    leased::shortfalls::Shortfall,
    state::{State, chains::Verified, uploads::UploadRow},
    tables::{self, Table},
    tasks::{Next, concurrently, try_concurrently},
};

/// How often a store that is out is asked whether it is back.
const RETRY_PAUSE: Duration = Duration::from_secs(10);
/// How often content that no store has is looked for again. Another device may have put it back.
const LOST_PAUSE: Duration = Duration::from_secs(600);
/// Each look at lost content reads the whole catalogue. So for each so many lost versions, the next comes one pause later.
const LOST_VERSIONS_PER_PAUSE: usize = 1_000;
const OBJECTS_AT_ONCE: usize = 8;
/// A store that fails half of all requests at random passes this many trials once in 4,000 times.
const FAILURES_OF_BAD_COPY: usize = 6;

/// What became of a [`Shortfall`].
enum Outcome {
    /// It has every copy, or needs none from this device.
    Settled,
    /// A store is still out, or its upload or a move is under way.
    Later,
    Lost(BlobId),
}

/// The blobs that the last pass found lost, and when they are worth another.
#[derive(Default)]
pub(crate) struct LastLosses {
    blobs: BTreeSet<BlobId>,
    due: Duration,
}

impl Space {
    /// Has an admin answer for the copies of entries that it reads while a home store is out.
    pub(crate) fn stand_by(&self, entries: &[&Verified]) -> Result<()> {
        let homes = self.reach.existing(&self.top().stratum.homes);
        let out = homes.iter().filter(|home| self.reach.had_an_outage_lately(**home)).count();
        // Nothing is saved while more are out, so then it was this device.
        if out != 1 || !self.with(State::is_acting_admin) {
            return Ok(());
        }
        entries.iter().try_for_each(|it| self.answer_for(&it.manifest))
    }

    /// Has the copies of a manifest and of its content checked, whoever wrote it.
    pub(super) fn answer_for(&self, manifest: &Manifest) -> Result<()> {
        let Manifest { author, epoch, position, .. } = *manifest;
        self.doubt_uploads(manifest)?;
        self.note_shortfalls([Shortfall::EntryOf(author, epoch, position)])
    }

    /// Whether some of what this device has saved may have fewer copies than it should.
    pub(crate) fn has_shortfalls(&self) -> bool {
        tables::any(&*self.db, &Table::Shortfall.key(())) == Ok(true)
    }

    pub(super) fn has_shortfall(&self, object: Shortfall) -> Result<bool> {
        tables::any(&*self.db, &object.key())
    }

    /// Makes every missing copy whose store answers now. The rest wait for another call.
    #[boxed]
    pub async fn replenish(&self) -> Result<()> {
        self.replenish_once().await.map(drop)
    }

    #[boxed]
    pub(crate) async fn replenish_while_running(&self) -> Result<Next> {
        let is_due = || Ok::<_, Error>(self.has_shortfalls() || self.has_losses_to_share()?);
        while self.is_resident() && self.is_caught_up() && is_due()? {
            self.clock().sleep(RETRY_PAUSE).await;
            if let Some(rest) = self.rest_from_losses()? {
                return Ok(Next::After(rest));
            }
            if !self.replenish_once().await? && is_due()? {
                return Ok(Next::After(LOST_PAUSE));
            }
        }
        Ok(Next::Idle)
    }

    /// How long a pass can wait, if it would only look again for much that the last has found lost.
    fn rest_from_losses(&self) -> Result<Option<Duration>> {
        let Ok(last) = self.duties.replenishing.try_lock() else { return Ok(None) };
        let rest = last.due.saturating_sub(self.now());
        if rest.is_zero() || self.has_losses_to_share()? {
            return Ok(None);
        }
        let is_known = |it| matches!(it, Ok(Shortfall::Blob(blob)) if last.blobs.contains(&blob));
        Ok(tables::values(&self.db, Table::Shortfall.key(())).all(is_known).then_some(rest))
    }

    /// Has queued saves count as soon as their manifests are put. A save that asks by itself may be given up.
    #[boxed]
    pub(super) async fn vouch_while_running(&self) -> Result<Next> {
        self.vouch_for_queue().await.or_else(Error::unless_transient)?;
        Ok(if self.unseen()?.is_empty() { Next::Idle } else { Next::After(RETRY_PAUSE) })
    }

    /// Returns whether any copy is left that only has to wait.
    #[boxed]
    pub(crate) async fn replenish_once(&self) -> Result<bool> {
        // A second pass beside the first would ask for every object again.
        let mut last = self.duties.replenishing.lock().await;
        self.share_losses().await?;
        let read =
            || tables::values(&self.db, Table::Shortfall.key(())).collect::<Result<Vec<_>>>();
        // These add to the others.
        for shortfall in read()? {
            if let Shortfall::Store(store) = shortfall
                && self.refill_store(store).boxed().await.or_else(Error::unless_transient)?
            {
                self.note_last_copy(shortfall, true, true)?;
                self.reach.announce_change();
            }
        }
        let all = read()?;
        if all.is_empty() {
            return Ok(false);
        }
        let (began, sizes) = (self.now(), all.iter().map(Shortfall::size));
        let out = &self.stores_that_are_out(sizes.fold(Size::Small, Size::max)).await?;
        let work = all
            .iter()
            .map(|it| async move { Ok((it.key(), self.make_copies(*it, out, began).await?)) });
        let (mut batch, mut lost, mut waits) = (Batch::new(), BTreeSet::new(), false);
        for (key, outcome) in try_concurrently(OBJECTS_AT_ONCE, work).await? {
            match outcome {
                Outcome::Later => waits = true,
                Outcome::Settled => drop(batch.insert(key.0, None)),
                Outcome::Lost(blob) => {
                    batch.insert(key.0, None);
                    lost.insert(blob);
                }
            }
        }
        self.remake_blobs(&mut lost).await?;
        let mut is_needed = false;
        let damaged = self.note_damage(&lost)?;
        let pauses = u32::try_from(damaged.len() / LOST_VERSIONS_PER_PAUSE).unwrap_or(u32::MAX);
        let due = self.now() + RETRY_PAUSE.saturating_mul(pauses).min(LOST_PAUSE);
        *last = LastLosses { blobs: lost.clone(), due };
        for (_, version) in damaged {
            is_needed |= self.version_row(version)?.is_live();
        }
        for blob in lost {
            match is_needed {
                true => batch.remove(&Shortfall::Blob(blob).key().0),
                false => batch.insert(Shortfall::Blob(blob).key().0, None),
            };
        }
        if !batch.is_empty() {
            self.db.write(batch, true)?;
        }
        if !self.has_shortfalls() {
            self.reach.announce_change();
        }
        Ok(waits)
    }

    /// Asks the stores in use that take objects of up to this size.
    #[boxed]
    pub(super) async fn stores_that_are_out(&self, size: Size) -> Result<BTreeSet<StoreId>> {
        self.reach.hold_lease().await?;
        let mut stores = self.reach.existing(&self.top().stratum.stores);
        stores.retain(|store| size == Size::Large || !self.reach.is_content_only(*store));
        let looks =
            stores.iter().map(|it| async move { (!self.answers(*it).await).then_some(*it) });
        Ok(concurrently(stores.len().max(1), looks).await.into_iter().flatten().collect())
    }

    /// Whether a store that is not destroyed answers promptly.
    #[boxed]
    pub(crate) async fn answers(&self, store: StoreId) -> bool {
        let look = self.reach.holds(store, self.top().stratum.key.marker().name, Traffic::Control);
        if self.reach.spec(store).is_none_or(|spec| spec.state == StoreState::Destroyed) {
            return false;
        }
        let answer = self.clock().timeout(self.reach.lease_length(), look).await;
        let answers = matches!(answer, Some(Ok(_)));
        self.reach.excuse(store, !answers);
        answers
    }

    /// Whether a get failed for that object's sake, as on a bad sector: it fails `again` and again,
    /// while its store serves others in between.
    pub(crate) async fn is_fault_of_copy<T, F: Future<Output = Result<T>>>(
        &self,
        store: StoreId,
        mut error: Error,
        again: impl Fn() -> F,
    ) -> bool {
        for _ in 0..FAILURES_OF_BAD_COPY {
            let has_failed = matches!(&error, Error::Unavailable { cause, .. } if cause.kind == StoreErrorKind::Unreachable);
            if !has_failed || !self.answers(store).await {
                return false;
            }
            let Err(next) = again().await else { return false };
            error = next;
        }
        true
    }

    /// It allows for the copies that were made before it `began` to show.
    async fn make_copies(
        &self,
        shortfall: Shortfall,
        out: &BTreeSet<StoreId>,
        began: Duration,
    ) -> Result<Outcome> {
        let (top, visible) = (self.top(), began + self.staleness_for(shortfall.size()));
        let judge = |check: Check| match check.unchecked == 0 && check.repaired >= check.bad_copies
        {
            true => Outcome::Settled,
            false => Outcome::Later,
        };
        let copy_entry = async |author, epoch, position| {
            // A closing stands in for an older log.
            if epoch != top.id() {
                return Ok(Outcome::Settled);
            } else if top.stratum.homes.iter().any(|home| out.contains(home)) {
                return Ok(Outcome::Later);
            }
            self.clock().sleep_until(visible).await;
            if author == self.me && self.read_beneath((epoch, author), position).await.is_err() {
                return Ok(Outcome::Later);
            }
            Ok(judge(self.check_control(top.clone(), Some((author, position)), true).await?.0))
        };
        let blob = match shortfall {
            Shortfall::Blob(blob) => blob,
            Shortfall::Store(_) => return Ok(Outcome::Later),
            Shortfall::Entry(epoch, at) => return copy_entry(self.me, epoch, at).await,
            Shortfall::EntryOf(author, epoch, at) => return copy_entry(author, epoch, at).await,
        };
        let row = tables::get::<UploadRow>(&*self.db, &Table::Upload.key(blob.upload))?;
        let Some(row) = row.filter(|row| row.is_wanted(blob.index)) else {
            return Ok(Outcome::Settled);
        };
        if row.complete.is_none() {
            let is_coming = self.claims.holds(row.id);
            return Ok(if is_coming { Outcome::Later } else { Outcome::Settled });
        }
        let is_blocked = |epoch| {
            self.blob_sites(&self.stratum(epoch), blob).1.iter().any(|store| out.contains(store))
        };
        let (holders, is_moving) =
            self.with(|state| (state.holders(&row), State::owes_move(state)));
        if is_moving || holders.into_iter().any(is_blocked) {
            return Ok(Outcome::Later);
        }
        self.clock().sleep_until(visible).await;
        Ok(match self.check_blob(Arc::new(row), blob, None, true).await? {
            (_, Some(lost)) => Outcome::Lost(lost),
            (check, None) => judge(check),
        })
    }
}
