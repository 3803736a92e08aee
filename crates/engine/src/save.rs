//! Saving and fetching documents.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    DeviceId, DocId, Format, Hash, VersionId,
    document::{Body, Chunk, Content, Node, Version},
    encode, encoded_size,
    enrolment::Role,
    limits::{FILE_BYTES_MAX, MANIFEST_BYTES_MAX, MANIFEST_FACTS_MAX},
    manifest::Fact,
};
use futures::future::OptionFuture;

use crate::{
    Batch, Change, Error, Fetch, Outcome, Result, Space, Target, VersionRef, Written,
    blobs::Transfer,
    content::{self, Buffer, Item, SMALL_SHIFT, Wanted},
    logs::{Draft, SEAT_TAKEN},
    state::{
        State, Update, bundles,
        catalogue::{VersionRow, file_info},
        missing,
    },
    tables::{self, Table},
};

/// How long a source's word that it is wanted counts. Asking again may cost the whole save, so a
/// busy file must not be asked twice in a row.
const ANSWER_LASTS: std::time::Duration = std::time::Duration::from_millis(500);

/// The room for one save's versions. The rest of its manifest is for its uploads, and whatever else is due.
const VERSION_BYTES_MAX: usize = MANIFEST_BYTES_MAX / 8 * 7;
/// Each version counts for at least this much, which leaves as many facts again for the rest.
const VERSION_BYTES_MIN: usize = 2 * VERSION_BYTES_MAX / MANIFEST_FACTS_MAX;

impl Space {
    /// Uploads the changes' content, then writes one manifest. Calls may overlap. The outcome of the
    /// changes for which that has no room is [`Error::NO_ROOM`].
    ///
    /// `remember` runs once, when the manifest enters this device's chain, and its batch is
    /// committed with it. It must not call back into the space.
    ///
    /// `Ok` means saved in the stores. After an error, if `remember` ran, the manifest is queued,
    /// and [`Self::run`] or [`Self::refresh`] will publish it. If it did not, nothing has changed.
    pub async fn save(
        &self,
        changes: Vec<Change>,
        remember: impl FnOnce(&[Outcome]) -> Batch + Send,
    ) -> Result<Vec<Outcome>> {
        self.save_tied(changes, &[], || Ok(()), remember).await
    }

