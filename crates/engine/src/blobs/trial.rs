//! Telling bytes that a store has spoiled from bytes that were spoiled on their way here.
//!
//! A proxy can replace or cut short every download above some size, however often it is repeated. So bad
//! answers count only between two sound downloads of an object of that size, which no thief can name.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use cranny_format::{
    FORMAT_VERSION, Name, StoreId,
    document::BlobId,
    envelope::{Place, sealed_size},
    layout::{BlobName, Layout},
};
use futures::FutureExt;
use parking_lot::Mutex;

use super::{LOOKS, UNSERVED};
use crate::{
    Error, Result, Space, StoreError, StoreErrorKind, Traffic,
    content::offload,
    leased::litter::{Litter, When},
    reach::Cover,
    tasks::try_concurrently,
};

/// An interrupted trial's object is deleted after so many seconds.
const LEFT_SECONDS: u64 = 600;
const TRIALS_AT_ONCE: usize = 16;

const SPOILED: &str =
    "its answers arrive spoiled, as behind a proxy that limits downloads; try another network";
const UNTRIED: &str = "a copy arrives spoiled, and the store takes no put that would tell its own damage from a \
    proxy's; try another network, or give it room and run `cranny check --repair FOLDER`";

/// The pieces whose last answer in this run did not open.
#[derive(Default)]
pub(super) struct Spoiled(Mutex<BTreeMap<BlobId, Suspects>>);

/// Those of one blob, by name and rank.
type Suspects = BTreeMap<(BlobName, usize), Suspect>;

#[derive(Clone)]
struct Suspect {
    layout: Arc<Layout>,
    /// Whether a trial has shown that the store is to blame.
    is_proven: bool,
}

impl Spoiled {
    /// Notes what came of a get.
    pub fn note(&self, layout: &Arc<Layout>, rank: usize, is_spoiled: bool) {
        let (name, mut all) = (layout.name(), self.0.lock());
        if is_spoiled {
            let suspect = Suspect { layout: layout.clone(), is_proven: false };
            all.entry(name.blob).or_default().entry((name, rank)).or_insert(suspect);
        } else if let Some(pieces) = all.get_mut(&name.blob) {
            pieces.remove(&(name, rank));
        }
    }

    /// Forgets about a blob that has been found.
    pub fn forget(&self, blob: BlobId) {
        self.0.lock().remove(&blob);
    }

    fn unproven(&self, blob: BlobId) -> Vec<(Arc<Layout>, usize)> {
        let all = self.0.lock();
        let pieces = all.get(&blob).into_iter().flatten().filter(|(_, it)| !it.is_proven);
        pieces.map(|((_, rank), it)| (it.layout.clone(), *rank)).collect()
    }

    fn settle(&self, name: BlobName, rank: usize) {
        let mut all = self.0.lock();
        let suspect = all.get_mut(&name.blob).and_then(|it| it.get_mut(&(name, rank)));
        suspect.into_iter().for_each(|it| it.is_proven = true);
    }
}

impl Space {
    /// Fails if a piece of one of these blobs, which are about to be called lost, may have been spoiled only
    /// on its way here. It makes no request for one that no store has answered with spoiled bytes.
    #[boxed]
    pub(crate) async fn rule_out_the_way(&self, blobs: Vec<BlobId>) -> Result<()> {
        let pieces =
            Vec::from_iter(blobs.into_iter().flat_map(|it| self.freight.spoiled.unproven(it)));
        let trials = pieces.into_iter().map(|(layout, rank)| self.blame_store(layout, rank));
        try_concurrently(TRIALS_AT_ONCE, trials).boxed().await.map(drop)
    }

    async fn blame_store(&self, layout: Arc<Layout>, rank: usize) -> Result<()> {
        let (name, store) = (layout.name(), layout.stores[rank]);
        if self.reach.existing(&[store]).is_empty() {
            return Ok(());
        }
        let _room = self.freight.trying.admit_blob(name.blob).await;
        let (mut is_in_doubt, mut may_be_cut) = (false, false);
        let answer = match self.tried_answer(&layout, rank).await {
            // Nothing is deleted on this finding, and a repair may wait for it. So where no trial can be put,
            // the start of a piece counts: it is a full store that cuts objects short. Users are told of the doubt.
            Err(Error::Unavailable { cause, .. })
                if matches!(
                    cause.kind,
                    StoreErrorKind::Full | StoreErrorKind::Refused | StoreErrorKind::Rejected
                ) =>
            {
                let (answer, length) = (
                    self.best_answer(&layout, rank).await?,
                    sealed_size(self.piece_size(&layout)?),
                );
                let is_cut = |it: &Bytes| {
                    it.len() < length && it.first().is_none_or(|it| *it == FORMAT_VERSION)
                };
                is_in_doubt = answer.as_ref().is_some_and(|it| !is_cut(it));
                may_be_cut = answer.as_ref().is_some_and(is_cut);
                answer
            }
            // What spoils answers on their way would have spoiled the trial's too.
            Err(error) if error == UNSERVED => None,
            answer => answer?,
        };
        let shared = layout.clone();
        let opens = move || answer.is_some_and(|bytes| shared.open(rank, bytes).is_ok());
        if offload(&self.runtime(), opens).await {
            self.freight.spoiled.note(&layout, rank, false);
            return Err(UNSERVED);
        }
        if is_in_doubt {
            return Err(self.unavailable(store, UNTRIED));
        }
        if may_be_cut {
            self.note_untried_cut(name.blob)?;
        }
        self.freight.spoiled.settle(name, rank);
        Ok(())
    }

