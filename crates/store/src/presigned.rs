//! Gets that one device signs, and that someone with no credential sends later.

use std::{collections::BTreeMap, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_env::{Lease, Store, StoreError, StoreErrorKind, Traffic};
use cranny_format::{
    Name,
    epoch::StoreSpec,
    snapshot::{Permit, WEEK},
};
use data_encoding::HEXLOWER;
use hyper::Method;

use crate::{
    Connector,
    backend::{Presigning, Verb, Web, accent::is_bare_absence},
    client::Client,
    http,
    trouble::unreachable,
    usage::wall,
};

/// How far a signer's clock may be ahead of its store's, in seconds.
const CLOCK_SLACK: u64 = 24 * 3600;

const SIGNATURE_DIGITS: usize = 64;

/// A store's permits that end at one moment. With its whole credential it makes them, and with the
/// public part it gets what it has permits for.
#[derive(Clone)]
pub struct Presigned {
    client: Arc<Client>,
    expires: u64,
    permits: BTreeMap<Name, Permit>,
}

impl Presigned {
    /// `None` if this kind of store cannot presign. `expires` is in seconds from 1970.
    pub fn new(connector: &Connector, store: &StoreSpec, expires: u64) -> Option<Self> {
        let client = connector.client(store).ok()?;
        client.backend().web()?.presigning()?;
        Some(Self { client, expires, permits: BTreeMap::new() })
    }

    /// What a permit's holder needs of the credential. It has no secret.
    pub fn public_credential(&self) -> String {
        self.backend().1.public_credential()
    }

    /// Signs the gets of an object from now on. It sends no request.
    pub fn permit(&self, name: Name) -> Permit {
        let weeks = (self.expires + CLOCK_SLACK).saturating_sub(wall().as_secs()).div_ceil(WEEK);
        let sign = |week| {
            let signature = HEXLOWER.decode(self.target(name, week).1.as_bytes()).ok();
            signature.and_then(|it| it.try_into().ok()).expect("a signature has 64 digits")
        };
        (0..weeks.max(1)).map(sign).collect()
    }

    /// The same, as a store that holds these objects.
    pub fn holding(self, permits: BTreeMap<Name, Permit>) -> Self {
        Self { permits, ..self }
    }

    /// Whether the store answers a get that has no signature at all, as a public bucket does.
    pub(crate) async fn is_needless(&self) -> Result<bool, StoreError> {
        // A bucket that hides its names refuses everyone the get of an object that it lacks.
        let name = Name(rand::random());
        match self.client.put(name, Bytes::from_static(b"\x01trial"), Traffic::Control).await {
            Err(error) if error.kind == StoreErrorKind::Full => {}
            stored => stored?,
        }
        let (target, _) = self.target(name, 0);
        let path = target.split('?').next().unwrap_or_default();
        let request = http::request(Method::GET, path, Bytes::new())?;
        let reply = self.backend().0.client().send(request, http::Terms::GLANCE).await;
        self.client.delete(name, Traffic::Control).await?;
        match reply?.status.as_u16() {
            429 | 500.. => Err(unreachable("it fails a request")),
            status => Ok(matches!(status, 200 | 404)),
        }
    }

    fn backend(&self) -> (&dyn Web, &dyn Presigning) {
        let web = self.client.backend().web();
        web.and_then(|web| Some((web, web.presigning()?))).expect("`new` has seen both")
    }

    fn start_of(&self, week: u64) -> u64 {
        self.expires.saturating_sub((week + 1) * WEEK)
    }

    /// A get's path and query, and apart from them the signature that ends them.
    fn target(&self, name: Name, week: u64) -> (String, String) {
        let mut target = self.backend().1.presign(&name.to_string(), self.start_of(week));
        let signature = target.split_off(target.len() - SIGNATURE_DIGITS);
        (target, signature)
    }

    async fn send(&self, target: &str, limit: usize) -> Result<Option<Bytes>, StoreError> {
        let ((web, presigning), verb) = (self.backend(), Verb::Get { limit });
        let get = |target: &str| {
            let (request, terms) = (http::request(Method::GET, target, Bytes::new()), verb.terms());
            async move { web.client().send(request?, terms).await }
        };
        let mut reply = get(target).await?;
        if is_bare_absence(&reply) {
            // A store refuses a wrong signature, and a gateway with no route does not look at it.
            let unsigned = &target[..target.len() - SIGNATURE_DIGITS];
            if is_bare_absence(&get(&[unsigned, &"0".repeat(SIGNATURE_DIGITS)].concat()).await?) {
                return Err(unreachable(
                    "something that is no store answers in its place (HTTP 404)",
                ));
            }
            reply = get(target).await?;
        }
        presigning.interpret(&verb, reply).map(|it| it.object).map_err(|it| it.error)
    }
}

fn not_permitted() -> StoreError {
    StoreError { kind: StoreErrorKind::Refused, message: "no signature allows that".into() }
}

#[async_trait]
impl Store for Presigned {
    /// The store's clock says which week it is. This one only says which to try first.
    async fn get(&self, name: Name, limit: usize, _: Traffic) -> Result<Option<Bytes>, StoreError> {
        let mut weeks = Vec::from_iter((0..).zip(self.permits.get(&name).into_iter().flatten()));
        let now = wall().as_secs();
        weeks.sort_by_key(|(week, _)| (self.start_of(*week) + WEEK / 2).abs_diff(now));
        let mut outage = None;
        for (week, signature) in weeks {
            match self.send(&(self.target(name, week).0 + &HEXLOWER.encode(signature)), limit).await
            {
                Err(error) if error.kind == StoreErrorKind::Refused => {}
                // To a page, a refusal with no CORS header looks like an outage.
                Err(error) if outage.is_none() => outage = Some(error),
                outcome => return outcome,
            }
        }
        Err(outage.unwrap_or_else(not_permitted))
    }

    async fn put_under(&self, _: &Lease, _: Name, _: Bytes, _: Traffic) -> Result<(), StoreError> {
        Err(not_permitted())
    }

    async fn delete(&self, _: Name, _: Traffic) -> Result<(), StoreError> {
        Err(not_permitted())
    }
}
