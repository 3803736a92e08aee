//! The record of every upload. With no listing, it is the only way to find a blob again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    DeviceId, Hash,
    bundle::Slot,
    document::{BlobId, Upload, UploadId},
    epoch::EpochId,
    layout::SHARDED_SHIFT_MIN,
    limits::UNFINISHED_BLOBS_MAX,
    manifest::Fact,
};
use serde::{Deserialize, Serialize};

use super::{State, Update, bundles, vaults::Vaulting};
use crate::{
    Db, Result,
    tables::{self, Table},
};

/// What is known of one upload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadRow {
    /// The upload.
    pub id: UploadId,
    /// Who reserved it, for how many blobs, and from which epoch on.
    pub reserved: Option<(DeviceId, u32, EpochId)>,
    /// Its length and the hash of each blob, once it is complete.
    pub complete: Option<(u64, Vec<Hash>)>,
    /// The epochs in which blobs were put other than by a move.
    pub epochs: BTreeSet<EpochId>,
    /// Whether its writer gave it up.
    pub released: bool,
    /// The blobs deleted as garbage, each with the highest epoch at the time.
    pub freed: BTreeMap<u32, EpochId>,
    /// Where a bundle holds it.
    #[serde(skip)]
    pub slot: Option<Slot>,
    /// What lenders have said of it. It stays the last field, since most rows leave it out.
    #[serde(skip_serializing_if = "Vaulting::is_blank", deserialize_with = "Vaulting::or_blank")]
    pub vaulting: Vaulting,
}

/// Rough counts of what is stored, for sizing a move.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub blobs: u64,
    pub bytes: u64,
}

impl Totals {
    pub fn with(self, other: Self) -> Self {
        Self { blobs: self.blobs + other.blobs, bytes: self.bytes + other.bytes }
    }

    pub fn without(self, other: Self) -> Self {
        let Self { blobs, bytes } = self;
        Self { blobs: blobs.saturating_sub(other.blobs), bytes: bytes.saturating_sub(other.bytes) }
    }
}

impl UploadRow {
    pub(crate) fn new(id: UploadId) -> Self {
        let (epochs, freed, vaulting) = Default::default();
        Self {
            id,
            reserved: None,
            complete: None,
            epochs,
            released: false,
            freed,
            slot: None,
            vaulting,
        }
    }

    pub(crate) fn of(upload: &Upload) -> Self {
        let (complete, epochs) =
            (Some((upload.size, upload.blobs.clone())), upload.epochs.iter().copied());
        Self { complete, epochs: epochs.collect(), ..Self::new(upload.id) }
    }

    /// Every blob that may have been put.
    pub fn blobs(&self) -> impl Iterator<Item = BlobId> + use<> {
        let id = self.id;
        (0..self.blob_count()).map(move |index| id.blob(index))
    }

    pub(crate) fn blob_count(&self) -> u32 {
        let complete = self.complete.as_ref().map(|(_, hashes)| hashes.len() as u32);
        complete.or(self.reserved.map(|(_, blobs, _)| blobs)).unwrap_or(0)
    }

    /// The reservation of a large upload that an earlier release has finished with no blob and no epoch.
    /// It did that even after an interrupted attempt had put some.
    pub(crate) fn hollow(&self) -> Option<(DeviceId, u32, EpochId)> {
        let is_hollow = self.complete.is_some() && self.blob_count() == 0 && self.epochs.is_empty();
        self.reserved.filter(|_| is_hollow && self.id.shift >= SHARDED_SHIFT_MIN)
    }

    /// The hash of a blob of a complete upload.
    pub(crate) fn hash(&self, index: u32) -> Option<Hash> {
        self.complete.as_ref()?.1.get(index as usize).copied()
    }

    /// The size of a blob of a complete upload.
    pub(crate) fn blob_size(&self, index: u32) -> Option<u64> {
        let rest = self.complete.as_ref()?.0.checked_sub(u64::from(index) << self.id.shift)?;
        Some(rest.min(self.id.blob_size() as u64))
    }

    /// Whether a move must carry this blob, and not only delete it.
    pub(crate) fn is_wanted(&self, index: u32) -> bool {
        self.is_kept(index) && self.vaulted().is_none()
    }

    /// Whether this blob is to stay under a name of its own, common or vaulted.
    pub(crate) fn is_kept(&self, index: u32) -> bool {
        self.slot.is_none()
            && !self.freed.contains_key(&index)
            && (self.complete.is_some() || !self.released)
    }

