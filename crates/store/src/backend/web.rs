//! What the back ends that speak HTTP have in common.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use cranny_env::{StoreError, StoreErrorKind};
use cranny_format::Name;
use hyper::{
    HeaderMap, Method,
    header::{self, HeaderValue},
};
use url::Url;

use super::{Answer, Doubt, Failure, Flaw, Power, Retry, Verb, Web, random_key};
use crate::{
    http::{self, Client, Dialer, Reply, Request, Terms, is_page},
    trouble::unreachable,
};

/// How much of an interrupted put is sent. A server may keep less than this in a buffer.
const BEGUN_BYTES: usize = 64 << 10;

/// A path on a web server, with one `Authorization` header for all requests.
pub(super) struct Endpoint {
    pub client: Client,
    /// It ends in a slash.
    pub path: String,
    authorization: Option<HeaderValue>,
}

impl Endpoint {
    pub fn new(
        base: &Url,
        authorization: Option<String>,
        dialer: &Arc<Dialer>,
    ) -> Result<Self, StoreError> {
        let authorization = authorization.map(HeaderValue::try_from).transpose();
        Ok(Self {
            client: Client::new(base, dialer.clone())?,
            path: base.path().to_owned(),
            authorization: authorization.map_err(|_| unreachable("the credential is malformed"))?,
        })
    }

    /// Whether requests carry a credential.
    pub fn has_credential(&self) -> bool {
        self.authorization.is_some()
    }

    /// A request to any path on the server.
    pub fn request(&self, method: Method, path: &str, body: Bytes) -> Result<Request, StoreError> {
        let mut request = http::request(method, path, body)?;
        if let Some(value) = &self.authorization {
            request.headers_mut().insert(header::AUTHORIZATION, value.clone());
        }
        Ok(request)
    }

    /// Sends a request that has no body, outside the three verbs.
    #[boxed]
    pub async fn ask(&self, method: &str, path: &str) -> Result<Reply, StoreError> {
        let method = method.parse().expect("callers name valid methods");
        self.client.send(self.request(method, path, Bytes::new())?, Terms::GLANCE).await
    }

    /// Whether asking for the folder with `method` shows anything, to the credential or to anyone.
    #[boxed]
    pub async fn lists(&self, method: &str, power: Power) -> Result<bool, Failure> {
        let method: Method = method.parse().expect("callers name valid methods");
        let mut request = self.request(method.clone(), &self.path, Bytes::new())?;
        if method != Method::GET {
            request.headers_mut().insert("depth", HeaderValue::from_static("1"));
        }
        if power == Power::ListOpenly {
            request.headers_mut().remove(header::AUTHORIZATION);
        }
        let reply = self.client.send(request, Terms::GLANCE).await?;
        match reply.status.as_u16() {
            207 => Ok(true),
            200 if names_an_object(&reply.body) => Ok(true),
            _ if power == Power::ListOpenly && turns_stranger_away(&reply) => Ok(false),
            // That may be an empty listing, or a gateway with no route.
            200 => Err(unreachable("it answers a listing, but with no names").into()),
            _ => require_refusal(self, &reply).await.map(|()| false),
        }
    }

    /// Whether a WebDAV folder above this one, when it is listed to any depth, may show the objects.
    #[boxed]
    pub async fn lists_from_above(&self, power: Power) -> Result<bool, Failure> {
        for (slash, _) in self.path.trim_end_matches('/').rmatch_indices('/') {
            let method = "PROPFIND".parse().expect("that is a valid method");
            let mut request = self.request(method, &self.path[..=slash], Bytes::new())?;
            request.headers_mut().insert("depth", HeaderValue::from_static("infinity"));
            if power == Power::ListOpenly {
                request.headers_mut().remove(header::AUTHORIZATION);
            }
            let reply = self.client.send(request, Terms::GLANCE).await?;
            let is_cut_short = reply.body.len() >= Terms::GLANCE.limit;
            match reply.status.as_u16() {
                207 if is_cut_short || names_an_object(&reply.body) => return Ok(true),
                // The login ends here, and servers punish failed ones.
                401 => break,
                429 | 503 => return Err(failure(&reply)),
                _ if is_from_proxy(&reply) => return Err(failure(&reply)),
                _ => {}
            }
        }
        Ok(false)
    }
}

