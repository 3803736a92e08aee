use std::{path::PathBuf, sync::OnceLock, time::Duration};

use anyhow::Result;
use cranny_api::{
    Activity, Confirmation, Progress, Text,
    pairing::{Offer, Pair, Reply},
};
use cranny_device::{
    Session, SlotId,
    pairing::{Caller, Greeting, Landing, Meeting, PairCode, Paired},
};
use cranny_folder::Selection;
use cranny_format::{DeviceTag, enrolment::Role};
use futures::future::{join_all, select_all, try_join_all};
use tokio::time::sleep;

use super::site;
use crate::{context::Context, describe, failure::Failure, passes::awaited_admin};

/// Someone is watching both screens.
const POLL: Duration = Duration::from_millis(400);

/// With no `--timeout`, a code that nobody answers stops working after this long.
const PATIENCE: Duration = Duration::from_secs(15 * 60);

pub async fn run(args: Pair, cx: &Context) -> Result<()> {
    let dir = args.into.or_else(|| Some(PathBuf::from(cx.env("HOME")?).join("Cranny").into()));
    let dir = dir.ok_or_else(|| Failure::error("HOME is not set").hint("Give --into DIR."))?;
    let selection = if args.names_only { Selection::names_only() } else { Selection::all() };
    let landing = Landing::new(cx.path(&dir), selection);
    let role_or = |default| args.role.map_or(default, describe::asked_role);
    let earlier = cx.slots(None)?.iter().map(|slot| slot.id).collect();
    let waits = &Waits { earlier, caller: OnceLock::new() };
    let paired = async {
        // The new device is the likelier to travel. What it founds needs an admin that stays behind.
        match args.code {
            None => host(landing, role_or(Role::Writer), args.web, waits, cx).await,
            Some(code) => {
                let paired = call(cx.read_code(code, "pair").await?, landing, waits, cx).await?;
                give_back(&paired, role_or(Role::Admin), cx).await
            }
        }
    };
    let too_late = || {
        let hint = match waits.hold_up(cx) {
            Some((space, wait)) => {
                format!("{space}: {wait}. Once an admin's is online, start again on both devices.")
            }
            None => "Start again on both devices.".to_owned(),
        };
        Failure::unfinished("the pairing was not completed in time").hint(hint)
    };
    match cx.timeout().is_some() {
        true => cx.within(paired).await.ok_or_else(too_late)?,
        false => tokio::time::timeout(PATIENCE, paired).await.map_err(|_| too_late())?,
    }
}

async fn host(landing: Landing, role: Role, web: bool, waits: &Waits, cx: &Context) -> Result<()> {
    let mut slots = cx.slots(None)?;
    slots.retain(|slot| slot.is_in_use());
    let sessions = try_join_all(slots.iter().map(|slot| cx.session(slot.folder()))).await?;
    let first = sessions.first().ok_or_else(|| {
        Failure::error("this device has no space to bring")
            .hint("Run `cranny pair` on the device that has them.")
    })?;
    sessions.iter().try_for_each(|session| cx.device().check_may_sponsor(session))?;
    cx.check_can_confirm(Confirmation::SameWords)?;
    let site = if web { Some(site::checked(&sessions, cx).await?) } else { None };
    let meeting = cx.retry(|| Meeting::new(cx.device(), first)).await?;
    cx.reply(Reply::Code(site::link(site.as_ref(), meeting.written_code())));
    let caught_up = try_join_all(sessions.iter().map(|session| cx.catch_up(session)));
    let (caller, _) = futures::try_join!(
        poll(cx, || Progress::AwaitingNewDevice, || meeting.caller()),
        caught_up
    )?;
    let name = Text::of(&caller.profile.device);
    waits.caller.get_or_init(|| caller.profile.tag);
    cx.reply(Reply::Words { words: meeting.code().words(&caller), is_confirmed_here: true });
    let offers = sessions.iter().map(|session| Offer {
        folder: session.root().into(),
        role: describe::role(role.min(session.space.status().role)),
        kept: present_role(session, &caller).map(describe::role),
    });
    let question = Confirmation::Pair { device: name.clone(), offers: offers.collect() };
    let welcomed = async {
        cx.confirm(question).await?;
        Ok(cx.retry(|| meeting.welcome(&caller, &sessions, landing.clone(), role)).await?)
    };
    let offered = match welcomed.await {
        Ok(offered) => offered,
        Err(error) => {
            // The caller would give up by itself in the end, so a failure to tell it can pass.
            let _ = meeting.turn_away().await;
            return Err(error);
        }
    };
    if !offered.is_empty() {
        let letting_in = || waits.progress_or(Progress::LettingIn(name.clone()), cx);
        cx.showing(letting_in, admit(&caller, &offered)).await?;
        // What is left is sealed, and its invites are spent.
        let _ = meeting.clean_up().await;
    }
    let highest = sessions.iter().map(|session| session.space.status().role).max();
    let has = sessions.iter().filter_map(|session| present_role(session, &caller)).max();
    let given = offered.iter().map(|it| role.min(it.space.status().role)).max();
    let given = given.max(has).unwrap_or(role);
    cx.reply(Reply::Welcomed {
        device: name.clone(),
        spaces: offered.len(),
        role: describe::role(given),
    });
    for session in &sessions {
        let asked = role.min(session.space.status().role);
        if let Some(kept) = present_role(session, &caller).filter(|kept| *kept != asked) {
            let (role, folder) = (describe::role(kept), session.root().into());
            cx.reply(Reply::RoleKept { device: name.clone(), folder, role });
        }
    }
    if highest > Some(given) {
        cx.reply(Reply::NoAdmin(name));
    }
    Ok(())
}

