//! Telling an epoch that others have emptied from one whose signs a restore and this device have removed.
//!
//! A sweep deletes the earlier epochs' markers. If the stores go back meanwhile, the newest commit is gone
//! too, and its epoch looks [abandoned](super::abandoned). So a sweep first puts a token, which nobody
//! else can name and only a restore can take.

use cranny_format::{StoreId, encode, epoch::EpochId};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, Result, Space, Traffic,
    reach::Cover,
    tables::{self, Key, Table},
};

/// A token that a store has acknowledged.
#[derive(Serialize, Deserialize)]
struct Token {
    swept: EpochId,
    store: StoreId,
    /// The newest epoch at that time.
    top: EpochId,
}

fn key(swept: EpochId, store: StoreId) -> Key {
    Table::Sweeps.key((1u64, swept, store))
}

impl Space {
    /// Whether an unfinished sweep of an epoch has put its token on a store.
    pub(crate) fn has_sweep_token(&self, swept: EpochId, store: StoreId) -> Result<bool> {
        tables::any(&*self.db, &key(swept, store))
    }

    /// A full store gets none, since that must not hold up the deletions that make room.
    #[boxed]
    pub(crate) async fn put_sweep_token(&self, swept: EpochId, store: StoreId) -> Result<()> {
        let (place, top) = (self.keys.sweep_token(swept), self.top().id());
        let sealed = place.seal(&0u64, &mut self.rng());
        match self.reach.put(&Cover::READ_LEASE, store, place.name, sealed, Traffic::Control).await
        {
            Err(error) if error.is_full() => return Ok(()),
            put => put?,
        }
        let row = (key(swept, store).0, Some(encode(&Token { swept, store, top })));
        Ok(self.db.write(Batch::from([row]), true)?)
    }

    /// Ends that, once the newest commit has been seen after the sweep's last deletion.
    #[boxed]
    pub(crate) async fn delete_sweep_token(&self, swept: EpochId, store: StoreId) -> Result<()> {
        self.db.write(Batch::from([(key(swept, store).0, None)]), true)?;
        self.reach.delete(store, self.keys.sweep_token(swept).name, Traffic::Control).await
    }

    /// Whether a store has gone back during a sweep that this device began in the epoch `top`.
    #[boxed]
    pub(super) async fn has_lost_a_sweep_token(&self, top: EpochId) -> Result<bool> {
        let tokens = tables::values::<Token>(&self.db, Table::Sweeps.key(1u64));
        for token in tokens.collect::<Result<Vec<_>>>()? {
            let name = self.keys.sweep_token(token.swept).name;
            let look = self.reach.holds(token.store, name, Traffic::Control);
            if token.top == top
                && self.clock().timeout(self.reach.lease_length(), look).await == Some(Ok(false))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
