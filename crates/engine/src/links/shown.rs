//! Which of the space's files a link may show. Its record names only the document that was shared
//! first, and files leave that: by a conflict, from a shared folder, or from a followed path.

use std::collections::BTreeSet;

use cranny_format::{
    DocId, DocPath, VersionId,
    enrolment::Role,
    link::LinkId,
    remark::{Keep, Kind, Remark},
    snapshot::{Inventory, Mark},
};
use serde::{Deserialize, Serialize};

use super::Kept;
use crate::{Grounds, LinkStage, Result, Revision, Space, VersionRef};

/// A file that is replaced and renamed in one step is saved as a deletion and a new document. Its
/// upload may part the two by this many seconds.
const RENAME_SECONDS: u64 = 3600;

/// A keeper's word that a link shows this deletion, and that no store has any part of it.
#[derive(Serialize, Deserialize)]
struct Blank {
    link: LinkId,
    deletion: VersionId,
}

impl Remark for Blank {
    const KIND: Kind = Kind::new(270, Role::Writer, Keep::Latest);
    type Subject = LinkId;

    fn subject(&self) -> LinkId {
        self.link
    }
}

/// What became of a version.
#[derive(Default)]
pub(super) struct Heirs {
    /// The live files that come from it, in its own document or in offshoots.
    pub files: Vec<Revision>,
    /// The live deletions that come from it, in its own document.
    pub deletions: Vec<VersionRef>,
}

impl Space {
    /// The links that have not ended and may show some version of a document.
    pub fn links_showing(&self, doc: DocId) -> Result<Vec<(LinkId, Grounds)>> {
        let (history, mut found) = (self.history(doc)?, Vec::new());
        for kept in self.all_links().into_iter().filter(|it| it.stage != LinkStage::Ended) {
            found.extend(self.reason_to_show(&kept, doc, &history)?.map(|why| (kept.id, why)));
        }
        Ok(found)
    }

    fn reason_to_show(
        &self,
        kept: &Kept,
        doc: DocId,
        history: &[Revision],
    ) -> Result<Option<Grounds>> {
        let has_lain_at = |place: &DocPath| -> Result<bool> {
            Ok(history.iter().flat_map(|one| &one.path).any(|path| path.is_within(place))
                || self.once_lay_in(doc, &[Some(place.clone())])?)
        };
        let mut marks = self.with(|state| {
            let said = state.remarks.about::<Inventory>(&kept.id);
            let said = said.filter(|it| it.author == kept.sharer);
            BTreeSet::from_iter(said.flat_map(|it| it.value.marks))
        });
        if let Some(folder) = kept.snapshot.as_ref().filter(|it| it.is_folder) {
            let own = [Mark::of_doc(doc), Mark::formerly_of_doc(doc)];
            if own.iter().any(|it| marks.contains(it)) || has_lain_at(&folder.path)? {
                return Ok(Some(Grounds::InFolder));
            }
        } else if let Some(path) = kept.followed() {
            if has_lain_at(path)? || self.shares_content_with(path, history)? {
                return Ok(Some(Grounds::UntilRenewed));
            }
        } else if self.heirs_of_shared(kept)?.files.iter().any(|one| one.version.doc == doc) {
            return Ok(Some(Grounds::AsShared));
        } else if may_have_become(&self.history(kept.doc)?, history) && !self.is_said_blank(kept)? {
            return Ok(Some(Grounds::UntilRenewed));
        }
        marks.extend(self.mark_to_show(kept)?);
        Ok(contents(history).any(|it| marks.contains(&it)).then_some(Grounds::AsCopy))
    }

    /// Tells the devices that cannot look that a link has nothing left, if its sole edition is a deletion.
    #[boxed]
    pub(super) async fn tell_if_blank(&self, link: LinkId, shown: VersionId) -> Result<()> {
        let kept = self.with(|state| {
            let may_tell = state.takes_remarks() && state.require_writer().is_ok();
            Kept::of(state, state.links.all.get(&link).filter(|_| may_tell)?)
        });
        let Some(kept) = kept.filter(|it| it.followed().is_none()) else { return Ok(()) };
        if self.deletion_of(&kept)?.is_none_or(|it| it.id != shown) || self.is_said_blank(&kept)? {
            return Ok(());
        }
        self.clock().sleep(self.staleness()).await;
        self.remark(&Blank { link, deletion: shown }).await
    }

