//! Replacing and cancelling stores' credentials.

use std::path::PathBuf;

use anyhow::Result;
use cranny_device::{Session, Slot, SlotId, Target};
use cranny_engine::{Outstanding, Remedy, Stage, StoreErrorKind};
use cranny_format::epoch::{StoreSpec, StoreState};
use cranny_store::probe::{cancellation_step, replacement};
use futures::future::join_all;
use serde_json::json;

use super::{Age, carry_out, locate, place, quoted, restate, take_back, try_store, typed_store};
use crate::{
    commands::store::place::open_spaces,
    context::Context,
    failure::{Failure, Kind},
    words,
};

/// Replace the credential that a space's devices share for a store
///
/// The new one is read from the environment, as for `cranny create`. Cancel the old one afterwards.
#[derive(clap::Args)]
pub struct Replace {
    /// The space
    folder: PathBuf,
    /// The store
    url: String,
    /// Share none: each device uses the one that it was given with `cranny store login`
    #[arg(long)]
    per_device: bool,
}

/// Give this device a credential of its own for a store
///
/// It is read from the environment, as for `cranny create`, and used in place of the shared one.
/// This also lets a device back in that missed a change of credential.
#[derive(clap::Args)]
pub struct Login {
    /// The store, exactly as `cranny store list` shows it
    url: String,
    /// Go back to the shared credential
    #[arg(long)]
    forget: bool,
}

/// Confirm that revoked devices' own access to a store is cancelled
///
/// Cranny cannot test a credential that only those devices knew, so it takes your word.
#[derive(clap::Args)]
pub struct Cancelled {
    /// The space
    folder: PathBuf,
    /// The store
    url: String,
    /// A revoked device, as `cranny devices` shows it
    #[arg(value_name = "DEVICE", required = true)]
    devices: Vec<String>,
}

pub async fn replace(args: Replace, cx: &Context) -> Result<()> {
    let (session, old) = locate(&args.folder, &args.url, cx).await?;
    let new = if args.per_device {
        if !cx.device().own_credentials()?.contains_key(&old.url) {
            let failure = Failure::error("this device has no credential of its own for that store");
            return Err(failure.hint("Run `cranny store login URL` on each device first.").into());
        }
        StoreSpec { credential: String::new(), ..old.clone() }
    } else {
        let credential = required_credential(&args.url, cx)?.credential;
        let new = StoreSpec { credential, ..old.clone() };
        let new = try_store(new, Some(old.staleness), Age::InUse, cx).await?;
        super::place::require_same(&session, &new, cx).await?;
        // A trash that was declared on this server is open to the new login too.
        let has_trash = session.space.is_declared_to_undelete(old.id)?;
        StoreSpec { can_undelete: new.can_undelete || has_trash, ..new }
    };
    let url = words::safe(&old.url);
    if new == old {
        take_back(&session, &old)?;
        carry_out(&session, cx).await?;
        cx.say(
            json!({"url": old.url, "replaced": false}),
            format!("{url} has that credential already."),
        );
        return Ok(());
    }
    session.space.note_strong_logins(old.id)?;
    restate(&session, new, cx).await?;
    open_spaces(cx).await?;
    let users = users_of(&old.credential, &old, &session, cx);
    let step = cancellation(&old.url, &old.credential, &users);
    let user =
        |(folder, store): &User| json!({"folder": folder.to_string_lossy(), "url": store.url});
    let users = Vec::from_iter(users.iter().map(user));
    cx.say(
        json!({"url": old.url, "replaced": true, "next": step, "still_used_by": users}),
        format!("Devices stop using the old credential for {url} as they sync. Then {step}."),
    );
    Ok(())
}

/// A space's folder, and one of its stores.
type User = (PathBuf, StoreSpec);

/// What else would stop if a credential for one of a space's stores were cancelled.
fn users_of(credential: &str, store: &StoreSpec, session: &Session, cx: &Context) -> Vec<User> {
    let mut users = super::place::neighbours(store, cx);
    users.retain(|(folder, it)| {
        let is_same = !credential.is_empty() && it.credential == credential;
        is_same && (folder != session.root() || it.id != store.id)
    });
    users
}

/// How to cancel a credential, and what must change for that to stop nothing else.
fn cancellation(url: &str, credential: &str, users: &[User]) -> String {
    let step = cancellation_step(url, credential);
    if users.is_empty() {
        return step;
    }
    let command = |(folder, store): &User| {
        let (folder, url) = (quoted(&folder.to_string_lossy()), quoted(&store.url));
        words::safe(format!("`cranny store credential {folder} {url}`"))
    };
    let commands = Vec::from_iter(users.iter().map(command)).join(" and ");
    format!("replace it where it is STILL IN USE, with {commands}, and only then {step}")
}

