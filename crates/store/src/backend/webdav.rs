//! WebDAV, of which normal work uses only PUT, GET and DELETE.

use std::sync::Arc;

use async_trait::async_trait;
use cranny_env::{Overwrite, Receipt, StoreError, Traffic};
use data_encoding::BASE64;
use hyper::header::HeaderValue;
use url::Url;

use super::{
    Answer, Backend, Failure, Flaw, Power, Trial, Verb, Web, bearer, foregone, trial,
    web::{self, Endpoint, Software},
};
use crate::{
    address::NEXTCLOUD_PATH,
    http::{Client, Dialer, Request, is_page},
    trouble::unreachable,
    witness,
};

/// Makes Nextcloud delete for good. Other servers ignore it.
const SKIP_TRASH: &str = "x-nc-skip-trashbin";

pub(super) struct WebDav {
    endpoint: Endpoint,
    software: Software,
}

impl WebDav {
    pub fn new(base: &Url, credential: &str, dialer: &Arc<Dialer>) -> Result<Self, StoreError> {
        let authorization = match credential.contains(':') {
            true => Some(format!("Basic {}", BASE64.encode(credential.as_bytes()))),
            false => bearer(credential),
        };
        let endpoint = Endpoint::new(base, authorization, dialer)?;
        Ok(Self { endpoint, software: Software::default() })
    }
}

#[async_trait]
impl Backend for WebDav {
    async fn send(&self, key: &str, verb: &Verb, _: Traffic) -> Result<Answer, Failure> {
        let reply = self.client().send(self.request_for(key, verb)?, verb.terms()).await?;
        if matches!(verb, Verb::Put(..)) && reply.status.is_success() {
            self.software.note(&reply);
        }
        match (verb, reply.status.as_u16()) {
            (Verb::Get { .. }, 200) => web::object(reply),
            (Verb::Put(..), 201) if web::is_notice(&reply) => Ok(Answer::DOUBTFUL),
            (Verb::Put(..), 201) | (Verb::Put(..) | Verb::Delete, 204) => Ok(Answer::DONE),
            (Verb::Get { .. } | Verb::Delete, 404) => Ok(Answer::DOUBTFUL),
            (_, 200) if !is_page(&reply.headers) => Ok(Answer::DOUBTFUL),
            (Verb::Put(..), 404 | 409) => Err(Failure::last(unreachable(
                "its folder is missing: mount the server's drive, or if that is new, make the folder",
            ))),
            _ => Err(web::failure(&reply)),
        }
    }

    async fn greet(&self) -> Result<(), StoreError> {
        // A mistyped password must cost one failed login, and not one for each folder and sample.
        let reply = self.endpoint.ask("GET", &[&self.endpoint.path, witness::KEY].concat()).await?;
        match reply.status.as_u16() {
            401 => Err(web::failure(&reply).error),
            _ => Ok(()),
        }
    }

    async fn make_place(&self) -> Result<(), StoreError> {
        // Servers refuse in many ways to make a folder that exists. The next put is the test.
        let path = &self.endpoint.path;
        for (slash, _) in path.match_indices('/').skip(1) {
            self.endpoint.ask("MKCOL", &path[..=slash]).await?;
        }
        Ok(())
    }

    fn trials(&self, power: Power) -> Vec<Trial<'_>> {
        let lists = |method| {
            trial(move || async move {
                Ok(self.endpoint.lists(method, power).await?
                    || method == "PROPFIND" && self.endpoint.lists_from_above(power).await?)
            })
        };
        match power {
            Power::ListOpenly if !self.endpoint.has_credential() => Vec::new(),
            Power::List | Power::ListOpenly => ["PROPFIND", "GET"].map(lists).into(),
            // Their trash and earlier versions are open to the same login.
            Power::Undelete => foregone(self.endpoint.path.contains(NEXTCLOUD_PATH)),
            Power::UndeleteOpenly => Vec::new(),
        }
    }

    fn web(&self) -> Option<&dyn Web> {
        Some(self)
    }

    fn may_limit_size(&self) -> bool {
        true
    }

    async fn begin_put(&self, key: &str) -> bool {
        web::begin_put(&self.endpoint.client, self.endpoint.request_for(key, &Verb::probe())).await
    }

    /// Many servers write in place, and only a probe tells which.
    fn overwrite(&self) -> Overwrite {
        Overwrite::InPlace
    }

    /// WebDAV has no checksum that servers verify, and some do not check their own writes.
    fn receipt(&self) -> Receipt {
        Receipt::Unchecked
    }

    fn flaws(&self) -> Vec<Flaw> {
        self.software.flaws()
    }
}

impl Web for WebDav {
    fn client(&self) -> &Client {
        &self.endpoint.client
    }

    fn request_for(&self, key: &str, verb: &Verb) -> Result<Request, StoreError> {
        let mut request = self.endpoint.request_for(key, verb)?;
        if matches!(verb, Verb::Delete) {
            request.headers_mut().insert(SKIP_TRASH, HeaderValue::from_static("true"));
        }
        Ok(request)
    }
}
