//! The plain store protocol.

use std::sync::OnceLock;

use async_trait::async_trait;
use bytes::Bytes;
use cranny_env::{Receipt, StoreError, StoreErrorKind, Traffic};
use cranny_format::snapshot::WEEK;
use hyper::{
    Method,
    header::{AUTHORIZATION, HeaderName, HeaderValue},
};
use parking_lot::Mutex;

use super::{
    Answer, Backend, Failure, Power, Presigning, Trial, Verb, Web,
    accent::{Accent, is_bare_absence},
    checksum::{self, DIGEST_HEADER, SPOILED},
    random_key, trial,
    web::{self, Endpoint},
};
use crate::{
    http::{Client, Reply, Request, Terms, is_page},
    usage::wall,
    witness::Witness,
};

/// Carries a test's label for the device, then a space and the kind of traffic.
pub(crate) const LABEL_HEADER: HeaderName = HeaderName::from_static("cranny-lab");

/// A server whose gets see every finished put and delete repeats this header's value in its answer.
/// A cache on the way would give an earlier value, or none.
pub(crate) const FRESH_HEADER: HeaderName = HeaderName::from_static("cranny-fresh");

/// How many objects are remembered by which a store can be known again, and the size of the largest.
const SERVED_MAX: usize = 4;
const SMALL_BYTES: usize = 64 << 10;

/// How long the signature of a browser's own get lasts, in seconds.
const SIGNATURE_LIFE: u64 = 3600;

pub(super) struct Plain {
    endpoint: Endpoint,
    token: String,
    accent: Accent,
    witness: Witness,
    /// The small objects that it has served last, newest first.
    served: Mutex<Vec<String>>,
    labels: [Option<HeaderValue>; 5],
    /// Whether it takes a signature in place of the token, once an object has shown that.
    takes_signatures: OnceLock<bool>,
}

impl Plain {
    pub fn new(endpoint: Endpoint, token: &str, label: Option<&str>) -> Self {
        let labels = ["lease", "control", "content", "move", "repair"]
            .map(|traffic| format!("{} {traffic}", label?).try_into().ok());
        Self {
            endpoint,
            token: token.to_owned(),
            accent: Accent::default(),
            witness: Witness::default(),
            served: Mutex::default(),
            labels,
            takes_signatures: OnceLock::new(),
        }
    }

    async fn exchange(
        &self,
        key: &str,
        verb: &Verb,
        traffic: Traffic,
    ) -> Result<Reply, StoreError> {
        let client = &self.endpoint.client;
        let send = |digest: Option<String>| async {
            let mut request = self.endpoint.request_for(key, verb)?;
            if let Some(label) = &self.labels[traffic as usize] {
                request.headers_mut().insert(LABEL_HEADER, label.clone());
            }
            let digest = digest.and_then(|digest| HeaderValue::try_from(digest).ok());
            request.headers_mut().extend(digest.map(|digest| (DIGEST_HEADER, digest)));
            client.send(request, verb.terms()).await
        };
        checksum::send_with(client, verb, checksum::digest, send)
            .await
            .inspect(|it| self.accent.note(it))
    }

    /// A browser asks leave before each request that has a token, so it signs its gets where it can.
    async fn exchange_in_browser(
        &self,
        key: &str,
        verb: &Verb,
        traffic: Traffic,
    ) -> Result<Reply, StoreError> {
        let known = self.takes_signatures.get().copied();
        if !matches!(verb, Verb::Get { .. }) || self.token.is_empty() || known == Some(false) {
            return self.exchange(key, verb, traffic).await;
        }
        let target = self.presign(key, (wall().as_secs() + SIGNATURE_LIFE).saturating_sub(WEEK));
        let request = crate::http::request(Method::GET, &target, Bytes::new())?;
        let signed = self.endpoint.client.send(request, verb.terms()).await;
        let is_object = |reply: &Reply| reply.status.as_u16() == 200 && !is_page(&reply.headers);
        // The clocks may be too far apart.
        if known == Some(true) && !signed.as_ref().is_ok_and(|it| it.status.as_u16() == 401) {
            return signed.inspect(|it| self.accent.note(it));
        }
        let reply = self.exchange(key, verb, traffic).await?;
        if is_object(&reply) {
            let _ = self.takes_signatures.set(signed.is_ok_and(|it| it.body == reply.body));
        }
        Ok(reply)
    }

