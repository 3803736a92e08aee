use cranny_api::travel::{KeysLeft, Obstacle, Reply};
use serde_json::json;

use super::Printer;
use crate::words;

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::NothingToRemove => out.explain("This device has no spaces, so there is nothing to remove."),
        Reply::Removed { folder, removed, unread, left, is_gone } => {
            out.say(
                json!({"folder": folder.to_string_lossy(), "removed": removed, "unread": unread, "left": left, "folder_removed": is_gone}),
                format!("Removed from {folder}: {}, its names and its keys.", words::count(removed, "file")),
            );
            left.iter().for_each(|path| out.explain(format!("  STILL HERE: {path}")));
        }
        Reply::Travelled => out.explain(
            "Deleted files can often be read back from a disk that is not encrypted.\n\
             To come back, run `cranny pair` on another of your devices, or ask an admin for \
             `cranny invite FOLDER --member NAME`. Then revoke your old entry.",
        ),
        Reply::Forgotten(folder) => out.say(json!({"forgot": folder.to_string_lossy()}), format!("{folder} is an ordinary folder now.")),
        Reply::Overridden(failure) => out.warn(failure.in_full()),
        Reply::Unread { folder, changes } => out.warn(format!(
            "{folder} has {} that no other device is known to have read. Until one has, a thief with \
             any device's keys could erase that from the stores. To be sure, sync another device.",
            words::count(changes, "saved change")
        )),
        Reply::SignpostOwed(folder) => out.warn(format!("The RECOVERY KIT of {folder} may not work until an admin runs `cranny signpost`.")),
        Reply::RevocationUnfinished { folder, who } => out.warn(format!("Revoking {who} in {folder} is NOT DONE. Have an admin revoke it.")),
        Reply::RevocationDropped { folder, who } => out.warn(format!("{who} is NOT REVOKED in {folder}. Have an admin revoke it.")),
        Reply::ErrandDropped(folder, what) => out.warn(format!("This DROPS {what} in {folder}. Ask for it again on another device.")),
        Reply::Namesakes { folder, ids } => out.warn(format!(
            "{folder} lists another device with this one's names. If that was this one before `cranny init`, \
             backups from then STILL OPEN it, until an admin runs `cranny revoke {}`.",
            ids.join(" ")
        )),
        Reply::Abandoned(folder) => out.warn(format!(
            "What is read back from this disk can open {folder} until you REVOKE this device from another."
        )),
        Reply::KeysStay(why) => out.warn(format!("Its keys stay in the stores until it is revoked: {}.", words::safe(why))),
        Reply::KeysLeft(why) => out.warn(keys_left(why)),
        Reply::NotCleared(folder, why) => out.warn(format!("Cannot clear {folder}: {}.", obstacle(why))),
        Reply::NotEmptied { folder, why } => out.warn(format!("Cannot empty {folder}: {why}.")),
        Reply::HasLaterFiles(folder) => out.warn(format!("{folder} has files from after its space was shut. --force deletes those too.")),
        Reply::EmptyFolderStays(folder) => out.warn(format!("  STILL HERE: the empty folder {folder}.")),
    }
}

fn keys_left(why: KeysLeft) -> &'static str {
    match why {
        KeysLeft::Unrecorded => {
            "  No store took word that this device has left, so restoring a store's backup could bring its keys back. Revoke it from another device."
        }
        KeysLeft::Restorable => {
            "  Its stores can bring back deleted objects, so the store key in an older backup of this device can STILL OPEN the space. If one may be in other hands, revoke this device and cancel that key."
        }
        KeysLeft::LeftToRevoker => {
            "  This device is being revoked. Older backups of it may open the space until that revocation says `cut off`."
        }
        KeysLeft::Unknown => {
            "  This device's keys were gone already, so older backups of it may still open the space. Revoke it from another device."
        }
    }
}

fn obstacle(why: Obstacle) -> String {
    match why {
        Obstacle::WasAway => {
            "it was away when its space moved, and has not come back. Mount its drive".into()
        }
        Obstacle::NotMounted(place) => format!("its drive is not mounted at {place}. Mount it"),
        Obstacle::AnotherHome => {
            "another home syncs it now. Run `cranny travel` with that home".into()
        }
        Obstacle::HoldsSpace(inner) => format!("it holds the space {inner}. Remove that first"),
    }
}
