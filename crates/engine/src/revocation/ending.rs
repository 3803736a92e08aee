//! A job as the [end of its move](cranny_revocation::finish) sees it. That trait has each contract.

use std::{collections::BTreeSet, time::Duration};

use async_trait::async_trait;
use cranny_format::{Name, StoreId, manifest::Job};
use cranny_revocation::{
    finish::Finisher,
    look::{Empty, LONG_ASKING, Scope},
};
use parking_lot::Mutex;

use crate::{
    Error, Power, Result, Safeguard, Space, Traffic, restores::Search, tasks::try_concurrently,
    trace,
};

const STORES_AT_ONCE: usize = 256;

pub(super) struct Ending {
    space: Space,
    job: Job,
    markers: Vec<(StoreId, Name)>,
    /// The shares that are read back with those. A sole store's are asked for before.
    shares: Mutex<Vec<(StoreId, Name)>>,
    is_sole: Mutex<bool>,
}

impl Ending {
    pub fn of(space: &Space, job: &Job) -> Self {
        Self {
            space: space.clone(),
            job: job.clone(),
            markers: space.markers(job),
            shares: Mutex::default(),
            is_sole: Mutex::default(),
        }
    }

    async fn read_back(&self) -> Result<bool> {
        let names = [&self.markers[..], &self.shares.lock()].concat();
        Ok(self.space.read_back(names, Traffic::Move).await?.was_any)
    }
}

#[async_trait]
impl Finisher for Ending {
    type Error = Error;

    fn now(&self) -> Duration {
        self.space.now()
    }

    async fn sleep_until(&self, moment: Duration) {
        self.space.clock().sleep_until(moment).await;
    }

    fn staleness(&self) -> Duration {
        self.space.staleness_in(&self.job) * u32::from(self.space.keeps(Safeguard::StalenessWait))
    }

    async fn delete_markers(&self) -> Result<()> {
        let Self { space, job, markers, .. } = self;
        let places = space.reach.existing(&space.stores_of(job.from.clone()));
        let signs = Vec::from_iter(places.into_iter().map(|it| space.keep_a_sign_on(it)));
        let full = try_concurrently(STORES_AT_ONCE, signs).await?;
        let erasures =
            markers.iter().map(|(store, name)| space.reach.erase(*store, *name, Traffic::Move));
        try_concurrently(STORES_AT_ONCE, Vec::from_iter(erasures)).await?;
        for store in full.into_iter().flatten() {
            // The old markers have left room for the new one.
            space.put_marker(&space.top().stratum, store).await.or_else(Error::unless_transient)?;
        }
        trace::step(space.me, "markers deleted");
        Ok(())
    }

    async fn secure_new_keys(&self) -> Result<()> {
        self.space.secure_way_in(&self.job).await
    }

    async fn try_powers(&self) -> Result<()> {
        let has_lost = !self.space.stratum(self.job.below).excluded.is_empty();
        let stores = self.markers.iter().filter(|_| has_lost).map(|(store, _)| *store).collect();
        let powers = [Power::List, Power::ListOpenly, Power::Undelete];
        self.space.confirm_powers(stores, &powers, Traffic::Move).await
    }

    async fn check_sole_store(&self, shown_at: Duration) -> Result<()> {
        let Some(store) = self.space.sole_store() else { return Ok(()) };
        *self.is_sole.lock() = true;
        let ends = self.space.latest_ends();
        // A backup that came back before the first deletion shows in no name of the job's.
        self.sleep_until(shown_at).await;
        Box::pin(self.space.mend_logs(ends)).await?;
        self.space.withdraw_cuts_undone_by(store).await
    }

    async fn read_markers_back(&self) -> Result<bool> {
        let Self { space, job, .. } = self;
        if !*self.is_sole.lock() {
            *self.shares.lock() = space.shares_of_leavers(job)?;
        }
        let (grants, deposits) = (space.confirm_grants(job), space.release_deposits_of(job));
        let (came_back, ..) = tokio::try_join!(biased; self.read_back(), grants, deposits)?;
        trace::step(space.me, "markers read back");
        Ok(came_back)
    }

    async fn look(&self, shown_at: Duration) -> Result<Empty> {
        self.space.look_after(&self.job, shown_at).await
    }

    async fn outlast_stranded(&self) -> Result<bool> {
        if !self.space.outlast_stranded(&self.job).await? {
            return Ok(false);
        }
        self.read_back().await.map(|_| true)
    }
}

impl Space {
    /// Makes the full look at a job's epochs. The caller has deleted the markers, so they show any later
    /// restore, and any earlier one shows by `shown_at`.
    #[boxed]
    async fn look_after(&self, job: &Job, shown_at: Duration) -> Result<Empty> {
        let (leavers, stores) =
            (self.with(|it| it.leavers(job)), &self.stores_of(job.from.clone()));
        let own = async {
            let (epochs, leaving) = (&job.from.iter().copied().collect(), &job.from);
            let empty = self.look_in(Scope { epochs, stores, leaving, shown_at }).await?;
            trace::step(self.me, "every name asked for");
            let sweeps = Vec::from_iter(empty.swept().iter().map(|store| {
                self.reach.rare("a store was restored during a move");
                self.sweep_store(*store, Search::Markers, &job.from)
            }));
            try_concurrently(STORES_AT_ONCE, sweeps).await?;
            Ok(empty)
        };
        let recent = self.look_at_recent_epochs(&leavers, stores, (&job.from, &job.from));
        let earlier = async {
            self.clock().sleep_until(shown_at).await;
            self.sweep_after_earlier_jobs(stores, &job.from).await
        };
        let (_, empty, _) = tokio::try_join!(biased; earlier, own, recent)?;
        // An older backup has none of the markers that a long look asks for again.
        if empty.asked().end > shown_at + LONG_ASKING {
            self.sweep_after_earlier_jobs(stores, &job.from).await?;
        }
        Ok(empty)
    }

    /// The pickup shares of those that a job shuts out, on its home stores, if this device has deleted them.
    fn shares_of_leavers(&self, job: &Job) -> Result<Vec<(StoreId, Name)>> {
        let mut leavers = self.with(|state| state.leavers(job));
        self.with(|state| leavers.retain(|id| state.cut_reaches(*id, |cut| cut.everywhere)));
        let homes = job.from.iter().flat_map(|epoch| self.stratum(*epoch).homes.clone());
        let (homes, mut shares) = (self.reach.existing(&Vec::from_iter(homes)), BTreeSet::new());
        for device in leavers {
            for ticket in self.known_tickets(device)? {
                let places = ticket.homes.iter().enumerate().filter(|(_, it)| homes.contains(it));
                shares.extend(places.map(|(index, home)| (*home, ticket.share_name(index))));
            }
        }
        Ok(Vec::from_iter(shares))
    }

    /// Every marker, and every bell: a device that had not heard of the closing may have rung one again.
    fn markers(&self, job: &Job) -> Vec<(StoreId, Name)> {
        let mut markers = Vec::new();
        for stratum in job.from.iter().map(|epoch| self.stratum(*epoch)) {
            let (bell, marker) = (stratum.key.bell().name, stratum.key.marker().name);
            markers.extend(self.reach.existing(&stratum.homes).into_iter().map(|it| (it, bell)));
            markers.extend(self.reach.existing(&stratum.stores).into_iter().map(|it| (it, marker)));
        }
        markers
    }
}
