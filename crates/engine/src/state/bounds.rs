//! What a lost admin has done to the stores' staleness bound, as the chain shows it to any device.

use std::time::Duration;

use cranny_format::{
    DeviceId,
    content_only::Size,
    epoch::{StoreSpec, StoreState, Stratum},
};

use super::{State, Update};
use crate::tables::Table;

/// A bound that moves by more than this makes a difference that a person waits for.
pub(crate) const NOTABLE_CHANGE: Duration = Duration::from_secs(10);

impl State {
    /// The latest rotations that changed the bound, each with the epoch before it, as far back as only
    /// `lost` devices have signed them.
    fn bounds_changed_by(&self, is_lost: impl Fn(DeviceId) -> bool) -> Vec<(&Stratum, &Stratum)> {
        let records = self.authority.own.chain.chain().records().rev();
        let changes = records.filter_map(|record| {
            let after = self.epochs.strata.get(&record.change.rotation()?.epoch)?;
            let before = self.epochs.strata.get(after.parents.first()?)?;
            (before.staleness != after.staleness).then_some((record.signer, (&**before, &**after)))
        });
        changes.take_while(|(signer, _)| is_lost(*signer)).map(|(_, change)| change).collect()
    }

    /// The bound that these devices found and the present one, if they have raised it notably.
    pub fn bound_raised_by(&self, lost: &[DeviceId]) -> Option<(Duration, Duration)> {
        let now = Some(self.standing.staleness).filter(|it| *it > NOTABLE_CHANGE)?;
        let before = self.bounds_changed_by(|id| lost.contains(&id)).last()?.0.staleness;
        (now > before + NOTABLE_CHANGE).then_some((before, now))
    }

    /// Has this admin's next rotation take back a revoked one's lowering of the bound, once, even if it
    /// never saw the stricter terms. Returns whether there was any.
    pub(super) fn restore_lowered_bound(&mut self, update: &mut Update) -> bool {
        let mut lost = self.standing.top.admins.iter().map(|it| it.id());
        let key = |id| Table::Precautions.key(("bound", id));
        let is_new = |id| matches!(update.tx.get::<()>(&key(id)), Ok(None));
        let lost = lost.find(|id| self.standing.revoked.contains(id) && is_new(*id));
        let Some(lost) = lost.filter(|_| self.is_acting_admin()) else { return false };
        update.tx.put(key(lost), &());

        let mut changes = self.bounds_changed_by(|id| self.standing.revoked.contains(&id));
        // The bound of a store that was removed then may have been the largest.
        changes.retain(|(before, after)| {
            before.staleness > after.staleness.max(self.staleness_of([self.standing.top.id()]))
                && before.stores_for(Size::Small).into_iter().all(|it| after.stores.contains(&it))
        });
        let Some((before, _)) = changes.into_iter().max_by_key(|(it, _)| it.staleness) else {
            return false;
        };
        let stores = before.stores_for(Size::Small).into_iter();
        let stores = stores.filter(|id| !self.local.store_changes.contains_key(id));
        let stores = stores.filter_map(|id| self.standing.stores.get(&id));
        let raise =
            |it: &StoreSpec| (it.id, StoreSpec { staleness: before.staleness, ..it.clone() });
        let raised = Vec::from_iter(stores.filter(|it| it.state == StoreState::Active).map(raise));
        self.edit_local(update, |local| local.store_changes.extend(raised));
        true
    }
}
