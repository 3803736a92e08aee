//! The stores that stay when another is removed. What is moved onto an empty mount point is hidden once the disk
//! is back, so a removal waits while too many of them are suspected of being blank.

use cranny_format::{
    StoreId,
    epoch::{StoreState, Stratum},
};

use crate::{Error, Result, Space, StoreError, StoreErrorKind, state::State};

const BLANK_HEIR: &str = "it was found empty, as if its disk were not mounted, so no other store is emptied onto it; \
    mount that and sync an admin's device, or if it was wiped, have an admin run `cranny store restored FOLDER URL`";

impl State {
    fn is_retired(&self, store: StoreId) -> bool {
        self.standing.stores.get(&store).is_some_and(|it| it.state == StoreState::Retired)
    }
}

impl Space {
    /// Fails if one of these stores is removed, and must keep what it holds for now.
    pub(crate) fn require_heirs_of(&self, stores: impl IntoIterator<Item = StoreId>) -> Result<()> {
        match self.with(|state| stores.into_iter().any(|it| state.is_retired(it))) {
            true => self.require_sound(&self.top().stratum),
            false => Ok(()),
        }
    }

    /// The same for every store that a move has yet to empty.
    pub(crate) fn require_heirs(&self) -> Result<()> {
        self.require_heirs_of(self.with(|state| {
            let stores = state.live_epochs().flat_map(|id| state.epochs.strata[&id].stores.clone());
            Vec::from_iter(stores)
        }))
    }

    /// Fails if the space could not rest on these stores alone.
    pub(crate) fn require_sound(&self, stratum: &Stratum) -> Result<()> {
        let Some(store) = self.with(|state| state.blank_heir(stratum)) else { return Ok(()) };
        let cause = StoreError { kind: StoreErrorKind::Unreachable, message: BLANK_HEIR.into() };
        Err(Error::Unavailable { url: self.reach.url(store), cause })
    }
}
