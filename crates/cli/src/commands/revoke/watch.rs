//! Carrying a revocation through in every space, and saying truthfully how far it is.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use cranny_device::{Error, Session, Slot};
use cranny_engine::Stage;
use cranny_format::DeviceId;
use futures::future::join_all;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::plan::{NOTHING_REVOKED, Plan};
use crate::{
    commands::store::instructions,
    context::Context,
    failure::{Failure, Kind},
    when::{self, When},
    words,
};

/// Looking touches no store, and every moment of delay is added to the time to `cut off`.
const LOOK_EVERY: Duration = Duration::from_millis(25);

const RETRY_EVERY: Duration = Duration::from_millis(500);

/// With no `--timeout`, how long to stay while a store is out and nothing advances.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(30);

/// With no `--timeout`, how long to stay while nothing advances for any other reason, such as no
/// admin being online. It outlasts the fixed waits of a space with very stale stores.
const STALL_PATIENCE: Duration = Duration::from_secs(600);

/// One space's part of the work.
struct Job<'a> {
    slot: &'a Slot,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    session: Option<Session>,
    targets: BTreeSet<DeviceId>,
    /// Whether the targets come from a roster that has caught up.
    complete: bool,
    /// Why the latest attempt failed.
    trouble: Option<Failure>,
}

/// How one space stands.
#[derive(PartialEq)]
struct Standing {
    folder: String,
    stage: Stage,
    waiting_for: Option<String>,
    bytes_left: Option<u64>,
    in_outage: bool,
    /// Whether this device can do no more there.
    stuck: bool,
    undecided: Vec<String>,
    /// What the user must do about credentials that can list or undelete.
    steps: Vec<String>,
}

pub async fn until(goal: Stage, plan: &Plan, cx: &Context) -> Result<()> {
    let jobs: Vec<_> =
        plan.slots.iter().map(|slot| Job { slot, known: Mutex::default() }).collect();
    let work = async {
        // A paired device must lose its offers of later spaces too. `sync` and `run` try again.
        let unlink = async {
            loop {
                let _ = cx.device().tend_links(false).await;
                sleep(RETRY_EVERY).await;
            }
        };
        futures::future::join(join_all(jobs.iter().map(|job| job.work(plan, cx))), unlink).await.1
    };
    let who =
        words::safe(plan.requests.iter().map(|r| &r.label[..]).collect::<Vec<_>>().join(", "));
    announce(Stage::Pending, &who, &standings(&jobs), cx);
    let reached = tokio::select! {
        never = work => never,
        reached = cx.within(narrate(goal, &jobs, &who, cx)) => reached.unwrap_or(Ok(false))?,
    };
    if reached {
        return Ok(());
    }
    Err(shortfall(goal, &jobs, &who).into())
}

