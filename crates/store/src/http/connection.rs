//! One connection, driven by whoever is using it.

use std::{
    io::{self, IoSlice},
    pin::{Pin, pin},
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use bytes::Bytes;
use cranny_env::{Lease, StoreError};
use futures::{FutureExt, future::BoxFuture};
use http_body_util::Full;
use hyper::{
    Method,
    client::conn::http1,
    header::{self, HeaderValue},
};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, sleep, timeout},
};

use super::{Reply, Request, Terms, crowding::Seat, outgoing, pool::Pool, read};
use crate::trouble::{STALL_MAX, explain, time_allowed, timed_out, unreachable};

/// How long the reply to an abandoned get is awaited, to save its connection.
const DRAIN_TIME_MAX: Duration = Duration::from_secs(5);

/// How much of that reply is read. Past this, a new connection is cheaper.
const DRAIN_BYTES_MAX: u64 = 256 << 10;

/// Sent bytes may wait this long in the system's buffers, where their progress cannot be seen.
const BUFFERED_BYTES_MAX: u64 = 512 << 10;

/// The largest buffer that hyper keeps for a connection.
const BUFFER_BYTES_MAX: usize = 256 << 10;

/// Each slow exchange holds a clone. They share one link, so each is owed only its share of the
/// slowest speed: timing them all out would throw away every byte sent.
static SLOW_EXCHANGES: LazyLock<Arc<()>> = LazyLock::new(Arc::default);

pub(super) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// An HTTP proxy that takes whole URLs.
pub(super) struct Forward {
    pub origin: String,
    pub authorization: Option<HeaderValue>,
}

pub(super) struct Connection {
    sender: http1::SendRequest<Full<Bytes>>,
    driver: http1::Connection<TokioIo<Metered>, Full<Bytes>>,
    meter: Arc<Meter>,
    forward: Option<Forward>,
    /// How long it took to open.
    pub dial_time: Duration,
    pub seat: Option<Seat>,
    /// Whether it has yet to bring an answer.
    pub is_new: bool,
}

/// An exchange that brought no reply.
pub(super) struct Broken {
    pub error: StoreError,
    /// Whether the connection ended before any of the reply came.
    pub was_closed: bool,
}

#[derive(Default)]
struct Meter {
    /// Bytes sent and received in this exchange.
    moved: AtomicU64,
    /// Whether the exchange's caller has gone, after which nothing may be sent.
    abandoned: AtomicBool,
    /// The lease of this exchange. A large put outlasts many, so it is asked at each write.
    lease: Mutex<Option<Lease>>,
    /// [`Terms::stalls_after`], or 0.
    stalls_after: AtomicU64,
    /// Whether bytes may be waiting in TLS's buffer, from which a flush would send them.
    is_unflushed: AtomicBool,
}

struct Metered(Box<dyn Stream>, Arc<Meter>);

/// A get in flight. Quorum reads abandon their slowest get all the time, so dropping this reads
/// and discards the reply instead of closing the connection.
struct Drainable<'a> {
    pool: &'a Arc<Pool>,
    exchange: Option<BoxFuture<'static, Result<Reply, Broken>>>,
    meter: Arc<Meter>,
}

impl Connection {
    #[boxed]
    pub async fn new(
        stream: Box<dyn Stream>,
        forward: Option<Forward>,
    ) -> Result<Box<Self>, StoreError> {
        let meter = Arc::<Meter>::default();
        let stream = TokioIo::new(Metered(stream, meter.clone()));
        let handshake = http1::Builder::new().max_buf_size(BUFFER_BYTES_MAX).handshake(stream);
        let (sender, driver) = handshake.await.map_err(|error| explain(&error))?;
        Ok(Box::new(Self {
            sender,
            driver,
            meter,
            forward,
            dial_time: Duration::ZERO,
            seat: None,
            is_new: true,
        }))
    }

    /// Whether it can take a request, as far as is known without waiting.
    pub fn is_ready(&mut self) -> bool {
        self.driver.poll_unpin(&mut Context::from_waker(Waker::noop())).is_pending()
            && self.sender.is_ready()
    }

    /// Sends one request and reads its reply, then joins `pool` if it is still sound.
    #[boxed]
    pub async fn exchange(
        self: Box<Self>,
        request: Request,
        terms: Terms,
        pool: &Arc<Pool>,
    ) -> Result<Reply, Broken> {
        let meter = self.meter.clone();
        meter.moved.store(0, Relaxed);
        meter.abandoned.store(false, Relaxed);
        meter.stalls_after.store(terms.stalls_after.unwrap_or(0), Relaxed);
        *meter.lease.lock() = Some(terms.lease.clone());
        let is_get = request.method() == Method::GET;
        let exchange = self.run(request, terms, pool.clone());
        if !is_get {
            return exchange.await;
        }
        let mut get = Drainable { pool, exchange: Some(exchange.boxed()), meter };
        let outcome = get.exchange.as_mut().expect("it was just set").await;
        get.exchange = None;
        outcome
    }

