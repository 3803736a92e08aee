//! A lost admin's word that a store was wiped counts for nothing, since its thief could say that of a mount point.
//!
//! But a word that a device had heard before the loss is not the thief's. So each notes when it first heard one, and
//! whoever then revokes that admin makes the word its own, unless its user later gives an earlier time for the loss.

use crate::{
    Result, Space,
    state::State,
    tables::{self, Table},
};

impl Space {
    /// Dates the words that are new.
    pub(crate) fn date_new_words(&self) -> Result<()> {
        for word in self.with(State::undated_words) {
            self.update(|state, update| {
                // Earlier releases kept a row for each.
                let heard = tables::get(&*self.db, &Table::Precautions.key(("settled", word)))?;
                state.places.date(update, word, heard.unwrap_or(update.wall));
                Ok(())
            })?;
        }
        Ok(())
    }
}
