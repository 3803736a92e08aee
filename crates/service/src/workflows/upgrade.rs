use anyhow::Result;
use cranny_api::{
    Confirmation, Progress,
    upkeep::{Reply, Upgrade},
};
use cranny_device::Session;
use cranny_format::{Format, enrolment::Role};

use crate::{context::Context, failure::Failure};

const REMEMBERED: &str =
    "The upgrade is remembered, and `cranny sync` or `cranny run` on this device will finish it.";

pub async fn run(args: Upgrade, cx: &Context) -> Result<()> {
    let session = cx.whole_session(&args.folder).await?;
    cx.retry(|| session.space.refresh()).await?;
    let is_new = session.space.format() < Format::LATEST;
    if is_new {
        upgrade(&session, cx).await?;
    }
    let (folder, format) = (session.root().into(), session.space.format() as u8);
    cx.reply(Reply::Format { folder, format, is_new });
    Ok(())
}

async fn upgrade(session: &Session, cx: &Context) -> Result<()> {
    let space = &session.space;
    if space.status().role < Role::Admin {
        let failure = Failure::error("only an admin can upgrade a space");
        return Err(failure.hint("Run this on an admin's device: see `cranny devices`.").into());
    }
    // Whoever asks may only want a newer program, and must not stop their colleagues by that.
    let others = space.devices().iter().filter(|it| !it.revoked && it.id != space.device()).count();
    if others > 0 {
        cx.confirm(Confirmation::Upgrade { folder: session.root().into(), others }).await?;
    }
    space.upgrade()?;
    let tend = || async {
        // Once the keys have changed, a store that is out holds up only an admin's ordinary work.
        let tended = space.tend().await;
        if space.format() < Format::LATEST { tended } else { Ok(()) }
    };
    let tended = cx.showing(|| Progress::ChangingKeys, cx.retry(tend)).await;
    if space.format() < Format::LATEST {
        let unfinished = Failure::unfinished("the keys have not changed yet");
        return Err(tended.err().unwrap_or(unfinished).hint(REMEMBERED).into());
    }
    Ok(())
}
