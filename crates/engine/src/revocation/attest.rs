//! An admin's word that a store served no name of some [batches](super::batches).
//!
//! The word lies on that store, so it goes back with any backup that brings those names back. Each admin
//! gets a copy that only it and the author can name, and takes none from an admin that is revoked (I8).
//!
//! It has two halves. One is put before the looks and one after them, and only what is in both counts.
//! So a restore between the last look and the put undoes it too.
//!
//! A backup that is copied onto a store leaves the word there, so none counts where a batch's signs show.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{DeviceId, StoreId, envelope::Place, epoch::EpochId};
use futures::FutureExt;
use rand::RngExt;

use super::batches::{Batch, Look, Subject};
use crate::{
    Error, Result, Space, Traffic,
    reach::{Cover, Need},
    tasks::{concurrently, try_concurrently},
    trace,
};

/// The most batches that an attestation lists. Older ones are looked at again if they are needed.
const BATCHES_MAX: usize = 8192;
const BATCHES_AT_ONCE: usize = 2;
const REQUESTS_AT_ONCE: usize = 128;

/// The start of a batch's digest.
type Tag = [u8; 16];

/// One half: batches, each with a number that was drawn for its look.
type Half = BTreeMap<Tag, u32>;

/// What each admin has attested of one store.
type Words = BTreeMap<DeviceId, Half>;

/// Some batches, each with the stores that are yet to be asked for it.
pub(crate) type Due = Vec<(Batch, Vec<StoreId>)>;

fn tag(batch: &Batch) -> Tag {
    std::array::from_fn(|at| batch.digest.0[at])
}

impl Space {
    /// Succeeds once no store serves what was archived or bundled in these epochs.
    #[boxed]
    pub(crate) async fn confirm_batches(&self, epochs: &[EpochId]) -> Result<()> {
        let wanted = BTreeSet::from_iter(epochs);
        loop {
            let batches = self.batches(|it| wanted.contains(it)).await?;
            let (words, signs) = (self.unattested(batches.clone(), 1), self.resurfaced(batches));
            let (mut due, back) = tokio::try_join!(biased; words, signs)?;
            for (batch, store) in back {
                match due.iter_mut().find(|(other, _)| other.subject == batch.subject) {
                    Some((_, stores)) if stores.contains(&store) => {}
                    Some((_, stores)) => stores.push(store),
                    None => due.push((batch, vec![store])),
                }
            }
            if self.attest(&due).await? {
                return Ok(());
            }
        }
    }

    /// What neither this admin nor as many `others` have attested.
    #[boxed]
    pub(crate) async fn unattested(&self, batches: Vec<Batch>, others: usize) -> Result<Due> {
        let stores = BTreeSet::from_iter(batches.iter().flat_map(|batch| batch.stores.clone()));
        let reads = self.reach.existing(&Vec::from_iter(stores)).into_iter();
        let reads = reads.map(|store| async move { Ok((store, self.words_on(store).await?)) });
        let words = BTreeMap::from_iter(try_concurrently(REQUESTS_AT_ONCE, reads).boxed().await?);
        let due = |batch: Batch| {
            let is_short = |words: &Words| {
                let has = |half: &&Half| half.contains_key(&tag(&batch));
                words.get(&self.me).filter(has).is_none()
                    && words.values().filter(has).count() < others
            };
            let mut stores = batch.stores.clone();
            stores.retain(|store| words.get(store).is_some_and(is_short));
            (!stores.is_empty()).then_some((batch, stores))
        };
        Ok(batches.into_iter().filter_map(due).collect())
    }

    /// Looks at batches, sweeps what shows, and attests the rest. Returns false if it has instead found
    /// that they have more names than it knew.
    #[boxed]
    pub(crate) async fn attest(&self, due: &Due) -> Result<bool> {
        if due.is_empty() {
            return Ok(true);
        }
        let measures = due.iter().map(|(batch, _)| async move {
            match batch.subject {
                Subject::Logs(epoch) => self.measure_logs(&self.stratum(epoch)).await,
                Subject::Members(_) => Ok(false),
            }
        });
        if try_concurrently(BATCHES_AT_ONCE, measures).boxed().await?.contains(&true) {
            return Ok(false);
        }
        // A backup may have the first half together with what was swept, so that needs a new one.
        let swept = self.look_between_halves(due, Look::First).await?;
        self.look_between_halves(&swept, Look::ReadBack).await?;
        trace::step(self.me, "attested");
        Ok(true)
    }

