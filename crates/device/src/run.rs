//! Keeping every space of a device in step, for as long as it runs.

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use cranny_engine::CardOutcome;
use cranny_folder::Watch;
use futures::{FutureExt, StreamExt, future::RemoteHandle, stream::FuturesUnordered};

use crate::{Device, Error, HeldCard, Notice, Session, Slot, SlotId};

/// The first and the longest wait before opening a space again. A laptop that finds a network
/// should be syncing well within the 30 s that a write may take to arrive.
const REOPEN_WAIT: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(8));

/// The wait after a failure that probably needs the user.
const STUCK_WAIT: Duration = Duration::from_secs(30);

/// How often an open space gets its upkeep.
const TIDY_EVERY: Duration = Duration::from_secs(10);

/// How soon a space stops using a credential that has been replaced, if it was this device's login too.
const SHED_EVERY: Duration = Duration::from_secs(5);

/// How often to look for paired devices' offers. Each look costs a request to every home store.
const COLLECT_EVERY: Duration = Duration::from_secs(300);

/// What happens to the spaces of a running device.
pub enum Event<'a> {
    /// A space is open, and is about to run.
    Running(&'a Session),
    /// A space has a device that the user should look at. It is told once each time that it opens.
    Noticed(&'a Session, &'a Notice),
    /// A space could not open, or has stopped. Unless it is revoked, it will be tried again.
    Stopped(&'a Slot, &'a Error),
    /// The device has left a space that was running, or is cut off from it.
    Gone,
    /// A traveller has not checked in, and this is what her card has done so far.
    CardUsed(&'a HeldCard, &'a [CardOutcome]),
}

