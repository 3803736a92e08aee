use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use crate::{context::Context, words::count};

/// Confirm or undo a mass deletion that Cranny is holding back
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
    /// Delete the files on every device
    #[arg(long, conflicts_with = "undo")]
    confirm: bool,
    /// Fetch the files again
    #[arg(long)]
    undo: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let session = cx.whole_session(&args.folder).await?;
    cx.catch_up(&session).await?;
    let held = session.folder.scan().await?.held_deletions;
    if args.confirm {
        let files = cx.retry(|| session.folder.confirm_deletions()).await?;
        super::sync::pass(cx, &session).await?;
        cx.say(
            json!({"confirmed": files}),
            format!("Deleted {} everywhere.", count(files, "file")),
        );
    } else if args.undo {
        let files = cx.retry(|| session.folder.undo_deletions()).await?;
        super::sync::pass(cx, &session).await?;
        cx.say(json!({"undone": files}), format!("Brought back {}.", count(files, "file")));
    } else {
        cx.say(json!({"held_deletions": held}), format!("{} held.", count(held, "deletion")));
    }
    Ok(())
}
