//! Replacing and cancelling stores' credentials.

use std::time::Duration;

use anyhow::Result;
use cranny_api::{
    Confirmation, Cure, Text,
    steps::{self, Cancellation, Step, StrongCredential},
    stores::{AccessCancelled, Login, ReplaceCredential, Reply},
};
use cranny_device::{Session, Slot, SlotId, Target};
use cranny_engine::{Outstanding, Remedy, StoreErrorKind};
use cranny_format::epoch::{StoreSpec, StoreState};
use cranny_store::probe::{cancellation_step, replacement};
use futures::future::join_all;
use tokio::time::timeout;

use super::{Age, carry_out, locate, restate, take_back, try_store, typed_store};
use crate::{
    context::Context,
    describe,
    failure::{Failure, Kind},
    workflows::{card, store::place::open_spaces},
};

/// How long a change of credential waits to record what rests on the old one.
const NOTING_PATIENCE: Duration = Duration::from_secs(5);

/// How long a store is given to say whether it still takes the credential in use.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(5);

#[cfg(unix)]
pub async fn replace(args: ReplaceCredential, cx: &Context) -> Result<()> {
    let replaced = match refusing_home(&args, cx).await? {
        Some(home) => share_past_refusal(&args, &home, cx).await?,
        None => share(&args, cx).await?,
    };
    open_spaces(cx).await?;
    if let Some((session, old)) = replaced {
        let next = cancellation(&old.credential, &old, &session, cx);
        cx.reply(Reply::CredentialReplaced { url: Text::of(&old.url), next });
    }
    Ok(cx.device().shed_shared_logins().await?)
}

/// The home store that is to get a new credential, if it refuses the one that this device uses there.
async fn refusing_home(args: &ReplaceCredential, cx: &Context) -> Result<Option<StoreSpec>> {
    let id = cranny_store::id_of(&args.url).map_err(|error| Failure::new(Kind::Usage, error))?;
    let (device, slot) = (cx.device(), cx.device().slot_of(&cx.path(&args.folder))?);
    let home = slot.anchor().and_then(|anchor| anchor.homes.iter().find(|it| it.id == id));
    let Some(home) = home.filter(|_| !args.per_device) else { return Ok(None) };
    cx.check_proxy()?;
    let (outside, used) =
        (device.options().outside(), home.with_own(&device.own_credentials_in(slot.id)?));
    let answer = cx.within(timeout(REFUSAL_PATIENCE, outside.lets_in(&used))).await;
    Ok(matches!(answer, Some(Ok(Some(false)))).then(|| home.clone()))
}

/// [`share`], with the new credential as this device's way to the store meanwhile.
#[cfg(unix)]
async fn share_past_refusal(
    args: &ReplaceCredential,
    home: &StoreSpec,
    cx: &Context,
) -> Result<Option<(Session, StoreSpec)>> {
    let (device, new) = (cx.device(), required_credential(&args.url, cx)?.credential);
    let slot = device.slot_of(&cx.path(&args.folder))?.id;
    let has_login = device.own_credentials_in(slot)?.contains_key(&home.url);
    let shared = device.borrow_credential(&home.url, &new, share(args, cx)).await;
    let replaced = shared.map_err(|error| match Failure::from(error) {
        failure if failure.cure == Some(Cure::JoinAgain) && failure.kind != Kind::Revoked => {
            super::place::shows_nothing(&home.url)
        }
        failure if failure.cure == Some(Cure::Login(home.url.clone())) => {
            failure.hint("It refuses the new credential too. Check the one in the environment.")
        }
        failure if failure.kind == Kind::Unfinished => failure
            .and_hint("Then run this again, since the store refuses the old credential.".into()),
        failure => failure,
    })?;
    if has_login {
        device.set_own_credential(&home.url, None).await?;
    }
    Ok(replaced)
}

