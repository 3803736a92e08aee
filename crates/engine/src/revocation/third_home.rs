//! Looking past a quorum for a pickup's announcement.
//!
//! An entry that missed one home store and was lost by another is on the third alone, and hides the
//! rest of its log from a quorum. A cut-off cannot wait for every store. But it has a lease to wait out,
//! and asks them all meanwhile. The third may be out, so a device also moves to no pickup before every
//! home has its announcement.

use std::time::Duration;

use cranny_format::{DeviceId, keys::Identity};

use crate::{
    Error, Result, Space,
    reach::Need,
    tasks::{concurrently, try_concurrently},
};

const ENTRIES_AT_ONCE: usize = 16;

impl Space {
    /// Returns once every home store shows all that this device has saved in the newest epoch.
    #[boxed]
    pub(crate) async fn show_own_log_everywhere(&self) -> Result<()> {
        self.clock().sleep_until(self.now() + self.staleness()).await;
        if self.spread_own_log().await? {
            self.clock().sleep_until(self.now() + self.staleness()).await;
        }
        Ok(())
    }

    /// Copies this device's entries of the newest epoch to the homes that lack them, and returns
    /// whether any did.
    #[boxed]
    pub(crate) async fn spread_own_log(&self) -> Result<bool> {
        let top = &self.top();
        let length =
            self.with(|state| state.saved_log_lengths().get(&top.id())?.get(&self.me).copied());
        let checks = (0..length.unwrap_or(0))
            .map(|position| self.check_control(top.clone(), Some((self.me, position)), true));
        let checks = try_concurrently(ENTRIES_AT_ONCE, checks).await?;
        // What every store has lost is put back by whoever reads the log's end.
        if checks
            .iter()
            .any(|(it, is_lost)| it.unchecked > 0 || it.repaired < it.bad_copies && !is_lost)
        {
            return Err(Error::Waiting("a home store has yet to take this device's records"));
        }
        Ok(checks.iter().any(|(check, _)| check.repaired > 0))
    }

    /// Reads on in a device's logs if every home store answers by `deadline`, and one has more. Until then
    /// it also reads the admins', whose closings may have replaced those.
    #[boxed]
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
