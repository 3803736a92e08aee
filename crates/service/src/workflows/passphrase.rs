use anyhow::{Result, ensure};
use cranny_api::{
    Progress, Secret,
    device::{Passphrase, Reply},
};
use cranny_device::Slot;
use cranny_engine::EarlierPickups;
use futures::future::join_all;

use crate::{context::Context, failure::Failure};

const NEW: &str = "CRANNY_NEW_PASSPHRASE";

pub async fn run(args: Passphrase, cx: &Context) -> Result<()> {
    let home = cx.device().home();
    // Whatever has unlocked the home must not let a passer-by replace the passphrase.
    if home.has_passphrase()? {
        let present = cx.passphrase(Secret::Present).await?;
        let present = present.unwrap_or_default();
        home.check_passphrase(present)?;
    }
    if args.remove {
        home.set_passphrase(None)?;
        cx.reply(Reply::Passphrase { is_set: false });
        return Ok(());
    }
    let new = cx.secret(NEW, Secret::New).await?;
    let new = new.filter(|new| !new.is_empty()).ok_or_else(|| {
        Failure::error("no new passphrase was given").hint(format!("Type one, or set {NEW}."))
    })?;
    let again = cx.secret(NEW, Secret::NewAgain).await?;
    ensure!(again.as_ref() == Some(&new), "the two differ, so nothing was changed");
    cx.device().wallet().outdate_copies(|| home.set_passphrase(Some(&new))).await??;
    cx.reply(Reply::Passphrase { is_set: true });
    let mut slots = cx.slots(None)?;
    slots.retain(|slot| slot.anchor().is_some());
    let retired = join_all(slots.iter().map(|slot| retire_old_copies(slot, cx)));
    let retired = cx.showing(|| Progress::RetiringOldKeys, retired).await;
    for (slot, _) in slots.iter().zip(&retired).filter(|(_, outcome)| outcome.is_err()) {
        cx.reply(Reply::OldCopiesOpen(slot.folder().into()));
    }
    if args.revoked {
        let had_card = super::card::own::exists(cx)?;
        cx.device().forget_abandoned_keys().await?;
        super::card::own::tell_of_end(had_card, cx).await?;
    }
    let abandoned = super::travel::check_abandoned(cx);
    Ok(Failure::unless_all(retired.into_iter().chain([abandoned]))?)
}

async fn retire_old_copies(slot: &Slot, cx: &Context) -> Result<(), Failure> {
    let unfinished = |failure: Failure| {
        failure.hint("`cranny run` or `cranny sync` finishes that once every store answers.")
    };
    let session = cx.open(slot).await.map_err(unfinished)?;
    // A change of keys that is under way must end first, and may need this device.
    let retired = tokio::select! {
        retired = cx.retry(|| session.retire_old_copies()) => retired,
        error = session.space.run() => Err((&error).into()),
    };
    let is_purged = match &retired {
        Ok(is_purged) => *is_purged,
        Err(_) => !session.space.can_pickups_return().map_err(|error| Failure::from(&error))?,
    };
    if !is_purged {
        super::travel::warn_of(EarlierPickups::Restorable, cx);
    }
    retired.map_err(unfinished)?;
    match super::travel::other_entries(&session, cx).await? {
        Some((why, cure)) => Err(Failure::error(why).hint(format!("{cure}."))),
        None if !is_purged => {
            session.forget_old_copies()?;
            Err(super::travel::keys_can_return())
        }
        None => Ok(()),
    }
}
