//! Finding a path in the folder.

use std::{
    cell::LazyCell,
    collections::BTreeSet,
    fs::File,
    io::{self, ErrorKind, Read},
    ops::Deref,
    path::Path,
};

use cranny_format::DocPath;
use cranny_platform::{
    directory::{Directory, Kind, Node, Writers, stood_for},
    files,
};

use super::{Local, Stamp, Trouble, keeping::Keeping, marker, spelling::Spelling};
use crate::{Error, SkipReason, examine::ancestors, limits::SINGLE_FLUSHES_MAX, workers::map_all};

/// The directory, inside the client's, for files on their way in or out.
const STAGING_DIRECTORY: &str = "staging";

const NAME_REFUSED: &str =
    "this disk does not allow its name, or that of a folder above it; rename it on another device";

/// An open folder. If its drive goes away, calls fail: they never reach the bare mount point.
pub struct Tree {
    root: Directory,
    device: u64,
    is_on_local_disk: bool,
    has_no_subvolumes: bool,
    writers: Writers,
    pub(super) client: Directory,
    pub(super) staging: Directory,
    /// Starts the names of staged files, which tells them from those that a crash left.
    pub(super) run: u128,
    pub(super) spelling: Spelling,
    pub(super) keeping: Keeping,
}

/// A directory's device, inode and time of birth.
pub type Identity = (u64, u64, i64);

/// The directory that holds a path.
pub(super) enum Parent<'a> {
    Root(&'a Directory),
    Below(Directory),
}

impl Deref for Parent<'_> {
    type Target = Directory;

    fn deref(&self) -> &Directory {
        match self {
            Self::Root(root) => root,
            Self::Below(directory) => directory,
        }
    }
}

impl Tree {
    /// Opens a folder if its marker names `owner` (`None`: anyone).
    pub fn open(root: &Path, owner: Option<&str>, run: u128) -> crate::Result<Self> {
        let (top, client) = marker::open(root, owner)?;
        let open = || -> io::Result<Self> {
            let staging = client.enter(STAGING_DIRECTORY).or_else(|_| {
                let _ = client.make_private_directory(STAGING_DIRECTORY);
                client.enter(STAGING_DIRECTORY)
            })?;
            let spelling = Spelling::probe(&client)?;
            let (device, is_on_local_disk) = (top.node()?.device, top.is_on_local_disk());
            let writers = Writers::default();
            Ok(Self {
                has_no_subvolumes: top.has_no_subvolumes(),
                root: top,
                device,
                is_on_local_disk,
                writers,
                client,
                staging,
                run,
                spelling,
                keeping: Keeping::default(),
            })
        };
        open().map_err(|error| Error::Paused(format!("the folder cannot be used: {error}")))
    }

    /// Which directory this is.
    pub fn identity(&self) -> Option<Identity> {
        self.root.node().ok().map(|root| (root.device, root.inode, root.born_ns))
    }

    /// What is at a path now.
    pub fn look(&self, path: &DocPath) -> Local {
        let look = || -> Result<Local, Trouble> {
            let found = self.in_one_call(path, Directory::stat_below, |node| Ok(*node));
            if let Some(node) = found.transpose()?.filter(|it| it.kind != Kind::Directory) {
                return Ok(describe(node));
            }
            let parent = self.parent(path)?;
            let node = self.find(&parent, path.file_name())?;
            if node.kind != Kind::Directory {
                return Ok(describe(node));
            }
            let directory = self.enter(&parent, path.file_name())?;
            Ok(Local::Folder { empty: directory.entries()?.next().transpose()?.is_none() })
        };
        match look() {
            Ok(local) => local,
            Err(Trouble::Skip(reason)) => Local::Blocked(reason),
            Err(_) => Local::Absent,
        }
    }

    /// Whether a path surely has nothing, or else leads to an `inner` one. It opens no folder.
    pub fn is_absent_or_holds(&self, path: &DocPath, inner: &DocPath) -> bool {
        match self.root.stat(path.as_str()) {
            Ok(node) => node.kind == Kind::Directory && self.root.stat(inner.as_str()).is_ok(),
            // The disk may spell other names in its own way.
            Err(error) => error.kind() == ErrorKind::NotFound && path.as_str().is_ascii(),
        }
    }

    /// Describes a folder, or with `None` the top, in one call.
    pub(super) fn stat_folder(&self, folder: Option<&DocPath>) -> io::Result<Node> {
        self.root.stat(folder.map_or("", DocPath::as_str))
    }

    /// The deepest folder above a path that is there.
    pub fn nearest_folder(&self, path: &DocPath) -> Option<DocPath> {
        let parent = path.parent()?;
        if let Some(Ok(_)) = self.in_one_call(&parent, Directory::enter_below, Directory::node) {
            return Some(parent);
        }
        let (text, mut directory, mut end) = (path.as_str(), Parent::Root(&self.root), None);
        for (slash, _) in text.match_indices('/') {
            let name = &text[end.map_or(0, |end| end + 1)..slash];
            let Ok(below) = self.enter(&directory, name) else { break };
            (directory, end) = (Parent::Below(below), Some(slash));
        }
        DocPath::new(&text[..end?]).ok()
    }

