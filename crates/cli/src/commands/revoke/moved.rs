//! Following a revocation from `done` until lenders have moved what the device had fetched.

use std::time::Duration;

use anyhow::Result;
use cranny_device::Session;
use cranny_engine::{Revocation, Stage};
use futures::future::try_join_all;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::{job::RETRY_EVERY, plan::Plan, watch::STALL_PATIENCE};
use crate::{context::Context, failure::Failure, words};

const LOOK_EVERY: Duration = Duration::from_millis(200);

const HINT: &str = "It is done, and can fetch only what it had already. The rest needs `cranny run` \
                    on a lender. To follow that, run this again.";

pub async fn wait(plan: &Plan, cx: &Context) -> Result<()> {
    let sessions = plan.slots.iter().filter_map(|slot| cx.device().open_session(slot.id));
    let waits = try_join_all(sessions.map(|session| wait_in(session, cx)));
    cx.within(waits).await.unwrap_or_else(|| Err(unmoved()))?;
    let text = format!("moved: {} can no longer fetch again, or delete, what it had.", plan.who());
    cx.say_once("moved", json!({"state": "moved"}), text);
    Ok(())
}

async fn wait_in(session: Session, cx: &Context) -> Result<(), Failure> {
    let (space, began) = (&session.space, Instant::now());
    let is_unmoved = |it: Revocation| it.stage == Stage::Done && !it.is_moved;
    let revoked = Vec::from_iter(space.devices().into_iter().filter(|device| device.revoked));
    let watch = async {
        while revoked.iter().filter_map(|device| space.revocation(device.id)).any(is_unmoved) {
            // Another device's work cannot be told from its absence.
            let lends = space.status().vault.after.is_some();
            if !lends && cx.timeout().is_none() && began.elapsed() > STALL_PATIENCE {
                return Err(unmoved());
            }
            cx.progress(format!("Waiting for a lender of {}", words::path(session.root())));
            sleep(LOOK_EVERY).await;
        }
        Ok(())
    };
    let work = async {
        loop {
            match space.run().await {
                error if error.is_transient() => sleep(RETRY_EVERY).await,
                error => return Failure::from(&error),
            }
        }
    };
    tokio::select! {
        biased;
        outcome = watch => outcome,
        failure = work => Err(failure),
    }
}

fn unmoved() -> Failure {
    Failure::unfinished("a lender has yet to move what the device had fetched").hint(HINT)
}
