//! Checking copies, and refilling stores that lost them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cranny_format::{
    DeviceId, DocPath, Name, Signed, StoreId,
    chain::Commit,
    document::{BlobId, Chunk},
    epoch::{Epoch, EpochId, Stratum},
    former,
    limits::RECORD_BYTES_MAX,
    manifest::LogEntry,
};
use cranny_protocol::proven::Proven;
use futures::{StreamExt, stream};

use super::Next;
use crate::{
    Check, Error, Result, Space, Traffic, VersionRef,
    revocation::Search,
    state::{State, chains::Verified, uploads},
    tables::{self, Table},
    tasks::{concurrently, try_concurrently},
};

/// How often an admin looks at every store's markers, and how soon at one that has been out.
const WATCH_PAUSE: Duration = Duration::from_secs(3600);
const RETURN_PAUSE: Duration = Duration::from_secs(10);
/// How long a repair gives a closing, beyond the waits in it.
const CLOSING_PATIENCE: Duration = Duration::from_secs(30);
const BLOBS_AT_ONCE: usize = 8;
const REQUESTS_AT_ONCE: usize = 64;

type KeptBlob = (Arc<uploads::UploadRow>, BlobId);

impl Space {
    /// Verifies every copy of every object, and with `repair` puts back those that are bad or gone.
    pub async fn check(&self, repair: bool) -> Result<Check> {
        self.refresh().await?;
        if repair {
            if !self.is_resident()
                && self.with(|it| it.is_acting_admin() && !it.standing.is_settled())
            {
                // Nothing is put back into an older epoch until it is closed. A store that is out
                // prevents that, and shows in the check.
                let patience = CLOSING_PATIENCE + 3 * self.with(State::drain_time);
                let close = async {
                    self.close_older_epochs().await?;
                    self.work_while(|| self.owes_work()).await
                };
                self.clock().timeout(patience, close).await;
            }
            let stores =
                self.with(|state| state.standing.stores.keys().copied().collect::<Vec<_>>());
            self.sweep_reachable(&stores, Search::Thorough).await?;
            if self.with(|state| state.is_acting_admin() && state.standing.is_settled()) {
                self.mend_archive().await?;
            }
        }
        let mut check = loop {
            let epoch = self.top().id();
            let check = self.check_on(None, repair).await?;
            // An epoch that has been followed meanwhile loses its objects on purpose.
            if check.bad_copies == check.repaired || self.recheck_epoch().await?.epoch.id() == epoch
            {
                break check;
            }
            self.refresh().await?;
        };
        let (vaulted, lost) = self.check_vaults(repair).await?;
        check.add(vaulted);
        check.damaged.extend(self.note_damage(&lost)?);
        if repair
            && check.unchecked == 0
            && self.with(|it| it.is_acting_admin() && it.standing.is_settled())
        {
            let homes = self.reach.existing(&self.top().stratum.homes);
            let mends = homes.iter().map(async |home| {
                self.mend_stop_signs(*home).await?;
                self.mend_shares(*home).await
            });
            check.repaired +=
                try_concurrently(homes.len().max(1), mends).await?.iter().sum::<u64>();
        }
        Ok(check)
    }

