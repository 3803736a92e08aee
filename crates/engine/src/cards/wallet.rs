//! A device's end of its card's log. All of its spaces share that.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use cranny_format::{
    Hash, SpaceId,
    card::{Card, Cursor, Mark, Record, Recorded, Sheet, Stub, trace_of},
    encode,
    enrolment::Profile,
    epoch::StoreSpec,
    keys::{DeviceKeys, Identity, Secret},
};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::{
    health::missing_receipt,
    outside::{Homes, Outside},
    vetting::withhold,
};
use crate::{DiskError, Result, tasks::try_concurrently};

pub(super) const RECORDS_AT_ONCE: usize = 32;

/// What a device keeps of its own cards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stubs {
    /// The one card that it keeps up to date.
    pub live: Option<Stub>,
    /// The cancelled ones that each space has yet to be rid of.
    pub ending: BTreeMap<SpaceId, BTreeSet<Identity>>,
}

impl Stubs {
    /// The live card, unless it has turned out to be cancelled.
    pub fn standing(self) -> Option<Stub> {
        self.live.filter(|stub| !stub.has(Mark::Cancelled))
    }

    /// Tells the live card nothing more, and has each space that it knows get rid of it.
    pub(super) fn note_cancelled(&mut self) {
        let Some(stub) = &mut self.live else { return };
        for space in stub.recorded.keys().filter(|id| Mark::of(**id).is_none()) {
            self.ending.entry(*space).or_default().insert(stub.card);
        }
        stub.set(Mark::Cancelled, true);
    }
}

/// Where a device keeps its [`Stubs`].
pub trait WalletDisk: Send + Sync {
    /// Reads them.
    fn stubs(&self) -> Result<Stubs, DiskError>;

    /// Replaces them, atomically and durably.
    fn save_stubs(&self, stubs: &Stubs) -> Result<(), DiskError>;
}

/// A device's own cards.
#[derive(Clone)]
pub struct Wallet {
    pub(super) outside: Outside,
    pub(super) disk: Arc<dyn WalletDisk>,
    /// Held from reading the stubs until saving them.
    pub(super) turn: Arc<tokio::sync::Mutex<()>>,
    /// The URLs of the stores that a command has found silent, while that lasts.
    silent: Arc<parking_lot::Mutex<Weak<Vec<String>>>>,
    /// Each entry that is under way has a receiver.
    entries: watch::Sender<()>,
}

impl Wallet {
    /// A device must have only one, which it clones.
    pub fn new(outside: Outside, disk: Arc<dyn WalletDisk>) -> Self {
        Self {
            outside,
            disk,
            turn: Arc::default(),
            silent: Arc::default(),
            entries: watch::Sender::new(()),
        }
    }

    /// Counts an entry as under way for as long as the result is kept.
    pub(crate) fn begin_entry(&self) -> watch::Receiver<()> {
        self.entries.subscribe()
    }

    /// Whether the card may have been told of an entry whose keys have yet to reach the disk.
    pub fn is_entering(&self) -> bool {
        self.entries.receiver_count() > 0
    }

    /// Takes the stores at these URLs for silent, with no further trial, for as long as the result is kept.
    pub fn do_without(&self, urls: Vec<String>) -> impl Send + Sync + use<> {
        let urls = Arc::new(urls);
        *self.silent.lock() = Arc::downgrade(&urls);
        urls
    }

    pub(super) fn is_silent(&self, store: &StoreSpec) -> bool {
        self.silent.lock().upgrade().is_some_and(|urls| urls.contains(&store.url))
    }

    /// What it holds now.
    pub fn stubs(&self) -> Result<Stubs> {
        Ok(self.disk.stubs()?)
    }

    /// Puts a new card's first records, whose names never reach the disk. If this fails, draw another card.
    #[boxed]
    pub async fn begin(
        &self,
        card: &Card,
        owner: Profile,
        mut sheets: Vec<Sheet>,
        unreached: BTreeMap<u16, String>,
    ) -> Result<Stub> {
        let (homes, mut stub) = (&self.outside.homes(&card.stores), card.stub());
        let marks =
            unreached.keys().flat_map(|it| [Mark::Unreached(*it), Mark::ToldUnreached(*it)]);
        marks.chain([Mark::Surveyed]).for_each(|mark| stub.set(mark, true));
        let stores = Vec::from_iter(sheets.iter().flat_map(|sheet| sheet.stores.clone()));
        let strong = self.vet(&stores, &card.stores, &[]).await;
        stub.recorded.extend(sheets.iter_mut().map(|it| (it.space, prepare(it, &strong))));
        sheets.iter().for_each(|sheet| note_told(&mut stub, sheet));
        let owner = Record::Owner { member: owner.member, device: owner.device };
        let sheets = sheets.into_iter().map(Box::new).map(Record::Sheet);
        let unreached =
            unreached.into_iter().map(|(trace, folder)| Record::Unreached { trace, folder });
        let puts =
            Vec::from_iter([owner].into_iter().chain(sheets).chain(unreached).map(|record| {
                let place = stub.next.advance();
                async move { homes.write(&place, &record).await }
            }));
        try_concurrently(RECORDS_AT_ONCE, puts).await?;
        let [first, last] = [0, stub.next.position - 1].map(|at| stub.tie.receipt(at));
        futures::try_join!(homes.write(&first, &()), homes.write(&last, &()))?;
        stub.set(Mark::FirstReceipt, true);
        Ok(stub)
    }

