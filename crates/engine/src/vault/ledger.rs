//! The record of loans. Each lender has a ledger on the home stores, under names from the vault's key,
//! so that no borrower can erase a loan.
//!
//! Entries are put once, in order, and every lender keeps them all. The first is empty, and a store
//! gets it last when it is refilled. So a store that has the first has lost none.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ops::Range,
};

use cranny_format::{
    DeviceId, StoreId, VaultId,
    pickup::{read_quorum, write_quorum},
    vault::{LedgerEntry, Loan, LoanState, Recall},
};

use super::{
    custody::{Kept, Part},
    places::KEYS_CHANGED,
};
use crate::{
    Error, Result, Safeguard, Space, Traffic,
    reach::Need,
    state::State,
    tables::{self, Key, KeyPart},
    tasks::try_concurrently,
};

const ENTRIES_AT_ONCE: u64 = 64;
/// A thief must not keep a lender walking along a ledger.
const UNREAD_ENTRIES_MAX: u64 = 1 << 20;

pub(super) const STATES: [LoanState; 4] =
    [LoanState::Open, LoanState::Fetched, LoanState::Withdrawn, LoanState::Returned];

pub(super) const LEDGER_LOST: Error = Error::Waiting(
    "the home stores have lost another keeper's record of its loans; start that keeper, or revoke it if it is lost",
);

/// How much of its own ledgers this run has seen acknowledged. It is held while one is written.
#[derive(Default)]
pub(super) struct Ledgers(tokio::sync::Mutex<BTreeMap<VaultId, u64>>);

fn loan_key(vault: VaultId, state: LoanState, rest: impl KeyPart) -> Key {
    Part::Loan.key((vault, state as u64, rest))
}

impl Space {
    /// The loans in one state whose keys go on with `prefix`: nothing, or a borrower.
    pub(super) fn loans(
        &self,
        vault: VaultId,
        state: LoanState,
        prefix: impl KeyPart,
    ) -> Result<Vec<Loan>> {
        tables::values(&self.db, loan_key(vault, state, prefix)).collect()
    }

    /// The next device after this one that has a loan in some state.
    pub(super) fn next_borrower(
        &self,
        vault: VaultId,
        state: LoanState,
        after: Option<DeviceId>,
    ) -> Result<Option<DeviceId>> {
        let all = loan_key(vault, state, ());
        let start = after.map_or(all.clone(), |it| Key(loan_key(vault, state, it).end()));
        let row = tables::rows_from(&self.db, start, &all).next().transpose()?;
        row.map(|(_, value)| Ok(tables::parse::<Loan>(&value)?.borrower)).transpose()
    }

    /// Puts the first entry of this device's ledger, if it is joining an open vault. A vault's first
    /// lender leaves that to its first recall, since nobody would delete it if its appointment failed.
    #[boxed]
    pub(super) async fn begin_ledger(&self, vault: &Kept) -> Result<()> {
        // One that an earlier appointment began must not pass for whole on a store that has lost it.
        let needs_none = |state: &State| {
            !state.is_vault_open(vault.id) || state.vaults.all[&vault.id].was_appointed(self.me)
        };
        if self.with(needs_none) {
            return Ok(());
        }
        self.put_entry(vault, (self.me, 0), &self.top().stratum.homes, None).await
    }

    /// Adds to this device's ledger, and returns once a quorum has all of that.
    #[boxed]
    pub(super) async fn write_ledger(&self, vault: &Kept, entry: LedgerEntry) -> Result<()> {
        self.settle_to_write().await?;
        let mut all = self.desk.ledgers.0.lock().await;
        let acknowledged = match all.entry(vault.id) {
            Entry::Occupied(known) => {
                if *known.get() < self.ledger_length(vault, self.me) {
                    self.read_ledger(vault, self.me, Need::Quorum).await?;
                }
                known.into_mut()
            }
            Entry::Vacant(new) => {
                // The disk may be a backup. The last entry may have reached a single store, and a put
                // that it has forgotten may still land after that.
                self.read_ledger(vault, self.me, Need::Wary).await?;
                let length = self.ledger_length(vault, self.me);
                self.take_entries(vault, self.me, length, vec![LedgerEntry::new()])?;
                new.insert(self.first_doubted(vault, length)?)
            }
        };
        self.flush_ledger(vault, acknowledged).await?;
        if !entry.is_empty() {
            // A copy of this disk may have written before it stopped.
            self.read_ledger(vault, self.me, Need::Quorum).await?;
            self.take_entries(vault, self.me, self.ledger_length(vault, self.me), vec![entry])?;
        }
        self.flush_ledger(vault, acknowledged).await
    }

