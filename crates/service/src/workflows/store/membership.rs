//! Which stores a space uses.

use anyhow::Result;
use cranny_api::{
    Confirmation, Progress, Text,
    stores::{AddStore, Place, Reply},
};
use cranny_device::Session;
use cranny_engine::{Check, Dependant, Error};
use cranny_format::{
    StoreId,
    epoch::{StoreSpec, StoreState},
};

use super::{Age, carry_out, locate, restate, take_back, try_store, typed_store_for};
use crate::{
    context::Context,
    describe,
    failure::{Failure, Kind},
    words,
    workflows::check::save_again,
};

const NOT_COPIED: &str = "a keeper has yet to copy the older files to that store";
const NOT_MOVED: &str = "a keeper has yet to move the older files off that store";

pub async fn add(args: AddStore, cx: &Context) -> Result<()> {
    let session = cx.session(&args.folder).await?;
    let typed = typed_store_for(session.root(), &args.url, cx)?;
    let spec = StoreSpec { content_only: args.content_only, ..typed };
    cx.look_around(&session).await?;
    if spec.content_only {
        // The probe can take minutes.
        session.space.check_content_only(&spec)?;
    }
    let staleness_before = session.staleness();
    let look_up = || session.space.stores().into_iter().find(|store| store.id == spec.id);
    let mut tried = spec.clone();
    if look_up().is_none() {
        tried = try_store(tried, args.staleness, Age::MayBeNew, cx).await?;
        if let Err(twin) = super::place::require_other(&session, &tried, cx).await {
            // Another admin may have added this very store during the probe.
            cx.look_around(&session).await?;
            look_up().ok_or(twin)?;
        }
    }
    let known = look_up();
    if let Some(known) = known.as_ref().filter(|it| it.state == StoreState::Active) {
        refuse_changed_options(known, &spec)?;
        if spec.can_undelete {
            session.space.declare_undelete(spec.id)?;
        }
    }
    match known {
        None => restate(&session, None, tried, cx).await?,
        // An earlier run may have been interrupted.
        Some(known) if known.state == StoreState::Active => {
            let mut new = known.clone();
            new.can_undelete |= spec.can_undelete;
            if args.staleness.is_some_and(|it| it != known.staleness) {
                let own = known.with_own(&cx.device().own_credentials_in(session.slot)?);
                new.staleness = try_store(own, args.staleness, Age::InUse, cx).await?.staleness;
            }
            take_back(&session, &known, |it| StoreSpec { state: known.state, ..it })?;
            match new == known {
                true => carry_out(&session, cx).await?,
                false => restate(&session, Some(&known), new, cx).await?,
            }
        }
        Some(_) => {
            let failure = Failure::error("that store was removed from this space for good");
            return Err(failure.hint("Add another path on the same server.").into());
        }
    }
    let copied = cx
        .retry(|| await_lender(&session, || session.space.status().vault.lacks_copies, NOT_COPIED));
    cx.showing(|| Progress::CopyingVault, copied).await?;
    cx.reply(Reply::Added(Text::of(&spec.url)));
    if let Some(StoreSpec { staleness, content_only: true, .. }) = look_up() {
        let alone = session.space.keeps_large_files_apart();
        cx.reply(Reply::HoldsLargeFiles { alone, staleness });
    } else if session.staleness() > staleness_before {
        cx.reply(Reply::SlowsSpace { staleness: session.staleness() });
    }
    Ok(())
}

/// Of a store's options, only `undelete` can be given later.
pub(super) fn refuse_changed_options(known: &StoreSpec, typed: &StoreSpec) -> Result<(), Failure> {
    if let Some(option) = cranny_store::changed_option(&known.url, &typed.url) {
        let url = words::safe(&known.url);
        let why =
            format!("the space has that store as {url}, and its `{option}` cannot be changed");
        return Err(Failure::error(why).hint("Add another path on it, and remove this one."));
    }
    Ok(())
}

pub async fn remove(args: Place, cx: &Context) -> Result<()> {
    let (session, store) = locate(&args.folder, &args.url, cx).await?;
    let was_home = session.space.status().stores.iter().any(|s| s.url == store.url && s.home);
    if store.state == StoreState::Active {
        session.space.check_removal(store.id).await?;
        advise_backup(&session, &store, cx);
        crate::workflows::unshare::name_those_that_end_with(&session, &store, cx);
        cx.confirm(Confirmation::RemoveStore(Text::of(&store.url))).await?;
    }
    let state = store.state.max(StoreState::Retired);
    let is_planned = session.space.planned_stores().iter().any(|it| it.id == store.id);
    match state == store.state && !is_planned {
        // Asking again would change the keys again, and use up the time for what is left.
        true => carry_out(&session, cx).await?,
        false => restate(&session, Some(&store), StoreSpec { state, ..store.clone() }, cx).await?,
    }
    let is_due = || is_in_use(&session, &store.url) && session.space.status().vault.is_moving;
    let moved = cx.retry(|| await_lender(&session, is_due, NOT_MOVED));
    cx.showing(|| Progress::MovingVaultOff, moved)
        .await
        .map_err(|it| name_keepers(&session, it))?;
    if is_in_use(&session, &store.url) {
        let failure = Failure::unfinished("some data is still on that store");
        return Err(failure.hint("Keep it running, and run this again.").into());
    }
    require_all_safe(&session, store.id, "that store is emptied", cx).await?;
    cx.reply(Reply::Removed(Text::of(&store.url)));
    if was_home && session.space.is_vacated(store.id) {
        cx.reply(Reply::Vacated);
    } else if was_home {
        cx.reply(Reply::HoldsKeys(describe::place(session.root(), &store)));
    }
    name_dependants(&session, &store, cx).await?;
    super::place::open_spaces(cx).await?;
    let neighbours = super::place::neighbours(&store, cx);
    for (folder, it) in neighbours.iter().filter(|(folder, _)| folder != session.root()) {
        cx.reply(Reply::StillUsed(describe::place(folder, it)));
    }
    Ok(())
}