/// Changes the shared credential. Returns the store as it was, unless there was nothing to change.
#[cfg(unix)]
async fn share(args: &ReplaceCredential, cx: &Context) -> Result<Option<(Session, StoreSpec)>> {
    let (session, old) = locate(&args.folder, &args.url, cx).await?;
    let typed = cranny_store::spec_without_credential(&args.url)?;
    super::membership::refuse_changed_options(&old, &typed)?;
    let mut new = if args.per_device {
        if !cx.device().own_credentials_in(session.slot)?.contains_key(&old.url) {
            let failure = Failure::error("this device has no credential of its own for that store");
            return Err(failure.hint("Run `cranny store login URL` on each device first.").into());
        }
        StoreSpec { credential: String::new(), ..old.clone() }
    } else {
        let credential = required_credential(&args.url, cx)?.credential;
        let new = StoreSpec { credential, ..old.clone() };
        let new = try_store(new, Some(old.staleness), Age::InUse, cx).await?;
        super::place::require_same(&session, &new, cx).await?;
        new
    };
    if typed.can_undelete {
        session.space.declare_undelete(old.id)?;
    }
    // A trash that was declared on this server is open to every login.
    new.can_undelete |= typed.can_undelete || session.space.is_declared_to_undelete(old.id)?;
    if new == old {
        take_back(&session, &old, |it| match it.credential == old.credential {
            true => it,
            false => StoreSpec { state: it.state, staleness: it.staleness, ..old.clone() },
        })?;
        carry_out(&session, cx).await?;
        cx.reply(Reply::CredentialUnchanged(Text::of(&old.url)));
        return Ok(None);
    }
    if new.credential != old.credential {
        crate::workflows::web::name_those_to_share_again(&session, &old, cx);
        card::own::name_those_to_print_again(&old, cx).await?;
        // The old credential may be refused already, and the new one must not wait for it.
        cx.within(timeout(NOTING_PATIENCE, session.space.note_handouts_on(old.id))).await;
    }
    session.space.note_strong_logins(old.id)?;
    restate(&session, Some(&old), new, cx).await?;
    Ok(Some((session, old)))
}

/// How to cancel a credential for one of a space's stores, and what else that would stop.
fn cancellation(
    credential: &str,
    store: &StoreSpec,
    session: &Session,
    cx: &Context,
) -> Cancellation {
    let users = super::place::neighbours(store, cx).into_iter().filter(|(folder, it)| {
        let is_same = !credential.is_empty() && it.credential == credential;
        is_same && (folder != session.root() || it.id != store.id)
    });
    let still_used_by = users.map(|(folder, it)| describe::place(&folder, &it)).collect();
    Cancellation { how: cancellation_step(&store.url, credential), still_used_by }
}

pub async fn login(args: Login, cx: &Context) -> Result<()> {
    if args.forget {
        anyhow::ensure!(
            cx.device().own_credentials()?.contains_key(&args.url),
            "this device has no credential of its own for that URL"
        );
        cx.device().set_own_credential(&args.url, None).await?;
        cx.reply(Reply::LoginForgotten);
        return Ok(());
    }
    let typed = required_credential(&args.url, cx)?;
    // Credentials are looked up by the URL as the space spells it, options and all.
    let known = super::stores_in_use(cx).await?.into_iter().find(|store| store.id == typed.id);
    let url = known.map_or(typed.url.clone(), |store| store.url);
    let has_trash = typed.can_undelete;
    let mut own = try_store(StoreSpec { url, ..typed }, None, Age::InUse, cx).await?;
    own.can_undelete |= has_trash;
    // A space that opens without it is asked before anything uses it.
    spaces_showing(&own, super::place::reached_spaces(cx).await?, cx).await?;
    cx.device()
        .try_own_credential(&own.url, &own.credential, has_powers(&own), vet(&own, cx))
        .await?;
    shed_shared(cx).await?;
    cx.reply(Reply::LoggedIn { is_own: cx.device().own_credentials()?.contains_key(&own.url) });
    Ok(tell_spaces(&[own], None, cx).await?)
}

