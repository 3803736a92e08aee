//! A device that starts anew has none of its card's secrets. It tells that card so under a name that every
//! member knows. It may be only a namesake, and then the card's own device takes the word back.

use std::collections::BTreeSet;

use cranny_format::{
    card::{Alarm, Succession, Withdrawn},
    envelope::Place,
    keys::Identity,
    manifest::Fact,
};

use super::outside::Homes;
use crate::{Result, Space, Traffic};

impl Space {
    /// Keeps these cards of earlier entries, which know nothing of this one, from saying `cut off`.
    #[boxed]
    pub async fn succeed_cards(&self, cards: Vec<Identity>) -> Result<()> {
        for card in cards {
            if self.remarks_about::<Succession>(&card).iter().all(|it| it.value.heir != self.me) {
                let homes = Homes::new(&self.reach, &self.top().stratum.homes);
                homes.write(&self.succession_of(&card), &()).await?;
                self.remark(&Succession { card, heir: self.me }).await?;
            }
        }
        Ok(())
    }

    /// Answers the entries that have taken this device's card for their predecessor's.
    #[boxed]
    pub(super) async fn outlive_heirs(&self, card: Identity) -> Result<()> {
        let heirs = self.with(|state| {
            let said = Vec::from_iter(state.remarks.about::<Succession>(&card));
            let ended = state.remarks.all::<Withdrawn>().filter(|it| it.value.0 == card);
            let mut heirs = BTreeSet::from_iter(
                said.iter().map(|it| it.value.heir).chain(ended.map(|it| it.author)),
            );
            heirs.retain(|heir| {
                said.iter().all(|it| (it.author, it.value.heir) != (self.me, *heir))
            });
            heirs
        });
        if heirs.is_empty() {
            return Ok(());
        }
        let (top, place) = (self.top(), self.succession_of(&card));
        let deletion = self.reach.delete_all(&top.stratum.homes, place.name, Traffic::Control);
        match self.clock().timeout(self.reach.lease_length(), deletion).await {
            Some(Ok(())) => {
                let facts = heirs.into_iter().map(|heir| Fact::remark(&Succession { card, heir }));
                self.publish(Vec::from_iter(facts)).await
            }
            // The card still cuts off, and the next pass tries again.
            _ => Ok(()),
        }
    }

    fn succession_of(&self, card: &Identity) -> Place {
        Alarm::of(&self.top().settings.content_key).succession(card)
    }
}
