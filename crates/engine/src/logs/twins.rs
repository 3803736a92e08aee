//! Keeping two copies of one device from overwriting each other's log.
//!
//! No disk can tell whether it was moved, restored or copied, so the one that takes the
//! [seat](super::seat) last keeps the log and any other stops. An image of a running machine takes no
//! seat. So a device also looks at its next position shortly before each put, and an entry that is still
//! there after [`Space::contest_time`] has been seen by any copy that writes later.

use std::time::Duration;

use cranny_format::{
    DeviceId,
    epoch::EpochId,
    manifest::{Fact, LogEntry, Manifest},
};

use super::{Draft, Seat, seat::SEAT_TAKEN};
use crate::{
    Error, Result, Safeguard, Space,
    reach::Need,
    state::{State, facts::ViewRow, standing::FORKED},
    tables::{self, Table},
};

/// How long a look at the next position covers this device's puts.
pub(super) const LOOK_LASTS: Duration = Duration::from_secs(2);
/// A device whose news is older than S and this has been away. A running one's rarely is.
const AWAY_AFTER: Duration = Duration::from_secs(10);
/// The time allowed for a put to land.
pub(super) const PUT_SLACK: Duration = Duration::from_secs(1);
/// How often a copy that is stopping publishes the fork, if the other keeps overwriting that.
const CARRIES_MAX: usize = 4;

impl Space {
    /// How long after its put an entry may be overwritten by a copy that looked first, and not show
    /// that yet.
    pub(crate) fn contest_time(&self) -> Duration {
        2 * self.staleness() + LOOK_LASTS + PUT_SLACK
    }

    /// Whether this device has found that it has a running copy.
    pub(crate) fn has_twin(&self) -> bool {
        self.with(|state| state.local.cloned)
    }

    /// A manifest that says nothing new, and that no twin can write too: this device's view once more,
    /// with none of the manifests of a device that does not exist.
    pub(super) fn draft_claim(&self) -> Result<Draft> {
        let ViewRow { base, mut beyond, .. } =
            tables::get(&*self.db, &Table::View.key(self.me))?.unwrap_or_default();
        beyond.retain(|_, seen| *seen > 0);
        beyond.insert(DeviceId::random(&mut self.rng()), 0);
        Ok(Draft::from(vec![Fact::View { base, beyond }]))
    }

    /// Fails if a copy wrote under earlier keys while this device was away. Its next position, in a
    /// new epoch, says nothing of those.
    #[boxed]
    pub(crate) async fn look_behind(&self, epoch: EpochId) -> Result<()> {
        // A device that is behind has several saves waiting, and one reading does for all.
        let _alone = self.writer.looking_behind.lock().await;
        if self.may_have_missed_a_twin(epoch) {
            self.hear_twins().await?;
        }
        *self.writer.looked_behind.lock() = Some(epoch);
        if self.has_twin() { Err(Error::Cloned) } else { Ok(()) }
    }

    /// [`Self::look_behind`] for a queue that is being carried into `epoch`, which it strands. It reads no
    /// archive, whose lock's holder may be waiting for that queue. A closing's heads tell enough.
    #[boxed]
    pub(super) async fn glance_behind(&self, epoch: EpochId) -> Result<()> {
        if !self.may_have_missed_a_twin(epoch) || self.with(|state| state.chains.is_stranded()) {
            return Ok(());
        }
        let mut queued = Vec::new();
        for entry in tables::values::<LogEntry>(&self.db, Table::Outbox.key(())) {
            for signed in entry?.carried {
                queued.push((signed.unverified()?, signed.hash()));
            }
        }
        let saved = self.with(|state| state.chains.saved);
        queued.retain(|(it, _)| it.author == self.me && it.sequence > saved);
        let Some((first, _)) = queued.first() else { return Ok(()) };
        let is_foreign = |hash| queued.iter().all(|(_, own)| *own != hash);
        let mut has_twin = false;
        // A twin can have written the very same, and then gone on.
        for position in first.position.. {
            let found = self.read_entry((first.epoch, self.me), position, Need::Quorum).await?;
            has_twin = found.iter().any(|it| is_foreign(it.entry.manifest.hash()));
            if has_twin || found.is_empty() {
                break;
            }
        }
        self.take_in_admin_logs().await?;
        self.update(|state, update| {
            let mut heads = state.archive.unread.values().filter_map(|it| it.heads.get(&self.me));
            if has_twin || heads.any(|head| head.sequence > saved && is_foreign(head.hash)) {
                update.rare.push("a copy had written under the keys of a queue");
                state.strand_queue(update);
            }
            Ok(())
        })
    }

