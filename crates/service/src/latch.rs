//! Keeping `cranny run` locked: on request, and while the computer sleeps.
//!
//! Locking replaces the daemon's process, so an empty file in the home directory says that it is to
//! stay locked, and why. That also outlasts a crash.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    fs, io,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::Result;
use cranny_api::events::Event;
use cranny_platform::{files, secrets, sleep::Watch};

use crate::{
    context::Context,
    handover,
    purge::{PATIENCE, drop_keys},
};

/// Why the daemon is locked.
#[derive(Clone, Copy)]
pub enum Latch {
    /// Until `cranny unlock`.
    Asked,
    /// Until the computer wakes.
    Sleep,
}

impl Latch {
    const ALL: [Self; 2] = [Self::Asked, Self::Sleep];

    /// Whether the daemon of this home is to stay locked, for any reason.
    pub fn any_is_set(home: &Path) -> bool {
        Self::ALL.iter().any(|latch| latch.is_set(home))
    }

    /// Lets it start unlocked again.
    pub fn clear_all(home: &Path) -> io::Result<()> {
        Self::ALL.iter().try_for_each(|latch| latch.clear(home))
    }

    fn file(self) -> &'static str {
        match self {
            Self::Asked => "locked",
            Self::Sleep => "asleep",
        }
    }

    /// Its time tells a client that the daemon is starting afresh, even if it was set before.
    fn set(self, home: &Path) -> io::Result<()> {
        files::private_file().open(home.join(self.file()))?.set_modified(SystemTime::now())
    }

    fn is_set(self, home: &Path) -> bool {
        home.join(self.file()).exists()
    }

    fn clear(self, home: &Path) -> io::Result<()> {
        if self.is_set(home) { fs::remove_file(home.join(self.file())) } else { Ok(()) }
    }
}

/// When each lock on a home was set, which tells a new lock from an old one.
pub fn lock_marks(home: &Path) -> BTreeSet<SystemTime> {
    let mark = |latch: &Latch| home.join(latch.file()).metadata().ok()?.modified().ok();
    Latch::ALL.iter().filter_map(mark).collect()
}

/// Locks a daemon that has just begun, if it is to stay locked, and says whether it is.
pub async fn obey(cx: &Context) -> bool {
    if !Latch::any_is_set(cx.device().home().dir()) {
        return false;
    }
    cx.device().lock().await;
    // The lock has taken the passphrase from one process, and a service hands it to each new one.
    if let Some(purge) = &cx.shared().settings.purge
        && std::env::vars_os().any(|(name, _)| name.to_str().is_some_and(secrets::is_secret))
    {
        purge();
        return std::future::pending().await;
    }
    true
}

/// Drops the keys, and calls `tell`. If this process held keys, it is then [purged](crate::Settings::purge)
/// and this does not return.
pub async fn lock(cx: &Context, latch: Latch, tell: impl FnOnce()) -> Result<()> {
    let home = cx.device().home();
    let latched = cx.has_daemon().then(|| latch.set(home.dir())).transpose();
    let latched = latched.and(handover::call_off(home.dir()));
    // With neither, a fresh process would fetch the keys again.
    let stays_locked = latched.is_ok() || home.has_passphrase().unwrap_or(false);
    drop_keys(cx, stays_locked, || _ = latched.is_ok().then(tell)).await;
    Ok(latched?)
}

/// Waits until the daemon can start afresh, and has the next one go on with its work.
pub async fn prepare_fresh_start(cx: &Context) {
    let device = cx.device();
    let keep_working = || -> Result<()> {
        let has_spaces = device.slots()?.iter().any(|it| it.anchor().is_some());
        let has_work = has_spaces || !device.held_cards()?.is_empty();
        if has_work {
            handover::prepare(device.home())
        } else {
            Ok(handover::call_off(device.home().dir())?)
        }
    };
    let is_ready = || matches!(busy_mount(cx), Ok(None)) && keep_working().is_ok();
    while !cx.shared().take_no_more_commands(is_ready).await {
        tokio::time::sleep(PATIENCE).await;
    }
}

/// A mount, which a fresh start would take from its users for as long as the stores are out of reach.
pub fn busy_mount(cx: &Context) -> Result<Option<PathBuf>> {
    Ok(cx.device().slots()?.iter().find_map(|it| cx.device().open_session(it.id)?.mount.dir()))
}

/// Locks before every sleep, and unlocks afterwards unless that takes a passphrase. It never ends.
pub async fn lock_for_each_sleep(cx: &Context) -> Infallible {
    let watched = watch_sleep(cx).await;
    if let Err(error) = watched.and(wake(cx)) {
        let why = cx.shared().sleep_trouble.get_or_init(|| error.to_string()).clone();
        cx.publish(Event::SleepUnguarded { why });
    }
    std::future::pending().await
}

/// Returns at once where no system service announces sleep.
async fn watch_sleep(cx: &Context) -> Result<()> {
    let Some(mut watch) = Watch::start().await? else { return Ok(()) };
    loop {
        let _delay = watch.delay("Cranny", "Dropping keys from memory").await?;
        wake(cx)?;
        watch.until_sleeping().await?;
        // The next sleep needs a lock all the same.
        if let Err(error) = lock(cx, Latch::Sleep, || cx.publish(Event::Sleeping)).await {
            cx.publish(Event::SleepUnguarded { why: error.to_string() });
            cx.publish(Event::Locked);
        }
    }
}

/// Ends a lock that was only for a sleep.
fn wake(cx: &Context) -> Result<()> {
    let home = cx.device().home();
    if Latch::Sleep.is_set(home.dir())
        && !Latch::Asked.is_set(home.dir())
        && !home.has_passphrase()?
    {
        cx.shared().note_secrets();
        cx.device().unlock(None)?;
        Latch::Sleep.clear(home.dir())?;
        cx.publish(Event::Awake);
    }
    Ok(())
}
