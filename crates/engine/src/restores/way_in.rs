//! The records that lead a device to the newest keys, when stores go back to a backup during a move (I8).
//!
//! A device that finds no grant goes on saving under the old keys. The commit does not vouch for the
//! grants: the stores may have gone back before it was put, or before it was put again.

use cranny_format::{encode, manifest::Job};
use rand::RngExt;

use crate::{
    Batch, Error, Result, Space, Traffic,
    reach::Need,
    state::State,
    tables::{self, Key, Table},
    tasks::try_concurrently,
};

/// Each is read on one home after another.
const GRANTS_AT_ONCE: usize = 512;

fn key() -> Key {
    Table::Precautions.key("way in")
}

impl Space {
    /// Puts back the records that lead to the newest epoch, if the homes have gone back to a backup
    /// from before its commit. The job deletes the older way in.
    #[boxed]
    pub(crate) async fn secure_way_in(&self, job: &Job) -> Result<()> {
        let (top, sole) = (self.top(), self.sole_store());
        let has_commit = async |epoch| {
            let commit = self.stratum(epoch).key.commit().name;
            match sole {
                Some(store) => self.reach.holds(store, commit, Traffic::Move).await,
                None => self.shows(&top.stratum.homes, commit, Need::Quorum).await,
            }
        };
        // Among several homes, a later commit may only be too young to show.
        if has_commit(top.id()).await?
            || sole.is_none() && job.below != top.id() && has_commit(job.below).await?
        {
            return Ok(());
        }
        // With the markers deleted, only these tell a backup from a space that has moved on.
        for epoch in &job.from {
            if has_commit(*epoch).await? {
                self.note_sign_of_life();
            }
        }
        Box::pin(self.secure_commit()).await
    }

    /// Puts back this admin's grants that lead out of a job's epochs. The caller has deleted the markers
    /// and waited out staleness, so they show any later restore.
    #[boxed]
    pub(super) async fn secure_grants(&self, job: &Job) -> Result<()> {
        let mends = self.grants_out_of(&job.from)?.into_iter().map(|site| async move {
            if !self.can_be_missed(&site).await? {
                return Ok(());
            }
            self.reach.rare("a move found a grant gone");
            // One that cannot be made anew must not have the wait begin again and again.
            if !tables::any(&*self.db, &key())? {
                self.note_lost_way_in()?;
            }
            let (check, is_lost) = self.check_grant(&site, true).await?;
            if check.repaired > 0 {
                self.note_lost_way_in()?;
            }
            let is_whole = check.unchecked == 0 && (is_lost || check.repaired >= check.bad_copies);
            is_whole
                .then_some(())
                .ok_or(Error::Waiting("a home store has lost the new keys, and does not take them"))
        });
        try_concurrently(GRANTS_AT_ONCE, mends).await?;
        self.mark_new_grants().await
    }

    /// Notes that a device may have found no way out of the epochs that are being emptied.
    pub(crate) fn note_lost_way_in(&self) -> Result<()> {
        if !self.with(State::owes_move) {
            return Ok(());
        }
        // It differs from every note before it.
        let note = encode(&self.rng().random::<u64>());
        Ok(self.db.write(Batch::from([(key().0, Some(note))]), true)?)
    }

    /// Waits until all shows that such a device has put, and says whether there may be one. The caller has
    /// secured the way in. If that is lost again meanwhile, the wait begins anew.
    #[boxed]
    pub(crate) async fn outlast_stranded(&self, job: &Job) -> Result<bool> {
        let mut is_due = false;
        while let note @ Some(_) = self.db.get(&key().0)? {
            is_due = true;
            self.clock().sleep_until(self.now() + self.with(State::drain_time)).await;
            self.secure_grants(job).await?;
            if self.db.get(&key().0)? == note {
                self.db.write(Batch::from([(key().0, None)]), false)?;
            }
        }
        Ok(is_due)
    }
}
