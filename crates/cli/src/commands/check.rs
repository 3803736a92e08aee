use std::{collections::BTreeSet, path::PathBuf};

use anyhow::Result;
use serde_json::json;

use crate::{context::Context, failure::Failure, words};

/// Read and verify every copy of everything that a space stores
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
    /// Replace missing and corrupt copies from good ones
    #[arg(long)]
    repair: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let session = cx.session(&args.folder).await?;
    cx.catch_up(&session).await?;
    let checked = cx.retry(|| session.space.check(args.repair));
    let found = cx.showing(|| "Reading every copy".to_owned(), checked).await?;
    session.folder.note_losses()?;
    let mut damaged: BTreeSet<_> = found.damaged.iter().map(|(path, _)| path).collect();
    if args.repair && !damaged.is_empty() {
        for path in cx.retry(|| session.folder.mend(&found)).await? {
            cx.explain(format!("Saved again from this device: {}", words::safe(&path)));
            damaged.remove(&path);
        }
    }
    cx.say(
        json!({
            "objects": found.objects,
            "bad_copies": found.bad_copies,
            "repaired": found.repaired,
            "unchecked": found.unchecked,
            "in_vault": found.in_vault,
            "records_lost": found.records_lost,
            "lapsed": found.lapsed,
            "damaged": damaged,
        }),
        format!(
            "Checked {}. Copies missing or corrupt: {}. Repaired: {}.",
            words::count(found.objects, "object"),
            found.bad_copies,
            found.repaired
        ),
    );
    if found.in_vault > 0 {
        let objects = words::count(found.in_vault, "object");
        cx.explain(format!("Not checked: {objects} in the vault. Run this on a lender for those."));
    }
    if found.lapsed > 0 {
        cx.warn(format!(
            "No store has the content of {}, past the history period and no longer listed. Unless a \
             compaction of full stores was interrupted, the stores have lost it.",
            words::count(found.lapsed, "old version")
        ));
    }
    let roster = session.space.devices();
    for admin in session.space.other_issuers() {
        let name = words::device_in(&roster, admin);
        cx.explain(format!(
            "Not checked: the keys that {name} gave to others. Run this there for those."
        ));
    }
    if args.repair {
        super::signpost::show_if_owed(&session, cx).await?;
    }
    damaged.iter().for_each(|path| cx.explain(format!("Damaged: {}", words::safe(path))));
    let failure = if !damaged.is_empty() {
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
    } else if found.unchecked > 0 {
        Failure::unfinished("some copies are on stores that did not answer, or wait to be moved")
            .hint("`cranny status` names the stores or the move. Run this again afterwards.")
    } else if found.bad_copies > found.repaired {
        Failure::unfinished("some copies could not be put back")
            .hint("`cranny status` names a store that refuses them. If it names none, run this on an admin's device.")
    } else {
        return Ok(());
    };
    Err(failure.into())
}
