//! Keeping each file a document of its own.
//!
//! The sides of a conflict are versions of one document. Once they are two files, one of them goes on
//! as an [offshoot](VersionRef::offshoot), so that no merge, restore or link takes it for the other.

use std::{collections::BTreeSet, sync::Arc};

use cranny_engine::{Change, LinkInfo, LinkStage, Outcome, Revision, Target, VersionRef};
use cranny_format::{DocId, DocPath, Hash};

use crate::{
    Folder, Result, content,
    disk::{FileSource, Local, Tree},
    folder::Shared,
    index::Record,
    job::Meter,
    push::Outgoing,
    sides,
    turns::Purpose,
    workers::offload,
};

impl Shared {
    /// Corrects the base of a local change that makes two files of one document.
    pub fn tell_apart(&self, outgoing: &Outgoing, mut change: Change) -> Result<Change> {
        let (Target::File { path, .. }, Some(&first)) = (&change.target, change.base.first())
        else {
            return Ok(change);
        };
        if let Some(from) = &outgoing.moved_from
            && let Some(record) = &from.facts.record
            && self.has_copy_of(&from.path, record)?
        {
            // Its version has a conflict name on this disk by now, and stays there.
            let moved = record.base(from.facts.entry.as_ref());
            change.base.retain(|version| !moved.contains(version));
            return Ok(change);
        }
        let mut records = outgoing.cases().skip(outgoing.is_newcomer.into());
        let record = records.find_map(|case| case.facts.record.as_ref());
        let origin = record.and_then(|it| it.conflict_of.as_ref()).filter(|it| *it != path);
        let Some(origin) = origin else { return Ok(change) };
        let stays = |version: &VersionRef| !change.base.contains(version);
        let history = self.space.history(first.doc)?;
        let live = history.iter().filter(|one| one.live && one.file.is_some());
        let original = self.index.record(origin)?.map(|it| it.version);
        if live.map(|one| one.version).chain(original).any(|it| it.doc == first.doc && stays(&it)) {
            change.base.insert(0, first.offshoot());
        }
        Ok(change)
    }

    fn has_copy_of(&self, path: &DocPath, record: &Record) -> Result<bool> {
        let copies = self.state.lock().holdings.copies_of(path);
        for copy in copies {
            if self.index.record(&copy)?.is_some_and(|it| it.version == record.version) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The versions that this device is to give documents of their own. Only their author does, so
    /// that one device acts. A linked document stays with the file that was shared, or whole if that
    /// may be either.
    pub fn own_strays<'a>(&self, history: &'a [Revision]) -> Result<Vec<&'a Revision>> {
        let mut strays = sides::strays(history);
        let Some(doc) = strays.first().map(|one| one.version.doc) else { return Ok(strays) };
        if let Some(link) = self.link_to(doc) {
            let mut sides = sides::by_path(history);
            let shared = link.shared_as.and_then(|path| sides.remove(&path));
            strays = sides.into_values().flatten().filter(|_| shared.is_some()).collect();
        }
        strays.retain(|one| one.author == self.device);
        Ok(if self.space.lacks_versions(doc)? { Vec::new() } else { strays })
    }

    /// The changes that make each of these file versions the start of its own document.
    #[boxed]
    pub async fn partings(&self, tree: &Arc<Tree>, strays: &[&Revision]) -> Result<Vec<Change>> {
        let mut changes = Vec::new();
        for (one, source) in strays.iter().zip(content::sources(self, tree, strays).await?) {
            let Some((path, file)) = one.path.clone().zip(one.file) else { continue };
            let target = Target::File { path, attributes: file.attributes, source: source? };
            changes.push(Change { base: vec![one.version.offshoot(), one.version], target });
        }
        Ok(changes)
    }

    /// Saves those of the [`Self::partings`] whose versions are still live. No content moves.
    #[boxed]
    pub async fn part(&self, partings: Vec<Change>) -> Result<Vec<Outcome>> {
        let _turn = self.turns.take(Purpose::Part, &partings).await;
        let mut due = Vec::new();
        for parting in partings {
            let stray = self.space.revision(parting.base[1])?;
            due.extend(stray.is_some_and(|it| it.live).then_some(parting));
        }
        let confirm = self.while_bases_stand(&due)?;
        self.save_in_turn(due, &[], &confirm).await
    }

    /// An open link that shows a version of this document.
    pub fn link_to(&self, doc: DocId) -> Option<LinkInfo> {
        let mut links = self.space.links().into_iter();
        links.find(|link| link.doc == doc && link.stage == LinkStage::Open && !link.follows)
    }
}

impl Folder {
    /// The hash of the file that is on the disk at a path, if one can be read there.
    #[boxed]
    pub async fn hash_on_disk(&self, path: &DocPath) -> Result<Option<Hash>> {
        let tree = Arc::new(self.0.open_tree()?);
        let Local::File(stamp) = tree.look(path) else { return Ok(None) };
        let copy = self.0.index.record(path)?.and_then(|record| record.file);
        if let Some(copy) = copy.filter(|it| it.trusted && it.stamp == stamp) {
            return Ok(Some(copy.info.hash));
        }
        let source = FileSource::new(tree, path.clone(), stamp, Meter::default());
        let key = self.0.space.content_key();
        offload(&*self.0.runtime, move || Ok(source.hash(&key).ok())).await
    }

    /// Whether this disk has a document at a path, whatever the space shows there. It may have been
    /// moved there since the last sync.
    pub fn holds_at(&self, path: &DocPath, doc: DocId) -> Result<bool> {
        if self.0.index.record(path)?.is_some_and(|it| it.version.doc == doc) {
            return Ok(true);
        }
        let Ok(Local::File(stamp)) = self.0.open_tree().map(|tree| tree.look(path)) else {
            return Ok(false);
        };
        let history = self.0.space.history(doc)?;
        for from in BTreeSet::from_iter(history.iter().flat_map(|one| &one.path)) {
            let record = self.0.index.record(from)?.filter(|it| it.version.doc == doc);
            if record.and_then(|it| it.file).is_some_and(|it| it.stamp.id() == stamp.id()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Sees to it that the file at a path shares its document with no file elsewhere, as those of
    /// earlier releases may.
    #[boxed]
    pub async fn set_apart(&self, path: &DocPath) -> Result<()> {
        if let Some(bare) = &self.0.bare {
            return bare.set_apart(path).await;
        }
        let Some(doc) = self.0.space.entry(path)?.map(|it| it.version.doc) else { return Ok(()) };
        let history = self.0.space.history(doc)?;
        let mut sides = sides::by_path(&history);
        let named = sides.remove(path).unwrap_or_default();
        if named.is_empty() || sides.is_empty() {
            return Ok(());
        }
        let strays = match self.0.link_to(doc) {
            Some(link) if link.path.as_ref() != Some(path) => named,
            _ => sides.into_values().flatten().collect(),
        };
        let _driver = self.0.driver();
        let partings = self.0.partings(&Arc::new(self.0.open_tree()?), &strays).await?;
        let wanted = partings.len();
        let parted = self.0.part(partings).await?.into_iter().collect::<Result<Vec<_>, _>>()?;
        self.settle().await?;
        // A version that has replaced one of them still shares the document.
        if parted.len() < wanted { Box::pin(self.set_apart(path)).await } else { Ok(()) }
    }
}
