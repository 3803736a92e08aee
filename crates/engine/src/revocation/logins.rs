//! Trying what a credential that a revoked device had can still do.
//!
//! Servers punish failed logins. So what could leave a trial open is ruled out before the credential
//! is sent, and a trial that it fails need not be repeated.

use std::time::Duration;

use bytes::Bytes;
use cranny_format::{Name, StoreId, epoch::StoreSpec};

use crate::{Error, Power, Result, Space, StoreError, StoreErrorKind, Traffic, state::State};

const TRAFFIC: Traffic = Traffic::Control;

fn is_refusal<T>(answer: &Result<T, StoreError>) -> bool {
    answer.as_ref().is_err_and(|error| error.kind == StoreErrorKind::Refused)
}

/// A store that allows too much, until its owner acts.
fn too_open(store: &StoreSpec, message: String) -> Error {
    let cause = StoreError { kind: StoreErrorKind::Refused, message };
    Error::Unavailable { url: store.url.clone(), cause }
}

impl Space {
    /// Whether a replaced credential is of no more use on its store. It must be refused twice, `pause`
    /// apart, since a cancellation may reach a provider's servers one by one.
    pub(crate) async fn is_cancelled(
        &self,
        store: &StoreSpec,
        secret: &str,
        pause: Duration,
    ) -> Result<bool> {
        let old = StoreSpec { credential: secret.to_owned(), ..store.clone() };
        self.require_working(store).await?;
        self.require_closed(store).await?;
        if !self.is_turned_away(&old).await? {
            return Ok(false);
        }
        self.require_working(store).await?;
        self.clock().sleep(pause).await;
        let is_cancelled = self.is_turned_away(&old).await? && !self.lists(&old).await?;
        self.require_working(store).await?;
        Ok(is_cancelled)
    }

    /// Fails while anyone can list a store, as a thief then can with no credential.
    pub(crate) async fn require_closed(&self, store: &StoreSpec) -> Result<()> {
        if self.grants(store, Power::ListOpenly, TRAFFIC).await? {
            let message = "anyone can list it with no credential; turn that off, and try again";
            return Err(too_open(store, message.into()));
        }
        Ok(())
    }

    /// Fails while the credential of a removed store can list `store`.
    pub(super) async fn require_no_leftover_lists(&self, store: StoreId) -> Result<()> {
        let Some(store) = self.reach.spec(store) else { return Ok(()) };
        let mut removed = self.with(State::leftover_credentials);
        removed.retain(|it| it.id != store.id && self.reach.env.connector.share_logins(it, &store));
        for StoreSpec { url, credential, .. } in removed {
            let trial = (self.top().id(), store.id, credential.clone());
            if credential == store.credential
                || self.credential_tests.harmless.lock().contains(&trial)
            {
                continue;
            }
            self.require_working(&store).await?;
            if self.lists(&StoreSpec { credential, ..store.clone() }).await? {
                let message = format!(
                    "the credential of the removed store {url} can list it; cancel that one"
                );
                return Err(too_open(&store, message));
            }
            self.require_working(&store).await?;
            self.credential_tests.harmless.lock().insert(trial);
        }
        Ok(())
    }

    /// A proxy or a broken store may refuse everyone, so it must accept the credential that is in use.
    async fn require_working(&self, store: &StoreSpec) -> Result<()> {
        let name = Name::random(&mut self.rng());
        self.reach.holds(store.id, name, TRAFFIC).await.map(drop)
    }

    /// Whether the store refuses this credential a get, or a put where it serves gets to anyone.
    async fn is_turned_away(&self, old: &StoreSpec) -> Result<bool> {
        let (name, connector) = (Name::random(&mut self.rng()), &self.reach.env.connector);
        let client = connector.connect_afresh(old);
        let trial = async {
            let got = client.get(name, 0, TRAFFIC).await;
            if got.is_err() {
                return Ok(is_refusal(&got));
            }
            let nobody =
                connector.connect_afresh(&StoreSpec { credential: String::new(), ..old.clone() });
            if nobody.get(name, 0, TRAFFIC).await.is_err() {
                return Ok(false);
            }
            let put = client.put(name, Bytes::from_static(b"\x01trial"), TRAFFIC).await;
            if !is_refusal(&put) {
                let _ = client.delete(name, TRAFFIC).await;
            }
            Ok(is_refusal(&put))
        };
        self.reach.under_lease(trial).await
    }

    async fn lists(&self, spec: &StoreSpec) -> Result<bool> {
        let client = self.reach.env.connector.connect_afresh(spec);
        match self
            .reach
            .under_lease(async { Ok(client.grants(Power::List, TRAFFIC).await) })
            .await?
        {
            answer if is_refusal(&answer) => Ok(false),
            answer => answer.map_err(|cause| Error::Unavailable { url: spec.url.clone(), cause }),
        }
    }
}
