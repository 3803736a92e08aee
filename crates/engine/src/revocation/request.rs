//! What a user asks of the space's membership, recorded before anything is done.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DeviceId,
    enrolment::Role,
    epoch::{Revocations, Stratum},
    manifest::Fact,
};

use crate::{
    Error, Result, Space,
    logs::Draft,
    reach::Need,
    state::{
        State, Update,
        local::Intent,
        roster::{Device, accumulate},
    },
    status::PROMISE,
    upkeep::Next,
};

/// An enrolment this young may be a thief's, so the user is asked about it.
const RECENT_SECONDS: u64 = 14 * 24 * 3600;

impl Space {
    /// Records durably that these devices are to be revoked. [`Self::run`] or [`Self::tend`]
    /// carries it out, and [`Self::revocation`] says how far it is. Repeating it is harmless.
    ///
    /// Devices that they enrolled at or after `since`, in seconds from 1970, go with them.
    /// Any later time than the present means now, and `None` that the user has not said.
    pub fn revoke(&self, devices: &[DeviceId], since: Option<u64>) -> Result<()> {
        self.update(|state, update| {
            devices.iter().try_for_each(|device| state.check_revocable(*device))?;
            let asked_at = update.wall;
            for device in devices {
                // The request may wait for days, and "now" must not move on meanwhile.
                let enrolled = state.children(*device).map(|(_, child)| child.seen_at);
                let now = enrolled.fold(asked_at, u64::max).saturating_add(1);
                let (since, decides) = (since.map(|it| it.min(now)), state.must_decide(*device));
                state.edit_local(update, |local| {
                    let new = Intent { since, asked_at, stated: false };
                    let intent = local.intents.entry(*device).or_insert(new);
                    intent.stated &= !decides;
                    if since.is_some_and(|since| intent.since.is_none_or(|old| since < old)) {
                        (intent.since, intent.stated) = (since, false);
                    }
                });
            }
            Ok(())
        })
    }

    /// The other devices that go, or went, with `lost` if it is revoked with this `since`.
    pub fn revoked_along(&self, lost: DeviceId, since: Option<u64>) -> BTreeSet<DeviceId> {
        self.with(|state| {
            let asked = state.local.intents.get(&lost).and_then(|intent| intent.since);
            let since = since.into_iter().chain(asked).min();
            let spared = state.spared(lost, &Intent { since, asked_at: 0, stated: false });
            let goes = |id: &DeviceId| {
                let is_unspared = |pair: &[_]| pair[1] == lost && !spared.contains(&pair[0]);
                state.forebears(*id).windows(2).any(is_unspared)
                    && state.check_revocable(*id).is_ok()
            };
            let new = state.active().filter(goes);
            let last_epoch = |id| state.authority.roster().epochs_held_by(id).max();
            let went_before = |id| last_epoch(id).is_some_and(|it| Some(it) < last_epoch(lost));
            let along = state.revoked_with(lost).into_iter().filter(|id| !went_before(*id));
            new.chain(along).filter(|id| *id != lost).collect()
        })
    }

    /// Fails as [`Self::revoke`] would, and records nothing.
    pub fn check_revocable(&self, device: DeviceId) -> Result<()> {
        self.with(|state| state.check_revocable(device))
    }

    /// Puts this device's new revocations in its log, where any admin can take them up, and
    /// acknowledges its own demotion there.
    pub(crate) async fn state_revocations(&self) -> Result<Next> {
        let stated = self.try_to_state_revocations().await;
        if let Err(error) = &stated {
            // An outage that ended before the cut-off began says nothing of the stores' room.
            let is_outage = matches!(error, Error::Unavailable { .. }) && !error.is_full();
            self.update(|state, update| {
                let mut untold = state.untold();
                untold.retain(|lost| !is_outage || state.cut_reaches(*lost, |cut| cut.quorum));
                state.note_refused_statement(update, &untold);
                Ok(())
            })?;
        }
        stated
    }

