//! The changes that programs make.

use std::sync::Arc;

use cranny_engine::{databases::logs_of, without_conflict_mark};
pub use cranny_folder::REWRITE_GAP_MAX;
use cranny_folder::{holds_rules, is_backup};
use cranny_format::DocPath;

use super::{
    Draft, FOLDER_MODE, Fate, File, Ino, Node, Sending, Stat, Tree, departures::Resumed, join,
};
use crate::{
    error::{Error, Result, errno},
    programs::Program,
    reading::Stored,
    spool::{
        Body, Note,
        records::{Base, Sight},
    },
};

/// The kernel's pages are multiples of this.
const PAGE_BYTES: usize = 4096;

/// What `truncate`, `chmod` and `utimensat` set.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Changes {
    pub size: Option<u64>,
    pub mode: Option<u16>,
    pub modified_ns: Option<i64>,
}

/// What a rename means for one of the files and folders that it carries.
struct Move {
    is_file: bool,
    /// Whether it is a saved version that the program has not seen.
    is_unseen: bool,
    is_stranger: bool,
    /// Whether the last file at its new path left long ago.
    is_long_gone: bool,
    resumed: Resumed,
}

impl Tree {
    pub(super) fn check_writable(&self) -> Result<()> {
        match (self.is_closed, self.space.may_save()) {
            (true, _) => Err(cranny_engine::Error::Closed.into()),
            (_, false) => Err(errno(libc::EROFS)),
            _ => Ok(()),
        }
    }

    /// Makes a program's file with this mode, or with `None` a folder.
    pub fn create(
        &mut self,
        parent: Ino,
        name: &str,
        kind: Option<(Program, u16)>,
    ) -> Result<Stat> {
        let (path, (program, mode)) = (self.new_path(parent, name)?, kind.unzip());
        program.map(|program| self.take_log(&path, program)).transpose()?;
        if self.find(&path)?.is_some() {
            return Err(errno(libc::EEXIST));
        }
        let resumed = program.map_or(Ok(Resumed::No), |it| self.resume_save(&path, it))?;
        let is_stranger = resumed == Resumed::No && self.is_long_gone(&path);
        self.begin_change(&path)?;
        self.make_way(&path, program.filter(|_| !is_stranger && !resumed.is_late()))?;
        let mut file = mode.map(|_| File { body: Some(self.spool.new_body()), ..File::default() });
        file.iter_mut()
            .for_each(|it| (it.extras.is_stranger, it.is_first_writing) = (is_stranger, true));
        let attributes = self.attributes_now(mode.unwrap_or(FOLDER_MODE) & 0o777);
        let node = Node::new(Some(path.clone()), Base::default(), attributes, file);
        let ino = self.add(&path, &self.runtime.seed(), node);
        self.date_parent(&path);
        self.draft(&path).is_anew |= is_stranger && program.is_some();
        if !is_stranger {
            self.overtake(&path);
            program.inspect(|program| self.inherit(&path, *program));
            self.go_on_from(&path, &resumed);
        }
        match program {
            Some(program) => self.note_known(ino, program, true)?,
            None => {
                self.note_folder_made(&path);
                self.note_done(Note::default(), [&path]);
            }
        }
        self.refer_to(ino)
    }

    /// Tells a path's upload that the next version of its file is there.
    fn overtake(&mut self, path: &DocPath) {
        let draft = self.draft(path);
        draft.was_overtaken |= draft.lane.is_some();
        Sending::tell(&draft.sending, Fate::Replaced);
    }

    fn is_long_gone(&self, path: &DocPath) -> bool {
        self.is_gone(path.as_str())
            && (self.runtime.now() > self.drafts[path].last_at + REWRITE_GAP_MAX
                || self.inherited.contains(path))
    }