    /// Opens a file for reading if it is still as stamped.
    pub fn open_file(&self, path: &DocPath, stamp: &Stamp) -> Result<File, Trouble> {
        let file = self.open_any_file(path)?;
        expect(Node::of(&file), stamp)?;
        Ok(file)
    }

    /// The first bytes of a file, or none if it is no longer as stamped.
    pub fn head(&self, path: &DocPath, stamp: &Stamp, bytes: u64) -> Vec<u8> {
        let mut head = Vec::new();
        let _ = self.open_file(path, stamp).map(|file| file.take(bytes).read_to_end(&mut head));
        head
    }

    /// Reads so many bytes from an offset, or none if the file is no longer as stamped.
    pub fn reader(&self, path: &DocPath, stamp: &Stamp) -> impl Fn(u64, u64) -> Vec<u8> {
        let file = LazyCell::new(|| self.open_file(path, stamp));
        move |offset, bytes| {
            let mut sample = vec![0; bytes as usize];
            let is_read =
                file.as_ref().is_ok_and(|it| files::read_at(it, offset, &mut sample).is_ok());
            if is_read { sample } else { Vec::new() }
        }
    }

    /// Whether a program has the file at a path open for writing.
    pub fn is_being_written(&self, path: &DocPath) -> bool {
        self.open_any_file(path).is_ok_and(|file| self.writers.have(&file, self.is_on_local_disk))
    }

    /// Makes later answers about open files no older than this call.
    pub fn forget_writers(&self) {
        self.writers.forget();
    }

    pub(super) fn has_writer(&self, directory: &Directory, name: &str) -> bool {
        directory.open_file(name).is_ok_and(|file| self.writers.have(&file, self.is_on_local_disk))
    }

    /// Makes a directory and those above it.
    pub fn make_folder(&self, path: &DocPath) -> Result<(), Trouble> {
        self.descend(Some(path), true).map(drop)
    }

    /// Removes a directory if it is empty, and says whether it is gone.
    pub fn remove_folder(&self, path: &DocPath) -> bool {
        let remove = || -> Result<(), Trouble> {
            let parent = self.parent(path)?;
            self.find(&parent, path.file_name())?;
            self.spelling.forget();
            Ok(parent.remove_directory(path.file_name())?)
        };
        matches!(remove(), Ok(()) | Err(Trouble::Changed))
    }

    /// How many more bytes the disk can take, if it says.
    pub fn room(&self) -> Option<u64> {
        self.root.room()
    }

    /// Whether the kernel itself keeps the disk, and so hears of every change to it.
    pub fn is_on_local_disk(&self) -> bool {
        self.is_on_local_disk
    }

    /// Whether [`Self::flush_disk`] works.
    pub fn can_flush_disk(&self) -> bool {
        self.is_on_local_disk
    }

    /// Makes everything written to the folder's disk durable.
    pub fn flush_disk(&self) -> Result<(), Trouble> {
        Ok(self.root.flush_disk()?)
    }

    /// Makes these paths durable as they are now: names, bytes and attributes, or their absence.
    pub fn flush(&self, paths: &[&DocPath]) -> Result<(), Trouble> {
        if paths.len() > SINGLE_FLUSHES_MAX && self.can_flush_disk() {
            return self.flush_disk();
        }
        // What cannot be opened is neither read nor recorded.
        let flush = |path: &&DocPath| match self.look(path) {
            Local::File(stamp) => {
                self.open_file(path, &stamp).map_or(Ok(()), |file| files::flush_found(&file))
            }
            _ => Ok(()),
        };
        map_all(paths, flush).into_iter().collect::<io::Result<()>>()?;
        self.flush_parents(paths.iter().copied())
    }

