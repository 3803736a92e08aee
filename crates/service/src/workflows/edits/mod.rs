//! Changing and reading a space's files with no directory in between.

mod aftermath;
mod download;
mod upload;

use std::{collections::BTreeSet, path::Path};

use anyhow::{Result, ensure};
use cranny_api::{
    Confirmation, Progress, Text,
    edits::{MakeFolder, Move, Remove, Reply},
};
use cranny_device::Session;
use cranny_engine::Outcome;
use cranny_folder::{BRAKE_FILES_MAX, Edit, Job, Watchlist, is_ignored_by_default};
use cranny_format::DocPath;

pub use self::{download::download, upload::upload};
use crate::{
    context::Context,
    failure::{Failure, Kind},
    words::count,
};

/// How many files a question about a deletion names.
const NAMED_MAX: usize = 10;

const IGNORED: &str = "such names are ignored, so it would reach no folder";

pub async fn make_folder(args: MakeFolder, cx: &Context) -> Result<()> {
    let (session, mut paths) = locate([&*args.path], cx).await?;
    let path = paths.remove(0);
    ensure!(!is_ignored(&session, &path, true)?, "{IGNORED}");
    save_all(&session, vec![Edit::making_folder(&session.space, path.clone())?], cx).await?;
    cx.reply(Reply::MadeFolder(Text::of(path)));
    Ok(())
}

pub async fn move_to(Move { from, to }: Move, cx: &Context) -> Result<()> {
    let (session, paths) = locate([&*from.path, &*to], cx).await?;
    let edits = Edit::moving(&session.space, &paths[0], from.version.as_deref(), &paths[1])?;
    ensure!(!is_ignored(&session, &paths[1], from.version.is_none())?, "{IGNORED}");
    #[cfg(unix)]
    ensure!(
        !session.folder.has_rules_within(&paths[0])?,
        "{} has ignore rules of its own, which would stay behind; move it with your file manager",
        paths[0]
    );
    let list = Watchlist::of(&session.space, &edits, &paths[..1])?;
    let files = save_all(&session, edits, cx).await?;
    let aftermath = aftermath::learn(&session, &list, cx).await?;
    cx.reply(Reply::Moved { from: Text::of(&paths[0]), to: Text::of(&paths[1]), files, aftermath });
    Ok(())
}

pub async fn remove(args: Remove, cx: &Context) -> Result<()> {
    let (session, paths) = locate(args.paths.iter().map(|it| &*it.path), cx).await?;
    let versions = args.paths.into_iter().map(|it| it.version);
    let seen = Vec::from_iter(paths.iter().cloned().zip(versions));
    let edits = Edit::removing(&session.space, &seen)?;
    let list = Watchlist::of(&session.space, &edits, &paths)?;
    let named = BTreeSet::from_iter(&paths);
    let files = Vec::from_iter(edits.iter().filter(|it| it.is_file).map(|it| &it.path));
    if files.len() > BRAKE_FILES_MAX || files.iter().any(|path| !named.contains(path)) {
        let first = files.iter().take(NAMED_MAX).map(Text::of).collect();
        cx.confirm(Confirmation::Remove { files: files.len(), first }).await?;
    }
    let files = save_all(&session, edits, cx).await?;
    cx.reply(Reply::Removed { files, aftermath: aftermath::learn(&session, &list, cx).await? });
    Ok(())
}

/// A device with no directory has no rules of its own. It adds no name that colleagues' folders would leave out.
fn is_ignored(session: &Session, path: &DocPath, is_folder: bool) -> Result<bool> {
    if session.folder.has_directory() {
        return Ok(session.folder.keeps_back(path, is_folder)?);
    }
    Ok(is_ignored_by_default(path.as_str(), is_folder) && session.space.entry(path)?.is_none())
}

/// Opens the one space that holds these paths, to change it, and reads its news.
async fn locate(
    typed: impl IntoIterator<Item = &Path>,
    cx: &Context,
) -> Result<(Session, Vec<DocPath>)> {
    let typed = Vec::from_iter(typed);
    let session = open(typed.first().copied(), cx).await?;
    let paths = typed.iter().map(|it| path_in(&session, it, cx)).collect::<Result<_>>()?;
    Ok((session, paths))
}

async fn open(typed: Option<&Path>, cx: &Context) -> Result<Session> {
    let typed = typed.ok_or_else(|| Failure::new(Kind::Usage, "no file was named"))?;
    let session = cx.session(typed).await?;
    #[cfg(unix)]
    if session.folder.is_paused()? {
        return Err(cranny_folder::Error::Paused(cranny_folder::PAUSED.into()).into());
    }
    cx.catch_up(&session).await?;
    Ok(session)
}

fn path_in(session: &Session, typed: &Path, cx: &Context) -> Result<DocPath> {
    let whole = || Failure::new(Kind::Usage, "that is a whole space; name something in it");
    Ok(session.doc_path(&cx.path(typed))?.ok_or_else(whole)?)
}

/// Returns once the stores have all of these, with how many are of files.
async fn save_all(session: &Session, edits: Vec<Edit>, cx: &Context) -> Result<usize> {
    let (jobs, mut files) = (session.editor.begin(edits), 0);
    for job in &jobs {
        let saved = async {
            let outcomes = cx.showing(|| Progress::SavingChanges, save(session, job, cx)).await?;
            let mut failure = None;
            for (edit, outcome) in job.edits().iter().zip(outcomes) {
                match outcome {
                    Ok(_) => files += usize::from(edit.is_file),
                    Err(why) => failure = Some(format!("cannot save {}: {why}", edit.path)),
                }
            }
            failure.map_or(Ok(()), |why| Err(Failure::error(why)))
        };
        saved.await.map_err(|failure| match files {
            0 => failure,
            _ => failure.and_hint(format!("It is done for {}.", count(files, "file"))),
        })?;
    }
    Ok(files)
}

async fn save(session: &Session, job: &Job, cx: &Context) -> Result<Vec<Outcome>, Failure> {
    let slot = cx.device().slot_of(session.root()).ok();
    cx.retry_in(slot.as_ref(), || job.save()).await.map_err(|failure| match job.is_queued() {
        true => failure.and_hint("The change may still go out once the stores answer.".into()),
        false => failure,
    })
}
