use anyhow::Result;
use serde_json::json;

use crate::context::Context;

/// Make `cranny run` drop every key from memory until `cranny unlock`
#[derive(clap::Args)]
pub struct Args {}

pub async fn run(_: Args, cx: &Context) -> Result<()> {
    let held_keys = !cx.is_locked();
    cx.device().lock().await;
    let text = match cx.is_running() {
        true => "Locked. Nothing syncs until `cranny unlock`.",
        false => "`cranny run` is not running, so no key is in memory.",
    };
    cx.say_once("locked", json!({"locked": true}), text);
    if !cx.device().home().has_passphrase()? {
        cx.explain_once("Anyone at this device can unlock it. `cranny passphrase` stops that.");
    }
    if held_keys && let Some(restart) = &cx.shared().restart {
        // Freed memory may still hold keys and titles, so the daemon replaces itself with a fresh
        // process. This command resumes once that has happened, and only then ends.
        restart.notify_one();
        std::future::pending().await
    }
    Ok(())
}
