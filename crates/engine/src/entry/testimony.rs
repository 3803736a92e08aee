//! How a device that a restore has shut out still tells of the revocations that the stores have forgotten.
//!
//! An admin's revocation has every device move its pickup, so a backup from before it lacks the keys of
//! all who know of it. Their disks must not open the old pickups, whose sealed shares that admin may have
//! copied. So each keeps a sealed testimony for the latest of those, and puts it if one of them is all
//! that the stores have.

use cranny_format::{
    DeviceId, Signed,
    chain::Record,
    enrolment::Role,
    pickup::Ticket,
    testimony::{SealedTestimony, Testimony},
};

use crate::{
    Result, Space, Traffic,
    reach::Need,
    state::State,
    tables::{self, Table},
    tasks::try_concurrently,
};

/// How many pickups back a restore may go. With the next, this bounds the device file.
const PICKUPS_MAX: usize = 8;
const RECORD_BYTES_MAX: usize = 8 << 10;
const DEVICES_AT_ONCE: usize = 256;

impl State {
    fn testimony(&self) -> Testimony {
        let records = self.authority.own.chain.history().records.iter().rev();
        let revokes = |it: &&Signed<Record>| {
            it.unverified()
                .is_ok_and(|it| it.change.rotation().is_some_and(|it| !it.revoke.is_empty()))
        };
        let mut room = RECORD_BYTES_MAX;
        let fits =
            |it: &&Signed<Record>| room.checked_sub(it.size()).map(|left| room = left).is_some();
        Testimony(records.filter(revokes).filter(fits).cloned().collect())
    }

    /// Whom a record revokes, if an admin has signed it. No other device can make one up.
    fn revoked_by(&self, signed: &Signed<Record>) -> Option<Vec<DeviceId>> {
        let signer = signed.unverified().ok()?.signer;
        let record = signed.open(self.space, &self.identity(signer)?).ok()?;
        let is_admin =
            self.authority.roster().may_sign(signer) || self.ever_was(signer, Role::Admin);
        Some(record.change.rotation().filter(|_| is_admin)?.revoke.keys().copied().collect())
    }
}

impl Space {
    /// Brings the testimonies on this device's disk up to date.
    pub(crate) fn prepare_testimonies(&self) -> Result<()> {
        let stamp = self.with(|state| {
            let pickups = state.roster.devices.get(&self.me).map_or(0, |me| me.pickups);
            (pickups, state.authority.roster().revoked().count())
        });
        let row = Table::Misgivings.key(true);
        if stamp.0 < 2 || stamp.1 == 0 || tables::get(&*self.db, &row)? == Some(stamp) {
            return Ok(());
        }
        let testimony = Signed::new(&self.with(State::testimony), self.space, &self.keys);
        let seal = |ticket: &Ticket| {
            let shares = ticket.homes.iter().enumerate();
            let shares = shares.map(|(index, home)| (*home, ticket.share_name(index))).collect();
            let place = ticket.testimony();
            SealedTestimony {
                shares,
                name: place.name,
                bytes: place.seal(&testimony, &mut self.rng()),
            }
        };
        let (_, tickets) = self.tickets(self.me)?;
        let sealed = tickets.iter().rev().take(PICKUPS_MAX).map(seal).collect();
        self.reach.check_running()?;
        self.reach.env.disk.save_testimonies(sealed)?;
        self.update(|_, update| {
            update.tx.put(row, &stamp);
            Ok(())
        })
    }

    /// Has an admin hear of the revocations that devices testify to, and that its chain lacks.
    #[boxed]
    pub(crate) async fn read_testimonies(&self) -> Result<()> {
        let devices = self.with(|state| Vec::from_iter(state.active().filter(|id| *id != self.me)));
        let reads = devices.into_iter().map(|device| self.read_testimony(device));
        try_concurrently(DEVICES_AT_ONCE, reads).await.map(drop)
    }

    async fn read_testimony(&self, witness: DeviceId) -> Result<()> {
        let (ticket, identity) =
            (self.unretired_tickets(witness)?.pop(), self.with(|it| it.identity(witness)));
        let Some((ticket, identity)) = ticket.zip(identity) else { return Ok(()) };
        // A sleeper's pickup may be on stores that are switched off by now.
        let (place, top) = (ticket.testimony(), self.top());
        let homes = ticket.homes.iter().copied().filter(|home| top.stratum.stores.contains(home));
        let homes = self.reach.existing(&Vec::from_iter(homes));
        if homes.is_empty() {
            return Ok(());
        }
        let open =
            |bytes| place.open::<Signed<Testimony>>(bytes).ok()?.open(self.space, &identity).ok();
        let found =
            self.reach.find(&homes, place.name, Need::Quorum, Traffic::Control, open).await?;
        for record in found.values.iter().flat_map(|testimony| &testimony.0) {
            self.update(|state, update| {
                state.question(update, state.revoked_by(record).unwrap_or_default(), witness);
                Ok(())
            })?;
        }
        Ok(())
    }
}
