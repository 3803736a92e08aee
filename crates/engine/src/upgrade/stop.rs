//! Stopping older programs, so that format 1 has ended before the chain says what it held.

use std::collections::BTreeSet;

use cranny_format::{
    DeviceId, Name, Signed, StoreId,
    enrolment::Role,
    envelope::wrap,
    epoch::EpochId,
    former::Grant,
    keys::{PairSecret, Secret},
    names::EpochKey,
    pickup::Ticket,
};

use crate::{
    Db, Error, Obstacle, Result, Space,
    reach::{Cover, Need},
    state::{State, roster::Papers},
    tables::{self, Key, Table},
    tasks::try_concurrently,
};

const SIGNS_AT_ONCE: usize = 256;

const UNHEARD: Error = Obstacle::UpgraderUnknown.error();

/// A device, a number of this admin's under which it may look for a grant, and where.
type Sign = (DeviceId, u32, Vec<StoreId>);

/// Where an admin keeps its signs, for as long as the space lasts.
fn signs_key(admin: DeviceId) -> Key {
    Table::Former.key(admin)
}

impl State {
    /// The signs that stop every device that is in, and the kit.
    fn stop_signs(&self, db: &dyn Db) -> Result<BTreeSet<Sign>> {
        let Some(former) = &self.authority.former else { return Ok(BTreeSet::new()) };
        if !self.is_kit() && !self.knows_everyone() {
            return Err(UNHEARD);
        }
        let count = former.count(self.me);
        let last = count.max(self.authority.notes.former_grants) + 1;
        let mut firsts = vec![(self.standing.top.settings.kit.0.id(), count + 1)];
        for device in self.active() {
            let papers: Option<Papers> = tables::get(db, &Table::Enrolment.key(device))?;
            let Some(handed) =
                papers.map(|it| it.enrolment).filter(|_| !former.has_granted(device))
            else {
                firsts.push((device, count + 1));
                continue;
            };
            // It may still be in the epoch that it was enrolled in.
            let stratum = self.epochs.strata.get(&handed.epoch);
            let role = stratum.and_then(|it| self.roster.role(self.me, it));
            if !self.is_kit() && device != self.me && role != Some(Role::Admin) {
                return Err(UNHEARD);
            }
            firsts
                .push((device, handed.rotations.get(&self.me).map_or(0, |it| count.min(*it)) + 1));
        }
        let numbers =
            firsts.into_iter().flat_map(|(to, first)| (first..=last).map(move |it| (to, it)));
        let homes = self.open_homes();
        Ok(numbers
            .flat_map(|(to, it)| homes.iter().map(move |homes| (to, it, homes.clone())))
            .collect())
    }

    /// The devices that may still run an older program, each with the numbers of this admin's signs.
    /// An admin of format 1 that did not upgrade the space has one for each too.
    fn lasting_signs(&self, db: &dyn Db) -> Result<BTreeSet<(DeviceId, u32)>> {
        let Some((_, first)) = self.upgrade_record() else { return Ok(BTreeSet::new()) };
        let put: Vec<Sign> = tables::get(db, &signs_key(self.me))?.unwrap_or_default();
        let mut signs = BTreeSet::from_iter(put.into_iter().map(|(to, number, _)| (to, number)));
        if signs.is_empty() && self.authority.own.chain.chain().first(1).roster().may_sign(self.me)
        {
            let devices = first.admit.iter().map(|it| it.device);
            let devices = devices.chain([self.standing.top.settings.kit.0.id()]);
            signs.extend(devices.map(|to| (to, self.authority.notes.former_grants + 1)));
        }
        signs.retain(|(to, _)| self.authority.roster().is_in(*to));
        Ok(signs)
    }
}

