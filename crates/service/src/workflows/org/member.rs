//! Enrolling a device, and attaching a space.

use anyhow::Result;
use cranny_api::{
    Progress, Text,
    org::{AttachedSpace, Enrol, HeldOrder, Membership, Reply, SetAttached},
};
use cranny_device::{Session, org::Hold};

use crate::{context::Context, describe, failure::Failure};

pub async fn enrol(args: Enrol, cx: &Context) -> Result<()> {
    cx.check_proxy()?;
    let member = cx.device().enrol(cx.read_code(args.code, "org").await?)?;
    // Its first report should cover every space.
    cx.showing(|| Progress::CatchingUp, cx.within(cx.device().read_spaces(None))).await;
    let told =
        cx.showing(|| Progress::TellingOperator, cx.retry(|| cx.device().announce_enrolment()));
    told.await.map_err(|it| {
        it.hint("The code is kept. `cranny sync` or `cranny run` tells the operator.")
    })?;
    cx.reply(Reply::Enrolled { org: member.org().to_string(), person: Text(member.badge.name) });
    Ok(())
}

pub async fn set_attached(args: SetAttached, cx: &Context) -> Result<()> {
    let (session, device) = (cx.whole_session(&args.folder).await?, cx.device());
    let change = || async {
        match args.is_attached {
            true => Ok(vec![device.attach_space(&session).await?]),
            false => device.detach_space(&session).await,
        }
    };
    let labels = cx.showing(|| Progress::TellingOthers, cx.retry(change)).await?;
    if labels.is_empty() {
        return Err(Failure::error("that space is attached to no organisation").into());
    }
    for label in labels {
        let (folder, space) = (session.root().into(), label.to_string());
        cx.reply(Reply::Attached { folder, space, is_attached: args.is_attached });
    }
    if !args.is_attached {
        tend(cx).await;
    }
    Ok(())
}

pub async fn membership(cx: &Context) -> Result<()> {
    let member = cx.device().member()?;
    if !cx.is_running() {
        cx.showing(|| Progress::CatchingUp, cx.within(cx.device().read_spaces(None))).await;
    }
    let open =
        Vec::from_iter(cx.slots(None)?.iter().filter_map(|it| cx.device().open_session(it.id)));
    cx.reply(Reply::Membership(Membership {
        enrolled: member.map(|it| (it.org().to_string(), Text(it.badge.name))),
        office: open.iter().find(|it| it.is_office()).map(|it| it.root().into()),
        attached: open.iter().filter_map(|it| attached(it, cx)).collect(),
    }));
    Ok(())
}

/// Does this device's duties to its organisation, for a command that has done its own work by then.
pub async fn tend(cx: &Context) {
    if let Some(Err(error)) = cx.within(cx.device().tend_org()).await {
        let failure = Failure::error(format!("the organisation's work is not finished: {error}"));
        cx.reply(cranny_api::travel::Reply::Overridden(failure.hint("Each sync tries again.").0));
    }
}

/// Fails unless the operator can know that this device is in a space, if that is attached to its organisation.
/// A device that enters by the kit has no sponsor to tell him.
pub async fn tell_of_recovery(session: &Session, cx: &Context) -> Result<(), Failure> {
    let own = cx.device().enrolment()?.map(|it| it.code.org());
    if session.attached_to().iter().all(|it| Some(it.org) != own) {
        return Ok(());
    }
    let why = match cx.within(cx.device().report_entry(session)).await {
        Some(Ok(())) => return Ok(()),
        Some(Err(error)) => error.to_string(),
        None => "the time ran out".into(),
    };
    let message = format!("the operator has not heard that this device is in the space: {why}");
    Err(Failure::unfinished(message)
        .hint("Until `cranny sync` tells him, his orders miss it there."))
}

/// What `status` says of a space, if that is attached or still holds an order.
pub fn attached(session: &Session, cx: &Context) -> Option<AttachedSpace> {
    let attachment = session.attachments().into_iter().min_by_key(|it| it.ended_at)?;
    let (space, held) = (attachment.root.label().to_string(), held_orders(session, cx));
    let is_shown = attachment.ended_at.is_none() || !held.is_empty();
    is_shown.then(|| AttachedSpace { folder: session.root().into(), space, held })
}

/// A database that cannot be read is reported by whatever else uses it.
fn held_orders(session: &Session, cx: &Context) -> Vec<HeldOrder> {
    let describe = |it: cranny_device::org::HeldOrder| HeldOrder {
        who: match it.is_person {
            true => Text::of(&it.devices[0].profile.member),
            false => describe::name(&it.devices[0]),
        },
        ids: it.devices.iter().map(|it| it.id.to_string()).collect(),
        since: it.since,
        why: String::from(match it.hold {
            Hold::Senior => "that takes this admin, or one who came earlier",
            Hold::Lender => "that takes a device which has kept older files",
            Hold::Limit => "too many members have gone in the last day",
            Hold::LetIn => "it has let others in since it was lost",
        }),
    };
    cx.device().held_orders(session).unwrap_or_default().into_iter().map(describe).collect()
}
