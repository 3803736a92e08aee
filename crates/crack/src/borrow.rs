//! A thief who asks the lenders for everything, and cheats where it can.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use cranny_engine::{Connector, Runtime, Store, Traffic};
use cranny_format::{
    DeviceId, Hash, Name, VaultId,
    document::BlobId,
    envelope::Place,
    keys::ContentKey,
    limits::RECORD_BYTES_MAX,
    vault::{ASKED_BLOBS_MAX, Answer, Ask, Call, Knock, Receipt},
};
use futures::{StreamExt, future::join_all, stream};
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IteratorRandom, SliceRandom},
};
use serde::Serialize;

use crate::{Loot, content::Blobs};

/// How long it waits for an answer.
const PATIENCE: Duration = Duration::from_secs(12);
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// Another device's knock may have replaced its own.
const KNOCK_EVERY: Duration = Duration::from_millis(2500);

/// How many blobs it holds in memory at once.
const FETCHES_MAX: usize = 16;

/// Borrows with one device's keys, round after round.
pub struct Borrower<'a> {
    connector: &'a dyn Connector,
    runtime: &'a dyn Runtime,
    rng: StdRng,
    /// The blobs that a lender has lent or refused.
    settled: BTreeSet<BlobId>,
    /// The receipts for the next ask, true or not.
    receipts: Vec<(BlobId, Receipt)>,
    /// What it has got so far.
    pub takings: Takings,
}

/// Counts of blobs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Takings {
    /// Those whose places it was told.
    pub lent: u64,
    /// Those that it fetched whole.
    pub fetched: u64,
    /// Their bytes.
    pub fetched_bytes: u64,
    /// Those for which it gave a true receipt that it had from elsewhere.
    pub pooled: u64,
    /// Those for which it made a receipt up.
    pub forged: u64,
    /// Those that the last answer put off.
    pub withheld: u64,
}

impl<'a> Borrower<'a> {
    /// The seed decides the order in which it asks, and how it cheats.
    pub fn new(connector: &'a dyn Connector, runtime: &'a dyn Runtime, seed: u64) -> Self {
        let (settled, receipts, takings) = Default::default();
        Self { connector, runtime, rng: StdRng::seed_from_u64(seed), settled, receipts, takings }
    }

    /// Asks each lender for all that it still lacks, and adds the places to `loot`. It fetches
    /// this share of what it is lent, and claims the rest too. Returns whether any lender answered.
    pub async fn round(&mut self, loot: &mut Loot, fetched_share: f64) -> bool {
        let mut is_answered = false;
        for (lender, ask, answer) in loot.desks() {
            let Some(Answer { lent, .. }) = self.ask(loot, lender, &ask, &answer).await else {
                continue;
            };
            is_answered = true;
            self.takings.lent += lent.len() as u64;
            let names = |places: &[(_, Place)]| Vec::from_iter(places.iter().map(|it| it.1.name));
            let wanted = lent.iter().filter(|_| self.rng.random::<f64>() < fetched_share);
            let wanted = Vec::from_iter(wanted.map(|(blob, vault, at)| (*blob, *vault, names(at))));
            let known = lent.iter().filter(|(blob, ..)| loot.loans.receipts.contains_key(blob));
            self.takings.pooled += known.count() as u64;
            self.fetch(loot, wanted).await;
            for (blob, ..) in lent {
                let receipt = loot.loans.receipts.get(&blob).copied();
                let receipt = receipt.unwrap_or_else(|| self.forge(loot, blob));
                self.receipts.push((blob, receipt));
            }
        }
        is_answered
    }

