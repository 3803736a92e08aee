//! What the holder of a credential can do now. A server can widen one at any time, so no probe's
//! finding is taken on trust.
//!
//! There are two questions: whether a credential may be handed out, and whether a deletion is final
//! for someone who has had it. A trial that is left open fails.

use std::time::Duration;

use bytes::Bytes;
use cranny_format::{Name, epoch::StoreSpec};
use futures::future::join_all;

use super::neighbours::Trials;
use crate::{
    Connector, Error, Outside, Power, Result, Space, StoreError, StoreErrorKind, Traffic,
    own_logins::Finding, suits_cards,
};

/// How long a trial of this device's credentials stands.
pub(crate) const RETRIAL_PERIOD: Duration = Duration::from_secs(3600);
/// How soon one is repeated that leaves a card short.
pub(crate) const OPEN_TRIAL_PAUSE: Duration = Duration::from_secs(60);
/// A silent store holds other work up no longer.
pub(crate) const RETRIAL_PATIENCE: Duration = Duration::from_secs(4);

impl Space {
    /// Whether a store's shared credential gets objects, and can neither list nor undelete, there or on a
    /// neighbour.
    #[boxed]
    pub async fn may_hand_out(&self, store: &StoreSpec) -> Result<bool> {
        self.require_working(store).await?;
        if store.with_own(&self.reach.env.own_credentials) != *store {
            let (client, name) =
                (self.reach.env.connector.connect_afresh(store), Name::random(&mut self.rng()));
            let get = async { Ok(client.get(name, 0, Traffic::Control).await) };
            match self.reach.under_lease(get).await? {
                Ok(_) => {}
                Err(cause) if cause.kind == StoreErrorKind::Refused => return Ok(false),
                Err(_) if store.credential.is_empty() => return Ok(false),
                Err(cause) => return Err(Error::Unavailable { url: store.url.clone(), cause }),
            }
        }
        // A directory has no credential: naming it gives no access that anyone lacked.
        if store.url.starts_with("file:") {
            return Ok(true);
        }
        let (lists, undeletes) =
            (self.allows(store, Power::List), self.allows(store, Power::Undelete));
        Ok(tokio::try_join!(biased; lists, undeletes)? == (false, false)
            && !self.opens_a_neighbour(store, &Trials::default()).await?)
    }

    /// Whether a shared credential that this disk has, other than a store's present one, can undelete there.
    #[boxed]
    pub(crate) async fn can_other_undelete(&self, store: &StoreSpec) -> Result<bool> {
        let all = Vec::from_iter(self.stores().iter().map(|it| it.id));
        Ok(self.can_former_undelete(store).await?
            || self.can_neighbour_undelete(store, &all).await?)
    }