    /// Puts back the entries of this device's ledger that the homes have lost, before it resigns. A fresh
    /// backup shows in no count, and nobody would wait for this device's word again.
    #[boxed]
    pub(super) async fn hand_ledger_over(&self, vault: VaultId) -> Result<()> {
        let mut kept = self.with(State::live_kept_vaults).into_iter();
        let is_open = self.with(|state| state.is_vault_open(vault));
        let Some(vault) = &kept.find(|it| is_open && it.id == vault) else { return Ok(()) };
        let (_alone, homes) = (self.desk.ledgers.0.lock().await, &self.top().stratum.homes);
        let mends = (1..self.ledger_length(vault, self.me)).map(async |position| {
            let name = vault.key.ledger(self.me, position).name;
            match self.shows(homes, name, Need::Quorum).await? {
                true => Ok(()),
                false => self.put_entry(vault, (self.me, position), homes, None).await,
            }
        });
        try_concurrently(ENTRIES_AT_ONCE as usize, mends).await.map(drop)
    }

    /// Where earlier runs may have stopped between this disk and the stores: at the last entry that
    /// says anything, after which each has added only its blank.
    fn first_doubted(&self, vault: &Kept, length: u64) -> Result<u64> {
        for position in (1..length).rev() {
            if !self.ledger_entry(vault, self.me, position)?.is_empty() {
                return Ok(position);
            }
        }
        Ok(1)
    }

    fn ledger_entry(&self, vault: &Kept, lender: DeviceId, position: u64) -> Result<LedgerEntry> {
        let key = Part::Entry.key((vault.id, lender, position));
        Ok(tables::get(&*self.db, &key)?.unwrap_or_default())
    }

    async fn flush_ledger(&self, vault: &Kept, acknowledged: &mut u64) -> Result<()> {
        // Putting the first again would hide that a store has been wiped.
        for position in (*acknowledged).max(1)..self.ledger_length(vault, self.me) {
            let homes = &self.top().stratum.homes;
            self.put_seated(self.put_entry(vault, (self.me, position), homes, None)).await?;
            *acknowledged = position + 1;
        }
        Ok(())
    }

    /// Reads every ledger to its end on every home store, and fails if an entry may be gone from all.
    #[boxed]
    pub(super) async fn read_ledgers(&self, vault: &Kept) -> Result<()> {
        let lenders = self.with(|state| Vec::from_iter(state.vaults.all[&vault.id].appointed()));
        let others =
            lenders.iter().filter(|it| **it != self.me && self.keeps(Safeguard::LedgerRead));
        let reads = others.map(async |lender| {
            // A store that is wiped after its read has been heard, and one that is refilled before it
            // has everything.
            self.check_whole(vault, *lender).await?;
            self.read_ledger(vault, *lender, Need::All).await?;
            self.check_whole(vault, *lender).await
        });
        let reads = try_concurrently(lenders.len(), reads);
        let (own, others) = tokio::join!(biased; self.read_own_ledger(vault), reads);
        own?;
        if others == Err(LEDGER_LOST) {
            // That lender may be waiting for this one's ledger in the same way.
            self.say_waiting(vault).await?;
        }
        others.map(drop)
    }