    async fn try_to_state_revocations(&self) -> Result<Next> {
        let unstated = |state: &State| -> Vec<_> {
            state
                .local
                .intents
                .iter()
                .filter(|(_, intent)| !intent.stated)
                .map(|(id, intent)| (*id, *intent))
                .collect()
        };
        let intents = self.with(unstated);
        if intents.is_empty() {
            if !self.with(State::untold).is_empty() {
                self.flush().await?;
                self.reach.announce_change();
            }
            if self.is_caught_up() && self.with(State::owes_word_as_reader) {
                self.publish_view().await?;
            }
            return Ok(Next::Idle);
        }
        // Whatever the targets enrolled that this device has not seen goes with them.
        self.settle().await?;
        self.catch_up_once().await?;
        self.scan(
            self.with(|state| state.logs_of(intents.iter().map(|(id, _)| *id))),
            Need::Quorum,
        )
        .await?;
        let draft = |state: &State| {
            let revocations: Revocations =
                intents.iter().map(|(id, intent)| (*id, state.spared(*id, intent))).collect();
            // Another device's request is void once that device is revoked, so it is no substitute.
            let (top, is_admin) = (&state.standing.top, state.role(self.me) == Role::Admin);
            let mut settled = state.standing.revocations.clone();
            settled.retain(|id, _| top.stratum.excluded.contains(id));
            let is_in_chain = |(id, spared): (&DeviceId, &mut BTreeSet<DeviceId>)| {
                let terms =
                    state.authority.roster().devices().get(id).and_then(|it| it.revoked.as_ref());
                terms.inspect(|it| spared.clone_from(&it.spared));
            };
            settled.iter_mut().for_each(is_in_chain);
            for asked in state.roster.asked(&state.epochs, &top.stratum) {
                if asked.author == self.me && asked.as_admin == is_admin {
                    accumulate(&mut settled, asked.revocations);
                }
            }
            let mut all = settled.clone();
            accumulate(&mut all, &revocations);
            let is_news = all != settled || revocations.keys().any(|id| state.must_decide(*id));
            Ok(Draft::from(Vec::from_iter(is_news.then_some(Fact::Revoke(revocations)))))
        };
        let going = intents.iter().flat_map(|(id, _)| self.revoked_along(*id, None));
        let mut going = BTreeSet::from_iter(going.chain(intents.iter().map(|(id, _)| *id)));
        self.with(|state| going.retain(|id| !state.standing.revoked.contains(id)));
        let mark = |state: &mut State, update: &mut Update| {
            state.note_statement(update, &going);
            state.edit_local(update, |local| {
                for (device, stated) in &intents {
                    local
                        .intents
                        .entry(*device)
                        .and_modify(|intent| intent.stated |= intent == stated);
                }
            });
            Ok(())
        };
        self.publish_with(draft, mark).await?;
        self.reach.announce_change();
        Ok(Next::Again)
    }
}

impl State {
    /// Whether a revocation waits for this device's log, in which the relays may have left much
    /// unread. Until it is stated, no other admin can take it up.
    pub(crate) fn holds_up_request(&self, device: DeviceId, now: Duration) -> bool {
        self.is_large()
            && self.local.intents.get(&device).is_some_and(|intent| !intent.stated)
            && self.chains.heard.get(&device).is_some_and(|at| now < *at + PROMISE)
    }

    /// Has a device that was no admin in `before`, and is one now, state its open requests again. A
    /// request reaches only as far as the role that it was stated in.
    pub(crate) fn renew_requests(&mut self, update: &mut Update, before: &Stratum) {
        if self.role(self.me) == Role::Admin
            && self.roster.role(self.me, before) != Some(Role::Admin)
        {
            let revoked = self.standing.revoked.clone();
            self.edit_local(update, |local| {
                local.intents.iter_mut().for_each(|(id, it)| it.stated &= revoked.contains(id));
            });
        }
    }

