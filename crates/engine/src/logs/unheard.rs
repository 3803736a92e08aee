//! Writing this device's log while a home store has not said where that ends.
//!
//! The disk may be a backup, and the entries that it has forgotten may be left on that store alone.
//! Waiting for the store would let one outage stop every device that starts during it. So the device
//! writes past it, on the other homes only, and begins with a claim. Whatever lies beneath is read
//! when the store is back: by the device, by each reader, and by the admin that closes the epoch.

use bytes::Bytes;
use cranny_format::{
    DeviceId, Name, StoreId,
    epoch::EpochId,
    manifest::{Fact, Manifest},
    pickup::write_quorum,
};

use super::Log;
use crate::{
    Error, Result, Space, Traffic,
    leased::shortfalls::Shortfall,
    leases::EpochLease,
    reach::{Found, Need, Rest, Stakes},
    state::{State, Update, chains::ManifestRow},
    tables::{self, Table},
    tasks::try_concurrently,
};

const CLAIMS_AT_ONCE: usize = 64;

/// Whether these facts are those of [`Space::draft_claim`].
pub(super) fn is_claim(facts: &[Fact]) -> bool {
    matches!(facts.first(), Some(Fact::View { beyond, .. }) if beyond.values().any(|it| *it == 0))
}

/// Has a reader come back to another device's entry, if that is a claim.
pub(super) fn note_if_claim(update: &mut Update, manifest: &Manifest) {
    if is_claim(&manifest.facts) {
        let place = (manifest.epoch, manifest.author, manifest.position);
        update.tx.put(Table::LogDoubts.key((true, place)), &place);
    }
}

impl Space {
    /// The home stores that may hold entries beyond the end of this device's log as it knows it.
    pub(super) fn unheard_homes(&self, state: &State) -> Vec<StoreId> {
        let has_past = self.writer.first_sequence() != Some(0);
        let mut homes = self.reach.existing(&state.standing.top.stratum.homes);
        homes.retain(|home| has_past && !state.chains.homes_heard.contains(home));
        homes
    }

    /// Notes which homes have answered for a position, if this device has yet to save there.
    pub(super) fn note_heard<T>(&self, (epoch, device): Log, position: u64, found: &Found<T>) {
        let mut state = self.state.lock();
        if device == self.me
            && epoch == state.standing.top.id()
            && !self.unheard_homes(&state).is_empty()
            && self.now() >= self.writer.quiet_at()
        {
            let saved =
                state.saved_log_lengths().get(&epoch).and_then(|it| it.get(&device).copied());
            if position >= saved.unwrap_or(0) {
                state.chains.homes_heard.extend(found.holders.iter().chain(&found.lacking));
            }
        }
    }

    /// Puts an entry of this device's, and returns once a quorum has it.
    #[boxed]
    pub(super) async fn put_own_entry(
        &self,
        lease: &EpochLease,
        position: u64,
        bytes: Bytes,
    ) -> Result<()> {
        let stratum = &lease.epoch.stratum;
        let (name, object) =
            (stratum.key.log(self.me, position).name, Shortfall::Entry(stratum.id, position));
        let unheard = || self.with(|state| self.unheard_homes(state));
        if !unheard().is_empty() {
            let all = self.reach.existing(&stratum.homes);
            let heard = Vec::from_iter(all.iter().copied().filter(|it| !unheard().contains(it)));
            let quorum = write_quorum(stratum.homes.len());
            if heard.len() >= quorum {
                self.note_shortfalls([object])?;
                let put = self
                    .reach
                    .put_until(&self.leases.cover(lease), &heard, name, bytes, quorum)
                    .await;
                return self.sweep_rest_if_late(lease, name, put.map(Some)).await;
            }
            // The put needs the other stores anyway.
            self.read_beneath((stratum.id, self.me), position).await?;
        }
        self.put_leased_as(Some(object), lease, name, bytes).await
    }

    /// Copies an entry to the homes that have said they lack it, and says whether one soon took it. A
    /// home that has not answered may hold another entry there.
    pub(super) async fn fill_in<T>(
        &self,
        lease: &EpochLease,
        name: Name,
        found: &Found<T>,
    ) -> bool {
        if found.lacking.is_empty() {
            return false;
        }
        let cover = self.leases.cover_unreported(lease);
        let put = self.reach.put_until(&cover, &found.lacking, name, found.bytes.clone(), 1);
        let put = self.clock().timeout(self.reach.lease_length() / 2, put).await;
        let put = put.unwrap_or(Err(Error::Waiting("a store took too long to accept a write")));
        self.sweep_rest_if_late(lease, name, put.map(Some)).await.is_ok()
    }

