//! Looking after a vault: checking and repairing its blobs, and deleting those that compaction has freed.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{StoreId, content_only::Size, document::BlobId, encode, manifest::Fact};

use super::{
    custody::{Kept, Part},
    places::{BLOBS_AT_ONCE, Item, KEYS_CHANGED, is_batch_full},
    shelve::Passes,
};
use crate::{
    Batch, Check, Result, Space, Traffic,
    blobs::{Ground, LOOKS},
    state::{State, uploads, uploads::UploadRow},
    tables,
    tasks::try_concurrently,
};

const INSPECTION_PAUSE: Duration = Duration::from_secs(300);

impl State {
    /// Whether a store in use has lost some of a vault that this lender has yet to put back.
    pub(crate) fn has_depleted_vault(&self) -> bool {
        let in_use = &self.standing.top.stratum.stores;
        let held = self.live_kept_vaults().into_iter().map(|it| &self.vaults.custody.held[&it.id]);
        held.flat_map(|held| &held.depleted).any(|store| in_use.contains(store))
    }
}

impl Space {
    /// Looks at the markers every few minutes, and refills the stores that have lost something.
    #[boxed]
    pub(super) async fn watch_vaults(&self, passes: &mut Passes) -> Result<()> {
        for vault in self.with(State::kept_vaults) {
            if self.now() >= passes.inspect_at {
                // Each raise shows a later restore of a backup from before it.
                let is_live = self.with(|state| state.live_vaults().any(|(id, _)| id == vault.id));
                self.mark_each_store(&vault, Size::Small, is_live).await;
                if self.with(|state| state.is_recalled(vault.id)) {
                    let _ = self.spread_ledgers(&vault).await;
                }
            }
            if self.with(|state| state.is_recalled(vault.id)) {
                let _ = self.complete_short_blobs(&vault).await;
            }
            let doubts = || self.with(|state| state.vaults.asks.doubts);
            let (before, depleted) = (doubts(), self.held(vault.id, |held| held.depleted.clone()));
            let is_swept = self.held(vault.id, |held| held.restored.is_empty());
            if !depleted.is_empty() && is_swept && self.with(|state| state.is_recalled(vault.id)) {
                self.reach.rare("a store was refilled with vaulted blobs");
                self.spread_ledgers(&vault).await?;
                let is_due = |_, store| depleted.contains(&store);
                let (check, lost) = self.check_vault(&vault, &is_due, true).await?;
                self.note_lost(lost.iter().copied())?;
                let is_whole = check.repaired + lost.len() as u64 >= check.bad_copies;
                // A store that has gone back meanwhile may have lost what this has put.
                if check.unchecked == 0 && is_whole && doubts() == before {
                    self.edit_held(vault.id, |held| held.depleted = &held.depleted - &depleted)?;
                }
            }
        }
        if self.now() >= passes.inspect_at {
            passes.inspect_at = self.now() + INSPECTION_PAUSE;
        }
        Ok(())
    }

    /// Puts the pieces that stores did not take, up to the first that is refused again.
    async fn complete_short_blobs(&self, vault: &Kept) -> Result<()> {
        for blob in tables::values::<BlobId>(&self.db, Part::Short.key(vault.id)) {
            let blob = blob?;
            let row = self.upload_row(blob.upload)?;
            // The room that it would take may be what the move that deletes its common copy needs.
            let is_begun = tables::any(&*self.db, &Part::Shelved.key((vault.id, blob)))?;
            if self.is_stored_twice(&row) && (is_begun || row.vaulted().is_some()) {
                continue;
            }
            if row.is_kept(blob.index) {
                let (check, _) = self.check_vaulted(vault, (row, blob), true).await?;
                if check.unchecked > 0 || check.repaired < check.bad_copies {
                    break;
                }
            }
            self.db.write(Batch::from([(Part::Short.key((vault.id, blob)).0, None)]), false)?;
        }
        Ok(())
    }

