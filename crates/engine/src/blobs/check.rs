//! Checking every piece of a blob, and making anew those that are bad or gone.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use cranny_format::{
    StoreId,
    document::BlobId,
    layout::{Layout, Pieces},
};

use super::Warrant;
use crate::{
    Check, Error, Result, Space, Traffic,
    content::offload,
    state::{State, uploads::UploadRow},
    tables::{self, Table},
};

/// What one epoch's stores hold of a blob.
#[derive(Default)]
pub(crate) struct Holdings {
    pub plain: Option<Bytes>,
    /// The ranks that should get a new piece.
    pub bad: Vec<usize>,
    /// How many stores did not answer.
    pub unchecked: usize,
    /// Those that failed while no other store had a good copy, each with its error.
    failed: Vec<(usize, Error)>,
}

impl Space {
    /// Checks a blob's pieces, and returns the blob too if it is lost. With `only`, it passes over
    /// a blob that has nothing to do with that store.
    #[boxed]
    pub(crate) async fn check_blob(
        &self,
        row: Arc<UploadRow>,
        blob: BlobId,
        only: Option<StoreId>,
        repair: bool,
    ) -> Result<(Check, Option<BlobId>)> {
        let mut check = Check::default();
        let (mut passed_over, mut is_leaving) = (false, false);
        for epoch in self.with(|state| state.holders(&row)) {
            let layout = Arc::new(Layout::new(&self.stratum(epoch), blob));
            if only.is_some_and(|store| !layout.stores.contains(&store)) {
                passed_over = true;
                continue;
            }
            check.objects = 1;
            let Holdings { plain, bad, unchecked, failed } =
                self.holdings(&layout, &row, blob).await?;
            if repair && self.replace_unreadable(&layout, failed).await? {
                return Ok((Check { bad_copies: 1, repaired: 1, ..check }, None));
            }
            check.unchecked += unchecked as u64;
            let Some(plain) = plain else { continue };
            self.note_found(blob)?;
            if !bad.is_empty() && epoch != self.top().id() && self.with(State::owes_move) {
                // A move may be deleting these pieces, and makes all of them anew in any case.
                is_leaving = true;
                continue;
            }
            // It may have been bundled or freed since it was listed.
            if !bad.is_empty() && !self.upload_row(blob.upload)?.is_kept(blob.index) {
                return Ok((check, None));
            }
            check.bad_copies = bad.len() as u64;
            if repair && !bad.is_empty() {
                let (shared, mut rng) = (layout.clone(), self.rng());
                let seal = move || shared.seal(&plain, &bad, &mut rng);
                for (rank, bytes) in offload(&self.runtime(), seal).await {
                    let lease = self.leases.hold_epoch().await?;
                    let permit = match self.permit(&lease, blob, Warrant::Refill(epoch)) {
                        Err(error) if error.is_waiting() => break,
                        permit => permit?,
                    };
                    let put =
                        self.put_permitted(&permit, layout.stores[rank], bytes, Traffic::Move);
                    check.repaired += u64::from(put.await.is_ok());
                }
            }
            return Ok((check, None));
        }
        check.unchecked +=
            u64::from(is_leaving || self.require_right_drives(&row, blob).await.is_err());
        let lost = check.unchecked == 0 && !passed_over && !self.may_be_vaulted(&row, blob).await;
        let is_doubtful = lost && self.rule_out_the_way(vec![blob]).await.is_err();
        let lost = lost && !is_doubtful;
        check.unchecked += u64::from(is_doubtful);
        check.bad_copies += u64::from(lost);
        Ok((check, lost.then_some(blob)))
    }

    /// Whether a blob has too few pieces, and none on `store`, which could hold one. It reads no content.
    ///
    /// A mere glance waits for no other store that is out, and takes that to hold what it should.
    #[boxed]
    pub(crate) async fn lacks_copy_on(
        &self,
        store: StoreId,
        blob: BlobId,
        traffic: Traffic,
        is_glance: bool,
    ) -> Result<bool> {
        let (row, mut is_short) = (self.upload_row(blob.upload)?, false);
        for epoch in self.with(|state| state.holders(&row)) {
            let layout = Layout::new(&self.stratum(epoch), blob);
            let sites = self.reach.existing(&layout.stores);
            if !row.is_wanted(blob.index) || !sites.contains(&store) {
                continue;
            }
            let holds = |site| self.reach.holds(site, layout.name(), traffic);
            if holds(store).await? {
                return Ok(false);
            }
            let mut pieces = 0;
            for other in sites.into_iter().filter(|site| *site != store) {
                // A store for content only answers for its own pieces, in its own rare looks.
                let should = layout.stores.iter().take(layout.scheme.kept).any(|it| *it == other);
                pieces += usize::from(match other {
                    _ if should && self.reach.is_content_only(other) => true,
                    _ if !is_glance => holds(other).await.or_else(Error::unless_transient)?,
                    _ if self.reach.is_shunned(other) => should,
                    _ => {
                        let answer = self.clock().timeout(self.reach.lease_length(), holds(other));
                        answer.await.and_then(Result::ok).unwrap_or(should)
                    }
                });
                if pieces >= layout.scheme.kept {
                    return Ok(false);
                }
            }
            is_short = true;
        }
        Ok(is_short)
    }

