//! A traveller's signs to whoever holds her card.

use cranny_format::{card::Tie, envelope::Place, epoch::StoreSpec, keys::Secret};
use serde::{Deserialize, Serialize};

use super::outside::{Homes, Outside};
use crate::Result;

/// One check-in. A later one sorts higher, so an old one that is served again counts for nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckIn {
    /// How many came before it.
    pub number: u64,
    /// Its writer's wall time, in seconds.
    pub time: u64,
}

/// The place on a card's stores that only the check-in words name.
pub struct CheckIns {
    homes: Homes,
    place: Place,
}

impl CheckIns {
    /// `key` derives from the words.
    pub fn new(outside: &Outside, stores: &[StoreSpec], tie: &Tie, key: &Secret) -> Self {
        Self { homes: outside.homes(stores), place: tie.check_ins(key) }
    }

    /// The latest of those made before this call. It fails unless a quorum answers.
    #[boxed]
    pub async fn latest(&self) -> Result<Option<CheckIn>> {
        self.homes.settle().await;
        Ok(self.homes.read(&self.place).await?.into_iter().max())
    }

    /// Makes the one after `last`, or else the first.
    #[boxed]
    pub async fn add(&self, last: Option<CheckIn>) -> Result<CheckIn> {
        let number = last.map_or(0, |last| last.number.saturating_add(1));
        let next = CheckIn { number, time: self.homes.reach.runtime().wall().as_secs() };
        self.homes.write(&self.place, &next).await.map(|()| next)
    }
}