/// The caller's role in a space that it had before this pairing, which leaves that as it is.
fn present_role(session: &Session, caller: &Caller) -> Option<Role> {
    let entries = session.space.devices().into_iter();
    let entries = entries.filter(|it| it.profile.tag == caller.profile.tag && !it.revoked);
    let latest = entries.max_by_key(|it| (it.enrolled_at, it.role));
    latest.filter(|_| caller.spaces.contains(&session.space.id())).map(|it| it.role)
}

/// Runs the spaces until each has let the caller in.
async fn admit(caller: &Caller, offered: &[Session]) -> Result<()> {
    let admitted = async {
        for session in offered {
            while session.space.awaits(caller.profile.tag)? {
                sleep(POLL / 4).await;
            }
        }
        Ok(())
    };
    tokio::select! {
        admitted = admitted => admitted,
        (error, ..) = select_all(offered.iter().map(|session| Box::pin(session.space.run()))) => Err(error.into()),
    }
}

async fn call(code: PairCode, landing: Landing, waits: &Waits, cx: &Context) -> Result<Paired> {
    cx.check_proxy()?;
    let greeting = cx.retry(|| Greeting::send(cx.device(), code.clone())).await?;
    cx.reply(Reply::Words { words: greeting.words(), is_confirmed_here: false });
    let waiting = || waits.progress_or(Progress::AwaitingOtherDevice, cx);
    let paired = poll(cx, waiting, || greeting.enter(&landing)).await?;
    try_join_all(paired.entered.iter().map(|session| cx.catch_up(session))).await?;
    for session in &paired.entered {
        let role = describe::role(session.space.status().role);
        cx.reply(Reply::Joined { folder: session.root().into(), role });
    }
    join_all(paired.entered.iter().map(|session| super::card::own::cover(session, cx))).await;
    super::org::member::tend(cx).await;
    Ok(paired)
}

/// Lets this device's spaces go to the one that showed the code, if the user says so.
async fn give_back(paired: &Paired, role: Role, cx: &Context) -> Result<()> {
    let mut own = cx.slots(None)?;
    own.retain(|slot| slot.anchor().is_some());
    // Which of the others it is in already would rest on its own word for who it is.
    own.retain(|slot| paired.entered.iter().all(|session| session.slot != slot.id));
    let device = Text(format!("{}/{}", paired.peer.member, paired.peer.device));
    let folders = own.iter().map(|slot| slot.folder().into()).collect();
    let question =
        Confirmation::GiveBack { device: device.clone(), role: describe::role(role), folders };
    // A code names no space, so a script that only pairs gives away none that was here before.
    let gives = cx.agrees(question, own.is_empty()).await?;
    if gives {
        paired.give(role)?;
    }
    cx.reply(Reply::Paired { device, gives: gives.then(|| describe::role(role)) });
    Ok(())
}

/// Tells what this pairing waits for from other joins that are under way.
struct Waits {
    /// The spaces that this device had, or had asked for, before.
    earlier: Vec<SlotId>,
    /// The device that this one is letting in.
    caller: OnceLock<DeviceTag>,
}

impl Waits {
    /// The first space that has yet to let the new device in, and why, as far as this device can tell.
    fn hold_up(&self, cx: &Context) -> Option<(Text, Activity)> {
        cx.slots(None).ok()?.iter().find_map(|slot| {
            let wait = match self.caller.get() {
                Some(tag) => awaited_admin(&cx.device().open_session(slot.id)?.space, Some(*tag))?,
                None if slot.is_joining() && !self.earlier.contains(&slot.id) => Activity::Joining,
                None => return None,
            };
            Some((Text::of(slot.folder().file_name()?.display()), wait))
        })
    }

    fn progress_or(&self, otherwise: Progress, cx: &Context) -> Progress {
        self.hold_up(cx).map_or(otherwise, |(space, wait)| Progress::Space(space, wait))
    }
}

/// Looks until there is something to see.
async fn poll<T, F: Future<Output = cranny_device::Result<Option<T>>>>(
    cx: &Context,
    waiting: impl Fn() -> Progress,
    look: impl Fn() -> F,
) -> Result<T> {
    loop {
        if let Some(found) = cx.showing(&waiting, cx.retry(&look)).await? {
            return Ok(found);
        }
        cx.progress(waiting());
        sleep(POLL).await;
    }
}
