//! Finding a blob, and putting it together from its pieces.

use std::{collections::VecDeque, ops::ControlFlow, sync::Arc, time::Duration};

use bytes::Bytes;
use cranny_env::Arrival;
use cranny_format::{
    content_only::Size,
    document::BlobId,
    envelope::sealed_size,
    epoch::{EpochId, Stratum},
    layout::{Layout, Pieces},
};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::sync::oneshot;

use crate::{
    Error, Result, Space, Traffic,
    content::offload,
    state::{State, uploads::UploadRow},
};

/// How long a read may take before another store is asked too.
const PATIENCE: Duration = Duration::from_secs(1);

/// The same for a read whose bytes are coming.
const PATIENCE_WITH_HEADWAY: Duration = Duration::from_secs(4);

/// A link is only uneven while renewals take up to this many of its quickest round trips more. Beyond that the
/// stores are full, and would be no quicker for being asked twice.
const QUEUED_TRIPS_MAX: u32 = 4;

/// A blob up to one of these sizes is asked for as no larger. A store's client queues a get by the most
/// that it may bring, so a note or a report would otherwise wait behind every photo.
const SHORT_BYTES_MAX: [usize; 2] = [64 << 10, 960 << 10];

/// A store may be stale for only some of its answers. So each piece that shows of a blob earns this many more
/// requests for those that have not, and so does the knowledge that it was just put.
const REPEATS: usize = 4;

/// What a reader knows of a blob's place.
pub(crate) enum Prospect {
    Unknown,
    /// This device has just put it there.
    JustPut,
    /// It may be elsewhere. This is dropped as soon as that is likely.
    OneOfSeveral(oneshot::Sender<()>),
}

/// The order in which a blob's stores are asked.
struct Ranks {
    /// Those that are used first, and the stand-ins.
    usual: VecDeque<usize>,
    stand_ins: VecDeque<usize>,
    /// The usual ones that may have been stale, and how many more times any may be asked.
    stale: VecDeque<usize>,
    repeats: usize,
}

impl Ranks {
    fn len(&self) -> usize {
        self.usual.len() + self.stale.len().min(self.repeats) + self.stand_ins.len()
    }

    fn next(&mut self) -> Option<usize> {
        if self.usual.is_empty() && !self.stale.is_empty() && self.repeats > 0 {
            self.repeats -= 1;
            return self.stale.pop_front();
        }
        self.usual.pop_front().or_else(|| self.stand_ins.pop_front())
    }
}

impl Space {
    /// Fetches a blob from whichever epoch holds it. A move puts the new copy before it deletes the
    /// old one, so looking upward finds it, once staleness has passed.
    ///
    /// A store that is out holds up neither the next epoch nor the next look. Its reads stay on
    /// their way, and are waited for only when nobody else can have the blob.
    #[boxed]
    pub(crate) async fn get_blob(&self, row: &UploadRow, blob: BlobId) -> Result<Bytes> {
        let (began, mut search) = (self.now(), Search::default());
        for look in 0.. {
            let staleness = self.staleness_for(Size::of(blob.upload));
            let visible = began + staleness;
            let is_last = look > 0 && self.now() >= visible;
            search.failure = None;
            for epoch in self.with(|state| state.epochs_to_search(row, is_last)) {
                let (doubt, doubted) = oneshot::channel();
                let stratum = self.stratum(epoch);
                search.reads.push(async move {
                    self.read_blob(&stratum, row, blob, Traffic::Content, Some(doubt)).await
                });
                if let ControlFlow::Break(plain) = search.beside(doubted).await {
                    return Ok(plain);
                }
            }
            if is_last {
                break;
            }
            self.reach.rare("a blob was not where it was expected");
            // A store that was stale once need not be again, so the second look comes at once.
            let pause = match look {
                0 => Duration::ZERO,
                // A store for content only is mostly far quicker than its bound, and counts every request.
                _ if staleness > self.staleness() => PATIENCE.max((self.now() - began) / 2),
                _ => staleness / 4,
            };
            let next = visible.min(self.now() + pause);
            // Most misses are stale answers, so only the last look is worth a search for newer keys.
            let keys = async {
                match next == visible {
                    true => self.leases.recheck_epoch().await.map(drop),
                    false => self.leases.hold_epoch_for(Duration::ZERO).await,
                }
            };
            let ready = async { tokio::join!(biased; self.clock().sleep_until(next), keys).1 };
            match search.beside(ready).await {
                ControlFlow::Break(plain) => return Ok(plain),
                ControlFlow::Continue(lease) => drop(lease?),
            }
        }
        if let Some(plain) = search.finish().await? {
            return Ok(plain);
        }
        let found = self.trace_blob(row, blob, Traffic::Content).await?;
        if found.is_none() {
            self.require_right_drives(row, blob).await?;
            self.rule_out_the_way(vec![blob]).await?;
        }
        found.map(|(_, plain)| plain).ok_or(Error::Missing)
    }

