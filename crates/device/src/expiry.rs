//! Which of a space's stores have said that they will delete its objects.

use std::collections::BTreeSet;

use cranny_format::epoch::StoreState;

use crate::{Result, Session, session::Note};

impl Session {
    /// The URLs of those that the space uses. It durably adds the ones that have `just_said` so.
    pub fn expiring_stores(&self, just_said: Vec<String>) -> Result<BTreeSet<String>> {
        let noted: BTreeSet<String> = self.note(Note::Expiring)?.unwrap_or_default();
        let mut all = BTreeSet::from_iter(noted.iter().cloned().chain(just_said));
        if !all.is_empty() {
            let stores = self.space.stores();
            all.retain(|url| {
                stores.iter().any(|it| it.url == *url && it.state == StoreState::Active)
            });
        }
        if !all.is_subset(&noted) {
            self.set_note(Note::Expiring, &all, true)?;
        }
        Ok(all)
    }

    /// Durably notes what a probe has found of one store.
    pub fn note_expiry(&self, url: &str, expires: bool) -> Result<()> {
        let mut all: BTreeSet<String> = self.note(Note::Expiring)?.unwrap_or_default();
        match if expires { all.insert(url.to_owned()) } else { all.remove(url) } {
            true => self.set_note(Note::Expiring, &all, true),
            false => Ok(()),
        }
    }
}
