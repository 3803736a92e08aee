//! Settling whom to revoke, and where.

use std::time::Duration;

use anyhow::Result;
use cranny_device::{Request, Session, Slot, Target};
use cranny_engine::DeviceInfo;
use cranny_format::DeviceTag;
use futures::future::join_all;

use super::Args;
use crate::{
    commands::join::NAMESAKE,
    context::Context,
    failure::{Failure, Kind},
    when::When,
    words,
};

/// The next step after a name that matches nobody.
pub const NOTHING_REVOKED: &str = "`cranny devices` lists them. Nothing was revoked.";

/// What the user has agreed to.
pub struct Plan {
    pub requests: Vec<Request>,
    pub slots: Vec<Slot>,
}

/// One enrolment that a name stands for.
struct Verdict {
    device: DeviceInfo,
    folder: String,
    /// Why this device may not revoke it.
    refusal: Option<cranny_engine::Error>,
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

    let all_open = sessions.len() == slots.len();
    let mut targets = find(args, &sessions, all_open, me)?;
    let mut all_known = all_open;
    let mut checked = check(args, &targets, &sessions, me).await;
    if checked.is_err() || unknown(&targets, &sessions, me).is_some() {
        // Devices may have joined, or changed roles, since this one last looked.
        let refreshed = join_all(sessions.iter().map(|session| cx.within(session.catch_up())));
        let refreshed = cx.showing(|| "Looking for that device".to_owned(), refreshed).await;
        all_known &= refreshed.iter().all(|outcome| matches!(outcome, Some(Ok(()))));
        targets = find(args, &sessions, all_open, me)?;
        checked = check(args, &targets, &sessions, me).await;
    }
    if let Some(label) = unknown(&targets, &sessions, me).filter(|_| all_known) {
        return Err(Failure::nobody_called(label).hint(NOTHING_REVOKED).into());
    }
    let verdicts = checked?;
    // Where it is allowed in some spaces, those go ahead, and the others are reported.
    let is_hopeless = all_known && verdicts.iter().all(|verdict| verdict.refusal.is_some());
    if let Some(Verdict { refusal: Some(why), .. }) = verdicts.first().filter(|_| is_hopeless) {
        let failure = Failure::error(why).hint("Nothing was revoked. Ask an admin.");
        let has_namesake = |session: &Session| {
            let namesakes = cranny_device::namesakes(&session.space.devices());
            let is_one = |device: &DeviceInfo| namesakes.contains(&device.member);
            session.me().is_some_and(|me| is_one(&me))
                && verdicts.iter().any(|it| is_one(&it.device))
        };
        return Err(match sessions.iter().any(has_namesake) {
            true => failure.and_hint(NAMESAKE.to_owned()).into(),
            false => failure.into(),
        });
    }
    confirm(&verdicts, &targets, slots.len() - sessions.len(), cx).await?;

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
fn find(
    args: &Args,
    sessions: &[Session],
    all_open: bool,
    me: DeviceTag,
) -> Result<Vec<(String, Target)>> {
    let rosters: Vec<_> = sessions.iter().flat_map(|session| session.space.devices()).collect();
    let mut targets = Vec::new();
    for typed in &args.devices {
        let target = Target::find(typed, &rosters, me)?;
        targets.push((typed.clone(), target.unwrap_or_else(|| Target::Typed(typed.clone()))));
    }
    for typed in &args.members {
        let person = Target::find_person(typed, &rosters)?.filter(|_| all_open);
        targets.push((typed.clone(), person.unwrap_or_else(|| Target::Member(typed.clone()))));
    }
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

/// Finds who would go from each space, and stops short of locking everyone out.
async fn check(
    args: &Args,
    targets: &[(String, Target)],
    sessions: &[Session],
    me: DeviceTag,
) -> Result<Vec<Verdict>> {
    let mut verdicts = Vec::new();
    for session in sessions {
        let (roster, folder) = (session.space.devices(), words::path(session.root()));
        let mut leaving = Vec::new();
        for (_, target) in targets {
            leaving.extend(target.select(&roster, me)?);
        }
        if leaving.iter().any(|device| device.id == session.space.device()) {
            let hint =
                "Revoke it from another device. `cranny travel` removes spaces from this one.";
            return Err(Failure::error("a device cannot revoke itself").hint(hint).into());
        }
        let refusal = |device: &DeviceInfo| session.space.check_revocable(device.id).err();
        let is_allowed = leaving.iter().all(|device| refusal(device).is_none());
        if is_allowed && !args.last_admin && session.are_last_admins(&leaving).await? {
            let failure = Failure::error(format!("that would leave {folder} with no admin"));
            let hint = "Make another admin with `cranny role`. If the last one is lost, add \
                        --last-admin to cut it off, then finish with `cranny recover`.";
            return Err(failure.hint(hint).into());
        }
        verdicts.extend(leaving.into_iter().map(|device| Verdict {
            refusal: refusal(&device),
            folder: folder.clone(),
            device,
        }));
    }
    Ok(verdicts)
}

/// Shows who would go, and asks.
async fn confirm(
    verdicts: &[Verdict],
    targets: &[(String, Target)],
    unopened: usize,
    cx: &Context,
) -> Result<()> {
    let mut list = String::new();
    for Verdict { device, folder, refusal } in verdicts {
        if !device.revoked && refusal.is_none() {
            let seen = words::ago(device.active_at.unwrap_or(device.enrolled_at));
            let (name, role) = (words::device(device), words::role(device.role));
            list += &format!("  {name} ({role}, last seen {seen}) in {folder}\n");
        }
    }
    if unopened > 0 {
        let names =
            words::safe(targets.iter().map(|(label, _)| &label[..]).collect::<Vec<_>>().join(", "));
        let spaces = words::count(unopened, "space");
        list += &format!("  whoever is called {names} in {spaces} that cannot be reached now\n");
    }
    if list.is_empty() {
        return Ok(());
    }
    cx.confirm(&format!("This cannot be undone. It revokes:\n{list}Go ahead?")).await
}
