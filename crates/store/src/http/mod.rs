//! An HTTP/1.1 client for one origin.
//!
//! Stock clients run each connection as a task of its own, which may send a request after its
//! caller has gone, or send it twice. Here the caller's future drives the connection, so neither
//! can happen.

mod connection;
mod dial;
mod pool;
mod proxies;

use std::sync::{Arc, Once};

use bytes::Bytes;
use cranny_env::{Lease, StoreError};
use futures::FutureExt;
use http_body_util::{BodyExt, Full};
use hyper::{
    HeaderMap, Method, Response, StatusCode, Uri,
    body::{Body, Incoming},
    header::{self, HeaderValue},
};
use url::{Position, Url};

pub(crate) use dial::Dialer;
use pool::Pool;
pub use proxies::proxy_settings;

use crate::trouble::{explain, timed_out, too_large, unreachable};

/// How much of an answer that is not an object is read. It is enough to hold any error code.
const ERROR_BYTES_MAX: usize = 64 << 10;

/// Some gateways turn away a client that has no name. A version would help to tell devices apart.
const USER_AGENT: HeaderValue = HeaderValue::from_static("cranny");

/// A request. Its URI holds only a path and a query.
pub(crate) type Request = hyper::Request<Bytes>;

/// How an exchange is to go.
#[derive(Clone)]
pub(crate) struct Terms {
    /// The most that is read of an object.
    pub limit: usize,
    /// Whether a longer answer is cut short instead of refused.
    pub cuts_short: bool,
    /// What each write to the connection waits for.
    pub lease: Lease,
    /// After how many bytes the request stalls, to show what an interruption does to the store.
    pub stalls_after: Option<u64>,
}

impl Terms {
    /// For an answer of any length, of which the status and the beginning say enough.
    pub const GLANCE: Self = Self {
        limit: ERROR_BYTES_MAX,
        cuts_short: true,
        lease: Lease::ENDLESS,
        stalls_after: None,
    };
}

/// An answer, from the store or from something in the way.
pub(crate) struct Reply {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Bytes,
}

pub(crate) struct Client {
    origin: Uri,
    host: HeaderValue,
    dialer: Arc<Dialer>,
    pool: Arc<Pool>,
    first_use: Once,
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
        })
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
            async move { dialer.dial(&origin).await }.boxed()
        };
        self.first_use.call_once(|| {
            (0..self.dialer.spares_for(&self.origin)).for_each(|_| self.pool.open_spare(dial()));
        });
        let connection = self.pool.get(dial).await?;
        // The server may have closed it just now. Only a put is unsafe to send again.
        let spare = (request.method() != Method::PUT).then(|| request.clone());
        match (connection.exchange(request, terms.clone(), &self.pool).await, spare) {
            (Err(broken), Some(spare)) if broken.was_closed => {
                dial().await?.exchange(spare, terms, &self.pool).await
            }
            (outcome, _) => outcome,
        }
        .map_err(|broken| broken.error)
    }
}

/// Builds a request.
pub(crate) fn request(method: Method, target: &str, body: Bytes) -> Result<Request, StoreError> {
    let mut request = hyper::Request::builder().method(&method).uri(target);
    if method == Method::GET {
        // A cache on the way would serve deleted objects for longer than any staleness bound.
        request = request.header(header::CACHE_CONTROL, HeaderValue::from_static("no-cache"));
    } else if method != Method::DELETE {
        request = request.header(header::CONTENT_LENGTH, body.len());
    }
    request.body(body).map_err(|_| unreachable("the store's path is not valid"))
}

/// Reads an answer, never holding more of an object than `terms` allow.
#[boxed]
pub(crate) async fn read(response: Response<Incoming>, terms: &Terms) -> Result<Reply, StoreError> {
    let Terms { limit, cuts_short, .. } = *terms;
    let (head, mut incoming) = response.into_parts();
    let is_object = head.status == StatusCode::OK && !is_page(&head.headers);
    let allowed = if is_object { limit } else { limit.max(ERROR_BYTES_MAX) };
    let too_large = || match is_object {
        true => too_large(),
        false => unreachable(format!("an overlong answer with status {}", head.status.as_u16())),
    };
    let announced = incoming.size_hint().lower();
    if announced > allowed as u64 && !cuts_short {
        return Err(too_large());
    }
    let mut body = Vec::with_capacity(allowed.min(announced as usize));
    while let Some(frame) = incoming.frame().await {
        if let Some(data) = frame.map_err(|error| explain(&error))?.data_ref() {
            let room = allowed - body.len();
            body.extend_from_slice(&data[..data.len().min(room)]);
            match data.len() > room {
                true if cuts_short => break,
                true => return Err(too_large()),
                false => {}
            }
        }
    }
    Ok(Reply { status: head.status, headers: head.headers, body: body.into() })
}

/// Whether the headers announce a web page.
pub(crate) fn is_page(headers: &HeaderMap) -> bool {
    headers.get(header::CONTENT_TYPE).is_some_and(|kind| kind.as_bytes().starts_with(b"text/html"))
}

/// The form in which hyper takes a request.
pub(crate) fn outgoing(request: Request) -> hyper::Request<Full<Bytes>> {
    request.map(Full::new)
}
