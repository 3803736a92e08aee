use cranny_api::browse::{Deleted, Reply};
use serde_json::json;

use super::Printer;
use crate::words;

pub fn show(reply: Reply, out: &mut Printer) {
    // No command asks for the others.
    let Reply::Deleted(Deleted { path, size, version, time, by, .. }) = reply else { return };
    out.say(
        json!({"path": path, "size": size, "version": version, "deleted_at": time, "deleted_by": by}),
        format!("{:>9}  {path}  (deleted {} by {by})", words::size(size), words::moment(time)),
    );
}
