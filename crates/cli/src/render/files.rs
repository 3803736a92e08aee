use cranny_api::files::Reply;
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
    }
}