    /// Whether a file that is moved is a document of its own, and neither a temporary file nor a side of a
    /// conflict of the one at its new path.
    fn is_stranger(&self, old: &DocPath, new: &DocPath, is_long_gone: bool) -> bool {
        let doc = |base: &Base| base.versions.first().map(|version| version.doc);
        let hidden = self.drafts.get(new).map(|draft| &draft.lineage.shown);
        let replaced = hidden.or(self.node_at(new).map(|node| &node.origin)).and_then(doc);
        // It would be saved by now, if the stores were in reach.
        let has_settled = |draft: &Draft| {
            !draft.stays_here() && self.runtime.now() > draft.last_at + REWRITE_GAP_MAX
        };
        without_conflict_mark(old.as_str()).is_none_or(|it| it != new.as_str())
            && match self.node_at(old).and_then(|it| doc(it.document())) {
                None => is_long_gone || self.drafts.get(old).is_some_and(has_settled),
                moved => moved != replaced,
            }
    }

    /// Readies a drafted path for a program's other file, or with `None` for what replaces nothing.
    fn make_way(&mut self, path: &DocPath, program: Option<Program>) -> Result<()> {
        self.draft(path).ruling = None;
        program.map_or(Ok(()), |program| self.spare_unseen(path, program, false))
    }

    /// Rules count only in the space's folder. One here would seem to keep files back, and not do so.
    fn new_path(&mut self, parent: Ino, name: &str) -> Result<DocPath> {
        self.check_writable()?;
        if holds_rules(name) {
            self.note_rules_refused(parent);
            return Err(errno(libc::EPERM));
        }
        self.path_in(parent, name)
    }

    pub fn write(&mut self, ino: Ino, program: Program, offset: u64, bytes: &[u8]) -> Result<()> {
        self.edit(ino, program, offset, false)?.write(offset, bytes)
    }

    /// Keeps pages of a memory map beside a file that has no body, and says whether they are its first.
    /// Their program takes them for written, so they must wait for no store.
    pub fn keep_pages(
        &mut self,
        ino: Ino,
        program: Program,
        offset: u64,
        bytes: &[u8],
    ) -> Result<bool> {
        let pages = &mut self.begin_edit(ino, program, offset)?.extras.pages;
        let are_first = pages.is_empty();
        pages.extend((offset..).step_by(PAGE_BYTES).zip(bytes.chunks(PAGE_BYTES).map(Vec::from)));
        Ok(are_first)
    }

    pub fn set(&mut self, ino: Ino, program: Program, changes: Changes) -> Result<Stat> {
        let is_file = self.node(ino)?.file.is_some();
        if changes == Changes::default() {
            return self.stat(ino);
        }
        self.check_writable()?;
        match changes.size {
            Some(size) => self.edit(ino, program, size, size == 0)?.resize(size)?,
            None if is_file => drop(self.begin_change_of(ino)?),
            None => {}
        }
        let node = self.node_mut(ino)?;
        node.attributes.mode = changes.mode.map_or(node.attributes.mode, |mode| mode & 0o777);
        node.attributes.modified_ns = changes.modified_ns.unwrap_or(node.attributes.modified_ns);
        node.file.iter_mut().for_each(|file| file.extras.is_narrowed &= changes.mode.is_none());
        if is_file && !node.has_writer() {
            self.note_done(Note::default(), &self.path_of(ino));
        }
        self.stat(ino)
    }

    /// The body of a file that is about to change from an offset on, or [`Error::NeedsBody`].
    fn edit(&mut self, ino: Ino, program: Program, from: u64, empties: bool) -> Result<&mut Body> {
        let file = self.node(ino)?.file.as_ref().ok_or_else(|| errno(libc::EISDIR))?;
        if file.body.is_none() && !empties && file.size() > 0 {
            return Err(Error::NeedsBody);
        }
        let spool = self.spool.clone();
        let file = self.begin_edit(ino, program, from)?;
        (file.stored, file.extras.pages) = Default::default();
        file.extras.copy_of = None;
        if empties {
            Sending::tell(&file.sending, Fate::Replaced);
        }
        Ok(file.body.get_or_insert_with(|| spool.new_body()))
    }

