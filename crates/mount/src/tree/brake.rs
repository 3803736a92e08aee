//! Holding a mass deletion or overwriting until the user says that she meant it, as a folder does.

use std::{
    cell::Cell,
    collections::{BTreeSet, HashSet},
    time::Duration,
};

use cranny_engine::{Revision, VersionRef};
use cranny_folder::{
    Answer, Answered, BRAKE_WINDOW, WaitReason, is_of_git_operation,
    policy::{self, Brake, OVERWRITE_WINDOW, Parent, is_continued_beside},
    repository,
};
use cranny_format::{DocPath, Hash, encode};

use super::{Draft, Node, Tree, plain};
use crate::{
    error::Result,
    reading::Stored,
    spool::{
        Body, Note,
        records::{Base, Harm, Key, Passed},
    },
};

/// A mount's changes of one moment. An [`Answer`] may have to wait, and settles none that came later.
#[derive(Default)]
pub struct Question {
    /// Each path with its draft's id and changes.
    held: BTreeSet<(DocPath, (u64, u64))>,
    passed: BTreeSet<(u64, u64)>,
}

impl Question {
    /// Has a folder's digest tell these holds from any others too.
    pub fn add_to(&self, digest: String) -> String {
        if self.held.is_empty() {
            digest
        } else {
            Hash::of(&encode(&(digest, &self.held))).to_string()
        }
    }
}

impl Harm {
    fn reason(self) -> WaitReason {
        if self == Self::Overwrite { WaitReason::OverwriteBrake } else { WaitReason::DeletionBrake }
    }

    fn window(self) -> Duration {
        if self == Self::Deletion { BRAKE_WINDOW } else { OVERWRITE_WINDOW }
    }
}

impl Tree {
    /// Holds these deletions of files if they are too many, or if some are held already.
    pub(super) fn brake_deletions(
        &mut self,
        deleted: &[DocPath],
        hurry: Option<Duration>,
    ) -> Result<()> {
        let shrinking = deleted.iter().filter(|path| !self.has_rested(path, hurry));
        let shrinking = HashSet::<&str>::from_iter(shrinking.filter_map(repository));
        // A repository that keeps its head is only packing its objects.
        let mut broken = HashSet::<&str>::from_iter(deleted.iter().filter_map(repository));
        broken.retain(|it| self.is_gone(it) || self.has_lost_head(it));
        let deleted = deleted.iter().filter(|path| !self.drafts[*path].has_passed).cloned();
        let (counted, mut packed): (Vec<_>, Vec<_>) =
            deleted.partition(|path| repository(path).is_none_or(|it| broken.contains(it)));
        // Its head may be next. None of these is saved until it has come to rest.
        packed.retain(|path| repository(path).is_some_and(|it| !shrinking.contains(it)));
        self.brake(Harm::Deletion, counted.clone())?;
        // An undo that brings a repository's objects back needs its head too, however slowly that went.
        packed.extend(counted.into_iter().filter(|path| {
            self.drafts[path].has_passed && repository(path).is_some_and(|it| !self.is_gone(it))
        }));
        // No undo reopens a merge or a rebase that Git has finished.
        let (ended, packed): (Vec<_>, _) = packed.into_iter().partition(is_of_git_operation);
        ended.iter().for_each(|path| self.draft(path).has_passed = true);
        self.pass(Harm::Housekeeping, packed)
    }

    /// The same for files that have become noise or nothing. One that is being written is left for later.
    pub(super) fn brake_overwrites(&mut self, hurry: Option<Duration>) -> Result<()> {
        let written = self.drafts.iter().filter(|(path, draft)| {
            let is_written = |node: &Node| {
                let is_moved_over = || self.moved_over(path).is_some();
                node.file.as_ref().is_some_and(|file| file.stored.is_none() || is_moved_over())
                    && (!node.has_writer() || self.has_rested(path, hurry))
            };
            !draft.has_passed && !draft.stays_here() && self.node_at(path).is_some_and(is_written)
        });
        let (written, mut suspects) = (Vec::from_iter(written.map(|it| it.0.clone())), Vec::new());
        if !written.iter().any(|path| self.has_rested(path, hurry)) {
            return Ok(());
        }
        let moved = self.arrivals().into_iter().filter(|(to, _)| !self.drafts[*to].stays_here());
        let moved = HashSet::from_iter(moved.map(|(_, version)| *version));
        for path in written {
            let destroyed = match self.drafts[&path].destroyed {
                None => self.destroyed(&path, &moved)?,
                known => known,
            };
            // The file that it was moved over may yet be removed where it has gone.
            let is_final = self.moved_over(&path).is_none_or(|it| !moved.contains(&it));
            let (draft, destroys) = (self.draft(&path), destroyed.is_some());
            (draft.destroyed, draft.has_passed) = (destroyed, !destroys && is_final);
            let released =
                draft.waits_for.take_if(|it| !destroys && *it == Harm::Overwrite.reason());
            draft.is_noted &= released.is_none();
            suspects.extend(destroys.then_some(path));
        }
        self.brake(Harm::Overwrite, suspects)
    }