impl Web for Endpoint {
    fn client(&self) -> &Client {
        &self.client
    }

    fn request_for(&self, key: &str, verb: &Verb) -> Result<Request, StoreError> {
        self.request(verb.method(), &[&self.path, key].concat(), verb.body())
    }
}

/// Sends half of a put.
#[boxed]
pub(super) async fn begin_put(client: &Client, request: Result<Request, StoreError>) -> bool {
    let Ok(mut request) = request else { return false };
    *request.body_mut() = vec![0; 2 * BEGUN_BYTES].into();
    request.headers_mut().insert(header::CONTENT_LENGTH, (2 * BEGUN_BYTES).into());
    let _ = client
        .send(request, Terms { stalls_after: Some(BEGUN_BYTES as u64), ..Terms::GLANCE })
        .await;
    true
}

/// Whether a page holds anything that looks like an object's name.
fn names_an_object(page: &[u8]) -> bool {
    page.split(|byte| !byte.is_ascii_hexdigit()).any(|word| word.len() == 2 * size_of::<Name>())
}

/// The name that a server gives itself, which is all that shows some of its flaws.
#[derive(Default)]
pub(super) struct Software(OnceLock<Option<Flaw>>);

impl Software {
    /// Takes note of the answer to a put.
    pub fn note(&self, reply: &Reply) {
        let name = || reply.headers.get(header::SERVER)?.to_str().ok()?.split(['/', ' ']).next();
        self.0.get_or_init(|| match name()? {
            // nginx also stands before servers that do sync. Their answers have an ETag.
            "nginx" if !reply.headers.contains_key(header::ETAG) => Some(Flaw::AcknowledgesEarly),
            "SeaweedFS" => Some(Flaw::AcknowledgesEarly),
            "rclone" => Some(Flaw::WritesInPlace),
            _ => None,
        });
    }

    pub fn flaws(&self) -> Vec<Flaw> {
        Vec::from_iter(self.0.get().copied().flatten())
    }
}

impl Verb {
    pub(super) fn method(&self) -> Method {
        match self {
            Self::Put(..) => Method::PUT,
            Self::Get { .. } => Method::GET,
            Self::Delete => Method::DELETE,
        }
    }

    pub(super) fn body(&self) -> Bytes {
        if let Self::Put(bytes, _) = self { bytes.clone() } else { Bytes::new() }
    }

    pub(crate) fn terms(&self) -> Terms {
        match self {
            Self::Put(_, lease) => Terms { lease: lease.clone(), ..Terms::GLANCE },
            Self::Get { limit } => Terms { limit: *limit, cuts_short: false, ..Terms::GLANCE },
            Self::Delete => Terms::GLANCE,
        }
    }
}

/// The object in a get's 200 reply, unless that is a web page or a gateway's JSON or XML. No object
/// starts as those do.
pub(super) fn object(reply: Reply) -> Result<Answer, Failure> {
    let text = reply.body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&reply.body);
    let starts_as_one = matches!(text.trim_ascii_start().first(), Some(b'<' | b'{'));
    if starts_as_one && (is_page(&reply.headers) || is_notice(&reply)) {
        return Err(imposter(&reply));
    }
    // A gateway with no route answers so. So does a store that has lost an object's bytes.
    let doubt = reply.body.is_empty().then_some(Doubt::Unproven);
    let marks = [header::CACHE_CONTROL, header::ETAG, header::LAST_MODIFIED];
    let is_marked = marks.iter().any(|name| reply.headers.contains_key(name));
    Ok(Answer { doubt, is_marked, ..Answer::found(reply.body) })
}

