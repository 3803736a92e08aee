//! A lender's check of what admins say about vaulted blobs.
//!
//! A stolen admin cannot name a vault's places, so it must not get a lender to delete them. It could say
//! that a blob is freed, or that a bundle holds it. The [gate](super::disposal) acts on neither word until
//! the lender has *upheld* it. If a version needs the blob, the lender *spares* it: it takes the word out
//! of its own records, for as long as that is so.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    bundle::{BUNDLE_SHIFT, Bundle, Slot},
    document::{BlobId, Chunk, UploadId},
    epoch::EpochId,
    layout::Layout,
};
use futures::FutureExt;
use serde::{Deserialize, Serialize};

use crate::{
    Db, Error, Result, Space, Traffic,
    content::offload,
    state::{State, bundles, catalogue::VersionRow, drops, uploads::UploadRow},
    tables::{self, Key, Table},
    tasks::{concurrently, try_concurrently},
};

const LOOKS_AT_ONCE: usize = 64;
const BUNDLES_AT_ONCE: usize = 8;
const RULINGS_PER_UPDATE: usize = 4096;

/// What an admin has said.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Word {
    Freed(BlobId, EpochId),
    /// An upload is in the first slot. The vault has it in the second, or else under its own name.
    Bundled(UploadId, Slot, Option<Slot>),
}

/// A row of [`Table::Ruling`].
#[derive(Serialize, Deserialize)]
struct Ruling {
    word: Word,
    is_upheld: bool,
}

impl Word {
    fn key(self) -> Key {
        match self {
            Self::Freed(blob, _) => Table::Ruling.key((false, blob)),
            Self::Bundled(upload, ..) => Table::Ruling.key((true, upload)),
        }
    }

    fn is_upheld(self, db: &dyn Db) -> Result<bool> {
        let ruling = tables::get::<Ruling>(db, &self.key())?.filter(|it| it.is_upheld);
        Ok(ruling.is_some_and(|it| match (it.word, self) {
            (Self::Bundled(_, judged, _), Self::Bundled(_, slot, _)) => judged == slot,
            _ => true,
        }))
    }
}

/// The words that are not upheld: those in the records, and with `again` those taken out of them.
fn open_words(db: &Arc<dyn Db>, again: bool) -> Result<Vec<Word>> {
    let mut words = if again { overruled(db)? } else { Vec::new() };
    let mut shelved = BTreeSet::new();
    let rows = tables::values::<UploadRow>(db, Table::Upload.key(()));
    for row in rows.filter(|row| !row.as_ref().is_ok_and(|it| it.vaulting.is_blank())) {
        let row = row?;
        match bundles::slot(&**db, row.id)? {
            Some(slot) => words.push(Word::Bundled(row.id, slot, None)),
            None => {
                words.extend(row.freed.iter().map(|(at, it)| Word::Freed(row.id.blob(*at), *it)))
            }
        }
        shelved.extend((row.id.shift == BUNDLE_SHIFT).then_some(row.id));
    }
    // A vaulted bundle becomes garbage once its members are said to be in another.
    let mut former = BTreeMap::new();
    let bundles =
        || tables::values::<Bundle>(db, Table::Bundle.key(())).take_while(|_| !shelved.is_empty());
    let mut members = Vec::new();
    for bundle in bundles() {
        members.extend(bundle?.members.into_iter().map(|(id, _)| id));
    }
    members.sort_unstable();
    let repeated = members.array_windows().filter(|[one, next]| one == next).map(|[id, _]| *id);
    let repeated = BTreeSet::from_iter(repeated);
    for bundle in bundles().take_while(|_| !repeated.is_empty()) {
        let bundle = bundle?;
        let is_open = |(id, _): &(_, _)| shelved.contains(&bundle.upload) && repeated.contains(id);
        for (id, slot) in bundle.slots().filter(is_open) {
            if let Some(now) = bundles::slot(&**db, id)?.filter(|now| *now > slot)
                && !Word::Freed(slot.blob(), slot.epoch).is_upheld(&**db)?
            {
                former.entry(id).or_insert(Word::Bundled(id, now, Some(slot)));
            }
        }
    }
    let mut open = Vec::new();
    for word in words.into_iter().chain(former.into_values()) {
        open.extend((!word.is_upheld(&**db)?).then_some(word));
    }
    Ok(open)
}

