//! Whose places are whose, where a vault has several lenders.
//!
//! Nothing shows who has put a place, and one lender must not delete what another is about to call vaulted.
//! So each puts unvaulted uploads only in the epochs that it has issued. Earlier releases do not.

use cranny_format::{
    VaultId,
    enrolment::Role,
    epoch::EpochId,
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

use crate::{Result, Space, state::State};

/// Its author keeps to that rule in the epochs after this one.
#[derive(Serialize, Deserialize)]
struct KeepsToOwnEpochs(EpochId);

impl Remark for KeepsToOwnEpochs {
    const KIND: Kind = Kind::new(355, Role::Admin, Keep::Latest);
    type Subject = ();

    fn subject(&self) {}
}

impl State {
    /// Whether this lender may put unvaulted uploads in the newest epoch.
    pub(super) fn may_fill_top(&self, vault: VaultId) -> bool {
        let top = &self.standing.top;
        let others = self.others_words(vault);
        others.is_empty() || top.issuer == self.me && others.iter().all(|it| *it < Some(top.id()))
    }

    /// The newest epoch, if no other lender puts unvaulted uploads there.
    pub(super) fn exclusive_top(&self, vault: VaultId) -> Option<EpochId> {
        let all_obey = self.others_words(vault).iter().all(Option::is_some);
        (all_obey && self.may_fill_top(vault)).then(|| self.standing.top.id())
    }

    /// This device's word that it keeps to the rule, unless it has given that.
    pub(super) fn word_of_own_epochs(&self) -> Option<Fact> {
        let is_said = self.remarks.all::<KeepsToOwnEpochs>().any(|it| it.author == self.me);
        (!is_said).then(|| Fact::remark(&KeepsToOwnEpochs(self.standing.top.id())))
    }

    /// For each other lender, the epoch after which it keeps to the rule, if it has said so.
    fn others_words(&self, vault: VaultId) -> Vec<Option<EpochId>> {
        let word = |id| self.remarks.all::<KeepsToOwnEpochs>().find(|it| it.author == id);
        let others = self.lenders(vault).into_iter().filter(|id| *id != self.me);
        others.map(|id| word(id).map(|it| it.value.0)).collect()
    }
}

impl Space {
    /// Gives that word for a lender that an earlier release appointed, once it has company.
    pub(super) async fn promise_own_epochs(&self) -> Result<()> {
        let word = self.with(|state| {
            let has_company = state.vaults.all.keys().any(|id| state.lenders(*id).len() > 1);
            state.word_of_own_epochs().filter(|_| has_company && state.check_writable().is_ok())
        });
        match word {
            Some(word) => self.publish(vec![word]).await,
            None => Ok(()),
        }
    }
}
