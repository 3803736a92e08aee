//! Manifests: the signed, numbered statements from which all shared state is computed.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::discriminant,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, DocId, DocPath, Hash, Signable, Signed, VaultId, VersionId,
    bundle::Bundle,
    chain::Record,
    checkpoint::Closing,
    document::{Upload, UploadId, Version},
    encoding::at_most,
    enrolment::{Enrolment, Role},
    epoch::{EpochId, Revocations},
    limits::{LEASE_MAX, MANIFEST_FACTS_MAX, UPLOAD_BLOBS_MAX},
    link::{LinkId, Shared},
    pickup::SealedTicket,
    remark::{Keep, RawRemark},
    vault::Statement,
};

/// For each device, the highest sequence number seen. A device that is absent counts as 0.
pub type Vector = BTreeMap<DeviceId, u64>;

/// What is stored at one position of a device's log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogEntry {
    /// The device's own manifest.
    pub manifest: Signed<Manifest>,
    /// Manifests from older epochs that a closing missed, by any device.
    pub carried: Vec<Signed<Manifest>>,
}

/// One link of a device's chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Who signed it.
    pub author: DeviceId,
    /// Its number in the author's chain, from 1. It runs on across epochs.
    pub sequence: u64,
    /// The hash of the manifest before it.
    pub previous: Hash,
    /// The epoch of the log that it was written to.
    pub epoch: EpochId,
    /// Its position in that log, from 0.
    pub position: u64,
    /// The author's wall time in seconds from 1970, for display.
    pub time: u64,
    /// The hashes of the manifests that its log entry carries.
    pub carried: Vec<Hash>,
    /// What it says.
    #[serde(deserialize_with = "at_most::<MANIFEST_FACTS_MAX, _, _>")]
    pub facts: Vec<Fact>,
    /// A checkpoint. Readers act on it even if they lack the manifests before this one.
    pub closing: Option<Box<Closing>>,
}

/// One statement in a manifest. Facts from different devices may be applied in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    /// A document changed.
    Version(Version),
    /// The author may put up to `blobs` blobs, in `epoch` or later. With no listing, this record
    /// is the only way to find them if the author dies.
    Reserve {
        /// The upload.
        upload: UploadId,
        /// The most blobs that it will have.
        blobs: u32,
        /// The lowest epoch that it will use.
        epoch: EpochId,
    },
    /// A reserved upload is complete.
    Upload(Upload),
    /// A reserved upload is abandoned.
    Release(UploadId),
    /// The author is about to copy some of an upload's blobs to `epoch`, other than in a move.
    Copied {
        /// The upload.
        upload: UploadId,
        /// Where its blobs may be from now on.
        epoch: EpochId,
    },
    /// A device joined, with the author as its sponsor.
    Enrol(Box<Enrolment>),
    /// The author has a new pickup.
    Pickup {
        /// Its names.
        ticket: SealedTicket,
        /// Its read lease. Zero says instead that the author has given up this earlier pickup.
        lease: Duration,
    },
    /// The author revokes devices. An admin makes this final by rotating.
    Revoke(Revocations),
    /// The author has seen this much, and will not build on what it saw superseded.
    View {
        /// A closing that it has read, whose heads count as seen.
        base: Option<Hash>,
        /// What it has seen beyond that.
        beyond: Vector,
    },
    /// These superseded versions are no longer kept.
    Drop {
        /// The versions.
        versions: Vec<(DocId, VersionId)>,
        /// What the author had seen. A later compactor must have seen as much.
        seen: Vector,
    },
    /// These blobs were deleted as garbage.
    Freed {
        /// Their upload.
        upload: UploadId,
        /// Their positions in it.
        blobs: Vec<u32>,
        /// The highest epoch when they were deleted.
        epoch: EpochId,
    },
    /// The author offers to help clear what lies below an epoch.
    Volunteer(EpochId),
    /// An admin starts clearing the closed epochs below one.
    Clear(Job),
    /// The author finished some pieces of a job.
    Progress {
        /// The job's [`Job::below`].
        below: EpochId,
        /// Whether the job moves blobs.
        moves: bool,
        /// The pieces, each less than [`JOB_PIECES`].
        pieces: Vec<u16>,
    },
    /// An admin found every piece of a job finished.
    Cleared {
        /// The job's [`Job::below`].
        below: EpochId,
        /// Whether blobs were moved too, which leaves those epochs empty.
        moves: bool,
    },
    /// The author made a link to one document.
    Share(Box<Shared>),
    /// A link is to end.
    Unshare {
        /// The link.
        link: LinkId,
        /// Whether the author has confirmed that every object of the link is gone.
        finished: bool,
    },
    /// The author keeps copies of these files or folders. `None` is the whole space.
    Holds(Vec<Option<DocPath>>),
    /// An admin is still at a chore, so the others need not step in.
    AtWork(Chore),
    /// Records that the admins have decided since the last rotation, oldest first.
    Decided(Vec<Signed<Record>>),
    /// The papers of a device whose sponsor's manifest is lost. The chain names them by hash, so they
    /// rest on nobody's word, and they ask for no entry.
    Papers(Box<Enrolment>),
    /// A lender's word about a vault. Anyone else's counts for nothing.
    Vault(VaultId, Statement),
    /// A helper has deleted these pieces of the move below an epoch, and has yet to read that back.
    Swept(EpochId, Vec<u16>),
    /// On whose word these epochs are called empty, and for which pieces.
    Vouched(Vec<EpochId>, BTreeMap<DeviceId, BTreeSet<u16>>),
    /// Anything else. Programs of format 2 cannot parse it, and later ones keep it whatever it means.
    Remark(RawRemark),
    /// Some small uploads are read from a bundle from now on. It needs format 3.
    Bundle(Bundle),
}