fn overruled(db: &Arc<dyn Db>) -> Result<Vec<Word>> {
    let rulings = tables::values::<Ruling>(db, Table::Ruling.key(()));
    rulings.filter_map(|it| it.map(|it| (!it.is_upheld).then_some(it.word)).transpose()).collect()
}

/// What the versions need that are kept, or set aside and superseded after `cutoff`. A bundle's members
/// count under their own names.
fn needs(db: &Arc<dyn Db>, cutoff: u64) -> Result<BTreeSet<BlobId>> {
    let young = drops::set_aside(db)
        .filter_map(|it| it.map(|(_, at, row)| (at > cutoff).then_some(row)).transpose());
    let mut needed = BTreeSet::new();
    // One that is dropped during this pass is set aside by its end.
    for row in tables::values::<VersionRow>(db, Table::Version.key(())).chain(young) {
        needed.extend(row?.content().iter().flat_map(|it| &it.chunks).flat_map(Chunk::blobs));
    }
    Ok(needed)
}

impl State {
    /// Wherever this lender could read a blob. Anyone can say that it has left the vault.
    fn every_place(&self, row: &UploadRow, blob: BlobId) -> Vec<Arc<Layout>> {
        let (strata, mut places) = (&self.epochs.strata, Vec::new());
        for vault in self.live_kept_vaults() {
            let shelves = self.shelves(vault.id, row, blob).into_iter();
            places.extend(shelves.map(|epoch| vault.layout(&strata[&epoch], blob)));
        }
        let common = self.holders(row).into_iter().rev().filter(|_| row.vaulted().is_none());
        places.extend(common.map(|epoch| Arc::new(Layout::new(&strata[&epoch], blob))));
        places
    }
}

impl Space {
    /// Whether this lender has yet to uphold the word by which a blob is not kept.
    pub(super) fn awaits_ruling(&self, row: &UploadRow, index: u32) -> Result<bool> {
        let word = match (row.slot, row.freed.get(&index)) {
            (Some(slot), _) => Word::Bundled(row.id, slot, None),
            (None, Some(epoch)) => Word::Freed(row.id.blob(index), *epoch),
            (None, None) => return Ok(false),
        };
        let lends = !row.vaulting.is_blank() && !self.with(State::live_kept_vaults).is_empty();
        Ok(lends && !word.is_upheld(&*self.db)?)
    }

    /// Upholds or overrules each new word on a vaulted blob, unless the blob that this is `on_behalf` of
    /// has a ruling by its turn. With none, those that were overruled are weighed again too.
    #[boxed]
    pub(crate) async fn rule_on_vaulted(&self, on_behalf: Option<BlobId>) -> Result<()> {
        if self.with(State::live_kept_vaults).is_empty() {
            return Ok(());
        }
        let _alone = self.freight.ruling.lock().await;
        if let Some(blob) = on_behalf
            && !self.awaits_ruling(&*self.upload_row(blob.upload)?, blob.index)?
        {
            return Ok(());
        }
        let (runtime, db, again) = (self.runtime(), self.db.clone(), on_behalf.is_none());
        let words = offload(&runtime, move || open_words(&db, again)).await?;
        if words.is_empty() {
            return Ok(());
        }
        let (db, cutoff) = (self.db.clone(), self.history_cutoff());
        let needed = offload(&runtime, move || needs(&db, cutoff)).await?;
        // What is needed of a bundle depends on these.
        self.record_rulings(self.rule_on_bundled(&words, &needed).await?)?;
        let holders = needed.iter().map(|blob| bundles::holder(&*self.db, *blob));
        let holders = &holders.collect::<Result<BTreeSet<_>>>()?;
        let db = self.db.clone();
        let words = offload(&runtime, move || open_words(&db, again)).await?;
        let freed = words.into_iter().filter_map(|word| match word {
            Word::Freed(blob, _) => Some((word, blob)),
            Word::Bundled(..) => None,
        });
        let rulings = Vec::from_iter(freed).into_iter().map(|(word, blob)| async move {
            // Another lender may have upheld it, and deleted the blob.
            let is_spared = holders.contains(&blob) && self.may_be_stored(blob).await?;
            Ok(Ruling { word, is_upheld: !is_spared })
        });
        self.record_rulings(try_concurrently(LOOKS_AT_ONCE, rulings).boxed().await?)
    }

