//! Reading deletions back.
//!
//! An object that is served after its deletion means a store that is staler than its bound, a store
//! that does not delete, or a thief who puts it back. The first is waited out. The others look alike,
//! so they hold up none of a revocation's work, and only its verdict.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use cranny_format::{
    Name, StoreId,
    epoch::StoreSpec,
    limits::SMALL_RECORD_BYTES_MAX,
    manifest::Job,
    pickup::{Ticket, read_quorum},
};
use cranny_revocation::verdict::Fault;
use rand::RngExt;

use crate::{
    Error, Result, Safeguard, Space, Traffic,
    blobs::Ground,
    reach::{Cover, Named, Object, Reach, Verb, leeway::Leeway},
    tasks::{concurrently, try_concurrently},
};

const REQUESTS_AT_ONCE: usize = 128;

/// A store may be stale for only some of its answers, so a few objects are asked for this often.
const ANSWERS_MIN: usize = 16;

/// The first age at which a store that broke a bound of zero is asked again.
const AGE_MIN: Duration = Duration::from_millis(500);

/// A store that still gives an old answer after this long does not count as merely stale.
const AGE_MAX: Duration = Duration::from_secs(60);
/// The same for a store for content only, whose bound slows nothing but moves.
const CONTENT_AGE_MAX: Duration = Duration::from_secs(900);

/// What is put under the fresh names that show how stale a store is.
const CANARY: Bytes = Bytes::from_static(&[0]);

const STILL_SERVED: Error =
    Error::Waiting("a store still serves an object that it confirmed deleting");

type Copies = Vec<(StoreId, Object)>;

fn copies(named: Vec<(StoreId, impl Named)>) -> Copies {
    named.into_iter().map(|(store, name)| (store, name.into())).collect()
}

/// What was served after its deletion.
#[derive(Default)]
pub(crate) struct Back {
    /// Whether anything had to be deleted again.
    pub was_any: bool,
    /// What is served even after that.
    served: Copies,
    /// The stores on which some of that was never seen absent.
    keepers: BTreeSet<StoreId>,
}

impl Back {
    /// Whether a pickup opens with the shares that are back, and those that were not `deleted`.
    pub fn reopens(&self, reach: &Reach, ticket: &Ticket, deleted: &[(StoreId, Name)]) -> bool {
        let homes = reach.existing(&ticket.homes);
        let shares =
            ticket.homes.iter().enumerate().map(|(at, home)| (*home, ticket.share_name(at)));
        let (gone, left): (Vec<_>, Vec<_>) =
            shares.filter(|it| homes.contains(&it.0)).partition(|it| deleted.contains(it));
        let back = copies(gone).iter().filter(|it| self.served.contains(it)).count();
        back > 0 && back + left.len() >= read_quorum(ticket.homes.len())
    }
}

/// Is told of a store that has proved staler than its bound, with the new bound.
type Raised<'a> = &'a (dyn Fn(StoreSpec) -> Result<()> + Sync);

impl Space {
    /// Succeeds if these deletions took effect. The caller has waited out staleness.
    ///
    /// If a store proves staler than its bound, this raises the bound and fails, so that the caller
    /// starts again with the longer wait.
    #[boxed]
    pub(crate) async fn confirm_gone(
        &self,
        deleted: Vec<(StoreId, impl Named)>,
        traffic: Traffic,
    ) -> Result<()> {
        let back = self.look_for_deleted(copies(deleted), traffic).await?;
        if back.keepers.is_empty() { Ok(()) } else { Err(STILL_SERVED) }
    }

    /// [`Self::confirm_gone`] for a cut-off or a move, which go on past a store that keeps an object.
    #[boxed]
    pub(crate) async fn read_back(
        &self,
        deleted: Vec<(StoreId, impl Named)>,
        traffic: Traffic,
    ) -> Result<Back> {
        let back = self.look_for_deleted(copies(deleted), traffic).await?;
        self.suspect_keepers(&back).map(|()| back)
    }

    fn suspect_keepers(&self, back: &Back) -> Result<()> {
        back.keepers.iter().try_for_each(|store| {
            let nonce = self.rng().random();
            self.update(|state, update| {
                state.suspect(update, *store, Fault::Undeleted, nonce);
                state.places.edit(update, |places| places.times_kept += 1);
                Ok(())
            })
        })
    }

    #[boxed]
    async fn look_for_deleted(&self, deleted: Copies, traffic: Traffic) -> Result<Back> {
        if !self.keeps(Safeguard::StalenessWait) {
            return Ok(Back::default());
        }
        if deleted.iter().any(|(_, object)| object.blob().is_some()) {
            self.release_ripe_deposits().await?;
        }
        let present = self.reach.served_again(deleted, traffic).await?;
        self.delete_again(present, Ground::Replaced, traffic).await
    }

