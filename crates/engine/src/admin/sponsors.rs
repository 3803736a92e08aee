//! Devices whose sponsor's word has not been read.
//!
//! A stolen admin can name any sponsor for its accomplice, so such a device goes with the admin that
//! signed it in. But an honest admin's letter can also outrun the sponsor's log. Nothing that cannot be
//! undone happens to the device before that log has been read.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::DeviceId;

use crate::{Result, Space, state::State};

impl State {
    /// The devices that would go with their signer, and whose sponsors' word is still to be looked for.
    pub fn unvouched(&self) -> BTreeSet<DeviceId> {
        if self.standing.is_clean() {
            return BTreeSet::new();
        }
        let sides = self.authority.sides();
        // Only a fork has sides whose revocations the standing lacks.
        let rivals = sides.iter().filter(|_| self.authority.is_forked);
        let mut leaving = BTreeSet::from_iter(rivals.flat_map(|side| side.roster().revoked()));
        leaving.extend(&self.standing.revoked);
        let signers = &self.authority.own.chain.history().signers;
        if !self.authority.is_forked && !signers.iter().any(|it| leaving.contains(&it.id())) {
            return BTreeSet::new();
        }
        let devices = sides.iter().flat_map(|side| side.roster().devices());
        let unvouched = devices.filter(|(id, device)| {
            leaving.contains(&device.signer)
                && device.revoked.is_none()
                && device.sponsors.len() > 1
                && !self.authority.sought.contains(id)
                && self.voucher(**id).is_none()
        });
        let mut unvouched = BTreeSet::from_iter(unvouched.map(|(id, _)| *id));
        self.applications().for_each(|(id, _)| _ = unvouched.remove(&id));
        unvouched
    }

    /// The sponsor of each device, as far as its own word has been read.
    pub fn vouchers(&self) -> BTreeMap<DeviceId, DeviceId> {
        let seated = self.roster.devices.keys().filter_map(|id| Some((*id, self.voucher(*id)?)));
        seated.chain(self.applications()).collect()
    }

    fn voucher(&self, id: DeviceId) -> Option<DeviceId> {
        let admitted = self.authority.roster().devices().get(&id)?;
        let sponsor = self.roster.devices.get(&id)?.sponsor?;
        (sponsor != admitted.signer || admitted.sponsors.len() == 1).then_some(sponsor)
    }
}

impl Space {
    /// Reads the logs if a device would otherwise go for want of its sponsor's word.
    #[boxed]
    pub(super) async fn hear_sponsors(&self) -> Result<()> {
        let unvouched = self.with(State::unvouched);
        // One that has been demoted may be out of reach of the logs, and leaves them to the admins.
        if unvouched.is_empty() || !self.with(|state| state.is_acting_admin() || state.is_kit()) {
            return Ok(());
        }
        self.reach.rare("an admission had outrun its sponsor's word");
        // An honest signer had read that word, or saved it, before it told anyone.
        self.clock().sleep_until(self.now() + self.staleness()).await;
        self.catch_up().await?;
        self.update(|state, update| {
            state.authority.sought.extend(unvouched);
            // The cut-offs that waited for this must hear of it.
            state.authority.note(update, |_| ());
            Ok(())
        })
    }
}
