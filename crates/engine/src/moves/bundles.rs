//! Making bundles, and seeing that they hold their members before those lose their own names (I6).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use cranny_format::{
    Format,
    bundle::{BUNDLE_SHIFT, Bundle, MEMBERS_MAX, offsets},
    content_only::Size,
    document::{BlobId, Upload},
    epoch::EpochId,
    manifest::Fact,
};
use futures::FutureExt;
use parking_lot::Mutex;

use crate::{
    Error, Result, Space, Traffic,
    blobs::{LOOKS, Transfer},
    content::{Blobs, Reservation},
    logs::Draft,
    state::{
        State,
        bundles::{self, Span},
        uploads::UploadRow,
    },
    tables::{self, Table},
    tasks::try_concurrently,
};

/// A bundle is held in memory while it is made.
const BUNDLE_BYTES_MAX: u64 = 16 << 20;
const MEMBERS_AT_ONCE: usize = 128;
const BLOBS_AT_ONCE: usize = 8;

/// An upload, and the bytes of its one blob.
type Member = (Arc<UploadRow>, Bytes);

/// For each epoch that this run has moved small uploads into, those in which they were put.
#[derive(Default)]
pub(super) struct Unbundled {
    from: Mutex<BTreeMap<EpochId, BTreeSet<EpochId>>>,
    turn: tokio::sync::Mutex<()>,
}

/// Shares uploads out among bundles, in order. Those that fit in none are left out.
pub(crate) fn in_bundles(rows: Vec<Arc<UploadRow>>) -> Vec<Vec<Arc<UploadRow>>> {
    let (mut bundles, mut room) = (Vec::<Vec<_>>::new(), 0);
    for row in rows {
        let Some(size) = row.size_as_member() else { continue };
        match bundles.last_mut() {
            Some(bundle) if size <= room && bundle.len() < MEMBERS_MAX => bundle.push(row),
            _ => {
                bundles.push(vec![row]);
                room = BUNDLE_BYTES_MAX;
            }
        }
        room -= size;
    }
    bundles
}

impl Space {
    /// Reads uploads under their own names, and saves a bundle of those that are there, if `check`
    /// still allows that. Returns the others.
    #[boxed]
    pub(crate) async fn bundle_stored(
        &self,
        rows: Vec<Arc<UploadRow>>,
        check: &(dyn Fn(&State) -> Result<()> + Sync),
    ) -> Result<Vec<Arc<UploadRow>>> {
        let reads = rows.into_iter().enumerate().map(|(place, row)| async move {
            self.with(check)?;
            let mut epochs = self.with(|state| match row.slot {
                Some(slot) => state.all_former_epochs(&Span::of(&row, slot.epoch)),
                None => state.holders(&row),
            });
            epochs.reverse();
            let read = self.read_first(epochs, &row, row.id.blob(0), Traffic::Move).await?;
            Ok((place, (row, read)))
        });
        let (mut members, mut unread) = (Vec::new(), Vec::new());
        let reads = BTreeMap::from_iter(try_concurrently(MEMBERS_AT_ONCE, reads).boxed().await?);
        for (row, read) in reads.into_values() {
            match read {
                Some((_, plain)) => members.push((row, plain)),
                None => unread.push(row),
            }
        }
        self.save_bundle(members, check).await.map(|()| unread)
    }

    #[boxed]
    async fn save_bundle(
        &self,
        members: Vec<Member>,
        check: &(dyn Fn(&State) -> Result<()> + Sync),
    ) -> Result<()> {
        if members.is_empty() {
            return Ok(());
        }
        self.with(|state| state.require_format(Format::Three, "bundling"))?;
        let (rows, plains): (Vec<_>, Vec<_>) = members.into_iter().unzip();
        let sizes = Vec::from_iter(plains.iter().map(|plain| plain.len() as u32));
        let mut stream = Vec::new();
        for (offset, plain) in offsets(sizes.iter().copied()).zip(plains) {
            stream.resize(offset as usize, 0);
            stream.extend_from_slice(&plain);
        }
        let transfer = Transfer::to_rearrange(self);
        let upload = self.put_stream(&transfer, &stream).await?;
        let ranks = rows.iter().filter_map(|row| Some(row.slot?.rank.saturating_add(1)));
        let (id, rank) = (upload.id, ranks.max().unwrap_or(0));
        let owners = BTreeSet::from_iter(rows.iter().filter_map(|row| Some(row.reserved?.0)));
        let members = Vec::from_iter(rows.iter().map(|row| row.id).zip(sizes));
        let draft = |state: &State| {
            check(state)?;
            transfer.keep(&[id].into());
            let bundle = Bundle { upload: id, epoch: state.standing.top.id(), rank, members };
            // To a compactor that lacked the members' versions, the bundle would look like garbage.
            let mut seen = state.chains.vector();
            seen.retain(|device, _| owners.contains(device));
            let seen = Fact::Drop { versions: Vec::new(), seen };
            Ok(Draft::from(vec![Fact::Upload(upload), seen, Fact::Bundle(bundle)]))
        };
        self.publish_with(draft, |_, _| Ok(())).await
    }

    async fn put_stream(&self, transfer: &Transfer, stream: &[u8]) -> Result<Upload> {
        let (key, blobs) = (self.content_key(), Vec::from_iter(stream.chunks(1 << BUNDLE_SHIFT)));
        let wanted = Reservation { shift: BUNDLE_SHIFT, blobs: blobs.len() as u32, item: None };
        let id = transfer.reserve(vec![wanted]).await?[0];
        let hashes = Vec::from_iter(blobs.iter().map(|plain| key.hash(plain)));
        let put = |at: usize| {
            transfer.put(id.blob(at as u32), Bytes::copy_from_slice(blobs[at]), hashes[at])
        };
        let epochs = try_concurrently(BLOBS_AT_ONCE, (0..blobs.len()).map(put)).boxed().await?;
        let epochs = Vec::from_iter(BTreeSet::from_iter(epochs));
        Ok(Upload { id, epochs, size: stream.len() as u64, blobs: hashes })
    }

