//! Making and cancelling this device's card, and saying what it covers.

use std::{collections::BTreeSet, path::Path, time::Duration};

use anyhow::Result;
use cranny_api::{
    Confirmation, Progress, Secret, Text,
    cards::{Health, NewCard, Reply},
};
use cranny_device::{Session, Slot};
use cranny_engine::{CardGap, CardHealth, Doubt, Error, StoreErrorKind, suits_cards};
use cranny_format::{
    card::{Card, Mark},
    epoch::{StoreSpec, StoreState},
    keys,
    limits::HOMES_MAX,
};
use cranny_store::probe;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};

use crate::{
    context::Context,
    describe,
    failure::{Failure, Kind},
    workflows::store::{open_spaces, stores_in_use, typed_store},
};

/// How long `status` waits for a card's stores, beyond their staleness.
const LOOK_PATIENCE: Duration = Duration::from_secs(3);
/// How long a command waits to add a record to its log.
const TELLING_PATIENCE: Duration = Duration::from_secs(10);

pub async fn new(args: NewCard, cx: &Context) -> Result<()> {
    let (device, owner) = (cx.device(), cx.device().profile()?);
    let sessions = current_sessions(cx).await?;
    if sessions.iter().all(Result::is_err) {
        Failure::unless_all(sessions.into_iter().map(|it| it.map(drop)))?;
        let failure =
            Failure::error("this device is in no space, so a card would have nothing to cut off");
        return Err(failure.hint("Make one after `cranny create` or `cranny join`.").into());
    }
    let are_all_open = sessions.iter().all(Result::is_ok);
    let sessions = Vec::from_iter(sessions.into_iter().flatten());
    for space in sessions.iter().map(|it| &it.space) {
        let stores = space.stores();
        let tried = space.try_on_neighbours(&stores);
        cx.showing(|| Progress::TryingStores, tried).await?;
    }
    let (stores, silent) = match args.stores.is_empty() {
        true => home_stores(&sessions, cx).await?,
        false => (chosen_stores(&args.stores, cx).await?, Vec::new()),
    };
    let _tried_enough = device.wallet().do_without(silent);
    if args.revoked {
        device.forget_abandoned_keys().await?;
    }
    let unreached = cx.retry(|| device.unreached_by_new_card(&sessions)).await?;
    let begin = || async {
        let secret = keys::Secret::random(&mut device.options().runtime.rng());
        let card = Card { secret, stores: stores.clone() };
        let sheets = sessions.iter().map(|it| it.space.sheet(&card.keys().identity()));
        let sheets = Result::from_iter(sheets)?;
        device
            .wallet()
            .begin(&card, owner.clone(), sheets, unreached.clone())
            .await
            .map(|stub| (card, stub))
    };
    let (card, stub) = while_kept(&stores, async { Ok(cx.retry(begin).await?) }, cx).await?;
    cx.reply(Reply::Made {
        card: card.to_string(),
        device: Text(format!("{}/{}", owner.member, owner.device)),
        stores: stores.iter().map(|it| Text::of(&it.url)).collect(),
        page: crate::workflows::page::agreed(&sessions).filter(|_| are_all_open),
    });
    // An earlier card stays until this one has been shown.
    cx.let_output_drain().await?;
    if device.replace_card(Some(stub)).await? {
        cx.reply(Reply::Cancelled);
    }
    while_kept(&stores, tell_spaces(cx), cx).await?;
    // From here on, a use finds every record at its first look.
    cx.within(tokio::time::sleep(stores.iter().map(|it| it.staleness).max().unwrap_or_default()))
        .await;
    for session in &sessions {
        if let Some((why, cure)) = crate::workflows::travel::other_entries(session, cx).await? {
            cx.reply(Reply::Uncovered {
                folder: session.root().into(),
                why: Text(format!("{why}. {cure}")),
            });
        }
    }
    Ok(())
}

