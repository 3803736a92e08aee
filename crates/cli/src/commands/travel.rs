use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::Result;
use cranny_device::{Session, Slot};
use cranny_engine::{EarlierPickups, Hindrance, Stage};
use cranny_folder::Cleared;
use serde_json::json;

use crate::{context::Context, failure::Failure, report::Report, words};

/// Before a border: remove spaces' files, names and keys from this device
///
/// It first saves what is queued and checks that every local file is safely stored, and it removes
/// nothing that is not. It succeeds only if nothing is left in the folders. Afterwards, `cranny pair`
/// or an invite from another device lets this one back in. The device is not revoked: if it is taken
/// all the same, revoke it as usual.
#[derive(clap::Args)]
pub struct Args {
    /// The spaces to remove [default: all of them]
    #[arg(value_name = "FOLDER")]
    folders: Vec<PathBuf>,
    /// Go ahead even if only the recovery kit could let this device back in, or a revocation needs it
    #[arg(long)]
    force: bool,
    /// Also delete what never synced, such as editors' swap and backup files. It is nowhere else
    #[arg(long)]
    delete_unsynced: bool,
    /// Use no connection. Stored copies go unchecked, and this device's keys stay in the stores
    /// until you revoke it from another
    #[arg(long)]
    offline: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let slots = cx.chosen_slots(&args.folders)?;
    if slots.is_empty() {
        cx.explain("This device has no spaces, so there is nothing to remove.");
        return Ok(());
    }
    // Unsaved work or no way back, in any space, refuses the lot.
    for slot in slots.iter().filter(|slot| slot.is_in_use()) {
        let ready = prepare(slot, &args, cx).await;
        ready.map_err(|error| still_here(error.into(), &slots))?;
    }
    // A space that this device is not in cannot save what its folder holds.
    let is_outside = |slot: &&Slot| slot.is_joining() || slot.anchor().is_none();
    for slot in
        slots.iter().filter(is_outside).filter(|it| args.delete_unsynced && it.folder().is_dir())
    {
        check_saved(slot, &args).map_err(|error| still_here(error.into(), &slots))?;
    }
    for slot in slots.iter().filter(|slot| !slot.is_in_use()) {
        check_requests(slot, true, cx)?;
    }
    let list: String =
        slots.iter().map(|slot| format!("  {}\n", words::path(slot.folder()))).collect();
    let doubt = match args.offline {
        true => {
            "Nothing has checked that the stores still hold the files, or that you can get back in.\n"
        }
        false => "",
    };
    let question =
        format!("This removes from this device, and from no other:\n{list}{doubt}Go ahead?");
    cx.confirm(&question).await.map_err(|error| still_here(error.into(), &slots))?;
    let mut unclear = Vec::new();
    for (index, slot) in slots.iter().enumerate() {
        let removed = async {
            let cleared =
                if args.offline { abandon(slot, cx).await } else { leave(slot, cx).await };
            finish(slot.folder(), cleared?, &args, cx).await
        };
        match removed.await {
            Ok(is_clear) => unclear.extend((!is_clear).then(|| slot.clone())),
            Err(error) => {
                return Err(still_here(error.into(), &[&unclear, &slots[index..]].concat()).into());
            }
        }
    }
    cx.explain(
        "Deleted files can often be read back from a disk that is not encrypted.\n\
         To come back, run `cranny pair` on another of your devices, or ask an admin for an invite.",
    );
    if unclear.is_empty() {
        return Ok(());
    }
    let failure = Failure::error("files that never synced are left, and may hold the same text");
    let hint = "Move what you need off this device, and delete those folders yourself.";
    Err(still_here(failure.hint(hint), &unclear).into())
}

