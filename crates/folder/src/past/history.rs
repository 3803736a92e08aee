//! What a path has held. This reads only the catalogue, and all of it only for a former conflict copy.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
};

use cranny_engine::{Revision, Space, VersionRef};
use cranny_format::{DocId, DocPath, Hash};

use super::lineage::{each_history, is_withdrawal, lineage, made_at};
use crate::{Error, Folder, Result, workers::offload};

/// The documents that ever had a path.
pub(super) struct Holders<'a> {
    space: &'a Space,
    path: &'a DocPath,
    histories: BTreeMap<DocId, Vec<Revision>>,
    /// For each document that may be an offshoot, the version that it came from.
    origins: BTreeMap<DocId, VersionRef>,
}

impl Folder {
    /// The kept versions of the document at a path, newest first, through its renames.
    ///
    /// If nothing is there, or with `every_document`, they are those of all documents that ever had
    /// the path. It reads the whole catalogue.
    #[boxed]
    pub async fn history(&self, path: &DocPath, every_document: bool) -> Result<Vec<Revision>> {
        let (space, path) = (self.space().clone(), path.clone());
        offload(&*self.space().runtime(), move || history_at(&space, &path, every_document)).await
    }

    /// Whether a version has this content, or was saved over the last one that had it.
    pub fn has_grown_from(&self, version: VersionRef, hash: Hash) -> Result<bool> {
        let history = self.space().history(version.doc)?;
        let has_it = |one: &&Revision| one.file.is_some_and(|file| file.hash == hash);
        let present = history.iter().find(|one| one.version == version);
        Ok(present.zip(history.iter().find(has_it)).is_some_and(|(present, last)| {
            has_it(&present) || lineage(&history, &[present]).contains(&last.version.id)
        }))
    }
}

/// What [`Folder::history`] lists.
pub fn history_at(space: &Space, path: &DocPath, every_document: bool) -> Result<Vec<Revision>> {
    Holders::of(space, path)?.list(every_document)
}

/// For each document that may be an offshoot, the version that it came from.
fn origins(space: &Space) -> Result<BTreeMap<DocId, VersionRef>> {
    let mut origins = BTreeMap::new();
    each_history(space, |history| {
        // A version leaves a document only while that has another file.
        if history.len() > 2 {
            let ended = history.iter().filter(|it| it.path.is_none()).flat_map(|it| &it.parents);
            let ended = ended.map(|id| VersionRef { id: *id, ..history[0].version });
            origins.extend(ended.map(|version| (version.offshoot().doc, version)));
        }
    })?;
    Ok(origins)
}

impl<'a> Holders<'a> {
    pub fn of(space: &'a Space, path: &'a DocPath) -> Result<Self> {
        let present = space.entry(path)?.map(|entry| entry.version.doc);
        space.index_superseded()?;
        let live = space
            .entries_at(path)?
            .into_iter()
            .flat_map(|it| it.twins.into_iter().chain([it.version]));
        let past = space.superseded_at(path)?.into_iter().map(|(version, _)| version);
        let mut histories = BTreeMap::new();
        for doc in BTreeSet::from_iter(live.chain(past).map(|it| it.doc).chain(present)) {
            let history = space.history(doc)?;
            if Some(doc) == present || history.iter().any(|it| it.path.as_ref() == Some(path)) {
                histories.insert(doc, history);
            }
        }
        let mut has_offshoot = false;
        for first in histories.values().flatten().filter(|it| it.parents.is_empty()) {
            has_offshoot |= space.generation(first.version)? > 0;
        }
        let origins = if has_offshoot { origins(space)? } else { BTreeMap::new() };
        Ok(Self { space, path, histories, origins })
    }

    /// The versions of the file that is there, newest first. If there is none, or with
    /// `every_document`, those of every file that was.
    pub fn list(&self, every_document: bool) -> Result<Vec<Revision>> {
        let present = self.space.entry(self.path)?.map(|entry| entry.version.doc);
        let mut all = Vec::new();
        let mut docs: BTreeSet<_> = match present.filter(|_| !every_document) {
            Some(doc) => self.with_replaced(doc),
            None => self.histories.keys().copied().collect(),
        };
        for doc in &docs {
            let history = &self.histories[doc];
            all.extend(if every_document { history.clone() } else { self.own_side(history) });
        }
        while let Some(doc) = docs.pop_first() {
            let Some(origin) = self.origins.get(&doc) else { continue };
            let history = self.space.history(origin.doc)?;
            let from = Vec::from_iter(history.iter().filter(|one| one.version == *origin));
            let line = lineage(&history, &from);
            all.extend(history.iter().filter(|one| line.contains(&one.version.id)).cloned());
            docs.insert(origin.doc);
        }
        all.sort_by_key(|one| one.version);
        all.dedup_by_key(|one| one.version);
        if all.is_empty() {
            Err(Error::NotFound(self.path.clone()))
        } else {
            newest_first(self.space, all)
        }
    }