    /// Keeps any change from replacing the saved version of a held file that has moved. What has
    /// taken its place is saved beside it.
    pub(super) fn spare_held(&mut self) -> Result<()> {
        let is_held = |path: &DocPath| self.drafts[path].is_held();
        if !self.drafts.values().any(Draft::is_held) {
            return Ok(());
        }
        let held = self.arrivals().into_iter().filter(|(path, _)| is_held(path));
        let held = HashSet::<&VersionRef>::from_iter(held.map(|(_, version)| version));
        let replacing = self.drafts.iter().filter(|(path, draft)| {
            draft.lineage.start().versions.iter().any(|it| held.contains(it))
                && self.node_at(path).is_some_and(|node| node.file.is_some())
                && !draft.is_held()
        });
        let replacing = Vec::from_iter(replacing.map(|(path, _)| path.clone()));
        replacing.iter().for_each(|path| self.draft(path).lineage.seen = Some(Base::default()));
        self.note(Note::default(), &replacing)
    }

    /// The saved file over which a drafted path's file, which has a past of its own, was moved.
    fn moved_over(&self, path: &DocPath) -> Option<VersionRef> {
        let own = self.node_at(path)?.descent().versions.first()?;
        let hidden = &self.drafts[path].lineage.shown;
        hidden.hash.and(hidden.versions.first().copied()).filter(|it| it != own)
    }

    /// The saved file whose place a path's change takes.
    fn victim(&self, path: &DocPath) -> Result<Option<VersionRef>> {
        let own = self.node_at(path).and_then(|node| node.descent().versions.first());
        match own.or(self.basis(path).versions.first()) {
            Some(version) => Ok(Some(*version)),
            None => Ok(self.space.entry(path)?.map(|entry| entry.version)),
        }
    }

    /// The saved file that a path's file turns into noise or nothing. Those that have `moved` live on elsewhere.
    fn destroyed(&self, path: &DocPath, moved: &HashSet<VersionRef>) -> Result<Option<VersionRef>> {
        let file = self.node_at(path).and_then(|node| node.file.as_ref());
        let Some(file) = file.filter(|_| !self.is_companion(path)) else { return Ok(None) };
        let own =
            self.victim(path)?.filter(|_| file.stored.is_none() && file.extras.copy_of.is_none());
        for victim in self.moved_over(path).filter(|it| !moved.contains(it)).into_iter().chain(own)
        {
            let Some(Revision { path: Some(path), file: Some(old), .. }) =
                self.space.revision(victim)?
            else {
                continue;
            };
            let parent = Parent { path: &path, version: victim, size: old.size };
            let destroys = match (&file.stored, &file.body) {
                (Some(new), _) => new.info.hash != old.hash && self.saved_destroys(new, parent)?,
                (None, Some(body)) => self.written_destroys(body, parent)?,
                (None, None) => false,
            };
            if destroys {
                return Ok(Some(victim));
            }
        }
        Ok(None)
    }

    /// No store is asked. A file that is not in the cache may be anything, and so counts.
    fn saved_destroys(&self, new: &Stored, parent: Parent<'_>) -> Result<bool> {
        let is_absent = Cell::new(false);
        let read = |offset: u64, count: u64| {
            let parts = self.reader.read_cached(new, &(offset..offset + count));
            is_absent.set(is_absent.get() || parts.is_err());
            parts.map_or_else(|_| vec![0; count as usize], |it| it.concat())
        };
        let destroys = policy::destroys(&self.space, parent, new.info.size, read)?;
        Ok(destroys || is_absent.get())
    }

    fn written_destroys(&self, body: &Body, parent: Parent<'_>) -> Result<bool> {
        let read = |offset: u64, count: u64| {
            let mut bytes = vec![0; count as usize];
            // A file that cannot be read cannot be saved either.
            let _ = body.snapshot(offset..offset + count).read_at(offset, &mut bytes);
            bytes
        };
        if !policy::destroys(&self.space, parent, body.size(), read)? {
            return Ok(false);
        }
        // A program may have written the same bytes again. The first chunk that differs ends this.
        let (key, mut end) = (self.space.content_key(), 0);
        Ok(body.size() != parent.size
            || self.space.chunks_of(parent.version)?.iter().any(|chunk| {
                end += u64::from(chunk.size);
                key.hash(&read(end - u64::from(chunk.size), chunk.size.into())) != chunk.id
            }))
    }

