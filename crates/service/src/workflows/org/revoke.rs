//! Ordering a person or a device out, and saying truthfully how far each space is.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use cranny_api::{
    Confirmation, Progress, Stage, Text, When,
    org::{InSpace, OrderOut, Reply, Summary, Why},
};
use cranny_device::{HeldCard, Session, org::Pursuit};
use cranny_engine::{CardLog, CardUse};
use cranny_org::Standing;
use futures::{
    FutureExt,
    future::{join, join_all},
};
use tokio::time::{Instant, sleep};

use super::{open_office, warn_of_rekey};
use crate::{
    context::Context,
    describe,
    failure::{Failure, Kind},
    words,
    workflows::card::holding::name_of,
};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// With no `--timeout`, how long to stay while nothing advances. A running admin has answered by then.
const PATIENCE: Duration = Duration::from_secs(90);
/// The same, while some admin is at work.
const WORK_PATIENCE: Duration = Duration::from_secs(600);

const STANDS: &str =
    "The order stands, and `cranny run` here keeps asking. Run this again to see how far it is.";

pub async fn run(args: OrderOut, cx: &Context) -> Result<()> {
    let OrderOut { person, device, .. } = &args;
    let who = device.as_ref().map_or(person.clone(), |device| format!("{person}/{device}"));
    let office = open_office(cx).await?;
    warn_of_rekey(&office, cx);
    cx.confirm(Confirmation::OrderOut { who: Text::of(&who), is_person: device.is_none() }).await?;
    let since = if args.since == When::Now { u64::MAX } else { args.since.seconds(cx.now()) };
    let order = cx.retry(|| cx.device().order_out(&office, person, device.as_deref(), since));
    let pursuit = cx.showing(|| Progress::ReadingReports, order).await?;

    let cards = use_cards(&args, &office, &pursuit, since.min(cx.now()), cx);
    let mut told = Told::default();
    let (watched, used) =
        join(cx.within(watch(&args, &office, &pursuit, &mut told, cx)), cards).await;
    used?;
    let in_office = check_is_no_operator(&office, &pursuit, cx).await;
    if matches!(watched, Some(Ok(true))) {
        return Ok(in_office?);
    }
    in_office.unwrap_or_else(|it| warn(it, cx));
    watched.transpose().map_err(|it| it.and_hint(STANDS.into()))?;
    let short = told.spaces.values().filter(|it| !it.is_left_out && it.stage < args.until).count();
    let stage = told.summary.as_ref().map_or(Stage::Pending, |it| it.stage);
    if told.summary.is_none() {
        return Err(Failure::unfinished("the reports were not read in time").hint(STANDS).into());
    }
    let message = format!(
        "the revocation of {} is {stage}, and waits for {}",
        words::safe(who),
        words::count(short, "space")
    );
    Err(Failure::unfinished(message).hint(STANDS).into())
}

/// What has been said so far.
#[derive(Default)]
struct Told {
    spaces: BTreeMap<cranny_org::Label, InSpace>,
    summary: Option<Summary>,
}

/// Says each state as it becomes true. Returns whether the goal was reached.
async fn watch(
    args: &OrderOut,
    office: &Session,
    pursuit: &Pursuit,
    told: &mut Told,
    cx: &Context,
) -> Result<bool, Failure> {
    let mut changed_at = Instant::now();
    let left_out = |label: &cranny_org::Label| args.without.contains(&label.to_string());
    let first = cx.retry(|| cx.device().pursue(office, pursuit, &left_out));
    let mut found = cx.showing(|| Progress::ReadingReports, first).await?;
    let mut unnamed = count_unnamed(office, cx).await?;
    if found.spaces.is_empty() && found.outside.is_none() && unnamed > 0 {
        let why = format!(
            "no device of {} has reported, so she may be one of the members whom no order reaches",
            words::safe(&args.person)
        );
        return Err(Failure::error(why).hint(
            "`cranny fleet --spaces` lists the spaces with members who have not enrolled. Ask their admins.",
        ));
    }
    loop {
        let is_known =
            |name: &&String| found.spaces.iter().any(|it| it.label.to_string() == **name);
        if let Some(name) = args.without.iter().find(|it| !is_known(it)) {
            return Err(Failure::new(Kind::Usage, format!("the order is for no space {name:?}")));
        }
        let now = BTreeMap::from_iter(
            found.spaces.iter().map(|it| (it.label, in_space(it, &args.without))),
        );
        for (label, space) in &now {
            if told.spaces.get(label) != Some(space) {
                cx.reply(Reply::InSpace(space.clone()));
                changed_at = Instant::now();
            }
        }
        told.spaces = now;
        let covered = Vec::from_iter(told.spaces.values().filter(|it| !it.is_left_out));
        let stage = covered.iter().map(|it| it.stage).min().unwrap_or(Stage::Done);
        // A higher stage rests on a new sweep.
        if told.summary.as_ref().is_some_and(|it| it.stage < stage) {
            unnamed = count_unnamed(office, cx).await?;
        }
        let (spaces, left_out_count) = (covered.len(), told.spaces.len() - covered.len());
        let summary =
            Summary { stage, spaces, left_out: left_out_count, outside: found.outside, unnamed };
        if told.summary.replace(summary.clone()).as_ref() != Some(&summary) {
            cx.reply(Reply::Summary(summary));
        }
        let short = Vec::from_iter(covered.iter().filter(|it| it.stage < args.until));
        let patience = if short.iter().any(|it| it.why == Some(Why::Working)) {
            WORK_PATIENCE
        } else {
            PATIENCE
        };
        if short.is_empty() || cx.timeout().is_none() && changed_at.elapsed() > patience {
            return Ok(short.is_empty());
        }
        cx.progress(Progress::WaitingFor(Text(format!(
            "the admins of {}",
            words::count(short.len(), "space")
        ))));
        sleep(LOOK_EVERY).await;
        found = cx.retry(|| cx.device().pursue(office, pursuit, &left_out)).await?;
    }
}