    /// [`Self::confirm_gone`] for a piece of a move, which keeps within the helper's leeway.
    #[boxed]
    pub(crate) async fn confirm_moved(
        &self,
        deleted: Copies,
        leeway: &Leeway,
        job: &Job,
    ) -> Result<()> {
        if !self.keeps(Safeguard::StalenessWait) {
            return Ok(());
        }
        let looks = deleted.into_iter().map(|copy| async move {
            let _room = leeway.admit(&self.reach, 1, 0).await;
            self.reach.still_served(vec![copy], Traffic::Move).await
        });
        let present = try_concurrently(REQUESTS_AT_ONCE, looks).await?;
        let present = BTreeSet::from_iter(present.into_iter().flatten());
        self.suspect_keepers(&self.delete_again(present, Ground::Moved(job), Traffic::Move).await?)
    }

    /// A blob that is back may be from a backup, and so the only copy. It needs a new proof.
    #[boxed]
    async fn delete_again(
        &self,
        present: BTreeSet<(StoreId, Object)>,
        ground: Ground<'_>,
        traffic: Traffic,
    ) -> Result<Back> {
        let pieces = Vec::from_iter(present.iter().filter_map(|(at, it)| Some((*at, it.blob()?))));
        let has_blobs = !pieces.is_empty();
        self.dispose(pieces, ground).await?;
        let back =
            self.reach.delete_again(present, traffic, &|store| self.share_staleness(store)).await?;
        if has_blobs {
            self.release_left_deposits().await?;
        }
        Ok(back)
    }

    /// An admin gives a store's raised bound to everyone, with a rotation.
    fn share_staleness(&self, store: StoreSpec) -> Result<()> {
        let Some(known) = self.stores().into_iter().find(|it| it.id == store.id) else {
            return Ok(());
        };
        let staleness = store.staleness.max(known.staleness);
        match self.change_store(&known, StoreSpec { staleness, ..known.clone() }) {
            // An admin reads the same deletions back before `done`, and finds the same.
            Err(Error::Forbidden(_)) => Ok(()),
            set => set,
        }
    }
}

impl Reach {
    /// [`Space::read_back`], for records, which needs no open space.
    #[boxed]
    pub(crate) async fn read_back(
        &self,
        deleted: Vec<(StoreId, Name)>,
        traffic: Traffic,
        raised: Raised<'_>,
    ) -> Result<Back> {
        let present = self.served_again(copies(deleted), traffic).await?;
        self.delete_again(present, traffic, raised).await
    }

    #[boxed]
    async fn served_again(
        &self,
        deleted: Copies,
        traffic: Traffic,
    ) -> Result<BTreeSet<(StoreId, Object)>> {
        // A move has answers enough, over all its pieces.
        let wanted = if traffic == Traffic::Move { 0 } else { ANSWERS_MIN };
        // Asking again is only a precaution, so a request that fails there holds nothing up.
        let repeats = deleted.iter().cycle().take(wanted.saturating_sub(deleted.len()));
        let repeats = repeats.map(|copy| self.still_served(vec![*copy], traffic));
        let repeats = concurrently(ANSWERS_MIN, Vec::from_iter(repeats));
        let (present, repeats) = tokio::join!(biased; self.still_served(deleted, traffic), repeats);
        let present = repeats.into_iter().flatten().chain([present?]).flatten();
        Ok(present.collect())
    }

    /// Finds out, store by store, whether these copies were put back or are only stale.
    async fn delete_again(
        &self,
        present: BTreeSet<(StoreId, Object)>,
        traffic: Traffic,
        raised: Raised<'_>,
    ) -> Result<Back> {
        if present.is_empty() {
            return Ok(Back::default());
        }
        self.rare("a deleted object was served again");
        let stores: BTreeSet<_> = present.iter().map(|(store, _)| *store).collect();
        let trials = stores.into_iter().filter_map(|store| self.spec(store)).map(|spec| {
            let again = present.iter().filter(|(store, _)| *store == spec.id).copied().collect();
            self.try_deleting(spec, again, traffic, raised)
        });
        let mut all = Back { was_any: true, ..Back::default() };
        for Back { served, keepers, .. } in try_concurrently(REQUESTS_AT_ONCE, trials).await? {
            all.served.extend(served);
            all.keepers.extend(keepers);
        }
        Ok(all)
    }

