//! Makes lenders and has them give up, before the clock starts and while it runs.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::sleep;

use super::play::Player;
use crate::{
    host::protocol::Request,
    record::{Errand, Fact},
    trace::DeviceNo,
};

/// How soon a user runs a command again after it has failed.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Player {
    /// Has the setup's lenders vault all that is loaded.
    pub async fn fill_vault(&self) -> Result<()> {
        let (rig, setup) = (&self.rig, &self.rig.trace.setup);
        for &lender in &setup.lenders {
            rig.record.add(Fact::Lends { device: lender });
            rig.call::<()>(lender, self.lending(0.0)?).await?;
            rig.call::<()>(lender, Request::TendVault).await?;
            rig.call::<()>(lender, self.lending(setup.vault_after_s())?).await?;
        }
        Ok(())
    }

    pub async fn lend(&self, device: DeviceNo) -> Result<()> {
        self.rig.record.add(Fact::Lends { device });
        let request = self.lending(self.rig.trace.setup.vault_after_s())?;
        self.run_errand(device, Errand::Lend(device), self.repeat(device, request)).await;
        Ok(())
    }

    pub async fn resign(&self, device: DeviceNo) {
        self.run_errand(device, Errand::Resign(device), self.repeat(device, Request::Resign)).await;
    }

    async fn repeat(&self, device: DeviceNo, request: Request) -> Result<()> {
        while self.rig.call::<()>(device, request.clone()).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    fn lending(&self, after_s: f64) -> Result<Request> {
        let kit = self.kit.clone().context("only the first share has the recovery kit")?;
        Ok(Request::Lend { kit, after: Duration::from_secs_f64(after_s) })
    }
}
