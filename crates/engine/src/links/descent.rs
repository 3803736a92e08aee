//! Which versions are shown to come from what was shared. A link stays as it is before any other.
//!
//! The author of a version marks it if nothing shows that it is an edit of its parents. The doubt
//! passes to all that is made from it, until someone shares the file again.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DocId, Hash, VersionId,
    document::Descent,
    link::{LinkId, verdict_id},
    manifest::Fact,
};
use tokio::sync::oneshot;

use super::{Kept, follow::line, likeness};
use crate::{COMPARED_BYTES_MAX, Error, Likeness, Result, Revision, Space, VersionRef};

/// The most rivals that are fetched for one comparison.
const RIVALS_MAX: usize = 32;

/// What one link may not show of its document.
#[derive(Default)]
pub(super) struct Doubts<'a> {
    pub versions: BTreeSet<VersionId>,
    /// The versions that were replaced by one that it has shown, or that was shared.
    pub outdated: BTreeSet<VersionId>,
    /// One that is in doubt only because nobody has compared it with its parents.
    pub unchecked: Option<&'a Revision>,
}

impl Space {
    /// How each of these files compares with a version. The `rivals` are versions of other documents
    /// from which they may have been made instead. It never waits for a lender.
    #[boxed]
    pub async fn compare(
        &self,
        files: Vec<Vec<u8>>,
        old: VersionRef,
        rivals: &[VersionRef],
    ) -> Result<Vec<Likeness>> {
        let size = |version| {
            let file = self.revision(version)?.and_then(|it| it.file);
            let is_at_hand = file.is_some() && !self.needs_loan(version)?;
            Ok::<_, Error>(
                file.map(|it| it.size).filter(|it| is_at_hand && *it <= COMPARED_BYTES_MAX),
            )
        };
        if size(old)?.is_none() {
            return Ok(vec![Likeness::Unlike; files.len()]);
        }
        let (mut nearest, mut bytes) = (BTreeSet::new(), 0);
        for rival in rivals.iter().filter(|it| it.doc != old.doc) {
            let gap = |size: u64| files.iter().map(|it| size.abs_diff(it.len() as u64)).min();
            nearest.extend(size(*rival)?.map(|size| (gap(size), size, *rival)));
        }
        let affordable = nearest.into_iter().take(RIVALS_MAX).take_while(|(_, size, _)| {
            bytes += size;
            bytes <= COMPARED_BYTES_MAX
        });
        let wanted = [old].into_iter().chain(affordable.map(|(.., version)| version));
        let reads = Vec::from_iter(wanted.map(|version| self.read_if_stored(version)));
        let contents = futures::future::try_join_all(reads).await?;
        let (sender, receiver) = oneshot::channel();
        self.runtime().offload(Box::new(move || {
            let compare = |new: &Vec<u8>| likeness::compare(new, &contents[0], &contents[1..]);
            let _ = sender.send(files.iter().map(compare).collect());
        }));
        receiver.await.map_err(|_| Error::Closed)
    }

    /// A version's bytes, or none if they are gone for good.
    async fn read_if_stored(&self, version: VersionRef) -> Result<Vec<u8>> {
        match self.read(version).await {
            Err(Error::Missing | Error::Invalid(_)) => Ok(Vec::new()),
            read => read,
        }
    }

