use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use cranny_device::{
    Session,
    pairing::{Caller, Greeting, Landing, Meeting, PairCode, Paired},
};
use cranny_folder::Selection;
use cranny_format::enrolment::Role;
use futures::future::{select_all, try_join_all};
use serde_json::json;
use tokio::time::sleep;

use super::role::RoleName;
use crate::{codes, context::Context, failure::Failure, report::awaited_admin, words};

/// Someone is watching both screens.
const POLL: Duration = Duration::from_millis(400);

/// With no `--timeout`, a code that nobody answers stops working after this long.
const PATIENCE: Duration = Duration::from_secs(15 * 60);

/// Bring all your spaces to another of your devices, later ones too
///
/// Run it with no code on a device that has the spaces, and with that code on the new one. Both
/// then show six words, and nothing is shared until you confirm that they match. The new device
/// asks too, before any space of its own goes the other way. In a space where the old
/// device is no admin, an admin's device must be online.
#[derive(clap::Args)]
pub struct Args {
    /// The code that the other device shows, or - to read it from standard input
    code: Option<String>,
    /// Where spaces from the other device go, each in its own folder [default: ~/Cranny]
    #[arg(long, value_name = "DIR")]
    into: Option<PathBuf>,
    /// Keep none of those spaces' files here until `cranny get` asks for one
    #[arg(long)]
    names_only: bool,
    /// The other device's role in this one's spaces, at most this one's own. Keep admin off devices
    /// that travel [default: writer for the new device, admin for the one that shows the code]
    #[arg(long)]
    role: Option<RoleName>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let dir = args.into.or_else(|| Some(PathBuf::from(cx.env("HOME")?).join("Cranny")));
    let dir = dir.ok_or_else(|| Failure::error("HOME is not set").hint("Give --into DIR."))?;
    let selection = if args.names_only { Selection::names_only() } else { Selection::all() };
    let landing = Landing::new(cx.path(&dir), selection);
    let role_or = |default| args.role.map_or(default, Role::from);
    let paired = async {
        // The new device is the likelier to travel. What it founds needs an admin that stays behind.
        match args.code {
            None => host(landing, role_or(Role::Writer), cx).await,
            Some(code) => {
                let paired = call(cx.read_code(code, "pair").await?, landing, cx).await?;
                give_back(&paired, role_or(Role::Admin), cx).await
            }
        }
    };
    let too_late = || {
        let hint = match hold_up(cx) {
            Some(wait) => {
                format!("{wait}. Once an admin's is online, start again on both devices.")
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

async fn host(landing: Landing, role: Role, cx: &Context) -> Result<()> {
    let mut slots = cx.slots(None)?;
    slots.retain(|slot| slot.is_in_use());
    let sessions = try_join_all(slots.iter().map(|slot| cx.session(slot.folder()))).await?;
    let first = sessions.first().ok_or_else(|| {
        Failure::error("this device has no space to bring")
            .hint("Run `cranny pair` on the device that has them.")
    })?;
    cx.check_can_confirm("Does the new device show the same six words?")?;
    let meeting = cx.retry(|| Meeting::new(cx.device(), first)).await?;
    let code = meeting.code().to_string();
    if let Some(picture) = cx.columns().and_then(|columns| codes::qr(&code, columns)) {
        cx.explain(picture);
    }
    cx.explain("On the new device, run `cranny init DEVICE`, and then:\n");
    cx.say(json!({"code": code}), format!("cranny pair {code}\n"));
    let caught_up = try_join_all(sessions.iter().map(|session| cx.catch_up(session)));
    let (caller, _) = futures::try_join!(
        poll(cx, || "Waiting for the new device".to_owned(), || meeting.caller()),
        caught_up
    )?;
    let name = words::safe(&caller.profile.device);
    show_words(&meeting.code().words(&caller), cx);
    let list: String = sessions
        .iter()
        .map(|session| {
            let terms = match present_role(session, &caller) {
                Some(kept) => format!("it is in already, and stays {}", words::role(kept)),
                None => words::role(role.min(session.space.status().role)).to_owned(),
            };
            format!("  {} ({terms})\n", words::path(session.root()))
        })
        .collect();
    let question = format!(
        "{name} will get these spaces, and every later one. --role chooses another role.\n{list}\
         Is {name} your own device, and does it show exactly these words?"
    );
    let welcomed = async {
        cx.confirm(&question).await?;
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
        let letting_in = || hold_up(cx).unwrap_or_else(|| format!("Letting {name} in"));
        cx.showing(letting_in, admit(&caller, &offered)).await?;
        // What is left is sealed, and its invites are spent.
        let _ = meeting.clean_up().await;
    }
    let spaces = words::count(offered.len(), "space");
    let highest = sessions.iter().map(|session| session.space.status().role).max();
    let has = sessions.iter().filter_map(|session| present_role(session, &caller)).max();
    let given = offered.iter().map(|it| role.min(it.space.status().role)).max();
    let given = given.max(has).unwrap_or(role);
    cx.say(
        json!({"paired": name, "spaces": offered.len(), "role": words::role(given)}),
        format!("Paired with {name}, which joined {spaces} ({}).", words::role(given)),
    );
    for session in &sessions {
        let asked = role.min(session.space.status().role);
        if let Some(kept) = present_role(session, &caller).filter(|kept| *kept != asked) {
            let (kept, folder) = (words::role(kept), words::path(session.root()));
            cx.warn(format!("{name} is still {kept} in {folder}. `cranny role` changes that."));
        }
    }
    if highest > Some(given) {
        cx.explain(format!(
            "It is no admin, which is safer for a device that travels. If {name} is the one that \
             stays behind, make it one with `cranny role`."
        ));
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

async fn call(code: PairCode, landing: Landing, cx: &Context) -> Result<Paired> {
    cx.check_proxy()?;
    let greeting = cx.retry(|| Greeting::send(cx.device(), code.clone())).await?;
    show_words(&greeting.words(), cx);
    cx.explain(
        "Confirm on the other device, only if it shows exactly the same.\n\
         If it is no longer waiting, this code is spent: press Ctrl-C, and start again there.",
    );
    let waiting = || hold_up(cx).unwrap_or_else(|| "Waiting for the other device".to_owned());
    let paired = poll(cx, waiting, || greeting.enter(&landing)).await?;
    try_join_all(paired.entered.iter().map(|session| cx.catch_up(session))).await?;
    for session in &paired.entered {
        let role = words::role(session.space.status().role);
        cx.say(
            json!({"folder": session.root().to_string_lossy(), "role": role}),
            format!("Joined {} ({role}).", words::path(session.root())),
        );
    }
    Ok(paired)
}

/// Lets this device's spaces go to the one that showed the code, if the user says so.
async fn give_back(paired: &Paired, role: Role, cx: &Context) -> Result<()> {
    let mut own = cx.slots(None)?;
    own.retain(|slot| slot.anchor().is_some());
    // Which of the others it is in already would rest on its own word for who it is.
    own.retain(|slot| paired.entered.iter().all(|session| session.slot != slot.id));
    let list: String = own.iter().map(|it| format!("  {}\n", words::path(it.folder()))).collect();
    let name = words::safe(format_args!("{}/{}", paired.peer.member, paired.peer.device));
    let question = format!(
        "Spaces can also go from here to {name}, as {}:\n{list}  \
         every space that this device creates or joins later\n\
         Is {name} your own device, and should it get them?",
        words::role(role)
    );
    // A code names no space, so a script that only pairs gives away none that was here before.
    let gives = cx.agrees(&question, own.is_empty()).await?;
    if gives {
        paired.give(role)?;
    }
    let ways = match gives {
        true => "Later spaces go both ways.",
        false => {
            "No space goes from here to it. To change that, pair again and answer yes, or add --yes."
        }
    };
    cx.say(
        json!({"paired": name, "gives": gives.then(|| words::role(role))}),
        format!("Paired with {name}. {ways}\nRun `cranny sync` or `cranny run` to fetch files."),
    );
    Ok(())
}

/// The first space that has yet to let the new device in, and why, as far as this device can tell.
fn hold_up(cx: &Context) -> Option<String> {
    cx.slots(None).ok()?.iter().find_map(|slot| {
        let wait = match slot.is_joining() {
            true => "waiting for the other device, or for an admin's".to_owned(),
            false => awaited_admin(&cx.device().open_session(slot.id)?.space)?,
        };
        Some(format!("{}: {wait}", words::safe(slot.folder().file_name()?.display())))
    })
}

fn show_words(words: &str, cx: &Context) {
    cx.say(json!({"words": words}), format!("The words are:\n\n    {words}\n"));
}

/// Looks until there is something to see.
async fn poll<T, F: Future<Output = cranny_device::Result<Option<T>>>>(
    cx: &Context,
    waiting: impl Fn() -> String,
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
