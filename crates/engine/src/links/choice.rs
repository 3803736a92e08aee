//! Which version a link shows: the one that its pin names, or the one at the path that it follows.
//! Nothing here touches a store, or looks at a file's bytes.

use std::collections::BTreeSet;

use cranny_format::{
    DocId, DocPath, VersionId,
    link::LinkId,
    manifest::Vector,
    pin::{Pin, Rank},
};

use super::{Kept, SMALL_BYTES_MAX, shown::Heirs};
use crate::{
    LinkInfo, LinkStage, Result, Revision, Showing, Space, VersionRef,
    databases::{bond_in, is_paged},
    tables::{self, Table},
};

/// The versions that open links show, which compaction keeps.
#[derive(Default)]
pub(crate) struct Linked {
    versions: BTreeSet<VersionRef>,
    /// The documents of links that have no pin yet, and so may show any version.
    docs: BTreeSet<DocId>,
}

impl Linked {
    pub fn contains(&self, version: VersionRef) -> bool {
        self.versions.contains(&version) || self.docs.contains(&version.doc)
    }
}

impl Space {
    /// Every link ever made in the space.
    pub fn links(&self) -> Vec<LinkInfo> {
        self.all_links().into_iter().map(|kept| self.describe_link(kept)).collect()
    }

    pub(crate) fn linked_versions(&self) -> Linked {
        self.with(|state| {
            let mut linked = Linked::default();
            let all = state.links.all.values().filter_map(|row| Kept::of(state, row));
            for Kept { doc, pin, .. } in
                all.filter(|it| it.stage == LinkStage::Open && it.snapshot.is_none())
            {
                match pin {
                    Some(pin) if pin.follows => {}
                    Some(pin) => linked.versions.extend([VersionRef { doc, id: pin.version }]),
                    None => linked.docs.extend([doc]),
                }
            }
            linked
        })
    }

    pub(super) fn pin_of(&self, id: LinkId) -> Option<Pin> {
        self.with(|state| state.pin_of(state.links.all.get(&id)?))
    }

    /// The version that a link should show, if it has shown `last`. With one that has no content, it
    /// says that its file is deleted. `None` means that this device cannot tell yet.
    pub(super) fn version_to_show(
        &self,
        kept: &Kept,
        last: Option<VersionId>,
    ) -> Result<Option<VersionRef>> {
        let (doc, pin) = (kept.doc, self.pin_of(kept.id));
        let chosen = pin.as_ref().map(|pin| pin.version).or(last).map(|id| VersionRef { doc, id });
        let row = chosen.map(|version| self.version_row(version)).transpose()?;
        let chosen = chosen.filter(|_| row.is_some_and(|row| row.body.is_some() || row.dropped));
        let Some(path) = pin.as_ref().and_then(Pin::followed) else {
            return Ok(self.deletion_of(kept)?.or(chosen));
        };
        Ok(match self.file_at(path)? {
            None => Some(VersionRef { doc, id: VersionId::default() }),
            // Until the version that was shared has arrived, the path may have one from before it.
            Some(_) if chosen.is_none() => None,
            Some(file) if self.needs_log(&file)? => {
                last.map(|id| VersionRef { id, ..file.version })
            }
            Some(file) => Some(file.version),
        })
    }

    /// Whether a link's file is deleted, or a small one has replaced the large one of this size. Any
    /// other save waits its turn, or a file that is often saved would never show.
    pub(super) fn is_taken_down(&self, kept: &Kept, size: u64) -> Result<bool> {
        let Some(path) = kept.followed() else { return Ok(self.deletion_of(kept)?.is_some()) };
        let Some(now) = self.file_at(path)? else { return Ok(true) };
        let is_small = now.file.is_some_and(|it| it.size <= SMALL_BYTES_MAX);
        Ok(size > SMALL_BYTES_MAX && is_small && !self.needs_log(&now)?)
    }

    /// The version that deleted a link's file. The other side of a conflict does not keep the link open.
    pub(super) fn deletion_of(&self, kept: &Kept) -> Result<Option<VersionRef>> {
        let history = self.history(kept.doc)?;
        let (files, ends): (Vec<_>, Vec<_>) =
            history.iter().filter(|one| one.live).partition(|one| one.file.is_some());
        if files.is_empty() || ends.is_empty() {
            return Ok(ends.iter().map(|one| one.version).min());
        }
        let Heirs { files, deletions } = self.heirs_of_shared(kept)?;
        Ok(deletions.into_iter().min().filter(|_| files.is_empty()))
    }