    /// Looks at the markers, hourly and whenever a store comes back.
    pub(crate) async fn watch_stores(&self) -> Result<Next> {
        let mut due = self.now();
        loop {
            self.clock().sleep(RETURN_PAUSE + self.staleness()).await;
            let mut stores = std::mem::take(&mut *self.reach.returned.lock());
            if !self.is_resident() || !self.is_caught_up() {
                continue;
            }
            let is_admin = self.with(State::is_acting_admin);
            if is_admin && self.now() >= due {
                stores.extend(
                    self.with(|state| state.standing.stores.keys().copied().collect::<Vec<_>>()),
                );
                due = self.now() + WATCH_PAUSE;
            }
            // Whoever reported a revocation answers for it, admin or not.
            if !is_admin && self.with(|state| state.local.intents.is_empty()) {
                stores.clear();
            }
            stores.extend(self.with(State::half_swept_stores));
            let looks =
                self.reach.existing(&Vec::from_iter(stores)).into_iter().map(|store| async move {
                    let looked = async {
                        self.inspect_vaults_on(store).await?;
                        self.sweep_if_restored(store, Search::Markers).await?;
                        if is_admin { self.refill_if_wiped(store).await } else { Ok(()) }
                    };
                    looked.await.err().map(|_| store)
                });
            let failed = concurrently(4, looks).await;
            let in_use = self.top().stratum.stores.clone();
            self.reach
                .returned
                .lock()
                .extend(failed.into_iter().flatten().filter(|store| in_use.contains(store)));
        }
    }

    pub(crate) async fn put_marker(&self, stratum: &Stratum, store: StoreId) -> Result<()> {
        // After a pause the epoch may be empty, and its marker would look like a restored store's.
        let lease = self.hold_epoch().await?;
        if lease.epoch.id() != stratum.id || self.with(State::is_abandoned) {
            return Ok(());
        }
        let place = stratum.key.marker();
        let marker = place.seal(&(), &mut self.rng());
        self.reach.put(&self.cover(&lease), store, place.name, marker, Traffic::Move).await
    }

    /// Refills a store that lacks the newest epoch's marker.
    async fn refill_if_wiped(&self, store: StoreId) -> Result<()> {
        let top = self.top();
        let name = top.stratum.key.marker().name;
        if !top.stratum.stores.contains(&store)
            || self.with(State::is_abandoned)
            || self.reach.holds(store, name, Traffic::Move).await?
        {
            return Ok(());
        }
        // The marker may be stale, and the admins should not all refill at once.
        self.clock().sleep(self.staleness() + self.clock().jitter(RETURN_PAUSE)).await;
        if self.reach.holds(store, name, Traffic::Move).await? {
            return Ok(());
        }
        self.reach.rare("a wiped store was refilled");
        if top.stratum.homes.contains(&store) {
            self.complete_grants(true).await?;
            self.mend_stop_signs(store).await?;
        }
        let check = self.check_on(Some(store), true).await?;
        let lease = self.hold_epoch().await?;
        if check.unchecked > 0 || lease.epoch.id() != top.id() || self.with(State::owes_move) {
            return Err(Error::Waiting("the store is not whole yet"));
        }
        if top.stratum.homes.contains(&store) && self.with(|state| state.standing.is_settled()) {
            self.mend_shares(store).await?;
        }
        self.put_marker(&top.stratum, store).await?;
        self.sweep_if_late(&lease, name, vec![store]).await
    }

    /// Checks the objects that belong on one store, or on any.
    async fn check_on(&self, store: Option<StoreId>, repair: bool) -> Result<Check> {
        let mut check = Check::default();
        let top = self.top();
        let logs = self.with(State::saved_log_lengths).remove(&top.id()).unwrap_or_default();
        let blobs = self.kept_blobs(|_| true)?;
        // Some of these may have been put a moment ago, and would look lost.
        self.clock().sleep(self.staleness()).await;
        if store.is_none_or(|store| top.stratum.homes.contains(&store)) {
            let entries = logs
                .into_iter()
                .flat_map(|(device, length)| (0..length).map(move |at| Some((device, at))));
            let entries: Vec<_> = entries.chain([None]).collect();
            let checks =
                stream::iter(entries).map(|entry| self.check_control(top.clone(), entry, repair));
            let mut checks = checks.buffer_unordered(REQUESTS_AT_ONCE).boxed();
            while let Some(one) = checks.next().await {
                check.add(one?);
            }
        }
        let mut lost = self.check_blobs(blobs, store, repair, &mut check).await?;
        if !lost.is_empty() {
            // Other devices may have freed or moved them meanwhile, which only their logs tell.
            self.refresh().await?;
            let doubted = self.kept_blobs(|blob| lost.contains(blob))?;
            lost = self.check_blobs(doubted, store, repair, &mut check).await?;
            check.objects += lost.len() as u64;
            check.bad_copies += lost.len() as u64;
        }
        if repair {
            check.repaired += self.restore_blobs(&mut lost).await?;
        }
        let mut damaged = self.note_damage(&lost)?;
        if store.is_none() {
            damaged.extend(self.wrongly_freed()?);
        }
        Ok(Check { damaged, ..check })
    }