    /// Whether a credential that the space no longer uses can still undelete on a store.
    #[boxed]
    pub(crate) async fn can_former_undelete(&self, store: &StoreSpec) -> Result<bool> {
        for old in self.former_credentials(store) {
            if self.can_still_undelete(&old, store).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `old`'s credential can undelete on its store, which is described as `store` now.
    #[boxed]
    pub(crate) async fn can_still_undelete(
        &self,
        old: &StoreSpec,
        store: &StoreSpec,
    ) -> Result<bool> {
        self.require_working(store).await?;
        // No trial shows a trash, so it is open to whoever is let in.
        let can = !self.is_turned_away(old).await?
            && (old.can_undelete || self.allows(old, Power::Undelete).await?);
        self.require_working(store).await.map(|()| can)
    }

    /// A store under each credential that was shared for it or a neighbour, and may not be cancelled.
    fn former_credentials(&self, store: &StoreSpec) -> Vec<StoreSpec> {
        let all = self.with(|state| {
            let strong = state.strong_credentials().into_iter().filter_map(|old| {
                let store = state.standing.stores.get(&old.store)?.clone();
                let (credential, can_undelete) = (old.secret, old.can_undelete);
                (credential != store.credential).then_some(StoreSpec {
                    credential,
                    can_undelete,
                    ..store
                })
            });
            let others = [state.dormant_credentials(), state.leftover_credentials()].concat();
            Vec::from_iter(strong.chain(others))
        });
        let opens = |old: &StoreSpec| {
            ![&*store.credential, ""].contains(&&*old.credential)
                && (old.id == store.id || self.reach.env.connector.share_logins(old, store))
        };
        let there = |old: StoreSpec| StoreSpec {
            can_undelete: old.id == store.id && old.can_undelete,
            credential: old.credential,
            ..store.clone()
        };
        all.into_iter().filter(opens).map(there).collect()
    }

    /// A store under each of its replaced credentials that a card is to try, as of their last trial.
    pub(crate) fn working_narrow_credentials(&self, store: &StoreSpec) -> Result<Vec<StoreSpec>> {
        let mut working = Vec::new();
        for old in self.replaced_narrow_credentials(store) {
            if self.has_found(Finding::WorksNarrowly, &old)? {
                working.push(old);
            }
        }
        Ok(working)
    }

    /// Those that no store is known to grant more than put, get and delete.
    fn replaced_narrow_credentials(&self, store: &StoreSpec) -> Vec<StoreSpec> {
        self.with(|state| {
            let (stores, mut strong) = (&state.standing.stores, state.strong_credentials());
            strong.retain(|it| stores.contains_key(&it.store));
            let is_strong = |secret: &str| {
                strong.iter().any(|it| it.secret == secret)
                    || stores.values().any(|it| it.credential == secret && !suits_cards(it))
            };
            let mut all = state.dormant_credentials();
            all.retain(|old| {
                old.id == store.id
                    && ![&*store.credential, ""].contains(&&*old.credential)
                    && !is_strong(&old.credential)
            });
            let there = |old: StoreSpec| StoreSpec { credential: old.credential, ..store.clone() };
            all.into_iter().map(there).collect()
        })
    }

    async fn try_narrow_credentials(&self, store: &StoreSpec, begun: &Trials) -> Result<()> {
        for old in self.replaced_narrow_credentials(store) {
            let works = !self.is_turned_away(&old).await?
                && !self.allows(&old, Power::List).await?
                && !self.allows(&old, Power::Undelete).await?;
            self.require_working(store).await?;
            let is_unfit = if works { self.try_neighbours(&old, begun).await? } else { Some(true) };
            match is_unfit {
                Some(false) => self.record_finding(Finding::WorksNarrowly, &old)?,
                Some(true) => self.forget_finding(Finding::WorksNarrowly, &old)?,
                None => {}
            }
        }
        Ok(())
    }

    /// Whether a former credential can still list a store, or the shared one if that `is_unused`.
    async fn can_unused_list(&self, store: &StoreSpec, is_unused: bool) -> Result<bool> {
        let mut all = self.former_credentials(store);
        all.extend(is_unused.then(|| store.clone()));
        // No trial could see a trash appear there, so a card would gain nothing by having these.
        if all.is_empty() || store.url.starts_with("webdav") {
            return Ok(false);
        }
        for old in &all {
            if self.allows(old, Power::List).await? {
                return Ok(true);
            }
        }
        self.require_working(store).await.map(|()| false)
    }

    /// Tries the credentials that this disk has for these stores beside the one that it uses, unless this
    /// run has lately. A card is given only the narrow ones, so it cannot try the rest itself.
    #[boxed]
    pub(crate) async fn try_unused_credentials(&self, stores: &[StoreSpec]) -> Result<()> {
        let begun = Trials::default();
        let trials = stores.iter().map(async |store| {
            let due = &self.credential_tests.unused_due;
            let (epoch, now) = (self.top().id(), self.now());
            if self.reach.trouble(store.id).is_some()
                || due.lock().get(&store.id).is_some_and(|it| it.0 == epoch && now < it.1)
            {
                return Ok(());
            }
            let is_unused = store.with_own(&self.reach.env.own_credentials) != *store
                && !store.credential.is_empty();
            let trial = async {
                Result::Ok(
                    is_unused && self.can_still_undelete(store, store).await?
                        || self.can_other_undelete(store).await?,
                )
            };
            let (lists, can, sorted, noted) = tokio::join!(
                biased;
                self.clock().timeout(RETRIAL_PATIENCE, self.can_unused_list(store, is_unused)),
                self.clock().timeout(RETRIAL_PATIENCE, trial),
                self.clock().timeout(RETRIAL_PATIENCE, self.try_narrow_credentials(store, &begun)),
                self.try_logins_of(std::slice::from_ref(store), &begun)
            );
            noted?;
            match lists {
                Some(Ok(true)) => self.record_finding(Finding::UnusedLists, store)?,
                Some(Ok(false)) => self.forget_finding(Finding::UnusedLists, store)?,
                _ => {}
            }
            let Some(Ok::<_, Error>(can)) = can else { return Ok(()) };
            if sorted == Some(Ok(())) {
                let pause =
                    if lists == Some(Ok(false)) { RETRIAL_PERIOD } else { OPEN_TRIAL_PAUSE };
                due.lock().insert(store.id, (epoch, now + pause));
            }
            match can {
                true => self.record_finding(Finding::UnusedUndeletes, store),
                false => self.forget_finding(Finding::UnusedUndeletes, store),
            }
        });
        join_all(trials).await.into_iter().collect()
    }

    /// A proxy or a broken store may refuse everyone, so it must accept the credential that is in use.
    #[boxed]
    pub(crate) async fn require_working(&self, store: &StoreSpec) -> Result<()> {
        let name = Name::random(&mut self.rng());
        self.reach.holds(store.id, name, Traffic::Control).await.map(drop)
    }

    /// Whether the store refuses this credential a get, or a put where it serves gets to anyone.
    #[boxed]
    pub(crate) async fn is_turned_away(&self, old: &StoreSpec) -> Result<bool> {
        let (name, connector) = (Name::random(&mut self.rng()), &*self.reach.env.connector);
        let trial = async { Ok(is_refusal(&try_credential(connector, old, name).await)) };
        self.reach.under_lease(trial).await
    }

    /// Whether the store grants this credential a power. A refused one has none.
    #[boxed]
    pub(crate) async fn allows(&self, spec: &StoreSpec, power: Power) -> Result<bool> {
        let client = self.reach.env.connector.connect_afresh(spec);
        match self
            .reach
            .under_lease(async { Ok(client.grants(power, Traffic::Control).await) })
            .await?
        {
            answer if is_refusal(&answer) => Ok(false),
            answer => answer.map_err(|cause| Error::Unavailable { url: spec.url.clone(), cause }),
        }
    }
}

impl Outside {
    /// Whether a store takes a credential, unless it fails to say. This needs no open space.
    #[boxed]
    pub async fn lets_in(&self, spec: &StoreSpec) -> Option<bool> {
        let name = Name::random(&mut self.runtime.rng());
        let answer = try_credential(&*self.connector, spec, name).await;
        (answer.is_ok() || is_refusal(&answer)).then_some(answer.is_ok())
    }
}

/// Sends a get, and then a put if the store serves gets to anyone.
async fn try_credential(
    connector: &dyn Connector,
    spec: &StoreSpec,
    name: Name,
) -> Result<(), StoreError> {
    let client = connector.connect_afresh(spec);
    client.get(name, 0, Traffic::Control).await?;
    let nobody = connector.connect_afresh(&StoreSpec { credential: String::new(), ..spec.clone() });
    if nobody.get(name, 0, Traffic::Control).await.is_err() {
        return Ok(());
    }
    let put = client.put(name, Bytes::from_static(b"\x01trial"), Traffic::Control).await;
    if !is_refusal(&put) {
        let _ = client.delete(name, Traffic::Control).await;
    }
    put.map(drop)
}

fn is_refusal<T>(answer: &Result<T, StoreError>) -> bool {
    answer.as_ref().is_err_and(|error| error.kind == StoreErrorKind::Refused)
}
