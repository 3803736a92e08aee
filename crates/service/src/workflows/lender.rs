use std::{path::Path, time::Duration};

use anyhow::Result;
use cranny_api::{
    Confirmation, Progress,
    upkeep::{LenderOff, LenderOn, Reply},
};
use cranny_device::Session;
use cranny_engine::VaultStatus;
use cranny_format::{code::Kit, enrolment::Role};

use crate::{codes, context::Context, describe, failure::Failure};

pub async fn turn_on(args: LenderOn, cx: &Context) -> Result<()> {
    let (folder, after) = (&args.folder, args.after);
    let text = cx.read_text(&args.kit_file).await?;
    let kit = Kit::read(&text).map_err(|error| codes::refusal("kit", &text, error))?;
    if cx.whole_slot(folder)?.space() != Some(kit.signpost.space) {
        let failure = Failure::error("that is the recovery kit of another space");
        return Err(failure.hint("Give the one that `cranny create` made for this one.").into());
    }
    let session = current(folder, cx).await?;
    let status = session.space.status();
    if status.role < Role::Admin {
        let failure = Failure::error("only an admin's device can lend");
        return Err(failure.hint("An admin can make this one an admin with `cranny role`.").into());
    }
    if status.vault.after.is_none() {
        cx.confirm(Confirmation::Lend).await?;
    }
    let appointed = cx.retry(|| session.space.start_lending(&kit, after));
    cx.showing(|| Progress::TellingOthers, appointed).await?;
    announce(&session, Some(after), cx);
    Ok(())
}

pub async fn turn_off(args: LenderOff, cx: &Context) -> Result<()> {
    let session = current(&args.folder, cx).await?;
    let VaultStatus { lenders, vaulted_bytes, .. } = session.space.status().vault;
    let empties = lenders == [session.space.device()];
    if empties && vaulted_bytes > 0 {
        cx.confirm(Confirmation::EmptyVault { bytes: vaulted_bytes }).await?;
    }
    let left =
        || Progress::EmptyingVault { bytes_left: session.space.status().vault.vaulted_bytes };
    cx.showing(left, cx.retry(|| session.space.stop_lending())).await?;
    cx.showing(left, cx.retry(|| session.space.tend_vault())).await.map_err(|failure| {
        failure.hint("Nothing is lost. Run this again, or leave `cranny run` running.")
    })?;
    announce(&session, None, cx);
    if empties {
        super::store::membership::require_nothing_lost(&session, "the vault is emptied", cx)
            .await?;
    }
    Ok(())
}

async fn current(folder: &Path, cx: &Context) -> Result<Session> {
    let session = cx.whole_session(folder).await?;
    cx.retry(|| session.space.refresh()).await?;
    Ok(session)
}

fn announce(session: &Session, after: Option<Duration>, cx: &Context) {
    let vault = describe::vault(&session.space.status().vault, &session.space.devices());
    cx.reply(Reply::Lending {
        folder: session.root().into(),
        after,
        vault,
        is_running: cx.is_running(),
    });
}
