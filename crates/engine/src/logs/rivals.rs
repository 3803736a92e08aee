//! Rivals: telling devices of an open epoch that they were not granted.
//!
//! A device that joined while a rotation ran has no grant of it, and a cloned admin overwrites its
//! twin's grants. An admin normally mends that with another rotation. But it may be offline or
//! lost, or be the very device that was missed. So a device that sees the gap stay open hands the
//! keys over itself.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cranny_format::{
    DeviceId,
    envelope::{bundle, unbundle, unwrap, wrap},
    epoch::{Epoch, EpochId, Rival, Stratum},
    keys::Identity,
    limits::BUNDLE_PARTS_MAX,
};

use super::grants::open_commit;
use crate::{
    Error, Result, Space, Traffic,
    reach::Need,
    state::{State, roster::Papers},
    tables::{self, Table},
    tasks::{concurrently, try_concurrently},
    upkeep::{
        Next,
        litter::{Litter, When},
    },
};

/// How long, beyond S, an admin gets to close the gap with a rotation.
const ROTATION_PATIENCE: Duration = Duration::from_secs(4);

/// How often devices are told again. Another device's note, or a thief, may replace this one's.
const REPEAT_PAUSE: Duration = Duration::from_secs(60);

/// Finding the gaps takes a pass over the roster, so it is not done at every change.
const LOOK_PAUSE: Duration = Duration::from_secs(1);

/// Few epochs are open at a time, and each note is small.
const NOTES_AT_ONCE: usize = 8;

/// Devices, each with the epochs to tell it of, lowest first.
type Untold = Vec<(DeviceId, Vec<Arc<Epoch>>)>;

/// For each epoch, the active devices that do not hold it. Finding them takes a pass over the roster.
type Missed = BTreeMap<EpochId, Vec<DeviceId>>;

impl State {
    /// The active devices that do not hold `epoch`.
    fn missed_by(&self, epoch: &Epoch) -> Vec<DeviceId> {
        // Both are in order, so no recipient need be looked up.
        let mut recipients = epoch.recipients.iter().peekable();
        let others = self.roster.devices.keys().filter(|device| {
            while recipients.next_if(|recipient| recipient < device).is_some() {}
            recipients.peek() != Some(device)
        });
        others
            .copied()
            .filter(|id| !self.standing.revoked.contains(id) && !self.holds(*id, epoch))
            .collect()
    }

    /// The devices that may be in `epoch` and not know of some other open one.
    fn untold(&self, epoch: &Epoch) -> Untold {
        self.untold_given(epoch, &mut Missed::new())
    }

    /// [`Self::untold`] for each open epoch.
    fn all_untold(&self) -> Vec<(Arc<Epoch>, Untold)> {
        let mut missed = Missed::new();
        self.open_records().map(|it| (it.clone(), self.untold_given(it, &mut missed))).collect()
    }

    fn untold_given(&self, epoch: &Epoch, missed: &mut Missed) -> Untold {
        let known: BTreeSet<_> = epoch.strata().map(|stratum| stratum.id).collect();
        let is_admin = |device: &DeviceId| epoch.admins.iter().any(|admin| admin.id() == *device);
        let is_tip = self.standing.tips.iter().any(|tip| tip.id() == epoch.id());
        let mut untold = BTreeMap::<_, Vec<_>>::new();
        for other in self.open_records().filter(|other| !known.contains(&other.id())) {
            let missed = missed.entry(other.id()).or_insert_with(|| self.missed_by(other));
            let mut lacking = BTreeSet::from_iter(missed.iter().copied());
            // A clone may have overwritten the grant that an admin seems to hold.
            lacking.extend(epoch.admins.iter().map(Identity::id).filter(|admin| {
                is_tip
                    && self.roster.devices.contains_key(admin)
                    && !self.standing.revoked.contains(admin)
            }));
            lacking.retain(|device| *device != self.me && self.is_last_in(*device, epoch));
            if lacking.is_empty() || self.standing.silenced.contains(&other.issuer) {
                continue;
            }
            // Where admins contest each other, the epoch's own revocations may not count yet.
            let shut_out = &self.roster.revoked_by(&other.revocations) | &other.stratum.excluded;
            for device in lacking.into_iter().filter(|device| !shut_out.contains(device)) {
                untold.entry((!is_admin(&device), device)).or_default().push(other.clone());
            }
        }
        // Admins come first, and can reach those for whom there is no room.
        untold
            .into_iter()
            .take(BUNDLE_PARTS_MAX)
            .map(|((_, device), epochs)| (device, epochs))
            .collect()
    }

