use anyhow::Result;
use serde_json::json;

use crate::context::Context;

/// Make `cranny run` drop every key from memory until `cranny unlock`
#[derive(clap::Args)]
pub struct Args {}

pub async fn run(_: Args, cx: &Context) -> Result<()> {
    cx.device().lock().await;
    let text = match cx.is_running() {
        true => "Locked. Nothing syncs until `cranny unlock`.",
        false => "`cranny run` is not running, so no key is in memory.",
    };
    cx.say(json!({"locked": true}), text);
    if !cx.device().home().has_passphrase()? {
        cx.explain("Anyone at this device can unlock it. `cranny passphrase` stops that.");
    }
    Ok(())
}
