//! Ringing a group's bell, which spares the relays of a very large space from reading every log.
//!
//! Only a writer that has been silent rings. Relays keep reading a log for a while after it has grown.

use std::time::Duration;

use cranny_format::{
    DeviceId, Format,
    news::{GROUP_BELLS_FROM, group_of},
};

use super::bell::{RING_COVERS, RING_MARGIN};
use crate::{Result, Space, leases::EpochLease, placement::Placement};

/// An entry announces its author's next, if that is acknowledged within this long of its being sent.
pub(crate) const ENTRY_COVERS: Duration = Duration::from_secs(90);

impl Space {
    /// Puts an entry in `author`'s log so that relays notice it, even if this device dies right after.
    pub(super) async fn announced_to_group<T>(
        &self,
        lease: &EpochLease,
        author: DeviceId,
        put: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let devices = self.with(|state| state.authority.roster().devices().len());
        if lease.epoch.format < Format::Three || devices < GROUP_BELLS_FROM {
            return put.await;
        }
        let (sent, is_own) = (self.now(), author == self.me);
        let mut until =
            self.rings().entry_sent.filter(|_| is_own).map_or(sent, |at| at + ENTRY_COVERS);
        if until <= sent + RING_MARGIN {
            self.ring_group(lease, author).await?;
            until = sent + RING_COVERS;
        }
        let result = put.await?;
        if until <= self.now() && self.leases.landed_in_time(lease).await? {
            self.ring_group(&self.leases.hold_epoch().await?, author).await?;
        }
        Ok(result)
    }

    /// When this device first tried to put one of its manifests, unless an earlier run may have.
    pub(super) fn first_try(&self, sequence: u64) -> Option<Duration> {
        self.writer.first_sequence().filter(|first| *first <= sequence)?;
        let tried = &mut self.rings.lock().tried;
        tried.take_if(|(earlier, _)| *earlier < sequence);
        let (latest, at) = *tried.get_or_insert((sequence, self.now()));
        (latest == sequence).then_some(at)
    }

    #[boxed]
    async fn ring_group(&self, lease: &EpochLease, author: DeviceId) -> Result<()> {
        let place = Placement::of(&lease.epoch.stratum).group_bell(group_of(author)).place;
        self.leases
            .while_current(lease, self.put_leased(lease, place.name, self.new_ring(&place)))
            .await
    }
}
