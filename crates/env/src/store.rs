//! Stores, and how their requests fail.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_format::{Name, epoch::StoreSpec};

use crate::Lease;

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

    /// Whether any answer of a store so far has shown that it keeps versions of a deleted object.
    fn has_shown_versions(&self, _: &StoreSpec) -> bool {
        false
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

    /// Takes the turn of a request that the calling task is about to make, or says how long to wait before
    /// asking again. A caller that waits here, and not inside the request, need keep no lease meanwhile.
    fn take_turn(&self, _: Traffic) -> Option<Duration> {
        None
    }

    /// How often the store has turned a request away, even if that was served in the end.
    fn refusals(&self) -> u64 {
        0
    }

    /// How many deletions have got no answer, even if they were sent again and served. Each may still land.
    fn unanswered_deletions(&self) -> u64 {
        0
    }

    /// What a put can do to an object that is there, as far as the store's answers have shown.
    fn overwrite(&self) -> Overwrite {
        Overwrite::Whole
    }

    /// What its acknowledgement of a put proves.
    fn receipt(&self) -> Receipt {
        Receipt::Sure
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

/// What a put can do to an object that is already under its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overwrite {
    /// It replaces it whole, or leaves it alone.
    Whole,
    /// It may delete it, if it fails.
    Deletes,
    /// It spoils it until it is complete, and for good if two puts overlap.
    InPlace,
}

/// What a store's acknowledgement of a put proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Receipt {
    /// The store has these very bytes, as a bucket does that has checked their sum.
    Sure,
    /// They have arrived whole, but maybe on the mount point of a disk that was away.
    Intact,
    /// Not even that. Whoever puts [content](Traffic::Content) reads it back, under the user's limits.
    /// The client reads anything else back by itself.
    Unchecked,
}

impl Receipt {
    /// Whether what is `served` is a put that was cut short or spoiled. An answer that is stale, or
    /// another device's, resembles nothing that was just sealed.
    pub fn belies(sent: &[u8], served: &[u8]) -> bool {
        let same = || sent.iter().zip(served).filter(|(one, other)| one == other).count();
        let is_alike = || served.len() == sent.len() && same() > sent.len() / 2;
        served != sent && (sent.starts_with(served) || is_alike())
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
    /// Anyone can, with no credential.
    UndeleteOpenly,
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

impl StoreError {
    /// The store has room, but limits the size of each object.
    pub fn no_large_objects() -> Self {
        Self { kind: StoreErrorKind::Full, message: "it takes no objects this large".into() }
    }

    /// The failure of a put that did not arrive as it was sent.
    pub fn spoiled() -> Self {
        let message = "an upload was spoiled or cut short: try another network, and see that the store has room";
        Self { kind: StoreErrorKind::Unreachable, message: message.into() }
    }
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
    /// The store refused the credential. That is also what shows one to be cancelled.
    Refused,
    /// The store turned the request away for another reason, which the message gives.
    Rejected,
    /// The object is past the caller's limit.
    TooLarge,
}
