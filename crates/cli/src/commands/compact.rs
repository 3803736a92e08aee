use std::path::PathBuf;

use anyhow::Result;
use cranny_format::enrolment::Role;
use serde_json::{Value, json};

use crate::{context::Context, report, words};

/// Free the room taken by versions that are past the history period
///
/// `cranny run` also does this now and then. Only an admin's device frees anything. A writer's
/// tells the admins what it no longer needs.
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let session = cx.session(&args.folder).await?;
    let compacted = cx.retry(|| session.space.compact());
    let done = cx.showing(|| "Freeing old versions".to_owned(), compacted).await?;
    session.remember_held_garbage(&done.held)?;
    let roster = session.space.devices();
    let held = done
        .held
        .iter()
        .map(|(id, bytes)| json!({"device": words::device_in(&roster, *id), "bytes": bytes}));
    cx.say(
        json!({
            "versions_dropped": done.versions_dropped,
            "blobs_freed": done.blobs_freed,
            "bytes_freed": done.bytes_freed,
            "files_repacked": done.files_repacked,
            "held_garbage": held.collect::<Value>(),
        }),
        format!(
            "Dropped {} and freed {}.",
            words::count(done.versions_dropped, "old version"),
            words::size(done.bytes_freed)
        ),
    );
    if done.files_repacked > 0 {
        cx.explain(format!(
            "Moved {} away from deleted ones. That frees more room after the history period.",
            words::count(done.files_repacked, "file")
        ));
    }
    if session.space.status().role < Role::Admin {
        cx.explain(
            "Only an admin's device frees old versions. This one has said what it no longer needs.",
        );
    }
    report::held_garbage(&roster, &done.held).into_iter().for_each(|line| cx.explain(line));
    Ok(())
}
