//! Copies of a link that are out of date: on a store that was removed, or restored from a backup.

use std::time::Duration;

use cranny_format::{StoreId, limits::SMALL_RECORD_BYTES_MAX, link::Edition, pickup::Ticket};

use super::{Kept, open::parse_head, suits_links};
use crate::{Error, LinkStage, Result, Space, Traffic};

/// A removed store may be switched off, and a link's next edition does not wait longer for it.
const REMOVED_STORE_PATIENCE: Duration = Duration::from_secs(5);

impl Space {
    /// Sees to it that a store serves no replaced edition of the open links that this device keeps.
    /// One that links no longer use loses its copies. On another they are marked to be put again.
    #[boxed]
    pub async fn sweep_open_links(&self, store: StoreId) -> Result<()> {
        for kept in self.kept_links().iter().filter(|kept| kept.stage == LinkStage::Open) {
            let ticket = self.link_ticket(kept).filter(|ticket| ticket.homes.contains(&store));
            let Some(ticket) = ticket else { continue };
            if !self.is_used_for_links(store) {
                if self.shows_a_sign(&ticket, &[store]).await? {
                    self.delete_copy(&ticket, &[store]).await?;
                }
            } else if self.is_behind(kept, &ticket, store).await? {
                self.reach.rare("a link went back to an earlier edition");
                self.edit_link(kept.id, |row| row.unswept = true)?;
            }
        }
        Ok(())
    }

    /// Deletes a link's copy from those of its stores that get no more editions, if they answer.
    #[boxed]
    pub(super) async fn clear_removed_stores(&self, ticket: &Ticket) -> Result<()> {
        let head = ticket.link_key().head().name;
        let heads = Vec::from_iter(ticket.homes.iter().map(|home| (*home, head)));
        let _restored = self.need_vacated_that_serve(heads).await;
        let mut stores = self.reach.existing(&ticket.homes);
        stores.retain(|store| !self.is_used_for_links(*store));
        for store in stores.chunks(1) {
            let look = self.shows_a_sign(ticket, store);
            let cleared = match self.clock().timeout(REMOVED_STORE_PATIENCE, look).await {
                Some(Ok(true)) => self.delete_copy(ticket, store).await,
                other => other.transpose().map(drop),
            };
            if !matches!(cleared, Err(Error::Unavailable { .. })) {
                cleared?;
            }
        }
        Ok(())
    }

    fn is_used_for_links(&self, store: StoreId) -> bool {
        self.reach.spec(store).is_some_and(|spec| suits_links(&spec))
    }

    /// Whether a link's head is gone, or is not what this device last left and knows no reason for.
    /// Two keepers can give their editions one number, and a slow one can put the higher.
    pub(super) fn has_gone_back(&self, kept: &Kept, head: Option<Edition>) -> Result<bool> {
        let Some((version, number)) = kept.row.shown else { return Ok(false) };
        let Some(head) = head.filter(|head| head.number >= number) else { return Ok(true) };
        Ok(head.version != version
            && (head.number == number || kept.pin.is_some() && !self.is_outdated(kept)?))
    }

    async fn is_behind(&self, kept: &Kept, ticket: &Ticket, store: StoreId) -> Result<bool> {
        if kept.row.shown.is_none() {
            return Ok(false);
        }
        let (key, signer) = (ticket.link_key(), ticket.link_signer().identity());
        let is_earlier = async || {
            let get = self.reach.get(store, key.head().name, SMALL_RECORD_BYTES_MAX, Traffic::Move);
            let head = get.await?.and_then(|bytes| parse_head(&key, &signer, bytes));
            self.has_gone_back(kept, head)
        };
        if !is_earlier().await? {
            return Ok(false);
        }
        // The later edition may be too new to show.
        self.clock().sleep(self.staleness()).await;
        is_earlier().await
    }
}
