//! Reading a link, with no device and no space.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cranny_format::{
    Hash,
    envelope::{Place, sealed_size},
    keys::Identity,
    limits::{HOMES_MAX, LINK_PART_BYTES, SMALL_RECORD_BYTES_MAX, WAIT_MAX},
    link::{Edition, Link, LinkKey},
    pickup::read_quorum,
};
use futures::{StreamExt, stream::FuturesUnordered};

use crate::{
    Connector, DiskError, Error, Result, Runtime, Sink, Store, StoreErrorKind, Traffic,
    promise::wait_for_promise,
};

/// How often one edition is tried. Its parts can be deleted before the next head shows.
const ATTEMPTS: usize = 6;
/// How many editions are tried, if each is replaced while it is read.
const EDITIONS: usize = 16;
/// The least pause between attempts.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long the other stores' heads are awaited, once enough have answered.
const STRAGGLER_TIME: Duration = Duration::from_secs(2);

/// Writes the document that a link shows to `sink`, and returns its size.
///
/// It may miss an edition of the last few seconds. That there is nothing to show, it says only once
/// the stores' staleness has passed.
/// If it has to start over, the sink may be left with bytes past the size returned.
#[boxed]
pub async fn open_link(
    runtime: Arc<dyn Runtime>,
    connector: &dyn Connector,
    link: &Link,
    sink: &dyn Sink,
) -> Result<u64> {
    let staleness = link.stores.iter().map(|store| store.staleness).max().unwrap_or_default();
    if !(1..=HOMES_MAX).contains(&link.stores.len()) || staleness > WAIT_MAX {
        return Err(Error::Invalid("the link names no usable stores; ask for a new one".into()));
    }
    let reader = Reader::new(runtime.clone(), connector, link);
    let visible = runtime.now() + staleness;
    runtime.sleep(wait_for_promise(staleness)).await;
    if runtime.now() < visible {
        match reader.read(sink).await {
            Err(Error::Missing | Error::Invalid(_) | Error::Unavailable { .. }) => {
                runtime.sleep_until(visible).await
            }
            result => return result,
        }
    }
    let mut attempts = BTreeMap::new();
    loop {
        let (edition, holder) = reader.head().await?;
        let tried = *attempts.entry(edition.number).and_modify(|it| *it += 1).or_insert(1);
        match reader.read_edition(edition, holder, sink).await {
            Err(Error::Missing) if tried < ATTEMPTS && attempts.len() < EDITIONS => {
                runtime.sleep((staleness / 2).max(RETRY_PAUSE)).await
            }
            result => return result,
        }
    }
}

pub(super) fn ended() -> Error {
    Error::Invalid("this link has ended; ask for a new one".into())
}

pub(super) fn parse_head(key: &LinkKey, signer: &Identity, bytes: Bytes) -> Option<Edition> {
    Edition::open(&key.head().open(bytes).ok()?, signer).ok()
}

pub(super) struct Reader<'a> {
    pub runtime: Arc<dyn Runtime>,
    pub link: &'a Link,
    pub stores: Vec<Arc<dyn Store>>,
}

impl<'a> Reader<'a> {
    pub fn new(runtime: Arc<dyn Runtime>, connector: &dyn Connector, link: &'a Link) -> Self {
        Self {
            runtime,
            link,
            stores: link.stores.iter().map(|store| connector.connect(store)).collect(),
        }
    }

    /// Makes one attempt.
    #[boxed]
    pub async fn read(&self, sink: &dyn Sink) -> Result<u64> {
        let (edition, holder) = self.head().await?;
        self.read_edition(edition, holder, sink).await
    }

    async fn read_edition(&self, edition: Edition, holder: usize, sink: &dyn Sink) -> Result<u64> {
        let gone = || {
            let why = "the linked document has been deleted, has outgrown its link, or has a new version that is not ready";
            Error::Invalid(why.into())
        };
        let mut size = 0;
        for (index, hash) in edition.parts.ok_or_else(gone)?.into_iter().enumerate() {
            let part = self.part(&self.link.key.part(edition.number, index), hash, holder).await?;
            sink.write_at(size, &part).map_err(|error| DiskError(error.to_string()))?;
            size += part.len() as u64;
        }
        Ok(size)
    }

    /// The latest edition, and a store that has it.
    pub async fn head(&self) -> Result<(Edition, usize)> {
        let (Link { key, signer, .. }, place) = (self.link, &self.link.key.head());
        let ask =
            |store| async move { (store, self.get(store, place, SMALL_RECORD_BYTES_MAX).await) };
        let mut answers: FuturesUnordered<_> = (0..self.stores.len()).map(ask).collect();
        let (mut editions, mut answered, mut failure) = (Vec::new(), 0, None);
        let quorum = read_quorum(self.stores.len());
        while editions.is_empty() || answered < quorum {
            match answers.next().await {
                Some((store, Ok(bytes))) => {
                    answered += 1;
                    editions.extend(
                        bytes.and_then(|bytes| parse_head(key, signer, bytes)).zip(Some(store)),
                    );
                }
                Some((_, Err(error))) => failure = Some(error),
                None => break,
            }
        }
        // Stores that have left the space may be a quorum by themselves, and get no new editions.
        let rest = answers.take_until(self.runtime.sleep(STRAGGLER_TIME));
        for (store, bytes) in rest.collect::<Vec<_>>().await {
            let head = bytes.ok().flatten().and_then(|bytes| parse_head(key, signer, bytes));
            editions.extend(head.zip(Some(store)));
        }
        let latest = editions.into_iter().max_by_key(|(edition, _)| edition.number);
        match failure.filter(|_| answered < quorum) {
            Some(error) => Err(error),
            None => latest.ok_or_else(ended),
        }
    }

    /// Every holder has the read key, so only the signed hash shows that these are the bytes.
    pub async fn part(&self, place: &Place, hash: Hash, first: usize) -> Result<Bytes> {
        let mut failure = Error::Missing;
        for store in (first..self.stores.len()).chain(0..first) {
            match self.get(store, place, sealed_size(LINK_PART_BYTES)).await {
                Ok(bytes) => {
                    let part = bytes.and_then(|bytes| place.open_bytes(bytes).ok());
                    if let Some(part) = part.filter(|part| Hash::of(part) == hash) {
                        return Ok(part);
                    }
                }
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    pub async fn get(&self, store: usize, place: &Place, limit: usize) -> Result<Option<Bytes>> {
        match self.stores[store].get(place.name, limit, Traffic::Content).await {
            Ok(bytes) => Ok(bytes),
            Err(cause) if cause.kind == StoreErrorKind::TooLarge => Ok(None),
            Err(cause) => {
                Err(Error::Unavailable { url: self.link.stores[store].url.clone(), cause })
            }
        }
    }
}
