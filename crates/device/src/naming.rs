//! Settling whom a remembered name means: once, and for all its spaces together.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;

use crate::{Device, Error, Name, Request, Result, Session, SlotId, Target};

/// How long a decision that cannot wait for ever waits for a space to open, and then for its news.
const PATIENCE: Duration = Duration::from_secs(6);

/// The names that this process is settling, or has settled.
#[derive(Default)]
pub(crate) struct Naming {
    /// Those that a command is settling with its user.
    held: Mutex<BTreeSet<Name>>,
    /// Whom the others mean, or why they were refused. It is locked while one is being settled.
    settled: tokio::sync::Mutex<BTreeMap<Name, Result<Target, String>>>,
}

/// What a request stands for.
pub(crate) enum Meaning {
    /// This target. If that is still a name, no space that this device is in knows it.
    Known(Target),
    /// Only a space that cannot be read yet could say.
    Unread,
}

/// Keeps everything else from acting on some names.
struct Hold<'a>(&'a Naming, Vec<Name>);

impl Drop for Hold<'_> {
    fn drop(&mut self) {
        self.0.held.lock().retain(|name| !self.1.contains(name));
    }
}

impl Session {
    /// Reads the news for a few seconds at most, unless it has done so in the last `fresh`, and
    /// returns whether it has them all. It fails if most home stores are out.
    #[boxed]
    pub async fn look_around(&self, fresh: Duration) -> Result<bool> {
        let has_all = self.space.look_around(fresh, PATIENCE).await?;
        self.note_roster(&self.space.devices())?;
        Ok(has_all)
    }

    /// [`Self::catch_up`] for a bounded time. Returns whether it has.
    #[boxed]
    pub async fn catch_up_briefly(&self) -> bool {
        let (runtime, patience) = (self.space.runtime(), self.staleness() + PATIENCE);
        matches!(runtime.timeout(patience, self.catch_up()).await, Some(Ok(())))
    }
}

impl Device {
    /// Leaves the names in these requests to the caller, until it drops the result.
    pub fn hold_names<'a>(&'a self, requests: &[Request]) -> impl Send + Sync + use<'a> {
        let names = Vec::from_iter(requests.iter().filter_map(|request| request.target.name()));
        self.naming().held.lock().extend(names.iter().cloned());
        Hold(self.naming(), names)
    }

    /// Whom a request means. A name is replaced by that in the device file, or refused for good.
    #[boxed]
    pub(crate) async fn meaning_of(&self, request: &Request) -> Result<Meaning> {
        let Some(name) = request.target.name() else {
            return Ok(Meaning::Known(request.target.clone()));
        };
        if self.naming().held.lock().contains(&name) {
            return Ok(Meaning::Unread);
        }
        let mut settled = self.naming().settled.lock().await;
        if let Some(meant) = settled.get(&name) {
            return meant.clone().map(Meaning::Known).map_err(Error::Invalid);
        }
        let me = self.profile()?.tag;
        let mut slots = self.slots()?;
        slots.retain(|slot| request.slots.contains(&slot.id) && slot.anchor().is_some());
        let sessions = join_all(slots.iter().map(|slot| self.look_at(slot.id))).await;
        let sessions = Vec::from_iter(sessions.into_iter().flatten());
        let rosters = || Vec::from_iter(sessions.iter().flat_map(Session::everyone));
        // Whoever has turned up since is meant only if no space holds an earlier namesake.
        if !name.was_known(&rosters(), me) {
            let read = join_all(sessions.iter().map(Session::catch_up_briefly)).await;
            if sessions.len() < slots.len() || read.contains(&false) {
                return Ok(Meaning::Unread);
            }
        }
        let Some(meant) = name.find_as_meant(&rosters(), me).transpose() else {
            return Ok(Meaning::Known(request.target.clone()));
        };
        let meant = meant.map_err(|refusal| refusal.to_string());
        self.home().update(|file| {
            for kept in file.requests.iter_mut().filter(|kept| kept.is_like(request)) {
                match &meant {
                    Ok(target) => kept.target = target.clone(),
                    Err(why) => (kept.slots, kept.refused) = (BTreeSet::new(), Some(why.clone())),
                }
            }
        })?;
        settled.insert(name, meant.clone());
        meant.map(Meaning::Known).map_err(Error::Invalid)
    }

    /// A space with its news, as far as they can be had soon.
    async fn look_at(&self, slot: SlotId) -> Option<Session> {
        let runtime = &self.options().runtime;
        let session = runtime.timeout(PATIENCE, self.session(slot)).await?.ok()?;
        runtime.timeout(2 * PATIENCE, session.look_around(PATIENCE)).await;
        Some(session)
    }
}
