//! What entitles a put to be sent, however long after it was made.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cranny_format::{Name, StoreId};
use futures::{FutureExt, StreamExt, future::BoxFuture};

use super::{Reach, health::Verb};
use crate::{Error, Lease, Result, Traffic};

type Renewal = dyn Fn() -> BoxFuture<'static, Result<Duration>> + Send + Sync;

/// What must still be true, beside the read lease, whenever a put's bytes leave this device.
#[derive(Clone)]
pub(crate) struct Cover {
    until: Duration,
    renew: Option<Arc<Renewal>>,
    repeats: Repeats,
    _token: Option<Arc<()>>,
}

/// When a put may be sent again.
#[derive(Clone, Copy, PartialEq)]
enum Repeats {
    Never,
    AfterFailure,
    AlsoWhileSlow,
}

impl Cover {
    /// Nothing more. It suits an object that tells nothing to whoever holds an epoch's key.
    pub const READ_LEASE: Self = Self::until(Duration::MAX);

    /// Something that is known only until a moment.
    pub const fn until(until: Duration) -> Self {
        Self { until, renew: None, repeats: Repeats::AfterFailure, _token: None }
    }

    /// Something that is known until a moment, after which `renew` gives a later one or fails.
    pub fn renewed<F: Future<Output = Result<Duration>> + Send + 'static>(
        until: Duration,
        renew: impl Fn() -> F + Send + Sync + 'static,
    ) -> Self {
        Self { renew: Some(Arc::new(move || renew().boxed())), ..Self::until(until) }
    }

    /// Has each renewal pass `check` too, once it has waited for whatever it needs.
    pub fn provided(self, check: impl Fn() -> Result<()> + Clone + Send + Sync + 'static) -> Self {
        let checked = |renew: Arc<Renewal>| -> Arc<Renewal> {
            Arc::new(move || {
                let check = check.clone();
                renew().map(move |until| until.and_then(|it| check().map(|()| it))).boxed()
            })
        };
        Self { renew: self.renew.map(checked), ..self }
    }

    /// Lets a slow put be sent again. A copy may land after another is acknowledged: see [`Self::keeping`].
    pub fn repeatable(self) -> Self {
        Self { repeats: Repeats::AlsoWhileSlow, ..self }
    }

    /// Has no put sent again, even if it fails. That is for an object which is read back to learn what has
    /// happened since its put. A try that lands late would put it there again, and hide that.
    pub fn once(self) -> Self {
        Self { repeats: Repeats::Never, ..self }
    }

    pub(super) fn is_once(&self) -> bool {
        self.repeats == Repeats::Never
    }

    /// Keeps a token alive until every put under this cover has ended, even one in the background.
    pub fn keeping(self, token: Arc<()>) -> Self {
        Self { _token: Some(token), ..self }
    }
}

/// Says whether this device may put and delete on a store, by a look that is no older than the moment, if any.
pub(crate) type WriteGuard =
    Box<dyn Fn(StoreId, Option<Duration>) -> BoxFuture<'static, Result<()>> + Send + Sync>;

impl Reach {
    /// Has every later put and delete pass `guard` first.
    pub fn guard_writes(&self, guard: WriteGuard) {
        let _ = self.write_guard.set(guard);
    }

    #[boxed]
    pub async fn may_write(&self, store: StoreId) -> Result<()> {
        self.ask_guard(store, None).await
    }

    /// The same by a new look, which speaks for the puts that have ended.
    #[boxed]
    pub async fn may_still_write(&self, store: StoreId) -> Result<()> {
        self.ask_guard(store, Some(self.now())).await
    }

    async fn ask_guard(&self, store: StoreId, since: Option<Duration>) -> Result<()> {
        let Some(guard) = self.write_guard.get() else { return Ok(()) };
        match guard(store, since).await {
            Err(Error::Unavailable { cause, .. }) => self.record(store, Err(cause)),
            outcome => outcome,
        }
    }

    /// [`Self::put`], which is repeated if it fails by chance. Each try needs the read lease and `cover`
    /// anew. Each that fails may still land, and calls `note_failure`.
    #[boxed]
    pub async fn put_patiently(
        &self,
        cover: &Cover,
        (store, name): (StoreId, Name),
        bytes: Bytes,
        traffic: Traffic,
        note_failure: &(dyn Fn() + Sync),
    ) -> Result<()> {
        let put = || async {
            self.put(cover, store, name, bytes.clone(), traffic)
                .await
                .inspect_err(|_| note_failure())
        };
        if cover.is_once() {
            put().await
        } else {
            self.persist((store, Verb::Put, traffic), put).await
        }
    }

    /// Puts to one store, and gives up if that fails. Nothing is sent while the read lease or `cover` has
    /// run out, and the put is given up if either cannot be renewed.
    #[boxed]
    pub async fn put(
        &self,
        cover: &Cover,
        store: StoreId,
        name: Name,
        bytes: Bytes,
        traffic: Traffic,
    ) -> Result<()> {
        self.may_write(store).await?;
        if cover.repeats != Repeats::AlsoWhileSlow {
            return self.put_once(cover, store, name, bytes, traffic).await;
        }
        let copy = || {
            let (reach, cover, bytes) = (self.clone(), cover.clone(), bytes.clone());
            async move { reach.put_once(&cover, store, name, bytes, traffic).await }
        };
        let (outcome, overtaken) = self.vital().race_copies(store, copy).await;
        // They may still land, so they hold the cover's token until they have ended.
        if !overtaken.is_empty() {
            self.spawn(overtaken.count().map(drop));
        }
        outcome
    }

    pub(super) async fn put_once(
        &self,
        cover: &Cover,
        store: StoreId,
        name: Name,
        bytes: Bytes,
        traffic: Traffic,
    ) -> Result<()> {
        let runtime = self.env.runtime.clone();
        let lease = Lease::new(cover.until.min(self.leased_until()), move || runtime.now());
        let client = self.client(store)?;
        self.ration.lock().note_request(self.now());
        tokio::select! {
            biased;
            result = client.put_under(&lease, name, bytes, traffic) => {
                // A store that is full still answers gets.
                self.record(store, result).inspect_err(|_| self.shun(store))
            }
            Err(error) = self.extend_as_needed(&lease, cover) => Err(error),
        }
    }

    /// A put that has only its answer to wait for costs no renewal.
    async fn extend_as_needed(&self, lease: &Lease, cover: &Cover) -> Result<()> {
        let mut until = cover.until;
        loop {
            lease.awaited().await;
            if self.now() >= until {
                let lapsed = Error::Waiting("a store took too long to accept a write");
                until = cover.renew.as_ref().ok_or(lapsed)?().await?;
            }
            Box::pin(self.hold_lease()).await?;
            lease.extend(until.min(self.leased_until()));
        }
    }
}