    /// Reads on in each other lender's ledger that has grown by many entries. `done` would wait for that.
    #[boxed]
    pub(super) async fn follow_ledgers(&self, vault: &Kept) -> Result<()> {
        let mut others = self.with(|state| state.serving_lenders(vault.id));
        others.retain(|it| *it != self.me);
        for lender in others {
            let ahead =
                vault.key.ledger(lender, self.ledger_length(vault, lender) + ENTRIES_AT_ONCE);
            if self.shows(&self.top().stratum.homes, ahead.name, Need::One).await? {
                self.read_ledger(vault, lender, Need::All).await?;
            }
        }
        Ok(())
    }

    /// Says that this lender has looked at its markers, and that its own ledger is whole.
    #[boxed]
    pub(super) async fn say_waiting(&self, vault: &Kept) -> Result<()> {
        let top = self.top().id();
        let is_said = |state: &State| {
            state.vaults.all[&vault.id].words().any(|it| (it.lender, it.below) == (self.me, top))
        };
        self.spread_ledgers(vault).await?;
        if !self.with(is_said) {
            self.give_word(vault, top, Recall::Waiting).await?;
        }
        Ok(())
    }

    /// Keeps the other ledgers from passing for whole on stores that have gone back in time.
    #[boxed]
    pub(super) async fn doubt_ledgers(&self, vault: &Kept, stores: &[StoreId]) -> Result<()> {
        let others = self.with(|state| Vec::from_iter(state.vaults.all[&vault.id].appointed()));
        let firsts = others.iter().filter(|it| **it != self.me).map(|it| vault.key.ledger(*it, 0));
        let sites = firsts.flat_map(|first| stores.iter().map(move |it| (*it, first.name)));
        let sites = BTreeSet::from_iter(sites);
        if !sites.is_empty() {
            // Its owner may put one back at once, so the deletions are not read back.
            let deletions =
                sites.iter().map(|(at, name)| self.reach.delete(*at, *name, Traffic::Move));
            try_concurrently(ENTRIES_AT_ONCE as usize, deletions).await?;
            let staleness = self.staleness_on(&stores.iter().copied().collect());
            self.clock().sleep_until(self.now() + staleness).await;
            let _ = self.spread_ledgers(vault).await;
        }
        Ok(())
    }

    /// Whether the home stores have lost the ledger of a device that lends no more, or never got the
    /// key, and so will not put it back.
    #[boxed]
    pub(super) async fn has_lost_former_ledger(&self, vault: &Kept) -> bool {
        let mut former = self.with(|state| Vec::from_iter(state.vaults.all[&vault.id].appointed()));
        self.with(|state| former.retain(|it| !state.serving_lenders(vault.id).contains(it)));
        let checks = former.into_iter().map(|lender| self.check_whole(vault, lender));
        try_concurrently(1, checks).await == Err(LEDGER_LOST)
    }

    async fn read_own_ledger(&self, vault: &Kept) -> Result<()> {
        let _alone = self.desk.ledgers.0.lock().await;
        self.read_ledger(vault, self.me, Need::All).await
    }

    /// Fails unless enough home stores have lost nothing of a ledger for one to have each entry.
    async fn check_whole(&self, vault: &Kept, lender: DeviceId) -> Result<()> {
        let needed = self.with(|state| {
            let since =
                state.epochs.strata.range(state.last_recall(vault.id).unwrap_or_default()..);
            let sizes = since.map(|(_, stratum)| stratum.homes.len());
            let most = sizes.map(|homes| homes - write_quorum(homes) + 1).max().unwrap_or(1);
            // What a lender has put on the present homes itself is whole, however few they are.
            let top = &state.standing.top;
            let has_spread = state.vaults.all[&vault.id]
                .words()
                .any(|it| it.lender == lender && it.below == top.id());
            if has_spread { read_quorum(top.stratum.homes.len()) } else { most }
        });
        let (homes, name) = (&self.top().stratum.homes, vault.key.ledger(lender, 0).name);
        let found = self.reach.find(homes, name, Need::All, Traffic::Control, |_| Some(())).await?;
        (found.holders.len() >= needed).then_some(()).ok_or(LEDGER_LOST)
    }

