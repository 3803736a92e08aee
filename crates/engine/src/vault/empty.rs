//! Emptying a closed vault: every kept blob becomes common again, and every place is destroyed.
//!
//! This is how the vault is turned off, and how a lost lender is shut out. It goes by the logs alone,
//! since that lender's thief can erase the ledgers.

use std::{sync::Arc, time::Duration};

use cranny_format::{document::UploadId, manifest::Fact, vault::Recall};
use futures::{StreamExt, stream};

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

/// A step begins batches for this long. Other work on the vault waits for its end.
const STEP_TIME: Duration = Duration::from_secs(60);
/// One batch is copied while the earlier ones' places are deleted and read back.
const BATCHES_AT_ONCE: usize = 4;
/// A blob is in memory three times: to be copied, before its deletion and after. That takes up to about this long.
const TIME_IN_MEMORY: Duration = Duration::from_secs(2);
/// The most that a fast line adds to the memory for transfers, and to the escrow.
const EXTRA_BYTES_MAX: [u64; 2] = [768 << 20, 4 << 30];

/// While this lives, an emptying has the room that its rate needs.
struct Headroom<'a>(&'a Space);

impl Headroom<'_> {
    fn fit(&self, bytes_a_second: f64) {
        let Self(space) = self;
        let during = |time: Duration| (bytes_a_second * time.as_secs_f64()) as u64;
        space.freight.budget.widen(during(TIME_IN_MEMORY).min(EXTRA_BYTES_MAX[0]));
        space.widen_escrow(during(2 * space.staleness() + TIME_IN_MEMORY).min(EXTRA_BYTES_MAX[1]));
    }
}

impl Drop for Headroom<'_> {
    fn drop(&mut self) {
        self.fit(0.0);
    }
}

impl Space {
    /// Empties some batches, or says that the vault is empty.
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
        if self.next_rows(vault, passed)?.is_empty() {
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
        }
        self.empty_batches(vault, passed).await.map(|()| Next::Again)
    }

    /// Empties the uploads after `passed` for a time. A copy that fails once a batch has been emptied only
    /// ends that, since the batch may have held the room that it needed.
    async fn empty_batches(&self, vault: &Kept, passed: Option<UploadId>) -> Result<()> {
        let (until, headroom) = (self.now() + STEP_TIME, &Headroom(self));
        let copy = async |after: Option<UploadId>| {
            let (rows, began) = (self.next_rows(vault, after)?, self.now());
            if !rows.is_empty() {
                self.make_common(vault, &rows).await?;
            }
            let bytes = rows.iter().map(|row| row.totals().bytes).sum::<u64>();
            headroom.fit(bytes as f64 / (self.now() - began).as_secs_f64().max(1.0));
            Ok(rows)
        };
        let copied = stream::unfold(Some(passed), |after| async move {
            match copy(after.filter(|_| self.now() < until)?).await {
                Ok(rows) => {
                    Some((rows.last()?.id, rows)).map(|(id, rows)| (Ok(rows), Some(Some(id))))
                }
                Err(error) => (after == Some(passed)).then_some((Err(error), None)),
            }
        });
        let destroy = |rows: Result<Vec<Arc<UploadRow>>>| async move {
            let rows = rows?;
            self.destroy_places(vault, &rows).await.map(|()| rows.last().map(|row| row.id))
        };

        let mut emptied = copied.map(destroy).buffered(BATCHES_AT_ONCE).boxed();
        while let Some(last) = emptied.next().await.transpose()? {
            self.edit_held(vault.id, |held| held.emptied_to = last)?;
        }
        Ok(())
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
                let rows = &[row];
                self.make_common(vault, rows).await?;
                self.destroy_places(vault, rows).await?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Destroys all places of these uploads. A backup may have brought back those that a round has destroyed.
    #[boxed]
    async fn destroy_places(&self, vault: &Kept, rows: &[Arc<UploadRow>]) -> Result<()> {
        let sites = items_of(rows).flat_map(|item| self.all_sites(vault, &item));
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

    /// Gives each blob of these uploads that is kept a common copy.
    #[boxed]
    async fn make_common(&self, vault: &Kept, rows: &[Arc<UploadRow>]) -> Result<()> {
        let is_here = |row: &UploadRow| row.vaulting.mark.is_none_or(|(_, id)| id == vault.id);
        let draft = |state: &State| {
            state.check_writable()?;
            let epoch = state.standing.top.id();
            let due = rows.iter().filter(|row| is_here(row) && !row.epochs.contains(&epoch));
            Ok(Draft::from(Vec::from_iter(due.map(|row| Fact::Copied { upload: row.id, epoch }))))
        };
        self.publish_with(draft, |_, _| Ok(())).await?;
        let kept = items_of(rows).filter(|(row, blob)| is_here(row) && row.is_kept(blob.index));
        let mut due = Vec::from_iter(kept);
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

fn items_of(rows: &[Arc<UploadRow>]) -> impl Iterator<Item = Item> {
    rows.iter().flat_map(|row| row.blobs().map(|blob| (row.clone(), blob)))
}