    /// Attests what no name is served of, and returns the rest.
    #[boxed]
    async fn look_between_halves(&self, due: &Due, look: Look) -> Result<Due> {
        let all = self.all_batches().await?;
        let known = &BTreeSet::from_iter(all.iter().rev().take(BATCHES_MAX).map(tag));
        let (number, mut new) = (self.rng().random(), BTreeMap::<StoreId, Half>::new());
        for (batch, stores) in due {
            stores.iter().for_each(|it| _ = new.entry(*it).or_default().insert(tag(batch), number));
        }
        let beginnings = new.iter().map(|(store, new)| async move {
            let mut half = self.word_of(self.me, *store).await?;
            half.retain(|tag, _| known.contains(tag));
            half.extend(new);
            self.put_half(*store, false, &half).await.map(|()| *store)
        });
        // A store that takes no put is asked for these names again the next time.
        let begun = concurrently(REQUESTS_AT_ONCE, beginnings).boxed().await;
        let looks = due.iter().map(|(batch, stores)| async move {
            Ok((batch.clone(), self.look_at_batch(batch, stores, look).await?))
        });
        let mut swept = try_concurrently(BATCHES_AT_ONCE, looks).boxed().await?;
        swept.retain(|(_, stores)| !stores.is_empty());
        for (batch, stores) in &swept {
            stores.iter().for_each(|store| _ = new.entry(*store).or_default().remove(&tag(batch)));
        }
        let new = &new;
        let ends = begun.into_iter().flatten().map(|store| async move {
            let mut half = self.read_half(self.me, store, true).await?;
            half.retain(|tag, _| known.contains(tag));
            half.extend(&new[&store]);
            self.put_half(store, true, &half).await
        });
        let ends = concurrently(REQUESTS_AT_ONCE, ends).boxed().await;
        ends.into_iter().try_for_each(|it| it.or_else(Error::unless_transient)).map(|()| swept)
    }

    fn attesters(&self) -> BTreeSet<DeviceId> {
        self.with(|state| state.acting_admins().chain([self.me]).collect())
    }

    async fn words_on(&self, store: StoreId) -> Result<Words> {
        let read = |admin| async move { Ok((admin, self.word_of(admin, store).await?)) };
        let words = try_concurrently(REQUESTS_AT_ONCE, self.attesters().into_iter().map(read));
        Ok(Words::from_iter(words.boxed().await?))
    }

    async fn word_of(&self, admin: DeviceId, store: StoreId) -> Result<Half> {
        let halves = [false, true].map(|is_second| self.read_half(admin, store, is_second));
        let [first, second] = halves;
        let (first, mut second) = tokio::try_join!(biased; first, second)?;
        second.retain(|tag, number| first.get(tag) == Some(number));
        Ok(second)
    }

    async fn read_half(&self, admin: DeviceId, store: StoreId, is_second: bool) -> Result<Half> {
        let Some(place) = self.half_place(admin, (admin, self.me), store, is_second) else {
            return Ok(Half::new());
        };
        let (stores, open) = ([store], |bytes| place.open::<Half>(bytes).ok());
        let found = self.reach.find(&stores, place.name, Need::All, Traffic::Repair, open).await?;
        Ok(found.values.into_iter().next().unwrap_or_default())
    }

    async fn put_half(&self, store: StoreId, is_second: bool, half: &Half) -> Result<()> {
        let places = self.attesters().into_iter();
        let places = places.filter_map(|to| self.half_place(to, (self.me, to), store, is_second));
        let puts = places.map(|place| async move {
            let sealed = place.seal(half, &mut self.rng());
            self.reach.put(&Cover::READ_LEASE, store, place.name, sealed, Traffic::Repair).await
        });
        try_concurrently(REQUESTS_AT_ONCE, puts).boxed().await.map(drop)
    }

    fn half_place(
        &self,
        other: DeviceId,
        (from, to): (DeviceId, DeviceId),
        store: StoreId,
        is_second: bool,
    ) -> Option<Place> {
        let pair = self.reach.pair(&self.keys, &self.with(|state| state.identity(other))?);
        Some(pair.attestation(from, to, store, is_second))
    }
}
