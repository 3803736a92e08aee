//! Whether a deletion on a store may be called one. `unshare`, `travel` and `passphrase` ask here. A
//! revocation goes by the same looks and suspicions, and a card, which has no keys, by the *caveat*.

use cranny_format::{StoreId, card::Alarm, envelope::Place};
use cranny_protocol::revocation::Fault;

use super::Sight;
use crate::{
    Error, Result, Space, StoreError, StoreErrorKind, Traffic, reach::Cover, state::State,
};

const BLANK: &str = "it was found empty, as if its disk were not mounted, so deleting there proves nothing; \
    mount that and sync an admin's device, or if it was wiped, have an admin run `cranny store restored FOLDER URL`";

impl Error {
    /// Whether a store answers, and may be another place.
    pub(crate) fn is_blank_place(&self) -> bool {
        matches!(self, Self::Unavailable { cause, .. } if cause.message == BLANK)
    }
}

impl Space {
    /// Fails unless a store's URL leads to the space's own contents. Ask before and after deleting.
    #[boxed]
    pub(crate) async fn require_own_contents(&self, store: StoreId) -> Result<()> {
        if self.is_sole_home(store) {
            return Ok(());
        }
        let mut is_blank = false;
        if self.top().stratum.stores.contains(&store) {
            is_blank = self.judge_place(store).await?.sight == Sight::Blank;
            if !is_blank && self.serves_intact::<()>(store, &self.caveat(store)).await? {
                // Whoever has refilled the place has said so first, if the format lets it.
                is_blank = !self.with(State::takes_remarks);
                self.read_saved().await?;
            }
        }
        if !is_blank && self.with(|state| state.suspicions_of(store, Fault::Blank).is_empty()) {
            self.place_checks.found_blank.lock().remove(&store);
            return Ok(());
        }
        self.place_checks.found_blank.lock().insert(store);
        let cause = StoreError { kind: StoreErrorKind::Unreachable, message: BLANK.into() };
        Err(Error::Unavailable { url: self.reach.url(store), cause })
    }

    /// Whether that has failed when it was last asked in this run.
    pub(crate) fn was_found_blank(&self, store: StoreId) -> bool {
        self.place_checks.found_blank.lock().contains(&store)
    }

    /// Warns cards of a blank place that is about to be given a share, which they would take for proof.
    #[boxed]
    pub(crate) async fn warn_cards_if_blank(&self, store: StoreId) -> Result<()> {
        match self.judge_place(store).await?.sight {
            Sight::Blank => self.put_caveat(store).await,
            _ => Ok(()),
        }
    }

    pub(super) async fn put_caveat(&self, store: StoreId) -> Result<()> {
        if self.reach.is_content_only(store) {
            return Ok(());
        }
        let place = self.caveat(store);
        let sealed = place.seal(&(), &mut self.rng());
        self.reach.put(&Cover::READ_LEASE, store, place.name, sealed, Traffic::Control).await
    }

    pub(super) async fn remove_caveat(&self, store: StoreId) -> Result<()> {
        if self.reach.is_content_only(store) {
            return Ok(());
        }
        self.reach.delete(store, self.caveat(store).name, Traffic::Control).await
    }

    fn caveat(&self, store: StoreId) -> Place {
        Alarm::of(&self.top().settings.content_key).caveat(store)
    }
}
