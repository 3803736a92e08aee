//! What a journey does to directories.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::Result;
use cranny_api::{
    Confirmation, LocalPath, Text,
    travel::{Obstacle, Reply, Travel},
};
use cranny_device::{Leftover, Slot};
use cranny_folder::{Cleared, Folder};

use super::leftover_at;
use crate::{context::Context, describe, failure::Failure, words};

/// Fails if clearing the folders that do not sync could lose work, or miss a drive.
pub fn check_outside(
    slots: &[Slot],
    folders: &[PathBuf],
    args: &Travel,
    cx: &Context,
) -> Result<()> {
    // A space that this device is not in cannot save what its folder holds.
    let is_outside = |slot: &&Slot| slot.is_joining() || slot.anchor().is_none();
    let outside = slots.iter().filter(is_outside).map(Slot::folder).filter(|it| it.is_dir());
    // Nor can a folder that its space has moved out of.
    let former = cx.device().leftovers()?;
    let former = former.iter().filter(|it| !it.was_synced && !it.is_absent && !it.is_taken_over());
    let former = former.map(Leftover::folder).filter(|it| Folder::owner_of(it).is_some());
    let former = former.filter(|it| folders.iter().any(|chosen| chosen == it));
    for folder in outside.chain(former).filter(|_| args.delete_unsynced) {
        check_saved(folder, args)?;
    }
    for slot in slots.iter().filter(is_outside) {
        check_unverified(slot.folder(), args)?;
    }
    slots.iter().filter(|slot| !slot.is_in_use()).try_for_each(|slot| check_present(slot, cx))
}

/// Fails if a folder has work that was never saved, unless the user gives that up. It needs no store.
pub fn check_saved(root: &Path, args: &Travel) -> Result<()> {
    let unsaved = cranny_folder::count_unsaved(root)?;
    if unsaved == Some(0) || args.force && args.delete_unsynced {
        return Ok(());
    }
    let folder = words::path(root);
    let Some(unsaved) = unsaved else {
        let why = "its disk does not record every write";
        return Err(Failure::unfinished(format!("{folder} may have changes that no store has: {why}"))
            .hint("Connect and travel without --offline, or move the files off this device. To delete them unchecked, add --force --delete-unsynced.")
            .into());
    };
    let changes = words::count(unsaved, "change");
    Err(Failure::unfinished(format!("{folder} has {changes} that no store has"))
        .hint("Connect and sync, or move those files off this device. To lose them, add --force --delete-unsynced.")
        .into())
}

/// Refuses to delete what an earlier entry had synced. A store that shut this device out may have lost that.
fn check_unverified(root: &Path, args: &Travel) -> Result<(), Failure> {
    // Its marker is one.
    let has_files =
        Folder::owner_of(root).is_some() && root.read_dir().is_ok_and(|it| it.count() > 1);
    if !has_files || !args.delete_unsynced || args.force || args.offline {
        return Ok(());
    }
    let folder = words::path(root);
    Err(Failure::error(format!(
        "this device is not in {folder}, so it cannot check that those files are stored"
    ))
    .hint("Nothing was removed. Have it let in first, or add --force to delete them unchecked."))
}

/// Fails if the folder of a space that is not in use may be on a drive that is not mounted.
fn check_present(slot: &Slot, cx: &Context) -> Result<()> {
    // A folder has its marker at least, once its device has been let in.
    let is_there =
        slot.folder().read_dir().is_ok_and(|mut it| slot.is_joining() || it.next().is_some());
    if is_there || leftover_at(slot.folder(), cx)?.is_some() {
        return Ok(());
    }
    let folder = words::path(slot.folder());
    Err(Failure::error(format!("{folder} is missing or empty, so its drive may not be mounted"))
        .hint(
            "Nothing was removed. Mount it, or run `cranny forget FOLDER` if it is gone for good.",
        )
        .into())
}

/// Why a folder cannot be cleared now, and what to do about that.
fn obstacle(leftover: &Leftover, cx: &Context) -> Result<Option<Obstacle>> {
    let slots = cx.device().slots()?;
    let inner = slots.iter().find(|slot| slot.folder().starts_with(leftover.folder()));
    Ok(if leftover.is_absent {
        Some(Obstacle::WasAway)
    } else if let Some(place) = leftover.missing_drive() {
        Some(Obstacle::NotMounted(place.into()))
    } else if leftover.is_taken_over() {
        Some(Obstacle::AnotherHome)
    } else {
        inner.map(|it| Obstacle::HoldsSpace(it.folder().into()))
    })
}

/// Removes what is left of a folder whose space has gone, reports on it, and says whether it is clear.
pub async fn finish(
    root: &Path,
    (removed, unread): (u64, Option<usize>),
    args: &Travel,
    cx: &Context,
) -> Result<bool> {
    let leftover = leftover_at(root, cx)?
        .ok_or_else(|| Failure::error("a space has moved into that folder"))?;
    if let Some(why) = obstacle(&leftover, cx)? {
        cx.reply(Reply::NotCleared(root.into(), why));
        return Ok(false);
    }
    let Cleared { removed: more, mut left } = match leftover.was_synced {
        true => cranny_folder::clear_unchecked(root)?,
        false => Cleared::default(),
    };
    let (removed, folder) = (removed + more, || LocalPath::from(root));
    if left.is_empty() {
        let names = root.read_dir().into_iter().flatten().flatten().map(|it| it.file_name());
        left.extend(names.map(|name| name.to_string_lossy().into_owned()));
    }
    let question = Confirmation::DeleteUnsynced { folder: folder(), left: describe::texts(&left) };
    // Its user may have gone on working there since the files were checked.
    let has_later_files = leftover.has_later_files();
    let is_given_up = args.delete_unsynced && (args.force || !has_later_files);
    let is_as_shown = || has_later_files || !leftover.has_later_files();
    if args.delete_unsynced && !is_given_up {
        cx.reply(Reply::HasLaterFiles(folder()));
    }
    if !left.is_empty() && (is_given_up || cx.is_told_yes(question).await? && is_as_shown()) {
        match cranny_folder::remove_contents(root) {
            Ok(()) => left.clear(),
            Err(error) => {
                left.retain(|name| root.join(name).symlink_metadata().is_ok());
                cx.reply(Reply::NotEmptied { folder: folder(), why: Text::of(error) });
            }
        }
    }
    // The folder's own name says what the space is. It stays if it holds anything or is a mount.
    let is_gone = fs::remove_dir(root).is_ok() || !root.exists();
    cranny_folder::flush_removals(root)?;
    cx.reply(Reply::Removed {
        folder: folder(),
        removed,
        unread,
        left: describe::texts(left),
        is_gone,
    });
    let is_clear = is_gone || root.read_dir().is_ok_and(|mut entries| entries.next().is_none());
    if is_clear && !is_gone {
        cx.reply(Reply::EmptyFolderStays(folder()));
    }
    if is_clear {
        cx.device().drop_leftover(root)?;
    }
    Ok(is_clear)
}