    async fn read_ledger(&self, vault: &Kept, lender: DeviceId, need: Need) -> Result<()> {
        let homes = &self.top().stratum.homes;
        if self.ledger_length(vault, lender) == 0 {
            self.take_entries(vault, lender, 0, vec![LedgerEntry::new()])?;
        }
        let length = self.ledger_length(vault, lender);
        // A copy of this disk may have used the positions that it had not seen acknowledged.
        let mut first = if lender == self.me { self.first_doubted(vault, length)? } else { length };
        let mut count = ENTRIES_AT_ONCE.min(length + 1 - first);
        loop {
            let reads = (first..first + count).map(async |position| {
                let place = vault.key.ledger(lender, position);
                let open = |bytes| place.open::<LedgerEntry>(bytes).ok();
                let found =
                    self.reach.find(homes, place.name, need, Traffic::Control, open).await?;
                found.doubt.map_or(Ok((position, found.values)), Err)
            });
            let read = BTreeMap::from_iter(try_concurrently(count as usize, reads).await?);
            let found = read.into_values().take_while(|values| !values.is_empty());
            let entries = Vec::from_iter(found.map(|values| values.concat()));
            let is_end = (entries.len() as u64) < count;
            self.take_entries(vault, lender, first, entries)?;
            if is_end {
                return Ok(());
            }
            (first, count) = (first + count, ENTRIES_AT_ONCE.min(2 * count));
        }
    }

    /// Gives each home store what it may lack of this device's ledger, and of those that nobody adds to.
    #[boxed]
    pub(super) async fn spread_ledgers(&self, vault: &Kept) -> Result<()> {
        self.settle().await?;
        self.read_own_ledger(vault).await?;
        let mut lenders = self.held(vault.id, |held| held.lengths.clone());
        self.with(|state| {
            // A copy that is not known to be whole must not pass for that.
            let has_read_all = state.last_recall(vault.id) == Some(state.standing.top.id());
            let others = state.lenders(vault.id);
            lenders.retain(|it, _| *it == self.me || has_read_all && !others.contains(it));
        });
        for home in self.reach.existing(&self.top().stratum.homes) {
            for (&lender, &length) in &lenders {
                let known = self.held(vault.id, |held| held.spread.get(&(lender, home)).copied());
                let first = vault.key.ledger(lender, 0).name;
                let is_begun = self.reach.holds(home, first, Traffic::Move).await?;
                let from = known.filter(|_| is_begun).unwrap_or(0);
                if from == length {
                    continue;
                }
                let put = async |at| self.put_entry(vault, (lender, at), &[home], Some(1)).await;
                try_concurrently(ENTRIES_AT_ONCE as usize, (from.max(1)..length).map(put)).await?;
                if !is_begun && length > 1 {
                    // Whoever finds the first must find them all.
                    self.clock().sleep(self.staleness_on(&[home].into())).await;
                }
                if from == 0 {
                    self.put_entry(vault, (lender, 0), &[home], Some(1)).await?;
                }
                self.edit_held(vault.id, |held| _ = held.spread.insert((lender, home), length))?;
            }
        }
        Ok(())
    }

