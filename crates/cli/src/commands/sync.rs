use std::path::PathBuf;

use anyhow::Result;
use cranny_device::{Session, Slot};
use cranny_folder::FolderStatus;
use futures::future::join_all;
use serde_json::json;

use crate::{context::Context, failure::Failure, report::Report, words};

/// Save local changes and fetch everyone else's, once
///
/// It also lets in devices that are waiting to join, and carries on with revocations.
#[derive(clap::Args)]
pub struct Args {
    /// The space [default: all of them]
    folder: Option<PathBuf>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let slots = cx.slots(args.folder.as_deref())?;
    if slots.is_empty() {
        cx.explain(crate::report::NO_SPACES);
    }
    let mut outcomes = join_all(slots.iter().map(|slot| sync(cx, slot))).await;
    if args.folder.is_none() && outcomes.iter().all(Result::is_ok) {
        outcomes.push(cx.retry(|| cx.device().tend_links(true)).await);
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
    Ok(Failure::worst(outcomes.into_iter().filter_map(Result::err)).map_or(Ok(()), Err)?)
}

async fn sync(cx: &Context, slot: &Slot) -> Result<(), Failure> {
    let synced = async { pass(cx, &cx.retry(|| cx.device().session(slot.id)).await?).await }.await;
    let report = match (cx.device().open_session(slot.id), &synced) {
        (Some(session), Ok(files)) => Report::of_open(&session, files.clone(), None),
        (session, Err(failure)) => Report::of_troubled(slot, session.as_ref(), failure).await,
        (None, Ok(_)) => return Ok(()),
    };
    cx.say(report.json(), report.brief());
    synced.and_then(|_| report.unfinished())
}

/// One pass over a space, with progress.
pub async fn pass(cx: &Context, session: &Session) -> Result<FolderStatus, Failure> {
    let attempt = || async {
        cx.device().hand_over_requests(session).await?;
        session.sync().await
    };
    cx.showing(|| progress(session), cx.retry(attempt)).await
}

/// What a space is doing, in one line.
pub fn progress(session: &Session) -> String {
    let name = words::safe(session.root().file_name().unwrap_or_default().display());
    let done = session.folder.status().progress;
    match session.space.status().moving {
        _ if done.files_done < done.files_total => format!(
            "{name}: {} of {} files, {} of {}",
            done.files_done,
            done.files_total,
            words::size(done.bytes_done),
            words::size(done.bytes_total)
        ),
        Some(moving) => format!("{name}: {}", words::moving(&moving)),
        None => format!("{name}: looking for changes"),
    }
}
