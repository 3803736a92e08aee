//! Which uploads are read from a bundle, and under which names they lay before.
//!
//! A member's row leaves [`Table::Upload`], so that no move, check or compaction spends anything on it.
//! The bundles of one epoch are a *round*, whose former names are looked for together.
//!
//! Those names end, so that `done` does not grow with a space's age. Whoever puts a small blob in a later epoch
//! has applied a closing that holds its bundle, and [puts no member](crate::blobs). A bundle that reaches
//! this device in any other way extends its members' names to the epoch that may have missed it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    Format, Hash, Signed,
    bundle::{BUNDLE_SHIFT, Bundle, MEMBERS_MAX, Slot},
    document::{BlobId, UploadId},
    encode,
    epoch::{EpochId, Stratum},
    manifest::{Fact, Manifest},
};
use serde::{Deserialize, Serialize};

use super::{State, Update, uploads::UploadRow};
use crate::{
    Db, Result,
    tables::{self, Table},
};

/// An admin has one unsaved bundle at most, and a stolen one must not make a manifest too large.
const DOUBTED_MEMBERS_MAX: usize = 8 * MEMBERS_MAX;

/// Only a stolen admin bundles what no bundle can hold, and no putter waits to hear of that.
const ENDLESS: EpochId = EpochId { depth: u32::MAX, tag: [0; 8] };

/// What decides the names that a round's members had.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Summary {
    /// Of each member's id, count of blobs and span.
    pub hash: Hash,
    pub spans: BTreeSet<Span>,
}

/// What decides the epochs in which a member may have lain.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Span {
    reserved: Option<EpochId>,
    put: BTreeSet<EpochId>,
    is_complete: bool,
    /// The epoch of its bundle, or [`ENDLESS`].
    bundled: EpochId,
}

/// A row of [`Table::Round`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Round {
    pub epoch: EpochId,
    /// How often a member has been added or changed.
    pub edits: u64,
    /// An admin works it out after the last of those.
    pub summary: Option<Summary>,
}

impl Span {
    pub fn of(row: &UploadRow, bundled: EpochId) -> Self {
        let (reserved, put) = (row.reserved.map(|(_, _, epoch)| epoch), row.epochs.clone());
        let bundled = row.size_as_member().map_or(ENDLESS, |_| bundled);
        Self { reserved, put, is_complete: row.complete.is_some(), bundled }
    }
}

impl Summary {
    pub fn of(db: &Arc<dyn Db>, round: EpochId) -> Result<Self> {
        let describe = |row: UploadRow| (row.id, row.blobs().count(), Span::of(&row, round));
        let members = Vec::from_iter(members_of(db, round)?.into_iter().map(describe));
        let hash = Hash::of(&encode(&members));
        Ok(Self { hash, spans: members.into_iter().map(|(.., span)| span).collect() })
    }
}

/// A member's row, as [`Table::Member`] holds it.
pub(super) fn with_slot((slot, row): (Slot, UploadRow)) -> UploadRow {
    UploadRow { slot: Some(slot), ..row }
}

/// A member's row.
pub(crate) fn member(db: &dyn Db, id: UploadId) -> Result<Option<UploadRow>> {
    Ok(tables::get(db, &Table::Member.key(id))?.map(with_slot))
}

/// Every member's row.
pub(super) fn members(db: &Arc<dyn Db>) -> impl Iterator<Item = Result<UploadRow>> + use<> {
    tables::values(db, Table::Member.key(())).map(|row| row.map(with_slot))
}

/// The rows of a round's members, in the order of their ids.
pub(crate) fn members_of(db: &Arc<dyn Db>, round: EpochId) -> Result<Vec<UploadRow>> {
    let (mut ids, mut rows) = (BTreeSet::new(), Vec::new());
    for bundle in tables::values::<Bundle>(db, Table::Bundle.key(round)) {
        ids.extend(bundle?.members.into_iter().map(|(id, _)| id));
    }
    for id in ids {
        if let Some(row) = member(&**db, id)?
            && row.slot.is_some_and(|slot| slot.epoch == round)
            && !row.is_excessive(&**db)?
        {
            rows.push(row);
        }
    }
    Ok(rows)
}

