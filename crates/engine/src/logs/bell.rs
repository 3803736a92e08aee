//! Ringing the bell, which tells readers that a log is about to grow.
//!
//! Rings overwrite each other, so a reader never relies on a ring's contents. Any change starts a
//! watch long enough for every manifest that an overwritten ring could have announced.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use cranny_format::{
    Hash,
    envelope::Place,
    epoch::{EpochId, Stratum},
    limits::SMALL_RECORD_BYTES_MAX,
    manifest::{Fact, Manifest},
    news::{Bells, Ring},
    pickup::write_quorum,
};
use futures::FutureExt;
use tokio::sync::oneshot;

use crate::{
    Error, Result, Safeguard, Space, Traffic, Urgency,
    leases::EpochLease,
    placement::{Placement, Site},
    reach::{Cover, Need},
    state::State,
};

/// A ring announces every manifest that is acknowledged within this long of its being sent.
pub(crate) const RING_COVERS: Duration = Duration::from_secs(20);
/// A writer relies on an earlier ring only if this much of its cover is left for the put.
pub(super) const RING_MARGIN: Duration = Duration::from_secs(4);

/// How long a writer waits for its own ring before each look for another's.
const OVERHEARING_PAUSE: Duration = Duration::from_millis(700);

/// What this run knows of the bell.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rings {
    /// The latest ring that is known to have reached a quorum: its epoch, and a moment no later than
    /// when it was sent.
    pub latest: Option<(EpochId, Duration)>,
    /// When this device last rang.
    pub own: Option<Duration>,
    /// The highest of its manifests that it has tried to put, and when it first did.
    pub(super) tried: Option<(u64, Duration)>,
    /// No later than when it sent its latest saved entry that called for a ring.
    pub(super) entry_sent: Option<Duration>,
    /// How often it has found the bell changed.
    pub changes: u64,
    /// The epoch whose ancestors' bells it has seen to.
    heralded: Option<EpochId>,
}

/// What the home stores have at a bell.
pub(crate) struct Heard {
    pub bells: Bells,
    pub rings: Vec<Ring>,
    /// Whether any says that a later epoch exists.
    pub superseded: bool,
}

