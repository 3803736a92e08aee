//! Ridding the computer of the daemon's memory, by ending its process or its worker.

use std::{sync::Arc, time::Duration};

use cranny_device::{Device, Error};

use crate::context::Context;

/// The computer may be about to sleep, and waits five seconds at most. So neither a store that hangs
/// nor a reader of the log may hold a lock up for longer than this.
pub const PATIENCE: Duration = Duration::from_millis(1500);

/// Rids the daemon of all that it remembers of a space that has gone from the device.
///
/// It starts afresh for that, once no other space is mounted.
pub async fn forget_departed_space(cx: &Context) {
    // Whoever follows the events must hear of it first.
    tokio::time::sleep(PATIENCE).await;
    cx.shared().events.forget();
    let Some(purge) = Purge::of(cx).filter(|_| cx.shared().settings.is_daemon) else { return };
    #[cfg(unix)]
    crate::latch::prepare_fresh_start(cx).await;
    #[cfg(target_family = "wasm")]
    cx.shared().until_free().await;
    purge.arm().once_all_is_said(cx).await
}

/// Locks the device, and calls `tell`. If this process held keys and the next one `stays_locked`, it is then
/// purged and this does not return.
pub async fn drop_keys(cx: &Context, stays_locked: bool, tell: impl FnOnce()) {
    let purge = Purge::of(cx).filter(|_| stays_locked).map(Purge::arm);
    match purge {
        Some(_) => _ = tokio::time::timeout(PATIENCE, cx.device().lock()).await,
        None => cx.device().lock().await,
    }
    cx.device().home().lock();
    cx.shared().events.forget();
    tell();
    if let Some(purge) = purge {
        purge.once_all_is_said(cx).await
    }
}

/// The way to rid the computer of this process's memory.
#[derive(Clone)]
pub struct Purge(Device, Arc<dyn Fn() + Send + Sync>);

/// Closes the spaces and purges when it is dropped, as it also is if its command's client goes away.
pub struct ArmedPurge(Purge);

impl Purge {
    pub fn of(cx: &Context) -> Option<Self> {
        let begin = cx.shared().settings.purge.clone().filter(|_| cx.shared().has_held_secrets());
        Some(Self(cx.device().clone(), begin?))
    }

    pub fn arm(self) -> ArmedPurge {
        ArmedPurge(self)
    }
}

impl ArmedPurge {
    pub async fn once_all_is_said<T>(self, cx: &Context) -> T {
        let _ = tokio::time::timeout(PATIENCE, cx.let_output_drain()).await;
        drop(self);
        std::future::pending().await
    }
}

impl Drop for ArmedPurge {
    fn drop(&mut self) {
        let Purge(device, begin) = self.0.clone();
        tokio::spawn(async move {
            if !matches!(device.profile(), Err(Error::Locked)) {
                let _ = tokio::time::timeout(PATIENCE, device.lock()).await;
            }
            begin();
        });
    }
}
