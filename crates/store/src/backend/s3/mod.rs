//! Amazon S3 and compatible stores. Keys are always given, never looked up.

mod answers;
#[cfg(not(target_family = "wasm"))]
mod crc;
mod trials;

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_env::{StoreError, StoreErrorKind, Traffic};
use cranny_format::snapshot::WEEK;
use hyper::header::{HeaderName, HeaderValue};
use jiff::{SignedDuration, Timestamp};
use rusty_s3::{Bucket, Method, UrlStyle};
use tokio::time::Instant;
use url::{Position, Url};

pub(crate) use self::answers::wants_bucket_in_host;
use self::answers::{
    DELETE_MARKER, announces_expiry, clock_lead, code_of, interpret, is_clock_trouble,
    is_seaweeds_absence, is_worse,
};
use super::{
    Answer, Backend, Failure, Flaw, Power, Presigning, Signs, Trial, Verb, Web,
    checksum::{self, MD5_HEADER},
    web::{self, Software},
};
use crate::{
    cors,
    http::{self, Client, Dialer, Reply, Request, Terms},
    keys::Keys,
    trouble::{explain, unreachable},
};

/// How long a signature is valid.
const SIGNATURE_LIFE: Duration = Duration::from_secs(3600);

/// How far a signature's time may be from the store's before that can explain a refusal.
const CLOCK_ERROR_SECONDS_MAX: i64 = 60;

/// SeaweedFS tries a filer that is down for 13 s, and may then say that the object is missing.
const LOOK_UP_TIME_MAX: Duration = Duration::from_secs(10);

pub(super) struct S3 {
    client: Client,
    bucket: Bucket,
    prefix: String,
    keys: Keys,
    /// How many seconds the store's clock is ahead of this device's.
    clock_lead: AtomicI64,
    /// A lead that the store has refused. A gateway dates the answers by its own clock.
    false_lead: AtomicI64,
    signs: Arc<Signs>,
    software: Software,
}

type Parameters<'a> = &'a [(&'a str, &'a str)];

/// What a signature covers, apart from the time.
#[derive(Clone, Copy)]
struct Action<'a> {
    verb: &'a Verb,
    url: &'a Url,
    parameters: Parameters<'a>,
    /// The checksums of a put's bytes, in the order of their headers.
    sums: &'a [(HeaderName, String)],
}

impl S3 {
    pub fn new(
        endpoint: &Url,
        region: &str,
        (bucket, is_in_host): (&str, bool),
        prefix: &str,
        credential: &str,
        dialer: &Arc<Dialer>,
        signs: Arc<Signs>,
    ) -> Result<Self, StoreError> {
        let keys = Keys::parse(credential);
        let keys = keys.ok_or_else(|| unreachable("an S3 credential reads KEY:SECRET"))?;
        let style = if is_in_host { UrlStyle::VirtualHost } else { UrlStyle::Path };
        let bucket = Bucket::new(endpoint.clone(), style, bucket.to_owned(), region.to_owned())
            .map_err(|error| explain(&error))?;
        let client = Client::new(bucket.base_url(), dialer.clone())?;
        let (clock_lead, false_lead, software) = Default::default();
        Ok(Self {
            client,
            bucket,
            prefix: prefix.to_owned(),
            keys,
            clock_lead,
            false_lead,
            signs,
            software,
        })
    }

    fn url_of(&self, key: &str) -> Url {
        self.bucket.object_url(&[&self.prefix, key].concat())
    }

    /// Sends a signed request. If that is refused by a store whose clock differs, it is signed again
    /// with the store's time, so that a wrong clock here does not stop it.
    async fn request(
        &self,
        url: &Url,
        verb: &Verb,
        parameters: Parameters<'_>,
        terms: Terms,
    ) -> Result<Reply, StoreError> {
        let terms = &terms;
        #[cfg(not(target_family = "wasm"))]
        if let (Verb::Put(bytes, _), put) = (verb, Action { verb, url, parameters, sums: &[] })
            && let Some(reply) = self.put_with_crc(put, bytes, terms).await?
        {
            return Ok(reply);
        }
        let send = |lead| {
            checksum::send_with(&self.client, verb, checksum::md5, move |md5| async move {
                let md5 = md5.map(|md5| (MD5_HEADER, md5));
                let action = Action { verb, url, parameters, sums: md5.as_slice() };
                self.client.send(self.signed(action, lead)?, terms.clone()).await
            })
        };
        let lead = self.clock_lead.load(Relaxed);
        let mut reply = send(lead).await?;
        if let Some(other) = self.other_lead(&reply, lead) {
            let again = send(other).await?;
            if is_worse(&again, &reply) {
                self.false_lead.store(other, Relaxed);
            } else {
                self.clock_lead.store(other, Relaxed);
                reply = again;
            }
        }
        if reply.headers.get(DELETE_MARKER).is_some_and(|value| value == "true") {
            self.signs.keeps_versions.store(true, Relaxed);
        }
        Ok(reply)
    }

    /// Another lead to sign with, if the one that was `used` could explain a refusal.
    fn other_lead(&self, reply: &Reply, used: i64) -> Option<i64> {
        if !matches!(reply.status.as_u16(), 400 | 401 | 403) || code_of(reply).is_empty() {
            return None;
        }
        let differ = |one: i64, other: i64| (one - other).abs() > CLOCK_ERROR_SECONDS_MAX;
        let seen = clock_lead(reply).filter(|seen| differ(*seen, used));
        match is_clock_trouble(code_of(reply), &reply.body) {
            true => seen.or(differ(0, used).then_some(0)),
            false => seen.filter(|seen| {
                let refused = self.false_lead.load(Relaxed);
                refused == 0 || differ(*seen, refused)
            }),
        }
    }

