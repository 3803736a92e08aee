//! What a user asks of the space's membership, recorded before anything is done.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{DeviceId, enrolment::Role, epoch::Stratum, manifest::Fact};

use crate::{
    Error, Result, Space,
    logs::Draft,
    promise::PROMISE,
    reach::Need,
    state::{State, Update, local::Intent, roster::accumulate},
    tasks::Next,
};

impl Space {
    /// Records durably that these devices are to be revoked. [`Self::run`] or [`Self::tend`]
    /// carries it out, and [`Self::revocation`] says how far it is. Repeating it is harmless.
    ///
    /// Devices that they enrolled at or after `since`, in seconds from 1970, go with them.
    /// Any later time than the present means now, and `None` that the user has not said.
    pub fn revoke(&self, devices: &[DeviceId], since: Option<u64>) -> Result<()> {
        self.ask_to_revoke(devices, since, |state, update, device| {
            state.overrule_cards(update, device, since);
        })
    }

    /// [`Self::revoke`], whoever asks. `also` runs for each device, in the same change of state.
    pub(super) fn ask_to_revoke(
        &self,
        devices: &[DeviceId],
        since: Option<u64>,
        also: impl Fn(&mut State, &mut Update, DeviceId),
    ) -> Result<()> {
        let since = since.map(|it| self.reckon(it));
        self.update(|state, update| {
            devices.iter().try_for_each(|device| state.check_revocable(*device))?;
            let asked_at = update.wall;
            for device in devices {
                also(state, update, *device);
                // The request may wait for days, and "now" must not move on meanwhile.
                let enrolled = state.children(*device).map(|(_, child)| child.seen_at);
                let now = enrolled.fold(asked_at, u64::max).saturating_add(1);
                let since = since.map(|it| it.min(now));
                let decides = since.is_some() && state.must_decide(*device);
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

    /// Fails as [`Self::revoke`] would, and records nothing.
    pub fn check_revocable(&self, device: DeviceId) -> Result<()> {
        self.with(|state| state.check_revocable(device))
    }

    /// Puts this device's new revocations in its log, where any admin can take them up, and
    /// acknowledges its own demotion there.
    #[boxed]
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
            if !self.with(State::marks_to_state).is_empty() {
                self.save_marks().await?;
            }
            self.tell_of_deleted_grants().await?;
            if self.is_caught_up()
                && self.with(|it| it.owes_word_as_reader() || it.owes_first_word())
            {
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
            let (revocations, takes_more) = state.request_for(&intents);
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
            let is_news =
                all != settled || takes_more || revocations.keys().any(|id| state.must_decide(*id));
            let facts = || [vec![Fact::Revoke(revocations)], state.weighing(&intents)].concat();
            Ok(Draft::from(if is_news { facts() } else { Vec::new() }))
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
        if self.roster.owner(device).is_none() {
            Err(Error::Invalid(format!("this space has no device {device}")))
        } else if device == self.me {
            Err(Error::Forbidden("a device cannot revoke itself; use another device"))
        } else if !self.roster.may_revoke(self.me, device, &self.standing.top.stratum) {
            Err(Error::Forbidden("only an admin can revoke another person's device"))
        } else {
            Ok(())
        }
    }
}
