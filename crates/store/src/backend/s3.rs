//! Amazon S3 and compatible stores. Keys are always given, never looked up.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_env::{StoreError, StoreErrorKind, Traffic};
use cranny_format::snapshot::WEEK;
use data_encoding::BASE64;
use hyper::{Method, header};
use jiff::{SignedDuration, Timestamp};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use tokio::time::sleep;
use url::{Position, Url};

use super::{
    Answer, Backend, Failure, Flaw, Power, Presigning, Trial, Verb, Web, random_key, trial,
    web::{self, Software},
};
use crate::{
    address::is_amazon_s3,
    cors,
    http::{self, Client, Dialer, Reply, Request, Terms, is_page},
    trouble::{explain, no_large_objects, unreachable},
};

/// How long a signature is valid.
const SIGNATURE_LIFE: Duration = Duration::from_secs(3600);

/// How far a signature's time may be from the store's before that can explain a refusal.
const CLOCK_ERROR_SECONDS_MAX: i64 = 60;

/// Marks the answers about a deleted object of which a bucket may keep earlier versions.
const DELETE_MARKER: &str = "x-amz-delete-marker";

/// The pauses before a change to one name is tried again. Google and R2 take one a second.
const SAME_NAME_PAUSES: [Duration; 3] =
    [Duration::from_secs(1), Duration::from_secs(1), Duration::from_secs(2)];

/// Backblaze's caps, which it calls `AccessDenied` like any refusal.
const STORAGE_CAP: &str = "storage cap exceeded";
const DAILY_CAP: &str = "cap exceeded";

pub(super) struct S3 {
    client: Client,
    bucket: Bucket,
    prefix: String,
    keys: Credentials,
    /// How many seconds the store's clock is ahead of this device's.
    clock_lead: AtomicI64,
    /// Whether any answer has had a [`DELETE_MARKER`].
    keeps_versions: AtomicBool,
    software: Software,
}

type Parameters<'a> = &'a [(&'a str, &'a str)];

impl S3 {
    pub fn new(
        endpoint: &Url,
        region: &str,
        bucket: &str,
        prefix: &str,
        credential: &str,
        dialer: &Arc<Dialer>,
    ) -> Result<Self, StoreError> {
        let keys = match credential.splitn(3, ':').collect::<Vec<_>>()[..] {
            [key, secret] => Credentials::new(key, secret),
            [key, secret, session] => Credentials::new_with_token(key, secret, session),
            _ => return Err(unreachable("an S3 credential reads KEY:SECRET")),
        };
        // Amazon prefers the bucket in the host name, where a dot would break the certificate.
        let is_amazon = is_amazon_s3(endpoint);
        let style =
            if is_amazon && !bucket.contains('.') { UrlStyle::VirtualHost } else { UrlStyle::Path };
        let bucket = Bucket::new(endpoint.clone(), style, bucket.to_owned(), region.to_owned())
            .map_err(|error| explain(&error))?;
        let client = Client::new(bucket.base_url(), dialer.clone())?;
        let (clock_lead, keeps_versions, software) = Default::default();
        let prefix = prefix.to_owned();
        Ok(Self { client, bucket, prefix, keys, clock_lead, keeps_versions, software })
    }

    /// Sends a signed request. If that is refused by a store whose clock differs, it is signed again
    /// with the store's time, so that a wrong clock here stops nothing.
    async fn request(
        &self,
        key: &str,
        verb: &Verb,
        parameters: Parameters<'_>,
        terms: Terms,
    ) -> Result<Reply, StoreError> {
        let send = async |lead| {
            self.client.send(self.signed(key, verb, parameters, lead)?, terms.clone()).await
        };
        let lead = self.clock_lead.load(Relaxed);
        let mut reply = send(lead).await?;
        if matches!(reply.status.as_u16(), 400 | 403)
            && !element(&reply.body, "Code").is_empty()
            && let Some(seen) = clock_lead(&reply)
            && (seen - lead).abs() > CLOCK_ERROR_SECONDS_MAX
        {
            self.clock_lead.store(seen, Relaxed);
            reply = send(seen).await?;
        }
        if reply.headers.get(DELETE_MARKER).is_some_and(|value| value == "true") {
            self.keeps_versions.store(true, Relaxed);
        }
        Ok(reply)
    }

    /// A request that is signed for a clock `lead` seconds ahead of this device's.
    fn signed(
        &self,
        key: &str,
        verb: &Verb,
        parameters: Parameters,
        lead: i64,
    ) -> Result<Request, StoreError> {
        let time = Timestamp::now().checked_add(SignedDuration::from_secs(lead));
        let time = time.map_err(|error| explain(&error))?;
        let signed = self.url(Some(&self.keys), key, verb, parameters, time);
        http::request(verb.method(), &signed[Position::BeforePath..], verb.body())
    }