    fn is_said_blank(&self, kept: &Kept) -> Result<bool> {
        let Some(deletion) = self.deletion_of(kept)? else { return Ok(false) };
        Ok(self.with(|state| {
            state.remarks.about::<Blank>(&kept.id).any(|it| {
                it.value.deletion == deletion.id
                    && state.is_confidant(it.author, kept.sharer)
                    && !state.standing.revoked.contains(&it.author)
            })
        }))
    }

    /// Whether what a link should show is a version of this document, or has the bytes of one.
    pub(super) fn should_show(&self, kept: &Kept, doc: DocId) -> Result<bool> {
        let mark = self.mark_to_show(kept)?;
        Ok(contents(&self.history(doc)?).any(|it| Some(it) == mark))
    }

    fn mark_to_show(&self, kept: &Kept) -> Result<Option<Mark>> {
        let Some(version) = self.version_to_show(kept, kept.last_shown())? else { return Ok(None) };
        Ok(self.version_row(version)?.content().map(|it| Mark::of_content(it.hash)))
    }

    /// Whether the document at a path has ever had the bytes of one of these versions.
    fn shares_content_with(&self, path: &DocPath, history: &[Revision]) -> Result<bool> {
        let Some(entry) = self.entry(path)? else { return Ok(false) };
        let theirs = BTreeSet::from_iter(contents(&self.history(entry.version.doc)?));
        Ok(contents(history).any(|it| theirs.contains(&it)))
    }

    /// What became of the version that a link to one file was given. Compaction can hide that.
    pub(super) fn heirs_of_shared(&self, kept: &Kept) -> Result<Heirs> {
        let shared = match (&kept.snapshot, self.pin_of(kept.id)) {
            (None, pin) => pin.filter(|it| !it.follows).map(|it| it.version),
            (Some(_), _) => self.with(|state| {
                let mut said = state.remarks.about::<Inventory>(&kept.id);
                said.find(|it| it.author == kept.sharer)?.value.version
            }),
        };
        let (mut heirs, mut met) = (Heirs::default(), BTreeSet::new());
        let mut starts = Vec::from_iter(shared.map(|id| VersionRef { doc: kept.doc, id }));
        while let Some(start) = starts.pop() {
            let is_offshoot = start.doc != kept.doc;
            let mut line = BTreeSet::from([start.id]);
            let mut ended = Vec::from_iter((!is_offshoot).then_some(start));
            // A history lists each version before its parents.
            for one in self.history(start.doc)?.into_iter().rev() {
                let is_heir =
                    one.parents.iter().chain([&one.version.id]).any(|id| line.contains(id));
                if !is_offshoot && !is_heir {
                    continue;
                }
                line.insert(one.version.id);
                match (one.live, one.file) {
                    (false, _) => ended.push(one.version),
                    (true, Some(_)) => heirs.files.push(one),
                    (true, None) => heirs.deletions.extend((!is_offshoot).then_some(one.version)),
                }
            }
            starts.extend(ended.into_iter().map(VersionRef::offshoot).filter(|it| met.insert(*it)));
        }
        Ok(heirs)
    }
}

fn contents(history: &[Revision]) -> impl Iterator<Item = Mark> {
    let files = history.iter().filter_map(|one| one.file).filter(|file| file.size > 0);
    files.map(|file| Mark::of_content(file.hash))
}

/// Whether one device deleted the document with the history `old` at about the time that it began `new`.
fn may_have_become(old: &[Revision], new: &[Revision]) -> bool {
    old.iter().filter(|one| one.live && one.path.is_none()).any(|end| {
        new.iter().filter(|one| one.parents.is_empty()).any(|start| {
            start.author == end.author && start.time.abs_diff(end.time) <= RENAME_SECONDS
        })
    })
}
