//! Telling each admin, and the recovery kit, how far this device has saved.
//!
//! The erased end of a log looks like a log that has not grown. A tally lies under a name that only its
//! writer and one admin know, so it shows what a closing lacks. No save waits for it, but a `sync` does.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    DeviceId,
    enrolment::Role,
    epoch::EpochId,
    keys::Identity,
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

/// Its row holds the admins that the last tally was put for.
fn readers_key() -> Key {
    Table::Precautions.key("tallied")
}

fn told_kit_key() -> Key {
    Table::Precautions.key("told kit")
}

fn kits_key() -> Key {
    Table::Precautions.key("kit's tallies")
}

/// What one run keeps about its tallies.
#[derive(Default)]
pub(super) struct Tallying {
    /// Whether a task is looking after them.
    is_tended: Mutex<bool>,
    /// An earlier tally must not land over a later one.
    putting: tokio::sync::Mutex<()>,
    putting_kits: tokio::sync::Mutex<()>,
}

impl State {
    /// Counts a manifest that has just been saved, and says whether that changes the tally.
    pub(super) fn tally(&self, update: &mut Update, saved: &Manifest) -> Result<bool> {
        let saves = saved.facts.iter().any(|fact| matches!(fact, Fact::Version(_)));
        if !saves && saved.carried.is_empty() || self.active().all(|id| id == self.me) {
            return Ok(false);
        }
        let row: Row = update.tx.get(&key())?.unwrap_or_default();
        let mut tally = self.unarchived(row.tally);
        tally.insert(saved.epoch, saved.sequence);
        update.tx.put(key(), &Row { tally, is_owed: true });
        Ok(true)
    }

    fn unarchived(&self, mut tally: Tally) -> Tally {
        tally.retain(|epoch, _| !self.standing.emptied.contains(epoch));
        tally.retain(|_, sequence| *sequence > self.chains.get(self.me).archived);
        tally
    }

    /// The other admins that a tally can be put for.
    fn tally_readers(&self) -> BTreeSet<Identity> {
        let others = self.acting_admins().filter(|id| *id != self.me);
        others.filter_map(|id| self.identity(id)).collect()
    }
}

impl Space {
    /// Puts the tally in the background, for as long as one is owed.
    pub(crate) fn tend_tally(&self) {
        let is_owed = |space: &Space| {
            let (admins, kit) =
                space.with(|it| (space.owed_tally(it), space.tally_owed_to_kit(it)));
            matches!(admins, Ok(Some(_)))
                || matches!(kit, Ok(Some(_))) && space.reach.are_homes_at_ease()
        };
        if !is_owed(self) || std::mem::replace(&mut self.writer.tallying.is_tended.lock(), true) {
            return;
        }
        let space = self.clone();
        self.reach.spawn(Urgency::Upkeep.over(async move {
            loop {
                if space.reach.are_homes_short() {
                    space.clock().sleep(PAUSES[1]).await;
                }
                let has_failed = space.put_admins_tally().await.is_err();
                let pause = space.with(|state| {
                    let pairs = state.roster.devices.len() * (state.acting_admins().count() + 1);
                    let least = if has_failed || state.is_large() { PAUSES[1] } else { PAUSES[0] };
                    least.max(PAUSE_PER_PAIR * pairs as u32)
                });
                // The kit's is seldom read, so it waits until the homes have requests to spare.
                space.clock().sleep(PAUSES[0]).await;
                let is_scarce = has_failed || !space.reach.are_homes_at_ease();
                let is_refused = !is_scarce && space.put_kits_tally().await.is_err();
                let pause = if is_refused { pause.max(PAUSES[1]) } else { pause };
                if pause > PAUSES[0] {
                    space.clock().sleep(pause - PAUSES[0]).await;
                }
                let mut is_tended = space.writer.tallying.is_tended.lock();
                *is_tended = is_owed(&space);
                if !*is_tended {
                    return;
                }
            }
        }));
    }

