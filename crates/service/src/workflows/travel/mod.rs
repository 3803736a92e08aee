#[cfg(unix)]
mod folders;

use std::path::{Path, PathBuf};

use anyhow::Result;
use cranny_api::{
    Confirmation, LocalPath, Progress, Text,
    travel::{KeysLeft, Reply, Travel},
};
use cranny_device::{Charge, Leftover, Session, Slot, resolve};
use cranny_engine::{Departure, EarlierPickups, Hindrance, Stage};
use cranny_format::{DeviceId, enrolment::Role};
use futures::future::join_all;

use crate::{context::Context, describe, failure::Failure, passes, words};

/// How many spaces wait for their stores side by side. They take turns at the card's log, each with little patience.
const SPACES_AT_ONCE: usize = 8;

/// A space whose files are gone, and whose keys are to follow.
struct Emptied {
    removed: u64,
    unread: Option<usize>,
    #[cfg(unix)]
    _withdrawal: Option<cranny_mount::Withdrawal>,
    _departure: Option<Departure>,
}

pub async fn run(args: Travel, cx: &Context) -> Result<()> {
    let _declining = args.folders.is_empty().then(|| cx.device().decline_new_spaces());
    let (slots, leftovers) = choose(&args.folders, cx)?;
    let had_card = super::card::own::exists(cx)?;
    if args.revoked {
        cx.device().forget_abandoned_keys().await?;
    }
    // Whoever names only spaces that are in use asks about no others.
    let minds_all =
        args.folders.is_empty() || !leftovers.is_empty() || !slots.iter().all(Slot::is_in_use);
    let of_slots = slots.iter().map(|slot| slot.folder().to_owned());
    let folders = Vec::from_iter(of_slots.chain(leftovers));
    if folders.is_empty() {
        cx.reply(Reply::NothingToRemove);
        super::card::own::see_off(had_card, cx).await?;
        return check_keys_gone(&args, cx);
    }
    // Unsaved work or no way back, in any space, refuses the lot.
    let in_use = Vec::from_iter(slots.iter().filter(|slot| slot.is_in_use()));
    for group in in_use.chunks(SPACES_AT_ONCE) {
        let ready = join_all(group.iter().map(|slot| prepare(slot, &args, cx))).await;
        let ready = Result::<()>::from_iter(ready);
        ready.map_err(|error| still_here(error.into(), &folders))?;
    }
    #[cfg(unix)]
    if cx.device().home().has_directories() {
        let checked = folders::check_outside(&slots, &folders, &args, cx);
        checked.map_err(|error| still_here(error.into(), &folders))?;
    }
    for slot in slots.iter().filter(|slot| !slot.is_in_use()) {
        check_requests(slot, true, cx)?;
    }
    let all = folders.iter().cloned().map(Into::into).collect();
    let question = Confirmation::Travel { folders: all, is_unchecked: args.offline };
    cx.confirm(question).await.map_err(|error| still_here(error.into(), &folders))?;
    let (mut unclear, mut can_return, mut is_in_doubt) = (Vec::new(), false, false);
    let at_once = if args.offline { 1 } else { SPACES_AT_ONCE };
    for (number, group) in folders.chunks(at_once).enumerate() {
        let (start, end) = (number * at_once, number * at_once + group.len());
        let spaces = &slots[start.min(slots.len())..end.min(slots.len())];
        let (mut outcomes, mut failure) = (leave_all(spaces, &args, cx).await.into_iter(), None);
        for folder in group {
            let removed = async {
                let (removed, unread, earlier) =
                    outcomes.next().unwrap_or(Ok((0, None, EarlierPickups::Destroyed)))?;
                can_return |= earlier == EarlierPickups::Restorable;
                is_in_doubt |=
                    matches!(earlier, EarlierPickups::Unknown | EarlierPickups::Invited(_));
                #[cfg(unix)]
                if cx.device().home().has_directories() {
                    return folders::finish(folder, (removed, unread), &args, cx).await;
                }
                let (folder, left) = (folder.clone().into(), Vec::new());
                cx.reply(Reply::Removed { folder, removed, unread, left, is_gone: true });
                anyhow::Ok(true)
            };
            let is_clear = removed.await;
            unclear.extend((!matches!(is_clear, Ok(true))).then(|| folder.clone()));
            failure = failure.or(is_clear.err());
        }
        if let Some(error) = failure {
            return Err(still_here(error.into(), &[&unclear, &folders[end..]].concat()).into());
        }
    }
    let arrived = Vec::from_iter(cx.device().slots()?.iter().map(|slot| slot.folder().to_owned()));
    if args.folders.is_empty() && !arrived.is_empty() {
        let failure = Failure::error("another space has come meanwhile").hint("Run this again.");
        return Err(still_here(failure, &[unclear, arrived].concat()).into());
    }
    cx.reply(Reply::Travelled);
    #[cfg(unix)]
    if let Some(mount) = crate::latch::busy_mount(cx)? {
        let mount = words::path(&mount);
        let why = format!("`cranny run` keeps keys and titles in memory while {mount} is mounted");
        cx.reply(Reply::Overridden(Failure::error(why).hint("Unmount, or run `cranny lock`.").0));
    }
    super::card::own::see_off(had_card, cx).await?;
    if unclear.is_empty() {
        return match can_return {
            true if args.force => Ok(()),
            true => Err(keys_can_return().into()),
            false if minds_all || is_in_doubt => check_keys_gone(&args, cx),
            false => Ok(()),
        };
    }
    let failure = Failure::error("files are left that may hold the spaces' text");
    let hint = "Move what you need off this device, and run this again with --delete-unsynced. To keep a \
                folder, run `cranny forget FOLDER`.";
    Err(still_here(failure.hint(hint), &unclear).into())
}

