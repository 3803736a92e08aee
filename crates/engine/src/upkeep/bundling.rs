//! Keeping the number of objects small, so that a move has few to copy and delete.
//!
//! Each small save leaves a blob and a log entry. Once there are many, an admin changes the keys, which
//! archives the logs and ends all puts beside those blobs. It then bundles them, and each running admin
//! sees that the old names are gone.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cranny_format::{
    Format, Hash,
    content_only::Size,
    document::Upload,
    epoch::EpochId,
    manifest::{Fact, Vector},
};

use crate::{
    Error, Result, Space,
    content::offload,
    leased::hung::LAST_AGE,
    moves::in_bundles,
    revocation::Subject,
    state::{
        State,
        uploads::{self, Totals, UploadRow},
    },
    tables::{self, Table},
    tasks::Next,
};

/// How often a running admin counts. That makes no request.
const COUNT_PAUSE: Duration = Duration::from_secs(5);
/// How long each admin leaves a step to the one before it, beyond 4S.
const TURN: Duration = Duration::from_secs(20);
/// A change of keys costs each device some requests, so with this many they come half as often.
const DEVICES_THAT_DOUBLE: u64 = 2000;
/// A change of keys leaves fewer log entries than this by itself: so many, and so many for each device.
const ROTATION_ENTRIES: (u64, u64) = (16, 2);
/// With a keeper, small blobs are also bundled once they have so many bytes, since only then are they vaulted.
const LOOSE_BYTES_MAX: u64 = 256 << 20;

const OVERTAKEN: Error = Error::Waiting("the keys changed while small files were being bundled");

/// What a running admin remembers from one count to the next.
#[derive(Default)]
struct Watch {
    /// The blobs that could not be bundled, when they were last told apart.
    others: Totals,
    /// The epoch in which nothing was left to bundle.
    bundled_in: Option<EpochId>,
    /// What the space looked like when some step was first found due, and when that was.
    due: Option<((EpochId, u64), Duration)>,
    /// When each round's members were first found unswept.
    unswept: BTreeMap<EpochId, Duration>,
}

impl State {
    /// Whether no change of keys and no move is under way, and this admin could save a bundle.
    fn may_bundle(&self) -> bool {
        self.format() >= Format::Three && self.is_acting_admin() && self.is_at_rest()
    }
}

impl Space {
    /// Archives, bundles and sweeps for as long as this is a running admin.
    #[boxed]
    pub(crate) async fn bundle_while_running(&self) -> Result<Next> {
        let mut watch = Watch::default();
        loop {
            self.end_idle_reservations().await?;
            let is_admin = self.with(|it| it.is_acting_admin() && it.format() >= Format::Three);
            if !is_admin || !self.takes_optional_work() {
                return Ok(Next::Idle);
            }
            self.clock().sleep(COUNT_PAUSE).await;
            if self.is_caught_up() && self.with(State::may_bundle) && self.have_all_answered() {
                // What fails stays due, and a revocation does without it.
                let bundled = self.bundle_in_turn(&mut watch).await;
                let swept = self.sweep_in_turn(&mut watch).await;
                bundled.and(swept).or_else(Error::unless_transient)?;
            }
        }
    }

    /// Does the same once, for an admin that is not running and has just archived the logs.
    #[boxed]
    pub(super) async fn bundle_once(&self) -> Result<()> {
        if !self.with(State::may_bundle) || self.is_resident() {
            return Ok(());
        }
        let top = self.top().id();
        self.bundle(top, self.small_uploads().await?.0).await?;
        self.sweep_rounds(|_| true).await
    }

    /// A deletion needs every store.
    fn have_all_answered(&self) -> bool {
        self.reach
            .existing(&self.top().stratum.stores_for(Size::Small))
            .iter()
            .all(|it| !self.reach.is_shunned(*it))
    }

    /// The most log entries, or small blobs, that a revocation should meet.
    fn loose_limit(&self) -> u64 {
        let (base, devices) = (self.reach.env.loose_max, self.with(|it| it.active().count()));
        if self.with(State::has_open_vault) {
            return base;
        }
        base + base * devices as u64 / DEVICES_THAT_DOUBLE
    }

