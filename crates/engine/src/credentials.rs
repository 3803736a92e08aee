//! Credentials that can list or undelete, whose cancellation a revocation must wait for.
//!
//! Each epoch carries every such credential that may still work, with the revoked devices that
//! cannot use it. A replaced one is dropped once the store is seen to refuse it. Where each device
//! has its own, none can be tested, and a user's word is taken instead.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    DeviceId, StoreId,
    epoch::{EpochId, StoreSpec, StoreState, StrongCredential},
};
use cranny_protocol::revocation::{Credential, Remedy};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Error, Result, Space, Stage, state::State, tasks::concurrently, upkeep::Next, waits::Wait,
};

/// The shortest and longest pause between tests of a replaced credential. Some servers punish
/// failed logins, and someone who has not cancelled it in minutes may take days.
const TEST_PAUSES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(60)];

const TESTS_AT_ONCE: usize = 16;

/// What one run keeps about testing replaced credentials.
#[derive(Default)]
pub(crate) struct CredentialTests {
    /// When they may be tested again.
    due: Mutex<Duration>,
    /// Credentials of removed stores that were seen not to reach another store, and in which epoch.
    pub harmless: Mutex<BTreeSet<(EpochId, StoreId, String)>>,
}

/// What this device knows to be cancelled, ahead of any epoch that says so.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cancellations {
    /// Replaced credentials that their store was seen to refuse.
    refused: BTreeSet<(StoreId, String)>,
    /// Devices whose own credential for a store the user says is cancelled.
    confirmed: BTreeSet<(StoreId, DeviceId)>,
}

/// A credential that a revoked device may still be able to use.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outstanding {
    /// Its store, as described now.
    pub store: StoreSpec,
    /// The credential.
    pub credential: StrongCredential,
    /// The first stage that it holds back.
    pub delays: Stage,
}

impl Outstanding {
    /// What the user has to do next, with [`Space::set_store`] or [`Space::confirm_cancelled`].
    pub fn remedy(&self) -> Remedy {
        match &self.credential.secret {
            secret if secret.is_empty() => Remedy::CancelAndConfirm,
            secret if *secret == self.store.credential => Remedy::Replace,
            _ => Remedy::Cancel,
        }
    }
}

impl From<&Outstanding> for Credential {
    fn from(outstanding: &Outstanding) -> Self {
        Self {
            store: outstanding.store.url.clone(),
            can_undelete: outstanding.credential.can_undelete,
            delays: outstanding.delays,
            remedy: outstanding.remedy(),
        }
    }
}

/// The strong credentials of a new epoch, which describes its stores as `after` and keeps out
/// `excluded`. Its parents had the credentials `earlier` and the stores `before`.
pub(crate) fn carry(
    mut earlier: Vec<StrongCredential>,
    before: &[StoreSpec],
    after: &[StoreSpec],
    excluded: &BTreeSet<DeviceId>,
) -> Vec<StrongCredential> {
    let mut present = Vec::new();
    for spec in after.iter().filter(|spec| spec.can_list || spec.can_undelete) {
        // One key often opens several stores, and whoever knew it for one knows it for all.
        let is_same = |store: StoreId, secret: &str| {
            secret == spec.credential && (store == spec.id || !secret.is_empty())
        };
        let tracked = earlier.iter().filter(|old| is_same(old.store, &old.secret));
        let denied = match tracked.map(|old| old.denied.clone()).reduce(|a, b| &a & &b) {
            Some(denied) => denied,
            None if before.iter().any(|old| is_same(old.id, &old.credential)) => BTreeSet::new(),
            None => excluded.clone(),
        };
        let (store, secret) = (spec.id, spec.credential.clone());
        present.push(StrongCredential { store, secret, can_undelete: spec.can_undelete, denied });
    }
    earlier.retain(|old| after.iter().any(|s| s.id == old.store && s.credential != old.secret));
    earlier.extend(present);
    let is_destroyed = |id| after.iter().any(|s| s.id == id && s.state == StoreState::Destroyed);
    earlier.retain(|credential| !is_destroyed(credential.store));
    earlier
}

impl State {
    /// The strong credentials that may still work, by all that this device knows.
    pub fn strong_credentials(&self) -> Vec<StrongCredential> {
        let Cancellations { refused, confirmed } = &self.local.cancellations;
        let mut all = self.recorded_credentials();
        all.retain(|old| {
            !self.is_replaced(old) || !refused.contains(&(old.store, old.secret.clone()))
        });
        for own in all.iter_mut().filter(|credential| credential.secret.is_empty()) {
            let here = confirmed.iter().filter(|(store, _)| *store == own.store);
            own.denied.extend(here.map(|(_, device)| *device));
        }
        all
    }