/// Ends a journey. Options that let keys stay in the stores make a warning of that.
fn check_keys_gone(args: &Travel, cx: &Context) -> Result<()> {
    match check_abandoned(cx).and(super::card::own::check_ended(cx)) {
        Err(failure) if args.force || args.offline => cx.reply(Reply::Overridden(failure.0)),
        checked => checked?,
    }
    Ok(())
}

/// Fails while backups may open a space that this device has left. It has no way left to look.
pub fn check_abandoned(cx: &Context) -> Result<(), Failure> {
    let (mut ways, mut cures) = (Vec::new(), Vec::new());
    if cx.device().has_abandoned_keys()? {
        ways.push("open a space that it left without destroying its keys".to_owned());
        cures.push("an admin there revoke it");
    }
    let invites = Vec::from_iter(cx.device().unspent_invites()?.iter().map(ToString::to_string));
    if !invites.is_empty() {
        ways.push(format!("join by its invite {}", invites.join(" or ")));
        cures.push("that invite cancelled");
    }
    if ways.is_empty() {
        return Ok(());
    }
    Err(Failure::error(format!("older backups of this device may still {}", ways.join(", or ")))
        .hint(format!("Have {}, and run this again with --revoked.", cures.join(" and "))))
}

/// The spaces that are meant, and the folders that an earlier journey has left of others.
fn choose(typed: &[LocalPath], cx: &Context) -> Result<(Vec<Slot>, Vec<PathBuf>)> {
    let mut leftovers =
        Vec::from_iter(cx.device().leftovers()?.iter().map(|it| it.folder().to_owned()));
    leftovers.retain(|folder| cx.device().slot_of(folder).is_err());
    if typed.is_empty() {
        return Ok((cx.chosen_slots(typed)?, leftovers));
    }
    let (mut spaces, mut chosen) = (Vec::new(), Vec::new());
    for typed in typed {
        match resolve(&cx.path(typed))? {
            folder if chosen.contains(&folder) => {}
            folder if leftovers.contains(&folder) => chosen.push(folder),
            _ => spaces.push(typed.clone()),
        }
    }
    Ok((if spaces.is_empty() { Vec::new() } else { cx.chosen_slots(&spaces)? }, chosen))
}