/// Gives `work` up if one of a new card's stores is declared destroyed meanwhile. It reads the news for
/// that, which also ends a wait for any other such store.
async fn while_kept<T>(
    stores: &[StoreSpec],
    work: impl Future<Output = Result<T>>,
    cx: &Context,
) -> Result<T> {
    let given_up = async |slot: &Slot| loop {
        tokio::time::sleep(LOOK_PATIENCE).await;
        let Some(session) = cx.device().open_session(slot.id) else { continue };
        let _ = session.space.refresh().await;
        let is_lost = |it: &StoreSpec| {
            it.state == StoreState::Destroyed && stores.iter().any(|own| own.id == it.id)
        };
        if let Some(store) = session.space.stores().into_iter().find(is_lost) {
            return store.url;
        }
    };
    let slots = cx.slots(None)?;
    let mut looks = FuturesUnordered::from_iter(slots.iter().map(given_up));
    tokio::select! {
        biased;
        ended = work => ended,
        Some(url) = looks.next() => {
            let why = format!("the new card is of no use, since its store {url} has just been declared destroyed");
            Err(Failure::error(why).hint("Run `cranny card new` again.").into())
        }
    }
}

pub async fn cancel(cx: &Context) -> Result<()> {
    // Only their logs know of a card that this disk has forgotten.
    current_sessions(cx).await?;
    let had_any = cx.device().replace_card(None).await?;
    let is_ending = !cx.device().wallet().stubs()?.ending.is_empty();
    cx.reply(if had_any || is_ending { Reply::Cancelled } else { Reply::NoCard });
    tell_spaces(cx).await
}

pub async fn check_in(cx: &Context) -> Result<()> {
    let words = match cx.secret("CRANNY_CHECK_IN_WORDS", Secret::CheckInWords).await? {
        Some(words) => words,
        None => cx.read_text("-".as_ref()).await?,
    };
    cx.retry(|| cx.device().check_in(&words)).await?;
    if health(cx).await? == Some(Health::Used) {
        let failure = Failure::error("it is too late: this device's card has been used");
        return Err(failure
            .hint("Call its holder. To come back, run `cranny card cancel` and join again.")
            .into());
    }
    cx.reply(Reply::CheckedIn);
    Ok(())
}

async fn current_sessions(cx: &Context) -> Result<Vec<Result<Session, Failure>>> {
    let slots = cx.slots(None)?;
    let opened = slots.iter().filter(|slot| slot.is_in_use()).map(|slot| cx.current(slot));
    let opened = join_all(Vec::from_iter(opened)).await;
    Ok(opened.into_iter().map(|it| it.map_err(Failure::from)).collect())
}

/// The homes of whichever space has most that a card may name, and the URLs of its others that did not answer.
async fn home_stores(
    sessions: &[Session],
    cx: &Context,
) -> Result<(Vec<StoreSpec>, Vec<String>), Failure> {
    let mut choices = Vec::from_iter(sessions.iter().map(|it| it.space.homes_for_card()));
    let remote =
        |homes: &[StoreSpec]| homes.iter().filter(|it| !it.url.starts_with("file:")).count();
    choices.sort_by_key(|homes| (remote(homes), homes.len()));
    let outside = cx.device().options().outside();
    while let Some(homes) = choices.pop() {
        let trials =
            join_all(Vec::from_iter(homes.iter().map(|it| outside.try_powers(it.clone()))));
        let tried = cx.showing(|| Progress::TryingStores, trials).await;
        let silent = homes.into_iter().zip(&tried).filter(|(_, tried)| tried.is_none());
        let silent = Vec::from_iter(silent.map(|(home, _)| home.url));
        let homes = Vec::from_iter(tried.into_iter().flatten().filter(suits_cards));
        if !homes.is_empty() {
            return Ok((homes, silent));
        }
    }
    // A narrow credential is left out until it has been tried on each other store of its server.
    for stores in sessions.iter().map(|it| it.space.stores()) {
        let is_home = |it: &&StoreSpec| it.state == StoreState::Active && !it.content_only;
        for store in stores.iter().filter(is_home).filter(|it| suits_cards(it)) {
            let trial = cx.retry(|| outside.opens_any(store, &stores));
            cx.showing(|| Progress::TryingStores, trial).await?;
        }
    }
    let why = "a card carries its stores' credentials, and those of this device can all list or undelete, or could not be tried";
    Err(Failure::error(why).hint("Give its spaces narrower ones with `cranny store credential`."))
}

