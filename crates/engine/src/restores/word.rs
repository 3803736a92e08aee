//! Telling every device that a store has gone back, and that it is swept. In between, none of them calls a
//! revocation done whose keys that store had, and any admin may sweep it.

use std::collections::BTreeSet;

use cranny_format::{
    DeviceId, StoreId,
    enrolment::Role,
    epoch::StoreState,
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

use crate::{
    Error, Result, Space,
    logs::Draft,
    state::{State, places::GoneBack},
};

const TOLD_MEANWHILE: Error = Error::Waiting("another task has told of that store");

/// An admin's word that it has swept a store since it read the [`GoneBack`] in one manifest.
#[derive(Serialize, Deserialize)]
pub(super) struct Swept {
    store: StoreId,
    author: DeviceId,
    sequence: u64,
}

impl Remark for Swept {
    const KIND: Kind = Kind::new(212, Role::Admin, Keep::Latest);
    type Subject = (StoreId, DeviceId);

    fn subject(&self) -> Self::Subject {
        (self.store, self.author)
    }
}

impl State {
    /// The stores that an admin has said to have gone back, and that none has swept since.
    pub(super) fn doubted_stores(&self) -> BTreeSet<StoreId> {
        self.sweeps_awaited().map(|it| it.store).collect()
    }

    /// What a sweep of a store may say at its end, if it begins now.
    pub(super) fn sweeps_awaited_of(&self, store: StoreId) -> Vec<Swept> {
        self.sweeps_awaited().filter(|it| it.store == store && self.is_acting_admin()).collect()
    }

    /// A revoked admin's sweep counts only for a store that has been removed, and so may be off (I8).
    fn sweeps_awaited(&self) -> impl Iterator<Item = Swept> {
        self.remarks.all::<GoneBack>().filter_map(|doubt| {
            let (store, author, sequence) = (doubt.value.store, doubt.author, doubt.sequence);
            let state = self.standing.stores.get(&store)?.state;
            let is_swept = self.remarks.about::<Swept>(&(store, author)).any(|it| {
                it.value.sequence == sequence
                    && (state == StoreState::Retired || !self.standing.revoked.contains(&it.author))
            });
            (!is_swept && state != StoreState::Destroyed).then_some(Swept {
                store,
                author,
                sequence,
            })
        })
    }

    /// What this admin has yet to say of the stores whose sweep it owes.
    fn untold_restores(&self) -> Vec<Fact> {
        let may_tell = self.is_acting_admin() && self.takes_wrapped_remarks();
        let owed = self.restores.unswept.iter().filter(|_| may_tell);
        let words = owed.map(|(store, sweep)| GoneBack { store: *store, number: sweep.number });
        let is_told = |word: &GoneBack| {
            let mut said = self.remarks.about::<GoneBack>(&word.store);
            said.any(|it| it.author == self.me && it.value == *word)
        };
        words.filter(|word| !is_told(word)).map(|word| Fact::remark(&word)).collect()
    }
}

impl Space {
    /// Tells the other devices of the stores that have gone back. If the stores take no manifest, that
    /// stays due and holds up no sweep.
    ///
    /// A copy of a disk finds the count that the other has put, and must not take the seat to say so.
    #[boxed]
    pub(crate) async fn tell_of_restores(&self) -> Result<()> {
        self.date_new_words()?;
        // A suspicion must not be settled before the restore that replaces it is known.
        let untold = |state: &State| {
            [
                state.untold_restores(),
                state.untold_asks(),
                state.untold_of_places(),
                self.untold_keepsakes(state),
            ]
            .concat()
        };
        if self.is_seated()? { self.tell_of_stores(untold).await } else { Ok(()) }
    }

    /// The same for a sweep that has ended. If nobody hears of it, it is made again.
    #[boxed]
    pub(super) async fn tell_of_sweep(&self, words: &[Swept]) -> Result<()> {
        self.tell_of_stores(|state| {
            words.iter().filter(|_| state.is_acting_admin()).map(Fact::remark).collect()
        })
        .await
    }

    async fn tell_of_stores(&self, facts: impl Fn(&State) -> Vec<Fact>) -> Result<()> {
        if self.with(&facts).is_empty() {
            return Ok(());
        }
        let draft = |state: &State| match facts(state) {
            facts if facts.is_empty() => Err(TOLD_MEANWHILE),
            facts => Ok(Draft::from(facts)),
        };
        match self.publish_with(draft, |_, _| Ok(())).await {
            Err(Error::Cloned) => Ok(()),
            told => told.or_else(Error::unless_transient),
        }
    }
}
