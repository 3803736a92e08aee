//! A store that a backup has given a vault's deleted places back.
//!
//! Only a lender can sweep it. A lender looks at its counts before each word, so any other device that
//! finds such a store goes only by the words of later epochs (I8).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cranny_format::{
    StoreId, VaultId,
    epoch::{EpochId, StoreState},
    manifest::Fact,
    vault::{Loan, LoanState, Recall},
};
use cranny_protocol::vault::Vault;

use super::{
    custody::{Kept, Part},
    ledger::LEDGER_LOST,
    recall::Vacancies,
};
use crate::{
    Error, Result, Space,
    restores::Search,
    state::{State, uploads::UploadRow, vaults::AwaitsWords},
    tasks::Next,
};

/// How soon the keeper of an emptied vault looks again at a store that was out.
const RETRY_PAUSE: Duration = Duration::from_secs(15);

impl State {
    /// Each vault as it stands since a store was found restored, unless that store is destroyed.
    pub(super) fn vaults_since_restores(&self) -> impl Iterator<Item = (VaultId, Vault)> {
        self.vaults.restores.iter().filter_map(|((id, store), epoch)| {
            self.standing.stores.get(store).filter(|it| it.state != StoreState::Destroyed)?;
            Some((*id, self.vaults.all.get(id)?.as_heard_after(*epoch)))
        })
    }

    /// The vaults that may hold something, or that no lender has spoken of since a restore.
    pub(super) fn vaults_in_need(&self) -> BTreeSet<VaultId> {
        let unswept = self.vaults_since_restores();
        let unswept = unswept.filter(|(_, vault)| !vault.is_emptied(self.authority.roster()));
        unswept.map(|(id, _)| id).chain(self.live_vaults().map(|(id, _)| id)).collect()
    }

    /// Whether a restored store waits for a lender's word, which comes only after a closing.
    pub(crate) fn awaits_vault_sweep(&self) -> bool {
        self.vaults_since_restores().any(|(_, vault)| vault.words().next().is_none())
    }

    /// The latest closing, if this keeper of an emptied vault has not spoken since.
    fn word_due_on_emptied(&self, vault: &Kept) -> Option<EpochId> {
        let below = self.closed_below().filter(|_| !self.owes_move())?;
        let mut words = self.vaults.all[&vault.id].words();
        let is_said = words.any(|it| it.recall == Recall::Emptied && it.below >= below);
        (!is_said).then_some(below)
    }
}

impl Space {
    /// Withdraws what rests on lenders' words, since a store has brought objects of `epoch` back.
    #[boxed]
    pub(crate) async fn doubt_vaults_on(&self, store: StoreId, epoch: EpochId) -> Result<()> {
        let doubted = self.with(|state| {
            let is_doubted = |(id, vault): &(&VaultId, &Vault)| {
                let was_empty = state.live_vaults().all(|(it, _)| it != **id)
                    && vault.words().any(|it| it.recall == Recall::Emptied && it.below < epoch);
                let earlier = state.vaults.restores.get(&(**id, store));
                let is_awaited = earlier.is_some_and(|at| vault.words().all(|it| it.below <= *at));
                let is_own = state.kept_vaults().iter().any(|it| it.id == **id)
                    && state.vaults.custody.held[*id].marks.contains_key(&store);
                vault.predates(epoch) && !was_empty && !is_awaited && !is_own
            };
            Vec::from_iter(state.vaults.all.iter().filter(is_doubted).map(|(id, _)| *id))
        });
        if !doubted.is_empty() {
            let newest = self.leases.recheck_epoch().await?.epoch.id();
            self.update(|state, update| {
                state.vaults.restores.extend(doubted.iter().map(|id| ((*id, store), newest)));
                update.tx.put(Part::Restores.key(()), &state.vaults.restores);
                if state.is_acting_admin() {
                    let top = state.standing.top.id();
                    state.edit_local(update, |local| local.rotate_from = Some(top));
                }
                update.standing_changed = true;
                Ok(())
            })?;
        }
        self.ask_for_words().await.or_else(Error::unless_transient)?;
        self.read_count(store).await
    }

    /// Has a device that is no admin ask for the epoch that it waits for, unless another has.
    #[boxed]
    pub(super) async fn ask_for_words(&self) -> Result<()> {
        let due = self.with(|state| {
            let top = state.standing.top.id();
            let waits = state.vaults.restores.values().any(|epoch| *epoch == top);
            (waits && !state.is_acting_admin() && !state.are_words_awaited()).then_some(top)
        });
        match due {
            Some(top) => self.publish(vec![Fact::remark(&AwaitsWords(top))]).await,
            None => Ok(()),
        }
    }

    /// Has an admin begin an epoch in which lenders speak again, for those who have seen a restore.
    pub(crate) fn call_for_words(&self) -> Result<()> {
        if self.with(|state| state.has_vault() && state.is_acting_admin()) {
            let top = self.top().id();
            self.edit_local(|local| local.rotate_from = Some(top))?;
        }
        Ok(())
    }

    /// Says after each closing that an emptied vault is still empty.
    #[boxed]
    pub(super) async fn vouch_for_emptied(&self, vault: &Kept) -> Result<Next> {
        if self.empty_late_upload(vault).await? {
            return Ok(Next::Again);
        }
        let Some(below) = self.with(|state| state.word_due_on_emptied(vault)) else {
            return Ok(Next::Idle);
        };
        let said = async {
            self.inspect_for_word(vault).await?;
            self.give_word(vault, below, Recall::Emptied).await
        };
        match said.await {
            // A store that is out holds up nothing else.
            Err(error) if error.is_transient() => self.clock().sleep(RETRY_PAUSE).await,
            said => said?,
        }
        Ok(Next::Again)
    }

