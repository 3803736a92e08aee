//! Settling whom to revoke, and where.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use cranny_api::{
    Confirmation, LocalPath, Progress, Text,
    people::{self, NAMESAKE},
    revoke::{self, Going, Pick, Picked, Reply, Revoke},
};
use cranny_device::{Name, Request, Session, Slot, Target};
use cranny_engine::DeviceInfo;
use cranny_format::{DeviceTag, enrolment::Role};
use futures::future::join_all;
use tokio::time::Instant;

use super::{as_since, moment::Moment};
use crate::{
    context::Context,
    describe,
    failure::{Failure, Kind},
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
    /// The witnesses that `done` is not to wait for, as they were typed, each with the device that it means.
    pub without: Vec<(String, Option<Target>)>,
    /// As [`Revoke::is_patient`].
    pub is_patient: bool,
}

/// An enrolment that is to go.
#[derive(Clone, PartialEq)]
pub struct Leaver {
    pub device: DeviceInfo,
    pub folder: LocalPath,
    /// Who let it in, if it goes only for that reason.
    pub let_in_by: Option<Text>,
    described: people::Device,
}

impl Plan {
    /// Whom the user named.
    pub fn who(&self) -> Text {
        Text(Vec::from_iter(self.requests.iter().map(|it| &it.label[..])).join(", "))
    }
}

impl Leaver {
    fn new(session: &Session, device: DeviceInfo, let_in_by: Option<Text>) -> Self {
        let described = describe::dated_device(&device, &session.space);
        Self { device, folder: session.root().into(), let_in_by, described }
    }

    /// These devices, and then those that go with them.
    pub fn all(session: &Session, lost: &[DeviceInfo], since: Option<u64>) -> Vec<Self> {
        let leaver = |device, let_in_by| Self::new(session, device, let_in_by);
        let along = session.revoked_along(lost, since);
        let involved = [lost, &along].concat();
        let along = along.into_iter().map(|device| {
            let sponsor = device.sponsor.map(|sponsor| describe::name_in(&involved, sponsor));
            leaver(device, sponsor)
        });
        lost.iter().map(|device| leaver(device.clone(), None)).chain(along).collect()
    }

    pub fn describe(&self) -> revoke::Leaver {
        let Self { described, folder, let_in_by, .. } = self.clone();
        revoke::Leaver { device: described, folder, let_in_by }
    }
}

/// One enrolment that a name stands for, or that would go with it.
struct Verdict {
    leaver: Leaver,
    /// Why this device may not revoke it.
    refusal: Option<cranny_engine::Error>,
}

/// A request for each name as it was typed, and for each pick.
pub fn as_typed(args: &Revoke, slots: &[Slot], cx: &Context) -> Result<Vec<Request>> {
    let asked_at = cx.device().options().runtime.wall();
    let named =
        |text: &String, is_member| Target::Named(Name { text: text.clone(), is_member, asked_at });
    let request = |label: &String, target| Request {
        label: label.clone(),
        target,
        since: args.since.map(as_since),
        last_admin: args.last_admin,
        slots: slots.iter().filter(|slot| slot.anchor().is_some()).map(|slot| slot.id).collect(),
        found: false,
        refused: None,
    };
    let devices = args.devices.iter().map(|text| Ok(request(text, named(text, false))));
    let members = args.members.iter().map(|text| Ok(request(text, named(text, true))));
    let picked = args.picked.iter().map(|Picked { name, pick }| {
        let target = match pick {
            Pick::Entry(id) => id.parse().map(Target::Enrolment),
            Pick::Device(tag) => tag.parse().map(Target::Device),
            Pick::Owner(id) => Ok(named(id, true)),
        };
        let malformed = |_| Failure::new(Kind::Usage, format!("the id of {name} is malformed"));
        Ok(request(&name.0, target.map_err(malformed)?))
    });
    devices.chain(members).chain(picked).collect()
}

/// Opens a space and reads its news, as far as either can be done soon.
async fn look(slot: &Slot, cx: &Context) -> Result<Session, Failure> {
    let session = cx.glance(slot, Duration::ZERO).await?;
    cx.look_around(&session).await?;
    Ok(session)
}