/// Tells this device's spaces of logins that it has come to hold, since those may open their stores too.
async fn tell_spaces(
    logins: &[StoreSpec],
    except: Option<SlotId>,
    cx: &Context,
) -> Result<(), Failure> {
    let connector = &cx.device().options().connector;
    let is_concerned = |slot: &Slot| {
        let homes = slot.anchor().into_iter().flat_map(|it| it.homes.clone());
        let open = cx.device().open_session(slot.id);
        let mut stores = homes.chain(open.into_iter().flat_map(|it| it.space.stores()));
        stores.any(|store| {
            let is_other = |it: &&StoreSpec| !["", &store.credential].contains(&&*it.credential);
            logins.iter().filter(is_other).any(|it| connector.share_logins(it, &store))
        })
    };
    let mut slots = cx.device().slots()?;
    slots.retain(|slot| slot.is_in_use() && Some(slot.id) != except && is_concerned(slot));
    let told = slots.iter().map(async |slot| {
        let tell = async || {
            let session = cx.device().session(slot.id).await?;
            Ok(session.space.tell_of_spare_logins().await?)
        };
        let untold = Step::LoginUntold(slot.folder().into());
        let attempt = || async {
            match tell().await {
                // That space may be next in line for a new login.
                Err(cranny_device::Error::Engine(cranny_engine::Error::Unavailable {
                    cause,
                    ..
                })) if cause.kind == StoreErrorKind::Refused => {
                    cx.reply(Reply::Step(untold.clone()))
                }
                Err(error) if error.is_transient() => return Err(error),
                Err(_) => cx.reply(Reply::Step(untold.clone())),
                Ok(()) => {}
            }
            Ok(())
        };
        let told = cx.retry_in(Some(slot), attempt).await;
        told.map_err(|failure| failure.hint(untold.to_string()))
    });
    Failure::unless_all(join_all(told).await)
}

/// Tells the other spaces of the credentials that have come with this one. Their next sync does what fails.
pub async fn warn_unless_told(session: &Session, cx: &Context) {
    if let Err(failure) = tell_spaces(&session.space.stores(), Some(session.slot), cx).await {
        cx.reply(Reply::OthersUntold(failure.0));
    }
}

/// How each of these spaces describes `own`'s store. It fails if one of them is not found there.
async fn spaces_showing(
    own: &StoreSpec,
    sessions: Vec<Session>,
    cx: &Context,
) -> Result<Vec<StoreSpec>> {
    let mut spaces = Vec::new();
    for session in sessions {
        let Some(store) = session.space.stores().into_iter().find(|it| it.id == own.id) else {
            continue;
        };
        if store.state == StoreState::Active && store.credential != own.credential {
            super::place::require_same(&session, own, cx).await?;
        }
        spaces.push(store);
    }
    Ok(spaces)
}

fn has_powers(login: &StoreSpec) -> bool {
    login.can_list || login.can_undelete
}

/// Checks a credential that this device has begun to use against the spaces that it now opens.
async fn vet(own: &StoreSpec, cx: &Context) -> Result<()> {
    tell_inviters(cx).await?;
    for session in open_spaces(cx).await? {
        cx.catch_up(&session).await?;
    }
    let shared = spaces_showing(own, open_spaces(cx).await?, cx).await?;
    if let Some(other) = shared.iter().find(|store| store.url != own.url) {
        cx.reply(Reply::KnownAs(Text::of(&other.url)));
    }
    let is_shared = !shared.is_empty() && shared.iter().all(|it| it.credential == own.credential);
    let is_foreseen = |store: &StoreSpec| {
        store.can_list >= own.can_list && store.can_undelete >= own.can_undelete
    };
    let is_strong = !is_shared && has_powers(own);
    if is_strong && (shared.is_empty() || !shared.iter().all(is_foreseen)) {
        cx.confirm(Confirmation::StrongLogin { has_joined: !shared.is_empty() }).await?;
    }
    if has_powers(own) {
        let slots = Vec::from_iter(open_spaces(cx).await?.iter().map(|it| it.slot));
        cx.device().accept_own_credential(&own.url).await;
        // An outage since the question must leave none of them untold.
        for slot in slots {
            cx.retry(|| cx.device().session(slot)).await?;
        }
        tell_inviters(cx).await?;
    }
    for session in open_spaces(cx).await? {
        // The admins must be able to know of a strong one before this device keeps it.
        if is_strong && session.space.stores().iter().any(|store| store.id == own.id) {
            session.space.note_login(own)?;
            cx.retry(|| session.space.check_logins()).await?;
        }
    }
    Ok(())
}