async fn chosen_stores(urls: &[String], cx: &Context) -> Result<Vec<StoreSpec>> {
    let specs = Result::<Vec<_>, _>::from_iter(urls.iter().map(|url| typed_store(url, cx)))?;
    if specs.len() > HOMES_MAX.min(BTreeSet::from_iter(specs.iter().map(|it| it.id)).len()) {
        return Err(Failure::new(Kind::Usage, "give at most three stores, each once").into());
    }
    let (connector, in_use) = (cranny_store::Connector::new(), stores_in_use(cx).await?);
    let probed = probe::prepare(&connector, specs, &in_use, None);
    let reports = cx.showing(|| Progress::TryingStores, probed).await.map_err(Failure::from)?;
    let stores = Vec::from_iter(reports.into_iter().map(|report| report.spec));
    if let Some(strong) = stores.iter().find(|store| !suits_cards(store)) {
        let why = format!(
            "a card carries its stores' credentials, and that of {} can list or undelete",
            strong.url
        );
        return Err(Failure::error(why).hint("Give one that can only put, get and delete.").into());
    }
    let outside = cx.device().options().outside();
    for store in &stores {
        let trial = cx.retry(|| outside.opens_any(store, &in_use));
        if cx.showing(|| Progress::TryingStores, trial).await? {
            let why = format!(
                "a card carries its stores' credentials, and that of {} can list or undelete on a \
                 space's store of the same server",
                store.url
            );
            return Err(Failure::error(why).hint("Give one that reaches no other store.").into());
        }
    }
    Ok(stores)
}

/// Has every space learn of the card or of its end, and names those that it does not cover.
async fn tell_spaces(cx: &Context) -> Result<()> {
    let tell = async |slot: &Slot| -> Result<(), Failure> {
        // Trying to open a space that is being joined tells the card of it.
        let session = match slot.is_joining() {
            true => cx.glance(slot, LOOK_PATIENCE).await.ok(),
            false => Some(cx.open(slot).await?),
        };
        let Some(session) = session else { return Ok(()) };
        // A change of keys that is under way must end before a pickup moves, and may need this device.
        let attempt = || async {
            match session.space.keep_card().await {
                Err(error) if error.is_waiting() => {
                    session.space.refresh().await?;
                    session.space.tend().await.and(Err(error))
                }
                kept => kept,
            }
        };
        cx.retry_in(Some(slot), attempt).await?;
        tell_of_gap(&session, cx);
        Ok(())
    };
    let mut slots = cx.slots(None)?;
    slots.retain(|slot| slot.is_in_use() || slot.is_joining());
    let told = cx.showing(|| Progress::TellingOthers, join_all(slots.iter().map(tell))).await;
    tell_of_unreached(cx).await?;
    let unfinished = slots.iter().zip(told).map(|(slot, told)| {
        told.map_err(|why| {
            Failure::unfinished(format!("{} has not been told yet: {why}", crate::words::path(slot.folder())))
                .hint("`cranny sync` or `cranny run` finishes that, and `cranny status` says what is left.")
        })
    });
    Ok(Failure::unless_all(unfinished)?)
}

/// Brings the card up to date on a space that this device has just entered.
pub async fn cover(session: &Session, cx: &Context) {
    cx.within(session.space.keep_card_briefly()).await;
    tell_of_gap(session, cx);
    let _ = tell_of_unreached(cx).await;
    let _ = leave_bookmarks(session.root(), cx).await;
}

