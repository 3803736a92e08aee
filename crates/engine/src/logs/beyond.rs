//! Looking beyond what seems the end of a log.
//!
//! A reader stops at the first position that is empty or spoiled, so one lost entry hides all later ones.
//! Whoever finds a later one, or a tally that tells of one, says so in a remark. A device that has the
//! entry then puts it back. Until then the finder warns, and `done` waits.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DeviceId,
    enrolment::Role,
    epoch::EpochId,
    manifest::{Fact, LogEntry},
    remark::{Keep, Kind, Remark},
};
use futures::FutureExt;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::Log;
use crate::{
    Result, Space, Traffic,
    placement::{Placement, Site},
    reach::Need,
    state::{State, chains::Verified, standing::SMALL_SPACE_DEVICES},
    tables::{self, Table},
    tasks::try_concurrently,
};

/// How far beyond an end to ask. That shows any gap of up to 32 entries that as many follow.
const STEPS: [u64; 6] = [1, 2, 4, 8, 16, 32];
/// How often a device looks with no cause.
const PAUSE: Duration = Duration::from_secs(3600);
const LOGS_AT_ONCE: usize = 64;
/// Logs are archived at about this length, and a thief must not keep a closer reading.
const BEHIND_MAX: u64 = 2000;

/// A device's word that a log lacks an entry before a manifest that was signed for it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Gap {
    pub epoch: EpochId,
    pub device: DeviceId,
    /// That manifest's.
    pub sequence: u64,
    /// The first that is empty.
    position: u64,
}

impl Remark for Gap {
    const KIND: Kind = Kind::new(213, Role::ReadOnly, Keep::Latest);
    type Subject = Log;

    fn subject(&self) -> Log {
        (self.epoch, self.device)
    }
}

impl State {
    /// The gaps that this device or an admin has found.
    pub fn found_gaps(&self) -> Vec<Gap> {
        let counts = |id| id == self.me || self.acting_admins().any(|admin| admin == id);
        self.remarks.all::<Gap>().filter(|it| counts(it.author)).map(|it| it.value).collect()
    }

    /// Those that this device has not read past.
    pub fn open_gaps(&self) -> Vec<Gap> {
        let gaps = self.found_gaps().into_iter();
        gaps.filter(|gap| self.chains.get(gap.device).head.sequence < gap.sequence).collect()
    }

    /// The open logs of the other devices that could save there.
    fn writers_logs(&self) -> Vec<Log> {
        let may_save = |id| id != self.me && self.ever_was(id, Role::Writer);
        let logs = self.open_logs().into_iter().filter(|(_, id)| may_save(*id));
        logs.filter(|_| self.takes_wrapped_remarks()).collect()
    }
}

impl Space {
    /// Whether the logs have been read to what seem their ends, and the homes have requests to spare.
    pub(super) fn can_look_for_gaps(&self) -> bool {
        self.is_caught_up() && !self.reach.are_homes_short()
    }

    /// Looks beyond some logs' ends: hourly, when there is a new admin, who has no tallies, or `now`.
    #[boxed]
    pub(crate) async fn look_for_gaps(&self, now: bool) -> Result<()> {
        let (key, wall) = (Table::LogDoubts.key(false), self.wall());
        let (is_admin, is_large) = self.with(|it| (it.is_acting_admin(), it.is_large()));
        let admins = self.with(|it| BTreeSet::from_iter(it.acting_admins().filter(|_| is_admin)));
        let last = tables::get::<(u64, BTreeSet<DeviceId>)>(&*self.db, &key)?;
        let row = (key.0, Some(cranny_format::encode(&(wall, &admins))));
        if last.is_none() && is_large {
            // A crowd tends to start together.
            return Ok(self.db.write([row].into(), false)?);
        }
        let is_due = last.is_none_or(|(at, known)| {
            wall.abs_diff(at) >= PAUSE.as_secs() || !admins.is_subset(&known)
        });
        if !(now || is_due) || !self.can_look_for_gaps() {
            return Ok(());
        }
        // The devices of a large space share the work.
        let most = if is_large { 1 } else { 2 * SMALL_SPACE_DEVICES };
        let logs = self.with(State::writers_logs).into_iter().sample(&mut self.rng(), most);
        let mut tallied = self.with(|state| Vec::from_iter(state.standing.open.clone()));
        tallied.retain(|_| is_admin && is_due);
        self.tell_of_gaps(logs, &tallied, Need::Quorum).await?;
        if is_due { Ok(self.db.write([row].into(), false)?) } else { Ok(()) }
    }

    /// The same for the logs that are about to be closed, which have been read to their ends. In a large
    /// space that is for those of revoked devices, and the tallies speak for the others.
    #[boxed]
    pub(crate) async fn look_for_gaps_in(&self, epochs: &BTreeSet<EpochId>) -> Result<()> {
        let logs = self.with(|state| {
            let is_due = |id| !state.is_large() || state.standing.revoked.contains(&id);
            let logs = state.writers_logs().into_iter();
            logs.filter(|(epoch, id)| epochs.contains(epoch) && is_due(*id)).collect()
        });
        // An admin that is appointed later has no tallies of these.
        let mut tallied = self.with(|state| Vec::from_iter(epochs & &state.standing.open));
        tallied.retain(|_| !self.with(State::owes_move));
        self.tell_of_gaps(logs, &tallied, Need::All).await?;
        for gap in self.with(State::open_gaps) {
            if epochs.contains(&gap.epoch)
                && self.with(|it| it.standing.revoked.contains(&gap.device))
            {
                self.read_behind(gap).await?;
            }
        }
        Ok(())
    }

