use std::{collections::BTreeMap, path::PathBuf};

use anyhow::Result;
use cranny_device::{Session, Slot};
use cranny_folder::FolderStatus;
use futures::future::join_all;

use crate::{
    context::Context,
    failure::{Failure, Kind},
    report::{self, Report},
};

/// Looking at more than this takes over half a second, so it waits to be asked for.
const UNASKED_LOOK_FILES_MAX: u64 = 100_000;

/// Say whether your work is safe, and what needs attention
#[derive(clap::Args)]
pub struct Args {
    /// The space [default: all of them]
    folder: Option<PathBuf>,
    /// Look for unsaved changes even in a folder of more than 100,000 files
    #[arg(long)]
    look: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let slots = cx.slots(args.folder.as_deref())?;
    if slots.is_empty() {
        cx.explain(report::NO_SPACES);
    }
    // What one space says depends on whom the others have revoked, so all read their news first.
    let all = cx.slots(None)?;
    let mut opened = BTreeMap::from_iter(
        join_all(all.iter().map(async |slot| (slot.id, open(cx, slot).await))).await,
    );
    cx.device().compare_rosters();
    let looks = slots.iter().filter_map(|it| Some(look(cx, it, opened.remove(&it.id)?, args.look)));
    let (reports, failures): (Vec<_>, Vec<_>) = join_all(looks).await.into_iter().unzip();
    for report in &reports {
        cx.say(report.json(), report.in_full());
    }
    report::warn_of_requests(cx)?;
    if !cx.is_running() && cx.slots(None)?.iter().any(|slot| slot.anchor().is_some()) {
        cx.explain(
            "`cranny run` is not running, so nothing is saved or fetched until `cranny sync`.",
        );
    }
    if let Some(trouble) = cx.sleep_trouble() {
        cx.explain(trouble);
    }
    if cx.may_swap() {
        cx.explain("Keys in memory may be swapped to this computer's disk. Encrypt its swap.");
    }
    // An outage is an answer, not a failure to give one.
    let revoked = failures.into_iter().flatten().find(|failure| failure.kind == Kind::Revoked);
    Ok(revoked.map_or(Ok(()), Err)?)
}

async fn open(cx: &Context, slot: &Slot) -> Result<Session, Failure> {
    // It takes this long to tell a lost pickup from a stale store.
    let homes =
        slot.anchor().iter().flat_map(|anchor| &anchor.homes).map(|home| home.staleness).max();
    let session = cx.reach(slot, homes.unwrap_or_default()).await?;
    if !cx.is_kept_current(&session) && !cx.look_around(&session).await? {
        return Err(Failure::unfinished("not all of the space's news could be read in time")
            .hint("`cranny sync` reads the rest, or says why it cannot."));
    }
    Ok(session)
}

async fn look(
    cx: &Context,
    slot: &Slot,
    opened: Result<Session, Failure>,
    in_any_case: bool,
) -> (Report, Option<Failure>) {
    let looked = async {
        let session = opened?;
        let held = session.held_garbage()?;
        let last_seen = session.files_when_last_seen()?;
        let files = session.folder.status();
        // No watcher hears of every change, so only a look can tell that all is saved.
        if !in_any_case && last_seen.max(files.files) > UNASKED_LOOK_FILES_MAX {
            let files = match cx.is_running() {
                true => files,
                false => FolderStatus { files: last_seen, fetching: 0, ..files },
            };
            return Ok(Report::of_open(&session, files, Some(held)).unchecked());
        }
        let looked = cx.showing(|| "Looking for changes".to_owned(), session.folder.scan());
        let files = FolderStatus { scanning: false, ..looked.await? };
        Ok(Report::of_open(&session, files, Some(held)))
    };
    match looked.await {
        Ok(report) => (report, None),
        Err(failure) => {
            let session = cx.device().open_session(slot.id);
            (Report::of_troubled(slot, session.as_ref(), &failure).await, Some(failure))
        }
    }
}
