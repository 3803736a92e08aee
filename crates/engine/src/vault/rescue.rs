//! Saving the only copy of a vaulted blob from the sweep of a restored store, and from a move (I6).
//!
//! A backup brings back the places that a blob has left, and takes away the one that it went to.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cranny_format::{
    StoreId,
    content_only::Size,
    document::BlobId,
    epoch::EpochId,
    manifest::{Fact, Job},
};

use super::{
    custody::Kept,
    places::{BLOBS_AT_ONCE, Item, KEYS_CHANGED, size_of, take_batch},
    recall::{TURN, Vacancies},
};
use crate::{
    Error, Result, Space, Traffic,
    logs::Draft,
    state::{State, uploads},
    tasks::{concurrently, try_concurrently},
};

/// How long a move waits for a lender's word, beyond a turn and 3S.
const WORD_PATIENCE: Duration = Duration::from_secs(10);
const LOANS_AT_ONCE: usize = 8;

impl Space {
    /// Makes uploads common again whose first copies a job would delete with no lender's word that the
    /// vault still has them. It looks at the blobs that `is_due` accepts.
    pub(crate) async fn secure_first_copies(
        &self,
        job: &Job,
        is_due: impl Fn(&BlobId) -> bool,
    ) -> Result<()> {
        let (mut doubted, mut rests_on_word) = (Vec::new(), false);
        for row in
            uploads::stored(&self.db).take_while(|_| job.moves && self.with(State::has_vault))
        {
            let row = row?;
            if !self.with(|it| it.has_first_copy(&row, job.from.clone())) {
                continue;
            }
            rests_on_word |= self.is_in_anothers_vault(&row);
            if !self.with(|it| it.is_vouched_for(&row, job)) {
                let blob = row.blobs().find(|blob| row.is_kept(blob.index) && is_due(blob));
                doubted.extend(blob.map(|blob| (Arc::new(row), blob)));
            }
        }
        if rests_on_word {
            self.put_move_token(job.below).await?;
        }
        self.await_word(job, &doubted).await;
        doubted.retain(|(row, _)| !self.with(|state| state.is_vouched_for(row, job)));
        if doubted.is_empty() {
            return Ok(());
        }
        let sites = |blob| Vec::from_iter(job.from.iter().flat_map(|it| self.pieces_in(*it, blob)));
        let looks = doubted.into_iter().map(|(row, blob)| (row.id, sites(blob)));
        let left = self.present(looks.collect(), &self.stores_of(job.from.clone())).await?;
        if left.is_empty() {
            return Ok(());
        }
        self.reach.rare("a move carried what no lender vouched for");
        let draft = |state: &State| {
            let epoch = state.standing.top.id();
            Ok(Draft::from(Vec::from_iter(
                left.into_iter().map(|upload| Fact::Copied { upload, epoch }),
            )))
        };
        self.publish_with(draft, |_, _| Ok(())).await
    }

    /// Gives the lenders of these blobs a while to speak, once for each job.
    async fn await_word(&self, job: &Job, items: &[Item]) {
        let is_awaited = |state: &State| {
            items.iter().any(|(row, _)| {
                let lends =
                    |(_, id)| state.is_vault_open(id) && !state.serving_lenders(id).is_empty();
                row.vaulted().is_some_and(lends) && !state.is_vouched_for(row, job)
            })
        };
        // A lender first reads its counts, on the stores for content only too.
        let patience = TURN + WORD_PATIENCE + 3 * self.staleness_for(Size::Large);
        let latest = (job.below, self.now() + patience);
        let until = {
            let mut waiting = self.desk.vouching.lock();
            *waiting = if waiting.0 == job.below { *waiting } else { latest };
            waiting.1
        };
        loop {
            let changes = self.reach.changed.get();
            let Some(left) =
                until.checked_sub(self.now()).filter(|it| !it.is_zero() && self.with(is_awaited))
            else {
                return;
            };
            self.clock().timeout(left, self.reach.changed.wait_for(|now| *now != changes)).await;
        }
    }

    /// Puts again the blobs that these stores may have lost, and whose first copies a move is yet to delete.
    #[boxed]
    pub(super) async fn shelve_again(&self, vault: &Kept, lossy: &[StoreId]) -> Result<()> {
        let mut after = None;
        while !lossy.is_empty()
            && let rows @ [.., last] = &self.next_rows(vault, after)?[..]
        {
            after = Some(last.id);
            let rows = rows.iter().filter(|row| {
                row.vaulted().is_some_and(|(_, id)| id == vault.id)
                    && self.with(|state| state.has_first_copy(row, state.live_epochs()))
            });
            let kept = rows.flat_map(|row| {
                row.blobs().filter(|it| row.is_kept(it.index)).map(|blob| (row.clone(), blob))
            });
            let looks = Vec::from_iter(kept)
                .into_iter()
                .map(async |it| (!self.is_on_shelf(vault, &it).await).then_some(it));
            let mut lost = concurrently(BLOBS_AT_ONCE, looks).await.into_iter().flatten();
            while let batch @ [_, ..] = &take_batch(&mut lost, size_of)[..] {
                self.reach.rare("a vaulted blob was put again from its first copy");
                self.shelve_batch(vault, batch).await?;
            }
        }
        Ok(())
    }

