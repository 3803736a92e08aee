//! A device's own logins, as one space sees them. A login may be older than the space, or than the
//! store's place in it, so nothing here counts on the command that took it.
//!
//! Nothing is put or deleted through a login until it is seen to show the space: some servers give
//! each user a folder of their own, and that acknowledges everything. And the admins are told of it,
//! so that this device's revocation waits for one that can list or undelete.

use std::collections::BTreeMap;

use cranny_format::{
    Hash, StoreId, encode,
    epoch::{StoreSpec, StoreState},
    keys::DeviceKeys,
};
use futures::future::join_all;

use crate::{
    Batch, Db, Error, Power, Result, Space, Traffic,
    credentials::{
        dormant,
        holders::{RETRIAL_PATIENCE, RETRIAL_PERIOD},
    },
    places::ELSEWHERE,
    state::{
        State,
        store_notes::{Note, Word},
    },
    tables::{self, Key, Table},
};

/// How often a power is tried before an open answer counts as "can". No note is taken back.
const TRIALS_MAX: usize = 3;

/// What has been found of a login.
#[derive(Clone, Copy)]
pub(crate) enum Finding {
    ShowsSpace = 1,
    PowersTold,
    SpareTold,
    /// Of a store: this disk has a credential beside the one in use, which can undelete there.
    UnusedUndeletes,
    /// Of a replaced credential: its store still lets it in, and it can neither list nor undelete.
    WorksNarrowly,
    /// Of a store's credential: it can list or undelete on another of the space's stores.
    OpensNeighbour,
    /// Of a store under a neighbour's credential: that can neither list nor undelete there.
    Harmless,
    /// Of a store: this disk has a credential beside the one in use, which can list there.
    UnusedLists,
}

/// The row that every database has whose logins are checked.
pub(crate) fn checked_since_start() -> Key {
    Table::Login.key(0u64)
}

/// Takes over the logins that an earlier release has used. It has filled whatever place they show.
pub(crate) fn adopt(db: &dyn Db, logins: &BTreeMap<String, String>, fresh: bool) -> Result<()> {
    if db.get(&checked_since_start().0)?.is_some() {
        return Ok(());
    }
    let used = logins.iter().filter(|_| !fresh);
    let keys = used.map(|(url, credential)| key(Finding::ShowsSpace, url, credential));
    let rows = keys.chain([checked_since_start()]).map(|key| (key.0, Some(encode(&()))));
    Ok(db.write(rows.collect(), true)?)
}

fn key(finding: Finding, url: &str, credential: &str) -> Key {
    Table::Login.key((finding as u64, Hash::of(&encode(&(url, credential)))))
}

/// What the log calls one of a device's logins on one store. It tells other devices nothing of the login.
pub(crate) fn tag_of(keys: &DeviceKeys, login: &StoreSpec) -> Hash {
    Hash::of(&encode(&(keys.root(), (&login.url, &login.credential))))
}

impl Space {
    /// Fails unless this device's own logins show the space, and the admins can know what they can do.
    /// One whose store does not answer is noted as not tried, and left for later.
    #[boxed]
    pub async fn check_logins(&self) -> Result<()> {
        let stores = self.stores().into_iter().filter(|it| it.state != StoreState::Destroyed);
        let mut logins = Vec::from_iter(stores.filter_map(|store| self.accepted_login(store.id)));
        logins.retain(|own| !matches!(self.has_found(Finding::PowersTold, own), Ok(true)));
        let mut checked = Ok(());
        if !logins.is_empty() {
            // A login that let this device catch up may be the credential that all share by now.
            self.catch_up_once().await?;
            checked =
                join_all(logins.iter().map(|it| self.tell_of(it.id))).await.into_iter().collect();
        }
        checked.and(self.tell_of_spare_logins().await)
    }

    /// Notes the powers that this device's logins have gained since their last trial. Nobody else can try them.
    #[boxed]
    pub(crate) async fn try_logins_again(&self) -> Result<()> {
        let logins = self.logins_in_use();
        let trials = logins.iter().map(async |own| {
            if self.reach.trouble(own.id).is_some()
                || !self.is_outdated_finding(Finding::PowersTold, own)?
            {
                return Ok(());
            }
            let has = |power| self.clock().timeout(RETRIAL_PATIENCE, self.allows(own, power));
            let (lists, undeletes) = tokio::join!(biased; has(Power::List), has(Power::Undelete));
            let [can_list, can_undelete] = [&lists, &undeletes].map(|it| *it == Some(Ok(true)));
            self.note_login(&StoreSpec { can_list, can_undelete, ..own.clone() })?;
            match (lists, undeletes) {
                (Some(Ok(_)), Some(Ok(_))) => self.record_finding(Finding::PowersTold, own),
                _ => Ok(()),
            }
        });
        join_all(trials).await.into_iter().collect()
    }

    /// Notes what a probe has just found of this device's own login, or what its user has declared.
    pub fn note_login(&self, own: &StoreSpec) -> Result<()> {
        let words = [
            (true, Word::HasLogin),
            (own.can_list, Word::LoginLists),
            (own.can_undelete, Word::LoginUndeletes),
        ];
        let mut words = words.into_iter().filter(|(holds, _)| *holds);
        words.try_for_each(|(_, word)| self.note_of_store(Note(own.id, word)))
    }

