//! Ending a conflict by the user's choice of one side.

use cranny_engine::{Entry, VersionRef};
use cranny_format::DocPath;

use super::rewrite::{Restored, Rewrite};
use crate::{Error, Folder, Result};

impl Folder {
    /// Leaves one file of two, at the first one's path. Each comes with the id of the version that the
    /// user saw, and nothing changes if that is no longer the present one.
    ///
    /// It goes through the catalogue and not the disk, so history keeps both sides, and an edit that is
    /// made meanwhile becomes a conflict of its own.
    #[boxed]
    pub async fn keep_one(
        &self,
        sides: [(DocPath, String); 2],
        keeps_second: bool,
    ) -> Result<Restored> {
        let _driver = self.0.driver();
        self.check_going()?;
        let mut shown: Vec<Entry> = Vec::new();
        for (path, seen) in &sides {
            let entry = self.0.space.entry(path)?.filter(|it| it.version.id.to_string() == *seen);
            match entry {
                Some(entry) if entry.file.is_some() && !self.has_unsaved_file(path)? => {
                    shown.push(entry);
                }
                _ => return Err(Error::Invalid(format!("{path} has changed; look at it again"))),
            }
        }
        let like = self.0.space.revision(shown[usize::from(keeps_second)].version)?;
        let [(path, _), _] = sides;
        let like = Some(like.ok_or_else(|| Error::NotFound(path.clone()))?);
        let base: Vec<VersionRef> =
            shown.into_iter().flat_map(|it| [it.version].into_iter().chain(it.twins)).collect();
        self.rewrite(vec![Rewrite { base, path, like }], Restored::default()).await
    }
}