    /// Deletes records a second time, beside fresh names that no thief knows. The caller has deleted the blobs.
    async fn try_deleting(
        &self,
        store: StoreSpec,
        again: Copies,
        traffic: Traffic,
        raised: Raised<'_>,
    ) -> Result<Back> {
        // A thief needs a moment to put an object back, so each is asked for as soon as it is deleted.
        let (blobs, mut kept): (Copies, _) = again.iter().partition(|it| it.1.blob().is_some());
        kept.extend(self.never_absent(blobs, traffic).await?);
        // Each try has a name of its own, since one that landed after its deletion would pass for a stale answer.
        let put = || async {
            let (name, bytes) = (Name::random(&mut self.runtime().rng()), CANARY);
            self.put(&Cover::READ_LEASE, store.id, name, bytes, traffic).await?;
            Ok((store.id, name.into()))
        };
        let puts = (0..ANSWERS_MIN).map(|_| self.persist((store.id, Verb::Put, traffic), put));
        let canaries: Copies = try_concurrently(REQUESTS_AT_ONCE, puts).await?;
        // Reading them also puts them in any cache that stands before the store.
        let shown = self.time_until_served(&store, &canaries, canaries.len(), traffic).await;
        let deletions = again
            .iter()
            .chain(&canaries)
            .filter_map(|(store, it)| Some(self.delete(*store, it.record()?, traffic)));
        let deletions = Vec::from_iter(deletions);
        try_concurrently(REQUESTS_AT_ONCE, deletions).await?;
        let gone = self.time_until_served(&store, &canaries, 0, traffic);
        let (kept, gone) = tokio::try_join!(biased; self.never_absent(kept, traffic), gone)?;
        let staleness = shown?.max(gone);
        if staleness == store.staleness {
            let (served, kept) =
                (self.still_served(again, traffic).await?, BTreeSet::from_iter(kept));
            // A drive can keep several objects of one name. No thief can prolong this beyond the
            // cancellation of its login, which `done` needs in any case.
            let must_be_gone = store.content_only && (store.can_list || store.can_undelete);
            if must_be_gone && !served.is_empty() {
                return Err(STILL_SERVED);
            }
            let keepers = served.iter().filter(|it| kept.contains(it)).map(|it| it.0).collect();
            return Ok(Back { was_any: true, served, keepers });
        }
        self.rare("a store's staleness bound was raised");
        self.raise_staleness(store.id, staleness);
        raised(StoreSpec { staleness, ..store })?;
        Err(Error::Waiting("a store is staler than its bound, which has been raised"))
    }

    /// How long after a change to these copies the store serves `expected` of them: its bound, or
    /// else twice the age of the oldest wrong answer.
    async fn time_until_served(
        &self,
        store: &StoreSpec,
        copies: &Copies,
        expected: usize,
        traffic: Traffic,
    ) -> Result<Duration> {
        let (changed, mut age) = (self.now(), store.staleness);
        loop {
            self.runtime().sleep_until(changed + age).await;
            if self.count_canaries(copies, traffic).await? == expected {
                return Ok(age);
            }
            if age >= if store.content_only { CONTENT_AGE_MAX } else { AGE_MAX } {
                return Err(STILL_SERVED);
            }
            age = 2 * age.max(AGE_MIN);
        }
    }

    /// How many of these canaries are served. Other bytes are not the store's, and say nothing of its staleness.
    async fn count_canaries(&self, canaries: &Copies, traffic: Traffic) -> Result<usize> {
        let looks = canaries.iter().map(|&(store, name)| async move {
            let get = || self.get(store, name, SMALL_RECORD_BYTES_MAX, traffic);
            match self.promptly(store, get).await? {
                Some(bytes) if bytes != CANARY => Err(self.arrives_spoiled(store)),
                answer => Ok(usize::from(answer.is_some())),
            }
        });
        Ok(try_concurrently(REQUESTS_AT_ONCE, looks).await?.into_iter().sum())
    }

    /// Those of these copies that every one of many looks is served. Records are deleted again in between.
    async fn never_absent(&self, mut copies: Copies, traffic: Traffic) -> Result<Copies> {
        for _ in 0..ANSWERS_MIN {
            copies = self.still_served(copies, traffic).await?;
            let records = copies.iter().filter_map(|(store, it)| Some((*store, it.record()?)));
            let deletions =
                Vec::from_iter(records.map(|(store, it)| self.delete(store, it, traffic)));
            try_concurrently(REQUESTS_AT_ONCE, deletions).await?;
        }
        Ok(copies)
    }

    async fn still_served(&self, copies: Copies, traffic: Traffic) -> Result<Copies> {
        let looks = copies.into_iter().map(|(store, name)| async move {
            Ok(self.holds(store, name, traffic).await?.then_some((store, name)))
        });
        Ok(try_concurrently(REQUESTS_AT_ONCE, looks).await?.into_iter().flatten().collect())
    }
}
