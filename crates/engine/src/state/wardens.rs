//! The secrets with which admins open tickets, and changing them when an admin is demoted.
//!
//! A revoked admin reads no later ticket. A demoted one does, so those are sealed to a new key.

use cranny_format::{
    DeviceId,
    enrolment::Role,
    epoch::Epoch,
    keys::{DeviceKeys, Secret},
    pickup::{SealedTicket, Ticket},
    warden::Warden,
};
use cranny_protocol::roster::Roster;
use rand::CryptoRng;

use super::{State, Update};

impl State {
    /// Keeps the secrets that the epochs in use hand to this device. A later one may withhold them.
    pub fn learn_wardens(&mut self, update: &mut Update, keys: &DeviceKeys) {
        let epochs = self.epochs.records.values().chain(&self.authority.own.epoch);
        let mut learned = Vec::new();
        for (epoch, warden) in epochs.filter_map(|it| Some((it, it.warden.as_ref()?))) {
            if !self.local.later_wardens.contains_key(&warden.identity.id()) {
                // No epoch makes more than one, and a thief's list would be handed on for ever.
                let secrets = warden.open(keys).into_iter().flatten().take(epoch.ancestors.len());
                learned.extend(secrets.map(|it| (DeviceKeys::new(it.clone()).id(), it)));
            }
        }
        learned.retain(|(id, _)| !self.local.later_wardens.contains_key(id));
        if !learned.is_empty() {
            self.edit_local(update, |local| local.later_wardens.extend(learned));
        }
    }

    /// The warden of an epoch that follows the `earlier` ones. It is new if a device that stays as
    /// no admin may hold the last, or if this admin does not.
    pub(super) fn next_warden(
        &self,
        (earlier, epoch): (&[&Epoch], &Epoch),
        roster: &Roster,
        rng: &mut impl CryptoRng,
    ) -> Option<Warden> {
        let last = earlier[0].warden.as_ref().map(|it| it.identity);
        let could_hold = |device: DeviceId| match last {
            None => self.ever_was(device, Role::Admin),
            Some(_) => earlier.iter().any(|it| {
                it.issuer == device || it.admins.iter().any(|admin| admin.id() == device)
            }),
        };
        let mut others =
            roster.devices().keys().filter(|id| roster.is_in(**id) && !roster.may_sign(**id));
        let is_sound = !others.any(|id| could_hold(*id))
            && earlier.iter().all(|it| it.warden.as_ref().map(|it| it.identity) == last)
            && last.is_none_or(|it| self.local.later_wardens.contains_key(&it.id()));
        let present = match last {
            None if is_sound => return None,
            Some(last) if is_sound => self.local.later_wardens[&last.id()].clone(),
            _ => Secret::random(rng),
        };
        let former = self.local.later_wardens.values().filter(|it| **it != present);
        let secrets = Vec::from_iter([&present].into_iter().chain(former).cloned());
        Some(Warden::new(DeviceKeys::new(present).identity(), &secrets, epoch, rng))
    }

    /// Opens the ticket of a device or of a link, as its owner or as an admin.
    pub fn open_ticket(
        &self,
        id: DeviceId,
        sealed: &SealedTicket,
        keys: &DeviceKeys,
    ) -> Option<Ticket> {
        let under_first = || sealed.open_as_admin(id, self.local.warden.as_ref()?).ok();
        let as_reader = |reader: DeviceId| match self.local.later_wardens.get(&reader) {
            Some(secret) => sealed.open_as_reader(id, &DeviceKeys::new(secret.clone())).ok(),
            None => (reader == self.me).then(|| sealed.open_as_reader(id, keys).ok())?,
        };
        let as_owner = sealed.open_as_owner(id, &self.local.member_key).ok();
        as_owner.or_else(under_first).or_else(|| sealed.readers().into_iter().find_map(as_reader))
    }
}