    /// Looks once in each epoch that could hold a blob. It can pass one that is on the move.
    #[boxed]
    pub(crate) async fn find_blob(
        &self,
        row: &UploadRow,
        blob: BlobId,
        traffic: Traffic,
    ) -> Result<Option<(EpochId, Bytes)>> {
        let epochs = self.with(|state| state.epochs_to_search(row, true));
        self.read_first(epochs, row, blob, traffic).await
    }

    /// Follows a blob that was put at least S ago. `None` proves that it is lost, however this
    /// device was held up meanwhile.
    ///
    /// A blob leaves an epoch only for a later one, where it may take S to show. So the epochs are
    /// asked from the lowest up, S apart, and again if a new one has begun by the end.
    #[boxed]
    pub(crate) async fn trace_blob(
        &self,
        row: &UploadRow,
        blob: BlobId,
        traffic: Traffic,
    ) -> Result<Option<(EpochId, Bytes)>> {
        loop {
            let (top, legs) = self.with(|state| (state.standing.top.id(), state.trail_of(row)));
            let mut result = Ok(None);
            for (passed, leg) in legs.into_iter().enumerate() {
                if passed > 0 && result.is_ok() {
                    self.clock().sleep(self.staleness_for(Size::of(blob.upload))).await;
                }
                match self.read_first(leg, row, blob, traffic).await {
                    Ok(None) => {}
                    Err(error) => result = Err(error),
                    found => return found,
                }
            }
            if self.leases.recheck_epoch().await?.epoch.id() == top {
                return result;
            }
        }
    }

    /// Fetches a blob from the first of `epochs` that has it.
    #[boxed]
    pub(crate) async fn read_first(
        &self,
        epochs: Vec<EpochId>,
        row: &UploadRow,
        blob: BlobId,
        traffic: Traffic,
    ) -> Result<Option<(EpochId, Bytes)>> {
        let mut failure = None;
        for epoch in epochs {
            match self.read_blob(&self.stratum(epoch), row, blob, traffic, None).await {
                Ok(Some(plain)) => return Ok(Some((epoch, plain))),
                Ok(None) => {}
                Err(error) => failure = Some((epoch, error)),
            }
        }
        match failure {
            Some((epoch, error)) if traffic == Traffic::Move => {
                Err(self.explain_failure(blob, epoch, error).await)
            }
            Some((_, error)) => Err(error),
            None => Ok(None),
        }
    }

    /// Fetches a blob from one epoch. `None` means that every store answered, and too few of them
    /// have a good piece. It drops `doubt` as soon as the blob is likely to be elsewhere.
    async fn read_blob(
        &self,
        stratum: &Stratum,
        row: &UploadRow,
        blob: BlobId,
        traffic: Traffic,
        doubt: Option<oneshot::Sender<()>>,
    ) -> Result<Option<Bytes>> {
        let prospect = doubt.map_or(Prospect::Unknown, Prospect::OneOfSeveral);
        self.read_laid_out(&Arc::new(Layout::new(stratum, blob)), row, blob, traffic, prospect)
            .await
    }