    /// Whether the stores serve enough pieces at one of a blob's places. It fetches none whole.
    #[boxed]
    pub(super) async fn is_on_shelf(&self, vault: &Kept, (row, blob): &Item) -> bool {
        for epoch in self.with(|state| state.shelves(vault.id, row, *blob)) {
            let mut lacking = self.vault_layout(vault, epoch, *blob).scheme.needed;
            for (store, name) in self.vault_sites(vault, epoch, *blob) {
                if !self.is_ailing(store)
                    && self.reach.holds(store, name, Traffic::Move).await == Ok(true)
                {
                    lacking -= 1;
                }
                if lacking == 0 {
                    return true;
                }
            }
        }
        false
    }

    /// Deletes these places from some stores, once each kept blob that they hold lies elsewhere.
    #[boxed]
    pub(super) async fn sweep_places(
        &self,
        vault: &Kept,
        doomed: Vacancies,
        stores: &[StoreId],
    ) -> Result<()> {
        let sites = |blob: BlobId| {
            let all = doomed[&blob].iter().flat_map(|it| self.vault_sites(vault, *it, blob));
            Vec::from_iter(all.filter(|(store, _)| stores.contains(store)))
        };
        let mut kept = self.items(doomed.keys().copied())?;
        kept.retain(|(row, blob)| row.is_kept(blob.index));
        let mut absent = BTreeSet::from_iter(kept.iter().map(|(_, blob)| *blob));
        let kept = kept.into_iter().map(|item| (item.clone(), sites(item.1)));
        let back = self.present(kept.filter(|it| !it.1.is_empty()).collect(), stores).await?;
        back.iter().for_each(|(_, blob)| _ = absent.remove(blob));
        let doomed = &doomed;
        let look = |items: Vec<Item>| async move {
            let left = self.for_each_blob(&items, |space, item| {
                let (vault, from) = (vault.clone(), Vec::from_iter(doomed[&item.1].clone()));
                async move { Ok((!space.keep_beyond(&vault, &from, &item).await?).then_some(item)) }
            });
            Ok(Vec::from_iter(left.await?.into_iter().flatten()))
        };
        let lost = self.insist(look(back).await?, stores, look).await?;
        self.conclude_lost(lost.iter().map(|(_, blob)| *blob).collect()).await?;
        let due = doomed.keys().filter(|blob| !absent.contains(blob));
        self.destroy(vault, due.flat_map(|blob| sites(*blob)).collect()).await
    }

    /// Sees to it that a blob has a copy beyond its places in `from`, and says whether it has.
    async fn keep_beyond(&self, vault: &Kept, from: &[EpochId], item: &Item) -> Result<bool> {
        let (row, blob) = item;
        if self.stays_vaulted(vault, from, item).await?
            || row.vaulted().is_none() && self.stays_common(row, *blob, &[]).await?
        {
            return Ok(true);
        }
        let Some(plain) = self.read_shelves(vault, from, item, Traffic::Move).await? else {
            return Ok(false);
        };
        self.reach.rare("a sweep found the only copy of a vaulted blob");
        if row.vaulted().is_none() || !self.with(|state| state.is_vault_open(vault.id)) {
            self.make_way_out_of_vault(row)?;
            return self.copy_blob(*blob, plain, None).await.map(|()| true);
        }
        let epoch = self.announce_shelving(vault, std::slice::from_ref(item)).await?;
        if from.contains(&epoch) {
            return Err(KEYS_CHANGED);
        }
        self.shelve_blob(vault, epoch, *blob, plain).await.map(|()| true)
    }

    /// Whether an intact copy is read from one of a vault's places that is not `leaving`.
    #[boxed]
    pub(super) async fn stays_vaulted(
        &self,
        vault: &Kept,
        leaving: &[EpochId],
        item: &Item,
    ) -> Result<bool> {
        let mut staying = self.with(|state| state.shelves(vault.id, &item.0, item.1));
        staying.retain(|epoch| !leaving.contains(epoch));
        Ok(self.read_shelves(vault, &staying, item, Traffic::Move).await?.is_some())
    }

    /// Whether this device reads an intact copy of a blob from an open vault. Only a lender can.
    #[boxed]
    pub(crate) async fn is_safe_in_vault(&self, blob: BlobId) -> Result<bool> {
        let item = (self.upload_row(blob.upload)?, blob);
        let Some((_, id)) = item.0.vaulted() else { return Ok(false) };
        let kept = self.with(State::kept_vaults).into_iter().find(|vault| vault.id == id);
        match kept.filter(|_| self.with(|state| state.is_vault_open(id))) {
            Some(vault) => self.stays_vaulted(&vault, &[], &item).await,
            None => Ok(false),
        }
    }

    /// Asks the vaults again for the blobs that are remembered as lost, as far as a lender answers.
    #[boxed]
    pub(crate) async fn review_vaulted_losses(&self) -> Result<()> {
        let looks = self.items(self.lost_blobs()?)?.into_iter().map(|item| async move {
            if item.0.vaulted().is_some() && self.get_vaulted(&item).await?.is_some() {
                self.note_found(item.1)?;
            }
            Ok(())
        });
        try_concurrently(LOANS_AT_ONCE, looks).await.map(drop).or_else(Error::unless_transient)
    }

    /// Every store on which a vault may have these blobs.
    pub(super) fn shelf_stores(&self, vault: &Kept, items: &[Item]) -> Vec<StoreId> {
        let shelves = |(row, blob): &Item| self.with(|state| state.shelves(vault.id, row, *blob));
        self.stores_of(BTreeSet::from_iter(items.iter().flat_map(shelves)))
    }
}
