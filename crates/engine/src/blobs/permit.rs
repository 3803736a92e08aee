//! The one gate that a blob passes on its way to a store, unless a vault or a link names it.
//!
//! With no listing, a copy is deleted only if the records lead to its name. So a blob is put only while
//! it is kept, only where a later move will look, and only under a lease on the newest epoch, which that
//! move waits out (I5). All of it is asked again after each wait.
//!
//! A vault or a bundle ends an upload's common names, and a putter may not have heard of it. So an older blob enters
//! an epoch only after a record of that copy, or after the closing of every epoch in which either could take it.

use bytes::Bytes;
use cranny_format::{StoreId, document::BlobId, epoch::EpochId, layout::BlobName};

use crate::{
    Error, Result, Safeguard, Space, Traffic,
    content::SMALL_SHIFT,
    leases::EpochLease,
    reach::Cover,
    state::{
        State,
        uploads::{self, UploadRow},
    },
};

pub(super) const NOT_KEPT: Error = Error::Waiting("some content was let go while it was being put");
const UNRECORDED: Error = Error::Waiting("no record tells of a copy that was about to be put");

/// What will tell a later move of a copy.
#[derive(Clone)]
pub(crate) enum Warrant {
    /// The upload's reservation, which the caller has saved.
    Reservation,
    /// A `Copied` that names the newest epoch, which the caller has saved.
    Copied,
    /// The job that empties these epochs, until it is over.
    Move(Vec<EpochId>),
    /// The blob lies in this epoch already, which need not be the newest, and lacks a piece there.
    Refill(EpochId),
}

/// Leave to put one blob in one epoch. Only [`Space::permit`] makes one.
#[derive(Clone)]
pub(crate) struct Permit {
    lease: EpochLease,
    blob: BlobId,
    warrant: Warrant,
}

/// A blob's name, and what must hold for as long as it is being put. Only this module can make one.
pub(crate) struct Pass {
    name: BlobName,
    cover: Cover,
}

impl Pass {
    pub fn name(&self) -> BlobName {
        self.name
    }

    pub fn cover(&self) -> &Cover {
        &self.cover
    }
}

impl Permit {
    pub(super) fn lease(&self) -> &EpochLease {
        &self.lease
    }

    pub(super) fn blob(&self) -> BlobId {
        self.blob
    }

    fn epoch(&self) -> EpochId {
        match self.warrant {
            Warrant::Refill(epoch) => epoch,
            Warrant::Reservation | Warrant::Copied | Warrant::Move(_) => self.lease.epoch.id(),
        }
    }

    /// The row may be stale. What the lease has shown is not: which epochs are open, and which emptied.
    fn check(&self, state: &State, row: &UploadRow, may_have_left: bool) -> Result<()> {
        let (epoch, emptied) = (self.epoch(), &state.standing.emptied);
        let is_at_rest =
            || state.standing.is_settled() && !state.owes_move() && !emptied.contains(&epoch);
        match &self.warrant {
            _ if !row.is_kept(self.blob.index) => Err(NOT_KEPT),
            _ if self.blob.index >= row.blob_count() || !state.may_have_tried(row, epoch) => {
                Err(UNRECORDED)
            }
            Warrant::Move(from) if from.iter().all(|it| emptied.contains(it)) => {
                Err(Error::Waiting("another device has finished this move"))
            }
            Warrant::Copied | Warrant::Move(_) if may_have_left && !row.epochs.contains(&epoch) => {
                Err(Error::Waiting("a blob is copied only once the older epochs are closed"))
            }
            Warrant::Move(_)
                if state.may_be_a_member(row)
                    && state.word_on_unbundled(&row.epochs, epoch).is_some() =>
            {
                Err(UNRECORDED)
            }
            Warrant::Refill(_) if epoch != self.lease.epoch.id() && !is_at_rest() => {
                Err(Error::Waiting("a move may be deleting that copy"))
            }
            _ => Ok(()),
        }
    }
}

impl Space {
    /// Allows a blob to be put under a lease, or says why not.
    pub(crate) fn permit(
        &self,
        lease: &EpochLease,
        blob: BlobId,
        warrant: Warrant,
    ) -> Result<Permit> {
        let permit = Permit { lease: lease.clone(), blob, warrant };
        self.check_permit(&permit).map(|()| permit)
    }

    /// Allows a put at a place in a vault, whose own records lead to it.
    pub(crate) fn pass_into_vault(&self, lease: &EpochLease, name: BlobName) -> Pass {
        assert!(!self.is_common(name), "a common name is put only with a permit");
        Pass { name, cover: self.leases.cover(lease) }
    }

    fn check_permit(&self, permit: &Permit) -> Result<()> {
        if matches!(permit.warrant, Warrant::Move(_)) && !self.keeps(Safeguard::VaultedOnce)
            || !self.keeps(Safeguard::Permit)
        {
            return Ok(());
        }
        let row = uploads::row(&*self.db, permit.blob.upload)?.ok_or(UNRECORDED)?;
        let may_have_left = self.may_have_left_unheard(&row);
        self.with(|state| permit.check(state, &row, may_have_left))
    }

    /// Whether a vault or a bundle may have taken an upload, in an earlier epoch whose closing this device lacks.
    ///
    /// Neither happens in an epoch that [receives moves](State::common_until), as each does that a revocation
    /// begins. So a move that has its own closing never waits for a later one.
    pub(crate) fn may_have_left_unheard(&self, row: &UploadRow) -> bool {
        let may_have = |state: &State| {
            let mut earlier =
                state.standing.open.iter().filter(|it| **it != state.standing.top.id());
            (state.has_vault() || row.id.shift == SMALL_SHIFT)
                && earlier.any(|it| !state.epochs.strata[it].receives_moves)
        };
        self.keeps(Safeguard::OlderBlob) && self.with(may_have)
    }

    /// Puts one sealed piece. If it may have landed too late for a move, this device will delete it.
    #[boxed]
    pub(super) async fn put_permitted(
        &self,
        permit: &Permit,
        store: StoreId,
        piece: Bytes,
        traffic: Traffic,
    ) -> Result<()> {
        let lease = &permit.lease;
        if !self.leases.is_still_leased(lease).await? {
            return Err(Error::Waiting("the keys changed during an upload"));
        } else if self.now() >= lease.until {
            self.check_permit(permit)?;
        }
        let (space, again) = (self.clone(), permit.clone());
        let cover = self.leases.cover(lease).provided(move || space.check_permit(&again));
        let name = BlobName::common(&self.stratum(permit.epoch()), permit.blob);
        // A put that failed may have landed all the same.
        let note = || self.note_failed_put(lease, name, vec![store]);
        let put = self.reach.put_piece(&Pass { name, cover }, store, piece, traffic, &note).await;
        self.sweep_if_late(lease, name, vec![store]).await.and(put)
    }
}
