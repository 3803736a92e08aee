use std::path::PathBuf;

use anyhow::Result;
use cranny_engine::Space;
use cranny_format::{Format, enrolment::Role};
use serde_json::json;

use crate::{context::Context, failure::Failure, words};

const REMEMBERED: &str =
    "The upgrade is remembered, and `cranny sync` or `cranny run` on this device will finish it.";

/// Raise a space that an earlier version made to the newest stored format
///
/// This installs no program. First install this version on the space's devices: an earlier one
/// stops syncing and cannot revoke, and keeps its changes until it is replaced. Only an admin can
/// upgrade, and it cannot be undone. No content moves, and links and the recovery kit keep working.
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let session = cx.whole_session(&args.folder).await?;
    let (space, folder) = (&session.space, words::path(session.root()));
    cx.retry(|| space.refresh()).await?;
    let was_due = space.format() < Format::LATEST;
    if was_due {
        ask(space, &folder, cx).await?;
        space.upgrade()?;
        let tended = cx.showing(|| "Changing the keys".to_owned(), cx.retry(|| space.tend())).await;
        // Once the keys have changed, what is left is any admin's ordinary work.
        if space.format() < Format::LATEST {
            let unfinished = Failure::unfinished("the keys have not changed yet");
            return Err(tended.err().unwrap_or(unfinished).hint(REMEMBERED).into());
        }
    }
    let format = space.format();
    cx.say(
        json!({"folder": session.root().to_string_lossy(), "format": format as u8, "upgraded": was_due}),
        match was_due {
            true => format!("{folder} is now in format {format}."),
            false => format!("{folder} is in format {format} already."),
        },
    );
    if was_due {
        cx.explain(
            "A device with an earlier version keeps its changes until you install this one there.",
        );
    }
    Ok(())
}

/// Someone who types this command may only want a newer program, and must not stop their colleagues.
async fn ask(space: &Space, folder: &str, cx: &Context) -> Result<()> {
    if space.status().role < Role::Admin {
        let failure = Failure::error("only an admin can upgrade a space");
        return Err(failure.hint("Run this on an admin's device: see `cranny devices`.").into());
    }
    let others = space.devices().iter().filter(|it| !it.revoked && it.id != space.device()).count();
    if others == 0 {
        return Ok(());
    }
    let (others, version) = (words::count(others, "other device"), env!("CARGO_PKG_VERSION"));
    cx.confirm(&format!(
        "Upgrade {folder} for good? It has {others}. Any with a Cranny older than {version} stops syncing, and cannot revoke, until it gets this version."
    ))
    .await
}
