//! Knowing a removed store that has no sign by this device's own share there.
//!
//! A device that moves its pickup off a store notes the share that it leaves. It deletes none of its shares
//! there until it has seen that one, since nothing tells the store from an empty mount point afterwards.

use cranny_format::{Name, StoreId, pickup::Ticket};

use super::claims::NO_SHARE;
use crate::{
    Result, Space, Traffic,
    state::{State, Update},
    tables::{self, Key, Table},
};

fn key(store: StoreId) -> Key {
    Table::Precautions.key(("left share", store))
}

pub(crate) fn note_left_share(update: &mut Update, store: StoreId, share: Name) {
    update.tx.put(key(store), &share);
}

impl State {
    /// Whether a store that has yet to be cleared would pass any look.
    fn is_signless(&self, store: StoreId) -> bool {
        !self.expects_a_sign_on(store) && !self.vacated_stores().contains(&store)
    }
}

impl Space {
    /// The share that this device has left on a store, unless it has seen that since.
    pub(crate) fn left_share(&self, store: StoreId) -> Result<Option<Name>> {
        tables::get(&*self.db, &key(store))
    }

    /// Comes before the deletion of that share, or of an earlier one on its store.
    #[boxed]
    pub(crate) async fn release_left_share(&self, store: StoreId) -> Result<()> {
        if self.left_share(store)?.is_none() {
            return Ok(());
        }
        self.require_left_share(store).await?;
        self.update(|_, update| {
            update.tx.remove(key(store));
            Ok(())
        })
    }

    /// Fails unless a store serves that share, or is known by a sign.
    async fn require_left_share(&self, store: StoreId) -> Result<()> {
        let Some(share) = self.left_share(store)? else { return Ok(()) };
        let is_moot =
            self.with(|it| it.expects_a_keepsake_on(store) || it.vacated_stores().contains(&store));
        if !is_moot
            && !self.with(|it| it.is_written_off(&*self.db, store))
            && !self.reach.holds(store, share, Traffic::Control).await?
            // Another task may have seen and deleted it meanwhile.
            && self.left_share(store)?.is_some()
        {
            if self.with(|state| state.is_signless(store)) {
                self.note_unproven(store);
                return Err(self.shows_nothing(store, NO_SHARE));
            }
            self.require_own_contents(store).await?;
        }
        Ok(())
    }

    /// [`Self::require_own_contents`] for a home of a pickup that this device is about to destroy.
    #[boxed]
    pub(crate) async fn require_own_home(&self, ticket: &Ticket, home: StoreId) -> Result<()> {
        let index = ticket.homes.iter().position(|it| *it == home).unwrap_or_default();
        if self.reach.anchor().is_none_or(|it| it.ticket != *ticket) {
            self.require_left_share(home).await?;
        } else if self
            .with(|it| it.is_signless(home) && !it.shed_homes(self.me, ticket).contains(&home))
            && !self.reach.holds(home, ticket.share_name(index), Traffic::Control).await?
            && !self.reach.serves_farewell(ticket, home).await?
        {
            return Err(self.shows_nothing(home, NO_SHARE));
        }
        self.require_own_contents(home).await
    }
}
