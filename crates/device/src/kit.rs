//! Whether the recovery kit of a space that this device made has reached its user.

use crate::{Result, Session, session::Note};

impl Session {
    /// Whether its showing was broken off, and no copy has been tested since.
    pub fn is_kit_unconfirmed(&self) -> bool {
        self.note(Note::KitUnconfirmed).is_ok_and(|it| it == Some(true))
    }

    /// Durably notes whether the user has it.
    pub fn note_kit(&self, is_kept: bool) -> Result<()> {
        self.set_note(Note::KitUnconfirmed, &!is_kept, true)
    }
}
