//! Credentials that can list or undelete, whose cancellation a revocation must wait for.
//!
//! Each epoch carries every such credential that may still work, with the revoked devices that
//! cannot use it. A replaced one is dropped once the store is seen to refuse it. Where each device
//! has its own, none can be tested, and a user's word is taken instead.
//!
//! A credential that could do neither when it was replaced is carried too, as a dormant one, since
//! its server can widen it later. Each revocation tries those.

pub(crate) mod holders;
mod logins;
mod neighbours;
mod powers;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    DeviceId, StoreId,
    epoch::{EpochId, StoreSpec, StoreState, StrongCredential},
};
use cranny_revocation::verdict::{Credential, Remedy};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Error, Power, Result, Space, Stage, Wallet,
    places::RECHECK_PAUSE,
    state::{
        State,
        store_notes::{Note, Word},
    },
    tasks::{Next, concurrently},
    waits::Wait,
};

/// The shortest and longest pause between tests of a replaced credential. Some servers punish
/// failed logins, and someone who has not cancelled it in minutes may take days.
const TEST_PAUSES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(60)];

const TESTS_AT_ONCE: usize = 16;

/// How long one round of upkeep gives to this device's own logins.
const LOGINS_PATIENCE: Duration = Duration::from_secs(10);

/// In which epoch a trial was made, and when it is due again.
type Due = (EpochId, Duration);

/// What one run keeps about testing replaced credentials.
#[derive(Default)]
pub(crate) struct CredentialTests {
    /// When they may be tested again.
    due: Mutex<Duration>,
    /// When this device's own logins may be checked again.
    logins_due: Mutex<Duration>,
    /// For each store, the trial of this disk's unused credentials.
    pub unused_due: Mutex<BTreeMap<StoreId, Due>>,
    /// The same for each credential of a store whose first trial on a neighbour was left open.
    neighbours_due: Mutex<BTreeMap<(StoreId, String), Due>>,
    /// It is held while the state is read, and never taken under the state's lock.
    untried: Mutex<Option<neighbours::Untried>>,
    /// Credentials that are out of use and were seen to lack a power on a store, and in which epoch.
    pub harmless: Mutex<BTreeSet<(EpochId, StoreId, Power, String)>>,
}

/// What this device knows to be cancelled, ahead of any epoch that says so.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cancellations {
    /// Replaced credentials that their store was seen to refuse.
    refused: BTreeSet<(StoreId, String)>,
    /// Devices whose own credential for a store the user says is cancelled.
    confirmed: BTreeSet<(StoreId, DeviceId)>,
    /// Dormant credentials that this admin has found strong, for the rotation away from that epoch.
    #[serde(skip)]
    woken: Vec<(EpochId, StrongCredential)>,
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

/// The id under which a store's dormant credentials are listed, and back. It is no store's, so earlier
/// releases pass over them.
pub(crate) fn dormant(store: StoreId) -> StoreId {
    StoreId(store.0.map(|byte| !byte))
}

/// The strong and the dormant credentials of a new epoch, which describes its stores as `after` and keeps out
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
    for old in before.iter().filter(|old| !old.credential.is_empty()) {
        let (store, secret) = (dormant(old.id), old.credential.clone());
        if !earlier.iter().any(|it| [old.id, store].contains(&it.store) && it.secret == secret) {
            let denied = BTreeSet::new();
            earlier.push(StrongCredential { store, secret, can_undelete: false, denied });
        }
    }
    let is_of = |store: &StoreSpec, id| store.id == id || store.id == dormant(id);
    earlier.retain(|old| after.iter().any(|s| is_of(s, old.store) && s.credential != old.secret));
    earlier.extend(present);
    let is_destroyed = |id| after.iter().any(|s| is_of(s, id) && s.state == StoreState::Destroyed);
    // What opened a destroyed store may open another on its server.
    let (gone, mut earlier): (Vec<_>, Vec<_>) =
        earlier.into_iter().partition(|credential| is_destroyed(credential.store));
    for StrongCredential { store, secret, .. } in gone {
        let Some(spec) = after.iter().find(|it| is_of(it, store)) else { continue };
        let (store, denied) = (dormant(spec.id), BTreeSet::new());
        let old = StrongCredential { store, secret, can_undelete: false, denied };
        if !old.secret.is_empty() && old.secret != spec.credential && !earlier.contains(&old) {
            earlier.push(old);
        }
    }
    earlier
}

