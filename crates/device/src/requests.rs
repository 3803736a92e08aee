//! The revocations that the device file remembers.
//!
//! A space that cannot open cannot record anything, so a request waits there until each space has
//! taken it over. A note of it then stays until it is done, for commands that cannot open the space.

use std::collections::BTreeSet;

use cranny_engine::Stage;
use cranny_format::DeviceId;
use serde::{Deserialize, Serialize};

use crate::{Device, Result, Session, SlotId, Target};

/// A revocation that some spaces have not finished.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// What the user called the target.
    pub label: String,
    /// Whom to revoke.
    pub target: Target,
    /// Since when it is lost, in seconds from 1970, if the user said.
    pub since: Option<u64>,
    /// Whether the user accepts leaving a space with no admin.
    pub last_admin: bool,
    /// The spaces still to do.
    pub slots: BTreeSet<SlotId>,
    /// Whether any space knew the target.
    pub found: bool,
    /// Why it could not be carried out. It stays until the user asks again.
    pub refused: Option<String>,
}

impl Request {
    /// The enrolment, if this is the note of a revocation that a space has taken over.
    pub(crate) fn under_way(&self) -> Option<DeviceId> {
        match self.target {
            Target::Enrolment(id) if self.found && self.refused.is_none() => Some(id),
            _ => None,
        }
    }

    pub(crate) fn is_like(&self, other: &Self) -> bool {
        self.label == other.label && self.target == other.target
    }

    /// Whether carrying this out leaves nothing of `other` to do.
    fn covers(&self, other: &Self) -> bool {
        let is_as_early = |since| self.since.is_some_and(|own| own <= since);
        self.is_like(other) && other.since.is_none_or(is_as_early)
    }
}

/// What became of a request in one space.
#[derive(Default)]
pub(crate) struct Outcome {
    /// The enrolments that the space is revoking.
    pub taken: Vec<DeviceId>,
    /// Why it is not revoking some, or any.
    pub refusal: Option<String>,
}

impl Device {
    /// The revocations that some space has not taken over, and those that were refused.
    pub fn requests(&self) -> Result<Vec<Request>> {
        let mut requests = self.all_requests()?;
        requests.retain(|request| request.under_way().is_none());
        Ok(requests)
    }

    /// Those, and the revocations that spaces have taken over and were not done when last seen.
    pub fn all_requests(&self) -> Result<Vec<Request>> {
        self.home().read(|file| file.requests.clone())
    }

    /// Durably remembers a revocation. An earlier one for the same target stands as well.
    pub fn remember(&self, request: &Request) -> Result<()> {
        self.replace_requests(&[], std::slice::from_ref(request))
    }

    /// Durably remembers some revocations, in place of others that no space has taken over.
    pub fn replace_requests(&self, old: &[Request], new: &[Request]) -> Result<()> {
        // "Now" must not drift while a request waits, and is later than all that was seen so far.
        let seen = self.open_sessions().into_iter().flat_map(|session| session.space.devices());
        let now = self.options().runtime.wall().as_secs();
        let now = seen.map(|device| device.enrolled_at).fold(now, u64::max).saturating_add(1);
        self.home().update(|file| {
            file.requests.retain(|kept| !old.iter().any(|old| old.is_like(kept)));
            for new in new {
                let is_earlier = |it: &Request| it.label == new.label && !it.slots.is_empty();
                let is_within =
                    |it: &&mut Request| is_earlier(it) && it.slots.is_subset(&new.slots);
                file.requests.iter_mut().filter(is_within).for_each(|earlier| {
                    earlier.last_admin |= new.last_admin;
                });
                let since = new.since.map(|since| since.min(now));
                file.requests.push(Request { since, ..new.clone() });
            }
        })
    }

    /// Remembers that a lost device has a space which this one is not in, and cannot help with.
    pub(crate) fn remember_out_of_reach(&self, lost: &str, space: &str) -> Result<()> {
        let why = format!(
            "it is also in the space {space:?}, which this device is not in. Revoke it there from \
             another device, or after `cranny recover`"
        );
        let request = Request {
            label: lost.to_owned(),
            target: Target::OutOfReach,
            since: None,
            last_admin: false,
            slots: BTreeSet::new(),
            found: false,
            refused: Some(why),
        };
        self.home().update(|file| {
            if !file.requests.contains(&request) {
                file.requests.push(request);
            }
        })
    }

    /// Forgets the requests that were refused, and returns them for the user to see.
    pub fn dismiss_refusals(&self) -> Result<Vec<Request>> {
        self.home().update(|file| {
            // A join that failed leaves no slot for what it was to take over.
            let is_over = |it: &mut Request| it.slots.iter().all(|id| !file.slots.contains_key(id));
            let refused = |it: Request| Request {
                refused: it.refused.or_else(|| Some("this device left the space first".to_owned())),
                ..it
            };
            file.requests.extract_if(.., is_over).map(refused).collect()
        })
    }

    /// Has the slot that replaces another take over what was asked of that one.
    pub(crate) fn pass_requests_on(&self, old: SlotId, new: SlotId) -> Result<()> {
        self.home().update(|file| {
            for request in &mut file.requests {
                if request.slots.remove(&old) {
                    request.slots.insert(new);
                }
            }
        })
    }

    /// A request, with the most that the user has ever asked of one space for its target.
    pub(crate) fn in_full(&self, request: &Request, slot: SlotId) -> Result<Request> {
        let mut whole = request.clone();
        for kept in self.all_requests()? {
            if kept.is_like(request) && kept.slots.contains(&slot) {
                whole.since = whole.since.into_iter().chain(kept.since).min();
                whole.last_admin |= kept.last_admin;
            }
        }
        Ok(whole)
    }
}

impl Session {
    /// Notes that this space has done what it can to take a request over.
    pub(crate) fn note_outcome(&self, request: &Request, outcome: Outcome) -> Result<()> {
        let notes = outcome.taken.iter().filter(|id| !self.is_done(**id)).map(|id| Request {
            target: Target::Enrolment(*id),
            slots: [self.slot].into(),
            found: true,
            refused: None,
            ..request.clone()
        });
        let notes = Vec::from_iter(notes);
        self.home().update(|file| {
            for kept in file.requests.iter_mut().filter(|kept| request.covers(kept)) {
                if !kept.slots.remove(&self.slot) {
                    continue;
                }
                kept.slots.retain(|id| file.slots.contains_key(id));
                kept.found |= !outcome.taken.is_empty();
                kept.refused = outcome.refusal.clone().or(kept.refused.take());
                if kept.slots.is_empty() && !kept.found {
                    kept.refused.get_or_insert_with(|| {
                        "no space has such a device; `cranny devices` lists them".to_owned()
                    });
                }
            }
            file.requests.retain(|kept| {
                let is_noted = |note: &Request| note.covers(kept) && note.slots == kept.slots;
                (!kept.slots.is_empty() || kept.refused.is_some()) && !notes.iter().any(is_noted)
            });
            file.requests.extend(notes);
        })
    }

    /// Drops the notes of this space's revocations that are done.
    pub fn forget_finished_requests(&self) -> Result<()> {
        let mut done = self.home().read(|file| file.requests.clone())?;
        done.retain(|it| {
            it.slots.contains(&self.slot) && it.under_way().is_some_and(|id| self.is_done(id))
        });
        self.home().update(|file| file.requests.retain(|kept| !done.contains(kept)))
    }

    fn is_done(&self, device: DeviceId) -> bool {
        self.space.revocation(device).is_some_and(|it| it.stage == Stage::Done)
    }
}
