use anyhow::Result;
use cranny_api::spaces::{Attach, Reply};

use crate::{
    context::Context,
    passes::{check_in_step, pass},
};

pub async fn run(args: Attach, cx: &Context) -> Result<()> {
    let session = cx.session(args.from.as_ref().unwrap_or(&args.folder)).await?;
    super::store::check_folder_for(&cx.path(&args.folder), &session.space.stores(), cx)?;
    cx.confirm_adoption(&cx.path(&args.folder), session.space.id()).await?;
    let session = cx.device().reattach(session, &cx.path(&args.folder)).await?;
    check_in_step(&session, &pass(cx, &session).await?)?;
    cx.reply(Reply::Attached(session.root().into()));
    Ok(())
}
