//! What an S3 store's answers mean.

use cranny_env::{StoreError, StoreErrorKind};
use data_encoding::BASE64;
use hyper::header;
use jiff::Timestamp;

use crate::{
    backend::{Answer, Failure, Verb, checksum, web},
    http::{Reply, is_page},
    trouble::unreachable,
};

/// Marks the answers about a deleted object of which a bucket may keep earlier versions.
pub(super) const DELETE_MARKER: &str = "x-amz-delete-marker";

/// What Backblaze and Garage say in the message of an `AccessDenied` that is about no credential.
const STORAGE_CAP: &str = "storage cap exceeded";
const DAILY_CAP: &str = "cap exceeded";
const QUOTA: &str = "quota is reached";

/// How Tencent, Alibaba, Huawei and Volcengine ask for the bucket's name in the host name.
const HOST_STYLE_CODES: [&str; 4] = [
    "PathStyleDomainForbidden",
    "SecondLevelDomainForbidden",
    "VirtualHostDomainRequired",
    "InvalidPathAccess",
];

/// The most of a store's own words that is shown.
const MESSAGE_CHARS_MAX: usize = 200;

/// A word this long may be an object's name or part of a credential.
const SECRET_CHARS_MIN: usize = 20;

pub(super) fn interpret(verb: &Verb, reply: Reply) -> Result<Answer, Failure> {
    let code = code_of(&reply);
    match (verb, reply.status.as_u16(), code) {
        (Verb::Get { .. }, 200, _) => web::object(reply),
        (Verb::Put(..), 200, _) if is_receipt(&reply) => Ok(Answer::DONE),
        (Verb::Delete, 204, _) if !is_gateway(&reply) => Ok(Answer::DONE),
        (Verb::Get { .. }, 404, "NoSuchKey") if !is_gateway(&reply) => Ok(Answer::DONE),
        // S3 itself says 204 to the deletion of a missing name.
        (Verb::Delete, 204, _) | (Verb::Get { .. } | Verb::Delete, 404, "NoSuchKey") => {
            Ok(Answer::DOUBTFUL)
        }
        _ if is_clock_trouble(code, &reply.body) => Err(failure(&reply)),
        // A key that cannot list is told this for a missing name, and so is a key without rights.
        (Verb::Get { .. }, 403, "AccessDenied") if denies_the_object(&reply.body) => {
            let why = "it does not let the credential read some objects (AccessDenied)";
            Err(Failure::of(StoreErrorKind::Refused, why))
        }
        (Verb::Get { .. }, 403, "AccessDenied") => Ok(Answer::FORBIDDEN),
        (Verb::Get { .. }, 503, _) if is_unreadable(&reply) => {
            Err(unreachable(format!("it cannot read an object from its disks ({code})")).into())
        }
        (Verb::Put(..), 400, _) if denies_the_checksum(&reply) => Err(checksum::spoiled()),
        _ => Err(failure(&reply)),
    }
}

