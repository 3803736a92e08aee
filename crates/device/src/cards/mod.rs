//! This device's own card, and those of others that it holds.

mod cover;
mod held;
mod words;

use std::{collections::BTreeMap, time::Duration};

use cranny_engine::{DiskError, Stubs, WalletDisk};
use cranny_format::{
    SpaceId,
    card::{Mark, Record, Stub},
};
use serde::{Deserialize, Serialize};

pub use self::held::{HeldCard, Vigil};
use crate::{Device, Home, Result};

/// How long a journey waits for a card's stores.
const PATIENCE: Duration = Duration::from_secs(5);

/// The device file's part on cards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cards {
    own: Stubs,
    held: Vec<HeldCard>,
}

impl Cards {
    /// Keeps no trace of the spaces that the device is no longer in.
    pub fn retain_spaces(&mut self, is_in: impl Fn(SpaceId) -> bool) {
        self.own.ending.retain(|space, _| is_in(*space));
        if let Some(stub) = &mut self.own.live {
            stub.recorded.retain(|id, _| is_in(*id) || Mark::of(*id).is_some());
        }
    }
}

impl WalletDisk for Home {
    fn stubs(&self) -> Result<Stubs, DiskError> {
        Ok(self.read(|file| file.cards.own.clone())?)
    }

    fn save_stubs(&self, stubs: &Stubs) -> Result<(), DiskError> {
        Ok(self.update(|file| file.cards.own = stubs.clone())?)
    }
}

impl Device {
    /// Cancels every card that this device has made, and keeps `new` up to date from now on. Says whether
    /// there was any. Each space's [`keep_card`](cranny_engine::Space::keep_card) does the rest.
    #[boxed]
    pub async fn replace_card(&self, new: Option<Stub>) -> Result<bool> {
        // A predecessor may be another machine of the same name, so its card ends only if no other is meant.
        let ends_predecessors = new.is_none() && self.wallet().stubs()?.live.is_none();
        let mut spaces = BTreeMap::new();
        for slot in self.slots()? {
            let mut known = Vec::new();
            if let Some(session) = self.open_session(slot.id) {
                let earlier = match ends_predecessors {
                    true => session.earlier_cards()?,
                    false => session.space.earlier_cards(&[]),
                };
                known = [session.space.standing_cards()?, earlier].concat();
            }
            spaces.extend(slot.space().zip(Some(known)));
        }
        let had_any =
            self.wallet().stubs()?.live.is_some() || spaces.values().any(|it| !it.is_empty());
        self.wallet().replace(new, spaces).await?;
        Ok(had_any)
    }

    /// Ends the card if it has no keys left to destroy. Its stub names stores, and holds their credentials.
    /// While those are out it stays, and covers later spaces.
    #[boxed]
    pub async fn end_unneeded_card(&self) -> Result<()> {
        if self.slots()?.is_empty() && !self.has_abandoned_keys()? {
            self.wallet().end().await?;
        }
        Ok(())
    }

    /// Tells the card that this device has destroyed its own keys to a space. If that fails, the card
    /// says `pending` there.
    pub(crate) async fn tell_card_of_leaving(&self, space: SpaceId) -> Result<()> {
        if let Some(stub) = self.wallet().stubs()?.live {
            let told = self.wallet().append(&stub.card, Record::Left(space));
            self.options().runtime.timeout(PATIENCE, told).await;
        }
        Ok(())
    }
}