    /// Puts it [on record](crate::state::unbundled) that an upload goes `into` an epoch, if a bundle may hold it.
    /// The uploads that wait meanwhile share the next manifest.
    #[boxed]
    pub(super) async fn tell_of_unbundled(&self, row: &UploadRow, into: EpochId) -> Result<()> {
        if !self.with(|state| state.may_be_a_member(row)) {
            return Ok(());
        }
        let Unbundled { from, turn } = &self.mover.unbundled;
        from.lock().entry(into).or_default().extend(&row.epochs);
        let turn = turn.lock().await;
        let from = from.lock()[&into].clone();
        let Some(word) = self.with(|state| state.word_on_unbundled(&from, into)) else {
            drop(turn);
            // An earlier try may have left it queued.
            return self.flush().await;
        };
        self.reach.rare("a move met small blobs that a bundling had left");
        self.publish(vec![word]).await
    }

    /// Sees that each of these members can be read from its bundle, or else bundles it again.
    #[boxed]
    pub(crate) async fn secure_members(&self, mut rows: Vec<Arc<UploadRow>>) -> Result<()> {
        self.flush().await?;
        for _ in 0..LOOKS {
            let exposed = self.read_bundles_of(rows).await?;
            if exposed.is_empty() {
                return Ok(());
            }
            self.reach.rare("a bundle did not hold its members");
            let spans = exposed.iter().filter_map(|row| Some(Span::of(row, row.slot?.epoch)));
            let former = |span| self.with(|state| state.all_former_epochs(&span));
            let stores = self
                .stores_for(Size::Small, BTreeSet::from_iter(spans).into_iter().flat_map(former));
            let look = |rows| self.bundle_again(rows);
            let lost = self.insist(look(exposed.clone()).await?, &stores, look).await?;
            let lost = BTreeSet::from_iter(lost.iter().map(|row| row.id));
            rows = Vec::new();
            for row in exposed.iter().filter(|it| it.size_as_member().is_some()) {
                if !lost.contains(&row.id) {
                    rows.push(self.upload_row(row.id)?);
                }
            }
            self.pause_between_looks(&stores).await;
        }
        Err(Error::Waiting("the stores do not serve a bundle that they were given"))
    }

    #[boxed]
    async fn bundle_again(&self, rows: Vec<Arc<UploadRow>>) -> Result<Vec<Arc<UploadRow>>> {
        let mut unread = Vec::new();
        for rows in in_bundles(rows) {
            unread.extend(self.bundle_stored(rows, &|_| Ok(())).await?);
        }
        Ok(unread)
    }

    /// Returns the members that are not found in their bundles.
    async fn read_bundles_of(&self, rows: Vec<Arc<UploadRow>>) -> Result<Vec<Arc<UploadRow>>> {
        let mut blobs = BTreeMap::<BlobId, Vec<_>>::new();
        for row in rows {
            row.slot.inspect(|slot| blobs.entry(slot.blob()).or_default().push(row.clone()));
        }
        let reads = blobs.into_iter().map(|(blob, mut members)| async move {
            let row = self.upload_row(blob.upload)?;
            if self.is_safe_in_vault(blob).await? {
                return Ok(Vec::new());
            }
            let mut epochs = self.with(|state| state.holders(&row));
            epochs.retain(|_| row.is_wanted(blob.index) && !row.released);
            let Some((_, plain)) = self.read_first(epochs, &row, blob, Traffic::Move).await? else {
                return Ok(members);
            };
            members.retain(|member| self.cut_from_bundle(member, &plain).is_none());
            Ok(members)
        });
        Ok(try_concurrently(BLOBS_AT_ONCE, reads).boxed().await?.concat())
    }

    /// Has an admin bundle again, from its own files, the members of those of these blobs that are
    /// bundles'. It takes a blob out of `lost` if none is left in it, and returns their number.
    #[boxed]
    pub(crate) async fn restore_members(&self, lost: &mut BTreeSet<BlobId>) -> Result<u64> {
        let may_bundle = |state: &State| state.is_acting_admin() && state.check_writable().is_ok();
        if lost.iter().all(|blob| blob.upload.shift != BUNDLE_SHIFT) || !self.with(may_bundle) {
            return Ok(0);
        }
        let mut rows = BTreeMap::new();
        for bundle in tables::values::<Bundle>(&self.db, Table::Bundle.key(())) {
            for (id, slot) in bundle?.slots().filter(|(_, slot)| lost.contains(&slot.blob())) {
                let row = bundles::member(&*self.db, id)?.filter(|row| row.slot == Some(slot));
                rows.extend(row.map(|row| (id, Arc::new(row))));
            }
        }
        let mut mended = BTreeSet::from_iter(rows.values().filter_map(|it| Some(it.slot?.blob())));
        let wanted = BTreeSet::from_iter(rows.keys().copied());
        let recipes = self.recipes(move |blob| wanted.contains(&blob.upload).then_some(0)).await?;
        for rows in in_bundles(rows.into_values().collect()) {
            let mut members = Vec::new();
            for row in rows {
                match self.rebuild(&recipes, &row, row.id.blob(0)).await {
                    Some(plain) => members.push((row, plain)),
                    None => mended.retain(|blob| Some(*blob) != row.slot.map(|it| it.blob())),
                }
            }
            self.save_bundle(members, &State::check_writable).await?;
        }
        lost.retain(|blob| !mended.contains(blob));
        Ok(mended.len() as u64)
    }
}
