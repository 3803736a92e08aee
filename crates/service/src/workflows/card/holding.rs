//! Keeping other people's cards.

use std::time::Duration;

use anyhow::Result;
use cranny_api::{
    Text,
    cards::{DropCards, Held, HoldCard, Reply},
};
use cranny_device::HeldCard;
use cranny_engine::CardLog;

use crate::{
    context::Context,
    failure::{Failure, Kind},
};

const CHECK_IN_MIN: Duration = Duration::from_secs(1);

pub async fn hold(args: HoldCard, cx: &Context) -> Result<()> {
    let (device, earlier) = (cx.device(), cx.device().held_cards()?);
    if args.check_in.is_some_and(|period| period < CHECK_IN_MIN) {
        return Err(
            Failure::new(Kind::Usage, "--check-in leaves no time to check in; try 12h").into()
        );
    }
    let given = args.name.as_deref().map(|name| {
        let names = name
            .split_once('/')
            .filter(|(member, device)| !member.is_empty() && !device.is_empty());
        names.ok_or_else(|| {
            Failure::new(Kind::Usage, "--as takes MEMBER/DEVICE, such as ana/laptop")
        })
    });
    let given = given.transpose()?;
    let (card, log) = super::using::read(args.card, cx).await?;
    cranny_outside::card::require_sound(&log).map_err(Failure)?;
    let (member, name) = given.or(log.owner()).unwrap_or_default();
    let hold = || device.hold_card(card.clone(), (member.into(), name.into()), args.check_in);
    let (words, period, is_running) = (cx.retry(hold).await?, args.check_in, cx.is_running());
    cx.reply(Reply::Holding {
        device: Text(format!("{member}/{name}")),
        words,
        period,
        is_running,
    });
    // Anyone can give a card any name, so only its own log says that one has been replaced.
    let is_namesake =
        |it: &&HeldCard| (&*it.member, &*it.device) == (member, name) && it.card != card;
    for old in Vec::from_iter(earlier.iter().filter(is_namesake)) {
        if CardLog::read(&device.options().outside(), &old.card)
            .await
            .is_ok_and(|it| it.is_cancelled())
        {
            device.drop_card(&old.card)?;
        }
    }
    Ok(())
}

pub async fn list(cx: &Context) -> Result<()> {
    let runtime = &*cx.device().options().runtime;
    let mut held = Vec::from_iter(cx.device().held_cards()?.iter().map(|held| Held {
        id: id_of(held),
        device: name_of(held),
        time_left: held.vigil.as_ref().map(|vigil| vigil.time_left(runtime)),
        is_overdue: held.is_overdue,
    }));
    held.sort_by(|a, b| a.device.0.cmp(&b.device.0));
    cx.reply(Reply::Held(held));
    Ok(())
}

pub async fn drop(args: DropCards, cx: &Context) -> Result<()> {
    for held in find(&args.name, cx)? {
        cx.device().drop_card(&held.card)?;
        cx.reply(Reply::Dropped { device: name_of(&held) });
    }
    Ok(())
}

/// The card with an id, or else those that are held for `MEMBER` or `MEMBER/DEVICE`. There must be some.
pub fn find(name: &str, cx: &Context) -> Result<Vec<HeldCard>> {
    let mut held = cx.device().held_cards()?;
    if let Some(one) = held.iter().find(|it| id_of(it) == name) {
        return Ok(vec![one.clone()]);
    }
    held.retain(|it| {
        [&it.member, &name_of(it).0].iter().any(|it| it.to_lowercase() == name.to_lowercase())
    });
    if held.is_empty() {
        let failure = Failure::error(format!("this device holds no card for {name:?}"));
        return Err(failure.hint("`cranny card list` shows those that it holds.").into());
    }
    Ok(held)
}

fn id_of(held: &HeldCard) -> String {
    held.card.keys().identity().id().to_string()
}

pub fn name_of(held: &HeldCard) -> Text {
    Text(format!("{}/{}", held.member, held.device))
}
