//! The layout of the local database.
//!
//! A key is one byte that names the table, then the fields listed there. Values are encoded records.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound,
    sync::Arc,
};

use cranny_format::{
    DeviceId, DocId, DocPath, Hash, Name, StoreId, VersionId, decode, document::UploadId, encode,
    epoch::EpochId,
};
use serde::{Serialize, de::DeserializeOwned};

pub use crate::state::{
    catalogue::{VersionBody, VersionRow},
    chains::ManifestRow,
    links::LinkRow,
    local::Local,
    uploads::UploadRow,
    vaults::Vaulting,
};
use crate::{Batch, Db, DiskError, Result, Row, VersionRef};

/// Rows fetched by one database call while iterating.
const PAGE_ROWS: usize = 1024;
/// A row may be a whole manifest, so pages start short and grow only while their rows are small.
const FIRST_PAGE_ROWS: usize = 16;
const PAGE_BYTES: usize = 4 << 20;

/// A table, with its key and value.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub enum Table {
    /// No key: [`Local`].
    Local = 1,
    /// No key: how much of this device's chain is saved. "tally": what it tells the admins of that.
    Saved,
    /// Sequence: this device's unsaved `LogEntry`.
    Outbox,
    /// Epoch: its `Stratum`.
    Stratum,
    /// Epoch: its `Epoch` record, until it is closed.
    Epoch,
    /// Device: its roster entry.
    Device,
    /// Device: its `Enrolment` and later tickets.
    Enrolment,
    /// Author, epoch: the author, the revocations that it asked for there, and the epoch. Older rows
    /// have no epoch.
    Request,
    /// Device: the device and the end of its chain.
    Chain,
    /// Epoch, device: both, and how much of that log has been read.
    Cursor,
    /// Author, sequence, hash: [`ManifestRow`], until a closing archives it.
    Manifest,
    /// Author, sequence, hash: the same three, for a manifest that waits for its predecessor.
    Waiting,
    /// Manifest hash: the hash and a `Closing` that is not read yet.
    NewClosing,
    /// Manifest hash: the hash and a `Closing` that nothing replaces.
    Closing,
    /// Manifest hash: that closing's sequence for each device.
    ClosingHeads,
    /// Epoch: the length of each of its closed logs.
    ClosedLogs,
    /// Document, version: [`VersionRow`].
    Version,
    /// Path, 0, document, version: a live version's summary.
    Path,
    /// Upload: [`UploadRow`], until a bundle holds it.
    Upload,
    /// Upload: the id of one of this device's open reservations.
    Reservation,
    /// Device: its latest view.
    View,
    /// No key: what compactors had seen.
    DropSeen,
    /// No key: counts that size a job.
    Totals,
    /// Epoch, whether it moves: the job's state.
    Job,
    /// Request name: an invite that this device made.
    Invite,
    /// Name: an object of this device's that is to be deleted.
    Litter,
    /// Link: its id and [`LinkRow`].
    Link,
    /// Manifest hash: a `Record` with the signed manifest, for each that bears on membership.
    Proof,
    /// Device, path: a file or folder that the device says it keeps.
    Holding,
    /// Path: the same for this device, until it has said so.
    UnstatedHolding,
    /// Device: how many blobs it has reserved for large uploads that it has not finished.
    Unfinished,
    /// Upload: the id of one that an archive told of after its epoch was closed.
    Stray,
    /// Manifest hash: that of a closing that was written beside another, until an admin has checked
    /// the archive.
    Unchecked,
    // Homes of format 1 may have rows in table 34, which nothing reads.
    /// No key: how far the closings went that this device could not read.
    GivenUp = 35,
    /// Epoch: the id of a shunned one that blobs may have been moved to, until they are rescued.
    Shunned,
    /// Author, sequence: the bytes of the kept versions that this manifest superseded.
    Replaced,
    /// No key: which stretches of the wall clock no other clock bears out.
    Calendar,
    /// No key: whether this disk has the device's log to itself. `true`: the mark that it last put.
    /// "inherited": since when each reservation of an earlier run's has been left alone.
    Seat,
    /// Sequence: a saved entry of this device's that is still to be read back.
    Unaudited,
    /// Its hash: an object that this device saved, and that may lack copies.
    Shortfall,
    // Earlier releases may have left a row in table 42, which nothing reads.
    /// Upload: how far an interrupted one of this device's had come.
    Interrupted = 43,
    /// No key: what this device has only on another's word.
    Doubts,
    /// Manifest hash: the facts of it that its author, since demoted, may state no longer.
    Withheld,
    /// Path: one that this device has said it keeps, in a manifest that may not be saved yet.
    UnconfirmedHolding,
    /// Document: the id of one in which a version of this device's and another have one parent.
    Crossed,
    /// No key: the chain that this device follows. `true`: what it notes about that. "greeted": the
    /// later admins that it has reported to.
    Authority,
    /// Hash of its papers: that hash, and a device that the chain has not admitted yet.
    Applicant,
    /// The same hash: the papers.
    Application,
    /// Hash of a mailbox: what has been read of it.
    Inbox,
    /// The same: how many of this admin's letters every home store has had.
    Sent,
    /// No key: what format 1 said of authority, until the chain is found.
    Former,
    /// No key: this device's sequence when its disk was backed up, until its folder has made up for that.
    /// `true`: the latest epoch that it had forgotten, and that a device has reported.
    Forgotten,
    /// Document, version: nothing, for one past the history period whose content was found gone.
    Lapsed,
    /// Link: its id and the devices that have said it has ended, until this one has seen so.
    LinkHearsay,
    /// Document, version: both, for one whose drop was read before what its compactor had seen.
    EarlyDrop,
    /// Link: the number of the last edition beside which its stores were known to have no other's parts.
    SoleEdition = 0x4e,
    /// Link, store: that store with the last credential that the link may hold, while it can undelete.
    LentCredential = 0x4f,
    /// Hash of a blob's name: pieces that this device is to delete.
    BlobLitter = 0x3c,
    /// Upload: the id of one whose blobs the stores are to be asked for.
    Unvouched = 0x3d,
    /// Blob: one that this device has found lost, until it has said so.
    UntoldLoss = 0x3e,
    /// Upload, author, sequence: nothing, once this device has heeded that word of a loss.
    HeardLoss = 0x3f,
    /// Upload: its `Slot` in a bundle, and its [`UploadRow`].
    Member = 0x56,
    /// Epoch, its hash: a `Bundle`.
    Bundle = 0x57,
    /// Epoch: what is known of the members of its bundles.
    Round = 0x58,
    // Earlier releases may have left rows in tables 0x59 and 0x7a, which nothing reads.
    /// Epoch: a digest of its bundles' members, once this admin has swept them, and when if it will again.
    SweptRound = 0x42,
    /// A number that names a part, document, version: what is in doubt about that version's drop.
    Drops = 0x46,
    /// `false` and a blob, or `true` and an upload: what this lender makes of the word that it is freed, or bundled.
    Ruling = 0x4b,
    /// `true` and a document that has had a deletion: that document. `false`: that those are all.
    Deleted = 0x47,
    /// Kind, hash of the subject, author, and the remark's hash unless only the latest is kept: the remark.
    Remark = 0x48,
    /// No key: how many records the chain had when this device's user asked for an upgrade.
    Upgrade = 0x49,
    /// Upload: the device that holds it only by a claim made since format 1, although its id names another or none.
    WeakClaim = 0x4a,
    /// Device, digest of a ticket: that ticket, which only a waymark tells of.
    Unannounced = 0x4c,
    /// "guideposts": the founder's next. "tallied": the admins that have this device's tally. "told kit": the
    /// one that the kit has. "kit's tallies": what the kit that let it in was told. "bound", a lost admin:
    /// nothing, once its bounds have been weighed. "move token", epoch: what shows a restore during a move.
    /// "began", document, version: the author and sequence of a first version that was dropped.
    /// "left share", store: the name of this device's last share there, until it has seen that.
    /// "way in": nothing, until a move has outlasted the devices that a restore left with no grant.
    /// "late deletion", blob: until when one that got no answer may land.
    /// "sole sign", store: how often any store had gone back when a move left that one with only this admin's count.
    /// "closer", hash of a closing's manifest: its author. "unsigned", that admin, time, version: the
    /// versions that pages of its archive brought then.
    /// "called destroyed", store: the other admins that may have said so, and when this device heard it.
    /// "carried", epoch, hash: both, of a manifest that was read as carried before its own log showed it.
    Precautions = 0x4d,
    /// `false`, hash of a path, size, hash of the content, document, version: `Superseded`. `true`, hash
    /// of a folder: that a document has left it. No key: that earlier releases' versions are among them.
    Superseded = 0x5e,
    /// Epoch: the id of one that is on no chain, once this admin has emptied it.
    SweptEpoch = 0x50,
    /// Whether this device has failed to publish it again, document, version: one that no archive holds.
    Orphan,
    /// No key: the signs that the stores have forgotten a revocation or a recovery. `true`: what this
    /// device's testimonies were made from.
    Misgivings,
    /// Document, version: nothing, for one that was lost with a closing.
    Unarchived,
    /// Upload: its id and the sequence of its manifest, which has waited, until its blobs have been seen.
    Unseen = 0x54,
    /// 0: that earlier releases' litter is sorted. 1, epoch, store: the `Token` of that sweep. 2, name: that
    /// and its epoch, of a record that this device put although it had found the epoch empty.
    Sweeps = 0x55,
    /// No key: what other devices' cards have asked for, and when each cancellation was first read.
    /// Name of a card's succession, former home: nothing, once this device has put that there.
    Pleas = 0x5a,
    /// Id of a key that was drawn for an invite: the existing member whom that invite names.
    NamedMember = 0x5b,
    /// Document, version: nothing, for one that is kept although a later one is dropped.
    Outlived = 0x5c,
    /// A number that names a part, then that part's key: the versions that are named and have not arrived.
    Missing = 0x5d,
    /// Blob: one that a read has found in no store, and the documents that need it.
    Loss = 0x60,
    /// Name of a grant: the hashes of what this admin has put there.
    GrantPut,
    /// No key: how often this admin has found grants gone that may have led the kit here.
    KitDoubts,
    /// Device: the head of its chain, once that entry has been read again too late for a copy to replace it.
    ConfirmedEnd = 0x66,
    /// Device: the sequence of its latest manifest that was read here, and the time that this claims.
    HeadDate = 0x67,
    /// Request name: what was known of revocations when that invite was made.
    Gate = 0x68,
    /// Device: the device, and the date that its sponsor gave its enrolment.
    EnrolmentDate = 0x69,
    /// Document, hash of a path that a dropped version had: the hashes of that path and its folders.
    FormerPlace = 0x6a,
    /// Device: the device, and the tickets of the pickups that it has destroyed itself.
    RetiredPickups = 0x6b,
    /// 0: what the changes that wait for a rotation were based on. 1: how far this device's requests
    /// to revoke have come into its log. 2: what it has yet to state of witnesses.
    Wishes = 0x6c,
    /// 0: nothing. A finding, the hash of one of this device's own logins: nothing, once it is made.
    Login = 0x6d,
    /// Name of a pickup's forward: nothing, if this disk has made that pickup or moved from it.
    Forwarded = 0x6e,
    /// Store, `true`: how far this admin has seen that it holds the logs, grants and uploads. Nothing
    /// reads the rows with no `true`, for which no count vouches.
    SeenOn = 0x6f,
    /// A byte that names a part, then that part's key: what is known of vaults.
    Vault = 0x70,
    /// The epoch below which a job clears: the pieces that this admin has emptied off the stores that it leaves.
    Emptied = 0x77,
    /// Hash of a mailbox, head of a chain: one that its letters told of, and that was not listened to.
    SetAside = 0x78,
    /// Admin: that device, and the least depth below which it has called epochs empty.
    Say = 0x79,
    /// Epoch, store: both, and when this admin is to look there for puts that landed after the move.
    LateLook = 0x40,
    /// No key: the epochs that have had such rows.
    Watched = 0x41,
    /// `false`: when this device last looked beyond the logs' ends, and the admins then. `true`, epoch,
    /// device, position: those three, of a claim beneath which it has yet to read.
    LogDoubts = 0x43,
    /// `false`, sequence: that, and the spare in which that manifest saved, until its entry is read back.
    /// `true`, that upload: the plain bytes of its blob.
    SpareBlob = 0x44,
    /// Device: when the end of its log was last confirmed.
    ConfirmedAt = 0x45,
    /// Epoch: its id and `Offer`, if only a report tells of it, until this admin has emptied it.
    Hidden = 0x7b,
    /// No key: this admin's count on each store, and what is owed to those that have gone back.
    /// Store: the count at its second place.
    Restores = 0x7c,
    /// No key: which stores may be other places than they seem.
    Places = 0x63,
    /// Store for content only: when a pass last asked it for what was deleted.
    GlancedAt = 0x7d,
    /// No key: an epoch, and when a pass first found that another admin had left those below it open.
    LeftOpen = 0x7e,
    /// Name of a share of a late joiner's first pickup: nothing, once this admin has cleared it.
    ClearedShare = 0x7f,
}

