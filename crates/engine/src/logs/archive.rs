//! Reading and writing the pages that stand in for closed logs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_format::{
    DeviceId, DocId, Hash,
    checkpoint::{Closing, Head, Layer, Page, Record},
    decode,
    document::UploadId,
    encode,
    epoch::EpochId,
    manifest::{Fact, Vector},
};
use cranny_revocation::drain::Drained;
use futures::StreamExt;

use super::Draft;
use crate::{
    Error, Obstacle, Result, Safeguard, Source, Space,
    blobs::Transfer,
    content::{self, Item},
    reach::Need,
    state::{
        State, Update,
        chains::{ManifestRow, Withheld, is_report},
        facts::raise,
        forks::Comparison,
        ownerless::is_false_claim,
        snapshot,
        uploads::UploadRow,
    },
    tables::{self, Table},
};

/// A page is applied in one transaction, and is the least that a reader can skip.
const PAGE_BYTES: usize = 1 << 20;
/// Each transaction goes through all the epochs, so this many small pages share one.
const PAGES_AT_ONCE: usize = 32;
/// Not those of the latest layers. A job there may be under way, and is judged by what came before it.
const LATEST_LAYERS: usize = 8;
/// The most logs of emptied epochs whose lengths a closing repeats. Every device reads them.
const EMPTIED_LOGS_MAX: usize = 2000;
/// How often, beyond S, a reader that is kept at a closing looks for one that replaces it.
const REWRITE_PAUSE: Duration = Duration::from_secs(3);

impl Space {
    /// Reads the pages that this device lacks of every closing that it has found.
    #[boxed]
    pub(crate) async fn read_closings(&self) -> Result<()> {
        if self.with(|state| state.archive.unread.is_empty()) {
            return Ok(());
        }
        let _alone = self.reader.archiving.lock().await;
        // One whose pages are gone waits while the others are read, since one may stand in for it.
        let mut unreadable = BTreeSet::new();
        while let Some((hash, closing)) = self.with(|state| state.archive.next_unread(&unreadable))
        {
            let surpassed = self.with(|state| state.standing.closed.contains(&closing.below));
            // Equal sequences may hide the other side of a fork, so its pages are read while they last.
            let is_moot = surpassed
                && self.with(|state| state.has_archived(&closing))
                && self.has_freed_pages(std::slice::from_ref(&closing))?;
            let read = match is_moot {
                true => Err(Error::Missing),
                false => tokio::select! {
                    biased;
                    read = self.read_pages(hash, &closing) => read,
                    () = self.until_rewritten(hash, &closing) => Err(Error::Missing),
                },
            };
            // Pages that make no sense are as good as gone, and must not stop a reader for ever.
            let read =
                read.map_err(|it| if let Error::Format(_) = it { Error::Missing } else { it });
            let mut is_lost = false;
            if matches!(read, Err(Error::Missing)) {
                self.take_in_admin_logs().await?;
                if !surpassed && self.with(|state| state.archive.unread.contains_key(&hash)) {
                    is_lost = Box::pin(self.is_lost_to_all_admins(hash)).await?;
                }
            }
            if read.is_ok() {
                unreadable.clear();
            }
            self.update(|state, update| match read {
                Err(_) if !state.archive.unread.contains_key(&hash) => Ok(()),
                Ok(comparison) => state.finish_closing(update, hash, &closing, &comparison),
                // A later closing holds all that was saved, so this one's pages may be long gone.
                Err(Error::Missing)
                    if surpassed || state.archive.belows().any(|below| below == closing.below) =>
                {
                    state.give_up_closing(update, hash, &closing)
                }
                // An admin that was overtaken has archived all that this one did, on pages that are whole.
                Err(Error::Missing) if state.has_archived(&closing) => {
                    state.give_up_closing(update, hash, &closing)
                }
                // No admin could replace it. Waiting would leave the thief in for good.
                Err(Error::Missing) if is_lost || state.is_astray(closing.below) => {
                    update.rare.push("a destroyed archive was given up");
                    state.give_up_closing(update, hash, &closing)
                }
                Err(Error::Missing) => {
                    unreadable.insert(hash);
                    Ok(())
                }
                Err(error) => Err(error),
            })?;
        }
        // The kit is how a user gets rid of the admin that would be waited for. The device that it lets
        // in waits in its place, until its user revokes that admin.
        let waits = |state: &State| {
            !state.is_kit() && state.archive.unread.keys().any(|hash| unreadable.contains(hash))
        };
        if self.with(waits) {
            return Err(Obstacle::ArchiveUnreadable.error());
        }
        Ok(())
    }

