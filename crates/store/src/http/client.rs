//! An HTTP/1.1 client for one origin.
//!
//! Stock clients run each connection as a task of its own, which may send a request after its
//! caller has gone, or send it twice. Here the caller's future drives the connection, so neither
//! can happen.

use std::sync::{
    Arc, Once,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use cranny_env::StoreError;
use futures::FutureExt;
use hyper::{
    Method, Uri,
    header::{self, HeaderValue},
};
use url::{Position, Url};

use super::{Dialer, Reply, Request, Terms, pool::Pool, unreachable};

/// Some gateways turn away a client that has no name. A version would help to tell devices apart.
const USER_AGENT: HeaderValue = HeaderValue::from_static("cranny");

/// How often a request is sent again whose connection was closed. Only a host that takes no more gets over one.
const REPEATS_MAX: u32 = 3;

pub(crate) struct Client {
    origin: Uri,
    host: HeaderValue,
    dialer: Arc<Dialer>,
    pool: Arc<Pool>,
    first_use: Once,
    resent_deletions: AtomicU32,
}

impl Client {
    pub fn new(url: &Url, dialer: Arc<Dialer>) -> Result<Self, StoreError> {
        let bad = || unreachable("the store's host name is not valid");
        Ok(Self {
            origin: url[..Position::AfterPort].parse().map_err(|_| bad())?,
            host: url[Position::BeforeHost..Position::AfterPort].parse().map_err(|_| bad())?,
            pool: Pool::new(dialer.idle.clone()),
            dialer,
            first_use: Once::new(),
            resent_deletions: AtomicU32::new(0),
        })
    }

    /// How many deletions it has sent again, because their connection closed with no answer.
    pub fn resent_deletions(&self) -> u32 {
        self.resent_deletions.load(Relaxed)
    }

    /// Sends a request, and reads its answer. It follows no redirect.
    #[boxed]
    pub async fn send(&self, mut request: Request, terms: Terms) -> Result<Reply, StoreError> {
        request.headers_mut().insert(header::HOST, self.host.clone());
        request.headers_mut().insert(header::USER_AGENT, USER_AGENT);
        // Without this, a server may compress an object.
        request.headers_mut().insert(header::ACCEPT_ENCODING, HeaderValue::from_static("identity"));
        let dial = || {
            let (dialer, origin) = (self.dialer.clone(), self.origin.clone());
            let seat = self.pool.crowding.seat();
            async move {
                let mut connection = dialer.dial(&origin).await?;
                connection.seat = Some(seat);
                Ok(connection)
            }
            .boxed()
        };
        self.first_use.call_once(|| {
            (0..self.dialer.spares_for(&self.origin)).for_each(|_| self.pool.open_spare(dial()));
        });
        let mut connection = self.pool.get(dial).await?;
        // The server may have closed it just now. Only a put is unsafe to send again.
        let mut repeats = if request.method() == Method::PUT { 0..0 } else { 0..REPEATS_MAX };
        loop {
            let is_new = connection.is_new;
            let broken = match connection.exchange(request.clone(), terms.clone(), &self.pool).await
            {
                Err(broken) if broken.was_closed => broken,
                outcome => return outcome.map_err(|broken| broken.error),
            };
            let is_crowded = is_new && self.pool.crowding.note_refusal();
            let Some(repeat) = repeats.next() else { return Err(broken.error) };
            let freed = if is_crowded { self.pool.take_freed().await } else { None };
            connection = match freed {
                Some(freed) => freed,
                None if repeat == 0 => dial().await?,
                None => return Err(broken.error),
            };
            self.resent_deletions.fetch_add((request.method() == Method::DELETE).into(), Relaxed);
        }
    }
}