    /// [`Self::read_blob`] at any place.
    #[boxed]
    pub(crate) async fn read_laid_out(
        &self,
        layout: &Arc<Layout>,
        row: &UploadRow,
        blob: BlobId,
        traffic: Traffic,
        prospect: Prospect,
    ) -> Result<Option<Bytes>> {
        let size = row.blob_size(blob.index).unwrap_or(u64::MAX);
        // A move ends with its slowest blob, and on a long link a few bytes cost less than a slow or stale answer.
        let is_wide = traffic == Traffic::Move
            && Size::of(blob.upload) == Size::Small
            && size <= SHORT_BYTES_MAX[0] as u64
            && self.reach.is_link_long()
            && self.reach.time_queued() <= QUEUED_TRIPS_MAX * self.reach.quickest_round_trip();
        let spares = |count: usize| if is_wide { count } else { 0 };
        let (mut doubt, repeats, spares) = match prospect {
            Prospect::Unknown => (None, 0, spares(1)),
            Prospect::JustPut => (None, REPEATS * (1 + spares(2)), spares(2)),
            Prospect::OneOfSeveral(doubt) => (Some(doubt), 0, 0),
        };
        let mut usual = VecDeque::from(self.ranks_to_try(layout));
        let stand_ins = usual.split_off(layout.scheme.kept.min(usual.len()));
        // A store for content only counts every request.
        let may_be_stale = |rank: &usize| {
            let spec = self.reach.spec(layout.stores[*rank]);
            spec.is_some_and(|it| !it.content_only && !it.staleness.is_zero())
        };
        let repeatable = usual.clone();
        let mut untried = Ranks { usual, stand_ins, stale: VecDeque::new(), repeats };
        let (mut flight, mut awaited) = (FuturesUnordered::new(), VecDeque::new());
        let (mut pieces, mut result) = (Pieces::new(), Ok(None));
        let (mut to_ask, mut hedge, mut doubtful) = (layout.scheme.needed + spares, None, false);
        let (mut lacking, arrival) = (0, Arrival::default());
        let most = SHORT_BYTES_MAX.into_iter().find(|most| size <= *most as u64);
        let limit = most.map_or(usize::MAX, sealed_size);
        loop {
            let short_of = layout.scheme.needed.saturating_sub(pieces.len() + awaited.len());
            for rank in std::iter::from_fn(|| untried.next()).take(to_ask.max(short_of)) {
                let read = move || self.read_piece_within(limit, layout, rank, traffic);
                let piece = match is_wide {
                    true => self.reach.promptly(layout.stores[rank], read).boxed().left_future(),
                    false => read().right_future(),
                };
                flight.push(piece.map(move |piece| (rank, piece)));
                awaited.push_back(rank);
            }
            let has_more = untried.len() > 0;
            let is_short = lacking > 0 && !has_more;
            if is_short && pieces.len() + awaited.len() < layout.scheme.quorum {
                // Only a blob that has lost pieces can still turn up, so others may have the turn.
                (doubt, hedge) = (None, None);
            }
            let flight_has_one = flight.len() == 1;
            let hedge_due = async {
                let latest = self.now() + PATIENCE_WITH_HEADWAY;
                self.clock().sleep(PATIENCE).await;
                // A shard's bytes say nothing of the other stores.
                while flight_has_one && arrival.has_advanced() && self.now() < latest {
                    self.clock().sleep(PATIENCE).await;
                }
                // A read that already has its turn keeps it, to get past a second slow store.
                if hedge.is_none() {
                    hedge = self.freight.hedges.acquire().await.ok();
                }
            };
            let answer = tokio::select! {
                biased;
                answer = arrival.over(flight.next()) => answer,
                () = hedge_due, if has_more => {
                    to_ask = 1;
                    continue;
                }
                () = self.clock().sleep(PATIENCE), if is_short && doubt.is_some() => {
                    (doubt, hedge, to_ask) = (None, None, 0);
                    continue;
                }
            };
            let Some((rank, piece)) = answer else { return result };
            let position = awaited.iter().position(|it| *it == rank).expect("it was asked");
            awaited.remove(position);
            if matches!(piece, Ok(None)) {
                lacking += 1;
                untried
                    .stale
                    .extend(Some(rank).filter(|it| repeatable.contains(it) && may_be_stale(it)));
            }
            to_ask = match piece {
                Ok(Some(piece)) => {
                    pieces.insert(rank, piece);
                    if pieces.len() < layout.scheme.needed {
                        untried.repeats += REPEATS;
                        0
                    } else if let Some(plain) = self.join(layout, row, blob, &pieces).await {
                        if doubtful {
                            self.false_ranks(layout, &plain, &pieces).await;
                        }
                        if hedge.is_some() {
                            let overtaken = awaited.iter().take(position);
                            overtaken.for_each(|rank| self.reach.shun(layout.stores[*rank]));
                        }
                        return Ok(Some(plain));
                    } else {
                        doubtful = true;
                        1
                    }
                }
                // A long run of stale answers is not waited out one by one.
                Ok(None) if untried.repeats > 0 => {
                    1 + usize::from(lacking == 3 * layout.scheme.needed)
                }
                // The likeliest cause is that this epoch has none of it, so ask the rest at once.
                Ok(None) if pieces.is_empty() && (awaited.is_empty() || lacking > 1) => {
                    untried.len()
                }
                Ok(None) => 1,
                Err(error) => {
                    result = Err(error);
                    1
                }
            };
        }
    }

    /// Fetches and opens one piece. One that does not open is reported, and counts as absent.
    #[boxed]
    pub(super) async fn read_piece(
        &self,
        layout: &Arc<Layout>,
        rank: usize,
        traffic: Traffic,
    ) -> Result<Option<Bytes>> {
        self.read_piece_within(usize::MAX, layout, rank, traffic).await
    }