    async fn bundle_in_turn(&self, watch: &mut Watch) -> Result<()> {
        let (top, limit) = (self.top().id(), self.loose_limit());
        let (totals, entries, is_kept) = self.with(|state| {
            let entries = state.chains.cursors.values().flat_map(Vector::values).sum::<u64>();
            (state.totals, entries, state.has_open_vault())
        });
        // Below that, each change of keys would call for the next.
        let devices = self.with(|state| state.active().count()) as u64;
        let has_long_logs = entries > limit.max(ROTATION_ENTRIES.0 + ROTATION_ENTRIES.1 * devices);
        let has_many = |others: Totals| {
            let loose = totals.without(others);
            has_long_logs || loose.blobs > limit || is_kept && loose.bytes > LOOSE_BYTES_MAX
        };
        if watch.bundled_in == Some(top) && !has_many(watch.others) {
            return Ok(());
        }
        let (closed, open) = self.small_uploads().await?;
        watch.others = totals.without(open);
        if closed.is_empty() {
            watch.bundled_in = Some(top);
        }
        if watch.bundled_in == Some(top) && !has_many(watch.others) {
            return Ok(());
        }
        let progress = (top, closed.len() as u64);
        watch.due.take_if(|(before, _)| *before != progress);
        let (_, since) = *watch.due.get_or_insert((progress, self.now()));
        if self.now() < since + (TURN + 4 * self.staleness()) * self.with(State::admin_rank) {
            return Ok(());
        }
        if watch.bundled_in != Some(top) {
            match self.bundle(top, closed).await {
                // Each try fills the stores for a moment, so the next waits for new keys.
                Err(error) if error.is_full() => {}
                bundled => bundled?,
            }
            (watch.bundled_in, watch.others) = (Some(top), Totals::default());
        } else if self.with(|state| state.active_job().is_none()) {
            self.edit_local(|local| local.rotate_from = Some(top))?;
        }
        Ok(())
    }

    /// The small uploads that lie only in closed epochs, if they are worth a bundle, and the sum of
    /// the others.
    async fn small_uploads(&self) -> Result<(Vec<Arc<UploadRow>>, Totals)> {
        let (space, least) = (self.clone(), self.reach.env.members_min());
        let survey = move || {
            let (archive, mut closed, mut open) =
                (space.with(State::archive_uploads), Vec::new(), Totals::default());
            for row in uploads::stored(&space.db) {
                let row = row?;
                let is_small = row.size_as_member().is_some() && row.is_kept(0);
                let is_shelved = |it: &State| it.vault_of(&row, row.id.blob(0)).is_some();
                if !is_small
                    || row.vaulted().is_some()
                    || space.with(is_shelved)
                    || archive.contains(&row.id)
                {
                    continue;
                }
                match space
                    .with(|it| it.standing.open.iter().any(|at| it.may_have_tried(&row, *at)))
                {
                    true => open = open.with(row.totals()),
                    false => closed.push(Arc::new(row)),
                }
            }
            if (closed.len() as u64) < least {
                closed.clear();
            }
            Ok((closed, open))
        };
        offload(&self.runtime(), survey).await
    }

    /// Sorts uploads so that those which are fetched together share a blob: by path, and history last.
    async fn by_path(&self, mut rows: Vec<Arc<UploadRow>>) -> Result<Vec<Arc<UploadRow>>> {
        let versions = self.version_rows(Table::Version.key(()));
        let sort = move || {
            let mut places = BTreeMap::from_iter(rows.iter().map(|row| (row.id, None)));
            for version in versions.take_while(|_| !rows.is_empty()) {
                let (_, version) = version?;
                for chunk in version.content().iter().flat_map(|content| &content.chunks) {
                    if let Some(place) = places.get_mut(&chunk.upload)
                        && (place.is_none() || version.is_live())
                    {
                        *place = Some((!version.is_live(), version.path().cloned()));
                    }
                }
            }
            rows.sort_by_key(|row| &places[&row.id]);
            Ok(rows)
        };
        offload(&self.runtime(), sort).await
    }

