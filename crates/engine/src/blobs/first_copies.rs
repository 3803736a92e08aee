//! Whether a vault may have lost a blob, for a device that cannot read it and has deleted its first copy.
//!
//! It puts a token on the homes as it takes up a move, which only a restore can take. That is done once for
//! each move, whatever becomes of the run: a second put would hide a restore since the first. The new keys'
//! marker shows an earlier restore. Unlike their commit, nobody puts that back until the move's deletions are over.

use bytes::Bytes;
use cranny_format::{Name, StoreId, content_only::Size, encode, epoch::EpochId};

use crate::{
    Batch, Error, Result, Space, Traffic,
    leased::litter::{Litter, When},
    reach::{Cover, Need},
    state::State,
    tables::{self, Table},
};

const ROWS: &str = "move token";

/// The epoch in which a token was put, its name, and its homes with [the drive](Space::sole_drive).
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
        let (top, name, drive) = (self.top(), Name::random(&mut self.rng()), self.sole_drive());
        let (homes, bytes) = (&top.stratum.homes, Bytes::from_static(&[0]));
        let mut token = (top.id(), name, Vec::from_iter(homes.iter().copied().chain(drive)));
        let put = async {
            self.reach.put_quorum(&Cover::READ_LEASE.once(), homes, name, bytes.clone()).await?;
            if let Some(drive) = drive {
                self.reach.put(&Cover::READ_LEASE, drive, name, bytes, Traffic::Move).await?;
            }
            let size = if drive.is_some() { Size::Large } else { Size::Small };
            self.clock().sleep_until(self.now() + self.staleness_for(size)).await;
            Ok::<_, Error>(())
        };
        let put = put.await;
        let has_gone_back = match &put {
            Err(error) if !error.is_full() => Err(error.clone()),
            _ => self.is_gone_from_stores(self.stratum(from).key.marker().name).await,
        };
        if put.is_err() || has_gone_back != Ok(false) {
            self.discard_tokens(vec![token.clone()])?;
            if !has_gone_back? {
                return Ok(());
            }
            // One that was never put tells of that restore for as long as the move lasts.
            token.1 = Name::random(&mut self.rng());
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

    /// Whether the stores show a restore, or this device knows of one.
    #[boxed]
    pub(super) async fn may_have_gone_back(&self) -> Result<bool> {
        if self.with(|state| !state.restores.unfilled.is_empty()) {
            return Ok(true);
        }
        let (top, tokens) = (self.top(), self.move_tokens()?);
        let in_use = Vec::from_iter(top.stratum.homes.iter().copied().chain(self.sole_drive()));
        for (_, name, stores) in &tokens {
            // Former stores may never answer again.
            if *stores != in_use || self.is_gone_from_stores(*name).await? {
                return Ok(true);
            }
        }
        // Full stores have taken no token.
        let job = self.with(|state| state.active_job().map(|(job, _)| job.below));
        if let Some(epoch) = job.filter(|_| tokens.is_empty())
            && self.is_gone_from_stores(self.stratum(epoch).key.marker().name).await?
        {
            return Ok(true);
        }
        Ok(self.is_gone_from_homes(top.stratum.key.commit().name).await?
            && self.leases.recheck_epoch().await?.epoch.id() == top.id())
    }

    /// The store for content only that alone has the large blobs. It can go back with no home.
    pub(super) fn sole_drive(&self) -> Option<StoreId> {
        self.sole_store_for(Size::Large).filter(|store| self.reach.is_content_only(*store))
    }

    async fn is_gone_from_stores(&self, name: Name) -> Result<bool> {
        if let Some(drive) = self.sole_drive()
            && !self.reach.holds(drive, name, Traffic::Move).await?
        {
            return Ok(true);
        }
        self.is_gone_from_homes(name).await
    }

    async fn is_gone_from_homes(&self, name: Name) -> Result<bool> {
        let homes = &self.top().stratum.homes;
        let found = self.reach.find(homes, name, Need::Quorum, Traffic::Control, |_| Some(()));
        Ok(found.await?.values.is_empty())
    }

    fn move_tokens(&self) -> Result<Vec<Token>> {
        tables::values(&self.db, Table::Precautions.key(ROWS)).collect()
    }
}
