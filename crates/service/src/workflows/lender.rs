use std::{path::Path, time::Duration};

use anyhow::Result;
use cranny_api::{
    Confirmation, Progress, Text,
    upkeep::{Keeper, LenderOff, LenderOn, Reply},
};
use cranny_device::{Error, Session};
use cranny_engine::VaultStatus;
use cranny_folder::Selection;
use cranny_format::{
    SpaceId,
    code::{Invite, Kit},
    enrolment::Role,
};

use crate::{
    codes,
    context::Context,
    describe,
    failure::{Failure, Kind},
};

/// What a machine is called that has not been named before it becomes a keeper.
const KEEPER: &str = "keeper";

pub async fn turn_on(args: LenderOn, cx: &Context) -> Result<()> {
    let kit = read_kit(&args.kit_file, cx).await?;
    check_space(&kit, cx.whole_slot(&args.folder)?.space())?;
    let session = current(&args.folder, cx).await?;
    check_admin(&session)?;
    if session.space.status().vault.after.is_none() {
        cx.confirm(Confirmation::Lend).await?;
    }
    lend(&session, &kit, args.after, cx).await?;
    announce(&session, Some(args.after), None, cx);
    Ok(())
}

pub async fn join_as_keeper(args: Keeper, cx: &Context) -> Result<()> {
    if args.invite == "-" && *args.kit_file == *Path::new("-") {
        let both = "only one of the invite and the kit can come from standard input";
        return Err(Failure::new(Kind::Usage, both).into());
    }
    let invite: Invite = cx.read_code(args.invite, "invite").await?;
    let kit = read_kit(&args.kit_file, cx).await?;
    check_space(&kit, Some(invite.space))?;
    cx.confirm(Confirmation::Lend).await?;
    if let Err(Error::Unnamed) = cx.device().profile() {
        cx.device().init(KEEPER, KEEPER)?;
    }
    let names_only = Selection::only(Vec::new());
    let session = super::join::enter(invite, &args.folder, Some(names_only), cx).await?;
    check_admin(&session)?;
    lend(&session, &kit, args.after, cx).await?;
    let name = describe::name_in(&session.space.devices(), session.space.device());
    announce(&session, Some(args.after), Some(name), cx);
    super::store::shed_shared(cx).await
}

pub async fn read_kit(file: &Path, cx: &Context) -> Result<Kit> {
    let text = cx.read_text(file).await?;
    Ok(Kit::read(&text).map_err(|error| codes::refusal("kit", &text, error))?)
}

fn check_space(kit: &Kit, space: Option<SpaceId>) -> Result<(), Failure> {
    (space == Some(kit.signpost.space)).then_some(()).ok_or_else(|| {
        Failure::error("that is the recovery kit of another space")
            .hint("Give the one that `cranny create` made for this one.")
    })
}

fn check_admin(session: &Session) -> Result<(), Failure> {
    (session.space.role() == Role::Admin).then_some(()).ok_or_else(|| {
        Failure::error("only an admin's device can lend")
            .hint("An admin can make this one an admin with `cranny role`. Then repeat this.")
    })
}

async fn lend(session: &Session, kit: &Kit, after: Duration, cx: &Context) -> Result<()> {
    let appointed = cx.retry(|| session.space.start_lending(kit, after));
    Ok(cx.showing(|| Progress::TellingOthers, appointed).await?)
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
    announce(&session, None, None, cx);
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

fn announce(session: &Session, after: Option<Duration>, keeper: Option<Text>, cx: &Context) {
    let vault = describe::vault(&session.space.status().vault, &session.space.devices());
    cx.reply(Reply::Lending {
        folder: session.root().into(),
        after,
        keeper,
        vault,
        is_running: cx.is_running(),
    });
}
