//! Learning whether a saved change has met a colleague's.

use std::time::Duration;

use anyhow::Result;
use cranny_api::{Progress, Text, edits::Aftermath};
use cranny_device::Session;
use cranny_folder::Watchlist;

use crate::context::Context;

/// How long the stores may take, beyond their staleness.
const PATIENCE: Duration = Duration::from_secs(30);

/// Reads all that was saved before now, which a running device may not have heard of yet.
///
/// A reading before the change would miss what is saved during it. This way, the later of two changes that
/// meet always sees the earlier.
pub async fn learn(session: &Session, list: &Watchlist, cx: &Context) -> Result<Aftermath> {
    let space = &session.space;
    let reading = tokio::time::timeout(session.staleness() + PATIENCE, space.read_saved());
    let read = cx.within(cx.showing(|| Progress::CatchingUp, reading)).await;
    Ok(Aftermath {
        conflicts: list.conflicts(space)?.iter().map(Text::of).collect(),
        stayed: list.stayed(space)?.iter().map(Text::of).collect(),
        is_complete: matches!(read, Some(Ok(Ok(())))),
    })
}