    async fn read_piece_within(
        &self,
        limit: usize,
        layout: &Arc<Layout>,
        rank: usize,
        traffic: Traffic,
    ) -> Result<Option<Bytes>> {
        let (store, limit) = (layout.stores[rank], limit.min(layout.piece_bytes_max()));
        let Some(sealed) = self.reach.get(store, layout.name(), limit, traffic).await? else {
            self.freight.spoiled.note(layout, rank, false);
            return Ok(None);
        };
        let shared = layout.clone();
        let piece = match self.runtime().cipher() {
            Some(cipher) => Box::pin(layout.open_with(cipher, rank, sealed)).await.ok(),
            None => self.work_on(sealed.len(), move || shared.open(rank, sealed).ok()).await,
        };
        self.freight.spoiled.note(layout, rank, piece.is_none());
        if piece.is_none() {
            self.reach.report_tampering(store);
        }
        Ok(piece)
    }

    /// The blob, if enough of these pieces are true.
    #[boxed]
    pub(super) async fn join(
        &self,
        layout: &Layout,
        row: &UploadRow,
        blob: BlobId,
        pieces: &Pieces,
    ) -> Option<Bytes> {
        let (scheme, pieces) = (layout.scheme, pieces.clone());
        let (key, hash) = (self.content_key(), row.hash(blob.index));
        // Every member has the read key, so only the signed hash shows that these are the bytes.
        let accept = move |plain: &[u8]| hash.is_none_or(|hash| key.hash(plain) == hash);
        let bytes = pieces.values().map(Bytes::len).sum();
        self.work_on(bytes, move || scheme.join(&pieces, accept)).await
    }

    /// Reports the stores whose pieces do not agree with `plain`, and returns their ranks.
    #[boxed]
    pub(super) async fn false_ranks(
        &self,
        layout: &Arc<Layout>,
        plain: &Bytes,
        pieces: &Pieces,
    ) -> Vec<usize> {
        let (shared, plain, pieces) = (layout.clone(), plain.clone(), pieces.clone());
        let ranks = offload(&self.runtime(), move || shared.false_ranks(&plain, &pieces)).await;
        ranks.iter().for_each(|rank| self.reach.report_tampering(layout.stores[*rank]));
        ranks
    }
}

/// The reads of one blob that are on their way.
struct Search<F> {
    reads: FuturesUnordered<F>,
    failure: Option<Error>,
}

impl<F> Default for Search<F> {
    fn default() -> Self {
        Self { reads: FuturesUnordered::new(), failure: None }
    }
}

impl<F: Future<Output = Result<Option<Bytes>>>> Search<F> {
    /// Does `work`, unless a read brings the blob first.
    async fn beside<T>(&mut self, work: impl Future<Output = T>) -> ControlFlow<Bytes, T> {
        tokio::select! {
            biased;
            Ok(Some(plain)) = self.finish() => ControlFlow::Break(plain),
            outcome = work => ControlFlow::Continue(outcome),
        }
    }

    /// Waits for the blob, or for every read to end without it.
    async fn finish(&mut self) -> Result<Option<Bytes>> {
        while let Some(read) = self.reads.next().await {
            match read {
                Ok(None) => {}
                Err(error) => self.failure = Some(error),
                found => return found,
            }
        }
        self.failure.clone().map_or(Ok(None), Err)
    }
}

impl State {
    /// The epochs in which to look for a blob, likeliest first. An upload may have been reserved
    /// long before the epoch that it was put in.
    fn epochs_to_search(&self, row: &UploadRow, everywhere: bool) -> Vec<EpochId> {
        let mut epochs = self.holders(row);
        epochs.sort_by_key(|epoch| row.epochs.first().is_some_and(|put_in| epoch < put_in));
        epochs.extend(everywhere.then(|| self.unlikely_holders(row)).into_iter().flatten());
        epochs
    }

    /// Every epoch in which a blob could lie, lowest first, split before each that it could be
    /// entering now.
    fn trail_of(&self, row: &UploadRow) -> Vec<Vec<EpochId>> {
        let mut epochs = self.epochs_to_search(row, true);
        epochs.sort();
        let takes_copies = |id: &EpochId| {
            self.standing.open.contains(id)
                || self.epochs.strata[id].receives_moves && !self.standing.emptied.contains(id)
        };
        epochs.chunk_by(|_, next| !takes_copies(next)).map(<[_]>::to_vec).collect()
    }

    /// The epochs beyond [`Self::holders`] in which a blob could lie, newest first.
    fn unlikely_holders(&self, row: &UploadRow) -> Vec<EpochId> {
        let holders = self.holders(row);
        let others = self.epochs.strata.keys().rev().filter(|id| !holders.contains(id));
        let possible =
            |id: &&EpochId| self.may_hold(row, **id) || !self.standing.emptied.contains(id);
        others.filter(possible).copied().collect()
    }
}
