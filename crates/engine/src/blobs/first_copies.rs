//! Whether a vault may have lost a blob, for a device that cannot read it and has deleted its first copy.
//!
//! It puts a token on the homes as it takes up a move, which only a restore can take. That is done once for
//! each move, whatever becomes of the run: a second put would hide a restore since the first. The newest
//! commit shows an earlier restore, but any admin may put that back.

use bytes::Bytes;
use cranny_format::{Name, StoreId, encode, epoch::EpochId};

use crate::{
    Batch, Result, Space, Traffic,
    reach::{Cover, Need},
    state::State,
    tables::{self, Table},
    upkeep::litter::{Litter, When},
};

const ROWS: &str = "move token";

/// The epoch in which a token was put, its name and its homes.
type Token = (EpochId, Name, Vec<StoreId>);

impl Space {
    /// Sees to it that a token was put in the epoch `from` or later. Full homes must not hold up the
    /// deletions that make room.
    #[boxed]
    pub(crate) async fn put_move_token(&self, from: EpochId) -> Result<()> {
        let _alone = self.freight.tokens.lock().await;
        if self.move_tokens()?.iter().any(|(epoch, ..)| *epoch >= from) {
            return Ok(());
        } else if self.is_escrow_empty().await? {
            self.discard_tokens(self.move_tokens()?)?;
        }
        let (top, name) = (self.top(), Name::random(&mut self.rng()));
        let (homes, bytes) = (&top.stratum.homes, Bytes::from_static(&[0]));
        let token = (top.id(), name, homes.clone());
        if let Err(error) = self.reach.put_quorum(&Cover::READ_LEASE, homes, name, bytes).await {
            self.discard_tokens(vec![token])?;
            return error.is_full().then_some(()).ok_or(error);
        }
        let row = (Table::Precautions.key((ROWS, top.id())).0, Some(encode(&token)));
        Ok(self.db.write(Batch::from([row]), true)?)
    }

    /// Has the tokens deleted, once no move and no blob in escrow rests on them.
    #[boxed]
    pub(super) async fn end_move_tokens(&self) -> Result<()> {
        let Ok(_alone) = self.freight.tokens.try_lock() else { return Ok(()) };
        let tokens = self.move_tokens()?;
        if !tokens.is_empty() && self.is_escrow_empty().await? && !self.with(State::owes_move) {
            self.discard_tokens(tokens)?;
        }
        Ok(())
    }

    fn discard_tokens(&self, tokens: Vec<Token>) -> Result<()> {
        tokens.into_iter().try_for_each(|(epoch, name, stores)| {
            self.update(|_, update| {
                Litter { name, stores, when: When::Saved(0) }.record(update);
                update.tx.remove(Table::Precautions.key((ROWS, epoch)));
                Ok(())
            })
        })
    }

    /// Whether the homes show a restore, or this device knows of one.
    #[boxed]
    pub(super) async fn may_have_gone_back(&self) -> Result<bool> {
        let lack = async |homes: &[StoreId], name| {
            let found = self.reach.find(homes, name, Need::Quorum, Traffic::Control, |_| Some(()));
            found.await.map(|it| it.values.is_empty())
        };
        if self.with(|state| !state.restores.unfilled.is_empty()) {
            return Ok(true);
        }
        let top = self.top();
        for (_, name, homes) in self.move_tokens()? {
            // Former homes may never answer again.
            if homes != top.stratum.homes || lack(&homes, name).await? {
                return Ok(true);
            }
        }
        Ok(lack(&top.stratum.homes, top.stratum.key.commit().name).await?
            && self.leases.recheck_epoch().await?.epoch.id() == top.id())
    }

    fn move_tokens(&self) -> Result<Vec<Token>> {
        tables::values(&self.db, Table::Precautions.key(ROWS)).collect()
    }
}