    async fn run(
        mut self: Box<Self>,
        mut request: Request,
        terms: Terms,
        pool: Arc<Pool>,
    ) -> Result<Reply, Broken> {
        if let Some(forward) = &self.forward {
            forward.address(&mut request);
        }
        let sent = request.body().len() as u64;
        let response = self.sender.send_request(outgoing(request));
        let mut reply = pin!(async {
            let closed = |error| Broken { error: explain(&error), was_closed: true };
            Ok(read(response.await.map_err(closed)?, &terms).await?)
        });
        let ended = tokio::select! {
            biased;
            ended = &mut self.driver => ended,
            reply = &mut reply => {
                if reply.is_ok() {
                    self.is_new = false;
                    self.seat.iter().for_each(Seat::note_answer);
                    pool.give(self);
                }
                return reply;
            }
            () = self.meter.stalled(sent) => return Err(timed_out().into()),
        };
        // Dropping the driver hands over whatever it had read before the connection ended.
        drop(self);
        let reply: Result<_, Broken> = reply.await;
        reply.map_err(|broken| match ended {
            Err(cause) => Broken { error: explain(&cause), ..broken },
            Ok(()) if broken.was_closed => Broken { error: unreachable("it hung up"), ..broken },
            Ok(()) => broken,
        })
    }
}

impl Forward {
    fn address(&self, request: &mut Request) {
        if let Ok(absolute) = format!("{}{}", self.origin, request.uri()).parse() {
            *request.uri_mut() = absolute;
        }
        if let Some(value) = &self.authorization {
            request.headers_mut().insert(header::PROXY_AUTHORIZATION, value.clone());
        }
    }
}

impl Meter {
    /// Finishes when an exchange that sends `sent` bytes has stopped or slowed to a trickle.
    async fn stalled(&self, sent: u64) {
        let start = Instant::now();
        let patience = time_allowed(sent.min(BUFFERED_BYTES_MAX) / 4);
        let (mut moved, mut moved_at) = (self.moved.load(Relaxed), start);
        sleep(STALL_MAX / 4).await;
        let (counted, mut crowd) = (SLOW_EXCHANGES.clone(), 1);
        loop {
            crowd = crowd.max(Arc::strong_count(&counted) as u64 - 1);
            if moved != self.moved.load(Relaxed) {
                (moved, moved_at) = (self.moved.load(Relaxed), Instant::now());
            }
            if moved_at.elapsed() >= patience || start.elapsed() >= time_allowed(moved * crowd) {
                return;
            }
            sleep(STALL_MAX / 4).await;
        }
    }

    fn poll_lease(&self, cx: &mut Context<'_>) -> Poll<()> {
        self.lease.lock().as_ref().map_or(Poll::Ready(()), |lease| lease.poll_hold(cx))
    }

    fn count(&self, bytes: usize) {
        self.moved.fetch_add(bytes as u64, Relaxed);
    }
}

impl Drop for Drainable<'_> {
    fn drop(&mut self) {
        let Some(exchange) = self.exchange.take() else { return };
        self.meter.abandoned.store(true, Relaxed);
        self.pool.adopt(async { timeout(DRAIN_TIME_MAX, exchange).await });
    }
}

impl From<StoreError> for Broken {
    fn from(error: StoreError) -> Self {
        Self { error, was_closed: false }
    }
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.1.abandoned.load(Relaxed) && self.1.moved.load(Relaxed) > DRAIN_BYTES_MAX {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        let before = buffer.filled().len();
        let poll = Pin::new(&mut self.0).poll_read(cx, buffer);
        self.1.count(buffer.filled().len() - before);
        poll
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.1.abandoned.load(Relaxed) {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        ready!(self.1.poll_lease(cx));
        let written = ready!(match self.1.stalls_after.load(Relaxed) {
            0 => Pin::new(&mut self.0).poll_write_vectored(cx, slices),
            end => match end.saturating_sub(self.1.moved.load(Relaxed)) as usize {
                0 => Poll::Pending,
                left => {
                    let next = slices.iter().find(|it| !it.is_empty()).map_or(&[][..], |it| it);
                    Pin::new(&mut self.0).poll_write(cx, &next[..left.min(next.len())])
                }
            },
        })?;
        self.1.is_unflushed.store(true, Relaxed);
        self.1.count(written);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.1.is_unflushed.load(Relaxed) {
            ready!(self.1.poll_lease(cx));
        }
        ready!(Pin::new(&mut self.0).poll_flush(cx))?;
        self.1.is_unflushed.store(false, Relaxed);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
