//! The recall: once an epoch's ancestors are closed, moving the blobs whose places a revoked device
//! may know. Those that it gave no receipt for go first, since `done` waits only for them.
//!
//! Any lender may do this beside another. A place is deleted only after its epoch has closed, and only
//! once the blob has been put in the newest, so the last copy is never the one that goes.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    DeviceId, Name, StoreId, VaultId,
    content_only::Size,
    document::BlobId,
    epoch::EpochId,
    manifest::Fact,
    vault::{Act, Loan, LoanState, Recall, Statement},
};

use super::{
    custody::Kept,
    lend::ABANDONED_SECONDS,
    places::{Item, is_batch_full, size_of, take_batch},
    rounds::Backlog,
};
use crate::{
    Error, Event, Result, Safeguard, Space, Traffic,
    state::{State, epochs::must_leave, uploads},
    tasks::Next,
};

/// How long each lender leaves a recall to the one before it.
pub(super) const TURN: Duration = Duration::from_secs(10);
/// How long another lender is given to put back the ledger of a device that lends no more.
const LEDGER_PATIENCE: Duration = Duration::from_secs(60);

const UNKNOWN_EPOCH: Error =
    Error::Waiting("another keeper has lent under keys that this device has not seen yet");

/// How far this run has come with each vault.
#[derive(Default)]
pub(super) struct Recalls {
    due: BTreeMap<VaultId, Due>,
    /// The first epoch in which each closed vault was seen to be so.
    pub closed_in: BTreeMap<VaultId, EpochId>,
}

/// The recall that follows one closing.
struct Due {
    below: EpochId,
    noticed_at: Duration,
    has_read_ledgers: bool,
    /// Whether there is something to move. Otherwise a lender speaks at once, since `done` waits for each.
    takes_turns: bool,
    /// The last blob that has been moved off the stores that this epoch has left.
    moved_to: Option<BlobId>,
}

/// The places to give up, by blob.
pub(super) type Vacancies = BTreeMap<BlobId, BTreeSet<EpochId>>;

impl State {
    /// Whether this lender has a recall or an emptying to finish.
    pub(crate) fn owes_recall(&self) -> bool {
        self.live_kept_vaults().iter().any(|vault| {
            !self.is_vault_open(vault.id)
                || self.recall_due(vault.id, self.closed_below()).is_some()
        }) || self
            .vaults
            .custody
            .held
            .iter()
            .any(|(id, held)| !held.restored.is_empty() && self.lenders(*id).contains(&self.me))
            || self.owes_answer()
    }

    /// Whether a revocation waits for this lender, and it can go on.
    pub(crate) fn holds_up_done(&self) -> bool {
        self.owes_recall()
            && self.check_writable().is_ok()
            && self.standing.revoked.iter().any(|id| self.awaits_recall(*id))
    }

    /// The latest epoch of this device's chain whose ancestors are closed.
    pub(super) fn closed_below(&self) -> Option<EpochId> {
        self.archive.belows().filter(|below| !self.is_astray(*below)).max()
    }

    /// What this lender has yet to say of the loans below an epoch.
    fn recall_due(&self, id: VaultId, below: Option<EpochId>) -> Option<(EpochId, Recall)> {
        let vault = self.vaults.all.get(&id)?;
        let below = below.filter(|below| vault.predates(*below))?;
        let said = vault.words().filter(|it| it.lender == self.me && it.below == below);
        match said.map(|word| word.recall).filter(|it| *it != Recall::Waiting).max() {
            None => Some((below, Recall::Done)),
            Some(Recall::Done) => Some((below, Recall::Moved)),
            Some(_) => None,
        }
    }

    /// The latest epoch below which this lender has read every ledger.
    pub(super) fn last_recall(&self, vault: VaultId) -> Option<EpochId> {
        let mut words = self.vaults.all.get(&vault)?.words();
        words.find(|it| it.lender == self.me && it.recall != Recall::Waiting).map(|it| it.below)
    }

