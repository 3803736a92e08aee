//! Placing blobs on stores, and finding them again in whichever epoch holds them.

mod absence;
mod check;
mod claims;
mod clearance;
mod escrow;
mod get;
mod inherited;
mod line;
mod local;
mod losses;
mod members;
mod permit;
mod put;
mod receipts;
mod resume;
mod sizes;
mod throttle;
mod transfer;
mod way;

use std::sync::Arc;

use cranny_format::{
    Name, StoreId,
    document::BlobId,
    epoch::{EpochId, Stratum},
    layout::Layout,
};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub(crate) use self::{
    absence::{LOOKS, Site},
    claims::Claims,
    clearance::Clearance,
    escrow::Deposit,
    local::Recipes,
    permit::Warrant,
    put::Sealed,
    transfer::Transfer,
};
use crate::{
    LocalFiles, Space,
    content::Budget,
    state::{State, uploads::UploadRow},
};

/// The most second tries at slow reads at once. When it is this device's own link that is slow,
/// every read is late, and trying each twice would halve its speed.
const HEDGES_MAX: usize = 2;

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
    hedges: Semaphore,
    receipts: receipts::OpenReceipts,
    escrow: escrow::Escrow,
}

impl Default for Freight {
    fn default() -> Self {
        let (budget, lender, throttle, up, down, repeat, receipts, escrow) = Default::default();
        Self {
            budget,
            lender,
            throttle,
            up,
            down,
            small_saves: Default::default(),
            repeat,
            hedges: Semaphore::new(HEDGES_MAX),
            receipts,
            escrow,
        }
    }
}

impl Space {
    /// A blob's name in an epoch, and every store that may hold a piece of it.
    pub(crate) fn blob_sites(&self, stratum: &Stratum, blob: BlobId) -> (Name, Vec<StoreId>) {
        let layout = Layout::new(stratum, blob);
        (layout.name(), self.reach.existing(&layout.stores))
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
