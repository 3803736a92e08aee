//! Settling whom to revoke, and where.

use std::time::Duration;

use anyhow::Result;
use cranny_device::{Name, Request, Session, Slot, Target};
use cranny_engine::DeviceInfo;
use cranny_format::enrolment::Role;
use futures::future::join_all;
use tokio::time::Instant;

use super::Args;
use crate::{
    commands::join::NAMESAKE,
    context::Context,
    failure::{Failure, Kind},
    words,
};

/// The next step after a name that matches nobody.
pub const NOTHING_REVOKED: &str = "`cranny devices` lists them. Nothing was revoked.";

/// What the user has agreed to.
pub struct Plan {
    pub requests: Vec<Request>,
    /// The spaces to revoke in, even those that this device is out of.
    pub slots: Vec<Slot>,
    /// The enrolments that were known to go when the user was asked.
    pub known: Vec<Leaver>,
    /// How long the first look at the spaces took.
    pub waited: Duration,
    /// The witnesses that `done` is not to wait for, as they were typed.
    pub without: Vec<String>,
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
            Some(sponsor) => format!("let in by {sponsor} {}", words::enrolled(device)),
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

/// A request for each name on the command line, as it was typed.
pub fn as_typed(args: &Args, slots: &[Slot], cx: &Context) -> Vec<Request> {
    let asked_at = cx.device().options().runtime.wall();
    let request = |(text, is_member): (&String, bool)| Request {
        label: text.clone(),
        target: Target::Named(Name { text: text.clone(), is_member, asked_at }),
        since: args.since(),
        last_admin: args.last_admin,
        slots: slots.iter().filter(|slot| slot.anchor().is_some()).map(|slot| slot.id).collect(),
        found: false,
        refused: None,
    };
    let devices = args.devices.iter().map(|text| (text, false));
    devices.chain(args.members.iter().map(|text| (text, true))).map(request).collect()
}

/// Opens a space and reads its news, as far as either can be done soon.
async fn look(slot: &Slot, cx: &Context) -> Result<Session, Failure> {
    let session = cx.glance(slot, Duration::ZERO).await?;
    cx.look_around(&session).await?;
    Ok(session)
}

pub async fn make(args: &Args, slots: Vec<Slot>, typed: &[Request], cx: &Context) -> Result<Plan> {
    let began = Instant::now();
    let looks = join_all(slots.iter().map(|slot| look(slot, cx)));
    let mut opened = cx.showing(|| "Looking for that device".to_owned(), looks).await;
    let waited = began.elapsed();
    let is_out =
        |opened: &Result<Session, Failure>| opened.as_ref().is_err_and(|f| f.kind == Kind::Revoked);
    if opened.iter().all(is_out) {
        let none = || Failure::error("this device is in no space");
        return Err(opened.into_iter().find_map(Result::err).unwrap_or_else(none).into());
    }
    opened.retain(|opened| !is_out(opened));
    let unopened = opened.iter().filter(|opened| opened.is_err()).count();
    let sessions: Vec<_> = opened.into_iter().flatten().collect();

    let mut requests = find(typed, &sessions, cx)?;
    let mut all_known = unopened == 0;
    let mut checked = check(args, &requests, &sessions).await;
    let is_refused = !checked.as_ref().is_ok_and(|all| all.iter().all(|it| it.refusal.is_none()));
    // The last few seconds' news may change the answer. Whoever the lost device has let in meanwhile
    // goes too, and must be in the question.
    if is_refused || unknown(&requests).is_some() || cx.will_ask() && args.since.is_some() {
        let refreshed = join_all(sessions.iter().map(|it| cx.within(it.catch_up_briefly())));
        let refreshed = cx.showing(|| "Catching up".to_owned(), refreshed).await;
        all_known &= refreshed.iter().all(|outcome| *outcome == Some(true));
        requests = find(typed, &sessions, cx)?;
        checked = check(args, &requests, &sessions).await;
    }
    if let Some(label) = unknown(&requests).filter(|_| all_known) {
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
        warn_of_other_entries(session, &known, cx);
    }
    confirm(args, &known, &requests, unopened, cx).await?;
    Ok(Plan { requests, slots, known, waited, without: args.without.clone() })
}

/// The requests, each for whom its name stands for. One that no open space knows stays as typed.
fn find(typed: &[Request], sessions: &[Session], cx: &Context) -> Result<Vec<Request>> {
    let rosters = Vec::from_iter(sessions.iter().flat_map(Session::everyone));
    let (me, mut requests) = (cx.device().profile()?.tag, typed.to_vec());
    for request in &mut requests {
        if let Some(name) = request.target.name()
            && let Some(target) = name.find(&rosters, me)?
        {
            request.target = target;
        }
    }
    Ok(requests)
}

/// The first name that matches nobody.
fn unknown(requests: &[Request]) -> Option<&str> {
    requests.iter().find(|it| it.target.name().is_some()).map(|it| &it.label[..])
}

/// Finds who would go from each space, and stops short of locking everyone out.
async fn check(args: &Args, requests: &[Request], sessions: &[Session]) -> Result<Vec<Verdict>> {
    let verdicts = join_all(sessions.iter().map(async |session| {
        let roster = session.everyone();
        let named = Vec::from_iter(requests.iter().flat_map(|it| it.target.entries(&roster)));
        if named.iter().any(|device| device.id == session.space.device()) {
            let hint =
                "Revoke it from another device. `cranny travel` removes spaces from this one.";
            return Err(Failure::error("a device cannot revoke itself").hint(hint).into());
        }
        let (allowed, refused) = session.revocable(named, args.since());
        if !args.last_admin {
            check_an_admin_stays(session, &allowed, args.since()).await?;
        }
        let allowed = Leaver::all(session, &allowed, args.since()).into_iter();
        let refused = refused.into_iter().map(|(device, why)| {
            let leaver = Leaver { device, folder: words::path(session.root()), let_in_by: None };
            Verdict { leaver, refusal: Some(why) }
        });
        let allowed = allowed.map(|leaver| Verdict { leaver, refusal: None });
        anyhow::Ok(Vec::from_iter(allowed.chain(refused)))
    }));
    Ok(verdicts.await.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
}

/// Fails if revoking these with this `since` would leave a space with no admin.
pub async fn check_an_admin_stays(
    session: &Session,
    lost: &[DeviceInfo],
    since: Option<u64>,
) -> Result<()> {
    if !session.leaves_no_admin(lost, since).await? {
        return Ok(());
    }
    let folder = words::path(session.root());
    let hint = "Make another admin with `cranny role`. If the last one is lost, add \
                --last-admin to cut it off, then finish with `cranny recover`.";
    Err(Failure::error(format!("that would leave {folder} with no admin")).hint(hint).into())
}

/// An id stands for one entry, and the user may not know that the device has others.
fn warn_of_other_entries(session: &Session, leavers: &[Leaver], cx: &Context) {
    let named = || leavers.iter().filter(|it| it.let_in_by.is_none()).map(|it| &it.device);
    for entry in session.everyone().iter().filter(|entry| !entry.revoked) {
        if named().any(|it| it.profile.tag == entry.profile.tag)
            && leavers.iter().all(|it| it.device.id != entry.id)
        {
            let (name, folder) = (words::device(entry), words::path(session.root()));
            cx.warn(format!("{name} has another entry, which STAYS IN {folder}: {:.8}.", entry.id));
        }
    }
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
    requests: &[Request],
    unopened: usize,
    cx: &Context,
) -> Result<()> {
    let still_in = leavers.iter().filter(|leaver| !leaver.device.revoked);
    let mut lines: Vec<_> = still_in.map(Leaver::in_words).collect();
    if unopened > 0 || unknown(requests).is_some() {
        let names = words::safe(Vec::from_iter(requests.iter().map(|it| &it.label[..])).join(", "));
        lines.push(format!("  whoever is called {names} in spaces that cannot be read now"));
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
