use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use crate::{context::Context, words};

/// Keep a subfolder, or the whole space, on this device from now on
#[derive(clap::Args)]
pub struct Args {
    /// The subfolder or the space
    path: PathBuf,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (session, path) = cx.locate(&args.path).await?;
    cx.catch_up(&session).await?;
    let followed = cx.retry(|| session.folder.follow(path.as_ref()));
    cx.showing(|| super::sync::progress(&session), followed).await?;
    cx.say(
        json!({"following": path}),
        format!("{} is now kept on this device.", words::path(&args.path)),
    );
    Ok(())
}