    /// Deletes the places of the blobs that compaction has freed, in every vault of this lender's.
    #[boxed]
    pub(crate) async fn free_vaulted(&self) -> Result<()> {
        for vault in self.with(State::live_kept_vaults) {
            self.delete_freed(&vault).await?;
        }
        Ok(())
    }

    /// Whether an upload lies in a vault from which only another device can delete.
    pub(crate) fn is_in_anothers_vault(&self, row: &UploadRow) -> bool {
        let is_kept = |vault| self.with(State::kept_vaults).iter().any(|kept| kept.id == vault);
        row.vaulted().is_some_and(|(_, vault)| !is_kept(vault))
    }

    /// Deletes from one store the places of blobs that compaction has no room to free.
    #[boxed]
    pub(crate) async fn make_room_in_vaults(
        &self,
        garbage: &[(&UploadRow, BlobId)],
        store: StoreId,
        ground: Ground<'_>,
    ) -> Result<()> {
        for vault in &self.with(State::live_kept_vaults) {
            let sites = garbage.iter().flat_map(|(row, blob)| {
                let shelves = self.with(|state| state.shelves(vault.id, row, *blob));
                shelves.into_iter().flat_map(|epoch| self.vault_sites(vault, epoch, *blob))
            });
            self.dispose(sites.filter(|it| it.0 == store).collect(), ground).await?;
        }
        Ok(())
    }

    #[boxed]
    pub(super) async fn delete_freed(&self, vault: &Kept) -> Result<()> {
        self.rule_on_vaulted(None).await?;
        let (mut sites, mut deleted) = (BTreeSet::new(), Batch::new());
        let mut rows = uploads::stored(&self.db).peekable();
        while let Some(row) = rows.next() {
            let row = row?;
            for blob in row.freed.keys().map(|index| row.id.blob(*index)) {
                let shelves = self.with(|state| state.shelves(vault.id, &row, blob));
                // A recall that had not heard of the compaction may have given it another place.
                let (key, newest) = (Part::Freed.key((vault.id, blob)).0, encode(&shelves.first()));
                if !shelves.is_empty() && self.db.get(&key)?.as_ref() != Some(&newest) {
                    sites.extend(
                        shelves.into_iter().flat_map(|it| self.vault_sites(vault, it, blob)),
                    );
                    deleted.insert(key, Some(newest));
                }
            }
            if is_batch_full(deleted.len(), 0) || rows.peek().is_none() && !deleted.is_empty() {
                let pieces = Vec::from_iter(std::mem::take(&mut sites));
                self.dispose(pieces, Ground::Replaced).await?;
                self.db.write(std::mem::take(&mut deleted), false)?;
            }
        }
        Ok(())
    }

    /// Checks what the vaults hold, as far as this device lends from them. Returns the blobs that are lost.
    #[boxed]
    pub(crate) async fn check_vaults(&self, repair: bool) -> Result<(Check, BTreeSet<BlobId>)> {
        let (mut check, mut lost) = (Check::default(), BTreeSet::new());
        if !self.with(State::has_vault) {
            return Ok((check, lost));
        }
        let kept = self.with(State::kept_vaults);
        if repair && !kept.is_empty() {
            for vault in &kept {
                self.inspect_each_store(vault).await;
            }
            // A store that is out prevents this, and shows in the check.
            let patience = 3 * self.with(State::drain_time);
            self.clock().timeout(patience, self.bring_vault_to_rest()).await;
        }
        let vaults = self.with(State::live_kept_vaults);
        for vault in &vaults {
            if repair && self.with(|state| state.is_vault_open(vault.id)) {
                let _ = self.spread_ledgers(vault).await;
            }
            let (one, missing) = self.check_vault(vault, &|_, _| true, repair).await?;
            check.add(one);
            lost.extend(missing);
        }
        for row in uploads::stored(&self.db) {
            let row = row?;
            if row.vaulted().is_some_and(|(_, id)| vaults.iter().all(|it| it.id != id)) {
                check.in_vault += row.blobs().filter(|it| row.is_kept(it.index)).count() as u64;
            }
        }
        Ok((check, lost))
    }

