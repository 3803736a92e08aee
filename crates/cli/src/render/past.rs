use cranny_api::past::{Reply, Version};
use serde_json::json;

use super::Printer;
use crate::words;

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::Version(one) => version(one, out),
    }
}

fn version(one: Version, out: &mut Printer) {
    let Version { id, path, is_renamed, size, is_current, time, author } = one;
    let what = match (&path, size) {
        (None, _) => "deleted".to_owned(),
        (Some(_), None) => "folder".to_owned(),
        (Some(_), Some(size)) => words::size(size),
    };
    let name = path.as_ref().filter(|_| is_renamed);
    let name = name.map(|then| format!("  as {then}")).unwrap_or_default();
    let current = if is_current && path.is_some() { "  (current)" } else { "" };
    out.say(
        json!({
            "version": id,
            "path": path,
            "size": size,
            "deleted": path.is_none(),
            "current": is_current,
            "time": time,
            "author": author,
        }),
        format!("{id:.8}  {}  {what:>9}  {author}{name}{current}", words::moment(time)),
    );
}
