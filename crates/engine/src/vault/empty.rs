//! Emptying a closed vault: every kept blob becomes common again, and every place is destroyed.
//!
//! This is how the vault is turned off, and how a lost lender is shut out. It goes by the logs alone,
//! since that lender's thief can erase the ledgers.

use std::sync::Arc;

use cranny_format::{document::UploadId, manifest::Fact, vault::Recall};

use super::{
    custody::{Kept, Part},
    places::{Item, is_batch_full, size_of},
    recall::Recalls,
    rounds::Backlog,
};
use crate::{
    Batch, Event, Result, Space, Traffic,
    blobs::Piece,
    logs::Draft,
    state::{State, uploads::UploadRow},
    tables::{self, Table},
    tasks::Next,
};

impl Space {
    /// Empties one batch, or says that the vault is empty.
    #[boxed]
    pub(super) async fn empty_step(&self, vault: &Kept, recalls: &mut Recalls) -> Result<Next> {
        let closed_in = *recalls.closed_in.entry(vault.id).or_insert(self.top().id());
        let is_heard = |state: &State| {
            let (known, top) = (&state.vaults.all[&vault.id], state.standing.top.id());
            known.has_key(self.me)
                || known.words().any(|it| (it.lender, it.below) == (self.me, top))
        };
        if !self.with(is_heard) {
            // Until it speaks, the others ask for the kit.
            return self
                .give_word(vault, self.top().id(), Recall::Waiting)
                .await
                .map(|()| Next::Again);
        }
        let is_due = |state: &State| {
            // Until those epochs are closed, another lender may still be putting blobs in.
            let is_open = |epoch| state.standing.open.contains(epoch);
            state.live_vaults().any(|(id, _)| id == vault.id)
                && !state.epochs.ancestors(closed_in).iter().any(is_open)
        };
        if !self.with(is_due) {
            return Ok(Next::Idle);
        }
        self.settle().await?;
        let passed = self.held(vault.id, |held| held.emptied_to);
        let rows = self.next_rows(vault, passed)?;
        let Some(last) = rows.last().map(|row| row.id) else {
            if self.empty_late_upload(vault).await? {
                return Ok(Next::Again);
            }
            let homes = self.with(|state| state.ledger_stores(vault.id));
            self.destroy_ledgers(vault, &self.reach.existing(&homes)).await?;
            self.inspect_for_word(vault).await?;
            self.give_word(vault, self.top().id(), Recall::Emptied).await?;
            if self.held(vault.id, |held| held.restored.is_empty()) {
                self.reach.rare("a vault was emptied");
                self.edit_held(vault.id, |held| held.emptied_to = None)?;
            }
            return Ok(Next::Again);
        };
        self.empty_rows(vault, &rows).await?;
        self.edit_held(vault.id, |held| held.emptied_to = Some(last)).map(|()| Next::Again)
    }

