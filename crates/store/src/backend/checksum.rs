//! Checksums, by which a store refuses a put that was spoiled on its way.

use std::time::Duration;

use cranny_env::{StoreError, StoreErrorKind};
use data_encoding::BASE64;
use hyper::{StatusCode, header::HeaderName};
use md5::{Digest, Md5};

use super::{Failure, Retry, Verb};
use crate::http::{Client, Reply};

/// The only checksum that every S3 store takes.
pub(super) const MD5_HEADER: HeaderName = HeaderName::from_static("content-md5");

/// Carries a put's [`digest`] to a plain store, which answers a wrong one with [`SPOILED`].
pub(crate) const DIGEST_HEADER: HeaderName = HeaderName::from_static("cranny-digest");
pub(crate) const SPOILED: StatusCode = StatusCode::UNPROCESSABLE_ENTITY;

/// From this size on, a checksum costs more than a change of thread.
const OFFLOADED_BYTES_MIN: usize = 128 << 10;

pub(super) fn md5(bytes: &[u8]) -> String {
    BASE64.encode(&Md5::digest(bytes))
}

pub(crate) fn digest(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_string()
}

/// The checksum of some bytes. Large ones do not hold up the calling task.
#[cfg(not(target_family = "wasm"))]
pub(crate) async fn of(bytes: &bytes::Bytes, sum: fn(&[u8]) -> String) -> String {
    if bytes.len() < OFFLOADED_BYTES_MIN {
        return sum(bytes);
    }
    let shared = bytes.clone();
    // That fails only while the runtime shuts down.
    tokio::task::spawn_blocking(move || sum(&shared)).await.unwrap_or_else(|_| sum(bytes))
}

/// Has a client `send` a request, with its checksum if it is a put.
#[cfg_attr(not(target_family = "wasm"), expect(unused_variables))]
pub(super) async fn send_with<F: Future<Output = Result<Reply, StoreError>>>(
    client: &Client,
    verb: &Verb,
    sum: fn(&[u8]) -> String,
    send: impl Fn(Option<String>) -> F,
) -> Result<Reply, StoreError> {
    match verb {
        #[cfg(target_family = "wasm")]
        Verb::Put(bytes, _) => client.send_checked(async { sum(bytes) }, send).await,
        #[cfg(not(target_family = "wasm"))]
        Verb::Put(bytes, _) => send(Some(of(bytes, sum).await)).await,
        _ => send(None).await,
    }
}

/// The store has kept nothing of such a put, so it may be sent again.
pub(super) fn spoiled() -> Failure {
    let why = "an upload was spoiled on its way there: try another network";
    Failure { retry: Retry::After(Duration::ZERO), ..Failure::of(StoreErrorKind::Unreachable, why) }
}