    fn begin_edit(&mut self, ino: Ino, program: Program, from: u64) -> Result<&mut File> {
        if self.is_closed {
            return Err(cranny_engine::Error::Closed.into());
        }
        // What is only added at the end destroys nothing.
        let file = self.node(ino)?.file.as_ref().filter(|_| self.path_of(ino).is_some());
        let may_be_blind = file.is_some_and(|file| {
            (from == 0 || from < file.size()) && !file.readers.contains(&program)
        });
        if let Some(path) = self.path_of(ino).filter(|it| may_be_blind || !self.has_draft(it)) {
            self.resume_save(&path, program)?;
        }
        if let Some(path) = self.begin_change_of(ino)?.filter(|_| may_be_blind) {
            self.spare_unseen(&path, program, true)?;
            self.note_known(ino, program, true)?;
        }
        let now = self.attributes_now(0).modified_ns;
        let node = self.node_mut(ino)?;
        node.attributes.modified_ns = now;
        Ok(node.file.get_or_insert_default())
    }

    /// The version that has to be copied to give a file a body. One that it still has serves as well.
    pub fn take_body(&mut self, ino: Ino) -> Result<Option<Arc<Stored>>> {
        let file = self.nodes.get_mut(&ino).and_then(|node| node.file.as_mut());
        let Some(File { stored: Some(stored), body, .. }) = file else { return Ok(None) };
        let (stored, Some(body)) = (stored.clone(), body.take()) else {
            return Ok(Some(stored.clone()));
        };
        self.give_body(ino, &stored, body).map(|()| None)
    }

    /// Gives a file the body that was copied from `source`, unless it has changed meanwhile. A draft
    /// then no longer depends on that version.
    pub fn give_body(&mut self, ino: Ino, source: &Stored, mut body: Body) -> Result<()> {
        let Some(Node { file: Some(file), path: Some(path), .. }) = self.nodes.get_mut(&ino) else {
            return Ok(());
        };
        if file.stored.as_ref().is_some_and(|it| it.info.hash == source.info.hash) {
            file.extras.pages.iter().try_for_each(|(offset, page)| body.write(*offset, page))?;
            file.body.get_or_insert(body);
            match std::mem::take(&mut file.extras.pages).is_empty() {
                true => file.extras.copy_of = Some(source.info.hash),
                false => file.stored = None,
            }
            if self.names.get(path) == Some(&ino)
                && let Some(draft) = self.drafts.get_mut(path)
            {
                (file.stored, draft.is_noted, self.is_due) = (None, false, true);
            }
        }
        self.flush(ino)
    }

    /// Gives the path that is changing. A file that a newer version has displaced takes its path back, and
    /// the space then keeps both.
    pub(super) fn begin_change_of(&mut self, ino: Ino) -> Result<Option<DocPath>> {
        self.date(ino);
        let node = self.node(ino)?;
        let Some(mut path) = node.path.clone().filter(|_| !node.is_removed) else {
            return Ok(None);
        };
        if self.names.get(&path) != Some(&ino) {
            let version = *node.origin.versions.first().ok_or_else(|| errno(libc::ESTALE))?;
            while self.drafts.contains_key(&path) || self.is_pinned(&path) {
                path = self.space.conflict_name(&path, version)?;
                self.node_mut(ino)?.origin = Base::default();
            }
            self.node_mut(ino)?.path = Some(path.clone());
            self.names.insert(path.clone(), ino).inspect(|newer| self.forget(*newer, 0));
            // Whatever else its program has read since, this is an edit of the older version.
            let sight = Sight { last: self.basis(&path), programs: Vec::new() };
            self.sights.insert(path.clone(), Some(sight));
        }
        self.begin_change(&path).map(|()| Some(path))
    }

