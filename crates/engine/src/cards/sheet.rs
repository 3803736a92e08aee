//! What a card is told of a space.

use std::collections::BTreeSet;

use cranny_format::{
    StoreId,
    card::{Alarm, Audience, Flaw, Sheet, Stub},
    epoch::{StoreSpec, StoreState},
    keys::Identity,
    pickup::{Anchor, Ticket, read_quorum},
};

use super::wallet::was_told;
use crate::{Env, Error, Result, Space, Stage, own_logins::Finding};

/// Whether a card's holder may be given a store's credential.
pub fn suits_cards(store: &StoreSpec) -> bool {
    // A directory has no credential, so naming it gives no access that the holder lacked.
    !store.can_undelete && (!store.can_list || store.url.starts_with("file:"))
}

/// Whether the shares of a pickup that are out of a card's reach would open it.
pub(super) fn is_withheld(ticket: &Ticket, is_described: impl Fn(StoreId) -> bool) -> bool {
    let withheld = ticket.homes.iter().filter(|home| !is_described(**home));
    withheld.count() >= read_quorum(ticket.homes.len())
}

/// The ids under which a sheet describes a store again, with the other credentials that the device's disk has
/// for it. The card only tries those.
pub(super) fn further_ids(store: StoreId) -> impl Iterator<Item = StoreId> {
    (0..=u8::MAX).map(move |number| StoreId(store.0.map(|byte| !byte ^ number)))
}

/// The sheet of a device that has made its first pickup, and knows no more of the space.
pub(super) fn of_entry(env: &Env, anchor: &Anchor, device: Identity) -> Sheet {
    // Nothing has tried yet what a login of its own can do.
    let has_logins = anchor.homes.iter().any(|it| it.with_own(&env.own_credentials) != *it);
    Sheet {
        space: anchor.space,
        folder: env.folder_name.clone(),
        device,
        present: anchor.ticket.clone(),
        others: Vec::new(),
        announced: 1,
        is_latest: true,
        homes: anchor.ticket.homes.clone(),
        stores: anchor.homes.iter().filter(|it| suits_cards(it)).cloned().collect(),
        audience: None,
        flaw: has_logins.then_some(Flaw::Unannounced),
    }
}

impl Space {
    /// How things stand, for this card.
    pub fn sheet(&self, card: &Identity) -> Result<Sheet> {
        let (top, present) = (self.top(), self.reach.anchor().ok_or(Error::Closed)?.ticket);
        let (_, announced) = self.tickets(self.me)?;
        // Restored stores can bring a retired pickup back.
        let mut others = self.standing_tickets(self.me, &announced);
        others.retain(|ticket| ticket.seed != present.seed);
        let live = self.stubs()?.live;
        let stub = live.as_ref().filter(|it| it.card == *card);
        let tickets = || others.iter().chain([&present]);
        let mut stores = self
            .stores_for_card(stub, tickets().flat_map(|it| &it.homes).chain(&top.stratum.homes));
        for own in stores.clone().iter().filter(|it| it.state != StoreState::Destroyed) {
            let is_unused = |it: &StoreSpec| ![&*own.credential, ""].contains(&&*it.credential);
            let Some(shared) = self.reach.spec(own.id) else { continue };
            let replaced = self.working_narrow_credentials(&shared)?;
            let further = [shared].into_iter().chain(replaced).zip(further_ids(own.id));
            let further = further.filter(|(it, _)| is_unused(it) && self.may_tell_card(stub, it));
            stores.extend(further.map(|(it, id)| StoreSpec { id, ..it }));
        }
        let (is_announced, is_delayed) = self.with(|state| {
            let strong = state.outstanding_credentials(&[self.me]);
            let is_announced = state.heeded_cards(self.wall()).contains(&(self.me, *card));
            (is_announced, strong.iter().any(|it| it.delays <= Stage::CutOff))
        });
        // The card cannot see a credential begin to undelete unless it has that.
        let lists = |it: StoreSpec| self.has_found(Finding::UnusedLists, &it) != Ok(false);
        let is_described = |id| {
            stores.iter().any(|it| {
                it.id == id
                    && !(top.stratum.homes.contains(&id) && self.reach.spec(id).is_some_and(lists))
            })
        };
        let flaws = [
            (is_delayed || self.can_pickups_return()?, Flaw::Undelete),
            (tickets().any(|ticket| is_withheld(ticket, is_described)), Flaw::Withheld),
            (!self.has_remarks(), Flaw::OldFormat),
            (!is_announced, Flaw::Unannounced),
        ];
        let can_hear = |id| {
            id != self.me
                && self.with(|it| !it.has_retired_all(id) && it.unheeded_pleas().all(|it| it != id))
        };
        let audience = Audience {
            admins: top.admins.iter().filter(|admin| can_hear(admin.id())).copied().collect(),
            kit: top.settings.kit.0,
            alarm: Alarm::of(&top.settings.content_key),
            knows_card: is_announced,
        };
        Ok(Sheet {
            space: self.space,
            folder: self.reach.env.folder_name.clone(),
            device: self.keys.identity(),
            announced: announced.len() as u32,
            is_latest: announced.last().is_some_and(|last| last.seed == present.seed),
            present,
            others,
            homes: top.stratum.homes.clone(),
            stores,
            audience: Some(audience),
            flaw: flaws.into_iter().find_map(|(holds, flaw)| holds.then_some(flaw)),
        })
    }

    /// The home stores on which a card could be kept.
    pub fn homes_for_card(&self) -> Vec<StoreSpec> {
        let mut homes = self.stores_for_card(None, &self.top().stratum.homes);
        homes.retain(|home| home.state == StoreState::Active);
        homes
    }

    /// A credential that is untried on a neighbour passes only if the card has been told it before.
    fn may_tell_card(&self, stub: Option<&Stub>, login: &StoreSpec) -> bool {
        suits_cards(login)
            && self.has_found(Finding::OpensNeighbour, login) == Ok(false)
            && (stub.is_some_and(|it| was_told(it, self.space, login))
                || !self.has_untried_neighbour(login))
    }

    /// Those of these stores that a card may know, with this device's own login where that is narrow.
    pub(super) fn stores_for_card<'a>(
        &self,
        stub: Option<&Stub>,
        stores: impl IntoIterator<Item = &'a StoreId>,
    ) -> Vec<StoreSpec> {
        let describe = |id: &StoreId| {
            let shared = self.reach.spec(*id)?;
            if shared.state == StoreState::Destroyed {
                return Some(StoreSpec { credential: String::new(), ..shared });
            }
            let own = shared.with_own(&self.reach.env.own_credentials);
            let is_narrow = self.has_found(Finding::PowersTold, &own) == Ok(true)
                && self.with(|state| state.strong_login(self.me, &shared).is_none());
            let is_usable = is_narrow || own == shared || !shared.credential.is_empty();
            Some(if is_narrow { own } else { shared })
                .filter(|it| is_usable && self.may_tell_card(stub, it))
        };
        BTreeSet::from_iter(stores).into_iter().filter_map(describe).collect()
    }
}
