//! The sign by which any device knows a removed store, whose markers the move deletes.
//!
//! Whoever finishes that move puts a *keepsake* there first, and says so. Only then is one expected, since a
//! full store takes none and an earlier release put none.

use cranny_format::{
    StoreId,
    card::Alarm,
    enrolment::Role,
    envelope::Place,
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

use crate::{Result, Space, Traffic, reach::Cover, state::State};

/// An admin's word that a removed store has taken its keepsake.
#[derive(Serialize, Deserialize)]
struct Keepsake(StoreId);

impl Remark for Keepsake {
    const KIND: Kind = Kind::new(350, Role::Admin, Keep::Latest);
    type Subject = StoreId;

    fn subject(&self) -> StoreId {
        self.0
    }
}

impl State {
    /// Its user may wipe a store once that is vacated.
    pub(super) fn expects_a_keepsake_on(&self, store: StoreId) -> bool {
        self.remarks.about::<Keepsake>(&store).next().is_some()
            && !self.vacated_stores().contains(&store)
    }
}

impl Space {
    /// Gives a keepsake to a removed store that is known to be the right place, and says whether it took one.
    pub(super) async fn leave_keepsake(&self, store: StoreId) -> Result<bool> {
        if self.reach.is_content_only(store) || !self.with(State::takes_remarks) {
            return Ok(false);
        }
        let place = self.keepsake(store);
        let sealed = place.seal(&(), &mut self.rng());
        match self.reach.put(&Cover::READ_LEASE, store, place.name, sealed, Traffic::Control).await
        {
            // A store that is being left may take no more puts, and must be emptied all the same.
            Err(error) if !error.is_fatal() => return Ok(false),
            put => put?,
        }
        self.place_checks.keepsakes.lock().insert(store);
        Ok(true)
    }

    /// Puts the keepsake again on a removed store that has gone back, perhaps to before it had one.
    #[boxed]
    pub(crate) async fn renew_keepsake(&self, store: StoreId) -> Result<()> {
        if self.with(|state| state.expects_a_keepsake_on(store)) {
            self.leave_keepsake(store).await?;
        }
        Ok(())
    }

    /// The word of those that this run has put, and that no admin has told of.
    pub(crate) fn untold_keepsakes(&self, state: &State) -> Vec<Fact> {
        let mut stores = self.place_checks.keepsakes.lock().clone();
        stores.retain(|store| state.remarks.about::<Keepsake>(store).next().is_none());
        stores.into_iter().map(|store| Fact::remark(&Keepsake(store))).collect()
    }

    pub(super) async fn serves_keepsake(&self, store: StoreId) -> Result<bool> {
        let is_removed = !self.top().stratum.stores.contains(&store);
        Ok(is_removed && self.serves_intact::<()>(store, &self.keepsake(store)).await?)
    }

    fn keepsake(&self, store: StoreId) -> Place {
        Alarm::of(&self.top().settings.content_key).keepsake(store)
    }
}
