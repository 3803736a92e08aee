//! A device that starts anew has none of its card's secrets. It tells that card so under a name that every
//! member knows. It may be only a namesake, and then the card's own device takes the word back.

use std::collections::BTreeSet;

use cranny_format::{
    card::{Alarm, Issued, Succession, Withdrawn},
    encode,
    envelope::Place,
    epoch::StoreState,
    keys::Identity,
    manifest::Fact,
};
use futures::future::join_all;

use super::outside::Homes;
use crate::{Result, Space, Traffic, credentials::holders::RETRIAL_PATIENCE, tables::Table};

impl Space {
    /// Keeps these cards of earlier entries, which know nothing of this one, from saying `cut off`.
    #[boxed]
    pub async fn succeed_cards(&self, cards: Vec<Identity>) -> Result<()> {
        for card in cards.iter().copied() {
            if self.remarks_about::<Succession>(&card).iter().all(|it| it.value.heir != self.me) {
                let homes = Homes::new(&self.reach, &self.top().stratum.homes);
                homes.write(&self.succession_of(&card), &()).await?;
                self.remark(&Succession { card, heir: self.me }).await?;
            }
        }
        join_all(cards.iter().map(|card| self.tell_former_homes(card))).await.into_iter().collect()
    }

    /// A card looks on the homes that its device knew last, which may be any stores that have been homes.
    /// One that does not take the word is tried again at the next call.
    async fn tell_former_homes(&self, card: &Identity) -> Result<()> {
        let (present, place) = (self.top().stratum.homes.clone(), &self.succession_of(card));
        let homes = self.with(|state| {
            let is_owner = |id| {
                state.remarks.all::<Issued>().any(|it| (it.author, it.value.card) == (id, *card))
            };
            let mut said = state.remarks.about::<Succession>(card);
            if said.any(|it| it.value.heir == self.me && is_owner(it.author)) {
                return BTreeSet::new();
            }
            let retired =
                state.standing.stores.values().filter(|it| it.state == StoreState::Retired);
            let homes = state.epochs.strata.values().flat_map(|it| it.homes.iter().copied());
            BTreeSet::from_iter(homes.chain(retired.map(|it| it.id)))
        });
        let homes = Vec::from_iter(homes.into_iter().filter(|it| !present.contains(it)));
        let puts = self.reach.existing(&homes).into_iter().map(|home| async move {
            let (key, there) =
                (Table::Pleas.key((place.name, home)), Homes::new(&self.reach, &[home]));
            if self.db.get(&key.0)?.is_none()
                && self.clock().timeout(RETRIAL_PATIENCE, there.write(place, &())).await
                    == Some(Ok(()))
            {
                self.db.write([(key.0, Some(encode(&())))].into(), false)?;
            }
            Ok(())
        });
        join_all(Vec::from_iter(puts)).await.into_iter().collect()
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
