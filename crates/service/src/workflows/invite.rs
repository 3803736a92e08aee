use anyhow::Result;
use cranny_api::{
    Progress, Text,
    invites::{CancelInvite, Effect, Invite, ListInvites, Reply, Unused},
};
use cranny_device::{ID_DIGITS_MIN, Session, Target};
use cranny_engine::{DeviceInfo, InviteId, InviteTerms};
use cranny_format::{Format, MemberId, enrolment::Role};

use super::site;
use crate::{
    context::Context,
    describe,
    failure::{Failure, Kind},
    words,
};

pub async fn run(args: Invite, cx: &Context) -> Result<()> {
    if args.mine && args.member.is_some() {
        let why = "an invite is for a device of your own or for a member's, and not for both";
        return Err(Failure::new(Kind::Usage, why).hint("Choose one. No invite was made.").into());
    }
    if args.person.is_some() && (args.mine || args.member.is_some()) {
        let why = "an invite for a person finds her member by itself";
        return Err(Failure::new(Kind::Usage, why).hint("Choose one. No invite was made.").into());
    }
    let session = cx.whole_session(&args.folder).await?;
    // An invite ends with any revocation of its user that this device does not know of by now.
    let read = cx.showing(|| Progress::CatchingUp, cx.within(cx.device().read_spaces(None))).await;
    let mut unread = read.unwrap_or_default().1;
    unread.retain(|(slot, error)| slot.id != session.slot && error.is_transient());
    let site = match args.web {
        true => Some(site::checked(std::slice::from_ref(&session), cx).await?),
        false => None,
    };
    cx.device().check_may_sponsor(&session)?;
    let own_role = session.space.status().role;
    let member = args.member.map(|name| find_member(&name, &session, cx)).transpose()?;
    let usual = member.map_or(Role::Writer, |(_, role)| role.min(Role::Writer));
    // Whoever can change the site has a browser's rights.
    let own = if args.web { own_role.min(Role::Writer) } else { own_role };
    let role = args.role.map_or(if args.mine { own } else { usual }, describe::asked_role);
    let terms = InviteTerms { role, mine: args.mine, valid_for: args.valid_for };
    let invite = match (member, &args.person) {
        (Some((member, _)), _) => session.space.invite_member(terms, member)?,
        (None, Some(name)) => cx.device().invite_person(&session, terms, name)?,
        (None, None) => session.space.invite(terms)?,
    };
    let saving = cx.retry(|| session.space.announce_invite(&invite));
    cx.showing(|| Progress::SavingInvite, saving).await?;
    cx.reply(Reply::Invited {
        code: site::link(site.as_ref(), invite.code_for(session.space.format())),
        id: InviteId::of(&invite).to_string(),
        role: describe::role(role),
        expires: invite.expires,
        valid_for: args.valid_for,
        is_admin_unasked: role == Role::Admin && args.role.is_none(),
        is_running: cx.is_running(),
        needs_an_admin: own_role < Role::Admin,
    });
    for (slot, error) in unread {
        cx.reply(Reply::HeldUp { by: slot.folder().into(), why: Text::of(error) });
    }
    Ok(())
}

/// The member whom a name or a device's id stands for, and the highest role of their devices that stayed longest.
fn find_member(name: &str, session: &Session, cx: &Context) -> Result<(MemberId, Role)> {
    let (roster, me) = (session.space.devices(), cx.device().profile()?.tag);
    let theirs = Target::Member(name.into()).select(&roster, me)?;
    let is_meant =
        |it: &&DeviceInfo| it.id.to_string().starts_with(name) && name.len() >= ID_DIGITS_MIN;
    let meant = theirs
        .iter()
        .find(is_meant)
        .or(theirs.iter().max_by_key(|it| (!it.revoked, it.enrolled_at)));
    let meant = meant.ok_or_else(|| Failure::nobody_called(name))?;
    // A change of role passes over the devices that are revoked by then.
    let theirs = roster.iter().filter(|it| it.member == meant.member);
    let last = theirs.max_by_key(|it| (!it.revoked, session.space.last_epoch_of(it.id), it.role));
    Ok((meant.member, last.unwrap_or(meant).role))
}

pub async fn list(args: ListInvites, cx: &Context) -> Result<()> {
    let session = cx.whole_session(&args.folder).await?;
    cx.catch_up(&session).await?;
    let roster = session.space.devices();
    let invites = session.space.unused_invites()?.into_iter().map(|it| Unused {
        id: it.id.to_string(),
        by: describe::name_in(&roster, it.by),
        role: describe::role(it.role),
        expires: it.expires,
        is_for_paired_device: it.only.is_some(),
        has_old_credential: session.space.is_invite_outdated(&it),
    });
    let are_only_own = session.space.format() < Format::Three;
    cx.reply(Reply::Unused { invites: invites.collect(), are_only_own });
    Ok(())
}

pub async fn cancel(args: CancelInvite, cx: &Context) -> Result<()> {
    let id: InviteId = args.id.parse().map_err(|_| {
        Failure::new(Kind::Usage, "an id has 12 hex digits, as `cranny invite FOLDER --list` shows")
    })?;
    let session = cx.whole_session(&args.folder).await?;
    cx.catch_up(&session).await?;
    let invite = session.space.unused_invites()?.into_iter().find(|it| it.id == id);
    let invite = invite.ok_or_else(|| {
        Failure::error(format!("{} has no unused invite {id}", words::path(session.root())))
            .hint("`cranny invite FOLDER --list` shows them, and `cranny devices` who has joined.")
    })?;
    cx.retry(|| session.space.cancel_invite(&invite)).await?;
    let effect = match session.space.revocation(invite.by) {
        _ if invite.by == session.space.device() => Effect::Ended,
        None => Effect::EndsAtMakersSync,
        Some(_) => Effect::NotAwaited,
    };
    let by = describe::name_in(&session.space.devices(), invite.by);
    cx.reply(Reply::Cancelled { id: id.to_string(), by, effect });
    Ok(())
}