    /// Returns once each admin and the kit have this device's tally. That usually takes no request.
    ///
    /// It passes over stores that are full, which must hold up no deletion and keep nobody's keys on a disk.
    #[boxed]
    pub async fn put_tally(&self) -> Result<()> {
        let (admins, kit) = tokio::join!(biased; self.put_admins_tally(), self.put_kits_tally());
        admins.and(kit).or_else(|error| if error.is_full() { Ok(()) } else { Err(error) })
    }

    async fn put_tally_for(&self, reader: Identity, tally: &Tally) -> Result<()> {
        let place = self.reach.pair(&self.keys, &reader).tally(self.me, reader.id());
        let (sealed, homes) = (place.seal(tally, &mut self.rng()), &self.top().stratum.homes);
        self.reach.put_quorum(&Cover::READ_LEASE, homes, place.name, sealed).await.map(drop)
    }

    async fn put_kits_tally(&self) -> Result<()> {
        let _alone = self.writer.tallying.putting_kits.lock().await;
        let Some(tally) = self.with(|it| self.tally_owed_to_kit(it))? else { return Ok(()) };
        self.put_tally_for(self.top().settings.kit.0, &tally).await?;
        Ok(self
            .db
            .write([(told_kit_key().0, Some(cranny_format::encode(&tally)))].into(), false)?)
    }

    fn tally_owed_to_kit(&self, state: &State) -> Result<Option<Tally>> {
        let Row { tally, .. } = tables::get(&*self.db, &key())?.unwrap_or_default();
        let told = tables::get(&*self.db, &told_kit_key())?.unwrap_or_default();
        Ok(Some(state.unarchived(tally))
            .filter(|it| !it.is_empty() && *it != state.unarchived(told)))
    }

    async fn put_admins_tally(&self) -> Result<()> {
        let _alone = self.writer.tallying.putting.lock().await;
        let Some(tally) = &self.with(|it| self.owed_tally(it))? else { return Ok(()) };
        let admins = self.with(State::tally_readers);
        let puts = admins.iter().map(|admin| self.put_tally_for(*admin, tally));
        try_concurrently(TALLIES_AT_ONCE, puts).await?;
        // A save may come meanwhile, under this lock. If a crash takes this back, it is only put again.
        self.with(|state| match self.owed_tally(state)? {
            Some(owed) if owed == *tally => {
                let row = cranny_format::encode(&Row { tally: owed, is_owed: false });
                let readers = (readers_key().0, Some(cranny_format::encode(&admins)));
                Ok(self.db.write([(key().0, Some(row)), readers].into(), false)?)
            }
            _ => Ok(()),
        })
    }

    /// The tally, if it has changed, or a new admin lacks it.
    fn owed_tally(&self, state: &State) -> Result<Option<Tally>> {
        let Row { tally, is_owed } = tables::get(&*self.db, &key())?.unwrap_or_default();
        if is_owed {
            return Ok(Some(tally));
        }
        let tally = state.unarchived(tally);
        let told: BTreeSet<Identity> = tables::get(&*self.db, &readers_key())?.unwrap_or_default();
        Ok(Some(tally).filter(|it| !it.is_empty() && !state.tally_readers().is_subset(&told)))
    }

    /// Has the kit keep what the writers have told it, for the admin that it lets in.
    #[boxed]
    pub(crate) async fn keep_kits_tallies(&self) -> Result<()> {
        let tallies = self.tallies_of(&self.with(|it| Vec::from_iter(it.live_epochs()))).await?;
        self.update(|_, update| {
            update.tx.put(kits_key(), &tallies);
            Ok(())
        })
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
        let mut all: Vec<(Log, u64)> = tables::get(&*self.db, &kits_key())?.unwrap_or_default();
        all.retain(|((epoch, id), _)| {
            epochs.contains(epoch) && writers.iter().any(|it| it.id() == *id)
        });
        all.extend(try_concurrently(TALLIES_AT_ONCE, looks).await?.concat());
        Ok(all)
    }
}