    /// Bundles uploads that were chosen in the epoch `top`, and deletes their own names.
    async fn bundle(&self, top: EpochId, rows: Vec<Arc<UploadRow>>) -> Result<()> {
        // No other device may know of what this one has yet to carry.
        if !self.missed_manifests()?.is_empty() {
            return Err(Error::Waiting("some changes are being published again"));
        }
        let check = |state: &State| {
            (state.may_bundle() && state.standing.top.id() == top).then_some(()).ok_or(OVERTAKEN)
        };
        let mut saved = Vec::new();
        for rows in in_bundles(self.by_path(rows).await?).into_iter().chain([Vec::new()]) {
            let earlier = std::mem::replace(&mut saved, rows.clone());
            let (deleted, made) = tokio::join!(biased; self.delete_bundled(earlier), self.bundle_stored(rows, &check));
            deleted.and(made)?;
        }
        self.release_deposits().await
    }

    async fn delete_bundled(&self, rows: Vec<Arc<UploadRow>>) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        self.reach.rare("small blobs were bundled");
        self.clock().sleep(self.staleness()).await;
        let members = rows.iter().map(|row| self.upload_row(row.id));
        self.delete_members(members.collect::<Result<_>>()?).await
    }

    async fn sweep_in_turn(&self, watch: &mut Watch) -> Result<()> {
        // The first admin may still be deleting them.
        let turn = 2 * (TURN + 4 * self.staleness()) * self.with(State::admin_rank);
        let now = self.now();
        tokio::select! {
            biased;
            () = self.until_a_move_is_owed() => Ok(()),
            swept = self.sweep_rounds(|it| now >= *watch.unswept.entry(it).or_insert(now) + turn) => swept,
        }
    }

    /// Frees the room of members that a bundler has left, or that a repair has put back. It asks for each
    /// round's once it `is_ripe`, and again when no connection can still deliver a put. No `done` rests on this.
    async fn sweep_rounds(&self, mut is_ripe: impl FnMut(EpochId) -> bool) -> Result<()> {
        let shown = self.now() + self.staleness();
        for batch in self.batches(&self.with(|state| state.live_epochs().collect())).await? {
            let Subject::Members(round) = batch.subject else { continue };
            let key = Table::SweptRound.key(round);
            let swept = tables::get::<(Hash, Option<u64>)>(&*self.db, &key)?;
            let first_at = match swept.filter(|(digest, _)| *digest == batch.digest) {
                None if is_ripe(round) => Some(self.wall()),
                Some((_, Some(at))) if self.wall().abs_diff(at) >= LAST_AGE.as_secs() => None,
                _ => continue,
            };
            // Deletions that were just made must show.
            self.clock().sleep_until(shown).await;
            self.sweep_batch(&batch, &batch.stores).await?;
            self.update(|_, update| {
                update.tx.put(key, &(batch.digest, first_at));
                Ok(())
            })?;
        }
        Ok(())
    }

    async fn until_a_move_is_owed(&self) {
        while !self.with(State::owes_move) {
            self.clock().sleep(COUNT_PAUSE).await;
        }
    }

    /// Ends the reservation for this device's next save once it has outlived an epoch that was archived.
    /// A move would have to look for it in each.
    async fn end_idle_reservations(&self) -> Result<()> {
        if !self.is_caught_up() || !self.with(State::is_at_rest) {
            return Ok(());
        }
        let is_idle = |id| {
            let born = self.upload_row(id).ok().and_then(|row| row.reserved);
            born.is_some_and(|(_, _, born)| {
                born.depth + 1 < self.top().id().depth
                    && self.with(State::archived_epochs).range(born..).count() > 1
            })
        };
        let Some((id, _claim)) = self.take_spare_if(is_idle) else { return Ok(()) };
        let empty = Upload { id, epochs: Vec::new(), size: 0, blobs: Vec::new() };
        match self.publish(vec![Fact::Upload(empty)]).await {
            // This device may only read by now.
            Err(Error::Forbidden(_)) => Ok(()),
            published => published,
        }
    }
}
