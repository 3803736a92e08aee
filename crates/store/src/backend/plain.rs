//! The plain store protocol.

use async_trait::async_trait;
use cranny_engine::{StoreError, Traffic};
use hyper::header::{HeaderName, HeaderValue};

use super::{
    Answer, Backend, Failure, Powers, Verb,
    web::{self, Endpoint},
};

/// Carries a test's label for the device, then a space and the kind of traffic.
pub(crate) const LABEL_HEADER: HeaderName = HeaderName::from_static("cranny-lab");

pub(super) struct Plain {
    endpoint: Endpoint,
    labels: [Option<HeaderValue>; 4],
}

impl Plain {
    pub fn new(endpoint: Endpoint, label: Option<&str>) -> Self {
        let labels = ["lease", "control", "content", "move"]
            .map(|traffic| format!("{} {traffic}", label?).try_into().ok());
        Self { endpoint, labels }
    }
}

#[async_trait]
impl Backend for Plain {
    async fn send(&self, key: &str, verb: &Verb, traffic: Traffic) -> Result<Answer, Failure> {
        let mut request = self.endpoint.request_for(key, verb)?;
        if let Some(label) = &self.labels[traffic as usize] {
            request.headers_mut().insert(LABEL_HEADER, label.clone());
        }
        let reply = self.endpoint.client.send(request, verb.reply_limit()).await?;
        match (verb, reply.status.as_u16()) {
            (Verb::Get { .. }, 200) => web::object(reply),
            (Verb::Get { .. }, 404) if reply.body.is_empty() => Ok(Answer::DONE),
            (Verb::Get { .. }, 403) if reply.body.is_empty() => Ok(Answer::DOUBTFUL),
            (Verb::Put(_) | Verb::Delete, 204) => Ok(Answer::DONE),
            _ => Err(web::failure(&reply)),
        }
    }

    async fn powers(&self, present: &str, deleted: &str) -> Result<Powers, StoreError> {
        let (endpoint, path) = (&self.endpoint, &self.endpoint.path);
        let undelete = format!("{path}{deleted}?undelete");
        let (listing, undeleted) =
            tokio::join!(endpoint.ask("GET", path, false), endpoint.ask("POST", &undelete, false));
        Ok(Powers {
            can_list: web::lists(listing, present)?,
            can_undelete: web::is_granted(&undeleted?)?,
        })
    }
}