/// Has each join that is waiting tell its inviter of this device's logins, which opening it does.
async fn tell_inviters(cx: &Context) -> Result<()> {
    for slot in cx.slots(None)? {
        if slot.anchor().is_none_or(|anchor| anchor.joining.is_none()) {
            continue;
        }
        let tell = || async {
            match cx.device().session(slot.id).await {
                Err(cranny_device::Error::Engine(error)) if error.is_waiting() => Ok(()),
                Err(error) if error.is_transient() => Err(error),
                // A join that has ended needs no telling.
                _ => Ok(()),
            }
        };
        cx.retry(tell).await?;
    }
    Ok(())
}

/// Checks this device's logins against a space that it has just entered. Later syncs do what an
/// outage leaves undone.
pub async fn check_logins(session: &Session, cx: &Context) -> Result<()> {
    warn_unless_told(session, cx).await;
    let checked = cx.within(session.space.check_logins()).await;
    card::own::cover(session, cx).await;
    match checked {
        Some(Err(error @ cranny_engine::Error::Invalid(_))) => {
            Err(Failure::error(format!("this device is in the space, but {error}")).into())
        }
        _ => Ok(()),
    }
}

/// Gives up each credential of this device's own that its spaces share. Keeping it would make the
/// device miss the next change.
pub async fn shed_shared(cx: &Context) -> Result<()> {
    if !cx.device().own_credentials()?.is_empty() {
        open_spaces(cx).await?;
    }
    Ok(cx.device().shed_shared_logins().await?)
}

pub async fn cancelled(args: AccessCancelled, cx: &Context) -> Result<()> {
    let (session, store) = locate(&args.folder, &args.url, cx).await?;
    let (roster, me) = (session.space.devices(), cx.device().profile()?.tag);
    let revoked: Vec<_> = roster.into_iter().filter(|device| device.revoked).collect();
    for typed in &args.devices {
        let devices = Target::Typed(typed.clone()).select(&revoked, me)?;
        if devices.is_empty() {
            let failure = Failure::error(format!("no revoked device is called {typed:?}"));
            return Err(failure.hint("`cranny devices` lists them.").into());
        }
        for device in devices {
            session.space.confirm_cancelled(store.id, device.id).await?;
            cx.reply(Reply::Cancelled {
                url: Text::of(&store.url),
                device: describe::name(&device),
            });
        }
    }
    carry_out(&session, cx).await
}

/// What the user must do about a credential that holds back `device`'s revocation.
pub fn instructions(
    outstanding: &Outstanding,
    session: &Session,
    device: Text,
    cx: &Context,
) -> Step {
    let Outstanding { store, credential, delays } = outstanding;
    Step::Credential(Box::new(StrongCredential {
        device,
        place: describe::place(session.root(), store),
        can_undelete: credential.can_undelete,
        delays: describe::stage(*delays),
        remedy: match outstanding.remedy() {
            Remedy::Replace => steps::Remedy::Replace { with: replacement(&store.url).to_string() },
            Remedy::Cancel => steps::Remedy::Cancel,
            Remedy::CancelAndConfirm => steps::Remedy::CancelAndConfirm,
        },
        cancellation: cancellation(&credential.secret, store, session, cx),
    }))
}

fn required_credential(url: &str, cx: &Context) -> Result<StoreSpec> {
    let spec = typed_store(url, cx)?;
    if spec.credential.is_empty() {
        let hint = "Set CRANNY_STORE_TOKEN, or CRANNY_WEBDAV_USER and CRANNY_WEBDAV_PASSWORD. \
                    Directories and rclone remotes take none.";
        return Err(Failure::new(Kind::Usage, "no credential was given").hint(hint).into());
    }
    Ok(spec)
}
