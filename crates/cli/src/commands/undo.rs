use anyhow::Result;
use cranny_folder::{Fate, Restored};

use super::{
    exposure::{Lost, change},
    restore::report,
    sync::progress,
};
use crate::{
    context::Context,
    when::{self, When},
    words,
};

/// Take back what a lost device changed since it went missing
///
/// Its edits, renames, deletions and new files are all reversed, and stay in the history. A file
/// that someone else has changed since is left alone, and named.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    lost: Lost,
    /// When it went missing: 3h (ago), yesterday, 14:30 or 2027-01-31
    #[arg(long, value_name = "WHEN", value_parser = when::moment)]
    since: When,
    /// Do not ask first
    #[arg(long, short)]
    yes: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let mut all = Restored::default();
    for (session, device) in args.lost.find(cx).await? {
        let suspects = args.lost.suspects(&device, Some(args.since));
        let (name, folder) = (words::device(&device), words::path(session.root()));
        let changed = session.folder.exposure(suspects.clone()).await?.changed;
        let standing = changed.iter().filter(|one| one.fate == Fate::Standing).count();
        if standing > 0 && !args.yes {
            let changes = words::count(standing, "change");
            cx.confirm(&format!("Take back {changes} that {name} made in {folder}?")).await?;
        }
        let undone = cx.retry(|| session.folder.undo(suspects.clone()));
        let done = cx.showing(|| progress(&session), undone).await?;
        all.restored.extend(done.restored);
        all.removed.extend(done.removed);
        all.failed.extend(done.failed);
        for one in changed.iter().filter(|one| one.fate == Fate::BuiltOn) {
            cx.warn(format!("Left alone: {}", change(one)));
        }
        if !device.revoked {
            cx.warn(format!("{name} can still write to {folder}. `cranny revoke` stops it."));
        }
    }
    report(&all, cx)
}
