//! Requests of the user's that no other device knows of yet, other than revocations.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{LinkStage, Space};

/// A kind of request that is lost with this device's database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Errand {
    /// To end a link.
    Unshare,
    /// To change a device's role.
    Role,
    /// To change a store or its credential.
    Store,
}

impl Space {
    /// The kinds of request that are not saved in the stores.
    pub fn errands(&self) -> BTreeSet<Errand> {
        self.with(|state| {
            let is_queued = state.chains.saved < state.chains.get(self.me).head.sequence;
            let is_ending = || state.links.all.values().any(|it| it.stage == LinkStage::Ending);
            let local = &state.local;
            let kinds = [
                (Errand::Unshare, !local.unshares.is_empty() || is_queued && is_ending()),
                (Errand::Role, !local.role_changes.is_empty()),
                (Errand::Store, !local.store_changes.is_empty()),
            ];
            kinds.into_iter().filter_map(|(kind, waits)| waits.then_some(kind)).collect()
        })
    }
}
