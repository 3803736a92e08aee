//! Noticing a store that has lost its disk, or gone back to a backup, and filling it again.
//!
//! A store that lacks the newest marker has lost something. One that has it may have too, since a backup
//! or a change of keys brings the marker. So each look also asks for a few blobs and records, drawn anew.

use std::time::Duration;

use cranny_format::{Name, StoreId, document::BlobId};
use futures::{StreamExt, TryStreamExt, future, stream};
use rand::{
    rngs::StdRng,
    seq::{IteratorRandom, SliceRandom},
};

use super::{check::Scope, replenish::Shortfall};
use crate::{
    Error, Result, Space, Traffic,
    state::{State, uploads},
    tasks::try_concurrently,
};

/// How many blobs one look asks a store for.
const SAMPLE: usize = 16;
/// It stops at this size, since some stores send a whole blob to a client that has gone.
const SAMPLE_BYTES: u64 = 3 << 20;
/// How many log entries it asks a home store for, and how many grants.
const RECORDS: usize = 8;
const BLOBS_AT_ONCE: usize = 16;
/// Keeps the running admins from all refilling at once.
const STAGGER: Duration = Duration::from_secs(10);

impl Space {
    /// Notes that a store is to be refilled, if it is seen to lack something.
    pub(super) async fn look_for_losses(&self, store: StoreId) -> Result<()> {
        if !self.may_refill(store) {
            return Ok(());
        }
        let marker = self.top().stratum.key.marker().name;
        let rng = &mut self.rng();
        let (mut blobs, mut records) = (self.draw_blobs(rng)?, self.draw_records(store, rng)?);
        for is_last_look in [false, true] {
            blobs = self.short_on(store, blobs.into_iter().map(Ok), Traffic::Control).await?;
            records = self.only_elsewhere(store, records).await?;
            let has_all =
                blobs.is_empty() && records.is_empty() && self.has_own_share(store).await?;
            if has_all && self.reach.holds(store, marker, Traffic::Move).await? {
                return Ok(());
            }
            if !is_last_look {
                // The answer may be stale, a copy on its way, or the blob freed.
                let stagger = if self.is_resident() { STAGGER } else { Duration::ZERO };
                self.clock().sleep(self.staleness() + self.clock().jitter(stagger)).await;
                self.refresh().await?;
            }
        }
        self.reach.rare("a wiped store was refilled");
        self.note_shortfalls([Shortfall::Store(store)])
    }

    /// Puts back a store's records, and notes each blob that it lacks. Returns whether that is all done.
    pub(super) async fn refill(&self, store: StoreId) -> Result<bool> {
        if !self.may_refill(store) {
            return Ok(true);
        }
        if !self.answers(store).await {
            return Ok(false);
        }
        // Nothing is put back into an older epoch until it is closed.
        self.close_older_epochs().await?;
        let top = self.top();
        let is_home = top.stratum.homes.contains(&store);
        if is_home {
            self.complete_grants(true).await?;
            self.mend_stop_signs(store).await?;
        }
        let check =
            self.check_on(Scope { store: Some(store), content: false, repair: true }).await?;
        let lease = self.hold_epoch().await?;
        // What no store has is beyond a refill. `check` reports it.
        let is_whole = check.repaired >= check.bad_copies || check.records_lost > 0;
        let is_at_rest = self.with(|state| state.standing.is_settled() && !state.owes_move());
        if !is_whole || check.unchecked > 0 || lease.epoch.id() != top.id() || !is_at_rest {
            return Ok(false);
        }
        if check.records_lost > 0 {
            self.mend_archive().await?;
        }
        if is_home {
            self.mend_shares(store).await?;
        }
        let short = self.short_on(store, self.expected_blobs(), Traffic::Move).await?;
        self.note_shortfalls(short.into_iter().map(Shortfall::Blob))?;
        self.put_marker(&top.stratum, store).await?;
        self.sweep_if_late(&lease, top.stratum.key.marker().name, vec![store]).await?;
        if is_home {
            self.doubt_former_issuers()?;
        }
        Ok(true)
    }

    fn may_refill(&self, store: StoreId) -> bool {
        self.top().stratum.stores.contains(&store)
            && self.with(|state| state.is_acting_admin() && !state.is_abandoned())
    }

