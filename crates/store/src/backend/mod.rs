//! One attempt at one request, in each store's protocol.

pub(crate) mod accent;
pub(crate) mod checksum;
#[cfg(not(target_family = "wasm"))]
mod file;
#[cfg(not(target_family = "wasm"))]
mod mount;
mod plain;
#[cfg(not(target_family = "wasm"))]
mod rclone;
mod s3;
mod signs;
mod web;
mod webdav;

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_env::{Lease, Overwrite, Power, Receipt, StoreError, StoreErrorKind, Traffic};
use cranny_format::Name;
use cranny_format::epoch::StoreSpec;
use futures::future::BoxFuture;

#[cfg(not(target_family = "wasm"))]
pub(crate) use mount::staleness_of;
pub(crate) use plain::{FRESH_HEADER, LABEL_HEADER, is_presigned};
#[cfg(not(target_family = "wasm"))]
pub use rclone::is_withheld_from_rclone;
pub(crate) use s3::wants_bucket_in_host;
pub(crate) use signs::Signs;

use crate::{
    address::Location,
    http::{self, Dialer},
    trouble::timed_out,
};

/// A store's protocol.
#[async_trait]
pub(crate) trait Backend: Send + Sync {
    /// Sends one request, once.
    async fn send(&self, key: &str, verb: &Verb, traffic: Traffic) -> Result<Answer, Failure>;

    /// Tries the login once, where a wrong one would otherwise be sent many times.
    async fn greet(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Why no new store may be here, if its address and settings show that.
    async fn unfitness(&self) -> Option<&'static str> {
        None
    }

    /// Makes the place for a new store's objects, where that is a separate step. Nothing else may:
    /// a place that has gone missing can come back with all that it held.
    async fn make_place(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Whether a get of `key` is answered by the server itself, and that says it is never stale.
    async fn vouches_for(&self, _key: &str) -> bool {
        false
    }

    /// Every way in which the store might grant `power`. It does if any of them succeeds.
    fn trials(&self, power: Power) -> Vec<Trial<'_>>;

    /// Destroys the copies that are kept of a deleted object, and says whether the store then shows none.
    async fn purge(&self, _key: &str) -> Result<bool, Failure> {
        Ok(false)
    }

    /// Whether a web server may be, or stand before, the store. That may limit the size of requests.
    fn may_limit_size(&self) -> bool {
        false
    }

    /// Sends part of a put, and then waits for an answer that cannot come. It gives `false` at once if
    /// this kind of store is not tried in that way.
    async fn begin_put(&self, _key: &str) -> bool {
        false
    }

    /// What answers that have come so far show to be wrong with the store.
    fn flaws(&self) -> Vec<Flaw> {
        Vec::new()
    }

    fn overwrite(&self) -> Overwrite {
        Flaw::overwrite(&self.flaws(), Overwrite::Whole)
    }

    fn receipt(&self) -> Receipt {
        Receipt::Sure
    }

    /// The store as a web server, if it is one.
    fn web(&self) -> Option<&dyn Web> {
        None
    }
}

/// What a browser needs of a store.
pub(crate) trait Web: Sync {
    fn client(&self) -> &http::Client;

    fn request_for(&self, key: &str, verb: &Verb) -> Result<http::Request, StoreError>;

    /// The headers that a page must be shown.
    fn telling_headers(&self) -> &'static [&'static str] {
        &[]
    }

    fn presigning(&self) -> Option<&dyn Presigning> {
        None
    }
}

/// Gets that need no secret.
pub(crate) trait Presigning: Sync {
    /// The path and query that get an object for a week `from` then. They end in 64 digits of signature.
    fn presign(&self, key: &str, from: u64) -> String;

    /// A credential with no secret, under which those are the same but for the signature.
    fn public_credential(&self) -> String;

    fn interpret(&self, verb: &Verb, reply: http::Reply) -> Result<Answer, Failure>;
}

/// Tries one thing beyond the three verbs, and says whether it was granted. A failure says nothing
/// either way, so only the store's own refusal may give `false`, and only what was asked for `true`.
pub(crate) type Trial<'a> =
    Box<dyn Fn() -> BoxFuture<'a, Result<bool, Failure>> + Send + Sync + 'a>;

fn trial<'a, F: Future<Output = Result<bool, Failure>> + Send + 'a>(
    run: impl Fn() -> F + Send + Sync + 'a,
) -> Trial<'a> {
    Box::new(move || Box::pin(run()))
}

/// The trials for a power that a store has whatever it answers, or never has.
fn foregone<'a>(is_granted: bool) -> Vec<Trial<'a>> {
    Vec::from_iter(is_granted.then(|| trial(|| async { Ok(true) })))
}

