use anyhow::Result;
use cranny_folder::{Fate, Restored};
use serde_json::json;

use super::{
    exposure::{Lost, change},
    restore::report,
    sync::progress,
};
use crate::{
    context::Context,
    failure::Failure,
    when::{self, When},
    words,
};

/// Take back what a lost device changed since it went missing
///
/// Its edits, renames, deletions and new files are all reversed, and stay in the history. A file
/// that someone else has changed since is left alone, and named. So is a change that it dates before
/// the loss and that this device first saw after, since that may be honest work.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    lost: Lost,
    /// When it went missing: 3h (ago), yesterday, 14:30 or 2027-01-31
    #[arg(long, value_name = "WHEN", value_parser = when::moment)]
    since: When,
    /// Also take back the changes that it dates earlier, if this device first saw them after that
    #[arg(long, conflicts_with = "trust_its_clock")]
    distrust_its_clock: bool,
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
                let goes = |fate| {
                    fate == Fate::Standing || fate == Fate::InDoubt && args.distrust_its_clock
                };
                let standing = changed.iter().filter(|one| goes(one.fate)).count();
                let changes = words::count(standing, "change");
                if standing > 0 {
                    cx.confirm(&format!("Take back {changes} that {name} made in {folder}?"))
                        .await?;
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
        cx.explain(format!("{name} in {folder}"));
        match undone.await {
            Ok(done) => outcomes.extend([
                report(&session, &done, cx),
                check_doubts(&done, cx),
                args.lost.check_since(&session, &device, args.since, cx).await,
            ]),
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

/// Fails if changes were left that only the user can date.
fn check_doubts(done: &Restored, cx: &Context) -> Result<()> {
    let doubtful = Vec::from_iter(done.left_alone.iter().filter(|one| one.fate == Fate::InDoubt));
    for one in &doubtful {
        let path = one.after.as_ref().or(one.before.as_ref());
        cx.say(json!({"path": path, "change": "in-doubt"}), format!("In doubt: {}", change(one)));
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
