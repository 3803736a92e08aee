//! What a save, a fetch, a return and a revocation wait for, in young spaces and old ones.

use std::{collections::BTreeSet, time::Duration};

use cranny_engine::Stage;
use cranny_format::{Format, enrolment::Role::*};
use cranny_sim::{Action, Cluster, Setup, StoreProfile, Verb, simulate};

use crate::script::*;

const ROUND_TRIP: Duration = Duration::from_millis(100);

fn far(staleness: Duration) -> Setup {
    let (latency, latency_tail) = (ROUND_TRIP, ROUND_TRIP);
    Setup {
        profile: StoreProfile { staleness, latency, latency_tail, ..setup().profile },
        ..setup()
    }
}

async fn time(cluster: &Cluster, work: impl Future) -> Duration {
    let began = cluster.world().now();
    work.await;
    cluster.world().now() - began
}

/// How long a sleeper's return, a join and a revocation take after some changes of keys.
fn times_after(rotations: usize) -> [Duration; 3] {
    simulate(0, async |world| {
        let cluster = &Cluster::create(&world, far(Duration::ZERO)).await;
        let (ana, [ben, sleeper, other]) = team(cluster, [Admin, Writer, Writer]).await;
        sleeper.crash();
        for turn in 0..rotations {
            let admin = [&ana, &ben][turn % 2];
            admin.write(&format!("note-{turn}"), "").await.unwrap();
            admin.space().set_role(other.id(), [ReadOnly, Writer][turn % 2]).unwrap();
            world.sleep(secs(12)).await;
        }
        let (from, asleep) = (sleeper.machine().id(), world.with_log(<[_]>::len));
        sleeper.start();
        let has_all = || sleeper.try_space().is_some() && sleeper.entries().len() == rotations;
        let back = time(cluster, until(cluster, "the sleeper is back", has_all)).await;
        let fetched: usize = world.with_log(|log| {
            log[asleep..].iter().filter(|it| it.request.from == from).filter_map(|it| it.size).sum()
        });
        assert!(fetched < 1_200_000, "the sleeper fetched {fetched} bytes");
        [
            back,
            time(cluster, cluster.join(&ana, Writer)).await,
            time(cluster, revoke(&ana, &other)).await,
        ]
    })
}

#[test]
fn past_changes_of_keys_cost_less_than_half_a_round_trip_each() {
    let (young, old) = (times_after(2), times_after(52));
    for (young, old) in young.into_iter().zip(old) {
        assert!(old < young + 25 * ROUND_TRIP, "{old:?} against {young:?}");
    }
}

#[test]
fn a_small_save_rings_while_its_blob_is_on_the_way_and_writes_nothing_before_that_lands() {
    play(setup(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        writer.write("first", "a").await.unwrap();
        cluster.world().sleep(secs(120)).await;
        let (end, bell) = (log_end(cluster, &writer), epoch_key(&writer).bell().name);
        let blob = on(cluster, Action::Hold, (&writer, Verb::Put), is_content);
        let rings = on(cluster, Action::Watch, (&writer, Verb::Put), named([bell]));
        let meanwhile = async {
            cluster.world().sleep(secs(1) / 2).await;
            assert_eq!((rings.caught().len(), log_end(cluster, &writer)), (3, end));
            blob.release();
        };
        tokio::join!(biased; writer.write("second", "b"), meanwhile).0.unwrap();
        assert_eq!(rings.caught().len(), 3);
        sees(cluster, &admin, "second").await;
    });
}

#[test]
fn stale_answers_for_a_blob_cause_few_looks_for_grants() {
    play(setup(), async |cluster| {
        let (admin, [reader]) = team(cluster, [ReadOnly]).await;
        reader.start_idle();
        reader.opened().await.unwrap();
        cluster.world().stores().iter().for_each(|store| store.tune(|it| it.stale_chance = 0.0));
        let stale = on(cluster, Action::Stale, (&reader, Verb::Get), is_content);
        admin.write("plan", "dawn").await.unwrap();
        reader.call(async |space| space.read_news().await).await.unwrap();
        let looks =
            on(cluster, Action::Watch, (&reader, Verb::Get), named(grants(&admin, &reader)));
        let took = time(cluster, async { assert_eq!(reader.read("plan").await.unwrap(), b"dawn") });
        assert!(took.await > STALENESS / 2);
        assert!(looks.caught().len() <= 3, "{:?}", looks.caught());
        stale.disarm();
        reader.start();
    });
}

#[test]
fn on_consistent_stores_done_waits_for_the_long_reading_lease_only_beside_older_programs() {
    for (format, expected) in [(Format::Two, secs(8)..secs(12)), (Format::Three, secs(4)..secs(7))]
    {
        simulate(0, async |world| {
            let profile = StoreProfile { staleness: Duration::ZERO, ..setup().profile };
            let cluster = &Cluster::create(&world, Setup { format, profile, ..setup() }).await;
            let (admin, [lost, ..]) = team(cluster, [ReadOnly; 17]).await;
            admin.revoke(&lost).await.unwrap();
            let took = time(cluster, admin.reach(&lost, Stage::Done)).await;
            assert!(expected.contains(&took), "{format:?}: {took:?}");
        });
    }
}

#[test]
fn a_note_arrives_while_another_devices_long_log_is_being_read() {
    play(setup(), async |cluster| {
        let (ben, [ana, cal]) = team(cluster, [Writer, Writer]).await;
        ana.write("first", "a").await.unwrap();
        cluster.world().sleep(secs(5)).await;
        ben.machine().pause();
        let files = (0..1500).map(|number| (format!("import/{number}"), Vec::new()));
        ana.write_together(files.collect()).await.unwrap();
        cluster.world().sleep(STALENESS).await;
        let rest = named(log_of(&ana).split_off(log_end(cluster, &ana)));
        let slow = on(cluster, Action::HoldReply, (&ben, Verb::Get), rest);
        ben.machine().resume();
        caught(cluster, &slow, 1).await;
        cluster.world().sleep(secs(1)).await;
        cal.write("note", "Call me.").await.unwrap();
        assert!(cluster.world().until(secs(7), || ben.entry("note").is_some()).await);
        slow.release();
    });
}

#[test]
fn a_long_log_is_read_in_fewer_round_trips_than_one_for_each_forty_entries() {
    simulate(0, async |world| {
        let cluster = &Cluster::create(&world, setup()).await;
        let (admin, [sleeper]) = team(cluster, [ReadOnly]).await;
        sleeper.crash();
        for number in 0..1200 {
            admin.write(&format!("note-{number}"), "").await.unwrap();
        }
        world.sleep(secs(120)).await;
        let (key, mut moments) = (epoch_key(&admin), BTreeSet::new());
        let log =
            named(Vec::from_iter((0..2000).map(|position| key.log(admin.id(), position).name)));
        let rounds = on(cluster, Action::Watch, (&sleeper, Verb::Get), log);
        sleeper.start_idle();
        sleeper.opened().await.unwrap();
        sleeper.sync().await.unwrap();
        assert_eq!(sleeper.entries().len(), 1200);
        // A lone request is a slow one's repeat.
        let caught = rounds.caught();
        moments.extend(
            caught.windows(16).filter(|it| it[0].sent_at == it[15].sent_at).map(|it| it[0].sent_at),
        );
        assert!((1..30).contains(&moments.len()), "{moments:?}");
    });
}