    /// Makes `new` the live card. The former one, and any others that `spaces` lists, are cancelled
    /// there by [`Space::keep_card`](crate::Space::keep_card).
    #[boxed]
    pub async fn replace(
        &self,
        new: Option<Stub>,
        spaces: BTreeMap<SpaceId, Vec<Identity>>,
    ) -> Result<()> {
        let _turn = self.turn.lock().await;
        let mut stubs = self.stubs()?;
        let old = std::mem::replace(&mut stubs.live, new);
        for (space, others) in spaces {
            for card in others.into_iter().chain(old.as_ref().map(|stub| stub.card)) {
                stubs.ending.entry(space).or_default().insert(card);
            }
        }
        self.disk.save_stubs(&stubs)?;
        if let Some(old) = old {
            // The card's stores may be gone for good. Its trails then tell it.
            self.put_cancellation(old).await;
        }
        Ok(())
    }

    /// Ends the live card only if it will know that. With no space left, no trail could tell it.
    #[boxed]
    pub async fn end(&self) -> Result<()> {
        let _turn = self.turn.lock().await;
        let mut stubs = self.stubs()?;
        let Some(stub) = stubs.live.take() else { return Ok(()) };
        if stub.has(Mark::Cancelled) || self.put_cancellation(stub).await {
            self.disk.save_stubs(&stubs)?;
        }
        Ok(())
    }

    /// Takes a space's word that a card was cancelled, which this disk has forgotten.
    pub(super) async fn recall_cancellation(&self, card: &Identity) -> Result<()> {
        let _turn = self.turn.lock().await;
        let mut stubs = self.stubs()?;
        if let Some(stub) = stubs.clone().standing().filter(|it| it.card == *card) {
            stubs.note_cancelled();
            self.disk.save_stubs(&stubs)?;
            self.put_cancellation(stub).await;
        }
        Ok(())
    }

    /// Says whether the stores have it.
    async fn put_cancellation(&self, mut stub: Stub) -> bool {
        let homes = self.outside.homes(&stub.stores);
        let last = async {
            if catch_up(&homes, &mut stub).await? {
                homes.write(&stub.next.advance(), &Record::Cancelled).await?;
            }
            Result::<()>::Ok(())
        };
        self.outside.runtime.timeout(2 * homes.reach.lease_length(), last).await == Some(Ok(()))
    }

    /// Keeps every later record from the copies of this disk that are made before `seal` has run.
    pub async fn outdate_copies<T>(&self, seal: impl FnOnce() -> T) -> Result<T> {
        let _turn = self.turn.lock().await;
        self.edit(|stub| stub.set(Mark::Copied, true)).map(|()| seal())
    }

    /// The caller holds the turn.
    pub(super) fn edit(&self, edit: impl FnMut(&mut Stub)) -> Result<()> {
        let mut stubs = self.stubs()?;
        stubs.live.iter_mut().for_each(edit);
        Ok(self.disk.save_stubs(&stubs)?)
    }

    pub(super) async fn forget_ended(
        &self,
        space: SpaceId,
        cards: &BTreeSet<Identity>,
    ) -> Result<()> {
        let _turn = self.turn.lock().await;
        let mut stubs = self.stubs()?;
        stubs.ending.retain(|other, ending| *other != space || ending != cards);
        Ok(self.disk.save_stubs(&stubs)?)
    }