    fn check_revocable(&self, device: DeviceId) -> Result<()> {
        if !self.roster.devices.contains_key(&device) {
            Err(Error::Invalid(format!("this space has no device {device}")))
        } else if device == self.me {
            Err(Error::Forbidden("a device cannot revoke itself; use another device"))
        } else if !self.roster.may_revoke(self.me, device, &self.standing.top.stratum) {
            Err(Error::Forbidden("only an admin can revoke another person's device"))
        } else {
            Ok(())
        }
    }

    /// The devices that `lost` enrolled and that stay in.
    pub(super) fn spared(&self, lost: DeviceId, intent: &Intent) -> BTreeSet<DeviceId> {
        let forebears = self.forebears(self.me);
        let stays = |(id, device): &(DeviceId, &Device)| {
            intent.since.is_none_or(|since| device.seen_at < since) || forebears.contains(id)
        };
        // A device that has seen only the reset which took a root in takes its signer for the sponsor.
        let is_taken_in = |(id, device): &(&DeviceId, &Device)| {
            let admitted = self.authority.roster().devices().get(id);
            device.sponsor.is_none() && admitted.is_some_and(|it| it.signer == lost)
        };
        let roots = self.roster.devices.iter().filter(is_taken_in).map(|(id, _)| *id);
        self.children(lost).filter(stays).map(|(id, _)| id).chain(roots).collect()
    }

    /// Other people's devices that `lost` enrolled after it went missing, by its owner's word. Only
    /// an admin can say whether they stay.
    pub fn strangers(&self, lost: DeviceId) -> Vec<DeviceId> {
        let met = self.standing.descendants.get(&lost).into_iter().flat_map(|it| &it.strangers);
        met.filter(|id| !self.standing.revoked.contains(id)).copied().collect()
    }

    fn must_decide(&self, lost: DeviceId) -> bool {
        self.role(self.me) == Role::Admin && !self.strangers(lost).is_empty()
    }

    /// The devices that `lost` enrolled lately, and that the user has said nothing about.
    pub fn undecided(&self, lost: DeviceId) -> Vec<DeviceId> {
        if self.must_decide(lost) && !self.local.intents.contains_key(&lost) {
            return self.strangers(lost);
        }
        let Some(intent) = self.local.intents.get(&lost).filter(|intent| intent.since.is_none())
        else {
            return Vec::new();
        };
        let forebears = self.forebears(self.me);
        let recent = self
            .children(lost)
            .filter(|(_, device)| device.seen_at + RECENT_SECONDS >= intent.asked_at);
        recent
            .map(|(id, _)| id)
            .filter(|id| !self.standing.revoked.contains(id) && !forebears.contains(id))
            .collect()
    }

    /// A device, its sponsor, that one's sponsor, and so on.
    pub fn forebears(&self, device: DeviceId) -> Vec<DeviceId> {
        let sponsor = |id: &DeviceId| self.roster.devices.get(id)?.sponsor;
        std::iter::successors(Some(device), sponsor).take(self.roster.devices.len()).collect()
    }

    /// `lost`, and the devices that its revocation puts out, whether or not they are named as well.
    pub fn revoked_with(&self, lost: DeviceId) -> Vec<DeviceId> {
        let standing = &self.standing;
        let is_unspared = |pair: &[DeviceId]| {
            pair[1] == lost
                && standing.revocations.get(&lost).is_some_and(|it| !it.contains(&pair[0]))
        };
        let is_implied = |id: &DeviceId| {
            !standing.revocations.contains_key(id)
                || self.forebears(*id).windows(2).any(is_unspared)
                || standing.descendants.get(&lost).is_some_and(|it| it.named.contains(id))
        };
        let implied = standing.revoked.iter().copied().filter(|id| *id != lost && is_implied(id));
        [lost].into_iter().chain(implied.filter(|id| self.forebears(*id).contains(&lost))).collect()
    }
}