/// Where a bundle holds an upload.
pub(crate) fn slot(db: &dyn Db, id: UploadId) -> Result<Option<Slot>> {
    Ok(member(db, id)?.and_then(|row| row.slot))
}

/// The blob that is stored for this one.
pub(crate) fn holder(db: &dyn Db, blob: BlobId) -> Result<BlobId> {
    Ok(slot(db, blob.upload)?.map_or(blob, |slot| slot.blob()))
}

/// Writes a member's row.
pub(super) fn put_member(update: &mut Update, mut row: UploadRow, slot: Slot) -> Result<()> {
    update.tx.put(Table::Member.key(row.id), &(slot, &row));
    if row.vaulting.is_blank() {
        update.tx.remove(Table::Upload.key(row.id));
    } else {
        // A lender took it at the same time, and gives up the places of what is freed.
        row.freed.extend(row.blobs().map(|blob| (blob.index, slot.epoch)));
        update.tx.put(Table::Upload.key(row.id), &row);
    }
    note_edit(update, slot.epoch)
}

fn note_edit(update: &mut Update, epoch: EpochId) -> Result<()> {
    let key = Table::Round.key(epoch);
    let edits = update.tx.get::<Round>(&key)?.map_or(0, |round| round.edits + 1);
    update.tx.put(key, &Round { epoch, edits, summary: None });
    Ok(())
}

/// What must go with manifests that are carried into `epoch`. A job that never heard of their bundles
/// may have moved the members there.
pub(crate) fn doubt_bundles(carried: &[Signed<Manifest>], epoch: EpochId) -> Vec<Fact> {
    let members = members_bundled_before(carried, epoch).take(DOUBTED_MEMBERS_MAX);
    members.map(|upload| Fact::Copied { upload, epoch }).collect()
}

/// The members of these manifests' bundles, but for those that were made in `epoch`.
fn members_bundled_before(
    manifests: &[Signed<Manifest>],
    epoch: EpochId,
) -> impl Iterator<Item = UploadId> {
    let facts = manifests.iter().filter_map(|it| it.unverified().ok()).flat_map(|it| it.facts);
    let members = facts.flat_map(move |fact| match fact {
        Fact::Bundle(bundle) if bundle.epoch != epoch => bundle.members,
        _ => Vec::new(),
    });
    members.map(|(upload, _)| upload)
}

impl State {
    pub(super) fn apply_bundle(&mut self, update: &mut Update, bundle: &Bundle) -> Result<()> {
        let key = Table::Bundle.key((bundle.epoch, Hash::of(&encode(bundle))));
        // One of an epoch that has not begun could never be replaced.
        let is_early = self.epochs.strata.keys().all(|it| it.depth < bundle.epoch.depth);
        if is_early || update.tx.get::<Bundle>(&key)?.is_some() {
            return Ok(());
        }
        update.tx.put(key, bundle);
        // A stolen admin could date it back, to hide the names that a move has since given its members.
        let moved_to = self.epochs.strata.values().rfind(|it| {
            it.receives_moves
                && it.id > bundle.epoch
                && it.parents.iter().all(|parent| self.standing.closed.contains(parent))
        });
        let moved_to = moved_to.map(|stratum| stratum.id);
        for (id, slot) in bundle.slots() {
            let mut former = None;
            self.edit_upload(update, id, |row| {
                (former, row.slot) = (row.slot, row.slot.max(Some(slot)));
                row.epochs.extend(moved_to);
            })?;
            former.map_or(Ok(()), |former| note_edit(update, former.epoch))?;
        }
        Ok(())
    }

