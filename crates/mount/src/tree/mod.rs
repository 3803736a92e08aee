//! The catalogue, with this device's unsaved changes laid over it.
//!
//! A path that has a [`Draft`] shows the node that `names` gives it, or nothing. Any other path shows
//! what the catalogue has. Another device's version gets a new inode, so an open file keeps its bytes
//! and the kernel may cache them for as long as it likes.

mod aside;
mod brake;
mod copies;
mod databases;
mod departures;
mod drafts;
mod editing;
mod heirs;
mod inherited;
mod order;
mod planning;
mod receipts;
mod rewrites;
mod rules;
mod sending;
mod sight;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Bound,
    path::PathBuf,
    sync::{Arc, Weak},
    time::Duration,
};

use cranny_engine::{Child, Entry, FileInfo, Runtime, Space, VersionRef};
use cranny_folder::{Filling, Folder, vetting};
use cranny_format::{
    DocPath, Hash, document::Attributes, encode, limits::PATH_PART_BYTES_MAX, manifest::Vector,
};

pub use self::{
    brake::Question,
    drafts::Queue,
    editing::Changes,
    inherited::Finding,
    planning::{Job, Lane, Outgoing},
    receipts::Receipt,
    sending::{RECALLED_BYTES_MIN, Sending},
};
use self::{drafts::Draft, sending::Fate, sight::FirstRead};
use crate::{
    error::{Error, Result, errno},
    programs::Program,
    reading::{Reader, Stored},
    spool::{
        Body, Spool,
        records::{Base, Departure, Extras, Heritage, Key, OwnModes, Passed, Refusals, Sight},
    },
};

pub type Ino = u64;

/// Keeps a version from compaction.
pub type Reliance = Arc<Option<VersionRef>>;

const ROOT: Ino = 1;

const FOLDER_MODE: u16 = 0o755;

const PAGE_CHILDREN: usize = 4096;

pub struct Tree {
    space: Space,
    runtime: Arc<dyn Runtime>,
    spool: Arc<Spool>,
    reader: Arc<Reader>,
    nodes: HashMap<Ino, Node>,
    /// The node that each known path showed when it was last looked at.
    names: BTreeMap<DocPath, Ino>,
    drafts: BTreeMap<DocPath, Draft>,
    /// The drafts of an earlier run, until it is known that they are not saved already.
    inherited: Vec<DocPath>,
    /// Whether those have come with a copy of the spool.
    is_copied: bool,
    /// What programs have read or written since the spool was last told.
    sights: HashMap<DocPath, Option<Sight>>,
    /// The paths with a sight that may have got a conflict since that was last asked.
    stirred: BTreeSet<DocPath>,
    /// What the spool has as [`Key::Written`].
    written: u64,
    /// When this run began, in seconds from 1970.
    began: u64,
    /// How far each log went when the space was first mounted.
    outset: Vector,
    /// The files that programs have open.
    open: BTreeSet<Ino>,
    passed: Vec<Passed>,
    departures: Vec<Departure>,
    filling: Filling,
    /// The space's folder, which has the ignore rules.
    rules_root: PathBuf,
    /// What the spool has as [`Key::Refusals`].
    unruled: Refusals,
    /// The one moment by which a plan goes, so that nothing comes to rest behind the brakes.
    planned_at: Duration,
    /// Whether some draft may be worth saving.
    is_due: bool,
    is_closed: bool,
}

pub struct Node {
    /// Where it is, or last was. `None` is the top.
    pub path: Option<DocPath>,
    /// Whether a program has removed it. One that a newer version has displaced can still be saved.
    is_removed: bool,
    origin: Base,
    attributes: Attributes,
    /// `None` for a folder.
    pub file: Option<File>,
    /// How many references the kernel has, and how many open files.
    lookups: u64,
    opens: u32,
    /// The program of each of those that may write.
    writers: Vec<Program>,
    reliance: Option<Reliance>,
    /// When its file last changed in any way, in nanoseconds. No program can set this.
    changed_ns: i64,
}