/// Saves a space's work if it can, and fails if removing the space would lose any.
async fn prepare(slot: &Slot, args: &Travel, cx: &Context) -> Result<()> {
    let folder = || LocalPath::from(slot.folder());
    if args.offline {
        check_saved(slot, args, cx)?;
        if !args.force {
            #[cfg(unix)]
            super::mount::check_saved(slot, cx)?;
            return check_duties(slot, cx);
        }
        check_requests(slot, true, cx)?;
        if cx.device().charges(slot.id)?.contains(&Charge::Signpost) {
            cx.reply(Reply::SignpostOwed(folder()));
        }
        return Ok(());
    }
    let session = cx.open(slot).await.map_err(suggest_offline)?;
    let files = passes::pass(cx, &session).await.map_err(suggest_offline)?;
    passes::check_saved(&session.with_unsaved(files))?;
    check_requests(slot, args.force, cx)?;
    if !args.force {
        check_can_leave(cx, &session).await?;
    } else if session.space.hindrance_to_leaving().await? == Some(Hindrance::Revocation) {
        let roster = session.space.devices();
        for it in session.space.status().revocations.iter().filter(|it| it.stage < Stage::Done) {
            let who = describe::name_in(&roster, it.device);
            cx.reply(Reply::RevocationUnfinished { folder: folder(), who });
        }
    }
    check_other_entries(&session, args.force, cx).await?;
    if args.force && session.signpost_owed()?.is_some() {
        cx.reply(Reply::SignpostOwed(folder()));
    }
    if let unread @ 1.. = session.space.unread_changes()? {
        cx.reply(Reply::Unread { folder: folder(), changes: unread });
    }
    Ok(session.space.secure_own_log().await?)
}

/// Refuses to promise that backups open nothing while an earlier entry of this device may have keys.
async fn check_other_entries(session: &Session, force: bool, cx: &Context) -> Result<()> {
    let Some((why, cure)) = other_entries(session, cx).await? else { return Ok(()) };
    if force {
        cx.reply(Reply::Overridden(Failure::error(why).hint(format!("{cure}.")).0));
        return Ok(());
    }
    Err(Failure::error(why)
        .hint(format!("Nothing was removed. {cure}, and --force goes ahead."))
        .into())
}

/// Why an earlier entry of this device may let its backups open a space, and what ends that.
pub async fn other_entries(
    session: &Session,
    cx: &Context,
) -> Result<Option<(String, String)>, Failure> {
    let list = |ids: &[DeviceId]| Vec::from_iter(ids.iter().map(DeviceId::to_string)).join(" ");
    let folder = words::path(session.root());
    let entries = cx.retry(|| session.earlier_entries()).await?;
    let mut namesakes = cx.retry(|| session.space.namesakes_with_keys()).await?;
    namesakes.retain(|it| !entries.contains(it));
    // Only its user knows whether that is another computer.
    if !namesakes.is_empty() {
        let ids = namesakes.iter().map(DeviceId::to_string).collect();
        cx.reply(Reply::Namesakes { folder: session.root().into(), ids });
    }
    let ids = list(&entries);
    let why = format!("older backups of this device may still open {folder}, by an earlier entry");
    Ok((!entries.is_empty()).then(|| (why, format!("`cranny revoke {ids}` on an admin ends that"))))
}

/// Fails if a space has work that was never saved, unless the user gives that up. It needs no store.
fn check_saved(slot: &Slot, args: &Travel, cx: &Context) -> Result<()> {
    #[cfg(unix)]
    if cx.device().home().has_directories() {
        return folders::check_saved(slot.folder(), args);
    }
    // What a closed space has queued was never called saved, so its user still has it.
    let session = cx.device().open_session(slot.id).filter(|_| !args.force);
    Ok(session.map_or(Ok(()), |it| passes::check_saved(&it.with_unsaved(it.folder.status())))?)
}

