//! What a helper leaves undone because another has got to the same piece.

use std::sync::Arc;

use cranny_format::{document::BlobId, layout::Layout};

use super::{Pass, Round, owner, progress};
use crate::{
    Result, Traffic,
    blobs::{Piece, Prospect},
    state::{jobs::JobState, uploads::UploadRow},
};

impl Round {
    /// Whether another helper has reported this piece finished, or has just deleted it and will read that back.
    pub(super) fn is_finished(&self, piece: u16) -> bool {
        if !self.swept_before.contains(&piece) && self.is_swept_by_another(piece) {
            self.given_up.lock().insert(piece);
        }
        let has = |job: &JobState| self.pass == Pass::First && job.finished.contains(&piece);
        let is_given_up = self.given_up.lock().contains(&piece);
        is_given_up || self.space.with(|state| progress(state, &self.job).is_some_and(has))
    }

    /// Whether some device may have been through a piece already.
    pub(super) fn may_be_moved(&self, piece: u16) -> bool {
        owner(&self.job.helpers, piece) != Some(self.space.me)
            || self.vacated.lock().contains(&piece)
            || self.is_swept_by_another(piece)
    }

    /// Whether a device that is still a member has reported this piece deleted.
    pub(super) fn is_swept_by_another(&self, piece: u16) -> bool {
        self.space.with(|state| {
            let mut reporters =
                progress(state, &self.job).into_iter().flat_map(|it| it.reporters(piece));
            self.pass == Pass::First
                && reporters.any(|it| it != self.space.me && !state.standing.revoked.contains(&it))
        })
    }

    /// Whether another helper has moved a blob: no store serves its `old` pieces, and its new copy is read. Nothing
    /// is deleted then, so nothing goes into escrow. The names are asked for again after S, and what shows goes through the gate.
    #[boxed]
    pub(super) async fn has_left(
        &self,
        piece: u16,
        row: &UploadRow,
        blob: BlobId,
        old: &[Piece],
    ) -> Result<bool> {
        let space = &self.space;
        // A drive may keep what it no longer serves, until each deletion has been seen through.
        let is_plain = self.job.helpers.len() > 1
            && self.last_stores.is_empty()
            && !old.is_empty()
            && old.iter().all(|(store, _)| !space.reach.is_content_only(*store));
        if !is_plain || row.complete.is_none() || self.is_finished(piece) {
            return Ok(false);
        }
        // A store that is out must not keep the blob from being copied.
        if space.shows_any(old).await != Ok(false) {
            return Ok(false);
        }
        self.vacated.lock().insert(piece);
        let mut staying = space.with(|state| state.holders(row));
        staying.retain(|epoch| !self.job.from.contains(epoch));
        // It may have been put a moment ago, and a blob that seems missing costs three waits of S.
        let mut has_left = false;
        while !has_left && let Some(epoch) = staying.pop() {
            let layout = Arc::new(Layout::new(&space.stratum(epoch), blob));
            let read = space.read_laid_out(&layout, row, blob, Traffic::Move, Prospect::JustPut);
            has_left = read.await.is_ok_and(|it| it.is_some());
        }
        if has_left {
            space.reach.rare("a mover found a blob moved");
        }
        Ok(has_left)
    }

    /// Whether another helper has copied a blob, and has yet to delete it.
    pub(super) async fn has_every_new_piece(&self, row: &UploadRow, blob: BlobId) -> Result<bool> {
        let layout = Arc::new(Layout::new(&self.space.top().stratum, blob));
        let found = self.space.holdings(&layout, row, blob).await?;
        Ok(found.plain.is_some() && found.bad.is_empty() && found.unchecked == 0)
    }
}