    /// Whether a rotation would tell the other devices of a cancellation.
    pub fn has_unshared_cancellations(&self) -> bool {
        self.strong_credentials() != self.recorded_credentials()
    }

    /// What one of these devices may still use, most pressing first.
    pub fn outstanding_credentials(&self, devices: &[DeviceId]) -> Vec<Outstanding> {
        let strata = || self.live_epochs().map(|id| &self.epochs.strata[&id]);
        let outstanding =
            |credential: StrongCredential| {
                let store = self.standing.stores.get(&credential.store)?.clone();
                let is_held = devices.iter().any(|device| !credential.denied.contains(device));
                // A store that has been drained has nothing left to list.
                let matters =
                    credential.can_undelete || strata().any(|s| s.stores.contains(&store.id));
                // A pickup may be older than the present homes.
                let was_home = self.epochs.strata.values().any(|s| s.homes.contains(&store.id));
                let delays =
                    if credential.can_undelete && was_home { Stage::CutOff } else { Stage::Done };
                (is_held && matters && store.state != StoreState::Destroyed)
                    .then_some(Outstanding { store, credential, delays })
            };
        let mut all: Vec<_> =
            self.strong_credentials().into_iter().filter_map(outstanding).collect();
        all.sort_by_key(|outstanding| outstanding.delays);
        all
    }

    /// The credentials of stores that are no longer used, each with its store. Every device has them.
    pub fn leftover_credentials(&self) -> Vec<StoreSpec> {
        let stores = &self.standing.stores;
        let replaced = self.strong_credentials().into_iter().filter_map(|old| {
            Some(StoreSpec { credential: old.secret, ..stores.get(&old.store)?.clone() })
        });
        let is_in_use = |secret: &str| {
            stores.values().any(|it| it.state == StoreState::Active && it.credential == secret)
        };
        let all = stores.values().cloned().chain(replaced);
        all.filter(|it| it.state != StoreState::Active)
            .filter(|it| !it.credential.is_empty() && !is_in_use(&it.credential))
            .collect()
    }

    /// The strong credentials of the trusted epochs. Where they disagree, the worse case stands.
    fn recorded_credentials(&self) -> Vec<StrongCredential> {
        let mut merged = BTreeMap::<_, StrongCredential>::new();
        let newest = self.authority.own.epoch.iter().chain([&self.standing.top]);
        let listed = newest.flat_map(|epoch| &epoch.strong_credentials);
        for credential in listed.chain(self.credentials_in_doubt()) {
            let entry = merged.entry((credential.store, &credential.secret));
            let known = entry.or_insert_with(|| credential.clone());
            known.can_undelete |= credential.can_undelete;
            known.denied.retain(|device| credential.denied.contains(device));
        }
        merged.into_values().collect()
    }

    fn is_replaced(&self, old: &StrongCredential) -> bool {
        self.standing.stores.get(&old.store).is_some_and(|store| store.credential != old.secret)
    }

    /// Refusals of credentials that an epoch has since dropped, or put back in use.
    fn outdated_refusals(&self) -> Vec<(StoreId, String)> {
        let recorded = self.recorded_credentials();
        let stands = |(store, secret): &(StoreId, String)| {
            let is_it = |old: &&StrongCredential| old.store == *store && old.secret == *secret;
            recorded.iter().find(is_it).is_some_and(|old| self.is_replaced(old))
        };
        self.local.cancellations.refused.iter().filter(|old| !stands(old)).cloned().collect()
    }

    /// The replaced credentials that this device should test. Most devices leave that to others.
    fn credentials_to_test(&self) -> Vec<Outstanding> {
        let devices: Vec<_> = match self.is_acting_admin() {
            true => self.standing.revoked.iter().copied().collect(),
            false => self.local.intents.keys().flat_map(|lost| self.revoked_with(*lost)).collect(),
        };
        let mut outstanding = self.outstanding_credentials(&devices);
        // No later epoch speaks of one that only a revoked admin's word has dropped.
        if !self.is_acting_admin() && self.credentials_in_doubt().next().is_some() {
            let revoked = Vec::from_iter(self.standing.revoked.iter().copied());
            outstanding = self.outstanding_credentials(&revoked);
        }
        outstanding.retain(|outstanding| outstanding.remedy() == Remedy::Cancel);
        outstanding
    }
}

impl Space {
    /// The credentials whose cancellation a device's revocation waits for, most pressing first.
    pub fn outstanding_credentials(&self, device: DeviceId) -> Vec<Outstanding> {
        self.with(|state| state.outstanding_credentials(&state.revoked_with(device)))
    }

