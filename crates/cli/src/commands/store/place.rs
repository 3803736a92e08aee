//! Keeps another place from passing for a store. It would acknowledge every deletion of a
//! revocation, while the real one kept all that the lost device can read.

use std::time::Duration;

use anyhow::Result;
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

/// The stores that this device's spaces are known to use. No probe may make their folders again.
pub async fn stores_in_use(cx: &Context) -> Result<Vec<StoreSpec>> {
    let slots = cx.slots(None)?;
    let others = open_spaces(cx).await?.into_iter().flat_map(|it| it.space.stores());
    let homes = slots.iter().filter_map(|slot| slot.anchor()).flat_map(|it| it.homes.clone());
    Ok(homes.chain(others).filter(|it| it.state != StoreState::Destroyed).collect())
}

/// Fails unless a new credential for one of the space's stores shows the space.
pub async fn require_same(session: &Session, spec: &StoreSpec, cx: &Context) -> Result<()> {
    if cx.retry(|| session.space.is_same_place(spec)).await? {
        return Ok(());
    }
    let url = words::safe(&spec.url);
    let question = format!(
        "With that credential, {url} shows nothing of the space. If the space lies in another user's \
         folder there, a yes makes revocations miss it. Was the store wiped, with nothing of it left?"
    );
    let can_vouch = cx.retry(|| session.space.can_vouch_for(spec.id)).await?;
    if !can_vouch && cx.is_told_yes(&question).await? {
        return Ok(session.space.take_for_wiped(spec)?);
    }
    let failure = Failure::error(format!("with that credential, {url} shows nothing of the space"));
    Err(failure.hint(
        "Nothing was changed. A server may give each user a folder of their own: use a credential \
         for the same folder, or move the space with `cranny store add` and `cranny store remove`.",
    ).into())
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
