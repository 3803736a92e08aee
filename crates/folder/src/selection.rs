//! Which parts of a space a device keeps on its disk.

use std::collections::BTreeMap;

use cranny_format::DocPath;
use serde::{Deserialize, Serialize};

/// The paths whose content a device follows. The rule nearest to a path decides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    by_default: bool,
    /// Each rule differs from the one above it.
    rules: BTreeMap<DocPath, bool>,
}

impl Selection {
    /// Follows everything.
    pub fn all() -> Self {
        Self { by_default: true, rules: BTreeMap::new() }
    }

    /// Follows nothing.
    pub fn names_only() -> Self {
        Self { by_default: false, rules: BTreeMap::new() }
    }

    /// Follows these files and folders.
    pub fn only(paths: impl IntoIterator<Item = DocPath>) -> Self {
        let mut selection = Self::names_only();
        paths.into_iter().for_each(|path| selection.set(Some(&path), true));
        selection
    }

    /// Whether a path is followed.
    pub fn contains(&self, path: &DocPath) -> bool {
        self.rule_for(path).map_or(self.by_default, |(_, followed)| followed)
    }

    /// The rule that decides for a path, if there is one.
    pub(crate) fn rule_for(&self, path: &DocPath) -> Option<(&DocPath, bool)> {
        let path = path.as_str();
        let above = path.rmatch_indices('/').map(|(end, _)| &path[..end]);
        let nearest =
            std::iter::once(path).chain(above).find_map(|it| self.rules.get_key_value(it));
        nearest.map(|(rule, followed)| (rule, *followed))
    }

    /// Whether paths that no rule covers are followed.
    pub fn by_default(&self) -> bool {
        self.by_default
    }

    /// The exceptions: each path, and whether it is followed.
    pub fn rules(&self) -> impl Iterator<Item = (&DocPath, bool)> {
        self.rules.iter().map(|(path, followed)| (path, *followed))
    }

    /// Follows or drops everything at and below a path. `None` is the whole space.
    pub(crate) fn set(&mut self, path: Option<&DocPath>, followed: bool) {
        let Some(path) = path else {
            *self = Self { by_default: followed, rules: BTreeMap::new() };
            return;
        };
        self.rules.retain(|rule, _| !rule.is_within(path));
        if self.contains(path) != followed {
            self.rules.insert(path.clone(), followed);
        }
    }

    /// Subtrees that together hold everything followed.
    pub(crate) fn roots(&self) -> Vec<Option<DocPath>> {
        if self.by_default {
            return vec![None];
        }
        let followed = self.rules().filter(|(_, followed)| *followed);
        followed.map(|(path, _)| Some(path.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nearest_rule_decides() {
        let path = |text| DocPath::new(text).unwrap();
        let mut selection = Selection::only([path("desk")]);
        selection.set(Some(&path("desk/video")), false);
        let followed = ["desk", "desk/a", "desk/video.txt", "desk/video/a", "desk2", "a"]
            .map(|text| selection.contains(&path(text)));
        assert_eq!(followed, [true, true, true, false, false, false]);

        selection.set(Some(&path("desk")), false);
        assert_eq!(selection, Selection::names_only());
    }
}
