use anyhow::Result;
use cranny_api::{
    Progress,
    upkeep::{Compact, Compacted, Reply},
};

use crate::{context::Context, describe};

pub async fn run(args: Compact, cx: &Context) -> Result<()> {
    let session = cx.session(&args.folder).await?;
    let compacted = cx.retry(|| session.space.compact());
    let done = cx.showing(|| Progress::FreeingOldVersions, compacted).await?;
    session.remember_held_garbage(&done.held)?;
    cx.reply(Reply::Compacted(Compacted {
        versions_dropped: done.versions_dropped,
        blobs_freed: done.blobs_freed,
        bytes_freed: done.bytes_freed,
        files_repacked: done.files_repacked,
        held: describe::held_garbage(&session.space.devices(), &done.held),
        role: describe::role(session.space.status().role),
    }));
    Ok(())
}
