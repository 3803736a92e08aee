//! Reading and writing control objects on the home stores.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use cranny_format::{
    Name, StoreId,
    epoch::StoreState,
    pickup::{read_quorum, write_quorum},
};
use futures::{FutureExt, StreamExt, future::Shared, stream::FuturesUnordered};
use tokio::sync::oneshot;

use super::{
    Cover, Need, Reach, Room, Stakes, USUAL_RECORD_BYTES,
    unreadable::{Query, Sifted},
};
use crate::{Error, Result, Traffic, tasks::concurrently};

/// The pauses before each further try of a put. Together they come close to a request's time-out.
const RETRY_PAUSES: [Duration; 4] = [
    Duration::from_secs(1),
    Duration::from_secs(2),
    Duration::from_secs(4),
    Duration::from_secs(8),
];

/// An object as the home stores gave it. A store whose answer may have been spoiled on its way is in neither list.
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

impl<T: PartialEq> Found<T> {
    /// `None` if some copy does not open.
    fn of(
        copies: &[(StoreId, Bytes)],
        lacking: &[StoreId],
        open: impl Fn(Bytes) -> Option<T>,
    ) -> Option<Self> {
        let (mut values, bytes) = (Vec::new(), copies.first().map(|it| it.1.clone()));
        for (_, copy) in copies {
            if values.is_empty() || Some(copy) != bytes.as_ref() {
                let value = open(copy.clone())?;
                if !values.contains(&value) {
                    values.push(value);
                }
            }
        }
        let (holders, lacking) = (copies.iter().map(|it| it.0).collect(), lacking.to_vec());
        Some(Self { values, bytes: bytes.unwrap_or_default(), holders, lacking, doubt: None })
    }
}

/// Says in the end what became of the copies of a put.
#[derive(Clone)]
pub(crate) struct Rest(Shared<oneshot::Receiver<Landing>>);

#[derive(Clone, Copy, PartialEq)]
enum Landing {
    Short,
    /// Every store has it, but some try has failed, and may still land.
    Repeated,
    Clean,
}

impl Rest {
    /// Whether every copy landed at the first try.
    #[boxed]
    pub async fn landed(self) -> bool {
        self.0.await == Ok(Landing::Clean)
    }

    /// Whether every store has acknowledged it.
    pub fn is_everywhere(&self) -> impl Future<Output = bool> + use<> {
        self.0.clone().map(|landing| landing.is_ok_and(|it| it != Landing::Short))
    }
}

impl Reach {
    /// What it takes to conclude that a grant, commit or log entry does not exist. A device knows a
    /// wiped store by its lost share. The recovery kit has no shares, so it asks every store.
    pub fn for_absence(&self, need: Need) -> Need {
        if need == Need::Quorum && self.anchor().is_none() { Need::Wary } else { need }
    }

    /// Reads a control object. Bytes that `open` refuses are reported, and are [no sign of absence](super::unreadable).
    /// Whoever asks every store is taken to rest something final on the answer.
    pub fn find<T: PartialEq>(
        &self,
        homes: &[StoreId],
        name: Name,
        need: Need,
        traffic: Traffic,
        open: impl Fn(Bytes) -> Option<T> + Sync,
    ) -> impl Future<Output = Result<Found<T>>> {
        let stakes = if need == Need::All { Stakes::Final } else { Stakes::Usual };
        self.find_for(stakes, homes, name, need, traffic, open)
    }

    /// [`Self::find`], with what rests on the object's absence.
    pub async fn find_for<T: PartialEq>(
        &self,
        stakes: Stakes,
        homes: &[StoreId],
        name: Name,
        need: Need,
        traffic: Traffic,
        open: impl Fn(Bytes) -> Option<T> + Sync,
    ) -> Result<Found<T>> {
        if let Some(home) = homes.first() {
            self.give_way(*home, traffic).await;
        }
        self.hold_lease().await?;
        let need = if need == Need::Wary && self.hears_every_home() { Need::All } else { need };
        let room = Room::default();
        let ask = |store| self.get_record(store, (name, USUAL_RECORD_BYTES), traffic, &room);
        let mut survey = self.survey_sparing(homes, need, ask, || room.is_wanted()).await;
        survey.error.take().map_or(Ok(()), Err)?;
        if let Some(found) = Found::of(&survey.found, &survey.lacking, &open) {
            return Ok(found);
        }
        let opens = |bytes: &Bytes| open(bytes.clone()).is_some();
        let query = Query { name, stakes, traffic, opens: &opens };
        let Sifted { copies, lacking, doubt } =
            self.sift((homes, need), query, survey, &room).await?;
        let found = Found::of(&copies, &lacking, &open);
        Ok(Found { doubt, ..found.ok_or(Error::Waiting("a record changed while it was read"))? })
    }