    /// Has `done` wait for a login until its trial has an answer. A store that leaves it open for long is
    /// one of a minority, which cannot hold back `cut off`.
    pub(crate) fn note_untried(&self, login: &StoreSpec) -> Result<()> {
        let word = Word::Untried(self.me, tag_of(&self.keys, login), Power::List);
        self.note_of_store(Note(login.id, word))
    }

    /// Whether [`Self::check_logins`] has something left to do.
    pub(crate) fn owes_login_checks(&self) -> Result<bool> {
        for own in self.logins_in_use() {
            if !self.has_found(Finding::PowersTold, &own)? {
                return Ok(true);
            }
        }
        Ok(self.owes_spare_checks()? || self.has_unstated_notes()?)
    }

    /// Whether a credential has been seen to show the space.
    pub(crate) fn is_known_place(&self, spec: &StoreSpec) -> Result<bool> {
        self.has_found(Finding::ShowsSpace, spec)
    }

    pub(crate) fn note_known_place(&self, spec: &StoreSpec) -> Result<()> {
        self.record_finding(Finding::ShowsSpace, spec)
    }

    /// A store under this device's own login, unless that is the credential which all share.
    pub(crate) fn own_login(&self, store: StoreId) -> Option<StoreSpec> {
        let shared = self.reach.spec(store)?;
        Some(shared.with_own(&self.reach.env.own_credentials)).filter(|own| *own != shared)
    }

    /// Whether the device had any login when the space opened.
    pub fn has_own_logins(&self) -> bool {
        !self.reach.env.own_credentials.is_empty()
    }

    /// The stores on which it uses one in place of another shared credential.
    pub fn urls_of_own_logins(&self) -> Vec<String> {
        self.stores().iter().filter_map(|it| Some(self.own_login(it.id)?.url)).collect()
    }

    /// Whether a login was once a store's shared credential, and another has taken its place.
    pub fn has_replaced(&self, store: &StoreSpec, login: &str) -> bool {
        let ids = [store.id, dormant(store.id)];
        let recorded = self.with(State::recorded_credentials);
        !["", login].contains(&&*store.credential)
            && recorded.iter().any(|old| ids.contains(&old.store) && old.secret == login)
    }

    fn logins_in_use(&self) -> Vec<StoreSpec> {
        let own = &self.reach.env.own_credentials;
        let stores =
            self.stores_where(|_, it| it.state == StoreState::Active && own.contains_key(&it.url));
        stores.iter().filter_map(|store| self.accepted_login(store.id)).collect()
    }

    fn accepted_login(&self, store: StoreId) -> Option<StoreSpec> {
        self.own_login(store).filter(|own| !self.reach.env.undecided_logins.contains(&own.url))
    }

    /// Notes a login for the log, and then what it can do.
    async fn tell_of(&self, store: StoreId) -> Result<()> {
        let Some(own) = self.own_login(store) else { return Ok(()) };
        self.note_of_store(Note(store, Word::HasLogin))?;
        if own.state != StoreState::Active {
            return Ok(());
        }
        self.note_untried(&own)?;
        if self.require_working(&own).await.is_err() {
            return Ok(());
        }
        self.require_right_place(store).await.map_err(|error| match &error {
            Error::Unavailable { url, cause } if cause.message == ELSEWHERE => {
                Error::Invalid(format!("on {url}, {ELSEWHERE}"))
            }
            _ => error,
        })?;
        self.tell_of_powers(&own).await?;
        self.note_of_store(Note(store, Word::Tried(tag_of(&self.keys, &own))))?;
        self.record_finding(Finding::PowersTold, &own)
    }

    async fn tell_of_powers(&self, own: &StoreSpec) -> Result<()> {
        let client = self.reach.env.connector.connect(own);
        for (power, word) in
            [(Power::List, Word::LoginLists), (Power::Undelete, Word::LoginUndeletes)]
        {
            // As in the probe, only a plain refusal counts as "cannot".
            let mut has_it = true;
            for _ in 0..TRIALS_MAX {
                let trial = async { Ok(client.grants(power, Traffic::Control).await) };
                if let Ok(answer) = self.reach.under_lease(trial).await? {
                    has_it = answer;
                    break;
                }
                self.require_working(own).await?;
            }
            if has_it {
                self.note_of_store(Note(own.id, word))?;
            }
        }
        Ok(())
    }

    pub(crate) fn has_found(&self, finding: Finding, spec: &StoreSpec) -> Result<bool> {
        Ok(self.db.get(&key(finding, &spec.url, &spec.credential).0)?.is_some())
    }

    pub(crate) fn record_finding(&self, finding: Finding, spec: &StoreSpec) -> Result<()> {
        let row = (key(finding, &spec.url, &spec.credential).0, Some(encode(&self.wall())));
        Ok(self.db.write(Batch::from([row]), true)?)
    }

    pub(crate) fn forget_finding(&self, finding: Finding, spec: &StoreSpec) -> Result<()> {
        let row = (key(finding, &spec.url, &spec.credential).0, None);
        if self.has_found(finding, spec)? {
            self.db.write(Batch::from([row]), false)?;
        }
        Ok(())
    }

    /// Whether a finding was made too long ago. Earlier releases did not date theirs.
    pub(crate) fn is_outdated_finding(&self, finding: Finding, spec: &StoreSpec) -> Result<bool> {
        let row = self.db.get(&key(finding, &spec.url, &spec.credential).0)?;
        let made = row.map(|row| tables::parse::<u64>(&row).unwrap_or_default());
        Ok(made.is_some_and(|made| made.abs_diff(self.wall()) >= RETRIAL_PERIOD.as_secs()))
    }
}
