//! The plain store protocol.

use async_trait::async_trait;
use cranny_env::Traffic;
use hyper::header::{HeaderName, HeaderValue};

use super::{
    Answer, Backend, Failure, Power, Trial, Verb, random_key, trial,
    web::{self, Endpoint},
};

/// Carries a test's label for the device, then a space and the kind of traffic.
pub(crate) const LABEL_HEADER: HeaderName = HeaderName::from_static("cranny-lab");

/// A server whose gets see every finished put and delete repeats this header's value in its answer.
/// A cache on the way would give an earlier value, or none.
pub(crate) const FRESH_HEADER: HeaderName = HeaderName::from_static("cranny-fresh");

pub(super) struct Plain {
    endpoint: Endpoint,
    labels: [Option<HeaderValue>; 5],
}

impl Plain {
    pub fn new(endpoint: Endpoint, label: Option<&str>) -> Self {
        let labels = ["lease", "control", "content", "move", "repair"]
            .map(|traffic| format!("{} {traffic}", label?).try_into().ok());
        Self { endpoint, labels }
    }

    async fn undeletes(&self) -> Result<bool, Failure> {
        let key = random_key();
        let path = format!("{}{key}?undelete", self.endpoint.path);
        let reply = self.endpoint.ask("POST", &path).await?;
        if reply.status.as_u16() != 404 {
            return web::is_granted(&reply);
        }
        // It knows the request, and has nothing of that name, or says this to all that it does not know.
        self.send(&key, &Verb::probe(), Traffic::Control).await?;
        self.send(&key, &Verb::Delete, Traffic::Control).await?;
        let reply = self.endpoint.ask("POST", &path).await?;
        self.send(&key, &Verb::Delete, Traffic::Control).await?;
        web::is_granted(&reply)
    }
}

#[async_trait]
impl Backend for Plain {
    async fn send(&self, key: &str, verb: &Verb, traffic: Traffic) -> Result<Answer, Failure> {
        let mut request = self.endpoint.request_for(key, verb)?;
        if let Some(label) = &self.labels[traffic as usize] {
            request.headers_mut().insert(LABEL_HEADER, label.clone());
        }
        let reply = self.endpoint.client.send(request, verb.terms()).await?;
        match (verb, reply.status.as_u16()) {
            (Verb::Get { .. }, 200) => web::object(reply),
            (Verb::Get { .. }, 404) if reply.body.is_empty() => Ok(Answer::DONE),
            (Verb::Get { .. }, 403) if reply.body.is_empty() => Ok(Answer::FORBIDDEN),
            (Verb::Put(..) | Verb::Delete, 204) => Ok(Answer::DONE),
            _ => Err(web::failure(&reply)),
        }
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

    fn may_limit_size(&self) -> bool {
        true
    }

    fn trials(&self, power: Power) -> Vec<Trial<'_>> {
        match power {
            Power::ListOpenly if !self.endpoint.has_credential() => Vec::new(),
            Power::List | Power::ListOpenly => {
                vec![trial(move || self.endpoint.lists("GET", power))]
            }
            Power::Undelete => vec![trial(|| self.undeletes())],
        }
    }
}
