//! Reading and writing control objects on the home stores.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use cranny_format::{
    Name, StoreId,
    pickup::{read_quorum, write_quorum},
};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::sync::{OnceCell, oneshot};

use super::{Cover, Reach};
use crate::{Error, Result, Traffic, tasks::concurrently};

/// How many answers a read needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// Any one store's. Enough for a hint.
    One,
    /// One store's, and a quorum's if that store has the object. Consecutive numbers ask different
    /// stores, so two peeks in a row miss nothing that a quorum has.
    Peek(usize),
    /// Enough that one of them has seen every confirmed write.
    Quorum,
    /// A quorum's and, if none of those has the object, that of every other store that is up.
    Wary,
    /// A quorum's, counting the stores that lack this device's share. They are known not to be wiped.
    Intact,
    /// A quorum that has the object, or else every store's answer.
    Present,
    /// Every store's, except those declared destroyed.
    All,
}

/// The answers to one read.
pub(crate) struct Survey<T> {
    pub found: Vec<(StoreId, T)>,
    /// The stores that had nothing, or nothing authentic.
    pub lacking: Vec<StoreId>,
    /// Why too few answered, if so.
    pub error: Option<Error>,
}

/// An object as the home stores gave it.
pub(crate) struct Found<T> {
    /// The distinct authentic values. Two mean that a write-once name was put twice.
    pub values: Vec<T>,
    /// The stored bytes of the first.
    pub bytes: Bytes,
    pub holders: Vec<StoreId>,
    pub lacking: Vec<StoreId>,
    /// Why a store could not be asked for what another had only a corrupt copy of.
    pub doubt: Option<Error>,
}

/// Says in the end whether every copy of a put landed.
pub(crate) struct Rest(oneshot::Receiver<bool>);

impl Rest {
    pub async fn landed(self) -> bool {
        self.0.await.unwrap_or(false)
    }
}

impl Reach {
    /// What it takes to conclude that a grant, commit or log entry does not exist. A device knows a
    /// wiped store by its lost share. The recovery kit has no shares, so it asks every store.
    pub fn for_absence(&self, need: Need) -> Need {
        if need == Need::Quorum && self.anchor().is_none() { Need::Wary } else { need }
    }

    /// The stores in the order to ask them: in turn, with those that failed lately last.
    pub fn preferred(&self, homes: &[StoreId]) -> Vec<StoreId> {
        let mut order = self.existing(homes);
        let turn = self.turn() % order.len().max(1);
        order.rotate_left(turn);
        order.sort_by_key(|id| self.is_shunned(*id));
        order
    }

    /// Asks as few stores as will do, and more when one fails or dawdles.
    pub async fn survey<T, F: Future<Output = Result<Option<T>>>>(
        &self,
        homes: &[StoreId],
        need: Need,
        ask: impl Fn(StoreId) -> F,
    ) -> Survey<T> {
        let discounted = if need == Need::Intact { BTreeSet::new() } else { self.discounted() };
        let mut order = self.preferred(homes);
        // A store that has lost a share is still asked in turn for it, to notice if it comes back.
        if need != Need::Present {
            // In a quorum read it goes first: its "not found" will not count, but it may hold the
            // only copy that is left.
            let is_last = |id: &StoreId| discounted.contains(id) != (need == Need::Quorum);
            order.sort_by_key(|id| (self.is_shunned(*id), is_last(id)));
        }
        if let Need::Peek(turn) = need {
            let sound = order
                .iter()
                .filter(|id| !self.is_shunned(**id) && !discounted.contains(id))
                .count();
            // With one sound store or none, the second choice must take its turn too.
            let choices = sound.max(read_quorum(homes.len())).min(order.len());
            order[..choices].sort();
            order[..choices].rotate_left(turn % choices.max(1));
        }
        let needed = match need {
            Need::One | Need::Peek(_) => 1,
            Need::Quorum | Need::Wary | Need::Intact | Need::Present => read_quorum(homes.len()),
            Need::All => order.len(),
        };
        let quorum = read_quorum(homes.len()).min(order.len());
        let mut needed = needed.min(order.len());
        let mut survey = Survey { found: Vec::new(), lacking: Vec::new(), error: None };
        let (mut order, mut asked, mut counted) = (VecDeque::from(order), Vec::new(), 0);
        // With one store out, a single dropped request to another would fail a scan of many logs.
        let mut second_tries = BTreeSet::from_iter(order.iter().copied());
        second_tries.retain(|store| self.trouble(*store).is_none());
        let mut flight = FuturesUnordered::new();
        let mut hedged = false;
        while counted < needed {
            while hedged || counted + flight.len() < needed {
                let Some(store) = order.pop_front() else { break };
                let request = ask(store);
                asked.push(store);
                flight.push(async move { (store, request.await) });
            }
            let next = match order.len() {
                0 => Some(flight.next().await),
                _ => self.runtime().timeout(self.lease_length() / 4, flight.next()).await,
            };
            let Some(next) = next else {
                hedged = true;
                continue;
            };
            let Some((store, answer)) = next else { return survey };
            asked.retain(|waiting| *waiting != store);
            match answer {
                Ok(Some(value)) => {
                    counted += 1;
                    needed = if matches!(need, Need::Peek(_)) { quorum } else { needed };
                    survey.found.push((store, value));
                }
                Ok(None) => {
                    let counts =
                        need == Need::All || need != Need::Present && !discounted.contains(&store);
                    counted += usize::from(counts);
                    survey.lacking.push(store);
                }
                Err(error) => {
                    order.extend(second_tries.take(&store));
                    survey.error = Some(error);
                }
            }
        }
        if hedged {
            asked.into_iter().for_each(|store| self.shun(store));
        }
        survey.error = None;
        survey
    }