    fn brake(&mut self, harm: Harm, mut paths: Vec<DocPath>) -> Result<()> {
        let held = Some(harm.reason());
        let is_closed = self.drafts.values().any(|draft| draft.waits_for == held);
        paths.retain(|path| self.drafts[path].waits_for != held);
        let (mut brake, now) = (Brake::default(), self.runtime.wall());
        // While it is closed, what passed just before can still be undone.
        self.passed.retain(|it| {
            is_closed || it.harm.reason() != harm.reason() || it.at.abs_diff(now) < it.harm.window()
        });
        for Passed { path, at, .. } in self.passed.iter().filter(|it| it.harm == harm) {
            brake.pass([path].into_iter(), *at);
        }
        if !is_closed && !brake.stops(paths.iter(), harm.window(), now) {
            return self.pass(harm, paths);
        }
        paths.iter().for_each(|path| self.draft(path).waits_for = held);
        self.note(Note::default(), &paths)
    }

    fn pass(&mut self, harm: Harm, paths: Vec<DocPath>) -> Result<()> {
        if paths.is_empty() {
            return Ok(());
        }
        let at = self.runtime.wall();
        for path in paths {
            let (victim, draft) = (self.victim(&path)?, self.draft(&path));
            draft.has_passed = true;
            let victim = draft.destroyed.or(victim);
            let draft = (draft.lineage.id, draft.lineage.changes);
            self.passed.extend(victim.map(|victim| Passed { at, harm, path, draft, victim }));
        }
        self.store_passed()
    }

    fn store_passed(&self) -> Result<()> {
        let mut note = Note::default();
        note.set(Key::Passed, Some(&self.passed));
        self.spool.write_through(note)
    }

    pub fn question(&self) -> Question {
        let held = self.drafts.iter().filter(|(_, draft)| draft.is_held());
        let held = held.map(|(path, it)| (path.clone(), (it.lineage.id, it.lineage.changes)));
        Question { held: held.collect(), passed: self.passed.iter().map(|it| it.draft).collect() }
    }

    /// Settles what is still held of a question, and counts that. Undoing also undoes what passed just before.
    pub fn answer(&mut self, asked: &Question, answer: Answer) -> Result<Answered> {
        let now = self.question();
        let held = now.held.intersection(&asked.held).map(|(path, _)| path.clone());
        let (overwritten, deleted): (Vec<_>, Vec<_>) =
            held.partition(|it| self.names.contains_key(it));
        let mut count =
            Answered { deletions: deleted.len() as u64, overwrites: overwritten.len() as u64 };
        let mut burst =
            Vec::from_iter(self.passed.extract_if(.., |it| asked.passed.contains(&it.draft)));
        burst.retain(|it| match it.harm {
            Harm::Overwrite => !overwritten.is_empty(),
            Harm::Deletion => !deleted.is_empty(),
            Harm::Housekeeping => repository(&it.path).is_some_and(|it| {
                self.is_gone(it) || !deleted.is_empty() && self.has_lost_head(it)
            }),
        });
        self.is_due = true;
        if answer == Answer::Confirm {
            for path in overwritten.iter().chain(&deleted) {
                let draft = self.draft(path);
                (draft.waits_for, draft.has_passed) = (None, true);
            }
            self.note(Note::default(), overwritten.iter().chain(&deleted))?;
            return self.store_passed().map(|()| count);
        }
        let moved_from = self.moved_from();
        let sources = overwritten.iter().filter_map(|path| moved_from.get(path));
        self.unremove(deleted.iter().chain(sources))?;
        self.discard(overwritten)?;
        for passed in burst.iter().rev() {
            let counted = if passed.harm == Harm::Overwrite {
                &mut count.overwrites
            } else {
                &mut count.deletions
            };
            *counted += u64::from(self.take_back(passed)?);
        }
        self.store_passed().map(|()| count)
    }

    fn has_lost_head(&self, repository: &str) -> bool {
        DocPath::new(&format!("{repository}/HEAD")).is_ok_and(|head| match self.has_draft(&head) {
            true => self.is_gone(head.as_str()),
            false => matches!(self.space.entry(&head), Ok(None)),
        })
    }