    /// Whether this lender has finished the recall of the newest epoch, so that no revoked device
    /// knows where any kept blob lies.
    pub(super) fn is_recalled(&self, vault: VaultId) -> bool {
        let top = Some(self.standing.top.id());
        self.is_vault_open(vault)
            && self.standing.is_settled()
            && self.recall_due(vault, top).is_none()
    }

    /// Whether nothing can be put or lent in an epoch any more, given the ancestors of a closing.
    pub(super) fn is_past(&self, epoch: EpochId, closed: &BTreeSet<EpochId>) -> bool {
        closed.contains(&epoch) || self.is_astray(epoch)
    }
}

impl Space {
    /// Takes each vault's recall or emptying one step on.
    #[boxed]
    pub(crate) async fn recall(&self) -> Result<Next> {
        let vaults = self.with(State::kept_vaults);
        let mut next = self.review_appointments()?;
        self.ask_for_words().await?;
        if vaults.is_empty() || !self.is_caught_up() {
            return Ok(next);
        }
        let mut recalls = self.desk.recalling.lock().await;
        // Those about a removed store are taken on whenever it answers.
        self.take_asks(&self.top().stratum.stores)?;
        for vault in &vaults {
            if self.with(|state| !state.knows_roster() || state.check_writable().is_err()) {
                break;
            }
            if !self.sweep_restored_stores(vault).await? {
                next = Next::Again;
            }
            self.answer_asks().await?;
            let is_live = self.with(|state| state.live_vaults().any(|(id, _)| id == vault.id));
            let step = match self.with(|state| state.is_vault_open(vault.id)) {
                true => self.recall_step(vault, &mut recalls).await?,
                false if !is_live => self.vouch_for_emptied(vault).await?,
                false => self.empty_step(vault, &mut recalls).await?,
            };
            if !matches!((&step, &next), (Next::Idle, _) | (_, Next::Again)) {
                next = step;
            }
        }
        Ok(next)
    }