    /// [`Self::save`] with `knots`: the positions of changes that are saved together or not at all.
    /// If one fails, the outcome of the others is [`Error::Waiting`]. Of those in a knot that want
    /// one path, the first gets the name.
    ///
    /// `confirm` runs just before the manifest is signed, and its error ends the save. Of the
    /// space it may ask only [`Self::stands`]. A source that is no longer wanted by then is left
    /// out, or ends the save, with [`Error::UNWANTED`].
    pub async fn save_tied(
        &self,
        mut changes: Vec<Change>,
        knots: &[Vec<usize>],
        confirm: impl FnOnce() -> Result<()> + Send,
        remember: impl FnOnce(&[Outcome]) -> Batch + Send,
    ) -> Result<Vec<Outcome>> {
        if self.with(|state| state.role(self.me)) < Role::Writer && self.is_caught_up() {
            return Err(Error::Forbidden("this device may only read this space"));
        }
        self.attend();
        self.settle().await?;
        self.catch_up_once().await?;
        self.give_way_to_news().await;
        self.with(State::check_misgivings)?;
        let mut transfer = Transfer::to_save(self);
        let epoch = self.hold_cleared_epoch(&transfer.clearance).await?.epoch.id();
        self.look_behind(epoch).await?;
        // Until this disk has the seat, a copy of it may let go of any chunk.
        self.settle_to_write().await?;
        let is_stranded = || self.with(|state| state.chains.is_stranded());
        let was_stranded = is_stranded();

        // Until the manifest is in the chain, no view may release the chunks that it reuses.
        let _reuse = self.claims.begin_reuse();
        let mut rng = self.rng();
        let mut fresh = DocId::random(&mut rng);
        let (mut plans, mut items) = (Vec::new(), Vec::new());
        for change in &mut changes {
            change.base = self.past_repeats(&change.base)?;
            let mut plan = self.plan(change, &mut fresh)?;
            if let (Ok(plan), Target::File { source, path, .. }) = (&mut plan, &change.target) {
                let reusable = if was_stranded { Vec::new() } else { self.reusable(&change.base)? };
                let mut item = Item { doc: plan.doc, source: source.clone(), reusable };
                transfer.expect(items.len(), &mut item, path, change.base.is_empty())?;
                if item.doc != plan.doc {
                    *plan = Plan::of_new(item.doc);
                }
                items.push(item);
            }
            if let Target::Copy { of, .. } = change.target {
                let copied = if was_stranded { None } else { self.reusable_whole(of)? };
                let with =
                    |plan| Ok(Plan { copied: Some(copied.ok_or(Error::NEEDS_BYTES)?), ..plan });
                plan = plan.and_then(with);
            }
            plans.push(plan);
        }
        let (runtime, key) = (self.runtime(), self.content_key());
        let size: u64 = items.iter().map(|item| item.source.size()).sum();
        let is_small = (1..=1 << SMALL_SHIFT).contains(&size);
        if is_small {
            self.check_spare().await?;
        }
        let is_brief = is_small && self.claims.has_spare();
        let prepared = OptionFuture::from(is_brief.then(|| self.prepare_put()));
        let stored = content::store(&runtime, &key, &transfer, items);
        let stored = tokio::join!(biased; stored, self.look_ahead(), prepared).0?;

        let uploaded = !stored.uploads.is_empty();
        let (mut contents, mut ready) = (stored.contents.into_iter(), Vec::new());
        let (sources, asked_at) = (Vec::from_iter(changes.iter().map(source_of)), self.now());
        let check_wanted = |at: usize| match &sources[at] {
            Some(source) if !source.is_wanted() => Err(Error::UNWANTED),
            _ => Ok(()),
        };
        for (at, (change, plan)) in changes.into_iter().zip(plans).enumerate() {
            ready.push(plan.and_then(|mut plan| {
                let node = match change.target {
                    Target::File { path, attributes, .. }
                    | Target::Copy { path, attributes, .. } => {
                        let content = plan.copied.take().map(Ok).or_else(|| contents.next());
                        let content = content.expect("each planned file was stored")?;
                        check_wanted(at)?;
                        let attributes = match change.base.is_empty() {
                            true => attributes,
                            false => self.unfollowed(attributes),
                        };
                        let attributes = crate::databases::stored_in(self.format(), attributes);
                        Some(Node { path, body: Body::File(content, attributes) })
                    }
                    Target::Folder(path) => Some(Node { path, body: Body::Folder }),
                    Target::Deleted => None,
                };
                Ok((plan, node))
            }));
        }
        for knot in knots {
            if knot.iter().any(|at| ready[*at].is_err()) {
                for at in knot.iter().filter(|at| ready[**at].is_ok()).collect::<Vec<_>>() {
                    ready[*at] = Err(Error::Waiting("a change that it depends on has failed"));
                }
            }
            rank_in_order(&mut ready, knot);
        }
        let size = |it: &Result<(Plan, _)>| it.as_ref().map_or(0, |(plan, node)| plan.size(node));
        for at in beyond_one_manifest(&Vec::from_iter(ready.iter().map(size)), knots) {
            ready[at] = Err(Error::NO_ROOM);
        }
        let nodes = ready.iter().flatten().filter_map(|(_, node)| node.as_ref());
        let chunks = nodes.flat_map(|node| match &node.body {
            Body::File(content, _) => &content.chunks[..],
            Body::Folder => &[],
        });
        let used = BTreeSet::from_iter(chunks.map(|chunk| chunk.upload));
        let mut facts = Vec::new();
        for upload in stored.uploads {
            let is_used = used.contains(&upload.id);
            facts.extend(transfer.finish(upload, is_used)?);
        }
        let author = (self.me, self.format());
        let mut write = |(plan, node): (Plan, _)| plan.write(author, node, &mut facts, &mut rng);
        let outcomes: Vec<_> = ready.into_iter().map(|one| one.map(&mut write)).collect();
        if facts.is_empty() {
            self.db.write(remember(&outcomes), true)?;
            return Ok(outcomes);
        }
        let wants_spare = uploaded && self.is_resident() && !self.claims.has_spare();
        let (spare, reservation) = wants_spare.then(|| transfer.spare(epoch)).unzip();
        facts.extend(reservation);
        self.look_behind(self.hold_cleared_epoch(&transfer.clearance).await?.epoch.id()).await?;
        let uploads = facts.iter().filter_map(|fact| match fact {
            Fact::Upload(upload) => Some(upload),
            _ => None,
        });
        let uploads = Vec::from_iter(uploads);
        transfer.confirm(uploads).await?;
        let commit = |state: &mut State, update: &mut Update| {
            transfer.keep_spare_blob(update, state.chains.get(self.me).head.sequence);
            update.tx.batch.append(&mut remember(&outcomes));
            Ok(())
        };
        let draft = |state: &State| {
            confirm()?;
            if self.now() > asked_at + ANSWER_LASTS {
                (0..outcomes.len())
                    .filter(|at| outcomes[*at].is_ok())
                    .try_for_each(check_wanted)?;
            }
            transfer.clearance.check(state, self.now())?;
            self.check_content_of(&facts)?;
            transfer.keep(&used);
            Ok(Draft::from(facts))
        };
        self.publish_with(draft, commit).await?;
        // A save that began stranded has put every chunk itself.
        if !was_stranded && is_stranded() {
            return Err(SEAT_TAKEN);
        }
        spare.into_iter().for_each(|spare| transfer.keep_spare(spare));
        self.vouch(&|upload| used.contains(upload)).await?;
        Ok(outcomes)
    }