/// A database key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(pub Vec<u8>);

/// A field of a key. Its bytes sort as the field does.
pub trait KeyPart {
    /// Appends the bytes.
    fn append(&self, key: &mut Vec<u8>);
}

impl Table {
    /// The key of the row with these fields, or the prefix of all rows that start with them.
    pub fn key(self, fields: impl KeyPart) -> Key {
        let mut key = Vec::with_capacity(64);
        key.push(self as u8);
        fields.append(&mut key);
        Key(key)
    }
}

impl Key {
    /// The first key after all that start with this one.
    pub(crate) fn end(&self) -> Vec<u8> {
        let mut end = self.0.clone();
        while end.pop_if(|byte| *byte == u8::MAX).is_some() {}
        *end.last_mut().expect("a table's byte is below 0x80") += 1;
        end
    }
}

/// Reads one row.
pub fn get<T: DeserializeOwned>(db: &dyn Db, key: &Key) -> Result<Option<T>> {
    db.get(&key.0)?.map(|bytes| parse(&bytes)).transpose()
}

/// Whether any key starts with `prefix`.
pub fn any(db: &dyn Db, prefix: &Key) -> Result<bool> {
    Ok(!db.scan(Bound::Included(&prefix.0), &prefix.end(), 1)?.is_empty())
}