    /// Makes the names of these paths durable, with those of any new folders above them.
    fn flush_parents<'a>(&self, paths: impl Iterator<Item = &'a DocPath>) -> Result<(), Trouble> {
        let mut folders = BTreeSet::new();
        for path in paths {
            ancestors(path).map(Some).chain([None]).all(|folder| folders.insert(folder));
        }
        let mut last: Option<(Option<DocPath>, Parent)> = None;
        for folder in folders {
            let opened = match (&folder, last.take()) {
                (Some(path), Some((above, directory))) if path.parent() == above => {
                    self.enter(&directory, path.file_name()).map(Parent::Below)
                }
                _ => self.descend(folder.as_ref(), false),
            };
            // One that is gone has no names.
            if let Ok(directory) = opened {
                directory.flush()?;
                last = Some((folder, directory));
            }
        }
        Ok(())
    }

    fn open_any_file(&self, path: &DocPath) -> Result<File, Trouble> {
        self.in_one_call(path, Directory::open_file_below, Node::of)
            .unwrap_or_else(|| Ok(self.parent(path)?.open_file(path.file_name())?))
    }

    /// Has the kernel find a whole path. `None` if only a look at each part can tell what is there, or
    /// what is in the way.
    fn in_one_call<T>(
        &self,
        path: &DocPath,
        reach: impl Fn(&Directory, &str) -> io::Result<T>,
        node_of: impl Fn(&T) -> io::Result<Node>,
    ) -> Option<Result<T, Trouble>> {
        let has_stray_bytes = || {
            !path.as_str().is_ascii() && path.as_str().split('/').any(|it| stood_for(it).is_some())
        };
        if !self.is_on_local_disk || self.confuses_names() || has_stray_bytes() {
            return None;
        }
        match reach(&self.root, path.as_str()) {
            Ok(found) if self.has_no_subvolumes => Some(Ok(found)),
            Ok(found) => {
                node_of(&found).is_ok_and(|it| it.device == self.device).then_some(Ok(found))
            }
            Err(error) if error.kind() == ErrorKind::NotFound && self.has_no_subvolumes => {
                Some(Err(Trouble::Changed))
            }
            Err(_) => None,
        }
    }

    pub(super) fn parent(&self, path: &DocPath) -> Result<Parent<'_>, Trouble> {
        self.descend(path.parent().as_ref(), false)
    }

    /// Opens a directory. One that is not there is made, or else is `Changed`.
    pub(super) fn descend(
        &self,
        path: Option<&DocPath>,
        make: bool,
    ) -> Result<Parent<'_>, Trouble> {
        match path.and_then(|it| self.in_one_call(it, Directory::enter_below, Directory::node)) {
            Some(found) if found.is_ok() || !make => return found.map(Parent::Below),
            _ => {}
        }
        let mut directory = Parent::Root(&self.root);
        let (text, mut start) = (path.map_or("", DocPath::as_str), 0_usize);
        for name in text.split_terminator('/') {
            directory = Parent::Below(match self.enter(&directory, name) {
                Err(Trouble::Changed) if make => {
                    let above = DocPath::new(&text[..start.saturating_sub(1)]).ok();
                    self.make(&directory, above.as_ref(), name)?
                }
                entered => entered?,
            });
            start += name.len() + 1;
        }
        Ok(directory)
    }

    /// Describes a name, which is `Changed` if it is not there in that spelling.
    pub(super) fn find(&self, directory: &Directory, name: &str) -> Result<Node, Trouble> {
        let node = directory.stat(name)?;
        if self.spelling.is_exact(directory, name)? { Ok(node) } else { Err(Trouble::Changed) }
    }

    /// Why no name could be made in the directory that was opened `at` a path. For one that it does
    /// not allow, exFAT gives the same answer as when the directory is gone.
    pub(super) fn refusal(
        &self,
        directory: &Directory,
        at: Option<&DocPath>,
        error: io::Error,
    ) -> Trouble {
        let inode = |directory: &Directory| directory.node().ok().map(|node| node.inode);
        let is_there = || self.descend(at, false).is_ok_and(|now| inode(&now) == inode(directory));
        match error.kind() {
            ErrorKind::NotFound if !is_there() => Trouble::Changed,
            ErrorKind::NotFound | ErrorKind::InvalidInput | ErrorKind::InvalidFilename => {
                SkipReason::Failed(NAME_REFUSED.into()).into()
            }
            _ => error.into(),
        }
    }

    fn make(
        &self,
        directory: &Directory,
        at: Option<&DocPath>,
        name: &str,
    ) -> Result<Directory, Trouble> {
        match directory.make_directory(name) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                return Err(self.refusal(directory, at, error));
            }
            _ => {}
        }
        self.enter(directory, name).map_err(|trouble| match trouble {
            Trouble::Changed if self.find(directory, name).is_ok() => SkipReason::InTheWay.into(),
            Trouble::Changed if directory.stat(name).is_ok() => SkipReason::NameClash.into(),
            other => other,
        })
    }

    pub(super) fn enter(&self, directory: &Directory, name: &str) -> Result<Directory, Trouble> {
        let entered = match directory.enter(name) {
            Err(error) if error.kind() == ErrorKind::NotADirectory => {
                let is_link = directory.stat(name)?.kind == Kind::Link;
                return Err(if is_link { SkipReason::BehindLink.into() } else { Trouble::Changed });
            }
            entered => entered?,
        };
        if !self.spelling.is_exact(directory, name)? {
            return Err(Trouble::Changed);
        }
        let node = entered.node()?;
        if node.device != self.device || node.is_mount {
            return Err(SkipReason::OtherDisk.into());
        }
        Ok(entered)
    }
}

/// Checks that what was found is a file with this stamp.
pub(super) fn expect(found: io::Result<Node>, stamp: &Stamp) -> Result<(), Trouble> {
    if describe(found?) == Local::File(*stamp) { Ok(()) } else { Err(Trouble::Changed) }
}

/// Describes anything but a directory.
pub(super) fn describe(node: Node) -> Local {
    match node.kind {
        Kind::File if node.is_mount => Local::Blocked(SkipReason::OtherDisk),
        Kind::File => Local::File(node.into()),
        Kind::Link => Local::Blocked(SkipReason::Link),
        Kind::Directory | Kind::Other => Local::Blocked(SkipReason::Special),
    }
}
