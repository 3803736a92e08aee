//! Checking and using a card. Neither needs a device.

use std::time::Duration;

use anyhow::Result;
use cranny_api::{
    Confirmation, Progress, Text, When,
    cards::{self, CheckCard, Reply, UseCard, Which},
};
use cranny_engine::{CardLog, CardOutcome, CardUse, Doubt, Told};
use cranny_format::card::Card;
use futures::future::join_all;

use crate::{
    context::Context,
    failure::{Failure, Kind},
    words,
};

/// How far ahead `--since` may lie, since a minute's name stands for all of it.
const CLOCK_SLACK: Duration = Duration::from_secs(60);

const ASK_AN_ADMIN: &str =
    "Using the card again is harmless. Also ask an admin to run `cranny revoke`.";

/// Reads a card that the user has given, and its log.
pub async fn read(typed: String, cx: &Context) -> Result<(Card, CardLog)> {
    cx.check_proxy()?;
    let (card, outside) = (cx.read_code(typed, "card").await?, cx.device().options().outside());
    let log =
        cx.showing(|| Progress::TryingStores, cx.retry(|| CardLog::read(&outside, &card))).await;
    let hint = "If its stores are gone or refuse it for good, run `cranny card new` on its device.";
    Ok((card, log.map_err(|failure| failure.hint(hint))?))
}

/// Fails if a card can say `cut off` nowhere.
pub fn require_sound(log: &CardLog) -> Result<(), Failure> {
    let doubt =
        log.is_cancelled().then_some(Doubt::Cancelled).or(log.has_gap().then_some(Doubt::Gap));
    doubt.map_or(Ok(()), |it| Err(Failure::error(it).hint("Run `cranny card new` on its device.")))
}

pub async fn check(args: CheckCard, cx: &Context) -> Result<()> {
    let (card, log) = read(args.card, cx).await?;
    if let Some((member, device)) = log.owner() {
        cx.reply(Reply::For { device: Text(format!("{member}/{device}")) });
    }
    require_sound(&log)?;
    let (outside, mut entries) = (cx.device().options().outside(), log.entries());
    entries.retain(|entry| !log.has_left(entry));
    let trials =
        join_all(Vec::from_iter(entries.iter().map(|entry| outside.try_entry(&card, entry))));
    let trials = cx.showing(|| Progress::TryingStores, trials).await;
    for (entry, trial) in entries.iter().zip(&trials) {
        let (doubt, audience) = (trial.as_ref().err().map(Text::of), entry.audience.as_ref());
        cx.reply(Reply::Covers {
            space: Text::of(&entry.folder),
            doubt,
            admins: audience.map(|it| it.admins.len()),
        });
    }
    match trials.iter().filter(|trial| trial.is_err()).count() {
        0 => Ok(()),
        count => Err(Failure::error(format!(
            "the card does not cover {}",
            words::count(count, "space")
        ))
        .hint(
            "Mend the cause and run `cranny sync` on its device, or else `cranny card new` there.",
        )
        .into()),
    }
}

pub async fn run(args: UseCard, cx: &Context) -> Result<()> {
    cx.check_proxy()?;
    let since = args.since.map(|when| when.seconds(cx.now()) + u64::from(when == When::Now));
    if since.is_some_and(|since| since > cx.now() + CLOCK_SLACK.as_secs()) {
        let failure =
            Failure::new(Kind::Usage, "--since is in the future by this computer's clock");
        return Err(failure
            .hint("Give the last time that you surely had the device, such as 3h.")
            .into());
    }
    let cards = match args.which {
        Which::Code(typed) => vec![(None, cx.read_code(typed, "card").await?)],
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
    cx.reply(Reply::Used);
    Ok(Failure::unless_all(uses)?)
}

async fn use_one(
    device: Option<Text>,
    card: Card,
    since: Option<u64>,
    cx: &Context,
) -> Result<(), Failure> {
    let using = CardUse::new(cx.device().options().outside(), card, since);
    let tell = |outcome: &CardOutcome| {
        cx.reply_once(Reply::Outcome {
            device: device.clone(),
            space: Text::of(&outcome.folder),
            id: outcome.space.to_string(),
            doubt: outcome.doubt.as_ref().map(Text::of),
            told: match &outcome.told {
                Told::Admins(count) => cards::Told::Admins(*count),
                Told::Nobody => cards::Told::Nobody,
                Told::Failed(error) => cards::Told::Failed(Text::of(error)),
            },
        });
    };
    let attempts = cx.retry(|| using.attempt(&tell)).await;
    using.outcomes().iter().for_each(tell);
    attempts.map_err(|failure| failure.hint(ASK_AN_ADMIN))?;
    match using.outcomes().iter().filter(|outcome| outcome.doubt.is_some()).count() {
        0 => Ok(()),
        count => {
            let why =
                format!("the device may NOT be cut off from {}", words::count(count, "space"));
            Err(Failure::unfinished(why).hint(ASK_AN_ADMIN))
        }
    }
}
