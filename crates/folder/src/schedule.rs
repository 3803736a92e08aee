//! Starting rounds and jobs, and waiting for them.
//!
//! Work runs in tasks of its own, so a caller that gives up leaves nothing half done. It is started
//! only by callers that wait in [`Shared::drive`], any number at once.

use std::{
    collections::BTreeSet,
    pin::pin,
    sync::{Arc, Weak},
    task::Poll,
    time::Duration,
};

use cranny_engine::Event as News;
use cranny_format::DocPath;
use futures::future::{BoxFuture, Either, pending, poll_fn, select};
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::{
    Error, Event, Result,
    folder::Shared,
    job::Job,
    limits::POLL_INTERVAL,
    queue::Retry,
    review, round,
    routine::Errand,
    state::State,
    tally,
    transfers::Place,
    workers::{map_all, offload},
};

/// How often to ask whether the space has caught up.
const CATCH_UP_POLL: Duration = Duration::from_millis(50);

/// While one of these lives, rounds move files rather than only count them.
pub struct Driver<'a>(&'a Shared);

impl Drop for Driver<'_> {
    fn drop(&mut self) {
        self.0.state.lock().drivers -= 1;
    }
}

impl Shared {
    pub fn driver(&self) -> Driver<'_> {
        self.state.lock().drivers += 1;
        Driver(self)
    }

    /// Keeps work going until `until` gives something, or the space stops.
    pub async fn drive<T>(
        self: &Arc<Self>,
        mut until: impl FnMut(&mut State) -> Option<Result<T>>,
    ) -> Result<T> {
        loop {
            let mut woken = pin!(self.wake.notified());
            woken.as_mut().enable();
            let wait = self.start_work();
            {
                let mut state = self.state.lock();
                if let Some(error) = state.failure.clone().filter(Error::is_fatal) {
                    return Err(error);
                }
                if let Some(result) = until(&mut state) {
                    return result;
                }
            }
            let timer = match wait {
                Some(wait) => Either::Left(self.runtime.sleep(wait)),
                None => Either::Right(pending()),
            };
            select(woken, timer).await;
        }
    }

    /// Waits until the state is so, and starts no work.
    pub async fn until(&self, is_so: fn(&State) -> bool) {
        loop {
            let mut woken = pin!(self.wake.notified());
            woken.as_mut().enable();
            if is_so(&self.state.lock()) {
                return;
            }
            woken.await;
        }
    }

    /// Takes in the space's news as it comes, waking callers only if it concerns the folder.
    #[boxed]
    pub async fn listen(folder: Weak<Self>, news: Arc<Mutex<UnboundedReceiver<News>>>) {
        poll_fn(|context| {
            // The lock is held until the news is in the state, so that a caller misses none.
            let mut news = news.lock();
            while let Poll::Ready(next) = news.poll_recv(context) {
                let (Some(next), Some(folder)) = (next, folder.upgrade()) else {
                    return Poll::Ready(());
                };
                folder.hear(next);
            }
            Poll::Pending
        })
        .await;
        if let Some(folder) = folder.upgrade() {
            folder.state.lock().failure = Some(cranny_engine::Error::Closed.into());
            folder.wake.notify_waiters();
        }
    }

    /// Deletes the displaced files whose time has come, or with `None` all of them.
    pub fn discard_displaced(&self, now: Option<Duration>) {
        let is_due = |due: Duration| now.is_none_or(|now| due <= now);
        let next = || self.state.lock().displaced.pop_front_if(|(due, ..)| is_due(*due));
        while let Some((_, tree, files)) = next() {
            tree.forget_writers();
            map_all(&files, |file| tree.discard(file));
        }
    }

    fn hear(&self, news: News) {
        let concerned = match news {
            News::Accepted { heads, versions, paths } => {
                let own = heads.iter().all(|(author, _)| *author == self.device);
                let mut state = self.state.lock();
                let is_kept = |path| state.is_watching && state.is_concerned_with(path);
                let is_colleagues_work = !own && paths.iter().any(is_kept);
                let concerned = state.hear(own, &versions, &paths, self.runtime.now());
                drop(state);
                if is_colleagues_work {
                    self.space.expect_more_changes();
                }
                concerned
            }
            News::Saved(_) | News::StatusChanged => !self.state.lock().unsaved.is_empty(),
            _ => false,
        };
        if concerned {
            self.wake.notify_waiters();
        }
    }

    /// Starts whatever is ready, and says how long it is until more may be.
    fn start_work(self: &Arc<Self>) -> Option<Duration> {
        {
            let mut news = self.news.lock();
            while let Ok(next) = news.try_recv() {
                self.hear(next);
            }
        }
        let has_unsaved = !self.state.lock().unsaved.is_empty();
        let saved = has_unsaved.then(|| self.space.saved());
        let (caught_up, now) = (self.space.is_caught_up(), self.runtime.now());

        let mut state = self.state.lock();
        let acting = caught_up && state.drivers > 0;
        // A copy of this device may have let go of the content while the manifest was queued.
        for (_, items) in state.unsaved.iter_mut().take_while(|(at, _)| Some(*at) <= saved) {
            items.retain(|item| self.space.is_whole(item.version) == Ok(true));
        }
        state.acknowledge(saved.unwrap_or(0));
        run_timers(&mut state, now, acting);
        let mut tasks = Vec::new();
        if let Some(errand) = state.begin_routine() {
            tasks.push(Box::pin(self.clone().routine(errand)) as BoxFuture<()>);
        }
        let is_due = |deadline: &Duration| *deadline <= now;
        let may_look = state.paused.as_ref().is_none_or(|(_, until)| is_due(until));
        let has_work = !state.surveys.is_empty()
            || state.queue.is_ready()
            || state.paused.is_some()
            || state.has_unlisted
            || state.looks_again
            || state.routine.has_found()
            || state.filling.deadline.is_some_and(|at| is_due(&at))
            || state.displaced.front().is_some_and(|(due, ..)| is_due(due))
            || acting && !state.disputed.is_empty()
            || acting && !state.transfers.news.is_empty()
            || acting && state.contests.deadline().is_some_and(|at| is_due(&at))
            || acting && state.vanished.has_ripe() && state.queue.waiting() == 0;
        if state.round.is_none() && may_look && has_work {
            let scopes = std::mem::take(&mut state.surveys);
            state.round =
                Some(!scopes.is_empty() || state.looks_again || state.routine.has_found());
            tasks.push(Box::pin(self.clone().round(scopes, acting)));
        }
        while let Some((place, job)) = acting.then(|| state.transfers.start()).flatten() {
            tasks.push(Box::pin(self.clone().job(place, job)));
        }
        let untallied = match state.unsaved.is_empty() {
            true => std::mem::take(&mut state.untallied),
            false => Vec::new(),
        };
        let deadlines = [
            state.touches.deadline,
            state.rules_due,
            state.filling.deadline,
            state.vanished.deadline().filter(|_| acting),
            state.shuffles.deadline,
            state.contests.deadline().filter(|_| acting),
            state.merges.deadline(),
            state.transfers.cadence.deadline(),
            state.outage.deadline,
            state.restless.deadline,
            state.troubled.deadline,
            state.patient.deadline,
            state.paused.as_ref().map(|(_, until)| *until),
            state.displaced.front().map(|(due, ..)| *due),
            (!caught_up && state.drivers > 0).then_some(now + CATCH_UP_POLL),
        ];
        let adopted = acting && state.end_adoption();
        let cursor = state.end_rereading();
        drop(state);
        tally::toggle(&self.root, &untallied);
        // If this is not stored, the same files are read again.
        let _ = cursor.map(|cursor| self.index.set_cursor(&cursor));
        // If this is not stored, the next run judges the same files in the same way.
        if adopted && self.index.set_adopting(None).is_ok() {
            tally::drop_former(&self.root);
        }
        tasks.into_iter().for_each(|task| self.runtime.spawn(task));
        // What is due and has not started waits for a round, whose end wakes the caller.
        deadlines.into_iter().flatten().filter(|at| !is_due(at)).min().map(|at| at - now)
    }

    async fn round(self: Arc<Self>, scopes: BTreeSet<Option<DocPath>>, acting: bool) {
        let shared = self.clone();
        let done = offload(&*self.runtime, move || {
            shared.discard_displaced(Some(shared.runtime.now()));
            let tree = review::run(&shared, &scopes, acting)?;
            if acting {
                shared.reconsider_transfers()?;
                shared.show_contested()?;
            }
            round::run(&shared, &tree, acting);
            Ok(())
        });
        // A revoked device's database is gone, which is no fault of its disk.
        let done = done
            .await
            .map_err(|error| self.space.check_running().map_or_else(Error::from, |()| error));
        let mut state = self.state.lock();
        state.round = None;
        match done {
            Ok(()) => {}
            Err(error) if error.is_fatal() => state.failure = Some(error),
            // Resuming surveys everything, which makes up for the scopes that were dropped.
            Err(error) => {
                let reason =
                    if let Error::Paused(reason) = error { reason } else { error.to_string() };
                let until = self.runtime.now() + POLL_INTERVAL;
                state.identity = None;
                if state
                    .paused
                    .replace((reason.clone(), until))
                    .is_none_or(|(old, _)| old != reason)
                {
                    state.emit(Event::Paused(reason));
                }
            }
        }
        drop(state);
        self.wake.notify_waiters();
    }

    async fn routine(self: Arc<Self>, errand: Errand) {
        let shared = self.clone();
        let found = offload(&*self.runtime, move || errand.run(&shared)).await;
        self.state.lock().end_routine(found);
        self.wake.notify_waiters();
    }

    async fn job(self: Arc<Self>, place: Place, job: Job) {
        let report = job.run(&self).await;
        let mut state = self.state.lock();
        state.transfers.end(place, &report.later);
        state.finish(report, self.runtime.now());
        drop(state);
        self.wake.notify_waiters();
    }
}

