use anyhow::Result;
use cranny_device::{Error, Event, Session};
use cranny_folder::Event as FileEvent;
use futures::{StreamExt, stream::FuturesUnordered};
use serde_json::{Value, json};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use crate::{
    context::{Context, timed_out},
    failure::Failure,
    latch::{self, Latch},
    report, words,
};

/// Watch and sync every space until stopped
///
/// Other commands work beside it. It prints a line for each event. Unless they go to a terminal,
/// the lines name no file and no folder, so that they are safe to keep in a log. In a login session it
/// drops its keys before the computer sleeps, as `cranny lock` does.
#[derive(clap::Args)]
pub struct Args {
    /// Name files and folders even when not printing to a terminal
    #[arg(long)]
    show_names: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let _daemon = cx.shared().daemon.try_lock().map_err(|_| {
        Failure::error("`cranny run` is already running on this device").hint("One is enough.")
    })?;
    let can_ask = cx.is_interactive() || cx.env("CRANNY_PASSPHRASE").is_some();
    if Latch::any_is_set(cx.device().home().dir()) {
        cx.device().lock().await;
        // The lock has taken the passphrase from one process, and a service hands it to each new one.
        if let Some(purge) = &cx.shared().purge
            && std::env::var_os("CRANNY_PASSPHRASE").is_some()
        {
            return purge.carry_out().await;
        }
    } else if cx.is_locked() && can_ask {
        cx.unlock().await?;
    }
    match cx.device().profile() {
        Err(Error::Locked) => {
            cx.say(json!({"event": "locked"}), "Locked. Run `cranny unlock` to start.")
        }
        profile => cx.say(
            json!({"event": "started", "device": profile?.device}),
            "Running. Stop with Ctrl-C.",
        ),
    }
    let log = Log { cx, names: args.show_names || cx.columns().is_some() };
    let (sender, mut news) = unbounded_channel();
    let running = cx.device().run(move |event| {
        let _ = sender.send(match event {
            Event::Running(session) => News::Running(Box::new(Feed::of(session))),
            Event::Noticed(session, notice) => News::Noticed(
                Label::of(session.slot, session.root()),
                report::cause_name(&notice.cause),
                report::notice_in_words(notice, &session.space.devices()),
            ),
            Event::Stopped(slot, error) => {
                News::Stopped(Label::of(slot.id, slot.folder()), Stop::of(error))
            }
        });
    });
    let logging = async {
        let mut feeds = FuturesUnordered::new();
        loop {
            tokio::select! {
                Some(()) = feeds.next() => {}
                news = news.recv() => match news {
                    Some(News::Running(feed)) => feeds.push(log.follow(*feed)),
                    Some(News::Stopped(label, stop)) => log.stopped(&label, stop),
                    Some(News::Noticed(label, event, why)) => {
                        log.line(&label, event, None, Some(log.if_named(why)));
                    }
                    None => break,
                },
            }
        }
    };
    tokio::select! {
        ended = cx.within(futures::future::join(running, logging)) => {
            Err(ended.map_or_else(timed_out, |(error, ())| error.into()).into())
        }
        never = latch::lock_for_each_sleep(cx) => match never {},
    }
}

enum News {
    Running(Box<Feed>),
    Noticed(Label, &'static str, String),
    Stopped(Label, Stop),
}

/// A space's two names: one that says nothing, and its folder.
struct Label {
    slot: String,
    folder: String,
}

/// A space's events. It holds no key, so it cannot keep one in memory after a lock.
struct Feed {
    label: Label,
    files: UnboundedReceiver<FileEvent>,
    space: UnboundedReceiver<cranny_engine::Event>,
}

struct Stop {
    event: &'static str,
    why: String,
    /// Whether `why` may hold a file's name.
    has_names: bool,
}

struct Log<'a> {
    cx: &'a Context,
    names: bool,
}

impl Label {
    fn of(slot: cranny_device::SlotId, folder: &std::path::Path) -> Self {
        Self { slot: slot.to_string(), folder: folder.to_string_lossy().into_owned() }
    }
}

impl Feed {
    fn of(session: &Session) -> Self {
        let label = Label::of(session.slot, session.root());
        Self { label, files: session.folder.subscribe(), space: session.space.subscribe() }
    }
}

impl Stop {
    fn of(error: &Error) -> Self {
        let event = match error {
            _ if error.is_revoked() => "revoked",
            _ if error.is_transient() => "waiting",
            _ => "stopped",
        };
        let has_names = !matches!(error, Error::Engine(_) | Error::Locked);
        Self { event, why: Failure::from(error).in_full(), has_names }
    }
}

impl Log<'_> {
    async fn follow(&self, mut feed: Feed) {
        self.line(&feed.label, "opened", None, None);
        loop {
            tokio::select! {
                Some(event) = feed.files.recv() => self.file_event(&feed.label, event),
                Some(event) = feed.space.recv() => {
                    if let cranny_engine::Event::Tampering(what) = event {
                        self.line(&feed.label, "tampering", None, Some(what));
                    }
                }
                else => break,
            }
        }
    }

    fn file_event(&self, label: &Label, event: FileEvent) {
        let (event, name) = match event {
            FileEvent::Queued(item) => ("queued", Some(item.path.to_string())),
            FileEvent::Saved(item) => ("saved", Some(item.path.to_string())),
            FileEvent::Fetched(item) => ("fetched", Some(item.path.to_string())),
            FileEvent::Merged(item) => ("merged", Some(item.path.to_string())),
            FileEvent::Removed(path) => ("removed", Some(path.to_string())),
            FileEvent::Conflict(conflict) => ("conflict", Some(conflict.path.to_string())),
            FileEvent::Skipped(skipped) => ("skipped", Some(skipped.path)),
            FileEvent::Paused(why) => {
                return self.line(label, "paused", None, Some(self.if_named(why)));
            }
            FileEvent::Resumed => ("resumed", None),
            FileEvent::OverwritesHeld => {
                let why = "Files may be damaged, or old copies. See `cranny deletions`.";
                return self.line(label, "overwrites-held", None, Some(why.to_owned()));
            }
            FileEvent::DeletionsHeld(files) => {
                let why = format!("{} gone. See `cranny deletions`.", words::count(files, "file"));
                return self.line(label, "deletions-held", None, Some(why));
            }
            _ => return,
        };
        self.line(label, event, name, None);
    }

    fn stopped(&self, label: &Label, stop: Stop) {
        let why = if stop.has_names { self.if_named(stop.why) } else { stop.why };
        self.line(label, stop.event, None, Some(why));
    }

    fn if_named(&self, why: String) -> String {
        if self.names { why } else { "`cranny status` says why.".to_owned() }
    }

    fn line(&self, label: &Label, event: &str, path: Option<String>, why: Option<String>) {
        let folder = Some(label.folder.clone()).filter(|_| self.names);
        let path = path.filter(|_| self.names);
        let mut text = format!("{}: {event}", folder.as_ref().unwrap_or(&label.slot));
        text.extend(path.iter().map(|path| format!(" {path}")));
        text.extend(why.iter().map(|why| format!(". {why}")));
        let mut line = json!({"event": event, "space": label.slot});
        for (key, value) in [("folder", folder), ("path", path), ("why", why)] {
            if let Some(value) = value {
                line[key] = Value::String(value);
            }
        }
        self.cx.say(line, words::safe(text));
    }
}
