//! What lies behind the verdict on an open space.

use std::time::Duration;

use cranny_api::{
    Reason, Role, Stage, Text,
    links::{Link, Showing},
    people::{Cause, Notice},
    status::{Conflict, Details, Revocation, Store},
};
use serde_json::{Value, json};

use super::{few, people, revoke, shown, upkeep, vault};
use crate::words::{self, count};

const DELETIONS_HINT: &str =
    "Run `cranny deletions FOLDER --confirm` if you meant it, or `--undo`.";
/// In seconds. A small space is asked for whole at each hourly look.
const SCRUB_AGE_WORTH_TELLING: u64 = 2 * 3600;

/// The fields for scripts. For a space that is not open each is null or an empty list, so that a script
/// written for an open one runs on.
pub fn json(open: Option<&Details>) -> Value {
    let value = |of: &dyn Fn(&Details) -> Value| open.map_or(Value::Null, of);
    let list = |of: &dyn Fn(&Details) -> Value| open.map_or(json!([]), of);
    let conflict = |it: &Conflict| {
        let author = it.author.as_ref().map(Text::to_string);
        json!({"path": it.path, "author": author, "why": it.reason.text})
    };
    let skipped = |(path, why): &(Text, Reason)| json!({"path": path, "why": why.text});
    let waiting =
        |(path, why): &(Text, Reason)| json!({"path": path, "cause": why.code, "why": why.text});
    let store = |it: &Store| {
        json!({
            "url": it.url,
            "home": it.is_home,
            "trouble": it.trouble,
            "requests_s": it.usage.as_ref().map(|it| it.requests_a_second),
            "dollars_a_month": it.usage.as_ref().and_then(|it| it.dollars_a_month),
        })
    };
    let fields = [
        ("role", value(&|it| json!(it.role.to_string()))),
        ("format", value(&|it| json!(it.format))),
        ("files", value(&|it| json!(it.files))),
        ("saved", value(&|it| json!(it.saved))),
        ("fetching", value(&|it| json!(it.fetching))),
        ("unread_bytes", value(&|it| json!(it.unread_bytes))),
        ("held_deletions", value(&|it| json!(it.held_deletions))),
        ("held_overwrites", value(&|it| json!(it.held_overwrites))),
        ("attached_as", value(&|it| json!(it.attached.as_ref().map(|it| &it.space)))),
        ("held_orders", list(&|it| it.attached.as_ref().map_or(json!([]), super::org::held_json))),
        ("compacting", value(&|it| json!(it.is_compacting))),
        ("scrub_age_s", value(&|it| json!(it.scrub_age_s))),
        ("bytes_to_move", value(&|it| json!(it.moving.as_ref().map(|it| it.bytes_left)))),
        (
            "held_garbage",
            value(&|it| it.held_garbage.as_deref().map(upkeep::held_garbage_json).into()),
        ),
        ("queued_paths", list(&|it| json!(it.queued_paths))),
        ("conflicts", list(&|it| it.conflicts.iter().map(conflict).collect())),
        ("skipped", list(&|it| it.skipped.iter().map(skipped).collect())),
        ("waiting", list(&|it| it.waiting.iter().map(waiting).collect())),
        ("warnings", list(&warnings)),
        ("notices", list(&|it| it.notices.devices.iter().map(notice).collect())),
        ("joining", list(&|it| json!(shown(&it.joining)))),
        ("stores", list(&|it| it.stores.iter().map(store).collect())),
        ("revocations", list(&|it| it.revocations.iter().map(revocation).collect())),
        ("links", list(&|it| it.links.iter().map(link).collect())),
    ];
    let mut line = Value::from_iter(fields);
    vault::add_fields(&mut line, open.map(|it| &it.vault));
    line
}

/// With the notices that are known to be wrong, unless the user says otherwise.
fn warnings(it: &Details) -> Value {
    let plain = it.space_warnings.iter().chain(&it.folder_warnings).map(|text| text.0.clone());
    let grave = it
        .notices
        .devices
        .iter()
        .filter(|it| matches!(it.cause, Cause::RevokedBefore(_) | Cause::RevokedFrom(_)));
    plain
        .chain(grave.map(people::notice))
        .chain(it.notices.chores.iter().map(people::chore))
        .collect()
}

fn notice(it: &Notice) -> Value {
    json!({
        "device": it.device.name().to_string(),
        "id": it.device.id,
        "cause": people::cause_name(&it.cause),
        "text": people::notice(it),
    })
}

fn revocation(it: &Revocation) -> Value {
    json!({
        "device": it.device.to_string(),
        "state": revoke::state(it.stage),
        "moved": it.is_moved,
        "waiting_for": it.waiting_for,
        "absent": revoke::witnesses(&it.absent),
    })
}

fn link(link: &Link) -> Value {
    json!({
        "path": link.path,
        "ending": link.is_ending,
        "old_credential": link.has_old_credential,
        "follows": link.follows,
        "expires": link.expires,
        "changed": (link.showing != Showing::Unknown).then_some(link.showing == Showing::Earlier),
        "deleted": link.showing == Showing::Nothing,
        "needs_log": link.showing == Showing::LastWhole,
    })
}

