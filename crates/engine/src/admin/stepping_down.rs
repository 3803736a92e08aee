//! An admin's giving up its role, while the owner of the admin that is to stay may be revoking that one.
//!
//! The chain does not order a member's request, and a cut-off waits for nothing. So the admin says first that
//! it steps down, and then waits for any request that was begun without knowing of that.

use std::time::Duration;

use cranny_format::{
    DeviceId,
    enrolment::Role,
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

use crate::{Result, Space, state::State};

/// How long, beyond 2S, a revoker takes from the news that it judges by to its saved request.
const REQUEST_TIME: Duration = Duration::from_secs(8);
/// How long, beyond that wait and 8S, the rotation is given. A command that is killed takes nothing back.
const ROTATION_TIME: Duration = Duration::from_secs(60);

/// An admin's word that nobody is to count on it until this wall time.
#[derive(Serialize, Deserialize)]
struct SteppingDown {
    admin: DeviceId,
    until: u64,
}

impl Remark for SteppingDown {
    const KIND: Kind = Kind::new(222, Role::ReadOnly, Keep::Latest);
    type Subject = DeviceId;

    fn subject(&self) -> DeviceId {
        self.admin
    }
}

impl State {
    /// Whether an admin has lately said that it is giving up its role.
    pub fn is_stepping_down(&self, admin: DeviceId, wall: u64) -> bool {
        self.remarks.about::<SteppingDown>(&admin).any(|said| {
            // Its clock may be ahead.
            let from = said.time.saturating_sub(ROTATION_TIME.as_secs());
            said.author == admin && (from..said.value.until).contains(&wall)
        })
    }
}

impl Space {
    /// Has other devices stop counting on this admin, and reads what they had asked for until then.
    #[boxed]
    pub async fn prepare_to_step_down(&self) -> Result<()> {
        let is_exposed = |state: &State| {
            let mut members = state.active().filter(|id| state.role(*id) < Role::Admin);
            let admins = state.acting_admins().filter(|id| *id != self.me);
            let owners = Vec::from_iter(admins.map(|id| state.roster.owner(id)));
            members.any(|id| owners.contains(&state.roster.owner(id)))
        };
        if !self.with(is_exposed) {
            return Ok(());
        }
        let wait = REQUEST_TIME + 2 * self.staleness();
        let lasts = wait + ROTATION_TIME + 8 * self.staleness();
        self.say_stepping_down(self.wall() + lasts.as_secs()).await?;
        self.clock().sleep(wait).await;
        self.read_saved().await
    }

    /// Takes back what [`Self::prepare_to_step_down`] has said.
    #[boxed]
    pub async fn stop_stepping_down(&self) -> Result<()> {
        match self.with(|state| state.is_stepping_down(self.me, self.wall())) {
            true => self.say_stepping_down(0).await,
            false => Ok(()),
        }
    }

    async fn say_stepping_down(&self, until: u64) -> Result<()> {
        match self.with(State::takes_wrapped_remarks) {
            true => self.remark(&SteppingDown { admin: self.me, until }).await,
            false => Ok(()),
        }
    }
}