    /// The version that was the last to leave the path. A conflict copy never had it.
    pub fn last_held(&self) -> Result<Option<Revision>> {
        let mut departures = Vec::new();
        for history in self.histories.values() {
            let leaves =
                |it: &&Revision| it.path.as_ref() != Some(self.path) && !is_withdrawal(history, it);
            for next in history.iter().filter(leaves) {
                let mut parents = history.iter().filter(|it| next.parents.contains(&it.version.id));
                let Some(held) = parents.find(|it| it.path.as_ref() == Some(self.path)) else {
                    continue;
                };
                let has_left_as_copy = !self.space.history(held.version.offshoot().doc)?.is_empty();
                departures.push((has_left_as_copy, next, held));
            }
        }
        let mut last = None;
        for &(has_left_as_copy, next, held) in &departures {
            // An author's own order holds whatever its clock did.
            let is_later = |(is_copy, other, _): &(bool, &Revision, _)| {
                !is_copy && other.author == next.author && other.sequence > next.sequence
            };
            let is_final = !departures.iter().any(is_later);
            let order = (
                !has_left_as_copy,
                is_final,
                made_at(next),
                next.seen_at,
                Reverse(self.space.rank(held.version)?),
            );
            if last.as_ref().is_none_or(|(best, _)| order > *best) {
                last = Some((order, held));
            }
        }
        Ok(last.map(|(_, held)| held.clone()))
    }

    /// A document, and those whose place at the path it took in the very manifest that ended them.
    fn with_replaced(&self, doc: DocId) -> BTreeSet<DocId> {
        let (mut found, mut next) = (BTreeSet::from([doc]), vec![doc]);
        while let Some(doc) = next.pop() {
            let here = self.histories[&doc].iter().filter(|it| it.path.as_ref() == Some(self.path));
            let manifests: BTreeSet<_> = here.map(|it| (it.author, it.sequence)).collect();
            let ends =
                |it: &Revision| it.path.is_none() && manifests.contains(&(it.author, it.sequence));
            let ended = self.histories.iter().filter(|(_, history)| history.iter().any(ends));
            next.extend(ended.map(|(doc, _)| *doc).filter(|doc| found.insert(*doc)));
        }
        found
    }

    /// A history without what belongs only to another file, as in a pair from an earlier release.
    fn own_side(&self, history: &[Revision]) -> Vec<Revision> {
        let shown = self.space.entry(self.path).ok().flatten();
        let path = shown.and_then(|entry| entry.conflict_of).unwrap_or(self.path.clone());
        let live = history.iter().filter(|one| one.live);
        let (own, others): (Vec<_>, Vec<_>) =
            live.partition(|one| one.path.as_ref().is_none_or(|it| *it == path));
        let (own_line, other_line) = (lineage(history, &own), lineage(history, &others));
        let is_own = |one: &&Revision| {
            own.is_empty()
                || own_line.contains(&one.version.id)
                || !other_line.contains(&one.version.id)
        };
        history.iter().filter(is_own).cloned().collect()
    }
}

/// Orders versions by their times, but each before those that it supersedes.
fn newest_first(space: &Space, all: Vec<Revision>) -> Result<Vec<Revision>> {
    let position: BTreeMap<_, _> =
        all.iter().enumerate().map(|(at, it)| (it.version, at)).collect();
    let parents = |one: &Revision| {
        let refs = one.parents.iter().map(|id| VersionRef { id: *id, ..one.version });
        Vec::from_iter(refs.filter_map(|parent| position.get(&parent).copied()))
    };
    let mut children = vec![0; all.len()];
    all.iter().flat_map(parents).for_each(|at| children[at] += 1);
    let order = |at: usize| {
        let one: &Revision = &all[at];
        Ok::<_, Error>((
            one.time,
            one.live && one.path.is_some(),
            Reverse(space.rank(one.version)?),
            at,
        ))
    };
    let free = (0..all.len()).filter(|at| children[*at] == 0);
    let mut free: BinaryHeap<_> = free.map(order).collect::<Result<_>>()?;
    let mut listed = Vec::new();
    while let Some((.., at)) = free.pop() {
        listed.push(all[at].clone());
        for parent in parents(&all[at]) {
            children[parent] -= 1;
            if children[parent] == 0 {
                free.push(order(parent)?);
            }
        }
    }
    // A thief can make versions supersede one another in a circle.
    listed
        .extend(all.iter().zip(children).filter(|(_, left)| *left > 0).map(|(one, _)| one.clone()));
    Ok(listed)
}
