//! CRC32 in place of MD5, on a store that has been seen to refuse a wrong one.
//!
//! MD5 takes more processor time than all the rest of a save. But some stores refuse any other checksum,
//! and some ignore it. `journal/checksums-on-puts.md` has the figures.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use cranny_env::StoreError;
use data_encoding::BASE64;
use hyper::header::HeaderName;

use super::{Action, S3, answers::code_of};
use crate::{
    backend::checksum,
    http::{Reply, Terms},
};

const CRC_HEADER: HeaderName = HeaderName::from_static("x-amz-checksum-crc32");

/// A smaller object keeps its MD5, which costs it little.
const OBJECT_BYTES_MIN: usize = 128 << 10;

/// The trial sends one object twice, so it waits until a store has been sent this much.
const TRIED_AFTER_BYTES: u64 = 32 << 20;

/// How often one that has failed is repeated. The store may only have been busy.
const TRIED_EVERY_BYTES: u64 = 1 << 30;

impl S3 {
    /// Makes a put with a CRC32, if it may. `None` leaves it to be made with an MD5.
    pub(super) async fn put_with_crc(
        &self,
        put: Action<'_>,
        bytes: &Bytes,
        terms: &Terms,
    ) -> Result<Option<Reply>, StoreError> {
        if bytes.len() < OBJECT_BYTES_MIN {
            return Ok(None);
        }
        let send = async |sums: &[(HeaderName, String)]| {
            let request = self.signed(Action { sums, ..put }, self.clock_lead.load(Relaxed))?;
            self.client.send(request, terms.clone()).await
        };
        let sent_before = self.signs.large_put_bytes.fetch_add(bytes.len() as u64, Relaxed);
        let trials = |sent: u64| (sent + TRIED_EVERY_BYTES - TRIED_AFTER_BYTES) / TRIED_EVERY_BYTES;
        if !self.signs.checks_crc.load(Relaxed) {
            if trials(sent_before) == trials(sent_before + bytes.len() as u64) {
                return Ok(None);
            }
            // With its MD5, this is a sound put on a store that ignores the other.
            let md5 = (checksum::MD5_HEADER, checksum::of(bytes, checksum::md5).await);
            let reply = send(&[md5, (CRC_HEADER, in_text(!crc32fast::hash(bytes)))]).await?;
            self.signs.checks_crc.store(denies_the_crc(&reply), Relaxed);
            return Ok(Some(reply).filter(|it| it.status.is_success()));
        }
        let crc = in_text(crc32fast::hash(bytes));
        let reply = send(&[(CRC_HEADER, crc.clone())]).await?;
        let is_in_doubt = match reply.status.as_u16() {
            // Another server may have come to answer at that address.
            200..300 => reply.headers.get(CRC_HEADER).is_none_or(|it| *it != crc),
            status => [400, 403, 501].contains(&status),
        };
        self.signs.checks_crc.fetch_and(!is_in_doubt, Relaxed);
        Ok((!is_in_doubt).then_some(reply))
    }
}

fn in_text(crc: u32) -> String {
    BASE64.encode(&crc.to_be_bytes())
}

/// Whether the store has found the CRC32 wrong, and not the MD5 or the header itself.
fn denies_the_crc(reply: &Reply) -> bool {
    let names_it = || String::from_utf8_lossy(&reply.body).to_lowercase().contains("crc32");
    match code_of(reply) {
        "XAmzContentChecksumMismatch" => true,
        "BadDigest" | "InvalidDigest" => names_it(),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use hyper::StatusCode;

    use super::*;

    #[test]
    fn only_a_refusal_of_the_crc_itself_passes_the_trial() {
        for (code, message, passes) in [
            ("XAmzContentChecksumMismatch", "The provided header does not match", true),
            ("BadDigest", "The CRC32 you specified did not match", true),
            ("BadDigest", "The Content-Md5 you specified did not match", false),
            ("InvalidArgument", "Unsupported header x-amz-checksum-crc32", false),
        ] {
            let body = format!("<Error><Code>{code}</Code><Message>{message}</Message></Error>");
            let (status, headers) = (StatusCode::BAD_REQUEST, Default::default());
            assert_eq!(denies_the_crc(&Reply { status, headers, body: body.into() }), passes);
        }
    }
}
