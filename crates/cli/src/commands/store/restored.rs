//! Telling a space that one of its stores has gone back to a backup.

use std::path::PathBuf;

use anyhow::Result;

use super::{
    locate,
    membership::{announce, require_nothing_lost},
};
use crate::{commands::signpost, context::Context, words};

const REMEMBERED: &str = "This device remembers the restore, and calls no revocation done until the \
                          store is swept. `cranny sync` or `cranny run` will go on.";

/// Say that a store has gone back to a backup, so that it is swept and refilled
///
/// A backup brings back what revocations have deleted, and lacks what was saved since. Run this on an
/// admin's device after every restore, also of a store that was removed.
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
    /// The store
    url: String,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (session, store) = locate(&args.folder, &args.url, cx).await?;
    session.space.declare_restored(store.id)?;
    session.note_errands()?;
    let mended = cx.retry(|| session.space.mend_restored(store.id));
    let mended = cx.showing(|| "Sweeping and refilling it".to_owned(), mended).await;
    session.note_errands()?;
    mended.map_err(|failure| failure.and_hint(REMEMBERED.into()))?;
    signpost::show_if_owed(&session, cx).await?;
    require_nothing_lost(&session, "that store is swept", cx).await?;
    announce(&store, "restored", "is swept, and has all that belongs on it.", cx);
    let roster = session.space.devices();
    for revocation in session.space.status().revocations {
        if let Some(awaited) = revocation.waiting_for {
            let (name, what) = (words::device_in(&roster, revocation.device), awaited.blocker);
            cx.warn(format!("The revocation of {name} waits for {}.", words::safe(what)));
        }
    }
    Ok(())
}
