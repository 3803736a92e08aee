//! The blobs that a read has found in no store. They are remembered on disk until a later read or a
//! repair finds them, so that nothing is built on them and no local copy is given up for them.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DocId, DocPath, Hash,
    document::{BlobId, Chunk, UploadId},
    encode,
};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, Result, Space, VersionRef,
    leased::shortfalls::Shortfall,
    state::{bundles, catalogue::VersionRow},
    tables::{self, Key, Table},
};

/// A row of [`Table::Loss`].
#[derive(Serialize, Deserialize)]
struct Loss {
    blob: BlobId,
    /// The documents with a version that needs it, once the catalogue has been searched for those.
    documents: Option<BTreeSet<DocId>>,
}

/// Its row says that a blob arrived cut short, and that no trial could tell the store's fault from a proxy's.
fn cut_key(blob: BlobId) -> Key {
    Table::Precautions.key(("cut short", blob.upload, u64::from(blob.index)))
}

impl Space {
    pub(super) fn note_untried_cut(&self, blob: BlobId) -> Result<()> {
        Ok(self.db.write(Batch::from([(cut_key(blob).0, Some(encode(&())))]), true)?)
    }

    /// Whether a version that counts as lost may only have been cut short on its way here.
    pub fn is_loss_in_doubt(&self, version: VersionRef) -> bool {
        let blobs = self.version_row(version).and_then(|row| self.blobs_of(&row));
        blobs.into_iter().flatten().any(|blob| matches!(self.db.get(&cut_key(blob).0), Ok(Some(_))))
    }

    /// Remembers that these blobs are lost, and has this device look for a way to put them back.
    pub(crate) fn note_lost(&self, blobs: impl IntoIterator<Item = BlobId>) -> Result<()> {
        let (mut rows, mut new) = (Batch::new(), Vec::new());
        for blob in blobs {
            if !self.is_lost(blob)? {
                rows.insert(Table::Loss.key(blob).0, Some(encode(&Loss { blob, documents: None })));
                // Devices that hear of a loss, and find the same, must not keep telling each other.
                let is_echo = tables::any(&*self.db, &Table::Unvouched.key(blob.upload))?
                    && self.with(|state| state.is_told_lost(blob.upload));
                rows.insert(Table::UntoldLoss.key(blob).0, (!is_echo).then(|| encode(&blob)));
                new.push(Shortfall::Blob(blob));
            }
        }
        if !rows.is_empty() {
            self.note_shortfalls(new)?;
            self.db.write(rows, true)?;
            self.reach.announce_change();
        }
        Ok(())
    }

    /// The same for blobs that reads have not found, unless those reads may have been spoiled on their way.
    #[boxed]
    pub(crate) async fn conclude_lost(&self, blobs: Vec<BlobId>) -> Result<()> {
        self.rule_out_the_way(blobs.clone()).await?;
        self.note_lost(blobs)
    }

    /// Notes that the stores have a blob.
    pub(crate) fn note_found(&self, blob: BlobId) -> Result<()> {
        self.freight.spoiled.forget(blob);
        if self.is_lost(blob)? {
            let keys = [Table::Loss.key(blob), Table::UntoldLoss.key(blob), cut_key(blob)];
            let rows = keys.map(|key| (key.0, None));
            self.db.write(Batch::from(rows), false)?;
            self.reach.announce_change();
        }
        Ok(())
    }

    pub(crate) fn lost_blobs(&self) -> Result<Vec<BlobId>> {
        tables::values::<Loss>(&self.db, Table::Loss.key(())).map(|it| Ok(it?.blob)).collect()
    }

    /// Whether any blob of an upload is lost, or may be.
    pub(crate) fn is_damaged(&self, upload: UploadId) -> Result<bool> {
        Ok(tables::any(&*self.db, &Table::Loss.key(upload))?
            || self.with(|state| state.is_told_lost(upload)))
    }

