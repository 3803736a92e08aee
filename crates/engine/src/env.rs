//! What the engine is handed: a clock, randomness, a scheduler, stores and a disk.
//!
//! The engine does no I/O of its own, so a simulator can run the code that users run.

use std::{collections::BTreeMap, ops::Bound, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_format::{
    Hash, Name, epoch::StoreSpec, keys::Secret, pickup::Anchor, testimony::SealedTestimony,
};
use futures::future::BoxFuture;

use crate::Lease;

/// Everything outside the engine, for one space on one device.
#[derive(Clone)]
pub struct Env {
    /// Time and concurrency.
    pub runtime: Arc<dyn Runtime>,
    /// Reaches stores.
    pub connector: Arc<dyn Connector>,
    /// This space's local state.
    pub disk: Arc<dyn Disk>,
    /// This device's own credentials by store URL. They are used in place of the space's.
    ///
    /// Ids would not do: whoever describes a store picks its id, and could claim another's.
    pub own_credentials: BTreeMap<String, String>,
    /// Differs whenever the disk may have been copied, moved or restored since it was last used.
    pub whereabouts: Hash,
    /// The device's other spaces, if it can have any.
    pub other_spaces: Option<Arc<dyn crate::OtherSpaces>>,
    /// As a lender, the most that it lets one member have on loan without a receipt.
    pub loan_bytes: u64,
    /// A safeguard to leave out, so that a test can show that a checker notices.
    #[cfg(feature = "sabotage")]
    pub sabotage: Option<Safeguard>,
}

impl Env {
    /// Gathers the parts.
    pub fn new(
        runtime: Arc<dyn Runtime>,
        connector: Arc<dyn Connector>,
        disk: Arc<dyn Disk>,
    ) -> Self {
        Self {
            runtime,
            connector,
            disk,
            own_credentials: BTreeMap::new(),
            whereabouts: Hash::default(),
            other_spaces: None,
            loan_bytes: cranny_protocol::vault::WINDOW_BYTES,
            #[cfg(feature = "sabotage")]
            sabotage: None,
        }
    }

    /// Whether a safeguard is in place. Outside test builds, always.
    #[cfg_attr(not(feature = "sabotage"), allow(unused_variables))]
    pub(crate) fn keeps(&self, safeguard: Safeguard) -> bool {
        #[cfg(feature = "sabotage")]
        if self.sabotage == Some(safeguard) {
            return false;
        }
        true
    }
}

/// A step that some promise depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A device touches a space only soon after seeing its pickup.
    ReadLease,
    /// `cut off` and `done` wait until deleted objects can no longer be served.
    StalenessWait,
    /// A write counts as saved only if no newer epoch had begun.
    EpochLease,
    /// An epoch closes only after every lease on it has run out.
    Drain,
    /// An admin reads the others' votes only once its own must show.
    BallotWait,
    /// A device tells the admins which epoch it saves in.
    Report,
    /// A device's head never goes down.
    HighWaterMark,
    /// Compaction keeps what an absent device has not seen superseded.
    ViewPins,
    /// Manifests that a closing missed are published again.
    Forwarding,
    /// A manifest found on too few stores is copied to the rest.
    WriteBack,
    /// Old copies are deleted wherever an outage may have put them.
    DeleteSpares,
    /// A writer rings the bell before its manifest.
    Bell,
    /// A device looks at the end of its log before it puts there.
    LookForTwin,
    /// A loan is answered only if it was recorded before a newer epoch had begun.
    LoanLease,
    /// Loans are recalled only once their epochs are closed.
    RecallDrain,
    /// A receipt counts only if the blob's bytes give it.
    ReceiptCheck,
    /// A recall reads the other lenders' ledgers, and sees that they are whole.
    LedgerRead,
    /// No move leaves a common copy of a vaulted upload where later moves do not look.
    VaultedOnce,
}

/// Time, randomness and concurrency.
pub trait Runtime: Send + Sync {
    /// Time since some fixed moment of this run. It never goes back, and it counts suspend.
    fn now(&self) -> Duration;

    /// Wall time since 1970. It serves display and the history period, never order or safety.
    fn wall(&self) -> Duration;

    /// Names this boot of the machine, and gives the time since it, if the system says. Unlike
    /// [`Self::now`], it goes on from run to run.
    fn boot(&self) -> Option<(Hash, Duration)> {
        None
    }

    /// The wall time less the time that the machine has been awake, if the system says. It moves only
    /// with a suspend or a jump of the clock, as when an image of a running machine is resumed.
    fn clock_origin(&self) -> Option<Duration> {
        None
    }

    /// Finishes once [`Self::now`] has advanced by `duration`.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;

    /// Unpredictable bytes.
    fn seed(&self) -> [u8; 32];

    /// Runs a task that nothing waits for.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Runs heavy or blocking work off the caller's thread. A simulator may run it at once.
    fn offload(&self, work: Box<dyn FnOnce() + Send>);
}

/// Makes clients for stores.
pub trait Connector: Send + Sync {
    /// A client for one store. It must not block: a bad URL fails each request instead.
    fn connect(&self, spec: &StoreSpec) -> Arc<dyn Store>;

    /// A client that remembers no earlier refusal, so that each one it gives is the store's own.
    fn connect_afresh(&self, spec: &StoreSpec) -> Arc<dyn Store> {
        self.connect(spec)
    }

    /// Whether two stores are on one server, so that the credential of one may be sent to the other.
    fn share_logins(&self, _: &StoreSpec, _: &StoreSpec) -> bool {
        false
    }

    /// The directory of this computer that holds a store's objects, if one does.
    fn directory_of(&self, _: &StoreSpec) -> Option<std::path::PathBuf> {
        None
    }
}