    /// What a store serves for a piece, if objects of that size arrive whole before and after.
    ///
    /// If it has no room for one, another store's counts, as long as the answer has the length of the piece.
    #[boxed]
    pub(super) async fn tried_answer(
        &self,
        layout: &Arc<Layout>,
        rank: usize,
    ) -> Result<Option<Bytes>> {
        let (store, size) = (layout.stores[rank], self.piece_size(layout)?);
        let ask = |at| self.between_trials(at, size, self.best_answer(layout, rank));
        let refusal = match ask(store).await {
            Err(error) if error.is_full() => error,
            answer => return answer,
        };
        let homes = self.reach.existing(&self.top().stratum.homes);
        for other in homes.into_iter().filter(|it| *it != store) {
            match ask(other).await {
                Err(error) if error.is_transient() && error != self.arrives_spoiled(other) => {}
                answer => return self.require_full_length(layout, rank, answer?).or(Err(refusal)),
            }
        }
        Err(refusal)
    }

    /// The plain bytes in each of a blob's pieces.
    fn piece_size(&self, layout: &Layout) -> Result<usize> {
        let blob = layout.name().blob;
        let size = self.upload_row(blob.upload)?.blob_size(blob.index);
        Ok(size.map_or(blob.upload.blob_size(), |it| it as usize).div_ceil(layout.scheme.needed))
    }

    fn require_full_length(
        &self,
        layout: &Layout,
        rank: usize,
        answer: Option<Bytes>,
    ) -> Result<Option<Bytes>> {
        let length = sealed_size(self.piece_size(layout)?);
        let is_full_length = answer.as_ref().is_none_or(|it| it.len() == length);
        is_full_length.then_some(answer).ok_or_else(|| self.arrives_spoiled(layout.stores[rank]))
    }

    /// Gives the result of `ask` if a store's objects of this size arrive whole before and after it.
    async fn between_trials<T>(
        &self,
        store: StoreId,
        size: usize,
        ask: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (subject, mut rng) = (Name::random(&mut self.rng()), self.rng());
        let place = self.keys.trial(subject);
        let name = place.name;
        self.update(|_, update| {
            let when = When::After(update.wall + LEFT_SECONDS);
            Litter { name, stores: vec![store], when }.record(update);
            Ok(())
        })?;
        let sealed =
            offload(&self.runtime(), move || place.seal_bytes(&vec![0; size], &mut rng)).await;
        self.reach.put(&Cover::READ_LEASE, store, name, sealed, Traffic::Repair).await?;
        let answer = async {
            self.download_trial(store, &self.keys.trial(subject), size).await?;
            let answer = ask.await?;
            self.download_trial(store, &self.keys.trial(subject), size).await.map(|()| answer)
        };
        let answer = answer.await;
        self.reach.delete(store, name, Traffic::Repair).await.and(answer)
    }

    #[boxed]
    async fn download_trial(&self, store: StoreId, place: &Place, size: usize) -> Result<()> {
        for _ in 0..LOOKS {
            match self.reach.get(store, place.name, sealed_size(size), Traffic::Move).await? {
                Some(bytes) if place.open_bytes(bytes.clone()).is_ok() => return Ok(()),
                Some(_) => return Err(self.arrives_spoiled(store)),
                None => self.pause_between_looks(&[store]).await,
            }
        }
        Err(UNSERVED)
    }

    fn arrives_spoiled(&self, store: StoreId) -> Error {
        self.unavailable(store, SPOILED)
    }

    fn unavailable(&self, store: StoreId, message: &'static str) -> Error {
        let cause = StoreError { kind: StoreErrorKind::Unreachable, message: message.into() };
        Error::Unavailable { url: self.reach.url(store), cause }
    }
}