    /// Fails unless a bare "not found" was the store's. A gateway with no route says the same to a
    /// deletion, and no store does. Or it refuses that, as a proxy that only reads does too, which then
    /// has to serve some object.
    async fn confirm_absence(&self, reply: &Reply, traffic: Traffic) -> Result<(), Failure> {
        if self.accent.is_marked() {
            return Err(web::failure(reply));
        }
        let trial = async {
            let deletion = self.exchange(&random_key(), &Verb::Delete, traffic).await?;
            let is_store = match deletion.status.as_u16() {
                200 | 404 => false,
                204 | 401 | 403 | 429 => true,
                _ => self.serves_again(traffic).await?,
            };
            is_store.then_some(()).ok_or_else(|| web::failure(reply).error)
        };
        Ok(self.witness.share(traffic, trial).await?)
    }

    /// Whether one of the small objects that were served last is served still.
    async fn serves_again(&self, traffic: Traffic) -> Result<bool, StoreError> {
        let keys = self.served.lock().clone();
        for key in keys {
            let reply = self.exchange(&key, &Verb::Get { limit: SMALL_BYTES }, traffic).await?;
            if is_small_object(&reply) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn undeletes(&self, power: Power) -> Result<bool, Failure> {
        let key = random_key();
        let ask = async |query: &str| {
            let path = format!("{}{key}?{query}", self.endpoint.path);
            let mut request = self.endpoint.request(Method::POST, &path, Bytes::new())?;
            if power == Power::UndeleteOpenly {
                request.headers_mut().remove(AUTHORIZATION);
            }
            self.endpoint.client.send(request, Terms::GLANCE).await
        };
        // A store that undeletes says 204. A gateway with no route says 200 to everything.
        let is_granted = async |reply: Reply| match reply.status.as_u16() {
            204 => Ok(true),
            _ => web::require_refusal(&self.endpoint, &reply).await.map(|()| false),
        };
        let reply = ask("undelete").await?;
        if reply.status.as_u16() != 404 {
            return is_granted(reply).await;
        }
        // It knows the request, and has nothing of that name, or says this to all that it does not know.
        let stored = self.send(&key, &Verb::probe(), Traffic::Control).await;
        self.send(&key, &Verb::Delete, Traffic::Control).await?;
        if let Err(failure) = stored {
            // A cut-off needs no put, so it must not wait for this one, whatever fails it.
            let other = ask("unknown").await?;
            return match other.status.as_u16() {
                404 => is_granted(other).await,
                _ if failure.error.kind == StoreErrorKind::Full => Ok(true),
                _ => Err(failure),
            };
        }
        let reply = ask("undelete").await?;
        self.send(&key, &Verb::Delete, Traffic::Control).await?;
        is_granted(reply).await
    }
}

#[async_trait]
impl Backend for Plain {
    async fn send(&self, key: &str, verb: &Verb, traffic: Traffic) -> Result<Answer, Failure> {
        let mut reply = match cfg!(target_family = "wasm") {
            true => Box::pin(self.exchange_in_browser(key, verb, traffic)).await?,
            false => self.exchange(key, verb, traffic).await?,
        };
        if matches!(verb, Verb::Get { .. }) && is_bare_absence(&reply) {
            Box::pin(self.confirm_absence(&reply, traffic)).await?;
            // The route may have come back in between.
            reply = self.exchange(key, verb, traffic).await?;
        }
        if matches!(verb, Verb::Get { .. }) && !self.accent.is_marked() && is_small_object(&reply) {
            let mut served = self.served.lock();
            served.retain(|it| it != key);
            served.insert(0, key.to_owned());
            served.truncate(SERVED_MAX);
        }
        self.interpret(verb, reply)
    }

    async fn vouches_for(&self, key: &str) -> bool {
        let (verb, nonce) =
            (Verb::Get { limit: 1 << 10 }, HeaderValue::from(rand::random::<u64>()));
        let Ok(mut request) = self.endpoint.request_for(key, &verb) else { return false };
        request.headers_mut().insert(FRESH_HEADER, nonce.clone());
        let reply = self.endpoint.client.send(request, verb.terms()).await;
        reply.is_ok_and(|reply| {
            matches!(reply.status.as_u16(), 200 | 403 | 404)
                && reply.headers.get(FRESH_HEADER) == Some(&nonce)
        })
    }

    fn web(&self) -> Option<&dyn Web> {
        Some(self)
    }

    fn receipt(&self) -> Receipt {
        Receipt::Intact
    }

    fn may_limit_size(&self) -> bool {
        true
    }

    fn trials(&self, power: Power) -> Vec<Trial<'_>> {
        match power {
            Power::ListOpenly | Power::UndeleteOpenly if !self.endpoint.has_credential() => {
                Vec::new()
            }
            Power::List | Power::ListOpenly => {
                vec![trial(move || self.endpoint.lists("GET", power))]
            }
            Power::Undelete => vec![trial(move || self.undeletes(power))],
            // Servers punish failed logins, and give a stranger nothing that they refuse a token.
            Power::UndeleteOpenly => vec![trial(move || async move {
                Ok(self.undeletes(Power::Undelete).await? && self.undeletes(power).await?)
            })],
        }
    }
}

impl Web for Plain {
    fn client(&self) -> &Client {
        &self.endpoint.client
    }