    fn url(
        &self,
        keys: Option<&Credentials>,
        key: &str,
        verb: &Verb,
        parameters: Parameters,
        time: Timestamp,
    ) -> Url {
        fn sign<'a>(mut action: impl S3Action<'a>, all: Parameters<'a>, time: Timestamp) -> Url {
            all.iter().for_each(|(name, value)| action.query_mut().insert(*name, *value));
            action.sign_with_time(SIGNATURE_LIFE, &time)
        }
        match verb {
            Verb::Put(..) => sign(self.bucket.put_object(keys, key), parameters, time),
            Verb::Get { .. } => sign(self.bucket.get_object(keys, key), parameters, time),
            Verb::Delete => sign(self.bucket.delete_object(keys, key), parameters, time),
        }
    }

    /// Whether one form of listing is granted, to the key or to anyone.
    async fn lists(&self, power: Power, parameters: Vec<(&str, &str)>) -> Result<bool, Failure> {
        let get = Verb::Get { limit: 0 };
        if power == Power::List {
            return is_granted(self.request("", &get, &parameters, Terms::GLANCE).await?);
        }
        self.serves_anyone("", &parameters).await
    }

    /// Whether a get with no signature is answered.
    async fn serves_anyone(&self, key: &str, parameters: Parameters<'_>) -> Result<bool, Failure> {
        let url = self.url(None, key, &Verb::Get { limit: 0 }, parameters, Timestamp::now());
        let request = http::request(Method::GET, &url[Position::BeforePath..], Bytes::new())?;
        let reply = self.client.send(request, Terms::GLANCE).await?;
        if is_marker(&reply) {
            return Ok(true);
        }
        // A stranger's browser may be sent to a console.
        Ok(web::is_granted(&reply)? && reply.status.is_success() && !is_page(&reply.headers))
    }

    /// Whether the key may set the bucket's policy, and so let itself list. SeaweedFS counts that as
    /// writing. What is sent is no policy, so nothing changes.
    async fn sets_policy(&self) -> Result<bool, Failure> {
        let reply = self.request("", &Verb::probe(), &[("policy", "")], Terms::GLANCE).await?;
        match element(&reply.body, "Code") {
            "MalformedPolicy" | "InvalidPolicyDocument" => Ok(true),
            // A server that knows no policies takes this for the making of a bucket that exists.
            _ => is_granted(reply).map(|_| false),
        }
    }

    /// The versions that an object has, other than delete markers, if the store shows them all.
    async fn versions_of(&self, key: &str) -> Result<Option<Vec<String>>, Failure> {
        let (get, listing) = (Verb::Get { limit: 0 }, [("versions", ""), ("prefix", key)]);
        let reply = self.request("", &get, &listing, Terms::GLANCE).await?;
        web::is_granted(&reply)?;
        Ok(listed_versions(&String::from_utf8_lossy(&reply.body), key))
    }

    /// Whether a deleted object can be read by its version, which any reader was told, or brought back.
    async fn serves_old_versions(&self, power: Power) -> Result<bool, Failure> {
        let key = [self.prefix.clone(), random_key()].concat();
        let (put, get) = (Verb::probe(), Verb::Get { limit: 0 });
        let ask = async |verb, version: Option<&str>| {
            let parameters = Vec::from_iter(version.map(|version| ("versionId", version)));
            // Starting again with another name would meet a limit on changes to one name for ever.
            for pause in SAME_NAME_PAUSES {
                let reply = self.request(&key, verb, &parameters, Terms::GLANCE).await?;
                if !is_throttling(&reply) {
                    return Ok(reply);
                }
                sleep(pause).await;
            }
            self.request(&key, verb, &parameters, Terms::GLANCE).await
        };
        let stored = self.request(&key, &put, &[], Terms::GLANCE).await?;
        let marked = ask(&Verb::Delete, None).await?;
        let [version, marker] = [&stored, &marked].map(|reply| version_of(reply).to_owned());
        let is_hidden =
            cfg!(target_family = "wasm") && !cors::exposes(&marked.headers, &cors::S3_HEADERS);
        interpret(&Verb::Delete, marked)?;
        if is_hidden {
            let why = "its CORS rule hides from a browser whether it keeps deleted objects";
            return Err(Failure::last(unreachable(why)));
        }
        // A full SeaweedFS cannot be told from a failing one. It marks each deletion if it keeps versions.
        if is_seaweed_failure(&stored) && !self.keeps_versions.load(Relaxed) {
            return Ok(false);
        }
        match interpret(&put, stored) {
            // Nothing can be tried, so any sign of old versions has to count.
            Err(failure) if failure.error.kind == StoreErrorKind::Full => {
                return Ok(self.keeps_versions.load(Relaxed));
            }
            outcome => outcome?,
        };
        // Where versioning is only suspended, this finds a marker, and older objects keep their versions.
        let read = ask(&get, Some(&version)).await?;
        let finds_marker = is_marker(&read);
        let is_served = is_granted(read)? || finds_marker;
        // Whoever has a key can also leave it out.
        let is_open = self.keeps_versions.load(Relaxed)
            && self.serves_anyone(&key, &[("versionId", &version)]).await?;
        // Whoever may remove the marker brings the object back.
        let is_unmarked = self.keeps_versions.load(Relaxed)
            && is_granted(ask(&Verb::Delete, Some(&marker)).await?)?;
        if is_served || is_unmarked {
            ask(&Verb::Delete, Some(&version)).await?;
        }
        Ok(is_open || power == Power::Undelete && (is_served || is_unmarked))
    }
}

