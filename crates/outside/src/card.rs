//! Checking a card, and telling what its use has done.

use std::time::Duration;

use cranny_api::{
    Failure, Kind, Text, When,
    cards::{self, Reply},
};
use cranny_engine::{CardLog, CardOutcome, CardUse, Doubt, Outside, Told};
use cranny_format::card::Card;
use futures::future::join_all;

/// How far ahead `--since` may lie, since a minute's name stands for all of it.
const CLOCK_SLACK: Duration = Duration::from_secs(60);

/// The next step after any use that falls short.
pub const ASK_AN_ADMIN: &str =
    "Using the card again is harmless. Also ask an admin to run `cranny revoke`.";

/// Fails if a card can say `cut off` nowhere.
pub fn require_sound(log: &CardLog) -> Result<(), Failure> {
    let doubt =
        log.is_cancelled().then_some(Doubt::Cancelled).or(log.has_gap().then_some(Doubt::Gap));
    doubt.map_or(Ok(()), |it| Err(Failure::error(it).hint("Run `cranny card new` on its device.")))
}

/// Tells whose a card is and which spaces it covers, and fails unless that is all of them.
pub async fn check(
    outside: &Outside,
    card: &Card,
    log: &CardLog,
    reply: impl Fn(Reply),
) -> Result<(), Failure> {
    if let Some((member, device)) = log.owner() {
        reply(Reply::For { device: Text(format!("{member}/{device}")) });
    }
    require_sound(log)?;
    let trials = log.entries().into_iter().map(|entry| async move {
        match log.has_left(entry) {
            true => {
                outside.has_heir(card, log, entry).await.then_some((entry, Err(Doubt::Succeeded)))
            }
            false => Some((entry, outside.try_entry(card, log, entry).await)),
        }
    });
    let trials = Vec::from_iter(join_all(Vec::from_iter(trials)).await.into_iter().flatten());
    for (entry, trial) in &trials {
        let (doubt, audience) = (trial.as_ref().err().map(Text::of), entry.audience.as_ref());
        reply(Reply::Covers {
            space: Text::of(&entry.folder),
            doubt,
            admins: audience.map(|it| it.admins.len()),
        });
    }
    let unknown = log.unknown_spaces();
    for folder in unknown.values() {
        reply(Reply::Covers {
            space: Text::of(folder),
            doubt: Some(Text::of(Doubt::Unreached)),
            admins: None,
        });
    }
    match unknown.len() + trials.iter().filter(|(_, trial)| trial.is_err()).count() {
        0 => Ok(()),
        count => Err(Failure::error(format!(
            "the card does not cover {}",
            cranny_words::count(count, "space")
        ))
        .hint(
            "Mend the cause and run `cranny sync` on its device, or else `cranny card new` there.",
        )),
    }
}

/// When a device went missing. Both that and `now` are in seconds from 1970.
pub fn since(when: When, now: u64) -> Result<u64, Failure> {
    let since = when.seconds(now) + u64::from(when == When::Now);
    if since > now + CLOCK_SLACK.as_secs() {
        let failure =
            Failure::new(Kind::Usage, "--since is in the future by this computer's clock");
        return Err(failure.hint("Give the last time that you surely had the device, such as 3h."));
    }
    Ok(since)
}

/// What a card has done in one space.
pub fn describe(device: Option<Text>, outcome: &CardOutcome) -> Reply {
    Reply::Outcome {
        device,
        space: Text::of(&outcome.folder),
        id: outcome.space.to_string(),
        doubt: outcome.doubt.as_ref().map(Text::of),
        told: match &outcome.told {
            Told::Admins(count) => cards::Told::Admins(*count),
            Told::Nobody => cards::Told::Nobody,
            Told::Failed(error) => cards::Told::Failed(Text::of(error)),
        },
    }
}

/// Fails unless the device is cut off from every space.
pub fn verdict(using: &CardUse) -> Result<(), Failure> {
    match using.outcomes().iter().filter(|outcome| outcome.doubt.is_some()).count() {
        0 => Ok(()),
        count => {
            let why = format!(
                "the device may NOT be cut off from {}",
                cranny_words::count(count, "space")
            );
            Err(Failure::unfinished(why).hint(ASK_AN_ADMIN))
        }
    }
}
