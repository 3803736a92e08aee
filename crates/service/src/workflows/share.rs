use std::path::Path;

use anyhow::Result;
use cranny_api::{
    Progress, Text,
    links::{Reply, Share},
};
use cranny_device::Session;
use cranny_engine::{LinkInfo, LinkStage, LinkTerms, Showing, VersionRef};
use cranny_format::{DocPath, Format, Hash};

use crate::{context::Context, describe, failure::Failure};

pub async fn run(args: Share, cx: &Context) -> Result<()> {
    let (session, path) = cx.locate_saved_file(&args.file).await?;
    if is_folder(&session, &args.file, &path, cx)? {
        let failure = Failure::error(format!("{path} is a folder, and a link shows one file"));
        return Err(failure
            .hint("Name a file in it, or add --web to share it as a ZIP file.")
            .into());
    }
    let terms = LinkTerms { follows: args.follow, is_redundant: args.redundant };
    let Chosen { version, is_seen } = saved_version(&session, &args.file, &path, terms, cx).await?;
    require_shown(&session, &path, version, args.shown.as_deref())?;
    let before = session.space.links();
    let would_change = |it: &LinkInfo| {
        (it.doc, it.stage, it.follows) == (version.doc, LinkStage::Open, false)
            && it.showing != Showing::Present
    };
    if !is_seen && !terms.follows && before.iter().any(would_change) {
        let why = format!(
            "{path} has changed since it was shared, and this device has not had the new version"
        );
        return Err(Failure::error(why)
            .hint("Nothing was shared. Fetch it with `cranny get`, look at it, and share it again.")
            .into());
    }
    let find = |id: &String| before.iter().find(|it| it.id.to_string() == *id).map(|it| it.id);
    let unknown = || Failure::error("the space has no such link");
    let only = args.only.as_ref().map(|id| find(id).ok_or_else(unknown)).transpose()?;
    let shared = cx.retry(|| session.space.share_by(only, version, terms));
    let link = cx.showing(|| Progress::CopyingForLink, shared).await?;
    let lent = link.stores.iter().filter(|store| !store.credential.is_empty());
    cx.reply(Reply::Shared {
        link: link.to_string(),
        path: Text::of(&path),
        follows: terms.follows,
        credentials_for: describe::texts(lent.map(|store| &store.url)),
    });

    let is_to_file =
        |it: &&LinkInfo| it.stage == LinkStage::Open && it.path.as_ref() == Some(&path);
    let (same, others): (Vec<_>, Vec<_>) =
        before.iter().filter(is_to_file).partition(|it| it.id == link.signer.id());
    for earlier in same {
        cx.reply(Reply::Updated {
            sharer: describe::name_in(&session.space.devices(), earlier.sharer),
        });
    }
    if !others.is_empty() {
        cx.reply(Reply::OthersStay);
    }
    if session.space.format() < Format::Three && before.iter().any(|it| is_to_file(&it)) {
        cx.reply(Reply::EarlierReleaseFollows);
    }
    Ok(())
}

/// Whether a path is a folder, on this device's disk or else in the space.
pub fn is_folder(session: &Session, typed: &Path, path: &DocPath, cx: &Context) -> Result<bool> {
    Ok(session.folder.has_directory() && cx.path(typed).is_dir()
        || session.space.has_below(path)?)
}

/// Fails if a colleague's version has taken the place of the one that a client has `shown`.
pub fn require_shown(
    session: &Session,
    path: &DocPath,
    version: VersionRef,
    shown: Option<&str>,
) -> Result<()> {
    if shown.is_none_or(|it| it == version.id.to_string())
        || session.space.revision(version)?.is_some_and(|it| it.author == session.space.device())
    {
        return Ok(());
    }
    let failure = Failure::error(format!("{path} has changed since it was listed"));
    Err(failure.hint("Nothing was shared. Look at the file, and share it again.").into())
}

/// The version that a user means.
pub struct Chosen {
    pub version: VersionRef,
    /// Whether this device has had its bytes, and not only its name.
    is_seen: bool,
}

/// Saves the file at `path`, and returns the version that the user means.
pub async fn saved_version(
    session: &Session,
    typed: &Path,
    path: &DocPath,
    terms: LinkTerms,
    cx: &Context,
) -> Result<Chosen> {
    let Known { hash: meant, has_bytes } = known_at(session, typed, path, cx).await?;
    // The link should show the file as the user sees it, with edits that are not saved yet.
    cx.showing(|| Progress::SavingChanges, cx.retry(|| session.folder.sync_file(path))).await?;
    cx.retry(|| session.folder.set_apart(path)).await?;
    // The stored version may hold the very words that the user has just taken out.
    let is_unsaved = session.folder.has_unsaved_file(path)?;
    #[cfg(unix)]
    let is_unsaved = is_unsaved || session.mount.keeps_back(path)?;
    if is_unsaved {
        let failure = Failure::error(format!(
            "this device's {path} is not saved, and the space's may be older"
        ));
        return Err(failure
            .hint("It is held, skipped, ignored or still being written. Nothing was shared.")
            .into());
    }
    let entry = session.space.entry(path)?.ok_or_else(|| {
        Failure::error(format!("the space has no file {path}"))
            .hint("`cranny status` says if it is skipped or ignored.")
    })?;
    // Its document is another file's, whose link it would update.
    if let Some(original) = &entry.conflict_of {
        let failure = Failure::error(format!("{path} is a conflict copy of {original}"));
        return Err(failure.hint("Give it a name of its own, and share that.").into());
    }
    // The news may have brought words that the user has not seen, or given the name to another file.
    let has_grown = |meant| session.folder.has_grown_from(entry.version, meant);
    if entry.file.map(|file| file.hash) != meant
        && !(terms.follows && meant.map_or(Ok(true), has_grown)?)
    {
        let failure = Failure::error(format!("the space has another {path} than this device had"));
        return Err(failure
            .hint("Nothing was shared. Run `cranny sync`, look at the file, and share it again.")
            .into());
    }
    Ok(Chosen {
        version: entry.version,
        is_seen: has_bytes || entry.author == session.space.device(),
    })
}

/// The file that a user knows of at a path.
pub struct Known {
    /// `None` if there is none, or the user has taken it away.
    pub hash: Option<Hash>,
    /// Whether this device has had more than its name.
    has_bytes: bool,
}

/// What the user knows of `path`, in the folder or the mount that `typed` is in. It reads no news.
#[cfg_attr(target_family = "wasm", expect(unused_variables))]
pub async fn known_at(
    session: &Session,
    typed: &Path,
    path: &DocPath,
    cx: &Context,
) -> Result<Known> {
    #[cfg(unix)]
    if session.folder.has_directory() {
        return known_on_disk(session, typed, path, cx).await;
    }
    let listed = session.space.entry(path)?.and_then(|it| it.file);
    Ok(Known { has_bytes: false, hash: listed.map(|file| file.hash) })
}

#[cfg(unix)]
async fn known_on_disk(
    session: &Session,
    typed: &Path,
    path: &DocPath,
    cx: &Context,
) -> Result<Known> {
    let (hash, was_fetched) = match cx.is_in_mount(session, typed)? {
        true => (None, false),
        false => (session.folder.hash_on_disk(path).await?, session.folder.holds(path)?),
    };
    // The page names every file as the folder has it.
    let hash = if hash.is_none() && !was_fetched { session.mount.seen_hash(path)? } else { hash };
    let listed = session.space.entry(path)?.and_then(|it| it.file).filter(|_| !was_fetched);
    Ok(Known { has_bytes: hash.is_some(), hash: hash.or(listed.map(|file| file.hash)) })
}