    /// Fetches many files at once, each blob once, in bounded memory. Gives a result for each.
    #[boxed]
    pub async fn fetch(&self, fetches: Vec<Fetch>) -> Vec<Result<()>> {
        let (mut results, mut wanted, mut versions) = (Vec::new(), Vec::new(), Vec::new());
        for Fetch { version, have, sink } in fetches {
            results.push(self.content_of(version).map(|content| {
                versions.push((version, content.clone()));
                wanted.push(Wanted {
                    content,
                    have: have.and_then(|old| self.content_of(old).ok()),
                    sink,
                });
            }));
        }
        let loaded =
            content::load(&self.runtime(), &self.content_key(), &Transfer::new(self), wanted).await;
        let started = results.iter_mut().filter(|result| result.is_ok());
        for ((result, loaded), (version, content)) in started.zip(loaded).zip(versions) {
            *result = loaded.map_err(|error| match error {
                Error::Missing if self.with(State::may_be_left_behind) => Error::Waiting(
                    "the content is moving under new keys, which an admin's device must hand over",
                ),
                Error::Missing if self.content_of(version).is_ok_and(|now| now != content) => {
                    Error::Waiting("the content is no longer in the bundle that was asked for")
                }
                Error::Missing if self.let_lapse(version) == Ok(true) => Error::Invalid(
                    "that version is past the history period, and is no longer kept".into(),
                ),
                error => error,
            });
        }
        results
    }

    /// Fetches one version of a file into memory.
    #[boxed]
    pub async fn read(&self, version: VersionRef) -> Result<Vec<u8>> {
        let buffer = Buffer::new(self.content_of(version)?.size());
        self.fetch(vec![Fetch { version, have: None, sink: buffer.clone() }]).await.remove(0)?;
        Ok(buffer.take())
    }