/// Whether a get has reached a delete marker.
fn is_marker(reply: &Reply) -> bool {
    reply.status.as_u16() == 405 && reply.headers.contains_key(DELETE_MARKER)
}

#[async_trait]
impl Backend for S3 {
    async fn send(&self, key: &str, verb: &Verb, _: Traffic) -> Result<Answer, Failure> {
        let reply = self.request(&[&self.prefix, key].concat(), verb, &[], verb.terms()).await?;
        if matches!(verb, Verb::Put(..)) && reply.status.is_success() {
            self.software.note(&reply);
        }
        interpret(verb, reply).map_err(|mut failure| {
            if failure.error.kind == StoreErrorKind::Refused && self.keys.token().is_some() {
                failure.error.message += ". It is a temporary one: if it has expired, run `cranny \
                    store login URL` with a lasting key, and then `cranny store credential`";
            }
            failure
        })
    }

    /// The markers stay, since removing one would bring the object back for a moment.
    async fn purge(&self, key: &str) -> Result<bool, Failure> {
        let key = [&self.prefix, key].concat();
        let Some(versions) = self.versions_of(&key).await? else { return Ok(false) };
        for version in &versions {
            let only = [("versionId", version.as_str())];
            is_granted(self.request(&key, &Verb::Delete, &only, Terms::GLANCE).await?)?;
        }
        Ok(versions.is_empty() || self.versions_of(&key).await? == Some(Vec::new()))
    }

    fn trials(&self, power: Power) -> Vec<Trial<'_>> {
        if matches!(power, Power::Undelete | Power::UndeleteOpenly) {
            return vec![trial(move || self.serves_old_versions(power))];
        }
        // A policy can hang on any of these. A delimiter hides our names under any shorter prefix.
        let mut scopes = vec![
            vec![("prefix", &*self.prefix)],
            vec![("prefix", &*self.prefix), ("delimiter", "/")],
            vec![("prefix", self.prefix.trim_end_matches('/'))],
        ];
        scopes.dedup();
        let above = self.prefix.trim_end_matches('/').match_indices('/');
        let ends =
            above.flat_map(|(at, _)| [at + 1, at]).chain((!self.prefix.is_empty()).then_some(0));
        scopes.extend(ends.map(|end| vec![("prefix", &self.prefix[..end])]));
        scopes.push(Vec::new());
        let forms = [Some(("list-type", "2")), Some(("versions", "")), None];
        let listings = forms.into_iter().flat_map(|form| {
            let listing = move |scope: &Vec<_>| {
                Vec::from_iter(scope.iter().copied().chain(form).chain([("max-keys", "1")]))
            };
            scopes.iter().map(listing)
        });
        let listings = listings.map(|listing| trial(move || self.lists(power, listing.clone())));
        listings.chain((power == Power::List).then(|| trial(|| self.sets_policy()))).collect()
    }

    fn web(&self) -> Option<&dyn Web> {
        Some(self)
    }

    fn may_limit_size(&self) -> bool {
        true
    }

    async fn begin_put(&self, key: &str) -> bool {
        let (key, lead) = ([&self.prefix, key].concat(), self.clock_lead.load(Relaxed));
        web::begin_put(&self.client, self.signed(&key, &Verb::probe(), &[], lead)).await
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
        self.signed(&[&self.prefix, key].concat(), verb, &[], self.clock_lead.load(Relaxed))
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
        let key = [&self.prefix, key].concat();
        let from = Timestamp::from_second(from.cast_signed()).unwrap_or_default();
        let get = self.bucket.get_object(Some(&self.keys), &key);
        get.sign_with_time(Duration::from_secs(WEEK), &from)[Position::BeforePath..].to_owned()
    }

    fn public_credential(&self) -> String {
        Vec::from_iter([self.keys.key(), ""].into_iter().chain(self.keys.token())).join(":")
    }

    fn interpret(&self, verb: &Verb, reply: Reply) -> Result<Answer, Failure> {
        match is_clock_trouble(code_of(&reply), &reply.body) {
            true => Err(Failure::of(StoreErrorKind::Refused, "the signature is for another time")),
            false => interpret(verb, reply),
        }
    }
}

