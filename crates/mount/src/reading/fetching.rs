//! Fetching each blob once, however many wait for it.

use std::{collections::HashMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use cranny_engine::{Error, Space};
use cranny_format::document::BlobId;
use futures::{
    FutureExt,
    future::{RemoteHandle, Shared, WeakShared},
};
use hashlink::LruCache;
use parking_lot::Mutex;

use super::Cache;
use crate::tasks::{offload, spawn};

/// A thin link drops some requests, and a program takes a failed read for final.
const RETRIES: u32 = 2;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// After so long a fetch is not tried again, and ends if no home store has answered meanwhile.
const PATIENCE: Duration = Duration::from_secs(20);

/// A lease that runs so long after a failure is a reason to try again.
const FAILURE_LIFE: Duration = Duration::from_secs(3);

/// So many blobs stay in memory if the disk has no room for them.
const HOMELESS_BLOBS_MAX: usize = 12;

/// Who a fetch is for.
#[derive(Clone, Copy)]
pub enum Need {
    /// A program waits for it.
    Now,
    Soon,
    Pin,
}

/// A fetch, which goes on while anyone holds this.
pub type Fetch = Shared<RemoteHandle<cranny_engine::Result<()>>>;

pub struct Blobs {
    space: Space,
    pub cache: Arc<Cache>,
    fetches: Mutex<HashMap<BlobId, WeakShared<RemoteHandle<cranny_engine::Result<()>>>>>,
    homeless: Mutex<LruCache<BlobId, Bytes>>,
    /// When the last download failed, if it did.
    failed_at: Mutex<Option<Duration>>,
}

impl Blobs {
    pub fn new(space: Space, cache: Cache) -> Arc<Self> {
        let homeless = LruCache::new(HOMELESS_BLOBS_MAX).into();
        Arc::new(Self {
            space,
            cache: cache.into(),
            fetches: Mutex::default(),
            homeless,
            failed_at: Mutex::default(),
        })
    }

    /// Whether the last download failed, and nothing shows that the stores are back.
    pub fn is_failing(&self) -> bool {
        let Some(failed_at) = *self.failed_at.lock() else { return false };
        self.space.runtime().now() < failed_at + FAILURE_LIFE + self.space.time_without_lease()
    }

    pub fn has(&self, blob: BlobId) -> bool {
        self.cache.has(blob) || self.homeless.lock().contains_key(&blob)
    }

    pub fn read(&self, blob: BlobId, span: Range<usize>) -> Option<Vec<Bytes>> {
        self.cache.read(blob, span.clone()).or_else(|| {
            let plain = self.homeless.lock().get(&blob)?.clone();
            Some(vec![plain.slice_ref(plain.get(span)?)])
        })
    }

    pub fn fetch(self: &Arc<Self>, blob: BlobId, need: Need) -> Fetch {
        let mut fetches = self.fetches.lock();
        fetches.retain(|_, fetch| fetch.upgrade().is_some());
        if let Some(fetch) = fetches.get(&blob).and_then(WeakShared::upgrade) {
            return fetch;
        }
        let blobs = self.clone();
        let fetch = spawn(&self.space.runtime(), async move {
            let fetched = if blobs.has(blob) { Ok(()) } else { blobs.download(blob, need).await };
            blobs.fetches.lock().remove(&blob);
            fetched
        });
        let fetch = fetch.shared();
        fetches.extend(fetch.downgrade().map(|weak| (blob, weak)));
        fetch
    }

    async fn download(&self, blob: BlobId, need: Need) -> cranny_engine::Result<()> {
        // The link serves the smallest transfer first.
        let among = match need {
            Need::Now => 1,
            Need::Soon => 1 << 24,
            Need::Pin => 1 << 40,
        };
        let (runtime, mut retries) = (self.space.runtime(), 0..RETRIES);
        let fetch = async {
            loop {
                let began = runtime.now();
                let fetched = self.space.fetch_one_blob(blob, among).await;
                let may_pass = fetched.as_ref().is_err_and(Error::is_transient);
                if !may_pass || runtime.now() > began + PATIENCE || retries.next().is_none() {
                    return fetched;
                }
                runtime.sleep(RETRY_PAUSE).await;
            }
        };
        // A deadline would fail a large blob on a slow link, on which leases are still renewed.
        let silence = async {
            runtime.sleep(PATIENCE).await;
            while let Some(rest) = PATIENCE.checked_sub(self.space.time_without_lease()) {
                runtime.sleep(rest + RETRY_PAUSE).await;
            }
        };
        let fetched = tokio::select! {
            fetched = fetch => fetched,
            () = silence => Err(Error::Waiting("the stores do not answer")),
        };
        *self.failed_at.lock() = fetched.is_err().then(|| runtime.now());
        let plain = fetched.inspect_err(|_| self.space.listen_for_lenders())?;
        let (cache, copy) = (self.cache.clone(), plain.clone());
        if offload(&runtime, move || cache.put(blob, &copy)).await.is_err() {
            self.homeless.lock().insert(blob, plain);
        }
        Ok(())
    }
}