    /// Reads a control object. Bytes that `open` refuses are reported, and count as absent.
    pub async fn find<T: PartialEq>(
        &self,
        homes: &[StoreId],
        name: Name,
        need: Need,
        traffic: Traffic,
        open: impl Fn(Bytes) -> Option<T>,
    ) -> Result<Found<T>> {
        self.hold_lease().await?;
        let room = OnceCell::new();
        let ask = |store| self.get_record(store, name, traffic, &room);
        let Survey { found, lacking, error } = self.survey(homes, need, ask).await;
        error.map_or(Ok(()), Err)?;
        let mut result = Found {
            values: Vec::new(),
            bytes: Bytes::new(),
            holders: Vec::new(),
            lacking,
            doubt: None,
        };
        let mut forged = false;
        for (store, bytes) in found {
            if result.values.is_empty() || bytes != result.bytes {
                let Some(value) = open(bytes.clone()) else {
                    self.report_tampering(store);
                    result.lacking.push(store);
                    forged = true;
                    continue;
                };
                if result.values.is_empty() {
                    result.bytes = bytes;
                }
                if !result.values.contains(&value) {
                    result.values.push(value);
                }
            }
            result.holders.push(store);
        }
        // A corrupt copy says nothing of what the store was given, so the others must speak.
        if (forged || need == Need::Wary) && result.values.is_empty() {
            let mut others = self.existing(homes);
            others.retain(|id| !result.lacking.contains(id) && (forged || !self.is_shunned(*id)));
            for store in others {
                let bytes = match ask(store).await {
                    Ok(Some(bytes)) => bytes,
                    Err(error) if forged => {
                        result.doubt = Some(error);
                        continue;
                    }
                    _ => continue,
                };
                if let Some(value) = open(bytes.clone()) {
                    (result.values, result.bytes, result.holders) =
                        (vec![value], bytes, vec![store]);
                    break;
                }
            }
        }
        Ok(result)
    }

    /// Puts a control object on every home store, and returns once a quorum has it.
    pub async fn put_quorum(
        &self,
        cover: &Cover,
        homes: &[StoreId],
        name: Name,
        bytes: Bytes,
    ) -> Result<Rest> {
        self.put_until(cover, homes, name, bytes, write_quorum(homes.len())).await
    }

    /// Puts to each of `stores`, and returns once `needed` have it. The rest go on in the background.
    pub async fn put_until(
        &self,
        cover: &Cover,
        stores: &[StoreId],
        name: Name,
        bytes: Bytes,
        needed: usize,
    ) -> Result<Rest> {
        self.hold_lease().await?;
        let stores = self.existing(stores);
        let needed = needed.min(stores.len()).max(1);
        let size = bytes.len();
        let mut flight = FuturesUnordered::new();
        for store in stores {
            let (reach, cover, bytes) = (self.clone(), cover.clone(), bytes.clone());
            flight
                .push(async move { reach.put(&cover, store, name, bytes, Traffic::Control).await });
        }
        let (mut stored, mut failure) = (0, None);
        while stored < needed {
            match flight.next().await.filter(|_| stored + flight.len() + 1 >= needed) {
                Some(Ok(())) => stored += 1,
                Some(Err(error)) if stored + flight.len() < needed => return Err(error),
                Some(Err(error)) => failure = Some(error),
                None => {
                    return Err(failure.unwrap_or(Error::Waiting("every home store is destroyed")));
                }
            }
        }
        let (sender, receiver) = oneshot::channel();
        self.trail(size, async move {
            let results: Vec<_> = flight.collect().await;
            let _ = sender.send(failure.is_none() && results.iter().all(Result::is_ok));
        });
        Ok(Rest(receiver))
    }

    /// Finishes the last copies of a put in the background. Closing the space waits for them.
    pub fn trail(&self, size: usize, work: impl Future<Output = ()> + Send + 'static) {
        let reach = self.clone();
        self.trailing.change(|bytes| *bytes += size);
        self.spawn(async move {
            work.await;
            reach.trailing.change(|bytes| *bytes -= size);
        });
    }

    /// Copies an object that too few stores had to the rest, so that every later reader finds it.
    pub async fn write_back<T>(
        &self,
        cover: &Cover,
        homes: &[StoreId],
        name: Name,
        found: &Found<T>,
    ) -> Result<Option<Rest>> {
        let missing = read_quorum(homes.len()).saturating_sub(found.holders.len());
        let others: Vec<_> =
            homes.iter().filter(|id| !found.holders.contains(id)).copied().collect();
        if missing == 0 || self.existing(&others).is_empty() {
            return Ok(None);
        }
        self.put_until(cover, &others, name, found.bytes.clone(), missing).await.map(Some)
    }

    /// Deletes a name from every one of `stores` that is not destroyed.
    pub async fn delete_all(&self, stores: &[StoreId], name: Name, traffic: Traffic) -> Result<()> {
        let stores = self.existing(stores);
        let deletions = stores.iter().map(|store| self.delete(*store, name, traffic));
        concurrently(stores.len().max(1), deletions).await.into_iter().collect()
    }
}
