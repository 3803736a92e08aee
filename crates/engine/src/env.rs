//! What the engine is handed: a clock, randomness, a scheduler, stores and a disk.
//!
//! The engine does no I/O of its own, so a simulator can run the code that users run.

use std::{collections::BTreeMap, sync::Arc};

use cranny_env::{Connector, Disk, Runtime};
use cranny_format::{Format, Hash};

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
    /// The URLs of those that are on no disk, and that the user may yet decline. No admin is told of
    /// them, since that cannot be taken back.
    pub undecided_logins: Vec<String>,
    /// Differs whenever the disk may have been copied, moved or restored since it was last used.
    pub whereabouts: Hash,
    /// The device's other spaces, if it can have any.
    pub other_spaces: Option<Arc<dyn crate::OtherSpaces>>,
    /// The device's cards, if it can have any.
    pub wallet: Option<crate::Wallet>,
    /// What those call this space.
    pub folder_name: String,
    /// As a lender, the most that it lets one member have on loan without a receipt.
    pub loan_bytes: u64,
    /// As a running admin, how many log entries or small blobs it leaves before it bundles them.
    pub loose_max: u64,
    /// From this size an upload can be resumed, a move copies ahead, and an archive takes another layer.
    pub bulk_bytes: u64,
    /// From this many blobs a move is shared. Fewer are quicker for one device.
    pub shared_blobs_min: u64,
    /// The format in which it founds a space, and to which it raises one as an admin. A test lowers it
    /// to stand in for an earlier release, down to format 2.
    pub newest_format: Format,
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
            undecided_logins: Vec::new(),
            whereabouts: Hash::default(),
            other_spaces: None,
            wallet: None,
            folder_name: String::new(),
            loan_bytes: cranny_protocol::vault::WINDOW_BYTES,
            loose_max: 8000,
            bulk_bytes: 16 << 20,
            shared_blobs_min: 200,
            newest_format: Format::LATEST,
            #[cfg(feature = "sabotage")]
            sabotage: None,
        }
    }

    /// Fewer small blobs than this are not worth a bundle.
    pub(crate) fn members_min(&self) -> u64 {
        (self.loose_max / 16).max(2)
    }

    /// Whether a safeguard is in place. Outside test builds, always.
    #[cfg_attr(not(feature = "sabotage"), allow(unused_variables))]
    pub(crate) fn keeps(&self, safeguard: Safeguard) -> bool {
        #[cfg(feature = "sabotage")]
        if self.sabotage == Some(safeguard)
            || safeguard == Safeguard::MoverDeletes
                && matches!(self.sabotage, Some(Safeguard::SweeperDeletes | Safeguard::FullLook))
        {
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
    /// A device that finds a hold calls nothing saved.
    Hold,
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
    /// A move deletes a blob only on the strength of a copy that outlasts the deletion.
    OtherCopy,
    /// A blob stays on its mover's disk until it has been read again after the deletion.
    Escrow,
    /// A bundle is taken back if its author was demoted before it counted.
    BundleJudged,
    /// Nobody compacts on an archive alone, which may hold part of a manifest.
    LogsAfterArchive,
    /// A save never calls an upload empty that an earlier attempt has put blobs of.
    TakenUp,
    /// `done` asks again for bundled files' names that an earlier sweep saw gone.
    MembersAgain,
    /// A blob is put only while it is kept, and where a later move will look.
    Permit,
    /// An older blob enters an epoch only after a record of that, or the closings that could tell of its vaulting.
    OlderBlob,
    /// A mover deletes what it says that it has deleted.
    MoverDeletes,
    /// So does the sweep after a look. Without it, the mover deletes nothing either.
    SweeperDeletes,
    /// An admin asks for every name before it calls an epoch empty. Without it, the mover deletes nothing either.
    FullLook,
}
