//! Brings spare devices in and changes the space's stores, while the trace runs.

use std::time::Duration;

use anyhow::{Context, Result};
use cranny_format::epoch::StoreState;
use tokio::time::{sleep, timeout};

use super::play::Player;
use crate::{
    host::protocol::Request,
    record::{Errand, Fact, Fault},
    trace::{DeviceNo, StoreNo},
};

/// How long a user waits for one of these changes. A command also waits for every move that others
/// start meanwhile, so this is longer than any built-in trace.
const PATIENCE: Duration = Duration::from_secs(360);

/// How soon a user runs a command again after it has failed.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Player {
    pub async fn join(&self, by: DeviceNo, device: DeviceNo) -> Result<()> {
        let joined = async {
            let invite = self.rig.invite(by, device, false).await?;
            let follow = self.rig.trace.setup.followed(device);
            self.rig.call(device, Request::Join { invite, owner: device, follow }).await
        };
        self.enter(by, device, joined).await
    }

    pub async fn recover(&self, device: DeviceNo) -> Result<()> {
        let kit = self.kit.clone().context("only the first share has the recovery kit")?;
        self.enter(device, device, self.rig.call(device, Request::Recover { kit })).await
    }

    /// Gives whether the change succeeded.
    pub async fn set_store(&self, by: DeviceNo, store: StoreNo, state: StoreState) -> bool {
        let errand = match state {
            StoreState::Active => Errand::Add(store),
            StoreState::Retired => Errand::Remove(store),
            StoreState::Destroyed => Errand::Destroy(store),
        };
        let request = || Request::SetStore { url: self.rig.store_url(store), state };
        let changed = async {
            while self.rig.call::<()>(by, request()).await.is_err() {
                sleep(RETRY_PAUSE).await;
            }
            Ok(())
        };
        self.run_errand(by, errand, changed).await
    }

    pub async fn remove_store(&self, by: DeviceNo, store: StoreNo, seconds: f64) -> Result<()> {
        if self.set_store(by, store, StoreState::Retired).await {
            sleep(Duration::from_secs_f64(seconds)).await;
            self.rig.begin(Fault::StoreDown(store));
            self.rig.store(store)?.kill().await;
            self.set_store(by, store, StoreState::Destroyed).await;
        }
        Ok(())
    }

    /// From the moment that the device is told that it is in, every promise holds for it.
    async fn enter(
        &self,
        by: DeviceNo,
        device: DeviceNo,
        entry: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        if self.run_errand(by, Errand::Enter(device), entry).await {
            self.rig.end(Fault::Outside(device));
            self.rig.tell(device, Request::CatchUp);
        }
        Ok(())
    }

    /// Records the start and the outcome of some work, and gives whether it succeeded.
    pub async fn run_errand(
        &self,
        by: DeviceNo,
        errand: Errand,
        work: impl Future<Output = Result<()>>,
    ) -> bool {
        self.rig.record.add(Fact::Began { by, errand });
        let outcome = timeout(PATIENCE, work).await.context("it took too long").flatten();
        self.rig.record.add(match &outcome {
            Ok(()) => Fact::Finished { errand },
            Err(error) => Fact::Failed { device: by, error: format!("{errand:?}: {error:#}") },
        });
        outcome.is_ok()
    }
}