pub async fn make(
    args: &Revoke,
    slots: Vec<Slot>,
    typed: &[Request],
    cx: &Context,
) -> Result<Plan> {
    let (began, mut moment) = (Instant::now(), Moment::new(args.since, cx.now()));
    let looks = join_all(slots.iter().map(|slot| look(slot, cx)));
    let mut opened = cx.showing(|| Progress::LookingForDevice, looks).await;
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
    moment.see(&sessions).date(&mut requests, &sessions);
    let mut all_known = unopened == 0;
    let mut checked = check(args, &requests, &sessions).await;
    let is_refused = !checked.as_ref().is_ok_and(|all| all.iter().all(|it| it.refusal.is_none()));
    // The last few seconds' news may change the answer. Whoever the lost device has let in meanwhile
    // goes too, and must be in the question.
    if is_refused || unknown(&requests).is_some() || cx.will_ask() && args.since.is_some() {
        let refreshed = join_all(sessions.iter().map(|it| cx.within(it.catch_up_briefly())));
        let refreshed = cx.showing(|| Progress::CatchingUp, refreshed).await;
        all_known &= refreshed.iter().all(|outcome| *outcome == Some(true));
        requests = find(typed, &sessions, cx)?;
        moment.see(&sessions).date(&mut requests, &sessions);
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
    let without = find_witnesses(&args.without, &sessions, cx);
    confirm(args, &known, &requests, unopened, cx).await?;
    moment.date(&mut requests, &sessions);
    Ok(Plan { requests, slots, known, waited, without, is_patient: args.is_patient })
}

/// Whom the names after `--without` mean. One that could mean two waives neither, and the revocation goes on.
fn find_witnesses(
    names: &[String],
    sessions: &[Session],
    cx: &Context,
) -> Vec<(String, Option<Target>)> {
    let rosters = Vec::from_iter(sessions.iter().flat_map(|it| it.space.devices()));
    let find = |name: &String| {
        let refuse =
            |why| cx.reply(Reply::StillAwaited { witness: Text::of(name), why: Text::of(why) });
        Some((name.clone(), Target::find(name, &rosters).map_err(refuse).ok()?))
    };
    names.iter().filter_map(find).collect()
}

/// The requests, each for whom its name stands for. One that no open space knows stays as typed.
fn find(typed: &[Request], sessions: &[Session], cx: &Context) -> Result<Vec<Request>> {
    let (me, mut requests) = (cx.device().profile()?.tag, typed.to_vec());
    let owners = Vec::from_iter(sessions.iter().filter_map(|it| Some(it.me()?.member)));
    let mut rosters = Vec::from_iter(sessions.iter().flat_map(Session::everyone));
    // A refusal lists the first few.
    rosters.sort_by_key(|device| (!owners.contains(&device.member), device.revoked));
    for request in &mut requests {
        let Some(name) = request.target.name() else { continue };
        let found = match name.find(&rosters, me) {
            Err(several) if !name.is_member => {
                let revocable = name.find(&those_in_reach(&rosters, sessions, me), me);
                // One that is revoked already must not stand in for a namesake that is still in.
                let is_in = |it: &Target| it.entries(&rosters).iter().any(|entry| !entry.revoked);
                let other =
                    revocable.ok().flatten().filter(|it| *it != Target::Device(me) && is_in(it));
                Some(other.ok_or(several)?)
            }
            found => found?,
        };
        request.target = found.unwrap_or(request.target.clone());
    }
    Ok(requests)
}

/// The entries of this device, and of each that it may revoke in some space.
fn those_in_reach(rosters: &[DeviceInfo], sessions: &[Session], me: DeviceTag) -> Vec<DeviceInfo> {
    let mut tags = BTreeSet::from([me]);
    for session in sessions {
        let entries = session.everyone().into_iter();
        let revocable = entries.filter(|it| session.space.check_revocable(it.id).is_ok());
        tags.extend(revocable.map(|it| it.profile.tag));
    }
    rosters.iter().filter(|it| tags.contains(&it.profile.tag)).cloned().collect()
}

/// The first name that matches nobody.
fn unknown(requests: &[Request]) -> Option<&str> {
    requests.iter().find(|it| it.target.name().is_some()).map(|it| &it.label[..])
}

/// Finds who would go from each space, and stops short of locking everyone out.
async fn check(args: &Revoke, requests: &[Request], sessions: &[Session]) -> Result<Vec<Verdict>> {
    let verdicts = join_all(sessions.iter().map(async |session| {
        let (roster, since) = (session.everyone(), requests.first().and_then(|it| it.since));
        let named = Vec::from_iter(requests.iter().flat_map(|it| it.target.entries(&roster)));
        if named.iter().any(|device| device.id == session.space.device()) {
            let hint =
                "Revoke it from another device. `cranny travel` removes spaces from this one.";
            return Err(Failure::error("a device cannot revoke itself").hint(hint).into());
        }
        let (allowed, refused) = session.revocable(named, since);
        if !args.last_admin {
            check_an_admin_stays(session, &allowed, since).await?;
        }
        let allowed = Leaver::all(session, &allowed, since).into_iter();
        let refused = refused.into_iter().map(|(device, why)| {
            let leaver = Leaver::new(session, device, None);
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
    let folder = LocalPath::from(session.root());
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
            cx.reply(Reply::EntryStays(session.root().into(), describe::device(entry)));
        }
    }
}

/// Only an admin can change the keys, and nobody saves under keys that a revoked device has.
fn warn_if_saves_stop(session: &Session, leavers: &[Leaver], cx: &Context) {
    let folder = LocalPath::from(session.root());
    let is_new = |leaver: &Leaver| leaver.folder == folder && !leaver.device.revoked;
    if leavers.iter().any(is_new) && session.space.status().role < Role::Admin {
        cx.reply(Reply::SavesStop(folder));
    }
}

/// Shows who would go, and asks.
async fn confirm(
    args: &Revoke,
    leavers: &[Leaver],
    requests: &[Request],
    unopened: usize,
    cx: &Context,
) -> Result<()> {
    let still_in = leavers.iter().filter(|leaver| !leaver.device.revoked);
    let leavers = Vec::from_iter(still_in.map(Leaver::describe));
    let unread = (unopened > 0 || unknown(requests).is_some())
        .then(|| Text(Vec::from_iter(requests.iter().map(|it| &it.label[..])).join(", ")));
    if leavers.is_empty() && unread.is_none() {
        return Ok(());
    }
    confirm_list(Going { leavers, unread, takes_unknown: args.since.is_some() }, cx).await
}

/// Names who goes, before anything is recorded.
pub async fn confirm_list(going: Going, cx: &Context) -> Result<()> {
    cx.confirm(Confirmation::Revoke(going.clone())).await?;
    if !cx.will_ask() {
        cx.reply(Reply::Going(going));
    }
    Ok(())
}