/// A key that no object has.
pub(crate) fn random_key() -> String {
    Name(rand::random()).to_string()
}

/// A way in which a store falls short that no client can make up for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Flaw {
    /// It acknowledges a put before its disk has the object.
    AcknowledgesEarly,
    /// A put that is interrupted leaves part of an object under its name.
    WritesInPlace,
    /// Two puts of one name at once can leave two objects.
    KeepsNamesakes,
    /// It says that it will delete objects by itself.
    ExpiresObjects,
}

impl Flaw {
    /// What a put can do on a store with these flaws, whose kind does `otherwise`.
    fn overwrite(flaws: &[Self], otherwise: Overwrite) -> Overwrite {
        if flaws.contains(&Self::WritesInPlace) { Overwrite::InPlace } else { otherwise }
    }
}

pub(crate) enum Verb {
    /// No byte of it may leave this device while the lease is not held.
    Put(Bytes, Lease),
    Get {
        limit: usize,
    },
    Delete,
}

/// An answer that says that the request was carried out.
pub(crate) struct Answer {
    /// What a get found.
    pub object: Option<Bytes>,
    /// Why it may not mean what it seems to.
    pub doubt: Option<Doubt>,
    /// Whether it has one of the headers that web servers send with an object, such as its date.
    pub is_marked: bool,
}

/// What else could be behind an answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Doubt {
    /// Something other than a working store, or a lookup that failed.
    Unproven,
    /// The same, or an object that is there and may not be read.
    Forbidden,
}

/// Any other outcome.
pub(crate) struct Failure {
    pub error: StoreError,
    pub retry: Retry,
    /// How long the store wants no requests at all.
    pub pause: Option<Duration>,
    /// Whether the store will have counted it as a failed login.
    pub is_bad_login: bool,
    /// Whether the store itself said that it failed, which may be for want of room.
    pub is_admitted: bool,
}

/// Whether a failed request may be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Retry {
    /// It would fail in the same way.
    Never,
    /// It may have taken effect, so only if a second effect does no harm.
    IfHarmless,
    /// The store turned it away without acting on it.
    After(Duration),
}

pub(crate) fn open(
    location: &Location,
    spec: &StoreSpec,
    label: Option<&str>,
    dialer: &Arc<Dialer>,
    signs: Arc<Signs>,
) -> Result<Box<dyn Backend>, StoreError> {
    let credential = &spec.credential;
    Ok(match location {
        Location::Plain(base) => Box::new(plain::Plain::new(
            web::Endpoint::new(base, bearer(credential), dialer)?,
            credential,
            label,
        )),
        Location::WebDav(base) => Box::new(webdav::WebDav::new(base, credential, dialer)?),
        Location::S3 { endpoint, region, bucket, is_in_host, prefix } => {
            let bucket = (bucket.as_str(), *is_in_host);
            Box::new(s3::S3::new(endpoint, region, bucket, prefix, credential, dialer, signs)?)
        }
        #[cfg(not(target_family = "wasm"))]
        Location::File(root) => Box::new(file::Files::new(root, spec.staleness)),
        #[cfg(not(target_family = "wasm"))]
        Location::Rclone(remote) => {
            Box::new(rclone::Rclone::new(remote, &dialer.settings, spec.content_only))
        }
        #[cfg(target_family = "wasm")]
        _ => return Err(crate::trouble::unreachable("a browser cannot reach this kind of store")),
    })
}

fn bearer(token: &str) -> Option<String> {
    (!token.is_empty()).then(|| format!("Bearer {token}"))
}

impl Verb {
    /// A put that belongs to no space.
    fn probe() -> Self {
        Self::Put(Bytes::from_static(b"probe"), Lease::ENDLESS)
    }
}

impl Answer {
    pub const DONE: Self = Self { object: None, doubt: None, is_marked: false };
    const DOUBTFUL: Self = Self { doubt: Some(Doubt::Unproven), ..Self::DONE };
    const FORBIDDEN: Self = Self { doubt: Some(Doubt::Forbidden), ..Self::DONE };

    fn found(object: Bytes) -> Self {
        Self { object: Some(object), ..Self::DONE }
    }
}

impl Failure {
    /// A failure that trying again would not mend.
    pub fn last(error: StoreError) -> Self {
        Self { error, retry: Retry::Never, pause: None, is_bad_login: false, is_admitted: false }
    }

    fn of(kind: StoreErrorKind, message: impl Into<String>) -> Self {
        Self::last(StoreError { kind, message: message.into() })
    }
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        match error.kind == StoreErrorKind::Unreachable && error != timed_out() {
            true => Self { retry: Retry::IfHarmless, ..Self::last(error) },
            false => Self::last(error),
        }
    }
}