    /// Some of the grants and of the newest epoch's log entries that `store` should hold.
    fn draw_records(&self, store: StoreId, rng: &mut StdRng) -> Result<Vec<Name>> {
        let top = self.top();
        if !top.stratum.homes.contains(&store) {
            return Ok(Vec::new());
        }
        let logs = self.with(State::saved_log_lengths).remove(&top.id()).unwrap_or_default();
        let entries =
            logs.into_iter().flat_map(|(device, end)| (0..end).map(move |at| (device, at)));
        let entries = entries.sample(rng, RECORDS).into_iter();
        let mut names =
            Vec::from_iter(entries.map(|(device, at)| top.stratum.key.log(device, at).name));
        let grants = self.grant_sites()?.into_iter().filter(|site| site.belongs_on(store));
        names.extend(grants.sample(rng, RECORDS).iter().map(|site| self.grant_name(site)));
        Ok(names)
    }

    /// Those of these records that `store` lacks, and that another home store has.
    async fn only_elsewhere(&self, store: StoreId, records: Vec<Name>) -> Result<Vec<Name>> {
        let homes = &self.reach.existing(&self.top().stratum.homes);
        let looks = records.into_iter().map(|name| async move {
            let holds = |home| self.reach.holds(home, name, Traffic::Move);
            if !holds(store).await? {
                for other in homes.iter().filter(|home| **home != store) {
                    if holds(*other).await.or_else(Error::unless_transient)? {
                        return Ok(Some(name));
                    }
                }
            }
            Ok(None)
        });
        Ok(try_concurrently(RECORDS, looks).await?.into_iter().flatten().collect())
    }

    /// Whether `store` has this device's share or its parity, if it should. No change of keys renews that.
    async fn has_own_share(&self, store: StoreId) -> Result<bool> {
        let Some(ticket) = self.reach.anchor().map(|it| it.ticket) else { return Ok(true) };
        // Only a pickup of three shares can be given a parity.
        match ticket.homes.iter().position(|home| *home == store) {
            Some(index) if ticket.homes.len() > 2 => {
                self.reach.holds(store, ticket.share_name(index), Traffic::Move).await
            }
            _ => Ok(true),
        }
    }

    fn draw_blobs(&self, rng: &mut StdRng) -> Result<Vec<BlobId>> {
        let mut drawn = self.expected_blobs().sample(rng, SAMPLE);
        drawn.shuffle(rng);
        let (mut blobs, mut bytes) = (Vec::new(), 0);
        while let Some(blob) = drawn.pop().transpose()?.filter(|_| bytes < SAMPLE_BYTES) {
            bytes += self.upload_row(blob.upload)?.blob_size(blob.index).unwrap_or(0);
            blobs.push(blob);
        }
        Ok(blobs)
    }

    /// The blobs that the stores should hold.
    fn expected_blobs(&self) -> impl Iterator<Item = Result<BlobId>> + use<> {
        uploads::stored(&self.db).flat_map(|row| match row {
            Ok(row) if row.complete.is_none() => Vec::new(),
            Ok(row) => row.blobs().filter(|blob| row.is_wanted(blob.index)).map(Ok).collect(),
            Err(error) => vec![Err(error)],
        })
    }

    /// Those of these blobs that lack a copy which `store` could hold, unless that is known already.
    async fn short_on(
        &self,
        store: StoreId,
        blobs: impl Iterator<Item = Result<BlobId>> + Send,
        traffic: Traffic,
    ) -> Result<Vec<BlobId>> {
        let look = |blob: Result<BlobId>| async move {
            let blob = blob?;
            // A move makes every copy anew.
            let is_in_hand = self.with(State::owes_move)
                || self.has_shortfall(Shortfall::Blob(blob))?
                || self.is_damaged(blob.upload)?;
            Ok((!is_in_hand && self.lacks_copy_on(store, blob, traffic).await?).then_some(blob))
        };
        let looks = stream::iter(blobs).map(look).buffered(BLOBS_AT_ONCE);
        looks.try_filter_map(|short| future::ready(Ok(short))).boxed().try_collect().await
    }
}
