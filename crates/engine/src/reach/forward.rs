//! Forwards: how a disk's backup finds the pickup that took the place of its own.
//!
//! A forward holds the new anchor under the old one's key, and no share. So a cut-off need not reach it.

use cranny_format::{limits::FORWARD_BYTES_MAX, pickup::Anchor};

use super::{Cover, Need, Reach};
use crate::{Result, Traffic};

impl Reach {
    /// Takes up the anchor that this one has been forwarded to, and says whether there is any. A
    /// running device may need that too: it may have started just before its old shares went.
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

    /// Leaves the way from `old` to `new` on the stores that both use.
    pub async fn put_forward(&self, old: &Anchor, new: &Anchor) -> Result<()> {
        let stores = Vec::from_iter(
            old.ticket.homes.iter().copied().filter(|it| new.ticket.homes.contains(it)),
        );
        if stores.is_empty() {
            return Ok(());
        }
        let place = old.ticket.forward(&old.unwrap_key);
        let sealed = place.seal(new, &mut self.runtime().rng());
        let cover = Cover::READ_LEASE;
        self.put_until(&cover, &stores, place.name, sealed, stores.len()).await.map(drop)
    }
}