fn suggest_offline(failure: Failure) -> Failure {
    failure.and_hint("If no store can be reached, add --offline.".to_owned())
}

/// Removes spaces' files, and then their keys. Returns for each how many files that was, how many of its
/// changes nobody has read, and what has become of the keys.
async fn leave_all(
    slots: &[Slot],
    args: &Travel,
    cx: &Context,
) -> Vec<Result<(u64, Option<usize>, EarlierPickups)>> {
    // A space that leaves reads and writes those that are in use, so none of them may be about to close.
    let emptied = join_all(slots.iter().map(|slot| empty(slot, args, cx))).await;
    let leave = async |(slot, emptied): (&Slot, Result<Option<Emptied>>)| {
        let Some(emptied) = emptied? else { return Ok((0, None, EarlierPickups::Destroyed)) };
        let leaving = cx.retry(|| cx.device().leave(slot.id));
        let left = cx.showing(|| Progress::DestroyingKeys, leaving).await;
        let earlier = left.map_err(suggest_offline)?;
        warn_of(earlier, cx);
        Ok((emptied.removed, emptied.unread, earlier))
    };
    join_all(Vec::from_iter(slots.iter().zip(emptied).map(leave))).await
}

/// Removes a space's files if it is syncing. With no store it drops the space too, and gives `None`.
async fn empty(slot: &Slot, args: &Travel, cx: &Context) -> Result<Option<Emptied>> {
    if slot.is_in_use() && !args.force {
        check_duties(slot, cx)?;
    }
    if args.offline {
        // The question may have stood for long.
        slot.is_in_use().then(|| check_saved(slot, args, cx)).transpose()?;
        return Ok(abandon(slot, args.force, cx).await.map(|()| None)?);
    }
    let session = cx.device().open_session(slot.id);
    let unread = session.map(|it| it.space.unread_changes()).transpose()?;
    let session = if slot.is_in_use() { Some(cx.open(slot).await?) } else { None };
    #[cfg(unix)]
    let _withdrawal = match session {
        Some(_) => super::mount::withdraw(slot, false, cx).await?,
        None => None,
    };
    let _departure = match &session {
        Some(session) => Some(depart(session, args.force, cx).await?),
        None => None,
    };
    Ok(Some(Emptied {
        removed: clear(slot, session, cx).await?,
        unread,
        #[cfg(unix)]
        _withdrawal,
        _departure,
    }))
}

/// Removes the files of an open space's directory, and remembers that directory until it is gone.
#[cfg_attr(target_family = "wasm", expect(unused_variables))]
async fn clear(slot: &Slot, session: Option<Session>, cx: &Context) -> Result<u64, Failure> {
    #[cfg(unix)]
    if cx.device().home().has_directories() {
        let shut = || cx.device().begin_journey(slot);
        let Some(session) = session else { return Ok(shut().map(|()| 0)?) };
        let clearing = cx.retry(|| session.folder.clear_for_travel(shut));
        return cx.showing(|| Progress::CheckingFilesAreStored, clearing).await;
    }
    Ok(0)
}

/// Drops a space with no store. It goes before its files, or it would take them for deleted.
#[cfg_attr(target_family = "wasm", expect(unused_variables))]
async fn abandon(slot: &Slot, force: bool, cx: &Context) -> Result<(), Failure> {
    #[cfg(unix)]
    let _withdrawal = match slot.is_in_use() && !force {
        true => super::mount::withdraw(slot, true, cx).await?,
        false => None,
    };
    if slot.anchor().is_some() {
        cx.reply(Reply::Abandoned(slot.folder().into()));
    }
    clear(slot, None, cx).await?;
    Ok(cx.device().abandon(slot.id).await?)
}

