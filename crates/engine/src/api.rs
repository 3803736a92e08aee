//! The values that callers pass to a [`crate::Space`] and get back.

use std::{fmt, io, sync::Arc, time::Duration};

use cranny_format::{
    DeviceId, DocId, DocPath, Hash, MemberId, VersionId,
    document::{Attributes, BlobId},
    enrolment::{Profile, Role},
    epoch::{EpochId, StoreSpec},
    link::LinkId,
};
use serde::{Deserialize, Serialize};

use crate::{Blocker, Error, Stage, VaultStatus, Warning};

/// The settings of a new space.
#[derive(Clone, Debug)]
pub struct NewSpace {
    /// Its stores, with distinct ids. The first three become the home stores.
    pub stores: Vec<StoreSpec>,
    /// The shortest read lease.
    pub lease: Duration,
    /// How long superseded versions are kept.
    pub history: Duration,
}

/// What an invite offers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InviteTerms {
    /// The joiner's role, at most the sponsor's.
    pub role: Role,
    /// Whether the joiner belongs to the sponsor's owner. Only admins may invite others.
    pub mine: bool,
    /// How long the invite can be used.
    pub valid_for: Duration,
}

/// What a path shows: a pure function of the manifests seen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Where it appears.
    pub path: DocPath,
    /// The version that it shows.
    pub version: VersionRef,
    /// Other live versions with the same path and content. A change supersedes them too.
    pub twins: Vec<VersionRef>,
    /// The file's details, or `None` for a folder.
    pub file: Option<FileInfo>,
    /// Who wrote it.
    pub author: DeviceId,
    /// For a conflict copy, the path that its author gave it.
    pub conflict_of: Option<DocPath>,
}

/// What lies directly in a folder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Child {
    /// A folder. It may exist only because something is in it.
    Folder(DocPath),
    /// A file.
    File(Box<Entry>),
}

/// A part of a folder's children, in the order of their names' bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Children {
    /// Conflict copies follow their file.
    pub page: Vec<Child>,
    /// If there are more, what to ask for them with.
    pub after: Option<String>,
}

/// A file that is gone, and whose last version is still kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeletedFile {
    /// Where it was. Another file may be there now.
    pub path: DocPath,
    /// That version.
    pub last: VersionRef,
    /// Its size in bytes.
    pub size: u64,
    /// Who deleted it.
    pub by: DeviceId,
    /// When, by that device's clock.
    pub time: u64,
}

/// Names one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VersionRef {
    /// The document.
    pub doc: DocId,
    /// The version.
    pub id: VersionId,
}

/// A file, without its chunk list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileInfo {
    /// The size in bytes.
    pub size: u64,
    /// The hash of its bytes under [`crate::Space::content_key`].
    pub hash: Hash,
    /// Its time and permissions.
    pub attributes: Attributes,
}

/// One kept version of a document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// The version.
    pub version: VersionRef,
    /// The versions that it supersedes.
    pub parents: Vec<VersionId>,
    /// Its path, or `None` for a deletion.
    pub path: Option<DocPath>,
    /// The file's details, or `None` for a folder or a deletion.
    pub file: Option<FileInfo>,
    /// Who wrote it.
    pub author: DeviceId,
    /// The sequence number of the author's manifest.
    pub sequence: u64,
    /// When, by the author's clock, in seconds from 1970.
    pub time: u64,
    /// When another device first saw it, as far as this one knows.
    pub seen_at: u64,
    /// Whether nothing supersedes it.
    pub live: bool,
}

/// One change to save.
#[derive(Clone)]
pub struct Change {
    /// What the user was looking at: an entry's version and then its twins. Empty for a new
    /// document. It need not be live any more, in which case both sides survive.
    pub base: Vec<VersionRef>,
    /// What the document becomes.
    pub target: Target,
}

