use std::path::PathBuf;

use anyhow::Result;
use cranny_format::DocPath;
pub use cranny_service::untyped::warn_if_empty;
use serde_json::json;

use crate::{context::Context, report::check_placed, words};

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
    let is_followed = |other: &DocPath| path.as_ref().is_none_or(|path| other.is_within(path));
    check_placed(&session, &session.folder.status(), is_followed)?;
    cx.say(
        json!({"following": path}),
        format!("{} is now kept on this device.", words::path(&args.path)),
    );
    path.map_or(Ok(()), |path| warn_if_empty(&session, &path, cx))
}
