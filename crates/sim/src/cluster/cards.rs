//! Making, cancelling and using a device's card.

use cranny_engine::{CardOutcome, CardUse, Error, Outside, Result, Space};
use cranny_format::{
    card::{Card, Stub},
    epoch::StoreSpec,
    keys::Secret,
};

use super::{Node, node::RETRY_DELAY};
use crate::promises;

/// How often a user tries a card before she gives up.
const ATTEMPTS_MAX: usize = 8;

impl Node {
    /// Makes its card on these stores, or with none on its homes, as `cranny card new` does.
    pub async fn make_card(&self, stores: &[StoreSpec]) -> Result<Card> {
        self.call(async |space| {
            let stores = if stores.is_empty() { space.homes_for_card() } else { stores.to_vec() };
            let card = Card { secret: Secret::random(&mut space.runtime().rng()), stores };
            let sheets = vec![space.sheet(&card.keys().identity())?];
            let wallet = self.state().wallet.clone().ok_or(Error::Closed)?;
            let stub = wallet.begin(&card, self.profile(), sheets, [].into()).await?;
            // It is shown now, whatever becomes of the rest.
            self.history().cards.entry(self.id()).or_default().push(card.clone());
            self.replace_card(&space, Some(stub)).await.map(|()| card)
        })
        .await
    }

    /// Cancels its card, as `cranny card cancel` does.
    pub async fn cancel_card(&self) -> Result<()> {
        self.call(async |space| self.replace_card(&space, None).await).await
    }

    /// Uses one of its cards on a machine that has nothing else. A `cut off` is checked as it is said.
    pub async fn use_card(&self, card: &Card, since: Option<u64>) -> Result<CardOutcome> {
        // The checks of `done` assume the worst: that a thief has the keys by now.
        self.steal_keys();
        self.history()
            .cases
            .entry(self.id())
            .or_default()
            .asked_at
            .get_or_insert(self.world().now());
        let env = self.world().add_machine().boot().env();
        let using = CardUse::new(
            Outside { runtime: env.runtime, connector: env.connector },
            card.clone(),
            since,
        );
        let check = |outcome: &CardOutcome| {
            self.tell(format_args!("has its card used: {outcome:?}"));
            if outcome.doubt.is_none() {
                self.history().count("a card cut its device off");
                promises::revocation::check_card(self);
            }
        };
        let mut attempt = Ok(());
        for _ in 0..ATTEMPTS_MAX {
            attempt = using.attempt(&check).await;
            if !attempt.as_ref().is_err_and(Error::is_transient) {
                break;
            }
            self.world().sleep(RETRY_DELAY).await;
        }
        if using.outcomes().iter().all(|outcome| outcome.doubt.is_some()) {
            self.history().count("a card stayed pending");
        }
        attempt?;
        using.outcomes().pop().ok_or(Error::Missing)
    }

    async fn replace_card(&self, space: &Space, new: Option<Stub>) -> Result<()> {
        let wallet = self.state().wallet.clone().ok_or(Error::Closed)?;
        wallet.replace(new, [(space.id(), space.standing_cards()?)].into()).await?;
        space.keep_card().await
    }
}
