use cranny_api::{
    Role,
    upkeep::{Checked, Compacted, HeldGarbage, Reply, Vault},
};
use serde_json::{Value, json};

use super::{Printer, few};
use crate::words::{count, size};

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::SavedAgain(path) => out.explain(format!("Saved again from this device: {path}")),
        Reply::Checked(found) => checked(found, out),
        Reply::Compacted(done) => compacted(done, out),
        Reply::Format { folder, format, is_new, awaits_admin } => {
            let text = match is_new {
                true => format!(
                    "{folder} is now in format {format}. A device with an earlier version keeps its \
                     changes until you install this one there."
                ),
                false if awaits_admin => format!(
                    "{folder} is in format {format} until an admin's device syncs with this version."
                ),
                false => format!("{folder} is in format {format} already."),
            };
            let folder = folder.to_string_lossy();
            out.say(json!({"folder": folder, "format": format, "upgraded": is_new}), text);
        }
        Reply::Limit { bytes_per_second, up, down } => {
            let limits = [
                ("Old data moves", bytes_per_second),
                ("Files are sent", up),
                ("Files are fetched", down),
            ];
            let lines = limits.map(|(what, limit)| match limit {
                Some(limit) => format!("{what} at up to {} a second.", size(limit.get())),
                None => format!("{what} as fast as the link allows."),
            });
            out.say(
                json!({"bytes_per_second": bytes_per_second, "up": up, "down": down}),
                lines.join("\n"),
            );
        }
        Reply::Paused { folder, is_paused } => {
            let text = match is_paused {
                true => format!(
                    "{folder} is paused. Your changes there are not saved until `cranny resume`."
                ),
                false => format!("{folder} is not paused."),
            };
            out.say(json!({"folder": folder.to_string_lossy(), "paused": is_paused}), text);
        }
        Reply::Lending { folder, after, keeper, vault, is_running } => {
            let mut line = json!({"folder": folder.to_string_lossy()});
            super::vault::add_fields(&mut line, Some(&vault));
            let Some(after) = after else {
                return out.say(line, format!("In {folder}, this device does not lend."));
            };
            let age = humantime::format_duration(after);
            let text = match keeper {
                Some(name) => {
                    line["keeper"] = json!(name.to_string());
                    format!("{name} is a keeper of {folder}, and vaults what is older than {age}.")
                }
                None => {
                    format!("In {folder}, this device lends, and vaults what is older than {age}.")
                }
            };
            out.say(line, text);
            if after < Vault::SAFE_AGE {
                out.warn(
                    "With --after under two minutes, a fresh save can depend on a keeper. It may then \
                     take more than 30 s to arrive, and waits while no keeper runs.",
                );
            }
            out.explain(match is_running {
                true => "Keep `cranny run` running here, and put the recovery kit away again.",
                false => {
                    "Start `cranny run` here and keep it running: `cranny service` prints a unit \
                     that does. Put the recovery kit away again."
                }
            });
        }
    }
}

fn checked(found: Checked, out: &mut Printer) {
    out.say(
        json!({
            "objects": found.objects,
            "bad_copies": found.bad_copies,
            "repaired": found.repaired,
            "unchecked": found.unchecked,
            "in_vault": found.in_vault,
            "records_lost": found.records_lost,
            "lapsed": found.lapsed,
            "damaged": found.damaged,
        }),
        format!(
            "Checked {}. Copies missing or corrupt: {}. Repaired: {}.",
            count(found.objects, "object"),
            found.bad_copies,
            found.repaired
        ),
    );
    if found.in_vault > 0 {
        let objects = count(found.in_vault, "object");
        out.explain(format!(
            "Not checked: {objects} in the vault. Run this on a keeper for those."
        ));
    }
    if found.lapsed > 0 {
        out.warn(format!(
            "No store has the content of {}, past the history period and no longer listed. Unless a \
             compaction of full stores was interrupted, the stores have lost it.",
            count(found.lapsed, "old version")
        ));
    }
    for name in found.other_issuers {
        out.explain(format!(
            "Not checked: the keys that {name} gave to others. Run this there for those."
        ));
    }
    found.damaged.iter().for_each(|path| out.explain(format!("Damaged: {path}")));
}

fn compacted(done: Compacted, out: &mut Printer) {
    out.say(
        json!({
            "versions_dropped": done.versions_dropped,
            "blobs_freed": done.blobs_freed,
            "bytes_freed": done.bytes_freed,
            "files_repacked": done.files_repacked,
            "held_garbage": held_garbage_json(&done.held),
        }),
        format!(
            "Dropped {} and freed {}.",
            count(done.versions_dropped, "old version"),
            size(done.bytes_freed)
        ),
    );
    if done.files_repacked > 0 {
        out.explain(format!(
            "Moved {} away from deleted ones. That frees more room after the history period.",
            count(done.files_repacked, "file")
        ));
    }
    if done.role < Role::Admin {
        out.explain(
            "Only an admin's device frees old versions. This one has said what it no longer needs.",
        );
    }
    held_garbage(&done.held).into_iter().for_each(|line| out.explain(line));
}

/// Which devices hold back how much garbage, the most first.
pub fn held_garbage(held: &[HeldGarbage]) -> Vec<String> {
    let mut held = Vec::from_iter(held.iter().filter(|it| it.bytes > 0));
    held.sort_by_key(|it| std::cmp::Reverse(it.bytes));
    few(held.into_iter().map(|HeldGarbage { device, bytes }| {
        format!(
            "{} of old versions cannot be freed until {device} syncs or is revoked.",
            size(*bytes)
        )
    }))
}

pub fn held_garbage_json(held: &[HeldGarbage]) -> Value {
    held.iter().map(|it| json!({"device": it.device.to_string(), "bytes": it.bytes})).collect()
}
