//! Makes one device's store clients.

use std::{
    collections::{HashMap, hash_map::Entry},
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_env::{Lease, Power, Store, StoreError, Traffic};
use cranny_format::{Name, epoch::StoreSpec};
use parking_lot::Mutex;

use crate::{
    address::{Address, Location},
    allowance::Allowance,
    backend::{self, Signs},
    client::Client,
    descriptors::Budget,
    http::Dialer,
    keys::user_of,
    trouble::unreachable,
    usage::{self, Usage},
};

/// A device that has just started asks for about this many log entries at once.
const SPARE_CONNECTIONS: usize = 20;

/// Makes one device's store clients, which share nothing with another connector's.
///
/// Clients open no connection until they are used, and must then run on a tokio runtime.
pub struct Connector {
    dialer: Arc<Dialer>,
    label: Option<String>,
    may_hedge: bool,
    /// Spaces on one store share its connections.
    clients: Mutex<HashMap<Key, Arc<Client>>>,
    /// Stores on one account share its limits.
    accounts: Mutex<HashMap<(String, String), Arc<Allowance>>>,
    /// By URL.
    signs: Mutex<HashMap<String, Arc<Signs>>>,
    /// The server of each URL that has been asked about, if it can be parsed.
    servers: Mutex<HashMap<String, Option<Arc<str>>>>,
    /// What the requests to all stores may use at once.
    descriptors: Budget,
    /// From 1970.
    made_at: Duration,
}

/// A URL, a credential, for a directory the bound that its mount must keep, and whether it is for content only.
type Key = (String, String, Duration, bool);

/// A store whose URL cannot be used.
struct Unusable(StoreError);

impl Connector {
    /// Takes proxies from `http_proxy`, `https_proxy`, `all_proxy` and `no_proxy`, and a label from
    /// `CRANNY_LAB_LABEL`.
    pub fn new() -> Self {
        Self { label: std::env::var("CRANNY_LAB_LABEL").ok(), ..Self::with(Dialer::from_env()) }
    }

    /// Like [`Self::new`], for a command that a user waits for. Each store's first request opens
    /// spare connections, which saves every later step of the start a round trip or two.
    pub fn hurried() -> Self {
        let mut dialer = Dialer::from_env();
        dialer.spares = SPARE_CONNECTIONS;
        Self { dialer: Arc::new(dialer), ..Self::new() }
    }

    /// Like [`Self::new`], and reaches stores on this machine from this loopback address. One address
    /// has too few ports for thousands of devices.
    #[cfg(not(target_family = "wasm"))]
    pub fn at_loopback(address: std::net::Ipv4Addr) -> Self {
        let mut dialer = Dialer::from_env();
        dialer.loopback_source = Some(address);
        Self { dialer: Arc::new(dialer), ..Self::new() }
    }

    /// Ignores the environment, and uses no proxy.
    pub fn direct() -> Self {
        Self::through("")
    }

    /// Ignores the environment, and sends every request through the proxy at this URL.
    pub fn through(proxy: &str) -> Self {
        Self::with(Dialer::through(proxy))
    }

    /// Tells plain stores who is asking and why, for a test's request log. Without a label, no
    /// request says which device it is from.
    pub fn labelled(self, label: impl Into<String>) -> Self {
        Self { label: Some(label.into()), ..self }
    }

    /// Waits for a slow get, and sends no second one. The caller then sees every answer that a store's
    /// log shows.
    pub fn unhedged(self) -> Self {
        Self { may_hedge: false, ..self }
    }

    /// For how long the store at this URL has answered nothing, if it is being asked something small.
    pub fn silence(&self, url: &str) -> Duration {
        let clients = self.clients.lock();
        let of_it = clients.iter().filter(|((known, ..), _)| known == url);
        of_it.map(|(_, client)| client.silence.length()).max().unwrap_or_default()
    }

    /// The latest requests to the store at this URL.
    pub fn usage(&self, url: &str) -> Usage {
        let clients = self.clients.lock();
        let of_it = clients.iter().filter(|((known, ..), _)| known == url);
        Usage::of(of_it.map(|(_, client)| &client.tally), self.made_at, usage::wall())
    }

    /// What the store at this URL has shown of itself.
    pub(crate) fn signs(&self, url: &str) -> Arc<Signs> {
        self.signs.lock().entry(url.to_owned()).or_default().clone()
    }

    /// The URLs of the stores that have named a day on which they will delete an object.
    pub fn expiring(&self) -> Vec<String> {
        let signs = self.signs.lock();
        let expiring = signs.iter().filter(|(_, it)| it.expires_objects.load(Relaxed));
        expiring.map(|(url, _)| url.clone()).collect()
    }

    /// Forgets that the store at this URL has said that it will delete objects, until it says so again.
    pub fn forget_expiry(&self, url: &str) {
        self.signs(url).expires_objects.store(false, Relaxed);
    }

    /// Whether any store has answered in the last `span`.
    pub fn has_heard_within(&self, span: Duration) -> bool {
        let clients = self.clients.lock();
        clients.values().filter_map(|it| it.silence.answered_at()).any(|at| at.elapsed() < span)
    }

    fn with(dialer: Dialer) -> Self {
        Self {
            dialer: Arc::new(dialer),
            label: None,
            may_hedge: true,
            clients: Mutex::default(),
            accounts: Mutex::default(),
            signs: Mutex::default(),
            servers: Mutex::default(),
            descriptors: Budget::default(),
            made_at: usage::wall(),
        }
    }

    pub(crate) fn client(&self, spec: &StoreSpec) -> Result<Arc<Client>, StoreError> {
        let staleness =
            if crate::directory_of(&spec.url).is_some() { spec.staleness } else { Duration::ZERO };
        let key = (spec.url.clone(), spec.credential.clone(), staleness, spec.content_only);
        match self.clients.lock().entry(key) {
            Entry::Occupied(known) => Ok(known.get().clone()),
            Entry::Vacant(place) => Ok(place.insert(self.new_client(spec)?).clone()),
        }
    }

    fn server_of(&self, url: &str) -> Option<Arc<str>> {
        let mut servers = self.servers.lock();
        if let Some(known) = servers.get(url) {
            return known.clone();
        }
        let server = Address::parse(url).ok().map(|address| address.location.server().into());
        servers.entry(url.to_owned()).or_insert(server).clone()
    }

    fn new_client(&self, spec: &StoreSpec) -> Result<Arc<Client>, StoreError> {
        let address = Address::parse(&spec.url).map_err(|error| unreachable(error.to_string()))?;
        let is_directory = matches!(address.location, Location::File(_));
        let (location, label) = (&address.location, self.label.as_deref());
        let backend = backend::open(location, spec, label, &self.dialer, self.signs(&spec.url))?;
        // A directory has no account. Elsewhere it is the user or the key's id, or else the token.
        let user = match is_directory {
            true => spec.url.clone(),
            false => user_of(&spec.credential).unwrap_or_else(|| spec.credential.clone()),
        };
        let allowance = self.accounts.lock().entry((location.server(), user)).or_default().clone();
        let mut client = Client::new(backend, &address, allowance, &self.descriptors);
        (client.may_hedge, client.is_content_only) = (self.may_hedge, spec.content_only);
        Ok(Arc::new(client))
    }
}

impl Default for Connector {
    fn default() -> Self {
        Self::new()
    }
}

impl cranny_env::Connector for Connector {
    fn connect(&self, spec: &StoreSpec) -> Arc<dyn Store> {
        as_store(self.client(spec))
    }

    fn connect_afresh(&self, spec: &StoreSpec) -> Arc<dyn Store> {
        as_store(self.new_client(spec))
    }

    fn share_logins(&self, one: &StoreSpec, other: &StoreSpec) -> bool {
        self.server_of(&one.url).is_some_and(|it| Some(it) == self.server_of(&other.url))
    }

    fn directory_of(&self, spec: &StoreSpec) -> Option<PathBuf> {
        crate::directory_of(&spec.url)
    }

    fn has_shown_versions(&self, spec: &StoreSpec) -> bool {
        self.signs(&spec.url).keeps_versions.load(Relaxed)
    }
}

fn as_store(client: Result<Arc<Client>, StoreError>) -> Arc<dyn Store> {
    match client {
        Ok(client) => client,
        Err(error) => Arc::new(Unusable(error)),
    }
}

#[async_trait]
impl Store for Unusable {
    async fn put_under(&self, _: &Lease, _: Name, _: Bytes, _: Traffic) -> Result<(), StoreError> {
        Err(self.0.clone())
    }

    async fn get(&self, _: Name, _: usize, _: Traffic) -> Result<Option<Bytes>, StoreError> {
        Err(self.0.clone())
    }

    async fn grants(&self, _: Power, _: Traffic) -> Result<bool, StoreError> {
        Err(self.0.clone())
    }

    async fn delete(&self, _: Name, _: Traffic) -> Result<(), StoreError> {
        Err(self.0.clone())
    }
}
