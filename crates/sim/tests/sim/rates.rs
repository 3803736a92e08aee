//! A store that serves fewer requests than its devices would send.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_engine::{Connector, Lease, Stage, Store, StoreError, StoreErrorKind, Traffic, Urgency};
use cranny_format::{Name, enrolment::Role::Writer, epoch::StoreSpec};
use cranny_sim::{Cluster, Setup, StoreProfile, World, simulate};
use parking_lot::Mutex;
use rand::RngExt;

use crate::script::*;

/// As in the real client, a refused request is sent again for this long, unless it renews a lease.
const PATIENCE: Duration = secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A limit on the requests in each second, over all devices.
struct Limit {
    world: World,
    per_second: AtomicU32,
    /// The present second, and the requests in it.
    used: Mutex<(u64, u32)>,
}

/// A connector, or a store, behind a limit.
struct Limited<T: ?Sized> {
    inner: Arc<T>,
    limit: Arc<Limit>,
    refusals: AtomicU64,
}

impl Connector for Limited<dyn Connector> {
    fn connect(&self, spec: &StoreSpec) -> Arc<dyn Store> {
        let (inner, limit) = (self.inner.connect(spec), self.limit.clone());
        Arc::new(Limited { inner, limit, refusals: AtomicU64::new(0) })
    }
}

impl Limited<dyn Store> {
    async fn turn(&self, traffic: Traffic) -> Result<(), StoreError> {
        let Limit { world, per_second, used } = &*self.limit;
        let deadline = world.now() + PATIENCE;
        let pause =
            if Urgency::of(traffic) >= Urgency::News { 2 * RETRY_PAUSE } else { RETRY_PAUSE };
        while world.now() < deadline {
            let (second, before) = (world.now().as_secs(), *used.lock());
            let count = if before.0 == second { before.1 + 1 } else { 1 };
            *used.lock() = (second, count);
            if count <= per_second.load(Relaxed) {
                return Ok(());
            }
            self.refusals.fetch_add(1, Relaxed);
            if traffic == Traffic::Lease {
                break;
            }
            world.sleep(pause.mul_f64(world.fork_rng().random_range(0.5..1.5))).await;
        }
        Err(StoreError { kind: StoreErrorKind::Throttled, message: "too many requests".into() })
    }
}

#[async_trait]
impl Store for Limited<dyn Store> {
    async fn put_under(
        &self,
        lease: &Lease,
        name: Name,
        bytes: Bytes,
        traffic: Traffic,
    ) -> Result<(), StoreError> {
        self.turn(traffic).await?;
        self.inner.put_under(lease, name, bytes, traffic).await
    }

    async fn get(
        &self,
        name: Name,
        limit: usize,
        traffic: Traffic,
    ) -> Result<Option<Bytes>, StoreError> {
        self.turn(traffic).await?;
        self.inner.get(name, limit, traffic).await
    }

    async fn delete(&self, name: Name, traffic: Traffic) -> Result<(), StoreError> {
        self.turn(traffic).await?;
        self.inner.delete(name, traffic).await
    }

    fn shortages(&self) -> u64 {
        self.refusals.load(Relaxed)
    }
}

/// A space on one store, which has no limit yet.
async fn on_one_store(world: &World) -> (Cluster, Arc<Limit>) {
    let (per_second, used) = (AtomicU32::new(u32::MAX), Mutex::default());
    let limit = Arc::new(Limit { world: world.clone(), per_second, used });
    let shared = limit.clone();
    let adapt = Arc::new(move |env: &mut cranny_engine::Env| {
        let (inner, limit) = (env.connector.clone(), shared.clone());
        env.connector = Arc::new(Limited { inner, limit, refusals: AtomicU64::new(0) });
    });
    let profile = StoreProfile { staleness: Duration::ZERO, ..StoreProfile::default() };
    (Cluster::create(world, Setup { stores: 1, profile, adapt, ..setup() }).await, limit)
}

#[test]
fn eight_devices_save_and_cut_off_on_ten_requests_a_second() {
    simulate(1, async |world| {
        let (cluster, limit) = on_one_store(&world).await;
        let (admin, [lost, others @ ..]) = team(&cluster, [Writer; 7]).await;
        limit.per_second.store(10, Relaxed);
        world.sleep(secs(60)).await;
        for (turn, writer) in others.iter().enumerate() {
            let path = format!("note-{turn}");
            let saved = tokio::time::timeout(secs(30), writer.write(&path, "news")).await;
            saved.expect("the save is in time").unwrap();
            world.sleep(secs(30)).await;
            assert!(others.iter().all(|reader| reader.entry(&path).is_some()), "{path} was late");
        }
        admin.revoke(&lost).await.unwrap();
        assert!(world.until(secs(15), || admin.stage(&lost) >= Some(Stage::CutOff)).await);
        admin.reach(&lost, Stage::Done).await;
    });
}

#[test]
fn news_is_quick_again_once_a_limit_is_lifted() {
    simulate(1, async |world| {
        let (cluster, limit) = on_one_store(&world).await;
        let (writer, [reader]) = team(&cluster, [Writer]).await;
        for (per_second, within) in [(5, secs(30)), (u32::MAX, secs(30)), (u32::MAX, secs(2))] {
            limit.per_second.store(per_second, Relaxed);
            for _ in 0..15 {
                let (began, path) = (world.now(), world.now().as_millis().to_string());
                writer.write(&path, "news").await.unwrap();
                sees(&cluster, &reader, &path).await;
                assert!(world.now() - began <= within, "at {per_second} a second");
                world.sleep(secs(10)).await;
            }
        }
    });
}
