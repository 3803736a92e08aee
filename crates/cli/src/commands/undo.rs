use anyhow::Result;
use cranny_folder::Fate;

use super::{exposure::Lost, restore::report, sync::progress};
use crate::{
    context::Context,
    failure::Failure,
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
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (found, coverage) = args.lost.find(cx).await?;
    let mut outcomes = vec![coverage];
    for (session, device) in found {
        let suspects = args.lost.suspects(&device, Some(args.since));
        let (name, folder) = (words::device(&device), words::path(session.root()));
        let undone = async {
            // Counting reads the whole catalogue, so it is done only for a question. None is
            // needed where nobody can answer: the history keeps what is taken back.
            if cx.will_ask() {
                let changed = session.folder.exposure(suspects.clone()).await?.changed;
                let standing = changed.iter().filter(|one| one.fate == Fate::Standing).count();
                let changes = words::count(standing, "change");
                if standing > 0 {
                    cx.confirm(&format!("Take back {changes} that {name} made in {folder}?"))
                        .await?;
                }
            }
            let undone = cx.retry(|| session.folder.undo(suspects.clone()));
            anyhow::Ok(cx.showing(|| progress(&session), undone).await?)
        };
        // One space's refusal neither stops the others nor hides what was done in them.
        cx.explain(format!("{name} in {folder}"));
        match undone.await {
            Ok(done) => outcomes.push(report(&done, cx)),
            Err(error) => {
                cx.warn(format!("NOT UNDONE: {folder}."));
                outcomes.push(Err(error));
            }
        }
        if !device.revoked {
            cx.warn(format!("{name} can still write to {folder}. `cranny revoke` stops it."));
        }
    }
    Ok(Failure::unless_all(outcomes)?)
}
