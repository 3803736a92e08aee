//! Dropping versions, on the word of an admin that may be stolen.
//!
//! A drop takes no live version, and one that waits for its version's end lapses with its author. A thief
//! cannot name what a vault holds, so in a space with one, a version that is dropped within this device's
//! own history period is *set aside*. A lender [keeps its content](crate::blobs), and can list it again.

use std::sync::Arc;

use cranny_format::{DeviceId, DocId, VersionId, epoch::EpochId, manifest::Vector};

use super::{
    State, Update,
    catalogue::{self, VersionRow, version_of},
    facts::raise,
};
use crate::{
    Db, Result, VersionRef,
    tables::{self, Key, KeyPart, Table},
};

/// The parts of [`Table::Drops`].
#[derive(Clone, Copy)]
enum Part {
    /// Document, version: when it was superseded or dropped, and its row.
    SetAside,
    /// Document, version: the author of its drop in [`Table::EarlyDrop`].
    Early,
    /// Document, version: nothing, for one that a log has dropped before it arrived.
    Awaited,
}

impl Part {
    fn key(self, fields: impl KeyPart) -> Key {
        Table::Drops.key((self as u64, fields))
    }
}

impl State {
    pub(super) fn apply_drop(
        &self,
        update: &mut Update,
        author: DeviceId,
        versions: &[(DocId, VersionId)],
        seen: &Vector,
    ) -> Result<()> {
        let key = Table::DropSeen.key(());
        let mut all: Vector = update.tx.get(&key)?.unwrap_or_default();
        raise(&mut all, seen);
        update.tx.put(key, &all);
        // Until their successors are read too, the files would seem to be gone.
        let is_early = !update.is_caught_up && !self.chains.covers(seen);
        for version in versions.iter().map(|&(doc, id)| VersionRef { doc, id }) {
            // Whether a drop counts can depend on when it is read: its author may have been demoted. So
            // it must not decide which files there are.
            if is_early || catalogue::read(update, version)?.is_live() {
                update.tx.put(Table::EarlyDrop.key(version), &(version.doc, version.id));
                update.tx.put(Part::Early.key(version), &author);
            } else {
                drop_superseded(update, version)?;
            }
        }
        Ok(())
    }

    /// Voids the drops of live versions by those that a closing has shut out. Each would take its version
    /// out of the history at the next edit, however long after `done`.
    pub(super) fn void_early_drops(&mut self, update: &mut Update, below: EpochId) -> Result<()> {
        for (key, author) in update.tx.values::<DeviceId>(Part::Early.key(()))? {
            let (version, stratum) = (version_of(&key), self.epochs.strata.get(&below));
            let row = catalogue::read(update, version)?;
            if stratum.is_some_and(|it| it.excluded.contains(&author))
                && row.is_live()
                && row.body.is_some()
            {
                update.rare.push("a revoked admin had dropped a live version");
                update.tx.remove(Table::EarlyDrop.key(version));
                update.tx.remove(Key(key));
                // Whoever joins after that edit would obey the drop in the archive.
                if self.is_acting_admin() {
                    self.doubts.edit(update, |doubts| doubts.found_omissions = true);
                }
            }
        }
        Ok(())
    }
}

/// Drops the versions that were left until this device had caught up.
pub(crate) fn finish_early(update: &mut Update) -> Result<()> {
    for row in tables::values(&update.tx.db.clone(), Table::EarlyDrop.key(())) {
        let version = row.map(|(doc, id)| VersionRef { doc, id })?;
        if !catalogue::read(update, version)?.is_live() {
            drop_superseded(update, version)?;
        }
    }
    Ok(())
}

/// Drops a version that has just been superseded, if a drop was waiting for that.
pub(super) fn note_superseded(update: &mut Update, version: VersionRef) -> Result<()> {
    match update.is_caught_up && is_early(update, version)? {
        true => drop_superseded(update, version),
        false => Ok(()),
    }
}

/// Whether a dropped version arrives for the first time. If not, its parents are all superseded.
pub(super) fn take_awaited(update: &mut Update, version: VersionRef) -> Result<bool> {
    let key = Part::Awaited.key(version);
    let is_awaited = update.tx.get::<()>(&key)?.is_some();
    if is_awaited {
        update.tx.remove(key);
    }
    Ok(is_awaited)
}

/// Drops a version, live or not.
pub(super) fn forget(update: &mut Update, version: VersionRef) -> Result<VersionRow> {
    if is_early(update, version)? {
        update.tx.remove(Table::EarlyDrop.key(version));
        update.tx.remove(Part::Early.key(version));
    }
    take_awaited(update, version)?;
    let row = catalogue::forget(update, version)?;
    let ended_at = row.superseded.map_or(update.wall, |by| by.seen_at);
    if row.body.is_some() && update.vault_cutoff.is_some_and(|cutoff| ended_at > cutoff) {
        update.tx.put(Part::SetAside.key(version), &(ended_at, &row));
    }
    Ok(row)
}

/// The versions that are set aside, each with the time at which its history period began.
pub(crate) fn set_aside(
    db: &Arc<dyn Db>,
) -> impl Iterator<Item = Result<(VersionRef, u64, VersionRow)>> + use<> {
    tables::rows(db, Part::SetAside.key(())).map(|row| {
        let (key, value) = row?;
        tables::parse(&value).map(|(ended_at, row)| (version_of(&key), ended_at, row))
    })
}

/// Lets go of a version that was set aside.
pub(crate) fn release(update: &mut Update, version: VersionRef) {
    update.tx.remove(Part::SetAside.key(version));
}

fn is_early(update: &Update, version: VersionRef) -> Result<bool> {
    Ok(update.tx.get::<(DocId, VersionId)>(&Table::EarlyDrop.key(version))?.is_some())
}

fn drop_superseded(update: &mut Update, version: VersionRef) -> Result<()> {
    let row = forget(update, version)?;
    if row.body.is_none() && !row.dropped {
        update.tx.put(Part::Awaited.key(version), &());
    }
    Ok(())
}