    /// The blobs that this lender keeps although other devices take them for gone, and those of the
    /// bundles in which the others look instead.
    pub(crate) fn spared_blobs(&self) -> Result<(BTreeSet<BlobId>, BTreeSet<BlobId>)> {
        let (mut spared, mut bundles) = (BTreeSet::new(), BTreeSet::new());
        for word in overruled(&self.db)? {
            match word {
                Word::Freed(blob, _) => spared.extend([blob]),
                Word::Bundled(id, slot, former) => {
                    spared.extend(self.upload_row(id)?.blobs().chain(former.map(|it| it.blob())));
                    bundles.insert(slot.blob());
                }
            }
        }
        Ok((spared, bundles))
    }

    /// False if every store has answered that it lacks a blob.
    #[boxed]
    pub(crate) async fn may_be_stored(&self, blob: BlobId) -> Result<bool> {
        let row = self.upload_row(blob.upload)?;
        for layout in self.with(|state| state.every_place(&row, blob)) {
            let stores = self.reach.existing(&layout.stores).into_iter();
            let looks =
                Vec::from_iter(stores.map(|it| self.reach.holds(it, layout.name(), Traffic::Move)));
            if concurrently(LOOKS_AT_ONCE, looks).boxed().await.iter().any(|it| *it != Ok(false)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Upholds the word on each member that nothing needs, or that its bundle is read to hold.
    #[boxed]
    async fn rule_on_bundled(
        &self,
        words: &[Word],
        needed: &BTreeSet<BlobId>,
    ) -> Result<Vec<Ruling>> {
        let (mut rulings, mut by_holder) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for &word in words {
            let Word::Bundled(id, slot, _) = word else { continue };
            match needed.range(id.blob(0)..=id.blob(u32::MAX)).next() {
                None => rulings.push(Ruling { word, is_upheld: true }),
                Some(_) => by_holder.entry(slot.blob()).or_default().push((word, id, slot)),
            }
        }
        if !by_holder.is_empty() {
            // A new bundle may be too young to show.
            self.clock().sleep(self.staleness()).await;
        }
        let reads = by_holder.into_iter().map(|(holder, members)| async move {
            let row = self.upload_row(holder.upload)?;
            let mut places = self.with(|state| state.every_place(&row, holder));
            places.retain(|_| row.hash(holder.index).is_some() && row.is_kept(holder.index));
            let plain = self.read_any(places, &row, holder).await?;
            let rule = |(word, id, slot)| {
                let member = UploadRow { slot: Some(slot), ..(*self.upload_row(id)?).clone() };
                let plain = plain.as_ref().filter(|_| member.size_as_member().is_some());
                let is_upheld = plain.is_some_and(|it| self.cut_from_bundle(&member, it).is_some());
                Ok::<_, Error>(Ruling { word, is_upheld })
            };
            members.into_iter().map(rule).collect::<Result<Vec<_>>>()
        });
        rulings
            .extend(try_concurrently(BUNDLES_AT_ONCE, reads).boxed().await?.into_iter().flatten());
        Ok(rulings)
    }

    fn record_rulings(&self, rulings: Vec<Ruling>) -> Result<()> {
        let apply = |row: &mut UploadRow, ruling: &Ruling| match (ruling.word, ruling.is_upheld) {
            (Word::Freed(blob, epoch), true) => _ = row.freed.entry(blob.index).or_insert(epoch),
            (Word::Freed(blob, _), false) => _ = row.freed.remove(&blob.index),
            (Word::Bundled(_, slot, _), true) => row.slot = row.slot.max(Some(slot)),
            (Word::Bundled(_, slot, former), false) if row.slot == Some(slot) => row.slot = former,
            (Word::Bundled(..), false) => {}
        };
        rulings.chunks(RULINGS_PER_UPDATE).try_for_each(|rulings| {
            self.update(|state, update| {
                for ruling in rulings {
                    let (Word::Freed(BlobId { upload, .. }, _) | Word::Bundled(upload, ..)) =
                        ruling.word;
                    state.edit_upload(update, upload, |row| apply(row, ruling))?;
                    update.tx.put(ruling.word.key(), ruling);
                    update.rare.extend((!ruling.is_upheld).then_some("a lender spared a blob"));
                }
                Ok(())
            })
        })
    }
}