impl Space {
    /// Returns once no older program can save, enrol or rotate, and all that they did has been read.
    #[boxed]
    pub(crate) async fn stop_older_programs(&self) -> Result<()> {
        let (mut put, mut open) = (BTreeSet::new(), BTreeSet::new());
        while self.with(State::awaits_upgrade) {
            self.leases.recheck_epoch().await?;
            self.look_for_closings().await?;
            self.scan_all(State::open_logs, Need::Wary).await?;
            let due = &self.with(|state| state.stop_signs(&*self.db))? - &put;
            let now_open = self.with(|state| state.standing.open.clone());
            if due.is_empty() && now_open.is_subset(&open) {
                break;
            }
            let last = due.iter().map(|sign| sign.1 - 1).max().unwrap_or(0);
            self.update(|state, update| {
                state.authority.note(update, |it| it.former_grants = it.former_grants.max(last));
                update.tx.put(signs_key(self.me), &(&put | &due));
                Ok(())
            })?;
            let puts = due.iter().map(|sign| self.put_stop_sign(sign));
            try_concurrently(SIGNS_AT_ONCE, puts).await?;
            put.extend(due);
            open = now_open;
            self.wait_out_leases(&open).await?;
        }
        Ok(())
    }

    /// Puts the signs on every home store, while an epoch of format 1 is still to be closed.
    #[boxed]
    pub(crate) async fn spread_stop_signs(&self) -> Result<()> {
        let homes = self.with(|state| {
            let open = state.standing.open.iter().filter(|id| state.is_former_epoch(**id));
            Vec::from_iter(BTreeSet::from_iter(
                open.flat_map(|id| state.epochs.strata[id].homes.clone()),
            ))
        });
        let homes = self.reach.existing(&homes);
        let mends = homes.iter().map(|home| self.mend_stop_signs(*home));
        try_concurrently(homes.len().max(1), mends).await.map(drop)
    }

    /// Puts this admin's signs on a store that may have missed or lost them. An older program that
    /// finds none there and on one other saves in an epoch that nobody reads.
    #[boxed]
    pub(crate) async fn mend_stop_signs(&self, store: StoreId) -> Result<()> {
        let signs = self.with(|state| state.lasting_signs(&*self.db))?;
        let signs = Vec::from_iter(signs.into_iter().map(|(to, number)| (to, number, vec![store])));
        let puts = signs.iter().map(|sign| self.put_stop_sign(sign));
        try_concurrently(SIGNS_AT_ONCE, puts).await.map(drop)
    }

    /// The names of all that this admin can have put for a device in format 1.
    pub(crate) fn former_names(&self, pair: &PairSecret, tickets: &[Ticket]) -> Vec<Name> {
        let last = self.with(|state| {
            state
                .authority
                .own
                .chain
                .history()
                .is_upgraded()
                .then_some(state.authority.notes.former_grants + 1)
        });
        let grants = (1..=last.unwrap_or(0)).map(|it| pair.former_grant(self.space, self.me, it));
        grants.chain(last.and(tickets.first()).map(Ticket::former_introduction)).collect()
    }

    async fn put_stop_sign(&self, (to, number, homes): &Sign) -> Result<()> {
        let identity = self.with(|state| state.identity(*to));
        let (Some(identity), Some(key)) = (identity, self.wrap_key_of(*to)?) else { return Ok(()) };
        let name = self.keys.pair(&identity).former_grant(self.space, self.me, *number);
        let sign = Grant::stop(*to, *number, EpochKey(Secret::random(&mut self.rng())));
        let signed = Signed::new(&sign, self.space, &self.keys);
        match wrap(&key, name, &signed, &mut self.rng()) {
            Ok(bytes) if !self.reach.existing(homes).is_empty() => {
                self.reach.put_quorum(&Cover::READ_LEASE, homes, name, bytes).await.map(drop)
            }
            _ => Ok(()),
        }
    }

    async fn wait_out_leases(&self, epochs: &BTreeSet<EpochId>) -> Result<()> {
        let drain = self.with(State::drain_time);
        self.clock().sleep_until(self.now() + drain).await;
        let left = self.slow_leases_left(epochs.clone(), drain).await?;
        self.clock().sleep_until(self.now() + left.unwrap_or_default()).await;
        Ok(())
    }
}