/// Work that any admin can do, and that only one should.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Chore {
    /// Putting the grants of the author's rotation with this number.
    Rotation(u32),
    /// Closing the epochs below one.
    Closing(EpochId),
}

impl Chore {
    /// Whether both are rotations, or both closings.
    pub fn is_like(self, other: Self) -> bool {
        discriminant(&self) == discriminant(&other)
    }
}

/// The number of pieces into which a job is split by hashing.
pub const JOB_PIECES: u16 = 256;

/// The work of deleting closed epochs' logs and, if need be, moving their blobs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    /// The job leaves every ancestor of this epoch cleared.
    pub below: EpochId,
    /// The ancestors that still need it.
    pub from: Vec<EpochId>,
    /// Whether blobs move too.
    pub moves: bool,
    /// The devices that share the work.
    pub helpers: Vec<DeviceId>,
}

impl Manifest {
    /// The least role that may sign this manifest.
    pub fn role_needed(&self) -> Role {
        let closing = self.closing.as_ref().map(|_| Role::Admin);
        self.facts.iter().map(Fact::role_needed).chain(closing).max().unwrap_or(Role::ReadOnly)
    }

    /// Whether every size in it is within the format's limits.
    pub fn is_valid(&self) -> bool {
        self.sequence > 0
            && self.facts.iter().all(Fact::is_valid)
            && self.closing.as_ref().is_none_or(|closing| closing.is_valid())
    }
}

impl Signed<Manifest> {
    /// The epoch, author and position that it claims, without parsing its facts.
    pub fn claimed_place(&self) -> Option<(EpochId, DeviceId, u64)> {
        let (author, _sequence, _previous, epoch, position): (_, u64, Hash, _, _) = self.start()?;
        Some((epoch, author, position))
    }
}

impl Fact {
    /// Whether this bears on who holds keys. An archive must keep its author's signature.
    pub fn is_membership(&self) -> bool {
        match self {
            Self::Enrol(_)
            | Self::Pickup { .. }
            | Self::Revoke(_)
            | Self::Share(_)
            | Self::Vault(..) => true,
            Self::Remark(remark) => remark.kind.keep == Keep::Signed,
            _ => false,
        }
    }

    /// The least role that may state this. Enrolments and revocations are also checked against the
    /// devices that they name.
    pub fn role_needed(&self) -> Role {
        match self {
            // Nothing undoes these, so a stolen writer must not be able to state them.
            Self::Clear(_)
            | Self::Cleared { .. }
            | Self::Vouched(..)
            | Self::Drop { .. }
            | Self::Bundle(_)
            | Self::Freed { .. } => Role::Admin,
            Self::AtWork(_) | Self::Decided(_) => Role::Admin,
            Self::Version(_)
            | Self::Reserve { .. }
            | Self::Upload(_)
            | Self::Release(_)
            | Self::Share(_)
            | Self::Unshare { .. }
            | Self::Volunteer(_)
            | Self::Swept(..)
            | Self::Progress { .. } => Role::Writer,
            Self::Copied { .. }
            | Self::Enrol(_)
            | Self::Papers(_)
            | Self::Pickup { .. }
            | Self::Revoke(_)
            | Self::Holds(_)
            | Self::Vault(..)
            | Self::View { .. } => Role::ReadOnly,
            Self::Remark(remark) => remark.kind.role,
        }
    }

    /// Whether every size in it is within the format's limits.
    pub fn is_valid(&self) -> bool {
        match self {
            Self::Version(version) => version.content().is_none_or(|content| content.is_valid()),
            Self::Reserve { upload, blobs, .. } => upload.is_valid() && *blobs <= UPLOAD_BLOBS_MAX,
            Self::Upload(upload) => upload.is_valid(),
            Self::Release(upload) | Self::Copied { upload, .. } | Self::Freed { upload, .. } => {
                upload.is_valid()
            }
            Self::Enrol(enrolment) | Self::Papers(enrolment) => enrolment.lease <= LEASE_MAX,
            Self::Pickup { lease, .. } => *lease <= LEASE_MAX,
            Self::Progress { pieces, .. } => pieces.iter().all(|piece| *piece < JOB_PIECES),
            Self::Vault(_, statement) => statement.is_valid(),
            Self::Remark(remark) => remark.is_valid(),
            Self::Bundle(bundle) => bundle.is_valid(),
            _ => true,
        }
    }
}

impl Signable for Manifest {
    const KIND: &'static str = "manifest";
}