/// The values of the rows that start with `prefix`, in key order, read a page at a time.
pub fn values<T: DeserializeOwned>(
    db: &Arc<dyn Db>,
    prefix: Key,
) -> impl Iterator<Item = Result<T>> + use<T> {
    rows(db, prefix).map(|row| parse(&row?.1))
}

/// The rows that start with `prefix`, in key order, read a page at a time.
pub fn rows(db: &Arc<dyn Db>, prefix: Key) -> impl Iterator<Item = Result<Row>> + use<> {
    rows_from(db, prefix.clone(), &prefix)
}

/// Those of the [`rows`] whose keys are `start` or later.
pub(crate) fn rows_from(
    db: &Arc<dyn Db>,
    start: Key,
    prefix: &Key,
) -> impl Iterator<Item = Result<Row>> + use<> {
    let (db, end) = (db.clone(), prefix.end());
    let mut next = Some(Bound::Included(start.0));
    let (mut page, mut limit) = (VecDeque::new(), FIRST_PAGE_ROWS);
    std::iter::from_fn(move || {
        if page.is_empty() {
            let start = next.take()?;
            match db.scan(start.as_ref().map(Vec::as_slice), &end, limit) {
                Ok(rows) => page = VecDeque::from(rows),
                Err(error) => return Some(Err(error.into())),
            }
            if page.len() == limit {
                next = page.back().map(|(key, _)| Bound::Excluded(key.clone()));
                let row_bytes = page.iter().map(|(_, value)| value.len()).max().unwrap_or(0);
                limit = (PAGE_BYTES / row_bytes.max(1)).clamp(1, PAGE_ROWS.min(4 * limit));
            }
        }
        page.pop_front().map(Ok)
    })
}

