//! Whether the recovery kit still finds its space, with the signposts that this device has shown.

use cranny_format::{Hash, code::Signpost, encode, enrolment::Role, epoch::StoreSpec};

use crate::{Result, Session, session::Note};

impl Session {
    /// A signpost, if this is an admin's device and the kit may not work without a new one.
    pub fn signpost_owed(&self) -> Result<Option<Signpost>> {
        // It is noted on any device and at any time, since a change may come before the next call.
        let Some(shown) = self.note::<Hash>(Note::Signposted)? else {
            let footing = self.footing(&self.space.home_stores())?;
            return self.set_note(Note::Signposted, &footing, false).map(|()| None);
        };
        let is_admin = self.space.role() == Role::Admin;
        // There is none while the keys are changing.
        let Some(signpost) = is_admin.then(|| self.space.signpost().ok()).flatten() else {
            return Ok(None);
        };
        Ok((shown != self.footing(&signpost.homes)?).then_some(signpost))
    }

    /// Notes that the user has this signpost.
    pub fn note_signpost(&self, signpost: &Signpost) -> Result<()> {
        self.set_note(Note::Signposted, &self.footing(&signpost.homes)?, false)
    }

    /// Notes the signpost that a recovery began from, if the homes are others by now.
    pub(crate) fn note_signpost_used(&self, used: &Signpost) -> Result<()> {
        let homes = self.space.home_stores();
        let is_same = homes.iter().map(|it| it.id).eq(used.homes.iter().map(|it| it.id));
        if is_same { Ok(()) } else { self.note_signpost(used) }
    }

    /// The kit must reach the home stores, and needs the grants that lead on. A revoked device that was ever an
    /// admin can delete those, and a store can lose them.
    fn footing(&self, homes: &[StoreSpec]) -> Result<Hash> {
        let homes: Vec<_> = homes.iter().map(|it| (&it.url, &it.credential)).collect();
        let lost = self
            .space
            .revoked_ids()
            .into_iter()
            .filter(|id| self.space.was_ever_admin(*id))
            .count();
        let lost = lost + self.space.kit_doubts()? as usize;
        Ok(Hash::of(&zeroize::Zeroizing::new(encode(&(homes, lost)))))
    }
}
