//! Rule files that return to earlier bytes.
//!
//! A backup that is copied with no times looks just like an edit that takes a rule out again, and its
//! marker may come much later. So if such a file would publish something that was never synced, it counts
//! only once some seconds have brought no other sign of a restore, or it has been saved a second time.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use cranny_format::{DocPath, Hash, encode};
use serde::{Deserialize, Serialize};

use super::{
    Ignores, Vigil,
    files::{last_text, locate, modified_ns},
    lingering::{STILL, age, visit_all},
    sections,
};
use crate::{
    Result, SkipReason, Skipped,
    disk::{Local, Stamp, Tree},
    folder::Shared,
    index::Index,
};

const REMEMBERED_MAX: usize = 256;

/// A copy that is under way has written something within this time.
const COPY_PAUSE: Duration = Duration::from_secs(3);

const JUST_RETURNED: &str = "it is as it was before, and counts after 11 seconds unless a backup is being restored; wait, or save it again";

pub(super) const RETURNED: &str = "it is as it was before, perhaps from an older copy, and would send files that were kept back; check it, and save it again";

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

    fn forget(index: &Index, file: (&str, &str)) -> Result<()> {
        let mut all = index.former_rules()?;
        all.0.retain(|(other, _)| *other != digest(file));
        index.set_former_rules(&all)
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
        shared: &Shared,
        tree: &Tree,
        vigil: &mut Vigil,
    ) -> Result<Vec<Skipped>> {
        let (index, root) = (&shared.index, &*shared.root);
        let (last, mut kept) = (last_text(index)?, BTreeMap::new());
        for (name, old) in sections(&last) {
            if let Some(new) = self.text_at(name).filter(|new| only_lifts(old, new))
                && self.flaw(name, old, index, tree, root)? == Some(RETURNED)
            {
                match self.came_alone(name, shared, tree, vigil)? {
                    true => FormerRules::forget(index, (name, new))?,
                    false => drop(kept.insert(name, old)),
                }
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
        let list = |name: &str| {
            let why = if vigil.after.has(name) { JUST_RETURNED } else { RETURNED };
            Skipped { path: name.into(), reason: SkipReason::Failed(why.into()) }
        };
        Ok(kept.into_keys().map(list).collect())
    }

    /// Whether a rule file is by now known to be no part of a restore: no file got bytes that it
    /// may have had before at about that time, and nothing is being written.
    fn came_alone(
        &self,
        name: &str,
        shared: &Shared,
        tree: &Tree,
        vigil: &mut Vigil,
    ) -> Result<bool> {
        let Ok(file) = locate(&shared.root, name).metadata() else { return Ok(false) };
        if vigil.waits_for(name, age(&file)) {
            return Ok(false);
        }
        let is_rewritten = |path: &DocPath, now: Stamp| -> Result<bool> {
            let synced = shared.index.record(path)?.and_then(|it| it.file).map(|it| it.stamp);
            Ok(synced.is_some_and(|it| it.size == now.size && it.modified_ns != now.modified_ns)
                || shared.space.has_had_size(path, now.size)?)
        };
        let has_company = AtomicBool::new(false);
        tree.walk(None, self, &|path, local| {
            if let Local::File(stamp) = local
                && Duration::from_nanos(stamp.modified_ns.abs_diff(modified_ns(&file))) < STILL
                && is_rewritten(path, stamp).unwrap_or(true)
            {
                has_company.store(true, Relaxed);
            }
        })?;
        let mut is_alone = !has_company.into_inner();
        if is_alone {
            visit_all(&shared.root, "", |path, it| {
                is_alone &= path == name || age(it) > COPY_PAUSE
            });
        }
        Ok(is_alone)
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
