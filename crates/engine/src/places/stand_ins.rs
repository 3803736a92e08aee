//! Knowing a store from a place that has [stood in](crate::state::places::StandIn) for it, and was refilled.
//!
//! That place has markers, and a thief can erase the tags that were told. So each admin leaves a *token* in the
//! store itself, under a name that only it can make. A place without that is not the store.

use cranny_format::{Name, StoreId};

use crate::{
    Result, Space, Traffic,
    reach::Cover,
    tables::{self, Key, Table},
};

/// Its row says that the token for the stand-in with this tag is put.
fn key(tag: Name) -> Key {
    Table::Precautions.key(("token", tag))
}

impl Space {
    /// Leaves a token for each stand-in that has none, in a place that has just passed a look.
    #[boxed]
    pub(crate) async fn provide_tokens(&self, store: StoreId, seen: &[Name]) -> Result<()> {
        for &tag in seen {
            if tables::any(&*self.db, &key(tag))? || !self.is_beyond_doubt(store).await? {
                continue;
            }
            let place = self.keys.trial(tag);
            let sealed = place.seal(&(), &mut self.rng());
            let cover = Cover::READ_LEASE;
            let put = self.reach.put(&cover, store, place.name, sealed, Traffic::Control);
            match self.put_sign(store, place.name, put).await {
                Err(error) if !error.is_fatal() => return Ok(()),
                put => put?,
            }
            self.update(|_, update| {
                update.tx.put(key(tag), &());
                Ok(())
            })?;
        }
        Ok(())
    }

    /// The tags of the places that are known to have stood in for a store.
    pub(crate) fn stand_in_tags(&self, store: StoreId) -> Vec<Name> {
        self.with(|state| state.stand_ins_of(store)).iter().map(|it| it.tag).collect()
    }

    /// Whether a place lacks a token that this admin has left in the store.
    pub(super) async fn lacks_a_token(&self, store: StoreId) -> Result<bool> {
        for tag in self.stand_in_tags(store) {
            if tables::any(&*self.db, &key(tag))?
                && !self.serves_intact::<()>(store, &self.keys.trial(tag)).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
