//! The logins that a device holds for a store's server and does not use on that store: its own for
//! another URL, and those of its other spaces. A thief can use them there, so the admins are told of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    Hash, encode,
    epoch::{StoreSpec, StoreState},
};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::{
    Env, Error, Power, Result, Space, StoreErrorKind,
    credentials::holders::RETRIAL_PATIENCE,
    own_logins::{Finding, tag_of},
    state::store_notes::{Note, Word, seal},
};

/// How long a login is left alone that a working store has given no clear answer to.
const RETRIAL_PAUSE: Duration = Duration::from_secs(600);

/// When each such login may be tried again.
#[derive(Default)]
pub(crate) struct Retrials(Mutex<BTreeMap<Hash, Duration>>);

/// One spare login on one store.
pub(crate) struct Spare {
    /// The store under that login.
    pub there: StoreSpec,
    /// Whether it was given with `undelete=yes`.
    has_trash: bool,
}

impl Env {
    /// This device's own logins by URL and credential, but for the undecided ones.
    pub(crate) fn accepted_logins(&self) -> impl Iterator<Item = (String, String)> {
        let own = self.own_credentials.clone().into_iter();
        own.filter(|(url, _)| !self.undecided_logins.contains(url))
    }

    /// Every login that this device holds apart from this space's shared ones, by URL and credential.
    pub(crate) fn held_logins(&self) -> BTreeSet<(String, String)> {
        let others = self.other_spaces.iter().flat_map(|it| it.logins());
        let all = self.accepted_logins().chain(others);
        all.filter(|(_, credential)| !credential.is_empty()).collect()
    }

    /// Those that are for the server of one of `stores`, and are not the one in use there.
    pub(crate) fn spare_logins(&self, stores: &[StoreSpec]) -> Vec<Spare> {
        let (held, mut spares) = (self.held_logins(), BTreeMap::new());
        for store in stores {
            let used = self.own_credentials.get(&store.url).unwrap_or(&store.credential);
            for (url, credential) in held.iter().filter(|(_, it)| it != used) {
                let there = StoreSpec { credential: credential.clone(), ..store.clone() };
                let given = StoreSpec { url: url.clone(), ..there.clone() };
                if self.connector.share_logins(&given, store) {
                    let spare = Spare { there, has_trash: false };
                    spares.entry((store.id, credential)).or_insert(spare).has_trash |=
                        url.split(['?', '&']).any(|option| option == "undelete=yes");
                }
            }
        }
        spares.into_values().collect()
    }
}

impl Space {
    /// Returns once the admins can know of each spare login: what it can do, or that it is not tried.
    #[boxed]
    pub async fn tell_of_spare_logins(&self) -> Result<()> {
        if !self.untried_spare_logins()?.is_empty() {
            // The space may share one of them by now.
            self.catch_up_once().await?;
        }
        let spares = self.untried_spare_logins()?;
        let told: Result<()> =
            join_all(spares.iter().map(|it| self.tell_of_spare(it))).await.into_iter().collect();
        self.settle_shared_logins()?;
        told.and(self.save_notes().await)
    }

    /// Notes the powers that spare logins have gained since their last trial.
    #[boxed]
    pub(crate) async fn try_spares_again(&self) -> Result<()> {
        let spares = self.spares_on_active_stores();
        let trials = spares.iter().map(async |spare| {
            let there = &spare.there;
            if self.reach.trouble(there.id).is_some()
                || !self.is_outdated_finding(Finding::SpareTold, there)?
                || !self.is_due_for_trial(there)
            {
                return Ok(());
            }
            let Some(Ok(words)) =
                self.clock().timeout(3 * RETRIAL_PATIENCE, self.try_spare(spare)).await
            else {
                self.retrials
                    .0
                    .lock()
                    .insert(tag_of(&self.keys, there), self.now() + RETRIAL_PAUSE);
                return Ok(());
            };
            words.into_iter().try_for_each(|word| self.note_of_store(Note(there.id, word)))?;
            self.record_finding(Finding::SpareTold, there)
        });
        join_all(trials).await.into_iter().collect()
    }

    pub(crate) fn spares_on_active_stores(&self) -> Vec<Spare> {
        let has_logins = !self.reach.env.held_logins().is_empty();
        let stores = self.stores_where(|_, it| has_logins && it.state == StoreState::Active);
        self.reach.env.spare_logins(&stores)
    }

    fn is_due_for_trial(&self, there: &StoreSpec) -> bool {
        let due = self.retrials.0.lock().get(&tag_of(&self.keys, there)).copied();
        due.is_none_or(|due| self.now() >= due) && !self.shared_logins().contains(there)
    }

    /// Whether [`Self::tell_of_spare_logins`] has a login to try or to settle.
    pub(crate) fn owes_spare_checks(&self) -> Result<bool> {
        Ok(!self.untried_spare_logins()?.is_empty() || !self.shared_logins_in_doubt().is_empty())
    }

