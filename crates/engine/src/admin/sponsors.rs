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
        let (sides, vouchers) = (self.authority.sides(), self.vouchers());
        let is_leaving = |id: DeviceId| {
            let is_revoked = |it: &cranny_protocol::roster::Device| it.revoked.is_some();
            self.standing.revoked.contains(&id)
                || sides.iter().any(|side| side.roster().devices().get(&id).is_some_and(is_revoked))
        };
        let devices = sides.iter().flat_map(|side| side.roster().devices());
        let unvouched = devices.filter(|(id, device)| {
            device.revoked.is_none()
                && device.sponsors.len() > 1
                && !vouchers.contains_key(id)
                && !self.authority.sought.contains(id)
                && is_leaving(device.signer)
        });
        unvouched.map(|(id, _)| *id).collect()
    }

    /// The sponsor of each device, as far as its own word has been read.
    pub fn vouchers(&self) -> BTreeMap<DeviceId, DeviceId> {
        let chain = self.authority.roster().devices();
        let seated = self.roster.devices.iter().filter_map(|(id, device)| {
            let (sponsor, admitted) = (device.sponsor?, chain.get(id)?);
            (sponsor != admitted.signer || admitted.sponsors.len() == 1).then_some((*id, sponsor))
        });
        seated.chain(self.applications()).collect()
    }
}

impl Space {
    /// Reads the logs if a device would otherwise go for want of its sponsor's word.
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
