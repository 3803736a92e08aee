//! Noticing objects that a store lacks, and filling it again.
//!
//! Its [count](crate::restores) vouches for what it had at the last look. So a look asks for the newest
//! marker, for the [objects](super::witness) that are new, and for the next blobs of its [pass](crate::restores::scrub).

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DocPath, StoreId,
    document::{BlobId, UploadId},
    epoch::EpochId,
    layout::Layout,
};
use futures::{StreamExt, TryStreamExt, future, stream};

use super::{check::Scope, witness::Witness};
use crate::{
    Error, Result, Space, Traffic, VersionRef,
    leased::shortfalls::Shortfall,
    restores::scrub::{Budget, Stretch},
    state::{State, uploads},
    tables::{self, Table, UploadRow},
    tasks::try_concurrently,
};

const LOOKS_AT_ONCE: usize = 128;
const BLOBS_AT_ONCE: usize = 16;
/// Keeps the running admins from all refilling at once.
const STAGGER: Duration = Duration::from_secs(10);

impl Space {
    /// Notes that a store is to be refilled, if it is seen to lack something.
    #[boxed]
    pub(super) async fn look_for_losses(&self, store: StoreId) -> Result<()> {
        if !self.may_refill(store) {
            return Ok(());
        }
        let (records, latest, seen) = self.witnesses_on(store)?;
        // That comes first, or a backup that came back between the two would never show.
        let is_counted = seen.is_some()
            && self
                .raise_count(store, None)
                .await
                .map(|()| true)
                .or_else(Error::unless_transient)?;
        let seen = seen.filter(|_| is_counted);
        let stretch = self.next_stretch(store, Budget::USUAL)?;
        let mut blobs = stretch.common.clone();
        blobs.retain(|blob| !latest.young.contains(&blob.upload));
        for blob in latest.blobs {
            let row = tables::get::<UploadRow>(&*self.db, &Table::Upload.key(blob.upload))?;
            // Nothing is owed of what has been freed or vaulted since.
            if row.is_some_and(|row| row.is_wanted(blob.index)) && !blobs.contains(&blob) {
                blobs.push(blob);
            }
        }
        let (top, is_whole) = (self.top().id(), self.serves_all(store, blobs, records).await?);
        if let Some(seen) = seen.filter(|_| is_whole) {
            self.note_seen(store, &seen)?;
        }
        let mut goes_on = self.end_stretch(store, stretch, top).await? && is_whole;
        for _ in 0..Budget::OVERDUE_STRETCHES {
            if !goes_on || !self.is_scrub_overdue(store) {
                break;
            }
            let (top, stretch) = (self.top().id(), self.next_stretch(store, Budget::OVERDUE)?);
            let is_whole = self.serves_all(store, stretch.common.clone(), Vec::new()).await?;
            goes_on = self.end_stretch(store, stretch, top).await? && is_whole;
        }
        Ok(())
    }

    /// Asks for a stretch's vaulted blobs, and moves the cursor past it. Returns false instead if a move may have had
    /// some passed over since `top` was the newest epoch.
    async fn end_stretch(&self, store: StoreId, stretch: Stretch, top: EpochId) -> Result<bool> {
        let Some(lost) = self.mend_vaulted_on(store, &stretch.vaulted).await? else {
            return Ok(false);
        };
        if !lost.is_empty() {
            self.note_damage(&lost)?;
        }
        if self.top().id() != top || self.with(State::owes_move) {
            return Ok(false);
        }
        self.note_scrubbed(store, &stretch).map(|()| true)
    }

    /// Whether a store has the newest marker and all of these. If not, notes that it is to be refilled.
    async fn serves_all(
        &self,
        store: StoreId,
        mut blobs: Vec<BlobId>,
        mut records: Vec<Witness>,
    ) -> Result<bool> {
        let marker = self.top().stratum.key.marker().name;
        for is_last_look in [false, true] {
            blobs = self.short_on(store, blobs.into_iter().map(Ok), true).await?;
            records = self.lacking_on(store, records).await?;
            if blobs.is_empty()
                && self.reach.holds(store, marker, Traffic::Move).await?
                && (records.is_empty() || is_last_look && self.doubt_new_entries(&records)?)
            {
                return Ok(true);
            }
            if !is_last_look {
                // The answer may be stale, a copy on its way, or the blob freed.
                let stagger = if self.is_resident() { STAGGER } else { Duration::ZERO };
                let own = self.reach.spec(store).map(|spec| spec.staleness).unwrap_or_default();
                self.clock().sleep(self.staleness().max(own) + self.clock().jitter(stagger)).await;
                self.refresh().await?;
            }
        }
        self.reach.rare("a wiped store was refilled");
        self.note_shortfalls([Shortfall::Store(store)]).map(|()| false)
    }

