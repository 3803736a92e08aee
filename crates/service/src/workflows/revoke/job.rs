//! Carrying a revocation through in one space.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use cranny_api::{LocalPath, Text, people, revoke::Reply, steps::Step};
use cranny_device::{Error, Session, Slot};
use cranny_engine::{Blocker, DeviceInfo, Exception, Stage, Witness};
use cranny_format::{DeviceId, epoch::StoreState};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::plan::{Leaver, Plan, check_an_admin_stays};
use crate::{
    context::Context,
    describe,
    failure::{Failure, Kind},
    witnesses, words,
    workflows::{store::instructions, unshare::name_lost},
};

/// How soon a step that failed is taken again.
pub const RETRY_EVERY: Duration = Duration::from_millis(500);

const OUT_OF_IT: &str = "this device is revoked there, and can do nothing about it until it joins \
                         again (`cranny forget` drops the space)";

/// A space, and the targets' entries in it.
pub type Lost = (Session, Vec<DeviceInfo>);

/// One space's part of the work.
pub struct Job<'a> {
    slot: &'a Slot,
    cx: &'a Context,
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
    /// Why a device that the user may have meant stays in, while the targets go.
    left_out: Option<Failure>,
    /// The names after `--without` that the space knows.
    waived: BTreeSet<String>,
    /// Whether the other devices have yet to be told of those.
    is_waiving: bool,
    /// Whether the stores are being asked again about revocations that were done.
    is_looking: bool,
}

impl Known {
    fn lost(&self) -> Option<Lost> {
        let session = self.session.clone()?;
        let mut lost = session.everyone();
        lost.retain(|device| self.targets.contains(&device.id));
        Some((session, lost))
    }
}

/// How one space stands.
#[derive(PartialEq)]
pub struct Standing {
    pub folder: LocalPath,
    pub stage: Stage,
    /// Whether lenders have nothing left to move, if there are any.
    pub is_moved: bool,
    pub waiting_for: Option<String>,
    /// What keeps failing, such as a store.
    pub hindrance: Option<String>,
    pub bytes_left: Option<u64>,
    pub in_outage: bool,
    /// Whether the space has yet to be read, so that an earlier revocation may be further than `stage`.
    pub is_unread: bool,
    /// Whether this device can do no more there.
    pub stuck: bool,
    /// Why a device that the user may have meant stays in, whatever the stage of the others.
    pub left_out: Option<String>,
    /// Whether the stores have refused the request, so that only this device knows of it.
    pub is_untold: bool,
    /// What the stage leaves out.
    pub exceptions: BTreeSet<Exception>,
    pub undecided: Vec<people::Device>,
    /// Whether all that is left is the user's look at what the devices have left behind.
    pub awaits_a_look: bool,
    pub absent: Vec<Witness>,
    /// What the user can do about those, once nothing else is left.
    pub absent_steps: Vec<String>,
    /// What the user must do about credentials that can list or undelete, and removed stores.
    pub steps: Vec<Step>,
}

impl<'a> Job<'a> {
    pub fn new(slot: &'a Slot, cx: &'a Context) -> Self {
        Self { slot, cx, known: Mutex::default() }
    }

    /// Why the latest attempt failed.
    pub fn trouble(&self) -> Option<Failure> {
        let known = self.known.lock();
        known.trouble.clone().or_else(|| known.left_out.clone())
    }

    /// The space and the targets' entries in it, once it is open.
    pub fn lost(&self) -> Option<Lost> {
        self.known.lock().lost()
    }

    /// Who goes from the space, given this `since` as well as what it has been told.
    pub fn leavers(&self, since: Option<u64>) -> Vec<Leaver> {
        let Some((session, lost)) = self.known.lock().lost() else { return Vec::new() };
        Leaver::all(&session, &lost, since)
    }

    /// Fails if this `since` would leave the space with no admin.
    pub async fn check_since(&self, since: u64) -> Result<()> {
        let Some((session, lost)) = self.known.lock().lost() else { return Ok(()) };
        check_an_admin_stays(&session, &lost, Some(since)).await
    }

    /// Tells the space since when its targets are lost.
    pub fn set_since(&self, since: u64) -> Result<()> {
        let known = self.known.lock();
        if let Some(session) = known.session.as_ref().filter(|_| !known.targets.is_empty()) {
            session.space.revoke(&Vec::from_iter(known.targets.iter().copied()), Some(since))?;
        }
        Ok(())
    }

    /// Whether the space knows a name that was given after `--without`.
    pub fn does_without(&self, name: &str) -> bool {
        self.known.lock().waived.contains(name)
    }

