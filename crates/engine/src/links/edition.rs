//! Putting a link's copy of its document.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use bytes::{Bytes, BytesMut};
use cranny_format::{
    DocId, Hash, Name,
    document::{Chunk, Content},
    limits::LINK_PART_BYTES,
    limits::RECORD_BYTES_MAX,
    link::{Edition, LinkId},
    pickup::{Notice, Ticket, write_quorum},
    pin::Rank,
};

use super::{Kept, open::parse_head};
use crate::{
    Error, LinkStage, Obstacle, Result, Space, Traffic, VersionRef,
    blobs::Transfer,
    content::{self, Buffer, Wanted},
    reach::{Cover, Need},
    tasks::concurrently,
};

/// The most chunks that are read at once. They come to at most 32 MiB.
const CHUNKS_AT_ONCE: usize = 16;

const OVERTAKEN: Error = Error::Waiting("another device was updating the link at the same time");

impl Space {
    /// Brings an open link up to date, unless another keeper has.
    #[boxed]
    pub(super) async fn renew_link(&self, kept: &Kept) -> Result<()> {
        let ticket = self.link_ticket(kept).filter(|ticket| !self.link_stores(ticket).is_empty());
        // A snapshot that needs anything was left unfinished or is spoiled.
        let is_gone = kept.snapshot.is_some() || self.is_gone_for_good(kept)?;
        let Some(ticket) = ticket.filter(|_| !is_gone) else { return self.give_link_up(kept.id) };
        if self.owes_pin(kept) {
            return self.inherit_pin(kept, &ticket).await;
        }
        let known = kept.row.shown.map_or(0, |(_, number)| number);
        // A head that this device has just overwritten can still be served.
        let visible = self.writer.quiet_at().max(*self.keeper.visible_at.lock());
        let may_be_stale = self.now() < visible;
        // An edition that is no later than this device's may have had its parts overwritten by it.
        let later = self.read_head(&ticket).await?.filter(|head| head.number > known);
        let last = later.as_ref().map(|head| head.version).or(kept.last_shown());
        if later.is_some() && self.version_to_show(kept, last)?.map(|it| it.id) != last {
            // Its keeper may know more than this one, and had saved that before it put anything.
            self.read_saved().await?;
            let number = |head: Option<&Edition>| head.map(|it| it.number);
            if number(self.read_head(&ticket).await?.as_ref()) > number(later.as_ref()) {
                return Ok(());
            }
        }
        let version = self.version_to_show(kept, last)?.ok_or(Error::Missing)?;
        if let Some(head) = later.filter(|_| !kept.row.unswept) {
            if may_be_stale {
                self.clock().sleep_until(visible).await;
                return Ok(());
            }
            if head.version == version.id {
                return self.edit_link(kept.id, |row| row.shown = Some((version.id, head.number)));
            }
        }
        // Nothing shows which of its two contents was shared.
        if kept.followed().is_none() && self.is_disputed(version)? {
            return self.give_link_up(kept.id);
        }
        let put = self.put_edition_for(Some(kept), &ticket, version).await;
        if put == Err(Obstacle::NoLender.error()) {
            self.withdraw_edition(kept, &ticket, version).await?;
        }
        put
    }

    /// Has a link show a version: puts its parts, then the head that lists them, and deletes all others.
    #[boxed]
    pub(super) async fn put_edition(&self, ticket: &Ticket, version: VersionRef) -> Result<()> {
        self.put_edition_for(None, ticket, version).await
    }

