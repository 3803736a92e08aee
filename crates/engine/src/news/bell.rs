//! Ringing the bell, and listening for it.
//!
//! Rings overwrite each other, so a reader never relies on a ring's contents. Any change starts a
//! watch long enough for every manifest that an overwritten ring could have announced.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cranny_format::{
    Hash,
    epoch::Stratum,
    limits::SMALL_RECORD_BYTES_MAX,
    manifest::{Fact, Manifest},
    news::{Bells, Ring},
};

use super::{
    Listener,
    pace::{HOT_FOR, RING_COVERS, RING_MARGIN},
};
use crate::{
    Error, Result, Safeguard, Space, Traffic,
    leases::EpochLease,
    reach::{Cover, Need},
    state::State,
    upkeep::litter::{Litter, When},
};

/// What the home stores have at a bell.
struct Heard {
    bells: Bells,
    rings: Vec<Ring>,
    /// Whether any says that a later epoch exists.
    superseded: bool,
}

/// Whether readers must hear of a manifest promptly. The rest are found by whoever needs them.
pub(super) fn is_loud(manifest: &Manifest) -> bool {
    let is_quiet = |fact: &Fact| {
        matches!(
            fact,
            Fact::View { .. } | Fact::Reserve { .. } | Fact::Release(_) | Fact::Pickup { .. }
        )
    };
    manifest.closing.is_some()
        || !manifest.carried.is_empty()
        || !manifest.facts.iter().all(is_quiet)
}

impl Space {
    /// Puts a manifest so that readers notice it, even if this device dies right after the put.
    pub(crate) async fn announced<T>(
        &self,
        lease: &EpochLease,
        manifest: &Manifest,
        put: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if !is_loud(manifest) || !self.keeps(Safeguard::Bell) {
            return self.leases.while_current(lease, put).await;
        }
        self.herald(lease).await?;
        if !self.is_covered(lease, RING_MARGIN) {
            self.ring(lease).await?;
        }
        let result = self.leases.while_current(lease, put).await?;
        if !self.is_covered(lease, Duration::ZERO) && self.leases.landed_in_time(lease).await? {
            self.reach.rare("a put outlasted its ring");
            self.ring(&self.leases.hold_epoch().await?).await?;
        }
        Ok(result)
    }

    /// Whether a known ring covers a put that takes `margin` more.
    fn is_covered(&self, lease: &EpochLease, margin: Duration) -> bool {
        let rang = self.news.with(|tidings| tidings.rang);
        rang.is_some_and(|(epoch, sent)| {
            epoch == lease.epoch.id() && self.now() + margin < sent + RING_COVERS
        })
    }

    /// Rings the bell of the leased epoch.
    #[boxed]
    pub(crate) async fn ring(&self, lease: &EpochLease) -> Result<()> {
        let (stratum, sent) = (&lease.epoch.stratum, self.now());
        let put = self.put_leased(lease, stratum.key.bell().name, self.new_ring(stratum));
        self.leases.while_current(lease, put).await?;
        let first_in_a_while = self.news.with(|tidings| {
            tidings.rang = Some((stratum.id, sent));
            tidings.rang_myself.replace(sent).is_none_or(|last| last + RING_COVERS / 2 < sent)
        });
        if first_in_a_while {
            self.reach.wake_duties();
        }
        Ok(())
    }

    /// Rings the bell of an epoch that this device does not write in.
    #[boxed]
    pub(crate) async fn put_ring(&self, stratum: &Stratum) -> Result<()> {
        let ring = Ring::superseded(&mut self.rng());
        let name = stratum.key.bell().name;
        self.reach.put_quorum(&Cover::READ_LEASE, &stratum.homes, name, ring).await.map(drop)
    }

    /// A retry makes a new ring, so no value can land twice and hide the rings in between.
    fn new_ring(&self, stratum: &Stratum) -> Bytes {
        let (place, mut rng) = (stratum.key.bell(), self.rng());
        let ring = Ring { nonce: Hash::random(&mut rng), writer: self.me };
        place.seal(&ring, &mut rng)
    }

