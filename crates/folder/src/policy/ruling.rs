//! Whether the ignore rules let a path leave this device.

use std::sync::Arc;

use crate::{IGNORE_FILE, SkipReason, ignores::Ignores};

/// What becomes of a local file or folder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ruling {
    /// It may be published.
    Save,
    /// It stays here, as its user means it to.
    KeepHere,
    /// It stays here, and the status has to name it: its user may not mean that.
    Skip(SkipReason),
    /// The rules are in doubt, for this reason. It is unsaved work, and is to be asked about again.
    Wait(String),
}

/// How a file begins in which macOS keeps another's attributes.
const APPLE_DOUBLE_MARK: [u8; 4] = [0, 5, 0x16, 7];

impl Ruling {
    /// Lifts the doubt about a file whose first bytes show that it is litter.
    pub fn by_head(self, path: &str, read: impl FnOnce(&mut [u8]) -> bool) -> Self {
        let mut head = [0; APPLE_DOUBLE_MARK.len()];
        let is_litter = self == Self::Skip(SkipReason::LooksTemporary)
            && path.rsplit('/').next().is_some_and(|name| name.starts_with("._"))
            && read(&mut head)
            && head == APPLE_DOUBLE_MARK;
        if is_litter { Self::KeepHere } else { self }
    }
}

/// The ignore rules at one moment. A new rule counts at once, and a lifted one only once a survey
/// has accepted that.
pub struct Rules {
    pub(crate) accepted: Arc<Ignores>,
    /// What the disk has, or why that cannot be relied on.
    pub(crate) written: Result<Arc<Ignores>, String>,
}

impl Rules {
    /// Rules on a file of a `size`, or with none on a folder. `has_sibling` looks for a name beside it.
    pub fn on(&self, path: &str, size: Option<u64>, has_sibling: impl Fn(&str) -> bool) -> Ruling {
        let by = |rules: &Ignores| rules.ruling(path, size, &has_sibling);
        match (self.written.as_deref().map(by), by(&self.accepted)) {
            (Ok(Ruling::Save), Ruling::Save) => Ruling::Save,
            (Ok(Ruling::Save), _) => Ruling::Wait("the ignore rules have just changed".into()),
            (Err(why), Ruling::Save) => Ruling::Wait(why.clone()),
            (Ok(ruling), _) | (Err(_), ruling) => ruling,
        }
    }

    /// The paths of the rule files.
    pub fn files(&self) -> impl Iterator<Item = String> {
        self.written.as_ref().unwrap_or(&self.accepted).paths()
    }

    /// Whether a folder has a rule file of its own, with something in it. The top's path is empty.
    pub fn are_written_for(&self, folder: &str) -> bool {
        let path = format!("{folder}/{IGNORE_FILE}");
        let path = path.trim_start_matches('/');
        self.written.as_ref().is_ok_and(|it| it.text_at(path).is_some_and(|it| !it.is_empty()))
    }

    /// Whether a path may be published now.
    pub fn allow(&self, path: &str, is_folder: bool) -> bool {
        self.on(path, (!is_folder).then_some(0), |_| true) == Ruling::Save
    }
}

impl Ignores {
    /// What these rules alone say.
    pub fn ruling(
        &self,
        path: &str,
        size: Option<u64>,
        has_sibling: impl Fn(&str) -> bool,
    ) -> Ruling {
        let is_in_ignored = || path.rsplit_once('/').is_some_and(|it| self.covers(it.0, true));
        if !self.covers(path, size.is_none()) {
            Ruling::Save
        } else if let Some(doubt) = self.doubt(path, size.is_none()) {
            Ruling::Skip(doubt)
        } else if size.is_some_and(|it| self.may_hide_document(path, it, has_sibling))
            && !is_in_ignored()
        {
            Ruling::Skip(SkipReason::LooksTemporary)
        } else {
            Ruling::KeepHere
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rules_that_are_lifted_or_in_doubt_publish_nothing() {
        let parse = |text: &str| Arc::new(Ignores::parse(text.into(), "/desk".as_ref()));
        let on =
            |written, path| Rules { accepted: parse("a"), written }.on(path, Some(1), |_| false);
        assert_eq!(on(Ok(parse("a")), "b"), Ruling::Save);
        assert_eq!(on(Ok(parse("b")), "b"), Ruling::KeepHere);
        assert!(matches!(on(Ok(parse("b")), "a"), Ruling::Wait(_)));
        assert_eq!(on(Err("lost".into()), "a"), Ruling::KeepHere);
        assert_eq!(on(Err("lost".into()), "b"), Ruling::Wait("lost".into()));
        assert_eq!(on(Ok(parse("a")), "#b#"), Ruling::Skip(SkipReason::LooksTemporary));
    }
}
