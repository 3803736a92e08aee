use std::path::PathBuf;

use anyhow::Result;
use cranny_device::Session;
use cranny_format::DocPath;
use serde_json::json;

use super::follow::warn_if_empty;
use crate::{context::Context, failure::Failure, words};

/// Remove the local copy of a file or folder, and stop following it
///
/// The space keeps it, and `cranny get` brings it back. Each file is read back from the stores first.
/// One with unsaved changes, or that the stores have lost, stays.
#[derive(clap::Args)]
#[command(visible_alias = "unfollow")]
pub struct Args {
    /// The file, the subfolder or the whole space
    path: PathBuf,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (session, path) = cx.locate(&args.path).await?;
    let copies = match &path {
        Some(path) => session.folder.copies_within(path).await?,
        None => Vec::new(),
    };
    cx.catch_up(&session).await?;
    let evicting = cx.retry(|| session.folder.unfollow(path.as_ref()));
    let evicted = cx.showing(|| "Checking that every file is stored".to_owned(), evicting).await?;
    cx.say(
        json!({"removed": evicted.removed, "kept": evicted.kept}),
        format!("Removed {} from this device.", words::count(evicted.removed, "file")),
    );
    for path in &evicted.kept {
        cx.explain(format!("Kept {}: it is not saved, or cannot be removed.", words::safe(path)));
    }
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
        cx.explain(format!("STILL HERE, under a new name: {}", words::safe(path)));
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
    cx.warn(format!("STILL HERE, with what never synced: {}", words::safe(path)));
    Ok(())
}
