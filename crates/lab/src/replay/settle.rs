//! Waits until the devices have nothing left to do. It heals no fault.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::rig::Rig;
use crate::{
    check::SEEN_WITHIN,
    host::protocol::{Goal, Request},
    record::Stage,
    trace::DeviceNo,
};

/// How often devices are asked.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// How long devices must stay settled. A folder takes up to about a second to notice a change.
const QUIET_FOR: Duration = Duration::from_secs(2);

/// How often a long wait says what it is waiting for.
const EXPLAIN_EVERY: Duration = Duration::from_secs(20);

/// What one share found in one round.
#[derive(Serialize, Deserialize)]
struct Round {
    goal: Goal,
    is_quiet: bool,
    is_out_of_time: bool,
}

impl Rig {
    /// Waits until every device in service has saved its work and seen everybody's, and every
    /// revocation is done. It gives the first obstacle if `limit` passes first.
    pub(super) async fn settle(&self, phase: &str, limit: Duration) -> Result<Option<String>> {
        let began = Instant::now();
        let (mut busy_at, mut explained_at) = (began, began);
        let mut goal = Goal { devices: self.trace.setup.first_devices(), ..Goal::default() };
        for round in 0.. {
            let obstacle = self.obstacle(self.devices(), &goal, began).await?;
            if obstacle.is_some() {
                busy_at = Instant::now();
            }
            if let Some(obstacle) =
                obstacle.as_ref().filter(|_| explained_at.elapsed() > EXPLAIN_EVERY)
            {
                eprintln!("Waiting: {obstacle}");
                explained_at = Instant::now();
            }
            let is_quiet = busy_at.elapsed() >= QUIET_FOR;
            let mine =
                Round { goal: self.goal(), is_quiet, is_out_of_time: began.elapsed() > limit };
            let all = self.meeting.exchange(&format!("{phase} {round}"), mine).await?;
            let heads = all.iter().flat_map(|share| share.goal.heads.clone()).collect();
            if heads == goal.heads && all.iter().all(|share| share.is_quiet) {
                break;
            }
            if all.iter().any(|share| share.is_out_of_time) {
                return Ok(Some(obstacle.unwrap_or("devices were still busy".into())));
            }
            goal.heads = heads;
            sleep(ASK_EVERY).await;
        }
        Ok(None)
    }

    /// Waits until one device has saved its work.
    pub(super) async fn settle_alone(&self, device: DeviceNo) -> Result<()> {
        let began = Instant::now();
        let mut busy_at = began;
        while busy_at.elapsed() < QUIET_FOR {
            if self.obstacle([device].into_iter(), &Goal::default(), began).await?.is_some() {
                busy_at = Instant::now();
            }
            sleep(ASK_EVERY).await;
        }
        Ok(())
    }

    /// What everybody must see of the devices that run here.
    pub(super) fn goal(&self) -> Goal {
        let chains = self.notes.borrow().chains.clone();
        let due = |(device, (written, saved))| {
            (device, if self.is_in_service(device) { written } else { saved })
        };
        let heads = chains.into_iter().map(due).filter(|(_, sequence)| *sequence > 0).collect();
        Goal { devices: self.trace.setup.first_devices(), heads }
    }

    async fn obstacle(
        &self,
        devices: impl Iterator<Item = DeviceNo>,
        goal: &Goal,
        began: Instant,
    ) -> Result<Option<String>> {
        let mut asked: Vec<_> = devices.filter(|device| self.is_in_service(*device)).collect();
        asked.sort_unstable();
        if let Some(obstacle) = self.programs_obstacle(&asked).await {
            return Ok(Some(obstacle));
        }
        let hosts = self.hosts();
        let answers = hosts.iter().map(|host| {
            let devices = host.devices.iter().filter(|device| asked.binary_search(device).is_ok());
            let request =
                Request::Unsettled { devices: devices.copied().collect(), goal: goal.clone() };
            host.call::<Vec<(DeviceNo, String)>>(host.devices[0], request)
        });
        let unsettled = try_join_all(answers).await?.concat();
        if let Some((device, why)) = unsettled.first() {
            return Ok(Some(format!(
                "{} devices are busy; device {device}: {why}",
                unsettled.len()
            )));
        }
        let (revoked, notes) = (self.revoked.lock().clone(), self.notes.borrow());
        let pending = revoked.keys().find(|device| notes.stages.get(device) != Some(&Stage::Done));
        if let Some(device) = pending {
            return Ok(Some(format!("the revocation of device {device} is not done")));
        }
        let unmoved = revoked.keys().find(|device| !notes.moved.contains(device));
        if let Some(device) = unmoved.filter(|_| !self.trace.lenders().is_empty()) {
            return Ok(Some(format!("the revocation of device {device} is not moved")));
        }
        // A manifest that was never acknowledged may still have reached some readers.
        let in_doubt = notes.chains.iter().any(|(device, (written, saved))| {
            saved < written && !self.is_in_service(*device) && !revoked.contains_key(device)
        });
        let may_spread = in_doubt && began.elapsed().as_micros() < SEEN_WITHIN as u128;
        Ok(may_spread.then(|| "a device stopped with a manifest on its way".into()))
    }
}