impl State {
    /// The strong credentials that may still work, by all that this device knows.
    pub fn strong_credentials(&self) -> Vec<StrongCredential> {
        let Cancellations { refused, confirmed, woken } = &self.local.cancellations;
        let mut all = self.recorded_credentials();
        for (_, found) in woken.iter().filter(|(epoch, _)| *epoch == self.standing.top.id()) {
            match all.iter_mut().find(|it| (it.store, &it.secret) == (found.store, &found.secret)) {
                Some(known) => known.can_undelete |= found.can_undelete,
                None => all.push(found.clone()),
            }
        }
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
        // A dormant one can go with whichever rotation comes next.
        let awake = |all: Vec<StrongCredential>| {
            all.into_iter().filter(|it| self.standing.stores.contains_key(&it.store))
        };
        awake(self.strong_credentials()).ne(awake(self.recorded_credentials()))
    }

    /// What one of these devices may still use, most pressing first.
    pub fn outstanding_credentials(&self, devices: &[DeviceId]) -> Vec<Outstanding> {
        let logins = self.strong_logins(devices);
        let outstanding =
            |credential: StrongCredential| {
                let store = self.standing.stores.get(&credential.store)?.clone();
                let is_held = devices.iter().any(|device| !credential.denied.contains(device));
                // A store that has been drained has nothing left to list. But a device's own login
                // may list another, and nobody can try that.
                let is_own = credential.secret.is_empty()
                    && logins.iter().any(|(_, login)| login.store == store.id);
                let matters = is_own || credential.can_undelete || self.is_live_store(store.id);
                let was_home = self.was_home(store.id);
                let delays =
                    if credential.can_undelete && was_home { Stage::CutOff } else { Stage::Done };
                (is_held && matters && store.state != StoreState::Destroyed)
                    .then_some(Outstanding { store, credential, delays })
            };
        let mut all = self.strong_credentials();
        for (device, login) in &logins {
            match all.iter_mut().find(|it| it.store == login.store && it.secret.is_empty()) {
                Some(known) => {
                    known.can_undelete |= login.can_undelete;
                    known.denied.remove(device);
                }
                None => all.push(login.clone()),
            }
        }
        let mut all: Vec<_> = all.into_iter().filter_map(outstanding).collect();
        all.sort_by_key(|outstanding| outstanding.delays);
        all
    }

    /// These devices' own logins that can list or undelete. Only a user's word ends the wait for one.
    pub fn strong_logins(&self, devices: &[DeviceId]) -> Vec<(DeviceId, StrongCredential)> {
        let confirmed = &self.local.cancellations.confirmed;
        let logins = self.own_logins(devices).into_iter();
        let open = logins.filter(|(device, store)| !confirmed.contains(&(store.id, *device)));
        open.filter_map(|(device, store)| Some((device, self.strong_login(device, store)?)))
            .collect()
    }

    /// Whether a user has said that a device's own login for a store is cancelled.
    pub fn is_login_cancelled(&self, device: DeviceId, store: StoreId) -> bool {
        self.local.cancellations.confirmed.contains(&(store, device))
            || self.has_admins_word(device, Note(store, Word::Cancelled(device)))
    }

    /// The stores for which each of these devices has said that it has a login of its own.
    fn own_logins(&self, devices: &[DeviceId]) -> Vec<(DeviceId, &StoreSpec)> {
        let stores = self.standing.stores.values();
        let pairs = stores.flat_map(|store| devices.iter().map(move |device| (*device, store)));
        pairs.filter(|(id, store)| self.has_login(*id, store.id, None)).collect()
    }

    /// Whether a pickup may be on a store. It may be older than the present homes.
    fn was_home(&self, store: StoreId) -> bool {
        self.epochs.strata.values().any(|it| it.homes.contains(&store))
    }

    /// Whether some epoch that is not emptied keeps objects on a store.
    pub fn is_live_store(&self, store: StoreId) -> bool {
        self.live_epochs().any(|id| self.epochs.strata[&id].stores.contains(&store))
    }

    /// The dormant credentials that may still work, each with its store.
    pub fn dormant_credentials(&self) -> Vec<StoreSpec> {
        let with_store = |old: StrongCredential| {
            let store = self.standing.stores.get(&dormant(old.store))?;
            Some(StoreSpec { credential: old.secret, ..store.clone() })
        };
        self.strong_credentials().into_iter().filter_map(with_store).collect()
    }