/// What a document becomes.
#[derive(Clone)]
pub enum Target {
    /// A file. Chunks that the base already has are not uploaded again.
    File {
        /// Its path.
        path: DocPath,
        /// Its time and permissions.
        attributes: Attributes,
        /// Its bytes.
        source: Arc<dyn Source>,
    },
    /// A file with the bytes of a live version, which are not read. If its chunks cannot be used
    /// again, the outcome is [`Error::NEEDS_BYTES`].
    Copy {
        /// Its path.
        path: DocPath,
        /// Its time and permissions.
        attributes: Attributes,
        /// That version.
        of: VersionRef,
    },
    /// A folder that exists even if it is empty.
    Folder(DocPath),
    /// Nothing.
    Deleted,
}

/// The bytes of a file to save. Its methods may block, and run on any thread.
pub trait Source: Send + Sync {
    /// The size in bytes. It must not change.
    fn size(&self) -> u64;

    /// Fills `buffer` from `offset`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Names these very bytes, in this run and later ones, if anything can without reading them.
    /// Only with that is an interrupted upload resumed.
    fn identity(&self) -> Option<Hash> {
        None
    }

    /// Whether a save that has gone on for long may leave this out, with [`Error::DEFERRED`](crate::Error::DEFERRED).
    fn may_wait(&self) -> bool {
        false
    }

    /// Asked before each blob of a large file is put. If not, the save ends with
    /// [`Error::UNWANTED`](crate::Error::UNWANTED).
    fn is_wanted(&self) -> bool {
        true
    }

    /// Told as the stores come to hold more of the file. Reading runs far ahead of that.
    fn note_stored(&self, _bytes: u64) {}

    /// Who wants a copy of each blob that the save puts.
    fn blob_keeper(&self) -> Option<Arc<dyn BlobKeeper>> {
        None
    }