/// A store that offers put, get and delete, and nothing more.
///
/// Each call must end within a bounded time. A put or delete that failed may still take effect
/// later. A get must send nothing while its future is not being polled, nor after it is dropped:
/// that is how a lapsed read lease stops a device.
#[async_trait]
pub trait Store: Send + Sync {
    /// Stores an object durably. It must never send the bytes again once they may have landed, and
    /// must send none except at an instant when it [holds](Lease::hold) the lease.
    async fn put_under(
        &self,
        lease: &Lease,
        name: Name,
        bytes: Bytes,
        traffic: Traffic,
    ) -> Result<(), StoreError>;

    /// Stores an object that no revocation has to be rid of, such as a probe's.
    async fn put(&self, name: Name, bytes: Bytes, traffic: Traffic) -> Result<(), StoreError> {
        self.put_under(&Lease::ENDLESS, name, bytes, traffic).await
    }

    /// Fetches an object of at most `limit` bytes.
    ///
    /// The answer may be stale, so `None` does not prove deletion.
    async fn get(
        &self,
        name: Name,
        limit: usize,
        traffic: Traffic,
    ) -> Result<Option<Bytes>, StoreError>;

    /// Removes an object, whether or not it is there.
    async fn delete(&self, name: Name, traffic: Traffic) -> Result<(), StoreError>;

    /// How often the store's account has run short of requests, even if those were served in the end.
    /// The engine slows down what can wait when this grows. A client that has to ration its requests
    /// goes by [`crate::Urgency::of`].
    fn shortages(&self) -> u64 {
        0
    }

    /// How often the store has turned a request away, even if that was served in the end.
    fn refusals(&self) -> u64 {
        0
    }

    /// Destroys the copies that the store keeps of a deleted object. Says whether it then shows none.
    async fn purge(&self, _: Name, _: Traffic) -> Result<bool, StoreError> {
        Ok(false)
    }

    /// Tries whether the store allows more than those three. It fails where it is left in doubt.
    async fn grants(&self, _: Power, _: Traffic) -> Result<bool, StoreError> {
        Ok(false)
    }
}

/// Something that a store may allow beyond put, get and delete. Notes store it by position.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub enum Power {
    /// The credential can find out objects' names.
    List,
    /// Anyone can, with no credential.
    ListOpenly,
    /// The credential can read or bring back a deleted object.
    Undelete,
}

/// What a request is for, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Traffic {
    /// Renews the read lease. It must queue behind nothing else: while the lease is lapsed, every
    /// other get is suspended and keeps its place in line.
    Lease,
    /// Grants, logs and news. It must never queue behind content.
    Control,
    /// Documents' bytes.
    Content,
    /// Moving, deleting, checking and repairing old data.
    Move,
    /// Checking and putting back control objects, some of which rightly outlast a revocation. Never a blob.
    Repair,
}

impl Traffic {
    /// Which of four queues it waits in. Repairs share that of moves.
    pub fn lane(self) -> usize {
        self.min(Self::Move) as usize
    }
}

/// A request that got no usable answer. It proves nothing about the object.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct StoreError {
    /// What sort of failure.
    pub kind: StoreErrorKind,
    /// The cause, for people. It holds no credential and no object name.
    pub message: String,
}

/// What sort of failure a [`StoreError`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreErrorKind {
    /// No answer, or one that did not come from the store.
    Unreachable,
    /// The store asks for fewer requests.
    Throttled,
    /// The store is out of space or over quota.
    Full,
    /// The store refused the credential.
    Refused,
    /// The object is past the caller's limit.
    TooLarge,
}

/// One space's state on this device's disk.
pub trait Disk: Send + Sync {
    /// Replaces the space's part of the device file, atomically and durably.
    fn save_anchor(&self, anchor: &Anchor) -> Result<(), DiskError>;

    /// Keeps these beside the anchor, in place of any earlier ones.
    fn save_testimonies(&self, testimonies: Vec<SealedTestimony>) -> Result<(), DiskError>;

    /// What [`Self::save_testimonies`] was last given.
    fn testimonies(&self) -> Result<Vec<SealedTestimony>, DiskError>;

    /// Opens the encrypted database, creating it if need be.
    fn open(&self, key: &Secret) -> Result<Arc<dyn Db>, DiskError>;

    /// Removes the anchor and the database, and remembers that this device is revoked. The user's
    /// files stay.
    fn mark_revoked(&self) -> Result<(), DiskError>;

    /// Durably writes a new file with a blob that a move must not lose, or with `None` removes one. It is
    /// encrypted already, and goes when the database does.
    fn write_deposit(&self, name: Name, bytes: Option<&[u8]>) -> Result<(), DiskError>;

    /// Reads such a file. One whose writing was interrupted may be cut short.
    fn read_deposit(&self, name: Name) -> Result<Option<Vec<u8>>, DiskError>;

    /// The names of those files.
    fn deposits(&self) -> Result<Vec<Name>, DiskError>;
}

/// An ordered map of bytes with atomic writes.
///
/// The engine's keys start with a byte below `0x80`. The rest are for its callers.
pub trait Db: Send + Sync {
    /// The value at a key.
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError>;

    /// Up to `limit` rows in key order, from `start` to before `end`.
    fn scan(&self, start: Bound<&[u8]>, end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError>;

    /// Applies a batch, wholly or not at all.
    ///
    /// With `durable`, this and all earlier batches survive a power loss. Otherwise a crash may
    /// lose some of the latest batches, but never an earlier one while keeping a later.
    fn write(&self, batch: Batch, durable: bool) -> Result<(), DiskError>;
}

/// A key and its value.
pub type Row = (Vec<u8>, Vec<u8>);

/// Keys with their new values. `None` removes a key.
pub type Batch = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// A failure of the local disk.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DiskError(pub String);
