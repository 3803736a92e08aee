//! Earlier grants that a device might not find. It reads an admin's grants in order, and would wait
//! at such a number for ever.
//!
//! An abandoned rotation leaves them on too few stores, and one in another branch on other stores.
//! The issuer cannot open a grant, so it never copies one: that copy may be corrupt. It puts a
//! pointer to the next number, and only where there is nothing.

use std::{collections::BTreeSet, sync::Arc};

use cranny_format::{
    StoreId,
    epoch::Epoch,
    keys::Identity,
    pickup::{read_quorum, write_quorum},
};

use crate::{
    Result, Space, Traffic, reach::Need, state::State, tasks::try_concurrently, waits::Wait,
};

/// Stores that lack a grant, and how many of them must get a pointer.
pub(super) struct Gap {
    pub stores: Vec<StoreId>,
    pub needed: usize,
}

impl State {
    /// The epoch that this admin issued under a number, while its record is kept.
    pub(super) fn own_epoch(&self, number: u32) -> Option<Arc<Epoch>> {
        let mut own = self.epochs.records.values().filter(|epoch| epoch.issuer == self.me);
        own.find(|epoch| epoch.rotations.get(&self.me) == Some(&number)).cloned()
    }

    /// How many of this admin's rotations every branch knows of.
    pub(super) fn own_rotations_in_every_tip(&self) -> u32 {
        let counts = self.standing.tips.iter().map(|tip| tip.rotations.get(&self.me).copied());
        counts.min().flatten().unwrap_or(0)
    }
}

impl Space {
    /// Where too few of each set of home stores hold one of this admin's grants, or `None` if no
    /// store does.
    pub(super) async fn gaps_in_grant(
        &self,
        to: &Identity,
        number: u32,
        places: &BTreeSet<Vec<StoreId>>,
    ) -> Result<Option<Vec<Gap>>> {
        // A merge can follow this admin's own rotation at once, before its grants are sure to show.
        if places.len() > 1
            && let Some(wait) = self.wait_left(self.staleness(), Wait::OwnGrants, self.top().id())
        {
            self.clock().sleep(wait).await;
        }
        let name = self.keys.pair(to).grant(self.space, self.me, number);
        let looks = places.iter().map(|homes| async move {
            let quorum = write_quorum(homes.len());
            let need = if read_quorum(homes.len()) < quorum { Need::All } else { Need::Quorum };
            let found = self.reach.find(homes, name, need, Traffic::Control, |_| Some(())).await?;
            let needed = quorum.saturating_sub(found.holders.len());
            Ok((found.holders.is_empty(), Gap { stores: found.lacking, needed }))
        });
        let looks = try_concurrently(places.len(), looks).await?;
        if looks.iter().all(|(is_absent, _)| *is_absent) {
            return Ok(None);
        }
        let gaps = looks.into_iter().map(|(_, gap)| gap);
        Ok(Some(gaps.filter(|gap| gap.needed > 0 && !gap.stores.is_empty()).collect()))
    }
}
