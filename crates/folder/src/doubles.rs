//! Keeping a version under one name on the disk, while it gains or loses its place in a conflict.
//!
//! If it showed under two, its user could move, edit or delete one file and count on the other. That
//! change would supersede the version, and so take both. A version therefore gets its new name only
//! in the job that takes it from its old one.

use std::collections::HashSet;

use cranny_format::DocPath;

use crate::{
    Result,
    disk::{Local, Tree},
    examine::Case,
    folder::Shared,
    plan::Facts,
    pull::Incoming,
};

/// Where the index has the version that another path is to show, and what the disk has there.
pub type Holder = (DocPath, Local);

impl Shared {
    /// The holder of the version that the space shows at a path, if it has one.
    pub fn holder(&self, tree: &Tree, path: &DocPath, facts: &Facts) -> Result<Option<Holder>> {
        let Some(entry) = facts.entry.as_ref().filter(|_| facts.wish.is_none()) else {
            return Ok(None);
        };
        let origin = entry.conflict_of.as_ref();
        let copies = self.state.lock().holdings.copies_of(origin.unwrap_or(path));
        for other in copies.into_iter().chain(origin.cloned()).filter(|other| other != path) {
            if self.index.record(&other)?.is_some_and(|record| record.is_shown_by(entry)) {
                let local = tree.look(&other);
                return Ok((!matches!(local, Local::Blocked(_))).then_some((other, local)));
            }
        }
        Ok(None)
    }
}

/// A change to the disk, before or after it is paired with a removal.
pub trait Change {
    /// Its own case first.
    fn cases(&self) -> impl Iterator<Item = &Case>;
}

impl Change for Case {
    fn cases(&self) -> impl Iterator<Item = &Case> {
        std::iter::once(self)
    }
}

impl Change for Incoming {
    fn cases(&self) -> impl Iterator<Item = &Case> {
        self.case.cases().chain(self.moved_from.as_deref())
    }
}

/// Takes out the fetches whose holder is not cleared by another of these changes, or has changed.
pub fn take_doubles<T, C: Change>(
    tree: &Tree,
    all: &mut Vec<T>,
    change: impl Fn(&T) -> &C,
) -> Vec<T> {
    let holder = |one: &T| change(one).cases().next()?.holder.clone();
    let mut taken = Vec::new();
    while all.iter().any(|one| holder(one).is_some()) {
        let cases = all.iter().flat_map(|one| change(one).cases());
        let cleared = cases.filter(|case| case.step.displaces()).map(|case| case.path.clone());
        let (cleared, before) = (HashSet::<_>::from_iter(cleared), taken.len());
        let stays = |(path, local): Holder| !cleared.contains(&path) || tree.look(&path) != local;
        taken.extend(all.extract_if(.., |one| holder(one).is_some_and(stays)));
        if taken.len() == before {
            break;
        }
    }
    taken
}
