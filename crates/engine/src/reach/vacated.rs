//! Removed stores that an admin has seen to be empty, and for which nothing waits.
//!
//! Routine work uses one until it fails, and then does without it. That failure says nothing of what the
//! store holds now. So whoever concludes that something is gone [asks](Reach::ask_removed) it anew, and
//! [needs](Reach::need) it if it answers.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{Name, StoreId};
use tokio::sync::oneshot;

use super::Reach;
use crate::{Traffic, blobs::LOOKS};

/// Whether one store can be done without.
#[derive(Default)]
pub(super) struct Vacancy {
    is_vacated: bool,
    /// Whether it has failed or been silent. One that serves gets may still refuse all else.
    is_excused: bool,
    /// How many callers need it all the same.
    needs: usize,
    /// How long it took over the last look that it answered.
    took: Duration,
}

impl Vacancy {
    pub fn excuses(&self, is_failing: bool) -> bool {
        self.is_vacated && self.needs == 0 && (self.is_excused || is_failing)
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

    /// Sets whether routine work does without a store, if that is vacated.
    pub fn excuse(&self, store: StoreId, is_excused: bool) {
        self.edit_vacancy(store, |it| it.is_excused = is_excused && it.is_vacated);
    }

    pub fn need(&self, store: StoreId) -> Needed<'_> {
        self.edit_vacancy(store, |it| it.needs += 1);
        Needed(self, store)
    }

    /// Whether a store that may be switched off serves a name, whatever became of earlier requests.
    /// There is no answer if it fails several times in a row, or is silent.
    #[boxed]
    pub async fn ask_removed(&self, store: StoreId, name: Name) -> Option<bool> {
        let (reach, (sender, receiver)) = (self.clone(), oneshot::channel());
        // The request outlives the wait, so that the next look knows a slow store from a silent one.
        self.spawn(async move {
            for _ in 0..LOOKS {
                let sent = reach.now();
                match reach.holds(store, name, Traffic::Control).await {
                    Ok(is_served) => {
                        reach.edit_vacancy(store, |it| it.took = reach.now() - sent);
                        let _ = sender.send(is_served);
                        return;
                    }
                    Err(_) if sender.is_closed() => return,
                    Err(_) => {}
                }
            }
        });
        let patience = self.lease_length() + self.edit_vacancy(store, |it| it.took);
        let answer = self.runtime().timeout(patience, receiver).await.and_then(Result::ok);
        if answer.is_none() {
            self.excuse(store, true);
        }
        answer
    }

    fn edit_vacancy<T>(&self, store: StoreId, edit: impl FnOnce(&mut Vacancy) -> T) -> T {
        edit(self.vacancies.lock().entry(store).or_default())
    }
}