    /// Whether the newest epoch has revocations wait for a credential because of this power.
    pub fn is_waited_for(&self, store: StoreId, secret: &str, power: Power) -> bool {
        let mut listed = self.standing.top.strong_credentials.iter();
        listed.any(|it| {
            (it.store, &*it.secret) == (store, secret)
                && (it.can_undelete || power != Power::Undelete)
        })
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
    pub fn recorded_credentials(&self) -> Vec<StrongCredential> {
        let mut merged = BTreeMap::<_, StrongCredential>::new();
        let newest = self.authority.own.epoch.iter().chain([&self.standing.top]);
        let listed = newest.flat_map(|epoch| &epoch.strong_credentials);
        for credential in listed.chain(self.credentials_in_doubt()).chain(self.dormant_left_out()) {
            let entry = merged.entry((credential.store, &credential.secret));
            let known = entry.or_insert_with(|| credential.clone());
            known.can_undelete |= credential.can_undelete;
            known.denied.retain(|device| credential.denied.contains(device));
        }
        merged.into_values().collect()
    }

    fn is_replaced(&self, old: &StrongCredential) -> bool {
        let mut stores = [old.store, dormant(old.store)].into_iter();
        let store = stores.find_map(|id| self.standing.stores.get(&id));
        store.is_some_and(|store| store.credential != old.secret)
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
    /// The stores that pass a test. A duty that looks at every wake-up copies no others.
    pub(crate) fn stores_where(&self, test: impl Fn(&State, &StoreSpec) -> bool) -> Vec<StoreSpec> {
        self.with(|state| {
            state.standing.stores.values().filter(|it| test(state, it)).cloned().collect()
        })
    }

    /// The credentials whose cancellation a device's revocation waits for, most pressing first.
    pub fn outstanding_credentials(&self, device: DeviceId) -> Vec<Outstanding> {
        self.with(|state| state.outstanding_credentials(&state.revoked_with(device)))
    }

    /// Takes the user's word that a revoked device's own credential for a store is cancelled.
    ///
    /// It counts here at once, and an admin's next pass tells the others. It is refused for a
    /// shared credential, which can be tested instead, and while anyone can list the store.
    #[boxed]
    pub async fn confirm_cancelled(&self, store: StoreId, device: DeviceId) -> Result<()> {
        // A store that is out of use may be gone, and has nothing to list.
        let is_live = self.with(|state| state.is_live_store(store));
        let in_use = |it: &StoreSpec| is_live && it.state != StoreState::Destroyed;
        if let Some(store) = self.reach.spec(store).filter(in_use) {
            self.require_closed(&store).await?;
        }
        let told = self.update(|state, update| {
            let as_admin = state.is_acting_admin() && state.standing.revoked.contains(&device);
            if !as_admin && !state.local.intents.contains_key(&device) {
                return Err(Error::Forbidden(
                    "revoke the device first; then its revoker or an admin can confirm this",
                ));
            }
            let devices = state.revoked_with(device);
            let logins = state.own_logins(&devices).into_iter().filter(|(_, it)| it.id == store);
            let holders = Vec::from_iter(logins.map(|(holder, _)| holder));
            let is_per_device = |it: &StrongCredential| it.store == store && it.secret.is_empty();
            if holders.is_empty() && !state.recorded_credentials().iter().any(is_per_device) {
                return Err(Error::Forbidden(
                    "that store has no per-device credentials that a revocation waits for",
                ));
            }
            state.edit_local(update, |local| {
                local.cancellations.confirmed.extend(devices.into_iter().map(|id| (store, id)));
            });
            Ok(if as_admin { holders } else { Vec::new() })
        })?;
        told.into_iter().try_for_each(|id| self.note_of_store(Note(store, Word::Cancelled(id))))
    }

    /// Notes which own logins count as strong on a store now. An admin calls this before it replaces the
    /// shared credential, whose successor says nothing of them.
    pub fn note_strong_logins(&self, store: StoreId) -> Result<()> {
        let logins = self.with(|state| match state.is_acting_admin() {
            true => state.strong_logins(&Vec::from_iter(state.roster.devices.keys().copied())),
            false => Vec::new(),
        });
        logins.into_iter().filter(|(_, it)| it.store == store).try_for_each(|(device, login)| {
            let power = if login.can_undelete { Power::Undelete } else { Power::List };
            // The successor may be one of those, and this note would outlast that.
            if self.with(|state| state.has_only_spares_with(device, store, power)) {
                return Ok(());
            }
            self.note_of_store(Note(store, Word::JoinersLogin(device, Some(power))))
        })
    }

    /// Takes an admin's word that a store can undelete, for good and under any credential. The caller
    /// describes the store so too. If that change lapses, the next revocation makes it.
    pub fn declare_undelete(&self, store: StoreId) -> Result<()> {
        match self.with(State::is_acting_admin) {
            true => self.note_of_store(Note(store, Word::Undeletes)),
            false => Ok(()),
        }
    }

    /// Whether any admin has called [`Self::declare_undelete`] for a store.
    pub fn is_declared_to_undelete(&self, store: StoreId) -> Result<bool> {
        Ok(self.is_unstated(Note(store, Word::Undeletes))?
            || self.with(|state| state.is_declared_to_undelete(store)))
    }

    /// Has this admin's next rotation list a dormant credential as strong on a store.
    pub(crate) fn wake_dormant(&self, store: StoreId, secret: String, power: Power) -> Result<()> {
        let (can_undelete, denied) = (power == Power::Undelete, BTreeSet::new());
        let found = (self.top().id(), StrongCredential { store, secret, can_undelete, denied });
        if self.with(|state| state.local.cancellations.woken.contains(&found)) {
            return Ok(());
        }
        self.edit_local(|local| local.cancellations.woken.push(found))
    }

    /// Has the next rotation drop a dormant credential that its store was seen to refuse.
    pub(crate) fn forget_dormant(&self, old: &StoreSpec) -> Result<()> {
        let refusal = (dormant(old.id), old.credential.clone());
        self.edit_local(|local| _ = local.cancellations.refused.insert(refusal))
    }

    /// Checks this device's own logins, and tests the replaced credentials that revocations wait for.
    #[boxed]
    pub(crate) async fn test_credentials(&self) -> Result<Next> {
        let for_card = self.reach.env.wallet.as_ref().map(Wallet::stubs).transpose()?;
        let neighbours = self.try_new_neighbours(for_card.is_some_and(|it| it.live.is_some()));
        let (next, retrial) = tokio::join!(biased; Box::pin(self.test_known()), neighbours);
        Ok(match (next?, retrial?) {
            (Next::Idle, Some(pause)) => Next::After(pause),
            (Next::After(wait), Some(pause)) => Next::After(wait.min(pause)),
            (next, _) => next,
        })
    }

    async fn test_known(&self) -> Result<Next> {
        self.note_spares_now_shared()?;
        self.try_logins_again().await?;
        self.try_spares_again().await?;
        if !self.owes_login_checks()? {
            let has_logins = !self.reach.env.own_credentials.is_empty()
                || !self.spares_on_active_stores().is_empty();
            return Ok(match self.test_replaced().await? {
                Next::Idle if has_logins => Next::After(holders::RETRIAL_PERIOD),
                next => next,
            });
        }
        let own = async {
            if self.now() >= *self.credential_tests.logins_due.lock() {
                // What fails stays owed, and must hold up no revocation.
                self.clock().timeout(LOGINS_PATIENCE, Box::pin(self.check_logins())).await;
                // A store that hangs must not keep the admins from hearing of an open trial.
                self.clock().timeout(LOGINS_PATIENCE, Box::pin(self.save_notes())).await;
                *self.credential_tests.logins_due.lock() = self.now() + RECHECK_PAUSE;
            }
        };
        let (replaced, ()) = tokio::join!(biased; self.test_replaced(), own);
        replaced.map(|_| Next::After(RECHECK_PAUSE))
    }

    async fn test_replaced(&self) -> Result<Next> {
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
            if self.is_cancelled(&store, &credential.secret).await == Ok(true) {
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
            content_only: false,
            can_undelete: false,
            state: StoreState::Active,
        }
    }

    /// The strong credentials that the lost device can use, after a rotation that excludes it.
    fn held(before: &[StoreSpec], after: &[StoreSpec]) -> Vec<(u8, String)> {
        let first = carry(Vec::new(), &[], before, &BTreeSet::new());
        let second = carry(first, before, after, &[LOST].into()).into_iter();
        let awake = second.filter(|c| after.iter().any(|store| store.id == c.store));
        awake.filter(|c| !c.denied.contains(&LOST)).map(|c| (c.store.0[0], c.secret)).collect()
    }

    #[test]
    fn a_narrow_credential_is_dormant_from_its_replacement_until_it_is_back_in_use() {
        let [a, b] = ["a", "b"].map(|it| [store(1, it, false)]);
        let secrets =
            |all: &[StrongCredential]| Vec::from_iter(all.iter().map(|c| c.secret.clone()));
        assert_eq!(carry(Vec::new(), &a, &a, &BTreeSet::new()), []);
        let replaced = carry(carry(Vec::new(), &a, &b, &BTreeSet::new()), &b, &b, &BTreeSet::new());
        assert_eq!((secrets(&replaced), replaced[0].store), (vec!["a".into()], dormant(a[0].id)));
        assert_eq!(secrets(&carry(replaced, &b, &a, &BTreeSet::new())), ["b"]);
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
