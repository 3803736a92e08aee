//! Reading a version, and choosing between two.

use anyhow::{Context as _, Result, bail};
use cranny_api::{
    Text,
    browse::{Preview, Previewed, Reply, Settle},
};
use cranny_device::Session;
use cranny_engine::{FileInfo, Revision};
use cranny_format::DocPath;

use crate::{context::Context, describe, passes::progress};

/// Nobody reads more than this in a window.
const PREVIEW_BYTES_MAX: u64 = 256 << 10;

pub async fn preview(args: Preview, cx: &Context) -> Result<()> {
    let (session, path) = cx.locate_file(&args.file).await?;
    let space = &session.space;
    let (revision, FileInfo { size, attributes, .. }) =
        kept_version(&session, &path, args.version.as_deref()).await?;
    let mut text = None;
    if size <= PREVIEW_BYTES_MAX {
        // Whoever takes the device now may find it on the screen, so it counts as exposed.
        cx.retry(|| space.declare_path(revision.path.clone())).await?;
        let bytes = cx.retry(|| space.read(revision.version)).await?;
        text = String::from_utf8(bytes).ok().filter(|text| !text.contains('\0')).map(Text);
    }
    cx.reply(Reply::Previewed(Previewed {
        version: revision.version.id.to_string(),
        size,
        time: revision.time,
        modified: super::modified(attributes),
        author: describe::name_in(&space.devices(), revision.author),
        text,
    }));
    Ok(())
}

/// The version of a file that has an id, or else the present one.
pub async fn kept_version(
    session: &Session,
    path: &DocPath,
    id: Option<&str>,
) -> Result<(Revision, FileInfo)> {
    let space = &session.space;
    let revision = match id {
        Some(id) => {
            let history = session.folder.history(path, true).await?;
            history.into_iter().find(|it| it.version.id.to_string() == id)
        }
        None => space.entry(path)?.map(|it| space.revision(it.version)).transpose()?.flatten(),
    };
    revision.and_then(|it| it.file.map(|file| (it, file))).with_context(|| match id {
        Some(_) => format!("that version of {path} is not kept"),
        None => format!("{path} is a folder, or has been moved or deleted"),
    })
}

pub async fn settle(Settle { file, copy, keeps_copy }: Settle, cx: &Context) -> Result<()> {
    let (session, path) = cx.locate_saved_file(&file.path).await?;
    let (other, copy_path) = cx.locate_saved_file(&copy.path).await?;
    if other.slot != session.slot || copy_path == path {
        bail!("a conflict has two files of one space");
    }
    let sides = [(path.clone(), file.version), (copy_path, copy.version)];
    let kept = cx.retry(|| session.folder.keep_one(sides.clone(), keeps_copy));
    if let Some(failed) = cx.showing(|| progress(&session), kept).await?.failed.first() {
        bail!("cannot save {}: {}", failed.path, failed.reason);
    }
    cx.reply(Reply::Settled(Text::of(path)));
    Ok(())
}
