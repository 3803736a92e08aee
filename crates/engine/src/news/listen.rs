//! Listening for the bell.

use cranny_format::{epoch::Stratum, news::Bells};

use super::{Listener, News, attention::Attention, pace::HOT_FOR};
use crate::{Result, logs::Heard, placement::Placement, reach::Need};

impl News<'_> {
    /// Polls the bell, and starts or extends a watch if any store's value has changed. Returns the
    /// values that were read.
    #[boxed]
    pub(super) async fn listen(&self, listener: &mut Listener) -> Result<Bells> {
        let Some(epoch) = listener.epoch else { return Ok(Bells::new()) };
        let Heard { bells, rings, superseded } = self
            .space
            .read_bell(Placement::of(&self.space.stratum(epoch)).bell(), Need::Quorum)
            .await?;
        let now = self.now();

        let changed = bells.iter().any(|(store, value)| listener.bells.get(store) != Some(value));
        // A device that a rotation missed keeps looking, since no later one rings this bell again.
        if superseded || changed && listener.watch_until.is_none() {
            if self.leases.recheck_epoch().await?.epoch.id() == epoch && superseded && changed {
                self.space.call_hearing();
            }
        } else if bells.values().any(Option::is_none) {
            self.leases.hold_epoch().await?;
        }
        if changed {
            self.space.rings.lock().changes += 1;
            let begins = listener.watch_until.is_none();
            listener.watch(now, self.staleness());
            listener.named.retain(|_, at| *at + HOT_FOR[0] > now);
            listener.named.extend(rings.iter().map(|ring| (ring.writer, now)));
            listener.bells.extend(bells.clone());
            if begins && listener.attention == Attention::Background {
                self.hear_every_store(listener, &self.space.stratum(epoch)).await;
            }
        }
        Ok(bells)
    }

    /// Otherwise the next poll could find the same ring on another store, and watch as long again.
    async fn hear_every_store(&self, listener: &mut Listener, stratum: &Stratum) {
        if Placement::of(stratum).bell().stores.len() < 3 || self.is_hard_pressed() {
            return;
        }
        let heard = self.clock().timeout(
            self.reach.patience(),
            self.space.read_bell(Placement::of(stratum).bell(), Need::All),
        );
        if let Some(Ok(Heard { bells, superseded: false, .. })) = heard.await {
            listener.bells.extend(bells);
            listener.watch(self.now(), self.staleness());
        }
    }
}