/// Whether a reply is of a type in which programs explain themselves.
pub(super) fn is_notice(reply: &Reply) -> bool {
    let kind = reply.headers.get(header::CONTENT_TYPE).and_then(|kind| kind.to_str().ok());
    kind.is_some_and(|kind| kind.contains("json") || kind.contains("xml"))
}

/// Whether a status refuses what was asked. Being too busy is no refusal.
pub(super) fn is_refusal(reply: &Reply) -> bool {
    matches!(reply.status.as_u16(), 400 | 401 | 403 | 404 | 405 | 501) && !is_from_proxy(reply)
}

/// Whether a request with no credential was shown a login page, or sent to one. No credential could
/// be cancelled over that.
pub(super) fn turns_stranger_away(reply: &Reply) -> bool {
    reply.status.is_redirection() || reply.status.as_u16() == 200 && !reply.body.is_empty()
}

/// Succeeds if the store itself has refused an unusual request. What a proxy refuses here, the store
/// may grant on any other network. So the refusal must come from the server that answers a get.
#[boxed]
pub(super) async fn require_refusal(store: &dyn Web, reply: &Reply) -> Result<(), Failure> {
    if !is_refusal(reply) {
        return Err(failure(reply));
    }
    let names =
        |reply: &Reply| Vec::from_iter(reply.headers.get_all(header::SERVER).iter().cloned());
    // A proxy asks for a login with 407, and one that has no name explains itself with a page.
    if reply.status.as_u16() == 401 || names(reply).is_empty() && !is_page(&reply.headers) {
        return Ok(());
    }
    // A browser hides that name, and also any answer that lacks the store's CORS headers.
    if cfg!(target_family = "wasm") {
        return Ok(());
    }
    let get = store.request_for(&random_key(), &Verb::Get { limit: 0 })?;
    let usual = store.client().send(get, Terms::GLANCE).await?;
    let is_absent =
        usual.status.as_u16() == 404 || usual.status.as_u16() == 403 && !is_page(&usual.headers);
    if !is_absent || is_from_proxy(&usual) {
        return Err(failure(&usual));
    }
    let is_same = match &names(reply)[..] {
        [] => names(&usual).is_empty() && is_page(&usual.headers),
        some => some.iter().all(|name| names(&usual).contains(name)),
    };
    is_same.then_some(()).ok_or_else(|| {
        Failure::last(unreachable(format!(
            "the refusal (HTTP {}) is from another `Server` than its other answers, as a proxy's \
             would be. Try another network, or have the store's own front use one name for both",
            reply.status.as_u16()
        )))
    })
}

/// Whether a proxy says that it has made this answer itself.
fn is_from_proxy(reply: &Reply) -> bool {
    let mut statuses = reply.headers.get_all("proxy-status").into_iter();
    reply.headers.contains_key("x-squid-error")
        || statuses.any(|it| it.to_str().is_ok_and(|it| it.contains("error=")))
}

/// What a reply means when the protocol gives it no meaning of its own.
pub(super) fn failure(reply: &Reply) -> Failure {
    let status = reply.status.as_u16();
    let say = |kind, words: &str| Failure::of(kind, format!("{words} (HTTP {status})"));
    match status {
        400..=406 | 501 if is_from_proxy(reply) => {
            say(StoreErrorKind::Unreachable, "a proxy on this network does not let the request out")
        }
        401 if let Some(scheme) = other_login(reply) => Failure {
            is_bad_login: true,
            ..say(
                StoreErrorKind::Rejected,
                &format!("it takes only {scheme} logins. Turn on Basic logins there, over TLS"),
            )
        },
        401 | 403 => Failure {
            is_bad_login: status == 401,
            ..say(StoreErrorKind::Refused, "it refused the credential")
        },
        407 => say(StoreErrorKind::Unreachable, "the proxy wants a password"),
        413 => Failure::last(StoreError::no_large_objects()),
        507 => say(StoreErrorKind::Full, "it is full"),
        // A gateway may say 503 after passing a put on. A store's own 503 has no page with it.
        429 | 503 => throttled(reply, status == 429 || reply.body.is_empty()),
        408 | 423 | 500 | 502 | 504 => Failure {
            is_admitted: status == 500,
            ..say(StoreErrorKind::Unreachable, "it failed to answer").error.into()
        },
        200..=399 | 404 | 511 => imposter(reply),
        _ => say(StoreErrorKind::Unreachable, "it did not accept the request"),
    }
}

