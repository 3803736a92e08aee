use anyhow::{Result, bail};
use cranny_api::{
    Text,
    files::{Deletions, Hold, Reply, Verdict},
};
use cranny_device::Session;
use cranny_folder::{Answer, Answered, FolderStatus, HeldChange, Question};

use crate::{
    context::Context,
    describe,
    passes::{self, check_placed},
};

pub async fn run(args: Deletions, cx: &Context) -> Result<()> {
    let session = cx.whole_session_or_mount(&args.folder).await?;
    let in_mount = session.mount.question()?;
    cx.catch_up(&session).await?;
    let folder = &session.folder;
    let (status, asked) = folder.question().await?;
    let status = session.mount.add_to(status);
    let digest = in_mount.add_to(asked.digest(status.holds()));
    let (deletions, overwrites) = (status.held_deletions, status.held_overwrites());
    if args.shown.is_some_and(|shown| shown != (deletions, overwrites))
        || args.digest.is_some_and(|seen| seen != digest)
    {
        bail!("the held changes are no longer those that you saw; look at them again");
    }
    if args.verdict == Some(Verdict::Confirm) {
        let Answered { deletions: deleted, overwrites: overwritten } =
            cx.retry(|| folder.answer_to(&asked, Answer::Confirm)).await?;
        let mounted = session.mount.answer(&in_mount, Answer::Confirm)?;
        let (deleted, overwritten) =
            (deleted + mounted.deletions, overwritten + mounted.overwrites);
        save(cx, &session, &asked).await?;
        cx.reply(Reply::Confirmed { deleted, overwritten });
    } else if args.verdict == Some(Verdict::Undo) {
        let undone = cx.retry(|| folder.answer_to(&asked, Answer::Undo)).await?;
        let both = [undone, session.mount.answer(&in_mount, Answer::Undo)?];
        let files = both.iter().map(|it| it.deletions + it.overwrites).sum();
        let others =
            Vec::from_iter(status.waiting.iter().filter(|it| it.reason.held_change().is_none()));
        let after = save(cx, &session, &asked).await?;
        check_placed(&session, &after, |path| others.iter().all(|it| it.path != *path))?;
        cx.reply(Reply::BroughtBack { files });
    } else {
        let holds = status.holds().map(|it| Hold {
            path: Text::of(&it.path),
            is_deletion: it.change == HeldChange::Deletion,
            reason: describe::reason(&it.reason),
        });
        cx.reply(Reply::Held { deletions, overwrites, holds: holds.collect(), digest });
    }
    Ok(())
}

/// Saves what an answer has changed. Long downloads are left to `run`.
async fn save(cx: &Context, session: &Session, asked: &Question) -> Result<FolderStatus> {
    if !session.folder.is_busy() {
        return Ok(passes::pass(cx, session).await?);
    }
    cx.retry(|| session.mount.sync()).await?;
    Ok(cx.retry(|| session.folder.save_answer(asked)).await?)
}
