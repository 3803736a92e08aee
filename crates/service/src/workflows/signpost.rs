use anyhow::Result;
use cranny_api::spaces::{Reply, Signpost};
use cranny_device::Session;
use cranny_format::code;

use crate::context::Context;

pub async fn run(args: Signpost, cx: &Context) -> Result<()> {
    let session = cx.session(&args.folder).await?;
    let current = || async {
        session.space.refresh().await?;
        session.space.signpost()
    };
    show(&session, &cx.retry(current).await?, false, cx).await
}

/// Hands over a signpost at once, if what a command has just changed would stop the kit.
pub async fn show_if_owed(session: &Session, cx: &Context) -> Result<()> {
    let Some(signpost) = session.signpost_owed()? else { return Ok(()) };
    show(session, &signpost, true, cx).await
}

async fn show(
    session: &Session,
    signpost: &code::Signpost,
    is_owed: bool,
    cx: &Context,
) -> Result<()> {
    cx.reply(Reply::Signpost { code: signpost.to_string(), is_owed });
    if cx.let_output_drain().await.is_ok() {
        session.note_signpost(signpost)?;
    }
    Ok(())
}
