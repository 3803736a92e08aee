//! Files that take the place of another.
//!
//! One that the disk shows to have been moved there keeps or starts its own document, and the one that
//! it replaced is deleted. So does one that comes long after a linked file has left. Any other continues the
//! document, as an editor's save must.

use cranny_format::DocPath;

use crate::{
    cautions::Cause,
    disk::{Stamp, Tree},
    examine::Case,
    folder::Shared,
    index::Record,
    is_backup,
    limits::REWRITE_GAP_MAX,
    plan::Step,
    push::Outgoing,
};

impl Shared {
    /// Makes newcomers of the files that replaced others and are no edits of them.
    pub fn part_replaced(&self, tree: &Tree, pushes: &mut Vec<Outgoing>) {
        let mut deletions = Vec::new();
        for push in pushes.iter_mut().filter(|push| !push.is_newcomer) {
            let facts = &push.case.facts;
            let Some((record, stamp)) = facts.record.as_ref().zip(facts.stamp()) else { continue };
            let mover = push.moved_from.as_ref();
            let is_another = match mover.and_then(|it| Some((&it.path, it.facts.record.as_ref()?)))
            {
                Some((from, mover)) => {
                    record.file.is_some() && !self.is_side_of(from, mover, record)
                }
                None => {
                    self.is_older_than(tree, stamp, record)
                        || self.follows_deletion(&push.case.path, stamp, record)
                }
            };
            if is_another {
                push.is_newcomer = true;
                deletions.push(Outgoing::new(push.case.taking(Step::Vanish), None));
            } else if mover.is_none() && self.came_unwatched(stamp, record) {
                let path = self.is_linked(record.version.doc).then(|| push.case.path.clone());
                self.caution(Cause::ReplacedUnderLink, path);
            }
        }
        pushes.append(&mut deletions);
    }

    /// Remembers an editor's new file, so that its document follows it if it is renamed before it is saved.
    pub fn note_editors_file(&self, tree: &Tree, case: &Case) {
        let (Some(record), Some(copy), Some(stamp)) =
            (&case.facts.record, case.facts.copy(), case.facts.stamp())
        else {
            return;
        };
        // A round that only counts leaves the record to a later one, which has to know the same.
        if case.step == Step::Forget {
            return;
        } else if stamp.is_same_file(&copy.stamp) {
            return self.state.lock().shuffles.note_edit(&case.path, None);
        }
        let is_older = self.is_older_than(tree, stamp, record);
        let state = &mut *self.state.lock();
        let missed = state.missed.get(&case.path);
        let is_edit = !is_older
            && missed.is_none_or(|at| made_ns(stamp) <= (*at + REWRITE_GAP_MAX).as_nanos())
            && state.shuffles.origin_of(&stamp).is_none()
            && state.shuffles.place_of(&copy.stamp).is_none_or(|it| is_backup(&case.path, it));
        state.shuffles.note_edit(&case.path, is_edit.then(|| stamp.id()));
    }

    /// Whether this file was made long after a linked one had left, whose deletion an outage has kept
    /// from being saved. As an edit it would keep the link open. Without a link, an edit merges better.
    fn follows_deletion(&self, path: &DocPath, stamp: Stamp, record: &Record) -> bool {
        let Some(missed) = self.state.lock().missed.get(path).copied() else { return false };
        let made_ns = made_ns(stamp).min(self.runtime.wall().as_nanos());
        let follows = made_ns > (missed + REWRITE_GAP_MAX).as_nanos()
            && record.file.is_some_and(|old| !stamp.is_same_file(&old.stamp))
            && self.link_to(record.version.doc).is_some();
        if !follows {
            self.state.lock().missed.remove(path);
        }
        follows
    }

    /// Whether this is another file than the recorded one, and nothing saw when that left.
    fn came_unwatched(&self, stamp: Stamp, record: &Record) -> bool {
        record.file.is_some_and(|old| !stamp.is_same_file(&old.stamp))
            && (made_ns(stamp) < self.run || !self.state.lock().is_watching)
    }

    /// Whether this is another file than the recorded one, and was there before that last changed.
    fn is_older_than(&self, tree: &Tree, stamp: Stamp, record: &Record) -> bool {
        let Some(mut old) = record.file.map(|copy| copy.stamp) else { return false };
        if stamp.is_same_file(&old) || !stamp.predates(&old) {
            return false;
        }
        if !tree.keeps_change_times() {
            // That time is then its author's, whose clock may be ahead.
            let seen_at = self.space.revision(record.version).ok().flatten().map(|it| it.seen_at);
            let seen_ns = seen_at.unwrap_or(0).saturating_mul(1_000_000_000);
            old.changed_ns = old.changed_ns.min(seen_ns.try_into().unwrap_or(0));
        }
        stamp.predates(&old)
    }

    /// Whether the moved file is a conflict copy of the one that it replaces, edited or not.
    fn is_side_of(&self, from: &DocPath, mover: &Record, record: &Record) -> bool {
        let doc = record.version.doc;
        let history = || self.space.history(doc).unwrap_or_default().into_iter();
        mover.version.doc == doc
            || from.file_name().contains(".conflict-")
                && history().any(|it| it.version.offshoot().doc == mover.version.doc)
    }
}

/// The latest time at which a file can have been made.
fn made_ns(stamp: Stamp) -> u128 {
    u128::try_from(if stamp.born_ns == 0 { stamp.changed_ns } else { stamp.born_ns }).unwrap_or(0)
}
