use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use crate::{context::Context, failure::Failure, words};

/// Make a read-only link to one file, for someone outside the space
///
/// The link follows the file's edits and renames, and opens nothing else. It lasts until `cranny
/// unshare`, or until an admin's device or one of yours is revoked. Sharing the file again prints
/// the same link, and mends it if a holder has damaged it.
#[derive(clap::Args)]
pub struct Args {
    /// The file, of at most 1 GiB
    file: PathBuf,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (session, path) = cx.locate_file(&args.file).await?;
    // The link should show the file as the user sees it, with edits that are not saved yet.
    cx.showing(|| "Saving changes".to_owned(), cx.retry(|| session.folder.sync_file(&path)))
        .await?;
    let entry = session.space.entry(&path)?.ok_or_else(|| {
        Failure::error(format!("the space has no file {path}"))
            .hint("`cranny status` says if it is skipped or ignored.")
    })?;
    // The stored version may hold the very words that the user has just taken out.
    if session.folder.has_unsaved_file(&path)? {
        let failure = Failure::error(format!("the space has an older {path} than this device"));
        return Err(failure
            .hint("It is skipped, ignored or still being written. Nothing was shared.")
            .into());
    }
    let shared = cx.retry(|| session.space.share(entry.version.doc));
    let link = cx.showing(|| "Copying it for the link".to_owned(), shared).await?.to_string();
    cx.explain(format!(
        "Anyone with this link can read {}, and its later edits:\n",
        words::safe(&path)
    ));
    cx.say(json!({"link": link}), &link);
    cx.explain("\nThey open it with `cranny open LINK OUTFILE`. End it with `cranny unshare`.");
    Ok(())
}
