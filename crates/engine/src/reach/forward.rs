//! Forwards: how a disk's backup finds the pickup that took the place of its own.
//!
//! A forward holds the new anchor under the old one's key, and no share. So a cut-off need not reach it.

use cranny_format::{
    StoreId,
    limits::FORWARD_BYTES_MAX,
    pickup::{Anchor, Ticket},
};

use super::{Cover, Need, Reach};
use crate::{Result, Traffic};

impl Reach {
    /// Takes up the anchor that this one has been forwarded to, and says whether there is any. A
    /// running device may need that too: it may have started just before its old shares went.
    #[boxed]
    pub(super) async fn follow_forward(&self) -> Result<bool> {
        let Some(anchor) = self.anchor() else { return Ok(false) };
        let Some(next) = self.read_forward(&anchor).await? else { return Ok(false) };
        if self.anchor().is_some_and(|now| now.ticket == anchor.ticket) {
            self.rare("a backup was forwarded to a later pickup");
            self.introduce(&next.homes);
            self.set_anchor(next)?;
        }
        Ok(true)
    }

    async fn read_forward(&self, anchor: &Anchor) -> Result<Option<Anchor>> {
        if anchor.joining.is_some() || self.discounted().is_empty() {
            return Ok(None);
        }
        let place = &anchor.ticket.forward(&anchor.unwrap_key);
        let ask = |store| async move {
            let bytes = self.get_unleased(store, place.name, FORWARD_BYTES_MAX, Traffic::Lease);
            let next = bytes.await?.and_then(|bytes| place.open::<Anchor>(bytes).ok());
            Ok(next.filter(|next| next.ticket.is_valid() && next.space == anchor.space))
        };
        // Only a store that has just answered is asked, so one that is out costs no second wait.
        let lacking = Vec::from_iter(self.discounted());
        let survey = self.survey(&lacking, Need::Present, ask).await;
        match (survey.found.into_iter().next(), survey.error) {
            (None, Some(error)) => Err(error),
            (found, _) => Ok(found.map(|(_, next)| next)),
        }
    }

    /// Leaves the way from `old` to `new` on the stores that both use, or else on the old ones that answer.
    #[boxed]
    pub async fn put_forward(&self, old: &Anchor, new: &Anchor) -> Result<()> {
        let place = old.ticket.forward(&old.unwrap_key);
        let sealed = place.seal(new, &mut self.runtime().rng());
        let put = async |stores: &[StoreId]| {
            self.put_until(&Cover::READ_LEASE, stores, place.name, sealed, stores.len()).await
        };
        let (shared, mut left): (Vec<_>, Vec<_>) =
            old.ticket.homes.iter().partition(|store| new.ticket.homes.contains(store));
        if !shared.is_empty() {
            return put(&shared).await.map(drop);
        }
        // A former home may be off for good, and then no backup finds its way in any case.
        left = self.existing(&left);
        if !left.is_empty() {
            let _ = put(&left).await;
        }
        Ok(())
    }

    /// Copies a pickup's forward to one of its homes, if that lacks it and one of `sources` has it.
    #[boxed]
    pub async fn mend_forward(
        &self,
        ticket: &Ticket,
        store: StoreId,
        sources: &[StoreId],
    ) -> Result<()> {
        let name = ticket.forward_name();
        if self.holds(store, name, Traffic::Repair).await? {
            return Ok(());
        }
        for source in ticket.homes.iter().filter(|it| **it != store && sources.contains(it)) {
            if let Some(sealed) =
                self.get(*source, name, FORWARD_BYTES_MAX, Traffic::Repair).await?
            {
                return self.put(&Cover::READ_LEASE, store, name, sealed, Traffic::Repair).await;
            }
        }
        Ok(())
    }
}
