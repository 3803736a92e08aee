//! Old files that a backup program wrote before the folder's marker, and that were saved as edits.
//!
//! Until the marker comes, each looks like an old version that its user has put back on purpose, which
//! must be saved at once. The marker then shows what they were, and those saves are taken back.

use std::{collections::HashMap, sync::Arc};

use cranny_engine::{Change, Revision, Space, Target, VersionRef};
use cranny_format::{DocId, DocPath};
use serde::{Deserialize, Serialize};

use super::lineage::{each_history, shape};
use crate::{
    Result,
    adoption::has_time_of,
    content,
    disk::{Local, Stamp, Tree},
    folder::Shared,
    index::Index,
};

/// How long before the marker a save may have been the backup program's doing.
const LEAD_NS_MAX: i64 = 15 * 60 * SECOND_NS;

const SECOND_NS: i64 = 1_000_000_000;

/// What the index keeps about them.
#[derive(Default, Serialize, Deserialize)]
pub struct Forerunners {
    /// When the user last went back with a command, in seconds. What was saved by then is meant.
    pub(super) asked_at: u64,
    /// The saves to take back, each with what it replaced. Without that, it revived a deleted file.
    saves: Vec<(VersionRef, Option<VersionRef>)>,
}

/// Notes the forerunners of a marker that was dated at one time, and came back at another.
///
/// Unless the backup program `keeps_times`, they are known by their paths and bytes alone.
pub fn find(
    space: &Space,
    tree: &Tree,
    dated_ns: i64,
    came_ns: i64,
    keeps_times: bool,
) -> Result<()> {
    let index = Index(space.db());
    let mut known = index.forerunners()?;
    let mut recent: HashMap<DocPath, (VersionRef, Stamp)> = HashMap::new();
    index.each(None, |path, record| {
        // A backup program writes each file once, so one that it has written since was the user's.
        if let Some(stamp) = record.file.map(|copy| copy.stamp)
            && (dated_ns.max(came_ns - LEAD_NS_MAX)..=came_ns).contains(&stamp.changed_ns)
            && (stamp.modified_ns < dated_ns || !keeps_times)
            && record.mine
            && tree.look(&path) == Local::File(stamp)
        {
            recent.insert(path, (record.version, stamp));
        }
    })?;
    let mut saves = HashMap::new();
    for (path, (version, stamp)) in &recent {
        let is_due = |it: &Revision| {
            it.author == space.device() && it.time > known.asked_at && !version.is_repack()
        };
        saves.extend(space.revision(*version)?.filter(is_due).map(|save| (path, (save, stamp))));
    }
    if saves.is_empty() {
        return Ok(());
    }
    each_history(space, |history| {
        for old in history.iter().filter(|old| !old.live) {
            if let Some((save, stamp)) = old.path.as_ref().and_then(|path| saves.get(path))
                && old.version != save.version
                && shape(old) == shape(save)
                && old.file.is_some_and(|file| has_time_of(&file, stamp) || !keeps_times)
            {
                // A file that comes out of the trash is older than the backup.
                let is_written =
                    |it: &Option<_>| it.is_some() || !(1..dated_ns).contains(&stamp.born_ns);
                let replaced = replaced(history, old, save).filter(is_written);
                known.saves.extend(replaced.map(|it| (save.version, it)));
            }
        }
    })?;
    index.set_forerunners(&known)
}

/// What a save that repeats an `old` version of this history has undone, if anything.
fn replaced(history: &[Revision], old: &Revision, save: &Revision) -> Option<Option<VersionRef>> {
    if save.version.doc == old.version.doc {
        let parent = history.iter().find(|one| save.parents.contains(&one.version.id))?;
        let is_relapse = parent.path == save.path
            && shape(parent).1.map(|it| it.0) != shape(save).1.map(|it| it.0);
        return (is_relapse && parent.file.is_some()).then_some(Some(parent.version));
    }
    // A file that went on as a document of its own has not been deleted.
    let is_offshoot = history.iter().any(|one| one.version.offshoot().doc == save.version.doc);
    let is_its_doing = |one: &Revision| one.author == save.author && one.sequence >= save.sequence;
    let has_left =
        history.iter().filter(|one| one.live).all(|one| one.path != old.path && !is_its_doing(one));
    (save.parents.is_empty() && has_left && !is_offshoot).then_some(None)
}

impl Shared {
    /// The documents in which a save is yet to be taken back.
    pub fn forerun_docs(&self) -> Result<Vec<DocId>> {
        Ok(self.index.forerunners()?.saves.iter().map(|(save, _)| save.doc).collect())
    }

    /// The change that takes back the forerunner in a document, unless somebody has built on that.
    #[boxed]
    pub async fn recall_forerunner(&self, tree: &Arc<Tree>, doc: DocId) -> Result<Option<Change>> {
        let saves = self.index.forerunners()?.saves;
        let Some((save, replaced)) = saves.into_iter().find(|(save, _)| save.doc == doc) else {
            return Ok(None);
        };
        if !self.space.stands(save)? || self.is_in_database(save)? {
            return Ok(None);
        }
        let Some(replaced) = replaced else {
            return Ok(Some(Change { base: vec![save], target: Target::Deleted }));
        };
        let Some(like) = self.space.revision(replaced)? else { return Ok(None) };
        // A database must not come back without its log.
        let file = like.file.filter(|_| crate::database::bond_of(&like).is_none());
        let Some((path, file)) = like.path.clone().zip(file) else { return Ok(None) };
        let source = content::sources(self, tree, &[&like]).await?.remove(0)?;
        let target = Target::File { path, attributes: file.attributes, source };
        Ok(Some(Change { base: vec![save], target }))
    }

    /// Changes what the index keeps, which jobs do side by side.
    pub(super) fn note_forerunners(&self, change: impl FnOnce(&mut Forerunners)) -> Result<()> {
        let _turn = self.aging.lock();
        let mut known = self.index.forerunners()?;
        change(&mut known);
        self.index.set_forerunners(&known)
    }

    /// Notes that nothing is left to take back in these documents.
    pub fn end_forerunners(&self, docs: &[DocId]) -> Result<()> {
        self.note_forerunners(|known| known.saves.retain(|(save, _)| !docs.contains(&save.doc)))
    }
}
