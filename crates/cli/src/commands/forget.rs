use std::path::PathBuf;

use anyhow::Result;
use cranny_device::resolve;
use serde_json::json;

use crate::{context::Context, words};

/// Stop syncing a space on this device, and destroy its keys here. The files stay
///
/// It also clears away a space from which this device was revoked. Others still list this device
/// until it is revoked.
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
    /// Go ahead even if only the recovery kit could let this device back in, or if that cannot be
    /// checked
    #[arg(long)]
    force: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let root = resolve(&cx.path(&args.folder))?;
    let is_leftover = super::travel::leftover_at(&root, cx)?.is_some();
    if !is_leftover || cx.device().slot_of(&root).is_ok() {
        leave(&args, cx).await?;
    }
    cx.device().drop_leftover(&root)?;
    cx.say(
        json!({"forgot": root.to_string_lossy()}),
        format!("{} is an ordinary folder now.", words::path(&root)),
    );
    Ok(())
}

async fn leave(args: &Args, cx: &Context) -> Result<()> {
    let slot = cx.whole_slot(&args.folder)?;
    let folder = words::path(slot.folder());
    if slot.is_in_use() && !args.force {
        let session = cx.session(slot.folder()).await?;
        cx.catch_up(&session).await?;
        super::travel::check_requests(&slot, false, cx)?;
        super::travel::check_can_leave(cx, &session).await?;
        session.space.secure_own_log().await?;
    } else {
        // A device that is out of the space can do nothing about them.
        super::travel::check_requests(&slot, args.force || slot.anchor().is_none(), cx)?;
    }
    let has_requests = cx.device().all_requests()?.iter().any(|it| it.slots.contains(&slot.id));
    if slot.is_in_use() || has_requests {
        let way_back = match args.force {
            true => "Nothing has checked that anything but the recovery kit can let it back in.",
            false => "Coming back takes a new invite.",
        };
        cx.confirm(&format!("Stop syncing {folder}? {way_back}")).await?;
    }
    let _departure =
        match cx.device().open_session(slot.id).filter(|_| slot.is_in_use() && !args.force) {
            Some(session) => Some(super::travel::depart(&session, false, cx).await?),
            None => None,
        };
    match cx.retry(|| cx.device().leave(slot.id)).await {
        Err(failure) if args.force => {
            cx.device().abandon(slot.id).await?;
            cx.warn(format!(
                "Its keys stay in the stores until it is revoked: {}.",
                words::safe(failure)
            ));
        }
        left => super::travel::warn_of(left?, cx),
    }
    Ok(())
}