/// What an earlier journey has left at a folder.
pub fn leftover_at(root: &Path, cx: &Context) -> Result<Option<Leftover>> {
    Ok(cx.device().leftovers()?.into_iter().find(|it| it.folder() == root))
}

/// Says so if a backup of this device may still open a space that it has left.
pub fn warn_of(earlier: EarlierPickups, cx: &Context) {
    cx.reply(Reply::KeysLeft(match earlier {
        EarlierPickups::Destroyed => return,
        EarlierPickups::Invited(id) => {
            let why = format!("backups of this device hold the invite {id}, which is not spent");
            let cure = format!("Ask the inviter to run `cranny invite FOLDER --cancel {id}`.");
            return cx.reply(Reply::Overridden(Failure::error(why).hint(cure).0));
        }
        EarlierPickups::Unrecorded => KeysLeft::Unrecorded,
        EarlierPickups::Restorable => KeysLeft::Restorable,
        EarlierPickups::LeftToRevoker => KeysLeft::LeftToRevoker,
        EarlierPickups::Unknown => KeysLeft::Unknown,
    }));
}

/// The failure of a command that has done all that a device can.
pub fn keys_can_return() -> Failure {
    Failure::error("this device's deleted keys can be brought back from the stores")
        .hint("The rest is done. Empty the stores' trash, or replace their credential and cancel the old one.")
}

/// Nobody may cross a border thinking that a space is gone when it is not.
fn still_here(failure: Failure, folders: &[PathBuf]) -> Failure {
    let folders: Vec<_> = folders.iter().map(|folder| words::path(folder)).collect();
    failure.and_hint(format!("STILL ON THIS DEVICE: {}.", folders.join(", ")))
}

/// Refuses to leave a space that needs this device. It asks no store, and is repeated after a question, which
/// may have stood for long.
pub fn check_duties(slot: &Slot, cx: &Context) -> Result<()> {
    check_requests(slot, false, cx)?;
    let charge = cx.device().charges(slot.id)?.into_iter().next();
    charge.map_or(Ok(()), |charge| Err(charged_with(charge, slot.folder()).into()))
}

/// Refuses to drop a request or a blob that only this device has, or else says that it is dropped.
pub fn check_requests(slot: &Slot, force: bool, cx: &Context) -> Result<()> {
    let folder = words::path(slot.folder());
    if slot.is_in_use() && cx.device().has_deposits(slot)? {
        let failure = Failure::unfinished(format!(
            "an unfinished move may have left the ONLY COPY of some files of {folder} on this device"
        ));
        if !force {
            return Err(failure
                .hint("Run `cranny sync` first, or add --force to lose those.")
                .into());
        }
        cx.reply(Reply::Overridden(failure.hint("`cranny check` on another device tells.").0));
    }
    if let Some(session) = cx.device().open_session(slot.id) {
        session.forget_finished_requests()?;
    }
    for request in cx.device().all_requests()?.iter().filter(|it| it.slots.contains(&slot.id)) {
        let name = Text::of(&request.label);
        if !force {
            let failure =
                Failure::unfinished(format!("the revocation of {name} in {folder} is not done"));
            return Err(failure
                .hint("Run `cranny sync` first, or add --force to drop that.")
                .into());
        }
        cx.reply(Reply::RevocationDropped { folder: slot.folder().into(), who: name });
    }
    for errand in cx.device().errands(slot.id)? {
        let what = super::errands::describe_errand(errand);
        if !force {
            return Err(Failure::unfinished(format!("{what} in {folder} is not saved"))
                .hint("Run `cranny sync` first, or add --force to drop that.")
                .into());
        }
        cx.reply(Reply::ErrandDropped(slot.folder().into(), what));
    }
    Ok(())
}