/// Names the devices that may not start without a store, and returns them.
async fn name_dependants(
    session: &Session,
    store: &StoreSpec,
    cx: &Context,
) -> Result<Vec<Dependant>> {
    let all = cx.retry(|| session.space.dependants_of(store.id)).await?;
    if !all.is_empty() {
        let roster = session.space.devices();
        let devices = all.iter().map(|it| describe::name_in(&roster, it.device)).collect();
        cx.reply(Reply::NeededBy { url: Text::of(&store.url), devices });
    }
    Ok(all)
}

/// Asks for a backup of the store that stays, if only one does. It has every file already.
fn advise_backup(session: &Session, leaving: &StoreSpec, cx: &Context) {
    let mut others = session.space.stores();
    others.retain(|it| it.state == StoreState::Active && it.id != leaving.id);
    if let [last] = &others[..] {
        cx.reply(Reply::LastStore(Text::of(&last.url)));
    }
}

/// Ends a command that has emptied, written off or mended a store. It waits for the keepers' part, since
/// only they can ask for vaulted files. What is known to be lost is named even if they do not answer.
pub(super) async fn require_all_safe(
    session: &Session,
    store: StoreId,
    done: &str,
    cx: &Context,
) -> Result<()> {
    let finished = cx.retry(|| session.space.require_keepers_finished(store));
    let finished = cx.showing(|| Progress::LookingForEveryFile, finished).await;
    let finished = finished.map_err(|failure| name_keepers(session, failure));
    let looked = require_nothing_lost(session, done, cx).await.map_err(Failure::from);
    Ok(Failure::unless_all([finished, looked])?)
}

/// Adds to a wait for a keeper which devices could end it.
pub(super) fn name_keepers(session: &Session, failure: Failure) -> Failure {
    let (vault, roster) = (session.space.status().vault, session.space.devices());
    let mut keepers = vault.lenders;
    keepers.extend(vault.sweepers.into_iter().flatten());
    if failure.kind != Kind::Unfinished || keepers.contains(&session.space.device()) {
        return failure;
    }
    let names =
        Vec::from_iter(keepers.iter().map(|id| describe::name_in(&roster, *id).to_string()));
    let hint = match names.join(" or ") {
        _ if vault.needs_kit => {
            "No keeper is left. Run `cranny lender on` with the recovery kit.".into()
        }
        names if names.is_empty() => return failure,
        names => format!(
            "Have `cranny run` running on {names}, and repeat this with a longer `--timeout`. Until \
             then, keep your backups and change no other store."
        ),
    };
    failure.and_hint(hint)
}

/// Fails, naming the files, unless the stores have every version or this device can save it again.
pub async fn require_nothing_lost(session: &Session, done: &str, cx: &Context) -> Result<()> {
    let damaged = cx.retry(|| session.space.find_losses());
    let damaged = cx.showing(|| Progress::LookingForEveryFile, damaged).await?;
    if damaged.is_empty() {
        return Ok(());
    }
    session.folder.note_losses()?;
    let (_, lost) = save_again(session, &Check { damaged, ..Check::default() }, cx).await?;
    if lost.is_empty() {
        return Ok(());
    }
    cx.reply(Reply::Lost(describe::texts(&lost)));
    let files = words::count(lost.len(), "file");
    let failure =
        Failure::error(format!("{done}, but no store has some or all versions of {files}"));
    let hint = "Run `cranny check --repair` on a device that holds those files, or copy a newer backup's \
                objects onto a store that is in use and run it here.";
    Err(failure.hint(hint).into())
}

fn is_in_use(session: &Session, url: &str) -> bool {
    session.space.status().stores.iter().any(|status| status.url == url)
}

/// Fails while something is due that only a lender can do.
async fn await_lender(
    session: &Session,
    is_due: impl Fn() -> bool,
    cause: &'static str,
) -> cranny_engine::Result<()> {
    if is_due() {
        session.space.refresh().await?;
        session.space.tend_vault().await?;
    }
    match is_due() {
        true => Err(Error::Waiting(cause)),
        false => Ok(()),
    }
}

pub async fn destroyed(args: Place, cx: &Context) -> Result<()> {
    let (session, store) = locate(&args.folder, &args.url, cx).await?;
    crate::workflows::unshare::name_those_that_end_with(&session, &store, cx);
    let question = Confirmation::StoreDestroyed(Text::of(&store.url));
    let served =
        name_dependants(&session, &store, cx).await?.iter().filter(|it| it.is_served).count();
    if served == 0 || cx.will_ask() {
        cx.confirm(question).await?;
    } else if !cx.is_told_yes(question).await? {
        // It is not gone, and this would be what shuts them out.
        let why = format!("that store still holds the keys of {}", words::count(served, "device"));
        let hint = "Nothing was changed. Sync or revoke them first. To shut them out, switch the store \
                    off first, or run this in a terminal.";
        return Err(Failure::unfinished(why).hint(hint).into());
    }
    restate(
        &session,
        Some(&store),
        StoreSpec { state: StoreState::Destroyed, ..store.clone() },
        cx,
    )
    .await?;
    cx.reply(Reply::Destroyed(Text::of(&store.url)));
    require_all_safe(&session, store.id, "that store is written off", cx).await
}