    /// Undoes [`Self::apply_bundle`]. Each member goes back to another bundle, or to its own name.
    pub(super) fn retract_bundle(&mut self, update: &mut Update, bundle: &Bundle) -> Result<()> {
        let key_of = |it: &Bundle| Table::Bundle.key((it.epoch, Hash::of(&encode(it))));
        if update.tx.get::<Bundle>(&key_of(bundle))?.is_none() {
            return Ok(());
        }
        update.tx.remove(key_of(bundle));
        let mut slots = BTreeMap::from_iter(bundle.slots().map(|(id, _)| (id, None)));
        for other in update.tx.values::<Bundle>(Table::Bundle.key(()))?.values() {
            for (id, slot) in other.slots() {
                slots.entry(id).and_modify(|best| *best = Some(slot).max(*best));
            }
        }
        for (id, slot) in slots {
            self.edit_upload(update, id, |row| row.slot = slot)?;
        }
        note_edit(update, bundle.epoch)
    }

    /// Whether a bundle that this device has yet to hear of could have replaced an upload.
    pub fn may_be_bundled(&self, row: &UploadRow) -> bool {
        let mut later = self.epochs.strata.keys().filter(|it| Some(*it) > row.epochs.first());
        self.format() >= Format::Three
            && row.complete.is_some()
            && (row.id.shift == BUNDLE_SHIFT || later.any(|it| !self.may_have_tried(row, *it)))
    }

    /// Extends the names of the members of bundles that a closing below `epoch` is without. A mover that
    /// has applied it may put them there.
    pub(super) fn doubt_missed_bundles(
        &mut self,
        update: &mut Update,
        missed: &[Signed<Manifest>],
        epoch: EpochId,
    ) -> Result<()> {
        for id in members_bundled_before(missed, epoch) {
            self.edit_upload(update, id, |row| {
                row.epochs.extend(row.slot.is_some_and(|it| it.epoch < epoch).then_some(epoch));
            })?;
        }
        Ok(())
    }

    /// The epochs in which members with this span may have had names.
    pub fn all_former_epochs(&self, span: &Span) -> Vec<EpochId> {
        self.former_epochs(span, self.epochs.strata.keys().copied())
    }

    /// The same, among some epochs.
    pub fn former_epochs(
        &self,
        span: &Span,
        among: impl IntoIterator<Item = EpochId>,
    ) -> Vec<EpochId> {
        let row = UploadRow {
            reserved: span.reserved.map(|epoch| (self.me, 1, epoch)),
            complete: span.is_complete.then(Default::default),
            epochs: span.put.clone(),
            ..UploadRow::new(UploadId { nonce: [0; 12], shift: 0 })
        };
        let last = self.end_of_names(span);
        let is_former = |it: &EpochId| {
            self.may_have_tried(&row, *it)
                && (last.is_none_or(|last| !self.is_beyond(*it, last))
                    || self.were_moved_unbundled(&span.put, *it))
        };
        among.into_iter().filter(is_former).collect()
    }

    /// The first epoch whose closing every later putter of these members has waited for. It waits only for
    /// those that receive no moves.
    fn end_of_names(&self, span: &Span) -> Option<EpochId> {
        let named = span.put.last().map_or(span.bundled, |put| span.bundled.max(*put));
        let is_awaited = |it: &&Arc<Stratum>| {
            !it.receives_moves
                && !self.is_astray(it.id)
                && (it.id == named || self.epochs.follows(it.id, named))
        };
        let mut later = self.epochs.strata.range(named..).map(|(_, it)| it);
        later.find(is_awaited).map(|it| it.id).filter(|_| !self.is_astray(named))
    }

    /// Whether all who have put in `epoch` had applied a closing of `last`. Programs before format 5 did not wait
    /// for that, and the sides of a fork that begins at `last` have each closed it in their own way.
    fn is_beyond(&self, epoch: EpochId, last: EpochId) -> bool {
        let is_or_follows = |earlier| epoch == earlier || self.epochs.follows(epoch, earlier);
        let next = self.epochs.strata.range(last..).map(|(id, _)| *id);
        let next = next.take_while(|it| it.depth <= last.depth.saturating_add(1));
        self.epochs.follows(epoch, last)
            && !self.is_astray(epoch)
            && next.filter(|it| it.depth > last.depth && !self.is_astray(*it)).all(is_or_follows)
            && self.authority.first_in(Format::Five).is_some_and(is_or_follows)
    }
}
