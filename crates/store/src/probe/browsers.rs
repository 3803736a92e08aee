//! Finds out what a web page can do with a store. It leaves nothing there.

use cranny_env::{Lease, Store, StoreError, StoreErrorKind, Traffic};
use cranny_format::{
    Name,
    epoch::StoreSpec,
    snapshot::{LIFE_MAX, WEEK},
};
use hyper::{
    HeaderMap, Method,
    header::{self, HeaderValue},
};
use serde_json::json;

use super::ProbeError;
use crate::{
    Connector, Presigned,
    address::{Address, Location},
    backend::{Verb, Web, random_key},
    cors,
    http::{self, Reply, Request, Terms},
    trouble::{explain, unreachable},
    usage::wall,
};

/// Stands for every origin. It is only ever a header's value.
pub const ANY_ORIGIN: &str = "https://page.example";

/// What a page can do with a store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Browsers {
    /// The store serves a presigned get while that is valid, and refuses it afterwards or unsigned.
    pub presigns: bool,
    /// Its CORS rule lets a page open links.
    pub reads: bool,
    /// Its CORS rule lets a page use cards.
    pub writes: bool,
}

/// Tries a store as a page from `origin` would.
#[boxed]
pub async fn try_browsers(
    connector: &Connector,
    store: &StoreSpec,
    origin: &str,
) -> Result<Browsers, ProbeError> {
    let trial = async {
        let client = connector.client(store)?;
        let Some(web) = client.backend().web() else { return Ok(Browsers::default()) };
        // A store that is out, or refuses the credential, has said nothing about browsers.
        client.get(Name(rand::random()), 0, Traffic::Control).await?;
        let (page, presigns) = (Page { web, origin }, presigns(connector, store).await?);
        // A browser can speak only for its own origin, which has just been let in.
        if cfg!(target_family = "wasm") {
            return Ok(Browsers { presigns, reads: true, writes: true });
        }
        let request = |verb| web.request_for(&random_key(), &verb);
        let got = page.send(request(Verb::Get { limit: 0 })?).await?;
        let gets = page.may_send(request(Verb::Get { limit: 0 })?).await?;
        let reads = page.is_let_in(&got.headers) && (presigns || gets);
        let writes = reads
            && gets
            && cors::exposes(&got.headers, web.telling_headers())
            && page.may_send(request(Verb::Put(Default::default(), Lease::ENDLESS))?).await?
            && page.may_send(request(Verb::Delete)?).await?;
        Ok(Browsers { presigns, reads, writes })
    };
    trial.await.map_err(|cause| ProbeError::Failed { url: store.url.clone(), cause })
}

async fn presigns(connector: &Connector, store: &StoreSpec) -> Result<bool, StoreError> {
    let (name, now) = (Name(rand::random()), wall().as_secs());
    for (expires, is_valid) in [(now + LIFE_MAX, true), (now.saturating_sub(WEEK / 2), false)] {
        let Some(signer) = Presigned::new(connector, store, expires) else { return Ok(false) };
        let permits = [(name, signer.permit(name))].into();
        match signer.clone().holding(permits).get(name, 0, Traffic::Control).await {
            Err(error) if error.kind == StoreErrorKind::Throttled => return Err(error),
            outcome if outcome.is_ok() != is_valid => return Ok(false),
            _ if !is_valid && signer.is_needless().await? => return Ok(false),
            _ => {}
        }
    }
    Ok(true)
}

struct Page<'a> {
    web: &'a dyn Web,
    origin: &'a str,
}

impl Page<'_> {
    async fn send(&self, mut request: Request) -> Result<Reply, StoreError> {
        request.headers_mut().insert(header::ORIGIN, value(self.origin)?);
        let reply = self.web.client().send(request, Terms::GLANCE).await?;
        match reply.status.as_u16() {
            429 | 503 => Err(unreachable("it asks for fewer requests")),
            _ => Ok(reply),
        }
    }

    fn is_let_in(&self, headers: &HeaderMap) -> bool {
        cors::allows(headers, header::ACCESS_CONTROL_ALLOW_ORIGIN, self.origin)
    }

    /// Asks leave for a request where a browser would.
    async fn may_send(&self, request: Request) -> Result<bool, StoreError> {
        let mut names = Vec::from_iter(request.headers().keys().map(|name| name.as_str()));
        names.retain(|name| !["cache-control", "content-length"].contains(name));
        if request.method() == Method::GET && names.is_empty() {
            return Ok(true);
        }
        let method = request.method().as_str();
        let mut ask =
            http::request(Method::OPTIONS, &request.uri().to_string(), Default::default())?;
        ask.headers_mut().insert(header::ACCESS_CONTROL_REQUEST_METHOD, value(method)?);
        if !names.is_empty() {
            ask.headers_mut()
                .insert(header::ACCESS_CONTROL_REQUEST_HEADERS, value(&names.join(","))?);
        }
        let Reply { status, headers, .. } = self.send(ask).await?;
        Ok(status.is_success()
            && self.is_let_in(&headers)
            && cors::allows(&headers, header::ACCESS_CONTROL_ALLOW_METHODS, method)
            && names
                .iter()
                .all(|it| cors::allows(&headers, header::ACCESS_CONTROL_ALLOW_HEADERS, it)))
    }
}

fn value(text: &str) -> Result<HeaderValue, StoreError> {
    text.try_into().map_err(|error| explain(&error))
}

impl Browsers {
    /// What this means for the store at `url`, and how to mend it, as lines for a user.
    pub fn advice(&self, url: &str) -> String {
        let finding = match (self.reads, self.writes) {
            (true, true) => "A browser can open links and use cards on it.",
            (true, false) => "A browser can open links on it, but cannot use cards.",
            (false, _) => "A browser can neither open links nor use cards on it.",
        };
        let key = (self.reads && !self.presigns)
            .then(|| "It does not presign, so such a link needs --with-key.".to_owned());
        let cure = cure_for_browsers(url).filter(|_| !self.writes);
        Vec::from_iter([finding.to_owned()].into_iter().chain(key).chain(cure)).join(" ")
    }
}

/// What would let browsers use the store at `url`, if anything can.
pub fn cure_for_browsers(url: &str) -> Option<String> {
    Some(match Address::parse(url).ok()?.location {
        Location::Plain(_) => {
            "For that, run this release's `cranny serve`, with a token.".to_owned()
        }
        Location::S3 { .. } => {
            let rule = json!([{
                "AllowedOrigins": ["*"],
                "AllowedMethods": ["GET", "PUT", "DELETE"],
                "AllowedHeaders": ["content-md5"],
                "ExposeHeaders": cors::S3_HEADERS,
            }]);
            format!("For that, give the bucket this CORS rule:\n{rule}")
        }
        Location::WebDav(_) => {
            "For that, have its server allow (CORS) any origin to GET, PUT and DELETE, \
            with the headers Authorization and X-NC-Skip-Trashbin."
                .to_owned()
        }
        Location::File(_) | Location::Rclone(_) => return None,
    })
}