    /// The same. If that `renews` a link, it stops once the file is taken down, and leaves the link `unswept`.
    #[boxed]
    async fn put_edition_for(
        &self,
        renews: Option<&Kept>,
        ticket: &Ticket,
        version: VersionRef,
    ) -> Result<()> {
        let (id, key) = (ticket.link_signer().id(), ticket.link_key());
        // A queued version or pin can be lost with this disk, and other keepers would wait for it for ever.
        self.flush().await?;
        let known = self.with(|state| state.links.all.get(&id).and_then(|row| row.shown));
        let (known, latest) = (known.map(|(_, number)| number), self.read_head(ticket).await?);
        let previous = latest.as_ref().map(|head| head.number).max(known);
        if previous.is_none() {
            self.confirm_link_recorded(id).await?;
        }
        let number = previous.unwrap_or(0).saturating_add(1);
        let content = self.version_row(version)?.content().cloned();
        let content = content.filter(|content| content.size() <= Edition::FILE_BYTES_MAX);
        // If the link ends meanwhile, a put may land after the deletions, and this device must
        // remember to delete it.
        let was_begun = self.with(|state| state.links.all.get(&id).is_some_and(|row| row.unswept));
        if was_begun {
            self.doubt_link(id)?;
        }
        let is_first = previous.is_none()
            && !was_begun
            && self
                .pin_of(id)
                .is_none_or(|it| it.rank == Rank::after(None) && it.version == version.id);
        // A link that follows is put at each save, and must not be late on a store that limits requests.
        let is_routine = !was_begun
            && content.is_some()
            && self.pin_of(id).is_some_and(|it| it.follows)
            && self.has_sole_edition(id)?;
        let sole = latest.filter(|head| is_routine && Some(head.number) == known);
        let file = match self.version_row(version)?.path().cloned().zip(content.as_ref()) {
            Some((path, content)) => self.local_file(path, content.size()).await,
            None => None,
        };
        self.edit_link(id, |row| row.unswept = true)?;

        self.clear_removed_stores(ticket).await?;
        let (mut hashes, mut pending, mut has_waited) = (Vec::new(), BytesMut::new(), false);
        let chunks = content.as_ref().map_or(&[][..], |content| &content.chunks);
        let size = content.as_ref().map_or(0, Content::size);
        let is_taken_down = || renews.map_or(Ok(false), |kept| self.is_taken_down(kept, size));
        let mut batches = chunks.chunks(CHUNKS_AT_ONCE).peekable();
        while let Some(batch) = batches.next() {
            let offset = (hashes.len() * LINK_PART_BYTES + pending.len()) as u64;
            pending.extend(self.read_for_link(file.clone(), offset, batch).await?);
            let is_last = batches.peek().is_none();
            while pending.len() >= LINK_PART_BYTES || is_last && !pending.is_empty() {
                let part = pending.split_to(pending.len().min(LINK_PART_BYTES));
                if self.pace_part(ticket, (part.len(), size), &is_taken_down).await? {
                    self.require_not_overtaken(ticket, number, version).await?;
                    if is_taken_down()? {
                        return Ok(());
                    }
                    has_waited = true;
                }
                let place = key.part(number, hashes.len());
                hashes.push(Hash::of(&part));
                self.put_for_link(id, ticket, place.name, place.seal_bytes(&part, &mut self.rng()))
                    .await?;
                if !is_first || has_waited {
                    self.require_not_overtaken(ticket, number, version).await?;
                }
                // Only between puts: one that is cut short could land after the next edition's sweep.
                if is_taken_down()? {
                    return Ok(());
                }
            }
        }
        let count = hashes.len();
        let edition =
            Edition { number, version: version.id, parts: content.is_some().then_some(hashes) };
        let sweep = || self.delete_other_parts(ticket, number, count, sole.as_ref());
        // A link that is to show nothing must stop even if its store takes no head.
        let mut swept = if content.is_none() && !is_first { Some(sweep().await?) } else { None };
        match self.put_head(ticket, &edition, !is_first).await {
            Err(error) if error.is_full() && !is_first && swept.is_none() => {
                // The new parts have taken the last room.
                swept = Some(sweep().await?);
                self.put_head(ticket, &edition, true).await?;
            }
            put => put?,
        }
        if !is_first {
            let is_sole = match swept {
                Some(is_sole) => is_sole,
                None => sweep().await?,
            };
            // The keeper of the edition before may still have been deleting this set of parts.
            if sole.is_none() && self.lacks_a_part(ticket, &edition).await {
                return Err(OVERTAKEN);
            }
            self.edit_link(id, |row| row.unswept = false)?;
            if !is_sole {
                return Ok(());
            }
        }
        self.note_sole_edition(ticket, version.id, number).await
    }