    fn request_for(&self, key: &str, verb: &Verb) -> Result<Request, StoreError> {
        self.endpoint.request_for(key, verb)
    }

    fn presigning(&self) -> Option<&dyn Presigning> {
        Some(self)
    }
}

impl Presigning for Plain {
    fn presign(&self, key: &str, from: u64) -> String {
        let signature = signature(&self.token, key, from);
        format!("{}{key}?from={from}&signature={signature}", self.endpoint.path)
    }

    fn public_credential(&self) -> String {
        String::new()
    }

    fn interpret(&self, verb: &Verb, reply: Reply) -> Result<Answer, Failure> {
        match (verb, reply.status.as_u16()) {
            (Verb::Get { .. }, 200) => web::object(reply),
            (Verb::Get { .. }, 404) if reply.body.is_empty() => Ok(Answer::DONE),
            (Verb::Get { .. }, 403) if reply.body.is_empty() => Ok(Answer::FORBIDDEN),
            (Verb::Put(..) | Verb::Delete, 204) => Ok(Answer::DONE),
            (Verb::Put(..), _) if reply.status == SPOILED => Err(checksum::spoiled()),
            _ => Err(web::failure(&reply)),
        }
    }
}

fn is_small_object(reply: &Reply) -> bool {
    reply.status.as_u16() == 200
        && (1..=SMALL_BYTES).contains(&reply.body.len())
        && !is_page(&reply.headers)
}

/// It leaves out the prefix, which a proxy may change. Nobody but its signer can name the object anyway.
fn signature(token: &str, name: &str, from: u64) -> blake3::Hash {
    let key = blake3::derive_key("cranny presigned get", token.as_bytes());
    blake3::keyed_hash(&key, format!("{name}?from={from}").as_bytes())
}

/// Whether one of these tokens has signed a get of this path and query, for a week that includes `now`.
pub(crate) fn is_presigned(tokens: &[String], target: &hyper::Uri, now: u64) -> bool {
    let parse = || {
        let (from, given) = target.query()?.strip_prefix("from=")?.split_once("&signature=")?;
        let (_, name) = target.path().rsplit_once('/')?;
        Some((name, from.parse().ok()?, blake3::Hash::from_hex(given).ok()?))
    };
    parse().is_some_and(|(name, from, given)| {
        now.checked_sub(from).is_some_and(|age| age < WEEK)
            && tokens.iter().any(|token| signature(token, name, from) == given)
    })
}