    /// Brings back each removed folder that waits for held deletions, and has got another file since.
    pub(super) fn reveal_news(&mut self) -> Result<()> {
        let held =
            self.drafts.iter().filter(|(_, it)| it.waits_for == Some(WaitReason::DeletionBrake));
        let above =
            held.flat_map(|(path, _)| std::iter::successors(path.parent(), DocPath::parent));
        for folder in BTreeSet::from_iter(above) {
            if self.is_gone(folder.as_str())
                && !self.is_under_file(&folder)
                && !self.list(Some(&folder))?.is_empty()
            {
                self.unremove([&folder])?;
            }
        }
        Ok(())
    }

    /// Gives up the unsaved removals of these paths, and of the folders above them.
    pub(super) fn unremove<'a>(
        &mut self,
        paths: impl IntoIterator<Item = &'a DocPath>,
    ) -> Result<()> {
        let all = paths
            .into_iter()
            .flat_map(|it| std::iter::successors(Some(it.clone()), DocPath::parent));
        let gone = BTreeSet::from_iter(all.filter(|it| self.is_gone(it.as_str())));
        self.discard(gone)
    }

    /// Removes a saved version that a colleague's edit has crossed, unless it has been changed here since.
    fn remove_side(&mut self, side: &Revision) -> Result<bool> {
        let entries = side.path.as_ref().map(|it| self.space.entries_at(it)).transpose()?;
        let entry = entries.into_iter().flatten().find(|it| it.version == side.version);
        let Some(path) = entry.map(|it| it.path).filter(|it| !self.has_draft(it)) else {
            return Ok(false);
        };
        self.find(&path)?;
        if self.basis(&path).versions.first() != Some(&side.version) {
            return Ok(false);
        }
        let mut note = Note::default();
        self.begin_change(&path)?;
        self.vacate(&path, &mut note);
        self.draft(&path).has_passed = true;
        self.note(note, [&path]).map(|()| true)
    }

    /// Puts a change's victim back, saved or not, unless anything else has become of it or of its place.
    fn take_back(&mut self, Passed { harm, path, draft, victim, .. }: &Passed) -> Result<bool> {
        let Some(Revision { path: Some(saved_at), file: Some(info), .. }) =
            self.space.revision(*victim)?
        else {
            return Ok(false);
        };
        let (history, me) = (self.space.history(victim.doc)?, self.space.device());
        let is_own = |it: &Revision| it.author == me && it.parents.contains(&victim.id);
        let own = history.iter().find(|it| it.live && is_own(it) && *harm == Harm::Overwrite);
        if let Some(own) = own.filter(|it| is_continued_beside(&history, it.version.id, victim.id))
        {
            return self.remove_side(own);
        }
        let (heads, past): (Vec<_>, Vec<_>) = history.into_iter().partition(|it| it.live);
        let hash = |it: &Revision| it.file.map(|file| file.hash);
        let damage = past.iter().find(|it| is_own(it)).and_then(hash);
        // Whoever has only moved the damage has not built on it.
        let moved_to = match &heads[..] {
            [head] if *harm == Harm::Overwrite && damage.is_some() && hash(head) == damage => {
                head.path.clone()
            }
            _ => None,
        };
        let place = if *harm == Harm::Overwrite { &saved_at } else { path };
        let (path, place) = moved_to.as_ref().map_or((path, place), |it| (it, it));
        let is_saved = match (self.drafts.get(path).map(|it| &it.lineage), &heads[..]) {
            (None, _) if moved_to.is_some() => true,
            (Some(lineage), _) if (lineage.id, lineage.changes) == *draft => false,
            (None, [head]) if is_own(head) && head.path.as_ref().is_none_or(|it| it == path) => {
                true
            }
            _ => return Ok(false),
        };
        let is_empty = self.find(path)?.is_none();
        if is_empty == (*harm == Harm::Overwrite)
            || place != path && self.find(place)?.is_some()
            || self.is_under_file(place)
        {
            return Ok(false);
        }
        self.unremove(&place.parent())?;
        [path, place].into_iter().try_for_each(|path| self.begin_change(path))?;
        if is_saved && is_empty {
            // It goes on from its deletion, and so keeps its history.
            let (versions, hash) = (vec![heads[0].version], Some(info.hash));
            self.draft(path).lineage.shown = Base { versions, hash, is_conflict_copy: false };
        }
        let (file, mut note) = (self.saved_file(place, *victim, info)?, Note::default());
        let node =
            Node::new(Some(place.clone()), self.basis(path), plain(info.attributes), Some(file));
        self.vacate(path, &mut note);
        self.add(place, &info.hash, node);
        self.note(note, [path, place]).map(|()| true)
    }
}