    /// Those of these blobs that nothing may be built on: they are lost, freed or given up.
    pub(crate) fn unsound(&self, blobs: impl IntoIterator<Item = BlobId>) -> Result<Vec<BlobId>> {
        let mut uploads = BTreeMap::<_, BTreeSet<_>>::new();
        for blob in blobs {
            // Only a stolen admin bundles an upload before it is complete.
            let member =
                bundles::member(&*self.db, blob.upload)?.filter(|it| it.complete.is_some());
            let blob = member.and_then(|row| row.slot).map_or(blob, |slot| slot.blob());
            uploads.entry(blob.upload).or_default().insert(blob);
        }
        let mut unsound = Vec::new();
        for (upload, blobs) in uploads {
            let row = self.upload_row(upload)?;
            for blob in blobs {
                if row.released || !row.is_kept(blob.index) || self.is_lost(blob)? {
                    unsound.push(blob);
                }
            }
        }
        Ok(unsound)
    }

    /// Whether some of a version's content was found in no store.
    pub fn has_lost_content(&self, version: VersionRef) -> Result<bool> {
        if !tables::any(&*self.db, &Table::Loss.key(()))? {
            return Ok(false);
        }
        for blob in self.blobs_of(&self.version_row(version)?)? {
            if self.is_lost(blob)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The files whose saved content no store holds any more, and that could not be made again.
    /// So are those that no archive holds. Saving them anew mends that.
    pub fn lost_files(&self) -> Result<Vec<(DocPath, VersionRef)>> {
        let losses = self.losses()?;
        let documents = BTreeSet::from_iter(losses.values().flatten());
        let mut files = Vec::new();
        for row in documents.into_iter().flat_map(|it| self.version_rows(Table::Version.key(*it))) {
            let (version, row) = row?;
            if row.is_live() && self.blobs_of(&row)?.iter().any(|blob| losses.contains_key(blob)) {
                files.extend(row.path().map(|path| (path.clone(), version)));
            }
        }
        files.extend(self.orphans()?.into_iter().filter_map(|(path, it)| Some((path?, it))));
        files.sort();
        files.dedup();
        Ok(files)
    }

    /// Changes whenever a blob is lost or found. There is none if nothing is lost, or if
    /// [`Self::lost_files`] has other causes too.
    pub fn loss_stamp(&self) -> Result<Option<Hash>> {
        let blobs = self.lost_blobs()?;
        let tells = !blobs.is_empty() && !tables::any(&*self.db, &Table::Orphan.key(()))?;
        Ok(tells.then(|| Hash::of(&encode(&blobs))))
    }

    pub(crate) fn is_lost(&self, blob: BlobId) -> Result<bool> {
        Ok(self.db.get(&Table::Loss.key(blob).0)?.is_some())
    }

    /// The lost blobs, each with the documents that need it. Versions share chunks only within a
    /// document, so the catalogue is searched once for each loss.
    fn losses(&self) -> Result<BTreeMap<BlobId, BTreeSet<DocId>>> {
        let (mut known, mut new) = (BTreeMap::new(), BTreeMap::<_, BTreeSet<_>>::new());
        for loss in tables::values(&self.db, Table::Loss.key(())) {
            match loss? {
                Loss { blob, documents: Some(documents) } => known.insert(blob, documents),
                Loss { blob, documents: None } => new.insert(blob, BTreeSet::new()),
            };
        }
        if new.is_empty() {
            return Ok(known);
        }
        for row in self.version_rows(Table::Version.key(())) {
            let (version, row) = row?;
            for blob in self.blobs_of(&row)? {
                new.get_mut(&blob).map(|documents| documents.insert(version.doc));
            }
        }
        let mut rows = Batch::new();
        for (blob, documents) in new {
            // It may have turned up during the search.
            if self.is_lost(blob)? {
                let loss = Loss { blob, documents: Some(documents.clone()) };
                rows.insert(Table::Loss.key(blob).0, Some(encode(&loss)));
                known.insert(blob, documents);
            }
        }
        // If the disk is full, the search is only made again.
        let _ = self.db.write(rows, false);
        Ok(known)
    }

    /// The stored blobs that a version needs.
    pub(crate) fn blobs_of(&self, row: &VersionRow) -> Result<Vec<BlobId>> {
        let chunks = row.content().into_iter().flat_map(|content| &content.chunks);
        chunks.flat_map(Chunk::blobs).map(|blob| bundles::holder(&*self.db, blob)).collect()
    }
}
