//! Revoking devices because an organisation's operator asks for that. The device reads and checks the order.

use std::collections::BTreeSet;

use cranny_format::{
    DeviceId, Signable, Signed, SpaceId, chain::Change, enrolment::Role, keys::Identity,
};

use crate::{Result, Space, state::State};

/// Why an order waits for the word of this admin's user.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OrderHold {
    /// It would take this admin, or one that the chain admitted earlier. So the most senior always stays.
    Senior,
    /// It would take a device that was ever a lender.
    Lender,
}

impl Space {
    /// This device's public keys in the space.
    pub fn identity(&self) -> Identity {
        self.keys.identity()
    }

    /// Signs a record for the organisation with this id.
    pub fn sign_for<T: Signable>(&self, org: SpaceId, record: &T) -> Signed<T> {
        Signed::new(record, org, &self.keys)
    }

    /// Whether this device is an admin that knows everyone whom the chain has admitted, on a chain with no rival.
    pub fn can_answer_orders(&self) -> bool {
        self.is_caught_up()
            && self.with(|state| {
                let is_known = |id| state.roster.devices.contains_key(id);
                let mut admitted = state.authority.roster().devices().iter();
                state.is_acting_admin()
                    && state.knows_roster()
                    && !state.authority.is_forked
                    && admitted.all(|(id, it)| it.revoked.is_some() || is_known(id))
            })
    }

    /// The devices that [`Self::heed_order`] would put out, and that nobody has asked to revoke yet.
    pub fn taken_by_order(&self, lost: DeviceId, since: u64) -> BTreeSet<DeviceId> {
        let mut going = self.revoked_along(lost, self.since_of_order(lost, since));
        going.insert(lost);
        self.with(|state| {
            let is_out = |id: &_| {
                state.standing.revoked.contains(id) || state.local.intents.contains_key(id)
            };
            going.retain(|id| !is_out(id));
        });
        going
    }

    /// What keeps this admin from putting these devices out on an operator's word alone.
    pub fn hold_on_order(&self, going: &BTreeSet<DeviceId>) -> Option<OrderHold> {
        let is_admin = |id: DeviceId| {
            self.planned_role(id) == Some(Role::Admin)
                || self.with(|it| it.role(id) == Role::Admin || it.authority.roster().may_sign(id))
        };
        let juniors = self.with(State::juniors);
        if going.iter().any(|id| *id == self.me || is_admin(*id) && !juniors.contains(id)) {
            return Some(OrderHold::Senior);
        }
        going.iter().any(|id| self.has_had_a_vault_key(*id)).then_some(OrderHold::Lender)
    }

    /// Records that a device is to be revoked, and returns whether `since` went with that. Unlike
    /// [`Self::revoke`], it does not pass for the user's answer to a card.
    pub fn heed_order(&self, lost: DeviceId, since: u64) -> Result<bool> {
        let since = self.since_of_order(lost, since);
        self.reach.rare("an admin heeded an order");
        self.ask_to_revoke(&[lost], since, |_, _, _| {}).map(|()| since.is_some())
    }

    /// An operator reaches no further with it than a card does.
    fn since_of_order(&self, lost: DeviceId, since: u64) -> Option<u64> {
        self.is_within_a_cards_reach(lost, since).then_some(since)
    }
}

impl State {
    /// The devices that the chain admitted after this one.
    fn juniors(&self) -> BTreeSet<DeviceId> {
        let chain = self.authority.own.chain.chain();
        let later = chain.records().flat_map(|record| match &record.change {
            Change::Admit(admissions) => &admissions[..],
            Change::Rotate(it) | Change::Reset(_, it) | Change::Upgrade(_, it) => &it.admit,
            Change::Close(_) => &[],
        });
        let all = chain.founding().rotation.admit.iter().chain(later).map(|it| it.device);
        all.skip_while(|id| *id != self.me).skip(1).collect()
    }
}
