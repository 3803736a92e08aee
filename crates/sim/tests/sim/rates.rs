//! A store that serves fewer requests than its devices would send, reached through the real client.

use std::{
    ops::RangeInclusive,
    panic::catch_unwind,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_engine::{Connector, Lease, Stage, Store, StoreError, StoreErrorKind, Traffic};
use cranny_format::{Name, enrolment::Role::Writer, epoch::StoreSpec};
use cranny_sim::{Action, Cluster, Node, Setup, StoreProfile, Verb, World, simulate};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::RngExt;

use crate::script::*;

/// The pause that the store asks for with each refusal. It holds for all of a device's requests.
const RETRY_AFTER: Duration = secs(1);

/// A limit on the requests in each second, over all devices.
struct Limit {
    world: World,
    per_second: AtomicU32,
    /// The present second, and the requests in it.
    used: Mutex<(u64, u32)>,
    /// How many of each hundred requests are refused all the same.
    refused_percent: AtomicU32,
}

/// A connector, or a store, behind a limit.
struct Limited<T: ?Sized> {
    inner: Arc<T>,
    limit: Arc<Limit>,
}

impl Connector for Limited<dyn Connector> {
    fn connect(&self, spec: &StoreSpec) -> Arc<dyn Store> {
        let store = Limited { inner: self.inner.connect(spec), limit: self.limit.clone() };
        let seed = self.limit.world.fork_rng().random();
        cranny_store::Connector::pace(Arc::new(store), Some(RETRY_AFTER), seed)
    }
}

impl Limited<dyn Store> {
    fn admit(&self) -> Result<(), StoreError> {
        let Limit { world, per_second, used, refused_percent } = &*self.limit;
        let (second, before) = (world.now().as_secs(), *used.lock());
        let count = if before.0 == second { before.1 + 1 } else { 1 };
        *used.lock() = (second, count);
        let percent = refused_percent.load(Relaxed);
        let is_drawn = percent > 0 && world.fork_rng().random_ratio(percent, 100);
        if count <= per_second.load(Relaxed) && !is_drawn {
            return Ok(());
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
        self.admit()?;
        self.inner.put_under(lease, name, bytes, traffic).await
    }

    async fn get(
        &self,
        name: Name,
        limit: usize,
        traffic: Traffic,
    ) -> Result<Option<Bytes>, StoreError> {
        self.admit()?;
        self.inner.get(name, limit, traffic).await
    }

    async fn delete(&self, name: Name, traffic: Traffic) -> Result<(), StoreError> {
        self.admit()?;
        self.inner.delete(name, traffic).await
    }
}

/// A space on one store, which has no limit yet.
async fn on_one_store(world: &World, staleness: Duration) -> (Cluster, Arc<Limit>) {
    let (per_second, used) = (AtomicU32::new(u32::MAX), Mutex::default());
    let limit =
        Arc::new(Limit { world: world.clone(), per_second, used, refused_percent: 0.into() });
    let shared = limit.clone();
    let adapt = Arc::new(move |env: &mut cranny_engine::Env| {
        env.connector = Arc::new(Limited { inner: env.connector.clone(), limit: shared.clone() });
    });
    let profile = StoreProfile { staleness, ..StoreProfile::default() };
    (Cluster::create(world, Setup { stores: 1, profile, adapt, ..setup() }).await, limit)
}

/// Has a file saved, and returns the longest that any of `readers` then took to fetch it.
async fn deliver(world: &World, writer: &Node, readers: &[Node], path: String) -> Duration {
    while writer.write(&path, "news").await.is_err() {}
    let saved = world.now();
    let fetch = async |reader: &Node| {
        assert!(world.until(secs(300), || reader.entry(&path).is_some()).await);
        while reader.read(&path).await.is_err() {
            world.sleep(secs(1)).await;
        }
    };
    join_all(readers.iter().filter(|it| it.id() != writer.id()).map(fetch)).await;
    world.now() - saved
}

#[test]
fn eight_devices_save_and_cut_off_on_ten_requests_a_second() {
    save_and_cut_off(1..=4, 165);
}

#[test]
fn upkeep_makes_no_news_late_on_ten_requests_a_second() {
    let seeds = seeds(12);
    save_and_cut_off(seeds.start + 5..=seeds.end + 4, 165);
}

#[test]
fn on_ten_requests_a_second_the_slowest_file_mostly_leaves_eight_seconds_of_the_promise() {
    let slowest: Duration = (1..=16).map(|seed| cut_off_among_saves(seed, 165).1).sum();
    assert!(slowest / 16 <= secs(22), "it takes {:.1?} on average", slowest / 16);
}

/// A known issue, which `journal/bugs/revocation-on-a-rationed-store-makes-news-late.md` describes.
#[test]
#[should_panic(expected = "Delivery is broken")]
fn limit_a_revocation_among_saves_on_ten_requests_a_second_makes_news_late() {
    save_and_cut_off(1..=12, 70);
}

/// The same scenario, on the seeds that a late file does not end first. About one in twenty is slow.
#[test]
#[should_panic(expected = "the cut-off is slow")]
fn limit_a_cut_off_among_saves_on_ten_requests_a_second_is_slow() {
    for seed in 1..=210 {
        match catch_unwind(|| cut_off_among_saves(seed, 70)) {
            Ok((took, _)) => {
                assert!(took <= secs(15), "the cut-off is slow with seed {seed}: {took:.1?}")
            }
            Err(panic) => {
                let why = panic.downcast_ref::<String>();
                assert!(why.is_some_and(|it| it.starts_with("Delivery is broken")), "{why:?}");
            }
        }
    }
}

/// How long a revocation takes on a stale store that refuses so many of each hundred requests.
fn time_to_done_among_refusals(seed: u64, refused_percent: u32) -> Duration {
    simulate(seed, async |world| {
        let (cluster, limit) = on_one_store(&world, secs(4)).await;
        let (admin, [lost, _]) = team(&cluster, [Writer; 2]).await;
        for number in 0..100 {
            admin.write(&format!("photo-{number}"), noise(200_000 + number)).await.unwrap();
        }
        lost.crash();
        let _stale = all_stale(&cluster);
        limit.refused_percent.store(refused_percent, Relaxed);
        let asked = world.now();
        revoke(&admin, &lost).await;
        world.now() - asked
    })
}

#[test]
fn most_revocations_take_under_two_minutes_on_a_stale_store_that_refuses_one_request_in_twenty() {
    let usual = time_to_done_among_refusals(1, 0);
    assert!(usual <= secs(60), "with no refusals it takes {usual:.0?}");
    let mut times = Vec::from_iter((1..=9).map(|seed| time_to_done_among_refusals(seed, 5)));
    times.sort();
    assert!(times[times.len() / 2] <= secs(120), "they take {times:.0?}");
}

/// A known issue, which `journal/bugs/revoke-is-slow-on-a-store-that-often-refuses.md` describes.
#[test]
#[should_panic(expected = "the revocation is slow")]
fn limit_a_revocation_takes_minutes_on_a_stale_store_that_refuses_one_request_in_twenty() {
    for seed in 1..=200 {
        let took = time_to_done_among_refusals(seed, 5);
        assert!(took <= secs(120), "the revocation is slow with seed {seed}: {took:.0?}");
    }
}

/// How long a revocation takes that is asked for `after` a rate limit was lifted.
fn time_to_done_after_a_limit(after: Duration) -> Duration {
    simulate(1, async |world| {
        let (cluster, limit) = on_one_store(&world, secs(3)).await;
        let (admin, [lost, others @ ..]) = team(&cluster, [Writer; 7]).await;
        limit.per_second.store(10, Relaxed);
        for turn in 0..8 {
            deliver(&world, &admin, &others, format!("note-{turn}")).await;
        }
        limit.per_second.store(u32::MAX, Relaxed);
        world.sleep(after).await;
        let asked = world.now();
        revoke(&admin, &lost).await;
        world.now() - asked
    })
}

#[test]
fn a_revocation_saves_no_requests_for_others_once_a_limit_is_lifted() {
    let [soon, later] = [10, 600].map(secs).map(time_to_done_after_a_limit);
    assert!(soon <= later + secs(10), "it takes {soon:.0?} at first, and {later:.0?} later");
}

/// A known issue, which `journal/bugs/flaky-spell-slows-a-later-revocation.md` describes.
#[test]
#[should_panic(expected = "the revocation is slow")]
fn limit_a_rate_limit_that_is_long_over_slows_the_next_revocation() {
    let took = time_to_done_after_a_limit(secs(600));
    assert!(took <= secs(30), "the revocation is slow: {took:.0?}");
}

/// The limit begins while the space is busy. Someone saves every five seconds, and all fetch that.
/// Returns how long the cut-off took, and the slowest file.
fn cut_off_among_saves(seed: u64, revoke_after_s: u64) -> (Duration, Duration) {
    simulate(seed, async |world| {
        let (cluster, limit) = on_one_store(&world, secs(3)).await;
        let (admin, [lost, writers @ ..]) = team(&cluster, [Writer; 7]).await;
        let readers = Vec::from_iter(writers.iter().chain([&admin]).cloned());
        deliver(&world, &admin, &readers, "before".into()).await;
        limit.per_second.store(10, Relaxed);
        let saves = (0..30).zip(writers.iter().cycle()).map(async |(turn, writer)| {
            world.sleep(secs(5) * turn).await;
            deliver(&world, writer, &readers, format!("note-{turn}")).await
        });
        let cut_off = async {
            // However high the seed, an early revocation is asked for before the saves end.
            world.sleep(secs(revoke_after_s + seed % 70)).await;
            let asked = world.now();
            admin.revoke(&lost).await.unwrap();
            admin.reach(&lost, Stage::CutOff).await;
            world.now() - asked
        };
        let (waits, cut_off) = tokio::join!(biased; join_all(saves), cut_off);
        let is_prompt = waits.iter().all(|wait| *wait <= secs(30));
        assert!(is_prompt, "Delivery is broken with seed {seed}: {waits:.0?}");
        admin.reach(&lost, Stage::Done).await;
        (cut_off, waits.into_iter().max().unwrap())
    })
}

fn save_and_cut_off(seeds: RangeInclusive<u64>, revoke_after_s: u64) {
    // These are judged last, so that a late file on any seed is what a failure reports.
    let cut_offs = Vec::from_iter(seeds.map(|seed| cut_off_among_saves(seed, revoke_after_s).0));
    assert!(cut_offs.iter().all(|it| *it <= secs(15)), "cut off after {cut_offs:.1?}");
}

#[test]
fn another_device_sweeps_for_all_when_the_one_that_did_is_gone() {
    simulate(1, async |world| {
        let (cluster, limit) = on_one_store(&world, secs(3)).await;
        let (admin, others) = team(&cluster, [Writer; 7]).await;
        let mut nodes = Vec::from_iter(others.into_iter().chain([admin]));
        let board = named([epoch_key(&nodes[0]).board(0).name]);
        let posts = world.rule(Action::Watch, move |it| it.verb == Verb::Put && board(it));
        limit.per_second.store(10, Relaxed);
        for turn in 0..8 {
            if turn == 4 {
                let sweeper = posts.caught().last().expect("the devices share a sweep").from;
                nodes.extract_if(.., |it| it.machine().id() == sweeper).for_each(|it| it.crash());
            }
            let wait = deliver(&world, &nodes[0], &nodes, format!("note-{turn}")).await;
            assert!(wait <= secs(30), "note {turn} took {wait:.0?}");
        }
    });
}

#[test]
fn a_sweeper_that_goes_after_a_limit_is_lifted_makes_no_news_late() {
    for seed in 1..=4 {
        simulate(seed, async |world| {
            let (cluster, limit) = on_one_store(&world, secs(3)).await;
            let (admin, [lost, others @ ..]) = team(&cluster, [Writer; 7]).await;
            let mut nodes = Vec::from(others);
            let board = named([epoch_key(&admin).board(0).name]);
            let posts = world.rule(Action::Watch, move |it| it.verb == Verb::Put && board(it));
            limit.per_second.store(10, Relaxed);
            for turn in 0..3 {
                deliver(&world, &nodes[0], &nodes, format!("note-{turn}")).await;
            }
            limit.per_second.store(u32::MAX, Relaxed);
            admin.crash();
            lost.crash();
            let sweeper = posts.caught().last().expect("the devices share a sweep").from;
            // Those that would step in first are gone too.
            nodes.sort_by_key(|it| (it.machine().id() != sweeper, it.id()));
            nodes.drain(..4).for_each(|it| it.crash());
            let wait = deliver(&world, &nodes[0], &nodes, "after".into()).await;
            assert!(wait <= secs(30), "seed {seed}: it took {wait:.0?}");
        });
    }
}

/// Its reports hold the log, and must not wait for turns among its own blobs.
#[test]
fn a_mover_goes_on_saving_while_a_short_store_slows_its_move() {
    let mean_wait = |seed| {
        simulate(seed, async |world| {
            let (cluster, limit) = on_one_store(&world, Duration::ZERO).await;
            let (admin, [lost]) = team(&cluster, [Writer]).await;
            for index in 0..400 {
                admin.write(&format!("old/{index}"), format!("{index}")).await.unwrap();
            }
            lost.go_away();
            admin.space().revoke(&[lost.id()], Some(0)).unwrap();
            admin.reach(&lost, Stage::CutOff).await;
            limit.per_second.store(60, Relaxed);
            limit.refused_percent.store(15, Relaxed);
            until(&cluster, "the move", || admin.space().status().moving.is_some()).await;
            let mut waited = Duration::ZERO;
            for index in 0..30 {
                world.sleep(secs(4)).await;
                let asked = world.now();
                admin.write(&format!("new/{index}"), "text").await.unwrap();
                waited += world.now() - asked;
            }
            waited / 30
        })
    };
    let waits = Vec::from_iter((0..6).map(mean_wait));
    assert!(waits.iter().sum::<Duration>() / 6 < secs(7), "{waits:.1?}");
}

#[test]
fn a_status_says_when_the_limit_is_too_low() {
    simulate(1, async |world| {
        let (cluster, limit) = on_one_store(&world, secs(3)).await;
        let (admin, _) = team(&cluster, [Writer; 7]).await;
        let warns =
            || admin.space().status().warnings.contains(&cranny_engine::Warning::TooFewRequests(8));
        limit.per_second.store(10, Relaxed);
        let saves = async {
            loop {
                drop(admin.write("notes", world.now().as_millis().to_string()).await);
                world.sleep(secs(5)).await;
            }
        };
        tokio::select! { biased; has_warned = world.until(secs(200), warns) => assert!(has_warned), () = saves => {} }
        limit.per_second.store(u32::MAX, Relaxed);
        assert!(world.until(secs(40), || !warns()).await);
    });
}

#[test]
fn news_is_quick_again_once_a_limit_is_lifted() {
    simulate(1, async |world| {
        let (cluster, limit) = on_one_store(&world, Duration::ZERO).await;
        let (writer, [reader]) = team(&cluster, [Writer]).await;
        stay_attentive(&world, std::slice::from_ref(&reader));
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

#[test]
fn two_devices_keep_the_promise_on_five_requests_a_second() {
    for seed in seeds(16) {
        simulate(seed, async |world| {
            let (cluster, limit) = on_one_store(&world, Duration::ZERO).await;
            let (admin, [writer]) = team(&cluster, [Writer]).await;
            let nodes = [admin, writer];
            limit.per_second.store(5, Relaxed);
            for turn in 0..6 {
                let began = world.now();
                deliver(&world, &nodes[turn % 2], &nodes, format!("note-{turn}")).await;
                let took = world.now() - began;
                assert!(took <= secs(30), "seed {seed}: note {turn} took {took:.0?}");
            }
        });
    }
}