    /// The open epochs that this device issued and `epoch` does not know, for each of its admins.
    /// That includes this device, whose copy may have overwritten every grant of them.
    fn bequest(&self, epoch: &Epoch) -> Untold {
        let is_unknown = |other: &Epoch| epoch.strata().all(|stratum| stratum.id != other.id());
        let own = Vec::from_iter(self.open_records().filter(|it| it.issuer == self.me));
        let heirs = epoch.admins.iter().map(Identity::id).take(BUNDLE_PARTS_MAX);
        let heirs = heirs.filter(|admin| !self.standing.revoked.contains(admin));
        let due = |admin| {
            let granted = own.iter().filter(|it| is_unknown(it) && self.holds(admin, it));
            (admin, Vec::from_iter(granted.copied().cloned()))
        };
        heirs.map(due).filter(|(_, epochs)| !epochs.is_empty()).collect()
    }

    /// Whether a device holds `epoch`, and none that follows it.
    fn is_last_in(&self, device: DeviceId, epoch: &Epoch) -> bool {
        let follows = |later: &&Arc<Epoch>| later.ancestors.iter().any(|it| it.id == epoch.id());
        self.holds(device, epoch)
            && !self.open_records().filter(follows).any(|later| self.holds(device, later))
    }
}

impl Space {
    /// Tells the devices in each open epoch of the others that they lack.
    pub(crate) async fn tell_of_rivals(&self) -> Result<Next> {
        if self.with(|state| state.standing.open.len() == 1) || !self.is_caught_up() {
            return Ok(Next::Idle);
        }
        self.clock().sleep(LOOK_PAUSE).await;
        let mut next = Next::Idle;
        for (epoch, untold) in self.with(State::all_untold) {
            let Some(newest) = untold.iter().flat_map(|(_, all)| all).map(|it| it.id()).max()
            else {
                continue;
            };
            next = Next::Again;
            let pair: (EpochId, EpochId) = (epoch.id(), newest);
            let turn =
                self.now() + self.staleness() + ROTATION_PATIENCE + self.turn_in_crowd(newest);
            if self.now() >= *self.lookout.rivals_due.lock().entry(pair).or_insert(turn) {
                self.put_rivals(&epoch, State::untold).await?;
                self.lookout.rivals_due.lock().insert(pair, self.now() + REPEAT_PAUSE);
            }
        }
        Ok(next)
    }

    /// Stops this device, which has a clone. Others may have saved in an epoch that it issued, and
    /// it will not be there to merge that with its twin's, so it first tells the admins.
    pub(super) async fn stop_as_clone(&self) -> Error {
        let mut epochs = self.with(|state| Vec::from_iter(state.open_records().cloned()));
        epochs.retain(|epoch| self.with(|state| !state.bequest(epoch).is_empty()));
        let puts = epochs.iter().map(|epoch| self.put_rivals(epoch, State::bequest));
        // A store that is out must not keep a clone running.
        drop(concurrently(NOTES_AT_ONCE, puts).await);
        self.reach.stop(Error::Cloned)
    }