    /// Whether a version is a database that was saved with a log, and is not whole without that.
    pub(super) fn needs_log(&self, one: &Revision) -> Result<bool> {
        let Some(file) = one.file.filter(|file| is_paged(file.size)) else { return Ok(false) };
        if !one.live {
            return Ok(bond_in(file.attributes).is_some());
        }
        for log in self.partners(one.version)? {
            if self.revision(log)?.and_then(|it| it.file).is_some_and(|it| it.size > 0) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a link's document was deleted, and compaction has left no version to restore or to show.
    /// A snapshot is never put again, so any deletion ends it, as its expiry does.
    pub(super) fn is_gone_for_good(&self, kept: &Kept) -> Result<bool> {
        if let Some(snapshot) = &kept.snapshot {
            return Ok(self.life_left(snapshot).is_zero() || self.deletion_of(kept)?.is_some());
        }
        if kept.followed().is_some() {
            return Ok(false);
        }
        if self.has_dropped_pin(kept)? {
            return Ok(true);
        }
        let history = self.history(kept.doc)?;
        let is_gone = !history.is_empty() && history.iter().all(|one| one.path.is_none());
        Ok(is_gone && !self.lacks_versions(kept.doc)?)
    }

    /// Whether the shared version is dropped. Its file may have come back beside that compaction.
    fn has_dropped_pin(&self, kept: &Kept) -> Result<bool> {
        // An earlier release dropped versions that links went on showing.
        let pin = self.pin_of(kept.id).filter(|it| !matches!(it.rank, Rank::Inherited(_)));
        let Some(pin) = pin else { return Ok(false) };
        if !self.version_row(VersionRef { doc: kept.doc, id: pin.version })?.dropped {
            return Ok(false);
        }
        // The compactor may have seen a later pin.
        let seen: Vector = tables::get(&*self.db, &Table::DropSeen.key(()))?.unwrap_or_default();
        Ok(self.with(|state| state.chains.covers(&seen)) && self.pin_of(kept.id) == Some(pin))
    }

    fn file_at(&self, path: &DocPath) -> Result<Option<Revision>> {
        let entry = self.entry(path)?.filter(|it| it.file.is_some() && it.conflict_of.is_none());
        entry.map_or(Ok(None), |entry| self.revision(entry.version))
    }

    pub(super) fn describe_link(&self, kept: Kept) -> LinkInfo {
        let compared = (kept.stage != LinkStage::Ended).then(|| self.compare_with_file(&kept).ok());
        let (path, showing) = compared.flatten().unwrap_or((None, Showing::Nothing));
        LinkInfo {
            id: kept.id,
            doc: kept.doc,
            sharer: kept.sharer,
            stage: kept.stage,
            follows: kept.followed().is_some(),
            showing,
            path,
            shared_as: kept.shared_as(),
            snapshot: kept.snapshot,
        }
    }

    /// Where a link's file is or last was, and what the link shows of it.
    pub(super) fn compare_with_file(&self, kept: &Kept) -> Result<(Option<DocPath>, Showing)> {
        let shared_as = kept.shared_as();
        if kept.snapshot.as_ref().is_some_and(|it| it.is_folder) {
            return Ok((shared_as, Showing::Unknown));
        }
        if let Some(path) = kept.followed() {
            let showing = match self.file_at(path)? {
                Some(file) if self.needs_log(&file)? => Showing::LastWhole,
                Some(_) => Showing::Present,
                None => Showing::Nothing,
            };
            return Ok((shared_as, showing));
        }
        let (history, mut files) = (self.history(kept.doc)?, Vec::new());
        let heirs = self.heirs_of_shared(kept)?.files;
        let is_deleted = self.deletion_of(kept)?.is_some();
        let candidates = if heirs.is_empty() { &history } else { &heirs };
        for one in candidates.iter().filter(|one| one.live && one.file.is_some() && !is_deleted) {
            files.push((
                (one.version.doc != kept.doc, one.path != shared_as, self.rank(one.version)?),
                one,
            ));
        }
        let Some((_, file)) = files.into_iter().min_by_key(|(rank, _)| *rank) else {
            let last = history.iter().find_map(|one| one.path.clone());
            return Ok((shared_as.or(last), Showing::Nothing));
        };
        let shown = kept.pin.as_ref().map(|pin| pin.version).or(kept.last_shown());
        let Some(id) = shown.filter(|_| kept.snapshot.is_none()) else {
            return Ok((file.path.clone(), Showing::Unknown));
        };
        let row = self.version_row(VersionRef { doc: kept.doc, id })?;
        let is_same = row.content().map(|it| it.hash) == file.file.map(|it| it.hash);
        Ok((file.path.clone(), if is_same { Showing::Present } else { Showing::Earlier }))
    }
}
