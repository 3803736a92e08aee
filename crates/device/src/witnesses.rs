//! Finishing revocations without the witnesses that a user names.

use cranny_engine::WitnessId;
use cranny_format::DeviceId;

use crate::{Result, Session, Target};

impl Session {
    /// Has these revocations finish without the `device` that `name` was found to mean, or else the invite of
    /// that id, and says whether this space has one. [`cranny_engine::Space::save_marks`] tells the other devices.
    pub fn do_without(
        &self,
        lost: &[DeviceId],
        name: &str,
        device: Option<&Target>,
    ) -> Result<bool> {
        let entries = device.map(|it| it.entries(&self.space.devices()));
        let devices = Vec::from_iter(entries.iter().flatten().map(|it| it.id));
        // A thief can make any number of invites, so the lost device's own name stands for them all.
        let mut invites = self.space.unused_invites()?;
        invites.retain(|it| devices.contains(&it.by) && self.space.revocation(it.by).is_some());
        let invites =
            invites.iter().map(|it| it.id).chain(name.parse().ok().filter(|_| devices.is_empty()));
        // It stands for its erased saves too, but only once the user can have been told of those.
        let absent = Vec::from_iter(lost.iter().flat_map(|it| self.space.absent_witnesses(*it)));
        let awaited = devices.iter().filter(|it| {
            self.space.revocation(**it).is_none()
                || absent.iter().any(|one| one.id == WitnessId::Device(**it))
        });
        let named = Vec::from_iter(
            awaited.map(|it| WitnessId::Device(*it)).chain(invites.map(WitnessId::Invite)),
        );
        for witness in &named {
            lost.iter().try_for_each(|lost| self.space.do_without(*lost, *witness))?;
        }
        Ok(!named.is_empty() || !devices.is_empty())
    }
}