    /// Puts a control object on every home store, and returns once a quorum has it.
    #[boxed]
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
    /// Each is put [patiently](Self::put_patiently). A store that is out is tried again while another keeps
    /// the put waiting, since that may be silent.
    #[boxed]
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
        let (size, count, has_failed) =
            (bytes.len(), stores.len(), Arc::new(AtomicBool::new(false)));
        let put = |store| {
            let (reach, cover, bytes) = (self.clone(), cover.clone(), bytes.clone());
            let has_failed = has_failed.clone();
            async move {
                let (place, note) = ((store, name), || has_failed.store(true, Relaxed));
                (store, reach.put_patiently(&cover, place, bytes, Traffic::Control, &note).await)
            }
        };
        let mut flight = FuturesUnordered::from_iter(stores.into_iter().map(put));
        let (mut stored, mut failed) = (0, Vec::new());
        let mut pauses = RETRY_PAUSES.iter().peekable();
        while stored < needed {
            let next = match pauses.peek().filter(|_| !failed.is_empty() && !cover.is_once()) {
                Some(pause) => self.runtime().timeout(**pause, flight.next()).await,
                None => Some(flight.next().await),
            };
            match next {
                None => {
                    pauses.next();
                    flight.extend(failed.drain(..).map(put));
                }
                Some(Some((_, Ok(())))) => stored += 1,
                Some(Some((_, Err(error)))) if stored + flight.len() < needed => return Err(error),
                Some(Some((store, Err(_)))) => failed.push(store),
                Some(None) => {
                    return Err(Error::Waiting("every store that held the keys is destroyed"));
                }
            }
        }
        let (sender, receiver) = oneshot::channel();
        self.trail(size, async move {
            let results: Vec<_> = flight.collect().await;
            stored += results.iter().filter(|(_, put)| put.is_ok()).count();
            let _ = sender.send(match has_failed.load(Relaxed) {
                _ if stored < count => Landing::Short,
                true => Landing::Repeated,
                false => Landing::Clean,
            });
        });
        Ok(Rest(receiver.shared()))
    }

    /// Puts a control object on those of its `homes` that are `lacking` it, and returns once all have it.
    ///
    /// A full store that the space is leaving does without, if the others make a quorum. It gets room
    /// only from the move, which waits for this.
    #[boxed]
    pub async fn put_everywhere(
        &self,
        cover: &Cover,
        (homes, lacking): (&[StoreId], &[StoreId]),
        name: Name,
        bytes: Bytes,
    ) -> Result<Rest> {
        let put = self.put_until(cover, lacking, name, bytes.clone(), lacking.len()).await;
        let is_excused = |home: &StoreId| match (&put, self.spec(*home)) {
            (Err(error @ Error::Unavailable { url, .. }), Some(store)) => {
                error.is_full() && store.url == *url && store.state == StoreState::Retired
            }
            _ => false,
        };
        let (excused, others): (Vec<_>, Vec<_>) =
            self.existing(homes).into_iter().partition(is_excused);
        if excused.is_empty() || others.len() < write_quorum(homes.len()) {
            return put;
        }
        let rest = Vec::from_iter(others.into_iter().filter(|home| lacking.contains(home)));
        if !rest.is_empty() {
            Box::pin(self.put_until(cover, &rest, name, bytes, rest.len())).await?;
        }
        Ok(Rest(oneshot::channel().1.shared()))
    }

    /// Drives a put that many devices may be making at once, and gives it up if another's `has_served`.
    /// That is asked after each refusal, since some stores take only one put a second to a name.
    pub async fn unless_forestalled<F: Future<Output = bool>>(
        &self,
        homes: &[StoreId],
        put: impl Future<Output = Result<()>>,
        has_served: impl Fn() -> F,
    ) -> Result<()> {
        let mut refusals = self.refusals_by(homes);
        let forestalled = async {
            loop {
                self.runtime().sleep(self.patience()).await;
                let before = std::mem::replace(&mut refusals, self.refusals_by(homes));
                if refusals != before && !self.are_homes_short() && has_served().await {
                    break;
                }
            }
        };
        tokio::select! { biased; put = put => put, () = forestalled => Ok(()) }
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

    /// Settles what to make of an object that could not be written back, as to full stores: whether a
    /// quorum has it after all, or a quorum denies it. A read that asked only those would have said
    /// the same. `None` leaves it open.
    pub async fn is_on_a_quorum(
        &self,
        homes: &[StoreId],
        name: Name,
        is_authentic: impl Fn(Bytes) -> bool + Sync,
    ) -> Option<bool> {
        let (quorum, open) = (read_quorum(homes.len()), |bytes| is_authentic(bytes).then_some(()));
        let recount = async {
            let found = self.find(homes, name, Need::Present, Traffic::Control, open).await.ok()?;
            if found.holders.len() >= quorum {
                return Some(true);
            }
            // A store that was wiped, or has a corrupt copy, may have acknowledged it.
            let (discounted, mut denials) = (self.forgetful(), 0);
            for home in found.lacking.iter().filter(|home| !discounted.contains(home)) {
                denials +=
                    usize::from(self.holds(*home, name, Traffic::Control).await == Ok(false));
            }
            (denials >= quorum && self.anchor().is_some()).then_some(false)
        };
        self.runtime().timeout(self.lease_length(), Box::pin(recount)).await.flatten()
    }

    /// Deletes a name from every one of `stores` that is not destroyed.
    #[boxed]
    pub async fn delete_all(&self, stores: &[StoreId], name: Name, traffic: Traffic) -> Result<()> {
        let stores = self.existing(stores);
        let deletions = stores.iter().map(|store| self.delete(*store, name, traffic));
        concurrently(stores.len().max(1), deletions).await.into_iter().collect()
    }
}