    /// Waits until an unread closing is replaced by one that does without some of its pages. To prove
    /// a page lost takes S for each epoch, and no news is read meanwhile.
    #[boxed]
    async fn until_rewritten(&self, hash: Hash, closing: &Closing) {
        let rewrites = |later: &Closing| {
            later.replaces.contains(&hash)
                && !closing.layers.iter().all(|layer| later.layers.contains(layer))
        };
        loop {
            self.clock().sleep(self.staleness() + REWRITE_PAUSE).await;
            let mut logs = Vec::from_iter(self.with(State::admin_logs).into_iter().flatten());
            self.with(|state| logs.retain(|(_, admin)| !state.standing.revoked.contains(admin)));
            for log in logs {
                let take_in = async {
                    let (entries, _) =
                        self.read_log(log, None, Need::Quorum, &Default::default()).await?;
                    if !entries.iter().filter_map(|it| it.manifest.closing.as_deref()).any(rewrites)
                    {
                        return Ok(false);
                    }
                    self.leases.hold_epoch().await?;
                    self.update(|state, update| {
                        entries
                            .iter()
                            .try_for_each(|it| state.accept(update, it, false).map(drop))?;
                        Ok(!state.archive.unread.contains_key(&hash))
                    })
                };
                if take_in.await == Ok(true) {
                    return self.reach.rare("an archive was written anew while it was being read");
                }
            }
        }
    }

    /// Reads the pages that are new or in doubt. One that shows up a fork puts others in doubt.
    async fn read_pages(&self, hash: Hash, closing: &Closing) -> Result<Comparison> {
        let forks = || self.with(|state| state.chains.forks());
        let mut first = None;
        loop {
            let forks_before = forks();
            let mut comparison = self.with(|state| state.compare(&self.db, closing))?;
            let wanted = closing.layers.iter().map(|layer| {
                let needed =
                    |page: &&Page| self.with(|state| state.needs_page(&comparison, layer, page));
                (layer, layer.pages.iter().filter(needed).collect())
            });
            let mut layers = self.fetch_layers(wanted.collect());
            let latest = closing.layers.rchunks(LATEST_LAYERS).next().unwrap_or_default();
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while let Some((layer, pages)) = layers.next().await {
                if pages.is_err() {
                    self.apply_pages(hash, &mut batch)?;
                }
                for page in pages? {
                    self.reach.rare("caught up from an archive page");
                    let records: Vec<Record> = decode(&page)
                        .or_else(|it| self.apply_pages(hash, &mut batch).and(Err(it.into())))?;
                    records.iter().for_each(|record| comparison.observe(record));
                    batch.push(records);
                    bytes += page.len();
                    if bytes >= PAGE_BYTES || batch.len() == PAGES_AT_ONCE || latest.contains(layer)
                    {
                        self.apply_pages(hash, &mut batch)?;
                        bytes = 0;
                    }
                }
            }
            self.apply_pages(hash, &mut batch)?;
            // Only the first pass began from this device's own heads.
            let comparison = first.take().unwrap_or(comparison);
            if forks() == forks_before {
                return Ok(comparison);
            }
            first = Some(comparison);
        }
    }

    /// Applies pages in one transaction, and takes them off the list.
    fn apply_pages(&self, closing: Hash, pages: &mut Vec<Vec<Record>>) -> Result<()> {
        self.update(|state, update| {
            pages.drain(..).flatten().try_for_each(|record| state.apply_record(update, &record))?;
            state.note_unsigned(update, closing)
        })
    }

    /// Archives every manifest that this device has applied, and publishes the closing of the
    /// ancestors of `below`. They are closed already.
    #[boxed]
    pub(crate) async fn write_closing(&self, below: EpochId) -> Result<()> {
        self.write_closing_at(below, Duration::ZERO).await
    }

    /// The same for epochs that are still open.
    #[boxed]
    pub(crate) async fn close_drained(&self, drained: Drained) -> Result<()> {
        self.write_closing_at(drained.below(), drained.not_before()).await
    }

