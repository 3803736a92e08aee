use anyhow::Result;
use serde_json::json;

use crate::context::Context;

/// Let a locked `cranny run` sync again
#[derive(clap::Args)]
pub struct Args {}

pub async fn run(_: Args, cx: &Context) -> Result<()> {
    cx.unlock().await?;
    let text = match cx.is_running() {
        true => "Unlocked.",
        false => "`cranny run` is not running, so there is nothing to keep unlocked.",
    };
    cx.say(json!({"locked": false}), text);
    Ok(())
}
