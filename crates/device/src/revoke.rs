//! Having each of a device's spaces take over a revocation.

use std::{collections::BTreeSet, time::Duration};

use cranny_engine::{DeviceInfo, Entrant, Stage};
use cranny_format::DeviceId;

use crate::{
    Device, Error, Request, Result, Session, Target,
    naming::Meaning,
    requests::Outcome,
    target::{describe, same_name},
};

/// A roster that was read this recently need not be read again before a cut-off.
const FRESH: Duration = Duration::from_secs(5);

const UNREAD: cranny_engine::Error =
    cranny_engine::Error::Waiting("a space that may know that name cannot be read yet");

impl Session {
    /// Every enrolment that a name could stand for, with those that wait for an admin.
    pub fn everyone(&self) -> Vec<DeviceInfo> {
        // A database that cannot be read fails the revocation's next step.
        [self.space.devices(), self.space.waiting().unwrap_or_default()].concat()
    }

    /// The other devices that go, or went, with these if they are revoked with this `since`.
    pub fn revoked_along(&self, lost: &[DeviceInfo], since: Option<u64>) -> Vec<DeviceInfo> {
        let along = lost.iter().flat_map(|device| self.space.revoked_along(device.id, since));
        let mut along: BTreeSet<_> = along.collect();
        lost.iter().for_each(|device| _ = along.remove(&device.id));
        if along.is_empty() {
            return Vec::new();
        }
        self.everyone().into_iter().filter(|device| along.contains(&device.id)).collect()
    }

    /// Whether revoking these with this `since` would leave no admin that could still act.
    #[boxed]
    pub async fn leaves_no_admin(&self, lost: &[DeviceInfo], since: Option<u64>) -> Result<bool> {
        self.are_last_admins(&[lost, &self.revoked_along(lost, since)].concat()).await
    }

    /// Whether a device is cut off, with all that an admin would take along, so that there is nothing to ask for.
    fn is_out(&self, device: &DeviceInfo, since: Option<u64>) -> bool {
        let are_all_out = |since| {
            let mut along = self.space.let_in_since(device.id, since, false).into_iter();
            along.all(|id| self.space.revocation(id).is_some())
        };
        self.space.revocation(device.id).is_some_and(|it| it.stage >= Stage::CutOff)
            && since.is_none_or(are_all_out)
    }

    /// Sorts enrolments into those that this device may revoke or need only follow, and the others
    /// with the reason. One that is being revoked already stands in nobody's way.
    pub fn revocable(
        &self,
        entries: Vec<DeviceInfo>,
        since: Option<u64>,
    ) -> (Vec<DeviceInfo>, Vec<(DeviceInfo, cranny_engine::Error)>) {
        let (mut allowed, mut refused) = (Vec::new(), Vec::new());
        for entry in entries {
            match self.space.check_revocable(entry.id) {
                Err(why) if !self.is_out(&entry, since) => refused.push((entry, why)),
                _ => allowed.push(entry),
            }
        }
        refused.retain(|(entry, _)| !entry.revoked || allowed.is_empty());
        (allowed, refused)
    }

    /// Revokes what the roster now shows of a request's target, apart from what `taken` lists, and
    /// adds it there. Fails if some of the target stays in.
    async fn take_over(&self, request: &Request, taken: &mut Vec<DeviceId>) -> Result<()> {
        let entries = request.target.entries(&self.everyone());
        if entries.iter().any(|entry| entry.id == self.space.device()) {
            self.space.check_revocable(self.space.device())?;
        }
        let (mut allowed, mut refused) = self.revocable(entries, request.since);
        allowed.retain(|entry| !taken.contains(&entry.id));
        refused.retain(|(entry, _)| !taken.contains(&entry.id));
        if !allowed.is_empty() {
            if !request.last_admin && self.leaves_no_admin(&allowed, request.since).await? {
                let why = "that would leave the space with no admin (see --last-admin)";
                return Err(Error::Invalid(why.to_owned()));
            }
            let ids = allowed.iter().map(|entry| entry.id);
            let own = ids.clone().filter(|id| self.space.check_revocable(*id).is_ok());
            self.space.revoke(&Vec::from_iter(own), request.since)?;
            taken.extend(ids);
        }
        for tag in request.target.tags() {
            let mut waiting = self.space.shut_out(tag)?;
            waiting.retain(|id| !taken.contains(id));
            taken.extend(waiting);
        }
        refused.pop().map_or(Ok(()), |(_, why)| Err(why.into()))
    }