/// Says each state as it becomes true. Returns whether the goal was reached.
async fn narrate(goal: Stage, jobs: &[Job<'_>], who: &str, cx: &Context) -> Result<bool> {
    let (mut last, mut changed_at) = (Vec::new(), Instant::now());
    let (mut announced, mut told) = (Stage::Pending, BTreeSet::new());
    loop {
        let now = standings(jobs);
        let Some(slowest) = now.iter().min_by_key(|space| space.stage) else {
            return Err(Failure::nobody_called(who).hint(NOTHING_REVOKED).into());
        };
        for space in now.iter().filter(|space| now.len() > 1 && space.stage > Stage::Pending) {
            let line = format!("  {}: {}", space.folder, in_words(space.stage));
            cx.explain_once(&line);
        }
        for stage in [Stage::CutOff, Stage::Done] {
            if stage > announced && stage <= slowest.stage.min(goal) {
                announce(stage, who, &now, cx);
                announced = stage;
            }
        }
        for step in now.iter().flat_map(|space| &space.steps) {
            if told.insert(step.clone()) {
                cx.warn(step);
            }
        }
        let mut short = now.iter().filter(|space| space.stage < goal);
        if short.clone().all(|space| space.stuck) {
            return Ok(short.next().is_none());
        }
        if announced == Stage::CutOff && now.iter().any(|space| !space.undecided.is_empty()) {
            if !cx.is_interactive() {
                return Ok(false);
            }
            ask_since(jobs, &now, who, cx).await?;
        }
        let patience =
            if short.any(|space| space.in_outage) { OUTAGE_PATIENCE } else { STALL_PATIENCE };
        if cx.timeout().is_none() && changed_at.elapsed() > patience {
            return Ok(false);
        }
        if now != last {
            cx.progress(format!(
                "Waiting for {}",
                slowest.waiting_for.as_deref().unwrap_or("the next step")
            ));
            let marks = |all: &[Standing]| {
                all.iter().map(|s| (s.stage, s.bytes_left, s.in_outage)).collect::<Vec<_>>()
            };
            if marks(&now) != marks(&last) {
                changed_at = Instant::now();
            }
            last = now;
        }
        sleep(LOOK_EVERY).await;
    }
}

fn announce(stage: Stage, who: &str, spaces: &[Standing], cx: &Context) {
    let text = match stage {
        Stage::Pending => {
            format!("pending: {who} may still fetch documents. Keep this device online.")
        }
        Stage::CutOff => format!(
            "cut off: {who} can fetch nothing more, and nor can a copy of its disk.\n  \
             Someone who took its keys while it was running still could, until this is done."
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
    let spaces = spaces.iter().map(|space| {
        json!({"folder": space.folder, "stage": words::stage(space.stage), "waiting_for": space.waiting_for})
    });
    let state = words::stage(stage);
    cx.say_once(state, json!({"state": state, "spaces": spaces.collect::<Value>()}), text);
}

/// Settles what becomes of devices that the lost one let in lately.
async fn ask_since(jobs: &[Job<'_>], spaces: &[Standing], who: &str, cx: &Context) -> Result<()> {
    let recent: BTreeSet<_> = spaces.iter().flat_map(|space| &space.undecided).cloned().collect();
    let recent = recent.into_iter().collect::<Vec<_>>().join("\n  ");
    let mut prompt = format!(
        "{who} let these devices in. Any that came after it went missing may be a thief's:\n  \
         {recent}\nWhen did it go missing? (now keeps them all; or 3h, yesterday, 2027-01-31)"
    );
    let since = loop {
        let answer = cx.prompt(&prompt).await?;
        match when::moment(&answer) {
            Ok(When::Now) => break u64::MAX,
            Ok(When::At(moment)) => break moment,
            Err(_) if answer.is_empty() => return Err(shortfall(Stage::Done, jobs, who).into()),
            Err(how) => prompt = format!("{answer:?} is not a time: {how}:"),
        }
    };
    for job in jobs {
        let known = job.known.lock();
        if let Some(session) = known.session.as_ref().filter(|_| !known.targets.is_empty()) {
            session.space.revoke(&Vec::from_iter(known.targets.iter().copied()), Some(since))?;
        }
    }
    Ok(())
}

/// Says which space is short of the goal, and what that means.
fn shortfall(goal: Stage, jobs: &[Job<'_>], who: &str) -> Failure {
    let mut short = standings(jobs);
    short.retain(|space| space.stage < goal);
    short.sort_by_key(|space| space.stage);
    let describe = |space: &Standing| {
        let why = space.waiting_for.as_deref().unwrap_or("the next step");
        let link = if space.stuck { ":" } else { ", waiting for" };
        format!("{} in {}{link} {why}", in_words(space.stage), space.folder)
    };
    let message = format!(
        "the revocation of {who} is {}",
        short.iter().map(describe).collect::<Vec<_>>().join("; ")
    );
    let troubles = jobs.iter().filter_map(|job| job.known.lock().trouble.clone());
    let kind = Failure::worst(troubles).map_or(Kind::Unfinished, |trouble| trouble.kind);
    Failure::new(kind, message).hint(match short.first() {
        Some(space) if space.stuck => "That device may still fetch documents there. Ask an admin of that space to revoke it.",
        Some(space) if !space.steps.is_empty() => &space.steps[0],
        Some(space) if space.stage == Stage::Pending => {
            "That device may still fetch documents. The request is remembered: reconnect, then run this again or `cranny sync`."
        }
        _ if short.iter().any(|space| !space.undecided.is_empty()) => {
            "It let other devices in lately. Run this again with --since WHEN; `--since now` keeps them all."
        }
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

impl Job<'_> {
    /// Opens the space, hands it the requests and keeps it running, until nothing more can be done.
    async fn work(&self, plan: &Plan, cx: &Context) {
        loop {
            let Err(error) = self.attempt(plan, cx).await;
            if cx.device().slots().is_ok_and(|all| all.iter().all(|slot| slot.id != self.slot.id)) {
                // Only the target could have let this device in. That is told at the end.
                *self.known.lock() = Known { complete: true, ..Known::default() };
                return;
            }
            self.known.lock().trouble = Some((&error).into());
            if !error.is_transient() {
                return;
            }
            sleep(RETRY_EVERY).await;
        }
    }

    async fn attempt(&self, plan: &Plan, cx: &Context) -> Result<std::convert::Infallible, Error> {
        let session = cx.device().session(self.slot.id).await?;
        self.known.lock().session = Some(session.clone());
        let hand_over = async {
            let note = |ids: &[DeviceId]| self.known.lock().targets.extend(ids);
            // A space that is out is tried again here, so that its duties keep running meanwhile.
            loop {
                let all = plan
                    .requests
                    .iter()
                    .map(|request| cx.device().hand_over(request, &session, note));
                match join_all(all).await.into_iter().find_map(Result::err) {
                    Some(error) if error.is_transient() => {
                        self.known.lock().trouble = Some((&error).into())
                    }
                    Some(error) if self.known.lock().targets.is_empty() => return error,
                    refused => {
                        let mut known = self.known.lock();
                        (known.complete, known.trouble) =
                            (refused.is_none(), refused.as_ref().map(Into::into));
                        break;
                    }
                }
                sleep(RETRY_EVERY).await;
            }
            std::future::pending().await
        };
        Err(tokio::select! {
            biased;
            error = hand_over => error,
            error = session.space.run() => error.into(),
        })
    }

    fn standing(&self) -> Option<Standing> {
        let known = self.known.lock();
        if known.complete && known.targets.is_empty() {
            return None;
        }
        let stuck = known.trouble.as_ref().is_some_and(|trouble| trouble.kind != Kind::Unfinished);
        let mut standing = Standing {
            folder: words::path(self.slot.folder()),
            stage: Stage::Pending,
            waiting_for: Some("the stores to answer".to_owned()),
            bytes_left: None,
            in_outage: known.trouble.is_some(),
            stuck,
            undecided: Vec::new(),
            steps: Vec::new(),
        };
        if let Some(session) = &known.session
            && !known.targets.is_empty()
        {
            standing.read(session, &known);
        }
        if let Some(trouble) = &known.trouble {
            let lead = if stuck { "" } else { "the stores: " };
            standing.waiting_for = Some(format!("{lead}{}", words::safe(trouble)));
        }
        Some(standing)
    }
}

impl Standing {
    fn read(&mut self, session: &Session, known: &Known) {
        let revocations = known.targets.iter().map(|id| session.space.revocation(*id));
        let Some(revocations) = revocations.collect::<Option<Vec<_>>>() else { return };
        let status = session.space.status();
        // Until the roster has caught up, the device may have a later enrolment that is still in.
        if let Some(slowest) = revocations.iter().min_by_key(|revocation| revocation.stage)
            && (known.complete || slowest.stage == Stage::Pending)
        {
            self.stage = slowest.stage;
            self.waiting_for = slowest.waiting_for.as_ref().map(words::safe);
        }
        if let Some(moving) = status.moving.filter(|_| self.stage == Stage::CutOff) {
            self.bytes_left = Some(moving.bytes_left);
            if moving.bytes_left > 0 {
                self.waiting_for = Some(format!("the move: {}", words::moving(&moving)));
            }
        }
        for id in &known.targets {
            for outstanding in session.space.outstanding_credentials(*id) {
                let device = words::device_in(&session.space.devices(), *id);
                self.steps.push(instructions(&outstanding, session, &device));
            }
        }
        self.in_outage |= status.stores.iter().any(|store| store.trouble.is_some());
        for id in revocations.iter().flat_map(|revocation| &revocation.undecided) {
            let device = session.space.devices().into_iter().find(|device| device.id == *id);
            self.undecided.extend(device.map(|device| {
                format!("{}, {}", words::device(&device), words::ago(device.enrolled_at))
            }));
        }
    }
}