    /// Puts back a store's records, and notes each blob that it lacks. Returns whether that is all done.
    #[boxed]
    pub(crate) async fn refill(&self, store: StoreId) -> Result<bool> {
        if !self.may_refill(store) {
            return Ok(true);
        }
        if !self.answers(store).await {
            return Ok(false);
        }
        // Nothing is put back into an older epoch until it is closed.
        self.close_older_epochs().await?;
        if !self.may_refill(store) {
            return Ok(true);
        }
        let top = self.top();
        let is_home = top.stratum.homes.contains(&store);
        if is_home {
            self.complete_grants(true).await?;
            self.mend_stop_signs(store).await?;
        }
        let check =
            self.check_on(Scope { store: Some(store), content: false, repair: true }).await?;
        let lease = self.leases.hold_epoch().await?;
        // What no store has is beyond a refill. `check` reports it.
        let is_whole = check.repaired >= check.bad_copies || check.records_lost > 0;
        let is_at_rest = self.with(|state| {
            let owes_keys = state.local.rotate_from == Some(top.id());
            state.standing.is_settled() && !state.owes_move() && !owes_keys
        });
        if !is_whole || check.unchecked > 0 || lease.epoch.id() != top.id() || !is_at_rest {
            return Ok(false);
        }
        if check.records_lost > 0 {
            self.mend_archive().await?;
        }
        if is_home {
            self.mend_shares(store).await?;
        }
        let short = self.short_on(store, self.expected_blobs(), false).await?;
        self.note_shortfalls(short.into_iter().map(Shortfall::Blob))?;
        // With its marker back, no device would see that the store had forgotten this epoch.
        Box::pin(self.tell_former_sole_homes()).await?;
        self.put_marker(&top.stratum, store).await?;
        self.sweep_if_late(&lease, top.stratum.key.marker().name, vec![store]).await?;
        if is_home {
            self.doubt_former_issuers()?;
        }
        Ok(true)
    }

    /// Asks the stores for every blob, as after a move that has deleted its other copies. It makes anew what
    /// it can of those that are gone, and returns the versions that need the rest.
    #[boxed]
    pub async fn find_losses(&self) -> Result<Vec<(DocPath, VersionRef)>> {
        self.release_deposits().await?;
        self.review_vaulted_losses().await?;
        self.share_losses().await?;
        let look = |blob: Result<BlobId>| async move {
            let blob = blob?;
            Ok((!self.shows_enough_of(blob).await?).then_some(blob))
        };
        let looks = stream::iter(self.expected_blobs()).map(look).buffer_unordered(LOOKS_AT_ONCE);
        let gone = looks.try_filter_map(|gone| future::ready(Ok::<_, Error>(gone)));
        let look_again = |blobs: Vec<BlobId>| async move {
            // Another device may have moved or freed them.
            self.refresh().await?;
            let gone = try_concurrently(LOOKS_AT_ONCE, blobs.into_iter().map(Ok).map(look)).await?;
            Ok(gone.into_iter().flatten().collect())
        };
        let (gone, stores) = (gone.boxed().try_collect().await?, &self.top().stratum.stores);
        let mut lost = BTreeSet::from_iter(self.insist(gone, stores, look_again).await?);
        self.remake_blobs(&mut lost).await?;
        let mut damaged = self.note_damage(&lost)?;
        self.share_losses().await?;
        // Only their keeper has asked for the vaulted ones, and has told of those that are gone.
        damaged.extend(self.note_damage(&self.lost_from_vaults()?)?);
        damaged.extend(self.lost_files()?);
        damaged.sort();
        damaged.dedup();
        if damaged.is_empty() && self.has_unconfirmed_vaulted_loss()? {
            return Err(Error::Waiting(
                "some older files were reported lost, and a keeper must be running to say which",
            ));
        }
        Ok(damaged)
    }

