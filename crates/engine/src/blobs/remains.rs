//! What is left of a kept blob that can be read nowhere: too few shards, or bytes that do not open.
//!
//! A revocation cannot wait for ever for those names to go, since a thief can spoil any of them. But one
//! bad answer proves nothing. So each is asked for many times, between [trials](super::trial), and what it serves is kept on this disk
//! for as long as the blob is lost. Shards that a restored store brings later are joined with those.

use std::sync::Arc;

use bytes::Bytes;
use cranny_format::{
    Name,
    document::BlobId,
    encode,
    layout::{BlobName, Layout, Pieces},
};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::{LOOKS, Piece};
use crate::{
    Error, Result, Space, Traffic,
    content::offload,
    state::{State, bundles, uploads::UploadRow},
};

/// So many answers must be bad. A gateway can give its own in place of any share of the store's.
const ANSWERS: usize = 16;
/// No gateway's is longer than this, so [`LOOKS`] are enough of those that are.
const NOTICE_BYTES_MAX: usize = 64 << 10;
/// A vandal must not fill this disk.
const FILES_MAX: usize = 128;
/// Begins the name of each such file among the deposits.
const MARK: [u8; 8] = *b"remains:";

/// What some pieces come to.
pub(super) enum Finding {
    Whole(Bytes),
    /// Those that are served.
    Remains(Vec<Piece>),
}

/// The file for one of a blob's names.
#[derive(Serialize, Deserialize)]
struct Remains {
    blob: BlobId,
    /// The bytes that the store of each rank served.
    served: Pieces,
}

/// Whether a file among the [deposits](crate::Disk::deposits) is only what is left of a lost blob.
pub fn is_remains(file: Name) -> bool {
    file.0.starts_with(&MARK)
}

impl Space {
    /// Makes a blob from these pieces, or else keeps what they hold.
    #[boxed]
    pub(super) async fn examine_pieces(
        &self,
        row: &UploadRow,
        blob: BlobId,
        pieces: &[Piece],
    ) -> Result<Finding> {
        let looks = pieces.iter().map(|piece| async move {
            let is_served = self.shows_any(&[*piece]).await? || self.shows_any(&[*piece]).await?;
            Ok::<_, Error>(is_served.then_some(*piece))
        });
        let mut served = Vec::from_iter(try_join_all(looks).await?.into_iter().flatten());
        served.sort_by_key(|(_, name)| *name);
        for pieces in Vec::from_iter(served.chunk_by(|one, next| one.1 == next.1)) {
            let Some(layout) = self.with(|state| state.layout_named(pieces[0].1)) else {
                return Err(Error::Waiting("this device no longer keeps a vault"));
            };
            let mut plain = self.read_any(vec![layout.clone()], row, blob).await?;
            if plain.is_none() {
                plain = self.gather_remains(&layout, row, pieces).await?;
            }
            if let Some(plain) = plain {
                return Ok(Finding::Whole(plain));
            }
        }
        Ok(Finding::Remains(served))
    }

    /// Adds what these pieces of one name hold to its file, unless together they make the blob.
    async fn gather_remains(
        &self,
        layout: &Arc<Layout>,
        row: &UploadRow,
        pieces: &[Piece],
    ) -> Result<Option<Bytes>> {
        let (blob, hash) = (layout.name().blob, self.content_key().hash(&encode(&layout.name())));
        let file = Name(std::array::from_fn(|at| *MARK.get(at).unwrap_or(&hash.0[at])));
        let earlier = self.read_from_escrow::<Remains>(file).await?;
        let mut served = earlier.map(|it| it.served).unwrap_or_default();
        let sites = layout.stores.iter().copied().enumerate();
        let sites = sites.filter(|(_, store)| pieces.iter().any(|(it, _)| it == store));
        let asks = Vec::from_iter(sites).into_iter().map(|(rank, _)| async move {
            Ok::<_, Error>(self.tried_answer(layout, rank).await?.map(|it| (rank, it)))
        });
        served.extend(try_join_all(asks).await?.into_iter().flatten());
        let (shared, sealed) = (layout.clone(), served.clone());
        let open = move |(rank, bytes)| Some((rank, shared.open(rank, bytes).ok()?));
        let opened =
            offload(&self.runtime(), || sealed.into_iter().filter_map(open).collect()).await;
        let plain = self.join(layout, row, blob, &opened).await;
        let disk = &self.reach.env.disk;
        let others =
            disk.deposits()?.into_iter().filter(|it| is_remains(*it) && *it != file).count();
        if plain.is_none() && row.complete.is_some() && others < FILES_MAX {
            self.remove_from_escrow(file).await?;
            // A full disk must not keep a revocation waiting over bytes that make nothing.
            let _ = self.write_to_escrow(file, blob, Remains { blob, served }).await;
        }
        Ok(plain)
    }

    /// Asks for a piece until it opens, and otherwise returns the longest answer.
    pub(super) async fn best_answer(
        &self,
        layout: &Arc<Layout>,
        rank: usize,
    ) -> Result<Option<Bytes>> {
        let (mut best, limit) = (None::<Bytes>, layout.piece_bytes_max());
        for asked in 1..=ANSWERS {
            let answer = self.reach.get(layout.stores[rank], layout.name(), limit, Traffic::Move);
            let Some(bytes) = answer.await? else { continue };
            let (shared, sealed) = (layout.clone(), bytes.clone());
            if offload(&self.runtime(), move || shared.open(rank, sealed).is_ok()).await {
                return Ok(Some(bytes));
            }
            let is_enough = bytes.len() > NOTICE_BYTES_MAX && asked >= LOOKS;
            best = best.filter(|best| best.len() > bytes.len()).or(Some(bytes));
            if is_enough {
                break;
            }
        }
        Ok(best)
    }

    /// Removes a file of remains, unless its blob is still kept and lost.
    pub(super) async fn review_remains(&self, file: Name) -> Result<()> {
        if let Some(Remains { blob, .. }) = self.read_from_escrow(file).await? {
            let holder = bundles::holder(&*self.db, blob)?;
            if self.is_lost(holder)? && self.upload_row(holder.upload)?.is_kept(holder.index) {
                return Ok(());
            }
        }
        self.remove_from_escrow(file).await
    }
}

impl State {
    pub(super) fn layout_named(&self, name: BlobName) -> Option<Arc<Layout>> {
        let stratum = &self.epochs.strata[&name.epoch];
        let shelves = self.kept_vaults().into_iter().map(|vault| vault.layout(stratum, name.blob));
        shelves.chain([Layout::new(stratum, name.blob).into()]).find(|it| it.name() == name)
    }
}
