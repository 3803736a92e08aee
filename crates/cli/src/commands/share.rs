use std::path::PathBuf;

use anyhow::Result;
use cranny_device::Session;
use cranny_engine::{LinkInfo, LinkStage, LinkTerms, VersionRef};
use cranny_format::{DocPath, Format, link::Link};
use serde_json::json;

use crate::{
    context::Context,
    failure::{Failure, Kind},
    words,
};

/// Make a read-only link to one file, for someone outside the space
///
/// The link shows the file as it is now, and opens nothing else. Sharing the file again updates the
/// same link, for all who hold it, and mends it if a holder has damaged it. The link holds the space's
/// credential for one store. It stops while the file is deleted, and lasts until `cranny unshare`, or
/// until an admin's device or one of yours is revoked.
#[derive(clap::Args)]
pub struct Args {
    /// The file, of at most 1 GiB
    file: PathBuf,
    /// Show whatever anyone saves at this path from now on, even another file
    #[arg(long)]
    follow: bool,
    #[arg(long, hide = true)]
    follow_moves: bool,
    /// Outlast the loss of a store. The link then holds the credentials of up to three
    #[arg(long)]
    redundant: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    if args.follow_moves {
        return Err(Failure::new(Kind::Usage, "--follow-moves has been removed")
            .hint(
                "Leave it out: the link then shows this version wherever the file moves, and another \
                 `cranny share` updates it. With --follow it shows whatever is saved at this path.",
            )
            .into());
    }
    let (session, path) = cx.locate_file(&args.file).await?;
    if cx.path(&args.file).is_dir() {
        let failure = Failure::error(format!("{path} is a folder, and a link shows one file"));
        return Err(failure.hint("Name a file in it, or share a ZIP file of it.").into());
    }
    let terms = LinkTerms { follows: args.follow, is_redundant: args.redundant };
    let version = saved_version(&session, &path, terms, cx).await?;
    let before = session.space.links();
    let shared = cx.retry(|| session.space.share(version, terms));
    let link = cx.showing(|| "Copying it for the link".to_owned(), shared).await?;
    present(&link, &path, terms, cx);

    let is_to_file =
        |it: &&LinkInfo| it.stage == LinkStage::Open && it.path.as_ref() == Some(&path);
    let (same, others): (Vec<_>, Vec<_>) =
        before.iter().filter(is_to_file).partition(|it| it.id == link.signer.id());
    for earlier in same {
        let sharer = words::device_in(&session.space.devices(), earlier.sharer);
        cx.explain(format!(
            "{sharer} made this link earlier, and all who hold it now get this version."
        ));
    }
    if !others.is_empty() {
        cx.explain("Another link to this file stays as it is. `cranny status` lists them.");
    }
    if session.space.format() < Format::Three && before.iter().any(|it| is_to_file(&it)) {
        cx.warn(
            "An earlier release goes on showing its own edits through the links that it made, until an \
             admin runs `cranny upgrade`.",
        );
    }
    Ok(())
}

/// Saves the file at `path`, and returns the version that the user means.
async fn saved_version(
    session: &Session,
    path: &DocPath,
    terms: LinkTerms,
    cx: &Context,
) -> Result<VersionRef> {
    let meant = session.folder.hash_on_disk(path).await?;
    // The link should show the file as the user sees it, with edits that are not saved yet.
    cx.showing(|| "Saving changes".to_owned(), cx.retry(|| session.folder.sync_file(path))).await?;
    cx.retry(|| session.folder.set_apart(path)).await?;
    let entry = session.space.entry(path)?.ok_or_else(|| {
        Failure::error(format!("the space has no file {path}"))
            .hint("`cranny status` says if it is skipped or ignored.")
    })?;
    // Its document is another file's, whose link it would update.
    if let Some(original) = &entry.conflict_of {
        let failure = Failure::error(format!("{path} is a conflict copy of {original}"));
        return Err(failure.hint("Give it a name of its own, and share that.").into());
    }
    // The stored version may hold the very words that the user has just taken out.
    if session.folder.has_unsaved_file(path)? {
        let failure = Failure::error(format!("the space has an older {path} than this device"));
        return Err(failure
            .hint("It is skipped, ignored or still being written. Nothing was shared.")
            .into());
    }
    // The news may have brought words that the user has not seen, or given the name to another file.
    if let Some(meant) = meant
        && entry.file.map(|file| file.hash) != Some(meant)
        && !(terms.follows && session.folder.has_grown_from(entry.version, meant)?)
    {
        let failure = Failure::error(format!("the space has another {path} than this device had"));
        return Err(failure
            .hint("Nothing was shared. Run `cranny sync`, look at the file, and share it again.")
            .into());
    }
    Ok(entry.version)
}

fn present(link: &Link, path: &DocPath, terms: LinkTerms, cx: &Context) {
    let path = words::safe(path);
    cx.explain(match terms.follows {
        true => format!("Anyone with this link can read whatever is saved as {path}, now and later:\n"),
        false => format!("Anyone with this link can read {path} as it is now. Share it again to show later edits:\n"),
    });
    let lent = link.stores.iter().filter(|store| !store.credential.is_empty());
    let lent: Vec<_> = lent.map(|store| &store.url[..]).collect();
    cx.say(
        json!({"link": link.to_string(), "follows": terms.follows, "credentials_for": lent}),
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
}