    async fn recall_step(&self, vault: &Kept, recalls: &mut Recalls) -> Result<Next> {
        let below = match self.keeps(Safeguard::RecallDrain) {
            true => self.with(State::closed_below),
            false => Some(self.top().id()),
        };
        let Some((below, word)) = self.with(|state| state.recall_due(vault.id, below)) else {
            return Ok(Next::Idle);
        };
        recalls.due.retain(|id, due| *id != vault.id || due.below == below);
        let new = Due {
            below,
            noticed_at: self.now(),
            has_read_ledgers: false,
            takes_turns: false,
            moved_to: None,
        };
        let due = recalls.due.entry(vault.id).or_insert(new);
        let turn =
            due.noticed_at + TURN * self.with(|state| state.turn_to_recall(vault.id, below, word));
        if let Some(wait) =
            turn.checked_sub(self.now()).filter(|it| due.takes_turns && !it.is_zero())
        {
            // They will show what the others have taken back by then.
            due.has_read_ledgers = false;
            return Ok(Next::After(wait));
        }
        if !due.has_read_ledgers {
            self.settle().await?;
            self.inspect_for_word(vault).await?;
            if self.held(vault.id, |held| !held.restored.is_empty()) {
                return Ok(Next::Again);
            }
            let read = self.read_ledgers(vault).await;
            if read.is_err()
                && self.now() > due.noticed_at + LEDGER_PATIENCE
                && !self.with(|state| state.vaults.custody.wants_more_than(&state.standing.top))
                && self.has_lost_former_ledger(vault).await
            {
                // Nobody can tell what that device lent, so everything moves.
                self.reach.rare("a vault was closed for want of a ledger");
                self.propose_deed(vault.id, Act::Close, &self.keys)?;
            }
            read?;
            due.has_read_ledgers = true;
            return Ok(Next::Again);
        }
        let closed = &self.with(|state| state.epochs.ancestors(below));
        if !due.takes_turns
            && (word == Recall::Moved
                || !self.burnt_loans(vault, closed, LoanState::Open)?.is_empty())
        {
            due.takes_turns = true;
            return Ok(Next::Again);
        }
        if word == Recall::Done {
            let urgent = async {
                // The move must not wait for these.
                if !self.burnt_loans(vault, closed, LoanState::Open)?.is_empty() {
                    self.say_waiting(vault).await?;
                }
                while let loans @ [_, ..] = &self.burnt_loans(vault, closed, LoanState::Open)?[..] {
                    self.take_back(vault, loans, LoanState::Withdrawn).await?;
                }
                Ok(())
            };
            let answers = self.destroy(vault, self.answers_to_leavers(vault, closed)?);
            tokio::try_join!(biased; answers, urgent)?;
            return self.give_word(vault, below, Recall::Done).await.map(|()| Next::Again);
        }
        // `done` waits for that move, and not for this.
        if self.with(State::owes_move) {
            return Ok(Next::Idle);
        }
        // One batch at a time, so that the next revocation's `done` goes first.
        let fetched = self.burnt_loans(vault, closed, LoanState::Fetched)?;
        if !fetched.is_empty() {
            return self
                .take_back(vault, &fetched, LoanState::Returned)
                .await
                .map(|()| Next::Again);
        }
        let mut abandoned = self.loans(vault.id, LoanState::Open, ())?;
        abandoned.retain(|loan| {
            loan.time.abs_diff(self.wall()) > ABANDONED_SECONDS
                && self.with(|state| state.is_past(loan.epoch, closed))
        });
        if !abandoned.is_empty() {
            return self
                .take_back(vault, &abandoned, LoanState::Withdrawn)
                .await
                .map(|()| Next::Again);
        }
        let misplaced = self.misplaced(vault, (below, closed), due.moved_to)?;
        if let Some(last) = misplaced.keys().next_back().copied() {
            self.vacate(vault, misplaced).await?;
            due.moved_to = Some(last);
            return Ok(Next::Again);
        }
        self.spread_ledgers(vault).await?;
        let mut former = self.with(|state| state.ledger_stores(vault.id));
        let since = |state: &State| {
            Vec::from_iter(state.epochs.strata.range(below..).map(|it| it.1.clone()))
        };
        former.retain(|store| self.with(since).iter().all(|it| !it.homes.contains(store)));
        self.destroy_ledgers(vault, &self.reach.existing(&former)).await?;
        // A backup that has any sign of the emptied epochs then has an old marker too.
        self.mark_each_store(vault, Size::Large, true).await;
        self.give_word(vault, below, Recall::Moved).await.map(|()| Next::Again)
    }

    /// Publishes a word, unless a store has just been found to have brought deleted places back.
    #[boxed]
    pub(super) async fn give_word(
        &self,
        vault: &Kept,
        below: EpochId,
        recall: Recall,
    ) -> Result<()> {
        self.take_asks(&self.top().stratum.stores)?;
        if self.held(vault.id, |held| held.restored.is_empty()) {
            self.publish(vec![Fact::Vault(vault.id, Statement::Recalled(below, recall))]).await?;
        }
        Ok(())
    }

    /// The loans in one state that were made, in these epochs, to devices that are not in.
    fn burnt_loans(
        &self,
        vault: &Kept,
        closed: &BTreeSet<EpochId>,
        state: LoanState,
    ) -> Result<Vec<Loan>> {
        let (mut burnt, mut after) = (Vec::new(), None);
        while let Some(borrower) = self.next_borrower(vault.id, state, after)? {
            after = Some(borrower);
            // One that this chain has never admitted was let in by a thief's.
            if !self.with(|it| it.authority.roster().is_in(borrower)) {
                burnt.extend(self.loans(vault.id, state, borrower)?);
            }
        }
        self.with(|state| burnt.retain(|loan| state.is_past(loan.epoch, closed)));
        Ok(burnt)
    }