    /// Removes a file, or an empty folder.
    pub fn remove(&mut self, parent: Ino, name: &str, program: Program) -> Result<()> {
        let (path, mut note) = (self.path_in(parent, name)?, Note::default());
        // A device that may only read can still drop what only it has.
        if self.is_closed || self.drafts.get(&path).is_none_or(|it| it.lane.is_some()) {
            self.check_writable()?;
        }
        self.last_shown(&path)?.ok_or_else(|| errno(libc::ENOENT))?;
        self.check_empty(&path)?;
        self.keep_folder(parent)?;
        self.begin_change(&path)?;
        self.spare_unseen_backup(&path, program)?;
        self.vacate(&path, &mut note);
        self.move_hold(path.as_str(), None);
        self.draft(&path).waits_for = None;
        self.note_done(note, [&path]);
        Ok(())
    }

    pub fn rename(
        &mut self,
        from: (Ino, &str),
        to: (Ino, &str),
        may_replace: bool,
        program: Program,
    ) -> Result<()> {
        let (old, new) = (self.path_in(from.0, from.1)?, self.new_path(to.0, to.1)?);
        let ino = self.last_shown(&old)?.ok_or_else(|| errno(libc::ENOENT))?;
        if self.last_shown(&new)?.is_some() && !may_replace {
            return Err(errno(libc::EEXIST));
        }
        self.check_empty(&new)?;
        let moves = self.moves(old.clone(), new.clone())?;
        let is_file = self.node(ino)?.file.is_some();
        let judged = moves.iter().map(|(old, new)| self.judge_move(old, new, program));
        let judged = judged.collect::<Result<Vec<_>>>()?;
        // What is known of a saved version goes with it.
        let mut sights = Vec::new();
        for (old, new) in
            moves.iter().filter(|(old, _)| self.nodes[&self.names[old]].origin.hash.is_some())
        {
            sights.push((new.clone(), Some(self.moved_sight(old, new)?)));
        }
        let has_unseen = judged.iter().any(|it| it.is_unseen);
        self.keep_folder(from.0)?;
        let paths = || moves.iter().flat_map(|(old, new)| [old, new]);
        paths().try_for_each(|path| self.begin_change(path))?;
        for ((old, new), it) in moves.iter().zip(&judged) {
            let replaces = it.is_file && !it.is_long_gone && !it.resumed.is_late();
            self.make_way(new, replaces.then_some(program))?;
            if it.is_unseen {
                self.note_departure(old, program, false)?;
            } else if it.is_file {
                self.forget_removal(old)?;
            }
        }
        if has_unseen {
            self.store_departures();
        }
        let mut note = Note::default();
        for ((old, new), Move { resumed, is_stranger, is_long_gone, .. }) in
            moves.iter().zip(judged)
        {
            if !is_stranger {
                self.overtake(new);
                // One that is saved over is no backup.
                self.file_at(new).into_iter().for_each(|file| file.has_heir = false);
            }
            self.vacate(new, &mut note);
            let ino = self.unname(old).expect("it was just found");
            self.names.insert(new.clone(), ino);
            let node = self.nodes.get_mut(&ino).expect("a name has a node");
            node.path = Some(new.clone());
            if let Some(file) = &mut node.file {
                file.extras.is_stranger = is_stranger;
                Sending::tell(&file.sending, Fate::Moved(new.clone()));
            }
            let is_new = node.file.is_some() && node.document().hash.is_none();
            let draft = self.draft(new);
            draft.is_anew = is_new && (draft.is_anew || is_long_gone);
            if !is_stranger && is_new {
                self.inherit(new, program);
                self.go_on_from(new, &resumed);
            }
            self.draft(new).waits_for = self.draft(old).waits_for.take();
            self.move_hold(old.as_str(), Some(new));
            // What only goes along with its folder stays as it was judged.
            if !is_file {
                let Draft { edit_of, kept_as, .. } = &self.drafts[old];
                let (edit_of, kept_as) =
                    (edit_of.as_ref().map(|_| Base::default()), kept_as.clone());
                let draft = self.draft(new);
                (draft.edit_of, draft.kept_as) = (edit_of, kept_as);
            }
        }
        self.date(ino);
        let is_unseen = is_file && has_unseen;
        self.draft(&new).awaits_rewrite = is_unseen && is_backup(&old, &new);
        self.draft(&old).awaits_rewrite = is_unseen;
        if is_file && sights.is_empty() {
            // At worst, its next save is kept beside this one.
            let _ = self.note_known(ino, program, true);
        }
        self.sights.extend(sights);
        self.date_parent(&old);
        self.note_done(note, paths());
        Ok(())
    }