/// Saves a space's work if it can, and fails if removing the space would lose any.
async fn prepare(slot: &Slot, args: &Args, cx: &Context) -> Result<()> {
    let folder = words::path(slot.folder());
    if args.offline {
        check_saved(slot, args)?;
        return check_requests(slot, args.force, cx);
    }
    let session = cx.open(slot).await.map_err(suggest_offline)?;
    let files = super::sync::pass(cx, &session).await.map_err(suggest_offline)?;
    Report::of_open(&session, files, None).unfinished()?;
    check_requests(slot, args.force, cx)?;
    if !args.force {
        check_can_leave(cx, &session).await?;
    } else if session.space.hindrance_to_leaving().await? == Some(Hindrance::Revocation) {
        let roster = session.space.devices();
        for it in session.space.status().revocations.iter().filter(|it| it.stage < Stage::Done) {
            let name = words::device_in(&roster, it.device);
            cx.warn(format!("Revoking {name} in {folder} is NOT DONE. Have an admin revoke it."));
        }
    }
    Ok(session.space.secure_own_log().await?)
}

/// Fails if a folder has work that was never saved, unless the user gives that up. It needs no store.
fn check_saved(slot: &Slot, args: &Args) -> Result<()> {
    let unsaved = cranny_folder::count_unsaved(slot.folder())?;
    if unsaved == 0 || args.force && args.delete_unsynced {
        return Ok(());
    }
    let (folder, changes) = (words::path(slot.folder()), words::count(unsaved, "change"));
    Err(Failure::unfinished(format!("{folder} has {changes} that no store has"))
        .hint("Connect and sync, or move those files off this device. To lose them, add --force --delete-unsynced.")
        .into())
}

fn suggest_offline(failure: Failure) -> Failure {
    failure.and_hint("If no store can be reached, add --offline.".to_owned())
}

/// Removes a space's files if it is syncing, and then its keys.
async fn leave(slot: &Slot, cx: &Context) -> Result<Cleared, Failure> {
    let mut cleared = Cleared::default();
    if slot.is_in_use() {
        let session = cx.open(slot).await?;
        let clearing = cx.retry(|| session.folder.clear_for_travel());
        let checking = || "Checking that every file is stored".to_owned();
        cleared = cx.showing(checking, clearing).await?;
    }
    let leaving = cx.retry(|| cx.device().leave(slot.id));
    warn_of(cx.showing(|| "Destroying this device's keys".to_owned(), leaving).await?, cx);
    Ok(cleared)
}

/// The same with no store. The space goes first, or it would take the removals for deletions.
async fn abandon(slot: &Slot, cx: &Context) -> Result<Cleared, Failure> {
    cx.device().abandon(slot.id).await?;
    if slot.anchor().is_some() {
        cx.warn(format!(
            "What is read back from this disk can open {} until you REVOKE this device from another.",
            words::path(slot.folder())
        ));
    }
    Ok(if slot.is_in_use() {
        cranny_folder::clear_unchecked(slot.folder())?
    } else {
        Cleared::default()
    })
}

/// Deals with what never synced, reports on a folder, and says whether it is clear.
async fn finish(root: &Path, cleared: Cleared, args: &Args, cx: &Context) -> Result<bool> {
    let (Cleared { removed, mut left }, folder) = (cleared, words::path(root));
    if left.is_empty() {
        let names = root.read_dir().into_iter().flatten().flatten().map(|it| it.file_name());
        left.extend(names.map(|name| name.to_string_lossy().into_owned()));
    }
    let list: String = left.iter().map(|path| format!("  {}\n", words::safe(path))).collect();
    let question =
        format!("These are left in {folder}, and may be nowhere else:\n{list}Delete them?");
    if !left.is_empty() && (args.delete_unsynced || cx.is_told_yes(&question).await?) {
        match empty(root) {
            Ok(()) => left.clear(),
            Err(error) => cx.warn(format!("Cannot empty {folder}: {error}.")),
        }
    }
    // The folder's own name says what the space is. It stays if it holds anything or is a mount.
    let is_gone = fs::remove_dir(root).is_ok() || !root.exists();
    cx.say(
        json!({"folder": root.to_string_lossy(), "removed": removed, "left": left, "folder_removed": is_gone}),
        format!("Removed from {folder}: {}, its names and its keys.", words::count(removed, "file")),
    );
    for path in &left {
        cx.explain(format!("  STILL HERE: {}", words::safe(path)));
    }
    let is_clear = is_gone || root.read_dir().is_ok_and(|mut entries| entries.next().is_none());
    if is_clear && !is_gone {
        cx.warn(format!("  STILL HERE: the empty folder {folder}."));
    }
    Ok(is_clear)
}

