use std::collections::BTreeSet;

use anyhow::Result;
use cranny_api::{
    Progress,
    people::{Reply, SetRole},
};
use cranny_device::{Session, Target};
use cranny_engine::{DeviceInfo, Entrant, LinkStage, UnusedInvite};
use cranny_format::{MemberId, enrolment::Role};

use crate::{context::Context, describe, failure::Failure};

const REMEMBERED: &str = "The change is remembered, and `cranny sync` or `cranny run` will finish it \
                          unless another admin sets that role first. To take it back, ask for the \
                          former role.";

pub async fn run(args: SetRole, cx: &Context) -> Result<()> {
    let role = describe::asked_role(args.role);
    let session = cx.whole_session(&args.folder).await?;
    cx.retry(|| session.space.refresh()).await?;
    // A device that is revoked can take no role, so no name means it.
    let (mut roster, me) = (session.space.devices(), cx.device().profile()?.tag);
    roster.retain(|device| !device.revoked);
    let target = if args.member { Target::Member } else { Target::Typed }(args.who.clone());
    let mut devices = target.select(&roster, me)?;
    if devices.is_empty() {
        return Err(Failure::nobody_called(&args.who).into());
    }
    // A device states its own tag. Only a member's key shows that two entries are one person's.
    let is_raised = devices.iter().any(|device| device.role < role);
    if is_raised && devices.iter().any(|device| device.member != devices[0].member) {
        let ids: Vec<_> = devices.iter().map(|device| format!("{:.8}", device.id)).collect();
        let failure = Failure::error(format!("{:?} has joined as different people", args.who));
        return Err(failure.hint(format!("Give one of these ids: {}.", ids.join(", "))).into());
    }
    if role < Role::Admin {
        check_an_admin_stays(&session, &devices, cx).await?;
    }
    let links_at = |stage| {
        let links = session.space.links().into_iter().filter(|it| it.stage == stage);
        BTreeSet::from_iter(links.map(|it| it.id))
    };
    let were_open = links_at(LinkStage::Open);
    let is_planned = |id| session.space.planned_role(id).is_some();
    let members = BTreeSet::from_iter(devices.iter().filter(|_| args.member).map(|it| it.member));
    let mut due = devices.clone();
    while !due.is_empty() {
        for device in due.iter().filter(|device| device.role != role || is_planned(device.id)) {
            session.space.set_role(device.id, role)?;
        }
        session.note_errands()?;
        let change = async || {
            end_higher_invites(&session, &members, role).await?;
            session.space.tend().await
        };
        let tended = cx.showing(|| Progress::ChangingKeys, cx.retry(change));
        tended.await.map_err(|failure| {
            match devices.iter().any(|device| is_planned(device.id)) {
                true => failure.hint(REMEMBERED),
                false => failure,
            }
        })?;
        // An admission that was under way may have been decided first.
        due = session.space.devices();
        due.retain(|it| members.contains(&it.member) && !it.revoked && it.role > role);
        due.retain(|it| devices.iter().all(|known| known.id != it.id));
        devices.extend(due.iter().cloned());
    }
    if let ended @ 1.. = were_open.intersection(&links_at(LinkStage::Ended)).count() {
        cx.reply(Reply::LinksEnded(ended));
    }
    if let ending @ 1.. = were_open.intersection(&links_at(LinkStage::Ending)).count() {
        cx.reply(Reply::LinksEnding(ending));
    }
    for device in
        session.space.devices().iter().filter(|now| devices.iter().any(|d| d.id == now.id))
    {
        let (name, role_now) = (describe::name(device), describe::role(device.role));
        if device.role != role {
            let still = format!("the device {name} is still {role_now}");
            return Err(match is_planned(device.id) {
                true => Failure::unfinished(still).hint(REMEMBERED),
                false => Failure::error(format!("{still}: another change came first"))
                    .hint("`cranny devices` shows the roles as they are now."),
            }
            .into());
        }
        cx.reply(Reply::RoleSet { device: name, role: role_now });
    }
    Ok(())
}

async fn check_an_admin_stays(
    session: &Session,
    demoted: &[DeviceInfo],
    cx: &Context,
) -> Result<()> {
    let is_me = |it: &DeviceInfo| it.id == session.space.device() && it.role == Role::Admin;
    let mut is_last = session.are_last_admins(demoted).await?;
    if !is_last && demoted.iter().any(is_me) {
        let prepared = cx.retry(|| session.space.prepare_to_step_down());
        cx.showing(|| Progress::CatchingUp, prepared).await?;
        is_last = session.are_last_admins(demoted).await?;
    }
    if !is_last {
        return Ok(());
    }
    // If this fails, the word soon lapses.
    let _ = cx.within(session.space.stop_stepping_down()).await;
    let failure = Failure::error("that would leave the space with no admin");
    Err(failure.hint("Make another device an admin first.").into())
}

/// Ends the invites by which other people would give these members more than `role`. Their own give no more
/// than their makers have.
async fn end_higher_invites(
    session: &Session,
    members: &BTreeSet<MemberId>,
    role: Role,
) -> cranny_engine::Result<()> {
    let mut theirs = session.space.devices();
    theirs.retain(|it| members.contains(&it.member));
    let is_higher = |it: &UnusedInvite| it.role > role && theirs.iter().all(|own| own.id != it.by);
    let entrants = Vec::from_iter(members.iter().copied().map(Entrant::Member));
    match session.space.bar_invites(&entrants, &is_higher).await? {
        true => session.space.read_saved().await,
        false => Ok(()),
    }
}