    /// Judges a file alike whether it moves by itself or with its folder.
    fn judge_move(&mut self, old: &DocPath, new: &DocPath, program: Program) -> Result<Move> {
        let ino = self.names[old];
        let node = self.node(ino)?;
        let (is_file, is_saved) = (node.file.is_some(), node.origin.hash.is_some());
        let resumed = if is_file { self.resume_save_by(ino, new, program)? } else { Resumed::No };
        let is_long_gone = resumed == Resumed::No && self.is_long_gone(new);
        Ok(Move {
            is_file,
            is_unseen: is_file && is_saved && self.start_for(program, old)?.is_some(),
            is_stranger: self.is_stranger(old, new, is_long_gone),
            is_long_gone,
            resumed,
        })
    }

    /// A path and each below it, with where it goes. Whatever can fail for one of them fails here.
    fn moves(&mut self, old: DocPath, new: DocPath) -> Result<Vec<(DocPath, DocPath)>> {
        let (mut moves, mut unseen) = (Vec::new(), vec![(self.names[&old], old, new)]);
        while let Some((ino, old, new)) = unseen.pop() {
            match &mut self.node_mut(ino)?.file {
                Some(file) => file.body.iter_mut().try_for_each(Body::seal)?,
                None => {
                    for child in self.list(Some(&old))? {
                        let target = join(Some(&new), child.file_name())?;
                        self.find(&target)?;
                        unseen.extend(self.find(&child)?.map(|ino| (ino, child, target)));
                    }
                }
            }
            moves.push((old, new));
        }
        Ok(moves)
    }

    /// What the kernel means by a path. A version that has come since it looked is left alone.
    fn last_shown(&mut self, path: &DocPath) -> Result<Option<Ino>> {
        self.names.get(path).copied().map_or_else(|| self.find(path), |ino| Ok(Some(ino)))
    }

    fn check_empty(&self, path: &DocPath) -> Result<()> {
        let is_folder = self.node_at(path).is_some_and(|node| node.file.is_none());
        if is_folder && !self.list(Some(path))?.is_empty() {
            Err(errno(libc::ENOTEMPTY))
        } else {
            Ok(())
        }
    }

    /// Has a folder that exists only because something is in it outlast that.
    fn keep_folder(&mut self, ino: Ino) -> Result<()> {
        let node = self.node(ino)?;
        let path = node.path.clone().filter(|_| node.origin.versions.is_empty());
        match path
            .filter(|path| self.names.get(path) == Some(&ino) && !self.drafts.contains_key(path))
        {
            Some(path) => self.begin_change(&path).and_then(|()| self.flush(ino)),
            None => Ok(()),
        }
    }

    pub(super) fn vacate(&mut self, path: &DocPath, note: &mut Note) {
        self.date_parent(path);
        for log in logs_of(path) {
            self.drafts.entry(log).and_modify(|draft| draft.ruling = None);
        }
        let Some(ino) = self.unname(path) else { return };
        let node = self.nodes.get_mut(&ino).expect("a name has a node");
        node.is_removed = true;
        node.file.iter().for_each(|file| Sending::tell(&file.sending, Fate::Removed));
        node.file
            .iter_mut()
            .flat_map(|it| &mut it.body)
            .for_each(|body| body.remove_from(ino, note));
        self.forget(ino, 0);
    }
}
