use cranny_api::{
    Text,
    events::{DeviceChange, Event, FileEvent, Reply, SpaceEvent, Stop, StoreChange},
};
use serde_json::json;

use super::{Printer, people};
use crate::words;

pub fn show(reply: Reply, out: &mut Printer) {
    let Reply::Event(_, event) = reply else { return };
    match event {
        Event::Started { device } => {
            out.say(json!({"event": "started", "device": device}), "Running. Stop with Ctrl-C.")
        }
        Event::Locked => {
            out.say(json!({"event": "locked"}), "Locked. Run `cranny unlock` to start syncing, and watching any check-ins.")
        }
        Event::Sleeping => {
            out.say(json!({"event": "sleeping"}), "Locking, since the computer is about to sleep.")
        }
        Event::Awake => out.say(json!({"event": "unlocked"}), "Awake, and unlocked."),
        Event::SleepUnguarded { why } => {
            out.say(json!({"event": "sleep-unguarded", "why": why}), sleep_unguarded(&why))
        }
        Event::CardUsed { device, cut_off, pending } => out.say(
            json!({"event": "card-used", "device": device, "cut_off": cut_off, "pending": pending}),
            format!(
                "{device} did not check in. Its card has cut it off from {}, with {pending} pending.",
                words::count(cut_off, "space")
            ),
        ),
        Event::InSpace { event, .. } if *event == SpaceEvent::Changed => {}
        Event::InSpace { space, folder, event } => {
            let shows_names = out.names_all || crate::terminal::columns().is_some();
            let (event, path, why) = parts(*event, shows_names);
            let [folder, path] =
                [Some(Text::of(folder.display())), path].map(|it| it.filter(|_| shows_names));
            let mut line = json!({"event": event, "space": space});
            let mut text = format!("{}: {event}", folder.as_ref().unwrap_or(&Text(space)));
            text.extend(path.iter().map(|path| format!(" {path}")));
            text.extend(why.iter().map(|why| format!(". {why}")));
            for (key, value) in [("folder", folder), ("path", path), ("why", why)] {
                if let Some(value) = value {
                    line[key] = json!(value);
                }
            }
            out.say(line, text);
        }
    }
}

pub fn sleep_unguarded(why: &str) -> String {
    format!("Keys stay in memory while this computer sleeps: {why}.")
}

/// An event's name, its file and its reason.
fn parts(event: SpaceEvent, shows_names: bool) -> (&'static str, Option<Text>, Option<Text>) {
    let if_named = |why| if shows_names { why } else { "`cranny status` says why.".to_owned() };
    let (name, why) = match event {
        SpaceEvent::Opened => return ("opened", None, None),
        SpaceEvent::Changed => return ("changed", None, None),
        SpaceEvent::Resumed => return ("resumed", None, None),
        SpaceEvent::File(event, path) => return (file_event(event), Some(path), None),
        SpaceEvent::Paused { why } => ("paused", if_named(why.0)),
        SpaceEvent::OverwritesHeld => (
            "overwrites-held",
            "Files may be damaged, or old copies. See `cranny deletions`.".into(),
        ),
        SpaceEvent::DeletionsHeld { files } => {
            let files = words::count(files, "file");
            ("deletions-held", format!("{files} gone. See `cranny deletions`."))
        }
        SpaceEvent::Tampering { what } => ("tampering", what.0),
        SpaceEvent::Noticed(notice) => {
            (people::cause_name(&notice.cause), if_named(people::notice(&notice)))
        }
        SpaceEvent::Store { url, change } => match change {
            StoreChange::Added => ("store-added", url.0),
            StoreChange::Removed => ("store-removed", url.0),
            StoreChange::Failing(why) => ("store-failing", format!("{}: {}", url.0, why.0)),
            StoreChange::Back => ("store-back", url.0),
        },
        SpaceEvent::Device { id, name, change } => {
            let who =
                if shows_names { format!("{} ({id:.8})", name.0) } else { format!("{id:.8}") };
            match change {
                DeviceChange::Joined(role) => ("device-joined", format!("{who}: {role}")),
                DeviceChange::Became(role) => ("role-changed", format!("{who}: {role}")),
                DeviceChange::Removed => ("device-removed", who),
            }
        }
        SpaceEvent::Stopped { how, why, may_name_files } => {
            let name = match how {
                Stop::Revoked => "revoked",
                Stop::Waiting => "waiting",
                Stop::Stuck => "stopped",
            };
            (name, if may_name_files { if_named(why.in_full()) } else { why.in_full() })
        }
    };
    (name, None, Some(Text(why)))
}

fn file_event(event: FileEvent) -> &'static str {
    match event {
        FileEvent::Queued => "queued",
        FileEvent::Saved | FileEvent::Deleted => "saved",
        FileEvent::Fetched => "fetched",
        FileEvent::Merged => "merged",
        FileEvent::Removed => "removed",
        FileEvent::Conflict => "conflict",
        FileEvent::Skipped => "skipped",
    }
}