    /// Nothing except the pages is put before `soonest`.
    #[boxed]
    async fn write_closing_at(&self, below: EpochId, soonest: Duration) -> Result<()> {
        // Settling reads closings, so it cannot be left to a put under the lock.
        self.settle_to_write().await?;
        Box::pin(self.read_logs_closed_by_hearsay()).await?;
        Box::pin(self.read_beneath_claims(below)).await?;
        // A queued manifest that meets a twin's needs the lock too. One that is on its way is mostly a sign of work.
        if !self.with(State::is_large) || self.writer.putting.try_lock().is_ok() {
            self.flush().await?;
        }
        let alone = self.reader.archiving.lock().await;
        // Once it is archived nobody forwards it, and its blobs may lie in an emptied epoch.
        if !self.missed_manifests()?.is_empty() {
            return Err(Error::Waiting("some changes are being published again"));
        }
        let (mut closing, inherited, is_trim_due) = self.with(|state| {
            (
                state.blank_closing(below),
                state.archive.current.values().cloned().collect::<Vec<_>>(),
                state.local.trim,
            )
        });
        let trim = is_trim_due || self.has_freed_pages(&inherited)?;
        self.add_closed_logs(&mut closing)?;
        let mut writer = LayerWriter::new(self);
        let mut kept = BTreeSet::<UploadId>::new();
        let layers = inherited.iter().flat_map(|closing| &closing.layers);
        let layers = layers.filter(|layer| layer.uploads.iter().all(|it| kept.insert(it.id)));
        if trim {
            self.reach.rare("the archive was rewritten");
            closing.retired.extend(layers.flat_map(|layer| &layer.uploads).map(|upload| upload.id));
            writer.push_all(snapshot::versions(&self.db)).await?;
            writer.finish_page();
            // A reader that lacks any manifest may lack some of the ledger.
            writer.covers = closing.heads.iter().map(|(id, head)| (*id, head.sequence)).collect();
            writer.push_all(self.with(|state| state.ledger(&self.db))?).await?;
            if self.keeps(Safeguard::LogsAfterArchive) {
                writer.push(self.with(State::end_of_snapshot)).await?;
            }
        } else {
            closing.layers.extend(layers.cloned());
            let rows = tables::values::<ManifestRow>(&self.db, Table::Manifest.key(()));
            for row in rows {
                let row = row?;
                let carrier = row.carrier;
                if let Some(record) = self.record_of(row, &closing.heads)? {
                    writer.carriers.extend(carrier);
                    writer.push(record).await?;
                }
            }
        }
        writer.finish_layer().await?;
        let uploads = writer.layers.iter().flat_map(|layer| layer.uploads.clone());
        let mut facts: Vec<_> = uploads.map(Fact::Upload).collect();
        closing.layers.append(&mut writer.layers);
        drop(alone);
        self.clock().sleep_until(soonest).await;
        let draft = |state: &State| {
            // A reader of these pages must know every device that may carry what they lack.
            facts.extend(state.unstated_papers(&*self.db)?);
            facts.extend(state.next_job(below).into_iter().flat_map(|job| state.start_of(job)));
            Ok(Draft { facts, closing: Some(Box::new(closing)), ..Draft::default() })
        };
        let mut entry = None;
        let then = |state: &mut State, update: &mut Update| {
            state.edit_local(update, |local| local.trim &= !trim);
            state.note_drained(update, below);
            entry = update.tx.get(&Table::Outbox.key(state.chains.get(self.me).head.sequence))?;
            Ok(())
        };
        self.publish_with(draft, then).await?;
        if let Some(entry) = entry {
            self.put_spare_closing(&entry).await?;
        }
        self.read_closings().await
    }

