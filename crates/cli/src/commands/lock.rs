use std::time::Duration;

use anyhow::Result;
use serde_json::json;

use crate::context::Context;

/// The computer may be about to sleep, so a store that hangs must not hold a lock up.
const CLOSE_PATIENCE: Duration = Duration::from_secs(2);

/// Make `cranny run` drop every key from memory until `cranny unlock`
#[derive(clap::Args)]
pub struct Args {}

pub async fn run(_: Args, cx: &Context) -> Result<()> {
    let has_passphrase = cx.device().home().has_passphrase()?;
    let restart = cx.shared().restart.as_ref().filter(|_| !cx.is_locked());
    match restart {
        Some(_) => _ = tokio::time::timeout(CLOSE_PATIENCE, cx.device().lock()).await,
        None => cx.device().lock().await,
    }
    let text = match cx.is_running() {
        true => "Locked. Nothing syncs until `cranny unlock`.",
        false => "`cranny run` is not running, so no key is in memory.",
    };
    cx.say_once("locked", json!({"locked": true}), text);
    if !has_passphrase {
        cx.explain_once("Anyone at this device can unlock it. `cranny passphrase` stops that.");
    }
    let Some(restart) = restart else { return Ok(()) };
    // Freed memory may still hold keys and titles, so the daemon replaces itself with a fresh
    // process. This command resumes once that has happened, and only then ends.
    let _ = tokio::time::timeout(CLOSE_PATIENCE, cx.let_output_drain()).await;
    restart.notify_one();
    std::future::pending().await
}