    /// A request that is signed for a clock `lead` seconds ahead of this device's.
    fn signed(&self, action: Action, lead: i64) -> Result<Request, StoreError> {
        let time = Timestamp::now().checked_add(SignedDuration::from_secs(lead));
        let target = self.target(action, time.map_err(|error| explain(&error))?, SIGNATURE_LIFE);
        let mut request = http::request(action.verb.method(), &target, action.verb.body())?;
        let header = |(name, sum): &(HeaderName, String)| {
            Some((name.clone(), HeaderValue::try_from(sum).ok()?))
        };
        request.headers_mut().extend(action.sums.iter().filter_map(header));
        Ok(request)
    }

    /// The path and query that allow an action from `time` on.
    fn target(&self, action: Action, time: Timestamp, life: Duration) -> String {
        let method = match action.verb {
            Verb::Put(..) => Method::Put,
            Verb::Get { .. } => Method::Get,
            Verb::Delete => Method::Delete,
        };
        let mut parameters = action.parameters.to_vec();
        parameters.sort();
        let url = rusty_s3::signing::sign(
            &time,
            method,
            action.url.clone(),
            &self.keys.key,
            &self.keys.secret,
            self.keys.session.as_deref(),
            self.bucket.region(),
            life.as_secs(),
            parameters.iter().copied(),
            action.sums.iter().map(|(name, sum)| (name.as_str(), sum.as_str())),
        );
        url[Position::BeforePath..].to_owned()
    }

    /// Sends a get with no signature.
    async fn ask_openly(&self, url: &Url, parameters: Parameters<'_>) -> Result<Reply, StoreError> {
        let mut url = url.clone();
        url.query_pairs_mut().extend_pairs(parameters);
        let request = http::request(hyper::Method::GET, &url[Position::BeforePath..], Bytes::new());
        self.client.send(request?, Terms::GLANCE).await
    }
}

#[async_trait]
impl Backend for S3 {
    async fn send(&self, key: &str, verb: &Verb, _: Traffic) -> Result<Answer, Failure> {
        let sent_at = Instant::now();
        let reply = self.request(&self.url_of(key), verb, &[], verb.terms()).await?;
        if is_seaweeds_absence(&reply) && sent_at.elapsed() > LOOK_UP_TIME_MAX {
            let why = "it took so long to find nothing that its filer may be down";
            return Err(Failure::last(unreachable(why)));
        }
        if matches!(verb, Verb::Put(..)) && reply.status.is_success() {
            self.software.note(&reply);
        }
        if announces_expiry(&reply) {
            self.signs.expires_objects.store(true, Relaxed);
        }
        if matches!(verb, Verb::Delete) && matches!(reply.status.as_u16(), 204 | 404) {
            self.signs.has_deleted.store(true, Relaxed);
        }
        interpret(verb, reply).map_err(|mut failure| {
            if failure.error.kind == StoreErrorKind::Refused && self.keys.session.is_some() {
                failure.error.message += ". It is a temporary one: if it has expired, run `cranny \
                    store login URL` with a lasting key, and then `cranny store credential`";
            }
            failure
        })
    }

    async fn unfitness(&self) -> Option<&'static str> {
        (self.bucket_level().await.ok()? > 0).then_some(
            "its endpoint already leads into a bucket. Give the server's address alone, as in \
             s3://BUCKET/PREFIX?endpoint=https://HOST",
        )
    }

    async fn purge(&self, key: &str) -> Result<bool, Failure> {
        self.purge_versions(key).await
    }

    fn trials(&self, power: Power) -> Vec<Trial<'_>> {
        self.trials_of(power)
    }

    fn web(&self) -> Option<&dyn Web> {
        Some(self)
    }

    fn may_limit_size(&self) -> bool {
        true
    }

    async fn begin_put(&self, key: &str) -> bool {
        web::begin_put(&self.client, self.request_for(key, &Verb::probe())).await
    }

    fn flaws(&self) -> Vec<Flaw> {
        self.software.flaws()
    }
}

impl Web for S3 {
    fn client(&self) -> &Client {
        &self.client
    }

    fn request_for(&self, key: &str, verb: &Verb) -> Result<Request, StoreError> {
        let action = Action { verb, url: &self.url_of(key), parameters: &[], sums: &[] };
        self.signed(action, self.clock_lead.load(Relaxed))
    }

    fn telling_headers(&self) -> &'static [&'static str] {
        &cors::S3_HEADERS
    }

    fn presigning(&self) -> Option<&dyn Presigning> {
        Some(self)
    }
}

impl Presigning for S3 {
    fn presign(&self, key: &str, from: u64) -> String {
        let from = Timestamp::from_second(from.cast_signed()).unwrap_or_default();
        let (verb, url) = (&Verb::Get { limit: 0 }, &self.url_of(key));
        let get = Action { verb, url, parameters: &[], sums: &[] };
        self.target(get, from, Duration::from_secs(WEEK))
    }

    fn public_credential(&self) -> String {
        Keys { secret: String::new(), ..self.keys.clone() }.to_string()
    }

    fn interpret(&self, verb: &Verb, reply: Reply) -> Result<Answer, Failure> {
        match is_clock_trouble(code_of(&reply), &reply.body) {
            true => Err(Failure::of(StoreErrorKind::Refused, "the signature is for another time")),
            false => interpret(verb, reply),
        }
    }
}