    /// Moves the blobs of as many of these loans as one step takes, and records that.
    async fn take_back(&self, vault: &Kept, loans: &[Loan], state: LoanState) -> Result<()> {
        let loans =
            take_batch(&mut loans.iter().cloned(), |loan| loan.blob.upload.blob_size() as u64);
        let mut vacancies = Vacancies::new();
        for loan in &loans {
            let places = self.with(|state| {
                if loan.places.iter().any(|it| !state.epochs.strata.contains_key(it)) {
                    return Err(UNKNOWN_EPOCH);
                }
                let places = loan.places.iter().copied();
                Ok(Vec::from_iter(places.filter(|it| state.is_shelf_in_use(vault.id, *it))))
            })?;
            vacancies.entry(loan.blob).or_default().extend(places);
        }
        self.vacate(vault, vacancies).await?;
        self.reach.rare("loans were recalled");
        self.write_ledger(vault, loans.into_iter().map(|loan| (loan, state)).collect()).await
    }

    /// What this lender last answered to the devices that have just gone, and what any lender answered
    /// with their loans.
    fn answers_to_leavers(
        &self,
        vault: &Kept,
        closed: &BTreeSet<EpochId>,
    ) -> Result<BTreeSet<(StoreId, Name)>> {
        let (leavers, homes) = self.with(|state| {
            let known = &state.vaults.all[&vault.id];
            let last = state.last_recall(vault.id);
            let is_since = |epoch: &EpochId| known.predates(*epoch) && Some(*epoch) >= last;
            let chain = state.authority.roster();
            let is_new = |id: &DeviceId| chain.epochs_held_by(*id).any(|it| is_since(&it));
            let since = state.epochs.strata.iter().filter(|(id, _)| is_since(id));
            let homes = BTreeSet::from_iter(since.flat_map(|(_, it)| it.homes.clone()));
            (Vec::from_iter(chain.revoked().filter(is_new)), Vec::from_iter(homes))
        });
        let own = leavers.into_iter().filter_map(|id| self.loan_places(id, self.me));
        let mut names = BTreeSet::from_iter(own.map(|(_, answer)| answer.name));
        for state in [LoanState::Open, LoanState::Fetched] {
            names.extend(self.burnt_loans(vault, closed, state)?.iter().map(|loan| loan.answer));
        }
        let homes = &self.reach.existing(&homes);
        Ok(names.into_iter().flat_map(|name| homes.iter().map(move |home| (*home, name))).collect())
    }

    /// The next blobs after `moved_to` that lie on stores which `below` has left, or in a branch that
    /// has been given up.
    fn misplaced(
        &self,
        vault: &Kept,
        (below, closed): (EpochId, &BTreeSet<EpochId>),
        moved_to: Option<BlobId>,
    ) -> Result<Vacancies> {
        let wrong = self.with(|state| {
            let is_wrong = |epoch: &EpochId| {
                let (old, new) = (&state.epochs.strata[epoch], &state.epochs.strata[&below]);
                let is_left = closed.contains(epoch) && must_leave(old, new);
                (is_left || state.standing.shunned.contains(epoch))
                    && state.is_shelf_in_use(vault.id, *epoch)
            };
            BTreeSet::from_iter(state.epochs.strata.keys().copied().filter(is_wrong))
        });
        let (mut found, mut bytes) = (Vacancies::new(), 0);
        for row in uploads::stored(&self.db).take_while(|_| !wrong.is_empty()) {
            let row = row?;
            for blob in row.blobs().filter(|blob| Some(*blob) > moved_to) {
                let places = row.vaulting.places(vault.id, blob.index).into_iter();
                let places = BTreeSet::from_iter(places.filter(|it| wrong.contains(it)));
                if !places.is_empty() {
                    bytes += row.blob_size(blob.index).unwrap_or(0);
                    found.insert(blob, places);
                }
                if is_batch_full(found.len(), bytes) {
                    return Ok(found);
                }
            }
        }
        Ok(found)
    }

