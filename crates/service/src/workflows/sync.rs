use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use cranny_api::{
    Progress, Text,
    cards::Health,
    status::{Reply, SyncOnce},
};
use cranny_device::Slot;
use cranny_engine::{LinkInfo, LinkStage, Showing, Space};
use cranny_folder::FolderStatus;
use cranny_format::DocPath;
use futures::{FutureExt, future::join_all};

use super::card;
use crate::{
    context::Context,
    failure::Failure,
    notices,
    passes::{check_in_step, pass},
    report,
};

const LOOK_EVERY: Duration = Duration::from_millis(5);

pub async fn run(args: SyncOnce, cx: &Context) -> Result<()> {
    let slots = cx.slots(args.folder.as_deref())?;
    if slots.is_empty() {
        cx.reply(Reply::NoSpaces);
    }
    let passes = join_all(slots.iter().map(|slot| sync(cx, slot, args.verify))).shared();
    let ties = async {
        // Paired devices need not wait for the files, only for each space's list of devices.
        let is_ready = |slot: &Slot| {
            cx.device().open_session(slot.id).is_some_and(|session| session.space.is_caught_up())
        };
        while passes.peek().is_none()
            && !slots.iter().all(|slot| slot.is_joining() || is_ready(slot))
        {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let tended = cx.within(cx.device().tend_ties(args.folder.is_none())).await;
        for (name, error) in tended.transpose()?.unwrap_or_default() {
            let why =
                format!("a paired device offers {name:?}, which cannot be joined yet: {error}");
            let failure = Failure::error(why).hint("Each sync tries again.");
            cx.reply(cranny_api::travel::Reply::Overridden(failure.0));
        }
        Ok(())
    };
    let (mut outcomes, tended, health) =
        futures::join!(passes.clone(), ties, card::own::health(cx));
    outcomes.push(tended);
    super::org::member::tend(cx).await;
    if args.folder.is_none() {
        for new in cx.slots(None)?.iter().filter(|new| slots.iter().all(|slot| slot.id != new.id)) {
            cx.reply(Reply::Offered(new.folder().into()));
        }
    }
    super::status::warn_of_requests(cx)?;
    card::own::review(health?.filter(|it| *it != Health::Works), cx).await?;
    // One space's pass may have found a revocation that concerns another, so these come last.
    cx.device().compare_rosters();
    for session in cx.slots(None)?.iter().filter_map(|slot| cx.device().open_session(slot.id)) {
        let notices = notices::of(&session);
        if !notices.devices.is_empty() || !notices.chores.is_empty() {
            cx.reply(Reply::Notices(session.root().into(), notices));
        }
    }
    // This may close a space.
    cx.device().shed_shared_logins().await?;
    Ok(Failure::unless_all(outcomes)?)
}

#[cfg_attr(target_family = "wasm", expect(unused_variables))]
async fn sync(cx: &Context, slot: &Slot, verify: bool) -> Result<(), Failure> {
    let synced = async {
        let session = cx.open(slot).await?;
        #[cfg(unix)]
        if verify {
            session.folder.distrust_stamps();
        }
        let changed = outgrown_links(&session.space);
        let files = pass(cx, &session).await;
        for path in outgrown_links(&session.space).difference(&changed) {
            cx.reply(Reply::LinkOutgrown(Text::of(path)));
        }
        let mut files = files?;
        let copied = cx.retry_in(Some(slot), || session.space.finish_limited_links());
        if cx.showing(|| Progress::CopyingForLink, copied).await? {
            // That can take hours, and the report must be of the folder as it is now.
            files = pass(cx, &session).await?;
        }
        Ok((session, files))
    };
    let synced: Result<_, Failure> = synced.await;
    let report = match (cx.device().open_session(slot.id), &synced) {
        (_, Ok((session, files))) => {
            // The pass has looked at everything. Any later look is the daemon's.
            report::of_open(cx, session, FolderStatus { scanning: false, ..files.clone() }, None)
        }
        (session, Err(failure)) => report::of_troubled(cx, slot, session.as_ref(), failure).await,
    };
    cx.reply(Reply::Synced(report));
    synced.and_then(|(session, files)| check_in_step(&session, &files))
}

/// The files that have changed since an open link to them was shared.
fn outgrown_links(space: &Space) -> BTreeSet<DocPath> {
    let is_behind =
        |link: &LinkInfo| (link.stage, link.showing) == (LinkStage::Open, Showing::Earlier);
    space.links().into_iter().filter(is_behind).filter_map(|link| link.path).collect()
}
