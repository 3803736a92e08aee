//! Following a revocation in every space, and saying truthfully how far it is.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use cranny_api::{
    Answer, Progress, Question, Text,
    revoke::{Going, Milestone, Reply, SpaceStage},
};
use cranny_engine::Stage;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::{
    as_since,
    job::{Job, Lost, RETRY_EVERY, Standing},
    plan::{Leaver, NOTHING_REVOKED, Plan, confirm_list},
};
use crate::{
    context::Context,
    describe,
    failure::{Failure, Kind},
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
    for (name, _) in
        plan.without.iter().filter(|(it, _)| !jobs.iter().any(|job| job.does_without(it)))
    {
        cx.reply(Reply::NoSuchWitness(Text::of(name)));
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
        cx.reply_once(Reply::AlsoGoing(leaver.describe()));
    }
    leavers
}

/// Says each state as it becomes true. Returns whether the goal was reached.
async fn narrate(
    goal: Stage,
    jobs: &[Job<'_>],
    plan: &Plan,
    who: &Text,
    cx: &Context,
) -> Result<bool> {
    let (mut last, mut changed_at) = (Vec::new(), Instant::now());
    let (mut announced, mut told, mut stages_told) =
        (Stage::Pending, BTreeSet::new(), BTreeSet::new());
    loop {
        let began = Instant::now();
        let now = standings(jobs);
        let took = began.elapsed();
        let Some(slowest) = now.iter().min_by_key(|space| space.stage) else {
            return Err(Failure::nobody_called(&who.0).hint(NOTHING_REVOKED).into());
        };
        let is_whole = now.iter().all(|space| space.left_out.is_none());
        let is_told_apart = now.len() > 1 || !is_whole;
        for space in now.iter().filter(|space| is_told_apart && space.stage > Stage::Pending) {
            cx.reply_once(Reply::SpaceReached(space.folder.clone(), describe::stage(space.stage)));
        }
        for stage in [Stage::CutOff, Stage::Done] {
            if is_whole && stage > announced && stage <= slowest.stage.min(goal) {
                announce(stage, who, &now, &name_leavers(jobs, plan, cx), cx);
                announced = stage;
            }
        }
        let is_ahead = |space: &Standing| space.stage.min(goal) > slowest.stage;
        let is_held_up = slowest.in_outage && !slowest.stuck && changed_at.elapsed() > HICCUP;
        if is_held_up
            && now.iter().any(is_ahead)
            && stages_told.insert(Vec::from_iter(now.iter().map(|space| space.stage)))
        {
            cx.reply(Reply::Uneven(milestone(announced, who, &now, &name_leavers(jobs, plan, cx))));
        }
        for step in now.iter().flat_map(|space| &space.steps) {
            cx.reply_once(Reply::Step(step.clone()));
        }
        let mut short = now.iter().filter(|space| space.stage < goal);
        for space in short.clone().filter(|_| changed_at.elapsed() > HICCUP) {
            if let Some(why) = space.hindrance.as_ref().filter(|why| told.insert((*why).clone())) {
                cx.reply(Reply::HeldUp { folder: space.folder.clone(), why: Text::of(why) });
            }
        }
        if short.clone().all(|space| space.stuck || space.awaits_a_look) {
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
        if cx.timeout().is_none() && !plan.is_patient && changed_at.elapsed() > patience {
            return Ok(false);
        }
        if now != last {
            let awaited = slowest.waiting_for.as_deref().unwrap_or("the next step");
            cx.progress(Progress::WaitingFor(Text::of(awaited)));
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

fn announce(stage: Stage, who: &Text, spaces: &[Standing], leavers: &[Leaver], cx: &Context) {
    cx.reply(Reply::Reached(milestone(stage, who, spaces, leavers)));
}

/// The stage that all spaces have reached, and each one's own.
fn milestone(stage: Stage, who: &Text, spaces: &[Standing], leavers: &[Leaver]) -> Milestone {
    let spaces = spaces.iter().map(|space| SpaceStage {
        folder: space.folder.clone(),
        stage: describe::stage(space.stage),
        is_moved: space.is_moved,
        is_untold: space.is_untold,
        exceptions: space.exceptions.iter().map(Text::of).collect(),
        waiting_for: space.waiting_for.clone().map(Text),
        absent: describe::witnesses(&space.absent),
    });
    let (spaces, leavers) = (spaces.collect(), leavers.iter().map(Leaver::describe).collect());
    Milestone { stage: describe::stage(stage), who: who.clone(), spaces, leavers }
}

/// Settles what becomes of devices that the lost one let in lately.
async fn ask_since(jobs: &[Job<'_>], spaces: &[Standing], plan: &Plan, cx: &Context) -> Result<()> {
    let who = &plan.who();
    let let_in = spaces.iter().flat_map(|space| &space.undecided).cloned().collect();
    let Answer::Moment(when) = cx.ask(Question::LostSince { who: who.clone(), let_in }).await?
    else {
        return Err(shortfall(Stage::Done, jobs, who).into());
    };
    let since = as_since(when);
    for job in jobs.iter().filter(|_| plan.requests.iter().any(|it| !it.last_admin)) {
        job.check_since(since).await?;
    }
    let leavers = jobs.iter().flat_map(|job| job.leavers(Some(since)));
    let leavers = Vec::from_iter(leavers.filter(|it| !it.device.revoked).map(|it| it.describe()));
    if !leavers.is_empty()
        && confirm_list(Going { leavers, unread: None, takes_unknown: false }, cx).await.is_err()
    {
        return Err(shortfall(Stage::Done, jobs, who).into());
    }
    jobs.iter().try_for_each(|job| job.set_since(since))
}

/// Says which space is short of the goal, and what that means.
fn shortfall(goal: Stage, jobs: &[Job<'_>], who: &Text) -> Failure {
    let is_short = |space: &Standing| space.stage < goal || space.left_out.is_some();
    let (mut short, reached): (Vec<_>, Vec<_>) = standings(jobs).into_iter().partition(is_short);
    short.sort_by_key(|space| space.stage);
    let in_words = |space: &Standing| {
        if let Some(why) = &space.left_out {
            return format!(
                "{} only in part in {}: {why}",
                describe::stage(space.stage),
                space.folder
            );
        }
        let why = space.waiting_for.as_deref().unwrap_or("the next step");
        let link = if space.stuck { ":" } else { ", waiting for" };
        format!("{} in {}{link} {why}", describe::stage(space.stage), space.folder)
    };
    let reached = reached.iter().map(|it| format!("{} in {}", describe::stage(goal), it.folder));
    let message = format!(
        "the revocation of {who} is {}",
        short.iter().map(in_words).chain(reached).collect::<Vec<_>>().join("; ")
    );
    let troubles = jobs.iter().filter_map(Job::trouble);
    let kind = match Failure::worst(troubles).map(|trouble| trouble.kind) {
        // This device is still in the other spaces.
        Some(Kind::Revoked) if jobs.iter().any(|job| job.trouble().is_none()) => Kind::Error,
        None if short.iter().any(|space| space.stuck) => Kind::Error,
        kind => kind.unwrap_or(Kind::Unfinished),
    };
    let for_absent = Vec::from_iter(short.iter().flat_map(|it| it.absent_steps.clone())).join("\n");
    let step = short.first().and_then(|space| space.steps.first()).map(ToString::to_string);
    Failure::new(kind, message).hint(match short.first() {
        Some(space) if space.stuck => "That device may still fetch documents there. Ask an admin of that space to revoke it.",
        Some(space) if space.left_out.is_some() => "`cranny devices` shows who is still in.",
        _ if let Some(step) = &step => step,
        Some(space) if space.stage == Stage::Pending && space.is_unread => {
            "Without the stores, this device cannot tell whether an earlier revocation holds. If none does, that device may still fetch documents. \
             The request is remembered: reconnect, then run this again or `cranny sync`."
        }
        Some(space) if space.stage == Stage::Pending => {
            "That device may still fetch documents. The request is remembered: reconnect, then run this again or `cranny sync`. \
             If a store that is out is gone for good, an admin can say so with `cranny store destroyed`."
        }
        _ if short.iter().any(|space| !space.undecided.is_empty()) => {
            "It let other devices in lately. Run this again with --since WHEN; `--since now` keeps them all."
        }
        _ if !for_absent.is_empty() => &for_absent,
        _ if short.iter().any(|space| space.awaits_a_look) => "It is cut off. `cranny devices` names what to look over.",
        _ => "It is cut off. To follow the rest, run this again, or leave `cranny run` running.",
    })
}

/// The spaces that the targets are in, or may be.
fn standings(jobs: &[Job<'_>]) -> Vec<Standing> {
    jobs.iter().filter_map(Job::standing).collect()
}