/// How many spaces may have a member whom no order reaches.
async fn count_unnamed(office: &Session, cx: &Context) -> Result<usize, Failure> {
    let spaces = cx.device().desk(office).await?.spaces();
    Ok(spaces.iter().filter(|it| it.counts.is_none_or(|[.., unnamed]| unnamed > 0)).count())
}

fn in_space(Standing { label, answer, admins }: &Standing, without: &[String]) -> InSpace {
    InSpace {
        space: label.to_string(),
        stage: describe::stage(answer.stage),
        why: answer.why.map(|why| match why {
            cranny_org::Why::NoAnswer => Why::NoAnswer,
            cranny_org::Why::Detached => Why::Detached,
            cranny_org::Why::NeedsWord => Why::NeedsWord,
            cranny_org::Why::NeedsKit => Why::NeedsKit,
            cranny_org::Why::Unvouched => Why::Unvouched,
            cranny_org::Why::Working => Why::Working,
        }),
        has_exceptions: answer.has_exceptions,
        is_left_out: without.contains(&label.to_string()),
        admins: describe::texts(admins),
    }
}

/// The office takes no orders, so a target that is in it could go on giving them.
async fn check_is_no_operator(
    office: &Session,
    pursuit: &Pursuit,
    cx: &Context,
) -> Result<(), Failure> {
    let (desk, mut left) = (cx.device().desk(office).await?, office.space.devices());
    left.retain(|it| {
        desk.is_target(pursuit.orders(), it.profile.tag)
            && office.space.revocation(it.id).is_none_or(|it| it.stage < cranny_engine::Stage::Done)
    });
    if left.is_empty() {
        return Ok(());
    }
    let names = Vec::from_iter(left.iter().map(|it| describe::name(it).to_string())).join(", ");
    Err(Failure::error(format!("the office takes no orders, and still has {names}")).hint(
        "Have an admin of the office run `cranny revoke` for that, and then `cranny org rekey`.",
    ))
}

/// Uses the cards that this device holds for the target, and names those that may be his.
async fn use_cards(
    args: &OrderOut,
    office: &Session,
    pursuit: &Pursuit,
    since: u64,
    cx: &Context,
) -> Result<(), Failure> {
    let (held, outside) = (cx.device().held_cards()?, cx.device().options().outside());
    if held.is_empty() {
        return Ok(());
    }
    // Otherwise the target's own report might be all that is known of a colleague's entry.
    let swept = async { _ = cx.within(cx.device().sweep(office)).await }.shared();
    let judge = async |held: &HeldCard| {
        // A stranger's card on stores that are gone must not hold the command up.
        let is_likely = held.member.to_lowercase() == args.person.to_lowercase();
        let read = || CardLog::read(&outside, &held.card);
        let log = async {
            if is_likely { cx.retry(read).await.ok() } else { cx.within(read()).await?.ok() }
        };
        let log = join(log, swept.clone()).await.0?;
        let entries = log.entries().iter().map(|it| it.device.id()).collect();
        let desk = cx.device().desk(office).await.ok()?;
        desk.is_targets_card(pursuit.orders(), &entries, (&held.member, &held.device))
    };
    join_all(held.iter().map(async |held| match judge(held).await {
        Some(true) => use_card(held, since, cx).await,
        Some(false) => {}
        None => {
            let name = name_of(held);
            let why = format!("the card of {name} is NOT USED, since it is not known whose it is");
            warn(Failure::error(why).hint("If it is the target's, run `cranny card use`."), cx);
        }
    }))
    .await;
    Ok(())
}

fn warn(failure: Failure, cx: &Context) {
    cx.reply(cranny_api::travel::Reply::Overridden(failure.0));
}

/// A card needs no admin. It names spaces in another way than the reports do, so it changes no state.
async fn use_card(held: &HeldCard, since: u64, cx: &Context) {
    let using = CardUse::new(cx.device().options().outside(), held.card.clone(), Some(since));
    let attempts = cx.retry(|| using.attempt(&|_| {})).await;
    let outcomes = using.outcomes();
    let cut_off = outcomes.iter().filter(|it| it.doubt.is_none()).count();
    cx.reply(Reply::CardUsed { device: name_of(held), cut_off, pending: outcomes.len() - cut_off });
    if let Err(failure) = attempts {
        warn(failure, cx);
    }
}
