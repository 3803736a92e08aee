use std::{collections::HashSet, path::PathBuf};

use anyhow::Result;
use clap::builder::NonEmptyStringValueParser;
use cranny_device::Session;
use cranny_folder::{Fate, Restored, Rewind};
use serde_json::json;

use super::{exposure::change, sync::progress};
use crate::{
    context::Context,
    failure::{Failure, Kind},
    report::check_placed,
    when::{self, When},
    words,
};

/// Bring back an earlier version, a deleted file, or a folder as it was
///
/// With no option, a deleted file comes back as it last was. What is there now stays in the
/// history, so a restore can itself be taken back.
#[derive(clap::Args)]
pub struct Args {
    /// The file or, with --at, a folder or the whole space
    path: PathBuf,
    /// The version, as `cranny history` shows it
    #[arg(long, value_name = "V", conflicts_with = "at", value_parser = NonEmptyStringValueParser::new())]
    version: Option<String>,
    /// The moment to go back to: 3h (ago), yesterday, 14:30 or 2027-01-31
    #[arg(long, value_name = "WHEN", value_parser = when::moment)]
    at: Option<When>,
    /// Also delete the files that were added since
    #[arg(long, requires = "at")]
    remove_newer: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (session, scope) = cx.locate(&args.path).await?;
    let (folder, working) = (&session.folder, || progress(&session));
    let done = match (args.at, scope.clone()) {
        (Some(at), scope) => {
            let rewind = Rewind { scope, moment: at.seconds(), remove_newer: args.remove_newer };
            cx.showing(working, cx.retry(|| folder.rewind(rewind.clone()))).await?
        }
        (None, Some(path)) => {
            cx.showing(working, cx.retry(|| folder.restore(&path, args.version.as_deref()))).await?
        }
        (None, None) => {
            return Err(Failure::new(Kind::Usage, "a whole space needs --at WHEN").into());
        }
    };
    if let Some(path) = scope
        && !done.restored.is_empty()
        && folder.ignores(&path)?
    {
        let path = words::safe(path);
        cx.warn(format!("The ignore rules leave {path} out, so it changes only on other devices."));
    }
    report(&session, &done, cx)
}

/// Says what was brought back, and fails if something could not be.
pub fn report(session: &Session, done: &Restored, cx: &Context) -> Result<()> {
    for (verb, paths) in [("restored", &done.restored), ("removed", &done.removed)] {
        for path in paths {
            let text = words::sentence(&format!("{verb} {}", words::safe(path)));
            cx.say(json!({"path": path, "change": verb}), text);
        }
    }
    for one in &done.failed {
        let (path, reason) = (words::safe(&one.path), words::safe(&one.reason));
        cx.say(
            json!({"path": one.path, "change": "failed", "reason": one.reason.to_string()}),
            format!("Could not restore {path}: {reason}."),
        );
    }
    for one in done.left_alone.iter().filter(|one| one.fate != Fate::InDoubt) {
        cx.warn(format!("Left alone: {}", change(one)));
    }
    if *done == Restored::default() {
        cx.explain("Nothing had to change.");
    }
    anyhow::ensure!(
        done.failed.is_empty(),
        "{} could not be restored",
        words::count(done.failed.len(), "file")
    );
    let changed = HashSet::<_>::from_iter(done.restored.iter().chain(&done.removed));
    Ok(check_placed(session, &session.folder.status(), |path| changed.contains(path))?)
}