    /// Makes sure, once per epoch, that idle devices in the older ones have been told to look for
    /// grants. The issuer may have died between its commit and its ring.
    #[boxed]
    pub(crate) async fn herald(&self, lease: &EpochLease) -> Result<()> {
        let top = lease.epoch.id();
        if self.news.with(|tidings| tidings.heralded) == Some(top) {
            return Ok(());
        }
        let older: Vec<Arc<Stratum>> = self.with(|state| {
            let open = state.standing.open.iter().filter(|epoch| **epoch != top);
            open.map(|epoch| state.epochs.strata[epoch].clone()).collect()
        });
        for stratum in older {
            let Heard { bells, superseded, .. } = self.read_bell(&stratum).await?;
            // A reader that finds no bell looks for grants anyway.
            let silent = bells.values().flatten().next().is_some() && !superseded;
            if !silent {
                continue;
            }
            let looked = self.now();
            // Reading a closing here could wait for one being written, which waits for this put.
            self.take_in_admin_logs().await?;
            self.reach.hold_lease().await?;
            // After a pause the epoch may be empty, and must stay so.
            if self.now() > looked + self.with(State::drain_time) {
                return Err(Error::Waiting("the stores answer too slowly to announce new keys"));
            }
            if self.with(|state| state.is_unclosed(stratum.id)) {
                self.update(|_, update| {
                    let (name, stores) = (stratum.key.bell().name, stratum.homes.clone());
                    Litter { name, stores, when: When::Emptied(stratum.id) }.record(update);
                    Ok(())
                })?;
                self.put_ring(&stratum).await?;
            }
        }
        self.news.with(|tidings| tidings.heralded = Some(top));
        Ok(())
    }

    /// Polls the bell, and starts or extends a watch if any store's value has changed. Returns the
    /// values that were read.
    #[boxed]
    pub(super) async fn listen(&self, listener: &mut Listener) -> Result<Bells> {
        let Some(epoch) = listener.epoch else { return Ok(Bells::new()) };
        let Heard { bells, rings, superseded } = self.read_bell(&self.stratum(epoch)).await?;
        let now = self.now();

        let changed = bells.iter().any(|(store, value)| listener.bells.get(store) != Some(value));
        // A device that a rotation missed keeps looking, since no later one rings this bell again.
        if superseded || changed && listener.watch_until.is_none() {
            if self.leases.recheck_epoch().await?.epoch.id() == epoch && superseded && changed {
                self.call_hearing();
            }
        } else if bells.values().any(Option::is_none) {
            self.leases.hold_epoch().await?;
        }
        if changed {
            self.news.with(|tidings| tidings.bell_changes += 1);
            listener.watch(now, self.staleness());
            listener.named.retain(|_, at| *at + HOT_FOR[0] > now);
            listener.named.extend(rings.iter().map(|ring| (ring.writer, now)));
            listener.bells.extend(bells.clone());
        }
        Ok(bells)
    }

    async fn read_bell(&self, stratum: &Stratum) -> Result<Heard> {
        self.reach.hold_lease().await?;
        let place = stratum.key.bell();
        let ask =
            |store| self.reach.get(store, place.name, SMALL_RECORD_BYTES_MAX, Traffic::Control);
        let survey = self.reach.survey(&stratum.homes, Need::Quorum, ask).await;
        survey.error.map_or(Ok(()), Err)?;
        let present = survey.found.iter().map(|(store, bytes)| (*store, Some(Hash::of(bytes))));
        let bells = present.chain(survey.lacking.iter().map(|store| (*store, None))).collect();
        let superseded = survey.found.iter().any(|(_, bytes)| Ring::is_superseded(bytes));
        let rings = survey.found.into_iter().filter_map(|(_, bytes)| place.open(bytes).ok());
        Ok(Heard { bells, rings: rings.collect(), superseded })
    }
}
