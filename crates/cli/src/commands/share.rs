use std::path::PathBuf;

use anyhow::Result;
use cranny_engine::LinkTerms;
use serde_json::json;

use crate::{context::Context, failure::Failure, words};

/// Make a read-only link to one file, for someone outside the space
///
/// The link shows the file's later edits while it stays in its folder, and opens nothing else. It
/// holds the space's credential for one store. It lasts until `cranny unshare`, or until an admin's
/// device or one of yours is revoked. Sharing the file again prints the same link, and mends it if a
/// holder has damaged it.
#[derive(clap::Args)]
pub struct Args {
    /// The file, of at most 1 GiB
    file: PathBuf,
    /// Go on showing its edits after it moves to another folder, even a private one
    #[arg(long)]
    follow_moves: bool,
    /// Outlast the loss of a store. The link then holds the credentials of up to three
    #[arg(long)]
    redundant: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (session, path) = cx.locate_file(&args.file).await?;
    let meant = session.folder.hash_on_disk(&path).await?;
    // The link should show the file as the user sees it, with edits that are not saved yet.
    cx.showing(|| "Saving changes".to_owned(), cx.retry(|| session.folder.sync_file(&path)))
        .await?;
    cx.retry(|| session.folder.set_apart(&path)).await?;
    let entry = session.space.entry(&path)?.ok_or_else(|| {
        Failure::error(format!("the space has no file {path}"))
            .hint("`cranny status` says if it is skipped or ignored.")
    })?;
    // Its name and its document are another file's, which a link would come to show.
    if let Some(original) = &entry.conflict_of {
        let failure = Failure::error(format!("{path} is a conflict copy of {original}"));
        return Err(failure.hint("Give it a name of its own, and share that.").into());
    }
    // The stored version may hold the very words that the user has just taken out.
    if session.folder.has_unsaved_file(&path)? {
        let failure = Failure::error(format!("the space has an older {path} than this device"));
        return Err(failure
            .hint("It is skipped, ignored or still being written. Nothing was shared.")
            .into());
    }
    // The news may have given its name to another file, or to a colleague's side of a conflict.
    if let Some(meant) = meant
        && !session.folder.has_grown_from(entry.version, meant)?
    {
        let failure = Failure::error(format!("the space has another {path} than this device had"));
        return Err(failure
            .hint("Nothing was shared. Run `cranny sync`, look at the file, and share it again.")
            .into());
    }
    let terms = LinkTerms { follows_moves: args.follow_moves, is_redundant: args.redundant };
    let shared = cx.retry(|| session.space.share_on(entry.version.doc, terms));
    let link = cx.showing(|| "Copying it for the link".to_owned(), shared).await?;
    let reach = match terms.follows_moves {
        true => "wherever it is moved, even into a private folder",
        false => "until it is moved to another folder",
    };
    cx.explain(format!(
        "Anyone with this link can read {}, and its later edits {reach}:\n",
        words::safe(&path)
    ));
    let lent = link.stores.iter().filter(|store| !store.credential.is_empty());
    let lent: Vec<_> = lent.map(|store| &store.url[..]).collect();
    cx.say(
        json!({"link": link.to_string(), "follows_moves": terms.follows_moves, "credentials_for": lent}),
        link.to_string(),
    );
    if !lent.is_empty() {
        cx.explain(format!(
            "\nThe link holds this space's own credential for {}. That opens no other file, but its \
             holder can fill that store, even after the link has ended.",
            words::safe(lent.join(", "))
        ));
    }
    cx.explain("\nThey open it with `cranny open LINK OUTFILE`. End it with `cranny unshare`.");
    Ok(())
}