/// Tells the other spaces' stores that the card has heard of the space in `entered`, so that it notices if
/// its own stores forget that.
pub async fn leave_bookmarks(entered: &Path, cx: &Context) -> Result<()> {
    let Some(stub) = cx.device().wallet().stubs()?.standing() else { return Ok(()) };
    let is_elsewhere = |home: &StoreSpec| stub.stores.iter().all(|it| it.url != home.url);
    let mut slots = cx.slots(None)?;
    slots.retain(|slot| slot.is_in_use() && slot.folder() != entered);
    slots.retain(|slot| slot.anchor().is_some_and(|it| it.homes.iter().any(is_elsewhere)));
    let leave = async |slot: &Slot| match cx.glance(slot, LOOK_PATIENCE).await {
        Ok(session) => cx.within(session.space.leave_bookmark()).await == Some(Ok(true)),
        Err(failure) => failure.kind == Kind::Revoked,
    };
    let left = cx.showing(|| Progress::TellingOthers, join_all(slots.iter().map(leave))).await;
    for (slot, _) in slots.iter().zip(left).filter(|(_, is_left)| !is_left) {
        let why = format!(
            "if its stores go back to a backup, it would not notice that it has forgotten this space, since \
             those of {} did not answer; run `cranny sync` when they do",
            crate::words::path(slot.folder())
        );
        cx.reply_once(Reply::Uncovered { folder: entered.into(), why: Text(why) });
    }
    Ok(())
}

/// Says all that is wrong with this device's card, given its [`health`], and lets the card know too.
pub async fn review(health: Option<Health>, cx: &Context) -> Result<()> {
    if matches!(health, Some(Health::Broken(_))) {
        cx.within(cx.device().tell_card_of_spaces()).await;
    }
    health.into_iter().for_each(|health| cx.reply(Reply::Own(health)));
    for session in cx.slots(None)?.iter().filter_map(|slot| cx.device().open_session(slot.id)) {
        tell_of_gap(&session, cx);
    }
    tell_of_unreached(cx).await
}

/// Tells the card and the user of the keys that it cannot destroy.
async fn tell_of_unreached(cx: &Context) -> Result<()> {
    cx.within(tokio::time::timeout(TELLING_PATIENCE, cx.device().tell_card_of_unreached())).await;
    let slots = cx.device().slots()?;
    for folder in cx.device().unreached_by_card()? {
        let why = match slots.iter().find(|slot| slot.folder() == folder) {
            Some(slot) if slot.is_joining() => "its join has not ended; run `cranny sync`",
            Some(slot) if !slot.is_in_use() => {
                "it is half removed; run `cranny travel` on it again"
            }
            Some(slot) if cx.device().open_session(slot.id).is_none() => {
                "it cannot be opened to tell the card of its keys; run `cranny sync`"
            }
            _ => {
                "backups of this device may open it by an earlier entry; have an admin revoke that, and if \
                 this is still said after `cranny sync`, run `cranny card new --revoked`"
            }
        };
        cx.reply_once(Reply::Uncovered { folder: folder.into(), why: Text::of(why) });
    }
    Ok(())
}

/// Says if this device's card leaves a space uncovered.
fn tell_of_gap(session: &Session, cx: &Context) {
    let why = match session.card_gap() {
        Ok(Some(CardGap::Flaw(flaw))) => Text::of(Doubt::Flaw(flaw)),
        Ok(Some(CardGap::Behind)) => {
            Text::of("it has not been told of the latest change; run `cranny sync`")
        }
        Ok(Some(CardGap::Forgotten)) => {
            Text::of("this disk is a backup from before it was made; run `cranny card new`")
        }
        Ok(Some(CardGap::Predecessors)) => Text::of(
            "this device has none now, and that of an earlier entry, or of a device with the same name, \
             cannot cut it off; run `cranny card new`, or `cranny card cancel`, and tell its holder",
        ),
        Ok(Some(CardGap::StoreRemoved)) => {
            Text::of("it is kept on a store that has been removed; run `cranny card new`")
        }
        Ok(None) | Err(_) => return,
    };
    cx.reply_once(Reply::Uncovered { folder: session.root().into(), why });
}