    /// Whether `author` may speak for this upload. The device that its id names takes it from whoever
    /// was read first, and all that they said of it is forgotten.
    fn claim(&mut self, author: DeviceId) -> bool {
        let Some((holder, ..)) = self.reserved else { return true };
        let takes_over = holder != author && self.id.names(author) && !self.id.names(holder);
        if takes_over {
            (self.reserved, self.complete, self.released) = (None, None, false);
        }
        holder == author || takes_over
    }

    /// The owner and the unfreed blobs of an unfinished upload. One of a single blob costs others
    /// no more than it cost its owner, and is not counted.
    fn unfinished(&self) -> Option<(DeviceId, u64)> {
        let (owner, blobs, _) = self.reserved.filter(|_| self.complete.is_none())?;
        (blobs > 1).then(|| (owner, u64::from(blobs).saturating_sub(self.freed.len() as u64)))
    }

    /// Whether this is one of more reservations than the stock client would ever make. They name
    /// nothing that their maker lacks, and sweeping them could hold a revocation up for ever.
    pub(crate) fn is_excessive(&self, db: &dyn Db) -> Result<bool> {
        let Some((owner, _)) = self.unfinished() else { return Ok(false) };
        // The margin covers saves that reserve at once, and a compaction that only the owner saw.
        Ok(unfinished_blobs(db, owner)? > 2 * UNFINISHED_BLOBS_MAX)
    }

    /// Its blobs that are stored under names of their own, if it is complete.
    pub(crate) fn totals(&self) -> Totals {
        if self.complete.is_none() || self.slot.is_some() {
            return Totals::default();
        }
        let kept = self.blobs().filter(|blob| !self.freed.contains_key(&blob.index));
        kept.filter_map(|blob| self.blob_size(blob.index)).fold(Totals::default(), |sum, size| {
            Totals { blobs: sum.blobs + 1, bytes: sum.bytes + size }
        })
    }
}

/// What is known of an upload, whether or not a bundle holds it.
pub(crate) fn row(db: &dyn Db, id: UploadId) -> Result<Option<UploadRow>> {
    match bundles::member(db, id)? {
        None => tables::get(db, &Table::Upload.key(id)),
        member => Ok(member),
    }
}

/// Every upload whose blobs may be on the stores, and that no bundle holds.
pub(crate) fn stored(db: &Arc<dyn Db>) -> impl Iterator<Item = Result<UploadRow>> + use<> {
    let (rows, db) = (tables::values::<UploadRow>(db, Table::Upload.key(())), db.clone());
    rows.filter_map(move |row| {
        row.and_then(|row| Ok((!row.is_excessive(&*db)?).then_some(row))).transpose()
    })
}

/// How many blobs a device has reserved for large uploads that are neither finished nor freed.
pub(crate) fn unfinished_blobs(db: &dyn Db, owner: DeviceId) -> Result<u64> {
    Ok(tables::get(db, &Table::Unfinished.key(owner))?.unwrap_or(0))
}

fn recount_unfinished(
    update: &mut Update,
    owner: DeviceId,
    count: impl FnOnce(u64) -> u64,
) -> Result<()> {
    let key = Table::Unfinished.key(owner);
    let blobs = count(update.tx.get(&key)?.unwrap_or(0));
    update.tx.put(key, &blobs);
    Ok(())
}

impl State {
    /// Whether a copy of one of this upload's blobs may have been put under `epoch`.
    pub fn may_hold(&self, row: &UploadRow, epoch: EpochId) -> bool {
        if self.common_until(row).is_some_and(|last| self.epochs.follows(epoch, last)) {
            return false;
        }
        let born = row.reserved.map(|(_, _, epoch)| epoch);
        let receives_moves = self.epochs.strata.get(&epoch).is_some_and(|s| s.receives_moves);
        match (&row.complete, born.into_iter().chain(row.epochs.first().copied()).min()) {
            (_, None) => true,
            // The sides of a fork have no order that a writer is bound to, whatever their depths.
            (None, Some(lowest)) => !self.epochs.follows(lowest, epoch),
            (Some(_), Some(lowest)) => {
                row.epochs.contains(&epoch) || receives_moves && epoch > lowest
            }
        }
    }

    /// Whether even a put that its writer gave up may have left a copy under `epoch`. The writer
    /// deletes those itself, unless it is lost first or a backup brings them back.
    pub fn may_have_tried(&self, row: &UploadRow, epoch: EpochId) -> bool {
        let since_reserved = |(_, _, born)| !self.epochs.follows(born, epoch);
        let until_finished = |finished: &EpochId| !self.epochs.follows(epoch, *finished);
        self.may_hold(row, epoch)
            || row.reserved.is_some_and(since_reserved) && row.epochs.iter().any(until_finished)
    }