pub async fn login(args: Login, cx: &Context) -> Result<()> {
    if args.forget {
        anyhow::ensure!(
            cx.device().own_credentials()?.contains_key(&args.url),
            "this device has no credential of its own for that URL"
        );
        cx.device().set_own_credential(&args.url, None).await?;
        cx.say(json!({"own_credential": false}), "This device uses the shared credential.");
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
    spaces_showing(&own, cx).await?;
    cx.device().try_own_credential(&own.url, &own.credential, vet(&own, cx)).await?;
    shed_shared(cx).await?;
    match cx.device().own_credentials()?.contains_key(&own.url) {
        true => cx.say(json!({"own_credential": true}), "This device now uses its own credential."),
        false => {
            cx.say(json!({"own_credential": false}), "This device has the shared credential again.")
        }
    }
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
        let folder = words::path(slot.folder());
        let untold = format!(
            "Until {folder} has synced, revoking this device there does not wait for this login."
        );
        let attempt = || async {
            match tell().await {
                // That space may be next in line for a new login.
                Err(cranny_device::Error::Engine(cranny_engine::Error::Unavailable {
                    cause,
                    ..
                })) if cause.kind == StoreErrorKind::Refused => cx.warn(untold.clone()),
                Err(error) if error.is_transient() => return Err(error),
                Err(_) => cx.warn(untold.clone()),
                Ok(()) => {}
            }
            Ok(())
        };
        let told = cx.retry_in(Some(slot), attempt).await;
        told.map_err(|failure| failure.hint(untold.clone()))
    });
    Failure::unless_all(join_all(told).await)
}

/// Tells the other spaces of the credentials that have come with this one. Their next sync does what fails.
pub async fn warn_unless_told(session: &Session, cx: &Context) {
    if let Err(failure) = tell_spaces(&session.space.stores(), Some(session.slot), cx).await {
        cx.warn(failure.in_full());
    }
}

/// How each space that opens describes `own`'s store. It fails if one of them is not found there.
async fn spaces_showing(own: &StoreSpec, cx: &Context) -> Result<Vec<StoreSpec>> {
    let mut spaces = Vec::new();
    for session in open_spaces(cx).await? {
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

/// Checks a credential that this device has begun to use against the spaces that it now opens.
async fn vet(own: &StoreSpec, cx: &Context) -> Result<()> {
    tell_inviters(cx).await?;
    for session in open_spaces(cx).await? {
        cx.catch_up(&session).await?;
    }
    let shared = spaces_showing(own, cx).await?;
    if let Some(other) = shared.iter().find(|store| store.url != own.url) {
        let url = words::safe(&other.url);
        cx.warn(format!("A space knows this store as {url}. Log in with exactly that URL too."));
    }
    let is_shared = !shared.is_empty() && shared.iter().all(|it| it.credential == own.credential);
    let is_foreseen = |store: &StoreSpec| {
        store.can_list >= own.can_list && store.can_undelete >= own.can_undelete
    };
    let is_strong = !is_shared && (own.can_list || own.can_undelete);
    if is_strong && shared.is_empty() {
        cx.confirm(
            "This credential can list or undelete, which may be more than the space's can do. Once \
             this device has joined, revoking it waits until you have cancelled the credential. Use \
             it all the same?",
        )
        .await?;
    } else if is_strong && !shared.iter().all(is_foreseen) {
        cx.confirm(
            "This credential can do more than the space's, so revoking this device will wait until \
             you have cancelled it. Use it all the same?",
        )
        .await?;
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
    match cx.within(session.space.check_logins()).await {
        Some(Err(error @ cranny_engine::Error::Invalid(_))) => {
            Err(Failure::error(format!("this device is in the space, but {error}")).into())
        }
        _ => Ok(()),
    }
}

/// Forgets each credential of this device's own that its spaces share. Keeping it would make the
/// device miss the next change.
pub async fn shed_shared(cx: &Context) -> Result<()> {
    let own = cx.device().own_credentials()?;
    if own.is_empty() {
        return Ok(());
    }
    let stores = Vec::from_iter(open_spaces(cx).await?.iter().flat_map(|it| it.space.stores()));
    for (url, credential) in own {
        let same = Vec::from_iter(stores.iter().filter(|store| store.url == url));
        if !same.is_empty() && same.iter().all(|store| store.credential == credential) {
            cx.device().set_own_credential(&url, None).await?;
        }
    }
    Ok(())
}

pub async fn cancelled(args: Cancelled, cx: &Context) -> Result<()> {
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
            let name = words::device(&device);
            let text = format!("Noted: {name} has lost its access to {}.", words::safe(&store.url));
            cx.say(json!({"url": store.url, "device": name, "cancelled": true}), text);
        }
    }
    carry_out(&session, cx).await
}

/// Tells the user exactly what to do about a credential that holds back `device`'s revocation.
pub fn instructions(
    outstanding: &Outstanding,
    session: &Session,
    device: &str,
    cx: &Context,
) -> String {
    let Outstanding { store, credential, delays } = outstanding;
    let place = place(session, store);
    let users = users_of(&credential.secret, store, session, cx);
    let cancel = cancellation(&store.url, &credential.secret, &users);
    let steps = match outstanding.remedy() {
        Remedy::Replace => format!(
            "Make {} and put it in the environment, have an admin run `cranny store credential \
             {place}`, and then {cancel}.",
            replacement(&store.url)
        ),
        Remedy::Cancel => format!(
            "Now {cancel}. Cranny will notice, unless `cranny store check` says that anyone can \
             list the store."
        ),
        Remedy::CancelAndConfirm => {
            format!("First {cancel}. Then run `cranny store cancelled {place} {}`.", quoted(device))
        }
    };
    let power = if credential.can_undelete { "bring back deleted objects" } else { "list objects" };
    let state = if *delays == Stage::Done { "done" } else { "cut off" };
    words::safe(format!(
        "{device} can still {power} on {}, so `{state}` waits for you. {steps}",
        store.url
    ))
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