fn link_line(link: &Link) -> String {
    let remark = match link.showing {
        _ if link.is_ending => " (being ended; it may still open)",
        _ if link.has_old_credential => {
            " (it stops with the old credential that made it; share it again)"
        }
        Showing::Nothing if link.follows => {
            " (no file now; it will show the next that is saved there)"
        }
        Showing::Nothing => " (stopped, since the file is deleted)",
        Showing::Earlier => " (changed since it was shared; `cranny share` updates the link)",
        Showing::LastWhole => " (as it was when its program last closed it)",
        Showing::Present if link.follows => " (shows whatever is saved there)",
        Showing::Present | Showing::Unknown => "",
    };
    let until = link.expires.map(|it| format!(", for browsers, until {}", words::moment(it)));
    format!("Shared by link: {}{}{remark}", link.path, until.unwrap_or_default())
}

/// What needs the user.
pub fn problems(it: &Details) -> Vec<String> {
    let queued =
        it.queued_paths.iter().filter(|path| it.waiting.iter().all(|(other, _)| other != *path));
    let mut lines = few(queued.map(|path| format!("Queued: {path}")));
    lines.extend(few(it
        .waiting
        .iter()
        .map(|(path, why)| format!("Waiting: {path} ({})", why.text))));
    lines.extend(few(it.conflicts.iter().map(|Conflict { path, author, reason, .. }| {
        let whose = author.as_ref().map(|author| format!("{author}'s version, "));
        format!("Conflict: {path} ({}{})", whose.unwrap_or_default(), reason.text)
    })));
    lines.extend(few(it
        .skipped
        .iter()
        .map(|(path, why)| format!("Skipped: {path} ({})", why.text))));
    for (held, what) in [(it.held_overwrites, "overwritten file"), (it.held_deletions, "deletion")]
    {
        lines.extend((held > 0).then(|| format!("{} held. {DELETIONS_HINT}", count(held, what))));
    }
    lines.extend(it.attached.iter().flat_map(super::org::held_lines));
    if it.unread_bytes > 0 {
        lines.push(format!(
            "Not read: {} of files that look unchanged. This disk can hide an edit that keeps a \
             file's size and time, and `cranny sync --verify` reads them all.",
            words::size(it.unread_bytes)
        ));
    }
    lines.extend(
        it.space_warnings
            .iter()
            .chain(&it.folder_warnings)
            .map(|it| words::sentence(&it.to_string())),
    );
    lines.extend(few(it.revocations.iter().filter(|it| it.stage < Stage::Done).map(|it| {
        let why = it.waiting_for.as_ref().map(|why| format!(", waiting for {why}"));
        let but = String::from_iter(it.exceptions.iter().map(|it| format!(" {it}")));
        format!("Revoking {}: {}{}.{but}", it.device, it.stage, why.unwrap_or_default())
    })));
    lines.extend(it.revocations.iter().flat_map(|it| shown(&it.next_steps)));
    lines.extend(few(it.joining.iter().map(|name| match it.role {
        Role::Admin => format!("Joining: {name}. An admin's next sync lets it in."),
        _ => {
            format!("Joining: {name} waits for an admin's device to sync, and then its inviter's.")
        }
    })));
    lines
}

/// What is worth knowing, and needs nothing done.
pub fn background(it: &Details) -> Vec<String> {
    let fetching = (it.fetching > 0).then(|| format!(", {} to fetch", it.fetching));
    let mut lines = vec![format!(
        "{} here{}. {}. {}. This device: {}.",
        count(it.files, "file"),
        fetching.unwrap_or_default(),
        count(it.devices, "device"),
        count(it.stores.len(), "store"),
        it.role,
    )];
    lines.extend(few(it
        .stores
        .iter()
        .filter_map(|it| Some(format!("Store {}: {}.", it.url, it.trouble.as_ref()?)))));
    lines.extend(it.scrub_age_s.filter(|age| *age >= SCRUB_AGE_WORTH_TELLING).map(|age| {
        let age = words::span(Duration::from_secs(age));
        format!("The stores were asked for every copy within the last {age}. `cranny check` reads them all now.")
    }));
    lines.extend(few(it.links.iter().map(link_line)));
    lines.extend(it.moving.iter().map(|moving| words::sentence(&moving.to_string())));
    lines.extend(few(it.revocations.iter().filter(|it| it.stage == Stage::Done).map(|it| {
        let rest = if it.is_moved { "" } else { " A keeper has yet to move what it had fetched." };
        format!("Revoked {}: done.{rest}", it.device)
    })));
    lines.extend(vault::lines(&it.vault));
    lines.extend(upkeep::held_garbage(it.held_garbage.as_deref().unwrap_or_default()));
    if it.can_be_upgraded {
        lines.push(format!(
            "Stored format {}. An admin's device raises it when it syncs with this version.",
            it.format
        ));
    }
    lines
}