/// Whether the store granted an unusual request. Only its own refusal of that request is a no.
fn is_granted(reply: Reply) -> Result<bool, Failure> {
    let code = code_of(&reply);
    let is_beside_the_point = reply.status.as_u16() == 403 && code != "AccessDenied"
        || is_throttling(&reply)
        || is_clock_trouble(code, &reply.body)
        || code == "ExpiredToken";
    match is_beside_the_point {
        true => interpret(&Verb::Delete, reply).map(|_| true),
        false => web::is_granted(&reply),
    }
}

/// The ids of `key`'s versions in a listing, if that is whole. One that has no sign of the key shows
/// nothing: the store may keep it in some other way.
fn listed_versions(listing: &str, key: &str) -> Option<Vec<String>> {
    let text = |xml: &'_ str, name| {
        Some(xml.split_once(&format!("<{name}>"))?.1.split_once('<')?.0.to_owned())
    };
    let is_whole = listing.trim_end().ends_with("</ListVersionsResult>")
        && text(listing, "IsTruncated")? == "false"
        && listing.contains(&format!("<Key>{key}</Key>"));
    let id =
        |entry| text(entry, "VersionId").filter(|_| text(entry, "Key").as_deref() == Some(key));
    is_whole.then(|| listing.split("<Version>").skip(1).map(id).collect())?
}

/// Whether SeaweedFS itself says that it has failed, as it does to every put once it is full.
fn is_seaweed_failure(reply: &Reply) -> bool {
    let server = reply.headers.get(header::SERVER);
    server.is_some_and(|name| name.as_bytes().starts_with(b"SeaweedFS"))
        && reply.status.as_u16() == 500
        && element(&reply.body, "Code") == "InternalError"
}

/// Whether a put's reply has S3's own form. Web frameworks add an ETag to what they say too. Google's
/// has the type of a page, and differs from an empty one by its tag or its headers.
fn is_receipt(reply: &Reply) -> bool {
    let Some(tag) = reply.headers.get("etag").map(|tag| tag.as_bytes()) else { return false };
    let is_md5 = tag.len() == 34 && tag[1..33].iter().all(u8::is_ascii_hexdigit);
    let is_googles = is_md5 || reply.headers.contains_key("x-goog-generation");
    !tag.starts_with(b"W/") && reply.body.is_empty() && (is_googles || !is_page(&reply.headers))
}

/// The code of an error, or what its message says where the code misleads.
fn code_of(reply: &Reply) -> &str {
    let code = if reply.status.as_u16() < 300 { "" } else { element(&reply.body, "Code") };
    let is_said =
        |cap: &&str| code == "AccessDenied" && String::from_utf8_lossy(&reply.body).contains(cap);
    [STORAGE_CAP, DAILY_CAP].into_iter().find(is_said).unwrap_or(code)
}

/// Whether the store turned the request away because there are too many.
fn is_throttling(reply: &Reply) -> bool {
    const CODES: [&str; 5] = [
        "RequestLimitExceeded",
        "RequestRateLimitExceeded",
        "SlowDown",
        "SlowDownRead",
        "TooManyRequests",
    ];
    reply.status.as_u16() == 429 || CODES.contains(&code_of(reply))
}

