//! A device's network, which a trace can cut.

use std::{net::Ipv4Addr, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_engine::{Connector, Lease, Power, Store, StoreError, StoreErrorKind, Traffic};
use cranny_format::{Name, epoch::StoreSpec};
use tokio::sync::watch;

use super::Host;
use crate::{
    census::{Meter, Verb},
    phases::Stopwatch,
    record::{self, Fact, Who},
    trace::DeviceNo,
};

/// Each device of a crowd has an address of its own, from this one on.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);

/// The product's own connector, behind a switch.
pub(super) struct Link {
    connector: cranny_store::Connector,
    line: Arc<Line>,
}

struct Line {
    host: Arc<Host>,
    device: DeviceNo,
    online: watch::Sender<bool>,
    meter: Arc<Meter>,
    stopwatch: Stopwatch,
}

struct LinkedStore {
    store: Arc<dyn Store>,
    url: Arc<str>,
    line: Arc<Line>,
}

impl Link {
    pub fn new(host: Arc<Host>, device: DeviceNo, online: bool, meter: Arc<Meter>) -> Self {
        let connector = match host.config.is_crowded {
            true => cranny_store::Connector::at_loopback((FIRST_ADDRESS.to_bits() + device).into()),
            false => cranny_store::Connector::new(),
        };
        let connector = connector.labelled(Who::Device(device).label());
        let (online, stopwatch) = (watch::Sender::new(online), Stopwatch::new());
        Self { connector, line: Arc::new(Line { host, device, online, meter, stopwatch }) }
    }

    pub fn stopwatch(&self) -> &Stopwatch {
        &self.line.stopwatch
    }

    /// Going offline also breaks the requests in flight.
    pub fn set_online(&self, online: bool) {
        self.line.online.send_replace(online);
    }
}

impl Connector for Link {
    fn connect(&self, spec: &StoreSpec) -> Arc<dyn Store> {
        Arc::new(LinkedStore {
            store: self.connector.connect(spec),
            url: spec.url.as_str().into(),
            line: self.line.clone(),
        })
    }

    fn connect_afresh(&self, spec: &StoreSpec) -> Arc<dyn Store> {
        let store = self.connector.connect_afresh(spec);
        Arc::new(LinkedStore { store, url: spec.url.as_str().into(), line: self.line.clone() })
    }

    fn share_logins(&self, one: &StoreSpec, other: &StoreSpec) -> bool {
        self.connector.share_logins(one, other)
    }
}

#[async_trait]
impl Store for LinkedStore {
    async fn put_under(
        &self,
        lease: &Lease,
        name: Name,
        bytes: Bytes,
        traffic: Traffic,
    ) -> Result<(), StoreError> {
        self.line.meter.sent(&self.url, Verb::Put, name, traffic);
        self.line.meter.carried(Verb::Put, name, traffic, bytes.len());
        self.line.stopwatch.passed(bytes.len());
        let put = self.line.carry(self.store.put_under(lease, name, bytes, traffic));
        self.line.stopwatch.time(traffic, Verb::Put, put).await
    }

    async fn get(
        &self,
        name: Name,
        limit: usize,
        traffic: Traffic,
    ) -> Result<Option<Bytes>, StoreError> {
        let line = &*self.line;
        if line.host.config.targets.contains(&line.device) {
            line.host.record.add(Fact::Asked { device: line.device, name: record::id(&name.0) });
        }
        line.meter.sent(&self.url, Verb::Get, name, traffic);
        let get = line.carry(self.store.get(name, limit, traffic));
        Ok(line.stopwatch.time(traffic, Verb::Get, get).await?.inspect(|bytes| {
            line.meter.carried(Verb::Get, name, traffic, bytes.len());
            line.stopwatch.passed(bytes.len());
        }))
    }

    async fn delete(&self, name: Name, traffic: Traffic) -> Result<(), StoreError> {
        self.line.meter.sent(&self.url, Verb::Delete, name, traffic);
        let delete = self.line.carry(self.store.delete(name, traffic));
        self.line.stopwatch.time(traffic, Verb::Delete, delete).await
    }

    fn shortages(&self) -> u64 {
        self.store.shortages()
    }

    fn take_turn(&self, traffic: Traffic) -> Option<std::time::Duration> {
        self.store.take_turn(traffic)
    }

    fn refusals(&self) -> u64 {
        self.store.refusals()
    }

    fn unanswered_deletions(&self) -> u64 {
        self.store.unanswered_deletions()
    }

    async fn grants(&self, power: Power, traffic: Traffic) -> Result<bool, StoreError> {
        self.line.carry(self.store.grants(power, traffic)).await
    }
}

impl Line {
    async fn carry<T>(
        &self,
        request: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let mut online = self.online.subscribe();
        tokio::select! {
            biased;
            _ = online.wait_for(|online| !online) => Err(StoreError {
                kind: StoreErrorKind::Unreachable,
                message: "the network is down".into(),
            }),
            result = request => result,
        }
    }
}