/// A file's bytes. It has both while it stays open for writing after a save.
#[derive(Default)]
pub struct File {
    pub stored: Option<Arc<Stored>>,
    pub body: Option<Body>,
    pub extras: Extras,
    heritage: Heritage,
    /// Whether another file has taken its place, and with that its document.
    has_heir: bool,
    /// Whether it alone keeps a version that was moved, unseen, out of a new file's way.
    is_ousted: bool,
    /// Whether a receipt may come for it.
    is_sent: bool,
    /// The programs that know what it holds.
    readers: Vec<Program>,
    first_read: Option<Box<FirstRead>>,
    /// Whether it was opened to read and write since it was last closed, as a shared mapping needs.
    may_be_mapped: bool,
    /// Whether it was made in this run, and not opened for writing again after a save.
    is_first_writing: bool,
    sending: Weak<Sending>,
    /// Held by whoever is copying it into the spool.
    pub copying: Arc<tokio::sync::Mutex<()>>,
}

/// What `stat` says.
pub struct Stat {
    pub ino: Ino,
    /// `None` for a folder.
    pub size: Option<u64>,
    pub attributes: Attributes,
    pub changed_ns: i64,
    pub is_removed: bool,
}

impl File {
    fn size(&self) -> u64 {
        let stored = self.stored.as_ref().map(|it| it.info.size);
        stored.or(self.body.as_ref().map(Body::size)).unwrap_or_default()
    }

    /// Whether it has bytes that were written here, and that no saved version has.
    fn is_written(&self) -> bool {
        self.stored.is_none() && self.extras.copy_of.is_none() || !self.extras.pages.is_empty()
    }
}

impl Node {
    fn new(
        path: Option<DocPath>,
        origin: Base,
        attributes: Attributes,
        file: Option<File>,
    ) -> Self {
        let (is_removed, lookups, opens, writers, reliance, changed_ns) = Default::default();
        Self {
            path,
            is_removed,
            origin,
            attributes,
            file,
            lookups,
            opens,
            writers,
            reliance,
            changed_ns,
        }
    }

    fn has_writer(&self) -> bool {
        !self.writers.is_empty()
    }

    fn stored(&self) -> Option<&Arc<Stored>> {
        self.file.as_ref()?.stored.as_ref()
    }
}

/// What a program may do with a file that it opens.
#[derive(Clone, Copy)]
pub struct Access {
    pub reads: bool,
    pub writes: bool,
    pub empties: bool,
}

/// A saved version's attributes as a node has them.
fn plain(attributes: Attributes) -> Attributes {
    Attributes { mode: attributes.mode & 0o777 | 0o400, bond: None, ..attributes }
}

/// The rows of a map that lie below a folder.
fn below<'a, T>(
    map: &'a BTreeMap<DocPath, T>,
    folder: Option<&DocPath>,
) -> impl Iterator<Item = (&'a DocPath, &'a T)> + use<'a, T> {
    let [start, end] = ['/', '0'].map(|next| folder.map(|folder| format!("{folder}{next}")));
    let start = start.as_deref().map_or(Bound::Unbounded, Bound::Included);
    map.range::<str, _>((start, end.as_deref().map_or(Bound::Unbounded, Bound::Excluded)))
}

fn join(folder: Option<&DocPath>, name: &str) -> Result<DocPath> {
    let path = folder.map_or_else(|| name.to_owned(), |folder| format!("{folder}/{name}"));
    let is_reserved = folder.is_none() && name.len() <= PATH_PART_BYTES_MAX;
    DocPath::new(&path)
        .map_err(|_| errno(if is_reserved { libc::EPERM } else { libc::ENAMETOOLONG }))
}