/// Whether readers must hear of a manifest promptly. The rest are found by whoever needs them.
pub(crate) fn is_loud(manifest: &Manifest) -> bool {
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
    pub(crate) fn rings(&self) -> Rings {
        *self.rings.lock()
    }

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
        self.announce(lease).await?;
        let put = self.leases.while_current(lease, put);
        let result = self.announced_to_group(lease, manifest.author, put).await?;
        if !self.is_covered(lease, Duration::ZERO) && self.leases.landed_in_time(lease).await? {
            self.reach.rare("a put outlasted its ring");
            self.ring(&self.leases.hold_epoch().await?).await?;
        }
        Ok(result)
    }

    /// Has readers watch for a put that is about to be sent.
    #[boxed]
    pub(super) async fn announce(&self, lease: &EpochLease) -> Result<()> {
        self.herald(lease).await?;
        if !self.is_covered(lease, RING_MARGIN) {
            self.ring_or_overhear(lease).await?;
        }
        Ok(())
    }

    /// Whether a known ring covers a put that takes `margin` more.
    fn is_covered(&self, lease: &EpochLease, margin: Duration) -> bool {
        let rang = self.rings().latest;
        rang.is_some_and(|(epoch, sent)| {
            epoch == lease.epoch.id() && self.now() + margin < sent + RING_COVERS
        })
    }

    /// Rings, or makes do with another's ring. Some stores take only one put a second to a name.
    #[boxed]
    async fn ring_or_overhear(&self, lease: &EpochLease) -> Result<()> {
        let (space, held, (report, outcome)) = (self.clone(), lease.clone(), oneshot::channel());
        // It is seen through, so that it is cleared away if it lands late.
        let ring = async move { drop(report.send(space.ring(&held).await)) };
        self.reach.spawn(Urgency::of(Traffic::Control).over(ring));
        tokio::select! {
            biased;
            rung = outcome => rung.unwrap_or_else(|_| Err(self.reach.why_stopped())),
            Some(since) = self.overhear(&lease.epoch.stratum) => {
                let latest = &mut self.rings.lock().latest;
                *latest = Some((lease.epoch.id(), since)).max(*latest);
                Ok(())
            }
        }
    }

    /// Waits for the bell to change on a quorum, and returns a moment before any of them did.
    async fn overhear(&self, stratum: &Stratum) -> Option<Duration> {
        self.clock().sleep(OVERHEARING_PAUSE.max(2 * self.reach.patience())).await;
        let (since, mut first, mut changed) =
            (self.now().checked_sub(self.staleness())?, Bells::new(), BTreeSet::new());
        while !self.reach.are_homes_short() {
            let heard = self.read_bell(Placement::of(stratum).bell(), Need::Quorum).await.ok()?;
            if heard.superseded || self.now() + RING_MARGIN >= since + RING_COVERS {
                break;
            }
            for (store, value) in heard.bells {
                if *first.entry(store).or_insert(value) != value && value.is_some() {
                    changed.insert(store);
                }
            }
            if changed.len() >= write_quorum(Placement::of(stratum).bell().stores.len()) {
                return Some(since);
            }
            // The ring is overdue by now, and on a slow link the look has itself taken long.
            self.clock().sleep(OVERHEARING_PAUSE).await;
        }
        None
    }

    /// Rings the bell of the leased epoch.
    #[boxed]
    pub(crate) async fn ring(&self, lease: &EpochLease) -> Result<()> {
        let (stratum, sent) = (&lease.epoch.stratum, self.now());
        let place = Placement::of(stratum).bell().place;
        let put = self.put_leased(lease, place.name, self.new_ring(&place));
        self.leases.while_current(lease, put).await?;
        self.rings.lock().latest = Some((stratum.id, sent));
        let before = self.rings.lock().own.replace(sent);
        if before.is_none_or(|last| last + RING_COVERS / 2 < sent) {
            self.reach.wake_duties();
        }
        Ok(())
    }

    /// Rings the bell of an epoch that this device does not write in.
    #[boxed]
    pub(crate) async fn put_ring(&self, stratum: &Stratum) -> Result<()> {
        let ring = Ring::superseded(&mut self.rng());
        let Site { place, stores } = Placement::of(stratum).bell();
        self.reach.put_quorum(&Cover::READ_LEASE, stores, place.name, ring).await.map(drop)
    }

    /// A retry makes a new ring, so no value can land twice and hide the rings in between.
    pub(super) fn new_ring(&self, place: &Place) -> Bytes {
        let mut rng = self.rng();
        let ring = Ring { nonce: Hash::random(&mut rng), writer: self.me };
        place.seal(&ring, &mut rng)
    }

    /// Makes sure, once per epoch, that idle devices in the older ones have been told to look for
    /// grants. The issuer may have died between its commit and its ring.
    #[boxed]
    pub(crate) async fn herald(&self, lease: &EpochLease) -> Result<()> {
        let top = lease.epoch.id();
        if self.rings().heralded == Some(top) {
            return Ok(());
        }
        let older: Vec<Arc<Stratum>> = self.with(|state| {
            let open = state.standing.open.iter().filter(|epoch| **epoch != top);
            open.map(|epoch| state.epochs.strata[epoch].clone()).collect()
        });
        for stratum in older {
            let Heard { bells, superseded, .. } =
                self.read_bell(Placement::of(&stratum).bell(), Need::Quorum).await?;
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
                self.sweep_once_emptied(&stratum, stratum.key.bell().name)?;
                let has_served = || {
                    let heard = self.read_bell(Placement::of(&stratum).bell(), Need::Quorum);
                    heard.map(|it| it.is_ok_and(|it| it.superseded))
                };
                let (homes, ring) = (&stratum.homes, self.put_ring(&stratum));
                self.reach.unless_forestalled(homes, ring, has_served).await?;
            }
        }
        self.rings.lock().heralded = Some(top);
        Ok(())
    }

    #[boxed]
    pub(crate) async fn read_bell(
        &self,
        Site { place, stores }: Site<'_>,
        need: Need,
    ) -> Result<Heard> {
        self.reach.hold_lease().await?;
        let ask =
            |store| self.reach.get(store, place.name, SMALL_RECORD_BYTES_MAX, Traffic::Control);
        let survey = self.reach.survey(stores, need, ask).await;
        survey.error.map_or(Ok(()), Err)?;
        let present = survey.found.iter().map(|(store, bytes)| (*store, Some(Hash::of(bytes))));
        let bells = present.chain(survey.lacking.iter().map(|store| (*store, None))).collect();
        let superseded = survey.found.iter().any(|(_, bytes)| Ring::is_superseded(bytes));
        let rings = survey.found.into_iter().filter_map(|(_, bytes)| place.open(bytes).ok());
        Ok(Heard { bells, rings: rings.collect(), superseded })
    }
}
