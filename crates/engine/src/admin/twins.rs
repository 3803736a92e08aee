//! What an admin owes the chain before it stops as a copy.

use crate::{Error, Result, Space, state::State};

impl Space {
    /// [Stops](Self::leave_to_twin) this device, which has a twin.
    #[boxed]
    pub(crate) async fn yield_to_twin(&self) -> Error {
        self.leave_to_twin(self.end_fork_of_chain()).await
    }

    /// Has an admin that is stopping sign a reset, unless another does so soon. If it and its twin both
    /// changed the keys, no other admin may ever hear of its side.
    #[boxed]
    async fn end_fork_of_chain(&self) -> Result<()> {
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