impl Tree {
    pub fn new(folder: &Folder, spool: Arc<Spool>, reader: Arc<Reader>, outset: Vector) -> Self {
        let space = folder.space().clone();
        let (nodes, names, drafts, inherited, sights, open, passed, planned_at) =
            Default::default();
        let (runtime, is_due, is_closed) = (space.runtime(), true, false);
        let began = runtime.wall().as_secs();
        let mut tree = Self {
            space,
            runtime,
            spool,
            reader,
            nodes,
            names,
            drafts,
            inherited,
            is_copied: false,
            sights,
            stirred: BTreeSet::new(),
            written: 0,
            began,
            outset,
            open,
            passed,
            departures: Vec::new(),
            filling: Filling::default(),
            rules_root: folder.root().into(),
            unruled: Refusals::new(),
            planned_at,
            is_due,
            is_closed,
        };
        let attributes = tree.attributes_now(0o700);
        tree.nodes.insert(ROOT, Node::new(None, Base::default(), attributes, None));
        tree
    }

    pub fn node(&self, ino: Ino) -> Result<&Node> {
        self.nodes.get(&ino).ok_or_else(|| errno(libc::ESTALE))
    }

    fn node_mut(&mut self, ino: Ino) -> Result<&mut Node> {
        self.nodes.get_mut(&ino).ok_or_else(|| errno(libc::ESTALE))
    }

    /// The path that shows a node, if one does.
    fn path_of(&self, ino: Ino) -> Option<DocPath> {
        self.nodes.get(&ino)?.path.clone().filter(|path| self.names.get(path) == Some(&ino))
    }

    pub fn stat(&self, ino: Ino) -> Result<Stat> {
        let &Node { ref path, ref file, attributes, is_removed, changed_ns, .. } =
            self.node(ino)?;
        let changed_ns = if file.is_some() { changed_ns } else { attributes.modified_ns };
        let vetted =
            path.as_ref().filter(|_| file.as_ref().is_some_and(|it| it.extras.is_narrowed));
        let attributes = vetted.map_or(attributes, |path| vetting::attributes(path, attributes));
        Ok(Stat { ino, size: file.as_ref().map(File::size), attributes, changed_ns, is_removed })
    }

    /// Gives the kernel a reference to what a folder has under a name.
    pub fn look_up(&mut self, parent: Ino, name: &str) -> Result<Stat> {
        let found = match self.path_in(parent, name) {
            Err(Error::Io(error)) if error.raw_os_error() == Some(libc::EPERM) => None,
            path => self.find(&path?)?,
        };
        self.refer_to(found.ok_or_else(|| errno(libc::ENOENT))?)
    }

    fn refer_to(&mut self, ino: Ino) -> Result<Stat> {
        self.node_mut(ino)?.lookups += 1;
        self.stat(ino)
    }

    /// Keeps a node's version from compaction while a program or a draft may need its bytes.
    fn rely(&mut self, ino: Ino) {
        let is_drafted = self.path_of(ino).is_some_and(|path| self.drafts.contains_key(&path));
        let Some(node) = self.nodes.get_mut(&ino) else { return };
        let version = node.stored().filter(|_| is_drafted || node.opens > 0).map(|it| it.version);
        if node.reliance.as_deref().copied().flatten() != version {
            node.reliance = version.map(|version| self.space.rely_on(Some(version)));
        }
    }

    pub fn forget(&mut self, ino: Ino, lookups: u64) {
        self.rely(ino);
        let Some(node) = self.nodes.get_mut(&ino) else { return };
        node.lookups = node.lookups.saturating_sub(lookups);
        if !node.has_writer()
            && let Some(file) = node.file.as_mut().filter(|it| it.stored.is_some())
        {
            file.body = None;
        }
        let Some(path) = node.path.as_ref().filter(|_| node.lookups == 0 && node.opens == 0) else {
            return;
        };
        if self.names.get(path) == Some(&ino) {
            if self.drafts.contains_key(path) {
                return;
            }
            self.names.remove(path);
        }
        self.nodes.remove(&ino);
    }