    /// Closes other devices' invites to a request's target, and says whether any was still open to it.
    async fn bar(&self, request: &Request) -> Result<bool> {
        let tags = request.target.tags().into_iter().map(Entrant::Device);
        let members = request.target.members(&self.everyone()).into_iter().map(Entrant::Member);
        Ok(self.space.bar_invites(&Vec::from_iter(tags.chain(members)), &|_| true).await?)
    }

    /// Reads all the news that a cut-off needs.
    async fn read_for_cut_off(&self) -> Result<()> {
        // A full catch-up also waits for this device's saves, and so for the new keys.
        match self.space.read_first_if_scarce().await? {
            true => self.note_roster(&self.space.devices()),
            false => self.catch_up().await,
        }
    }

    /// Fails if the user may have meant a device that stays.
    fn check_nobody_is_passed_over(&self, request: &Request) -> Result<()> {
        let (roster, me) = (self.everyone(), self.me().map(|me| me.profile.tag));
        let along = self.revoked_along(&request.target.entries(&roster), request.since);
        let staying = |mut others: Vec<DeviceInfo>| {
            others.retain(|other| Some(other.profile.tag) != me && !along.contains(other));
            let named = Vec::from_iter(others.iter().map(|it| describe(&[it]))).join(" and ");
            (!others.is_empty()).then_some(named)
        };
        let mut namesakes = request.target.passed_over(&request.label, &roster);
        // A device's name means one that its user may revoke, unless another goes by her name too.
        if let Target::Device(_) = request.target {
            let owner = self.me().map(|me| me.profile.member);
            namesakes.retain(|other| {
                owner.as_ref().is_some_and(|it| same_name(it, &other.profile.member))
                    || self.space.check_revocable(other.id).is_ok()
            });
        }
        if let Some(others) = staying(namesakes) {
            return Err(Error::Invalid(format!(
                "that name fits {others} too, which stays in; if you meant it, revoke it by its id"
            )));
        }
        if let Some(others) = staying(request.target.under_other_names(&roster)) {
            return Err(Error::Invalid(format!(
                "a device that goes has the same owner as {others}, which stays in under that other \
                 name; if you meant it, revoke its id with --member"
            )));
        }
        Ok(())
    }
}

impl Device {
    /// Has a space take over the remembered revocations that concern it.
    #[boxed]
    pub async fn hand_over_requests(&self, session: &Session) -> Result<()> {
        session.forget_finished_requests()?;
        let mut requests = self.all_requests()?;
        // A space that was joined again has forgotten what it had taken over.
        let is_known = |id| session.space.revocation(id).is_some();
        requests
            .retain(|it| it.slots.contains(&session.slot) && !it.under_way().is_some_and(is_known));
        for request in requests {
            match self.hand_over(&request, session, |_| {}).await {
                Err(Error::Engine(error)) if error == UNREAD => {}
                Err(error) if !error.is_refusal() => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// Has a space take over one request. `taken` hears of the enrolments as they are recorded. A
    /// refusal may concern only some of them.
    ///
    /// The cut-off begins after a bounded look at the news, and does not wait for all of them.
    pub async fn hand_over(
        &self,
        request: &Request,
        session: &Session,
        mut taken: impl FnMut(&[DeviceId]),
    ) -> Result<()> {
        let Meaning::Known(target) = self.meaning_of(request).await? else {
            return Err(UNREAD.into());
        };
        let request = self.in_full(&Request { target, ..request.clone() }, session.slot)?;
        let mut outcome = Outcome::default();
        let applied = async {
            session.look_around(FRESH).await?;
            let first = session.take_over(&request, &mut outcome.taken).await;
            taken(&outcome.taken);
            // A refusal stands only if the roster is current.
            first.or_else(|error| if error.is_refusal() { Ok(()) } else { Err(error) })?;
            session.read_for_cut_off().await?;
            let mut second = session.take_over(&request, &mut outcome.taken).await;
            if second.is_ok() && session.bar(&request).await? {
                // A sponsor reads the news after an admission, so one of the two sees the other.
                session.read_for_cut_off().await?;
                second = session.take_over(&request, &mut outcome.taken).await;
            }
            taken(&outcome.taken);
            second.and_then(|()| session.check_nobody_is_passed_over(&request))
        };
        let applied = applied.await;
        match &applied {
            Err(error) if !error.is_refusal() => return applied,
            Err(error) => outcome.refusal = Some(format!("in {:?}, {error}", session.root())),
            Ok(()) => {}
        }
        session.note_outcome(&request, outcome)?;
        applied
    }
}