    /// Takes the user's word that a revoked device's own credential for a store is cancelled.
    ///
    /// It counts here at once, and an admin's next rotation tells the others. It is refused for a
    /// shared credential, which can be tested instead, and while anyone can list the store.
    pub async fn confirm_cancelled(&self, store: StoreId, device: DeviceId) -> Result<()> {
        if let Some(store) = self.reach.spec(store) {
            self.require_closed(&store).await?;
        }
        self.update(|state, update| {
            let as_admin = state.is_acting_admin() && state.standing.revoked.contains(&device);
            if !as_admin && !state.local.intents.contains_key(&device) {
                return Err(Error::Forbidden(
                    "revoke the device first; then its revoker or an admin can confirm this",
                ));
            }
            if !state.recorded_credentials().iter().any(|c| c.store == store && c.secret.is_empty())
            {
                return Err(Error::Forbidden(
                    "that store has no per-device credentials that a revocation waits for",
                ));
            }
            let devices = state.revoked_with(device);
            state.edit_local(update, |local| {
                local.cancellations.confirmed.extend(devices.into_iter().map(|id| (store, id)));
            });
            Ok(())
        })
    }

    /// Finds out whether the replaced credentials that revocations wait for are cancelled.
    pub(crate) async fn test_credentials(&self) -> Result<Next> {
        for outdated in self.with(State::outdated_refusals) {
            self.edit_local(|local| local.cancellations.refused.remove(&outdated))?;
        }
        let suspects = self.with(State::credentials_to_test);
        if suspects.is_empty() {
            return Ok(Next::Idle);
        }
        let epoch = self.top().id();
        let due = *self.credential_tests.due.lock();
        if let Some(wait) = due.checked_sub(self.now()).filter(|wait| !wait.is_zero()) {
            return Ok(Next::After(wait));
        }
        let tests = suspects.into_iter().map(|Outstanding { store, credential, .. }| async move {
            let pause = store.staleness.max(TEST_PAUSES[0]);
            if self.is_cancelled(&store, &credential.secret, pause).await == Ok(true) {
                self.edit_local(|l| l.cancellations.refused.insert((store.id, credential.secret)))?;
            }
            Ok(())
        });
        concurrently(TESTS_AT_ONCE, tests).await.into_iter().collect::<Result<()>>()?;
        let pause =
            (self.waited(Wait::Credentials, epoch) / 20).clamp(TEST_PAUSES[0], TEST_PAUSES[1]);
        let due = self.now() + pause;
        *self.credential_tests.due.lock() = due;
        Ok(Next::After(pause))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOST: DeviceId = DeviceId([1; 16]);

    fn store(id: u8, credential: &str, can_list: bool) -> StoreSpec {
        StoreSpec {
            id: StoreId([id; 4]),
            url: String::new(),
            credential: credential.into(),
            staleness: Duration::ZERO,
            can_list,
            can_undelete: false,
            state: StoreState::Active,
        }
    }

    /// The strong credentials that the lost device can use, after a rotation that excludes it.
    fn held(before: &[StoreSpec], after: &[StoreSpec]) -> Vec<(u8, String)> {
        let first = carry(Vec::new(), &[], before, &BTreeSet::new());
        let second = carry(first, before, after, &[LOST].into()).into_iter();
        second.filter(|c| !c.denied.contains(&LOST)).map(|c| (c.store.0[0], c.secret)).collect()
    }

    #[test]
    fn a_replaced_credential_is_still_held_and_its_successor_is_not() {
        assert_eq!(held(&[store(1, "a", true)], &[store(1, "b", true)]), [(1, "a".into())]);
        assert_eq!(held(&[store(1, "a", true)], &[store(1, "b", false)]), [(1, "a".into())]);
        assert_eq!(held(&[store(1, "a", false)], &[store(1, "b", true)]), []);
    }

    #[test]
    fn a_credential_counts_for_what_it_can_do_now() {
        assert_eq!(held(&[store(1, "a", false)], &[store(1, "a", true)]), [(1, "a".into())]);
        assert_eq!(held(&[store(1, "a", true)], &[store(1, "a", false)]), []);
    }

    #[test]
    fn a_new_store_is_open_to_whoever_knew_its_key() {
        let old = store(1, "a", false);
        let before = std::slice::from_ref(&old);
        assert_eq!(held(before, &[old.clone(), store(2, "a", true)]), [(2, "a".into())]);
        assert_eq!(held(before, &[old.clone(), store(2, "b", true)]), []);
    }
}
