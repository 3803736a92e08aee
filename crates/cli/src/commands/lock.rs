use anyhow::Result;
use serde_json::json;

use crate::{
    context::Context,
    latch::{self, Latch},
};

/// Make `cranny run` drop every key from memory until `cranny unlock`
///
/// It also does so by itself whenever the computer goes to sleep.
#[derive(clap::Args)]
pub struct Args {}

pub async fn run(_: Args, cx: &Context) -> Result<()> {
    let has_passphrase = cx.device().home().has_passphrase()?;
    let tell = || {
        let text = match cx.is_running() {
            true => "Locked. Nothing syncs until `cranny unlock`.",
            false => "`cranny run` is not running, so no key is in memory.",
        };
        cx.say_once("locked", json!({"locked": true}), text);
        if !has_passphrase {
            cx.explain_once("Anyone at this device can unlock it. `cranny passphrase` stops that.");
        }
    };
    // This command resumes once the daemon has replaced itself, and only then ends.
    latch::lock(cx, Latch::Asked, tell).await
}
