//! A lost admin's word that a store was wiped counts for nothing, since its thief could say that of a mount point.
//!
//! But a word that a device had heard before the loss is not the thief's. So each notes when it first heard one, and
//! whoever then revokes that admin makes the word its own.

use cranny_format::{DeviceId, Hash};

use crate::{
    Result, Space,
    state::State,
    tables::{self, Key, Table},
};

/// Its row has the wall time at which this device first knew of that word.
fn key(word: (DeviceId, Hash)) -> Key {
    Table::Precautions.key(("settled", word))
}

impl Space {
    /// Dates the words that are new, and adopts those from before their admin's loss.
    pub(crate) fn review_earlier_words(&self) -> Result<()> {
        for word @ (admin, settled) in self.with(State::settled_by_others) {
            let lost_at = self.with(|state| state.local.intents.get(&admin).map(|it| it.lost_at()));
            match tables::get::<u64>(&*self.db, &key(word))? {
                Some(heard) if Some(heard) <= lost_at => {
                    self.edit_places(|it| it.adopt(settled))?
                }
                Some(_) => {}
                None => self.update(|_, update| {
                    update.tx.put(key(word), &update.wall);
                    Ok(())
                })?,
            }
        }
        Ok(())
    }
}
