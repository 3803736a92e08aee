use std::time::Duration;

use anyhow::Result;
use cranny_api::{cards, device::Reply};

#[cfg(unix)]
use crate::latch::{self, Latch};
use crate::{context::Context, failure::Failure};

/// A disk that hangs must not keep the keys in memory.
const PATIENCE: Duration = Duration::from_secs(5);

pub async fn lock(cx: &Context) -> Result<()> {
    let has_passphrase = cx.device().home().has_passphrase()?;
    // Nothing else would keep the next worker from opening the spaces.
    if cfg!(target_family = "wasm") && !has_passphrase {
        return Err(Failure::error("a browser locks only with a passphrase")
            .hint("Set one first.")
            .into());
    }
    #[cfg(unix)]
    if let Ok(Err(error)) = tokio::time::timeout(PATIENCE, cx.device().keep_mounts_writes()).await {
        let why = format!("nothing was locked, since a mount cannot keep its last writes: {error}");
        let hint = "Make room on that disk, and lock again. Stopping `cranny run` drops the keys without them.";
        return Err(Failure::error(why).hint(hint).into());
    }
    // Once it is locked, it cannot tell what it holds.
    let watched = cx.device().held_cards().iter().flatten().filter(|it| it.vigil.is_some()).count();
    let tell = || {
        let is_running = cx.has_daemon();
        cx.reply(Reply::Locked { is_running, has_passphrase });
        if watched > 0 && is_running {
            cx.reply(cards::Reply::Unwatched(watched));
        }
    };
    // This request resumes once the daemon has replaced itself, and only then ends.
    #[cfg(unix)]
    return latch::lock(cx, Latch::Asked, tell).await;
    #[cfg(target_family = "wasm")]
    {
        crate::purge::drop_keys(cx, true, tell).await;
        Ok(())
    }
}

pub async fn unlock(cx: &Context) -> Result<()> {
    cx.unlock().await?;
    cx.reply(Reply::Unlocked { is_running: cx.has_daemon() });
    Ok(())
}
