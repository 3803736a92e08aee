//! Telling each admin how far this device has saved.
//!
//! The erased end of a log looks like a log that has not grown. A tally lies under a name that only its
//! writer and one admin know, so it shows what a closing lacks. No save waits for it.

use std::{collections::BTreeMap, time::Duration};

use cranny_format::{
    DeviceId,
    enrolment::Role,
    epoch::EpochId,
    manifest::{Fact, Manifest},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Log;
use crate::{
    Result, Space, Traffic, Urgency,
    reach::{Cover, Need},
    state::{State, Update, facts::raise},
    tables::{self, Key, Table},
    tasks::try_concurrently,
};

/// The pause between a device's tallies, for each device and admin. However large the space, they then
/// take at most 100 puts a second. The more devices it has, the sooner one reads a save.
const PAUSE_PER_PAIR: Duration = Duration::from_millis(10);
/// The least pause, and the least with relays, after a failure or while requests are scarce.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];
const TALLIES_AT_ONCE: usize = 256;

/// For each epoch, the sequence of a device's last manifest there that saved a change.
type Tally = BTreeMap<EpochId, u64>;

/// This device's tally, and whether the admins have yet to get it.
#[derive(Default, Serialize, Deserialize)]
struct Row {
    tally: Tally,
    is_owed: bool,
}

fn key() -> Key {
    Table::Saved.key("tally")
}

/// What one run keeps about its tallies.
#[derive(Default)]
pub(super) struct Tallying {
    /// Whether a task is looking after them.
    is_tended: Mutex<bool>,
    /// An earlier tally must not land over a later one.
    putting: tokio::sync::Mutex<()>,
}

impl State {
    /// Counts a manifest that has just been saved, and says whether that changes the tally.
    pub(super) fn tally(&self, update: &mut Update, saved: &Manifest) -> Result<bool> {
        let saves = saved.facts.iter().any(|fact| matches!(fact, Fact::Version(_)));
        if !saves && saved.carried.is_empty() || self.acting_admins().all(|id| id == self.me) {
            return Ok(false);
        }
        let Row { mut tally, .. } = update.tx.get(&key())?.unwrap_or_default();
        tally.retain(|epoch, _| !self.standing.emptied.contains(epoch));
        tally.retain(|_, sequence| *sequence > self.chains.get(self.me).archived);
        tally.insert(saved.epoch, saved.sequence);
        update.tx.put(key(), &Row { tally, is_owed: true });
        Ok(true)
    }
}

impl Space {
    /// Puts the tally in the background, for as long as one is owed.
    pub(crate) fn tend_tally(&self) {
        let is_owed = |space: &Space| space.owed_tally().is_ok_and(|tally| tally.is_some());
        if !is_owed(self) || std::mem::replace(&mut self.writer.tallying.is_tended.lock(), true) {
            return;
        }
        let space = self.clone();
        self.reach.spawn(Urgency::Upkeep.over(async move {
            loop {
                if space.reach.are_homes_short() {
                    space.clock().sleep(PAUSES[1]).await;
                }
                let has_failed = space.put_tally().await.is_err();
                let pause = space.with(|state| {
                    let pairs = state.roster.devices.len() * state.acting_admins().count();
                    let least = if has_failed || state.is_large() { PAUSES[1] } else { PAUSES[0] };
                    least.max(PAUSE_PER_PAIR * pairs as u32)
                });
                space.clock().sleep(pause).await;
                let mut is_tended = space.writer.tallying.is_tended.lock();
                *is_tended = is_owed(&space);
                if !*is_tended {
                    return;
                }
            }
        }));
    }

    /// Returns once each admin has this device's tally. That usually takes no request.
    #[boxed]
    pub(crate) async fn put_tally(&self) -> Result<()> {
        let _alone = self.writer.tallying.putting.lock().await;
        let (Some(tally), top) = (&self.owed_tally()?, &self.top()) else { return Ok(()) };
        let admins = self.with(|state| {
            let others = state.acting_admins().filter(|id| *id != self.me);
            Vec::from_iter(others.filter_map(|id| state.identity(id)))
        });
        let puts = admins.iter().map(|admin| async move {
            let place = self.reach.pair(&self.keys, admin).tally(self.me, admin.id());
            let sealed = place.seal(tally, &mut self.rng());
            self.reach.put_quorum(&Cover::READ_LEASE, &top.stratum.homes, place.name, sealed).await
        });
        try_concurrently(TALLIES_AT_ONCE, puts).await?;
        // A save may come meanwhile, under this lock. If a crash takes this back, it is only put again.
        self.with(|_| match self.owed_tally()? {
            Some(owed) if owed == *tally => {
                let row = cranny_format::encode(&Row { tally: owed, is_owed: false });
                Ok(self.db.write([(key().0, Some(row))].into(), false)?)
            }
            _ => Ok(()),
        })
    }

    fn owed_tally(&self) -> Result<Option<Tally>> {
        let row: Option<Row> = tables::get(&*self.db, &key())?;
        Ok(row.filter(|row| row.is_owed).map(|row| row.tally))
    }

    /// The writers that have saved more in these closed epochs than this admin has read, each with the
    /// sequence that it had reached.
    #[boxed]
    pub(crate) async fn erased_saves(&self, epochs: &[EpochId]) -> Result<Vec<(DeviceId, u64)>> {
        let mut saved = BTreeMap::new();
        for ((_, writer), sequence) in self.tallies_of(epochs).await? {
            raise(&mut saved, &[(writer, sequence)].into());
        }
        self.with(|state| saved.retain(|id, it| *it > state.chains.get(*id).head.sequence));
        Ok(Vec::from_iter(saved))
    }

    /// How far each writer has told this admin that it saved in these epochs.
    #[boxed]
    pub(super) async fn tallies_of(&self, epochs: &[EpochId]) -> Result<Vec<(Log, u64)>> {
        if epochs.is_empty() {
            return Ok(Vec::new());
        }
        let (writers, top) = self.with(|state| {
            let writers =
                state.active().filter(|id| *id != self.me && state.ever_was(*id, Role::Writer));
            (
                Vec::from_iter(writers.filter_map(|id| state.identity(id))),
                state.standing.top.clone(),
            )
        });
        let homes = &top.stratum.homes;
        let looks = writers.iter().map(|writer| async move {
            let place = self.reach.pair(&self.keys, writer).tally(writer.id(), self.me);
            let open = |bytes| place.open::<Tally>(bytes).ok();
            let found = self.reach.find(homes, place.name, Need::Quorum, Traffic::Control, open);
            let counts = found.await?.values.into_iter().flatten();
            let counts = counts.filter(|(epoch, _)| epochs.contains(epoch));
            Ok(Vec::from_iter(counts.map(|(epoch, sequence)| ((epoch, writer.id()), sequence))))
        });
        Ok(try_concurrently(TALLIES_AT_ONCE, looks).await?.concat())
    }
}
