//! Links, stores and pickups that stop being what they were when a device entered.

use std::time::Duration;

use cranny_engine::Stage;
use cranny_format::{
    enrolment::Role::{Admin, Writer},
    epoch::{StoreSpec, StoreState},
    limits::SLOW_LEASE,
};
use cranny_sim::{Action, Cluster, Node, Verb, simulate};

use crate::script::{
    STALENESS, anchor, caught, epoch_key, grants, is_stored, log_end, log_of, named, on, play,
    revoke, secs, sees, setup, team, took, until,
};

/// Longer than both the read lease and the epoch lease of a small space.
const SLOW: Duration = secs(6);

/// Has a device save a file over a slow link, while the admin is away.
async fn save_slowly(cluster: &Cluster, admin: &Node, laptop: &Node) {
    let set_latency = |latency, tail| {
        for store in cluster.world().stores() {
            store.tune(|profile| (profile.latency, profile.latency_tail) = (latency, tail));
        }
    };
    let usual = cluster.store(0).profile();
    admin.machine().set_online(false);
    set_latency(SLOW, SLOW);
    laptop.write("dispatch", "sent by satellite").await.unwrap();
    laptop.machine().set_online(false);
    set_latency(usual.latency, usual.latency_tail);
    cluster.world().sleep(SLOW).await;
    admin.machine().set_online(true);
}

#[test]
fn a_device_works_on_a_link_slower_than_its_leases_and_shortens_them_afterwards() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let before = anchor(&laptop).ticket;
        save_slowly(cluster, &admin, &laptop).await;
        assert!(took(cluster, "a slow link took the long epoch lease"));
        assert_eq!(anchor(&laptop).ticket.lease, SLOW_LEASE);
        sees(cluster, &admin, "dispatch").await;

        laptop.machine().set_online(true);
        until(cluster, "the flag is down", || !is_stored(cluster, before.slow_flag().name)).await;
        assert_eq!(anchor(&laptop).ticket.lease, before.lease);
    });
}

#[test]
fn a_revocation_waits_out_the_leases_of_a_slow_link() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        save_slowly(cluster, &admin, &laptop).await;
        // One copy is enough, as when one store missed the flag and another has gone back.
        (0..2).for_each(|home| {
            cluster.store(home).poke(anchor(&laptop).ticket.slow_flag().name, None)
        });
        cluster.world().sleep(STALENESS).await;
        let asked = cluster.world().now();
        admin.revoke(&laptop).await.unwrap();
        admin.reach(&laptop, Stage::CutOff).await;
        assert!(cluster.world().now() - asked >= STALENESS + SLOW_LEASE);
        admin.reach(&laptop, Stage::Done).await;
        assert!(cluster.world().now() - asked >= 2 * (STALENESS + SLOW_LEASE));
    });
}

#[test]
fn stores_that_have_grown_staler_raise_the_bound_before_a_cut_off_is_claimed() {
    const ACTUAL: Duration = secs(10);
    for (seed, stale_chance) in [(0, 1.0), (1, 0.5), (2, 0.3)] {
        simulate(seed, async |world| {
            let cluster = Cluster::create(&world, setup()).await;
            let (admin, [laptop]) = team(&cluster, [Writer]).await;
            for store in world.stores() {
                store.tune(|it| (it.staleness, it.stale_chance) = (ACTUAL, stale_chance));
            }
            let (asked, lease) = (world.now(), anchor(&laptop).ticket.lease);
            admin.revoke(&laptop).await.unwrap();
            admin.reach(&laptop, Stage::CutOff).await;
            assert!(world.now() - asked >= ACTUAL + lease);
            admin.reach(&laptop, Stage::Done).await;
            let stores = admin.space().stores();
            assert!(stores.iter().any(|store| store.staleness >= ACTUAL), "{stores:?}");
        });
    }
}

#[test]
fn a_backup_from_before_a_pickup_moved_works_until_its_device_leaves() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let (backup, before) = (laptop.snapshot(), anchor(&laptop));
        let has_moved = || anchor(&laptop).ticket != before.ticket;
        let phone = cluster.join_mine(&laptop, Writer).await;
        cluster.settle().await;
        revoke(&admin, &phone).await;
        until(cluster, "the pickup moves", has_moved).await;
        cluster.world().sleep(secs(60)).await;

        laptop.crash();
        laptop.restore(backup);
        laptop.start();
        laptop.opened().await.unwrap();
        laptop.write("after", "from the backup").await.unwrap();
        sees(cluster, &admin, "after").await;
        until(cluster, "it moves again", has_moved).await;
        laptop.travel().await.unwrap();
        assert!((0..3).all(|home| !is_stored(cluster, before.ticket.share_name(home))));
    });
}

#[test]
fn a_backup_made_on_a_slow_link_raises_its_flag_again() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        save_slowly(cluster, &admin, &laptop).await;
        let (backup, flag) = (laptop.snapshot(), anchor(&laptop).ticket.slow_flag().name);
        laptop.machine().set_online(true);
        until(cluster, "the flag is down", || !is_stored(cluster, flag)).await;
        laptop.crash();
        laptop.restore(backup);
        laptop.start();
        laptop.opened().await.unwrap();
        assert!(is_stored(cluster, flag));
    });
}

#[test]
fn a_thiefs_garbage_and_a_dead_store_hold_up_neither_a_cut_off_nor_the_news_of_it() {
    play(setup(), async |cluster| {
        let (admin, [stolen, writer]) = team(cluster, [Admin, Writer]).await;
        let spoilt = [grants(&stolen, &writer)[0], log_of(&stolen)[log_end(cluster, &stolen)]];
        stolen.go_away();
        cluster.store(2).destroy();
        for (home, name) in (0..2).flat_map(|home| spoilt.map(|name| (home, name))) {
            cluster.store(home).poke(name, Some("garbage".into()));
        }
        cluster.world().sleep(STALENESS).await;
        admin.revoke(&stolen).await.unwrap();
        admin.reach(&stolen, Stage::CutOff).await;
        let dead = StoreSpec { state: StoreState::Destroyed, ..cluster.store(2).spec() };
        admin.space().set_store(dead).unwrap();
        admin.reach(&stolen, Stage::Done).await;
        admin.write("afterwards", "").await.unwrap();
        sees(cluster, &writer, "afterwards").await;
    });
}

#[test]
fn a_device_that_is_short_of_processor_time_for_a_while_puts_no_slow_flag() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let (world, flag) = (cluster.world(), epoch_key(&admin).slow_flag().name);
        let grants = named(grants(&admin, &laptop));
        let starve = async {
            // Each look is sent, and its answer is read only once the lease that it gives is over.
            let looks = on(cluster, Action::Watch, (&laptop, Verb::Get), grants);
            for _ in 0..4 {
                caught(cluster, &looks, looks.caught().len() + 1).await;
                laptop.machine().pause();
                world.sleep(secs(5)).await;
                laptop.machine().resume();
            }
        };
        let flags = on(cluster, Action::Watch, (&laptop, Verb::Put), named([flag]));
        tokio::join!(biased; starve, laptop.write("note", "late")).1.unwrap();
        assert_eq!(flags.caught().len(), 0);
    });
}