    fn may_have_missed_a_twin(&self, epoch: EpochId) -> bool {
        let heard_by = |covered| self.now() < covered + self.staleness() + AWAY_AFTER;
        *self.writer.looked_behind.lock() != Some(epoch)
            && !self.reader.covered().is_some_and(heard_by)
            && self.keeps(Safeguard::LookForTwin)
    }

    /// Reads all that a copy of this device may have added to its logs.
    #[boxed]
    pub(crate) async fn hear_twins(&self) -> Result<()> {
        self.leases.hold_epoch().await?;
        // A log is deleted only after its closing, so one of the two shows what it held.
        self.scan(self.with(|state| state.logs_of([self.me])), Need::Quorum).await?;
        self.look_for_new_closings().await
    }

    /// Lets go of the spare reservation unless no image of this run, which has it too, has written since.
    #[boxed]
    pub(crate) async fn check_spare(&self) -> Result<()> {
        if self.claims.has_spare()
            && self.keeps(Safeguard::LookForTwin)
            && !self.is_next_position_free(LOOK_LASTS).await?
        {
            self.claims.forget_spares();
        }
        Ok(())
    }

    /// Looks at the seat and at this device's next position while a save has other things to wait for.
    #[boxed]
    pub(crate) async fn look_ahead(&self) {
        // One refusal outlasts such a look, which would then be made twice.
        if self.reach.are_homes_at_ease() {
            // The look that counts is made before the put.
            let _ = tokio::join!(biased; self.is_next_position_free(LOOK_LASTS / 2), self.look_at_seat());
        }
    }

    /// Whether a look that was sent `within` this time finds nothing after this device's saved entries.
    async fn is_next_position_free(&self, within: Duration) -> Result<bool> {
        let (sent, (epoch, next)) = (self.now(), self.own_log());
        if !self.has_looked(epoch, within) {
            if !self.read_entry((epoch, self.me), next, Need::Quorum).await?.is_empty() {
                return Ok(false);
            }
            self.note_look(epoch, sent);
        }
        Ok(true)
    }

    /// Notes that no copy had continued the log in `epoch`, by a request that was sent at `sent`. A
    /// scan begins beyond the entries that are queued, and so says nothing of their positions.
    pub(super) fn note_scan(&self, epoch: EpochId, sent: Duration) {
        if !self.has_unsaved() {
            self.note_look(epoch, sent);
        }
    }

    fn note_look(&self, epoch: EpochId, sent: Duration) {
        *self.writer.looked.lock() = Some((epoch, sent));
    }

    fn has_looked(&self, epoch: EpochId, within: Duration) -> bool {
        let looked = *self.writer.looked.lock();
        looked.is_some_and(|(looked_in, at)| looked_in == epoch && self.now() < at + within)
    }

