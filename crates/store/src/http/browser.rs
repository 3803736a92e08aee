//! `client.rs` for a web page.
//!
//! A browser may send a put twice, and cannot pause one whose lease lapses. That suits a card, whose
//! objects no revocation has to be rid of, and would not suit a device.

use std::{io, sync::Arc};

use cranny_env::StoreError;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use tokio::time::timeout;
use url::Url;

use super::{Reply, Request, Terms, explain, read, timed_out};
use crate::trouble::{STALL_MAX, time_allowed};

/// The browser chooses the proxy, and opens the connections.
#[derive(Default)]
pub(crate) struct Dialer {
    pub spares: usize,
}

impl Dialer {
    pub fn from_env() -> Self {
        Self::default()
    }

    pub fn through(_: &str) -> Self {
        Self::default()
    }
}

pub(crate) struct Client {
    origin: String,
}

impl Client {
    pub fn new(url: &Url, _: Arc<Dialer>) -> Result<Self, StoreError> {
        Ok(Self { origin: url.origin().ascii_serialization() })
    }

    /// A browser does not tell.
    pub fn resent_deletions(&self) -> u32 {
        0
    }

    #[boxed]
    pub async fn send(&self, request: Request, terms: Terms) -> Result<Reply, StoreError> {
        let limit = time_allowed(request.body().len() as u64);
        let sent = timeout(limit, cranny_browser::fetch(&self.origin, request)).await;
        let response = sent.map_err(|_| timed_out())?.map_err(|error| explain(&error))?;
        let response = response.map(|body| {
            let frames = stream::try_unfold(body, |mut body| async {
                let piece = timeout(STALL_MAX, body.try_next()).await;
                let piece = piece.map_err(|_| io::Error::other(timed_out()))??;
                io::Result::Ok(piece.map(|bytes| (Frame::data(bytes), body)))
            });
            http_body_util::BodyExt::boxed_unsync(StreamBody::new(frames))
        });
        read(response, &terms).await
    }
}