/// Tells the other devices that this one leaves, and refuses if the last that it counted on does too.
pub async fn depart(session: &Session, force: bool, cx: &Context) -> Result<Departure, Failure> {
    let departure = cx.retry(|| session.space.announce_departure()).await?;
    let is_counted_on = !departure.is_announced && session.space.status().role == Role::Admin;
    if force || !is_counted_on && cx.retry(|| session.space.has_way_back()).await? {
        return Ok(departure);
    }
    let _ = cx.within(departure.withdraw()).await;
    let folder = words::path(session.root());
    if is_counted_on {
        return Err(Failure::unfinished(format!(
            "the stores of {folder} take no word that this admin leaves, so the last other one could leave with it"
        ))
        .hint("Make room there, or add --force if another admin stays or you have the kit."));
    }
    Err(Failure::error(format!(
        "the device that could let this one back into {folder} is leaving too"
    ))
    .hint("Let one of them stay, or add --force if you have the kit."))
}

/// Refuses to strand a revocation or the recovery kit, or to leave with no way back.
pub async fn check_can_leave(cx: &Context, session: &Session) -> Result<()> {
    let folder = words::path(session.root());
    let mut hindrance = cx.retry(|| session.space.hindrance_to_leaving()).await?;
    // A running device may not have heard yet that a new admin has entered.
    if hindrance == Some(Hindrance::NoWayBack) && session.space.refresh().await.is_ok() {
        hindrance = cx.retry(|| session.space.hindrance_to_leaving()).await?;
    }
    let failure = match hindrance {
        // The other admins may leave too, each counting on another to print it.
        None if session.signpost_owed()?.is_some() => charged_with(Charge::Signpost, session.root()),
        None => return Ok(()),
        Some(Hindrance::Revocation) => charged_with(Charge::Revocation, session.root()),
        Some(Hindrance::Lender) => charged_with(Charge::Vault, session.root()),
        Some(Hindrance::StoreOut) => Failure::unfinished(format!(
            "a store that keeps this device's keys to {folder} does not answer, so they cannot be destroyed"
        ))
        .hint("Nothing was removed. Try again, or add --offline and have this device revoked. If that store is gone for good, an admin can say so with `cranny store destroyed`."),
        Some(Hindrance::StoreBlank) => Failure::unfinished(format!(
            "a store that keeps this device's keys to {folder} was found empty, as if its disk were not mounted, so they cannot be destroyed"
        ))
        .hint("Nothing was removed. Mount it and sync an admin's device, or add --offline and have this device revoked. If that store was wiped, an admin can say so with `cranny store restored`."),
        Some(Hindrance::NoWayBack) => charged_with(Charge::LastAdmin, session.root()),
    };
    Err(failure.into())
}

fn charged_with(charge: Charge, root: &Path) -> Failure {
    let folder = words::path(root);
    match charge {
        Charge::Revocation => {
            Failure::unfinished(format!("a revocation in {folder} is not done, and may need this device"))
                .hint("Nothing was removed. `cranny status` says what it waits for, and --force goes ahead.")
        }
        Charge::LastAdmin => Failure::error(format!(
            "no other device could let this one back into {folder} in its present role"
        ))
        .hint("Nothing was removed. Pair a device that stays behind, sync one whose `travel` was stopped, or add --force if you have the kit."),
        Charge::Unknown => Failure::error(format!(
            "this release has never synced {folder}, so it cannot tell whether that needs this device"
        ))
        .hint("Nothing was removed. Connect and sync, or add --force if this is no admin or you have the kit."),
        Charge::Signpost => {
            Failure::error(format!("the recovery kit of {folder} needs a new signpost, which only an admin can print"))
                .hint("Nothing was removed. Run `cranny signpost FOLDER`, and keep that with the kit. If you have one, --force goes ahead.")
        }
        Charge::Vault => Failure::error(format!("this device lends the older files of {folder}"))
            .hint("Nothing was removed. Run `cranny lender off` first, or add --force if you have the kit."),
    }
}
