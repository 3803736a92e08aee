//! Following a revocation in every space, and saying truthfully how far it is.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use cranny_engine::Stage;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::{
    as_since,
    job::{Job, Lost, RETRY_EVERY, Standing},
    plan::{Leaver, NOTHING_REVOKED, Plan, confirm_list},
};
use crate::{
    context::Context,
    failure::{Failure, Kind},
    report::witnesses,
    when, words,
};

/// Looking touches no store, and every moment of delay is added to the time to `cut off`.
const LOOK_EVERY: Duration = Duration::from_millis(25);

/// A look holds the space's lock, and dozens of commands may be looking. Each pauses this many times as
/// long as its look took, up to a limit.
const PAUSE_PER_LOOK: u32 = 100;
const LOOK_AT_LEAST_EVERY: Duration = Duration::from_secs(2);

/// With no `--timeout`, how long to stay while a store is out and nothing advances.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(30);

/// With no `--timeout`, how long to stay while nothing advances for any other reason, such as no
/// admin being online. It outlasts the fixed waits of a space with very stale stores.
pub const STALL_PATIENCE: Duration = Duration::from_secs(600);

/// With no `--timeout`, how long to stay for a witness. One that is running has spoken by then.
const WITNESS_PATIENCE: Duration = Duration::from_secs(60);

/// A failure that passes sooner than this is not worth a line.
const HICCUP: Duration = Duration::from_secs(3);

/// Returns those whose revocation has reached the goal.
pub async fn until(goal: Stage, plan: &Plan, cx: &Context) -> Result<Vec<Lost>> {
    let jobs: Vec<_> = plan.slots.iter().map(|slot| Job::new(slot, cx)).collect();
    let work = async {
        // A paired device must lose its offers of later spaces too. `sync` and `run` try again.
        let untie = async {
            loop {
                let _ = cx.device().tend_ties(false).await;
                sleep(RETRY_EVERY).await;
            }
        };
        futures::future::join(join_all(jobs.iter().map(|job| job.work(plan, cx))), untie).await.1
    };
    let who = plan.who();
    announce(Stage::Pending, &who, &standings(&jobs), &plan.known, cx);
    let reached = tokio::select! {
        never = work => never,
        reached = cx.within(narrate(goal, &jobs, plan, &who, cx)) => reached.unwrap_or(Ok(false))?,
    };
    for name in plan.without.iter().filter(|it| !jobs.iter().any(|job| job.does_without(it))) {
        cx.warn(format!("--without found no device or invite called {}.", words::safe(name)));
    }
    if reached {
        return Ok(jobs.iter().filter_map(Job::lost).collect());
    }
    name_leavers(&jobs, plan, cx);
    Err(shortfall(goal, &jobs, &who).into())
}

