//! Fitting an arriving file to its place: its group, access list, attributes and permissions.
//!
//! Only the nine bits sync, and they are a ceiling. A file that takes after another has what that has,
//! and gains a bit only if its version has gained that and its directory allows it. A new one gets what
//! `cp` would give it there.

use std::{fs::File, io};

use cranny_format::{DocPath, document::Attributes};
use cranny_platform::{
    access::{Access, widest_mode},
    directory::{Kind, Node},
};

use crate::{
    disk::{Stamp, Tree, Trouble, tree::Parent},
    examine::ancestors,
    pull::{Fit, Model},
};

impl Tree {
    /// Gives a download its permissions, and all that does not sync.
    pub(super) fn fit(&self, file: &File, fit: &Fit, mode: u16) -> Result<(), Trouble> {
        let directory = self.nearest_directory(&fit.path)?;
        let widest = widest_mode(&directory)?;
        let like = |model: &Model| {
            Some(self.open_model(&model.path)?.and_then(|old| {
                let mode = next_mode(Node::of(&old)?.mode, model.synced_mode, mode, widest);
                Ok((Access::of(&old)?, mode))
            }))
        };
        let own = fit.models.iter().find_map(like).transpose()?;
        let (access, mode) = match (own, fit.replaced.as_ref().and_then(like).transpose()?) {
            (Some((own, mode)), Some((replaced, _))) if replaced.is_usual_in(&directory)? => {
                (own.with_attributes_of(&replaced), mode)
            }
            (Some((own, _)), Some((replaced, mode))) => {
                let both = own.with_attributes_of(&replaced);
                (replaced.with_attributes_of(&both), mode)
            }
            (Some(only), None) | (None, Some(only)) => only,
            (None, None) => (Access::new_in(&directory, &self.staging)?, mode & (widest | 0o700)),
        };
        Ok(access.give(file, readable(mode))?)
    }

    /// Whether a file may have a group, a list or attributes that a new one there would lack.
    pub fn has_settings(&self, path: &DocPath) -> bool {
        let is_plain = || {
            let access = Access::of(&self.open_model(path)?.ok()?).ok()?;
            let is_usual = access.is_usual_in(&*self.nearest_directory(path).ok()?).ok()?;
            Some(is_usual && !access.has_attributes())
        };
        is_plain() != Some(true)
    }

    /// The time and permissions that a file which is here gets from a new version of the same bytes.
    pub fn fitted(
        &self,
        path: &DocPath,
        old: &Stamp,
        synced_mode: Option<u16>,
        new: Attributes,
    ) -> Attributes {
        let widest = self.nearest_directory(path).ok().and_then(|it| widest_mode(&it).ok());
        let mode = next_mode(old.mode, synced_mode, new.mode, widest.unwrap_or(0));
        Attributes { mode: readable(mode), ..new }
    }

    /// A folder that is yet to be made hands down what this one does.
    fn nearest_directory(&self, path: &DocPath) -> Result<Parent<'_>, Trouble> {
        let found = ancestors(path).find_map(|above| self.descend(Some(&above), false).ok());
        found.map_or_else(|| self.descend(None, false), Ok)
    }

    fn open_model(&self, path: &DocPath) -> Option<io::Result<File>> {
        let parent = self.parent(path).ok()?;
        let is_file = self.find(&parent, path.file_name()).ok()?.kind == Kind::File;
        is_file.then(|| parent.open_file(path.file_name()))
    }
}

/// The permissions of a file that has `local` ones, when its version's go from `synced` to `new`.
fn next_mode(local: u16, synced: Option<u16>, new: u16, widest: u16) -> u16 {
    let gained = new & !synced.unwrap_or(new);
    new & (0o700 | local | gained & widest)
}

/// A file that its owner cannot read could not sync any further.
fn readable(mode: u16) -> u16 {
    mode | 0o400
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_gains_only_what_its_version_gained_and_its_directory_allows() {
        for (local, synced, new, widest, next) in [
            (0o600, 0o644, 0o644, 0o755, 0o600),
            (0o660, 0o660, 0o660, 0o755, 0o660),
            (0o600, 0o644, 0o755, 0o700, 0o700),
            (0o600, 0o600, 0o664, 0o755, 0o644),
            (0o664, 0o664, 0o600, 0o775, 0o600),
        ] {
            assert_eq!(next_mode(local, Some(synced), new, widest), next, "{local:o} to {new:o}");
        }
    }
}
