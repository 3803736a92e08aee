//! Copying for a link under the user's limit on uploads.
//!
//! A part can wait for many minutes. So the wait ends when the copy is no longer wanted, whoever waited
//! looks at the link again before the put, and only a sync stays for such a copy.

use std::time::Duration;

use cranny_format::pickup::Ticket;

use super::{Kept, SMALL_BYTES_MAX};
use crate::{Result, Space};

const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Space {
    /// Whether a link needs a copy that waits for the limit.
    pub(crate) fn owes_limited_links(&self) -> Result<bool> {
        Ok(self.is_upload_limited() && !self.links_to_keep(true)?.is_empty())
    }

    pub(super) fn is_limited(&self, kept: &Kept) -> Result<bool> {
        Ok(self.is_upload_limited() && self.is_large(kept)?)
    }

    /// Waits for the turn of one part of a copy of `total` bytes, or until the link ends or the copy
    /// `is_unwanted`. Returns whether it may have waited.
    ///
    /// A small copy only counts, since the task that makes those also ends links.
    #[boxed]
    pub(super) async fn pace_part(
        &self,
        ticket: &Ticket,
        (part, total): (usize, u64),
        is_unwanted: &(dyn Fn() -> Result<bool> + Sync),
    ) -> Result<bool> {
        if !self.is_upload_limited() {
            return Ok(false);
        }
        let (id, cost) =
            (ticket.link_signer().id(), (part * self.link_stores(ticket).len()) as u64);
        if total <= SMALL_BYTES_MAX {
            self.charge_for_upload(cost);
            return Ok(false);
        }
        let mut paid = std::pin::pin!(self.pay_for_upload(total, cost));
        while self.clock().timeout(LOOK_EVERY, &mut paid).await.is_none()
            && self.is_link_open(id)
            && !is_unwanted()?
        {}
        Ok(true)
    }
}
