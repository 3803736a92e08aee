use std::time::Duration;

use anyhow::Result;
use cranny_api::people::{Devices, Listed, Notice, Reply, Roster};
use cranny_device::Session;
use cranny_engine::Stage;
use futures::future::join_all;
use tokio::time::timeout;

use crate::{context::Context, describe, failure::Failure, notices};

/// How long a hasty request waits for the stores.
const HASTE: Duration = Duration::from_secs(2);

pub async fn run(args: Devices, cx: &Context) -> Result<()> {
    let slots = cx.slots(args.folder.as_deref())?;
    let opened = join_all(slots.iter().map(|slot| async {
        let session = cx.open(slot).await?;
        // The user's word covers what they were shown, and nothing that arrives now.
        if args.checked {
            let (mut notices, roster) = (session.notices()?, session.space.devices());
            notices.retain(|notice| {
                let Notice { device, cause } = describe::notice(notice, &roster);
                let is_it = |it: &Notice| it.device.id == device.id && it.cause == cause;
                args.shown.as_ref().is_none_or(|shown| shown.iter().any(is_it))
            });
            session.dismiss(&notices)?;
        }
        if args.is_hasty && session.space.is_caught_up() {
            let caught_up = timeout(HASTE, cx.catch_up(&session)).await;
            return anyhow::Ok(roster(&session, caught_up.ok().transpose()?.is_none()));
        }
        cx.catch_up(&session).await?;
        Ok(roster(&session, false))
    }));
    let mut failures = Vec::new();
    for (slot, opened) in slots.iter().zip(opened.await) {
        match opened.map_err(Failure::from) {
            Ok(roster) => cx.reply(Reply::Roster(roster)),
            Err(failure) => {
                cx.reply(Reply::RosterUnknown(slot.folder().into(), failure.0.clone()));
                failures.push(failure);
            }
        }
    }
    Ok(Failure::worst(failures).map_or(Ok(()), Err)?)
}

fn roster(session: &Session, may_be_old: bool) -> Roster {
    let roster = session.space.devices();
    let namesakes = cranny_device::namesakes(&roster);
    let devices = roster.iter().map(|device| {
        let revocation = device.revoked.then(|| session.space.revocation(device.id)).flatten();
        let stage = revocation.as_ref().map_or(Stage::Done, |it| it.stage);
        Listed {
            device: describe::dated_device(device, &session.space),
            stage: device.revoked.then(|| describe::stage(stage)),
            is_moved: revocation.map(|it| it.is_moved),
            is_this_device: device.id == session.space.device(),
            is_yet_to_enter: session.space.is_yet_to_enter(device.id),
            has_namesake: namesakes.contains(&device.member),
        }
    });
    Roster {
        folder: session.root().into(),
        devices: devices.collect(),
        notices: notices::of(session),
        may_be_old,
    }
}