    /// Drops every reference of a kernel that is no longer attached.
    pub fn forget_all(&mut self) {
        self.nodes.values_mut().for_each(|node| (node.opens, node.writers) = Default::default());
        self.open.clear();
        self.is_due = true;
        Vec::from_iter(self.nodes.keys().copied())
            .into_iter()
            .for_each(|ino| self.forget(ino, u64::MAX));
    }

    /// The files that programs have open.
    pub fn open_files(&self) -> Vec<Ino> {
        self.open.iter().copied().collect()
    }

    /// Those of which the kernel may hold changes, each with its path and whether that shows it.
    pub fn mappable_files(&mut self) -> Vec<(Ino, DocPath, bool)> {
        let mut mappable = Vec::new();
        for ino in self.open_files() {
            let Node { path, file, is_removed, writers, .. } = &self.nodes[&ino];
            let may_be_mapped =
                !writers.is_empty() && file.as_ref().is_some_and(|it| it.may_be_mapped);
            if let Some(path) = path.clone().filter(|_| may_be_mapped && !is_removed) {
                let is_shown = self.find(&path).is_ok_and(|found| found == Some(ino));
                mappable.push((ino, path, is_shown));
            }
        }
        mappable
    }

    /// Says whether the kernel may answer the program's reads from its cache. It fails if a newer version
    /// has come, which makes the kernel look the name up again.
    pub fn open(
        &mut self,
        ino: Ino,
        Access { reads, writes, empties }: Access,
        program: Program,
    ) -> Result<bool> {
        if writes {
            self.check_writable()?;
        }
        let node = self.node(ino)?;
        if let Some(path) = node.path.clone().filter(|_| !node.is_removed) {
            if writes {
                self.take_log(&path, program)?;
            }
            if self.find(&path)? != Some(ino) {
                return Err(errno(libc::ESTALE));
            }
        }
        // The kernel asks for no byte of an empty file. Whoever may write need not read at all.
        let is_empty = self.node(ino)?.file.as_ref().is_some_and(|file| file.size() == 0);
        let has_read = reads
            && !empties
            && (is_empty || program.is_blind() && !writes || self.knows(program, ino)?);
        if has_read {
            self.note_read(ino, program)?;
        } else if reads && !empties {
            self.await_read(ino, (!writes).then_some(program))?;
        }
        let node = self.node_mut(ino)?;
        node.opens += 1;
        node.writers.extend(writes.then_some(program));
        if let Some(file) = &mut node.file {
            file.may_be_mapped |= reads && writes;
            file.is_first_writing &= !writes || node.origin.hash.is_none();
        }
        self.open.insert(ino);
        self.rely(ino);
        Ok(has_read || !reads)
    }

    /// Closes a file, for a program that could write to it or with `None` for one that could not.
    pub fn release(&mut self, ino: Ino, writer: Option<Program>) {
        let Some(node) = self.nodes.get_mut(&ino) else { return };
        node.opens = node.opens.saturating_sub(1);
        if let Some(at) = node.writers.iter().position(|it| Some(*it) == writer) {
            node.writers.swap_remove(at);
        }
        if node.opens == 0 {
            node.stored().inspect(|stored| stored.rest());
            node.file.iter_mut().for_each(|it| (it.may_be_mapped, it.first_read) = (false, None));
            self.open.remove(&ino);
        }
        // A database may have waited for that.
        self.is_due |= writer.is_some();
        self.forget(ino, 0);
    }

