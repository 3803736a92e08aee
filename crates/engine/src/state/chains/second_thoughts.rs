//! Judging again a manifest that was applied before its author's demotion took hold.
//!
//! An author applies its manifest as it queues it, and a reader may meet one in a log that is then closed
//! without it. Whoever reads it later [withholds](super::backdating) what only an admin may say. Of those
//! facts only a bundle makes the two disagree on where content lies, so the first takes that back.

use std::sync::Arc;

use cranny_format::{
    bundle::Bundle,
    document::UploadId,
    enrolment::Role,
    manifest::{Fact, Manifest},
};

use super::{ManifestRow, backdating::Withheld};
use crate::{
    Db, Error, Result,
    state::{State, Update},
    tables::{self, Table},
};

fn bundles(manifest: &Manifest) -> impl Iterator<Item = &Bundle> {
    manifest.facts.iter().filter_map(|it| if let Fact::Bundle(it) = it { Some(it) } else { None })
}

impl State {
    /// Withholds from an applied manifest what a reader would that met it only now.
    pub(super) fn judge_again(
        &mut self,
        update: &mut Update,
        row: &ManifestRow,
        manifest: &Manifest,
    ) -> Result<()> {
        if update.judges_bundles_again
            && bundles(manifest).next().is_some()
            && manifest.sequence > self.chains.get(manifest.author).archived
            && self.reduced_role(manifest, row.epoch).is_some()
            && !self.archive.unread.values().any(|closing| {
                closing
                    .heads
                    .get(&manifest.author)
                    .is_some_and(|it| it.sequence >= manifest.sequence)
            })
        {
            // A bundle that was withheld from the start may be a copy of one that counts.
            let never_applied = Withheld::in_update(update, row.signed.hash())?;
            self.withhold(update, row, manifest, true)?;
            bundles(manifest)
                .filter(|bundle| !never_applied.contains(&Fact::Bundle((*bundle).clone())))
                .try_for_each(|bundle| self.retract_bundle(update, bundle))?;
        }
        Ok(())
    }

    /// Does so for each that a closing, which has just been read, is without.
    pub(in crate::state) fn judge_unarchived_again(&mut self, update: &mut Update) -> Result<()> {
        let doubtful = self.bundles_of_the_demoted(&update.tx.db)?;
        doubtful.iter().try_for_each(|(row, manifest)| self.judge_again(update, row, manifest))
    }

    /// Fails while a closing has yet to decide whether a bundle counts for every reader.
    pub fn check_bundle_counts(&self, db: &Arc<dyn Db>, upload: UploadId) -> Result<()> {
        let is_undecided = |(_, manifest): &(_, Manifest)| {
            self.standing.open.contains(&manifest.epoch)
                && bundles(manifest).any(|bundle| bundle.upload == upload)
        };
        match self.bundles_of_the_demoted(db)?.iter().any(is_undecided) {
            true => Err(Error::Waiting("an admin was demoted while it bundled small files")),
            false => Ok(()),
        }
    }

    /// The manifests with bundles that no archive holds, and whose authors are admins no longer.
    fn bundles_of_the_demoted(&self, db: &Arc<dyn Db>) -> Result<Vec<(ManifestRow, Manifest)>> {
        let changed = self.standing.top.stratum.roles.iter();
        let demoted =
            changed.filter(|(id, now)| **now < Role::Admin && self.ever_was(**id, Role::Admin));
        let mut found = Vec::new();
        for row in demoted.flat_map(|(id, _)| tables::values(db, Table::Manifest.key(*id))) {
            let row: ManifestRow = row?;
            let manifest = row.signed.unverified()?;
            if bundles(&manifest).next().is_some() {
                found.push((row, manifest));
            }
        }
        Ok(found)
    }
}
