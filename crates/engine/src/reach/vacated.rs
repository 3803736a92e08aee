//! Removed stores that an admin has seen to be empty. They are used while they answer, since one may
//! come back from a backup, and nothing waits for them.

use std::collections::BTreeSet;

use cranny_format::StoreId;

use super::Reach;

/// Whether one store can be done without.
#[derive(Default)]
pub(super) struct Vacancy {
    is_vacated: bool,
    /// Whether the last look at it timed out.
    is_silent: bool,
    /// How many callers need it all the same.
    needs: usize,
}

impl Vacancy {
    pub fn excuses(&self, has_failed: bool) -> bool {
        self.is_vacated && self.needs == 0 && (self.is_silent || has_failed)
    }
}

/// While this lives, its store counts among the [existing](Reach::existing) ones even if it is out.
pub(crate) struct Needed<'a>(&'a Reach, StoreId);

impl Drop for Needed<'_> {
    fn drop(&mut self) {
        self.0.edit_vacancy(self.1, |it| it.needs -= 1);
    }
}

impl Reach {
    pub fn set_vacated(&self, stores: &BTreeSet<StoreId>) {
        let mut all = self.vacancies.lock();
        stores.iter().for_each(|store| _ = all.entry(*store).or_default());
        all.iter_mut().for_each(|(store, it)| it.is_vacated = stores.contains(store));
    }

    pub fn note_silence(&self, store: StoreId, is_silent: bool) {
        self.edit_vacancy(store, |it| it.is_silent = is_silent);
    }

    pub fn need(&self, store: StoreId) -> Needed<'_> {
        self.edit_vacancy(store, |it| it.needs += 1);
        Needed(self, store)
    }

    fn edit_vacancy(&self, store: StoreId, edit: impl FnOnce(&mut Vacancy)) {
        edit(self.vacancies.lock().entry(store).or_default());
    }
}
