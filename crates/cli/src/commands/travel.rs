use std::{fs, path::PathBuf};

use anyhow::Result;
use cranny_device::{Session, Slot};
use cranny_engine::{EarlierPickups, Hindrance};
use cranny_folder::Cleared;
use serde_json::json;

use crate::{context::Context, failure::Failure, report::Report, words};

/// Before a border: remove spaces' files, names and keys from this device
///
/// It first saves what is queued and checks that every local file is safely stored, and it removes
/// nothing that is not. Afterwards, `cranny pair` or an invite from another device lets this one
/// back in. The device is not revoked: if it is taken all the same, revoke it as usual.
#[derive(clap::Args)]
pub struct Args {
    /// The spaces to remove [default: all of them]
    #[arg(value_name = "FOLDER")]
    folders: Vec<PathBuf>,
    /// Go ahead even if only the recovery kit could let this device back in
    #[arg(long)]
    force: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let slots = cx.chosen_slots(&args.folders)?;
    if slots.is_empty() {
        cx.explain("This device has no spaces, so there is nothing to remove.");
        return Ok(());
    }
    // Unsaved work or no way back, in any space, refuses the lot.
    for slot in slots.iter().filter(|slot| slot.is_in_use()) {
        let session = cx.open(slot).await.map_err(|failure| still_here(failure, &slots))?;
        let saved = super::sync::pass(cx, &session).await;
        let saved = saved.and_then(|files| Report::of_open(&session, files, None).unfinished());
        saved.map_err(|failure| still_here(failure, &slots))?;
        check_can_leave(cx, &session, args.force).await?;
    }
    let list: String =
        slots.iter().map(|slot| format!("  {}\n", words::path(slot.folder()))).collect();
    cx.confirm(&format!("This removes from this device, and from no other:\n{list}Go ahead?"))
        .await?;
    for (index, slot) in slots.iter().enumerate() {
        remove(slot, cx).await.map_err(|failure| still_here(failure, &slots[index..]))?;
    }
    cx.explain(
        "Deleted files can often be read back from a disk that is not encrypted.\n\
         To come back, run `cranny pair` on another of your devices, or ask an admin for an invite.",
    );
    Ok(())
}

/// Removes a space's files if it is syncing, and then its keys.
async fn remove(slot: &Slot, cx: &Context) -> Result<(), Failure> {
    let folder = words::path(slot.folder());
    let mut cleared = None;
    if slot.is_in_use() {
        let session = cx.open(slot).await?;
        let clearing = cx.retry(|| session.folder.clear_for_travel());
        let checking = || "Checking that every file is stored".to_owned();
        cleared = Some(cx.showing(checking, clearing).await?);
    }
    let leaving = cx.retry(|| cx.device().leave(slot.id));
    let earlier = cx.showing(|| "Destroying this device's keys".to_owned(), leaving).await?;
    // The folder's own name says what the space is. It stays if it holds anything or is a mount.
    let is_gone = fs::remove_dir(slot.folder()).is_ok() || !slot.folder().exists();
    let Cleared { removed, left } = cleared.unwrap_or_default();
    cx.say(
        json!({"folder": slot.folder().to_string_lossy(), "removed": removed, "left": left, "folder_removed": is_gone}),
        format!("Removed {folder}: {}, its names and its keys.", words::count(removed, "file")),
    );
    for path in &left {
        cx.explain(format!("  STILL HERE, because it never synced: {}", words::safe(path)));
    }
    if !is_gone && left.is_empty() {
        cx.warn(format!("  STILL HERE: the folder {folder}, and whatever is in it."));
    }
    warn_of(earlier, cx);
    Ok(())
}

/// Says so if a backup of this device may still open a space that it has left.
pub fn warn_of(earlier: EarlierPickups, cx: &Context) {
    if earlier == EarlierPickups::LeftToRevoker {
        cx.warn(
            "  This device is being revoked. Older backups of it may open the space until that revocation says `cut off`.",
        );
    }
}

/// Nobody may cross a border thinking that a space is gone when it is not.
fn still_here(failure: Failure, slots: &[Slot]) -> Failure {
    let folders: Vec<_> = slots.iter().map(|slot| words::path(slot.folder())).collect();
    failure.and_hint(format!("STILL ON THIS DEVICE: {}.", folders.join(", ")))
}

/// Refuses to strand a revocation, or to leave with no way back.
pub async fn check_can_leave(cx: &Context, session: &Session, has_kit: bool) -> Result<()> {
    let folder = words::path(session.root());
    let remembered =
        cx.device().requests()?.iter().any(|request| request.slots.contains(&session.slot));
    let hindrance = session.space.hindrance_to_leaving().await?;
    if remembered || hindrance == Some(Hindrance::Revocation) {
        let failure = Failure::unfinished(format!(
            "a revocation in {folder} is not done, and may need this device"
        ));
        return Err(failure
            .hint("Nothing was removed. `cranny status` says what it waits for.")
            .into());
    }
    if has_kit || hindrance.is_none() {
        return Ok(session.space.secure_own_log().await?);
    }
    let failure = Failure::error(format!(
        "no other device could let this one back into {folder} in its present role"
    ));
    Err(failure.hint("Nothing was removed. Pair a device that stays behind, or add --force if you have the kit.").into())
}