    /// Called after the last read. An error, as when the file changed meanwhile, drops this one
    /// change.
    fn finish(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Keeps the blobs of a save, so that reading them takes no fetch.
pub trait BlobKeeper: Send + Sync {
    /// Takes a blob that the stores have acknowledged. It may block, and runs on any thread.
    fn keep(&self, blob: BlobId, plain: &[u8]);
}

impl Source for Vec<u8> {
    fn size(&self) -> u64 {
        self.len() as u64
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let bytes = self.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }
}

/// Receives the bytes of a fetched file. Its methods may block, and run on any thread.
pub trait Sink: Send + Sync {
    /// Takes one verified chunk. Chunks come in any order.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Offers a chance to supply `buffer` from `offset` of a local copy of [`Fetch::have`], which
    /// saves a download. The engine checks the bytes.
    fn read_old_at(&self, _offset: u64, _buffer: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Whether an interrupted fetch has left bytes in place. It is asked before any write.
    fn resume(&self) -> bool {
        false
    }

    /// Fills `buffer` from `offset` of what was left. The engine checks the bytes, and does not
    /// write those that are right again.
    fn read_left_at(&self, _offset: u64, _buffer: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Asked before each blob is fetched. If not, this one file fails. It must not block.
    fn is_wanted(&self) -> bool {
        true
    }

    /// Called once, after every chunk was written. It is not called if the fetch fails.
    fn finish(&self) -> io::Result<()> {
        Ok(())
    }
}

/// The user's own copies of documents. The engine checks whatever it reads from them. Its methods
/// may block, and run on any thread.
pub trait LocalFiles: Send + Sync {
    /// Whether a regular file of this size is at `path`.
    fn has(&self, path: &DocPath, size: u64) -> bool;

    /// Fills `buffer` from `offset` of the file at `path`.
    fn read_at(&self, path: &DocPath, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
}

/// One file to fetch.
#[derive(Clone)]
pub struct Fetch {
    /// The version.
    pub version: VersionRef,
    /// A version of which the sink has a local copy.
    pub have: Option<VersionRef>,
    /// Where the bytes go.
    pub sink: Arc<dyn Sink>,
}

/// A change that is now in this device's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Written {
    /// The new version.
    pub version: VersionRef,
    /// The file's details, or `None` for a folder or a deletion.
    pub file: Option<FileInfo>,
}

/// What became of one change: written, or dropped because its source failed.
pub type Outcome = Result<Written, Error>;

/// Something that happened in a space.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// Manifests were accepted and durably recorded.
    Accepted {
        /// Each author's new highest sequence.
        heads: Vec<(DeviceId, u64)>,
        /// The new versions, live or not.
        versions: Arc<[VersionRef]>,
        /// The paths whose [`crate::Space::entries_at`] may have changed.
        paths: Arc<[DocPath]>,
    },
    /// The stores acknowledged this device's chain up to this sequence.
    Saved(u64),
    /// The roster, an epoch, a revocation or a store's health changed.
    StatusChanged,
    /// A store served bytes that failed authentication. They were stepped past.
    Tampering(String),
    /// Content went to or came from the stores.
    Transferred {
        /// Bytes of content uploaded.
        up: u64,
        /// Bytes of content downloaded.
        down: u64,
        /// Bytes of content moved under new keys.
        moved: u64,
    },
    /// The engine took the named uncommon path. Simulators count these.
    Rare(&'static str),
}

/// A device in a space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceInfo {
    /// Its id in this space.
    pub id: DeviceId,
    /// Its names.
    pub profile: Profile,
    /// Its owner.
    pub member: MemberId,
    /// Its present role.
    pub role: Role,
    /// Who enrolled it.
    pub sponsor: Option<DeviceId>,
    /// When its enrolment was first seen, in seconds from 1970.
    pub enrolled_at: u64,
    /// When that was by the clock of whoever enrolled it, if known. A thief can choose this.
    pub claimed_enrolled_at: Option<u64>,
    /// When its latest manifest was first seen, in seconds from 1970.
    pub active_at: Option<u64>,
    /// Its highest sequence number.
    pub sequence: u64,
    /// Whether it is revoked, or being revoked.
    pub revoked: bool,
}

/// The state of one device's revocation. Only the engine makes one, from a
/// [`cranny_revocation::verdict::Verdict`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Revocation {
    /// The device.
    pub device: DeviceId,
    /// What holds.
    pub stage: Stage,
    /// Whether it is done, and the device cannot even fetch again what it had borrowed.
    pub is_moved: bool,
    /// What the next stage waits for.
    pub waiting_for: Option<Awaited>,
    /// What that leaves out.
    pub exceptions: Vec<crate::Exception>,
    /// The failure that keeps it from advancing, if a step's latest attempt failed.
    pub hindrance: Option<Error>,
    /// Devices that it enrolled recently. `done` waits until the user says since when it is lost.
    pub undecided: Vec<DeviceId>,
}

/// A step that a revocation waits for. Its words complete "waiting for".
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Awaited {
    /// The step.
    pub blocker: Blocker,
    /// Why the latest attempt did not finish.
    pub trouble: Option<Error>,
}

impl fmt::Display for Awaited {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.blocker.fmt(f)?;
        self.trouble.iter().try_for_each(|trouble| write!(f, ", but {trouble}"))
    }
}

/// How much a link gives away. The default is the least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkTerms {
    /// Whether it shows whatever is saved at the file's path, and not only the version that is shared.
    pub follows: bool,
    /// Whether it is on up to three stores, and so holds their credentials, or on one.
    pub is_redundant: bool,
}

/// A link to one document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkInfo {
    /// The id of the keys that sign it.
    pub id: LinkId,
    /// The document that was shared.
    pub doc: DocId,
    /// Who made it.
    pub sharer: DeviceId,
    /// Whether it can be opened.
    pub stage: LinkStage,
    /// Whether it shows whatever is saved at its path.
    pub follows: bool,
    /// Where its file is, or last was. It is `None` once the link has ended.
    pub path: Option<DocPath>,
    /// The path under which it was last shared.
    pub shared_as: Option<DocPath>,
    /// What it shows, once a keeper has renewed it.
    pub showing: Showing,
    /// Its terms, if it is for a browser.
    pub snapshot: Option<cranny_format::snapshot::Snapshot>,
}