    /// Deletes every ledger from these stores. They tell who has read what. One that another lender has
    /// just deleted is read back all the same.
    #[boxed]
    pub(super) async fn destroy_ledgers(&self, vault: &Kept, stores: &[StoreId]) -> Result<()> {
        let lenders = self.with(|state| Vec::from_iter(state.vaults.all[&vault.id].appointed()));
        // A device begins its ledger before its appointment, which may never come.
        let devices =
            self.with(|it| Vec::from_iter(it.authority.roster().devices().keys().copied()));
        let firsts = devices.into_iter().map(|device| vault.key.ledger(device, 0).name);
        let mut sites =
            BTreeSet::from_iter(firsts.flat_map(|name| stores.iter().map(move |it| (*it, name))));
        for lender in lenders.into_iter().filter(|_| !stores.is_empty()) {
            let name = |position| vault.key.ledger(lender, position).name;
            let at = |positions: Range<u64>| {
                positions.flat_map(move |it| stores.iter().map(move |store| (*store, name(it))))
            };
            // A thief can leave gaps. The end is kept, since an interrupted deletion hides it.
            let (known, mut end) = (self.ledger_length(vault, lender), 0);
            while end < known + UNREAD_ENTRIES_MAX {
                let looks = at(end.max(known)..end.max(known) + ENTRIES_AT_ONCE);
                let looks = looks.map(|(store, name)| {
                    self.persist(move || self.reach.holds(store, name, Traffic::Move))
                });
                if !try_concurrently(ENTRIES_AT_ONCE as usize, looks).await?.contains(&true) {
                    break;
                }
                end = end.max(known) + ENTRIES_AT_ONCE;
            }
            let end = end.max(known);
            self.edit_held(vault.id, |held| {
                held.spread.retain(|(_, home), _| !stores.contains(home));
                held.walked.entry(lender).and_modify(|it| *it = end.max(*it)).or_insert(end);
            })?;
            let walked = self.held(vault.id, |held| held.walked[&lender]);
            sites.extend(at(0..walked));
        }
        self.destroy(vault, sites).await
    }

    fn ledger_length(&self, vault: &Kept, lender: DeviceId) -> u64 {
        self.held(vault.id, |held| held.lengths.get(&lender).copied().unwrap_or(0))
    }

    /// Puts an entry on `needed` of these stores, or else on a quorum.
    async fn put_entry(
        &self,
        vault: &Kept,
        (lender, position): (DeviceId, u64),
        stores: &[StoreId],
        needed: Option<usize>,
    ) -> Result<()> {
        let entry = self.ledger_entry(vault, lender, position)?;
        let place = vault.key.ledger(lender, position);
        let (sealed, needed) =
            (place.seal(&entry, &mut self.rng()), needed.unwrap_or(write_quorum(stores.len())));
        // Once a vault is closed, or a store has stopped being a home, the ledgers there are deleted.
        let lease = self.leases.hold_epoch().await?;
        let is_open = self.with(|state| state.is_vault_open(vault.id));
        if !is_open || stores.iter().any(|it| !lease.epoch.stratum.homes.contains(it)) {
            return Err(KEYS_CHANGED);
        }
        self.reach
            .put_until(&self.leases.cover(&lease), stores, place.name, sealed, needed)
            .await
            .map(drop)
    }

    /// Keeps a ledger's entries from `first` on, beside any known at their positions, and advances their loans.
    fn take_entries(
        &self,
        vault: &Kept,
        lender: DeviceId,
        first: u64,
        mut entries: Vec<LedgerEntry>,
    ) -> Result<()> {
        let mut is_news = first + entries.len() as u64 > self.ledger_length(vault, lender);
        for (position, entry) in (first..).zip(&mut entries) {
            let mut all = self.ledger_entry(vault, lender, position)?;
            for item in entry.drain(..) {
                if !all.contains(&item) {
                    is_news = true;
                    all.push(item);
                }
            }
            *entry = all;
        }
        if !is_news {
            return Ok(());
        }
        self.update(|state, update| {
            let custody = &mut state.vaults.custody;
            let held = custody.held.get_mut(&vault.id);
            let held = held.ok_or(Error::Waiting("this device lends no more"))?;
            let length = held.lengths.entry(lender).or_default();
            *length = (first + entries.len() as u64).max(*length);
            update.tx.put(Part::Custody.key(()), custody);
            for (position, entry) in (first..).zip(&entries) {
                update.tx.put(Part::Entry.key((vault.id, lender, position)), entry);
                for (loan, new) in entry {
                    let key =
                        |state| loan_key(vault.id, state, (loan.borrower, loan.blob, loan.id));
                    let mut latest = *new;
                    for state in STATES {
                        if update.tx.get::<Loan>(&key(state))?.is_some() {
                            latest = latest.max(state);
                            update.tx.remove(key(state));
                        }
                    }
                    update.tx.put(key(latest), loan);
                }
            }
            Ok(())
        })
    }
}
