use anyhow::Result;
use cranny_api::{
    Confirmation, LocalPath,
    past::{Reply, Undo},
};
use cranny_folder::{Fate, Restored};

use super::{
    exposure::{change, check_since, find, suspects},
    restore::report,
};
use crate::{context::Context, describe, failure::Failure, passes::progress, words};

pub async fn run(args: Undo, cx: &Context) -> Result<()> {
    let (found, coverage) = find(&args.lost, cx).await?;
    let mut outcomes = vec![coverage];
    for (session, device) in found {
        let suspects = suspects(&args.lost, &device, Some(args.since), cx);
        let (name, folder) = (describe::name(&device), LocalPath::from(session.root()));
        let undone = async {
            // Work in the mount may build on a change, which then stays.
            #[cfg(unix)]
            if session.mount.has_unsaved(&None)? {
                cx.retry(|| session.mount.sync()).await?;
            }
            // Counting reads the whole catalogue, so it is done only for a question. None is
            // needed where nobody can answer: the history keeps what is taken back.
            if cx.will_ask() {
                let changed = session.folder.exposure(suspects.clone()).await?.changed;
                let goes = |fate| {
                    fate == Fate::Standing || fate == Fate::InDoubt && args.distrust_its_clock
                };
                let changes = changed.iter().filter(|one| goes(one.fate)).count();
                if changes > 0 {
                    let (device, folder) = (name.clone(), folder.clone());
                    cx.confirm(Confirmation::Undo { changes, device, folder }).await?;
                }
            }
            let undone = cx.retry(|| async {
                match args.distrust_its_clock {
                    true => session.folder.undo_in_doubt(suspects.clone()).await,
                    false => session.folder.undo(suspects.clone()).await,
                }
            });
            anyhow::Ok(cx.showing(|| progress(&session), undone).await?)
        };
        // One space's refusal neither stops the others nor hides what was done in them.
        cx.reply(Reply::Undoing { device: name.clone(), folder: folder.clone() });
        match undone.await {
            Ok(done) => outcomes.extend([
                report(&session, &done, cx),
                check_doubts(&done, cx),
                check_since(&args.lost, &session, &device, args.since, cx).await,
            ]),
            Err(error) => {
                cx.reply(Reply::NotUndone(folder.clone()));
                outcomes.push(Err(error));
            }
        }
        if !device.revoked {
            cx.reply(Reply::StillWrites { device: name, folder });
        }
    }
    Ok(Failure::unless_all(outcomes)?)
}

/// Fails if changes were left that only the user can date.
fn check_doubts(done: &Restored, cx: &Context) -> Result<()> {
    let doubtful = Vec::from_iter(done.left_alone.iter().filter(|one| one.fate == Fate::InDoubt));
    for one in &doubtful {
        cx.reply(Reply::InDoubt(change(one)));
    }
    if doubtful.is_empty() {
        return Ok(());
    }
    let count = words::count(doubtful.len(), "change");
    let failure = Failure::error(format!("{count} may be honest work, and stayed"));
    Err(failure
        .hint("Add --trust-its-clock to keep such changes, or --distrust-its-clock to take them back.")
        .into())
}
