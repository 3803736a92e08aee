use cranny_api::files::{Hold, Reply};
use serde_json::json;

use super::Printer;
use crate::words::{self, count};

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::Document { path, size, is_fetched } => {
            let remark = if is_fetched { "" } else { "  (not fetched)" };
            out.say(
                json!({"path": path, "size": size, "fetched": is_fetched}),
                format!("{:>9}  {path}{remark}", words::size(size)),
            );
        }
        Reply::NothingAt(path) => {
            out.warn(format!("The space has nothing at {path} so far. `cranny ls` lists it all."))
        }
        Reply::Evicted { removed, kept } => {
            out.say(
                json!({"removed": removed, "kept": kept}),
                format!("Removed {} from this device.", count(removed, "file")),
            );
            for path in kept {
                out.explain(format!("Kept {path}: it is not saved, or cannot be removed."));
            }
        }
        Reply::StaysRenamed(path) => out.explain(format!("STILL HERE, under a new name: {path}")),
        Reply::StaysUnsynced(path) => {
            out.warn(format!("STILL HERE, with what never synced: {path}"))
        }
        Reply::Fetched { path, size } => {
            out.say(json!({"path": path, "size": size}), format!("Fetched {path}."))
        }
        Reply::Following { typed, path } => {
            out.say(json!({"following": path}), format!("{typed} is now kept on this device."))
        }
        Reply::Held { deletions, overwrites, holds, .. } => {
            held(deletions, overwrites, &holds, out)
        }
        Reply::Confirmed { deleted, overwritten } => {
            let also = (overwritten > 0).then(|| format!(" and overwrote {overwritten}"));
            let text = format!(
                "Deleted {}{} everywhere.",
                count(deleted, "file"),
                also.unwrap_or_default()
            );
            out.say(json!({"confirmed": deleted + overwritten}), text);
        }
        Reply::BroughtBack { files } => {
            out.say(json!({"undone": files}), format!("Brought back {}.", count(files, "file")))
        }
    }
}

fn held(deletions: u64, overwrites: u64, holds: &[Hold], out: &mut Printer) {
    let also = (overwrites > 0).then(|| format!(" and {}", count(overwrites, "overwritten file")));
    let lines =
        String::from_iter(holds.iter().map(|it| format!("\n  {} ({})", it.path, it.reason.text)));
    let holds = Vec::from_iter(holds.iter().map(|Hold { path, is_deletion, reason }| {
        let change = if *is_deletion { "deletion" } else { "overwrite" };
        json!({"path": path, "change": change, "cause": reason.code, "why": reason.text})
    }));
    out.say(
        json!({"held_deletions": deletions, "held_overwrites": overwrites, "holds": holds}),
        format!("{}{} held.{lines}", count(deletions, "deletion"), also.unwrap_or_default()),
    );
}
