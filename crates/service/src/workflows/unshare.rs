use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use cranny_api::{
    Progress, Text,
    links::{Reply, Unshare},
};
use cranny_device::Session;
use cranny_engine::{Grounds, LinkInfo, LinkStage, Space};
use cranny_folder::Folder;
use cranny_format::{DocId, DocPath, epoch::StoreSpec};

use crate::{
    context::Context,
    failure::{Failure, Kind},
};

const LOOK_EVERY: Duration = Duration::from_millis(250);

const RECORDED: &str = "The request is kept. `cranny run` or `cranny sync` finishes it.";

/// Only the encrypted database may hold a title, and it opens only when the home stores answer.
const NOT_RECORDED: &str = "The request is NOT kept. Run this again when the stores answer.";

pub async fn run(args: Unshare, cx: &Context) -> Result<()> {
    let mut is_recorded = false;
    match unshare(&args, &mut is_recorded, cx).await.map_err(Failure::from) {
        Err(failure) if failure.kind == Kind::Unfinished => {
            cx.reply_once(Reply::Ending);
            Err(failure.hint(if is_recorded { RECORDED } else { NOT_RECORDED }).into())
        }
        ended => Ok(ended?),
    }
}

async fn unshare(args: &Unshare, is_recorded: &mut bool, cx: &Context) -> Result<()> {
    if let Some(id) = &args.only {
        return end_one(args, id, is_recorded, cx).await;
    }
    let (session, path, target) = locate(args, cx).await?;
    let space = &session.space;
    let paths = Vec::from_iter([&path].into_iter().chain(&target));
    let mut request = |docs: &BTreeSet<DocId>| {
        for doc in docs {
            space.unshare(*doc)?;
            session.note_errands()?;
            *is_recorded = true;
            cx.reply_once(Reply::Ending);
        }
        anyhow::Ok(())
    };
    // What is known already is recorded at once, so that an outage cannot lose the request.
    let mut docs = BTreeSet::new();
    for path in &paths {
        docs.extend(linked(&session.folder, path)?);
        let drafted = session.mount.drafted_document(path)?;
        let links = space.links().into_iter().filter(|link| link.stage != LinkStage::Ended);
        docs.extend(links.map(|link| link.doc).filter(|doc| Some(*doc) == drafted));
    }
    request(&docs)?;
    cx.retry(|| space.read_saved()).await?;
    if docs.is_empty() && session.mount.has_unsaved(&Some(path.clone()))? {
        // In a mount it may be a shared file under a new name, which this saves.
        cx.locate_saved_file(&args.file).await?;
    }
    for path in paths {
        if docs.is_empty() && session.folder.has_unsaved_file(path)? {
            // It may be a shared file under a new name.
            cx.showing(|| Progress::SavingChanges, cx.retry(|| session.folder.sync())).await?;
        }
        let mut more = &linked(&session.folder, path)? - &docs;
        if docs.is_empty() && more.is_empty() && space.entry(path)?.is_none() {
            more = once_linked(space, path)?;
        }
        request(&more)?;
        docs.extend(more);
    }
    if docs.is_empty() {
        require_unshown(space, &path, Grounds::AsCopy, cx).await?;
        if is_unshared_folder(space, &path) {
            cx.reply(Reply::NoLink { path: Text::of(path), was_shared: true });
            return Ok(());
        }
        let was_shared = |doc| space.links().iter().any(|link| link.doc == doc);
        let entry = space.entry(&path)?.filter(|entry| entry.file.is_some()).ok_or_else(|| {
            Failure::error(format!("the space has no file {path}"))
                .hint("Name the file that was shared.")
        })?;
        cx.reply(Reply::NoLink { path: Text::of(path), was_shared: was_shared(entry.version.doc) });
        return Ok(());
    }

    await_end(space, &docs, cx).await?;
    require_unshown(space, &path, Grounds::UntilRenewed, cx).await?;
    cx.reply(Reply::Ended(Text::of(&path)));
    let mut others = space.links().into_iter().filter(|link| link.stage == LinkStage::Open);
    if others.any(|link| link.path.is_some_and(|it| it != path && it.is_within(&path))) {
        cx.reply(Reply::InnerLinksStay);
    }
    Ok(())
}