fn interpret(verb: &Verb, reply: Reply) -> Result<Answer, Failure> {
    let status = reply.status.as_u16();
    let code = code_of(&reply);
    let fail = |kind, words: &str| Err(Failure::of(kind, format!("{words} ({code})")));
    match (verb, status, code) {
        (Verb::Get { .. }, 200, _) => web::object(reply),
        (Verb::Put(..), 200, _) if is_receipt(&reply) => Ok(Answer::DONE),
        (Verb::Delete, 204, _) if !is_gateway(&reply) => Ok(Answer::DONE),
        (Verb::Get { .. }, 404, "NoSuchKey") if !is_gateway(&reply) => Ok(Answer::DONE),
        // S3 itself says 204 to the deletion of a missing name.
        (Verb::Delete, 204, _) | (Verb::Get { .. } | Verb::Delete, 404, "NoSuchKey") => {
            Ok(Answer::DOUBTFUL)
        }
        (_, 400 | 403, _) if is_clock_trouble(code, &reply.body) => fail(
            StoreErrorKind::Unreachable,
            "this device's clock is wrong, or the key has expired",
        ),
        // A key that cannot list is told this for a missing name, and so is a key without rights.
        (Verb::Get { .. }, 403, "AccessDenied") if denies_the_object(&reply.body) => {
            fail(StoreErrorKind::Refused, "it does not let the credential read some objects")
        }
        (Verb::Get { .. }, 403, "AccessDenied") => Ok(Answer::FORBIDDEN),
        _ if is_throttling(&reply) => Err(web::throttled(&reply, true)),
        (_, _, DAILY_CAP) => fail(
            StoreErrorKind::Unreachable,
            "the account has used up today's requests or downloads: raise its cap",
        ),
        (
            _,
            _,
            STORAGE_CAP | "QuotaExceeded" | "XMinioStorageFull" | "XMinioAdminBucketQuotaExceeded",
        ) => fail(StoreErrorKind::Full, "it is full"),
        (_, _, "EntityTooLarge") => Err(Failure::last(no_large_objects())),
        (_, _, "NoSuchBucket") => fail(StoreErrorKind::Unreachable, "the bucket does not exist"),
        (
            _,
            _,
            "PermanentRedirect"
            | "AuthorizationQueryParametersError"
            | "AuthorizationHeaderMalformed",
        ) => fail(StoreErrorKind::Unreachable, "the URL's region is not the bucket's"),
        // MinIO's word for a signature that names another region.
        (_, 400, "MissingFields") => {
            fail(StoreErrorKind::Unreachable, "the URL's region may not be the bucket's")
        }
        (_, 403, "AccessDenied") => fail(
            StoreErrorKind::Refused,
            "it refused the credential, whose policy may not cover this bucket and prefix",
        ),
        (_, 403, "") => {
            Err(Failure::last(unreachable("something in the way forbids it (HTTP 403)")))
        }
        (_, 403, _) | (_, _, "ExpiredToken" | "InvalidToken" | "InvalidTokenId") => {
            fail(StoreErrorKind::Refused, "it refused the credential")
        }
        _ => Err(web::failure(&reply)),
    }
}

/// Whether the answer is that of `rclone serve s3`, which says "not found" when a lookup fails. It
/// calls itself Amazon, but its second request id only repeats the first.
fn is_gateway(reply: &Reply) -> bool {
    let header = |name| reply.headers.get(name).map(|value| value.as_bytes());
    let second = header("x-amz-id-2").and_then(|id| BASE64.decode(id).ok());
    second.zip(header("x-amz-request-id")).is_some_and(|(second, id)| second == id.repeat(4))
}

/// Amazon names the action that it denies. For a missing name, that is listing.
fn denies_the_object(body: &[u8]) -> bool {
    let text = String::from_utf8_lossy(body);
    let action = text.split_once("not authorized to perform: ").map(|(_, action)| action);
    action.is_some_and(|action| !action.starts_with("s3:ListBucket"))
}

/// How many seconds the clock of the store that sent `reply` is ahead of this device's.
fn clock_lead(reply: &Reply) -> Option<i64> {
    let date = httpdate::parse_http_date(reply.headers.get(header::DATE)?.to_str().ok()?).ok()?;
    Some(Timestamp::try_from(date).ok()?.as_second() - Timestamp::now().as_second())
}

/// An expired signature shares its code with a refusal, and differs only in its message.
fn is_clock_trouble(code: &str, body: &[u8]) -> bool {
    let message = element(body, "Message");
    code == "RequestTimeTooSkewed"
        || code == "AccessDenied"
            && ["has expired", "not valid yet", "not yet valid"].iter().any(|s| message.contains(s))
}

/// The text of an element in an error document, if it is plain enough to show.
fn element<'a>(body: &'a [u8], name: &str) -> &'a str {
    let text = str::from_utf8(body).ok().and_then(|text| text.split_once(&format!("<{name}>")));
    let text = text.and_then(|(_, rest)| rest.split_once('<')).map_or("", |(text, _)| text);
    let is_plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b" .".contains(&byte));
    if is_plain && text.len() <= 100 { text } else { "" }
}

/// An object that was put while its bucket kept no versions has the version `null`.
fn version_of(reply: &Reply) -> &str {
    let names = ["x-amz-version-id", "x-goog-generation"];
    names.iter().find_map(|name| reply.headers.get(*name)?.to_str().ok()).unwrap_or("null")
}
