//! Introductions: how a device that a rotation missed comes to hear an admin that it does not know.
//!
//! A device looks for grants only from the admins of the epochs that it holds. If the rotation that
//! missed it also named a new admin, that admin's grants would never be found, and the device would
//! go on saving into a dead epoch. So the admin also hands it the commits that lead up to its own
//! appointment, at a place that only the device, its owner and the admins can name.

use bytes::Bytes;
use cranny_format::{
    DeviceId, Name, Signed, StoreId,
    envelope::{unwrap, wrap},
    epoch::Epoch,
    keys::WrapKey,
};

use super::grants::open_commit;
use crate::{Result, Space, Traffic, reach::Need, state::State};

impl State {
    /// Whether `device` looks for this admin's grants.
    pub fn is_heard_by(&self, device: DeviceId) -> bool {
        let names_me = |epoch: &Epoch| epoch.admins.iter().any(|admin| admin.id() == self.me);
        self.me == self.standing.top.settings.kit.0.id()
            || self
                .epochs
                .records
                .values()
                .any(|epoch| names_me(epoch) && self.holds(device, epoch))
    }
}

impl Space {
    /// The introduction for a device: the commit of every open epoch, as its issuer signed it.
    pub(crate) async fn introduction(
        &self,
        device: DeviceId,
        key: &WrapKey,
    ) -> Result<Option<(Name, Bytes)>> {
        let Some(name) = self.introduction_name(device)? else { return Ok(None) };
        let mut commits = Vec::<Signed<Epoch>>::new();
        for epoch in self.with(|state| Vec::from_iter(state.epochs.records.values().cloned())) {
            let (place, homes) = (epoch.stratum.key.commit(), &epoch.stratum.homes);
            let open = |bytes| {
                let signed = place.open::<Signed<Epoch>>(bytes).ok()?;
                (signed.unverified().ok()? == *epoch).then_some(signed)
            };
            // The commit may be so new that it is still stale.
            let mut found = Vec::new();
            for wait in [std::time::Duration::ZERO, self.staleness()] {
                if found.is_empty() {
                    self.clock().sleep(wait).await;
                    let find =
                        self.reach.find(homes, place.name, Need::Quorum, Traffic::Control, open);
                    found = find.await?.values;
                }
            }
            commits.extend(found);
        }
        self.reach.rare("an admin introduced itself to a missed device");
        Ok(wrap(key, name, &commits, &mut self.rng()).ok().map(|wrapped| (name, wrapped)))
    }

    /// Adopts what this device's introduction proves, and returns whether any of it is new.
    pub(super) async fn read_introduction(&self) -> Result<bool> {
        // Every later rotation knows of a device that a settled epoch granted to.
        if self.with(|state| {
            state.standing.is_settled() && state.standing.top.recipients.contains(&self.me)
        }) {
            return Ok(false);
        }
        let Some(name) = self.introduction_name(self.me)? else { return Ok(false) };
        let homes: Vec<StoreId> = self.top().stratum.homes.clone();
        let open = |bytes: Bytes| unwrap::<Vec<Signed<Epoch>>>(&self.keys, name, &bytes).ok();
        let found = self.reach.find(&homes, name, Need::Quorum, Traffic::Control, open).await?;
        self.update(|state, update| {
            let known = state.epochs.strata.len();
            for signed in found.values.iter().flatten() {
                // A commit counts only if its issuer's grant would have.
                let mut issuers = state.leads().into_iter().map(|lead| lead.issuer);
                if let Some(epoch) = issuers.find_map(|by| open_commit(signed, self.space, &by)) {
                    state.adopt(update, epoch)?;
                }
            }
            Ok(state.epochs.strata.len() > known)
        })
    }

    /// The name derives from the device's first ticket, so that no move of its pickup changes it.
    pub(crate) fn introduction_name(&self, device: DeviceId) -> Result<Option<Name>> {
        let joining = || Some(self.reach.anchor().filter(|_| device == self.me)?.ticket);
        let first = self.tickets(device)?.1.into_iter().next().or_else(joining);
        Ok(first.map(|ticket| ticket.introduction()))
    }
}
