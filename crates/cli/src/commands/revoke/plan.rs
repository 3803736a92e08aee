//! Settling whom to revoke, and where.

use std::time::Duration;

use anyhow::Result;
use cranny_device::{Request, Session, Slot, Target};
use cranny_engine::DeviceInfo;
use cranny_format::DeviceTag;
use futures::future::join_all;

use super::Args;
use crate::{
    context::Context,
    failure::{Failure, Kind},
    when::When,
    words,
};

/// What the user has agreed to.
pub struct Plan {
    pub requests: Vec<Request>,
    pub slots: Vec<Slot>,
}

pub async fn make(args: &Args, cx: &Context) -> Result<Plan> {
    let slots = cx.chosen_slots(&args.spaces)?;
    let opened = join_all(slots.iter().map(|slot| cx.glance(slot, Duration::ZERO))).await;
    let is_out =
        |opened: &Result<Session, Failure>| opened.as_ref().is_err_and(|f| f.kind == Kind::Revoked);
    if opened.iter().all(is_out) {
        let none = || Failure::error("this device is in no space");
        return Err(opened.into_iter().find_map(Result::err).unwrap_or_else(none).into());
    }
    let (slots, opened): (Vec<_>, Vec<_>) =
        slots.into_iter().zip(opened).filter(|(_, o)| !is_out(o)).unzip();
    let sessions: Vec<_> = opened.into_iter().flatten().collect();
    let me = cx.device().profile()?.tag;

    let mut targets = find(args, &sessions, me)?;
    let mut all_known = sessions.len() == slots.len();
    if unknown(&targets, &sessions, me).is_some() {
        // The device may have joined since this one last looked.
        let refreshed = join_all(sessions.iter().map(|session| cx.within(session.catch_up())));
        let refreshed = cx.showing(|| "Looking for that device".to_owned(), refreshed).await;
        all_known &= refreshed.iter().all(|outcome| matches!(outcome, Some(Ok(()))));
        targets = find(args, &sessions, me)?;
    }
    if let Some(label) = unknown(&targets, &sessions, me).filter(|_| all_known) {
        let failure = Failure::error(format!("nobody called {label:?} is in this device's spaces"));
        return Err(failure.hint("`cranny devices` lists them. Nothing was revoked.").into());
    }
    confirm(args, &targets, &sessions, slots.len() - sessions.len(), cx).await?;

    let since = args.since.map(|since| match since {
        When::Now => u64::MAX,
        When::At(moment) => moment,
    });
    let request = |(label, target)| Request {
        label,
        target,
        since,
        last_admin: args.last_admin,
        slots: slots.iter().map(|slot| slot.id).collect(),
        found: false,
        refused: None,
    };
    Ok(Plan { requests: targets.into_iter().map(request).collect(), slots })
}

/// Each name with what it stands for. One that no open space knows stays as typed.
fn find(args: &Args, sessions: &[Session], me: DeviceTag) -> Result<Vec<(String, Target)>> {
    let rosters: Vec<_> = sessions.iter().flat_map(|session| session.space.devices()).collect();
    let mut targets = Vec::new();
    for typed in &args.devices {
        let target = Target::find(typed, &rosters, me)?;
        targets.push((typed.clone(), target.unwrap_or_else(|| Target::Typed(typed.clone()))));
    }
    targets.extend(args.members.iter().map(|name| (name.clone(), Target::Member(name.clone()))));
    Ok(targets)
}

/// The first name that matches nobody.
fn unknown<'a>(
    targets: &'a [(String, Target)],
    sessions: &[Session],
    me: DeviceTag,
) -> Option<&'a str> {
    let is_in = |target: &Target, session: &Session| {
        target.select(&session.space.devices(), me).is_ok_and(|found| !found.is_empty())
    };
    let unknown = targets.iter().find(|(_, target)| !sessions.iter().any(|s| is_in(target, s)));
    unknown.map(|(label, _)| &label[..])
}

/// Shows who would go, and stops short of locking everyone out.
async fn confirm(
    args: &Args,
    targets: &[(String, Target)],
    sessions: &[Session],
    unopened: usize,
    cx: &Context,
) -> Result<()> {
    let me = cx.device().profile()?.tag;
    let mut question = String::new();
    for session in sessions {
        let (roster, folder) = (session.space.devices(), words::path(session.root()));
        let mut leaving: Vec<DeviceInfo> = Vec::new();
        for (_, target) in targets {
            leaving
                .extend(target.select(&roster, me)?.into_iter().filter(|device| !device.revoked));
        }
        if leaving.iter().any(|device| device.id == session.space.device()) {
            let hint =
                "Revoke it from another device. `cranny travel` removes spaces from this one.";
            return Err(Failure::error("a device cannot revoke itself").hint(hint).into());
        }
        if !args.last_admin && Target::leaves_no_admin(&roster, &leaving) {
            let failure = Failure::error(format!("that would leave {folder} with no admin"));
            let hint = "Make another admin with `cranny role`. If the last one is lost, add \
                        --last-admin to cut it off, then finish with `cranny recover`.";
            return Err(failure.hint(hint).into());
        }
        for device in &leaving {
            let seen = words::ago(device.active_at.unwrap_or(device.enrolled_at));
            let (name, role) = (words::device(device), words::role(device.role));
            question += &format!("  {name} ({role}, last seen {seen}) in {folder}\n");
        }
    }
    if unopened > 0 {
        let names =
            words::safe(targets.iter().map(|(label, _)| &label[..]).collect::<Vec<_>>().join(", "));
        let spaces = words::count(unopened, "space");
        question +=
            &format!("  whoever is called {names} in {spaces} that cannot be reached now\n");
    }
    if args.yes || question.is_empty() {
        return Ok(());
    }
    cx.confirm(&format!("This cannot be undone. It revokes:\n{question}Go ahead?")).await
}
