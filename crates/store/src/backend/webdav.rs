//! WebDAV, of which normal work uses only PUT, GET and DELETE.

use std::sync::Arc;

use async_trait::async_trait;
use cranny_engine::{StoreError, Traffic};
use data_encoding::BASE64;
use url::Url;

use super::{
    Answer, Backend, Failure, Powers, Verb, bearer,
    web::{self, Endpoint},
};
use crate::{
    address::NEXTCLOUD_PATH,
    http::{Dialer, is_page},
};

pub(super) struct WebDav(Endpoint);

impl WebDav {
    pub fn new(base: &Url, credential: &str, dialer: &Arc<Dialer>) -> Result<Self, StoreError> {
        let authorization = match credential.contains(':') {
            true => Some(format!("Basic {}", BASE64.encode(credential.as_bytes()))),
            false => bearer(credential),
        };
        Endpoint::new(base, authorization, dialer).map(Self)
    }
}

#[async_trait]
impl Backend for WebDav {
    async fn send(&self, key: &str, verb: &Verb, _: Traffic) -> Result<Answer, Failure> {
        let send =
            async || self.0.client.send(self.0.request_for(key, verb)?, verb.reply_limit()).await;
        let mut reply = send().await?;
        if matches!((verb, reply.status.as_u16()), (Verb::Put(_), 404 | 409)) {
            // The folder is missing, as on a new or wiped server, so nothing was stored.
            self.prepare().await?;
            reply = send().await?;
        }
        match (verb, reply.status.as_u16()) {
            (Verb::Get { .. }, 200) => web::object(reply),
            (Verb::Put(_), 201) | (Verb::Put(_) | Verb::Delete, 204) => Ok(Answer::DONE),
            (Verb::Get { .. } | Verb::Delete, 404) => Ok(Answer::DOUBTFUL),
            (_, 200) if !is_page(&reply.headers) => Ok(Answer::DOUBTFUL),
            _ => Err(web::failure(&reply)),
        }
    }

    async fn prepare(&self) -> Result<(), StoreError> {
        // Servers refuse in many ways to make a folder that exists. The next put is the test.
        for (slash, _) in self.0.path.match_indices('/').skip(1) {
            self.0.ask("MKCOL", &self.0.path[..=slash], false).await?;
        }
        Ok(())
    }

    async fn powers(&self, present: &str, _deleted: &str) -> Result<Powers, StoreError> {
        let (endpoint, path) = (&self.0, &self.0.path);
        let (properties, index) =
            tokio::join!(endpoint.ask("PROPFIND", path, true), endpoint.ask("GET", path, false));
        Ok(Powers {
            can_list: properties?.status.as_u16() == 207 || web::lists(index, present)?,
            can_undelete: path.contains(NEXTCLOUD_PATH),
        })
    }
}
