//! What the back ends that speak HTTP have in common.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use cranny_engine::{StoreError, StoreErrorKind};
use hyper::{
    HeaderMap, Method,
    header::{self, HeaderValue},
};
use url::Url;

use super::{Answer, Failure, Retry, Verb};
use crate::{
    http::{self, Client, Dialer, Reply, Request},
    trouble::unreachable,
};

/// The most that is read of a listing or of the reply to a change.
pub(super) const REPLY_BYTES_MAX: usize = 1 << 20;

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

    /// The request that does `verb` to an object at this endpoint.
    pub fn request_for(&self, key: &str, verb: &Verb) -> Result<Request, StoreError> {
        self.request(verb.method(), &[&self.path, key].concat(), verb.body())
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
    pub async fn ask(&self, method: &str, path: &str, depth: bool) -> Result<Reply, StoreError> {
        let method = method.parse().expect("callers name valid methods");
        let mut request = self.request(method, path, Bytes::new())?;
        if depth {
            request.headers_mut().insert("depth", HeaderValue::from_static("1"));
        }
        self.client.send(request, REPLY_BYTES_MAX).await
    }
}

impl Verb {
    pub(super) fn method(&self) -> Method {
        match self {
            Self::Put(_) => Method::PUT,
            Self::Get { .. } => Method::GET,
            Self::Delete => Method::DELETE,
        }
    }

    pub(super) fn body(&self) -> Bytes {
        if let Self::Put(bytes) = self { bytes.clone() } else { Bytes::new() }
    }

    pub(super) fn reply_limit(&self) -> usize {
        if let Self::Get { limit } = self { *limit } else { REPLY_BYTES_MAX }
    }
}

/// The object in a get's 200 reply, unless the reply is a web page. No object starts as one does.
pub(super) fn object(reply: Reply) -> Result<Answer, Failure> {
    if http::is_page(&reply.headers) && reply.body.trim_ascii_start().starts_with(b"<") {
        return Err(imposter(&reply));
    }
    Ok(Answer::found(reply.body))
}

/// Whether a reply to a request for a listing shows that listing works.
pub(super) fn lists(reply: Result<Reply, StoreError>, key: &str) -> Result<bool, StoreError> {
    match reply {
        Err(error) if error.kind == StoreErrorKind::TooLarge => Ok(true),
        Err(error) => Err(error),
        Ok(reply) => Ok(is_granted(&reply)? && String::from_utf8_lossy(&reply.body).contains(key)),
    }
}

/// Whether the store granted an unusual request. Being too busy is no sign that it never would.
pub(super) fn is_granted(reply: &Reply) -> Result<bool, StoreError> {
    match reply.status.as_u16() {
        429 | 500 | 502.. => Err(failure(reply).error),
        _ => Ok(reply.status.is_success()),
    }
}

/// What a reply means when the protocol gives it no meaning of its own.
pub(super) fn failure(reply: &Reply) -> Failure {
    let status = reply.status.as_u16();
    let say = |kind, words: &str| Failure::of(kind, format!("{words} (HTTP {status})"));
    match status {
        401 | 403 => say(StoreErrorKind::Refused, "it refused the credential"),
        407 => say(StoreErrorKind::Unreachable, "the proxy wants a password"),
        413 => say(StoreErrorKind::Full, "it takes no objects this large"),
        507 => say(StoreErrorKind::Full, "it is full"),
        // A gateway may say 503 after passing a put on. A store's own 503 has no page with it.
        429 | 503 => throttled(reply, status == 429 || reply.body.is_empty()),
        408 | 423 | 500 | 502 | 504 => {
            say(StoreErrorKind::Unreachable, "it failed to answer").error.into()
        }
        200..=399 | 404 | 511 => imposter(reply),
        _ => say(StoreErrorKind::Unreachable, "it did not accept the request"),
    }
}

/// A request for fewer requests. `is_certain` says that this one had no effect.
pub(super) fn throttled(reply: &Reply, is_certain: bool) -> Failure {
    let pause = retry_after(&reply.headers, SystemTime::now());
    let message = format!("it asks for fewer requests (HTTP {})", reply.status.as_u16());
    let retry =
        if is_certain { Retry::After(pause.unwrap_or_default()) } else { Retry::IfHarmless };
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
    let text = headers.get(header::RETRY_AFTER)?.to_str().ok()?;
    match text.trim().parse::<u32>() {
        Ok(seconds) => Some(Duration::from_secs(seconds.into())),
        Err(_) => httpdate::parse_http_date(text).ok()?.duration_since(now).ok(),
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
}
