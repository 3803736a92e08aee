//! Following a revocation from `done` until lenders have moved what the device had fetched.

use std::time::Duration;

use anyhow::Result;
use cranny_api::{Progress, Text, revoke::Reply};
use cranny_engine::{Stage, Warning};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::{
    job::{Lost, RETRY_EVERY},
    watch::STALL_PATIENCE,
};
use crate::{context::Context, failure::Failure, words};

const LOOK_EVERY: Duration = Duration::from_millis(200);

const HINT: &str = "It is done, and can fetch only what it had already. The rest needs `cranny run` \
                    on a keeper. To follow that, run this again.";

/// Why `moved` does not hold in a space.
struct Unmoved {
    failure: Failure,
    /// Whether this device is doing the work, and nothing is in its way.
    is_advancing: bool,
}

pub async fn wait(spaces: &[Lost], who: &Text, cx: &Context) -> Result<()> {
    let look = || spaces.iter().find_map(unmoved);
    let watch = async {
        let mut advanced_at = Instant::now();
        while let Some(Unmoved { failure, is_advancing }) = look() {
            if is_advancing {
                advanced_at = Instant::now();
            } else if cx.timeout().is_none() && advanced_at.elapsed() > STALL_PATIENCE {
                return;
            }
            cx.progress(Progress::Retrying(Text::of(&failure)));
            sleep(LOOK_EVERY).await;
        }
    };
    let work = try_join_all(spaces.iter().map(async |(session, _)| {
        loop {
            match session.space.run().await {
                error if error.is_transient() => sleep(RETRY_EVERY).await,
                error => return Err::<(), _>(Failure::from(&error)),
            }
        }
    }));
    tokio::select! {
        biased;
        _ = cx.within(watch) => {}
        Err(failure) = work => return Err(failure.into()),
    }
    if let Some(Unmoved { failure, .. }) = look() {
        return Err(failure.into());
    }
    cx.reply(Reply::Moved { who: who.clone() });
    Ok(())
}

fn unmoved((session, lost): &Lost) -> Option<Unmoved> {
    let revocations = lost.iter().map(|device| session.space.revocation(device.id));
    let left = revocations.filter(|it| it.as_ref().is_none_or(|it| !it.is_moved));
    let slowest = left.min_by_key(|it| it.as_ref().map(|it| it.stage))?;
    if slowest.as_ref().is_none_or(|it| it.stage < Stage::Done) {
        let awaited = slowest.and_then(|it| it.waiting_for);
        let awaited = awaited.map_or("the stores to answer".to_owned(), words::safe);
        let failure = Failure::unfinished(format!("`done` holds no more, and waits for {awaited}"));
        return Some(Unmoved { failure: failure.hint("Run this again."), is_advancing: false });
    }
    let status = session.space.status();
    let trouble = status.warnings.iter().find_map(|warning| match warning {
        Warning::Trouble(error) => Some(format!(": {}", words::safe(error))),
        _ => None,
    });
    // Another device's work cannot be told from its absence.
    let is_advancing = status.vault.after.is_some() && trouble.is_none();
    let (folder, trouble) = (words::path(session.root()), trouble.unwrap_or_default());
    let cause =
        format!("a keeper of {folder} has yet to move what the device had fetched{trouble}");
    Some(Unmoved { failure: Failure::unfinished(cause).hint(HINT), is_advancing })
}
