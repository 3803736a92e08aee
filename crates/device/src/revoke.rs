//! One revocation across all of a device's spaces.
//!
//! A space that cannot open cannot record anything, so the request waits in the device file until
//! each space has taken it over.

use std::collections::BTreeSet;

use cranny_engine::DeviceInfo;
use cranny_format::{DeviceId, DeviceTag, enrolment::Role};
use serde::{Deserialize, Serialize};

use crate::{Device, Error, Result, Session, SlotId, Target};

/// A revocation that some spaces have not taken over yet.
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
    /// Has a space revoke the enrolments that its roster shows now, and returns them.
    ///
    /// Those in `already` are left alone, so that a second look does not repeat the first.
    pub fn apply(
        &self,
        session: &Session,
        me: DeviceTag,
        already: &[DeviceId],
    ) -> Result<Vec<DeviceId>> {
        let roster = session.space.devices();
        let mut targets = self.target.select(&roster, me)?;
        targets.retain(|device| !already.contains(&device.id));
        let leaving = [&targets[..], &session.revoked_along(&targets, self.since)].concat();
        if !self.last_admin && leaves_no_admin(&roster, &leaving) {
            let why = "that would leave the space with no admin (see --last-admin)";
            return Err(Error::Invalid(why.to_owned()));
        }
        let ids: Vec<_> = targets.iter().map(|device| device.id).collect();
        if !ids.is_empty() {
            session.space.revoke(&ids, self.since)?;
        }
        Ok(ids)
    }
}

impl Session {
    /// The other devices that go, or went, with these if they are revoked with this `since`.
    pub fn revoked_along(&self, lost: &[DeviceInfo], since: Option<u64>) -> Vec<DeviceInfo> {
        let along = lost.iter().flat_map(|device| self.space.revoked_along(device.id, since));
        let mut along: BTreeSet<_> = along.collect();
        lost.iter().for_each(|device| _ = along.remove(&device.id));
        if along.is_empty() {
            return Vec::new();
        }
        self.space.devices().into_iter().filter(|device| along.contains(&device.id)).collect()
    }
}

impl Device {
    /// The revocations that some space has not taken over, and those that were refused.
    pub fn requests(&self) -> Result<Vec<Request>> {
        self.home().read(|file| file.requests.clone())
    }

    /// Durably remembers a revocation, in place of any earlier request under the same label.
    pub fn remember(&self, request: &Request) -> Result<()> {
        let mut request = request.clone();
        // "Now" must not drift while the request waits.
        request.since =
            request.since.map(|since| since.min(self.options().runtime.wall().as_secs() + 1));
        self.home().update(|file| {
            let is_replaced =
                |old: &mut Request| old.label == request.label && old.target != Target::OutOfReach;
            let replaced: Vec<_> = file.requests.extract_if(.., is_replaced).collect();
            request.slots.extend(replaced.into_iter().flat_map(|old| old.slots));
            file.requests.push(request);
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

    /// Forgets the requests that were refused, once the user has seen them.
    pub fn dismiss_refusals(&self) -> Result<()> {
        self.home().update(|file| {
            file.requests.retain(|request| !request.slots.is_empty());
        })
    }

    /// Has a space take over the remembered revocations that concern it.
    pub async fn hand_over_requests(&self, session: &Session) -> Result<()> {
        let mut requests = self.requests()?;
        requests.retain(|request| request.slots.contains(&session.slot));
        for request in requests {
            self.hand_over(&request, session, |_| {}).await.or_else(|error| match error {
                error if is_refusal(&error) => Ok(()),
                error => Err(error),
            })?;
        }
        Ok(())
    }

    /// Has a space take over one request. `taken` hears of the enrolments as they are recorded.
    ///
    /// Those already in the roster go first, since catching up takes time and the cut-off must not
    /// wait for it.
    pub async fn hand_over(
        &self,
        request: &Request,
        session: &Session,
        mut taken: impl FnMut(&[DeviceId]),
    ) -> Result<()> {
        let me = self.profile()?.tag;
        let applied = async {
            // A refusal stands only if the roster is current.
            let known = request.apply(session, me, &[]).unwrap_or_default();
            taken(&known);
            if let Target::Device(tag) = request.target {
                session.space.withdraw_invites(tag).await?;
            }
            session.catch_up().await?;
            let new = request.apply(session, me, &known)?;
            taken(&new);
            Ok(!known.is_empty() || !new.is_empty())
        };
        let applied: Result<bool> = applied.await;
        let refused = match &applied {
            Err(error) if !is_refusal(error) => return applied.map(drop),
            Err(error) => Some(format!("in {:?}, {error}", session.root())),
            Ok(_) => None,
        };
        self.home().update(|file| {
            let is_this =
                |kept: &&mut Request| kept.label == request.label && !kept.slots.is_empty();
            for kept in file.requests.iter_mut().filter(is_this) {
                kept.slots.remove(&session.slot);
                kept.slots.retain(|id| file.slots.get(id).is_some_and(|s| s.anchor().is_some()));
                kept.found |= matches!(applied, Ok(true));
                kept.refused = refused.clone().or(kept.refused.take());
                if kept.slots.is_empty() && !kept.found {
                    kept.refused.get_or_insert_with(|| {
                        "no space has such a device; `cranny devices` lists them".to_owned()
                    });
                }
            }
            file.requests.retain(|kept| !kept.slots.is_empty() || kept.refused.is_some());
        })?;
        applied.map(drop)
    }
}

/// Whether `roster` has no admin left once these enrolments are out.
fn leaves_no_admin(roster: &[DeviceInfo], leaving: &[DeviceInfo]) -> bool {
    let is_admin = |device: &&DeviceInfo| device.role == Role::Admin && !device.revoked;
    let mut admins = roster.iter().filter(is_admin).peekable();
    admins.peek().is_some() && admins.all(|admin| leaving.iter().any(|out| out.id == admin.id))
}

/// Whether asking again could never help.
fn is_refusal(error: &Error) -> bool {
    use cranny_engine::Error::{Forbidden, Invalid};
    matches!(error, Error::Invalid(_) | Error::Engine(Forbidden(_) | Invalid(_)))
}
