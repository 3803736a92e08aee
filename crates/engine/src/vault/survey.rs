//! Which uploads are due for the vault.
//!
//! Vaulting a small upload by itself takes four times the requests of bundling it. So beyond the first few,
//! small uploads stay common until they are [bundled](crate::upkeep), and their bundle is vaulted.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    bundle::{BUNDLE_SHIFT, Bundle},
    document::UploadId,
};

use crate::{
    Result, Space,
    content::offload,
    state::{
        State, bundles,
        uploads::{self, UploadRow},
    },
    tables::{self, Table},
};

/// What a pass over the catalogue has found.
pub(super) struct Survey {
    /// The uploads that are old enough, and not vaulted.
    pub due: Vec<UploadId>,
    pub has_young: bool,
}

impl Space {
    /// Surveys as of a wall time. With `takes_all`, no small upload is left for a bundle.
    pub(super) async fn survey_for_vault(&self, wall: u64, takes_all: bool) -> Result<Survey> {
        let cutoff = wall.saturating_sub(self.with(|it| it.vaulting_age().as_secs()));
        let space = self.clone();
        offload(&self.runtime(), move || {
            let ages = space.old_among(&space.candidates(takes_all)?, cutoff)?;
            let old = ages.iter().filter(|(_, is_old)| **is_old);
            let due = Vec::from_iter(old.map(|(id, _)| *id));
            Ok(Survey { has_young: due.len() < ages.len(), due })
        })
        .await
    }

    /// The common uploads that may be vaulted once they are old.
    fn candidates(&self, takes_all: bool) -> Result<BTreeSet<UploadId>> {
        // An archive's pages must stay within everyone's reach.
        let archive = self.with(State::archive_uploads);
        let (mut common, mut loose) = (BTreeSet::new(), Vec::new());
        let mut room = if takes_all { u64::MAX } else { self.reach.env.members_min() };
        for row in uploads::stored(&self.db) {
            let row = row?;
            if archive.contains(&row.id) || !row.blobs().any(|blob| row.is_kept(blob.index)) {
                continue;
            }
            let is_small = row.size_as_member().is_some();
            let is_shelved = self.with(|state| state.vault_of(&row, row.id.blob(0))).is_some();
            room = room.saturating_sub((is_small && is_shelved).into());
            if !self.with(|state| state.common_until(&row).is_none() && state.may_vault(&row)) {
                continue;
            }
            match is_small && !is_shelved {
                true => loose.push(row.id),
                // No bundle takes one that has places in a vault.
                false => _ = common.insert(row.id),
            }
        }
        common.extend(loose.into_iter().zip(0..room).map(|(id, _)| id));
        Ok(common)
    }

    /// Whether each of these uploads that a version names was named by `cutoff`. A bundle is as young as its
    /// youngest member.
    fn old_among(
        &self,
        uploads: &BTreeSet<UploadId>,
        cutoff: u64,
    ) -> Result<BTreeMap<UploadId, bool>> {
        let holders = self.holders_among(uploads)?;
        let mut members = BTreeMap::<UploadId, bool>::new();
        for row in self.version_rows(Table::Version.key(())).take_while(|_| !holders.is_empty()) {
            let (_, row) = row?;
            let Some((body, content)) = row.body.as_ref().zip(row.content()) else { continue };
            for chunk in content.chunks.iter().filter(|it| holders.contains_key(&it.upload)) {
                *members.entry(chunk.upload).or_default() |= body.origin.seen_at <= cutoff;
            }
        }
        let mut ages = BTreeMap::new();
        members.iter().for_each(|(id, is_old)| *ages.entry(holders[id]).or_insert(true) &= is_old);
        Ok(ages)
    }

    /// These uploads and their members, each with the upload that is stored for it.
    fn holders_among(&self, uploads: &BTreeSet<UploadId>) -> Result<BTreeMap<UploadId, UploadId>> {
        let mut holders = BTreeMap::from_iter(uploads.iter().map(|id| (*id, *id)));
        let has_bundles = uploads.iter().any(|id| id.shift == BUNDLE_SHIFT);
        let all = tables::values::<Bundle>(&self.db, Table::Bundle.key(()));
        for bundle in all.take_while(|_| has_bundles) {
            let bundle = bundle?;
            for (id, slot) in bundle.slots().take_while(|_| uploads.contains(&bundle.upload)) {
                let is_current = bundles::slot(&*self.db, id)? == Some(slot);
                holders.extend(is_current.then_some((id, bundle.upload)));
            }
        }
        Ok(holders)
    }
}

impl State {
    /// Whether an upload is finished for good, and a statement in the newest epoch would count.
    fn may_vault(&self, row: &UploadRow) -> bool {
        // The device that an id names can still replace what another has said of that upload.
        let is_final = row.reserved.is_some_and(|(owner, _, born)| {
            row.id.names(owner) || !self.standing.open.contains(&born)
        });
        let latest = row.epochs.last().copied().max(row.vaulting.mark.map(|(since, _)| since));
        let is_behind = latest <= Some(self.standing.top.id());
        row.complete.is_some() && is_final && is_behind
    }
}