pub(crate) type Observer = Arc<dyn Fn(Event<'_>) + Send + Sync>;

impl Device {
    /// Syncs every space, later ones too, through outages and locks. It returns only if the device
    /// is revoked from all of them, or has no device file. Dropping it stops the work.
    pub async fn run(&self, observe: impl Fn(Event<'_>) + Send + Sync + 'static) -> Error {
        let observe: Observer = Arc::new(observe);
        let mut running = BTreeSet::new();
        let mut tasks = FuturesUnordered::new();
        let _ties = self.spawn(self.clone().keep_ties());
        let _logins = self.spawn(self.clone().keep_shedding_logins());
        let _vigils = self.spawn(self.clone().keep_vigils(observe.clone()));
        let _org = self.spawn(self.clone().keep_org());
        loop {
            let mut changed = pin!(self.changed().notified());
            changed.as_mut().enable();
            let slots = match self.slots() {
                Err(Error::Locked) => Vec::new(),
                Err(error) => return error,
                Ok(slots) => slots,
            };
            let live: Vec<_> = slots.iter().filter(|slot| slot.anchor().is_some()).collect();
            if live.is_empty() && !slots.is_empty() && running.is_empty() && !self.has_vigils() {
                return cranny_engine::Error::Revoked.into();
            }
            for slot in live.into_iter().filter(|slot| running.insert(slot.id)) {
                tasks.push(self.spawn(self.clone().keep_running(slot.clone(), observe.clone())));
            }
            tokio::select! {
                biased;
                Some(id) = tasks.next() => drop(running.remove(&id)),
                () = changed => {}
            }
        }
    }

    /// Runs one space until the device is locked, or is out of that space.
    async fn keep_running(self, slot: Slot, observe: Observer) -> SlotId {
        let mut wait = REOPEN_WAIT.0;
        let (mut last_told, mut has_run) = (None, false);
        loop {
            let error = match self.session(slot.id).await {
                Err(error) => error,
                Ok(session) => {
                    (wait, last_told, has_run) = (REOPEN_WAIT.0, None, true);
                    observe(Event::Running(&session));
                    let error = self.run_session(&session, &observe).await;
                    self.close_session(&session).await;
                    error
                }
            };
            let told = Some(error.to_string());
            let asked_for =
                matches!(error, Error::Leaving | Error::Engine(cranny_engine::Error::Closed));
            if told != last_told && !asked_for {
                observe(Event::Stopped(&slot, &error));
                last_told = told;
            }
            if !self.slot(slot.id).is_ok_and(|slot| slot.anchor().is_some()) {
                if has_run && self.slots().is_ok() {
                    observe(Event::Gone);
                }
                return slot.id;
            }
            let stuck = !error.is_transient() && !asked_for;
            tokio::select! {
                biased;
                () = self.options().runtime.sleep(if stuck { STUCK_WAIT } else { wait }) => {}
                () = self.changed().notified(), if stuck || matches!(error, Error::Leaving) => {}
            }
            wait = REOPEN_WAIT.1.min(wait * 5 / 4);
        }
    }

    /// The space and the folder get a task each, so that a slow disk cannot cost a lease.
    async fn run_session(&self, session: &Session, observe: &Observer) -> Error {
        let watch = if self.options().watch { Watch::Notify } else { Watch::Nudges };
        let (space, folder) = (session.space.clone(), session.folder.clone());
        #[cfg(unix)]
        let mount = session.mount.run();
        #[cfg(target_family = "wasm")]
        let mount = std::future::pending::<cranny_engine::Error>();
        tokio::select! {
            biased;
            error = self.spawn(async move { space.run().await }) => error.into(),
            error = self.spawn(async move { folder.run(watch).await }) => error.into(),
            error = mount => error.into(),
            never = self.do_upkeep(session, observe) => never,
            never = self.keep_retiring_old_copies(session) => never,
        }
    }

    /// It may wait long for a store, so it holds up nothing else. `status` says while it is owed.
    async fn keep_retiring_old_copies(&self, session: &Session) -> Error {
        loop {
            let _ = session.retire_old_copies().await;
            self.options().runtime.sleep(TIDY_EVERY).await;
        }
    }

    /// A step that fails here is taken again in the next round, and `status` shows what is left.
    async fn do_upkeep(&self, session: &Session, observe: &Observer) -> Error {
        let (runtime, mut told) = (&self.options().runtime, BTreeSet::new());
        let mut examined = None;
        loop {
            while self.hand_over_requests(session).await.is_err() {
                runtime.sleep(REOPEN_WAIT.0 * 2).await;
            }
            runtime.sleep(TIDY_EVERY).await;
            let (tidied, (done, wait)) = (session.clone(), tokio::sync::oneshot::channel());
            runtime.offload(Box::new(move || drop(done.send(tidied.tidy()))));
            let _ = wait.await;
            #[cfg(unix)]
            let _ = session.save_lost_files().await;
            let grounds = session.grounds_for_notices().ok();
            if grounds == examined {
                continue;
            }
            let Ok(notices) = session.notices() else { continue };
            examined = grounds;
            for notice in notices {
                if told.insert((notice.device.id, notice.cause.clone())) {
                    observe(Event::Noticed(session, &notice));
                }
            }
        }
    }

    async fn keep_ties(self) {
        let runtime = &self.options().runtime;
        let mut collect_at = Duration::ZERO;
        loop {
            runtime.sleep(TIDY_EVERY / 2).await;
            let collect = runtime.now() >= collect_at && !self.open_sessions().is_empty();
            if self.tend_ties(collect).await.is_ok() && collect {
                collect_at = runtime.now() + COLLECT_EVERY;
            }
        }
    }

    async fn keep_shedding_logins(self) {
        loop {
            self.options().runtime.sleep(SHED_EVERY).await;
            let _ = self.shed_shared_logins().await;
        }
    }

    /// Runs `task` on its own, until the handle is dropped.
    pub(crate) fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> RemoteHandle<T> {
        let (task, handle) = task.remote_handle();
        self.options().runtime.spawn(task.boxed());
        handle
    }
}
