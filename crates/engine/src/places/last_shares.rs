//! Knowing a removed store that has no sign, as one that an earlier release has removed, by the grants and shares that lie there.
//!
//! Only admins put grants, and nobody deletes them. But a store that was out misses them.
//!
//! A device that moves its pickup off a store notes the share that it leaves. Nothing tells the store from an empty
//! mount point once the shares are gone. So a device that sees one first puts a count there, which only it can name.

use cranny_format::{Name, StoreId, pickup::Ticket};

use crate::{
    Result, Space, Traffic,
    reach::{Cover, Verb},
    state::{State, Update},
    tables::{self, Key, Table},
};

/// How many shares that are in use a removed store with no sign is asked for.
const SHARES_MAX: usize = 8;
/// And how many grants of each admin's.
const GRANTS_MAX: u32 = 16;

fn key(store: StoreId) -> Key {
    Table::Precautions.key(("left share", store))
}

pub(crate) fn note_left_share(update: &mut Update, store: StoreId, share: Name) {
    update.tx.put(key(store), &share);
}

impl State {
    /// Whether a store that has yet to be cleared would pass any look.
    pub(super) fn is_signless(&self, store: StoreId) -> bool {
        !self.expects_a_sign_on(store) && !self.vacated_stores().contains(&store)
    }
}

impl Space {
    /// Whether deletions on a store could not be told from those on an empty mount point. One for content only has
    /// neither shares nor links.
    pub(super) async fn is_past_knowing(&self, store: StoreId) -> Result<bool> {
        let is_due = self.with(|it| it.is_signless(store) && !it.is_written_off(&*self.db, store));
        let is_due = is_due && !self.is_trusted(store) && !self.reach.is_content_only(store);
        if !is_due || self.shows_its_past(store).await? {
            return Ok(false);
        }
        // Another task may just have put the count, and deleted the share.
        self.pause_between_looks(&[store]).await;
        Ok(!self.shows_its_past(store).await?)
    }

    /// Whether a removed store has a sign or a grant, or a share by which it is given one.
    #[boxed]
    pub(super) async fn shows_its_past(&self, store: StoreId) -> Result<bool> {
        if self.serves_a_sign_or_grant(store).await? {
            return Ok(true);
        }
        let Some(share) = self.served_share(store).await? else { return Ok(false) };
        self.mark_beside(store, share).await.map(|()| true)
    }

    /// The same look, which leaves nothing in the place.
    #[boxed]
    pub(super) async fn serves_its_past(&self, store: StoreId) -> Result<bool> {
        Ok(self.serves_a_sign_or_grant(store).await? || self.served_share(store).await?.is_some())
    }

    async fn serves_a_sign_or_grant(&self, store: StoreId) -> Result<bool> {
        if self.serves_a_sign(store).await? {
            return Ok(true);
        }
        for grant in self.first_grants() {
            if self.reach.holds(store, grant, Traffic::Control).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn served_share(&self, store: StoreId) -> Result<Option<Name>> {
        let mut shares = Vec::from_iter(self.left_share(store)?);
        for device in self.with(|state| Vec::from_iter(state.active())) {
            let Some(ticket) = self.unretired_tickets(device)?.pop() else { continue };
            let index = ticket.homes.iter().position(|it| *it == store);
            shares.extend(index.map(|index| ticket.share_name(index)));
        }
        for share in shares.into_iter().take(SHARES_MAX) {
            if self.reach.holds(store, share, Traffic::Control).await? {
                return Ok(Some(share));
            }
        }
        Ok(None)
    }

    /// The names of each admin's first grants to this device, and of its own to the kit.
    fn first_grants(&self) -> Vec<Name> {
        let (kit, mut names) = (self.top().settings.kit.0, Vec::new());
        for (issuer, count) in self.with(|state| state.authority.roster().rotations().clone()) {
            let other = self.with(|state| state.identity(issuer)).filter(|_| issuer != self.me);
            let pair = self.reach.pair(&self.keys, &other.unwrap_or(kit));
            let to = if issuer == self.me { kit.id() } else { self.me };
            names.extend((1..=count.min(GRANTS_MAX)).map(|number| pair.grant(issuer, to, number)));
        }
        names
    }

    /// Puts this device's count on a store with no sign that has just served an object, and waits until that shows.
    #[boxed]
    pub(super) async fn mark_beside(&self, store: StoreId, served: Name) -> Result<()> {
        let place = self.keys.store_count();
        if !self.with(|it| it.is_signless(store))
            || !self.unproved_signs(store)?.contains(&place.name)
                && self.serves_intact::<u64>(store, &place).await?
        {
            return Ok(());
        }
        let sealed = place.seal(&0_u64, &mut self.rng());
        let cover = Cover::READ_LEASE;
        let put = || self.reach.put(&cover, store, place.name, sealed.clone(), Traffic::Control);
        let put = self.reach.persist((store, Verb::Put, Traffic::Control), put);
        let is_right = async {
            Ok(self.reach.holds(store, served, Traffic::Control).await?
                || self.serves_its_past(store).await?)
        };
        match self.put_sign_beside(store, place.name, put, is_right).await {
            Err(error) if error.is_blank_place() => return Err(error),
            // It may take no more puts, and its shares must go all the same. Only what is left then speaks for it.
            Err(error) if !error.is_fatal() => return Ok(()),
            put => put?,
        }
        self.pause_between_looks(&[store]).await;
        Ok(())
    }

    /// The share that this device has left on a store, unless it has seen that since.
    pub(crate) fn left_share(&self, store: StoreId) -> Result<Option<Name>> {
        tables::get(&*self.db, &key(store))
    }

    /// Comes before the deletion of that share, or of an earlier one on its store.
    #[boxed]
    pub(crate) async fn release_left_share(&self, store: StoreId) -> Result<()> {
        let Some(share) = self.left_share(store)? else { return Ok(()) };
        let is_moot = self.with(|it| {
            it.expects_a_keepsake_on(store)
                || it.vacated_stores().contains(&store)
                || it.is_written_off(&*self.db, store)
        });
        if !is_moot {
            self.require_share(store, share).await?;
        }
        self.update(|_, update| {
            update.tx.remove(key(store));
            Ok(())
        })
    }

    /// Fails unless a store serves a share of this device's, or is known by a sign.
    async fn require_share(&self, store: StoreId, share: Name) -> Result<()> {
        match self.reach.holds(store, share, Traffic::Control).await? {
            true => self.mark_beside(store, share).await,
            false => self.require_own_contents(store).await,
        }
    }

    /// [`Self::require_own_contents`] for a home of a pickup that this device is about to destroy.
    #[boxed]
    pub(crate) async fn require_own_home(&self, ticket: &Ticket, home: StoreId) -> Result<()> {
        let index = ticket.homes.iter().position(|it| *it == home).unwrap_or_default();
        if self.with(|it| it.is_signless(home)) {
            let share = ticket.share_name(index);
            if self.reach.holds(home, share, Traffic::Control).await? {
                self.mark_beside(home, share).await?;
            } else if self.reach.serves_farewell(ticket, home).await? {
                self.mark_beside(home, ticket.departure().name).await?;
            }
        }
        self.require_own_contents(home).await
    }
}