/// What a reply means if it does not say that its request was carried out.
pub(super) fn failure(reply: &Reply) -> Failure {
    use StoreErrorKind::{Full, Refused, Rejected, Unreachable};
    let code = code_of(reply);
    let say = |kind, words: &str| Failure::of(kind, format!("{words} ({code})"));
    match (reply.status.as_u16(), code) {
        (400 | 401 | 403, _) if is_clock_trouble(code, &reply.body) => {
            say(Unreachable, "this device's clock is wrong, or the key has expired")
        }
        _ if is_throttling(reply) => web::throttled(reply, true),
        (_, DAILY_CAP) => {
            say(Unreachable, "the account has used up today's requests or downloads: raise its cap")
        }
        (_, STORAGE_CAP | QUOTA) => say(Full, "it is full"),
        (_, "QuotaExceeded" | "XMinioStorageFull" | "XMinioAdminBucketQuotaExceeded") => {
            say(Full, "it is full")
        }
        (_, "EntityTooLarge") => Failure::last(StoreError::no_large_objects()),
        (_, "NoSuchBucket") => say(Unreachable, "the bucket does not exist"),
        (
            _,
            "PermanentRedirect"
            | "AuthorizationQueryParametersError"
            | "AuthorizationHeaderMalformed",
        ) => say(Unreachable, "the URL's region is not the bucket's"),
        // MinIO's word for a signature that names another region.
        (400, "MissingFields") => say(Unreachable, "the URL's region may not be the bucket's"),
        _ if HOST_STYLE_CODES.contains(&code) => Failure::last(wants_bucket_in_host()),
        (403, "InvalidObjectState") => say(
            Rejected,
            "it has moved an object to an archive. Restore the bucket's objects, and remove the \
             lifecycle rule that archives them",
        ),
        (403, "AccessDenied") => say(
            Refused,
            "it refused the credential, whose policy may not cover this bucket and prefix",
        ),
        (403, "") => Failure::last(unreachable("something in the way forbids it (HTTP 403)")),
        (400 | 403, _) if is_about_credential(code) => say(Refused, "it refused the credential"),
        (401 | 407 | 408 | 413 | 423, _) | (_, "" | "RequestTimeout" | "IncompleteBody") => {
            web::failure(reply)
        }
        (400..=499 | 501, _) => Failure::of(Rejected, format!("it says {}", reason_of(reply))),
        _ => web::failure(reply),
    }
}

pub(crate) fn wants_bucket_in_host() -> StoreError {
    let message = "it wants the bucket's name in the host name: add style=host to the URL".into();
    StoreError { kind: StoreErrorKind::Rejected, message }
}

/// Whether a code says that the key, its secret or its session is of no use. Nothing else may show a
/// credential to be cancelled.
fn is_about_credential(code: &str) -> bool {
    let subjects = ["AccessKey", "Credential", "Signature", "Token"];
    !code.contains('.') && subjects.iter().any(|subject| code.contains(subject))
        || matches!(code, "InvalidSecurity" | "Unauthorized" | "UserSuspended")
}

/// Whether the store has found that what arrived is not what was sent.
fn denies_the_checksum(reply: &Reply) -> bool {
    matches!(code_of(reply), "BadDigest" | "InvalidDigest")
}

/// Whether an answer names the day on which a lifecycle rule will delete its object.
pub(super) fn announces_expiry(reply: &Reply) -> bool {
    let is_dated = |name: &&str| {
        let text = reply.headers.get(*name).and_then(|value| value.to_str().ok());
        // Amazon's directory buckets always send the header, with no date.
        text.is_some_and(|text| text.contains("expiry-date") || text.ends_with(" GMT"))
    };
    reply.status.as_u16() == 200
        && ["x-amz-expiration", "x-goog-expiration", "x-oss-expiration"].iter().any(is_dated)
}

