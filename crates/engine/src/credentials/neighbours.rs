//! One credential often opens several stores of its server. So it is tried on each of the space's that is
//! there, and not only on the one that it was given for.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_format::{
    StoreId,
    epoch::{StoreSpec, StoreState, StrongCredential},
};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::holders::{OPEN_TRIAL_PAUSE, RETRIAL_PATIENCE};
use crate::{Error, Power, Result, Space, own_logins::Finding, state::State, suits_cards};

/// The logins that still await a first trial on a neighbour. Finding them takes a look at each pair of stores,
/// so that is done only when the stores have changed, or a finding has been withdrawn.
pub(super) struct Untried {
    among: Arc<BTreeMap<StoreId, StoreSpec>>,
    for_card: bool,
    logins: Vec<StoreSpec>,
}

/// The trials that one caller has begun, by neighbour and credential. Stores that share a credential would
/// otherwise each ask every neighbour the same.
#[derive(Default)]
pub(super) struct Trials(Mutex<BTreeMap<(StoreId, String), Arc<Trial>>>);

type Trial = OnceCell<Result<Option<bool>>>;

impl Space {
    /// The space's other stores in use on a store's server.
    fn neighbours(&self, store: &StoreSpec) -> Vec<StoreSpec> {
        self.stores_where(|_, it| {
            it.id != store.id
                && it.state == StoreState::Active
                && self.reach.env.connector.share_logins(it, store)
        })
    }

    fn is_untried_on(&self, store: &StoreSpec, neighbour: &StoreSpec) -> bool {
        let there = StoreSpec { credential: store.credential.clone(), ..neighbour.clone() };
        ![&*neighbour.credential, ""].contains(&&*store.credential)
            && self.has_found(Finding::Harmless, &there) != Ok(true)
    }

    /// Whether a store has a neighbour on which its credential has never been seen to be harmless.
    pub(crate) fn has_untried_neighbour(&self, store: &StoreSpec) -> bool {
        self.neighbours(store).iter().any(|it| self.is_untried_on(store, it))
    }

    fn awaits_trial(&self, login: &StoreSpec) -> bool {
        self.has_untried_neighbour(login)
            && self.has_found(Finding::OpensNeighbour, login) != Ok(true)
    }

    /// The credentials that a link, and a card if there is one, could hold.
    fn logins_to_give(&self, for_card: bool) -> Vec<StoreSpec> {
        let mut logins = self.stores();
        logins.retain(|it| match it.state {
            StoreState::Destroyed => false,
            state => for_card || state == StoreState::Active && !it.content_only,
        });
        let own = logins.iter().filter(|_| for_card).filter_map(|it| self.own_login(it.id));
        // What is recorded of a store's shared credential says nothing of an own login.
        let own = Vec::from_iter(own);
        logins.retain(suits_cards);
        [logins, own].concat()
    }

    fn untried_logins(&self, for_card: bool) -> Vec<StoreSpec> {
        let mut slot = self.credential_tests.untried.lock();
        let is_current = |it: &Untried| {
            it.for_card == for_card && self.with(|state| state.standing.stores == it.among)
        };
        let mut untried = slot.take().filter(is_current).unwrap_or_else(|| Untried {
            among: self.with(|state| state.standing.stores.clone()),
            for_card,
            logins: self.logins_to_give(for_card),
        });
        untried.logins.retain(|it| self.awaits_trial(it));
        slot.insert(untried).logins.clone()
    }

    /// Withdraws a finding about neighbours, which can leave a login untried again.
    fn withdraw_finding(&self, finding: Finding, login: &StoreSpec) -> Result<()> {
        if self.has_found(finding, login)? {
            self.forget_finding(finding, login)?;
            *self.credential_tests.untried.lock() = None;
        }
        Ok(())
    }

    /// Gives the credentials that a link or a card could hold their first trial on each neighbour, so that
    /// a later outage holds neither up. Says when to try again those that are left open.
    #[boxed]
    pub(crate) async fn try_new_neighbours(&self, for_card: bool) -> Result<Option<Duration>> {
        let logins = self.untried_logins(for_card);
        let (due, epoch) = (&self.credential_tests.neighbours_due, self.top().id());
        let begun = Trials::default();
        let trials = logins.iter().map(async |login| {
            let key = (login.id, login.credential.clone());
            let is_up = |it: &StoreSpec| self.reach.trouble(it.id).is_none();
            if due.lock().get(&key).is_some_and(|it| it.0 == epoch && self.now() < it.1)
                || !self
                    .neighbours(login)
                    .iter()
                    .any(|it| is_up(it) && self.is_untried_on(login, it))
            {
                return Ok(());
            }
            self.try_briefly(login, &begun).await?;
            due.lock().insert(key, (epoch, self.now() + OPEN_TRIAL_PAUSE));
            if !self.awaits_trial(login) {
                self.reach.wake_duties();
            }
            Ok(())
        });
        join_all(trials).await.into_iter().collect::<Result<()>>()?;
        Ok(logins.iter().any(|it| self.awaits_trial(it)).then_some(OPEN_TRIAL_PAUSE))
    }

