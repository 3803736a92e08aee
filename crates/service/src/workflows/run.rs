use std::time::Duration;

use anyhow::Result;
use cranny_api::{
    LocalPath, Text,
    events::{Event, FileEvent, SpaceEvent, Stop},
};
use cranny_device::{Error, Session, SlotId};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::mpsc::{UnboundedReceiver, unbounded_channel},
    time::{Instant, sleep_until},
};

use crate::{
    context::{Context, timed_out},
    describe,
    failure::Failure,
    happenings::Happenings,
    purge,
};

/// How often a device with nothing to run looks whether it has been named, or has joined a space.
const IDLE_POLL: Duration = Duration::from_millis(500);

/// The least time between two [`SpaceEvent::Changed`] of one space.
const CHANGES_APART: Duration = Duration::from_millis(250);

/// The least time between two looks at a space's stores and devices. A look reads the whole roster.
const LOOKS_APART: Duration = Duration::from_secs(5);

pub async fn run(stays: bool, cx: &Context) -> Result<()> {
    let _daemon = cx.shared().daemon.try_acquire().map_err(|_| {
        Failure::error("`cranny run` is already running on this device").hint("One is enough.")
    })?;
    let can_ask = cx.is_interactive() || cx.env("CRANNY_PASSPHRASE").is_some();
    #[cfg(unix)]
    let may_unlock = !crate::latch::obey(cx).await;
    #[cfg(target_family = "wasm")]
    let may_unlock = true;
    if may_unlock && cx.is_locked() && can_ask {
        cx.unlock().await?;
    }
    match cx.device().profile() {
        Err(Error::Locked) => cx.publish(Event::Locked),
        Err(Error::Unnamed | Error::Damaged(_)) if stays => {}
        profile => cx.publish(Event::Started { device: Text(profile?.device) }),
    }
    let (sender, mut news) = unbounded_channel();
    let running = async move {
        loop {
            let sender = sender.clone();
            let error = cx.device().run(move |event| _ = sender.send(News::of(event))).await;
            if !stays {
                return error;
            }
            tokio::time::sleep(IDLE_POLL).await;
        }
    };
    let logging = async {
        let mut feeds = FuturesUnordered::new();
        loop {
            tokio::select! {
                Some(()) = feeds.next() => {}
                news = news.recv() => match news {
                    Some(News::Running(feed)) => feeds.push(feed.follow(cx).boxed()),
                    Some(News::Gone) => feeds.push(purge::forget_departed_space(cx).boxed()),
                    Some(News::Other(event)) => cx.publish(event),
                    None => break,
                },
            }
        }
    };
    // A browser's worker ends itself after a sleep instead.
    #[cfg(target_family = "wasm")]
    let sleeps = std::future::pending::<std::convert::Infallible>();
    #[cfg(unix)]
    let sleeps = crate::latch::lock_for_each_sleep(cx);
    tokio::select! {
        ended = cx.within(futures::future::join(running, logging)) => {
            Err(ended.map_or_else(timed_out, |(error, ())| error.into()).into())
        }
        never = sleeps => match never {},
    }
}

enum News {
    Running(Feed),
    Gone,
    Other(Event),
}

/// A space's two names: one that says nothing, and its folder.
struct Label(SlotId, LocalPath);

/// A space's events. It holds no key, so it cannot keep one in memory after a lock.
struct Feed {
    label: Label,
    /// If not, no file is fetched that would tell of news.
    has_directory: bool,
    happenings: Happenings,
    files: UnboundedReceiver<cranny_folder::Event>,
    space: UnboundedReceiver<cranny_engine::Event>,
}

impl News {
    fn of(event: cranny_device::Event<'_>) -> Self {
        use cranny_device::Event::{CardUsed, Gone, Noticed, Running, Stopped};
        let label = |session: &Session| Label(session.slot, session.root().into());
        match event {
            Running(session) => {
                let (files, space) = (session.folder.subscribe(), session.space.subscribe());
                let has_directory = session.folder.has_directory();
                let happenings = Happenings::since_now(&session.space);
                Self::Running(Feed {
                    label: label(session),
                    has_directory,
                    happenings,
                    files,
                    space,
                })
            }
            Noticed(session, notice) => {
                let notice = describe::notice(notice, &session.space.devices());
                Self::Other(label(session).on(SpaceEvent::Noticed(notice)))
            }
            CardUsed(held, outcomes) => {
                let pending = outcomes.iter().filter(|outcome| outcome.doubt.is_some()).count();
                let device = super::card::holding::name_of(held);
                Self::Other(Event::CardUsed { device, cut_off: outcomes.len() - pending, pending })
            }
            Gone => Self::Gone,
            Stopped(slot, error) => {
                Self::Other(Label(slot.id, slot.folder().into()).on(stop(error)))
            }
        }
    }
}