    /// Adds a record to a card's log if that card is still the live one, unless it says nothing new.
    #[boxed]
    pub async fn append(&self, card: &Identity, mut record: Record) -> Result<()> {
        let (space, recorded) = match &mut record {
            Record::Sheet(sheet) => {
                let strong = self.grown_strong(sheet.space, &sheet.stores).await?;
                (Some(sheet.space), Some(prepare(sheet, &strong)))
            }
            Record::Left(space) => (Some(*space), None),
            _ => (None, None),
        };
        let _turn = self.turn.lock().await;
        let Stubs { live: Some(mut stub), ending } = self.stubs()? else { return Ok(()) };
        let before = space.and_then(|space| stub.recorded.remove(&space));
        if stub.card != *card || stub.has(Mark::Cancelled) || before.is_some() && before == recorded
        {
            return Ok(());
        }
        let save = |stub: &Stub| {
            self.disk.save_stubs(&Stubs { live: Some(stub.clone()), ending: ending.clone() })
        };
        let homes = self.outside.homes(&stub.stores);
        // The next receipt must not hide a loss. One that is only stale shows by the next look.
        stub.missed = missing_receipt(&homes, &stub).await?;
        if !catch_up(&homes, &mut stub).await? {
            let mut stubs = self.stubs()?;
            stubs.note_cancelled();
            return Ok(self.disk.save_stubs(&stubs)?);
        }
        // A put that fails may land later, so nothing else may ever be put under its name.
        let queue = |stub: &mut Stub, record: &Record| {
            let place = stub.next.advance();
            stub.unsent = Some((place.name, place.seal(record, &mut self.outside.runtime.rng())));
        };
        if stub.has(Mark::Copied) {
            let keys = DeviceKeys::new(Secret::random(&mut self.outside.runtime.rng()));
            let start = Cursor::fork(stub.next.position, &keys.pair(card));
            // From the new chain, `send` could not name the one, and `missing_receipt` looks for the other.
            let [fork, before] =
                [stub.next.position, start.position - 2].map(|at| stub.tie.receipt(at));
            futures::try_join!(homes.write(&fork, &()), homes.write(&before, &()))?;
            queue(&mut stub, &Record::Fork(keys.identity()));
            stub.next = start;
            stub.set(Mark::Copied, false);
            save(&stub)?;
            send(&homes, &mut stub).await?;
        }
        queue(&mut stub, &record);
        let entering = space.map(|id| Mark::of(id).unwrap_or(Mark::Entering(trace_of(id))));
        let is_entering = matches!(&record, Record::Sheet(sheet) if sheet.audience.is_none());
        if let Some(mark) = entering.filter(|mark| is_entering || Some(mark.id()) == space) {
            stub.set(mark, true);
        }
        if let Record::Unreached { trace, .. } | Record::Reached(trace) = record {
            stub.set(Mark::Unreached(trace), true);
            stub.set(Mark::ToldUnreached(trace), false);
        }
        save(&stub)?;
        send(&homes, &mut stub).await?;
        entering.into_iter().for_each(|mark| stub.set(mark, is_entering));
        if let Record::Sheet(sheet) = &record {
            note_told(&mut stub, sheet);
        }
        match record {
            Record::Unreached { trace, .. } => stub.set(Mark::ToldUnreached(trace), true),
            Record::Reached(trace) => stub.set(Mark::Unreached(trace), false),
            _ => stub.recorded.extend(space.zip(recorded)),
        }
        Ok(save(&stub)?)
    }

    /// Those of a space's stores that the live card must not be told of after all.
    pub(super) async fn grown_strong(
        &self,
        space: SpaceId,
        stores: &[StoreSpec],
    ) -> Result<Vec<StoreSpec>> {
        let Some(stub) = self.stubs()?.live else {
            return Ok(self.vet(stores, &[], &[]).await);
        };
        let before = stub.recorded.get(&space);
        let is_told = |store: &&StoreSpec| {
            was_told(&stub, space, store)
                && before.is_none_or(|it| !it.withheld.contains(&store.id))
        };
        let told = Vec::from_iter(stores.iter().filter(is_told).cloned());
        Ok(self.vet(stores, &stub.stores, &told).await)
    }
}

pub(super) fn hash_of(sheet: &Sheet) -> Hash {
    Hash::of(&encode(sheet))
}

/// Whether a card has a store's credential. An earlier release did not note what it told.
pub(super) fn was_told(stub: &Stub, space: SpaceId, store: &StoreSpec) -> bool {
    stub.has(stub.mark_of(store)) || stub.recorded.contains_key(&space) && !stub.has(Mark::Surveyed)
}

fn note_told(stub: &mut Stub, sheet: &Sheet) {
    sheet.stores.iter().for_each(|store| stub.set(stub.mark_of(store), true));
}

/// Takes the `strong` stores out of a sheet.
fn prepare(sheet: &mut Sheet, strong: &[StoreSpec]) -> Recorded {
    let withheld = sheet.stores.iter().filter(|it| strong.contains(it)).map(|it| it.id).collect();
    let recorded = Recorded { hash: hash_of(sheet), withheld };
    withhold(sheet, &recorded.withheld);
    recorded
}

/// Moves to the end of the log, since this disk may be a backup. Says `false` if that is a cancellation.
async fn catch_up(homes: &Homes, stub: &mut Stub) -> Result<bool> {
    loop {
        send(homes, stub).await?;
        let mut next = stub.next.clone();
        let place = next.advance();
        let opens = |copy| place.open::<Record>(copy).is_ok();
        let mut copies = homes.sound_copies(place.name, &opens).await?.into_iter();
        match copies.find_map(|copy| Some((place.open(copy.clone()).ok()?, copy))) {
            None => return Ok(true),
            Some((Record::Cancelled, _)) => return Ok(false),
            // It may have reached only one store.
            Some((_, copy)) => (stub.next, stub.unsent) = (next, Some((place.name, copy))),
        }
    }
}

async fn send(homes: &Homes, stub: &mut Stub) -> Result<()> {
    if let Some((name, bytes)) = stub.unsent.take() {
        let receipt = stub.tie.receipt(stub.next.position - 1);
        homes.put(name, bytes).await?;
        homes.write(&receipt, &()).await?;
    }
    Ok(())
}