/// Everyone who goes. Those who were found only after the question are named now.
fn name_leavers(jobs: &[Job<'_>], plan: &Plan, cx: &Context) -> Vec<Leaver> {
    let leavers: Vec<_> = jobs.iter().flat_map(|job| job.leavers(None)).collect();
    let is_new = |it: &&Leaver| plan.known.iter().all(|known| known.device.id != it.device.id);
    for leaver in leavers.iter().filter(is_new) {
        let (name, folder) = (words::device(&leaver.device), &leaver.folder);
        let why =
            leaver.let_in_by.as_ref().map(|by| format!(", which {by} let in")).unwrap_or_default();
        cx.explain_once(&format!("  In {folder} this revokes {name}{why}."));
    }
    leavers
}

/// Says each state as it becomes true. Returns whether the goal was reached.
async fn narrate(
    goal: Stage,
    jobs: &[Job<'_>],
    plan: &Plan,
    who: &str,
    cx: &Context,
) -> Result<bool> {
    let (mut last, mut changed_at) = (Vec::new(), Instant::now());
    let (mut announced, mut told) = (Stage::Pending, BTreeSet::new());
    loop {
        let began = Instant::now();
        let now = standings(jobs);
        let took = began.elapsed();
        let Some(slowest) = now.iter().min_by_key(|space| space.stage) else {
            return Err(Failure::nobody_called(who).hint(NOTHING_REVOKED).into());
        };
        let is_whole = now.iter().all(|space| space.left_out.is_none());
        let is_told_apart = now.len() > 1 || !is_whole;
        for space in now.iter().filter(|space| is_told_apart && space.stage > Stage::Pending) {
            let line = format!("  {}: {}", space.folder, in_words(space.stage));
            cx.explain_once(&line);
        }
        for stage in [Stage::CutOff, Stage::Done] {
            if is_whole && stage > announced && stage <= slowest.stage.min(goal) {
                announce(stage, who, &now, &name_leavers(jobs, plan, cx), cx);
                announced = stage;
            }
        }
        let is_ahead = |space: &Standing| space.stage.min(goal) > slowest.stage;
        let is_held_up = slowest.in_outage && !slowest.stuck && changed_at.elapsed() > HICCUP;
        if is_held_up && now.iter().any(is_ahead) {
            let stages = Vec::from_iter(now.iter().map(|space| words::stage(space.stage)));
            let json = milestone(announced, &now, &name_leavers(jobs, plan, cx));
            cx.tell_scripts_once(&format!("spaces: {}", stages.join(" ")), json);
        }
        for step in now.iter().flat_map(|space| &space.steps) {
            if told.insert(step.clone()) {
                cx.warn(step);
            }
        }
        let mut short = now.iter().filter(|space| space.stage < goal);
        for space in short.clone().filter(|_| changed_at.elapsed() > HICCUP) {
            if let Some(why) = space.hindrance.as_ref().filter(|why| told.insert((*why).clone())) {
                cx.warn(format!("Held up in {}: {why}.", space.folder));
            }
        }
        if short.clone().all(|space| space.stuck) {
            return Ok(short.next().is_none() && is_whole);
        }
        let is_cut_off = now.iter().all(|space| space.stuck || space.stage > Stage::Pending);
        if is_cut_off && now.iter().any(|space| !space.stuck && !space.undecided.is_empty()) {
            if !cx.is_interactive() {
                return Ok(false);
            }
            ask_since(jobs, &now, plan, cx).await?;
        }
        let lacks_only_witnesses =
            short.clone().all(|space| space.stuck || !space.absent_steps.is_empty());
        let patience = match short.any(|space| space.in_outage) {
            true => OUTAGE_PATIENCE - plan.waited.min(OUTAGE_PATIENCE / 2),
            false if lacks_only_witnesses => WITNESS_PATIENCE,
            false => STALL_PATIENCE,
        };
        if cx.timeout().is_none() && changed_at.elapsed() > patience {
            return Ok(false);
        }
        if now != last {
            cx.progress(format!(
                "Waiting for {}",
                slowest.waiting_for.as_deref().unwrap_or("the next step")
            ));
            let marks = |all: &[Standing]| {
                all.iter()
                    .map(|s| (s.stage, s.bytes_left, s.in_outage, s.absent_steps.len()))
                    .collect::<Vec<_>>()
            };
            if marks(&now) != marks(&last) {
                changed_at = Instant::now();
            }
            last = now;
        }
        sleep(LOOK_EVERY.max(PAUSE_PER_LOOK * took).min(LOOK_AT_LEAST_EVERY)).await;
    }
}

fn announce(stage: Stage, who: &str, spaces: &[Standing], leavers: &[Leaver], cx: &Context) {
    let is_untold = spaces.iter().any(|space| space.is_untold);
    let text = match stage {
        Stage::Pending => {
            format!("pending: {who} may still fetch documents. Keep this device online.")
        }
        Stage::CutOff if is_untold => format!(
            "cut off: {who} can fetch nothing more, and nor can a copy of its disk.\n  \
             The stores did not take the request, so no admin knows yet. Keep this device online."
        ),
        Stage::CutOff => format!(
            "cut off: {who} can fetch nothing more, and nor can a copy of its disk.\n  \
             Someone who took its keys while it was running still could, until this is done."
        ),
        Stage::Done if spaces.iter().any(|space| !space.is_moved) => format!(
            "done: no key that {who} ever held opens anything that it had not fetched already.\n  \
             A lender now moves the older files that it had fetched. They are still on its disk."
        ),
        Stage::Done => format!(
            "done: no key that {who} ever held opens anything in {}.\n  \
             Files that it had already fetched are still on its disk.",
            match spaces {
                [only] => only.folder.clone(),
                all => format!("these {} spaces", all.len()),
            }
        ),
    };
    cx.say_once(words::stage(stage), milestone(stage, spaces, leavers), text);
}

/// The stage that all spaces have reached, and each one's own.
fn milestone(stage: Stage, spaces: &[Standing], leavers: &[Leaver]) -> Value {
    let is_untold = spaces.iter().any(|space| space.is_untold);
    let spaces = spaces.iter().map(|space| {
        json!({"folder": space.folder, "stage": words::stage(space.stage), "waiting_for": space.waiting_for, "absent": witnesses::json(&space.absent)})
    });
    let state = words::stage(stage);
    let devices = leavers.iter().map(|Leaver { device, folder, let_in_by }| {
        json!({"device": words::device(device), "folder": folder, "let_in_by": let_in_by})
    });
    let (spaces, devices): (Value, Value) = (spaces.collect(), devices.collect());
    let mut json = json!({"state": state, "spaces": spaces, "devices": devices});
    if stage == Stage::CutOff {
        json["admins_can_know"] = (!is_untold).into();
    }
    json
}

/// Settles what becomes of devices that the lost one let in lately.
async fn ask_since(jobs: &[Job<'_>], spaces: &[Standing], plan: &Plan, cx: &Context) -> Result<()> {
    let who = &plan.who();
    let recent: BTreeSet<_> = spaces.iter().flat_map(|space| &space.undecided).cloned().collect();
    let recent = recent.into_iter().collect::<Vec<_>>().join("\n  ");
    let mut prompt = format!(
        "{who} let these devices in. Any that came after it went missing may be a thief's:\n  \
         {recent}\nWhen did it go missing? (now keeps them all; or 3h, yesterday, 2027-01-31)"
    );
    let since = loop {
        let answer = cx.prompt(&prompt).await?;
        match when::moment(&answer) {
            Ok(when) => break as_since(when),
            Err(_) if answer.is_empty() => return Err(shortfall(Stage::Done, jobs, who).into()),
            Err(how) => prompt = format!("{answer:?} is not a time: {how}:"),
        }
    };
    for job in jobs.iter().filter(|_| plan.requests.iter().any(|it| !it.last_admin)) {
        job.check_since(since).await?;
    }
    let leavers = jobs.iter().flat_map(|job| job.leavers(Some(since)));
    let more: Vec<_> = leavers.filter(|it| !it.device.revoked).map(|it| it.in_words()).collect();
    if !more.is_empty() && confirm_list(&more, cx).await.is_err() {
        return Err(shortfall(Stage::Done, jobs, who).into());
    }
    jobs.iter().try_for_each(|job| job.set_since(since))
}

/// Says which space is short of the goal, and what that means.
fn shortfall(goal: Stage, jobs: &[Job<'_>], who: &str) -> Failure {
    let is_short = |space: &Standing| space.stage < goal || space.left_out.is_some();
    let (mut short, reached): (Vec<_>, Vec<_>) = standings(jobs).into_iter().partition(is_short);
    short.sort_by_key(|space| space.stage);
    let describe = |space: &Standing| {
        if let Some(why) = &space.left_out {
            return format!("{} only in part in {}: {why}", in_words(space.stage), space.folder);
        }
        let why = space.waiting_for.as_deref().unwrap_or("the next step");
        let link = if space.stuck { ":" } else { ", waiting for" };
        format!("{} in {}{link} {why}", in_words(space.stage), space.folder)
    };
    let reached = reached.iter().map(|it| format!("{} in {}", in_words(goal), it.folder));
    let message = format!(
        "the revocation of {who} is {}",
        short.iter().map(describe).chain(reached).collect::<Vec<_>>().join("; ")
    );
    let troubles = jobs.iter().filter_map(Job::trouble);
    let kind = match Failure::worst(troubles).map(|trouble| trouble.kind) {
        // This device is still in the other spaces.
        Some(Kind::Revoked) if jobs.iter().any(|job| job.trouble().is_none()) => Kind::Error,
        None if short.iter().any(|space| space.stuck) => Kind::Error,
        kind => kind.unwrap_or(Kind::Unfinished),
    };
    let for_absent = Vec::from_iter(short.iter().flat_map(|it| it.absent_steps.clone())).join("\n");
    Failure::new(kind, message).hint(match short.first() {
        Some(space) if space.stuck => "That device may still fetch documents there. Ask an admin of that space to revoke it.",
        Some(space) if space.left_out.is_some() => "`cranny devices` shows who is still in.",
        Some(space) if !space.steps.is_empty() => &space.steps[0],
        Some(space) if space.stage == Stage::Pending => {
            "That device may still fetch documents. The request is remembered: reconnect, then run this again or `cranny sync`."
        }
        _ if short.iter().any(|space| !space.undecided.is_empty()) => {
            "It let other devices in lately. Run this again with --since WHEN; `--since now` keeps them all."
        }
        _ if !for_absent.is_empty() => &for_absent,
        _ => "It is cut off. To follow the rest, run this again, or leave `cranny run` running.",
    })
}

fn in_words(stage: Stage) -> String {
    words::stage(stage).replace('-', " ")
}

/// The spaces that the targets are in, or may be.
fn standings(jobs: &[Job<'_>]) -> Vec<Standing> {
    jobs.iter().filter_map(Job::standing).collect()
}
