use anyhow::Result;
use cranny_api::{
    Text,
    files::{Ls, Reply},
};
use cranny_device::Session;
use cranny_format::DocPath;

use crate::context::Context;

/// How far the listing may run ahead of its reader.
const LINES_AHEAD_MAX: usize = 4096;

pub async fn run(args: Ls, cx: &Context) -> Result<()> {
    let (session, under) = cx.locate(&args.folder).await?;
    if session.me().is_none() {
        cx.catch_up(&session).await?;
    }
    for (index, entry) in session.space.entries(under.as_ref()).enumerate() {
        let entry = entry?;
        if let Some(file) = entry.file {
            let is_fetched = session.folder.holds(&entry.path)?;
            cx.reply(Reply::Document { path: Text::of(entry.path), size: file.size, is_fetched });
        }
        if (index + 1) % LINES_AHEAD_MAX == 0 && cx.let_output_drain().await.is_err() {
            // The client says why, unless its reader has only seen enough.
            break;
        }
    }
    under.map_or(Ok(()), |path| warn_if_empty(&session, &path, cx))
}

/// A mistyped path would otherwise look like a space with nothing to fetch.
pub fn warn_if_empty(session: &Session, path: &DocPath, cx: &Context) -> Result<()> {
    if !session.has_anything_at(path)? {
        cx.reply(Reply::NothingAt(Text::of(path)));
    }
    Ok(())
}
