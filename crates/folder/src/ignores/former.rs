//! Rule files that return to earlier bytes.
//!
//! A backup that is copied with no times looks just like an edit that takes a rule out again, and its
//! marker may come much later. So such a file counts only once it has been saved a second time, if it
//! would publish something that was never synced.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use cranny_format::{Hash, encode};
use serde::{Deserialize, Serialize};

use super::{Ignores, files::last_text, sections};
use crate::{
    Result, SkipReason, Skipped,
    disk::{Local, Tree},
    index::Index,
};

const REMEMBERED_MAX: usize = 256;

pub(super) const RETURNED: &str = "it is as it was before, perhaps from an older copy, and would send files that were kept back; check it, and save it again";

/// The digests of rule files that were replaced, oldest first, each with the time that it had when it came back.
#[derive(Default, Serialize, Deserialize)]
pub struct FormerRules(Vec<(Hash, Option<i64>)>);

impl FormerRules {
    /// Remembers the files of one [`Ignores::text`] that the `next` has changed or lacks, however many.
    pub fn note(index: &Index, replaced: &str, next: &str) -> Result<()> {
        let Self(mut all) = index.former_rules()?;
        let next = HashSet::<Hash>::from_iter(sections(next).map(digest));
        let mut gone = BTreeSet::from_iter(sections(replaced).map(digest));
        gone.retain(|it| !next.contains(it));
        all.retain(|(it, _)| !gone.contains(it));
        all.drain(..all.len().saturating_sub(REMEMBERED_MAX));
        all.extend(gone.into_iter().map(|it| (it, None)));
        index.set_former_rules(&Self(all))
    }

    /// Whether a file's path and text are a former one's, and it has not been saved since it came back.
    pub fn have_returned(index: &Index, file: (&str, &str), modified_ns: i64) -> Result<bool> {
        let mut all = index.former_rules()?;
        match all.0.iter_mut().find(|(other, _)| *other == digest(file)) {
            None => Ok(false),
            Some((_, Some(first_ns))) => Ok(*first_ns == modified_ns),
            Some((_, unseen)) => {
                *unseen = Some(modified_ns);
                index.set_former_rules(&all).map(|()| true)
            }
        }
    }
}

impl Ignores {
    /// Goes on with the last text of each such file that has only lost rules, so that the folder
    /// need not stop. It lists those.
    pub fn keep_outgoing(
        &mut self,
        index: &Index,
        tree: &Tree,
        root: &Path,
    ) -> Result<Vec<Skipped>> {
        let (last, mut kept) = (last_text(index)?, BTreeMap::new());
        for (name, old) in sections(&last) {
            if self.text_at(name).is_some_and(|new| only_lifts(old, new))
                && self.flaw(name, old, index, tree, root)? == Some(RETURNED)
            {
                kept.insert(name, old);
            }
        }
        if !kept.is_empty() {
            let written = std::mem::take(self);
            for (name, text) in sections(&written.text).filter(|it| written.text_at(it.0).is_some())
            {
                self.add(name, kept.get(name).unwrap_or(&text), root);
            }
            self.foreign = written.foreign;
        }
        let list =
            |name: &str| Skipped { path: name.into(), reason: SkipReason::Failed(RETURNED.into()) };
        Ok(kept.into_keys().map(list).collect())
    }

    /// Whether these rules may send a file that the `last` ones kept back, and that was never synced.
    pub(super) fn may_publish(
        &self,
        last: String,
        index: &Index,
        tree: &Tree,
        root: &Path,
    ) -> Result<bool> {
        let (last, found) =
            (Self::parse(last, root), AtomicBool::new(index.do_rules_serve_mount()?));
        tree.walk(None, self, &|path, local| {
            if matches!(local, Local::File(_))
                && last.covers(path.as_str(), false)
                && !index.shelved(path).is_ok_and(|it| it.is_some())
            {
                found.store(true, Relaxed);
            }
        })?;
        Ok(found.into_inner())
    }
}

/// Whether the old rules are the new ones and some more, none of which lets a file through.
fn only_lifts(old: &str, new: &str) -> bool {
    let mut left = new.lines().peekable();
    old.lines().all(|line| left.next_if_eq(&line).is_some() || !line.trim_start().starts_with('!'))
        && left.next().is_none()
}

fn digest(file: (&str, &str)) -> Hash {
    Hash::of(&encode(&file))
}
