//! What is left to do once the recovery kit has let this device in.

use cranny_engine::{DeviceInfo, Stage};
use cranny_format::enrolment::Role;

use crate::{Device, Result, Session};

impl Session {
    /// The other admins that nobody is known to have revoked.
    pub fn other_admins(&self) -> Vec<DeviceInfo> {
        let mut admins = self.space.devices();
        admins.retain(|it| it.role == Role::Admin && !it.revoked && it.id != self.space.device());
        admins
    }

    /// Whether some revocation is not done. The kit may be what it was waiting for.
    pub fn has_unfinished_revocation(&self) -> bool {
        let revoked = self.space.devices().into_iter().filter(|device| device.revoked);
        revoked.filter_map(|it| self.space.revocation(it.id)).any(|it| it.stage < Stage::Done)
    }
}

impl Device {
    /// Takes a space's revocations as far as this device can. Repairs, which can take many minutes, are
    /// left to the next sync.
    #[boxed]
    pub async fn carry_on_revocations(&self, session: &Session) -> Result<()> {
        self.hand_over_requests(session).await?;
        session.space.tend().await?;
        session.folder.note_finished_revocations()?;
        session.forget_finished_requests()
    }
}