    /// Whether a blob was freed, and a move has since swept every name that it had.
    pub fn is_forgotten(&self, row: &UploadRow, index: u32) -> bool {
        let is_emptied = |epoch| self.standing.emptied.contains(epoch);
        row.freed.get(&index).is_some_and(is_emptied) && row.epochs.iter().all(is_emptied)
    }

    pub(super) fn apply_to_upload(
        &mut self,
        update: &mut Update,
        author: DeviceId,
        fact: &Fact,
    ) -> Result<()> {
        let id = match fact {
            Fact::Upload(upload) => upload.id,
            // An epoch that has not begun holds no copy, and would keep the upload out of any vault.
            Fact::Copied { epoch, .. }
                if self.epochs.strata.keys().all(|it| it.depth < epoch.depth) =>
            {
                return Ok(());
            }
            Fact::Release(upload)
            | Fact::Reserve { upload, .. }
            | Fact::Copied { upload, .. }
            | Fact::Freed { upload, .. } => *upload,
            _ => return Ok(()),
        };
        let mut is_open = false;
        self.edit_upload(update, id, |row| {
            let owns =
                !matches!(fact, Fact::Copied { .. } | Fact::Freed { .. }) && row.claim(author);
            match fact {
                Fact::Reserve { blobs, epoch, .. } if owns => {
                    // It only grows, or a thief could hide from the move what its device has put.
                    let before = row.reserved.filter(|(_, blobs, _)| *blobs > 0);
                    let (_, most, first) = before.unwrap_or((author, *blobs, *epoch));
                    row.reserved = Some((author, most.max(*blobs), first.min(*epoch)));
                }
                Fact::Upload(upload) if owns => {
                    let born = upload.epochs.iter().min().copied().unwrap_or_default();
                    row.reserved.get_or_insert((author, upload.blobs.len() as u32, born));
                    row.complete.get_or_insert_with(|| (upload.size, upload.blobs.clone()));
                    row.epochs.extend(&upload.epochs);
                }
                Fact::Release(_) if owns => {
                    row.reserved.get_or_insert((author, 0, EpochId::default()));
                    row.released = true;
                }
                Fact::Copied { epoch, .. } => row.epochs.extend([epoch]),
                Fact::Freed { blobs, epoch, .. } => {
                    for index in blobs {
                        let latest = row.freed.entry(*index).or_insert(*epoch);
                        *latest = (*epoch).max(*latest);
                    }
                }
                _ => {}
            }
            is_open = row.reserved.is_some() && row.complete.is_none() && !row.released;
        })?;
        if author == self.me && is_open {
            update.tx.put(Table::Reservation.key(id), &id);
        } else if author == self.me {
            update.tx.remove(Table::Reservation.key(id));
        }
        Ok(())
    }

    /// Changes an upload's row, and the counts that it is in.
    pub fn edit_upload(
        &mut self,
        update: &mut Update,
        id: UploadId,
        edit: impl FnOnce(&mut UploadRow),
    ) -> Result<()> {
        let key = Table::Upload.key(id);
        let mut row = update.tx.get::<UploadRow>(&key)?;
        if row.as_ref().is_none_or(|row| !row.vaulting.is_blank()) {
            row = update.tx.get(&Table::Member.key(id))?.map(bundles::with_slot).or(row);
        }
        let mut row = row.unwrap_or_else(|| UploadRow::new(id));
        let (before, was_unfinished, was_vaulted) = (row.totals(), row.unfinished(), row.vaulted());
        let was_member = row.slot.is_some();
        edit(&mut row);
        if was_member && row.slot.is_none() {
            update.tx.remove(Table::Member.key(id));
        }
        if let Some((owner, blobs)) = was_unfinished {
            recount_unfinished(update, owner, |count| count.saturating_sub(blobs))?;
        }
        if let Some((owner, blobs)) = row.unfinished() {
            recount_unfinished(update, owner, |count| count + blobs)?;
        }
        let after = row.totals();
        let vaulted = |mark: Option<_>, totals: Totals| mark.map_or(0, |_| totals.bytes);
        self.vaults.recount(update, vaulted(was_vaulted, before), vaulted(row.vaulted(), after));
        self.totals = self.totals.with(after).without(before);
        update.tx.put(Table::Totals.key(()), &self.totals);
        match row.slot {
            Some(slot) => bundles::put_member(update, row, slot)?,
            None => update.tx.put(key, &row),
        }
        Ok(())
    }
}