    /// Asks the homes that have not answered, and copies an entry to any that lacks it, unless one has
    /// it too. Another entry that one has in its place is added to `found`.
    pub(super) async fn fill_in_anywhere<T: PartialEq>(
        &self,
        lease: &EpochLease,
        name: Name,
        found: &mut Found<T>,
        open: impl Fn(Bytes) -> Option<T> + Sync,
    ) -> Result<Option<Rest>> {
        let mut unheard = self.reach.existing(&lease.epoch.stratum.homes);
        unheard.retain(|home| !found.holders.contains(home) && !found.lacking.contains(home));
        let mut failure = None;
        for home in unheard.chunks(1) {
            let look =
                self.reach.find_for(Stakes::Usual, home, name, Need::All, Traffic::Control, &open);
            match self.clock().timeout(self.reach.lease_length(), look).await {
                Some(Ok(Found { values, .. })) if values.is_empty() => found.lacking.extend(home),
                Some(Ok(Found { mut values, .. })) => {
                    values.retain(|value| !found.values.contains(value));
                    found.values.append(&mut values);
                    return Ok(None);
                }
                Some(Err(error)) => failure = Some(error),
                None => failure = Some(Error::Waiting("a store took too long to answer")),
            }
        }
        let lacking = self.reach.existing(&found.lacking);
        if lacking.is_empty() {
            return failure.map_or(Ok(None), Err);
        }
        let cover = self.leases.cover_unreported(lease);
        self.reach.put_until(&cover, &lacking, name, found.bytes.clone(), 1).await.map(Some)
    }

    /// Takes in what every home store has at a position, and says whether they differ.
    #[boxed]
    pub(crate) async fn read_beneath(&self, log: Log, position: u64) -> Result<bool> {
        let found = self.read_entry(log, position, Need::All).await?;
        let differ = found.len() > 1;
        if log.1 == self.me {
            self.take_in_own(&found).await?;
        } else if differ {
            self.accept(found).await?;
        }
        Ok(differ)
    }

    /// Reads what lies beneath the claims that this device has read, once every home answers.
    #[boxed]
    pub(crate) async fn read_beneath_new_claims(&self) -> Result<()> {
        let claims =
            tables::values::<(EpochId, DeviceId, u64)>(&self.db, Table::LogDoubts.key(true));
        let read = |(epoch, device, position)| async move {
            let homes = self.reach.existing(&self.stratum(epoch).homes);
            if !self.is_resident() && homes.iter().any(|it| self.reach.is_shunned(*it)) {
                return Ok(());
            }
            let read = self.read_beneath_claim((epoch, device), position);
            let row = (Table::LogDoubts.key((true, (epoch, device, position))).0, None);
            match self.clock().timeout(self.reach.lease_length(), read).await {
                Some(Ok(())) => Ok(self.db.write([row].into(), false)?),
                Some(Err(error)) => error.unless_transient(),
                None => Ok(()),
            }
        };
        let reads = claims.collect::<Result<Vec<_>>>()?.into_iter().map(read);
        try_concurrently(CLAIMS_AT_ONCE, reads).await.map(drop)
    }

    async fn read_beneath_claim(&self, log: Log, mut position: u64) -> Result<()> {
        while self.read_beneath(log, position).await? {
            self.reach.rare("a claim had been put past a forgotten entry");
            position += 1;
        }
        Ok(())
    }

    /// Reads what lies beneath each claim in the epochs that are about to be closed.
    #[boxed]
    pub(super) async fn read_beneath_claims(&self, below: EpochId) -> Result<()> {
        let closing = self.with(|state| &state.epochs.ancestors(below) & &state.standing.open);
        let mut claims = Vec::new();
        for row in tables::values::<ManifestRow>(&self.db, Table::Manifest.key(())) {
            let Manifest { epoch, author, position, facts, .. } = row?.signed.unverified()?;
            claims.extend(
                (closing.contains(&epoch) && is_claim(&facts))
                    .then_some(((epoch, author), position)),
            );
        }
        let reads = claims.into_iter().map(|(log, at)| self.read_beneath_claim(log, at));
        try_concurrently(CLAIMS_AT_ONCE, reads).await.map(drop)
    }
}
