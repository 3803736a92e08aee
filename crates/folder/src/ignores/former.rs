//! Rule files that return to earlier bytes.
//!
//! A backup that is copied with no times looks just like an edit that takes a rule out again, and its
//! marker may come much later. So such a file counts only once it has been saved a second time, if it
//! would publish something that was never synced.

use std::{
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use cranny_format::{Hash, encode};
use serde::{Deserialize, Serialize};

use super::{Ignores, sections};
use crate::{
    Result,
    disk::{Local, Tree},
    index::Index,
};

const REMEMBERED_MAX: usize = 256;

/// The digests of rule files that were replaced, oldest first, each with the time that it had when it came back.
#[derive(Default, Serialize, Deserialize)]
pub struct FormerRules(Vec<(Hash, Option<i64>)>);

impl FormerRules {
    /// Remembers the files in an [`Ignores::text`] that is no longer in force.
    pub fn note(index: &Index, replaced: &str) -> Result<()> {
        let Self(mut all) = index.former_rules()?;
        for digest in sections(replaced).map(digest) {
            all.retain(|(other, _)| *other != digest);
            all.push((digest, None));
        }
        all.drain(..all.len().saturating_sub(REMEMBERED_MAX));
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

fn digest(file: (&str, &str)) -> Hash {
    Hash::of(&encode(&file))
}
