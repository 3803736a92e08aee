use std::path::PathBuf;

use anyhow::Result;
use cranny_folder::WaitReason::{DeletionBrake, OverwriteBrake};
use serde_json::json;

use crate::{context::Context, report::check_placed, words::count};

/// Confirm or undo a mass deletion or overwriting that Cranny is holding back
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
    /// Delete or overwrite the files on every device
    #[arg(long, conflicts_with = "undo")]
    confirm: bool,
    /// Fetch the files again, in place of whatever overwrote them
    #[arg(long)]
    undo: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let session = cx.whole_session(&args.folder).await?;
    cx.catch_up(&session).await?;
    let folder = &session.folder;
    let status = folder.scan().await?;
    if args.confirm {
        let deleted = cx.retry(|| folder.confirm_deletions()).await?;
        let overwritten = cx.retry(|| folder.confirm_overwrites()).await?;
        super::sync::pass(cx, &session).await?;
        let also = (overwritten > 0).then(|| format!(" and overwrote {overwritten}"));
        cx.say(
            json!({"confirmed": deleted + overwritten}),
            format!("Deleted {}{} everywhere.", count(deleted, "file"), also.unwrap_or_default()),
        );
    } else if args.undo {
        // An overwritten file that was renamed is known for one only while its old path is empty.
        let files = cx.retry(|| folder.undo_overwrites()).await?
            + cx.retry(|| folder.undo_deletions()).await?;
        let is_held = |reason| matches!(reason, DeletionBrake | OverwriteBrake);
        let others = Vec::from_iter(status.waiting.iter().filter(|it| !is_held(it.reason)));
        let after = super::sync::pass(cx, &session).await?;
        check_placed(&session, &after, |path| others.iter().all(|it| it.path != *path))?;
        cx.say(json!({"undone": files}), format!("Brought back {}.", count(files, "file")));
    } else {
        let (deleted, overwritten) = (status.held_deletions, status.held_overwrites());
        let also =
            (overwritten > 0).then(|| format!(" and {}", count(overwritten, "overwritten file")));
        cx.say(
            json!({"held_deletions": deleted, "held_overwrites": overwritten}),
            format!("{}{} held.", count(deleted, "deletion"), also.unwrap_or_default()),
        );
    }
    Ok(())
}
