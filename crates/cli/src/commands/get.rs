use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use super::sync::progress;
use crate::{
    context::Context,
    failure::{Failure, Kind},
    words,
};

/// Fetch a file or folder to its place. It then stays in step until evicted
#[derive(clap::Args)]
pub struct Args {
    /// Where it belongs, such as newsroom/archive/notes.txt
    file: PathBuf,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (session, path) = cx.locate(&args.file).await?;
    let path = path.ok_or_else(|| {
        Failure::new(Kind::Usage, "that is a whole space")
            .hint("Use `cranny follow` to keep all of it here.")
    })?;
    cx.catch_up(&session).await?;
    if !session.has_anything_at(&path)? {
        cx.retry(|| session.catch_up()).await?;
    }
    cx.showing(|| progress(&session), cx.retry(|| session.folder.get(&path))).await?;
    let size = session.space.entry(&path)?.and_then(|entry| entry.file).map(|file| file.size);
    cx.say(json!({"path": path, "size": size}), format!("Fetched {}.", words::safe(&path)));
    Ok(())
}