pub(crate) fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    decode(bytes).map_err(|_| DiskError("a row of the local database is damaged".into()).into())
}

/// Writes that are read back before they are committed.
pub(crate) struct Tx {
    pub db: Arc<dyn Db>,
    pub batch: Batch,
}

impl Tx {
    pub fn new(db: Arc<dyn Db>) -> Self {
        Self { db, batch: Batch::new() }
    }

    pub fn get<T: DeserializeOwned>(&self, key: &Key) -> Result<Option<T>> {
        match self.batch.get(&key.0) {
            Some(value) => value.as_deref().map(parse).transpose(),
            None => get(&*self.db, key),
        }
    }

    /// Every row that starts with `prefix`, by its key.
    pub fn values<T: DeserializeOwned>(&self, prefix: Key) -> Result<BTreeMap<Vec<u8>, T>> {
        let stored = rows(&self.db, prefix.clone()).map(|row| row.map(|(key, it)| (key, Some(it))));
        let mut all = stored.collect::<Result<Batch>>()?;
        let written = self.batch.range(prefix.0.clone()..prefix.end());
        all.extend(written.map(|(key, value)| (key.clone(), value.clone())));
        all.into_iter().filter_map(|(key, it)| Some(parse(&it?).map(|it| (key, it)))).collect()
    }

