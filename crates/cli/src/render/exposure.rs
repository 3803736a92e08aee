//! What a lost device held and changed.

use std::collections::BTreeSet;

use cranny_api::{
    Text,
    past::{Change, Exposed, Fate, Loan},
};
use serde_json::json;

use super::{NAMED_MAX, Printer};
use crate::words;

pub const LIMITS: &str = "A device states what it fetches before it does. Whoever used it before its \
    revocation was done could have fetched more.";

const MOUNTED: &str = "  It had mounted the space, so any other file could be in its encrypted cache. That stays shut unless \
    somebody used the device, unlocked, before it was cut off.";

const ADMIN: &str = "  As an admin it could also put changes in colleagues' names. Only a device that was in the space by then, and \
    read them from it directly, names those. So run this on every admin.";

pub fn show(it: &Exposed, out: &mut Printer) {
    let list = out.names_all;
    let mut lines = vec![format!("{} in {}", it.device, it.folder)];
    lines.extend(held(it, list));
    lines.extend(it.has_mounted.then(|| MOUNTED.to_owned()));
    match &it.lent {
        _ if it.had_vault_key => {
            lines.push("  It was a keeper, so the whole vault was within its reach.".into())
        }
        Some(loans) => lines.extend(lent(loans, it.has_all_loans, list)),
        None if !it.has_lenders => {}
        None => lines.push("  Run this on a keeper to see which older files it was lent.".into()),
    }
    lines.extend(
        it.enrolled.iter().map(|name| format!("  It enrolled {name}, which counts here too.")),
    );
    match it.since {
        Some(since) => {
            lines.extend(changed(&it.changed, since, list));
            lines.extend(it.was_admin.then(|| ADMIN.to_owned()));
        }
        None => {
            lines.push("  Add --since WHEN to see what it changed after it went missing.".into())
        }
    }
    let loan = |it: &Loan| json!({"path": it.path, "at": it.at, "fetched": it.is_fetched});
    let changes = it.changed.iter().map(|Change { before, after, claimed_at, seen_at, fate }| {
        json!({"before": before, "after": after, "claimed_at": claimed_at, "seen_at": seen_at, "fate": fate_words(*fate).0})
    });
    let json = json!({
        "folder": it.folder.to_string_lossy(),
        "device": it.device.to_string(),
        "followed": Vec::from_iter(it.followed.iter().map(|path| path.clone().unwrap_or_default())),
        "could_hold": Vec::from_iter(it.could_hold.iter().map(|(path, _)| path)),
        "could_hold_unnamed": it.could_hold_unnamed,
        "mounted": it.has_mounted,
        "within_reach": it.within_reach,
        "lent": it.lent.as_ref().filter(|_| it.has_all_loans).map(|all| Vec::from_iter(all.iter().map(loan))),
        "lent_at_least": Vec::from_iter(it.lent.iter().flatten().map(loan)),
        "had_vault_key": it.had_vault_key,
        "was_admin": it.was_admin,
        "limits": LIMITS,
        "enrolled": super::shown(&it.enrolled),
        "changed": Vec::from_iter(changes),
    });
    out.say(json, lines.join("\n"));
}

/// One change in words.
pub fn change(one: &Change) -> String {
    let what = match (&one.before, &one.after) {
        (Some(old), Some(new)) if old != new => format!("moved {old} to {new}"),
        (Some(old), None) => format!("deleted {old}"),
        (Some(_), Some(new)) => format!("edited {new}"),
        (None, Some(new)) => format!("wrote {new}"),
        (None, None) => "wrote a file and deleted it".to_owned(),
    };
    format!("{}  {what} ({})", words::moment(one.claimed_at), fate_words(one.fate).1)
}

