//! Keeping the mailboxes read and spread while nothing waits for this admin.
//!
//! Admitting a crowd leaves megabytes of letters, which the next ballot and drain would have to read.

use std::time::Duration;

use crate::{Space, Urgency, reach::Need, state::State};

/// The letters of fewer records take a ballot or a drain no further round trip.
const RECORDS_MIN: usize = 4;
/// For how long, beyond S, the chain must have stood still.
const QUIET_TIME: Duration = Duration::from_secs(5);

impl Space {
    /// Reads and spreads the letters of a large space once several records have been decided. It gives
    /// that up as soon as the chain needs anything.
    #[boxed]
    pub(super) async fn clear_backlog(&self) {
        let records = || self.with(|state| state.authority.own.chain.len());
        let (length, from) = (records(), *self.admin.mail_cleared_to.lock());
        let is_idle = || {
            let is_calm = |state: &State| {
                state.is_large()
                    && state.is_acting_admin()
                    && state.standing.is_settled()
                    && state.local.intents.values().all(|intent| intent.stated)
            };
            records() == length && self.with(is_calm) && !self.owes_decision()
        };
        if length < from + RECORDS_MIN || !self.is_resident() || !self.writer.knows_own_log() {
            return;
        }
        let until_needed = async {
            while let changes = self.reach.changed.get()
                && is_idle()
            {
                self.reach.changed.wait_for(|now| *now != changes).await;
            }
        };
        let clear = async {
            self.clock().sleep(self.staleness() + QUIET_TIME).await;
            let (_alone, peers) = (self.admin.outboxes.lock().await, self.with(State::peers));
            // A ballot and a drain do again whatever fails here.
            let _ = self.read_mail(&peers, Need::Quorum).await;
            let _ = self.spread_mail(&peers).await;
            *self.admin.mail_cleared_to.lock() = length;
        };
        tokio::select! {
            biased;
            () = until_needed => {}
            () = Urgency::Upkeep.over(clear) => {}
        }
    }
}
