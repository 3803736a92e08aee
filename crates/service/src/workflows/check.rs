use std::collections::BTreeSet;

use anyhow::Result;
use cranny_api::{
    Progress, Text,
    upkeep::{Check, Checked, Reply},
};
use cranny_device::Session;
use cranny_format::DocPath;

use crate::{context::Context, describe, failure::Failure, words};

pub async fn run(args: Check, cx: &Context) -> Result<()> {
    let session = cx.session(&args.folder).await?;
    cx.catch_up(&session).await?;
    let checked = cx.retry(|| session.space.check(args.repair));
    let found = cx.showing(|| Progress::ReadingEveryCopy, checked).await?;
    session.folder.note_losses()?;
    let mut damaged: BTreeSet<_> = found.damaged.iter().map(|(path, _)| path.clone()).collect();
    if args.repair && !damaged.is_empty() {
        let saved;
        (saved, damaged) = save_again(&session, &found, cx).await?;
        saved.iter().for_each(|path| cx.reply(Reply::SavedAgain(Text::of(path))));
    }
    let (roster, issuers) = (session.space.devices(), session.space.other_issuers());
    cx.reply(Reply::Checked(Checked {
        objects: found.objects,
        bad_copies: found.bad_copies,
        repaired: found.repaired,
        unchecked: found.unchecked,
        in_vault: found.in_vault,
        records_lost: found.records_lost,
        lapsed: found.lapsed,
        damaged: damaged.iter().map(Text::of).collect(),
        other_issuers: issuers.into_iter().map(|id| describe::name_in(&roster, id)).collect(),
    }));
    if args.repair {
        super::signpost::show_if_owed(&session, cx).await?;
    }
    let is_in_doubt = |(path, version): &(DocPath, _)| {
        damaged.contains(path) && session.space.is_loss_in_doubt(*version)
    };
    let failure = if found.damaged.iter().any(is_in_doubt) {
        let documents = words::count(damaged.len(), "document");
        Failure::error(format!("{documents} could not be read: lost, or cut short on the way here"))
            .hint("Try another network, or run `cranny check --repair` on a device that holds those files.")
    } else if !damaged.is_empty() {
        Failure::error(format!(
            "no store has a good copy of {}",
            words::count(damaged.len(), "document")
        ))
        .hint("Run `cranny check --repair` on a device that holds those files.")
    } else if found.records_lost > 0 {
        let records = words::count(found.records_lost, "record");
        Failure::error(format!(
            "no store has a good copy of {records}, without which other devices and the kit miss changes"
        ))
        .hint(match args.repair {
            true => "Run `cranny check --repair` on an admin's device that is up to date.",
            false => "Run this again with --repair.",
        })
    } else if found.bad_copies > found.repaired && !args.repair {
        Failure::error("some copies are bad, though every document is whole")
            .hint("Run this again with --repair.")
    } else if let Some(refusal) = found.refusal.as_ref().filter(|_| found.unchecked > 0) {
        Failure::unfinished(format!(
            "some copies could not be checked, since {}",
            words::safe(refusal)
        ))
        .hint("Run this again once that store serves them.")
    } else if found.unchecked > 0 {
        Failure::unfinished("some copies are on stores that did not answer or would not serve them, or wait to be moved")
            .hint("`cranny status` names the stores or the move. Run this again afterwards.")
    } else if found.bad_copies > found.repaired {
        Failure::unfinished("some copies could not be put back")
            .hint("`cranny status` names a store that refuses them. If it names none, run this on an admin's device.")
    } else {
        return Ok(());
    };
    Err(failure.into())
}

/// Saves again the damaged files that the folder holds. Returns those, and the files of which a version stays lost.
pub async fn save_again(
    session: &Session,
    found: &cranny_engine::Check,
    cx: &Context,
) -> Result<(Vec<DocPath>, BTreeSet<DocPath>)> {
    let live = session.space.lost_files()?;
    let saved = cx.retry(|| session.folder.mend(found)).await?;
    let lost = found.damaged.iter().filter(|it| !(live.contains(it) && saved.contains(&it.0)));
    let lost = lost.map(|(path, _)| path.clone()).collect();
    Ok((saved, lost))
}