/// How what a link shows compares with its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Showing {
    /// The file as it is.
    Present,
    /// The version that was shared. The file has changed since.
    Earlier,
    /// The last version that was whole by itself, of a database that is now saved with a log.
    LastWhole,
    /// That the file is deleted.
    Nothing,
    /// What it last showed. It has no pin, so only its keepers know which version that is.
    Unknown,
}

/// Why a link may show a file, from the surest reason down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Grounds {
    /// The file is what became of the shared version.
    AsShared,
    /// It is or was in the shared folder.
    InFolder,
    /// The link should no longer show it, and does until a keeper has seen to that.
    UntilRenewed,
    /// The link shows the same bytes, from another document.
    AsCopy,
}

/// Whether a link can be opened. One that is ending never opens again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LinkStage {
    /// It follows its document.
    #[default]
    Open,
    /// It is no longer renewed, and some store may still serve its copy.
    Ending,
    /// No store serves any of it.
    Ended,
}

/// A space at a glance. Making it touches no store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// This device.
    pub device: DeviceId,
    /// Its role.
    pub role: Role,
    /// The epoch that it writes in.
    pub epoch: EpochId,
    /// The end of its chain.
    pub written: u64,
    /// How much of its chain the stores have acknowledged.
    pub saved: u64,
    /// How old the newest news may be, or `None` if the stores have not been read in this run.
    pub news_age: Option<Duration>,
    /// On an admin, the time within which it has asked the stores for every copy that it can name, if it ever has.
    pub scrub_age: Option<Duration>,
    /// Why writes are queued, or why news may be late.
    pub warnings: Vec<Warning>,
    /// The stores in use.
    pub stores: Vec<StoreStatus>,
    /// Revocations that this device made, and others that are not done.
    pub revocations: Vec<Revocation>,
    /// Whether this device is relaying news for the others.
    pub relaying: bool,
    /// Whether this device is handing out new keys.
    pub rotating: bool,
    /// The move under way.
    pub moving: Option<MoveProgress>,
    /// How much content is vaulted, and who lends it.
    pub vault: VaultStatus,
}

/// What this device has seen of a store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreStatus {
    /// Its URL.
    pub url: String,
    /// Whether it is a home store.
    pub home: bool,
    /// Why its latest request failed, if it did.
    pub trouble: Option<String>,
}

/// How far a move has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveProgress {
    /// Bytes of content still to move, roughly.
    pub bytes_left: u64,
    /// The time left at the rate so far.
    pub time_left: Option<Duration>,
    /// The devices that share the work.
    pub helpers: usize,
}

/// What a compaction did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compaction {
    /// Versions that are no longer kept.
    pub versions_dropped: u64,
    /// Blobs deleted. Those that are left for a lender to delete do not count.
    pub blobs_freed: u64,
    /// Their content in bytes.
    pub bytes_freed: u64,
    /// Files that were moved out of blobs that are mostly garbage. Those go one history period later.
    pub files_repacked: u64,
    /// Devices that have not seen some garbage superseded, with the bytes that each holds back.
    pub held: Vec<(DeviceId, u64)>,
}

/// What a check found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    /// Objects looked at.
    pub objects: u64,
    /// Copies that were absent or corrupt.
    pub bad_copies: u64,
    /// Copies put back.
    pub repaired: u64,
    /// Copies on stores that did not answer, or that wait for a move.
    pub unchecked: u64,
    /// Why a store that answers other requests did not serve one of those.
    #[serde(default)]
    pub refusal: Option<String>,
    /// Vaulted blobs, which only a lender can check.
    #[serde(default)]
    pub in_vault: u64,
    /// Log entries, keys and parts of the archive of which no store has a good copy.
    #[serde(default)]
    pub records_lost: u64,
    /// Versions past the history period whose content is gone, though no compaction has dropped them.
    #[serde(default)]
    pub lapsed: u64,
    /// Versions that need a blob of which no store has a good copy.
    pub damaged: Vec<(DocPath, VersionRef)>,
}
