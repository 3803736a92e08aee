//! Checking a card, and telling what its use has done.

use std::{collections::BTreeMap, time::Duration};

use cranny_api::{
    Failure, Kind, Text, When,
    cards::{self, Reply},
};
use cranny_engine::{CardLog, CardOutcome, Doubt, Outside, Told};
use cranny_format::card::{Card, Mark};
use futures::future::join_all;

/// How far ahead `--since` may lie, since a minute's name stands for all of it.
const CLOCK_SLACK: Duration = Duration::from_secs(60);

/// A card works with one of its two stores silent, and so must its check.
const NOTICE_PATIENCE: Duration = Duration::from_secs(5);

/// The next step after any use that falls short.
const ASK_AN_ADMIN: &str =
    "Using the card again is harmless. Also ask an admin to run `cranny revoke`.";

/// The device whose card it is, by its own account.
pub fn owner(log: &CardLog) -> Option<Text> {
    log.owner().map(|(member, device)| Text(format!("{member}/{device}")))
}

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
    owner(log).into_iter().for_each(|device| reply(Reply::For { device }));
    let tie = card.tie();
    let is_used = outside.runtime.timeout(NOTICE_PATIENCE, outside.is_used(&card.stores, &tie));
    if is_used.await == Some(Ok(true)) {
        reply(Reply::UsedBefore);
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

/// What a card is about to do. `device` is the name under which it is held, if any.
pub fn announce(device: &Option<Text>, log: &CardLog, reply: impl Fn(Reply)) {
    let known = log.entries().into_iter().map(|it| (it.space, &*it.folder));
    let unknown =
        log.unknown_spaces().into_iter().map(|(it, name)| (Mark::Unreached(it).id(), name));
    // An outcome has the name of a space's first entry.
    let spaces = BTreeMap::from_iter(known.rev().chain(unknown));
    if !spaces.is_empty() {
        reply(Reply::Cutting { device: device.clone().or(owner(log)), spaces: spaces.len() });
    }
    for (id, space) in spaces {
        reply(Reply::Awaited {
            device: device.clone(),
            space: Text::of(space),
            id: id.to_string(),
        });
    }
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

/// Fails unless the device is cut off from every space, and the `attempts` have succeeded.
pub fn verdict(outcomes: &[CardOutcome], attempts: Result<(), Failure>) -> Result<(), Failure> {
    let pending = outcomes.iter().filter(|outcome| outcome.doubt.is_some()).count();
    let spaces = cranny_words::count(pending, "space");
    let doubt = format!("the device may NOT be cut off from {spaces}");
    let failure = match attempts {
        Ok(()) if pending == 0 => return Ok(()),
        Ok(()) => Failure::unfinished(doubt),
        Err(failure) if outcomes.is_empty() => return Err(not_begun(failure)),
        Err(failure) if pending == 0 => failure,
        Err(failure) => Failure { message: format!("{doubt}: {}", failure.message), ..failure },
    };
    Err(failure.hint(ASK_AN_ADMIN))
}

/// The failure of a card that has reached none of its spaces.
pub fn not_begun(failure: Failure) -> Failure {
    let message = format!("the device is NOT cut off: {}", failure.message);
    Failure { message, cure: None, ..failure }.hint(ASK_AN_ADMIN)
}
