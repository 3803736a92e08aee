use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use cranny_device::{Session, Slot};
use cranny_folder::FolderStatus;
use futures::{FutureExt, future::join_all};
use serde_json::json;

use crate::{
    context::Context,
    failure::Failure,
    report::{Notices, Report, check_in_step, links},
    words,
};

const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Save local changes and fetch everyone else's, once
///
/// It also lets in devices that are waiting to join, and carries on with revocations.
#[derive(clap::Args)]
pub struct Args {
    /// The space [default: all of them]
    folder: Option<PathBuf>,
    /// Read every file, to find edits that kept its size and time, as they can on FAT or tmpfs
    #[arg(long)]
    verify: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let slots = cx.slots(args.folder.as_deref())?;
    if slots.is_empty() {
        cx.explain(crate::report::NO_SPACES);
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
        tended.unwrap_or(Ok(())).map_err(Failure::from)
    };
    let (mut outcomes, tended) = futures::join!(passes.clone(), ties);
    outcomes.push(tended);
    if args.folder.is_none() {
        for new in cx.slots(None)?.iter().filter(|new| slots.iter().all(|slot| slot.id != new.id)) {
            let folder = new.folder().to_string_lossy();
            cx.say(
                json!({"folder": folder, "state": "joining"}),
                format!(
                    "{}: NEW, from a paired device. It arrives after that one's next sync.",
                    words::safe(&folder)
                ),
            );
        }
    }
    crate::report::warn_of_requests(cx)?;
    // One space's pass may have found a revocation that concerns another, so these come last.
    cx.device().compare_rosters();
    for session in cx.slots(None)?.iter().filter_map(|slot| cx.device().open_session(slot.id)) {
        let lines = Notices::of(&session).lines();
        if !lines.is_empty() {
            cx.warn(format!("{}:\n  {}", words::path(session.root()), lines.join("\n  ")));
        }
    }
    Ok(Failure::unless_all(outcomes)?)
}

async fn sync(cx: &Context, slot: &Slot, verify: bool) -> Result<(), Failure> {
    let synced = async {
        let session = cx.open(slot).await?;
        if verify {
            session.folder.distrust_stamps();
        }
        let changed = links::changed(&session.space);
        let files = pass(cx, &session).await;
        for path in links::changed(&session.space).difference(&changed) {
            cx.warn(links::reminder(path));
        }
        files.map(|files| (session, files))
    };
    let synced = synced.await;
    let report = match (cx.device().open_session(slot.id), &synced) {
        (_, Ok((session, files))) => {
            // The pass has looked at everything. Any later look is the daemon's.
            Report::of_open(session, FolderStatus { scanning: false, ..files.clone() }, None)
        }
        (session, Err(failure)) => Report::of_troubled(slot, session.as_ref(), failure).await,
    };
    cx.say_once(&slot.id.to_string(), report.json(), report.brief());
    synced.and_then(|(session, files)| check_in_step(&session, &files))
}

/// One pass over a space, with progress.
pub async fn pass(cx: &Context, session: &Session) -> Result<FolderStatus, Failure> {
    let attempt = || async {
        cx.device().hand_over_requests(session).await?;
        session.sync().await
    };
    let slot = cx.device().slot_of(session.root()).ok();
    cx.showing(|| progress(session), cx.retry_in(slot.as_ref(), attempt)).await.map_err(|failure| {
        let staleness = session.staleness();
        if cx.timeout().is_none_or(|timeout| timeout > staleness) {
            return failure;
        }
        let least = words::span(staleness);
        failure.hint(format!(
            "These stores may be {least} behind, so a sync takes at least that long."
        ))
    })
}

/// What a space is doing, in one line.
pub fn progress(session: &Session) -> String {
    let name = words::safe(session.root().file_name().unwrap_or_default().display());
    let (done, is_scanning) = session.folder.progress();
    match session.space.status().moving {
        _ if done.files_done < done.files_total => format!(
            "{name}: {} of {} files, {} of {}",
            done.files_done,
            done.files_total,
            words::size(done.bytes_done),
            words::size(done.bytes_total)
        ),
        Some(moving) => format!("{name}: {}", words::moving(&moving)),
        None if !session.space.is_caught_up() => format!("{name}: catching up"),
        None if is_scanning => format!("{name}: looking for changes"),
        None => match crate::report::awaited_admin(&session.space) {
            Some(wait) => format!("{name}: {wait}"),
            None => format!("{name}: finishing this device's share of the space's housekeeping"),
        },
    }
}