/// An error's code and message, without anything that could be a secret or steer a terminal.
fn reason_of(reply: &Reply) -> String {
    let message = raw_element(&reply.body, "Message").unwrap_or_default();
    let entities = [("&apos;", "'"), ("&#39;", "'"), ("&quot;", "\""), ("&#34;", "\"")];
    let message = entities.iter().fold(message.to_owned(), |text, it| text.replace(it.0, it.1));
    let is_plain = |word: &str| {
        let runs = word.split(|it: char| !it.is_ascii_alphanumeric() && !"+/%".contains(it));
        word.bytes().all(|byte| byte.is_ascii_graphic())
            && runs.map(str::len).all(|length| length < SECRET_CHARS_MIN)
    };
    let words = message
        .trim_end_matches('.')
        .split_whitespace()
        .map(|word| if is_plain(word) { word } else { "..." });
    let mut message = Vec::from_iter(words).join(" ");
    message.truncate(MESSAGE_CHARS_MAX);
    match message.as_str() {
        "" => code_of(reply).to_owned(),
        message => format!("{} ({message})", code_of(reply)),
    }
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
pub(super) fn code_of(reply: &Reply) -> &str {
    let code = if reply.status.as_u16() < 300 { "" } else { element(&reply.body, "Code") };
    let is_said =
        |cap: &&str| code == "AccessDenied" && String::from_utf8_lossy(&reply.body).contains(cap);
    [STORAGE_CAP, DAILY_CAP, QUOTA].into_iter().find(is_said).unwrap_or(code)
}

/// Whether the store turned the request away because there are too many.
pub(super) fn is_throttling(reply: &Reply) -> bool {
    const CODES: [&str; 5] = [
        "RequestLimitExceeded",
        "RequestRateLimitExceeded",
        "SlowDown",
        "SlowDownRead",
        "TooManyRequests",
    ];
    reply.status.as_u16() == 429 || CODES.contains(&code_of(reply))
}

/// Whether MinIO has too few sound parts of an object. It says that in the words of throttling, with a
/// pause, though it serves every other object.
fn is_unreadable(reply: &Reply) -> bool {
    let says_so = || {
        element(&reply.body, "Code") == "SlowDown"
            && raw_element(&reply.body, "Message").is_some_and(|it| it.contains("unreadable"))
    };
    code_of(reply) == "SlowDownRead" || says_so()
}

/// Whether the answer is that of `rclone serve s3`, which says "not found" when a lookup fails. It
/// calls itself Amazon, but its second request id only repeats the first.
fn is_gateway(reply: &Reply) -> bool {
    let header = |name| reply.headers.get(name).map(|value| value.as_bytes());
    let second = header("x-amz-id-2").and_then(|id| BASE64.decode(id).ok());
    second.zip(header("x-amz-request-id")).is_some_and(|(second, id)| second == id.repeat(4))
}

/// Whether SeaweedFS says that there is no such object.
pub(super) fn is_seaweeds_absence(reply: &Reply) -> bool {
    let mut names = reply.headers.get_all(header::SERVER).iter();
    code_of(reply) == "NoSuchKey" && names.any(|name| name.as_bytes().starts_with(b"SeaweedFS"))
}

/// Amazon names the action that it denies. For a missing name, that is listing.
fn denies_the_object(body: &[u8]) -> bool {
    let text = String::from_utf8_lossy(body);
    let action = text.split_once("not authorized to perform: ").map(|(_, action)| action);
    action.is_some_and(|action| !action.starts_with("s3:ListBucket"))
}

/// How many seconds the clock of the store that sent `reply` is ahead of this device's.
pub(super) fn clock_lead(reply: &Reply) -> Option<i64> {
    let date = httpdate::parse_http_date(reply.headers.get(header::DATE)?.to_str().ok()?).ok()?;
    Some(Timestamp::try_from(date).ok()?.as_second() - Timestamp::now().as_second())
}

/// Whether a request fared worse for being signed at another time.
pub(super) fn is_worse(reply: &Reply, before: &Reply) -> bool {
    let is_untimely =
        |it: &Reply| it.status.as_u16() == 400 || is_clock_trouble(code_of(it), &it.body);
    is_untimely(reply) && !is_untimely(before)
}

/// An expired signature shares its code with a refusal, and differs only in its message.
pub(super) fn is_clock_trouble(code: &str, body: &[u8]) -> bool {
    let message = element(body, "Message");
    // Backblaze quotes the time in its message.
    let has_expired = |text: &str| text.starts_with("Request has expired");
    code == "RequestTimeTooSkewed"
        || code == "UnauthorizedAccess" && raw_element(body, "Message").is_some_and(has_expired)
        || code == "AccessDenied"
            && ["has expired", "not valid yet", "not yet valid"].iter().any(|s| message.contains(s))
}

/// The text of an element in an error document, if it is plain enough to show.
fn element<'a>(body: &'a [u8], name: &str) -> &'a str {
    let text = raw_element(body, name).unwrap_or_default();
    let is_plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b" .".contains(&byte));
    if is_plain && text.len() <= 100 { text } else { "" }
}

fn raw_element<'a>(body: &'a [u8], name: &str) -> Option<&'a str> {
    let (_, rest) = str::from_utf8(body).ok()?.split_once(&format!("<{name}>"))?;
    Some(rest.split_once('<')?.0)
}