    /// Tells the space which witnesses its targets' revocations do without, and has it save that.
    async fn waive(&self, session: &Session, plan: &Plan, cx: &Context) -> Result<(), Error> {
        let lost = Vec::from_iter(self.known.lock().targets.iter().copied());
        for (name, device) in plan.without.iter().filter(|_| !lost.is_empty()) {
            match session.do_without(&lost, name, device.as_ref()) {
                Ok(false) => continue,
                Ok(true) => {}
                // The revocation itself goes on.
                Err(why) => {
                    cx.reply(Reply::StillAwaited { witness: Text::of(name), why: Text::of(why) })
                }
            }
            self.known.lock().waived.insert(name.clone());
        }
        while !self.known.lock().waived.is_empty()
            && let Err(error) = session.space.save_marks().await
        {
            if !error.is_transient() {
                return Err(error.into());
            }
            sleep(RETRY_EVERY).await;
        }
        self.known.lock().is_waiving = false;
        Ok(())
    }

    /// Opens the space, hands it the requests and keeps it running, until nothing more can be done.
    pub async fn work(&self, plan: &Plan, cx: &Context) {
        loop {
            let Err(error) = self.attempt(plan, cx).await;
            let is_gone = |all: Vec<Slot>| all.iter().all(|slot| slot.id != self.slot.id);
            if self.slot.is_joining() && cx.device().slots().is_ok_and(is_gone) {
                // Only the target could have let this device in. That is told at the end.
                *self.known.lock() = Known { complete: true, ..Known::default() };
                return;
            }
            // The other spaces give their descriptors back as they finish.
            #[cfg(unix)]
            let is_crowded_out = cranny_platform::process::is_out_of_files(&error);
            #[cfg(target_family = "wasm")]
            let is_crowded_out = false;
            self.known.lock().trouble = Some(match error.is_revoked() {
                true => Failure::new(Kind::Revoked, OUT_OF_IT),
                false if is_crowded_out => Failure::unfinished(&error),
                false => (&error).into(),
            });
            if !error.is_transient() && !is_crowded_out {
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
            // An earlier try may have asked for more, such as an earlier --since.
            let mut requests = match cx.device().requests() {
                Ok(requests) => requests,
                Err(error) => return error,
            };
            let is_asked = |label: &str| plan.requests.iter().any(|it| it.label == label);
            requests.retain(|it| is_asked(&it.label) && it.slots.contains(&self.slot.id));
            requests.retain(|it| plan.requests.iter().all(|own| own.target != it.target));
            requests.extend(plan.requests.iter().cloned());
            // A space that is out is tried again here, so that its duties keep running meanwhile.
            loop {
                let all = requests.iter().map(|it| cx.device().hand_over(it, &session, note));
                let errors = join_all(all).await.into_iter().filter_map(Result::err);
                match errors.min_by_key(|error| (error.is_refusal(), error.is_transient())) {
                    Some(error) if error.is_transient() => {
                        self.known.lock().trouble = Some((&error).into())
                    }
                    Some(error) if !error.is_refusal() || self.known.lock().targets.is_empty() => {
                        return error;
                    }
                    refused => {
                        let targets = Vec::from_iter(self.known.lock().targets.clone());
                        if let Err(error) = session.space.look_again_before_done(&targets).await {
                            return error.into();
                        }
                        name_lost(&session, &session.space.links_lost_with(&targets), cx);
                        let mut known = self.known.lock();
                        (known.complete, known.trouble) = (true, None);
                        known.left_out = refused.map(Into::into);
                        (known.is_waiving, known.is_looking) = (!plan.without.is_empty(), true);
                        break;
                    }
                }
                sleep(RETRY_EVERY).await;
            }
            let targets = Vec::from_iter(self.known.lock().targets.clone());
            while let Err(error) = session.space.look_again_if_done(&targets).await {
                if !error.is_transient() {
                    return error.into();
                }
                self.known.lock().trouble = Some((&error).into());
                sleep(RETRY_EVERY).await;
            }
            {
                let mut known = self.known.lock();
                (known.is_looking, known.trouble) = (false, None);
            }
            if let Err(error) = self.waive(&session, plan, cx).await {
                return error;
            }
            std::future::pending().await
        };
        Err(tokio::select! {
            biased;
            error = hand_over => error,
            error = session.space.run() => error.into(),
        })
    }

    /// How the space stands, unless the targets are known not to be in it.
    pub fn standing(&self) -> Option<Standing> {
        let known = self.known.lock();
        if known.complete && known.targets.is_empty() {
            return None;
        }
        let stuck = known.trouble.as_ref().is_some_and(|trouble| trouble.kind != Kind::Unfinished);
        let mut standing = Standing {
            folder: self.slot.folder().into(),
            stage: Stage::Pending,
            is_moved: false,
            waiting_for: Some("the stores to answer".to_owned()),
            hindrance: None,
            bytes_left: None,
            in_outage: known.trouble.is_some() || known.targets.is_empty(),
            is_unread: !known.complete,
            stuck,
            left_out: known.left_out.as_ref().map(words::safe),
            is_untold: false,
            exceptions: BTreeSet::new(),
            undecided: Vec::new(),
            awaits_a_look: false,
            absent: Vec::new(),
            absent_steps: Vec::new(),
            steps: Vec::new(),
        };
        if let Some(session) = &known.session
            && !known.targets.is_empty()
        {
            standing.read(session, &known, self.cx);
        }
        if let Some(trouble) = &known.trouble {
            let lead = if stuck { "" } else { "the stores: " };
            standing.waiting_for = Some(format!("{lead}{}", words::safe(trouble)));
        }
        Some(standing)
    }
}

impl Standing {
    fn read(&mut self, session: &Session, known: &Known, cx: &Context) {
        let revocations = known.targets.iter().map(|id| session.space.revocation(*id));
        let Some(revocations) = revocations.collect::<Option<Vec<_>>>() else { return };
        let status = session.space.status();
        self.is_moved = revocations.iter().all(|revocation| revocation.is_moved);
        // Until the roster has caught up, the device may have a later enrolment that is still in.
        if let Some(slowest) = revocations.iter().min_by_key(|revocation| revocation.stage)
            && (known.complete || slowest.stage == Stage::Pending)
        {
            self.stage = slowest.stage;
            self.waiting_for = slowest.waiting_for.as_ref().map(words::safe);
            self.hindrance = slowest.hindrance.as_ref().map(words::safe);
        }
        if known.is_looking && self.stage == Stage::Done {
            self.stage = Stage::CutOff;
            self.waiting_for = Some("the stores to show that no old data has come back".to_owned());
        }
        if known.is_waiving && self.stage == Stage::Done {
            self.stage = Stage::CutOff;
            self.waiting_for =
                Some("the stores to take your word for the other devices".to_owned());
        }
        for revocation in &revocations {
            let absent = session.space.absent_witnesses(revocation.device);
            let blocker = revocation.waiting_for.as_ref().map(|it| &it.blocker);
            if matches!(blocker, Some(Blocker::Witnesses(_))) {
                self.absent_steps.extend(witnesses::steps(
                    revocation.device,
                    &absent,
                    &session.space.devices(),
                ));
            }
            self.absent.extend(absent);
            self.exceptions.extend(revocation.exceptions.iter().cloned());
        }
        let awaited = revocations.iter().filter_map(|it| it.waiting_for.as_ref());
        let awaits = |blocker| awaited.clone().any(|it| it.blocker == blocker);
        self.is_untold = awaits(Blocker::Statement);
        self.awaits_a_look = known.complete
            && !known.is_waiving
            && awaited.clone().next().is_some()
            && awaited
                .clone()
                .all(|it| matches!(it.blocker, Blocker::Undated | Blocker::Unchecked(_)));
        self.stuck |= awaits(Blocker::Authority);
        let overdue = session.space.overdue_looks();
        if overdue > 0
            && self.hindrance.is_none()
            && (awaits(Blocker::Move) || awaits(Blocker::OwnLook))
        {
            self.waiting_for = Some(format!(
                "this device to check the old data of {}, which `cranny run` would have done beforehand",
                words::count(overdue, "earlier key change"),
            ));
        }
        if let Some(moving) = status.moving.filter(|_| self.stage == Stage::CutOff) {
            self.bytes_left = Some(moving.bytes_left);
            if moving.bytes_left > 0 && self.hindrance.is_none() {
                self.waiting_for = Some(format!("the move: {}", describe::moving(moving)));
            }
        }
        for id in &known.targets {
            for outstanding in session.space.outstanding_credentials(*id) {
                let device = describe::name_in(&session.space.devices(), *id);
                self.steps.push(instructions(&outstanding, session, device, cx));
            }
        }
        let is_awaited = |url: &str| self.waiting_for.as_ref().is_some_and(|it| it.contains(url));
        let mut removed = session.space.stores();
        removed.retain(|store| store.state == StoreState::Retired && is_awaited(&store.url));
        self.steps.extend(
            removed.iter().map(|store| Step::RemovedStore(describe::place(session.root(), store))),
        );
        self.in_outage |= self.hindrance.is_some()
            || !removed.is_empty()
            || status.stores.iter().any(|store| store.trouble.is_some());
        for id in revocations.iter().flat_map(|revocation| &revocation.undecided) {
            let device = session.space.devices().into_iter().find(|device| device.id == *id);
            self.undecided.extend(device.as_ref().map(describe::device));
        }
    }
}