/// Ends one link, and leaves any other to the same file.
async fn end_one(args: &Unshare, id: &str, is_recorded: &mut bool, cx: &Context) -> Result<()> {
    let session = cx.session(&args.file).await?;
    let (space, links) = (&session.space, session.space.links());
    let link = links.iter().find(|it| it.id.to_string() == id);
    let Some((link, path)) = link.and_then(|it| Some((it, Text::of(it.path.as_ref()?)))) else {
        return Err(Failure::error("that link has ended already").into());
    };
    space.unshare(link.handle())?;
    session.note_errands()?;
    *is_recorded = true;
    cx.retry(|| space.read_saved()).await?;
    await_end(space, &[link.handle()].into(), cx).await?;
    cx.reply(Reply::OneEnded(path));
    if space.links().iter().any(|it| it.stage != LinkStage::Ended && it.path == link.path) {
        cx.reply(Reply::OthersStay);
    }
    Ok(())
}

/// Carries out the requests that are recorded for these.
async fn await_end(space: &Space, docs: &BTreeSet<DocId>, cx: &Context) -> Result<()> {
    let waiting_for = || docs.iter().find_map(|doc| space.unsharing(*doc));
    let step = || async {
        space.take_up_unshares().await?;
        space.tend().await?;
        if waiting_for().is_some() {
            tokio::time::sleep(LOOK_EVERY).await;
            space.refresh().await?;
        }
        let waiting = cranny_engine::Error::Waiting(
            "a device of the sharer's or of an admin's must come online",
        );
        waiting_for().map_or(Ok(()), |_| Err(waiting))
    };
    let describe = || Progress::WaitingFor(Text::of(waiting_for().unwrap_or_default()));
    // Other duties can fail after the link has ended.
    if let (Err(failure), Some(step)) = (cx.showing(describe, cx.retry(step)).await, waiting_for())
    {
        return Err(match failure.kind {
            Kind::Unfinished => Failure::unfinished(format!("the link waits for {step}")),
            _ => failure,
        }
        .into());
    }
    Ok(())
}

/// Says which links no other store has.
pub fn name_those_that_end_with(session: &Session, store: &StoreSpec, cx: &Context) {
    let links = session.space.links_on(store.id).into_iter();
    let paths = BTreeSet::from_iter(
        links.filter_map(|(it, is_elsewhere)| it.path.filter(|_| !is_elsewhere)),
    );
    if !paths.is_empty() {
        cx.reply(Reply::EndWithStore(paths.iter().map(Text::of).collect()));
    }
}

/// Whether `path` was shared as a folder, and every link to it or to anything in it has ended.
fn is_unshared_folder(space: &Space, path: &DocPath) -> bool {
    let (ended, others): (Vec<_>, Vec<_>) =
        space.links().into_iter().partition(|link| link.stage == LinkStage::Ended);
    let mut shared = others.into_iter().flat_map(|link| [link.path, link.shared_as]).flatten();
    ended.into_iter().filter_map(|link| link.snapshot).any(|it| it.is_folder && it.path == *path)
        && !shared.any(|it| it.is_within(path))
}