/// What the stores say of this device's card, if it has one.
pub async fn health(cx: &Context) -> Result<Option<Health>> {
    let wallet = cx.device().wallet();
    let Some(stub) = wallet.stubs()?.live else { return Ok(None) };
    let staleness = stub.stores.iter().map(|store| store.staleness).max().unwrap_or_default();
    let asked =
        cx.within(tokio::time::timeout(LOOK_PATIENCE + staleness, wallet.health(&stub))).await;
    Ok(Some(match asked.and_then(Result::ok) {
        Some(Ok(CardHealth::Works)) => Health::Works,
        Some(Ok(CardHealth::Used)) => Health::Used,
        Some(Ok(CardHealth::Broken)) => Health::Broken(Text::of(Doubt::Gap)),
        Some(Ok(CardHealth::Cancelled)) => Health::Broken(Text::of("it was cancelled")),
        Some(Err(Error::Unavailable { url, cause })) if cause.kind == StoreErrorKind::Refused => {
            Health::Broken(Text(format!("{url} refuses the credential that is printed on it")))
        }
        // A loss is noted at once, and telling the card of it can take up the rest of the time.
        _ if wallet.stubs()?.live.is_some_and(|it| it.has(Mark::Broken)) => {
            Health::Broken(Text::of(Doubt::Gap))
        }
        Some(Err(_)) | None => Health::Unknown,
    }))
}

/// Names the cards that carry a store's credential, in any of this device's spaces.
pub async fn name_those_to_print_again(store: &StoreSpec, cx: &Context) -> Result<()> {
    let mut devices = BTreeSet::new();
    for session in open_spaces(cx).await? {
        let (holders, roster) =
            (session.space.cards_that_hold(&store.credential), session.space.devices());
        devices.extend(holders.into_iter().map(|id| describe::name_in(&roster, id).0));
    }
    if devices.is_empty() || store.credential.is_empty() {
        return Ok(());
    }
    cx.reply(Reply::PrintAgain {
        url: Text::of(&store.url),
        devices: devices.into_iter().map(Text).collect(),
    });
    if cx.will_ask() { cx.confirm(Confirmation::OutdateCards).await } else { Ok(()) }
}

/// Whether this device keeps a card up to date.
pub fn exists(cx: &Context) -> Result<bool, Failure> {
    Ok(cx.device().wallet().stubs().map_err(|error| Failure::from(&error))?.live.is_some())
}

/// Says what has become of the card, now that the device has left a space or given up its keys there.
pub async fn tell_of_end(had_card: bool, cx: &Context) -> Result<()> {
    cx.device().end_unneeded_card().await?;
    if had_card && !exists(cx)? {
        cx.reply(Reply::Ended);
    } else if had_card && cx.device().slots()?.is_empty() && cx.device().has_abandoned_keys()? {
        cx.reply(Reply::Stays);
    }
    tell_of_unreached(cx).await
}

/// Fails if a card that has nothing left to do could not be told so.
pub fn check_ended(cx: &Context) -> Result<(), Failure> {
    if !exists(cx)? || !cx.device().slots()?.is_empty() || cx.device().has_abandoned_keys()? {
        return Ok(());
    }
    let why = "this device's card has NOT ended, since its stores did not take word of that, and the device \
               still keeps their addresses and credentials";
    Err(Failure::unfinished(why).hint(
        "Run `cranny travel` once they answer. Or run `cranny card cancel`, and have every copy of the card destroyed.",
    ))
}

/// Ends a journey's preparation: offers a card for the spaces that stay, and says what became of others.
pub async fn see_off(had_card: bool, cx: &Context) -> Result<()> {
    if let held @ 1.. = cx.device().held_cards()?.len() {
        cx.reply(Reply::StillHeld(held));
    }
    tell_of_end(had_card, cx).await?;
    if !had_card && cx.slots(None)?.iter().any(Slot::is_in_use) {
        if !cx.will_ask() || !cx.is_told_yes(Confirmation::MakeCard).await? {
            cx.reply(Reply::NoCard);
        } else if let Err(error) = new(NewCard { stores: Vec::new(), revoked: false }, cx).await {
            cx.reply(cranny_api::travel::Reply::Overridden(Failure::from(error).0));
        }
    }
    Ok(())
}
