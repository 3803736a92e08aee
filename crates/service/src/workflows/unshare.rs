use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::Result;
use cranny_api::{
    Progress, Text,
    links::{Reply, Unshare},
};
use cranny_device::Session;
use cranny_engine::{Grounds, LinkInfo, LinkStage, Revision, Space};
use cranny_folder::{Folder, is_backup};
use cranny_format::{DocId, DocPath, epoch::StoreSpec};

use crate::{
    context::Context,
    failure::{Failure, Kind},
};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// An upload may part the two halves of an editor's save by this many seconds.
const SAVE_SECONDS: u64 = 3600;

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
        #[cfg(unix)]
        if let Some(drafted) = session.mount.drafted_document(path)? {
            for link in unended(space).filter(|link| !link.follows && link.doc == drafted) {
                docs.extend(requests_for(space, link.doc, path));
            }
        }
    }
    request(&docs)?;
    cx.retry(|| space.read_saved()).await?;
    #[cfg(unix)]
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
        require_unshown(space, &path, &docs, cx).await?;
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
    require_unshown(space, &path, &docs, cx).await?;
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
        // Tending would see another link's copy through, which can take hours.
        let is_over = async {
            while waiting_for().is_some() || !space.is_copying_for_link() {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            tended = space.tend() => tended?,
            () = is_over => {}
        }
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

/// Says which links cannot be opened without a store.
pub fn name_those_that_end_with(session: &Session, store: &StoreSpec, cx: &Context) {
    let links = session.space.links_that_need(store.id).into_iter();
    let paths = BTreeSet::from_iter(links.filter_map(|it| it.path));
    if !paths.is_empty() {
        cx.reply(Reply::EndWithStore(paths.iter().map(Text::of).collect()));
    }
}

/// Says which links a revocation or a demotion ends.
pub fn name_lost(session: &Session, paths: &BTreeSet<DocPath>, cx: &Context) {
    if !paths.is_empty() {
        let paths = paths.iter().map(Text::of).collect();
        cx.reply_once(Reply::Lost { folder: session.root().into(), paths });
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

/// Fails if a link to something else may show what is at or below `path`, or a file that was just `unshared`.
/// Where that link is only out of date, it is put again instead, if this device can.
async fn require_unshown(
    space: &Space,
    path: &DocPath,
    unshared: &BTreeSet<DocId>,
    cx: &Context,
) -> Result<()> {
    let mut links = space.links();
    let is_unshared = |it: &&LinkInfo| {
        let is_asked = unshared.contains(&it.doc) || unshared.contains(&it.handle());
        is_asked && !it.follows && folder_of(it).is_none()
    };
    let mut files = BTreeMap::from_iter(links.iter().filter(is_unshared).map(|it| (it.doc, true)));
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
        *files.entry(entry.version.doc).or_default() |= entry.path == *path;
    }
    for (doc, is_named) in files {
        for link in links.iter().filter(|it| is_named && !it.follows && it.doc != doc) {
            if may_be_backup_of(&space.history(link.doc)?, &space.history(doc)?) {
                return Err(refusal(link).into());
            }
        }
        // Folders often have a file in common.
        let weakest = if is_named { Grounds::AsCopy } else { Grounds::UntilRenewed };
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

/// Whether one device gave the document with the history `old` the backup's name that it still has, at about
/// the time that it began `new`. A file that is saved with a backup and renamed in one step leaves no other trace.
fn may_be_backup_of(old: &[Revision], new: &[Revision]) -> bool {
    let mut steps = old.iter().filter(|it| it.live).flat_map(|moved| {
        old.iter().filter(|it| moved.parents.contains(&it.version.id)).map(move |it| (it, moved))
    });
    steps.any(|(before, moved)| {
        let Some((from, to)) = before.path.as_ref().zip(moved.path.as_ref()) else { return false };
        from != to
            && (is_backup(from, to) || to.as_str().starts_with(from.as_str()))
            && new.iter().filter(|it| it.parents.is_empty()).any(|start| {
                start.author == moved.author
                    && start.time.abs_diff(moved.time) <= SAVE_SECONDS
                    && (start.author != before.author || start.sequence > before.sequence)
            })
    })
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

/// What to unshare for the links that follow `path`, and for those whose files are at `path` in the space or
/// on the disk, were there last, or were shared there.
fn linked(folder: &Folder, path: &DocPath) -> Result<BTreeSet<DocId>> {
    let space = folder.space();
    let shown = space.entry(path)?.map(|entry| entry.version.doc);
    let showing = shown.map_or(Ok(Vec::new()), |doc| space.links_showing(doc))?;
    let mut requests = BTreeSet::new();
    for link in unended(space) {
        let is_here = [&link.path, &link.shared_as].into_iter().flatten().any(|it| it == path);
        let is_to_shown = shown == Some(link.doc);
        let is_for_doc = if link.follows {
            requests.extend(is_here.then(|| link.handle()));
            is_here && is_to_shown
        } else {
            is_here
                || is_to_shown
                || showing.contains(&(link.id, Grounds::AsShared))
                || folder.holds_at(path, link.doc)?
        };
        if is_for_doc {
            requests.extend(requests_for(space, link.doc, path));
        }
    }
    Ok(requests)
}

/// What to unshare for the links whose files have ever had `path`.
fn once_linked(space: &Space, path: &DocPath) -> Result<BTreeSet<DocId>> {
    let mut requests = BTreeSet::new();
    for link in unended(space).filter(|link| !link.follows) {
        if space.history(link.doc)?.iter().any(|one| one.path.as_ref() == Some(path)) {
            requests.extend(requests_for(space, link.doc, path));
        }
    }
    Ok(requests)
}

/// What to unshare for a document's links. That is the document, which covers links that are not known yet,
/// unless a link that follows another path began with it.
fn requests_for(space: &Space, doc: DocId, path: &DocPath) -> Vec<DocId> {
    let (others, meant): (Vec<_>, Vec<_>) = unended(space)
        .filter(|link| link.doc == doc)
        .partition(|link| link.follows && link.shared_as.as_ref() != Some(path));
    if others.is_empty() { vec![doc] } else { meant.iter().map(LinkInfo::handle).collect() }
}

fn unended(space: &Space) -> impl Iterator<Item = LinkInfo> {
    space.links().into_iter().filter(|link| link.stage != LinkStage::Ended)
}