    /// Asks a store for its pieces of these vaulted blobs, and mends those that it lacks. Returns the blobs that
    /// stay lost, or nothing if a recall may be moving some.
    #[boxed]
    pub(crate) async fn mend_vaulted_on(
        &self,
        store: StoreId,
        blobs: &[BlobId],
    ) -> Result<Option<BTreeSet<BlobId>>> {
        let (items, mut lost) = (self.items(blobs.iter().copied())?, BTreeSet::new());
        for vault in self.with(State::live_kept_vaults).iter().filter(|_| !items.is_empty()) {
            if !self.with(|state| state.is_recalled(vault.id)) {
                return Ok(None);
            }
            let looks = items.iter().map(|item| self.lacks_vaulted(store, vault, item));
            let short = try_concurrently(BLOBS_AT_ONCE, Vec::from_iter(looks)).await?;
            let short = BTreeSet::from_iter(short.into_iter().flatten());
            if !short.is_empty() {
                self.reach.rare("a store lacked a vaulted blob");
                lost.extend(self.check_vault(vault, &|it, _| short.contains(&it), true).await?.1);
            }
        }
        Ok(Some(lost))
    }

    /// Returns a blob if it belongs on a store, which serves none of its places, and that is not known already.
    async fn lacks_vaulted(
        &self,
        store: StoreId,
        vault: &Kept,
        (row, blob): &Item,
    ) -> Result<Option<BlobId>> {
        let is_in_hand = self.held(vault.id, |held| held.depleted.contains(&store))
            || tables::any(&*self.db, &Part::Short.key((vault.id, *blob)))?
            || self.is_lost(*blob)?;
        let mut lacking = None;
        for epoch in self.with(|state| state.shelves(vault.id, row, *blob)) {
            let layout = self.vault_layout(vault, epoch, *blob);
            if !is_in_hand && layout.stores.iter().take(layout.scheme.kept).any(|it| *it == store) {
                if self.reach.holds(store, layout.name(), Traffic::Move).await? {
                    return Ok(None);
                }
                lacking = Some(*blob);
            }
        }
        Ok(lacking)
    }

    /// Checks each blob that is wanted on one of the stores where it may lie. Returns those that stay lost.
    async fn check_vault(
        &self,
        vault: &Kept,
        is_wanted: &(dyn Fn(BlobId, StoreId) -> bool + Sync),
        repair: bool,
    ) -> Result<(Check, BTreeSet<BlobId>)> {
        let (mut check, mut doubted, mut after) = (Check::default(), Vec::new(), None);
        while let rows @ [.., last] = &self.next_rows(vault, after)?[..] {
            after = Some(last.id);
            let all = rows.iter().flat_map(|row| row.blobs().map(|blob| (row.clone(), blob)));
            let is_due = |(row, blob): &Item| {
                let shelves = self.with(|state| state.shelves(vault.id, row, *blob));
                let mut sites =
                    shelves.into_iter().flat_map(|it| self.vault_sites(vault, it, *blob));
                row.is_kept(blob.index) && sites.any(|(store, _)| is_wanted(*blob, store))
            };
            let items = Vec::from_iter(all.filter(is_due));
            for (blob, one, is_lost) in self.check_each_vaulted(vault, &items, repair).await? {
                let is_doubted = is_lost || one.bad_copies > one.repaired;
                check.add(Check { bad_copies: one.repaired, ..one });
                doubted.extend(is_doubted.then_some(blob));
            }
        }
        let mut gone = Vec::new();
        for look in 2..=LOOKS {
            if doubted.is_empty() {
                break;
            }
            // Their pieces may be on their way, another lender may have moved them, or an admin freed them.
            let size = doubted.iter().map(|it| Size::of(it.upload)).fold(Size::Small, Size::max);
            self.clock().sleep(self.staleness_for(size).max(self.reach.patience())).await;
            self.refresh().await?;
            let mut items = self.items(std::mem::take(&mut doubted))?;
            items.retain(|(row, blob)| row.vaulted().is_some() && row.is_kept(blob.index));
            for (blob, one, is_lost) in self.check_each_vaulted(vault, &items, false).await? {
                if look < LOOKS {
                    doubted.extend((is_lost || one.bad_copies + one.unchecked > 0).then_some(blob));
                } else {
                    check.add(Check { objects: 0, ..one });
                    gone.extend(is_lost.then_some(blob));
                }
            }
        }
        let gone = self.items(gone)?;
        check.bad_copies += gone.len() as u64;
        let mut lost = BTreeSet::from_iter(gone.iter().map(|(_, blob)| *blob));
        if repair && !gone.is_empty() {
            self.give_up_vaulted(&gone).await?;
            check.repaired += self.restore_blobs(&mut lost).await?;
        }
        Ok((check, lost))
    }

