use std::path::PathBuf;

use anyhow::Result;
use cranny_folder::{Answer, Answered};
use serde_json::json;

use crate::{
    context::Context,
    report::check_placed,
    words::{count, safe},
};

/// List, confirm or undo the deletions, overwrites and old copies that Cranny is holding back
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
        let Answered { deletions: deleted, overwrites: overwritten } =
            cx.retry(|| folder.answer(Answer::Confirm)).await?;
        super::sync::pass(cx, &session).await?;
        let also = (overwritten > 0).then(|| format!(" and overwrote {overwritten}"));
        cx.say(
            json!({"confirmed": deleted + overwritten}),
            format!("Deleted {}{} everywhere.", count(deleted, "file"), also.unwrap_or_default()),
        );
    } else if args.undo {
        let undone = cx.retry(|| folder.answer(Answer::Undo)).await?;
        let files = undone.deletions + undone.overwrites;
        let others =
            Vec::from_iter(status.waiting.iter().filter(|it| it.reason.held_change().is_none()));
        let after = super::sync::pass(cx, &session).await?;
        check_placed(&session, &after, |path| others.iter().all(|it| it.path != *path))?;
        cx.say(json!({"undone": files}), format!("Brought back {}.", count(files, "file")));
    } else {
        let (deleted, overwritten) = (status.held_deletions, status.held_overwrites());
        let also =
            (overwritten > 0).then(|| format!(" and {}", count(overwritten, "overwritten file")));
        let holds = Vec::from_iter(status.holds().map(|it| {
            json!({"path": it.path, "change": it.change, "cause": it.reason, "why": it.reason.to_string()})
        }));
        let lines = status.holds().map(|it| format!("\n  {} ({})", safe(&it.path), it.reason));
        let lines = String::from_iter(lines);
        cx.say(
            json!({"held_deletions": deleted, "held_overwrites": overwritten, "holds": holds}),
            format!("{}{} held.{lines}", count(deleted, "deletion"), also.unwrap_or_default()),
        );
    }
    Ok(())
}
