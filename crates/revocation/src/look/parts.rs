//! Looks at a part of an epoch: the ends of its logs, one batch, or some pieces of its move.

use std::collections::BTreeSet;

use cranny_format::{DeviceId, StoreId, epoch::EpochId, manifest::Vector};

use super::{ByStore, Pieces, STORES_AT_ONCE, Stores, Sweeper};
use crate::tasks::try_all;

const LOGS_AT_ONCE: usize = 256;
/// Logs are archived long before they are this long, and a thief must not keep an admin walking.
const UNLISTED_ENTRIES_MAX: u64 = 10_000;

/// Proof that each name in some pieces of an epoch was seen absent on the stores that were asked.
#[derive(Debug)]
pub struct PiecesEmpty {
    epoch: EpochId,
    pieces: Pieces,
    was_swept: bool,
}

impl PiecesEmpty {
    /// That epoch.
    pub fn epoch(&self) -> EpochId {
        self.epoch
    }

    /// Those pieces.
    pub fn pieces(&self) -> &Pieces {
        &self.pieces
    }

    /// Whether some store first had to be swept.
    pub fn was_swept(&self) -> bool {
        self.was_swept
    }
}

/// Asks for every name in some pieces of an emptied epoch, has each store that serves one swept, and reads that back.
pub async fn look_at_pieces<S: Sweeper>(
    stores: &S,
    epoch: EpochId,
    pieces: &Pieces,
    on: &[StoreId],
) -> Result<PiecesEmpty, S::Error> {
    let mut names = stores.names(epoch, Some(pieces))?;
    names.retain(|store, _| on.contains(store));
    let copies = stores.served(names).await?;
    let was_swept = !copies.is_empty();
    if was_swept {
        let sweeps = holders(&copies).into_iter().map(|store| stores.sweep_epoch(epoch, store));
        try_all(STORES_AT_ONCE, sweeps).await?;
        stores.read_back(copies).await?;
    }
    Ok(PiecesEmpty { epoch, pieces: pieces.clone(), was_swept })
}

/// Has whatever some stores serve of a batch deleted, and then asks those for all of it again.
pub async fn sweep_batch<S: Sweeper>(
    stores: &S,
    batch: &S::Batch,
    on: &[StoreId],
) -> Result<(), S::Error> {
    let copies = stores.served(stores.names_in(batch, on).await?).await?;
    let serving = holders(&copies);
    if serving.is_empty() {
        return Ok(());
    }
    stores.delete_of_batch(batch, copies).await?;
    let left = stores.served(stores.names_in(batch, &serving).await?).await?;
    if !left.is_empty() {
        stores.secure_batch(batch).await?;
        stores.read_back(left).await?;
    }
    Ok(())
}

/// Asks an epoch's homes, as far as they are `among` some stores, for the entry after each log's listed names. If any
/// log goes on, this records how far, and returns those homes.
///
/// A stolen admin's closing can give a log as shorter than it is, and a sleeper can add to one after the closing.
pub async fn measure_logs<S: Stores>(
    stores: &S,
    epoch: EpochId,
    among: &[StoreId],
) -> Result<Vec<StoreId>, S::Error> {
    let mut homes = stores.homes(epoch);
    homes.retain(|home| among.contains(home));
    if homes.is_empty() {
        return Ok(homes);
    }
    let unlisted = |(device, length): (DeviceId, Option<u64>)| {
        let first = length.map_or(0, |it| it.saturating_add(1));
        (device, first, stores.entry(epoch, device, first))
    };
    let mut logs = Vec::from_iter(stores.log_lengths(epoch)?.into_iter().map(unlisted));
    let names = Vec::from_iter(logs.iter().map(|(.., name)| *name));
    let served = stores.served(on_each(&homes, &names)).await?;
    let served = BTreeSet::from_iter(served.into_iter().map(|(_, name)| name));
    logs.retain(|(.., name)| served.contains(name));
    if logs.is_empty() {
        return Ok(Vec::new());
    }
    let walks =
        logs.into_iter().map(|(device, first, _)| log_end(stores, &homes, epoch, device, first));
    stores.lengthen_logs(epoch, &Vector::from_iter(try_all(LOGS_AT_ONCE, walks).await?))?;
    Ok(homes)
}

/// The first position of a log, after one that is `served`, that none of `homes` holds.
async fn log_end<S: Stores>(
    stores: &S,
    homes: &[StoreId],
    epoch: EpochId,
    device: DeviceId,
    served: u64,
) -> Result<(DeviceId, u64), S::Error> {
    let mut end = served.saturating_add(1);
    while end - served < UNLISTED_ENTRIES_MAX
        && end < u64::MAX
        && !stores.served(on_each(homes, &[stores.entry(epoch, device, end)])).await?.is_empty()
    {
        end += 1;
    }
    Ok((device, end))
}

fn on_each<N: Copy>(stores: &[StoreId], names: &[N]) -> ByStore<N> {
    stores.iter().map(|store| (*store, names.to_vec())).collect()
}

fn holders<N>(copies: &[(StoreId, N)]) -> Vec<StoreId> {
    Vec::from_iter(BTreeSet::from_iter(copies.iter().map(|(store, _)| *store)))
}