    /// Whether a compactor has freed pages of these closings, having found that it did not need them.
    fn has_freed_pages(&self, closings: &[Arc<Closing>]) -> Result<bool> {
        let layers = closings.iter().flat_map(|closing| &closing.layers);
        for upload in layers.flat_map(|layer| &layer.uploads) {
            let row = tables::get::<UploadRow>(&*self.db, &Table::Upload.key(upload.id))?;
            if row.is_some_and(|row| !row.freed.is_empty()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A manifest as an archive holds it, unless it lies beyond `heads`.
    fn record_of(
        &self,
        row: ManifestRow,
        heads: &BTreeMap<DeviceId, Head>,
    ) -> Result<Option<Record>> {
        let manifest = row.signed.unverified()?;
        let (author, sequence) = (manifest.author, manifest.sequence);
        if heads.get(&author).is_none_or(|head| head.sequence < sequence) {
            return Ok(None);
        }
        let head = Head { sequence, hash: row.signed.hash() };
        let (proven, mut facts): (Vec<_>, Vec<_>) =
            manifest.facts.into_iter().partition(Fact::is_membership);
        let withheld = Withheld::of(&*self.db, head.hash)?;
        let are_false = facts.iter().map(|fact| is_false_claim(&*self.db, author, fact));
        let mut are_false = are_false.collect::<Result<Vec<_>>>()?.into_iter();
        facts.retain(|_| are_false.next() == Some(false));
        facts.retain(|fact| {
            !(row.late && is_report(fact)
                || matches!(fact, Fact::Volunteer(_) | Fact::AtWork(_) | Fact::Swept(..))
                || withheld.contains(fact))
        });
        let needs_proof = !proven.is_empty() && !withheld.iter().any(Fact::is_membership);
        let identity = self.with(|state| state.identity(author)).filter(|_| needs_proof);
        let proof = identity.map(|identity| (identity, row.signed));
        if facts.is_empty() && proof.is_none() {
            return Ok(None);
        }
        Ok(Some(Record { author, head, time: manifest.time, seen_at: row.seen_at, facts, proof }))
    }

    /// Adds the log lengths of earlier closings: of all that may still be stored, and of as many
    /// more as fit, in case a restored store brings them back.
    fn add_closed_logs(&self, closing: &mut Closing) -> Result<()> {
        let (epochs, emptied) = self.with(|state| {
            let epochs = &state.epochs.ancestors(closing.below) | &state.standing.open;
            (epochs, state.standing.emptied.clone())
        });
        let mut room = EMPTIED_LOGS_MAX;
        for epoch in epochs.into_iter().rev() {
            let stored: Vector =
                tables::get(&*self.db, &Table::ClosedLogs.key(epoch))?.unwrap_or_default();
            if emptied.contains(&epoch) {
                room = room.saturating_sub(stored.len());
                if room == 0 {
                    continue;
                }
            }
            raise(closing.logs.entry(epoch).or_default(), &stored);
        }
        Ok(())
    }
}

impl State {
    /// A closing of all that this device has applied, with no layers yet.
    fn blank_closing(&self, below: EpochId) -> Closing {
        Closing {
            below,
            heads: self.chains.iter().map(|(device, chain)| (device, chain.head)).collect(),
            forked: self.chains.forks(),
            layers: Vec::new(),
            logs: self.chains.cursors.clone(),
            replaces: self.archive.current.keys().copied().collect::<Vec<Hash>>(),
            retired: Vec::new(),
        }
    }

    /// Whether the closings that have been read reach as far as this one, in chains with no fork.
    fn has_archived(&self, closing: &Closing) -> bool {
        closing.heads.iter().all(|(device, head)| {
            let chain = self.chains.get(*device);
            chain.archived >= head.sequence && chain.forked == 0
        })
    }
}

/// Gathers records into pages, and uploads pages a layer at a time.
struct LayerWriter<'a> {
    space: &'a Space,
    transfer: Transfer,
    records: Vec<Record>,
    /// What each page covers beyond its own records.
    covers: Vector,
    /// The manifests that carried this page's records. A reader that missed one may lack those.
    carriers: Vec<(DeviceId, u64)>,
    page_bytes: usize,
    pages: Vec<(Arc<Vec<u8>>, Vector)>,
    layers: Vec<Layer>,
}

impl<'a> LayerWriter<'a> {
    fn new(space: &'a Space) -> Self {
        let (records, covers, pages, layers) = Default::default();
        Self {
            space,
            transfer: Transfer::to_archive(space),
            records,
            covers,
            carriers: Vec::new(),
            page_bytes: 0,
            pages,
            layers,
        }
    }

    async fn push_all(&mut self, records: impl Iterator<Item = Result<Record>>) -> Result<()> {
        for record in records {
            self.push(record?).await?;
        }
        Ok(())
    }

    async fn push(&mut self, record: Record) -> Result<()> {
        self.page_bytes += encode(&record).len();
        self.records.push(record);
        let layer_bytes = self.space.reach.env.bulk_bytes as usize;
        if self.page_bytes >= PAGE_BYTES.min(layer_bytes) {
            self.finish_page();
            if self.pages.iter().map(|(page, _)| page.len()).sum::<usize>() >= layer_bytes {
                self.finish_layer().await?;
            }
        }
        Ok(())
    }

    fn finish_page(&mut self) {
        let records = std::mem::take(&mut self.records);
        self.page_bytes = 0;
        let mut covers = self.covers.clone();
        let own = records.iter().map(|record| (record.author, record.head.sequence));
        for manifest in own.chain(self.carriers.drain(..)) {
            raise(&mut covers, &[manifest].into());
        }
        if !records.is_empty() {
            self.pages.push((Arc::new(encode(&records)), covers));
        }
    }

    async fn finish_layer(&mut self) -> Result<()> {
        self.finish_page();
        let (pages, covers): (Vec<_>, Vec<_>) = std::mem::take(&mut self.pages).into_iter().unzip();
        if pages.is_empty() {
            return Ok(());
        }
        let space = self.space;
        let item =
            |source| Item { doc: DocId::random(&mut space.rng()), source, reusable: Vec::new() };
        let items = pages.into_iter().map(|page| item(page as Arc<dyn Source>)).collect();
        let stored =
            content::store(&space.runtime(), &space.content_key(), &self.transfer, items).await?;
        let pages = stored.contents.into_iter().zip(covers);
        let pages = pages.map(|(content, covers)| Ok(Page { content: content?, covers }));
        self.layers.push(Layer { uploads: stored.uploads, pages: pages.collect::<Result<_>>()? });
        Ok(())
    }
}
