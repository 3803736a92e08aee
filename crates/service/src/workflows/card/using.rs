//! Checking and using a card. Neither needs a device.

use anyhow::Result;
use cranny_api::{
    Confirmation, Progress, Text,
    cards::{CheckCard, Reply, UseCard, Which},
};
use cranny_engine::{CardLog, CardOutcome, CardUse};
use cranny_format::card::Card;
use cranny_outside::card;
use futures::future::join_all;

use crate::{context::Context, failure::Failure};

/// Reads a card that the user has given, and its log.
pub async fn read(typed: String, cx: &Context) -> Result<(Card, CardLog)> {
    cx.check_proxy()?;
    let (card, outside) = (cx.read_code(typed, "card").await?, cx.device().options().outside());
    let log =
        cx.showing(|| Progress::TryingStores, cx.retry(|| CardLog::read(&outside, &card))).await;
    let hint = "If its stores are gone or refuse it for good, run `cranny card new` on its device.";
    Ok((card, log.map_err(|failure| failure.hint(hint))?))
}

pub async fn check(args: CheckCard, cx: &Context) -> Result<()> {
    let (card, log) = read(args.card, cx).await?;
    let (outside, reply) = (cx.device().options().outside(), |reply| cx.reply(reply));
    Ok(cx
        .showing(|| Progress::TryingStores, card::check(&outside, &card, &log, reply))
        .await
        .map_err(Failure)?)
}

pub async fn run(args: UseCard, cx: &Context) -> Result<()> {
    cx.check_proxy()?;
    let since = args.since.map(|when| card::since(when, cx.now())).transpose().map_err(Failure)?;
    let cards = match args.which {
        Which::Code(typed) => {
            let card = cx.read_code(typed, "card").await?;
            if args.asks_first {
                confirm_owner(&card, cx).await?;
            }
            vec![(None, card)]
        }
        Which::Held(name) => {
            if cx.is_locked() {
                cx.unlock().await?;
            }
            let held = super::holding::find(&name, cx)?;
            let names = Vec::from_iter(held.iter().map(super::holding::name_of));
            cx.confirm(Confirmation::UseCards(names.clone())).await?;
            names.into_iter().map(Some).zip(held.into_iter().map(|it| it.card)).collect()
        }
    };
    let uses = join_all(cards.into_iter().map(|(device, card)| use_one(device, card, since, cx)));
    let uses = cx.showing(|| Progress::UsingCard, uses).await;
    if uses.iter().any(|(outcomes, _)| !outcomes.is_empty()) {
        cx.reply(Reply::Used);
    }
    let verdicts = uses.into_iter().map(|(outcomes, attempts)| {
        card::verdict(&outcomes, attempts.map_err(|failure| failure.0)).map_err(Failure)
    });
    Ok(Failure::unless_all(verdicts)?)
}

async fn confirm_owner(card: &Card, cx: &Context) -> Result<()> {
    let outside = cx.device().options().outside();
    let read = cx.retry(|| CardLog::read_first(&outside, card));
    let log = cx.showing(|| Progress::TryingStores, read).await;
    let owner = card::owner(&log.map_err(|failure| Failure(card::not_begun(failure.0)))?);
    cx.confirm(Confirmation::UseCards(vec![owner.unwrap_or(Text::of("the card's device"))])).await
}

async fn use_one(
    device: Option<Text>,
    card: Card,
    since: Option<u64>,
    cx: &Context,
) -> (Vec<CardOutcome>, Result<(), Failure>) {
    let using = CardUse::new(cx.device().options().outside(), card, since);
    let tell = |outcome: &CardOutcome| cx.reply_once(card::describe(device.clone(), outcome));
    let begin = |log: &CardLog| card::announce(&device, log, |it| cx.reply_once(it));
    let attempts = cx.retry(|| using.attempt_openly(&begin, &tell)).await;
    using.outcomes().iter().for_each(tell);
    (using.outcomes(), attempts)
}