    /// Reads what an entry is about to overwrite. A copy of this device may have saved there.
    #[boxed]
    pub(super) async fn look_for_twin(&self, entry: &LogEntry, manifest: &Manifest) -> Result<()> {
        let is_contested = self.has_twin() && !entry.carried.is_empty();
        if self.has_looked(manifest.epoch, LOOK_LASTS) && !self.has_twin()
            || !self.keeps(Safeguard::LookForTwin)
        {
            return Ok(());
        }
        let (log, sent) = ((manifest.epoch, self.me), self.now());
        let mut found = self.read_entry(log, manifest.position, Need::Quorum).await?;
        if found.is_empty() {
            self.note_look(manifest.epoch, sent);
        }
        // A twin can have written the very same, and then gone on.
        found.retain(|other| other.entry != *entry);
        if found.is_empty() {
            return Ok(());
        }
        self.reach.rare("a device that was away found its clone's entries");
        // The copy's log continues all that this device has saved, so stopping loses none of it.
        let continues = |other: &Manifest| {
            other.previous == manifest.previous && other.carried.is_empty() && !is_contested
        };
        if found.iter().all(|other| continues(&other.manifest)) {
            self.edit_local(|local| local.cloned = true)?;
            return Err(self.leave_seat().await);
        }
        // Reading them takes the archive's lock, whose holder may be waiting for this very put.
        if self.reader.archiving.try_lock().is_err() {
            return Err(SEAT_TAKEN);
        }
        // Once they are read, the entries are carried like any side of a fork.
        let theirs = found.iter().map(|other| other.manifest.sequence).fold(0, u64::max);
        let queued = tables::rows(&self.db, Table::Outbox.key(())).count() as u64;
        self.accept(found).await?;
        self.look_for_closings().await?;
        self.scan([log].into(), Need::Quorum).await?;
        // Those that the outbox is about to overwrite may lie beyond the fork.
        self.update(|state, update| {
            let head = state.chains.get(self.me).head.sequence;
            state.chains.note_fork(update, self.me, head.min(theirs.saturating_add(queued)));
            Ok(())
        })
    }

    /// Stops this device, which has a twin, once the stores hold all that it has of either side.
    /// After a transient error it is still running, and another call goes on from there.
    /// `reset` ends any fork of the chain that is in the way.
    pub(crate) async fn leave_to_twin<F: Future<Output = Result<()>>>(
        &self,
        reset: impl Fn() -> F,
    ) -> Error {
        let _alone = self.writer.yielding.lock().await;
        if tables::get(&*self.db, &Table::Seat.key(())) == Ok(Some(Seat::Left)) {
            return self.reach.stop(Error::Cloned);
        }
        let is_only_admin = |state: &State| state.acting_admins().eq([self.me]);
        let mut published = Err(FORKED);
        // Publishing may be what shows the fork.
        for _ in 0..2 {
            if published == Err(FORKED) {
                published = match reset().await {
                    Err(error @ Error::Unavailable { .. }) => Err(error),
                    _ => self.publish_fork().await,
                };
            }
        }
        match published {
            // Only the kit can end this fork, and nobody fetches it for a device that seems to run.
            // The next start tries again.
            Err(error) if error == FORKED && self.with(is_only_admin) => {
                self.reach.stop(Error::Cloned)
            }
            Err(error) if error.is_transient() || error.is_fatal() => error,
            _ => self.leave_seat().await,
        }
    }

    #[boxed]
    async fn publish_fork(&self) -> Result<()> {
        self.reach.check_running()?;
        self.catch_up_once().await?;
        self.settle().await?;
        if self.with(|state| state.chains.is_stranded()) {
            // Only a closing may show that what was queued lies on one side of a fork.
            self.read_compactions().await?;
        }
        for _ in 0..CARRIES_MAX {
            // Readers have passed whatever its twin has written, and would not look there again.
            self.scan(self.with(|state| state.logs_of([self.me])), Need::Quorum).await?;
            // What is queued, or on its way, may be overwriting more.
            self.flush().await?;
            self.reread_forks().await?;
            self.read_own_back().await?;
            let is_whole = self.save_forked_files_again().await?;
            let missed = self.missed_manifests()?;
            if !missed.is_empty() {
                self.reach.rare("a manifest was forwarded");
                let carried = missed.into_iter().map(|(_, signed)| signed).collect();
                self.append(|_| Ok(Draft { carried, ..Draft::default() }), |_, _| Ok(())).await?;
            } else if self.next_read_back()?.is_none() {
                return self.update(|state, update| {
                    is_whole.then(|| state.end_stranding(update));
                    Ok(())
                });
            }
            // The twin may be doing the very same, so the two must not keep in step.
            let wait = self.contest_time();
            self.clock().sleep(wait + self.clock().jitter(wait / 2)).await;
        }
        Ok(())
    }

    async fn leave_seat(&self) -> Error {
        // If this fails, the next start only finds nothing left to publish.
        let _ = self.update(|_, update| Seat::Left.record(update));
        self.reach.stop(Error::Cloned)
    }
}
