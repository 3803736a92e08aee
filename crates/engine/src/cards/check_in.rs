//! A traveller's signs to whoever holds her card.

use cranny_format::{card::Tie, envelope::Place, epoch::StoreSpec, keys::Secret};
use serde::{Deserialize, Serialize};

use super::outside::{Homes, Outside};
use crate::Result;

/// One check-in. A later one sorts higher, so an old one that is served again counts for nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckIn {
    /// It rises, and is at least the wall time in milliseconds, since the stores may have gone back.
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
        let (wall, after) =
            (self.homes.reach.runtime().wall(), last.map(|it| it.number.saturating_add(1)));
        // The first is the holder's, whose clock may be ahead of hers.
        let number = after.map_or(0, |after| after.max(wall.as_millis() as u64));
        let next = CheckIn { number, time: wall.as_secs() };
        self.homes.write(&self.place, &next).await.map(|()| next)
    }
}