    /// The live versions with a blob that an admin has freed, as only a stolen one would.
    fn wrongly_freed(&self) -> Result<Vec<(DocPath, VersionRef)>> {
        let mut freed = BTreeSet::new();
        for row in tables::values::<uploads::UploadRow>(&self.db, Table::Upload.key(())) {
            let row = row?;
            freed.extend(row.blobs().filter(|blob| row.freed.contains_key(&blob.index)));
        }
        let mut damaged = Vec::new();
        for row in self.version_rows(Table::Version.key(())).take_while(|_| !freed.is_empty()) {
            let (version, row) = row?;
            let content = row.content().filter(|_| row.is_live());
            let blobs = content.into_iter().flat_map(|it| &it.chunks).flat_map(Chunk::blobs);
            let gone = Vec::from_iter(blobs.filter(|blob| freed.contains(blob)));
            self.claims.note_damaged(gone.iter().map(|blob| blob.upload));
            damaged.extend(
                row.path().filter(|_| !gone.is_empty()).map(|path| (path.clone(), version)),
            );
        }
        Ok(damaged)
    }

    fn kept_blobs(&self, is_asked_for: impl Fn(&BlobId) -> bool) -> Result<Vec<KeptBlob>> {
        let mut blobs = Vec::new();
        for row in uploads::stored(&self.db) {
            let row = Arc::new(row?);
            let kept =
                row.blobs().filter(|blob| row.complete.is_some() && row.is_wanted(blob.index));
            blobs.extend(kept.filter(&is_asked_for).map(|blob| (row.clone(), blob)));
        }
        Ok(blobs)
    }

    /// Returns the blobs that are nowhere to be found, and adds the others to `check`.
    async fn check_blobs(
        &self,
        blobs: Vec<KeptBlob>,
        store: Option<StoreId>,
        repair: bool,
        check: &mut Check,
    ) -> Result<BTreeSet<BlobId>> {
        let checks =
            stream::iter(blobs).map(|(row, blob)| self.check_blob(row, blob, store, repair));
        let (mut checks, mut lost) =
            (checks.buffer_unordered(BLOBS_AT_ONCE).boxed(), BTreeSet::new());
        while let Some(one) = checks.next().await {
            match one? {
                (_, Some(missing)) => drop(lost.insert(missing)),
                (one, None) => check.add(one),
            }
        }
        Ok(lost)
    }

    /// Keeps the uploads of lost blobs from being reused, and returns the versions that need those.
    pub(super) fn note_damage(
        &self,
        lost: &BTreeSet<BlobId>,
    ) -> Result<Vec<(DocPath, VersionRef)>> {
        self.claims.note_damaged(lost.iter().map(|blob| blob.upload));
        let mut damaged = Vec::new();
        for row in self.version_rows(Table::Version.key(())).take_while(|_| !lost.is_empty()) {
            let (version, row) = row?;
            let chunks = row.content().into_iter().flat_map(|content| &content.chunks);
            if chunks.flat_map(Chunk::blobs).any(|blob| lost.contains(&blob))
                && !self.let_lapse(version)?
            {
                damaged.extend(row.path().map(|path| (path.clone(), version)));
            }
        }
        Ok(damaged)
    }

