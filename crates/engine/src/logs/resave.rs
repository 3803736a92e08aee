//! Saving again the files whose content a copy of this device has let go of.
//!
//! A copy gives up its twin's reservations, and its view frees chunks that the twin reuses. So before
//! either side of a fork is carried or counts as saved, such files get a [repack](crate::state::repacks)
//! from the user's own copies.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    VersionId,
    document::{Body, Chunk, Content, Version},
    enrolment::Role,
    manifest::Fact,
};

use super::Draft;
use crate::{
    Error, Result, Source, Space, VersionRef,
    blobs::Transfer,
    content::{self, Buffer, Item, Wanted},
    leased::shortfalls::Shortfall,
    state::{State, catalogue::VersionRow, chains::ManifestRow},
    tables::{self, Table},
};

/// A larger file is saved again only from the folder.
const IN_MEMORY_BYTES_MAX: u64 = 64 << 20;

/// Whether a draft says only what saving again needs to, which even a copy that is stopping may.
pub(super) fn only_saves_again(draft: &Draft) -> bool {
    let is_upload = |fact: &Fact| matches!(fact, Fact::Reserve { .. } | Fact::Upload(_));
    draft.is_resave || draft.closing.is_none() && draft.facts.iter().all(is_upload)
}

impl State {
    /// The last manifest of this device's that may have been written with no knowledge of a copy.
    fn exposed_up_to(&self) -> u64 {
        let chain = self.chains.get(self.me);
        if chain.forked > 0 && self.chains.is_stranded() {
            chain.head.sequence
        } else {
            chain.forked
        }
    }
}

impl Space {
    /// Saves again each live file of this device's forked or stranded manifests whose content may be gone.
    /// One that is gone, and is not on this disk either, is noted as lost, which keeps it from being
    /// [whole](Self::is_whole). Returns whether all are whole.
    #[boxed]
    pub(super) async fn save_forked_files_again(&self) -> Result<bool> {
        let exposed = self.with(State::exposed_up_to);
        if exposed == 0 {
            return Ok(true);
        }
        self.claims.forget_spares();
        self.read_compactions().await?;
        // A copy that is stopping cannot wait for new keys, which only it may be able to issue.
        let may_save = self.with(|state| {
            state.role(self.me) >= Role::Writer
                && (!state.local.cloned || state.check_writable().is_ok())
        });
        let (mut freed, mut is_whole) = (Vec::new(), true);
        for version in self.exposed_versions()? {
            if !(may_save && self.save_again(&version, &[]).await?) {
                let blobs = BTreeSet::from_iter(chunks_of(&version).flat_map(Chunk::blobs));
                // A compaction that was stopped may have deleted more than it has said.
                self.note_shortfalls(blobs.iter().copied().map(Shortfall::Blob))?;
                for blob in self.unsound(blobs)? {
                    is_whole = false;
                    let is_kept = self.upload_row(blob.upload)?.is_kept(blob.index);
                    freed.extend((!is_kept).then_some(blob));
                }
            }
        }
        if is_whole && may_save {
            self.db.write(self.forget_spare_blobs(|sequence| sequence <= exposed)?, false)?;
        }
        self.note_lost(freed).map(|()| is_whole)
    }

    /// Reads what has been dropped and freed so far, unless the archive is beyond reading.
    #[boxed]
    pub(super) async fn read_compactions(&self) -> Result<()> {
        match Box::pin(self.read_saved()).await {
            Err(Error::Missing | Error::Format(_)) => Ok(()),
            read => read,
        }
    }

    fn exposed_versions(&self) -> Result<Vec<Version>> {
        let (last, mut versions) = (self.with(State::exposed_up_to), Vec::new());
        let saved = self.with(|state| state.chains.surely_saved());
        // Both sides may have put a blob under one of these names.
        let (mut shared, mut finished) = (self.spare_blobs()?, BTreeMap::new());
        shared.retain(|_| self.with(|state| state.chains.get(self.me).forked > 0));
        for row in tables::values::<ManifestRow>(&self.db, Table::Manifest.key(self.me)) {
            let manifest = row?.signed.unverified()?;
            for fact in manifest.facts {
                match fact {
                    Fact::Version(it) if manifest.sequence <= last => {
                        versions.push((manifest.sequence, it));
                    }
                    Fact::Upload(it) if it.blobs.len() == 1 => {
                        let other = finished.insert(it.id, it.blobs[0]);
                        shared.extend(other.filter(|hash| *hash != it.blobs[0]).map(|_| it.id));
                    }
                    _ => {}
                }
            }
        }
        let mut exposed = Vec::new();
        for (sequence, version) in versions {
            let is_shared = chunks_of(&version).any(|chunk| shared.contains(&chunk.upload));
            let row = self.version_row(VersionRef { doc: version.doc, id: version.id })?;
            if is_shared && row.is_live()
                || self.may_lack_content(&version)?
                || (sequence > saved || is_shared) && self.was_undone(&version)?
            {
                exposed.push(version);
            }
        }
        Ok(exposed)
    }