    /// Takes in the entries behind a gap, which then wait for it to be filled or passed. After the closing
    /// that would give a thief another word.
    async fn read_behind(&self, gap: Gap) -> Result<()> {
        let (mut position, mut found) = (gap.position, gap.position);
        while position - found < STEPS[STEPS.len() - 1] && position - gap.position < BEHIND_MAX {
            let Some(next) = position.checked_add(1) else { break };
            position = next;
            let entries = self.signed_for(gap.subject(), position, Need::All).await?;
            if !entries.is_empty() {
                found = position;
                self.update(|state, update| {
                    let mut plain = entries.iter().filter(|entry| !has_closing(entry));
                    plain.try_for_each(|entry| state.accept_missed(update, entry))
                })?;
            }
        }
        Ok(())
    }

    async fn tell_of_gaps(&self, logs: Vec<Log>, tallied: &[EpochId], need: Need) -> Result<()> {
        let looks = logs.into_iter().map(|log| self.sequence_beyond(log, need));
        let looks = try_concurrently(LOGS_AT_ONCE, looks).boxed();
        let (mut signs, tallies) = tokio::try_join!(biased; looks, self.tallies_of(tallied))?;
        signs.extend(tallies);
        self.with(|it| signs.retain(|((_, id), last)| it.chains.get(*id).head.sequence < *last));
        if signs.is_empty() || !self.with(State::takes_wrapped_remarks) {
            return Ok(());
        }
        // The entries before it may only have been stale, or new.
        self.clock().sleep(self.staleness()).await;
        self.scan(signs.iter().map(|(log, _)| *log).collect(), need).await?;
        // A job may be deleting them.
        self.leases.look_afresh().await?;
        self.look_for_closings().await?;
        let facts = self.with(|state| {
            let known = state.open_gaps();
            let gaps = signs.into_iter().map(|((epoch, device), sequence)| Gap {
                epoch,
                device,
                sequence,
                position: state.chains.cursor(epoch, device),
            });
            let is_news = |gap: &Gap| {
                state.standing.open.contains(&gap.epoch)
                    && state.chains.get(gap.device).head.sequence < gap.sequence
                    && !known
                        .iter()
                        .any(|it| it.subject() == gap.subject() && it.sequence >= gap.sequence)
            };
            Vec::from_iter(gaps.filter(is_news).map(|gap| Fact::remark(&gap)))
        });
        if facts.is_empty() {
            return Ok(());
        }
        self.reach.rare("a log went on beyond a gap");
        self.publish(facts).await
    }

    /// Tells the admins if a log whose end has been put back lacks an entry that this device cannot put
    /// back. They would find its end standing.
    pub(super) async fn tell_of_archived_gap(&self, log: Log, length: u64) -> Result<()> {
        let (epoch, device) = log;
        let entries = self.entries_of(epoch, device)?;
        let Some(position) = (0..length).rfind(|it| !entries.contains_key(it)) else {
            return Ok(());
        };
        let may_tell = |state: &State| state.takes_remarks() && state.check_writable().is_ok();
        if !self.with(may_tell) || !self.read_entry(log, position, Need::Quorum).await?.is_empty() {
            return Ok(());
        }
        let sequence = self.with(|state| state.chains.get(device).head.sequence);
        self.publish(vec![Fact::remark(&Gap { epoch, device, sequence, position })]).await
    }

    /// The highest sequence that is found beyond where this device has read a log, or else 0.
    async fn sequence_beyond(&self, log: Log, need: Need) -> Result<(Log, u64)> {
        let end = self.with(|state| state.chains.cursor(log.0, log.1));
        let looks = STEPS.map(|step| self.signed_for(log, end + step, need));
        let found = try_concurrently(STEPS.len(), looks).await?.into_iter().flatten();
        Ok((log, found.map(|it| it.manifest.sequence).max().unwrap_or(0)))
    }

    async fn signed_for(
        &self,
        (epoch, device): Log,
        position: u64,
        need: Need,
    ) -> Result<Vec<Verified>> {
        let (stratum, author) = (self.stratum(epoch), self.with(|state| state.identity(device)));
        let Site { place, stores } = Placement::of(&stratum).entry(device, position);
        let open = |bytes| {
            let entry =
                Verified::new(place.open::<LogEntry>(bytes).ok()?, self.space, author.as_ref()?)?;
            ((entry.manifest.epoch, entry.manifest.position) == (epoch, position)).then_some(entry)
        };
        Ok(self.reach.find(stores, place.name, need, Traffic::Control, open).await?.values)
    }

    /// Puts back what other devices have found missing from the newest epoch's logs, if this one has it.
    #[boxed]
    pub(crate) async fn mend_gaps(&self) -> Result<()> {
        let gaps = self.with(|state| {
            let top = state.standing.top.id();
            let lengths = state.saved_log_lengths().remove(&top).unwrap_or_default();
            let gaps = state.remarks.all::<Gap>().map(|it| it.value).filter(|gap| {
                gap.epoch == top
                    && (gap.device == self.me || state.is_acting_admin() || !state.is_large())
            });
            let with_length =
                |gap: Gap| Some((gap.subject(), gap.position, *lengths.get(&gap.device)?));
            BTreeSet::from_iter(gaps.filter_map(with_length))
        });
        for (log, position, length) in gaps {
            if position < length && self.read_entry(log, position, Need::Quorum).await?.is_empty() {
                self.clock().sleep(self.staleness()).await;
                self.mend_whole_log(log, length).await?;
            }
        }
        Ok(())
    }
}

/// A closing is heeded only when its manifest is first taken in, and that must not be behind a gap.
fn has_closing(Verified { entry, manifest }: &Verified) -> bool {
    let mut carried = entry.carried.iter().filter_map(|it| it.unverified().ok());
    manifest.closing.is_some() || carried.any(|it| it.closing.is_some())
}