    /// Sorts a document's history for a link that has shown `last`.
    pub(super) fn doubts<'a>(
        &self,
        id: LinkId,
        history: &'a [Revision],
        last: Option<VersionId>,
    ) -> Result<Doubts<'a>> {
        let has_verdict = |one: &Revision, passes| {
            let note = one.file.map(|file| verdict_id(id, file.hash, passes));
            note.is_some_and(|note| self.with(|state| state.links.all.contains_key(&note)))
        };
        let mut doubts = Doubts::default();
        let passed =
            history.iter().filter(|it| Some(it.version.id) == last || has_verdict(it, true));
        let passed = line(history, passed.chain(self.origin(id, history)));
        doubts.outdated.extend(passed.iter().flat_map(|one| &one.parents));
        let (mut known, mut by_content) = (BTreeSet::new(), BTreeMap::<Hash, bool>::new());
        for one in history.iter().rev() {
            let version = one.version.id;
            known.insert(version);
            let is_outdated = doubts.outdated.contains(&version);
            let mut inherits = one.parents.iter().any(|it| doubts.versions.contains(it));
            for id in one.parents.iter().filter(|it| !known.contains(*it) && !is_outdated) {
                // Its mark has yet to arrive.
                let row = self.version_row(VersionRef { id: *id, ..one.version })?;
                inherits |= row.body.is_none() && !row.dropped;
            }
            // Programs empty a file before they write it again.
            let content = one.file.filter(|file| file.size > 0).map(|file| file.hash);
            let is_passed = Some(version) == last || has_verdict(one, true);
            let is_doubted = match (content.and_then(|it| by_content.get(&it)), one.descent) {
                _ if is_passed => false,
                (Some(as_before), _) => *as_before,
                (None, Descent::Unchecked) if has_verdict(one, false) => true,
                (None, Descent::Unchecked) if !is_outdated && !inherits => {
                    doubts.unchecked = Some(one);
                    true
                }
                (None, descent) => inherits || descent == Descent::Doubted,
            };
            by_content.extend(content.map(|it| (it, is_doubted)));
            doubts.versions.extend(is_doubted.then_some(version));
        }
        doubts.versions.extend(self.bypassing(id, history, last)?);
        Ok(doubts)
    }

    /// The facts that let a link go on from this version, and from no earlier one.
    pub(super) fn passing(&self, id: LinkId, version: &Revision) -> Result<Vec<Fact>> {
        let history = self.history(version.version.doc)?;
        let is_marked = line(&history, [version]).iter().any(|it| it.descent != Descent::Shown);
        let is_needed = match self.last_shown(id) {
            None if is_marked => true,
            _ => self.doubts(id, &history, None)?.versions.contains(&version.version.id),
        };
        let verdict = version.file.filter(|_| is_needed).map(|file| verdict(id, file.hash, true));
        Ok(verdict.into_iter().chain(self.origin_fact(id, version)).collect())
    }

    /// The first version of a link whose author did not know of it, and that a keeper has to compare.
    pub(super) fn unchecked_version(&self, kept: &Kept) -> Result<Option<Revision>> {
        let last = kept.row.shown.map(|(version, _)| version);
        let may_report = self.with(|state| state.require_writer().is_ok());
        let history = self.history(kept.doc)?;
        Ok(self.doubts(kept.id, &history, last)?.unchecked.filter(|_| may_report).cloned())
    }

    /// Compares a version with its parent, and tells the other keepers.
    #[boxed]
    pub(super) async fn check_descent(&self, id: LinkId, one: &Revision) -> Result<()> {
        let Some(file) = one.file else { return Ok(()) };
        let mut passes = false;
        if let Some(parent) = one.parents.first()
            && file.size <= COMPARED_BYTES_MAX
            && !self.needs_loan(one.version)?
        {
            let (new, old) = (
                self.read_if_stored(one.version).await?,
                VersionRef { id: *parent, ..one.version },
            );
            passes = new.len() as u64 == file.size
                && self.compare(vec![new], old, &[]).await? != [Likeness::Unlike];
        }
        self.publish(vec![verdict(id, file.hash, passes)]).await
    }

    /// The documents whose history must stay, since the doubt would go with it.
    pub(crate) fn doubted_docs(&self) -> BTreeSet<DocId> {
        let links = self.links().into_iter();
        links.filter(|it| it.is_in_doubt).map(|it| it.doc).collect()
    }
}

fn verdict(id: LinkId, content: Hash, passes: bool) -> Fact {
    Fact::Unshare { link: verdict_id(id, content, passes), finished: true }
}