    /// The names in a folder, in order.
    pub fn list(&self, folder: Option<&DocPath>) -> Result<Vec<DocPath>> {
        let (mut paths, mut after) = (Vec::new(), None);
        loop {
            let children = self.space.children(folder, after.as_deref(), PAGE_CHILDREN)?;
            paths.extend(children.page.into_iter().map(|child| match child {
                Child::Folder(path) => path,
                Child::File(entry) => entry.path,
            }));
            after = children.after;
            if after.is_none() {
                break;
            }
        }
        // As in the catalogue, one row of each subfolder is read.
        let prefix = folder.map(|folder| format!("{folder}/")).unwrap_or_default();
        let from =
            |start: &str| self.drafts.range::<str, _>((Bound::Included(start), Bound::Unbounded));
        let mut drafts = from(&prefix);
        while let Some((path, _)) = drafts.next()
            && let Some(rest) = path.as_str().strip_prefix(&prefix)
        {
            match rest.split_once('/') {
                Some((name, _)) => {
                    drafts = from(&format!("{prefix}{name}0"));
                    paths.extend(Some(join(folder, name)?).filter(|it| self.has_drafts_below(it)));
                }
                None => paths.push(path.clone()),
            }
        }
        paths.retain(|path| !self.is_gone(path.as_str()));
        paths.sort();
        paths.dedup();
        Ok(paths)
    }

    /// Whether a draft has removed what was at a path.
    fn is_gone(&self, path: &str) -> bool {
        self.drafts.contains_key(path) && !self.names.contains_key(path)
    }

    fn has_drafts_below(&self, folder: &DocPath) -> bool {
        below(&self.drafts, Some(folder)).any(|(path, _)| self.names.contains_key(path))
    }

    fn has_removals_below(&self, folder: &DocPath) -> bool {
        below(&self.drafts, Some(folder)).any(|(path, _)| !self.names.contains_key(path))
    }

    fn path_in(&self, parent: Ino, name: &str) -> Result<DocPath> {
        join(self.node(parent)?.path.as_ref(), name)
    }

    /// The node that a path shows now.
    fn find(&mut self, path: &DocPath) -> Result<Option<Ino>> {
        self.clear_leftover(path)?;
        if self.drafts.contains_key(path) || self.is_pinned(path) {
            return Ok(self.names.get(path).copied());
        }
        let entry = match self.space.entry(path)? {
            Some(entry) if self.is_foreign_log(&entry)? => None,
            Some(entry) if self.reader.is_failing() => {
                self.reader.stand_in(&entry)?.or(Some(entry))
            }
            entry => entry,
        };
        if entry.is_none() && !self.space.has_below(path)? && !self.has_drafts_below(path) {
            self.names.remove(path).inspect(|old| self.forget(*old, 0));
            return Ok(None);
        }
        self.show(path, entry.as_ref()).map(Some)
    }

    /// The node for an entry, or for a folder that has none.
    fn show(&mut self, path: &DocPath, entry: Option<&Entry>) -> Result<Ino> {
        let origin = entry.map(Base::from).unwrap_or_default();
        let known =
            self.names.get(path).copied().filter(|ino| self.nodes[ino].origin.hash == origin.hash);
        if let Some(ino) = known.filter(|ino| self.nodes[ino].origin == origin) {
            return Ok(ino);
        }
        let (mut attributes, mut file) = (self.attributes_now(FOLDER_MODE), None);
        if let Some(&Entry { file: Some(info), version, .. }) = entry {
            (attributes, file) =
                (plain(info.attributes), Some(self.saved_file(path, version, info)?));
        }
        let changed_ns = origin.versions.first().map_or(Ok(0), |it| self.arrival_ns(*it))?;
        match known.and_then(|ino| Some((ino, self.nodes.get_mut(&ino)?))) {
            Some((ino, node)) => {
                if let Some((new, old)) = file.as_mut().zip(node.file.take()) {
                    (new.readers, new.may_be_mapped) = (old.readers, old.may_be_mapped);
                }
                if node.attributes != attributes {
                    node.changed_ns = changed_ns;
                }
                (node.origin, node.attributes, node.file) = (origin, attributes, file);
                self.rely(ino);
                Ok(ino)
            }
            None => {
                let salt = origin.hash;
                let ino =
                    self.add(path, &salt, Node::new(Some(path.clone()), origin, attributes, file));
                self.node_mut(ino)?.changed_ns = changed_ns;
                Ok(ino)
            }
        }
    }

