//! A device's end of its card's log. All of its spaces share that.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    Hash, SpaceId,
    card::{Card, Record, Recorded, Sheet, Stub},
    encode,
    enrolment::Profile,
    epoch::StoreSpec,
    keys::Identity,
};
use serde::{Deserialize, Serialize};

use super::{
    log::RECORDS_MAX,
    outside::{Homes, Outside},
    vetting::withhold,
};
use crate::{DiskError, Result, Traffic, reach::Need, tasks::try_concurrently};

const RECORDS_AT_ONCE: usize = 32;

/// What a device keeps of its own cards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stubs {
    /// The one card that it keeps up to date.
    pub live: Option<Stub>,
    /// The cancelled ones that each space has yet to be rid of.
    pub ending: BTreeMap<SpaceId, BTreeSet<Identity>>,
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
    disk: Arc<dyn WalletDisk>,
    /// Held from reading the stubs until saving them.
    turn: Arc<tokio::sync::Mutex<()>>,
}

/// What a card's stores say of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CardHealth {
    /// They take its credentials, and have its log.
    Works,
    /// Somebody has used it.
    Used,
    /// They have lost some of its log, or that is too long.
    Broken,
}

impl Wallet {
    /// A device must have only one, which it clones.
    pub fn new(outside: Outside, disk: Arc<dyn WalletDisk>) -> Self {
        Self { outside, disk, turn: Arc::default() }
    }

    /// What it holds now.
    pub fn stubs(&self) -> Result<Stubs> {
        Ok(self.disk.stubs()?)
    }

    /// Puts a new card's first records, whose names never reach the disk. If this fails, draw another card.
    #[boxed]
    pub async fn begin(&self, card: &Card, owner: Profile, mut sheets: Vec<Sheet>) -> Result<Stub> {
        let (homes, mut stub) = (&self.outside.homes(&card.stores), card.stub());
        let stores = Vec::from_iter(sheets.iter().flat_map(|sheet| sheet.stores.clone()));
        let strong = self.outside.grown_strong(&stores, &card.stores, &[]).await;
        stub.recorded.extend(sheets.iter_mut().map(|it| (it.space, prepare(it, &strong))));
        let owner = Record::Owner { member: owner.member, device: owner.device };
        let sheets = sheets.into_iter().map(Box::new).map(Record::Sheet);
        let puts = Vec::from_iter([owner].into_iter().chain(sheets).map(|record| {
            let place = stub.next.advance();
            async move { homes.write(&place, &record).await }
        }));
        try_concurrently(RECORDS_AT_ONCE, puts).await?;
        homes.write(&stub.tie.receipt(stub.next.position - 1), &()).await?;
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
        if let Some(mut old) = old {
            // The card's stores may be gone for good. Its trails then tell it.
            let homes = self.outside.homes(&old.stores);
            let last = async {
                catch_up(&homes, &mut old).await?;
                homes.write(&old.next.advance(), &Record::Cancelled).await
            };
            self.outside.runtime.timeout(2 * homes.reach.lease_length(), last).await;
        }
        Ok(())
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
            Record::Owner { .. } | Record::Cancelled => (None, None),
        };
        let _turn = self.turn.lock().await;
        let Stubs { live: Some(mut stub), ending } = self.stubs()? else { return Ok(()) };
        let before = space.and_then(|space| stub.recorded.remove(&space));
        if stub.card != *card || before.is_some() && before == recorded {
            return Ok(());
        }
        let save = |stub: &Stub| {
            self.disk.save_stubs(&Stubs { live: Some(stub.clone()), ending: ending.clone() })
        };
        let homes = self.outside.homes(&stub.stores);
        // The next receipt must not hide a loss. One that is only stale shows by the next look.
        stub.missed = missing_receipt(&homes, &stub).await?;
        catch_up(&homes, &mut stub).await?;
        // A put that fails may land later, so nothing else may ever be put under this name.
        let place = stub.next.advance();
        stub.unsent = Some((place.name, place.seal(&record, &mut self.outside.runtime.rng())));
        save(&stub)?;
        send(&homes, &mut stub).await?;
        stub.recorded.extend(space.zip(recorded));
        Ok(save(&stub)?)
    }

    /// Those of a space's stores that the live card must not be told of after all.
    pub(super) async fn grown_strong(
        &self,
        space: SpaceId,
        stores: &[StoreSpec],
    ) -> Result<Vec<StoreSpec>> {
        let live = self.stubs()?.live.map(|mut it| (it.stores, it.recorded.remove(&space)));
        let (printed, before) = live.unwrap_or_default();
        let suspects = before.map(|it| it.withheld).unwrap_or_default();
        Ok(self.outside.grown_strong(stores, &printed, &suspects).await)
    }

    /// Asks a card's stores about it, with the credentials that are printed on it.
    #[boxed]
    pub async fn health(&self, stub: &Stub) -> Result<CardHealth> {
        let homes = self.outside.homes(&stub.stores);
        let (is_used, mut missing) =
            futures::try_join!(self.is_used(stub), missing_receipt(&homes, stub))?;
        if missing.is_some() {
            homes.settle().await;
            missing = missing_receipt(&homes, stub).await?;
        }
        Ok(match missing.is_some() || stub.next.position >= RECORDS_MAX {
            _ if is_used => CardHealth::Used,
            true => CardHealth::Broken,
            false => CardHealth::Works,
        })
    }

    /// A card with two stores needs only one of them, so its device asks both.
    pub(super) async fn is_used(&self, stub: &Stub) -> Result<bool> {
        let (Homes { reach, ids }, place) = (self.outside.homes(&stub.stores), stub.tie.notice());
        let need = if ids.len() == 2 { Need::All } else { Need::Quorum };
        let open = |bytes| place.open::<()>(bytes).ok();
        Ok(!reach.find(&ids, place.name, need, Traffic::Control, open).await?.values.is_empty())
    }
}

pub(super) fn hash_of(sheet: &Sheet) -> Hash {
    Hash::of(&encode(sheet))
}

/// Takes the `strong` stores out of a sheet.
fn prepare(sheet: &mut Sheet, strong: &[StoreSpec]) -> Recorded {
    let withheld = sheet.stores.iter().filter(|it| strong.contains(it)).map(|it| it.id).collect();
    let recorded = Recorded { hash: hash_of(sheet), withheld };
    withhold(sheet, &recorded.withheld);
    recorded
}

/// The receipt that was missed before, or else the latest, if the stores do not show it.
async fn missing_receipt(homes: &Homes, stub: &Stub) -> Result<Option<u64>> {
    let latest = stub.next.position - 1 - u64::from(stub.unsent.is_some());
    for position in stub.missed.into_iter().chain([latest]) {
        if homes.read::<()>(&stub.tie.receipt(position)).await?.is_empty() {
            return Ok(Some(position));
        }
    }
    Ok(None)
}

/// Moves to the end of the log, since this disk may be a backup.
async fn catch_up(homes: &Homes, stub: &mut Stub) -> Result<()> {
    loop {
        send(homes, stub).await?;
        let mut next = stub.next.clone();
        let place = next.advance();
        let mut copies = homes.copies(place.name).await?.into_iter();
        let Some(copy) = copies.find(|copy| place.open::<Record>(copy.clone()).is_ok()) else {
            return Ok(());
        };
        // It may have reached only one store.
        (stub.next, stub.unsent) = (next, Some((place.name, copy)));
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
