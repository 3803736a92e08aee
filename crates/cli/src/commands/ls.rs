use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use super::follow::warn_if_empty;
use crate::{context::Context, words};

/// How far the listing may run ahead of its reader.
const LINES_AHEAD_MAX: usize = 4096;

/// List every document, fetched or not, as of the last sync
#[derive(clap::Args)]
pub struct Args {
    /// The space, or a folder in it
    folder: PathBuf,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (session, under) = cx.locate(&args.folder).await?;
    if session.me().is_none() {
        cx.catch_up(&session).await?;
    }
    for (index, entry) in session.space.entries(under.as_ref()).enumerate() {
        let entry = entry?;
        if let Some(file) = entry.file {
            let fetched = session.folder.holds(&entry.path)?;
            let remark = if fetched { "" } else { "  (not fetched)" };
            cx.say(
                json!({"path": entry.path, "size": file.size, "fetched": fetched}),
                format!("{:>9}  {}{remark}", words::size(file.size), words::safe(&entry.path)),
            );
        }
        if (index + 1) % LINES_AHEAD_MAX == 0 && cx.let_output_drain().await.is_err() {
            // The client says why, unless its reader has only seen enough.
            break;
        }
    }
    under.map_or(Ok(()), |path| warn_if_empty(&session, &path, cx))
}
