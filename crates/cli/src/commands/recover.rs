use std::path::PathBuf;

use anyhow::Result;
use cranny_device::Session;
use cranny_engine::{DeviceInfo, Stage};
use cranny_format::code::Kit;
use serde_json::json;

use crate::{codes, context::Context, words};

/// Restore a space from its recovery kit, with this device as an admin
#[derive(clap::Args)]
pub struct Args {
    /// Where the space's files go. Files already there are kept and shared
    folder: PathBuf,
    /// A text file that holds the kit and any signposts after it, or - to read it from standard input
    #[arg(long, value_name = "FILE")]
    kit_file: PathBuf,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let text = cx.read_text(&args.kit_file).await?;
    let kit = Kit::read(&text).map_err(|error| codes::refusal("kit", &text, error))?;
    let folder = cx.path(&args.folder);
    cx.check_proxy()?;
    cx.confirm_adoption(&folder, kit.signpost.space).await?;
    let recovered = cx.retry(|| cx.device().recover(kit.clone(), &folder));
    let session = cx.showing(|| "Recovering the space".to_owned(), recovered).await?;
    let fetched = cx.retry(|| session.folder.sync());
    let mut synced = cx.showing(|| super::sync::progress(&session), fetched).await;
    // The kit may be what a revocation was waiting for. Other upkeep can wait for the next sync.
    if synced.is_ok()
        && session.space.devices().iter().any(|device| is_being_revoked(&session, device))
    {
        synced = super::sync::pass(cx, &session).await;
    }
    cx.say(
        json!({"folder": session.root().to_string_lossy(), "role": "admin"}),
        format!("{} is restored, and this device is an admin.", words::path(session.root())),
    );
    cx.explain(
        "The old devices are still in it: see `cranny devices`, and revoke those that are lost.",
    );
    synced.map_err(|failure| failure.hint("Run `cranny sync` to finish."))?;
    Ok(())
}

fn is_being_revoked(session: &Session, device: &DeviceInfo) -> bool {
    device.revoked && session.space.revocation(device.id).is_some_and(|it| it.stage < Stage::Done)
}