    /// Whether a store serves something that does not open in place of its piece of a blob.
    #[boxed]
    pub(crate) async fn is_spoiled_on(&self, store: StoreId, blob: BlobId) -> Result<bool> {
        let row = self.upload_row(blob.upload)?;
        for epoch in self.with(|state| state.holders(&row)) {
            let layout = Arc::new(Layout::new(&self.stratum(epoch), blob));
            let rank = self.ranks(&layout).into_iter().find(|rank| layout.stores[*rank] == store);
            if let Some(rank) = rank
                && self.read_piece(&layout, rank, Traffic::Move).await?.is_none()
                && self.reach.holds(store, layout.name(), Traffic::Move).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reads down the ranks until as many true pieces are found as should be kept.
    #[boxed]
    pub(crate) async fn holdings(
        &self,
        layout: &Arc<Layout>,
        row: &UploadRow,
        blob: BlobId,
    ) -> Result<Holdings> {
        let ranks = self.ranks(layout);
        let kept = layout.scheme.kept.min(ranks.len());
        let (mut found, mut pieces) = (Holdings::default(), Pieces::new());
        let mut failed = Vec::new();
        for (asked, rank) in (1..).zip(&ranks) {
            match self.read_piece(layout, *rank, Traffic::Move).await {
                Ok(Some(piece)) => drop(pieces.insert(*rank, piece)),
                Ok(None) => found.bad.push(*rank),
                Err(error) if error.is_transient() => failed.push((*rank, error)),
                Err(error) => return Err(error),
            }
            if pieces.len() < kept && asked < ranks.len() {
                continue;
            }
            if found.plain.is_none() {
                found.plain = self.join(layout, row, blob, &pieces).await;
            }
            let Some(plain) = &found.plain else { continue };
            for rank in self.false_ranks(layout, plain, &pieces).await {
                pieces.remove(&rank);
                found.bad.push(rank);
            }
            if pieces.len() >= kept {
                return Ok(Holdings { plain: found.plain, ..Holdings::default() });
            }
        }
        if found.plain.is_none() {
            (found.unchecked, found.failed) = (failed.len(), std::mem::take(&mut failed));
        }
        for (rank, error) in failed {
            let (store, again) =
                (layout.stores[rank], || self.read_piece(layout, rank, Traffic::Move));
            match self.is_fault_of_copy(store, error, again).await {
                true => found.bad.push(rank),
                false => found.unchecked += 1,
            }
        }
        found.bad.sort();
        found.bad.truncate(kept.saturating_sub(pieces.len() + found.unchecked));
        Ok(found)
    }

    /// Makes a blob anew from this device's files, if the stores that `failed` serve all but that. It says
    /// whether it has. Such a blob is never called lost, since a server may read it again once a disk is back.
    async fn replace_unreadable(
        &self,
        layout: &Arc<Layout>,
        failed: Vec<(usize, Error)>,
    ) -> Result<bool> {
        let mut blobs = BTreeSet::from_iter((!failed.is_empty()).then_some(layout.name().blob));
        for (rank, error) in failed {
            let again = || self.read_piece(layout, rank, Traffic::Move);
            if !self.is_fault_of_copy(layout.stores[rank], error, again).await {
                return Ok(false);
            }
        }
        Ok(self.restore_blobs(&mut blobs).await.or_else(Error::unless_transient)? > 0)
    }

    /// Makes lost blobs anew from this device's files. It takes those that it made out of `lost`,
    /// and returns their number.
    #[boxed]
    pub(crate) async fn restore_blobs(&self, lost: &mut BTreeSet<BlobId>) -> Result<u64> {
        if lost.is_empty() || self.with(|state| state.check_writable().is_err()) {
            return Ok(0);
        }
        let wanted = lost.clone();
        let recipes = self.recipes(move |blob| wanted.contains(&blob).then_some(0)).await?;
        let before = lost.len();
        for blob in lost.clone() {
            let row = tables::get::<UploadRow>(&*self.db, &Table::Upload.key(blob.upload))?;
            let Some(row) = row else { continue };
            let Some(plain) = self.rebuild(&recipes, &row, blob).await else { continue };
            self.copy_blob(blob, plain, None).await?;
            lost.remove(&blob);
        }
        Ok((before - lost.len()) as u64)
    }
}