    /// Whether any key starts with `prefix`.
    pub fn any(&self, prefix: &Key) -> Result<bool> {
        if self.batch.range(prefix.0.clone()..prefix.end()).any(|(_, value)| value.is_some()) {
            return Ok(true);
        }
        let is_removed =
            |row: &Result<Row>| matches!(row, Ok((key, _)) if self.batch.contains_key(key));
        Ok(rows(&self.db, prefix.clone()).find(|row| !is_removed(row)).transpose()?.is_some())
    }

    pub fn put(&mut self, key: Key, value: &impl Serialize) {
        self.batch.insert(key.0, Some(encode(value)));
    }

    pub fn remove(&mut self, key: Key) {
        self.batch.insert(key.0, None);
    }
}

macro_rules! key_parts {
    ($($kind:ty: |$field:ident| $($bytes:expr),+;)*) => {$(
        impl KeyPart for $kind {
            fn append(&self, key: &mut Vec<u8>) {
                let $field = self;
                $(key.extend_from_slice($bytes);)+
            }
        }
    )*};
}

key_parts! {
    (): |_nothing| &[];
    bool: |flag| &[u8::from(*flag)];
    u64: |number| &number.to_be_bytes();
    &str: |text| text.as_bytes();
    DeviceId: |id| &id.0;
    DocId: |id| &id.0;
    StoreId: |id| &id.0;
    VersionId: |id| &id.0;
    Hash: |hash| &hash.0;
    Name: |name| &name.0;
    &DocPath: |path| path.as_str().as_bytes(), &[0];
    VersionRef: |version| &version.doc.0, &version.id.0;
    EpochId: |id| &id.depth.to_be_bytes(), &id.tag;
    UploadId: |id| &id.nonce, &[id.shift];
}

impl<A: KeyPart, B: KeyPart> KeyPart for (A, B) {
    fn append(&self, key: &mut Vec<u8>) {
        self.0.append(key);
        self.1.append(key);
    }
}

impl<A: KeyPart, B: KeyPart, C: KeyPart> KeyPart for (A, B, C) {
    fn append(&self, key: &mut Vec<u8>) {
        self.0.append(key);
        self.1.append(key);
        self.2.append(key);
    }
}
