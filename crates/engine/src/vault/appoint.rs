//! Becoming a lender, and giving that up. Each takes a deed, which a rotation puts in the terms.

use std::time::Duration;

use cranny_format::{
    Signed, VaultId,
    code::Kit,
    keys::DeviceKeys,
    vault::{Act, Deed, VaultKey},
};

use super::custody::{Held, Kept, Part};
use crate::{Error, Result, Space, state::State, tasks::Next};

/// How long the other lenders get to hear of a new one, beyond three drains.
const WELCOME_PATIENCE: Duration = Duration::from_secs(60);

/// How long after an attempt to lend its user may still be repeating it.
const RETRY_PATIENCE: Duration = Duration::from_secs(15);
/// How often a command starts again because another admin's deed came first.
const TRIES: usize = 4;

const UNWELCOMED: Error = Error::Waiting(
    "the other keepers must be running when one is added; start them and repeat this, or first revoke one that is lost",
);

const NO_HEIR: Error = Error::Waiting(
    "no other keeper answers, so this one keeps its key; start `cranny run` on one, or revoke one that is lost",
);
const OVERTAKEN: Error = Error::Waiting("other admins are changing who lends");

/// What this run has done about its user's wishes to lend. It is held while one is carried out.
#[derive(Default)]
pub(super) struct Attempts {
    /// Whether there has been one since the duties last looked.
    is_recent: bool,
    /// From when none counts as still being repeated.
    given_up_at: Duration,
}

impl Space {
    /// Makes this admin a lender, which vaults content once that is `after` old. It also takes on every
    /// earlier vault. Repeating it changes only `after`.
    #[boxed]
    pub async fn start_lending(&self, kit: &Kit, after: Duration) -> Result<()> {
        let keys = DeviceKeys::new(kit.secret.clone());
        if keys.identity().space() != self.space {
            return Err(Error::Invalid("that is the recovery kit of another space".into()));
        }
        let mut attempts = self.desk.appointing.lock().await;
        attempts.is_recent = true;
        self.refresh().await?;
        self.with(State::check_may_lend)?;
        self.set_vaulting_age(after).await?;
        for _ in 0..TRIES {
            self.work_while(|| Ok(self.owes_decision())).await?;
            let mut wanted = self.with(State::vaults_to_join);
            if !self.with(State::has_open_vault) {
                wanted.push(VaultId::random(&mut self.rng()));
            }
            if wanted.is_empty() {
                return Ok(());
            }
            let wanted =
                wanted.into_iter().map(|id| Kept { id, key: VaultKey::of(&kit.secret, id) });
            self.join_vaults(&Vec::from_iter(wanted), &keys).await?;
        }
        Err(OVERTAKEN)
    }

    /// Has the kit appoint this device. A new vault comes to nothing if another admin begins one first.
    async fn join_vaults(&self, wanted: &[Kept], kit: &DeviceKeys) -> Result<()> {
        let mut shared = Vec::new();
        for vault in wanted {
            // A recall waits for any lender whose ledger it cannot find.
            self.begin_ledger(vault).await?;
            let has_company = |state: &State| {
                state.is_vault_open(vault.id) && !state.serving_lenders(vault.id).is_empty()
            };
            match self.with(has_company) {
                true => shared.push(vault),
                false => self.keep_key(vault)?,
            }
            if !self.with(|state| state.lenders(vault.id).contains(&self.me)) {
                self.propose_deed(vault.id, Act::Appoint(self.keys.identity()), kit)?;
            }
        }
        self.see_deeds_through().await?;
        for vault in shared {
            self.await_welcome(vault.id).await?;
            self.keep_key(vault)?;
            // Only its first word lets another lender leave the vault to this one.
            let is_unheard = |state: &State| !state.vaults.all[&vault.id].has_key(self.me);
            let heard = self.work_while(|| Ok(self.with(is_unheard)));
            self.clock().timeout(WELCOME_PATIENCE, heard).await;
        }
        Ok(())
    }

    fn keep_key(&self, vault: &Kept) -> Result<()> {
        let held = Held::new(vault.key.clone());
        self.edit_custody(|custody| _ = custody.held.entry(vault.id).or_insert(held))
    }

    /// Has this device lend no more. It gives a key up only to a lender that has just answered. The last
    /// closes the vault instead, and makes its content common again in [`Self::run`] or [`Self::tend_vault`].
    #[boxed]
    pub async fn stop_lending(&self) -> Result<()> {
        let _alone = self.desk.appointing.lock().await;
        self.refresh().await?;
        if !self.with(State::is_acting_admin) {
            (!self.with(State::has_last_key)).then_some(()).ok_or(Error::Forbidden(
                "this device has the last key to the vault; make it an admin again, and then repeat this",
            ))?;
            let has_key = |state: &State| {
                state.live_vaults().any(|(id, _)| state.vaults.custody.held.contains_key(&id))
            };
            let was_lender = self.with(has_key);
            self.drop_keys()?;
            return (!was_lender).then_some(()).ok_or(Error::Forbidden(
                "this device has destroyed its key to the vault, but only an admin can resign; if it is \
                 ever made one again, repeat this, or revocations wait for it until it has run",
            ));
        }
        for _ in 0..TRIES {
            self.see_deeds_through().await?;
            let parting = self.with(State::parting_deeds);
            if parting.is_empty() {
                return self.drop_keys();
            }
            for (vault, act) in parting {
                if act != Act::Close && self.held(vault, |_| true) {
                    self.find_heir(vault).await?;
                    self.hand_ledger_over(vault).await?;
                }
                self.propose_deed(vault, act, &self.keys)?;
            }
        }
        Err(OVERTAKEN)
    }