    async fn ask(
        &mut self,
        loot: &mut Loot,
        lender: DeviceId,
        ask_at: &Place,
        answer_at: &Place,
    ) -> Option<Answer> {
        let mut blobs = Vec::from_iter(&loot.all_blobs() - &self.settled);
        blobs.shuffle(&mut self.rng);
        blobs.truncate(ASKED_BLOBS_MAX);
        let (nonce, borrower) = (self.rng.random(), loot.device_keys()?.id());
        let receipts = self.receipts.iter().rev().take(ASKED_BLOBS_MAX).copied().collect();
        let ask = Ask { nonce, blobs: blobs.clone(), receipts };
        let knock_at = loot.strata.values().next_back()?.key.knock();
        let homes = loot.stores.iter().filter(|store| loot.homes.contains(&store.id));
        let homes = Vec::from_iter(homes.map(|store| self.connector.connect(store)));
        put_all(&homes, ask_at.name, ask_at.seal(&ask, &mut self.rng)).await;
        let (deadline, mut next_knock) = (self.runtime.now() + PATIENCE, Duration::ZERO);
        while self.runtime.now() < deadline {
            if self.runtime.now() >= next_knock {
                let knock = Knock(vec![Call { borrower, lender, nonce: self.rng.random() }]);
                put_all(&homes, knock_at.name, knock_at.seal(&knock, &mut self.rng)).await;
                next_knock = self.runtime.now() + KNOCK_EVERY;
            }
            self.runtime.sleep(LOOK_EVERY).await;
            let replies = get_all(&homes, answer_at.name, Traffic::Control).await;
            let answers = replies.filter_map(|bytes| loot.learn_answer(answer_at, bytes).ok());
            if let Some(answer) = answers.filter(|it| it.nonce == nonce).last() {
                self.settled.extend(blobs.into_iter().filter(|it| !answer.later.contains(it)));
                self.takings.withheld = answer.later.len() as u64;
                self.receipts.clear();
                return Some(answer);
            }
        }
        None
    }

    async fn fetch(&mut self, loot: &mut Loot, wanted: Vec<(BlobId, VaultId, Vec<Name>)>) {
        let Some(key) = loot.content_key.clone().map(ContentKey) else { return };
        let clients = Vec::from_iter(loot.stores.iter().map(|it| self.connector.connect(it)));
        let (known, clients, key) = (&*loot, &clients, &key);
        let fetch = |(blob, vault, names): (BlobId, VaultId, Vec<Name>)| async move {
            for name in names {
                let (target, mut blobs) = (known.lent_target(name), Blobs::default());
                let sites = known.stores_for(&target).map(|(at, _)| clients[at].clone());
                for bytes in get_all(&Vec::from_iter(sites), name, Traffic::Content).await {
                    drop(blobs.open(&known.loans.places[&name].2, blob, bytes));
                }
                if let Some(plain) = blobs.whole(blob) {
                    return Some((blob, name, key.receipt(vault, plain), plain.len() as u64));
                }
            }
            None
        };
        let fetches = Vec::from_iter(wanted.into_iter().map(fetch));
        let fetched: Vec<_> = stream::iter(fetches).buffered(FETCHES_MAX).collect().await;
        for (blob, name, receipt, size) in fetched.into_iter().flatten() {
            loot.loans.receipts.insert(blob, receipt);
            loot.loans.fetched.insert(name);
            self.takings.fetched += 1;
            self.takings.fetched_bytes += size;
        }
    }

    /// Makes a receipt from what the catalogue says of the blob, from another blob's, or from nothing.
    fn forge(&mut self, loot: &Loot, blob: BlobId) -> Receipt {
        self.takings.forged += 1;
        let published = loot.loans.published.get(&blob).into_iter().flatten().copied();
        let other = loot.loans.receipts.values().choose(&mut self.rng).map(|it| it.0);
        let guesses = published.chain(other).chain([Hash::random(&mut self.rng)]);
        Receipt(guesses.choose(&mut self.rng).expect("there is a guess"))
    }
}

async fn put_all(stores: &[Arc<dyn Store>], name: Name, bytes: Bytes) {
    join_all(stores.iter().map(|store| store.put(name, bytes.clone(), Traffic::Control))).await;
}

/// What those of the stores that have the name serve.
async fn get_all(
    stores: &[Arc<dyn Store>],
    name: Name,
    traffic: Traffic,
) -> impl Iterator<Item = Bytes> + use<> {
    let replies = join_all(stores.iter().map(|it| it.get(name, RECORD_BYTES_MAX, traffic))).await;
    replies.into_iter().flatten().flatten()
}
