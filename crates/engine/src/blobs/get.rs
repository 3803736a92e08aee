//! Finding a blob, and putting it together from its pieces.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use cranny_format::{
    document::BlobId,
    epoch::{EpochId, Stratum},
    layout::{Layout, Pieces},
};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use crate::{
    Error, Result, Space, Traffic,
    content::offload,
    state::{State, uploads::UploadRow},
};

/// How long a read may take before another store is asked too.
const PATIENCE: Duration = Duration::from_secs(1);

impl Space {
    /// Fetches a blob from whichever epoch holds it. A move puts the new copy before it deletes the
    /// old one, so looking upward finds it, once staleness has passed.
    pub(super) async fn get_blob(&self, row: &UploadRow, blob: BlobId) -> Result<Bytes> {
        let deadline = self.now() + self.staleness();
        let mut everywhere = false;
        loop {
            let last = everywhere && self.now() >= deadline;
            let top = self.top().id();
            match self.find_blob(row, blob, last, Traffic::Content).await {
                Ok(Some((_, plain))) => return Ok(plain),
                Ok(None) => {}
                // The store that is out may only hide that the blob has moved to an epoch not yet known.
                Err(_) if self.hold_epoch().await?.epoch.id() != top => continue,
                // Or that it was rescued into an epoch that receives no moves.
                Err(error) => {
                    let others = self.with(|state| state.unlikely_holders(row));
                    let found = self.read_first(others, row, blob, Traffic::Content).await;
                    return found.ok().flatten().map(|(_, plain)| plain).ok_or(error);
                }
            }
            if last {
                self.claims.note_damaged([blob.upload]);
                return Err(Error::Missing);
            }
            self.reach.rare("a blob was not where it was expected");
            self.clock().sleep(self.staleness() / 4).await;
            self.recheck_epoch().await?;
            everywhere = true;
        }
    }

    /// Looks once in each epoch that should hold a blob, and with `everywhere` in all others too.
    pub(crate) async fn find_blob(
        &self,
        row: &UploadRow,
        blob: BlobId,
        everywhere: bool,
        traffic: Traffic,
    ) -> Result<Option<(EpochId, Bytes)>> {
        let epochs = self.with(|state| {
            let mut epochs = state.holders(row);
            if everywhere {
                epochs.extend(state.unlikely_holders(row));
            }
            epochs
        });
        self.read_first(epochs, row, blob, traffic).await
    }

