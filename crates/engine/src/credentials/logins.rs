//! Trying what a credential that a revoked device had can still do.
//!
//! Servers punish failed logins. So what could leave a trial open is ruled out before the credential
//! is sent, and a trial that it fails need not be repeated.

use std::time::Duration;

use cranny_format::{
    StoreId,
    epoch::{StoreSpec, StoreState},
};

use crate::{Error, Power, Result, Space, StoreError, StoreErrorKind, Traffic};

const TRAFFIC: Traffic = Traffic::Control;

/// The least time between the two refusals that show a credential to be cancelled.
const CANCELLATION_SPREAD: Duration = Duration::from_secs(2);

/// A store that allows too much, until its owner acts.
fn too_open(store: &StoreSpec, message: String) -> Error {
    let cause = StoreError { kind: StoreErrorKind::Refused, message };
    Error::Unavailable { url: store.url.clone(), cause }
}

fn deed_of(power: Power) -> &'static str {
    if power == Power::Undelete { "undelete on" } else { "list" }
}

impl Space {
    /// Whether a replaced credential is of no more use on its store. It must be refused twice, a while
    /// apart, since a cancellation may reach a provider's servers one by one.
    #[boxed]
    pub(crate) async fn is_cancelled(&self, store: &StoreSpec, secret: &str) -> Result<bool> {
        let old = StoreSpec { credential: secret.to_owned(), ..store.clone() };
        self.require_working(store).await?;
        self.require_closed(store).await?;
        if !self.is_turned_away(&old).await? {
            return Ok(false);
        }
        self.require_working(store).await?;
        self.clock().sleep(store.staleness.max(CANCELLATION_SPREAD)).await;
        let is_cancelled =
            self.is_turned_away(&old).await? && !self.allows(&old, Power::List).await?;
        self.require_working(store).await?;
        Ok(is_cancelled)
    }

    /// Fails while anyone can list a store or undelete on it, as a thief then can with no credential.
    #[boxed]
    pub(crate) async fn require_closed(&self, store: &StoreSpec) -> Result<()> {
        let deeds =
            [(Power::ListOpenly, "list it"), (Power::UndeleteOpenly, "read its deleted objects")];
        for (power, deed) in deeds {
            if self.grants(store, power, TRAFFIC).await? {
                let message =
                    format!("anyone can {deed} with no credential; turn that off, and try again");
                return Err(too_open(store, message));
            }
        }
        Ok(())
    }

    /// Fails while a credential that is out of use, and that no revocation waits for, has one of
    /// these powers on `store`. Every device has those. An admin has the next epoch wait for a dormant one.
    #[boxed]
    pub(super) async fn require_leftovers_harmless(
        &self,
        store: StoreId,
        powers: &[Power],
    ) -> Result<()> {
        let Some(store) = self.reach.spec(store) else { return Ok(()) };
        if powers.contains(&Power::List) {
            self.require_no_own_leftover(&store)?;
        }
        let (mut leftovers, dormant) =
            self.with(|state| (state.leftover_credentials(), state.dormant_credentials()));
        leftovers.retain(|it| it.id != store.id);
        let leftovers = leftovers.into_iter().map(|it| (it, false));
        for (old, is_dormant) in leftovers.chain(dormant.into_iter().map(|it| (it, true))) {
            let connector = &self.reach.env.connector;
            let shares_logins = old.id == store.id || connector.share_logins(&old, &store);
            if !shares_logins || old.credential == store.credential {
                continue;
            }
            let Some(power) = self.power_of(&old, &store, powers).await? else { continue };
            if is_dormant && self.with(|state| state.is_acting_admin()) {
                self.wake_dormant(store.id, old.credential, power)?;
                return Err(Error::Waiting(
                    "a replaced credential allows more than it did, and the other devices must be told",
                ));
            }
            let whose = if is_dormant {
                "a replaced credential of"
            } else {
                "the credential of the removed store"
            };
            let deed = deed_of(power);
            return Err(too_open(
                &store,
                format!("{whose} {} can {deed} it; cancel that one", old.url),
            ));
        }
        Ok(())
    }

    /// Fails while a credential that a lost device has for another store in use has one of these powers on `store`.
    #[boxed]
    pub(crate) async fn require_neighbours_harmless(
        &self,
        store: StoreId,
        powers: &[Power],
    ) -> Result<()> {
        let Some(store) = self.reach.spec(store) else { return Ok(()) };
        for &power in powers {
            for other in self.unawaited_neighbours(&store, power) {
                if self.power_of(&other, &store, &[power]).await?.is_none() {
                    continue;
                }
                let (url, deed) = (&other.url, deed_of(power));
                let is_in_use = self.reach.spec(other.id).is_some_and(|it| it == other);
                let message = match is_in_use {
                    true => format!(
                        "the credential of {url} can {deed} it; give that store one that reaches no \
                         other, with `cranny store credential FOLDER URL`, and cancel the old one"
                    ),
                    false => {
                        format!("a replaced credential of {url} can {deed} it; cancel that one")
                    }
                };
                return Err(too_open(&store, message));
            }
        }
        Ok(())
    }

    /// Fails while a revoked device has a strong login of its own for a destroyed store on `store`'s server.
    fn require_no_own_leftover(&self, store: &StoreSpec) -> Result<()> {
        let logins = self.with(|state| {
            state.strong_logins(&Vec::from_iter(state.standing.revoked.iter().copied()))
        });
        let left = self.stores().into_iter().find(|old| {
            old.state == StoreState::Destroyed
                && logins.iter().any(|(_, login)| login.store == old.id)
                && self.reach.env.connector.share_logins(old, store)
        });
        let Some(StoreSpec { url, .. }) = left else { return Ok(()) };
        let message = format!(
            "a revoked device's own login for {url} may list it; cancel that one, and have an admin \
             run `cranny store cancelled FOLDER {url} DEVICE`"
        );
        Err(too_open(store, message))
    }

    /// The first of `powers` that `old`'s credential has on `store`.
    async fn power_of(
        &self,
        old: &StoreSpec,
        store: &StoreSpec,
        powers: &[Power],
    ) -> Result<Option<Power>> {
        let (epoch, harmless) = (self.top().id(), &self.credential_tests.harmless);
        let trial = |power| (epoch, store.id, power, old.credential.clone());
        let is_open = |power| {
            power != Power::ListOpenly
                && !self.with(|state| state.is_waited_for(store.id, &old.credential, power))
                && !harmless.lock().contains(&trial(power))
        };
        let open = Vec::from_iter(powers.iter().copied().filter(|power| is_open(*power)));
        if open.is_empty() {
            return Ok(None);
        }
        // Only `done` has the time to make sure, which spares the server every later trial.
        if old.id == store.id
            && open.contains(&Power::List)
            && self.is_cancelled(store, &old.credential).await?
        {
            return self.forget_dormant(old).map(|()| None);
        }
        let there = StoreSpec { credential: old.credential.clone(), ..store.clone() };
        for power in open {
            self.require_working(store).await?;
            let has_it = match power {
                // No trial shows a trash, so it is open to whoever is let in.
                Power::Undelete if self.is_turned_away(&there).await? => false,
                Power::Undelete if store.can_undelete => true,
                power => self.allows(&there, power).await?,
            };
            if has_it {
                return Ok(Some(power));
            }
            self.require_working(store).await?;
            harmless.lock().insert(trial(power));
        }
        Ok(None)
    }
}