    /// Puts each blob that these places hold in the newest epoch, and then destroys them.
    async fn vacate(&self, vault: &Kept, vacancies: Vacancies) -> Result<()> {
        let mut items = self.items(vacancies.keys().copied())?;
        items.retain(|(row, blob)| row.is_kept(blob.index) && !vacancies[blob].is_empty());
        let sites = |blob: BlobId| {
            Vec::from_iter(
                vacancies[&blob].iter().flat_map(|it| self.vault_sites(vault, *it, blob)),
            )
        };
        while !items.is_empty() {
            let backlog = &Backlog::default();
            self.move_all_within(vault, &vacancies, items.clone(), backlog).await?;
            items = self.end_round(vault, (items, backlog), |(_, blob)| sites(*blob)).await?;
        }
        // Those of the earlier rounds too, since a backup may have brought them back meanwhile.
        self.destroy(vault, vacancies.keys().copied().flat_map(sites).collect()).await
    }

    #[boxed]
    async fn move_all_within(
        &self,
        vault: &Kept,
        vacancies: &Vacancies,
        items: Vec<Item>,
        backlog: &Backlog,
    ) -> Result<()> {
        let epoch = self.announce_shelving(vault, &items).await?;
        let from = |blob: &BlobId| Vec::from_iter(vacancies[blob].iter().rev().copied());
        let look = |items: Vec<Item>| async move {
            let moves = self.for_blobs(&items, Some(backlog), |space, item| {
                let (vault, from) = (vault.clone(), from(&item.1));
                async move { space.move_within(&vault, &from, epoch, item).await }
            });
            // A thief can delete what it has borrowed.
            let missing = Vec::from_iter(moves.await?.into_iter().flatten());
            let (recipes, mut left) = (self.recipes_of(&missing).await?, Vec::new());
            for item in missing {
                let from = from(&item.1);
                if let Some(plain) = self.rebuild(&recipes, &item.0, item.1).await {
                    backlog.attempt(item.1, self.shelve_blob(vault, epoch, item.1, plain)).await?;
                } else if !self.persist(|| self.stays_vaulted(vault, &from, &item)).await? {
                    left.push(item);
                }
            }
            Ok(left)
        };
        let stores = self.shelf_stores(vault, &items);
        let lost = self.insist(look(items).await?, &stores, look).await?;
        self.rule_out_the_way(lost.iter().map(|(_, blob)| *blob).collect()).await?;
        for (row, blob) in lost {
            self.desk.lender.note_lost(blob);
            self.note_lost(row.vaulted().map(|_| blob))?;
        }
        Ok(())
    }

    /// Copies a blob to its place in `to`. Returns it if none of `from` has it: it is lost, or has moved.
    async fn move_within(
        &self,
        vault: &Kept,
        from: &[EpochId],
        to: EpochId,
        item: Item,
    ) -> Result<Option<Item>> {
        assert!(!from.contains(&to), "a place that is given up is in an epoch that has ended");
        let Some(plain) = self.read_shelves(vault, from, &item, Traffic::Move).await? else {
            return Ok(Some(item));
        };
        match self.shelve_blob(vault, to, item.1, plain).await {
            // The room may have gone to the copies of a round that new keys have interrupted.
            Err(full) if full.is_full() => {
                if !self.stays_vaulted(vault, &[from, &[to]].concat(), &item).await? {
                    return Err(full);
                }
                self.note_short(vault, item.1)?;
            }
            put => put?,
        }
        self.reach.emit(Event::Transferred { up: 0, down: 0, moved: size_of(&item) });
        Ok(None)
    }
}

impl State {
    /// How many lenders go before this one. None does once one of them has said `word`.
    fn turn_to_recall(&self, vault: VaultId, below: EpochId, word: Recall) -> u32 {
        let mut words = self.vaults.all[&vault].words();
        if words.any(|it| {
            it.below == below
                && (it.recall == word || (it.lender, it.recall) == (self.me, Recall::Waiting))
        }) {
            return 0;
        }
        let place = |lender: DeviceId| (lender != self.standing.top.issuer, lender);
        self.serving_lenders(vault).into_iter().filter(|it| place(*it) < place(self.me)).count()
            as u32
    }
}