    /// Fetches a blob from the first of `epochs` that has it.
    pub(crate) async fn read_first(
        &self,
        epochs: Vec<EpochId>,
        row: &UploadRow,
        blob: BlobId,
        traffic: Traffic,
    ) -> Result<Option<(EpochId, Bytes)>> {
        let mut result = Ok(None);
        for epoch in epochs {
            match self.read_blob(&self.stratum(epoch), row, blob, traffic).await {
                Ok(Some(plain)) => return Ok(Some((epoch, plain))),
                Ok(None) => {}
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Fetches a blob from one epoch. `None` means that every store answered, and too few of them
    /// have a good piece.
    async fn read_blob(
        &self,
        stratum: &Stratum,
        row: &UploadRow,
        blob: BlobId,
        traffic: Traffic,
    ) -> Result<Option<Bytes>> {
        let layout = &Arc::new(Layout::new(stratum, blob));
        let mut untried = VecDeque::from(self.ranks_to_try(layout));
        let (mut flight, mut awaited) = (FuturesUnordered::new(), VecDeque::new());
        let (mut pieces, mut result) = (Pieces::new(), Ok(None));
        let (mut to_ask, mut hedge, mut doubtful) = (layout.scheme.needed, None, false);
        loop {
            for rank in untried.drain(..to_ask.min(untried.len())) {
                flight.push(self.read_piece(layout, rank, traffic).map(move |piece| (rank, piece)));
                awaited.push_back(rank);
            }
            let hedge_due = async {
                self.clock().sleep(PATIENCE).await;
                // A read that already has its turn keeps it, to get past a second slow store.
                if hedge.is_none() {
                    hedge = self.freight.hedges.acquire().await.ok();
                }
            };
            let answer = tokio::select! {
                biased;
                answer = flight.next() => answer,
                () = hedge_due, if !untried.is_empty() => {
                    to_ask = 1;
                    continue;
                }
            };
            let Some((rank, piece)) = answer else { return result };
            let position = awaited.iter().position(|it| *it == rank).expect("it was asked");
            awaited.remove(position);
            to_ask = match piece {
                Ok(Some(piece)) => {
                    pieces.insert(rank, piece);
                    if pieces.len() < layout.scheme.needed {
                        0
                    } else if let Some(plain) = self.join(layout, row, blob, &pieces).await {
                        if doubtful {
                            self.false_ranks(layout, &plain, &pieces).await;
                        }
                        if hedge.is_some() {
                            let overtaken = awaited.iter().take(position);
                            overtaken.for_each(|rank| self.reach.shun(layout.stores[*rank]));
                        }
                        return Ok(Some(plain));
                    } else {
                        doubtful = true;
                        1
                    }
                }
                // The likeliest cause is that this epoch has none of it, so ask the rest at once.
                Ok(None) if pieces.is_empty() && awaited.is_empty() => untried.len(),
                Ok(None) => 1,
                Err(error) => {
                    result = Err(error);
                    1
                }
            };
        }
    }

    /// Fetches and opens one piece. One that does not open is reported, and counts as absent.
    pub(super) async fn read_piece(
        &self,
        layout: &Arc<Layout>,
        rank: usize,
        traffic: Traffic,
    ) -> Result<Option<Bytes>> {
        let store = layout.stores[rank];
        let sealed =
            self.reach.get(store, layout.name(), layout.piece_bytes_max(), traffic).await?;
        let Some(sealed) = sealed else { return Ok(None) };
        let layout = layout.clone();
        let piece = offload(&self.runtime(), move || layout.open(rank, sealed).ok()).await;
        if piece.is_none() {
            self.reach.report_tampering(store);
        }
        Ok(piece)
    }

    /// The blob, if enough of these pieces are true.
    pub(super) async fn join(
        &self,
        layout: &Layout,
        row: &UploadRow,
        blob: BlobId,
        pieces: &Pieces,
    ) -> Option<Bytes> {
        let (scheme, pieces) = (layout.scheme, pieces.clone());
        let (key, hash) = (self.content_key(), row.hash(blob.index));
        // Every member has the read key, so only the signed hash shows that these are the bytes.
        let accept = move |plain: &[u8]| hash.is_none_or(|hash| key.hash(plain) == hash);
        offload(&self.runtime(), move || scheme.join(&pieces, accept)).await
    }

    /// Reports the stores whose pieces do not agree with `plain`, and returns their ranks.
    pub(super) async fn false_ranks(
        &self,
        layout: &Arc<Layout>,
        plain: &Bytes,
        pieces: &Pieces,
    ) -> Vec<usize> {
        let (shared, plain, pieces) = (layout.clone(), plain.clone(), pieces.clone());
        let ranks = offload(&self.runtime(), move || shared.false_ranks(&plain, &pieces)).await;
        ranks.iter().for_each(|rank| self.reach.report_tampering(layout.stores[*rank]));
        ranks
    }
}

impl State {
    /// The epochs beyond [`Self::holders`] in which a blob could lie, newest first.
    fn unlikely_holders(&self, row: &UploadRow) -> Vec<EpochId> {
        let holders = self.holders(row);
        let others = self.epochs.strata.keys().rev().filter(|id| !holders.contains(id));
        let possible =
            |id: &&EpochId| self.may_hold(row, **id) || !self.standing.emptied.contains(id);
        others.filter(possible).copied().collect()
    }
}
