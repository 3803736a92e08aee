//! Placing blobs on stores, and finding them again in whichever epoch holds them.

mod absence;
mod check;
mod claims;
mod clearance;
mod disposal;
mod escrow;
mod first_copies;
mod get;
mod heirs;
mod inherited;
mod line;
mod local;
mod losses;
mod members;
mod permit;
mod put;
mod read_back;
mod receipts;
mod remains;
mod resume;
mod rulings;
mod sizes;
mod spare_blobs;
mod throttle;
mod told;
mod transfer;
mod trial;
mod unreadable;
mod vouching;
mod way;

use std::{sync::Arc, time::Duration};

use cranny_format::{
    StoreId,
    document::BlobId,
    epoch::{EpochId, Stratum},
    layout::{BlobName, Layout},
};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub(crate) use self::{
    absence::LOOKS,
    claims::Claims,
    clearance::Clearance,
    disposal::{Ground, Piece, Proof, UNSERVED},
    escrow::Deposit,
    get::Prospect,
    local::Recipes,
    permit::{Pass, Warrant},
    transfer::Transfer,
};
pub use self::{escrow::may_be_last_copy, remains::is_remains};
use crate::{
    LocalFiles, Space,
    content::{Budget, Window, offload},
    state::{State, uploads::UploadRow},
};

/// The most second tries at slow reads at once. When it is this device's own link that is slow,
/// every read is late, and trying each twice would halve its speed.
const HEDGES_MAX: usize = 2;

/// So many bytes take about as long to encrypt as a thread takes to wake.
const BYTES_IN_PLACE_MAX: usize = 64 << 10;

/// Opens the user's files, if they are there.
type Lender = dyn Fn() -> Option<Arc<dyn LocalFiles>> + Send + Sync;

/// What one run keeps about moving blobs.
pub(crate) struct Freight {
    pub budget: Budget,
    lender: Mutex<Option<Arc<Lender>>>,
    throttle: throttle::Throttle,
    up: line::Line,
    down: line::Line,
    small_saves: way::SmallSaves,
    /// The turn to put a piece again. There is one, as the first put may only be slow.
    repeat: Arc<tokio::sync::Mutex<()>>,
    /// Until when no large piece is put again, since one has turned out to be only slow.
    slow_until: Mutex<Duration>,
    hedges: Semaphore,
    receipts: receipts::OpenReceipts,
    escrow: escrow::Escrow,
    /// The turn to check what admins say of vaulted blobs.
    ruling: tokio::sync::Mutex<()>,
    /// The memory for blobs that are read before a deletion, and after it. Those that wait for room in
    /// the escrow hold the first, and so cannot keep the second from its own place.
    proving: Window,
    releasing: Window,
    /// The same for trials, which a caller with room in another window may wait for.
    trying: Window,
    spoiled: trial::Spoiled,
    unreadable: unreadable::Unreadable,
    /// The turn to put or discard a move's token.
    tokens: tokio::sync::Mutex<()>,
}

impl Default for Freight {
    fn default() -> Self {
        let budget = Budget::default();
        let (lender, throttle, up, down, repeat, receipts, escrow) = Default::default();
        Self {
            proving: budget.for_move(),
            releasing: budget.for_move(),
            trying: budget.for_move(),
            spoiled: Default::default(),
            unreadable: Default::default(),
            tokens: Default::default(),
            budget,
            lender,
            throttle,
            up,
            down,
            small_saves: Default::default(),
            repeat,
            slow_until: Default::default(),
            hedges: Semaphore::new(HEDGES_MAX),
            receipts,
            escrow,
            ruling: Default::default(),
        }
    }
}

impl Space {
    /// Encrypts, decrypts or hashes so many bytes, on another thread unless the change would cost more.
    async fn work_on<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes <= BYTES_IN_PLACE_MAX { work() } else { offload(&self.runtime(), work).await }
    }

    /// A blob's name in an epoch, and every store that may hold a piece of it.
    pub(crate) fn blob_sites(&self, stratum: &Stratum, blob: BlobId) -> (BlobName, Vec<StoreId>) {
        let layout = Layout::new(stratum, blob);
        (layout.name(), self.reach.existing(&layout.stores))
    }

    /// The same, store by store.
    pub(crate) fn pieces_in(&self, epoch: EpochId, blob: BlobId) -> Vec<Piece> {
        let (name, stores) = self.blob_sites(&self.stratum(epoch), blob);
        stores.into_iter().map(|store| (store, name)).collect()
    }

    /// The ranks whose stores still exist.
    fn ranks(&self, layout: &Layout) -> Vec<usize> {
        let existing = self.reach.existing(&layout.stores);
        (0..layout.stores.len()).filter(|rank| existing.contains(&layout.stores[*rank])).collect()
    }

    /// The same, with stores that failed or dawdled lately put last.
    pub(crate) fn ranks_to_try(&self, layout: &Layout) -> Vec<usize> {
        let mut ranks = self.ranks(layout);
        ranks.sort_by_key(|rank| self.reach.is_shunned(layout.stores[*rank]));
        ranks
    }
}

impl State {
    /// The live epochs that may hold this upload's blobs, lowest first.
    pub fn holders(&self, row: &UploadRow) -> Vec<EpochId> {
        self.live_epochs().filter(|epoch| self.may_hold(row, *epoch)).collect()
    }
}
