use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use crate::{context::Context, report::check_in_step, words};

/// Sync a space's folder again after it was moved, emptied or replaced
///
/// Files that are there are kept, and those that are missing are fetched again. Nothing is deleted
/// on other devices.
#[derive(clap::Args)]
pub struct Args {
    /// Where the space's files are to be
    folder: PathBuf,
    /// Where they were, if that has changed
    #[arg(long, value_name = "OLD")]
    from: Option<PathBuf>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let session = cx.session(args.from.as_ref().unwrap_or(&args.folder)).await?;
    super::store::check_folder_for(&cx.path(&args.folder), &session.space.stores(), cx)?;
    cx.confirm_adoption(&cx.path(&args.folder), session.space.id()).await?;
    let session = cx.device().reattach(session, &cx.path(&args.folder)).await?;
    check_in_step(&session, &super::sync::pass(cx, &session).await?)?;
    let folder = session.root();
    cx.say(
        json!({"folder": folder.to_string_lossy()}),
        format!("{} is in step again.", words::path(folder)),
    );
    Ok(())
}
