//! `store` tries stores ([`inspect`]), changes which a space uses ([`membership`]), and manages
//! their [`credentials`].

pub mod credentials;
pub mod inspect;
#[cfg(unix)]
pub mod membership;
mod place;
#[cfg(unix)]
pub mod restored;

use std::{path::Path, time::Duration};

use anyhow::Result;
use cranny_api::{Progress, stores::Reply};
use cranny_device::Session;
use cranny_format::epoch::{StoreSpec, StoreState};
use cranny_store::probe::{self, Report};
use futures::future::join_all;

pub use self::{
    credentials::{check_logins, instructions, shed_shared, warn_unless_told},
    place::{open_spaces, stores_in_use},
};
use crate::{
    context::Context,
    describe,
    failure::{Failure, Kind},
    words,
};

const REMEMBERED: &str = "The change is remembered. `cranny sync` or `cranny run` will finish it.";

/// The store at a typed URL, with the credential from the URL or the user's environment.
pub fn typed_store(url: &str, cx: &Context) -> Result<StoreSpec, Failure> {
    cx.check_proxy()?;
    let spec = cranny_store::spec_from_vars(url, |name| cx.env(name));
    spec.map_err(|error| Failure::new(Kind::Usage, error))
}

/// A [`typed_store`] for the space in `folder`. One inside the folder would sync its own objects,
/// and grow without end.
pub fn typed_store_for(folder: &Path, url: &str, cx: &Context) -> Result<StoreSpec> {
    let spec = typed_store(url, cx)?;
    refuse_inside(folder, std::slice::from_ref(&spec), "Choose a directory outside it.", cx)?;
    Ok(spec)
}

/// Refuses a folder that holds one of its space's stores, whose objects it would save without end.
pub fn check_folder_for(folder: &Path, stores: &[StoreSpec], cx: &Context) -> Result<()> {
    refuse_inside(folder, stores, "Choose a folder that does not hold it.", cx)
}

fn refuse_inside(
    folder: &Path,
    stores: &[StoreSpec],
    hint: &'static str,
    cx: &Context,
) -> Result<()> {
    let Some(store) = cx.device().store_inside(folder, stores)? else { return Ok(()) };
    let url = words::safe(&store.url);
    Err(Failure::error(format!("the store {url} is inside the folder")).hint(hint).into())
}

/// Opens a space, and finds its store at a typed URL.
async fn locate(folder: &Path, url: &str, cx: &Context) -> Result<(Session, StoreSpec)> {
    let id = cranny_store::id_of(url).map_err(|error| Failure::new(Kind::Usage, error))?;
    let session = cx.session(folder).await?;
    cx.look_around(&session).await?;
    // One that is still to be added can be taken back.
    let stores = || session.space.stores().into_iter().chain(session.space.planned_stores());
    let find = || stores().find(|store| store.id == id);
    if find().is_none() {
        cx.catch_up(&session).await?;
    }
    let unknown = Failure::error("this space has no store at that URL");
    let store = find().ok_or_else(|| unknown.hint("`cranny store list` lists them."))?;
    Ok((session, store))
}

/// Whether a probe may make a store's folder.
#[derive(Clone, Copy, PartialEq)]
enum Age {
    /// It may, unless one of this device's spaces uses the store.
    MayBeNew,
    /// Some space uses the store, so a missing folder is an outage.
    InUse,
}

/// Probes stores side by side, each with its declared staleness, and prints what they can promise.
async fn try_stores(
    stores: Vec<(StoreSpec, Option<Duration>)>,
    age: Age,
    cx: &Context,
) -> Result<Vec<Result<Report, Failure>>> {
    let connector = &cranny_store::Connector::new();
    let in_use = &if stores.is_empty() { Vec::new() } else { stores_in_use(cx).await? };
    let probes = stores.into_iter().map(|(spec, staleness)| async move {
        let is_new = age == Age::MayBeNew && in_use.iter().all(|it| it.id != spec.id);
        probe::examine(connector, spec, staleness, is_new).await
    });
    let outcomes = cx.showing(|| Progress::TryingStores, join_all(probes)).await;
    Ok(outcomes.into_iter().map(|outcome| Ok(outcome?)).collect())
}

async fn try_store(
    spec: StoreSpec,
    staleness: Option<Duration>,
    age: Age,
    cx: &Context,
) -> Result<StoreSpec> {
    let report = try_stores(vec![(spec, staleness)], age, cx).await?.remove(0)?;
    cx.reply(Reply::Tried(describe::trial(&report)));
    Ok(report.spec)
}

/// Adds a store, or changes what differs from the description that the command had `before`, and waits
/// until the other devices can see that.
async fn restate(
    session: &Session,
    before: Option<&StoreSpec>,
    spec: StoreSpec,
    cx: &Context,
) -> Result<()> {
    match before {
        Some(before) => session.space.change_store(before, spec.clone())?,
        None => session.space.set_store(spec.clone())?,
    }
    carry_out(session, cx).await?;
    if before.as_ref().is_none_or(|before| before.credential != spec.credential) {
        warn_unless_told(session, cx).await;
    }
    let has_credential = |now: &StoreSpec| {
        now.credential == spec.credential
            || before.as_ref().is_some_and(|before| before.credential == spec.credential)
    };
    let has_state = |now: &StoreSpec| match spec.state {
        StoreState::Active if before.is_none() => now.state == spec.state,
        state => now.state >= state,
    };
    let is_met = |now: &StoreSpec| now.id == spec.id && has_state(now) && has_credential(now);
    if session.space.stores().iter().any(is_met) {
        return Ok(());
    }
    if spec.state == StoreState::Retired {
        // A store that is to stay may have been found empty since the command looked.
        session.space.check_removal(spec.id).await?;
    }
    Err(match session.space.planned_stores().iter().any(|it| it.id == spec.id) {
        true => Failure::unfinished("the other devices have not been told yet").hint(REMEMBERED),
        false => Failure::error(format!(
            "another admin's change came first, so {} stays as it is",
            spec.url
        ))
        .hint("`cranny store list` shows the stores, and `cranny devices` this device's role."),
    }
    .into())
}

/// Takes back one part of what this device's user has asked of a store, if that still waits.
fn take_back(
    session: &Session,
    store: &StoreSpec,
    undo: impl Fn(StoreSpec) -> StoreSpec,
) -> Result<()> {
    let planned = session.space.planned_stores().into_iter().find(|it| it.id == store.id);
    if let Some(planned) = planned.filter(|it| undo(it.clone()) != *it) {
        session.space.set_store(undo(planned))?;
    }
    Ok(())
}

/// Changes the keys, and moves whatever that calls for.
async fn carry_out(session: &Session, cx: &Context) -> Result<()> {
    session.note_errands()?;
    let progress = || match session.space.status().moving {
        Some(moving) => Progress::MovingData(describe::moving(moving)),
        None => Progress::TellingOthers,
    };
    let tended = cx.showing(progress, cx.retry(|| session.space.tend())).await;
    if tended.is_ok() {
        // The first entries of a new epoch may have passed a new home by. `status` tells of any left.
        let _ = cx.within(session.space.replenish()).await;
    }
    // What fails is told at the next `sync`.
    let _ = cx.within(session.space.mark_new_stores()).await;
    // The change may hold already, even if data is still moving.
    super::signpost::show_if_owed(session, cx).await?;
    Ok(tended.map_err(|failure| failure.and_hint(REMEMBERED.into()))?)
}
