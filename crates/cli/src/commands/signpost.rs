use std::path::PathBuf;

use anyhow::Result;
use cranny_device::Session;
use cranny_format::code::Signpost;
use serde_json::json;

use crate::{codes, context::Context};

/// Print a code that keeps the recovery kit working. Keep it with the kit
///
/// A command that changes where keys are kept, or a credential, prints one itself, and `cranny status` says
/// when another is due. It holds those stores' credentials and no key to any document.
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let session = cx.session(&args.folder).await?;
    let current = || async {
        session.space.refresh().await?;
        session.space.signpost()
    };
    show(&session, &cx.retry(current).await?, cx).await
}

/// Hands over a signpost at once, if what a command has just changed would stop the kit.
pub async fn show_if_owed(session: &Session, cx: &Context) -> Result<()> {
    let Some(signpost) = session.signpost_owed()? else { return Ok(()) };
    cx.warn("THE RECOVERY KIT NEEDS THIS SIGNPOST from now on. Keep it with the kit.");
    show(session, &signpost, cx).await
}

async fn show(session: &Session, signpost: &Signpost, cx: &Context) -> Result<()> {
    let code = signpost.to_string();
    cx.say(json!({"signpost": code}), codes::as_shown(&code, cx.columns()));
    cx.explain("For `cranny recover`, put it in the same file as the kit, after it.");
    if cx.let_output_drain().await.is_ok() {
        session.note_signpost(signpost)?;
    }
    Ok(())
}
