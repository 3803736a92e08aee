use anyhow::Result;
use cranny_api::{
    Progress, Text,
    files::{Evict, Reply},
};
use cranny_device::Session;
use cranny_format::DocPath;

use super::ls::warn_if_empty;
use crate::{context::Context, describe, failure::Failure, words};

pub async fn run(args: Evict, cx: &Context) -> Result<()> {
    let (session, path) = cx.locate(&args.path).await?;
    let copies = match &path {
        Some(path) => session.folder.copies_within(path).await?,
        None => Vec::new(),
    };
    cx.catch_up(&session).await?;
    let evicting = cx.retry(|| session.folder.unfollow(path.as_ref()));
    let evicted = cx.showing(|| Progress::CheckingFilesAreStored, evicting).await?;
    session.folder.discard_displaced().await?;
    let kept = describe::texts(&evicted.kept);
    cx.reply(Reply::Evicted { removed: evicted.removed, kept });
    if let Some(path) = &path {
        refuse_if_moved(&session.folder.copies_moved_out(path, copies).await?, cx)?;
    }
    if evicted.kept.is_empty() {
        return path.map_or(Ok(()), |path| warn_of_surprises(&session, &path, cx));
    }
    let kept = words::count(evicted.kept.len(), "file");
    Err(Failure::unfinished(format!("{kept} kept"))
        .hint("`cranny sync` saves them, or says why not. Then evict again.")
        .into())
}

/// The news may have taken files to another folder, which can hold more than the user meant.
fn refuse_if_moved(moved: &[DocPath], cx: &Context) -> Result<(), Failure> {
    let Some(first) = moved.first() else { return Ok(()) };
    for path in moved {
        cx.reply(Reply::StaysRenamed(Text::of(path)));
    }
    let files = words::count(moved.len(), "file");
    let failure = Failure::error(format!("{files} kept, which another device has moved"));
    Err(failure.hint(format!("Evict the new place, such as {}.", words::safe(first))))
}

/// Nobody may think that a file is gone when it was ignored, or its name was mistyped.
fn warn_of_surprises(session: &Session, path: &DocPath, cx: &Context) -> Result<()> {
    if !session.root().join(path.as_str()).exists() {
        return warn_if_empty(session, path, cx);
    }
    cx.reply(Reply::StaysUnsynced(Text::of(path)));
    Ok(())
}
