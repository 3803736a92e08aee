//! The vault, which keeps old content out of most devices' reach, so that a revocation need not move it.
//!
//! | module | job |
//! |---|---|
//! | `appoint` | becoming a lender, and giving that up |
//! | `survey`, `shelve` | finding old content, and copying it in |
//! | `arrears` | when to have its common copies deleted |
//! | `borrow`, `lend` | the two ends of a loan |
//! | `ledger` | the record of loans, which only lenders can name |
//! | `recall` | moving what revoked devices borrowed |
//! | `empty` | making everything common again |
//! | `rounds`, `room` | going on where stores are short of room, or fail some requests |
//! | `own_epochs` | whose places are whose, with several lenders |
//! | `surplus` | deleting what an unfinished vaulting has left |
//! | `mend` | checks, repairs, and deleting what compaction has freed |
//! | `markers`, `restored` | noticing a store that was wiped or restored; sweeping it |
//! | `asks` | having a keeper see to such a store, and hearing that it has |
//! | `latecomers` | noticing a put that has landed at a place which was given up |
//! | `rescue` | keeping the only copy from that sweep, and from a move |
//! | `places`, `custody` | a blob's objects on the stores; what a lender's disk holds |
//! | `report` | what the user is told |
//!
//! In a space that has never had a lender, nothing here makes a request.

mod age;
mod appoint;
mod arrears;
mod asks;
mod borrow;
mod custody;
mod empty;
mod latecomers;
mod ledger;
mod lend;
mod markers;
mod mend;
mod own_epochs;
mod places;
mod recall;
mod report;
mod rescue;
mod restored;
mod room;
mod rounds;
mod shelve;
mod surplus;
mod survey;

use std::time::Duration;

use cranny_format::epoch::EpochId;

pub(crate) use self::{
    asks::Asks,
    custody::{Custody, Part},
};
pub use self::{
    custody::vault_keys,
    report::{Lent, Loans, VaultStatus},
};
use crate::{Result, Space, state::State};

/// What one run keeps about vaults.
#[derive(Default)]
pub(crate) struct Desk {
    appointing: tokio::sync::Mutex<appoint::Attempts>,
    borrower: borrow::Borrower,
    lender: lend::Lender,
    ledgers: ledger::Ledgers,
    /// Held for a step of a recall or an emptying.
    recalling: tokio::sync::Mutex<recall::Recalls>,
    /// Held for a pass over the catalogue.
    shelving: tokio::sync::Mutex<shelve::Passes>,
    /// When the logs were last read for a blob that was missed.
    catching_up: tokio::sync::Mutex<Duration>,
    /// The latest move that has waited for a lender's word, and until when it does.
    vouching: parking_lot::Mutex<(EpochId, Duration)>,
}

impl Space {
    /// Does all that is due of a lender now, as [`Self::run`] would in its own time: finishes recalls,
    /// vaults what is old enough and has its common copies deleted, or empties a closed vault.
    #[boxed]
    pub async fn tend_vault(&self) -> Result<()> {
        if self.with(|state| state.kept_vaults().is_empty()) {
            return Ok(());
        }
        self.refresh().await?;
        // Others may save faster than this could ever catch up with.
        let wall = self.wall();
        while self.with(|state| !state.live_kept_vaults().is_empty()) {
            self.bring_vault_to_rest().await?;
            if !self.shelve_now(wall).await? {
                return Ok(());
            }
        }
        self.tend_emptied_vaults().await
    }

    /// Performs every duty until the epochs have settled and every recall is finished.
    async fn bring_vault_to_rest(&self) -> Result<()> {
        let is_busy = |state: &State| {
            state.is_acting_admin()
                && !state.authority.is_forked
                && (!state.are_keys_at_rest() || state.owes_recall())
        };
        self.work_while(|| Ok(self.with(is_busy))).await
    }
}

impl State {
    /// Whether no rotation, closing or move is under way or due.
    fn are_keys_at_rest(&self) -> bool {
        self.standing.is_settled() && !self.owes_move() && !self.wants_rotation()
    }
}
