use cranny_api::{
    Text,
    past::{Reply, Version},
};
use serde_json::json;

use super::{Printer, exposure};
use crate::words;

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::Version(one) => version(one, out),
        Reply::Restored(path) => changed("restored", path, out),
        Reply::Removed(path) => changed("removed", path, out),
        Reply::NotRestored(path, reason) => out.say(
            json!({"path": path, "change": "failed", "reason": reason.text}),
            format!("Could not restore {path}: {}.", reason.text),
        ),
        Reply::Ignored(path) => out.warn(format!("The ignore rules leave {path} out, so it changes only on other devices.")),
        Reply::LeftAlone(one) => out.warn(format!("Left alone: {}", exposure::change(&one))),
        Reply::InDoubt(one) => out.say(
            json!({"path": one.after.as_ref().or(one.before.as_ref()), "change": "in-doubt"}),
            format!("In doubt: {}", exposure::change(&one)),
        ),
        Reply::Unchanged => out.explain("Nothing had to change."),
        Reply::Undoing { device, folder } => out.explain(format!("{device} in {folder}")),
        Reply::NotUndone(folder) => out.warn(format!("NOT UNDONE: {folder}.")),
        Reply::StillWrites { device, folder } => out.warn(format!("{device} can still write to {folder}. `cranny revoke` stops it.")),
        Reply::NotCovered(folder) => out.warn(format!("NOT COVERED: {folder}.")),
        Reply::LostEarlier { device, lost, missed } => out.warn(format!(
            "{device} was revoked as lost since {}, and this later --since leaves out {} that it made. \
             Run this again with `--since {lost}`, which is that moment.",
            words::moment(lost),
            words::count(missed, "change")
        )),
        Reply::Exposed(exposed) => exposure::show(&exposed, out),
        Reply::ExposureEnds => out.explain(exposure::LIMITS),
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

fn changed(verb: &str, path: Text, out: &mut Printer) {
    out.say(json!({"path": path, "change": verb}), words::sentence(&format!("{verb} {path}")));
}
