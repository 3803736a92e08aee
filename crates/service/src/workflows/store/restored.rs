//! Telling a space that one of its stores has gone back to a backup.

use anyhow::Result;
use cranny_api::{
    Progress, Text,
    stores::{Place, Reply},
};

use super::{
    locate,
    membership::{name_keepers, require_all_safe},
};
use crate::{context::Context, describe, workflows::signpost};

const REMEMBERED: &str = "This device remembers the restore, and calls no revocation done until the \
                          store is swept. `cranny sync` or `cranny run` will go on.";

pub async fn run(args: Place, cx: &Context) -> Result<()> {
    let (session, store) = locate(&args.folder, &args.url, cx).await?;
    session.space.declare_restored(store.id)?;
    session.note_errands()?;
    let mended = cx.retry(|| session.space.mend_restored(store.id));
    let mended = cx.showing(|| Progress::Sweeping, mended).await;
    session.note_errands()?;
    mended.map_err(|failure| name_keepers(&session, failure.and_hint(REMEMBERED.into())))?;
    signpost::show_if_owed(&session, cx).await?;
    let read = cx.retry(|| session.space.mend_spoiled(store.id));
    cx.showing(|| Progress::ReadingEveryCopy, read).await?;
    require_all_safe(&session, store.id, "that store is swept", cx).await?;
    cx.reply(Reply::Restored(Text::of(&store.url)));
    let roster = session.space.devices();
    for revocation in session.space.status().revocations {
        if let Some(awaited) = revocation.waiting_for {
            let device = describe::name_in(&roster, revocation.device);
            cx.reply(Reply::RevocationWaits { device, what: Text::of(awaited.blocker) });
        }
    }
    Ok(())
}
