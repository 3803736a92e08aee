//! Ending a conflict by the user's choice of one side.

use cranny_engine::{Entry, VersionRef};
use cranny_format::DocPath;

use super::rewrite::{Restored, Rewrite};
use crate::{Error, Folder, Result, history_at};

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
        #[cfg(unix)]
        let _driver = self.0.driver();
        #[cfg(unix)]
        self.has_directory().then(|| self.check_going()).transpose()?;
        if let Some(again) = self.repeat_of(&sides, keeps_second)? {
            return self.rewrite(vec![again], Restored::default()).await;
        }
        let mut shown: Vec<Entry> = Vec::new();
        for (path, seen) in &sides {
            let entry = self.space().entry(path)?.filter(|it| it.version.id.to_string() == *seen);
            match entry {
                Some(entry) if entry.file.is_some() && !self.has_unsaved_file(path)? => {
                    shown.push(entry);
                }
                _ => return Err(Error::Changed(path.clone())),
            }
        }
        let like = self.space().revision(shown[usize::from(keeps_second)].version)?;
        let [(path, _), _] = sides;
        let like = Some(like.ok_or_else(|| Error::NotFound(path.clone()))?);
        let base: Vec<VersionRef> =
            shown.into_iter().flat_map(|it| [it.version].into_iter().chain(it.twins)).collect();
        self.rewrite(vec![Rewrite { base, path, like }], Restored::default()).await
    }

    /// What to save if an earlier attempt has made this choice. The stores may not have that yet.
    fn repeat_of(
        &self,
        sides: &[(DocPath, String); 2],
        keeps_second: bool,
    ) -> Result<Option<Rewrite>> {
        let (space, (path, seen)) = (self.space(), &sides[0]);
        let is_own_change =
            |it: &Entry| it.author == space.device() && it.version.id.to_string() != *seen;
        let Some(present) = space.entry(path)?.filter(is_own_change) else { return Ok(None) };
        let history = history_at(space, path, true)?;
        let gone = |id: &str| history.iter().find(|it| !it.live && it.version.id.to_string() == id);
        let kept = gone(&sides[usize::from(keeps_second)].1).and_then(|it| it.file);
        let is_chosen = kept.zip(present.file).is_some_and(|(kept, now)| kept.hash == now.hash);
        if !is_chosen
            || sides.iter().any(|(_, id)| gone(id).is_none())
            || self.has_unsaved_file(path)?
        {
            return Ok(None);
        }
        let base = [present.version].into_iter().chain(present.twins).collect();
        Ok(space.revision(present.version)?.map(|like| Rewrite {
            base,
            path: path.clone(),
            like: Some(like),
        }))
    }
}
