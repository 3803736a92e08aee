//! What an admin owes the chain before it stops as a copy.

use crate::{Error, Result, Space, grants::Lead, state::State};

impl Space {
    /// [Stops](Self::leave_to_twin) this device, which has a twin.
    #[boxed]
    pub(crate) async fn yield_to_twin(&self) -> Error {
        self.leave_to_twin(|| self.end_fork_of_chain()).await
    }

    /// Follows this admin's grant of the newest epoch to itself. Its twin may have put another there.
    async fn hear_twins_epoch(&self) -> Result<()> {
        let Some((epoch, number)) = self.with(State::last_own_epoch) else { return Ok(()) };
        let (issuer, homes) = (self.keys.identity(), epoch.stratum.homes.clone());
        let known = self.with(|state| state.authority.own.chain.clone());
        let leads = [Lead { issuer, number, homes }].into();
        let walk = self.grants.walk(Some(&known), epoch.settings.kit.0, leads).await?;
        self.update(|state, update| state.hear_commits(update, walk.commits))
    }

    /// Has an admin that is stopping sign a reset, unless another does so soon. If it and its twin both
    /// changed the keys, no other admin may ever hear of its side.
    #[boxed]
    async fn end_fork_of_chain(&self) -> Result<()> {
        self.hear_twins_epoch().await?;
        let may_reset = |state: &State| {
            state.authority.is_forked && state.is_acting_admin() && state.needs_rotation()
        };
        if self.with(may_reset) {
            // The twin may be doing the very same, so the two must not keep in step.
            self.clock().sleep(self.clock().jitter(self.contest_time())).await;
            self.leases.look_afresh().await?;
        }
        if self.with(|state| may_reset(state) || state.owes_commit()) {
            self.reach.rare("a copy that is stopping ended a fork of the chain");
            self.advance_chain(None).await?;
        }
        Ok(())
    }
}