impl Label {
    fn on(&self, event: SpaceEvent) -> Event {
        Event::InSpace { space: self.0.to_string(), folder: self.1.clone(), event: event.into() }
    }
}

impl Feed {
    async fn follow(mut self, cx: &Context) {
        let publish = |event| cx.publish(self.label.on(event));
        publish(SpaceEvent::Opened);
        let (mut has_changed, mut rest_until) = (false, Instant::now());
        let (mut is_look_due, mut look_at) = (true, Instant::now() + LOOKS_APART);
        loop {
            tokio::select! {
                Some(event) = self.files.recv() => of_folder(event).into_iter().for_each(publish),
                Some(event) = self.space.recv() => match event {
                    cranny_engine::Event::Tampering(what) => {
                        publish(SpaceEvent::Tampering { what: Text(what) });
                    }
                    event => {
                        has_changed |= !self.has_directory && shows(&event);
                        is_look_due |= event == cranny_engine::Event::StatusChanged;
                    }
                },
                () = sleep_until(look_at), if is_look_due => {
                    let session = cx.device().open_session(self.label.0);
                    let session = session.filter(|_| !self.space.is_closed());
                    let events = session.as_ref().map(|it| self.happenings.look(&it.space));
                    events.into_iter().flatten().for_each(publish);
                    is_look_due = session.is_some() && self.happenings.has_doubts();
                    look_at = Instant::now() + LOOKS_APART;
                }
                () = sleep_until(rest_until), if has_changed => {
                    publish(SpaceEvent::Changed);
                    (has_changed, rest_until) = (false, Instant::now() + CHANGES_APART);
                }
                else => break,
            }
        }
    }
}

/// Whether an event may change a list of files, or a status.
fn shows(event: &cranny_engine::Event) -> bool {
    use cranny_engine::Event::{Accepted, Saved, StatusChanged};
    matches!(event, Saved(_) | StatusChanged)
        || matches!(event, Accepted { versions, .. } if !versions.is_empty())
}

fn stop(error: &Error) -> SpaceEvent {
    let how = match error {
        _ if error.is_revoked() => Stop::Revoked,
        _ if error.is_transient() => Stop::Waiting,
        _ => Stop::Stuck,
    };
    let may_name_files = !matches!(error, Error::Engine(_) | Error::Locked);
    SpaceEvent::Stopped { how, why: Failure::from(error).0, may_name_files }
}

fn of_folder(event: cranny_folder::Event) -> Option<SpaceEvent> {
    use cranny_folder::Event;
    let file = SpaceEvent::File;
    Some(match event {
        Event::Queued(item) => file(FileEvent::Queued, Text::of(item.path)),
        Event::Saved(item) if item.deleted => file(FileEvent::Deleted, Text::of(item.path)),
        Event::Saved(item) => file(FileEvent::Saved, Text::of(item.path)),
        Event::Fetched(item) => file(FileEvent::Fetched, Text::of(item.path)),
        Event::Merged(item) => file(FileEvent::Merged, Text::of(item.path)),
        Event::Removed(path) => file(FileEvent::Removed, Text::of(path)),
        Event::Conflict(conflict) => file(FileEvent::Conflict, Text::of(conflict.path)),
        Event::Skipped(skipped) => file(FileEvent::Skipped, Text(skipped.path)),
        Event::Paused(why) => SpaceEvent::Paused { why: Text(why) },
        Event::Resumed => SpaceEvent::Resumed,
        Event::OverwritesHeld => SpaceEvent::OverwritesHeld,
        Event::DeletionsHeld(files) => SpaceEvent::DeletionsHeld { files },
        Event::Matched(_) => return None,
    })
}