    /// Checks a log entry, or the commit, on every home store.
    pub(super) async fn check_control(
        &self,
        epoch: Arc<Epoch>,
        entry: Option<(DeviceId, u64)>,
        repair: bool,
    ) -> Result<Check> {
        let key = &epoch.stratum.key;
        let place = entry.map_or(key.commit(), |(device, position)| key.log(device, position));
        let signer =
            self.with(|state| state.identity(entry.map_or(epoch.issuer, |(device, _)| device)));
        let signer = signer.unwrap_or(epoch.settings.kit.0);
        let known = self.with(|state| state.authority.own.chain.clone());
        let is_sound = |it: Commit| {
            it.epoch == *epoch
                && Proven::new(self.space, known.complete(it.history), Some(&known)).is_ok()
        };
        let is_good = |bytes: &bytes::Bytes| match entry {
            Some(_) => place
                .open::<LogEntry>(bytes.clone())
                .is_ok_and(|e| Verified::new(e, self.space, &signer).is_some()),
            None => match place.open(bytes.clone()) {
                Ok(commit) => is_sound(commit),
                Err(_) => place
                    .open::<Signed<former::Epoch>>(bytes.clone())
                    .is_ok_and(|it| it.verify(self.space, &signer).is_ok()),
            },
        };
        let (mut check, good) = self.check_copies(&epoch, place.name, is_good, repair).await?;
        let commit = good.filter(|_| entry.is_none()).and_then(|it| place.open::<Commit>(it).ok());
        if commit.is_some_and(|it| known.complete(it.history.clone()) != it.history) {
            let place = key.full_commit();
            let is_good = |bytes: &bytes::Bytes| place.open(bytes.clone()).is_ok_and(is_sound);
            check.add(self.check_copies(&epoch, place.name, is_good, repair).await?.0);
        }
        Ok(check)
    }

    /// Checks an object on every home store, and returns a good copy too.
    async fn check_copies(
        &self,
        epoch: &Epoch,
        name: Name,
        is_good: impl Fn(&bytes::Bytes) -> bool,
        repair: bool,
    ) -> Result<(Check, Option<bytes::Bytes>)> {
        let (mut check, mut good, mut bad) =
            (Check { objects: 1, ..Check::default() }, None, Vec::new());
        for store in self.reach.existing(&epoch.stratum.homes) {
            match self.reach.get(store, name, RECORD_BYTES_MAX, Traffic::Move).await {
                Ok(copy) => match copy.filter(&is_good) {
                    Some(copy) => good = Some(copy),
                    None => bad.push(store),
                },
                Err(_) => check.unchecked += 1,
            }
        }
        check.bad_copies = bad.len() as u64;
        if let Some(good) = good.clone().filter(|_| repair) {
            check.repaired = self.put_back(epoch.id(), name, good, bad).await?;
        }
        Ok((check, good))
    }

    /// Puts copies back, unless their epoch is due to be cleared: a repair must never bring back
    /// what a move has deleted.
    pub(crate) async fn put_back(
        &self,
        epoch: EpochId,
        name: Name,
        bytes: bytes::Bytes,
        stores: Vec<StoreId>,
    ) -> Result<u64> {
        let mut repaired = 0;
        for store in stores {
            let lease = self.hold_epoch().await?;
            let at_rest = |state: &State| {
                state.standing.is_settled()
                    && !state.owes_move()
                    && !state.standing.emptied.contains(&epoch)
            };
            if lease.epoch.id() != epoch && !self.with(at_rest) {
                break;
            }
            self.reach.hold_lease().await?;
            let cover = self.cover(&lease);
            let put = self.reach.put(&cover, store, name, bytes.clone(), Traffic::Move).await;
            repaired += u64::from(put.is_ok());
            self.sweep_if_late(&lease, name, vec![store]).await?;
        }
        Ok(repaired)
    }
}

impl Check {
    pub(crate) fn add(&mut self, other: Self) {
        self.objects += other.objects;
        self.bad_copies += other.bad_copies;
        self.repaired += other.repaired;
        self.unchecked += other.unchecked;
        self.in_vault += other.in_vault;
    }
}