    /// Says of each blob what one look finds, and whether it is lost.
    async fn check_each_vaulted(
        &self,
        vault: &Kept,
        items: &[Item],
        repair: bool,
    ) -> Result<Vec<(BlobId, Check, bool)>> {
        let checks = self.for_each_blob(items, |space, item| {
            let (vault, blob) = (vault.clone(), item.1);
            async move {
                let (check, lost) = space.check_vaulted(&vault, item, repair).await?;
                Ok((blob, check, lost.is_some()))
            }
        });
        checks.await
    }

    /// Makes the uploads of lost blobs common again, so that any device with the files can put them back.
    async fn give_up_vaulted(&self, lost: &[Item]) -> Result<()> {
        let top = self.top().id();
        if lost.iter().any(|(row, _)| row.vaulted().is_some_and(|(since, _)| since >= top)) {
            // Only a copy in a later epoch undoes a vaulting.
            self.edit_local(|local| local.rotate_from = Some(top))?;
            self.work_while(|| Ok(self.owes_decision())).await?;
        }
        let epoch = self.hold_clean_epoch().await?.epoch.id();
        let uploads = BTreeSet::from_iter(lost.iter().map(|(row, _)| row.id));
        let facts = uploads.into_iter().map(|upload| Fact::Copied { upload, epoch });
        self.publish(Vec::from_iter(facts)).await
    }

    /// Checks the newest place that has a blob, and returns the blob if none does.
    async fn check_vaulted(
        &self,
        vault: &Kept,
        (row, blob): Item,
        repair: bool,
    ) -> Result<(Check, Option<BlobId>)> {
        let mut check = Check { objects: 1, ..Check::default() };
        // A repair must never bring back a place that a recall is about to destroy, or has just.
        let at_rest =
            self.with(|it| (repair && it.is_recalled(vault.id)).then(|| it.standing.top.id()));
        for epoch in self.with(|state| state.shelves(vault.id, &row, blob)) {
            let layout = self.vault_layout(vault, epoch, blob);
            let found = self.holdings(&layout, &row, blob).await?;
            check.unchecked += found.unchecked as u64;
            let Some(plain) = found.plain else { continue };
            self.note_found(blob)?;
            check.bad_copies = found.bad.len() as u64;
            if at_rest.is_some() && !found.bad.is_empty() {
                let lease = self.leases.hold_epoch().await?;
                if Some(lease.epoch.id()) != at_rest {
                    return Err(KEYS_CHANGED);
                }
                let puts = self.put_pieces(&lease, &layout, plain, found.bad).await?;
                check.repaired = puts.iter().filter(|(_, put)| put.is_ok()).count() as u64;
            }
            return Ok((check, None));
        }
        check.unchecked += u64::from(self.rule_out_the_way(vec![blob]).await.is_err());
        let is_lost = check.unchecked == 0 && row.vaulted().is_some();
        Ok((check, is_lost.then_some(blob)))
    }
}