    /// Whether a store's credential can list or undelete on one of its neighbours. `None` if that rests on
    /// what is recorded of one that is out: it has the same credential, or has had this one tried before.
    #[boxed]
    pub(super) async fn try_neighbours(
        &self,
        store: &StoreSpec,
        begun: &Trials,
    ) -> Result<Option<bool>> {
        if store.credential.is_empty() {
            return Ok(Some(false));
        }
        let trials = self.neighbours(store).into_iter().map(|neighbour| async move {
            let key = (neighbour.id, store.credential.clone());
            let trial = begun.0.lock().entry(key).or_default().clone();
            trial.get_or_init(|| self.try_neighbour(store, neighbour)).await.clone()
        });
        let answers = join_all(Vec::from_iter(trials)).await;
        if answers.contains(&Ok(Some(true))) {
            return Ok(Some(true));
        }
        Ok(Result::<Vec<_>>::from_iter(answers)?.iter().all(Option::is_some).then_some(false))
    }

    async fn try_neighbour(&self, store: &StoreSpec, neighbour: StoreSpec) -> Result<Option<bool>> {
        let works = self.require_working(&neighbour);
        let there = StoreSpec { credential: store.credential.clone(), ..neighbour.clone() };
        if self.is_untried_on(store, &neighbour) {
            works.await?;
        } else if there == neighbour && !suits_cards(&neighbour) {
            return Ok(Some(true));
        } else if self.clock().timeout(RETRIAL_PATIENCE, works).await != Some(Ok(())) {
            return Ok(None);
        }
        let opens =
            self.allows(&there, Power::List).await? || self.allows(&there, Power::Undelete).await?;
        match opens {
            true => self.withdraw_finding(Finding::Harmless, &there)?,
            false => self.record_finding(Finding::Harmless, &there)?,
        }
        Ok(Some(opens))
    }

    /// [`Self::try_neighbours`], where the last finding stands for such a neighbour.
    #[boxed]
    pub(super) async fn opens_a_neighbour(
        &self,
        store: &StoreSpec,
        begun: &Trials,
    ) -> Result<bool> {
        match self.try_neighbours(store, begun).await? {
            Some(true) => self.record_finding(Finding::OpensNeighbour, store)?,
            Some(false) => self.withdraw_finding(Finding::OpensNeighbour, store)?,
            None => {}
        }
        self.has_found(Finding::OpensNeighbour, store)
    }

    /// Notes which of this device's credentials for these stores no card may have, because of a neighbour.
    /// Where a trial is left open, the last finding stands.
    #[boxed]
    pub async fn try_on_neighbours(&self, stores: &[StoreSpec]) -> Result<()> {
        self.try_logins_of(stores, &Trials::default()).await
    }

    pub(super) async fn try_logins_of(&self, stores: &[StoreSpec], begun: &Trials) -> Result<()> {
        let mut logins = Vec::new();
        for shared in stores.iter().filter_map(|it| self.reach.spec(it.id)) {
            logins.extend([shared.with_own(&self.reach.env.own_credentials), shared]);
        }
        logins.dedup();
        join_all(logins.iter().map(|it| self.try_briefly(it, begun))).await.into_iter().collect()
    }

    async fn try_briefly(&self, login: &StoreSpec, begun: &Trials) -> Result<()> {
        match self.clock().timeout(2 * RETRIAL_PATIENCE, self.opens_a_neighbour(login, begun)).await
        {
            Some(Err(error @ Error::Disk(_))) => Err(error),
            _ => Ok(()),
        }
    }

    /// Whether the present credential of one of these other stores can undelete on `store`.
    #[boxed]
    pub(crate) async fn can_neighbour_undelete(
        &self,
        store: &StoreSpec,
        among: &[StoreId],
    ) -> Result<bool> {
        for StoreSpec { id, credential, .. } in self.neighbours(store) {
            let is_other = among.contains(&id) && ![&*store.credential, ""].contains(&&*credential);
            let there = StoreSpec { credential, can_undelete: false, ..store.clone() };
            if is_other && self.can_still_undelete(&there, store).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A store's neighbours, under each present or strong credential that a lost device may have. One whose
    /// cancellation is awaited as soon as `power` would ask is left out.
    pub(crate) fn unawaited_neighbours(&self, store: &StoreSpec, power: Power) -> Vec<StoreSpec> {
        let mut all = self.neighbours(store);
        self.with(|state| {
            let strong = state.strong_credentials();
            let listed = Vec::from_iter(strong.iter().filter_map(|old| {
                let neighbour = all.iter().find(|it| it.id == old.store)?.clone();
                Some(StoreSpec { credential: old.secret.clone(), ..neighbour })
            }));
            all.extend(listed);
            all.retain(|it| {
                ![&*store.credential, ""].contains(&&*it.credential)
                    && !strong
                        .iter()
                        .any(|old| old.secret == it.credential && state.needs_no_trial(old, power))
            });
        });
        all
    }
}

impl State {
    fn needs_no_trial(&self, listed: &StrongCredential, power: Power) -> bool {
        let lost = self.standing.revoked.iter().chain(self.local.intents.keys());
        let is_awaited = match power {
            Power::Undelete => listed.can_undelete && self.was_home(listed.store),
            _ => self.is_live_store(listed.store),
        };
        is_awaited || BTreeSet::from_iter(lost.copied()).is_subset(&listed.denied)
    }
}
