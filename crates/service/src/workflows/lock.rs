use anyhow::Result;
use cranny_api::device::Reply;

use crate::{
    context::Context,
    latch::{self, Latch},
};

pub async fn lock(cx: &Context) -> Result<()> {
    let has_passphrase = cx.device().home().has_passphrase()?;
    let tell = || cx.reply(Reply::Locked { is_running: cx.is_running(), has_passphrase });
    // This request resumes once the daemon has replaced itself, and only then ends.
    latch::lock(cx, Latch::Asked, tell).await
}

pub async fn unlock(cx: &Context) -> Result<()> {
    cx.unlock().await?;
    cx.reply(Reply::Unlocked { is_running: cx.is_running() });
    Ok(())
}
