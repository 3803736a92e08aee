use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use crate::{context::Context, failure::Failure, words};

/// Remove the local copy of a file or folder, and stop following it
///
/// The space keeps it, and `cranny get` brings it back. A file with unsaved changes stays.
#[derive(clap::Args)]
#[command(visible_alias = "unfollow")]
pub struct Args {
    /// The file, the subfolder or the whole space
    path: PathBuf,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (session, path) = cx.locate(&args.path).await?;
    cx.catch_up(&session).await?;
    let evicted = cx.retry(|| session.folder.unfollow(path.as_ref())).await?;
    cx.say(
        json!({"removed": evicted.removed, "kept": evicted.kept}),
        format!("Removed {} from this device.", words::count(evicted.removed, "file")),
    );
    for path in &evicted.kept {
        cx.explain(format!("Kept {}: it is not saved, or cannot be removed.", words::safe(path)));
    }
    if evicted.kept.is_empty() {
        return Ok(());
    }
    let kept = words::count(evicted.kept.len(), "file");
    Err(Failure::unfinished(format!("{kept} kept"))
        .hint("`cranny sync` saves them, or says why not. Then evict again.")
        .into())
}
