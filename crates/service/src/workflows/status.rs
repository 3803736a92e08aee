use std::collections::BTreeMap;

use anyhow::Result;
use cranny_api::{
    Progress, Text,
    revoke::Remembered,
    status::{Reply, Report, State, Status},
};
use cranny_device::{Request, Session, Slot};
use cranny_engine::Warning;
use cranny_folder::FolderStatus;
use futures::future::join_all;

use super::card;
use crate::{
    context::Context,
    cost,
    failure::{Failure, Kind},
    report, words,
};

/// Looking at more than this takes over half a second, so it waits to be asked for.
const UNASKED_LOOK_FILES_MAX: u64 = 100_000;

pub async fn run(args: Status, cx: &Context) -> Result<()> {
    tell(args, cx).await.map(drop)
}

pub async fn check(args: Status, cx: &Context) -> Result<()> {
    let states = tell(Status { look: true, ..args.clone() }, cx).await?;
    let slots = cx.slots(args.folder.as_deref())?;
    let is_late =
        |slot: &Slot| cx.device().open_session(slot.id).is_none_or(|it| report::is_late(&it));
    let failure = if states.is_empty() {
        Failure::error("this device has no spaces")
    } else if !cx.is_running() {
        Failure::error("`cranny run` is not running").hint("Start it, or its service.")
    } else if states.iter().any(|it| matches!(it, State::NeedsAttention | State::Stopped)) {
        Failure::error("a space needs attention").hint("Its status says what to do.")
    } else if states.iter().any(|it| *it != State::InSync) || slots.iter().any(is_late) {
        Failure::unfinished("not everything is saved and up to date")
    } else {
        return Ok(());
    };
    Err(failure.into())
}

/// Reports on each space, and returns their states.
async fn tell(args: Status, cx: &Context) -> Result<Vec<State>> {
    let slots = cx.slots(args.folder.as_deref())?;
    if slots.is_empty() {
        cx.reply(Reply::NoSpaces);
    }
    // What one space says depends on whom the others have revoked, so all read their news first.
    let all = cx.slots(None)?;
    let opened = join_all(all.iter().map(async |slot| (slot.id, open(cx, slot).await)));
    let (opened, health) = tokio::join!(opened, card::own::health(cx));
    let mut opened = BTreeMap::from_iter(opened);
    cx.device().compare_rosters();
    let looks = slots.iter().filter_map(|it| Some(look(cx, it, opened.remove(&it.id)?, args.look)));
    let (mut reports, failures): (Vec<_>, Vec<_>) = join_all(looks).await.into_iter().unzip();
    let states = Vec::from_iter(reports.iter().map(|report| report.state));
    let usage = cost::fill_in(reports.iter_mut(), cx);
    reports.into_iter().for_each(|report| cx.reply(Reply::Status(report)));
    if let Some(usage) = usage {
        cx.reply(Reply::Usage(usage));
    }
    #[cfg(unix)]
    super::mount::report(&slots, cx)?;
    for session in slots.iter().filter_map(|slot| cx.device().open_session(slot.id)) {
        super::unshare::name_lost(&session, &session.space.links_lost_lately(), cx);
    }
    // An open space has this among its notices.
    let closed = slots.iter().filter(|slot| cx.device().open_session(slot.id).is_none());
    for slot in closed.filter(|it| it.anchor().is_some() && cx.device().has_old_copies(it.id)) {
        cx.reply(cranny_api::device::Reply::OldCopiesOpen(slot.folder().into()));
    }
    warn_of_requests(cx)?;
    card::own::review(health?, cx).await?;
    if !cx.is_running() && cx.slots(None)?.iter().any(|slot| slot.anchor().is_some()) {
        cx.reply(Reply::NotRunning);
    }
    if let Some(why) = cx.shared().sleep_trouble.get() {
        cx.reply(Reply::SleepUnguarded { why: why.clone() });
    }
    if cx.may_swap() {
        cx.reply(Reply::MaySwap);
    }
    // An outage is an answer, not a failure to give one.
    let revoked = failures.into_iter().flatten().find(|failure| failure.kind == Kind::Revoked);
    Ok(revoked.map_or(Ok(states), Err)?)
}

async fn open(cx: &Context, slot: &Slot) -> Result<Session, Failure> {
    // It takes this long to tell a lost pickup from a stale store.
    let homes =
        slot.anchor().iter().flat_map(|anchor| &anchor.homes).map(|home| home.staleness).max();
    let session = cx.reach(slot, homes.unwrap_or_default()).await?;
    if !cx.is_kept_current(&session).await
        && !is_rationed(cx, &session)
        && !cx.look_around(&session).await?
    {
        return Err(Failure::unfinished("not all of the space's news could be read in time")
            .hint("`cranny sync` reads the rest, or says why it cannot."));
    }
    Ok(session)
}

/// Whether another look at the news would take the requests that `cranny run` is waiting for. The
/// report then says that it is late.
fn is_rationed(cx: &Context, session: &Session) -> bool {
    let warnings = session.space.status().warnings;
    cx.is_running()
        && warnings.contains(&Warning::LateNews)
        && warnings.iter().any(|it| matches!(it, Warning::TooFewRequests(_)))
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
            return Ok(report::unchecked(report::of_open(cx, &session, files, Some(held))));
        }
        let looked = cx.showing(|| Progress::LookingForChanges, session.folder.scan());
        let files = FolderStatus { scanning: false, ..looked.await? };
        Ok(report::of_open(cx, &session, files, Some(held)))
    };
    match looked.await {
        Ok(report) => (report, None),
        Err(failure) => {
            let session = cx.device().open_session(slot.id);
            (report::of_troubled(cx, slot, session.as_ref(), &failure).await, Some(failure))
        }
    }
}

/// Tells of revocations that are remembered but not under way.
pub fn warn_of_requests(cx: &Context) -> Result<()> {
    let device = cx.device();
    let (slots, waiting) = (device.slots()?, device.requests()?);
    for request in device.all_requests()? {
        let is_open =
            |id: &_| device.open_session(*id).is_some_and(|it| it.space.check_running().is_ok());
        if waiting.contains(&request) || !request.slots.iter().all(is_open) {
            let refusal = request.refused.clone().or_else(|| stranded(&request, &slots)).map(Text);
            cx.reply_once(Reply::Remembered(Remembered { who: Text(request.label), refusal }));
        }
    }
    Ok(())
}

/// Why a request cannot go on, if this device is in none of the spaces that it has left to do.
fn stranded(request: &Request, slots: &[Slot]) -> Option<String> {
    let slots = Vec::from_iter(slots.iter().filter(|slot| request.slots.contains(&slot.id)));
    let folders = Vec::from_iter(slots.iter().map(|slot| words::path(slot.folder())));
    let place = if slots.is_empty() { "its space".to_owned() } else { folders.join(" and ") };
    slots.iter().all(|slot| slot.anchor().is_none()).then(|| {
        format!("this device was out of {place} before that was done. Ask an admin, or join again")
    })
}
