//! Keeps another place from passing for a store. It would acknowledge every deletion of a
//! revocation, while the real one kept all that the lost device can read.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use cranny_api::{Confirmation, Text};
use cranny_device::Session;
use cranny_format::epoch::{StoreSpec, StoreState};
use futures::future::join_all;

use crate::{context::Context, failure::Failure, words};

/// The spaces of this device that open just now.
pub async fn open_spaces(cx: &Context) -> Result<Vec<Session>> {
    let slots = cx.slots(None)?;
    let glances = Vec::from_iter(slots.iter().map(|slot| cx.glance(slot, Duration::ZERO)));
    Ok(join_all(glances).await.into_iter().flatten().collect())
}

/// Those of them that would open anew. `cranny run` keeps one open after its stores have begun to refuse it.
pub async fn reached_spaces(cx: &Context) -> Result<Vec<Session>> {
    let slots = cx.slots(None)?;
    let reached = Vec::from_iter(slots.iter().map(|slot| cx.reach(slot, Duration::ZERO)));
    Ok(join_all(reached).await.into_iter().flatten().collect())
}

/// The stores that this device's spaces are known to use. No probe may make their folders again.
pub async fn stores_in_use(cx: &Context) -> Result<Vec<StoreSpec>> {
    let slots = match cx.device().slots() {
        Err(cranny_device::Error::Unnamed) => return Ok(Vec::new()),
        slots => slots?,
    };
    let others = open_spaces(cx).await?.into_iter().flat_map(|it| it.space.stores());
    let homes = slots.iter().filter_map(|slot| slot.anchor()).flat_map(|it| it.homes.clone());
    Ok(homes.chain(others).filter(|it| it.state != StoreState::Destroyed).collect())
}

/// The stores that this device's spaces use on the same server as `store`, each with its space's
/// folder and the credential that this device gives it. Of a space that is not open, only the home
/// stores are known.
pub fn neighbours(store: &StoreSpec, cx: &Context) -> Vec<(PathBuf, StoreSpec)> {
    // A home that cannot be read fails the command in another way.
    let (device, mut found) = (cx.device(), Vec::new());
    for slot in device.slots().unwrap_or_default() {
        let own = device.own_credentials_in(slot.id).unwrap_or_default();
        let stores = match device.open_session(slot.id) {
            Some(session) => session.space.stores(),
            None => slot.anchor().map(|anchor| anchor.homes.clone()).unwrap_or_default(),
        };
        let is_there = |it: &&StoreSpec| {
            let is_near = match cranny_store::directory_of(&it.url) {
                Some(_) => it.id == store.id,
                None => device.options().connector.share_logins(it, store),
            };
            it.state == StoreState::Active && is_near
        };
        let there = stores.iter().filter(is_there);
        found.extend(there.map(|it| (slot.folder().to_owned(), it.with_own(&own))));
    }
    found
}

/// Fails unless a new credential for one of the space's stores shows the space.
pub async fn require_same(session: &Session, spec: &StoreSpec, cx: &Context) -> Result<()> {
    if cx.retry(|| session.space.is_same_place(spec)).await? {
        return Ok(());
    }
    let can_vouch = cx.retry(|| session.space.can_vouch_for(spec.id)).await?;
    if !can_vouch && cx.is_told_yes(Confirmation::StoreWiped(Text::of(&spec.url))).await? {
        return Ok(session.space.take_for_wiped(spec)?);
    }
    Err(shows_nothing(&spec.url).into())
}

/// The refusal of a credential that leads to another place.
pub fn shows_nothing(url: &str) -> Failure {
    let url = words::safe(url);
    Failure::error(format!("with that credential, {url} shows nothing of the space")).hint(
        "Nothing was changed. A server may give each user a folder of their own: use a credential \
         for the same folder, or move the space with `cranny store add` and `cranny store remove`.",
    )
}

/// Fails if a store that is to be added is one of the space's under another name, or a copy of one.
pub async fn require_other(session: &Session, spec: &StoreSpec, cx: &Context) -> Result<()> {
    if !cx.retry(|| session.space.is_twin(spec)).await? {
        return Ok(());
    }
    let url = words::safe(&spec.url);
    let failure = Failure::error(format!("{url} is one of the space's stores, or a copy of one"));
    Err(failure.hint("To use a server under a new name, add an empty path on it.").into())
}