/// Removes all that a directory holds, following no link.
fn empty(dir: &Path) -> io::Result<()> {
    dir.read_dir()?.try_for_each(|entry| {
        let entry = entry?;
        let remove = if entry.file_type()?.is_dir() { fs::remove_dir_all } else { fs::remove_file };
        remove(entry.path())
    })
}

/// Says so if a backup of this device may still open a space that it has left.
pub fn warn_of(earlier: EarlierPickups, cx: &Context) {
    match earlier {
        EarlierPickups::Destroyed => {}
        EarlierPickups::LeftToRevoker => cx.warn(
            "  This device is being revoked. Older backups of it may open the space until that revocation says `cut off`.",
        ),
        EarlierPickups::Unknown => cx.warn(
            "  This device's keys were gone already, so older backups of it may still open the space. Revoke it from another device.",
        ),
    }
}

/// Nobody may cross a border thinking that a space is gone when it is not.
fn still_here(failure: Failure, slots: &[Slot]) -> Failure {
    let folders: Vec<_> = slots.iter().map(|slot| words::path(slot.folder())).collect();
    failure.and_hint(format!("STILL ON THIS DEVICE: {}.", folders.join(", ")))
}

/// Refuses to drop a revocation that only this device knows of, or else says that it is dropped.
pub fn check_requests(slot: &Slot, force: bool, cx: &Context) -> Result<()> {
    let folder = words::path(slot.folder());
    if let Some(session) = cx.device().open_session(slot.id) {
        session.forget_finished_requests()?;
    }
    for request in cx.device().all_requests()?.iter().filter(|it| it.slots.contains(&slot.id)) {
        let name = words::safe(&request.label);
        if !force {
            let failure =
                Failure::unfinished(format!("the revocation of {name} in {folder} is not done"));
            return Err(failure
                .hint("Run `cranny sync` first, or add --force to drop that.")
                .into());
        }
        cx.warn(format!("{name} is NOT REVOKED in {folder}. Have an admin revoke it."));
    }
    Ok(())
}

/// Refuses to strand a revocation, or to leave with no way back.
pub async fn check_can_leave(cx: &Context, session: &Session) -> Result<()> {
    let folder = words::path(session.root());
    let failure = match cx.retry(|| session.space.hindrance_to_leaving()).await? {
        None => return Ok(()),
        Some(Hindrance::Revocation) => {
            Failure::unfinished(format!("a revocation in {folder} is not done, and may need this device"))
                .hint("Nothing was removed. `cranny status` says what it waits for, and --force goes ahead.")
        }
        Some(Hindrance::Lender) => Failure::error(format!("this device lends the older files of {folder}"))
            .hint("Nothing was removed. Run `cranny lender off` first, or add --force if you have the kit."),
        Some(Hindrance::StoreOut) => Failure::unfinished(format!(
            "a store that keeps this device's keys to {folder} does not answer, so they cannot be destroyed"
        ))
        .hint("Nothing was removed. Try again, or add --offline and have this device revoked."),
        Some(Hindrance::NoWayBack) => Failure::error(format!(
            "no other device could let this one back into {folder} in its present role"
        ))
        .hint("Nothing was removed. Pair a device that stays behind, or add --force if you have the kit."),
    };
    Err(failure.into())
}
