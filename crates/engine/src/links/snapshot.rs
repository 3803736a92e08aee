//! Making a link that opens in a browser. It is put once, and its keepers only ever end it.

use std::{io, time::Duration};

use bytes::BytesMut;
use cranny_format::{
    DocId, Format, Hash, Name, Signed, StoreId, VersionId,
    envelope::Place,
    limits::LINK_PART_BYTES,
    link::{Edition, Link, NO_SPACE},
    manifest::Fact,
    pickup::Ticket,
    snapshot::{Contents, EDITION, Pass, Permit, Snapshot},
};
use parking_lot::Mutex;

use super::Selection;
use crate::{Error, LinkStage, Result, Space, state::handouts::Handout};

/// How often a put is tried. A link that is given up has to start from its first byte.
const ATTEMPTS: u32 = 4;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Cuts what is written to it into a link's parts.
pub(super) struct Parts<'a> {
    space: &'a Space,
    ticket: &'a Ticket,
    /// About how many bytes it will get.
    total: u64,
    pending: Mutex<BytesMut>,
    /// The hash and size of each that is stored.
    stored: Mutex<Vec<(Hash, u64)>>,
}

impl Space {
    /// Makes a new link on one store, which ends at `expires`, in seconds from 1970. `permit` presigns the
    /// gets of an object there.
    #[boxed]
    pub async fn share_snapshot(
        &self,
        selection: &Selection,
        store: StoreId,
        expires: u64,
        permit: &(dyn Fn(Name) -> Permit + Sync),
    ) -> Result<Link> {
        let _reuse = self.claims.begin_reuse();
        self.with(|state| state.require_format(Format::Three, "a link for a browser"))?;
        self.catch_up_once().await?;
        let alone = self.keeper.choosing.lock().await;
        // An earlier request must not end this link too.
        self.state_unshares().await?;
        self.settle().await?;
        let top = self.hold_clean_epoch().await?.epoch;
        let (path, is_folder) = (&selection.path, selection.doc.is_none());
        let is_presigned = !permit(Name::random(&mut self.rng())).is_empty();
        let shows = |link| {
            let snapshot = Snapshot { link, path: path.clone(), is_folder, expires };
            [vec![Fact::remark(&snapshot)], selection.inventories(link, is_presigned)].concat()
        };
        let doc = selection.doc.unwrap_or_else(|| DocId::random(&mut self.rng()));
        let (ticket, _turn) = self.record_link(&top, doc, vec![store], &shows).await?;
        drop(alone);
        let (key, signer) = (ticket.link_key(), ticket.link_signer().identity());
        // The duty ends the link unless its head is put first.
        self.edit_link(signer.id(), |row| row.unswept = true)?;
        self.confirm_link_recorded(signer.id()).await?;
        self.publish(vec![
            self.with(|state| state.made_with(Handout::Link(signer.id()), &[store])),
        ])
        .await?;
        let put = self.put_snapshot(&ticket, selection, permit).await;
        self.require_still_wanted(&ticket).and(put)?;
        Ok(Link { key, signer, stores: self.link_stores(&ticket) })
    }

    async fn put_snapshot(
        &self,
        ticket: &Ticket,
        selection: &Selection,
        permit: &(dyn Fn(Name) -> Permit + Sync),
    ) -> Result<()> {
        let (key, (pending, stored)) = (ticket.link_key(), Default::default());
        let parts = Parts { space: self, ticket, total: selection.size(), pending, stored };
        let files = self.pack(selection, &parts).await?;
        parts.put_while_at_least(1).await?;
        let (hashes, sizes): (Vec<Hash>, Vec<u64>) = parts.stored.lock().iter().copied().unzip();

        let places = (0..hashes.len()).map(|index| key.part(EDITION, index)).chain([key.head()]);
        let name = selection.path.file_name().to_owned();
        let pass = Pass {
            contents: Contents { name, size: sizes.iter().sum(), files },
            permits: places.map(|Place { name, .. }| (name, permit(name))).collect(),
        };
        let pass = Signed::new(&pass, NO_SPACE, &ticket.link_signer());
        parts.put(key.pass().name, key.pass().seal(&pass, &mut self.rng())).await?;
        let edition =
            Edition { number: EDITION, version: VersionId::default(), parts: Some(hashes) };
        self.put_head(ticket, &edition, false).await
    }

    pub(super) fn life_left(&self, snapshot: &Snapshot) -> Duration {
        Duration::from_secs(snapshot.expires).saturating_sub(self.clock().wall())
    }

    /// How long until the next of the open links that this device keeps expires.
    pub(super) fn next_expiry(&self) -> Option<Duration> {
        let open = self.kept_links().into_iter().filter(|kept| kept.stage == LinkStage::Open);
        let lives = open.filter_map(|kept| Some(self.life_left(&kept.snapshot?)));
        // The sharer's word may be any number.
        lives
            .filter(|life| !life.is_zero())
            .min()
            .map(|life| life.min(cranny_format::limits::WAIT_MAX))
    }
}

impl Parts<'_> {
    pub async fn put_full_ones(&self) -> Result<()> {
        self.put_while_at_least(LINK_PART_BYTES).await
    }

    async fn put_while_at_least(&self, bytes: usize) -> Result<()> {
        let next = || {
            let mut pending = self.pending.lock();
            let size = pending.len().min(LINK_PART_BYTES);
            (size >= bytes).then(|| pending.split_to(size))
        };
        while let Some(part) = next() {
            self.space.pace_part(self.ticket, (part.len(), self.total), &|| Ok(false)).await?;
            let place = self.ticket.link_key().part(EDITION, self.stored.lock().len());
            self.put(place.name, place.seal_bytes(&part, &mut self.space.rng())).await?;
            self.stored.lock().push((Hash::of(&part), part.len() as u64));
        }
        Ok(())
    }

    /// Each name only ever gets these bytes, so an attempt that lands late spoils nothing.
    async fn put(&self, name: Name, sealed: bytes::Bytes) -> Result<()> {
        let id = self.ticket.link_signer().id();
        let put = || self.space.put_for_link(id, self.ticket, name, sealed.clone());
        for attempt in 1..ATTEMPTS {
            match put().await {
                Err(error @ Error::Unavailable { .. }) if !error.is_full() => {
                    self.space.clock().sleep(RETRY_PAUSE * attempt).await
                }
                outcome => return outcome,
            }
        }
        put().await
    }
}

impl io::Write for &Parts<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.pending.lock().extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