    /// No lease on its own epoch covers this put, so the note holds nothing that the epoch's key opens.
    async fn put_rivals(&self, epoch: &Epoch, untold: fn(&State, &Epoch) -> Untold) -> Result<()> {
        let (place, stratum, mut rng) = (epoch.stratum.key.rivals(), &epoch.stratum, self.rng());
        let mut notes = Vec::new();
        for (device, epochs) in self.with(|state| untold(state, epoch)) {
            let Some(papers) = tables::get::<Papers>(&*self.db, &Table::Enrolment.key(device))?
            else {
                continue;
            };
            let rivals: Vec<_> = epochs.iter().map(|epoch| Rival::of(epoch)).collect();
            let wrapped = wrap(&papers.enrolment.wrap_key, place.name, &rivals, &mut rng);
            notes.extend(wrapped.ok().map(|bytes| (device, bytes)));
        }
        // Nothing may be put in an epoch that is being cleared, nor for a device revoked meanwhile.
        let lease = self.recheck_epoch().await?;
        self.look_for_closings().await?;
        let still: BTreeSet<_> =
            self.with(|state| untold(state, epoch).into_iter().map(|(id, _)| id).collect());
        notes.retain(|(device, _)| still.contains(device));
        if notes.is_empty() || !self.with(|state| state.is_unclosed(epoch.id())) {
            return Ok(());
        }
        self.reach.rare("a device told others of an epoch that they lacked");
        self.update(|_, update| {
            for name in [place.name, stratum.key.bell().name] {
                let (stores, when) = (stratum.homes.clone(), When::Emptied(stratum.id));
                Litter { name, stores, when }.record(update);
            }
            Ok(())
        })?;
        let note = bundle(&Vec::from_iter(notes.into_iter().map(|(_, wrapped)| wrapped)));
        self.reach.put_quorum(&self.cover(&lease), &stratum.homes, place.name, note).await?;
        self.put_ring(stratum).await
    }

    /// Adopts the epochs that this device has been told of, and returns whether any is new.
    pub(super) async fn read_rivals(&self) -> Result<bool> {
        let names_me = |tip: &&Arc<Epoch>| tip.admins.iter().any(|admin| admin.id() == self.me);
        let own_tip = self.with(|state| state.standing.trusted.iter().rfind(names_me).cloned());
        // Others look only when the bell says to, since in a large space they are many.
        let is_rung = |top: &Arc<Epoch>| self.news.is_superseded(top.id());
        match own_tip.or_else(|| Some(self.top()).filter(is_rung)) {
            Some(top) => self.read_note(&top.stratum).await,
            None => Ok(false),
        }
    }

    /// Reads the notes of the open epochs that `epoch` follows, before they are closed.
    pub(crate) async fn read_rivals_below(&self, epoch: EpochId) -> Result<()> {
        let below = self.with(|state| &state.epochs.ancestors(epoch) & &state.standing.open);
        let reads =
            below.into_iter().map(|id| async move { self.read_note(&self.stratum(id)).await });
        try_concurrently(NOTES_AT_ONCE, reads).await.map(drop)
    }

    /// Adopts what one epoch's note has for this device, and returns whether any is new.
    async fn read_note(&self, stratum: &Stratum) -> Result<bool> {
        let (name, homes) = (stratum.key.rivals().name, &stratum.homes);
        let open = |bytes: Bytes| unbundle(&bytes).ok();
        let found = self.reach.find(homes, name, Need::Quorum, Traffic::Control, open).await?;
        let notes = found.values.iter().flatten();
        let notes = notes.filter_map(|note| unwrap::<Vec<Rival>>(&self.keys, name, note).ok());
        let mut adopted = false;
        for rival in Vec::from_iter(notes.flatten()) {
            adopted |= self.adopt_rival(rival).await?;
        }
        Ok(adopted)
    }

    /// Any member can write a note, so an epoch counts only if its issuer's grants are looked for.
    async fn adopt_rival(&self, rival: Rival) -> Result<bool> {
        if self.with(|state| state.epochs.strata.values().any(|it| it.key == rival.key)) {
            return Ok(false);
        }
        let issuers = BTreeSet::from_iter(self.with(State::leads).into_iter().map(|it| it.issuer));
        let place = rival.key.commit();
        let open = |bytes| {
            let signed = place.open(bytes).ok()?;
            let epoch = issuers.iter().find_map(|by| open_commit(&signed, self.space, by))?;
            (epoch.stratum.key == rival.key).then_some(epoch)
        };
        let homes = self.reach.existing(&rival.homes);
        let mut found =
            self.reach.find(&homes, place.name, Need::Quorum, Traffic::Control, open).await?;
        let Some(epoch) = found.values.pop() else { return Ok(false) };
        self.reach.rare("a device was told of an epoch that it lacked");
        self.update(|state, update| state.adopt(update, epoch)).map(|()| true)
    }
}
