//! Answers one request.

use std::{
    io,
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use bytes::Bytes;
use cranny_format::limits::RECORD_BYTES_MAX;
use data_encoding::BASE64;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{
    Method, Request, Response, StatusCode,
    body::{Body, Incoming},
    header::{self, HeaderName, HeaderValue},
    http::request::Parts,
};
use parking_lot::{Mutex, RwLock};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use super::{
    Faults, LogLine, Manner, Op, Options, about,
    limits::{Queue, Rate},
    log::{Log, now_us},
    objects::Objects,
};
use crate::{
    backend::{
        FRESH_HEADER, LABEL_HEADER,
        checksum::{self, DIGEST_HEADER, SPOILED},
        is_presigned, staleness_of,
    },
    directory::{Object, blocking, is_full},
    usage::wall,
};

/// The largest object: the largest record, with room for its envelope.
const OBJECT_BYTES_MAX: usize = RECORD_BYTES_MAX + (1 << 20);

/// The longest prefix and name together. It keeps every part within a file name's limit.
const KEY_BYTES_MAX: usize = 255;

/// How long a silent store keeps a connection. It outlasts any client's patience.
const SILENCE: Duration = Duration::from_secs(120);

/// How long a body may make no progress. A sender that has lost its network never hangs up.
const STALL_MAX: Duration = Duration::from_secs(90);

/// Headers that ask for more than the protocol offers. Ignoring one would mislead its sender.
const REFUSED_HEADERS: [HeaderName; 7] = [
    header::RANGE,
    header::CONTENT_RANGE,
    header::IF_MATCH,
    header::IF_NONE_MATCH,
    header::IF_MODIFIED_SINCE,
    header::IF_UNMODIFIED_SINCE,
    header::IF_RANGE,
];

/// The leave that a browser asks for before a page's request. A card's trial of undeleting is a POST.
const LEAVE: [(HeaderName, &str); 3] = [
    (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, PUT, DELETE, POST"),
    (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, cranny-digest"),
    (header::ACCESS_CONTROL_MAX_AGE, "600"),
];

pub(super) struct Service {
    objects: Objects,
    faults: RwLock<Arc<Faults>>,
    tokens: RwLock<Option<Vec<String>>>,
    log: Option<Log>,
    logs_every_get: bool,
    /// Whether its directory is on no mount that keeps answers, and its faults are not about to change.
    may_vouch: bool,
    rng: Mutex<SmallRng>,
    started: Instant,
    requests: Rate,
    gets: Rate,
    writes: Rate,
    queue: Queue,
}

/// A status and a body, or `None` to hang up.
type Answer = Option<(StatusCode, Bytes)>;

impl Service {
    pub fn new(options: &Options, tokens: Option<Vec<String>>, faults: Faults) -> io::Result<Self> {
        let objects = Objects::open(&options.dir).map_err(|error| about(&options.dir, &error))?;
        let log = options.log.as_ref().map(|path| Log::open(path).map_err(|e| about(path, &e)));
        Ok(Self {
            objects,
            may_vouch: !faults.faults_on_stdin && staleness_of(&options.dir) == Ok(Duration::ZERO),
            rng: Mutex::new(SmallRng::seed_from_u64(faults.seed.unwrap_or_else(rand::random))),
            faults: RwLock::new(Arc::new(faults)),
            tokens: RwLock::new(tokens),
            log: log.transpose()?,
            logs_every_get: !options.log_labelled_gets_only,
            started: Instant::now(),
            requests: Rate::default(),
            gets: Rate::default(),
            writes: Rate::default(),
            queue: Queue::default(),
        })
    }

    pub fn set_faults(&self, faults: Faults) {
        *self.faults.write() = Arc::new(faults);
    }

    pub fn set_tokens(&self, tokens: Option<Vec<String>>) {
        *self.tokens.write() = tokens;
    }

    /// Whether it takes another connection while this many are open.
    pub fn has_room_beside(&self, open: usize) -> bool {
        self.faults.read().limits.connection_limit.is_none_or(|limit| open < limit as usize)
    }

    pub fn forget_expired(&self) {
        let span = self.faults.read().memory();
        self.objects.past().lock().forget_older_than(Instant::now(), span);
    }

    /// An error makes the server hang up.
    #[boxed]
    pub async fn answer(
        self: Arc<Self>,
        client: IpAddr,
        request: Request<Incoming>,
    ) -> io::Result<Response<Full<Bytes>>> {
        let (head, body) = request.into_parts();
        let mut line = describe(&head);
        let faults = self.faults.read().clone();
        let delay = (faults.delay(&mut *self.rng.lock()) + faults.distance(client)) / 2;
        let retry_after = faults.manners(&line.who).find_map(|manner| match manner {
            Manner::Busy(seconds) => Some(seconds),
            Manner::BusyForUploads(seconds) if line.op == Op::Put && line.traffic == "content" => {
                Some(seconds)
            }
            _ => None,
        });
        let is_fresh =
            self.may_vouch && faults.stale.is_zero() && faults.ignore_deletes_within.is_zero();
        let breakage = self.breakage(&line.who);
        let byte_limit = faults.limits.byte_limit;
        let passing = |bytes: &Bytes| match bytes.len() {
            0 => Duration::ZERO,
            length => self.queue.join(byte_limit, length, Instant::now()),
        };
        // With no token, any website that this computer visits could fill the store.
        let is_from_page =
            head.headers.contains_key(header::ORIGIN) && self.tokens.read().is_some();
        let answer = if faults.is_out(self.started.elapsed()) || breakage.is_some() {
            None
        } else if is_from_page && head.method == Method::OPTIONS {
            bare(StatusCode::NO_CONTENT)
        } else {
            let body = self.admit(&head, body).await;
            pause(delay + body.as_ref().map_or(Duration::ZERO, passing)).await;
            match body {
                Ok(_) if retry_after.is_some() => bare(StatusCode::SERVICE_UNAVAILABLE),
                Ok(body) => self.carry_out(&head, body, faults, &mut line).await,
                Err(status) => bare(status),
            }
        };
        line.status = answer.as_ref().map_or(0, |(status, _)| status.as_u16());
        let delay = delay + answer.as_ref().map_or(Duration::ZERO, |(_, body)| passing(body));
        // The line is written first, so that a test's device is served nothing unrecorded. For anyone else,
        // a full disk must not stop the deletions that make room.
        self.record(&mut line, delay)
            .or_else(|error| if line.who.is_empty() { Ok(()) } else { Err(error) })?;
        if answer.is_some() {
            pause(delay).await;
        }
        // A connection that breaks after the store has acted loses the answer.
        let breakage = breakage.or(self.breakage(&line.who));
        if breakage == Some(Manner::Silent) {
            pause(SILENCE).await;
        }
        let answer = answer.filter(|_| breakage.is_none());
        let (status, body) = answer.ok_or(io::ErrorKind::ConnectionAborted)?;
        let mut response = respond(status, body);
        response.headers_mut().extend(retry_after.map(|wait| (header::RETRY_AFTER, wait.into())));
        let nonce = head.headers.get(FRESH_HEADER).filter(|_| is_fresh);
        response.headers_mut().extend(nonce.map(|nonce| (FRESH_HEADER, nonce.clone())));
        if is_from_page {
            let leave = LEAVE.into_iter().filter(|_| head.method == Method::OPTIONS);
            let all = leave.chain([(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")]);
            response
                .headers_mut()
                .extend(all.map(|(name, it)| (name, HeaderValue::from_static(it))));
        }
        Ok(response)
    }

    /// How this client's connections are broken just now, if they are.
    fn breakage(&self, who: &str) -> Option<Manner> {
        self.faults.read().manners(who).find(|it| matches!(it, Manner::HangUp | Manner::Silent))
    }

    /// Checks the token and the headers, and receives the body.
    async fn admit(&self, head: &Parts, body: Incoming) -> Result<Bytes, StatusCode> {
        if !self.is_authorized(head) {
            return Err(StatusCode::UNAUTHORIZED);
        }
        if body.size_hint().lower() > OBJECT_BYTES_MAX as u64 {
            return Err(StatusCode::PAYLOAD_TOO_LARGE);
        }
        let body = receive(body).await;
        let is_spoiled = match body.as_ref().zip(head.headers.get(DIGEST_HEADER)) {
            Some((body, digest)) => checksum::of(body, checksum::digest).await != *digest,
            None => false,
        };
        match body {
            // The body may take any time, and the token be removed meanwhile.
            _ if !self.is_authorized(head) => Err(StatusCode::UNAUTHORIZED),
            _ if is_spoiled => Err(SPOILED),
            Some(body) if !REFUSED_HEADERS.iter().any(|name| head.headers.contains_key(name)) => {
                Ok(body)
            }
            _ => Err(StatusCode::BAD_REQUEST),
        }
    }

    fn is_authorized(&self, head: &Parts) -> bool {
        let Some(tokens) = &*self.tokens.read() else { return true };
        if head.method == Method::GET
            && head.uri.query().is_some()
            && is_presigned(tokens, &head.uri, wall().as_secs())
        {
            return true;
        }
        let given = head.headers.get(header::AUTHORIZATION).map(HeaderValue::as_bytes);
        given.and_then(|value| value.strip_prefix(b"Bearer ")).is_some_and(|given| {
            tokens.iter().any(|token| verify_slices_are_equal(token.as_bytes(), given).is_ok())
        })
    }

    async fn carry_out(
        self: &Arc<Self>,
        head: &Parts,
        body: Bytes,
        faults: Arc<Faults>,
        line: &mut LogLine,
    ) -> Answer {
        if let Some(status) = self.throttle(&faults, line) {
            return bare(status);
        }
        let (this, key) = (self.clone(), line.name.clone());
        let is_prefix = key.is_empty() || key.strip_suffix('/').is_some_and(is_valid_key);
        // Only a signature gets a request this far without the token that others need.
        let is_signed =
            !head.headers.contains_key(header::AUTHORIZATION) && self.tokens.read().is_some();
        let outcome = match (&head.method, head.uri.query()) {
            (&Method::GET, Some(_)) if is_signed && is_valid_key(&key) => {
                self.get(&faults, line).await
            }
            (&Method::GET, None) if faults.listing && is_prefix => {
                blocking(move || Ok(Some((StatusCode::OK, this.objects.list(&key).into())))).await
            }
            (&Method::POST, Some("undelete")) if faults.undelete && is_valid_key(&key) => {
                let found = blocking(move || this.objects.undelete(&key, &faults)).await;
                found.map(|found| {
                    bare(if found { StatusCode::NO_CONTENT } else { StatusCode::NOT_FOUND })
                })
            }
            _ if line.op == Op::Other => return bare(StatusCode::METHOD_NOT_ALLOWED),
            (_, query) if query.is_some() || !is_valid_key(&key) => {
                return bare(StatusCode::BAD_REQUEST);
            }
            (&Method::GET, _) => self.get(&faults, line).await,
            (&Method::PUT, _) => this.put(body, faults, line).await,
            _ => {
                let deleted = blocking(move || this.objects.delete(&key, &faults)).await;
                deleted.map(|()| bare(StatusCode::NO_CONTENT))
            }
        };
        outcome.unwrap_or_else(|error| {
            bare(match is_full(&error) {
                true => StatusCode::INSUFFICIENT_STORAGE,
                false => StatusCode::INTERNAL_SERVER_ERROR,
            })
        })
    }

    fn throttle(&self, faults: &Faults, line: &LogLine) -> Option<StatusCode> {
        let rations = faults.manners(&line.who).filter_map(|manner| match manner {
            Manner::Rationed(limit) => Some(limit),
            _ => None,
        });
        let uptime = self.started.elapsed();
        if self.requests.exceeds(rations.chain(faults.rate_limit).min(), uptime) {
            return Some(StatusCode::TOO_MANY_REQUESTS);
        }
        let is_too_many = match line.op {
            Op::Get => self.gets.exceeds(faults.limits.get_limit, uptime),
            _ => self.writes.exceeds(faults.limits.write_limit, uptime),
        };
        (is_too_many || self.happens(faults.throttle_chance))
            .then_some(StatusCode::SERVICE_UNAVAILABLE)
    }

    async fn get(&self, faults: &Faults, line: &mut LogLine) -> io::Result<Answer> {
        let (key, past) = (&line.name, self.objects.past());
        let stale = past.lock().draw(key, Instant::now(), faults, &mut *self.rng.lock());
        line.stale = stale.is_some();
        // Nearly all gets are polls of cached names, for which a change of thread would cost more
        // than the lookup.
        let bytes = match stale.map_or_else(|| self.objects.get(key), Ok)? {
            None if faults.forbid_absent => return Ok(bare(StatusCode::FORBIDDEN)),
            None => return Ok(bare(StatusCode::NOT_FOUND)),
            Some(Object::Small(bytes)) => bytes,
            Some(large) => blocking(move || large.read()).await?,
        };
        line.bytes = bytes.len() as u64;
        Ok(Some((StatusCode::OK, bytes)))
    }

    async fn put(
        self: Arc<Self>,
        body: Bytes,
        faults: Arc<Faults>,
        line: &mut LogLine,
    ) -> io::Result<Answer> {
        line.bytes = body.len() as u64;
        if self.objects.past().lock().was_put_within(&line.name, Instant::now(), faults.write_gap) {
            return Ok(bare(StatusCode::TOO_MANY_REQUESTS));
        }
        if faults.manners(&line.who).any(|manner| manner == Manner::Full) {
            return Ok(bare(StatusCode::INSUFFICIENT_STORAGE));
        }
        if faults.log_records && !["content", "move", "repair"].contains(&line.traffic.as_str()) {
            line.body = Some(BASE64.encode(&body));
        }
        let lateness = self.happens(faults.late_put_chance).then_some(faults.late_put_delay);
        let (this, key) = (self.clone(), line.name.clone());
        let store = blocking(move || this.objects.put(&key, &body, &faults));
        let Some(lateness) = lateness else {
            return store.await.map(|()| bare(StatusCode::NO_CONTENT));
        };
        let mut line = LogLine { op: Op::LatePut, status: 204, ..line.clone() };
        tokio::spawn(async move {
            pause(lateness).await;
            store.await.and_then(|()| self.record(&mut line, Duration::ZERO))
        });
        Ok(None)
    }

    fn happens(&self, chance: f64) -> bool {
        chance > 0.0 && self.rng.lock().random_bool(chance)
    }

    fn record(&self, line: &mut LogLine, reply_delay: Duration) -> io::Result<()> {
        let is_wanted = self.logs_every_get || line.op != Op::Get || !line.who.is_empty();
        let Some(log) = self.log.as_ref().filter(|_| is_wanted) else { return Ok(()) };
        line.done_us = now_us();
        line.reply_us = line.done_us + reply_delay.as_micros() as u64;
        log.append(line)
    }
}

/// A request's body, unless it is too large, or breaks off, or stalls.
async fn receive(body: Incoming) -> Option<Bytes> {
    let (mut body, mut parts) = (Limited::new(body, OBJECT_BYTES_MAX), Vec::new());
    while let Some(frame) = tokio::time::timeout(STALL_MAX, body.frame()).await.ok()? {
        parts.extend(frame.ok()?.into_data());
    }
    Some(parts.concat().into())
}

fn describe(head: &Parts) -> LogLine {
    let label = head.headers.get(LABEL_HEADER).and_then(|value| value.to_str().ok());
    let (who, traffic) = label.and_then(|label| label.rsplit_once(' ')).unwrap_or_default();
    LogLine {
        at_us: now_us(),
        done_us: 0,
        reply_us: 0,
        who: who.to_owned(),
        traffic: traffic.to_owned(),
        op: match head.method {
            Method::GET => Op::Get,
            Method::PUT => Op::Put,
            Method::DELETE => Op::Delete,
            _ => Op::Other,
        },
        name: head.uri.path().trim_start_matches('/').to_owned(),
        status: 0,
        bytes: 0,
        stale: false,
        body: None,
    }
}

/// Whether a key is a relative path that stays among the objects.
fn is_valid_key(key: &str) -> bool {
    key.len() <= KEY_BYTES_MAX
        && key.split('/').all(|part| !part.is_empty() && !part.starts_with('.'))
        && key.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"/-_.~%+=@".contains(&byte))
}

fn bare(status: StatusCode) -> Answer {
    Some((status, Bytes::new()))
}

fn respond(status: StatusCode, body: Bytes) -> Response<Full<Bytes>> {
    let mut response = Response::new(Full::new(body));
    *response.status_mut() = status;
    let (name, value) = match status {
        StatusCode::TOO_MANY_REQUESTS => (header::RETRY_AFTER, "1"),
        StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer"),
        StatusCode::METHOD_NOT_ALLOWED => (header::ALLOW, "GET, PUT, DELETE"),
        // A cache on the way would serve deleted objects for longer than any staleness bound.
        _ => (header::CACHE_CONTROL, "no-store"),
    };
    response.headers_mut().insert(name, HeaderValue::from_static(value));
    response
}

async fn pause(duration: Duration) {
    if !duration.is_zero() {
        tokio::time::sleep(duration).await;
    }
}