/// Fails if a link to something else may show what is at or below `path`, on these grounds or surer ones.
/// Where that link is only out of date, it is put again instead, if this device can.
async fn require_unshown(
    space: &Space,
    path: &DocPath,
    weakest: Grounds,
    cx: &Context,
) -> Result<()> {
    let mut links = space.links();
    // A link to what lies inside is listed under a path that the user can see.
    let is_inner = |it: &DocPath| it != path && it.is_within(path);
    links.retain(|it| it.stage != LinkStage::Ended && !it.path.as_ref().is_some_and(is_inner));
    let refusal = |link: &LinkInfo| {
        let kind = if folder_of(link).is_some() { "folder" } else { "file" };
        let other = link.path.as_ref().unwrap_or(path);
        Failure::error(format!(
            "{path} has no link of its own now, but the link to the {kind} {other} may show it"
        ))
        .hint(format!("Run `cranny unshare` on that {kind} to end it."))
    };
    if let Some(link) = links.iter().find(|it| folder_of(it).is_some_and(|it| path.is_within(it))) {
        return Err(refusal(link).into());
    }
    if links.is_empty() {
        return Ok(());
    }
    let entries = space.entry(path)?.map(Ok).into_iter().chain(space.entries(Some(path)));
    for entry in entries.collect::<Result<Vec<_>, _>>()? {
        let doc = entry.version.doc;
        // Folders often have a file in common.
        let weakest = if entry.path == *path { weakest } else { Grounds::UntilRenewed };
        for (id, grounds) in space.links_showing(doc)? {
            let Some(link) = links.iter().find(|it| it.id == id && grounds <= weakest) else {
                continue;
            };
            let clear = cx.retry(|| space.clear_link_of(id, doc));
            if grounds != Grounds::UntilRenewed
                || !cx.showing(|| Progress::CopyingForLink, clear).await?
            {
                return Err(refusal(link).into());
            }
        }
    }
    Ok(())
}

fn folder_of(link: &LinkInfo) -> Option<&DocPath> {
    link.snapshot.as_ref().filter(|it| it.is_folder).map(|it| &it.path)
}

/// A symbolic link stands for its target. If it has taken the place of a file of the space, it stands
/// for that file too, and the target is the second path.
async fn locate(args: &Unshare, cx: &Context) -> Result<(Session, DocPath, Option<DocPath>)> {
    let typed = cx.path(&args.file);
    if let Some((above, name)) =
        typed.parent().zip(typed.file_name()).filter(|_| typed.is_symlink())
        && let Ok((session, above)) = cx.locate(above).await
        && let above = above.map(|it| format!("{it}/")).unwrap_or_default()
        && let Ok(path) = DocPath::new(&(above + &name.to_string_lossy()))
        && (session.space.entry(&path)?.is_some() || !linked(&session.folder, &path)?.is_empty())
    {
        let target = session.doc_path(&typed);
        if target.is_err()
            && cx.device().slot_of(&typed).is_ok_and(|it| it.folder() != session.root())
        {
            return Err(Failure::error(format!("{path} is a symbolic link into another space"))
                .hint("Name its target, or remove it to name the file that it replaced.")
                .into());
        }
        return Ok((session, path, target.ok().flatten()));
    }
    let (session, path) = cx.locate_unsaved_file(&args.file).await?;
    Ok((session, path, None))
}

/// The documents with a link that are at `path` in the space or on the disk, were there last, or
/// were shared there.
fn linked(folder: &Folder, path: &DocPath) -> Result<BTreeSet<DocId>> {
    let space = folder.space();
    let shown = space.entry(path)?.map(|entry| entry.version.doc);
    let showing = shown.map_or(Ok(Vec::new()), |doc| space.links_showing(doc))?;
    let mut docs = BTreeSet::new();
    for link in space.links().into_iter().filter(|link| link.stage != LinkStage::Ended) {
        let paths = [link.path, link.shared_as];
        if shown == Some(link.doc)
            || showing.contains(&(link.id, Grounds::AsShared))
            || paths.iter().flatten().any(|it| it == path)
            || folder.holds_at(path, link.doc)?
        {
            docs.insert(link.doc);
        }
    }
    Ok(docs)
}

/// The documents with a link that have ever had `path`.
fn once_linked(space: &Space, path: &DocPath) -> Result<BTreeSet<DocId>> {
    let mut docs = BTreeSet::new();
    for link in space.links().into_iter().filter(|link| link.stage != LinkStage::Ended) {
        if space.history(link.doc)?.iter().any(|one| one.path.as_ref() == Some(path)) {
            docs.insert(link.doc);
        }
    }
    Ok(docs)
}