    /// Fails if another keeper has finished a different edition since this one was begun.
    async fn require_not_overtaken(
        &self,
        ticket: &Ticket,
        number: u64,
        version: VersionRef,
    ) -> Result<()> {
        let later = self.read_head(ticket).await?.filter(|head| head.number >= number);
        // A thief can leave no higher number.
        if number == u64::MAX
            || later.is_none_or(|head| (head.number, head.version) == (number, version.id))
        {
            return Ok(());
        }
        Err(OVERTAKEN)
    }

    /// Puts a link again that should not show a document, and may. Returns whether no store can now serve
    /// any of that under the link, which takes a keeper.
    #[boxed]
    pub async fn clear_link_of(&self, id: LinkId, doc: DocId) -> Result<bool> {
        let alone = self.keeper.turns.take(id).await;
        let Some(kept) = self.kept_links().into_iter().find(|it| it.id == id) else {
            return Ok(false);
        };
        let has_editions = kept.stage == LinkStage::Open && kept.snapshot.is_none();
        let ticket = self.link_ticket(&kept).filter(|it| !self.link_stores(it).is_empty());
        let next = ticket.zip(self.version_to_show(&kept, kept.last_shown())?);
        let Some((ticket, version)) = next.filter(|_| has_editions) else { return Ok(false) };
        if self.should_show(&kept, doc)? {
            return Ok(false);
        }
        self.put_edition(&ticket, version).await?;
        drop(alone);
        self.clock().sleep(self.staleness()).await;
        self.has_sole_edition(id)
    }

    /// Shows an edition whose parts are stored. It stays `unswept` while others' are still to be deleted.
    #[boxed]
    pub(super) async fn put_head(
        &self,
        ticket: &Ticket,
        edition: &Edition,
        unswept: bool,
    ) -> Result<()> {
        let (id, key) = (ticket.link_signer().id(), ticket.link_key());
        let head = key.head().seal(&edition.sign(ticket), &mut self.rng());
        self.put_for_link(id, ticket, key.head().name, head).await?;
        let visible = self.now() + self.staleness();
        *self.keeper.visible_at.lock() = visible;
        // Whoever ends the link waits S after its notice, so if none shows now, it deletes these too.
        self.check_link_open(id, ticket).await?;
        self.edit_link(id, |row| {
            (row.shown, row.unswept) = (Some((edition.version, edition.number)), unswept)
        })
    }

    /// Fails unless every closing is sure to hold a link's record. No revocation waits for a link
    /// that it has not heard of, so the first edition must not be put before that.
    #[boxed]
    pub(super) async fn confirm_link_recorded(&self, id: LinkId) -> Result<()> {
        let sharer = self.with(|state| Some(state.links.all.get(&id)?.shared.as_ref()?.0));
        self.flush().await?;
        if sharer == Some(self.me) {
            self.outlast_twins().await?;
        }
        self.hold_clean_epoch().await?;
        // Another device's record may have landed in an old log after a drain had read that. Once
        // the log is closed, this device knows whether it has to forward the record.
        if sharer != Some(self.me)
            && !(self.with(|state| state.standing.is_settled())
                && self.missed_manifests()?.is_empty())
        {
            return Err(Error::Waiting("the keys are changing, and the link may not be saved yet"));
        }
        Ok(())
    }