    fn untried_spare_logins(&self) -> Result<Vec<Spare>> {
        let mut untried = Vec::new();
        for spare in self.spares_on_active_stores() {
            if !self.has_found(Finding::SpareTold, &spare.there)?
                && self.is_due_for_trial(&spare.there)
            {
                untried.push(spare);
            }
        }
        Ok(untried)
    }

    /// Each store under the credentials that its revocations look after by themselves.
    fn shared_logins(&self) -> Vec<StoreSpec> {
        let tracked = self.with(|state| state.strong_credentials());
        let secrets = BTreeSet::from_iter(tracked.into_iter().map(|it| it.secret));
        let with_each = |store: StoreSpec| {
            let all = secrets.iter().cloned().chain([store.credential.clone()]);
            all.map(move |credential| StoreSpec { credential, ..store.clone() })
        };
        self.stores().into_iter().flat_map(with_each).collect()
    }

    /// A joiner cannot tell which of its logins the space has too.
    fn shared_logins_in_doubt(&self) -> Vec<Note> {
        let tags = self.with(|state| {
            let stores = state.standing.stores.keys();
            let doubts = stores.flat_map(|store| state.untried_logins(self.me, *store));
            BTreeSet::from_iter(doubts.map(|(tag, _)| tag))
        });
        if tags.is_empty() {
            return Vec::new();
        }
        let shared = self.shared_logins().into_iter().map(|it| (it.id, tag_of(&self.keys, &it)));
        let doubted = shared.filter(|(_, tag)| tags.contains(tag));
        doubted.map(|(store, tag)| Note(store, Word::Tried(tag))).collect()
    }

    fn settle_shared_logins(&self) -> Result<()> {
        self.shared_logins_in_doubt().into_iter().try_for_each(|note| self.note_of_store(note))
    }

    /// Two spaces take up a new login one after the other, and meanwhile it is a spare one in the second.
    /// Its device then shows which it was, and an admin checks that, since a thief could say the same.
    pub(crate) fn note_spares_now_shared(&self) -> Result<()> {
        if !self.stores_where(|state, it| state.spares(self.me, it.id).next().is_some()).is_empty()
        {
            for login in self.shared_logins() {
                let salt = self.salt_of(&login);
                let spare = (seal(salt, &login.credential), None);
                if self.with(|state| state.spares(self.me, login.id).any(|it| it == spare)) {
                    self.note_of_store(Note(login.id, Word::Salt(self.me, salt)))?;
                }
            }
        }
        let shown = self.with(|state| state.is_acting_admin().then(|| state.spares_shown_shared()));
        shown.into_iter().flatten().try_for_each(|note| self.note_of_store(note))
    }

    fn salt_of(&self, login: &StoreSpec) -> Hash {
        Hash::of(&encode(&("salt", self.keys.root(), login.id, &login.credential)))
    }

    /// Whatever leaves the trial open leaves the login noted as not tried.
    async fn tell_of_spare(&self, spare: &Spare) -> Result<()> {
        let (there, tag) = (&spare.there, tag_of(&self.keys, &spare.there));
        self.note_untried(there)?;
        if self.require_working(there).await.is_err() {
            return Ok(());
        }
        let words = self.try_spare(spare).await;
        match (words, self.require_working(there).await) {
            (Ok(words), Ok(())) => {
                for word in words.into_iter().chain([Word::Tried(tag)]) {
                    self.note_of_store(Note(there.id, word))?;
                }
                return self.record_finding(Finding::SpareTold, there);
            }
            (Err(Error::Unavailable { .. }), Ok(())) => {
                self.retrials.0.lock().insert(tag, self.now() + RETRIAL_PAUSE);
            }
            _ => {}
        }
        Ok(())
    }

    /// What there is to say of a spare login.
    async fn try_spare(&self, Spare { there, has_trash }: &Spare) -> Result<Vec<Word>> {
        let can_get = !self.is_turned_away(there).await?
            && match self.is_same_place(there).await {
                // The server gives it a folder of its own.
                Ok(false) => return Ok(Vec::new()),
                Err(Error::Unavailable { cause, .. }) if cause.kind == StoreErrorKind::Refused => {
                    false
                }
                shown => shown?,
            };
        // One that only lists finds the names for another to get.
        let lists = self.allows(there, Power::List).await?;
        let undeletes = can_get && (*has_trash || self.allows(there, Power::Undelete).await?);
        let word =
            |power| Word::Spare(self.me, seal(self.salt_of(there), &there.credential), power);
        let words = [
            (can_get || lists, word(None)),
            (lists, word(Some(Power::List))),
            (undeletes, word(Some(Power::Undelete))),
        ];
        Ok(words.into_iter().filter_map(|(holds, word)| holds.then_some(word)).collect())
    }
}