    /// Whether a version is live, or gave way only to one that repeats it. Nobody has changed it.
    pub fn stands(&self, version: VersionRef) -> Result<bool> {
        for version in self.past_repeats(&[version])? {
            let row = self.version_row(version)?;
            if row.is_live() && row.body.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the stores have the content of a version, or of one that repeats it, for all that
    /// this device knows. A manifest can be in the stores without that.
    pub fn is_whole(&self, version: VersionRef) -> Result<bool> {
        for version in self.past_repeats(&[version])? {
            if self.unsound(self.blobs_of(&self.version_row(version)?)?)?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails if a version among `facts` names a blob that has gone since its save began.
    fn check_content_of(&self, facts: &[Fact]) -> Result<()> {
        let contents = facts.iter().filter_map(|fact| match fact {
            Fact::Version(version) => version.content(),
            _ => None,
        });
        let blobs = contents.flat_map(|content| &content.chunks).flat_map(Chunk::blobs);
        let has_gone = Error::Waiting("some content left the stores while it was being saved");
        self.unsound(blobs)?.is_empty().then_some(()).ok_or(has_gone)
    }

    /// The versions that a change of `base` supersedes. One that was repacked, or that went on
    /// unchanged as an offshoot, is stood for by what repeats it.
    fn past_repeats(&self, base: &[VersionRef]) -> Result<Vec<VersionRef>> {
        let mut current = Vec::new();
        for &version in base {
            let (row, mut starts) = (self.version_row(version)?, Vec::new());
            if !row.is_live() {
                let shown =
                    |row: &VersionRow| (row.path().cloned(), row.content().map(|it| it.hash));
                let is_start = |it: &VersionRow| it.body.iter().any(|it| it.parents.is_empty());
                let rows = self.version_rows(Table::Version.key(version.offshoot().doc));
                starts = rows.collect::<Result<_>>()?;
                starts.retain(|(_, start)| is_start(start) && shown(start) == shown(&row));
            }
            current.extend(starts.is_empty().then_some(version));
            current.extend(starts.into_iter().map(|(start, _)| start));
        }
        self.past_repacks(&current)
    }

    pub(crate) fn version_row(&self, version: VersionRef) -> Result<VersionRow> {
        Ok(tables::get(&*self.db, &Table::Version.key(version))?.unwrap_or_default())
    }

    fn content_of(&self, version: VersionRef) -> Result<Content> {
        // A revoked device's database is gone, which says nothing about the version.
        self.reach.check_running()?;
        let content = self.version_row(version)?.content().cloned();
        self.relocated(content.ok_or_else(|| {
            Error::Invalid("that version is not a file, or is no longer kept".into())
        })?)
    }

    /// Works out which document a change continues. The inner error refuses only this change.
    fn plan(&self, change: &Change, fresh: &mut DocId) -> Result<Result<Plan>> {
        match &change.target {
            Target::File { source, .. } if source.size() > FILE_BYTES_MAX => {
                return Ok(Err(Error::Invalid(
                    "files over 256 GiB cannot be synced; split it".into(),
                )));
            }
            Target::Deleted if change.base.is_empty() => {
                return Ok(Err(Error::Invalid("there is nothing to delete".into())));
            }
            _ => {}
        }
        let doc = change.base.first().map_or_else(|| next_doc(fresh), |base| base.doc);
        let mut plan = Plan::of_new(doc);
        for base in change.base.iter().filter(|base| base.id != START) {
            plan.parents.entry(base.doc).or_default().push(base.id);
            plan.generation = plan.generation.max(self.generation(*base)?.saturating_add(1));
        }
        if let Target::File { path, .. } | Target::Copy { path, .. } = &change.target
            && !change.base.is_empty()
        {
            // A new version is no ancestor of what this device has seen, and must not be taken for one.
            plan.generation = plan.generation.max(missing::least_generation(&self.db, doc, path)?);
        }
        Ok(Ok(plan))
    }

    /// Whether a [`Target::Copy`] of a version would do without its bytes.
    pub fn can_copy(&self, version: VersionRef) -> Result<bool> {
        Ok(!self.with(|state| state.chains.is_stranded())
            && self.reusable_whole(version)?.is_some())
    }

    /// The content of a version, or of one that repeats it, if all of it is [`Self::reusable`].
    fn reusable_whole(&self, version: VersionRef) -> Result<Option<Content>> {
        for version in self.past_repeats(&[version])? {
            let (row, chunks) = (self.version_row(version)?, self.reusable(&[version])?);
            if let Some(content) = row.content().filter(|it| it.chunks == chunks) {
                return Ok(Some(content.clone()));
            }
        }
        Ok(None)
    }

    /// The chunks of those bases that are live. No view of this device's has seen them superseded,
    /// so no compactor can be deleting them. That does not hold while its queue is stranded.
    fn reusable(&self, bases: &[VersionRef]) -> Result<Vec<Chunk>> {
        let mut chunks = Vec::new();
        for base in bases {
            let row = self.version_row(*base)?;
            chunks.extend(
                row.content().filter(|_| row.is_live()).into_iter().flat_map(|c| &c.chunks),
            );
        }
        let unsound = self.unsound(chunks.iter().flat_map(Chunk::blobs))?;
        let unsound = BTreeSet::from_iter(unsound.iter().map(|blob| blob.upload));
        for upload in BTreeSet::from_iter(chunks.iter().map(|chunk: &Chunk| chunk.upload)) {
            let holder = bundles::holder(&*self.db, upload.blob(0))?.upload;
            if unsound.contains(&holder) || self.is_damaged(holder)? {
                chunks.retain(|chunk| chunk.upload != upload);
            }
        }
        Ok(chunks)
    }
}

impl Error {
    /// The outcome of a [`Target::Copy`] that has to be saved as a [`Target::File`].
    pub const NEEDS_BYTES: Self = Self::Waiting("the file's content has to be saved anew");

    /// The outcome of a change that has to go in a later save.
    pub const NO_ROOM: Self =
        Self::Waiting("too many changes for one save; the rest go in the next");
}

/// In a base, the start of a document that may have no version yet.
const START: VersionId = VersionId([0; 12]);

impl VersionRef {
    /// The start of the document that this version becomes if it leaves its own, which is the same on
    /// every device. A [`Change`] whose base begins with that, and goes on with this, makes the move.
    pub fn offshoot(self) -> Self {
        let hash = Hash::of(&encode(&("offshoot", self)));
        Self { doc: DocId(std::array::from_fn(|at| hash.0[at])), id: START }
    }
}

impl State {
    /// Whether a move may be putting blobs under an epoch that this device lacks. Its issuer had not
    /// heard of this device, or is being revoked and has a clone that overwrote the grant.
    fn may_be_left_behind(&self) -> bool {
        let was_admin = |device: &DeviceId| {
            let mut live = self.live_epochs().map(|id| &self.epochs.strata[&id]);
            live.any(|it| {
                !it.excluded.contains(device) && self.roster.role(*device, it) == Some(Role::Admin)
            })
        };
        self.authority.is_forked
            || self.standing.revoked.iter().any(was_admin)
            || self.is_abandoned()
    }
}

fn source_of(change: &Change) -> Option<Arc<dyn crate::Source>> {
    if let Target::File { source, .. } = &change.target { Some(source.clone()) } else { None }
}

/// Documents made together get consecutive ids, which keeps their rows together in every database.
fn next_doc(fresh: &mut DocId) -> DocId {
    let (_, counter) = fresh.0.split_last_chunk_mut().expect("an id has more than four bytes");
    *counter = u32::from_be_bytes(*counter).wrapping_add(1).to_be_bytes();
    *fresh
}

/// Has each change of a knot outrank the later ones that want its path.
fn rank_in_order(ready: &mut [Result<(Plan, Option<Node>)>], knot: &[usize]) {
    let mut highest = BTreeMap::new();
    for at in knot.iter().rev() {
        if let Ok((plan, Some(node))) = &mut ready[*at] {
            let above = highest.get(&node.path).map_or(0, |it: &u32| it.saturating_add(1));
            plan.generation = plan.generation.max(above);
            highest.insert(node.path.clone(), plan.generation);
        }
    }
}

/// The positions of the changes that are left for a later save, given the size of each. No knot is parted, so one that
/// is too large by itself leaves out nothing, and the whole save is refused.
fn beyond_one_manifest(sizes: &[usize], knots: &[Vec<usize>]) -> Vec<usize> {
    if sizes.iter().sum::<usize>() <= VERSION_BYTES_MAX {
        return Vec::new();
    }
    let tied = BTreeSet::from_iter(knots.iter().flatten().copied());
    let single = (0..sizes.len()).filter(|at| !tied.contains(at)).map(|at| vec![at]);
    let mut groups = Vec::from_iter(single.chain(knots.iter().cloned()));
    groups.sort_by_key(|group| group.iter().min().copied());
    let (mut bytes, mut left) = (0, Vec::new());
    for group in groups {
        let size: usize = group.iter().map(|at| sizes[*at]).sum();
        if size > VERSION_BYTES_MAX {
            return Vec::new();
        }
        bytes += size;
        left.extend(group.into_iter().filter(|at| bytes > VERSION_BYTES_MAX && sizes[*at] > 0));
    }
    left
}

/// The versions that one change will supersede.
struct Plan {
    doc: DocId,
    parents: BTreeMap<DocId, Vec<VersionId>>,
    generation: u32,
    /// The content of a [`Target::Copy`].
    copied: Option<Content>,
}

impl Plan {
    fn of_new(doc: DocId) -> Self {
        Self { doc, parents: BTreeMap::from([(doc, Vec::new())]), generation: 0, copied: None }
    }

    /// About how much of a manifest [`Self::write`] takes.
    fn size(&self, node: &Option<Node>) -> usize {
        let ids = self.parents.len() * (size_of::<VersionId>() + 8);
        (ids + encoded_size(&(&self.parents, node))).max(self.parents.len() * VERSION_BYTES_MIN)
    }

    /// Adds the new version, and a deletion for each other document that it replaces.
    fn write(
        self,
        (author, format): (DeviceId, Format),
        mut node: Option<Node>,
        facts: &mut Vec<Fact>,
        rng: &mut rand::rngs::StdRng,
    ) -> Written {
        let mut id = VersionId::drawn_in(format, author, rng);
        // A version with no chunks could be written again after it was superseded, and must then be new.
        if node.as_ref().and_then(file_info).is_some_and(|file| file.size > 0) {
            id = id.bound_to(self.doc, self.generation, &node, &self.parents[&self.doc]);
        }
        let written = Written {
            version: VersionRef { doc: self.doc, id },
            file: node.as_ref().and_then(file_info),
        };
        for (doc, parents) in self.parents {
            let (id, node) = match doc == self.doc {
                true => (written.version.id, node.take()),
                false => (VersionId::drawn_in(format, author, rng), None),
            };
            facts.push(Fact::Version(Version {
                doc,
                id,
                parents,
                generation: self.generation,
                node,
            }));
        }
        written
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_save_that_is_too_large_keeps_its_first_changes_and_parts_no_knot() {
        let third = VERSION_BYTES_MAX / 3;
        assert_eq!(beyond_one_manifest(&[third; 3], &[]), [0; 0]);
        assert_eq!(beyond_one_manifest(&[third, third, third, 0, third, 1], &[]), [4, 5]);
        assert_eq!(beyond_one_manifest(&[third; 5], &[vec![4, 1], vec![]]), [2, 3]);
        assert_eq!(beyond_one_manifest(&[third; 4], &[vec![2, 3]]), [2, 3]);
        assert_eq!(beyond_one_manifest(&[third; 5], &[vec![1, 2, 3, 4]]), [0; 0]);
    }
}
