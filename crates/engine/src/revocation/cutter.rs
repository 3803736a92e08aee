//! The stores and the logs, as a [cut-off](cranny_revocation::cut_off) sees them. Its trait has each contract.

use std::{collections::BTreeSet, time::Duration};

use async_trait::async_trait;
use cranny_format::{
    DeviceId, StoreId,
    keys::Identity,
    pickup::{Notice, Ticket},
};
use cranny_revocation::cut_off::{Pass, Pickups, ReadBack, Revoker, Share};

use crate::{
    Error, Power, Result, Safeguard, Space, Traffic,
    reach::{Cover, Need, without_trials},
    state::State,
    tasks::try_concurrently,
};

const STORES_AT_ONCE: usize = 32;

pub(super) struct Cutter {
    space: Space,
    device: DeviceId,
}

impl Cutter {
    pub fn new(space: &Space, device: DeviceId) -> Self {
        Self { space: space.clone(), device }
    }

    async fn read_moves(&self, pickups: &Pickups, pass: Pass) -> Result<bool> {
        let (space, device, is_first) = (&self.space, self.device, pass == Pass::Quorum);
        // A track is left after its announcement shows, so it is looked for first.
        let track = space.has_moved_on(
            device,
            if is_first { &pickups.due } else { &[] },
            pickups.announced,
        );
        let leads = space.read_waymarks(device, &pickups.due, !is_first);
        let look = space.leases.for_reading(space.leases.look_afresh());
        let ((), has_moved_on, leads) = tokio::try_join!(biased; look, track, leads)?;
        space.look_for_closings().await?;
        // The announcement may survive only in a closing by an admin that is revoked too.
        let logs = |state: &State| {
            let admins = state.open_records().flat_map(|epoch| &epoch.admins).map(Identity::id);
            state.logs_of(admins.filter(|id| state.standing.revoked.contains(id)).chain([device]))
        };
        space.scan(space.with(logs), Need::Quorum).await?;
        space.read_closings().await?;
        // A gap shows that a quorum has lost something. The other store may have an announcement.
        let has_gap = |state: &State| state.chains.waiting.iter().any(|(id, ..)| *id == device);
        if is_first && space.with(has_gap) {
            space.reach.rare("a cut-off asked every store about a gap");
            space.scan(space.with(logs), Need::All).await?;
        }
        Ok(space.note_waymarks(device, leads)? || has_moved_on)
    }
}

#[async_trait]
impl Revoker for Cutter {
    type Error = Error;

    fn now(&self) -> Duration {
        self.space.now()
    }

    async fn sleep_until(&self, time: Duration) {
        self.space.clock().sleep_until(time).await;
    }

    fn note(&self, path: &'static str) {
        self.space.reach.rare(path);
    }

    fn is_fatal(error: &Error) -> bool {
        error.is_fatal()
    }

    fn homes(&self, ticket: &Ticket) -> Vec<StoreId> {
        self.space.reach.existing(&ticket.homes)
    }

    fn shed_homes(&self, ticket: &Ticket) -> Vec<StoreId> {
        self.space.with(|state| state.shed_homes(self.device, ticket))
    }

    async fn homes_to_count_on(
        &self,
        ticket: &Ticket,
        homes: Vec<StoreId>,
        needed: usize,
    ) -> Result<Vec<StoreId>> {
        self.space.homes_to_count_on(self.device, ticket, homes, needed).await
    }

    async fn put_notice(&self, ticket: &Ticket, homes: &[StoreId], needed: usize) -> Result<()> {
        let place = ticket.notice();
        let notice = place.seal(&Notice, &mut self.space.rng());
        self.space
            .reach
            .put_until(&Cover::READ_LEASE, homes, place.name, notice, needed)
            .await
            .map(drop)
    }

    async fn put_notice_everywhere(&self, ticket: &Ticket, homes: &[StoreId]) -> Result<()> {
        let (place, stores) = (ticket.notice(), (&ticket.homes[..], homes));
        let notice = place.seal(&Notice, &mut self.space.rng());
        self.space
            .reach
            .put_everywhere(&Cover::READ_LEASE, stores, place.name, notice)
            .await
            .map(drop)
    }

    async fn erase_shares(
        &self,
        ticket: &Ticket,
        homes: &[StoreId],
        needed: usize,
    ) -> Result<Vec<Share>> {
        self.space.reach.erase_shares(ticket, homes, needed).await
    }

    async fn withdraw_keys(&self, pickups: &Pickups) -> Result<()> {
        let grants = self.space.withdraw_grants(self.device, &pickups.due);
        tokio::try_join!(biased; grants, self.space.withdraw_letters(self.device)).map(drop)
    }

    fn staleness(&self, stores: &BTreeSet<StoreId>) -> Duration {
        if !self.space.keeps(Safeguard::StalenessWait) {
            return Duration::ZERO;
        }
        let specs = stores.iter().filter_map(|store| self.space.reach.spec(*store));
        specs.map(|spec| spec.staleness).fold(self.space.staleness(), Duration::max)
    }

    async fn look_for_moves(&self, pickups: &Pickups, pass: Pass) -> Result<bool> {
        without_trials(self.read_moves(pickups, pass)).await
    }

    async fn ask_every_home(&self, deadline: Duration) -> Result<()> {
        without_trials(self.space.ask_every_home_about(self.device, deadline)).await
    }

    fn has_found_more(&self, pickups: &Pickups) -> Result<bool> {
        Ok(self.space.unannounced_tickets(self.device)?.len() > pickups.unannounced)
    }

    async fn read_back(&self, pickups: &Pickups, deleted: &[Share]) -> Result<ReadBack> {
        let back = self.space.read_back(deleted.to_vec(), Traffic::Control).await?;
        let reopens = pickups.due.iter().any(|it| back.reopens(&self.space.reach, it, deleted));
        Ok(ReadBack { was_any: back.was_any, reopens })
    }

    async fn lease_of(&self, ticket: &Ticket) -> Result<Duration> {
        self.space.reach.lease_of(ticket).await
    }

    async fn confirm_no_undelete(&self, stores: &BTreeSet<StoreId>) -> Result<()> {
        self.space.confirm_powers(stores.clone(), &[Power::Undelete], Traffic::Control).await
    }

    async fn try_former_homes(&self, stores: BTreeSet<StoreId>) -> Result<BTreeSet<StoreId>> {
        self.space.confirm_former_homes(self.device, stores).await
    }

    async fn look_at_places(&self, stores: &BTreeSet<StoreId>) -> Result<()> {
        let live = stores.iter().filter(|it| self.space.with(|state| state.is_live_store(**it)));
        let looks = Vec::from_iter(live.map(|store| self.space.look_at_place(*store)));
        try_concurrently(STORES_AT_ONCE, looks).await.map(drop)
    }

    async fn require_removed_homes(&self, stores: &BTreeSet<StoreId>) -> Result<()> {
        // No verdict waits for a repeat, so it would only hold up this admin's commands.
        match self.space.with(|state| state.only_repeats_cut(self.device)) {
            true => Ok(()),
            false => self.space.require_removed_homes(stores).await,
        }
    }
}
