//! New files that may equal the unseen version whose place they took, as a build's often do.
//!
//! That version is back before any new byte is known. Its saving waits a little, and it goes again if the
//! new file turns out the same.

use cranny_format::{DocPath, Hash, keys::ContentKey};

use super::{File, Tree};
use crate::{error::Result, spool::Snapshot};

/// A finished file, and the version that was kept beside it.
pub struct Rewrite {
    kept: DocPath,
    /// The id and changes of the new file's draft.
    draft: (u64, u64),
    /// The new bytes and the old ones' hash, unless they are known to differ.
    contents: Option<(Snapshot, Hash)>,
}

impl Rewrite {
    /// This reads all of the file, so the tree should not be locked.
    pub fn is_same(&self, key: &ContentKey) -> bool {
        self.contents.as_ref().is_some_and(|(new, old)| new.hash(key).is_ok_and(|it| it == *old))
    }
}

impl Tree {
    /// The rewrites that can be judged now.
    pub fn rewrites(&self) -> Vec<Rewrite> {
        let rewrite = |kept: &DocPath, path: &DocPath| {
            let (node, draft) = (self.node_at(path), self.drafts.get(path));
            if node.zip(draft).is_some_and(|(node, it)| node.has_writer() || it.awaits_ruling()) {
                return None;
            }
            let draft = draft.filter(|it| !it.stays_here());
            let old = self.node_at(kept)?.stored()?.info;
            let contents = match draft.and(node).and_then(|it| it.file.as_ref()) {
                Some(File { stored: None, body: Some(new), .. }) if new.size() == old.size => {
                    Some((new.snapshot(0..old.size), old.hash))
                }
                _ => None,
            };
            let draft = draft.map_or((0, 0), |it| (it.lineage.id, it.lineage.changes));
            Some(Rewrite { kept: kept.clone(), draft, contents })
        };
        let all = self.drafts.iter();
        all.filter_map(|(kept, draft)| rewrite(kept, draft.spared_from.as_ref()?)).collect()
    }

    /// Drops the kept version if it `is_same` and neither file has been touched since, or lets it be saved.
    pub fn settle_rewrite(
        &mut self,
        Rewrite { kept, draft, .. }: Rewrite,
        is_same: bool,
    ) -> Result<()> {
        let path = self.drafts.get_mut(&kept).and_then(|it| it.spared_from.take());
        let Some(new) = path.and_then(|it| self.drafts.get(&it)) else { return Ok(()) };
        let is_needless = is_same
            && (new.lineage.id, new.lineage.changes) == draft
            && self.node_at(&kept).and_then(|it| it.file.as_ref()).is_some_and(|it| !it.is_sent)
            && self.drafts[&kept].lineage.shown.versions.is_empty();
        self.discard(is_needless.then_some(kept))
    }
}
