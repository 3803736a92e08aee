//! Puts under an epoch's lease, and the reminders that they leave: what to delete if a put was late,
//! and which copies are still to be made.

pub(crate) mod hung;
pub(crate) mod litter;
pub(crate) mod shortfalls;

use bytes::Bytes;
use cranny_format::{Name, StoreId};

use self::shortfalls::Shortfall;
use crate::{Result, Space, leases::EpochLease, reach::Rest, state::State};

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
        self.see_rest_through(object, lease, (name, &[]), put.map(Some)).await
    }

    /// [`Self::put_leased`] for a hint that is also put on `mirrors`. Nothing waits for those copies.
    #[boxed]
    pub(crate) async fn put_mirrored(
        &self,
        lease: &EpochLease,
        (name, mirrors): (Name, &[StoreId]),
        bytes: Bytes,
    ) -> Result<()> {
        // No move would delete them from an abandoned epoch.
        if mirrors.is_empty() || self.with(State::is_abandoned) {
            return self.put_leased(lease, name, bytes).await;
        }
        let (cover, all) = (self.leases.cover(lease), mirrors.to_vec());
        let mut up = self.reach.existing(mirrors);
        up.retain(|mirror| !self.reach.seems_out(*mirror));
        if !up.is_empty() {
            let (space, lease, cover, bytes) =
                (self.clone(), lease.clone(), cover.clone(), bytes.clone());
            self.reach.trail(1, async move {
                let put = space.reach.put_until(&cover, &up, name, bytes, 1).await;
                let _ = space.see_rest_through(None, &lease, (name, &all), put.map(Some)).await;
            });
        }
        let put = self.reach.put_quorum(&cover, &lease.epoch.stratum.homes, name, bytes).await;
        self.see_rest_through(None, lease, (name, mirrors), put.map(Some)).await
    }

    /// [`Self::sweep_if_late`] for a put on the home stores, when its last copy has landed or failed.
    #[boxed]
    pub(crate) async fn sweep_rest_if_late(
        &self,
        lease: &EpochLease,
        name: Name,
        put: Result<Option<Rest>>,
    ) -> Result<()> {
        self.see_rest_through(None, lease, (name, &[]), put).await
    }

    async fn see_rest_through(
        &self,
        object: Option<Shortfall>,
        lease: &EpochLease,
        (name, mirrors): (Name, &[StoreId]),
        put: Result<Option<Rest>>,
    ) -> Result<()> {
        let stores = [&lease.epoch.stratum.homes, mirrors].concat();
        let rest = match put {
            Ok(None) => return Ok(()),
            Ok(Some(rest)) => rest,
            Err(error) => {
                self.note_failed_put(lease, name, stores.clone());
                return self.sweep_if_late(lease, name, stores).await.and(Err(error));
            }
        };
        // The run may end before a store that is ailing has failed.
        let is_ailing = self.reach.existing(&stores).into_iter().any(|it| self.is_ailing(it));
        self.note_shortfalls(object.filter(|_| is_ailing))?;
        let (space, lease) = (self.clone(), lease.clone());
        self.reach.trail(1, async move {
            let is_whole = rest.landed().await;
            if !is_whole {
                space.note_failed_put(&lease, name, stores.clone());
            }
            // A failing disk is reported by the next write that has a caller.
            let _ = object.map(|object| space.note_last_copy(object, is_ailing, is_whole));
            let _ = space.sweep_if_late(&lease, name, stores).await;
        });
        Ok(())
    }
}
