//! Repeating the [full look](super::full_look) where it is old by the time that `done` is said.
//!
//! A put can land after the move has deleted its name. If `done` has waited for anything since the look, as
//! for a lender or a person, the admin that asked for it looks again. So it does when its user asks again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{DeviceId, epoch::EpochId};
use cranny_revocation::{evidence::Findings, look::Empty};

use crate::{
    Blocker, Result, Space, Stage,
    state::{State, Update},
    tables::{self, Key, Table},
    tasks::{Next, concurrently},
};

/// How often a running admin asks whether a wait has ended with no news, as when an invite expires.
const WAIT_PAUSE: Duration = Duration::from_secs(5);
/// A look is old if its job's other steps go on for this long after it.
pub(super) const LOOK_LASTS: Duration = Duration::from_secs(30);

/// For each device whose `done` has waited since a look, the epochs of that look.
type Waits = BTreeMap<DeviceId, BTreeSet<EpochId>>;

fn key() -> Key {
    Table::Precautions.key("waits since a look")
}

impl Space {
    pub(super) fn waits_since_look(&self, state: &State) -> Result<Waits> {
        let waits = tables::get(&*self.db, &key())?;
        Ok(waits.filter(|_| state.is_acting_admin()).unwrap_or_default())
    }

    /// Those whose `done` lacks nothing else.
    fn waits_that_are_over(&self, state: &State) -> Result<Waits> {
        let mut waits = self.waits_since_look(state)?;
        waits.retain(|id, _| {
            let awaited = self.judge_revocation(state, *id).waiting_for;
            awaited.is_some_and(|it| it.blocker == Blocker::AnotherLook)
        });
        Ok(waits)
    }

    pub(crate) fn owes_another_look(&self) -> Result<bool> {
        Ok(!self.with(|state| self.waits_that_are_over(state))?.is_empty())
    }

    /// Notes a look. Each `done` that rests on it holds now, or needs another,
    /// since it has waited for something else or still does.
    pub(super) fn note_full_look(
        &self,
        state: &mut State,
        update: &mut Update,
        empty: &Empty,
    ) -> Result<()> {
        let (looked, is_old) = (empty.epochs(), self.now() > empty.asked().end + LOOK_LASTS);
        let before: Waits = update.tx.get(&key())?.unwrap_or_default();
        let (mut waits, own) = (before.clone(), state.revoked_by_own_wish());
        for device in own.into_iter().filter(|id| state.is_last_epoch_among(*id, looked)) {
            waits.entry(device).or_default().extend(looked);
        }
        if !waits.is_empty() {
            // The same change may have called those epochs empty.
            state.reconsider(update);
        }
        waits.retain(|device, epochs| {
            let awaited = self.judge_revocation(state, *device).waiting_for;
            is_old
                || !epochs.is_subset(looked)
                || awaited.is_some_and(|it| it.blocker != Blocker::AnotherLook)
        });
        if waits != before {
            update.tx.put(key(), &waits);
            update.standing_changed = true;
        }
        Ok(())
    }

    /// Makes the look that some `done` lacks, once its other waits are over. Returns when to ask again.
    #[boxed]
    pub(super) async fn look_after_waits(&self) -> Result<Next> {
        let over = self.with(|state| self.waits_that_are_over(state))?;
        if !over.is_empty() && self.is_caught_up() {
            self.reach.rare("`done` looked again after a wait");
            self.hear_issuers(&over.keys().copied().collect()).await?;
            let (epochs, leaving) =
                (over.into_values().flatten().collect(), &self.leaving_epochs());
            let empty = self.look_on_answering_stores(&epochs, leaving).await?;
            // A backup from before those epochs has none of their names, and the lost devices have its keys too.
            self.sweep_after_earlier_jobs(&[], leaving).await?;
            let empty = empty.into_repeat(self.now());
            self.update(|state, update| self.note_full_look(state, update, &empty))?;
        }
        let is_idle = self.with(|state| self.waits_since_look(state))?.is_empty();
        Ok(if is_idle { Next::Idle } else { Next::After(WAIT_PAUSE) })
    }

    /// Has an admin ask again for every name that these devices could know, if their revocations are done,
    /// and sweep whatever shows. A store that is out takes back no `done`. One that answers and then fails a
    /// request is an error, since it may have served other names.
    #[boxed]
    pub async fn look_again_if_done(&self, devices: &[DeviceId]) -> Result<()> {
        let epochs = &self.with(|state| {
            let is_done = |id: &&DeviceId| self.judge_revocation(state, **id).stage == Stage::Done;
            let held = devices
                .iter()
                .filter(is_done)
                .flat_map(|id| state.authority.roster().epochs_held_by(*id));
            // With no closing, an epoch's logs may hold unread writes.
            let is_due =
                |it: &EpochId| state.is_acting_admin() && state.standing.closed.contains(it);
            &held.filter(is_due).collect::<BTreeSet<_>>() & &state.standing.emptied
        });
        let (stores, leaving) = (self.stores_of(epochs.iter().copied()), &self.leaving_epochs());
        let looks = stores.iter().map(|store| async move {
            let Some(_needed) = self.need_if_it_answers(*store).await else { return Ok(()) };
            self.look_at_every_name(epochs, &[*store], leaving).await.map(drop)
        });
        concurrently(stores.len().max(1), looks).await.into_iter().collect()
    }
}
