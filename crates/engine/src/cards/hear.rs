//! Finding out that another device's card has been used.

use std::collections::BTreeSet;

use cranny_format::{
    DeviceId, Signed, StoreId,
    card::{Alarm, Issued, Plea},
    envelope::Place,
    keys::Identity,
};

use super::outside::Homes;
use crate::{Result, Space, tasks::concurrently};

const PLEAS_AT_ONCE: usize = 16;

impl Space {
    /// Reads the alarm, which any member can, and says whether it had news.
    #[boxed]
    pub(crate) async fn hear_alarm(&self) -> Result<bool> {
        let (top, cards) = (self.top(), self.others_cards()?);
        if cards.is_empty() {
            return Ok(false);
        }
        let place = Alarm::of(&top.settings.content_key).place();
        self.hear_at(&top.stratum.homes, place, &cards).await
    }

    /// Reads what each card may have left for this admin, or for the kit.
    #[boxed]
    pub(crate) async fn hear_pleas(&self) -> Result<()> {
        let (present, cards) = (&self.top().stratum.homes, self.others_cards()?);
        let (alarm, mut reads) = (Alarm::of(&self.top().settings.content_key), Vec::new());
        let know_me = self.with(|state| {
            let issued =
                state.remarks.all::<Issued>().filter(|it| it.value.admins.contains(&self.me));
            BTreeSet::from_iter(issued.map(|it| (it.author, it.value.card)))
        });
        for card @ (device, identity) in &cards {
            let is_newer = !know_me.contains(card);
            // A device that has been off since the homes changed has told its card only of former ones.
            let known = self.unretired_tickets(*device)?.into_iter().map(|ticket| ticket.homes);
            for homes in BTreeSet::from_iter(known.chain([present.clone()])) {
                let own = self.reach.pair(&self.keys, identity).plea(*device);
                for place in [own].into_iter().chain(is_newer.then(|| alarm.place_for(*device))) {
                    let homes = homes.clone();
                    reads.push(async move {
                        let heard = self.hear_at(&homes, place, std::slice::from_ref(card)).await;
                        if homes == *present { heard.map(drop) } else { Ok(()) }
                    });
                }
            }
        }
        concurrently(PLEAS_AT_ONCE, reads).await.into_iter().collect()
    }

    /// The cards that this device listens for, each with its device.
    pub(crate) fn others_cards(&self) -> Result<Vec<(DeviceId, Identity)>> {
        if self.with(|state| state.undated_card_ends().next().is_some()) {
            self.update(|state, update| {
                state.date_card_ends(update);
                Ok(())
            })?;
        }
        let mut cards = self.with(|state| state.heeded_cards(self.wall()));
        cards.retain(|(device, _)| *device != self.me);
        Ok(cards)
    }

    async fn hear_at(
        &self,
        homes: &[StoreId],
        place: Place,
        cards: &[(DeviceId, Identity)],
    ) -> Result<bool> {
        let mut has_news = false;
        for signed in Homes::new(&self.reach, homes).read::<Signed<Plea>>(&place).await? {
            let Ok(plea) = signed.unverified() else { continue };
            let mut its = cards.iter().filter(|(device, _)| *device == plea.device);
            if its.any(|(_, card)| signed.verify(self.space, card).is_ok()) {
                has_news |= self.update(|state, update| Ok(state.note_plea(update, plea)))?;
            }
        }
        Ok(has_news)
    }
}
