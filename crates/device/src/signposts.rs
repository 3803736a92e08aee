//! Whether the recovery kit still finds its space, with the signposts that this device has shown.

use cranny_format::{Hash, code::Signpost, encode, enrolment::Role};

use crate::{Result, Session, session::Note};

impl Session {
    /// A signpost, if this is an admin's device and the kit may not work without a new one.
    pub fn signpost_owed(&self) -> Result<Option<Signpost>> {
        let is_admin = self.space.status().role == Role::Admin;
        // There is none while the keys are changing.
        let Some(signpost) = is_admin.then(|| self.space.signpost().ok()).flatten() else {
            return Ok(None);
        };
        let Some(shown) = self.note::<Hash>(Note::Signposted)? else {
            return self.note_signpost(&signpost).map(|()| None);
        };
        Ok((shown != self.footing(&signpost)).then_some(signpost))
    }

    /// Notes that the user has this signpost.
    pub fn note_signpost(&self, signpost: &Signpost) -> Result<()> {
        self.set_note(Note::Signposted, &self.footing(signpost), false)
    }

    /// The kit must reach the home stores, and a revoked admin can delete the grants that lead on.
    fn footing(&self, signpost: &Signpost) -> Hash {
        let homes: Vec<_> = signpost.homes.iter().map(|it| (&it.url, &it.credential)).collect();
        let roster = self.space.devices();
        let lost = roster.iter().filter(|it| it.revoked && it.role == Role::Admin).count();
        Hash::of(&zeroize::Zeroizing::new(encode(&(homes, lost))))
    }
}
