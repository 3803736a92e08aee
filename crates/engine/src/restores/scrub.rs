//! Which blobs an admin asks a store for next, so that a pass over all of them ends within a month.
//!
//! A [count](super::counts) shows only a store that has gone back as a whole. One that loses a single object shows
//! nothing. So each look takes the next stretch of the blobs, in the order of their ids. Those are random, and so
//! the cursor says how much of the pass is over.

use std::{collections::BTreeMap, time::Duration};

use cranny_format::{StoreId, document::BlobId, encode};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, Db, Result, Space,
    state::State,
    tables::{self, Key, Table, UploadRow},
};

/// The longest that a pass should take.
const PASS_SECONDS: u64 = 30 * 86_400;
/// How many uploads one stretch reads, of which none may have anything to ask for.
const ROWS_MAX: usize = 1024;

/// Where a stretch ends.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    blobs: usize,
    bytes: u64,
}

impl Budget {
    /// What every look takes. Some stores send a whole blob to a client that has gone.
    pub const USUAL: Self = Self { blobs: 16, bytes: 3 << 20 };
    /// What a pass that is behind takes, up to [`Self::OVERDUE_STRETCHES`] times in one look.
    pub const OVERDUE: Self = Self { blobs: 32, bytes: u64::MAX };
    pub const OVERDUE_STRETCHES: usize = 64;
}

/// How far this admin has come on each store.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Scrubs(BTreeMap<StoreId, Scrub>);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Scrub {
    /// The first blob that the pass under way has not asked for, and the wall time at which that pass began.
    next: Option<(BlobId, u64)>,
    /// The wall time at which the last whole pass began.
    whole: Option<u64>,
}

/// Blobs that follow each other in a pass.
pub(crate) struct Stretch {
    pub common: Vec<BlobId>,
    pub vaulted: Vec<BlobId>,
    /// Its first blob, and the one after its last, unless the pass begins or ends there.
    bounds: (Option<BlobId>, Option<BlobId>),
    pass_began: u64,
}

impl Scrubs {
    pub(super) fn load(db: &dyn Db) -> Result<Self> {
        Ok(tables::get(db, &Self::key())?.unwrap_or_default())
    }

    fn key() -> Key {
        Table::Precautions.key("scrubs")
    }

    fn on(&self, store: StoreId) -> Scrub {
        self.0.get(&store).copied().unwrap_or_default()
    }
}

impl Scrub {
    /// Whether less of the pass is over than of its time. A wrong clock only hastens one pass.
    fn is_overdue(&self, wall: u64) -> bool {
        self.next.is_some_and(|(blob, began)| {
            let share = u64::from(u16::from_be_bytes([blob.upload.nonce[0], blob.upload.nonce[1]]));
            wall.abs_diff(began) > ((share + 1) * PASS_SECONDS) >> u16::BITS
        })
    }
}

impl State {
    /// The time within which this admin has asked each store in use for every blob that it can name.
    pub(crate) fn scrub_age(&self, wall: u64) -> Option<Duration> {
        let stores = self.is_acting_admin().then_some(&self.standing.top.stratum.stores)?;
        let oldest = stores.iter().map(|store| self.restores.scrubs.on(*store).whole).min()??;
        Some(Duration::from_secs(wall.abs_diff(oldest)))
    }
}

impl Space {
    pub(crate) fn is_scrub_overdue(&self, store: StoreId) -> bool {
        self.with(|state| state.restores.scrubs.on(store)).is_overdue(self.wall())
    }

    /// The blobs that come next on a store, whether or not they lie there.
    pub(crate) fn next_stretch(&self, store: StoreId, mut left: Budget) -> Result<Stretch> {
        let next = self.with(|state| state.restores.scrubs.on(store)).next;
        let (first, pass_began) = next.map_or((None, self.wall()), |it| (Some(it.0), it.1));
        let (common, vaulted) = Default::default();
        let mut stretch = Stretch { common, vaulted, bounds: (first, None), pass_began };
        let all = Table::Upload.key(());
        let start = first.map_or(all.clone(), |blob| Table::Upload.key(blob.upload));
        for (count, row) in tables::rows_from(&self.db, start, &all).enumerate() {
            let row: UploadRow = tables::parse(&row?.1)?;
            if count == ROWS_MAX {
                stretch.bounds.1 = Some(row.id.blob(0));
                break;
            }
            let list = match row.vaulted() {
                _ if row.complete.is_none() || self.is_in_anothers_vault(&row) => continue,
                Some(_) => &mut stretch.vaulted,
                None => &mut stretch.common,
            };
            for blob in row.blobs().filter(|it| Some(*it) >= first && row.is_kept(it.index)) {
                if left.blobs == 0 || left.bytes == 0 {
                    stretch.bounds.1 = Some(blob);
                    return Ok(stretch);
                }
                left.blobs -= 1;
                left.bytes = left.bytes.saturating_sub(row.blob_size(blob.index).unwrap_or(0));
                list.push(blob);
            }
        }
        Ok(stretch)
    }

    /// Moves the cursor past a stretch, unless another look has. A power cut can only have it asked for again.
    pub(crate) fn note_scrubbed(&self, store: StoreId, stretch: &Stretch) -> Result<()> {
        let mut state = self.state.lock();
        let scrub = state.restores.scrubs.0.entry(store).or_default();
        if scrub.next.map(|(blob, _)| blob) != stretch.bounds.0 {
            return Ok(());
        }
        scrub.next = stretch.bounds.1.map(|blob| (blob, stretch.pass_began));
        scrub.whole = if scrub.next.is_none() { Some(stretch.pass_began) } else { scrub.whole };
        let row = (Scrubs::key().0, Some(encode(&state.restores.scrubs)));
        Ok(self.db.write(Batch::from([row]), false)?)
    }
}
