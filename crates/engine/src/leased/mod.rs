//! Puts under an epoch's lease, and the reminders that they leave: what to delete if a put was late,
//! and which copies are still to be made.

pub(crate) mod hung;
pub(crate) mod litter;
pub(crate) mod shortfalls;

use bytes::Bytes;
use cranny_format::Name;

use self::shortfalls::Shortfall;
use crate::{Result, Space, leases::EpochLease, reach::Rest};

impl Space {
    /// Puts an object of the leased epoch on its home stores, and returns once a quorum has it.
    #[boxed]
    pub(crate) async fn put_leased(
        &self,
        lease: &EpochLease,
        name: Name,
        bytes: Bytes,
    ) -> Result<()> {
        self.put_leased_as(None, lease, name, bytes).await
    }

    /// [`Self::put_leased`], for an object whose last copy is to be made later if it fails now.
    #[boxed]
    pub(crate) async fn put_leased_as(
        &self,
        object: Option<Shortfall>,
        lease: &EpochLease,
        name: Name,
        bytes: Bytes,
    ) -> Result<()> {
        self.note_if_put_in_vain(&lease.epoch.stratum, name)?;
        let cover = self.leases.cover(lease);
        let put = self.reach.put_quorum(&cover, &lease.epoch.stratum.homes, name, bytes).await;
        self.see_rest_through(object, lease, name, put.map(Some)).await
    }

    /// [`Self::sweep_if_late`] for a put on the home stores, when its last copy has landed or failed.
    #[boxed]
    pub(crate) async fn sweep_rest_if_late(
        &self,
        lease: &EpochLease,
        name: Name,
        put: Result<Option<Rest>>,
    ) -> Result<()> {
        self.see_rest_through(None, lease, name, put).await
    }

    async fn see_rest_through(
        &self,
        object: Option<Shortfall>,
        lease: &EpochLease,
        name: Name,
        put: Result<Option<Rest>>,
    ) -> Result<()> {
        let homes = lease.epoch.stratum.homes.clone();
        let rest = match put {
            Ok(None) => return Ok(()),
            Ok(Some(rest)) => rest,
            Err(error) => {
                self.note_failed_put(lease, name, homes.clone());
                return self.sweep_if_late(lease, name, homes).await.and(Err(error));
            }
        };
        // The run may end before a store that is ailing has failed.
        let is_ailing = self.reach.existing(&homes).into_iter().any(|home| self.is_ailing(home));
        self.note_shortfalls(object.filter(|_| is_ailing))?;
        let (space, lease) = (self.clone(), lease.clone());
        self.reach.trail(1, async move {
            let is_whole = rest.landed().await;
            if !is_whole {
                space.note_failed_put(&lease, name, homes.clone());
            }
            // A failing disk is reported by the next write that has a caller.
            let _ = object.map(|object| space.note_last_copy(object, is_ailing, is_whole));
            let _ = space.sweep_if_late(&lease, name, homes).await;
        });
        Ok(())
    }
}
