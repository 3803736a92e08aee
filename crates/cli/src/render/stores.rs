use cranny_api::{
    LocalPath, Text,
    steps::Step,
    stores::{Job, Listed, Place, Reply, Trial},
};
use humantime::format_duration;
use serde_json::json;

use super::{Printer, shown};
use crate::words;

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::Tried(it) => tried(it, out),
        Reply::NeedsAttention(it) => out.warn(shown(&it.summary).join("\n")),
        Reply::AlsoFailed(failure) => out.warn(words::sentence(&words::safe(failure))),
        Reply::SettingsChanged => out.explain("The space now uses these settings."),
        Reply::Listed(folder, stores) => {
            out.explain(format!("{folder}:"));
            stores.into_iter().for_each(|store| listed(&folder, store, out));
        }
        Reply::Added(url) => changed(url, "added", "is part of the space.", out),
        Reply::SlowsSpace { staleness } => out.explain(format!(
            "A store's answers may be {} old, so every sync and cut-off waits that long. If you know that they \
             never are, as with one server and no cache, say so with `cranny store check FOLDER --staleness 0s`.",
            format_duration(staleness)
        )),
        Reply::HoldsLargeFiles { alone: true, staleness } => out.explain(format!(
            "Large files now lie only on the stores for content, so every device that is to open them needs \
             access there. They can take {} longer to arrive, and so does a revocation's `done`.",
            format_duration(staleness)
        )),
        Reply::HoldsLargeFiles { alone: false, staleness } => out.explain(format!(
            "It shares the copies of large files with the other stores. A revocation's `done` takes {} longer.",
            format_duration(staleness)
        )),
        Reply::LastStore(url) => out.warn(format!(
            "{url} will hold the only copy of every file. Back it up before you go on: if it goes back \
             to an older backup, what was saved since is lost."
        )),
        Reply::Removed(url) => changed(url, "removed", "holds none of the space's documents now.", out),
        Reply::Vacated => out.explain(
            "No device needs it to start, and no revocation waits for it. It can be switched off. \
             Unused invites still name it, so make new ones in their place.",
        ),
        Reply::HoldsKeys(place) => out.warn(format!(
            "It held the devices' keys. Keep it running until every device has synced once: a device \
             finds its keys only while most of the stores that held them answer. {}",
            Step::RemovedStore(place)
        )),
        Reply::NeededBy { url, devices } => out.warn(format!(
            "These devices have not moved their keys off {url} yet, and are shut out if it goes first:\n{}\
             Sync each until its `cranny status` no longer names that store. One that is shut out must join again.",
            super::listed(&devices)
        )),
        Reply::StillUsed(it) => out.warn(format!("{} STILL USES {}.", it.folder, words::safe(&it.url))),
        Reply::Destroyed(url) => changed(url, "destroyed", "counts as destroyed, and nothing waits for it.", out),
        Reply::Restored(url) => changed(url, "restored", "is swept, and has all that belongs on it.", out),
        Reply::Lost(paths) => {
            let lines = Vec::from_iter(paths.iter().map(|path| format!("Lost: {path}")));
            out.say(json!({"damaged": paths}), lines.join("\n"));
        }
        Reply::RevocationWaits { device, what } => out.warn(format!("The revocation of {device} waits for {what}.")),
        Reply::CredentialUnchanged(url) => out.say(json!({"url": url, "replaced": false}), format!("{url} has that credential already.")),
        Reply::CredentialReplaced { url, next } => {
            let user = |it: &Place| json!({"folder": it.folder.to_string_lossy(), "url": it.url});
            let users = Vec::from_iter(next.still_used_by.iter().map(user));
            out.say(
                json!({"url": url, "replaced": true, "next": next.to_string(), "still_used_by": users}),
                format!("Devices stop using the old credential for {url} as they sync. Then {next}."),
            );
        }
        Reply::LoggedIn { is_own: true } => out.say(json!({"own_credential": true}), "This device now uses its own credential."),
        Reply::LoggedIn { is_own: false } => out.say(json!({"own_credential": false}), "This device has the shared credential again."),
        Reply::LoginForgotten => out.say(json!({"own_credential": false}), "This device uses the shared credential."),
        Reply::KnownAs(url) => out.warn(format!("A space knows this store as {url}. Log in with exactly that URL too.")),
        Reply::Step(step) => out.warn(step.to_string()),
        Reply::OthersUntold(failure) => out.warn(failure.in_full()),
        Reply::Cancelled { url, device } => out.say(
            json!({"url": url, "device": device.to_string(), "cancelled": true}),
            format!("Noted: {device} has lost its access to {url}."),
        ),
    }
}

fn changed(url: Text, state: &str, words: &str, out: &mut Printer) {
    out.say(json!({"url": url, "state": state}), format!("{url} {words}"));
}

fn tried(it: Trial, out: &mut Printer) {
    let json = json!({
        "url": it.url,
        "staleness_s": it.staleness.as_secs_f64(),
        "staleness_seen_s": it.staleness_seen.as_secs_f64(),
        "round_trip_s": it.round_trip.as_secs_f64(),
        "can_list": it.can_list,
        "can_undelete": it.can_undelete,
        "lists_openly": it.lists_openly,
        "temporary_credential": it.is_temporary,
        "flaws": it.flaws,
        "throttled": it.is_throttled,
        "policy": it.policy,
        "presigns": it.presigns,
        "cors_links": it.cors_links,
        "cors_cards": it.cors_cards,
    });
    out.say(json, shown(&it.summary).join("\n"));
}

fn listed(folder: &LocalPath, store: Listed, out: &mut Printer) {
    let (role, job) = match store.job {
        Job::Home => ("home", "holds keys and files"),
        Job::Content => ("content", "holds files"),
        Job::ContentOnly => ("content-only", "holds only large files"),
        Job::Draining => ("draining", "being emptied"),
        Job::Removed => ("removed", "removed"),
        Job::Destroyed => ("destroyed", "destroyed"),
    };
    let notes = [
        Some(format!("{job}, answers may be {} old", format_duration(store.staleness))),
        store.can_list.then(|| "can list".to_owned()),
        store.can_undelete.then(|| "can undelete".to_owned()),
        store.has_own_credential.then(|| "own credential".to_owned()),
        store.trouble.as_ref().map(|trouble| format!("FAILING: {trouble}")),
    ];
    let notes = Vec::from_iter(notes.into_iter().flatten()).join(", ");
    let json = json!({
        "folder": folder.to_string(),
        "url": store.url,
        "role": role,
        "staleness_s": store.staleness.as_secs_f64(),
        "can_list": store.can_list,
        "can_undelete": store.can_undelete,
        "own_credential": store.has_own_credential,
        "trouble": store.trouble,
    });
    out.say(json, format!("  {}  {notes}", store.url));
}