    /// The vaulted blobs that some kept version needs, and that are known to be lost.
    fn lost_from_vaults(&self) -> Result<BTreeSet<BlobId>> {
        let mut lost = BTreeSet::new();
        for blob in self.lost_blobs()? {
            let row = self.upload_row(blob.upload)?;
            lost.extend((row.vaulted().is_some() && row.is_kept(blob.index)).then_some(blob));
        }
        Ok(lost)
    }

    /// Whether another device has told of a loss in a vault, about which no keeper has answered this one.
    fn has_unconfirmed_vaulted_loss(&self) -> Result<bool> {
        for upload in tables::values::<UploadId>(&self.db, Table::Unvouched.key(())) {
            if self.is_in_anothers_vault(&*self.upload_row(upload?)?) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reads every piece that a store should hold, and mends those that do not open. A restore may have
    /// cut some short. So it does for the links that this device keeps.
    #[boxed]
    pub async fn mend_spoiled(&self, store: StoreId) -> Result<()> {
        let look = |blob: Result<BlobId>| async move {
            let blob = blob?;
            let is_spoiled = self.is_spoiled_on(store, blob).await?;
            self.note_shortfalls(is_spoiled.then_some(Shortfall::Blob(blob))).map(|()| is_spoiled)
        };
        let looks = stream::iter(self.expected_blobs()).map(look).buffer_unordered(BLOBS_AT_ONCE);
        let is_any =
            looks.boxed().try_fold(false, |any, one| future::ready(Ok(any || one))).await?;
        if is_any {
            self.replenish().await?;
        }
        self.mend_links().await
    }

    /// Whether some epoch shows enough pieces to read a blob, if that is still wanted.
    async fn shows_enough_of(&self, blob: BlobId) -> Result<bool> {
        let row = self.upload_row(blob.upload)?;
        if row.is_wanted(blob.index) && self.is_lost(blob)? {
            // What is served of it may be junk.
            let is_found = self.find_blob(&row, blob, Traffic::Move).await?.is_some()
                || self.may_be_vaulted(&row, blob).await;
            return if is_found { self.note_found(blob).map(|()| true) } else { Ok(false) };
        }
        for epoch in self.with(|state| state.holders(&row)) {
            let (layout, mut pieces) = (Layout::new(&self.stratum(epoch), blob), 0);
            for store in self.reach.existing(&layout.stores) {
                pieces += usize::from(self.reach.holds(store, layout.name(), Traffic::Move).await?);
                if pieces == layout.scheme.needed {
                    return Ok(true);
                }
            }
        }
        Ok(!row.is_wanted(blob.index) || self.may_be_vaulted(&row, blob).await)
    }

    fn may_refill(&self, store: StoreId) -> bool {
        self.top().stratum.stores.contains(&store)
            && self.with(|state| state.is_acting_admin() && !state.is_abandoned())
    }

    /// The blobs that the stores should hold.
    fn expected_blobs(&self) -> impl Iterator<Item = Result<BlobId>> + use<> {
        uploads::stored(&self.db).flat_map(|row| match row {
            Ok(row) if row.complete.is_none() => Vec::new(),
            Ok(row) => row.blobs().filter(|blob| row.is_wanted(blob.index)).map(Ok).collect(),
            Err(error) => vec![Err(error)],
        })
    }

    /// Those of these blobs that lack a copy which `store` could hold, unless that is known already.
    async fn short_on(
        &self,
        store: StoreId,
        blobs: impl Iterator<Item = Result<BlobId>> + Send,
        is_glance: bool,
    ) -> Result<Vec<BlobId>> {
        let traffic = if is_glance { Traffic::Control } else { Traffic::Move };
        let look = |blob: Result<BlobId>| async move {
            let blob = blob?;
            // A move makes every copy anew.
            let is_in_hand = self.with(State::owes_move)
                || self.has_shortfall(Shortfall::Blob(blob))?
                || self.is_lost(blob)?;
            Ok((!is_in_hand && self.lacks_copy_on(store, blob, traffic, is_glance).await?)
                .then_some(blob))
        };
        let looks = stream::iter(blobs).map(look).buffered(BLOBS_AT_ONCE);
        looks.try_filter_map(|short| future::ready(Ok(short))).boxed().try_collect().await
    }
}