    /// Does now what is due of the keeper of emptied vaults, as far as the stores answer.
    #[boxed]
    pub(super) async fn tend_emptied_vaults(&self) -> Result<()> {
        for vault in &self.with(State::kept_vaults) {
            self.inspect_each_store(vault).await;
            self.work_while(|| Ok(self.with(State::owes_recall))).await?;
            while self.empty_late_upload(vault).await? {}
            if let Some(below) = self.with(|state| state.word_due_on_emptied(vault))
                && self.inspect_for_word(vault).await.is_ok()
                && self.with(State::check_writable).is_ok()
            {
                self.give_word(vault, below, Recall::Emptied).await?;
            }
        }
        Ok(())
    }

    /// Deletes again, from the stores that may have brought them back, the places that revoked devices
    /// may know. Until then this device shows none of their revocations as done. Says whether that is over.
    /// It is not if a store has gone back meanwhile.
    #[boxed]
    pub(super) async fn sweep_restored_stores(&self, vault: &Kept) -> Result<bool> {
        let total = || self.with(|state| state.vaults.asks.doubts);
        let (before, stores) = (total(), self.held(vault.id, |held| held.restored.clone()));
        if stores.is_empty() {
            return Ok(true);
        }
        let due = Vec::from_iter(stores.iter().copied());
        let _answering = self.need_vacated_that_answer(&due).await;
        let existing = self.reach.existing(&due);
        let lossy = self.held(vault.id, |held| &held.depleted & &stores);
        let lossy = self.reach.existing(&Vec::from_iter(lossy));
        let mut read = Ok(());
        if self.with(|state| state.is_vault_open(vault.id)) {
            // This disk may be a backup, or have slept through another keeper's recall.
            read = self.read_ledgers(vault).await;
            self.doubt_ledgers(vault, &lossy).await?;
            self.shelve_again(vault, &lossy).await?;
        }
        self.sweep_loans(vault, &existing).await?;
        self.sweep_shelves(vault, &existing).await?;
        read.or_else(|error| (error == LEDGER_LOST).then_some(()).ok_or(error))?;
        let is_emptied = self.with(|state| state.live_vaults().all(|(id, _)| id != vault.id));
        let homes = self.top().stratum.homes.clone();
        let former =
            Vec::from_iter(existing.into_iter().filter(|it| is_emptied || !homes.contains(it)));
        self.destroy_ledgers(vault, &former).await?;
        for store in &lossy {
            // Whoever found the other signs after this lender's next word would wait for one more.
            self.sweep_store(*store, Search::Markers, &[]).await?;
            self.call_for_words()?;
        }
        self.reach.rare("a restored store was swept of recalled places");
        if total() != before {
            return Ok(false);
        }
        self.edit_held(vault.id, |held| held.restored = &held.restored - &stores).map(|()| true)
    }

    /// Deletes the places of the loans that were taken back, and the answers that named them.
    async fn sweep_loans(&self, vault: &Kept, stores: &[StoreId]) -> Result<()> {
        let mut loans = self.recalled_loans(vault)?;
        self.with(|state| loans.retain(|loan| !state.authority.roster().is_in(loan.borrower)));
        let answers = loans.iter().flat_map(|loan| stores.iter().map(|it| (*it, loan.answer)));
        let places = self.sweep_places(vault, self.recalled_places(vault)?, stores);
        tokio::try_join!(biased; self.destroy(vault, answers.collect()), places).map(drop)
    }

    fn recalled_loans(&self, vault: &Kept) -> Result<Vec<Loan>> {
        let mut loans = self.loans(vault.id, LoanState::Withdrawn, ())?;
        loans.extend(self.loans(vault.id, LoanState::Returned, ())?);
        Ok(loans)
    }

    /// The places of the loans that were taken back.
    pub(super) fn recalled_places(&self, vault: &Kept) -> Result<Vacancies> {
        let mut recalled = Vacancies::new();
        for loan in self.recalled_loans(vault)? {
            let is_known = |it: &_| self.with(|state| state.epochs.strata.contains_key(it));
            recalled.entry(loan.blob).or_default().extend(loan.places.into_iter().filter(is_known));
        }
        Ok(recalled)
    }

    /// Deletes every one of [`Self::passed_places`].
    async fn sweep_shelves(&self, vault: &Kept, stores: &[StoreId]) -> Result<()> {
        let mut after = None;
        while let rows @ [.., last] = &self.next_rows(vault, after)?[..] {
            self.sweep_places(vault, self.passed_places(vault, rows), stores).await?;
            after = Some(last.id);
        }
        Ok(())
    }

    /// The places of these uploads that an emptying has passed, and those of the epochs whose stores were left.
    pub(super) fn passed_places(&self, vault: &Kept, rows: &[Arc<UploadRow>]) -> Vacancies {
        let is_emptied = self.with(|state| state.live_vaults().all(|(id, _)| id != vault.id));
        let (emptied_to, mut passed) = (self.held(vault.id, |it| it.emptied_to), Vacancies::new());
        for (row, blob) in rows.iter().flat_map(|row| row.blobs().map(move |it| (row, it))) {
            let is_passed = is_emptied || Some(row.id) <= emptied_to;
            let mut places = row.vaulting.places(vault.id, blob.index);
            self.with(|state| {
                places.retain(|it| state.epochs.strata.contains_key(it));
                places.retain(|it| is_passed || !state.is_shelf_in_use(vault.id, *it));
            });
            passed.extend((!places.is_empty()).then(|| (blob, places.into_iter().collect())));
        }
        passed
    }
}
