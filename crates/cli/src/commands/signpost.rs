use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use crate::context::Context;

/// Print a code that keeps the recovery kit working. Keep it with the kit
///
/// Make a new one after revoking an admin, and after changing a home store or its credential. It
/// holds the home stores' credentials and no key to any document.
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let space = cx.session(&args.folder).await?.space;
    let current = || async {
        space.refresh().await?;
        space.signpost()
    };
    let signpost = cx.retry(current).await?.to_string();
    cx.say(json!({"signpost": signpost}), signpost.clone());
    cx.explain("For `cranny recover`, put it in the same file as the kit, after it.");
    Ok(())
}
