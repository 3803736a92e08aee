use anyhow::Result;
use cranny_api::{
    Progress,
    upkeep::{Reply, Upgrade},
};
use cranny_engine::Space;
use cranny_format::{Format, enrolment::Role};

use crate::{context::Context, failure::Failure};

const LATER: &str =
    "Once the stores have room, `cranny sync` or `cranny run` on this device changes them.";

pub async fn run(args: Upgrade, cx: &Context) -> Result<()> {
    let session = cx.whole_session(&args.folder).await?;
    let space = &session.space;
    cx.retry(|| space.refresh()).await?;
    let before = space.format();
    if before < Format::LATEST && space.status().role >= Role::Admin {
        upgrade(space, cx).await?;
    }
    let (folder, format) = (session.root().into(), space.format());
    let (is_new, awaits_admin) = (before < format, format < Format::LATEST);
    cx.reply(Reply::Format { folder, format: format as u8, is_new, awaits_admin });
    Ok(())
}

async fn upgrade(space: &Space, cx: &Context) -> Result<()> {
    let tend = || async {
        // Once the keys have changed, a store that is out holds up only an admin's ordinary work.
        let tended = space.tend().await;
        if space.format() < Format::LATEST { tended } else { Ok(()) }
    };
    let tended = cx.showing(|| Progress::ChangingKeys, cx.retry(tend)).await;
    if space.format() < Format::LATEST {
        let unfinished = Failure::unfinished("the keys have not changed yet");
        return Err(tended.err().unwrap_or(unfinished).hint(LATER).into());
    }
    Ok(())
}
