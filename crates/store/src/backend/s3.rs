//! Amazon S3 and compatible stores. Keys are always given, never looked up.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_engine::{StoreError, StoreErrorKind, Traffic};
use hyper::Method;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use url::{Position, Url};

use super::{Answer, Backend, Failure, Powers, Verb, web};
use crate::{
    http::{self, Client, Dialer, Reply, is_page},
    trouble::{explain, unreachable},
};

/// How long a signature is valid. It allows for a device's clock being an hour slow.
const SIGNATURE_LIFE: Duration = Duration::from_secs(3600);

pub(super) struct S3 {
    client: Client,
    bucket: Bucket,
    prefix: String,
    keys: Credentials,
}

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
        let is_amazon = endpoint.domain().is_some_and(|host| host.ends_with(".amazonaws.com"));
        let style =
            if is_amazon && !bucket.contains('.') { UrlStyle::VirtualHost } else { UrlStyle::Path };
        let bucket = Bucket::new(endpoint.clone(), style, bucket.to_owned(), region.to_owned())
            .map_err(|error| explain(&error))?;
        let client = Client::new(bucket.base_url(), dialer.clone())?;
        Ok(Self { client, bucket, prefix: prefix.to_owned(), keys })
    }

    async fn request(&self, verb: &Verb, signed: Url) -> Result<Reply, StoreError> {
        let request = http::request(verb.method(), &signed[Position::BeforePath..], verb.body())?;
        self.client.send(request, verb.reply_limit()).await
    }

    /// Gets an object, or with an empty key the bucket, adding parameters.
    async fn query(&self, key: &str, parameters: &[(&str, &str)]) -> Result<Reply, StoreError> {
        let mut action = self.bucket.get_object(Some(&self.keys), key);
        for (name, value) in parameters {
            action.query_mut().insert(*name, *value);
        }
        let signed = action.sign(SIGNATURE_LIFE);
        let request = http::request(Method::GET, &signed[Position::BeforePath..], Bytes::new())?;
        self.client.send(request, web::REPLY_BYTES_MAX).await
    }

    /// Whether a deleted object can still be read by its version, which any reader was told.
    async fn serves_old_versions(&self, key: &str) -> Result<bool, StoreError> {
        let delete = |version: Option<&str>| {
            let mut action = self.bucket.delete_object(Some(&self.keys), key);
            if let Some(version) = version {
                action.query_mut().insert("versionId", version.to_owned());
            }
            self.request(&Verb::Delete, action.sign(SIGNATURE_LIFE))
        };
        let put = Verb::Put(Bytes::from_static(b"probe"));
        let stored = self.request(&put, self.sign(key, &put)).await?;
        web::is_granted(&stored)?;
        let marked = delete(None).await?;
        let Some(version) = version_of(&stored) else { return Ok(false) };
        let is_served = web::is_granted(&self.query(key, &[("versionId", version)]).await?)?;
        // Whoever may remove the delete marker brings the object back.
        let is_unmarked = match version_of(&marked) {
            Some(marker) => web::is_granted(&delete(Some(marker)).await?)?,
            None => false,
        };
        delete(Some(version)).await?;
        Ok(is_served || is_unmarked)
    }

    fn sign(&self, key: &str, verb: &Verb) -> Url {
        let (bucket, keys) = (&self.bucket, Some(&self.keys));
        match verb {
            Verb::Put(_) => bucket.put_object(keys, key).sign(SIGNATURE_LIFE),
            Verb::Get { .. } => bucket.get_object(keys, key).sign(SIGNATURE_LIFE),
            Verb::Delete => bucket.delete_object(keys, key).sign(SIGNATURE_LIFE),
        }
    }
}

#[async_trait]
impl Backend for S3 {
    async fn send(&self, key: &str, verb: &Verb, _: Traffic) -> Result<Answer, Failure> {
        let signed = self.sign(&[&self.prefix, key].concat(), verb);
        interpret(verb, self.request(verb, signed).await?)
    }

    async fn powers(&self, _present: &str, deleted: &str) -> Result<Powers, StoreError> {
        let listing = [("list-type", "2"), ("prefix", &self.prefix), ("max-keys", "1")];
        let versions = [("versions", ""), listing[1], listing[2]];
        let key = [&self.prefix, deleted].concat();
        let (listed, versions, can_undelete) = tokio::try_join!(
            self.query("", &listing),
            self.query("", &versions),
            self.serves_old_versions(&key),
        )?;
        Ok(Powers {
            can_list: web::is_granted(&listed)? || web::is_granted(&versions)?,
            can_undelete,
        })
    }
}

fn interpret(verb: &Verb, reply: Reply) -> Result<Answer, Failure> {
    let status = reply.status.as_u16();
    let code = if status < 300 { "" } else { element(&reply.body, "Code") };
    let fail = |kind, words: &str| Err(Failure::of(kind, format!("{words} ({code})")));
    match (verb, status, code) {
        (Verb::Get { .. }, 200, _) => web::object(reply),
        (Verb::Put(_), 200, _)
            if reply.headers.contains_key("etag") && !is_page(&reply.headers) =>
        {
            Ok(Answer::DONE)
        }
        (Verb::Delete, 204, _) | (Verb::Get { .. } | Verb::Delete, 404, "NoSuchKey") => {
            Ok(Answer::DONE)
        }
        (_, 400 | 403, _) if is_clock_trouble(code, &reply.body) => fail(
            StoreErrorKind::Unreachable,
            "this device's clock is wrong, or the key has expired",
        ),
        // A key that cannot list is told this for a missing name, and so is a key without rights.
        (Verb::Get { .. }, 403, "AccessDenied") => Ok(Answer::DOUBTFUL),
        (_, _, "SlowDown" | "SlowDownRead" | "RequestLimitExceeded" | "TooManyRequests") => {
            Err(web::throttled(&reply, true))
        }
        (_, _, "QuotaExceeded" | "XMinioStorageFull" | "XMinioAdminBucketQuotaExceeded") => {
            fail(StoreErrorKind::Full, "it is full")
        }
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

fn version_of(reply: &Reply) -> Option<&str> {
    let names = ["x-amz-version-id", "x-goog-generation"];
    let version = names.iter().find_map(|name| reply.headers.get(*name))?.to_str().ok();
    version.filter(|version| *version != "null")
}
