//! Becoming a lender, and giving that up. Each takes a deed, which a rotation puts in the terms.

use std::time::Duration;

use cranny_format::{
    Signed, VaultId,
    code::Kit,
    keys::DeviceKeys,
    vault::{Act, Deed, VaultKey},
};

use super::custody::{Held, Kept};
use crate::{Error, Result, Space, state::State};

/// How long the other lenders get to hear of a new one, beyond three drains.
const WELCOME_PATIENCE: Duration = Duration::from_secs(60);

const UNWELCOMED: Error = Error::Waiting(
    "the other lenders must be running when one is added; start them and repeat this, or first revoke one that is lost",
);

impl Space {
    /// Makes this admin a lender, which vaults content once that is `after` old. It also takes on any
    /// vault that is still to be emptied. Repeating it changes only `after`.
    pub async fn start_lending(&self, kit: &Kit, after: Duration) -> Result<()> {
        let keys = DeviceKeys::new(kit.secret.clone());
        if keys.identity().space() != self.space {
            return Err(Error::Invalid("that is the recovery kit of another space".into()));
        }
        self.refresh().await?;
        self.with(State::check_may_lend)?;
        self.work_while(|| Ok(self.owes_decision())).await?;
        let mut wanted = self.with(|state| Vec::from_iter(state.live_vaults().map(|(id, _)| id)));
        if !self.with(|state| wanted.iter().any(|id| state.is_vault_open(*id))) {
            wanted.push(VaultId::random(&mut self.rng()));
        }
        let wanted = wanted.into_iter().map(|id| Kept { id, key: VaultKey::of(&kit.secret, id) });
        let mut wanted = Vec::from_iter(wanted);
        self.edit_custody(|custody| custody.after = after)?;
        self.with(|state| {
            let kept = state.kept_vaults();
            wanted.retain(|vault| kept.iter().all(|it| it.id != vault.id));
        });
        for vault in &wanted {
            // A recall waits for any lender whose ledger it cannot find.
            self.begin_ledger(vault).await?;
            let has_company = |state: &State| {
                state.is_vault_open(vault.id) && !state.serving_lenders(vault.id).is_empty()
            };
            if !self.with(has_company) {
                self.keep_key(vault)?;
            }
            if !self.with(|state| state.lenders(vault.id).contains(&self.me)) {
                self.propose_deed(vault.id, Act::Appoint(self.keys.identity()), &keys)?;
            }
        }
        self.see_deeds_through().await?;
        for vault in &wanted {
            self.await_welcome(vault.id).await?;
            self.keep_key(vault)?;
        }
        Ok(())
    }

    fn keep_key(&self, vault: &Kept) -> Result<()> {
        let held = Held::new(vault.key.clone());
        self.edit_custody(|custody| _ = custody.held.entry(vault.id).or_insert(held))
    }

    /// Has this device lend no more. The last lender of a vault closes it instead, and then makes its
    /// content common again in [`Self::run`] or [`Self::tend_vault`].
    pub async fn stop_lending(&self) -> Result<()> {
        self.refresh().await?;
        let lent = self.with(|state| {
            let all = state.live_vaults().map(|(id, _)| id);
            Vec::from_iter(all.filter(|id| state.lenders(*id).contains(&self.me)))
        });
        if self.with(|state| !state.vaults.all.values().any(|it| it.was_appointed(self.me))) {
            return Err(Error::Invalid("this device is not a lender".into()));
        }
        let mut left = Vec::new();
        for vault in lent {
            if self.with(|state| state.serving_lenders(vault).iter().any(|it| *it != self.me)) {
                self.propose_deed(vault, Act::Resign(self.me), &self.keys)?;
                left.push(vault);
            } else if self.with(|state| state.is_vault_open(vault)) {
                self.propose_deed(vault, Act::Close, &self.keys)?;
            }
        }
        self.see_deeds_through().await?;
        self.edit_custody(|custody| custody.held.retain(|id, _| !left.contains(id)))
    }

    pub(super) fn propose_deed(&self, vault: VaultId, act: Act, signer: &DeviceKeys) -> Result<()> {
        let deed = Signed::new(&Deed { vault, epoch: self.top().id(), act }, self.space, signer);
        self.edit_custody(|custody| custody.deeds.push(deed))
    }

    /// Returns once the terms hold this admin's deeds.
    async fn see_deeds_through(&self) -> Result<()> {
        let is_due = |state: &State| state.vaults.custody.wants_more_than(&state.standing.top);
        self.work_while(|| self.with(|state| state.check_may_lend().map(|()| is_due(state)))).await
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
    fn check_may_lend(&self) -> Result<()> {
        if !self.is_acting_admin() {
            return Err(Error::Forbidden("only an admin's device can be a lender"));
        }
        self.check_upgraded()
    }
}
