//! What an admin does to lend, and what a thief does to borrow.

use std::time::Duration;

use cranny_crack::{Borrower, Takings};
use cranny_engine::{Result, VaultStatus};
use rand::RngExt;

use super::Node;
use crate::promises;

impl Node {
    /// Makes it a lender with the kit, as `cranny lender on` does.
    pub async fn lend(&self, after: Duration) -> Result<()> {
        let kit = self.history().kit.clone().expect("the space has been created");
        let device = self.id();
        self.history().lenders.insert(device);
        self.insist(async |space| space.start_lending(&kit, after).await).await
    }

    /// Gives that up, as `cranny lender off` does.
    pub async fn resign(&self) -> Result<()> {
        self.insist(async |space| space.stop_lending().await).await?;
        self.tend_vault().await
    }

    /// Does all of a lender's work that is due, as `cranny sync` does.
    pub async fn tend_vault(&self) -> Result<()> {
        self.insist(async |space| space.refresh().await.and(space.tend_vault().await)).await
    }

    /// What it says of the vault. Its engine must be open.
    pub fn vault(&self) -> VaultStatus {
        self.space().status().vault
    }

    /// Whether this device says that `target`'s revocation is `moved`.
    pub fn says_moved(&self, target: &Node) -> bool {
        self.try_space().is_some_and(|space| {
            promises::revocation::check_reports(self, &space);
            space.revocation(target.id()).is_some_and(|revocation| revocation.is_moved)
        })
    }

    /// Asks the lenders for everything with the device's live keys, from a machine of the thief's
    /// own. In each round it fetches that share of its loans, and forges receipts for the rest.
    pub async fn borrow(&self, fetched_shares: &[f64]) -> Takings {
        let thief = self.begin_strike();
        self.history().strikes.last_mut().expect("it has begun").only_borrows = true;
        let mut borrower = Borrower::new(&thief, &thief, self.world().fork_rng().random());
        let device = self.id();
        for share in fetched_shares {
            let Some(mut loot) = self.steal_keys() else { break };
            borrower.round(&mut loot, *share).await;
            let mut history = self.history();
            let case = history.cases.entry(device).or_default();
            case.loot.iter_mut().for_each(|kept| kept.add_loans(&loot));
        }
        let takings = borrower.takings;
        self.end_strike(&thief);
        self.tell(format_args!("is used by a thief to borrow: {takings:?}"));
        let mut history = self.history();
        (takings.fetched > 0).then(|| history.count("a thief fetched a loan"));
        (takings.forged > 0).then(|| history.count("a thief forged a receipt"));
        (takings.pooled > 0).then(|| history.count("a thief gave a receipt without fetching"));
        takings
    }

    /// Gives this device's thief the receipts that another's has. What either fetched, both have.
    pub fn pool_with(&self, other: &Node) {
        let (Some(theirs), Some(_)) = (other.steal_keys(), self.steal_keys()) else { return };
        let (device, partner) = (self.id(), other.id());
        let mut history = self.history();
        let mut partners = history.cases[&partner].partners.clone();
        partners.insert(partner);
        let case = history.cases.entry(device).or_default();
        case.partners.extend(partners);
        case.loot.iter_mut().for_each(|loot| loot.pool_receipts(&theirs));
    }
}