    /// A file that was saved in a spare whose blob this disk still has, if the stores have the rest.
    async fn file_in_spare(&self, content: &Content) -> Result<Option<Arc<dyn Source>>> {
        let kept = self.spare_blobs()?;
        let spare = content.chunks.iter().find(|chunk| kept.contains(&chunk.upload));
        let Some(spare) = spare.filter(|_| content.size() <= IN_MEMORY_BYTES_MAX) else {
            return Ok(None);
        };
        let (transfer, file) =
            (Transfer::with_spare_blob(self, spare.upload)?, Buffer::new(content.size()));
        let content = self.relocated(content.clone())?;
        let wanted = vec![Wanted { content, have: None, sink: file.clone() }];
        match content::load(&self.runtime(), &self.content_key(), &transfer, wanted).await.remove(0)
        {
            Ok(()) => Ok(Some(Arc::new(file.take()))),
            Err(error @ Error::Unavailable { .. }) => Err(error),
            Err(_) => Ok(None),
        }
    }

    /// Whether a version is live, and a compaction or a move has had leave to delete some of it.
    fn may_lack_content(&self, version: &Version) -> Result<bool> {
        let row = |id| self.version_row(VersionRef { doc: version.doc, id });
        if !row(version.id)?.is_live() || chunks_of(version).next().is_none() {
            return Ok(false);
        }
        let mut is_exposed = false;
        for parent in &version.parents {
            is_exposed |= row(*parent)?.dropped;
        }
        Ok(is_exposed || !self.unsound(chunks_of(version).flat_map(Chunk::blobs))?.is_empty())
    }

    /// Whether another device has superseded a version whose content is gone, as one that forwards it does.
    fn was_undone(&self, version: &Version) -> Result<bool> {
        let this = VersionRef { doc: version.doc, id: version.id };
        if self.version_row(this)?.superseded.is_none_or(|by| by.author == self.me) {
            return Ok(false);
        }
        // This device may have saved it again, or changed it.
        for row in tables::values::<VersionRow>(&self.db, Table::Version.key(version.doc)) {
            if row?
                .body
                .is_some_and(|it| it.origin.author == self.me && it.parents.contains(&this.id))
            {
                return Ok(false);
            }
        }
        Ok(!self.unsound(chunks_of(version).flat_map(Chunk::blobs))?.is_empty())
    }

    /// A version that says the same as `old`, and supersedes it and these `forebears` of it.
    pub(super) fn repeat(&self, old: &Version, forebears: &[VersionId]) -> Result<Version> {
        Ok(Version {
            id: self.unused_repack_id(old.doc)?,
            parents: [&[old.id], forebears].concat(),
            generation: old.generation.saturating_add(1),
            ..old.clone()
        })
    }

    /// Uploads a version's bytes anew, and says whether this disk had them.
    #[boxed]
    pub(super) async fn save_again(&self, old: &Version, forebears: &[VersionId]) -> Result<bool> {
        let (Some(node), Some(content)) = (&old.node, old.content()) else { return Ok(false) };
        let this = VersionRef { doc: old.doc, id: old.id };
        for path in [Some(node.path.clone()), Some(self.conflict_name(&node.path, this)?), None] {
            let source = match path {
                Some(path) => self.local_file(path, content.size()).await,
                None => self.file_in_spare(content).await?,
            };
            let Some(source) = source else { continue };
            let (runtime, transfer) = (self.runtime(), Transfer::to_save(self));
            let item = Item { doc: old.doc, source, reusable: Vec::new() };
            let mut stored =
                content::store(&runtime, &self.content_key(), &transfer, vec![item]).await?;
            let same = stored.contents.remove(0).ok().filter(|new| new.hash == content.hash);
            let (Some(new), Body::File(_, attributes)) = (same, &node.body) else { continue };
            let mut repack = self.repeat(old, forebears)?;
            repack.node.iter_mut().for_each(|it| it.body = Body::File(new.clone(), *attributes));
            // A repack would give way to a version that undoes this one, which may not show yet.
            if self.was_undone(old)? || self.has_twin() && self.may_lack_content(old)? {
                repack.id = VersionId::drawn_in(self.format(), self.me, &mut self.rng()).bound_to(
                    old.doc,
                    repack.generation,
                    &repack.node,
                    &repack.parents,
                );
            }
            let draft = |state: &State| {
                transfer.clearance.check(state, self.now())?;
                transfer.keep(&stored.uploads.iter().map(|upload| upload.id).collect());
                let uploads = stored.uploads.into_iter().map(Fact::Upload);
                let facts = Vec::from_iter(uploads.chain([Fact::Version(repack)]));
                Ok(Draft { facts, is_resave: true, ..Draft::default() })
            };
            self.publish_with(draft, |_, _| Ok(())).await?;
            self.reach.rare("a file was saved again after a fork");
            return Ok(true);
        }
        Ok(false)
    }
}

pub(super) fn chunks_of(version: &Version) -> impl Iterator<Item = &Chunk> {
    version.content().into_iter().flat_map(|content| &content.chunks)
}
