//! The tray icon and the notifications: a client of [`cranny_api`] that sums its status up.
//!
//! A locked screen shows notifications, and a desktop keeps them. So nothing here names a file, a
//! folder, a person or a device.

mod alerts;
mod picture;
mod summary;
mod tray;

use std::{collections::HashMap, sync::Arc, time::Duration};

use cranny_api::{
    Reply, Request,
    desktop::{self, Standing},
    events::{self, Event, Events, FileEvent, SpaceEvent},
    status::{self, Report, Status},
};
use tokio::{
    sync::{Notify, mpsc},
    time::{Instant, sleep, timeout},
};
use zbus::{Connection, zvariant::Value};

use self::{
    alerts::{Alert, Alerts},
    summary::Summary,
    tray::Tray,
};

/// With no event, how often the status is asked for. It looks at every file.
const LOOK_EVERY: Duration = Duration::from_secs(30);

/// After each look it rests this many times as long as that took, within these bounds.
const REST_FACTOR: u32 = 20;
const REST_MIN: Duration = Duration::from_secs(1);
const REST_MAX: Duration = Duration::from_secs(5);

/// A desktop that hangs must not hold later notifications up for good.
const BUS_PATIENCE: Duration = Duration::from_secs(30);

/// What the desktop needs of the program that it is part of.
pub trait Program: Send + Sync + 'static {
    /// Makes a request that no user attends, passes its replies on, and ends with it.
    fn ask(
        &self,
        request: Request,
        hear: impl FnMut(Reply) + Send,
    ) -> impl Future<Output = ()> + Send;

    /// Shows the local page.
    fn open_page(&self);
}

/// Keeps the desktop informed until it is dropped. It does without a tray or notifications if the
/// desktop has none, and ends at once if there is no session bus.
pub async fn run(program: impl Program) {
    let (program, Ok(bus)) = (Arc::new(program), Connection::session().await) else { return };
    let opener = program.clone();
    let tray = Tray::start(move || opener.open_page()).await;
    let (news, (outbox, mut unsent)) = (Notify::new(), mpsc::unbounded_channel());
    let listening = program.ask(Request::Events(Events { after: None }), |reply| match reply {
        Reply::Events(events::Reply::Event(_, Event::CardUsed { .. })) => {
            _ = outbox.send(Alert::CardUsed)
        }
        Reply::Events(events::Reply::Event(_, event)) if is_others_work(&event) => {}
        _ => news.notify_one(),
    });
    let looking = async {
        let mut alerts = Alerts::default();
        loop {
            let began = Instant::now();
            let (standing, reports) = look(&*program).await;
            tray.show(Summary::of(standing, &reports)).await;
            alerts.news(&reports, began).into_iter().for_each(|alert| _ = outbox.send(alert));
            let rest = (began.elapsed() * REST_FACTOR).clamp(REST_MIN, REST_MAX);
            sleep(rest).await;
            let _ = timeout(LOOK_EVERY - rest, news.notified()).await;
        }
    };
    let notifying = async {
        while let Some(alert) = unsent.recv().await {
            let _ = timeout(BUS_PATIENCE, notify(&bus, alert)).await;
        }
    };
    tokio::join!(listening, looking, notifying);
}

/// Such events never end in a busy space, and leave this device's work as safe as it was.
fn is_others_work(event: &Event) -> bool {
    use FileEvent::{Fetched, Merged, Removed};
    matches!(event, Event::InSpace { event, .. } if matches!(**event, SpaceEvent::File(Fetched | Merged | Removed, _)))
}

async fn look(program: &impl Program) -> (Option<Standing>, Vec<Report>) {
    let (mut standing, mut reports) = (None, Vec::new());
    for request in [Request::About, Request::Status(Status { folder: None, look: false })] {
        let hear = |reply| match reply {
            Reply::Desktop(desktop::Reply::About(about)) => standing = Some(about.standing),
            Reply::Status(status::Reply::Status(report)) => reports.push(report),
            _ => {}
        };
        program.ask(request, hear).await;
    }
    (standing, reports)
}

async fn notify(bus: &Connection, alert: Alert) -> zbus::Result<()> {
    let (name, path) = ("org.freedesktop.Notifications", "/org/freedesktop/Notifications");
    // The highest urgency stays on the screen until it is dismissed.
    let hints = HashMap::from([("urgency", Value::U8(1 + u8::from(alert.is_grave())))]);
    let ((title, text), actions) = (alert.words(), Vec::<&str>::new());
    let body = ("Cranny", 0u32, "cranny", title, text, actions, hints, -1i32);
    bus.call_method(Some(name), path, Some(name), "Notify", &body).await.map(drop)
}