    /// Empties the vault of an upload whose record came late, as one does that a closing missed. Says
    /// whether there was one.
    #[boxed]
    pub(super) async fn empty_late_upload(&self, vault: &Kept) -> Result<bool> {
        for id in tables::values::<UploadId>(&self.db, Part::Late.key(vault.id)) {
            let row = self.upload_row(id?)?;
            if row.complete.is_some() {
                self.reach.rare("a closed vault had an upload that came late");
                self.make_way_out_of_vault(&row)?;
                self.empty_rows(vault, std::slice::from_ref(&row)).await?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn empty_rows(&self, vault: &Kept, rows: &[Arc<UploadRow>]) -> Result<()> {
        let all = rows.iter().flat_map(|row| row.blobs().map(|blob| (row.clone(), blob)));
        let all = Vec::from_iter(all);
        self.make_common(vault, rows, &all).await?;
        // Those of the earlier rounds too, since a backup may have brought them back meanwhile.
        let sites = all.iter().flat_map(|item| self.all_sites(vault, item));
        self.destroy(vault, sites.collect()).await?;
        let mut settled = Batch::new();
        for row in rows.iter().filter(|row| row.complete.is_some()) {
            let is_same = self.upload_row(row.id)?.vaulting == row.vaulting;
            settled.extend(is_same.then(|| (Part::Late.key((vault.id, row.id)).0, None)));
        }
        Ok(self.db.write(settled, false)?)
    }

    fn all_sites(&self, vault: &Kept, (row, blob): &Item) -> Vec<Piece> {
        let shelves = self.with(|state| state.shelves(vault.id, row, *blob));
        shelves.into_iter().flat_map(|epoch| self.vault_sites(vault, epoch, *blob)).collect()
    }

    /// The next batch of uploads that a vault may hold any of.
    pub(super) fn next_rows(
        &self,
        vault: &Kept,
        after: Option<UploadId>,
    ) -> Result<Vec<Arc<UploadRow>>> {
        let all = Table::Upload.key(());
        let start = after.map_or(all.clone(), |id| Table::Upload.key((id, true)));
        let (mut rows, mut blobs, mut bytes) = (Vec::new(), 0, 0);
        for row in tables::rows_from(&self.db, start, &all) {
            let row: UploadRow = tables::parse(&row?.1)?;
            let marked = row.vaulting.mark.map(|(_, id)| id);
            if row.vaulting.shelves.keys().map(|it| it.0).chain(marked).any(|it| it == vault.id) {
                blobs += row.blobs().count();
                bytes += row.complete.as_ref().map_or(0, |(size, _)| *size);
                rows.push(Arc::new(row));
            }
            if is_batch_full(blobs, bytes) {
                break;
            }
        }
        Ok(rows)
    }

    /// Gives each of these blobs that is kept a common copy.
    async fn make_common(&self, vault: &Kept, rows: &[Arc<UploadRow>], all: &[Item]) -> Result<()> {
        let is_here = |row: &UploadRow| row.vaulting.mark.is_none_or(|(_, id)| id == vault.id);
        let draft = |state: &State| {
            state.check_writable()?;
            let epoch = state.standing.top.id();
            let due = rows.iter().filter(|row| is_here(row) && !row.epochs.contains(&epoch));
            Ok(Draft::from(Vec::from_iter(due.map(|row| Fact::Copied { upload: row.id, epoch }))))
        };
        self.publish_with(draft, |_, _| Ok(())).await?;
        let kept = all.iter().filter(|(row, blob)| is_here(row) && row.is_kept(blob.index));
        let mut due = Vec::from_iter(kept.cloned());
        while !due.is_empty() {
            let backlog = &Backlog::default();
            self.copy_all_out(vault, due.clone(), backlog).await?;
            due = self.end_round(vault, (due, backlog), |it| self.all_sites(vault, it)).await?;
        }
        Ok(())
    }

    #[boxed]
    async fn copy_all_out(&self, vault: &Kept, kept: Vec<Item>, backlog: &Backlog) -> Result<()> {
        let look = |items: Vec<Item>| async move {
            let left = self.for_blobs(&items, Some(backlog), |space, item| {
                let vault = vault.clone();
                async move { Ok((!space.copy_out(&vault, &item).await?).then_some(item.1)) }
            });
            // A lost lender's thief can delete any of it.
            let mut left = left.await?.into_iter().flatten().collect();
            self.restore_blobs(&mut left).await?;
            self.items(left)
        };
        let stores = self.shelf_stores(vault, &kept);
        let lost = self.insist(look(kept).await?, &stores, look).await?;
        self.conclude_lost(lost.into_iter().map(|(_, blob)| blob).collect()).await
    }

    /// Gives a vaulted blob a common copy, and says whether it has one now.
    async fn copy_out(&self, vault: &Kept, item: &Item) -> Result<bool> {
        let shelves = self.with(|state| state.shelves(vault.id, &item.0, item.1));
        let Some(plain) = self.read_shelves(vault, &shelves, item, Traffic::Move).await? else {
            return self.stays_common(&*self.upload_row(item.1.upload)?, item.1, &[]).await;
        };
        self.copy_blob(item.1, plain, None).await?;
        self.reach.emit(Event::Transferred { up: 0, down: 0, moved: size_of(item) });
        Ok(true)
    }
}
