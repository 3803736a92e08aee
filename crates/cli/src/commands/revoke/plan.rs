//! Settling whom to revoke, and where.

use std::time::Duration;

use anyhow::Result;
use cranny_device::{Request, Session, Slot, Target};
use cranny_engine::DeviceInfo;
use cranny_format::{DeviceTag, enrolment::Role};
use futures::future::join_all;

use super::Args;
use crate::{
    commands::join::NAMESAKE,
    context::Context,
    failure::{Failure, Kind},
    words,
};

/// The next step after a name that matches nobody.
pub const NOTHING_REVOKED: &str = "`cranny devices` lists them. Nothing was revoked.";

/// How long, beyond the stores' staleness, the question waits for the latest list of devices.
const LOOK_PATIENCE: Duration = Duration::from_secs(5);

/// What the user has agreed to.
pub struct Plan {
    pub requests: Vec<Request>,
    pub slots: Vec<Slot>,
    /// The enrolments that were known to go when the user was asked.
    pub known: Vec<Leaver>,
}

/// An enrolment that is to go.
#[derive(Clone, PartialEq)]
pub struct Leaver {
    pub device: DeviceInfo,
    pub folder: String,
    /// Who let it in, if it goes only for that reason.
    pub let_in_by: Option<String>,
}

impl Plan {
    /// Whom the user named.
    pub fn who(&self) -> String {
        words::safe(Vec::from_iter(self.requests.iter().map(|it| &it.label[..])).join(", "))
    }
}

impl Leaver {
    /// These devices, and then those that go with them.
    pub fn all(session: &Session, lost: &[DeviceInfo], since: Option<u64>) -> Vec<Self> {
        let folder = words::path(session.root());
        let leaver = |device, let_in_by| Self { device, folder: folder.clone(), let_in_by };
        let along = session.revoked_along(lost, since);
        let involved = [lost, &along].concat();
        let along = along.into_iter().map(|device| {
            let sponsor = device.sponsor.map(|sponsor| words::device_in(&involved, sponsor));
            leaver(device, sponsor)
        });
        lost.iter().map(|device| leaver(device.clone(), None)).chain(along).collect()
    }

    /// One indented line.
    pub fn in_words(&self) -> String {
        let Self { device, folder, let_in_by } = self;
        let why = match let_in_by {
            Some(sponsor) => format!("let in by {sponsor} {}", words::ago(device.enrolled_at)),
            None => {
                format!("last seen {}", words::ago(device.active_at.unwrap_or(device.enrolled_at)))
            }
        };
        format!("  {} ({}, {why}) in {folder}", words::device(device), words::role(device.role))
    }
}

/// One enrolment that a name stands for, or that would go with it.
struct Verdict {
    leaver: Leaver,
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

    if cx.will_ask() && args.since.is_some() {
        // Whoever the lost device has let in meanwhile goes too, and must be in the question.
        let glances = sessions.iter().map(|session| {
            tokio::time::timeout(session.staleness() + LOOK_PATIENCE, session.catch_up())
        });
        cx.showing(|| "Looking for devices that it let in".to_owned(), join_all(glances)).await;
    }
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
                && verdicts.iter().any(|it| is_one(&it.leaver.device))
        };
        return Err(match sessions.iter().any(has_namesake) {
            true => failure.and_hint(NAMESAKE.to_owned()).into(),
            false => failure.into(),
        });
    }
    let allowed = verdicts.into_iter().filter(|verdict| verdict.refusal.is_none());
    let known: Vec<_> = allowed.map(|verdict| verdict.leaver).collect();
    for session in &sessions {
        warn_if_saves_stop(session, &known, cx);
    }
    confirm(args, &known, &targets, slots.len() - sessions.len(), cx).await?;

    let request = |(label, target)| Request {
        label,
        target,
        since: args.since(),
        last_admin: args.last_admin,
        slots: slots.iter().map(|slot| slot.id).collect(),
        found: false,
        refused: None,
    };
    Ok(Plan { requests: targets.into_iter().map(request).collect(), slots, known })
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
        let leavers = Leaver::all(session, &leaving, args.since().filter(|_| is_allowed));
        let all: Vec<_> = leavers.iter().map(|leaver| leaver.device.clone()).collect();
        if is_allowed && !args.last_admin && session.are_last_admins(&all).await? {
            let failure = Failure::error(format!("that would leave {folder} with no admin"));
            let hint = "Make another admin with `cranny role`. If the last one is lost, add \
                        --last-admin to cut it off, then finish with `cranny recover`.";
            return Err(failure.hint(hint).into());
        }
        let judge = |leaver: Leaver| Verdict { refusal: refusal(&leaver.device), leaver };
        verdicts.extend(leavers.into_iter().map(judge));
    }
    Ok(verdicts)
}

/// Only an admin can change the keys, and nobody saves under keys that a revoked device has.
fn warn_if_saves_stop(session: &Session, leavers: &[Leaver], cx: &Context) {
    let folder = words::path(session.root());
    let is_new = |leaver: &Leaver| leaver.folder == folder && !leaver.device.revoked;
    if leavers.iter().any(is_new) && session.space.status().role < Role::Admin {
        cx.warn(format!(
            "Nobody can save in {folder} from now until an admin's device changes the keys. Their \
             changes wait, and none is lost. Ask an admin to run `cranny sync`."
        ));
    }
}

/// Shows who would go, and asks.
async fn confirm(
    args: &Args,
    leavers: &[Leaver],
    targets: &[(String, Target)],
    unopened: usize,
    cx: &Context,
) -> Result<()> {
    let still_in = leavers.iter().filter(|leaver| !leaver.device.revoked);
    let mut lines: Vec<_> = still_in.map(Leaver::in_words).collect();
    if unopened > 0 {
        let names =
            words::safe(targets.iter().map(|(label, _)| &label[..]).collect::<Vec<_>>().join(", "));
        let spaces = words::count(unopened, "space");
        lines.push(format!("  whoever is called {names} in {spaces} that cannot be reached now"));
    }
    if lines.is_empty() {
        return Ok(());
    }
    if args.since.is_some() {
        lines
            .push("  any device that those have let in, and that this one has not heard of".into());
    }
    if leavers.iter().any(|leaver| leaver.let_in_by.is_some() && !leaver.device.revoked) {
        lines.push(
            "A later --since, or --since now, keeps those that were let in before it.".into(),
        );
    }
    confirm_list(&lines, cx).await
}

/// Names who goes, before anything is recorded.
pub async fn confirm_list(lines: &[String], cx: &Context) -> Result<()> {
    let text = format!("This cannot be undone. It revokes:\n{}", lines.join("\n"));
    cx.confirm(&format!("{text}\nGo ahead?")).await?;
    if !cx.will_ask() {
        cx.explain(text);
    }
    Ok(())
}