/// Every edit, then the deletions in brief, and then all that is in others' names.
fn changed(all: &[Change], since: u64, list: bool) -> Vec<String> {
    let (unsigned, all): (Vec<_>, Vec<_>) = all.iter().partition(|one| one.fate == Fate::Unsigned);
    let (kept, deleted): (Vec<&Change>, Vec<_>) = all.iter().partition(|one| one.after.is_some());
    let shown = deleted.len().min(if list { usize::MAX } else { NAMED_MAX });
    let mut lines = vec![format!(
        "  It changed {} since {}: {} edited, added or moved, and {} deleted.",
        words::count(all.len(), "file"),
        words::moment(since),
        kept.len(),
        deleted.len()
    )];
    lines.extend(kept.iter().chain(&deleted[..shown]).map(|one| format!("    {}", change(one))));
    let more = deleted.len() - shown;
    lines.extend((more > 0).then(|| format!("    ...and {more} more deleted. --list names them.")));
    if !unsigned.is_empty() {
        lines.push(format!("  It may also have changed {}:", words::count(unsigned.len(), "file")));
        lines.extend(unsigned.iter().map(|one| format!("    {}", change(one))));
    }
    lines
}

fn held(exposure: &Exposed, list: bool) -> Vec<String> {
    let shown = if list { usize::MAX } else { NAMED_MAX };
    let mut places: Vec<_> = exposure
        .followed
        .iter()
        .take(shown)
        .map(|path| path.as_ref().map_or("the whole space".to_owned(), Text::to_string))
        .collect();
    match exposure.followed.len() - places.len() {
        0 if places.is_empty() => places.push("names only".to_owned()),
        0 => {}
        more => places.push(format!("and {more} more")),
    }
    let files = words::count(exposure.could_hold.len(), "file");
    let size = words::size(exposure.could_hold.iter().map(|(_, size)| size).sum());
    let mut lines = vec![
        format!("  It followed or fetched: {}.", places.join(", ")),
        format!(
            "  Its disk could hold {files} ({size}){}",
            if list { ":" } else { ". --list names them." }
        ),
    ];
    let named = exposure.could_hold.iter().filter(|_| list);
    lines.extend(named.map(|(path, _)| format!("    {path}")));
    if exposure.could_hold_unnamed > 0 {
        let files = words::count(exposure.could_hold_unnamed, "other file");
        lines.push(format!(
            "  It could also hold {files}, since deleted or perhaps moved. No earlier name is kept."
        ));
    }
    lines.push(format!(
        "  It had the names of {}, and its keys opened them all.",
        words::count(exposure.within_reach, "file")
    ));
    lines
}

/// What the lenders' records show, which no thief can add to or erase.
fn lent(loans: &[Loan], are_all: bool, list: bool) -> Vec<String> {
    let files = words::count(BTreeSet::from_iter(loans.iter().map(|it| &it.path)).len(), "file");
    let shown = loans.len().min(if list { usize::MAX } else { NAMED_MAX });
    let rest = match are_all {
        true => "could open no other",
        false => "perhaps more: a store is out, or a vault's records have gone with it",
    };
    let mut lines = vec![format!("  From the vault it was lent {files}, and {rest}.")];
    lines.extend(loans[..shown].iter().map(|Loan { path, at, is_fetched }| {
        let fate = if *is_fetched { "fetched" } else { "perhaps fetched" };
        format!("    {}  {path} ({fate})", words::moment(*at))
    }));
    let more = loans.len() - shown;
    lines.extend((more > 0).then(|| format!("    ...and {more} more. --list names them.")));
    lines
}

/// A fate as JSON spells it, and in words.
fn fate_words(fate: Fate) -> (&'static str, &'static str) {
    match fate {
        Fate::Standing => ("standing", "`cranny undo` takes it back"),
        Fate::Undone => ("undone", "undone"),
        Fate::BuiltOn => ("built-on", "someone has changed it since; look at its history"),
        Fate::InDoubt => ("in-doubt", "dated before the loss, but first seen here after it"),
        Fate::Unsigned => (
            "unsigned",
            "in a colleague's name, but only by the lost admin's word; ask, or look at its history",
        ),
        Fate::Permanent => ("permanent", "the earlier version is no longer kept"),
    }
}
