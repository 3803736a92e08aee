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
    damaged.iter().for_each(|path| cx.explain(format!("Damaged: {}", words::safe(path))));
    let failure = if !damaged.is_empty() {
        Failure::error(format!(
            "no store has a good copy of {}",
            words::count(damaged.len(), "document")
        ))
        .hint("Run `cranny check --repair` on a device that holds those files.")
    } else if found.bad_copies > found.repaired && !args.repair {
        Failure::error("some copies are bad, though every document is whole")
            .hint("Run this again with --repair.")
    } else if found.bad_copies > found.repaired || found.unchecked > 0 {
        Failure::unfinished("some copies are on stores that did not answer")
            .hint("`cranny status` names the stores. Run this again when they are back.")
    } else {
        return Ok(());
    };
    Err(failure.into())
}