    /// Succeeds once another lender shows that it is there with its key. A disk can lose that unheard.
    async fn find_heir(&self, vault: VaultId) -> Result<()> {
        let mut others = self.with(|state| state.serving_lenders(vault));
        others.retain(|it| *it != self.me);
        let search = async {
            for lender in others {
                if self.is_lending(lender).await? {
                    return Ok(());
                }
            }
            Err(NO_HEIR)
        };
        // That lender may be asking this one the same.
        tokio::select! {
            biased;
            found = search => found,
            Err(error) = self.work_while(|| Ok(true)) => Err(error),
        }
    }

    /// Destroys the keys to the vaults that this device has left to others.
    fn drop_keys(&self) -> Result<()> {
        let left = self.with(|state| {
            let is_left = |id: &VaultId| !state.lenders(*id).contains(&self.me);
            let left = state.vaults.custody.held.keys().copied().filter(is_left);
            Vec::from_iter(left.filter(|id| !state.serving_lenders(*id).is_empty()))
        });
        self.edit_custody(|custody| custody.held.retain(|id, _| !left.contains(id)))?;
        let is_stranded =
            |state: &State| state.has_last_key() && state.live_kept_vaults().is_empty();
        (!self.with(is_stranded)).then_some(()).ok_or(Error::Forbidden(
            "the vault has no keeper left; run `cranny lender on` with the recovery kit, and then repeat this",
        ))
    }

    /// Resigns where this device has no key, as after a `lender on` that was given up or on a restored
    /// disk, so that nobody counts on it. Also closes a vault that is one too many.
    pub(crate) fn review_appointments(&self) -> Result<Next> {
        let owed = self.with(|state| {
            let keyless = state.keyless_vaults().into_iter().map(|id| (id, Act::Resign(self.me)));
            let owed = keyless.chain(state.surplus_vault().map(|id| (id, Act::Close)));
            let is_free = !state.vaults.custody.wants_more_than(&state.standing.top);
            Vec::from_iter(owed.filter(|_| is_free && state.check_may_lend().is_ok()))
        });
        if owed.is_empty() || !self.is_caught_up() || self.with(|state| state.local.cloned) {
            return Ok(Next::Idle);
        }
        let Ok(mut attempts) = self.desk.appointing.try_lock() else {
            return Ok(Next::After(RETRY_PATIENCE));
        };
        if std::mem::take(&mut attempts.is_recent) {
            attempts.given_up_at = self.now() + RETRY_PATIENCE;
        }
        if self.now() < attempts.given_up_at {
            return Ok(Next::After(RETRY_PATIENCE));
        }
        self.reach.rare("a lender gave up a vault unasked");
        owed.into_iter().try_for_each(|(vault, act)| self.propose_deed(vault, act, &self.keys))?;
        Ok(Next::Idle)
    }

    pub(super) fn propose_deed(&self, vault: VaultId, act: Act, signer: &DeviceKeys) -> Result<()> {
        let deed = Signed::new(&Deed { vault, epoch: self.top().id(), act }, self.space, signer);
        self.update(|state, update| {
            state.vaults.custody.deeds.push(deed);
            update.tx.put(Part::Custody.key(()), &state.vaults.custody);
            state.reconsider(update);
            Ok(())
        })
    }

    /// Returns once the terms hold this admin's deeds.
    async fn see_deeds_through(&self) -> Result<()> {
        let is_due = |state: &State| state.vaults.custody.wants_more_than(&state.standing.top);
        let owes = |state: &State| match is_due(state) {
            true => state.check_may_lend().map(|()| true),
            false => Ok(false),
        };
        self.work_while(|| self.with(owes)).await
    }

    /// Waits until the other lenders know of this one. If its thief could still erase its appointment,
    /// they would go on using a vault to which it has the key.
    async fn await_welcome(&self, id: VaultId) -> Result<()> {
        let (epoch, drain) = self.with(|state| (state.standing.top.id(), state.drain_time()));
        let is_welcome = |state: &State| {
            let has_spoken = |lender| {
                let mut words = state.vaults.all.get(&id).into_iter().flat_map(|it| it.words());
                lender == self.me || words.any(|it| it.lender == lender && it.below >= epoch)
            };
            !state.is_vault_open(id) || state.serving_lenders(id).into_iter().all(has_spoken)
        };
        let waiting = self.work_while(|| Ok(!self.with(is_welcome)));
        self.clock().timeout(WELCOME_PATIENCE + 3 * drain, waiting).await.ok_or(UNWELCOMED)?
    }
}

impl State {
    /// The vaults that this device does not keep. An emptied one needs a keeper too, to sweep restored
    /// stores, and to say that it is empty once its former lender is lost.
    fn vaults_to_join(&self) -> Vec<VaultId> {
        let kept = self.kept_vaults();
        self.vaults.all.keys().copied().filter(|id| kept.iter().all(|it| it.id != *id)).collect()
    }

    /// What this device has yet to sign if it is to lend no more.
    fn parting_deeds(&self) -> Vec<(VaultId, Act)> {
        let lent = self.live_vaults().filter(|(id, _)| self.lenders(*id).contains(&self.me));
        let deeds = lent.filter_map(|(id, _)| match self.serving_lenders(id) == [self.me] {
            true => self.is_vault_open(id).then_some((id, Act::Close)),
            false => Some((id, Act::Resign(self.me))),
        });
        deeds.collect()
    }

    fn check_may_lend(&self) -> Result<()> {
        if !self.is_acting_admin() {
            return Err(Error::Forbidden("only an admin's device can be a keeper"));
        }
        self.check_upgraded()
    }
}