    #[boxed]
    pub(super) async fn read_head(&self, ticket: &Ticket) -> Result<Option<Edition>> {
        let (key, signer) = (ticket.link_key(), ticket.link_signer().identity());
        let open = |bytes| parse_head(&key, &signer, bytes);
        let found =
            self.reach.find(&ticket.homes, key.head().name, Need::Quorum, Traffic::Content, open);
        Ok(found.await?.values.into_iter().max_by_key(|edition| edition.number))
    }

    #[boxed]
    pub(super) async fn read_chunks(&self, chunks: &[Chunk]) -> Result<Vec<u8>> {
        let content = Content { hash: Hash::default(), chunks: chunks.to_vec() };
        let buffer = Buffer::new(content.size());
        let wanted = vec![Wanted { content, have: None, sink: buffer.clone() }];
        content::load(&self.runtime(), &self.content_key(), &Transfer::new(self), wanted)
            .await
            .remove(0)?;
        Ok(buffer.take())
    }

    /// Puts one object of a link that is still open. No copy is left to follow in the background,
    /// where it could outlast the link.
    #[boxed]
    pub(super) async fn put_for_link(
        &self,
        id: LinkId,
        ticket: &Ticket,
        name: Name,
        bytes: Bytes,
    ) -> Result<()> {
        let (space, open) = (self.clone(), ticket.clone());
        let cover = Cover::renewed(self.check_link_open(id, ticket).await?, move || {
            let (space, ticket) = (space.clone(), open.clone());
            async move { space.check_link_open(id, &ticket).await }
        });
        let stores = self.link_stores(ticket);
        if stores.is_empty() {
            return Err(Error::Waiting("the link's stores have just been removed"));
        }
        let has_failed = AtomicBool::new(false);
        let note = || has_failed.store(true, Relaxed);
        let (cover, bytes, note) = (&cover, &bytes, &note);
        let puts = stores.iter().map(|store| store.id).map(|store| async move {
            self.reach
                .put_patiently(cover, (store, name), bytes.clone(), Traffic::Content, note)
                .await?;
            self.read_put_back(store, name, bytes, RECORD_BYTES_MAX)
                .await
                .map(drop)
                .inspect_err(|_| note())
        });
        let puts = Vec::from_iter(puts);
        let mut results = concurrently(ticket.homes.len(), puts).await;
        if has_failed.load(Relaxed) {
            self.doubt_link(id)?;
        }
        results.sort_by_key(Result::is_err);
        results.into_iter().take(write_quorum(stores.len())).collect()
    }

    pub(super) fn is_link_open(&self, id: LinkId) -> bool {
        self.with(|state| state.links.all.get(&id).map(|row| state.link_stage(row)))
            == Some(LinkStage::Open)
    }

    /// Fails unless a look for the link's notice, sent within its lease, found none. Says until when
    /// the link's objects may be put.
    async fn check_link_open(&self, id: LinkId, ticket: &Ticket) -> Result<Duration> {
        let epoch = self.hold_clean_epoch().await?;
        let (sent, place) = (self.now(), ticket.notice());
        let open = |bytes| place.open::<Notice>(bytes).ok();
        let notice = self
            .reach
            .find(&ticket.homes, place.name, Need::Quorum, Traffic::Control, open)
            .await?;
        if !notice.values.is_empty() {
            self.give_link_up(id)?;
        }
        if !self.is_link_open(id) {
            self.reach.rare("a link ended while it was being renewed");
            return Err(Error::Waiting("the link has just been ended"));
        }
        let until = sent + ticket.lease.max(self.reach.lease_length());
        match self.now() < until {
            true => Ok(until.min(epoch.until)),
            false => Err(Error::Waiting("the link's stores answer too slowly")),
        }
    }

    /// Has this device end a link, though no manifest that it has read says so.
    pub(super) fn give_link_up(&self, id: LinkId) -> Result<()> {
        self.edit_link(id, |row| row.stage = row.stage.max(LinkStage::Ending))
    }
}