    /// A saved version's time of change. It is the same in every run, or backups and Git would read each
    /// file again. It is the end of the second in which the version came, and differs for two that share that.
    fn arrival_ns(&self, version: VersionRef) -> Result<i64> {
        let seconds = self.space.revision(version)?.map_or(0, |it| it.seen_at.saturating_add(1));
        let own = u32::from_le_bytes(std::array::from_fn(|at| version.id.0[at])) % 1_000_000;
        Ok(Duration::new(seconds, own).as_nanos().try_into().unwrap_or(i64::MAX))
    }

    /// Gives a node the present time of change.
    fn date(&mut self, ino: Ino) {
        let now = self.attributes_now(0).modified_ns;
        self.nodes.entry(ino).and_modify(|node| node.changed_ns = now);
    }

    fn saved_file(&self, path: &DocPath, version: VersionRef, info: FileInfo) -> Result<File> {
        let attributes = plain(info.attributes);
        let is_narrowed = vetting::attributes(path, attributes) != attributes
            && !self.has_own_mode(path, version, info)?;
        let extras = Extras { is_narrowed, ..Extras::default() };
        Ok(File { stored: Some(Stored::new(version, info)), extras, ..File::default() })
    }

    /// Whether a program here gave a version its mode. This device also signs what it only restores.
    fn has_own_mode(&self, path: &DocPath, version: VersionRef, info: FileInfo) -> Result<bool> {
        let given: Option<OwnModes> =
            self.spool.get(&Key::OwnMode(info.hash, path.file_name().into()))?;
        let saved = plain(info.attributes);
        if given.into_iter().flatten().any(|(at, mode)| {
            (at == *path && mode == saved.mode)
                || vetting::moved_attributes(&at, mode, path, saved) == saved
        }) {
            return Ok(true);
        }
        // Nothing was recorded before the outset.
        let mut same = self.space.history(version.doc)?;
        same.retain(|it| it.file.is_some_and(|file| file.hash == info.hash));
        let me = self.space.device();
        Ok(same.iter().all(|it| it.author == me && !it.version.is_repack())
            && same.iter().any(|it| self.outset.get(&me) >= Some(&it.sequence)))
    }

    /// Numbers a node, and puts it at a path. An unchanged file gets the same number in every run,
    /// since Git reads a file again if that differs.
    fn add(&mut self, path: &DocPath, salt: &impl serde::Serialize, node: Node) -> Ino {
        let hash = Hash::of(&encode(&(path, salt)));
        let first = (Ino::from_le_bytes(std::array::from_fn(|at| hash.0[at])) >> 1).max(ROOT);
        let ino = (first..).find(|ino| !self.nodes.contains_key(ino)).expect("numbers are left");
        self.nodes.insert(ino, node);
        self.date(ino);
        self.names.insert(path.clone(), ino).inspect(|old| self.forget(*old, 0));
        ino
    }

    fn attributes_now(&self, mode: u16) -> Attributes {
        Attributes { modified_ns: self.runtime.wall().as_nanos() as i64, mode, bond: None }
    }

    /// Notes that the catalogue has changed at a path.
    pub fn heed(&mut self, path: &DocPath) {
        // A save from here changes nothing that programs see.
        let saved = self.space.entry(path).ok().flatten().map(|it| Base::from(&it));
        if self.drafts.get(path).is_none_or(|it| it.lane.is_none())
            && self.node_at(path).is_none_or(|node| Some(&node.origin) != saved.as_ref())
        {
            self.date_parent(path);
        }
        self.stir(path);
        self.is_due |= planning::folders_above(path).any(|folder| self.is_gone(folder));
    }

    /// Gives the folder that holds a path the present time, as programs that watch it expect.
    fn date_parent(&mut self, path: &DocPath) {
        let parent = path.parent().map_or(Some(ROOT), |parent| self.names.get(&parent).copied());
        let now = self.attributes_now(0).modified_ns;
        if let Some(node) =
            parent.and_then(|ino| self.nodes.get_mut(&ino)).filter(|it| it.file.is_none())
        {
            node.attributes.modified_ns = now;
        }
    }
}