fn run_timers(state: &mut State, now: Duration, acting: bool) {
    if state.touches.deadline.is_some_and(|deadline| deadline <= now) {
        state.surveys.extend(state.touches.take_due(now).into_iter().map(Some));
    }
    if state.rules_due.take_if(|due| *due <= now).is_some() {
        state.surveys.insert(None);
    }
    if acting && state.only_looked.is_some() && state.round.is_none() {
        state.surveys.insert(None);
    }
    // Between rounds only: a path that a round has told to wait must be looked at before deletions.
    if acting && state.round.is_none() && state.vanished.deadline().is_some_and(|at| at <= now) {
        state.vanished.ripen(now);
        state.queue.mark(state.vanished.take_waiting());
    }
    state.queue.mark(state.shuffles.take_due(now));
    state.queue.mark(state.merges.take_overdue(now));
    state.queue.mark(state.transfers.cadence.take_due(now));
    state.end_contests();
    state.retry(Some(now));
    if state.is_idle() {
        state.retries().into_iter().for_each(Retry::relax);
        let is_stuck = !state.unsaved.is_empty()
            || !state.outage.paths.is_empty()
            || state.troubled.paths.iter().any(|path| !state.skipped.contains_key(path.as_str()));
        state.failure.take_if(|error| !is_stuck && !error.is_fatal());
    }
}
