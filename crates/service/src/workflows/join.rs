use std::path::Path;

use anyhow::Result;
use cranny_api::{
    Progress, Text,
    spaces::{Join, Keep, Reply},
};
use cranny_device::Session;
use cranny_folder::Selection;
use cranny_format::{DocPath, code::Invite};

use crate::{
    context::Context,
    describe,
    failure::{Failure, Kind},
};

pub async fn run(args: Join, cx: &Context) -> Result<()> {
    let only = kept_paths(args.keep)?;
    let invite = cx.read_code(args.invite, "invite").await?;
    let session = enter(invite, &args.folder, only.clone().map(Selection::only), cx).await?;
    let role = describe::role(session.space.status().role);
    cx.reply(Reply::Joined { folder: session.root().into(), role });
    let namesakes = cranny_device::namesakes(&session.space.devices());
    if let Some(me) = session.me().filter(|me| namesakes.contains(&me.member)) {
        cx.reply(Reply::Namesake(Text(me.profile.member)));
    }
    only.iter().flatten().try_for_each(|path| super::ls::warn_if_empty(&session, path, cx))?;
    if !cx.is_running() {
        cx.reply(Reply::NothingFetchesYet);
    }
    super::store::shed_shared(cx).await
}

/// Returns once this device is in and has caught up. With no selection `chosen`, a new folder keeps everything.
pub async fn enter(
    invite: Invite,
    folder: &Path,
    chosen: Option<Selection>,
    cx: &Context,
) -> Result<Session> {
    let selection = chosen.clone().unwrap_or_else(Selection::all);
    let (device, folder) = (cx.device(), cx.path(folder));
    cx.check_proxy()?;
    super::store::check_folder_for(&folder, &invite.homes, cx)?;
    #[cfg(unix)]
    cx.confirm_adoption(&folder, invite.space).await?;
    let earlier = device.slot_of(&folder).ok().map(|slot| slot.id);
    let requested = cx.retry(|| device.request_entry(invite.clone(), &folder, selection.clone()));
    let slot =
        super::errands::replacing_entry(&folder, requested, cx).await.map_err(if_outdated)?;
    if let Some(chosen) = chosen.as_ref().filter(|_| earlier == Some(slot.id)) {
        cx.retry(|| device.choose_before_entry(slot.id, chosen.clone())).await?;
    }
    // An invite that has expired gets no request, so no answer will come.
    let has_asked =
        slot.anchor().is_none_or(|anchor| anchor.unsent.is_none()) || cx.now() <= invite.expires;
    let admitted = async { if has_asked { cx.within(device.admitted(&slot)).await } else { None } };
    let waiting = || Progress::AwaitingInviter;
    let bookmarks = super::card::own::leave_bookmarks(slot.folder(), cx);
    let (admitted, _) = futures::join!(cx.showing(waiting, admitted), bookmarks);
    let session = admitted.ok_or_else(|| {
        let failure = Failure::unfinished("this device has not been let in yet");
        if cx.now() > invite.expires {
            return failure.hint(
                "By this device's clock, the invite has expired. Unless that clock is wrong, ask for a new one.",
            );
        }
        failure.hint(
            "The request stands. Run `cranny sync` on the inviter's device, which says if it needs \
             an admin's too, or waits for another of its spaces. Then run `cranny sync` here, before the invite expires.",
        )
    })??;
    if chosen.is_some_and(|chosen| chosen != session.folder.selection()) {
        let failure = Failure::error("this folder has joined already, and keeps other files");
        return Err(failure
            .hint("`cranny evict` and `cranny follow` change what it keeps.")
            .into());
    }
    cx.catch_up(&session).await?;
    super::store::check_logins(&session, cx).await?;
    // Files are fetched only once this is saved. If it fails here, the first fetch does it.
    let _ = cx.within(session.space.publish_holdings()).await;
    super::card::own::cover(&session, cx).await;
    if !session.attached_to().is_empty() {
        super::org::member::tend(cx).await;
    }
    Ok(session)
}

fn if_outdated(failure: Failure) -> Failure {
    match failure.cure {
        Some(cranny_api::Cure::Login(_)) => failure
            .and_hint("If it changed after the invite was made, ask for a new invite.".into()),
        _ => failure,
    }
}

/// The paths that a new device is to keep, unless the request leaves that open.
pub fn kept_paths(keep: Option<Keep>) -> Result<Option<Vec<DocPath>>, Failure> {
    let parse = |text: &String| {
        DocPath::new(text.trim_start_matches("./").trim_matches('/')).map_err(|error| {
            Failure::new(Kind::Usage, format!("{text:?} is no path in a space: {error}"))
        })
    };
    keep.map(|keep| keep.only.iter().map(parse).collect()).transpose()
}
