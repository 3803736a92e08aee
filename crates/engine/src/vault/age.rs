//! How old content must be before any lender vaults it. The latest `lender on` says, on whichever lender.

use std::time::Duration;

use cranny_format::{
    enrolment::Role,
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

use crate::{Result, Space, state::State};

#[derive(Serialize, Deserialize)]
struct VaultingAge {
    /// It is above that of every other which its author had read.
    number: u64,
    after: Duration,
}

impl Remark for VaultingAge {
    const KIND: Kind = Kind::new(252, Role::Admin, Keep::Latest);
    type Subject = ();

    fn subject(&self) {}
}

impl State {
    /// Earlier releases kept it only on each lender's disk. Of two that were given at once, the longer counts.
    pub(super) fn vaulting_age(&self) -> Duration {
        self.told_ages()
            .map(|it| (it.number, it.after))
            .max()
            .map_or(self.vaults.custody.after, |it| it.1)
    }

    fn told_ages(&self) -> impl Iterator<Item = VaultingAge> {
        let all = self.remarks.all::<VaultingAge>();
        all.filter(|it| !self.standing.revoked.contains(&it.author)).map(|it| it.value)
    }
}

impl Space {
    pub(super) async fn set_vaulting_age(&self, after: Duration) -> Result<()> {
        self.edit_custody(|custody| custody.after = after)?;
        let latest = self.with(|state| state.told_ages().map(|it| it.number).max());
        let number = latest.map_or(0, |it| it.saturating_add(1));
        let mut facts = vec![Fact::remark(&VaultingAge { number, after })];
        facts.extend(self.with(State::word_of_own_epochs));
        self.publish(facts).await
    }
}
