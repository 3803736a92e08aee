//! Looking past a quorum for a pickup's announcement.
//!
//! An entry that missed one home store and was lost by another is on the third alone, and hides the
//! rest of its log from a quorum. A cut-off cannot wait for every store. But it has a lease to wait out,
//! and asks them all meanwhile.

use std::time::Duration;

use cranny_format::{DeviceId, keys::Identity};

use crate::{Result, Space, reach::Need, tasks::concurrently};

impl Space {
    /// Reads on in a device's logs if every home store answers by `deadline`, and one has more. Until then
    /// it also reads the admins', whose closings may have replaced those.
    pub(super) async fn ask_every_home_about(
        &self,
        device: DeviceId,
        deadline: Duration,
    ) -> Result<()> {
        let (admins, own) = self.with(|state| {
            let admins = state.open_records().flat_map(|epoch| &epoch.admins).map(Identity::id);
            let others = admins.filter(|id| ![self.me, device].contains(id));
            (state.logs_of(others), state.logs_of([device]))
        });
        let ends = own.iter().map(|&log| {
            self.read_entry(log, self.with(|state| state.chains.cursor(log.0, log.1)), Need::All)
        });
        let ends = concurrently(own.len().max(1), Vec::from_iter(ends));
        let left = deadline.saturating_sub(self.now());
        let (ends, _) = tokio::join!(
            biased;
            self.clock().timeout(left, ends),
            self.clock().timeout(left, self.scan(admins, Need::All)),
        );
        if ends.is_some_and(|ends| ends.iter().flatten().any(|entries| !entries.is_empty())) {
            self.scan(own, Need::All).await?;
        }
        Ok(())
    }
}