/// The kind of login that a server asks for, if it offers none that is sent here.
fn other_login(reply: &Reply) -> Option<&'static str> {
    let challenges = reply.headers.get_all(header::WWW_AUTHENTICATE).into_iter();
    let challenges = challenges.filter_map(|it| it.to_str().ok()).flat_map(|it| it.split(','));
    let schemes = Vec::from_iter(challenges.filter_map(|it| it.split_whitespace().next()));
    let is_offered = |name: &&str| schemes.iter().any(|it| it.eq_ignore_ascii_case(name));
    let other = ["Digest", "NTLM", "Negotiate"].into_iter().find(is_offered);
    other.filter(|_| !["Basic", "Bearer"].iter().any(is_offered))
}

/// A server that is out only guesses when it will be back. MinIO says a minute while it starts.
const OUTAGE_PAUSE_MAX: Duration = Duration::from_secs(10);

/// A request for fewer requests. `is_certain` says that this one had no effect.
pub(super) fn throttled(reply: &Reply, is_certain: bool) -> Failure {
    let most = if reply.status.is_server_error() { OUTAGE_PAUSE_MAX } else { Duration::MAX };
    // `SystemTime::now` panics in a browser.
    let now = SystemTime::UNIX_EPOCH + jiff::Timestamp::now().as_duration().unsigned_abs();
    let pause = retry_after(&reply.headers, now);
    let message = format!("it asks for fewer requests (HTTP {})", reply.status.as_u16());
    let retry =
        if is_certain { Retry::After(pause.unwrap_or_default()) } else { Retry::IfHarmless };
    let pause = pause.map(|pause| pause.min(most));
    Failure { retry, pause, ..Failure::of(StoreErrorKind::Throttled, message) }
}

fn imposter(reply: &Reply) -> Failure {
    Failure::last(unreachable(format!(
        "the answer (HTTP {}) is not the store's: check the URL, and whether this network wants \
         you to sign in",
        reply.status.as_u16()
    )))
}

fn retry_after(headers: &HeaderMap, now: SystemTime) -> Option<Duration> {
    let text = |name| headers.get(name)?.to_str().ok();
    let date = |name| httpdate::parse_http_date(text(name)?).ok();
    match text(header::RETRY_AFTER)?.trim().parse::<u32>() {
        Ok(seconds) => Some(Duration::from_secs(seconds.into())),
        // A date is by the server's clock.
        Err(_) => date(header::RETRY_AFTER)?.duration_since(date(header::DATE).unwrap_or(now)).ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_after_takes_seconds_or_a_date() {
        let parse = |text| {
            let headers = [(header::RETRY_AFTER, HeaderValue::from_static(text))];
            retry_after(&headers.into_iter().collect(), SystemTime::UNIX_EPOCH)
        };
        assert_eq!(parse("7"), Some(Duration::from_secs(7)));
        assert_eq!(parse("Thu, 01 Jan 1970 00:01:00 GMT"), Some(Duration::from_secs(60)));
        assert_eq!(parse("soon"), None);
    }

    #[test]
    fn a_wrong_clock_does_not_lengthen_a_pause() {
        let headers = [
            (header::DATE, HeaderValue::from_static("Fri, 02 Jan 1970 00:00:00 GMT")),
            (header::RETRY_AFTER, HeaderValue::from_static("Fri, 02 Jan 1970 00:00:05 GMT")),
        ];
        let pause = retry_after(&headers.into_iter().collect(), SystemTime::UNIX_EPOCH);
        assert_eq!(pause, Some(Duration::from_secs(5)));
    }
}
