//! What it takes to believe that a blob is not there (I6).
//!
//! A gateway, a login page or a throttled drive can make one read come to nothing. So whoever is about
//! to call a blob lost, or to pass its name over, asks here first.

use std::time::Duration;

use bytes::Bytes;
use cranny_format::{
    Name, StoreId, content_only::Size, document::BlobId, epoch::EpochId, layout::Layout,
};

use super::{Piece, UNSERVED};
use crate::{
    Result, Space, Traffic, reach::Cover, state::uploads::UploadRow, tasks::try_concurrently,
};

/// How many looks must come to nothing.
pub(crate) const LOOKS: usize = 3;
/// The least time between two, on stores that are never stale.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const REQUESTS_AT_ONCE: usize = 64;

impl Space {
    /// Looks again for what one look has not found, S apart, and returns what is lost. `look` deals
    /// with whatever it finds, and gives the rest back. `stores` are those that it asks.
    pub(crate) async fn insist<T, F: Future<Output = Result<Vec<T>>>>(
        &self,
        missing: Vec<T>,
        stores: &[StoreId],
        look: impl Fn(Vec<T>) -> F,
    ) -> Result<Vec<T>> {
        // Another device may have moved them, to a store that is slower to show that.
        let all = [stores, &self.top().stratum.stores_for(Size::Large)].concat();
        self.look_again(missing, stores, self.time_between_looks(&all), look).await
    }

    /// A store for content only has its bound waited out once, in the `first_pause`.
    async fn look_again<T, F: Future<Output = Result<Vec<T>>>>(
        &self,
        mut missing: Vec<T>,
        stores: &[StoreId],
        first_pause: Duration,
        look: impl Fn(Vec<T>) -> F,
    ) -> Result<Vec<T>> {
        let mut others = stores.to_vec();
        others.retain(|store| !self.reach.is_content_only(*store));
        for done in 1..LOOKS {
            if missing.is_empty() {
                break;
            }
            let pause = if done == 1 { first_pause } else { self.time_between_looks(&others) };
            self.clock().sleep_until(self.now() + pause).await;
            missing = look(missing).await?;
            if !missing.is_empty() {
                let proofs = self.reach.existing(stores).into_iter().map(|it| self.see_serve(it));
                try_concurrently(REQUESTS_AT_ONCE, proofs).await?;
            }
        }
        Ok(missing)
    }

    /// The items for which one of `stores` serves anything, at any of several looks.
    pub(crate) async fn present<T>(
        &self,
        items: Vec<(T, Vec<Piece>)>,
        stores: &[StoreId],
    ) -> Result<Vec<T>> {
        let all = &Vec::from_iter(items.iter().map(|(_, sites)| sites.clone()));
        let look = |indices: Vec<usize>| async move {
            let looks = indices
                .into_iter()
                .map(|at| async move { Ok((!self.shows_any(&all[at]).await?).then_some(at)) });
            let absent = try_concurrently(REQUESTS_AT_ONCE, looks).await?;
            Ok(Vec::from_iter(absent.into_iter().flatten()))
        };
        let absent = look(Vec::from_iter(0..items.len())).await?;
        let mut absent =
            self.look_again(absent, stores, self.time_between_looks(stores), look).await?;
        absent.sort();
        let present = (0..).zip(items).filter(|(at, _)| absent.binary_search(at).is_err());
        Ok(present.map(|(_, (item, _))| item).collect())
    }

    /// Whether anything is served at one of these sites.
    #[boxed]
    pub(crate) async fn shows_any(&self, sites: &[Piece]) -> Result<bool> {
        let looks =
            sites.iter().map(|(store, name)| self.reach.holds(*store, *name, Traffic::Move));
        Ok(try_concurrently(REQUESTS_AT_ONCE, looks).await?.contains(&true))
    }

    /// Whether an intact common copy is read from an epoch that is not `leaving`. They are asked from
    /// the lowest up, which a move that is under way cannot outrun.
    #[boxed]
    pub(crate) async fn stays_common(
        &self,
        row: &UploadRow,
        blob: BlobId,
        leaving: &[EpochId],
    ) -> Result<bool> {
        let mut staying = self.with(|state| state.holders(row));
        staying.retain(|epoch| !leaving.contains(epoch));
        Ok(self.read_first(staying, row, blob, Traffic::Move).await?.is_some())
    }

    /// Fails if a store for content only that could hold a blob shows nothing of the space, and so is out.
    #[boxed]
    pub(super) async fn require_right_drives(&self, row: &UploadRow, blob: BlobId) -> Result<()> {
        for epoch in self.with(|state| state.holders(row)) {
            let sites = self.reach.existing(&Layout::new(&self.stratum(epoch), blob).stores);
            for store in sites.into_iter().filter(|it| self.reach.is_content_only(*it)) {
                self.reach.may_write(store).await?;
            }
        }
        Ok(())
    }

    /// Every store of these epochs.
    pub(crate) fn stores_of(&self, epochs: impl IntoIterator<Item = EpochId>) -> Vec<StoreId> {
        let mut stores =
            Vec::from_iter(epochs.into_iter().flat_map(|it| self.stratum(it).stores.clone()));
        stores.sort();
        stores.dedup();
        stores
    }

    #[boxed]
    pub(crate) async fn pause_between_looks(&self, stores: &[StoreId]) {
        self.clock().sleep_until(self.now() + self.time_between_looks(stores)).await;
    }

    /// How long to wait before a blob that was just put is looked for again.
    pub(crate) fn time_to_show(&self, blob: BlobId) -> Duration {
        self.staleness_for(Size::of(blob.upload)).max(PAUSE_MIN)
    }

    fn time_between_looks(&self, stores: &[StoreId]) -> Duration {
        let bounds = stores.iter().filter_map(|store| self.reach.spec(*store));
        bounds.map(|it| it.staleness).fold(self.staleness().max(PAUSE_MIN), Ord::max)
    }

    /// Succeeds if a store serves some object. One that has lost its disk is given one first.
    async fn see_serve(&self, store: StoreId) -> Result<()> {
        let shows = |name| self.reach.holds(store, name, Traffic::Repair);
        if shows(self.top().stratum.key.marker().name).await? {
            return Ok(());
        }
        let (canary, bytes) = (Name::random(&mut self.rng()), Bytes::from_static(&[0]));
        self.reach.put(&Cover::READ_LEASE, store, canary, bytes, Traffic::Repair).await?;
        let mut is_served = shows(canary).await;
        if is_served == Ok(false) {
            self.pause_between_looks(&[store]).await;
            is_served = shows(canary).await;
        }
        self.reach.delete(store, canary, Traffic::Repair).await?;
        is_served?.then_some(()).ok_or(UNSERVED)
    }
}
