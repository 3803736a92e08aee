//! A relayed space comes back by itself from a time when its requests could not all be served.

use cranny_engine::StoreErrorKind::Full;
use cranny_format::enrolment::Role::{ReadOnly, Writer};
use cranny_sim::{
    Action, Cluster, Node, Verb,
    overload::{Shortage, endure},
    simulate,
};
use futures::future::join_all;

use crate::script::*;

/// Late boards once drew in new relays, whose sweeps kept the boards late long after the shortage.
#[test]
fn a_space_recovers_from_a_minute_of_overload() {
    let shortage = Shortage { devices: 40, usual: 16.0, scarce: 2.0, length: secs(60) };
    for seed in 1..=2 {
        let outcome = endure(seed, shortage);
        assert!(outcome.longest_wait.is_some_and(|wait| wait < shortage.length), "{outcome:?}");
        assert_eq!(outcome.failed_saves, 0);
        assert!(outcome.most_relays <= shortage.devices / 4, "{outcome:?}");
    }
}

#[test]
fn a_write_is_seen_although_the_stores_are_too_full_for_any_relay() {
    play(setup(), async |cluster| {
        let (writer, readers) = team(cluster, [Writer; 20]).await;
        cluster.world().sleep(secs(400)).await;
        writer.write("last to fit", "news").await.unwrap();
        let full = cluster.world().rule(Action::Fail(Full), |request| request.verb == Verb::Put);
        let all_see = || readers.iter().all(|reader| reader.entry("last to fit").is_some());
        assert!(cluster.world().until(secs(30), all_see).await);
        full.release();
    });
}

/// Thirty helpers once sent all that their memory held, and every lease ran out behind them.
#[test]
fn a_shared_move_leaves_room_for_news_on_stores_that_it_could_fill() {
    simulate(1, async |world| {
        let cluster = Cluster::create(&world, setup()).await;
        let (admin, [lost, writers @ ..]) = team(&cluster, [Writer; 32]).await;
        let fill = async |writer: &Node| {
            for index in 0..100 {
                writer.write(&format!("archive/{}/{index}", writer.id()), "old").await.unwrap();
            }
        };
        join_all(writers.iter().map(fill)).await;
        cluster.settle().await;
        world.limit_requests(1000);
        let work = async {
            for (count, writer) in writers.iter().cycle().enumerate() {
                writer.write(&format!("busy/{count}"), "news").await.unwrap();
                world.sleep(secs(1)).await;
            }
        };
        tokio::select! { biased; () = revoke(&admin, &lost) => {}, () = work => {} }
        cluster.settle().await;
    });
}

/// After a partition, hundreds of readers once fetched each entry from its log, and the stores never
/// recovered.
#[test]
fn a_reader_that_was_cut_off_for_two_minutes_catches_up_from_bulletins() {
    play(setup(), async |cluster| {
        let (founder, members) = team(cluster, [Writer; 32]).await;
        // A space of up to 150 devices can afford that, and does.
        for _ in 0..5 {
            let joins = [ReadOnly; 25].map(|role| Box::pin(cluster.join(&founder, role)));
            join_all(joins).await.iter().for_each(Node::crash);
        }
        let save_for = async |seconds| {
            let until = cluster.world().now() + secs(seconds);
            for writer in members.iter().cycle().take_while(|_| cluster.world().now() < until) {
                let path = format!("busy/{}", cluster.world().now().as_millis());
                // The one that is cut off saves nothing.
                if writer.machine().is_online() {
                    writer.write(&path, "news").await.unwrap();
                }
                cluster.world().sleep(secs(1) / 2).await;
            }
        };
        save_for(32).await;
        let reader = members.iter().find(|it| !it.space().status().relaying).unwrap();
        reader.machine().set_online(false);
        save_for(120).await;
        let others = members.iter().filter(|it| it.id() != reader.id());
        let logs = named(Vec::from_iter(others.flat_map(log_of)));
        let reads = on(cluster, Action::Watch, (reader, Verb::Get), logs);
        reader.machine().set_online(true);
        // A save of its own in this instant would share a request that it sent while offline, and be refused.
        cluster.world().sleep(secs(1)).await;
        save_for(40).await;
        assert!(reads.caught().len() < 60, "{} gets from the logs", reads.caught().len());
        cluster.settle().await;
    });
}

/// A model of 2,000 devices: a crowd's roster, a save every second, a revocation
/// every 7 s, and stores that serve this many requests a second for each running device.
fn storm_in_a_crowd(seed: u64, allowance: u32) {
    simulate(seed, async |world| {
        let cluster = Cluster::create(&world, setup()).await;
        let (admin, members) = team(&cluster, [Writer; 39]).await;
        let founder = admin.space();
        let join = |number: usize| {
            cranny_sim::envelope::ask_to_join(&world, &founder, 100 + number, Writer)
        };
        join_all((0..120).map(join)).await;
        until(&cluster, "all are in", || founder.devices().len() >= 160).await;
        let (writers, lost) = (&members[..10], &members[29..]);
        let saves = |seconds: usize| {
            let world = &world;
            join_all((0..).zip(writers.iter().cycle()).take(seconds).map(
                async move |(at, writer)| {
                    world.sleep(secs(at)).await;
                    drop(writer.write(&format!("note-{}", world.now().as_millis()), "news").await);
                },
            ))
        };
        saves(100).await;
        world.limit_requests(allowance * 40);
        let revocations = async {
            for device in lost {
                admin.revoke(device).await.unwrap();
                world.sleep(secs(7)).await;
            }
        };
        tokio::join!(biased; saves(90), revocations);
        world.sleep(PAST_THE_PROMISE).await;
    });
}

#[test]
fn a_stream_of_revocations_makes_no_news_late_in_a_crowd_whose_stores_have_room() {
    storm_in_a_crowd(1, 1000);
}

/// A known issue, which `journal/bugs/crowd-is-late-in-a-stream-of-revocations.md` describes.
#[test]
#[should_panic(expected = "Delivery is broken")]
fn limit_a_stream_of_revocations_makes_news_late_in_a_crowd_whose_stores_are_at_their_limit() {
    seeds(4).for_each(|seed| storm_in_a_crowd(seed, 10));
}
