use anyhow::{Result, ensure};
use cranny_api::Secret;
use cranny_device::Slot;
use cranny_engine::EarlierPickups;
use futures::future::join_all;
use serde_json::json;

use crate::{context::Context, failure::Failure, words};

/// Set, change or remove the passphrase on this device's keys
///
/// With one, whoever takes this device while it is off or locked cannot reach its spaces. Setting
/// one needs the stores, to make earlier copies of the keys worthless, in backups too. Files already
/// fetched are not covered: encrypt the disk for those. Scripts give the new passphrase in
/// CRANNY_NEW_PASSPHRASE, and the present one in CRANNY_PASSPHRASE.
#[derive(clap::Args)]
pub struct Args {
    /// Go back to having none
    #[arg(long)]
    remove: bool,
    /// Say that this device is revoked from each space that it left without destroying its keys
    #[arg(long, conflicts_with = "remove")]
    revoked: bool,
}

const NEW: &str = "CRANNY_NEW_PASSPHRASE";

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let home = cx.device().home();
    // Whatever has unlocked the home must not let a passer-by replace the passphrase.
    if home.has_passphrase()? {
        let present = cx.passphrase(Secret::Present).await?;
        let present = present.unwrap_or_default();
        cranny_device::DeviceFile::read(home.dir(), Some(present))?;
    }
    if args.remove {
        home.set_passphrase(None)?;
        cx.say(json!({"passphrase": false}), "This device has no passphrase now.");
        return Ok(());
    }
    let new = cx.secret(NEW, Secret::New).await?;
    let new = new.filter(|new| !new.is_empty()).ok_or_else(|| {
        Failure::error("no new passphrase was given").hint(format!("Type one, or set {NEW}."))
    })?;
    let again = cx.secret(NEW, Secret::NewAgain).await?;
    ensure!(again.as_ref() == Some(&new), "the two differ, so nothing was changed");
    home.set_passphrase(Some(&new))?;
    cx.say(
        json!({"passphrase": true}),
        "The passphrase is set. If you forget it, this device must start anew and join again.",
    );
    let mut slots = cx.slots(None)?;
    slots.retain(|slot| slot.anchor().is_some());
    let retired = join_all(slots.iter().map(|slot| retire_old_copies(slot, cx)));
    let retired = cx.showing(|| "Making the old keys worthless".to_owned(), retired).await;
    for (slot, _) in slots.iter().zip(&retired).filter(|(_, outcome)| outcome.is_err()) {
        let folder = words::path(slot.folder());
        cx.warn(format!("What is read back from this disk can STILL OPEN {folder}."));
    }
    if args.revoked {
        cx.device().forget_abandoned_keys()?;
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
